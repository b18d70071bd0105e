//! The coordinator's part in the bucket: it reads from each new object, and leaves a sign of epochs that have none.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::incarnations::{IsSystemHeard, System};
use weir_health::timeouts::UNANSWERED;
use weir_runtime::{Task, faults::planted};
use weir_store::{Haste, Hold};

use crate::Environment;
use crate::checkpoint::Manifest;

/// Objects that hold only output never come up in a manifest. One that is forgotten too soon is just read again.
const MOST_READ_AHEAD: usize = 16_384;

pub(super) struct Objects {
    environment: Environment,
    /// Those of the latest checkpoint, which were looked for before it was completed.
    known: RefCell<BTreeSet<ExtentId>>,
    /// Those that were read for their writers.
    read_ahead: RefCell<BTreeSet<ExtentId>>,
    /// Whether any has been read since the last checkpoint.
    has_read: Cell<bool>,
    /// An object that shows a copy of the cluster, or voters with old disks, that the job has gone on.
    sign: Rc<RefCell<Option<Hold>>>,
    signing: RefCell<Option<Task>>,
    /// Whether the bucket has answered a read since the last checkpoint, and whether a restore has no need of that.
    has_answered: Rc<Cell<bool>>,
    is_trusted: Cell<bool>,
    /// Reads from the bucket when nothing else does.
    asking: RefCell<Option<Task>>,
}

impl Objects {
    pub fn new(environment: &Environment) -> Objects {
        let (known, read_ahead, has_read, sign, signing, has_answered, asking) = Default::default();
        let (environment, is_trusted) = (environment.clone(), Cell::new(true));
        Objects { environment, known, read_ahead, has_read, sign, signing, has_answered, is_trusted, asking }
    }

    /// Whether workers could be expected to restore the latest checkpoint just now.
    pub fn can_be_restored(&self) -> bool {
        self.is_trusted.get() || self.has_answered.get() || planted("job-moves-whatever-the-bucket-does")
    }

    /// Judges that by the reads of the epoch of `manifest`. If there were none, it asks until the bucket answers.
    pub fn follow_reads(&self, manifest: &Manifest) {
        let Some(bucket) = self.environment.bucket.clone() else { return };
        let mut extents = manifest.state.iter().flat_map(|part| part.extents.keys());
        let is_trusted = self.has_answered.take() || !extents.any(|extent| extent.is_object());
        self.is_trusted.set(is_trusted);
        let mut asking = self.asking.borrow_mut();
        if is_trusted {
            asking.take();
        } else if asking.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
            let has_answered = self.has_answered.clone();
            *asking = Some(self.environment.host.spawn(async move {
                bucket.probe().await;
                has_answered.set(true);
            }));
        }
    }

    /// Fails on a sign that the bucket is newer than the catalog, and says whether it has answered.
    ///
    /// A recovery does without its answer only if the voters have heard it since they could last have gone back.
    pub async fn check_bucket(&self) -> anyhow::Result<bool> {
        match &self.environment.bucket {
            Some(bucket) if self.environment.meta.query(IsSystemHeard(System::Bucket)).await => {
                Ok(bucket.check_unless_away().await?)
            }
            _ => self.environment.check_bucket().await.map(|()| true),
        }
    }

    /// Takes the objects of the checkpoint from which a generation starts as known.
    pub fn start_from(&self, manifest: &Manifest) {
        self.known.replace(manifest.extents());
    }

    /// Reads the end of an object that a worker has just written.
    pub async fn read_for_writer(&self, span: Span) -> Result<(), String> {
        let Environment { host, store, .. } = &self.environment;
        let read = host.timeout(UNANSWERED, store.check_objects(&[span])).await;
        read.map_err(|_| "the bucket does not answer".to_owned())?.map_err(|error| error.0)?;
        let mut read_ahead = self.read_ahead.borrow_mut();
        read_ahead.insert(span.extent);
        if read_ahead.len() > MOST_READ_AHEAD {
            read_ahead.pop_first();
        }
        self.has_read.set(true);
        self.has_answered.set(true);
        Ok(())
    }

    /// Adds the newest sign to `manifest`, so that no older copy of the bucket has all that it needs. Keep the result
    /// until the checkpoint is complete.
    ///
    /// If the epoch has no object of its own, this starts on another sign, for which no checkpoint waits.
    pub fn add_sign(&self, manifest: &mut Manifest) -> Option<Hold> {
        let bucket = self.environment.bucket.clone()?;
        let is_new = |extent: &ExtentId| extent.is_object() && !self.known.borrow().contains(extent);
        let (has_objects, sign) = (self.has_read.take() || manifest.extents().iter().any(is_new), self.sign.clone());
        let mut signing = self.signing.borrow_mut();
        if has_objects {
            sign.take();
        } else if signing.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
            let has_answered = self.has_answered.clone();
            *signing = Some(self.environment.host.spawn(async move {
                if let Some(written) =
                    bucket.try_write(&[Bytes::from_static(b"a sample")], Haste::Background, false).await
                    && bucket.check_end(written.span).await.is_ok()
                {
                    sign.replace(Some(written.hold));
                    has_answered.set(true);
                }
            }));
        }
        let sign = self.sign.borrow().clone()?;
        manifest.samples.insert(sign.extent());
        self.known.borrow_mut().insert(sign.extent());
        Some(sign)
    }

    /// Fails on a sign of a copy that has got further, or if an object of `manifest` is not in this process's bucket.
    pub async fn check(&self, manifest: &Manifest) -> anyhow::Result<()> {
        if let Some(bucket) = &self.environment.bucket {
            bucket.give_way().await?;
        }
        let mut unread = manifest.ends();
        unread.retain(|it, _| !self.known.borrow().contains(it) && !self.read_ahead.borrow_mut().remove(it));
        self.environment.check_objects(unread).await.with_context(|| {
            format!("{} is given up. Does the bucket's name lead to the same server on every machine?", manifest.epoch)
        })?;
        self.start_from(manifest);
        Ok(())
    }
}
