//! What a merge may cost others, and what is done once it would cost more.
//!
//! Its snapshot keeps every job's retired files from being deleted, so it gives up when it gets nowhere. And its output
//! lies beside its input until it ends, so it gives up before it takes the room that commits need.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::extents::{Census, ReadRoom, room_for_copies};
use weir_catalog::ledger::Claim;
use weir_meta::Meta;
use weir_runtime::faults::planted;
use weir_runtime::{Host, Moment};

use super::rewrite::Failure;

/// How long a step may take. It doubles for a table whose merge has run out of it, so that slow stores are only slow.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
const MOST_PATIENCE: Duration = Duration::from_secs(600);
/// While there is room, a merge also waits for one part in this many of the time that it would have to spend again.
const PARTS_OF_THE_WORK: u32 = 4;
/// Waits are counted in looks, so that a node that was paused gives nothing up.
const LOOK: Duration = Duration::from_secs(1);
/// For how long a setback is remembered.
const MEMORY: Duration = Duration::from_secs(600);
/// A merge that writes no more than this does not ask for room. It takes no more than an epoch would.
const SMALL_BYTES: u64 = 256 << 10;

/// Watches one merge.
pub(super) struct Watch<'a> {
    host: &'a Host,
    meta: &'a Meta,
    /// The time since its last step. There is none once it has nothing left to read or write.
    idle: Cell<Option<Duration>>,
    /// The most that it may put on the stores, and when that was last asked.
    allowed: Cell<Option<(u64, Moment)>>,
}

impl<'a> Watch<'a> {
    pub fn new(host: &'a Host, meta: &'a Meta) -> Watch<'a> {
        Watch { host, meta, idle: Cell::new(Some(Duration::ZERO)), allowed: Cell::new(None) }
    }

    pub fn note_step(&self) {
        self.idle.set(Some(Duration::ZERO));
    }

    pub fn note_last_step(&self) {
        self.idle.set(None);
    }

    /// Returns once the merge has made no step for too long.
    pub async fn until_stalled(&self, patience: Duration) {
        let began = self.host.now();
        loop {
            self.host.sleep(LOOK).await;
            self.idle.update(|idle| idle.map(|idle| idle + LOOK));
            if self.idle.get() >= Some(patience) && !planted("merge-waits-for-ever") {
                let has_room = self.meta.query(ReadRoom).await.is_none_or(|room| room.bytes > 0);
                let extra = if has_room { (self.host.now() - began) / PARTS_OF_THE_WORK } else { Duration::ZERO };
                if self.idle.get() >= Some(patience.max(extra)) {
                    return;
                }
            }
        }
    }

    /// Fails unless the merge, which has `written` so many bytes to the stores, may have `wanted` there in all.
    pub async fn check_room(&self, written: u64, wanted: u64) -> Result<(), Failure> {
        if wanted <= SMALL_BYTES || planted("merge-takes-the-jobs-room") {
            return Ok(());
        }
        let (mut allowed, asked_at) = self.allowed.get().map_or((u64::MAX, None), |(bytes, at)| (bytes, Some(at)));
        if asked_at.is_none_or(|at| self.host.now() - at >= LOOK) {
            // It never grows: the stores report late, so the same room would be counted twice.
            allowed = allowed.min(written.saturating_add(room_for_merges(self.meta).await));
            self.allowed.set(Some((allowed, self.host.now())));
        }
        if wanted <= allowed { Ok(()) } else { Err(Failure::NoRoom(wanted)) }
    }
}

async fn room_for_merges(meta: &Meta) -> u64 {
    let (room, census) = futures::join!(meta.query(ReadRoom), meta.query(Census));
    room.map_or(u64::MAX, |room| room_for_copies(room.bytes, census.bytes))
}

/// What one node remembers of the merges of one job that it has given up.
#[derive(Default)]
pub(super) struct Setbacks {
    /// By table, each with when it is forgotten.
    patience: RefCell<BTreeMap<String, (Duration, Moment)>>,
    /// The tables that it leaves to other nodes until it can write again.
    pub resting: RefCell<BTreeSet<String>>,
    too_large: RefCell<Vec<TooLarge>>,
}

struct TooLarge {
    /// The oldest run of the merge.
    run: Claim,
    /// It would have taken at least so many.
    bytes: u64,
    until: Moment,
}

impl Setbacks {
    pub fn patience(&self, table: &str, now: Moment) -> Duration {
        let mut all = self.patience.borrow_mut();
        all.retain(|_, (_, until)| now < *until);
        all.get(table).map_or(LEAST_PATIENCE, |(patience, _)| *patience)
    }

    pub fn note_stall(&self, table: &str, patience: Duration, now: Moment) {
        self.patience.borrow_mut().insert(table.to_owned(), ((2 * patience).min(MOST_PATIENCE), now + MEMORY));
    }

    pub fn note_too_large(&self, run: Claim, bytes: u64, now: Moment) {
        self.too_large.borrow_mut().push(TooLarge { run, bytes, until: now + MEMORY });
    }

    /// The runs that merges leave out for now, as if another node had claimed them. So the newer runs are still merged.
    pub async fn spared_runs(&self, meta: &Meta, now: Moment) -> Vec<Claim> {
        if self.too_large.borrow().is_empty() {
            return Vec::new();
        }
        let room = room_for_merges(meta).await;
        let mut too_large = self.too_large.borrow_mut();
        too_large.retain(|merge| now < merge.until && room / 2 < merge.bytes);
        too_large.iter().map(|merge| merge.run.clone()).collect()
    }
}
