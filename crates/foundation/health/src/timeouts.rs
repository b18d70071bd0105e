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

/// More than these are a crowd.
const FEW_WORKERS: usize = 64;

// Gathering evidence.

/// The judge counts silence in these, so a leader that was paused blames nobody.
pub const TICK: Duration = milliseconds(100);
/// How often a prober pings, and reports.
pub const ROUND: Duration = milliseconds(250);
/// The judge sorts what it hears into slots of this length.
pub const SLOT: Duration = milliseconds(300);
/// A prober with nothing to look into pings each of its peers at least this often.
pub const CYCLE: Duration = seconds(8);
/// A prober that has met a late answer pings many machines for this long. Rare losses show only in many pings.
pub const ALERT: Duration = seconds(3);
/// A ping that takes longer is given up, along with its connection.
pub const PING: Duration = seconds(1);
/// How often a ping to each of so many `peers` is too large for one packet. Those pings are most of a prober's bytes.
pub const fn large_ping(peers: usize, is_suspect: bool) -> Duration {
    if peers < 15 || is_suspect { seconds(4) } else { seconds(16) }
}
/// A link that the job has waited for is pinged for this long.
pub const DOUBT: Duration = seconds(60);
/// One piece of trial traffic is given up after this.
pub const TRANSFER: Duration = seconds(2);

/// The period of the tick at which a process beats, and does whatever else it does over and over.
pub const BEAT: Duration = milliseconds(500);

/// How often a process of `role` gives a sign of life. For a worker, that is until it has said how many there are.
pub const fn beat(role: Role) -> Duration {
    match role {
        Role::Prober => ROUND,
        Role::Store | Role::Log | Role::Ledger | Role::Coordinator => BEAT,
        Role::Worker | Role::Tool => seconds(5),
    }
}

/// How often each of so many `workers` does. A crowd's beats would hold up the voters' leader at every checkpoint, so
/// one of a crowd that is paused by itself is left to [`unanswered_polls`].
pub const fn worker_beat(workers: usize) -> Duration {
    if workers <= FEW_WORKERS { BEAT } else { beat(Role::Worker) }
}

/// How often the coordinator asks each of so many `workers` what it is doing: at most 500 times a second in all.
pub const fn poll(workers: usize) -> Duration {
    longer(milliseconds(400), milliseconds(2 * workers as u64))
}

/// Whether one of so many `workers` that has answered at once is spared the next poll. Its silence counts all the same.
pub const fn spares_polls(workers: usize) -> bool {
    is_shorter(poll(workers).saturating_mul(2), turn(workers))
}

// Busy.

/// How often the watchdog looks.
pub const LOOK: Duration = milliseconds(250);
/// With no turn in so many looks, the watchdog beats for the worker, and tells the coordinator that it is busy.
pub const MISSED_LOOKS: u32 = 2;
/// While one of so many `workers` is free, its watchdog sleeps through so many looks at a time.
pub const fn looks_at_once(workers: usize) -> u32 {
    if workers <= FEW_WORKERS { 1 } else { 4 }
}
/// A worker's main thread shows its watchdog that it is free at each order, and after this long without one.
pub const fn turn(workers: usize) -> Duration {
    longer(LOOK.saturating_mul(MISSED_LOOKS), LOOK.saturating_mul(looks_at_once(workers)))
        .saturating_sub(milliseconds(50))
}
/// For this long after its watchdog's last word a worker counts as busy. It has pings to catch up with.
pub const STILL_BUSY: Duration = seconds(2);

// Gone.

/// A machine none of whose processes has been heard for this long is silent, unless most others are quiet too.
pub const SILENT_MACHINE: Duration = seconds(1);
/// This is enough where nothing has lately been late, if its peers get no answer either.
pub const MISSING_MACHINE: Duration = milliseconds(600);
/// How long they wait for that answer.
pub const ROLL_CALL: Duration = milliseconds(150);
/// A single process is down once it has missed this many beats.
pub const MISSED_BEATS: u32 = 3;
/// A worker may miss one more, in which its watchdog finds the voters' leader.
pub const WORKERS_MISSED_BEATS: u32 = MISSED_BEATS + 1;
/// A process whose connection has closed is down unless it is heard from within this.
pub const RECONNECTING: Duration = milliseconds(700);
/// How long a new leader takes everybody to have been silent. An election lasts about as long, and all search for it meanwhile.
pub const ELECTION: Duration = milliseconds(500);
/// A session that has been silent for this long is over.
pub const SESSION: Duration = seconds(60);

// Slow.

/// No shorter wait is late, however quick the other machines are.
pub const HARMLESS_WAIT: Duration = milliseconds(100);
/// The same for the network and the processor, while the job falls behind, or a producer of small batches is held up.
pub const HARMLESS_IN_A_HURRY: Duration = milliseconds(30);
/// How many times longer the voters' leader may keep a ping waiting, with so many `workers`. They all turn to it at each
/// checkpoint, and any other leader would fare the same. So it gets about twice as long while a third of them are `calling`.
pub fn leaders_allowance(workers: usize, calling: usize) -> u32 {
    let crowds = (workers / FEW_WORKERS).max(1);
    (if 3 * calling >= workers { 2 * crowds - 1 } else { crowds }).min(8) as u32
}
/// A machine that is late all the time is slow after this. One that is late now and then takes longer.
pub const SLOW_MACHINE: Duration = milliseconds(1800);
/// How far back lateness is remembered.
pub const MEMORY: Duration = seconds(15);

// Probation.

