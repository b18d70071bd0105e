//! Keeping the disk and the catalog in agreement.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use weir_catalog::changes::{Doubt, Rewound};
use weir_catalog::extents::{
    CopyId, DutiesFrom, DutiesSince, ExtentId, GiveUpOnStore, NewsFor, ReportDamage, ReportRoom, StoreId, StoreReady,
};
use weir_runtime::Moment;
use weir_runtime::faults::planted;

use super::{ServeError, Server, Settings};
use crate::blocks;

const PARALLEL_CHECKS: usize = 8;
const DAMAGE_PER_COMMAND: usize = 1024;
/// How often free space is looked at, and removals that failed are tried again.
const ROUNDS: Duration = Duration::from_secs(5);
/// Among many, a store rests after each piece of news, so that all together ask the catalog only so often.
const FEW_STORES: usize = 10;
const REST_PER_STORE: Duration = Duration::from_millis(15);
/// Input leaves one part in this many of the disk to the job. Merges and repairs may borrow a quarter of that.
const PARTS_OF_A_DISK: u64 = 10;
/// The catalog is told when the room for input has changed by one part in this many.
const PARTS_OF_THE_ROOM: u64 = 16;

impl Server {
    /// Acts on each piece of news. Waiting for it sends no messages.
    pub(super) async fn follow_catalog(&self) -> Result<Infallible, ServeError> {
        let mut news = self.meta.query(NewsFor(self.id)).await;
        loop {
            self.news.replace(news.clone());
            self.wake_reporter.notify_one();
            self.wake_repairer.notify_one();
            self.wake_verifier.notify_one();
            if Some(news.revision) > self.inventory.borrow().revision() {
                self.reconcile().await?;
            }
            if self.settings.layout.machines > FEW_STORES {
                self.host.sleep(REST_PER_STORE * self.settings.layout.machines as u32).await;
            }
            news = self.meta.watch(NewsFor(self.id), &news).await;
        }
    }

    /// Catches up with the catalog's list of duties: reports what is lacking, and dooms what was dropped.
    pub(super) async fn reconcile(&self) -> Result<(), ServeError> {
        // Taken before the question, so that the answer must cover it.
        let held = self.files.newest().unwrap_or_default();
        let (revision, known_up_to) = (self.inventory.borrow().revision(), self.inventory.borrow().last_copy());
        let answer = self.meta.query(DutiesSince { store: self.id, revision }).await;
        let allocated = answer.as_ref().map(|duties| duties.last_copy).unwrap_or_default();
        let Some(mut duties) = answer.filter(|_| held <= allocated) else {
            if held > allocated {
                self.meta.execute(Doubt(Rewound { seen: held.0, found: allocated.0, is_given_up: false })).await;
            }
            return Err(ServeError::MetadataWentBackwards { held, allocated });
        };
        while let Some(first) = duties.rest {
            let (more, rest) = self.meta.query(DutiesFrom(self.id, first)).await;
            duties.changes.extend(more);
            duties.rest = rest;
        }
        let changed = self.inventory.borrow_mut().update(duties);
        for copy in changed.iter().copied().chain(self.files.newer_than(known_up_to)) {
            let inventory = self.inventory.borrow();
            if inventory.is_final(copy) {
                self.files.close(copy);
            }
            if inventory.is_dropped(copy) {
                self.doomed.borrow_mut().insert(copy);
                self.wake_remover.notify_one();
            }
        }
        if !planted("store-skips-inventory") {
            stream::iter(changed).for_each_concurrent(PARALLEL_CHECKS, |copy| self.check_end(copy)).await;
        }
        self.report_damage().await;
        Ok(())
    }

    /// Verifies a copy's last block. An old disk may have a file of the right length whose end was never written.
    async fn check_end(&self, copy: CopyId) {
        let Some(span) = self.inventory.borrow().promised(copy).filter(|span| span.length > 0) else { return };
        self.verify(span.extent, copy, span.blocks().end - 1..span.blocks().end).await;
    }

    /// Whether a copy has these blocks. If not, the catalog will be told.
    pub(super) async fn verify(&self, extent: ExtentId, copy: CopyId, range: Range<u64>) -> bool {
        let is_sound = self.has_blocks(extent, copy, range).await;
        if !is_sound && self.inventory.borrow().sound(copy).is_some() {
            self.damage.borrow_mut().insert((extent, copy));
        }
        is_sound
    }

