//! Taking over the files of an earlier process, and deleting chunks that are stale, dead or in the stores' way.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::{DeadObjects, ExtentId};
use weir_catalog::incarnations::IncarnationNumber;
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::Cache;
use super::chunks::{Chunk, Use};

const FILE_PREFIX: &str = "cache-";
/// How often it looks at the free space, unless it is empty.
const PERIOD: Duration = Duration::from_secs(1);
const PASSING_LIFE: Duration = Duration::from_secs(60);
/// How often it asks whether some of its objects are dead, and about how many.
const REVIEW_PERIOD: Duration = Duration::from_secs(10);
const REVIEWED_OBJECTS: usize = 1000;
/// The cache takes at most one part in this many of the disk, and leaves as much free. Producers are refused at a tenth.
const PARTS_OF_A_DISK: u64 = 4;

impl Cache {
    pub(super) async fn keep_up(self: Rc<Self>, capacity: u64) {
        // No object of the ledger is older than that version.
        while self.store.meta.version() < ClusterVersion::THIRD {
            self.host.sleep(REVIEW_PERIOD).await;
        }
        let prefix = self.adopt_files().await;
        self.prefix.get_or_init(|| prefix);
        // Room is made even while the voters are away.
        futures::join!(self.keep_to_budget(capacity / PARTS_OF_A_DISK), self.keep_evicting_dead());
    }

    /// Deletes the files of any other cluster or incarnation, and gives the prefix of this one's.
    async fn adopt_files(&self) -> String {
        let (meta, disk) = (&self.store.meta, self.host.disk());
        let prefix =
            format!("{FILE_PREFIX}{:016x}-{}-", meta.cluster().fingerprint(), meta.query(IncarnationNumber).await);
        let chunk_called = |name: &str| {
            let (object, number) = name.strip_prefix(&prefix)?.split_once('-')?;
            Some(Chunk { object: ExtentId(u64::from_str_radix(object, 16).ok()?), number: number.parse().ok()? })
        };
        for (name, bytes) in disk.list().await.unwrap_or_default() {
            match chunk_called(&name) {
                Some(chunk) => self.chunks.borrow_mut().insert(chunk, bytes, Use::Lasting, self.host.now()),
                None if name.starts_with(FILE_PREFIX) => _ = disk.remove(&name).await,
                None => {}
            }
        }
        prefix
    }

    async fn keep_to_budget(&self, share: u64) {
        loop {
            let free = self.host.disk().free_bytes().await.unwrap_or(0);
            let room = (self.chunks.borrow().bytes() + free).saturating_sub(share);
            self.budget.set(if planted("cache-keeps-its-room") { share } else { room.min(share) });
            let now = self.host.now();
            let passed = self.chunks.borrow().passed(|used_at| now - used_at > PASSING_LIFE);
            self.evict(passed).await;
            self.make_room(0).await;
            let is_empty = self.chunks.borrow().bytes() == 0;
            self.host.tick(if is_empty { REVIEW_PERIOD } else { PERIOD }).await;
        }
    }

    async fn keep_evicting_dead(&self) {
        let mut first = ExtentId(0);
        loop {
            self.host.tick(REVIEW_PERIOD).await;
            let objects = self.chunks.borrow().objects_from(first, REVIEWED_OBJECTS);
            first = objects.get(REVIEWED_OBJECTS - 1).copied().unwrap_or_default();
            if !objects.is_empty() {
                let dead = self.store.meta.query(DeadObjects(objects)).await;
                let chunks_of = |object| Vec::from_iter(self.chunks.borrow().of_object(object));
                self.evict(dead.into_iter().flat_map(chunks_of).collect()).await;
            }
        }
    }

    /// Evicts chunks until `bytes` more fit the budget. Says whether they can.
    pub(super) async fn make_room(&self, bytes: u64) -> bool {
        let Some(budget) = self.budget.get().checked_sub(bytes) else { return false };
        let excess = self.chunks.borrow().beyond(budget);
        if !excess.is_empty() {
            reached("cache-makes-room");
        }
        self.evict(excess).await;
        true
    }

    pub(super) async fn evict(&self, chunks: Vec<Chunk>) {
        chunks.iter().for_each(|&chunk| self.chunks.borrow_mut().remove(chunk));
        for name in chunks.into_iter().filter_map(|chunk| self.name_of(chunk)) {
            _ = self.host.disk().remove(&name).await;
        }
    }
}
