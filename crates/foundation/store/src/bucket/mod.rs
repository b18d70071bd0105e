//! Extents in a bucket of objects, such as S3's.
//!
//! The catalog names each object before it is uploaded, and counts who needs it, as it does for an extent. An object
//! is written whole and never changed, in the store's own format of checksummed blocks. So all that is asked of the
//! bucket is that an upload which it has acknowledged can be read back.

mod copies;
mod offload;
mod reading;
mod retry;
mod scrub;
mod standing;
mod sweep;
mod trials;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::Semaphore;
use weir_catalog::extents::{ExtentId, LastObject, Span};
use weir_catalog::sessions::ClusterId;
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::faults::crash_point;

pub use self::copies::{flag_name, id_in_name};
pub use self::offload::Reservation;
use self::retry::Straggler;
pub(crate) use self::retry::Troubles;
use self::standing::Standing;
pub use self::standing::{Haste, Reader};
pub use self::sweep::SWEEP_REST_PER_PAGE;
use self::trials::Trials;
use crate::{Store, Written, blocks};

/// The most reads that one process has under way.
const READS_IN_FLIGHT: usize = 32;
/// The most that S3 lists, or deletes, in one request.
const PAGE: usize = 1000;
/// At list prices, a PUT costs as much as sending this to two other zones. See `journal/epochs-in-a-bucket.md`.
const LEAST_OBJECT_BYTES: u64 = 125_000;

/// The four requests that a [`Bucket`] is built on.
///
/// Each is tried once. One that fails or is cancelled may still take effect, at any later time.
#[async_trait(?Send)]
pub trait Objects {
    /// Where the objects are, for messages.
    fn location(&self) -> String;

    /// A write of fewer bytes is cheaper on the stores.
    fn least_bytes(&self) -> u64 {
        LEAST_OBJECT_BYTES
    }