/// How long a machine that was silent must carry trial traffic: the first time, and after each relapse.
pub const PROBATION_AFTER_SILENCE: [Duration; 3] = [seconds(1), seconds(16), seconds(40)];
/// The same for one that was slow.
pub const PROBATION_AFTER_SLOWNESS: [Duration; 2] = [seconds(16), seconds(40)];
/// The same for one that did not reach some others, which every ping shows.
pub const PROBATION_AFTER_CUT: [Duration; 2] = [seconds(10), seconds(40)];
/// A machine that was only silent also passes by having no late waits, however narrow its link, but that takes longer.
pub const PROBATION_BY_PINGS: [Duration; 3] = [seconds(16), seconds(40), seconds(240)];
/// So does one that stalled the job. Only the job can try it, and each try may hold up commits.
pub const PROBATION_AFTER_STALL: [Duration; 4] = [seconds(20), seconds(50), seconds(120), seconds(240)];

// Choosing the job's workers.

/// A failure of one worker closes its connections, and so fails its peers. They wait this long to say so.
pub const RIGHT_OF_WAY: Duration = milliseconds(100);
/// Unless all workers are there or found silent, a generation starts only once none has come or gone for this long.
pub const SETTLING: Duration = milliseconds(300);
/// The same when the cluster starts, and its processes take longer to appear.
pub const FIRST_SETTLING: Duration = milliseconds(1500);
/// The same before a running job takes in workers that have returned.
pub const RETURNING: Duration = seconds(4);
/// The same while others are there, but still on probation.
pub const RETURNING_SUSPECTS: Duration = seconds(20);

// No progress, whatever the judge thinks.

/// The job goes on without a machine that alone has held up a checkpoint, a restore or a partition for this long.
/// It doubles while that does not help, so that work which just takes long gets done in the end.
pub const STALL: Duration = seconds(10);
/// A wait is held against one machine only if it is so many times as long as the others'.
pub const STALL_FACTOR: u32 = 20;
/// Like [`STALL`], for a worker whose thread is in the job's own code, and uses no processor time.
pub const BLOCKED_OPERATOR: Duration = seconds(30);

// Backstops, for what the judge cannot see.

/// A read or a write that waits this long for one store, and far longer than for others, is also tried without it.
pub const HEDGE: Duration = milliseconds(50);
/// A suspect's store that lags so, and for this long, is not available for a third copy.
pub const SUSPECT_STORE: Duration = milliseconds(250);
/// How long a role waits for one answer from a process that has no verdict against it.
pub const UNANSWERED: Duration = seconds(4);
/// A store's client doubles that while all copies are slow, up to this.
pub const LONGEST_UNANSWERED: Duration = seconds(32);
/// How long a process prefers other stores to one that has failed it, and has no verdict.
pub const FAILED_STORE: Duration = seconds(60);

/// The same for the coordinator's polls, which are rare among many `workers`.
pub const fn unanswered_polls(workers: usize) -> Duration {
    longer(UNANSWERED, poll(workers).saturating_mul(4))
}

/// A worker closes a connection on which no coordinator has spoken for this long.
pub const ABANDONED: Duration = seconds(30);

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

const fn longer(one: Duration, other: Duration) -> Duration {
    if is_shorter(one, other) { other } else { one }
}

const _: () = {
    assert!(is_shorter(ROUND, SLOT), "each slot hears from each prober");
    assert!(is_shorter(ROUND.saturating_mul(MISSED_BEATS), SILENT_MACHINE), "one lost packet is no silence");
    assert!(is_shorter(BEAT, MISSING_MACHINE), "a machine is not missing while any of its processes beats");
    assert!(is_shorter(SLOT.saturating_add(ROLL_CALL), MISSING_MACHINE), "by then its peers have tried it");
    assert!(is_shorter(SILENT_MACHINE, SLOW_MACHINE), "a dead machine is not first taken for a slow one");
    assert!(is_shorter(PING, SLOW_MACHINE), "pings that a healed cut has left hanging convict nobody");
    assert!(is_shorter(CYCLE, PROBATION_AFTER_CUT[0]), "a probation tries every link");
    assert!(is_shorter(PROBATION_AFTER_SLOWNESS[1], seconds(60)), "a machine that is mended is back within a minute");
    assert!(is_shorter(SLOW_MACHINE.saturating_add(ELECTION), UNANSWERED), "the verdict comes before any backstop");
    assert!(
        is_shorter(UNANSWERED.saturating_mul(2), STALL),
        "a write gets past two silent stores before it has stalled"
    );
    assert!(is_shorter(LONGEST_UNANSWERED, FAILED_STORE), "a limit that has grown outlasts the calls to other copies");
    assert!(is_shorter(turn(1), LOOK.saturating_mul(MISSED_LOOKS)), "a worker that is free is not called busy");
    assert!(is_shorter(poll(1), turn(1)), "nor does it wake just to show that");
    assert!(is_shorter(LOOK.saturating_mul(3 * looks_at_once(4000)), UNANSWERED), "one of a crowd is excused in time");
    assert!(is_shorter(LOOK.saturating_mul(MISSED_LOOKS + 1), worker_beat(1).saturating_mul(2)), "a busy one stays up");
    assert!(is_shorter(worker_beat(1).saturating_mul(WORKERS_MISSED_BEATS), UNANSWERED), "a paused one is down first");
    assert!(is_shorter(ROUND, SETTLING), "machines that are found slow together cost one generation");
    assert!(is_shorter(PROBATION_AFTER_SILENCE[0], RETURNING), "and one more when they return together");
    assert!(is_shorter(PROBATION_AFTER_SILENCE[1], RETURNING_SUSPECTS), "even if one of them has relapsed");
    assert!(is_shorter(poll(4000), ABANDONED), "no worker hangs up on a live coordinator");
};
