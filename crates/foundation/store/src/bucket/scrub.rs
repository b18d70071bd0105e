//! Slowly reading every object. The bucket has the only copy, so a loss must show while a backup can still make it good.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::extents::{BLOCK_BYTES, DeadObjects, ExtentId, Locate, Span};
use weir_runtime::faults::planted;

use super::offload::{list_sole_copies, parts_of};
use super::{Bucket, PAGE};
use crate::blocks;

const LONGEST_PASS_SECONDS: u64 = 7 * 24 * 3600;
const LEAST_BYTES_PER_SECOND: u64 = 4 << 20;
/// Even the smallest object is charged this much, for its request.
const LEAST_COST_BYTES: u64 = 1 << 20;
/// The rest between two passes grows with the bucket, so that a pass costs a request every few seconds at most.
const REST_PER_OBJECT: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(24 * 3600);

impl Bucket {
    /// Reports the objects that are missing, short or damaged. It rests for at least `pause` before each pass.
    pub(super) async fn keep_scrubbing(self, pause: Duration) -> Infallible {
        loop {
            self.host.sleep(pause).await;
            let mut objects = if planted("bucket-is-not-scrubbed") { Vec::new() } else { self.objects_in_use().await };
            let bytes = objects.iter().map(|object| object.length.max(LEAST_COST_BYTES)).sum::<u64>();
            let bytes_per_second = LEAST_BYTES_PER_SECOND.max(bytes / LONGEST_PASS_SECONDS);
            // A broker that restarts often would otherwise never reach the newest.
            let start = self.host.random() as usize % objects.len().max(1);
            objects.rotate_left(start);
            for &object in &objects {
                self.scrub(object, bytes_per_second).await;
            }
            self.host.sleep(LONGEST_REST.min(REST_PER_OBJECT * objects.len() as u32).saturating_sub(pause)).await;
        }
    }

    /// An object of the job that was named below cluster version 3 has no length in the catalog, and gets the listing's.
    async fn objects_in_use(&self) -> Vec<Span> {
        let (mut objects, mut after) = (BTreeMap::<ExtentId, u64>::new(), None);
        loop {
            let page = self.insist("list", 0, || self.objects.list_sized(&self.folder, after.as_deref(), PAGE)).await;
            let length = |size: u64| size.div_ceil(blocks::stored_bytes(1)) * BLOCK_BYTES;
            let listed = page.iter().filter_map(|(name, size)| Some((self.object_called(name)?, length(*size))));
            let listed = Vec::from_iter(listed.filter(|(id, _)| id.is_object()));
            let ids = Vec::from_iter(listed.iter().map(|(id, _)| *id));
            for (location, (id, listed)) in self.meta.query(Locate(ids)).await.into_iter().zip(listed) {
                objects.extend(location.map(|it| (id, it.sealed_bytes.filter(|&bytes| bytes > 0).unwrap_or(listed))));
            }
            let Some((last, _)) = page.into_iter().nth(PAGE - 1) else { break };
            after = Some(last);
        }
        objects.extend(list_sole_copies(&self.meta).await.concat().into_iter().map(|it| (it.extent, it.length)));
        objects.into_iter().map(|(extent, length)| Span { extent, offset: 0, length }).collect()
    }

    async fn scrub(&self, object: Span, bytes_per_second: u64) {
        for part in parts_of(object) {
            let is_dead = !self.meta.query(DeadObjects(vec![object.extent])).await.is_empty();
            if is_dead || self.read_unless_failing(&[part]).await.is_err() {
                return;
            }
            self.meta.vitals().carry(part.length as usize);
            let cost = part.length.max(LEAST_COST_BYTES);
            self.host.sleep(Duration::from_secs_f64(cost as f64 / bytes_per_second as f64)).await;
        }
    }
}
