//! Where a backup lies, and how often a request to it is tried.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use weir_catalog::backups::{Closing, PlaceIdentity};
use weir_catalog::extents::ExtentId;
use weir_catalog::sessions::ClusterId;
use weir_runtime::{Backoff, Disk, Host};
use weir_state::{ObjectError, Objects};
use weir_store::blocks;

use crate::folder::Folder;
use crate::listing::{Listing, Name, Piece};

/// How many files are read or written at once.
pub(crate) const PARALLEL_FILES: usize = 8;
/// The largest piece of an extent, and the most that one request reads: 16 MiB.
pub(crate) const MOST_BLOCKS: u64 = 4096;
/// The most that S3 lists, or deletes, in one request.
pub(crate) const PAGE: usize = 1000;
const FOLDER_IN_BUCKET: &str = "weir-backup";
/// With these pauses, a bucket that refuses is given up on after a quarter of a minute.
const BUCKET_TRIES: u32 = 10;
const PAUSES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(4));
/// What the first try is given. The second gets twice that, the third three times, and so on.
const PATIENCE: Duration = Duration::from_secs(20);
/// Bytes can be damaged on their way, too.
const TRIES_FOR_SOUND_BYTES: usize = 4;

/// A folder or a bucket. Clones are cheap.
#[derive(Clone)]
pub struct Place {
    pub(crate) host: Host,
    objects: Rc<dyn Objects>,
    is_bucket: bool,
    identify: Option<Identify>,
}

/// Gives the identity of the place at a location, if that has the label with this name.
pub type Identify = Rc<dyn Fn(&str, &str) -> Option<PlaceIdentity>>;

/// A file is not as it should be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("{0} is damaged")]
    Damaged(String),
    #[error("{0} is missing")]
    Missing(String),
}

impl Place {
    /// The folder `disk`, which messages call `location`.
    pub fn folder(host: &Host, disk: Rc<dyn Disk>, location: String) -> Place {
        let objects = Rc::new(Folder { host: host.clone(), disk, location });
        Place { host: host.clone(), objects, is_bucket: false, identify: None }
    }

    /// A prefix of a bucket.
    pub fn bucket(host: &Host, objects: Rc<dyn Objects>) -> Place {
        Place { host: host.clone(), objects, is_bucket: true, identify: None }
    }

    /// Lets it be told from its copies.
    pub fn identified_by(self, identify: Identify) -> Place {
        Place { identify: Some(identify), ..self }
    }

    /// That of the place at `location`, if it has the label of `listing`.
    pub(crate) fn identity(&self, location: &str, listing: &Listing) -> Option<PlaceIdentity> {
        self.identify.as_ref()?(location, &Name::Label(listing.labels().next()?).to_string())
    }

    /// Whether this is the very place of `closing`.
    pub(crate) fn is_that_of(&self, closing: &Closing, listing: &Listing) -> bool {
        listing.labels().any(|label| label.place == closing.place) && !self.is_copy(closing, listing)
    }

    /// Whether this is only a copy of the place of `closing`, and so would not show that somebody has gone on from that.
    pub(crate) fn is_copy(&self, closing: &Closing, listing: &Listing) -> bool {
        let original = closing.identity.or_else(|| self.identity(&closing.location, listing));
        original.is_some_and(|it| !self.identity(&self.location(), listing).is_some_and(|own| own.matches(it)))
    }

    /// Where it is, for messages.
    pub fn location(&self) -> String {
        self.objects.location()
    }

    /// The file that has `name`.
    pub(crate) fn path(&self, name: &Name) -> String {
        if self.is_bucket { format!("{FOLDER_IN_BUCKET}/{name}") } else { name.to_string() }
    }

    pub(crate) async fn list(&self) -> Result<Listing> {
        let mut listing = Listing::default();
        let note = |path: &str| match path.rsplit('/').next().and_then(Name::parse).filter(|it| self.path(it) == path) {
            Some(name) => _ = listing.names.insert(name),
            None => _ = listing.stray.get_or_insert_with(|| path.to_owned()),
        };
        self.each_path(FOLDER_IN_BUCKET, note).await?;
        Ok(listing)
    }

