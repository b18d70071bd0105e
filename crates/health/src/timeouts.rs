//! Every time that decides when the cluster gives up on a machine or a process, and how they relate.
//!
//! Nothing is safe because of any of them. The assertions at the end say which must be shorter than which, and why.

use std::time::Duration;

use weir_catalog::sessions::Role;

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

// Gathering evidence.

/// The judge counts these, and reads no clock, so a leader that was paused blames nobody.
pub const TICK: Duration = milliseconds(100);
/// How often a prober pings, and reports.
pub const ROUND: Duration = milliseconds(250);
/// The judge sorts what it hears into slots of this length.
pub const SLOT: Duration = milliseconds(300);
/// A prober with nothing to look into pings each other machine at least this often.
pub const CYCLE: Duration = seconds(8);
/// A ping that takes longer is given up, along with its connection.
pub const PING: Duration = seconds(1);
/// The same for one piece of trial traffic.
pub const TRANSFER: Duration = seconds(2);

/// How often a process of `role` gives a sign of life. Workers are many, and their coordinator watches them itself.
pub const fn beat(role: Role) -> Duration {
    match role {
        Role::Prober => ROUND,
        Role::Store | Role::Log | Role::Ledger | Role::Coordinator => milliseconds(500),
        Role::Worker | Role::Tool => seconds(5),
    }
}

// Gone.

/// A machine none of whose processes has been heard for this long is silent, unless most others are quiet too.
pub const SILENT_MACHINE: Duration = seconds(1);
/// A single process is down once it has missed this many beats.
pub const MISSED_BEATS: u32 = 3;
/// A process whose connection has closed is down unless it is heard from within this.
pub const RECONNECTING: Duration = milliseconds(700);
/// How long a new leader takes everybody to have been silent. An election lasts longer, and all search for it meanwhile.
pub const ELECTION: Duration = milliseconds(500);
/// A session that has been silent for this long is over.
pub const SESSION: Duration = seconds(60);

// Slow.

/// No shorter wait is late, however quick the other machines are.
pub const HARMLESS_WAIT: Duration = milliseconds(100);
/// The same for the network, while it holds up a producer of small batches, which can have only five under way.
pub const HARMLESS_TO_PRODUCERS: Duration = milliseconds(30);
/// A machine that is late all the time is slow after this. One that is late now and then takes longer.
pub const SLOW_MACHINE: Duration = milliseconds(1800);
/// How far back lateness is remembered.
pub const MEMORY: Duration = seconds(15);

// Coming back.

/// How long a machine that was silent must carry trial traffic: the first time, and after each relapse.
pub const TRIALS_AFTER_SILENCE: [Duration; 3] = [seconds(1), seconds(16), seconds(64)];
/// The same for one that was slow.
pub const TRIALS_AFTER_SLOWNESS: [Duration; 3] = [seconds(10), seconds(64), seconds(256)];

// Backstops, for what the judge cannot see.

/// A read or a write that waits this long for one store, and far longer than for others, is also tried without it.
pub const HEDGE: Duration = milliseconds(50);
/// How long a role waits for one answer from a process that has no verdict against it.
pub const UNANSWERED: Duration = seconds(4);
/// A store's client doubles that while all copies are slow, up to this.
pub const LONGEST_UNANSWERED: Duration = seconds(32);
/// How long a process prefers other stores to one that has failed it, and has no verdict.
pub const FAILED_STORE: Duration = seconds(60);

/// How many ticks make `time`.
pub(crate) const fn ticks(time: Duration) -> u64 {
    (time.as_millis() / TICK.as_millis()) as u64
}

/// How many slots make `time`, rounded up.
pub(crate) const fn slots(time: Duration) -> u32 {
    time.as_millis().div_ceil(SLOT.as_millis()) as u32
}

const fn is_shorter(one: Duration, other: Duration) -> bool {
    one.as_millis() < other.as_millis()
}

const _: () = {
    assert!(is_shorter(ROUND, SLOT), "each slot hears from each prober");
    assert!(is_shorter(ROUND.saturating_mul(MISSED_BEATS), SILENT_MACHINE), "one lost packet is no silence");
    assert!(is_shorter(SILENT_MACHINE, SLOW_MACHINE), "a dead machine is not first taken for a slow one");
    assert!(is_shorter(PING, SLOW_MACHINE), "pings that a healed cut has left hanging convict nobody");
    assert!(is_shorter(CYCLE, TRIALS_AFTER_SLOWNESS[0]), "a trial tries every link");
    assert!(is_shorter(SLOW_MACHINE.saturating_add(ELECTION), UNANSWERED), "the verdict comes before any backstop");
    assert!(is_shorter(LONGEST_UNANSWERED, FAILED_STORE), "a limit that has grown outlasts the calls to other copies");
};
