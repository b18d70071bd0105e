//! The choice between the stores and a bucket.

use async_trait::async_trait;
use bytes::Bytes;
use weir_catalog::extents::Span;
use weir_runtime::faults::reached;
use weir_store::{Appender, AppenderOptions, Haste, Store};

use crate::storage::RUNS;
use crate::{Bucket, FileWriter, Files, Holds, StateError};

/// An object cannot be appended to, and each is listed in every checkpoint, so they are made large: 16 MB.
const PARTS_PER_OBJECT: usize = 32;

/// Where a job's snapshots go: to its bucket if it has one that takes them in time, and otherwise to the stores.
///
/// A span's id says where it lies, so a job reads what it wrote before, wherever that went.
#[derive(Clone)]
pub struct Depot {
    /// The cluster's stores.
    pub store: Store,
    /// The job's bucket.
    pub bucket: Option<Bucket>,
    /// Whether archives stay out of the bucket, where each lookup would be a request.
    pub keeps_archives_on_stores: bool,
}

/// Writes an archive's runs to the bucket first.
struct ObjectWriter(Appender);

impl Depot {
    /// A writer of pages, which keeps to `options` when it writes extents.
    pub fn appender(&self, options: AppenderOptions, haste: Haste) -> Appender {
        self.store.appender(options).bucket_first(haste)
    }

    /// The bytes of `span`.
    pub async fn read(&self, span: Span) -> Result<Bytes, StateError> {
        Ok(self.read_many(&[span]).await?.remove(0))
    }
}

#[async_trait(?Send)]
impl Files for Depot {
    async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, StateError> {
        if !spans.iter().any(|span| span.extent.is_object()) {
            return Files::read_many(&self.store, spans).await;
        }
        let bucket = self.bucket.as_ref().ok_or(StateError::NoBucket)?;
        let _pending = self.store.tally().begin();
        self.store.tally().reads.update(|count| count + 1);
        let (objects, extents): (Vec<Span>, Vec<Span>) = spans.iter().partition(|span| span.extent.is_object());
        let of_objects = async { bucket.read_many(&objects).await.map_err(|loss| StateError::Unreadable(loss.0)) };
        let reads = futures::try_join!(of_objects, Files::read_many(&self.store, &extents))?;
        let (mut objects, mut extents) = (reads.0.into_iter(), reads.1.into_iter());
        let next = |span: &Span| if span.extent.is_object() { objects.next() } else { extents.next() };
        Ok(spans.iter().filter_map(next).collect())
    }

    fn writer(&self, haste: Haste) -> Box<dyn FileWriter> {
        if self.bucket.is_none() || self.keeps_archives_on_stores {
            return self.store.writer(haste);
        }
        Box::new(ObjectWriter(self.store.appender(RUNS).bucket_first(haste)))
    }
}

#[async_trait(?Send)]
impl FileWriter for ObjectWriter {
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds) {
        reached("archive-writes-an-object");
        FileWriter::write(&self.0, parts).await
    }

    fn parts_per_write(&self) -> usize {
        PARTS_PER_OBJECT
    }
}
