//! Deleting the objects that nobody needs.
//!
//! A sweep lists the bucket, and deletes what the catalog says is dead. That is for ever, so a sweep needs no fence,
//! and a deletion may land at any time. An upload that lands after its object has died is
//! simply found by a later sweep. But a catalog from old disks may take for dead what its lost future went on to use,
//! so nothing is deleted while the bucket has an object that the catalog never named. The same goes for a
//! [copy](super::copies) that runs beside this cluster.
//!
//! It also notices objects that somebody else has deleted, which a job may otherwise not read until its next recovery.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::extents::{ClaimedObjects, DeadObjects, DeletableObjects, ExtentId, Span};
use weir_runtime::faults::crash_point;

use super::{Bucket, PAGE};

/// A sweep rests so long for each full page that it has listed. After a day nearly all are the ledger's objects that wait
/// out their grace, and at about this pace, listing them costs as much as keeping them until the next sweep does.
pub const SWEEP_REST_PER_PAGE: Duration = Duration::from_secs(10);
const LEAST_REST: Duration = Duration::from_secs(1);
/// How often an object that has vanished is looked for. Each failure is the bucket's problem for somewhat longer.
const SEARCH_PAUSE: Duration = Duration::from_secs(5);

/// What a sweep has seen.
pub struct Swept {
    full_pages: u32,
    kept: BTreeSet<ExtentId>,
}

impl Bucket {
    /// Sweeps about every `period`, or less often if the bucket has many objects.
    pub async fn keep_sweeping(self, period: Duration) -> Infallible {
        let (mut seen, mut vanished) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let Swept { full_pages, kept } = self.sweep().await;
            vanished.extend(seen.difference(&kept));
            seen = kept;
            let next_sweep = self.host.now() + period.max(LEAST_REST).max(SWEEP_REST_PER_PAGE * full_pages);
            while self.is_any_lost(&mut vanished).await && self.host.now() + SEARCH_PAUSE < next_sweep {
                self.host.sleep(SEARCH_PAUSE).await;
            }
            self.host.sleep_until(next_sweep).await;
        }
    }

    /// Deletes every object that is dead by now, but for those that a former incarnation may need.
    pub async fn sweep(&self) -> Swept {
        let (mut after, mut swept) = (None, Swept { full_pages: 0, kept: BTreeSet::new() });
        loop {
            let mut names = self.insist("list", 0, || self.objects.list(&self.folder, after.as_deref(), PAGE)).await;
            let listed: Vec<_> = names.iter().filter_map(|name| self.object_called(name)).collect();
            self.keep_away_from_copy(&listed).await;
            let dead = self.meta.query(DeletableObjects(listed.clone())).await;
            swept.kept.extend(listed.into_iter().filter(|object| object.is_object() && !dead.contains(object)));
            // The catalog lists each object until a sweep claims it, and the ledger's leave nothing to delete for a day.
            if !dead.is_empty() || names.len() < PAGE && self.meta.query(ClaimedObjects).await.len() > 1 {
                self.meta.witnessed().await;
                let mut dead: Vec<_> = dead.iter().map(|object| self.name_of(*object)).collect();
                dead.extend(self.claim().await);
                crash_point("bucket-before-delete");
                self.insist("delete from", 0, || self.objects.delete(&dead)).await;
                crash_point("bucket-after-delete");
            }
            if names.len() < PAGE {
                return swept;
            }
            (after, swept.full_pages) = (names.pop(), swept.full_pages + 1);
        }
    }

    /// Takes out of `vanished` what is dead or can be read after all, up to the first object that is really lost.
    async fn is_any_lost(&self, vanished: &mut BTreeSet<ExtentId>) -> bool {
        while let Some(&extent) = vanished.first() {
            let is_needed = self.meta.query(DeadObjects(vec![extent])).await.is_empty();
            if is_needed && self.read_many(&[Span { extent, offset: 0, length: 1 }]).await.is_err() {
                return true;
            }
            vanished.remove(&extent);
        }
        false
    }
}
