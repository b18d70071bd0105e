//! The choice between the stores and a bucket.

use async_trait::async_trait;
use bytes::Bytes;
use weir_catalog::extents::Span;
use weir_store::{Appender, AppenderOptions, Store, Written};

use crate::{Bucket, FileWriter, Files, Holds, StateError};

/// An object cannot be appended to, and each is listed in every checkpoint, so they are made large: 16 MB.
const PARTS_PER_OBJECT: usize = 32;

/// Where a job's snapshots go: to its bucket if it has one, and otherwise to the stores.
///
/// A span's id says where it lies, so a job that is given a bucket still reads what it wrote before.
#[derive(Clone)]
pub struct Depot {
    /// The cluster's stores.
    pub store: Store,
    /// The job's bucket.
    pub bucket: Option<Bucket>,
}

/// Writes to a [`Depot`].
pub enum DepotWriter {
    /// Appends to extents.
    Extents(Appender),
    /// Makes an object of each write.
    Objects(Bucket),
}

impl Depot {
    /// A writer, which keeps to `options` if it writes extents.
    pub fn appender(&self, options: AppenderOptions) -> DepotWriter {
        self.bucket.clone().map_or_else(|| DepotWriter::Extents(self.store.appender(options)), DepotWriter::Objects)
    }

    /// The bytes of `span`.
    pub async fn read(&self, span: Span) -> Result<Bytes, StateError> {
        Ok(self.read_many(&[span]).await?.remove(0))
    }
}

impl DepotWriter {
    /// Makes `parts` durable as one span, however long that takes.
    pub async fn write_parts(&self, parts: &[Bytes]) -> Written {
        match self {
            DepotWriter::Extents(appender) => appender.write_parts(parts).await,
            DepotWriter::Objects(bucket) => bucket.write_parts(parts).await,
        }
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

    fn writer(&self) -> Box<dyn FileWriter> {
        self.bucket.clone().map_or_else(|| self.store.writer(), |bucket| Box::new(bucket))
    }
}

#[async_trait(?Send)]
impl FileWriter for DepotWriter {
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds) {
        let Written { span, hold } = self.write_parts(parts).await;
        (span, Holds::of(hold))
    }
}

#[async_trait(?Send)]
impl FileWriter for Bucket {
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds) {
        let Written { span, hold } = self.write_parts(parts).await;
        (span, Holds::of(hold))
    }

    fn parts_per_write(&self) -> usize {
        PARTS_PER_OBJECT
    }
}