    /// In a job's bucket, the ids of all objects and flags of `cluster` and its copies.
    pub async fn objects_of(&self, cluster: ClusterId) -> Result<Vec<ExtentId>> {
        let mut ids = Vec::new();
        self.each_path(&weir_store::folder_of(cluster), |path| ids.extend(weir_store::id_in_name(path))).await?;
        Ok(ids)
    }

    async fn each_path(&self, folder: &str, mut note: impl FnMut(&str)) -> Result<()> {
        let (mut after, most) = (None, if self.is_bucket { PAGE } else { usize::MAX });
        loop {
            let mut paths = self.insist("list", || self.objects.list(folder, after.as_deref(), most)).await?;
            paths.iter().for_each(|path| note(path));
            if paths.len() < most {
                return Ok(());
            }
            after = paths.pop();
        }
    }

    pub(crate) async fn add(&self, name: &Name, contents: Vec<Bytes>) -> Result<()> {
        self.put(&self.path(name), contents).await
    }

    /// Makes an empty file, with one try. Says whether it has.
    pub(crate) async fn try_to_add(&self, name: &Name) -> bool {
        matches!(self.host.timeout(PATIENCE, self.objects.put(&self.path(name), Vec::new())).await, Ok(Ok(())))
    }

    pub(crate) async fn put(&self, path: &str, contents: Vec<Bytes>) -> Result<()> {
        self.insist("write to", || self.objects.put(path, contents.clone())).await
    }

    pub(crate) async fn delete(&self, names: &[Name]) -> Result<()> {
        for page in names.chunks(PAGE) {
            let paths = Vec::from_iter(page.iter().map(|name| self.path(name)));
            self.insist("delete from", || self.objects.delete(&paths)).await?;
        }
        Ok(())
    }

    /// These blocks of `piece`, verified. The error may be a [`Flaw`].
    pub(crate) async fn read_piece(&self, piece: Piece, wanted: Range<u64>) -> Result<Bytes> {
        let is_sound = |stored: &[u8]| blocks::are_sound(piece.extent, piece.first..piece.end, stored);
        let stored = self.read(&self.path(&Name::Piece(piece)), is_sound).await?;
        let offset = |block: u64| blocks::stored_bytes(block - piece.first) as usize;
        Ok(stored.slice(offset(wanted.start)..offset(wanted.end)))
    }

    /// A whole file, verified. The error may be a [`Flaw`].
    pub(crate) async fn read(&self, path: &str, is_sound: impl Fn(&[u8]) -> bool) -> Result<Bytes> {
        for _ in 0..TRIES_FOR_SOUND_BYTES {
            let bytes = self.read_unverified(path).await?;
            if is_sound(&bytes) {
                return Ok(bytes);
            }
        }
        bail!(Flaw::Damaged(path.to_owned()))
    }

    async fn read_unverified(&self, path: &str) -> Result<Bytes> {
        // One byte more than the largest piece, so that a single request shows where that ends.
        let (step, mut parts) = (blocks::stored_bytes(MOST_BLOCKS) + 1, Vec::<Bytes>::new());
        while parts.last().is_none_or(|last| last.len() as u64 == step) {
            let start = parts.len() as u64 * step;
            let part = self.insist("read from", || self.objects.get(path, start..start + step)).await?;
            parts.push(part.ok_or_else(|| Flaw::Missing(path.to_owned()))?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    /// Unlike the job, a backup gives up: while it waits, the cluster cannot delete what it has yet to copy.
    async fn insist<T, Request>(&self, verb: &str, request: impl Fn() -> Request) -> Result<T>
    where
        Request: Future<Output = Result<T, ObjectError>>,
    {
        let (mut pauses, mut number) = (PAUSES, if self.is_bucket { 1 } else { BUCKET_TRIES });
        loop {
            let outcome = self.host.timeout(PATIENCE * number, request()).await;
            match outcome.unwrap_or_else(|_| Err(ObjectError("it does not answer".to_owned()))) {
                Ok(value) => return Ok(value),
                Err(cause) if number == BUCKET_TRIES => bail!("cannot {verb} {}: {cause}", self.location()),
                Err(_) => self.host.sleep(pauses.next_pause()).await,
            }
            number += 1;
        }
    }
}