    /// Stores `pieces`, joined, under `name`. The object appears whole or not at all.
    async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), ObjectError>;

    /// As much of `range` as the object has. `None` if there is no such object.
    async fn get(&self, name: &str, range: std::ops::Range<u64>) -> Result<Option<Bytes>, ObjectError>;

    /// The first `most` names in `folder` that sort after `after`, in order, each with the folder in front.
    async fn list(&self, folder: &str, after: Option<&str>, most: usize) -> Result<Vec<String>, ObjectError> {
        Ok(self.list_sized(folder, after, most).await?.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, with each object's size.
    async fn list_sized(
        &self,
        folder: &str,
        after: Option<&str>,
        most: usize,
    ) -> Result<Vec<(String, u64)>, ObjectError>;

    /// Deletes those of `names` that exist.
    async fn delete(&self, names: &[String]) -> Result<(), ObjectError>;
}

/// Why a request to a bucket failed, in words that hold no secret.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct ObjectError(pub String);

/// The name of an object of `cluster` in its bucket.
pub fn object_name(cluster: ClusterId, object: ExtentId) -> String {
    format!("{}/{:016x}", folder_of(cluster), object.0)
}

/// The folder of the bucket that has the objects of `cluster`, and of all its copies.
pub fn folder_of(cluster: ClusterId) -> String {
    format!("weir-{:016x}", cluster.fingerprint())
}

/// A process's way to its cluster's objects. Clones are cheap.
#[derive(Clone)]
pub struct Bucket {
    host: Host,
    meta: Meta,
    store: Store,
    objects: Rc<dyn Objects>,
    /// Only this cluster writes here, so others may share the bucket.
    folder: Rc<str>,
    reads: Rc<Semaphore>,
    pub(crate) trials: Rc<Trials>,
    pub(crate) troubles: Rc<Troubles>,
    standing: Rc<Standing>,
    /// Whether a sweep is held up by objects of a copy of the cluster.
    is_shared: Rc<Cell<bool>>,
    /// How long [`Bucket::check`] waits. It doubles each time that it runs out.
    check_patience: Rc<Cell<Duration>>,
    check_straggler: Rc<Cell<Straggler<'static, Vec<String>>>>,
}

impl Bucket {
    /// A client whose objects are held by the session of `meta`.
    pub fn new(host: Host, meta: Meta, store: Store, objects: Rc<dyn Objects>) -> Bucket {
        let folder = folder_of(meta.cluster()).into();
        let reads = Rc::new(Semaphore::new(READS_IN_FLIGHT));
        let check_patience = Rc::new(Cell::new(retry::LEAST_PATIENCE));
        let (trials, troubles, standing, is_shared, check_straggler) = Default::default();
        Bucket {
            host,
            meta,
            store,
            objects,
            folder,
            reads,
            trials,
            troubles,
            standing,
            is_shared,
            check_patience,
            check_straggler,
        }
    }

    /// Makes `parts` durable as one new object, however long that takes.
    pub async fn write_parts(&self, parts: &[Bytes]) -> Written {
        self.write_object(parts, false).await
    }

    async fn write_object(&self, parts: &[Bytes], is_for_ledger: bool) -> Written {
        let length = parts.iter().map(|part| part.len() as u64).sum();
        let hold = self.store.name_object(length, is_for_ledger).await;
        let span = Span { extent: hold.extent(), offset: 0, length };
        let (mut data, mut pieces) = (blocks::Parts::new(parts), Vec::new());
        for piece in blocks::pieces(span.blocks()) {
            pieces.push(blocks::encode(span.extent, piece.start, piece.end - piece.start, &mut data));
            self.host.yield_now().await;
        }
        let name = self.name_of(span.extent);
        crash_point("bucket-before-put");
        // Every attempt has the same bytes, so it does not matter which of them land, or in what order.
        let put = || self.objects.put(&name, pieces.clone());
        self.insist_and_tell("write to", length, put, || self.standing.note_failing_write()).await;
        crash_point("bucket-after-put");
        Written { span, hold }
    }

    /// Whether the bucket exists, lets this process look into it, and is no newer than the catalog.
    ///
    /// This gets past a refusal or two, but does not wait for a bucket that is away.
    pub async fn check(&self) -> Result<(), ObjectError> {
        let after = self.name_of(self.meta.query(LastObject).await);
        let (began, mut retries) = (self.host.now(), retry::RETRIES);
        let mut names = self.list_once(after.clone()).await;
        for _ in 1..retry::FAILURES_WORTH_TELLING {
            if names.is_err() && self.host.now() - began < retry::LEAST_PATIENCE {
                self.host.sleep(retries.next_pause()).await;
                names = self.list_once(after.clone()).await;
            }
        }
        self.check_none_newer(&names?).await
    }

    async fn list_once(&self, after: String) -> Result<Vec<String>, ObjectError> {
        let (began, patience) = (self.host.now(), self.check_patience.get());
        let mut straggler = self.check_straggler.take();
        let listing = || {
            let (objects, folder, after) = (self.objects.clone(), self.folder.clone(), after.clone());
            async move { objects.list(&folder, Some(&after), PAGE).await }.boxed_local()
        };
        let names = self.attempt("use", 0, patience, listing, &mut straggler).await;
        if names.is_err() {
            self.check_straggler.set(straggler);
        }
        if self.host.now() - began >= patience {
            self.check_patience.set((patience * 2).min(retry::MOST_PATIENCE));
        }
        names
    }

    /// Fails if the catalog has never named one of these objects. It may have named more since they were listed.
    async fn check_none_newer(&self, names: &[String]) -> Result<(), ObjectError> {
        let last = self.meta.query(LastObject).await;
        let mut listed = names.iter().filter_map(|name| self.object_called(name));
        let Some(object) = listed.find(|object| object.is_object() && *object > last) else { return Ok(()) };
        Err(ObjectError(format!(
            "the object {} in {} is newer than the catalog, so the voters have old disks, or a copy of this cluster \
             uses the folder. Put the right disks back, or a copy of the folder that is as old as they are",
            self.name_of(object),
            self.objects.location()
        )))
    }

    /// What is amiss with this process's requests, if anything.
    pub fn problem(&self) -> Option<String> {
        self.troubles.current(self.host.now())
    }

    /// The name of an object in the bucket.
    pub fn name_of(&self, object: ExtentId) -> String {
        object_name(self.meta.cluster(), object)
    }

    fn object_called(&self, name: &str) -> Option<ExtentId> {
        id_in_name(name).filter(|object| self.name_of(*object) == name)
    }
}
