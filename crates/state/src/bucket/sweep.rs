//! Deleting the objects that nobody needs.
//!
//! A sweep lists the bucket, and deletes what the catalog says is dead. That is for ever, so a sweep needs no fence
//! and no grace period, and a deletion may land at any time. An upload that lands after its object has died is
//! simply found by a later sweep.

use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::extents::DeadObjects;
use weir_runtime::faults::crash_point;

use super::{Bucket, PAGE};

/// However large the bucket is, listing it costs about a request a second at most.
const REST_PER_PAGE: Duration = Duration::from_secs(1);

impl Bucket {
    /// Sweeps about every `period`.
    pub async fn keep_sweeping(self, period: Duration) -> Infallible {
        loop {
            let pages = self.sweep().await;
            self.host.sleep(period.max(REST_PER_PAGE * pages)).await;
        }
    }

    /// Deletes every object that is dead by now, and says how many pages it listed.
    pub async fn sweep(&self) -> u32 {
        let (mut after, mut pages) = (None, 1);
        loop {
            let mut names = self.insist("list", 0, || self.objects.list(&self.folder, after.as_deref(), PAGE)).await;
            let listed = names.iter().filter_map(|name| self.object_called(name)).collect();
            let dead: Vec<_> = self.meta.query(DeadObjects(listed)).await.iter().map(|it| self.name_of(*it)).collect();
            if !dead.is_empty() {
                crash_point("bucket-before-delete");
                self.insist("delete from", 0, || self.objects.delete(&dead)).await;
                crash_point("bucket-after-delete");
            }
            if names.len() < PAGE {
                return pages;
            }
            (after, pages) = (names.pop(), pages + 1);
        }
    }
}