    pub(super) async fn has_blocks(&self, extent: ExtentId, copy: CopyId, range: Range<u64>) -> bool {
        let stored = self.files.read(copy, std::iter::once(range.clone())).await;
        stored.is_ok_and(|stored| blocks::are_sound(extent, range, &stored[0]))
    }

    pub(super) async fn report_damage(&self) {
        self.report_damaged(self.damage.take().into_iter().collect()).await;
    }

    pub(super) async fn report_damaged(&self, damage: Vec<(ExtentId, CopyId)>) {
        for some in damage.chunks(DAMAGE_PER_COMMAND) {
            tracing::warn!(
                "{} copies are absent, short or corrupt and will be replaced, such as {}",
                some.len(),
                some[0].1
            );
            self.meta.execute(ReportDamage(some.to_vec())).await;
        }
    }

    /// Deletes the files of copies that were dropped.
    pub(super) async fn remove_doomed(self: Rc<Self>) {
        loop {
            let (doomed, mut has_failed) = (self.doomed.take(), false);
            if !doomed.is_empty() {
                // Even on a full disk: a bookmark moves by a rename, and has the reserve if that should need room.
                self.meta.witnessed().await;
            }
            for copy in doomed {
                if let Err(error) = self.files.remove(copy).await {
                    tracing::warn!("cannot delete {copy}, and will try again: {error}");
                    self.doomed.borrow_mut().insert(copy);
                    has_failed = true;
                }
            }
            if has_failed { self.host.sleep(ROUNDS).await } else { self.wake_remover.notified().await }
        }
    }

    /// Tells the catalog whatever it has wrong about this store. Before cluster version 3, it also says which
    /// other stores have been away too long.
    pub(super) async fn report(self: Rc<Self>) {
        // Timed by this process's own clock, so that after an outage of the whole cluster nobody is given up on at once.
        let mut deadlines = BTreeMap::<StoreId, Moment>::new();
        let mut reported_room = None::<u64>;
        loop {
            self.report_damage().await;
            let (is_full, room) = self.measure_room().await;
            let news = self.news.borrow().clone();
            if !news.is_trusted || news.is_full != is_full {
                self.meta.execute(StoreReady { is_full }).await;
            }
            if reported_room.is_none_or(|reported| reported.abs_diff(room) > reported / PARTS_OF_THE_ROOM) {
                self.meta.execute(ReportRoom(*reported_room.insert(room))).await;
            }
            deadlines.retain(|store, _| news.absent.contains(store));
            for store in news.absent {
                let next_deadline = self.host.now() + self.settings.give_up_after;
                if *deadlines.entry(store).or_insert(next_deadline) <= self.host.now() {
                    tracing::warn!("store {} has been away for too long, so its copies will be replaced", store.0);
                    deadlines.insert(store, next_deadline);
                    self.meta.execute(GiveUpOnStore(store)).await;
                }
            }
            let pause = deadlines.values().map(|deadline| *deadline - self.host.now()).fold(ROUNDS, Duration::min);
            let _ = self.host.timeout(pause, self.wake_reporter.notified()).await;
        }
    }

    /// Whether the disk is full, and how much of it is free for input.
    ///
    /// It counts as full somewhat before writes are refused, so that few of them have to find out.
    async fn measure_room(&self) -> (bool, u64) {
        let free_bytes = self.host.disk().free_bytes().await.unwrap_or(0);
        self.capacity.set(self.capacity.get().max(free_bytes));
        let (settings, capacity) = (&self.settings, self.capacity.get());
        (free_bytes <= settings.full_at(capacity), free_bytes.saturating_sub(settings.kept_from_input(capacity)))
    }
}

/// A disk's `capacity` is the most that it has been seen to have free.
impl Settings {
    pub(super) fn reserve(&self, capacity: u64) -> u64 {
        self.reserve_bytes.min(capacity / 10)
    }

    /// With no more than this free, the store says that it is full.
    pub fn full_at(&self, capacity: u64) -> u64 {
        self.reserve(capacity) + self.reserve(capacity) / 2
    }

    /// With no more than this free, it repairs only the extents that are down to one copy.
    pub(super) fn kept_from_repairs(&self, capacity: u64) -> u64 {
        self.kept_from_input(capacity) - capacity / PARTS_OF_A_DISK / 4
    }

    /// With no more than this free, producers are refused.
    pub fn kept_from_input(&self, capacity: u64) -> u64 {
        self.full_at(capacity) + capacity / PARTS_OF_A_DISK
    }
}
