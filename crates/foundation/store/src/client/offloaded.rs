//! The way to the bucket: for objects, and for extents that have moved there.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::settings::{ReadSettings, Settings};
use weir_runtime::faults::reached;

use super::{ReadError, Store, reader};
use crate::bucket::Troubles;
use crate::{Bucket, ObjectError, ObjectReader, Objects};

type Open = dyn Fn(&Settings) -> Option<Rc<dyn Objects>>;

/// A process's way to whichever bucket the settings name.
pub(super) struct BucketAccess {
    /// There is none in a process that restarts when they name another.
    open: Option<Box<Open>>,
    /// The one that was last used, with the job's settings of that time.
    latest: RefCell<Option<(String, Bucket)>>,
    /// Those of all the buckets that it has opened.
    troubles: Rc<Troubles>,
}

impl Store {
    /// Lets it read and move offloaded extents. `open` gives the bucket that some settings name, if they name one.
    pub fn with_bucket(self, open: impl Fn(&Settings) -> Option<Rc<dyn Objects>> + 'static) -> Store {
        let (latest, troubles) = Default::default();
        Store { bucket: Some(Rc::new(BucketAccess { open: Some(Box::new(open)), latest, troubles })), ..self }
    }

    /// The same for a process that has one `bucket` for as long as it runs.
    pub fn with_own_bucket(self, bucket: Bucket) -> Store {
        let (troubles, latest) = (bucket.troubles.clone(), RefCell::new(Some((String::new(), bucket))));
        Store { bucket: Some(Rc::new(BucketAccess { open: None, latest, troubles })), ..self }
    }

    /// Fails unless this process finds the end of each of `spans` that is in an object. It asks the bucket itself, and
    /// waits for as long as that is away.
    pub async fn check_objects(&self, spans: &[Span]) -> Result<(), ObjectError> {
        let objects = Vec::from_iter(spans.iter().filter(|span| span.extent.is_object()));
        if objects.is_empty() {
            return Ok(());
        }
        let bucket = self.current_bucket().await.ok_or_else(|| ObjectError("the cluster has no bucket".to_owned()))?;
        try_join_all(objects.into_iter().map(|span| bucket.check_end(*span))).await.map(drop)
    }

    /// Whether some read of an offloaded extent is being tried again, because the bucket is silent or refuses it.
    pub fn has_failing_read(&self) -> bool {
        !weir_runtime::faults::planted("silent-bucket-passes-for-slow-stores")
            && self.latest_bucket().is_some_and(|bucket| bucket.trials.are_under_way())
    }

    /// Whether such a read fails for want of the bucket itself, and not just of its object.
    pub fn lacks_bucket(&self) -> bool {
        let blames_bucket = weir_runtime::faults::planted("broker-blames-itself-for-an-object");
        self.latest_bucket()
            .is_some_and(|it| it.trials.is_bucket_in_doubt() || blames_bucket && it.trials.are_under_way())
    }

    /// What is amiss with this process's requests to the bucket, if anything.
    pub fn bucket_problem(&self) -> Option<String> {
        self.bucket.as_ref()?.troubles.current(self.host.now())
    }

    /// Has its writes to the bucket that the settings now name wait for `reader`. See [`Bucket::set_reader`].
    pub async fn set_object_reader(&self, reader: ObjectReader) {
        self.current_bucket().await.into_iter().for_each(|bucket| bucket.set_reader(reader.clone()));
    }

    /// Whether it would use a bucket if the cluster had one.
    pub fn can_open_bucket(&self) -> bool {
        self.bucket.is_some()
    }

    pub(crate) fn open_bucket(&self, settings: &Settings) -> Option<Bucket> {
        let (access, store) = (self.bucket.as_ref()?, Store { bucket: None, caching: None, ..self.clone() });
        let mut bucket = Bucket::new(self.host.clone(), self.meta.clone(), store, access.open.as_ref()?(settings)?);
        bucket.troubles = access.troubles.clone();
        Some(bucket)
    }

    /// Reads each span from where its extent is. That may change meanwhile, but only from the stores to the bucket.
    pub(super) async fn read_anywhere(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        let objects = spans.iter().map(|span| span.extent).filter(|extent| extent.is_object());
        let mut objects = BTreeMap::from_iter(objects.map(|object| (object, object)));
        let mut outcome = self.read_all_but(spans, &objects).await;
        while let Err(ReadError::Offloaded { extent, object }) = outcome {
            let known = |span: &Span| Some((span.extent, self.directory.known(span.extent)?.object?));
            objects.extend(spans.iter().filter_map(known).chain([(extent, object)]));
            outcome = self.read_all_but(spans, &objects).await;
        }
        let Some((&extent, &object)) = objects.first_key_value() else { return outcome };
        let mut stored = outcome?.into_iter();
        let mut offloaded = match Box::pin(self.read_objects(spans, &objects)).await {
            Ok(offloaded) => offloaded.into_iter(),
            Err(lost) => {
                let alive = self.directory.locate(objects.keys().copied().collect()).await;
                let gone = objects.keys().copied().find(|extent| !alive.contains_key(extent)).map(ReadError::Gone);
                let lost =
                    objects.keys().copied().find(|extent| Some(objects[extent]) == lost).map(ReadError::ObjectLost);
                return Err(gone.or(lost).unwrap_or(ReadError::Offloaded { extent, object }));
            }
        };
        let next = |span: &Span| if objects.contains_key(&span.extent) { offloaded.next() } else { stored.next() };
        Ok(spans.iter().filter_map(next).collect())
    }

    async fn read_all_but(
        &self,
        spans: &[Span],
        objects: &BTreeMap<ExtentId, ExtentId>,
    ) -> Result<Vec<Bytes>, ReadError> {
        let stored = Vec::from_iter(spans.iter().copied().filter(|span| !objects.contains_key(&span.extent)));
        reader::read(self, &stored).await
    }

    /// The error has the object that is lost, if that is its cause.
    async fn read_objects(
        &self,
        spans: &[Span],
        objects: &BTreeMap<ExtentId, ExtentId>,
    ) -> Result<Vec<Bytes>, Option<ExtentId>> {
        reached("offloaded-extent-is-read");
        let in_object = |span: &Span| Some(Span { extent: *objects.get(&span.extent)?, ..*span });
        let spans = Vec::from_iter(spans.iter().filter_map(in_object));
        self.current_bucket().await.ok_or(None)?.read_unless_failing(&spans).await
    }

    pub(crate) async fn current_bucket(&self) -> Option<Bucket> {
        let access = self.bucket.as_ref()?;
        if access.open.is_some() {
            let settings = self.meta.query(ReadSettings).await?;
            let mut latest = access.latest.borrow_mut();
            if latest.as_ref().is_none_or(|(job, _)| *job != settings.job) {
                latest.iter().for_each(|(_, bucket)| bucket.retire());
                *latest = self.open_bucket(&settings).map(|bucket| (settings.job, bucket));
            }
        }
        self.latest_bucket()
    }

    pub(super) fn latest_bucket(&self) -> Option<Bucket> {
        self.bucket.as_ref()?.latest.borrow().as_ref().map(|(_, bucket)| bucket.clone())
    }
}
