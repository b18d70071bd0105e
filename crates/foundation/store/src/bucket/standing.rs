//! Writes that go elsewhere if the bucket is slow or away, and finding out when it can be used again.
//!
//! A catalog from old disks hides one sign that the bucket is newer with each object that it names. So a process names
//! none until it has looked for such signs, and looks again after each outage.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, OptionFuture};
use tokio::sync::{Notify, watch};
use weir_catalog::extents::{LastObject, Span};
use weir_runtime::faults::reached;
use weir_runtime::{Backoff, Task};

use super::retry::LEAST_PATIENCE;
use super::{Bucket, ObjectError, PAGE};
use crate::{PROBE, Written};

/// A bucket that is quick with small objects may take this much longer for large ones.
const BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// Between tries of a bucket that answers, but too slowly. A sign that it is newer is a problem for somewhat longer.
const TRIALS: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(10));
/// How long a recovery waits for a listing that it can do without.
const GLANCE: Duration = Duration::from_secs(1);

/// Who waits for a write, and so for how long the bucket is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// A checkpoint. See [`Bucket::set_patience`].
    Epoch,
    /// Nobody. The write goes elsewhere only once writes are failing.
    Background,
}

/// Has another machine read the end of a new object, from the bucket itself.
pub type Reader = Rc<dyn Fn(Span) -> LocalBoxFuture<'static, Result<(), ObjectError>>>;

#[derive(Clone, Debug, Default)]
enum Verdict {
    #[default]
    Unknown,
    Usable,
    /// It is slow or away.
    Avoided,
    /// It has an object that the catalog has never named.
    Newer(ObjectError),
}

/// What a process knows of whether to write to its bucket.
#[derive(Default)]
pub(super) struct Standing {
    verdict: watch::Sender<Verdict>,
    /// It runs until the bucket is usable.
    inquiry: RefCell<Option<Task>>,
    patience: Cell<Option<Duration>>,
    /// Whether the last write came late, or requests have been failing since.
    was_late: Cell<bool>,
    reader: RefCell<Option<Reader>>,
    write_has_failed: Notify,
}

impl Standing {
    /// For an upload, or for the listing without which there is none.
    pub fn note_failing_write(&self) {
        self.write_has_failed.notify_waiters();
    }
}

type Upload = LocalBoxFuture<'static, Option<Written>>;

impl Bucket {
    /// Sets how long a small write may take, if a checkpoint waits for it.
    pub fn set_patience(&self, patience: Duration) {
        self.standing.patience.set(Some(patience));
    }

    /// From now on, [`Bucket::try_write`] gives only objects that `reader` has found.
    pub fn set_reader(&self, reader: Reader) {
        self.standing.reader.replace(Some(reader));
    }

    /// Whether a write of so many `bytes` would be tried here now.
    pub(crate) fn would_take(&self, bytes: u64) -> bool {
        bytes >= self.objects.least_bytes() && matches!(self.verdict(), Verdict::Unknown | Verdict::Usable)
    }

    /// Makes `parts` durable as one new object, unless the bucket is too slow for that, or must not be written to.
    pub async fn try_write(&self, parts: &[Bytes], haste: Haste, is_for_ledger: bool) -> Option<Written> {
        let bytes = parts.iter().map(Bytes::len).sum::<usize>();
        let late = self.host.sleep(self.patience(haste) + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
        let late = async {
            tokio::select! {
                biased;
                () = late, if haste == Haste::Epoch => {}
                () = self.standing.write_has_failed.notified() => self.standing.was_late.set(true),
            }
        };
        let mut late = pin!(late);
        tokio::select! {
            biased;
            is_usable = self.is_usable() => is_usable.then_some(())?,
            () = &mut late => {
                self.avoid(None);
                return None;
            }
        }
        let mut upload = self.upload_and_show(parts.to_vec(), is_for_ledger);
        let straggler = tokio::select! {
            biased;
            written = &mut upload => match written {
                Some(written) => {
                    self.standing.was_late.set(false);
                    return Some(written);
                }
                None => None,
            },
            () = late => Some(upload),
        };
        reached("write-gives-up-on-the-bucket");
        self.avoid(straggler);
        None
    }

    /// Like [`Bucket::check`], but only a sign that it is newer is an error. Says whether it has answered.
    ///
    /// If not, the look is made once it does, and [`Bucket::give_way`] then fails on such a sign.
    pub async fn check_unless_away(&self) -> Result<bool, ObjectError> {
        let after = self.name_of(self.meta.query(LastObject).await);
        match self.host.timeout(GLANCE, self.objects.list(&self.folder, Some(&after), PAGE)).await {
            Ok(Ok(names)) => self.check_none_newer(&names).await.map(|()| true),
            _ => {
                self.avoid(None);
                self.check_not_found_newer().map(|()| false)
            }
        }
    }

    /// Fails if the last look has found the bucket newer than the catalog.
    pub(super) fn check_not_found_newer(&self) -> Result<(), ObjectError> {
        if let Verdict::Newer(sign) = self.verdict() { Err(sign) } else { Ok(()) }
    }

    /// Ends the work in the background, which would otherwise keep trying a bucket that the cluster has left.
    pub(crate) fn retire(&self) {
        self.standing.verdict.send_replace(Verdict::Avoided);
        self.standing.inquiry.take();
    }

    fn patience(&self, haste: Haste) -> Duration {
        self.standing.patience.get().filter(|_| haste == Haste::Epoch).unwrap_or(LEAST_PATIENCE)
    }

    fn verdict(&self) -> Verdict {
        self.standing.verdict.borrow().clone()
    }

    async fn is_usable(&self) -> bool {
        if matches!(self.verdict(), Verdict::Unknown) && self.standing.inquiry.borrow().is_none() {
            self.inquire(None);
        }
        let mut verdict = self.standing.verdict.subscribe();
        let known = verdict.wait_for(|verdict| !matches!(verdict, Verdict::Unknown)).await;
        matches!(known.as_deref(), Ok(Verdict::Usable))
    }

    /// The upload that came late goes on, and shows in the status why. Its object is then dropped.
    fn avoid(&self, straggler: Option<Upload>) {
        if matches!(self.verdict(), Verdict::Unknown | Verdict::Usable) {
            self.standing.verdict.send_replace(Verdict::Avoided);
            self.inquire(straggler);
        }
    }

    fn inquire(&self, straggler: Option<Upload>) {
        let bucket = self.clone();
        let inquiry = async move {
            let is_excused = OptionFuture::from(straggler.map(|it| bucket.was_mishap(it))).await == Some(true);
            let mut trials = TRIALS;
            while !is_excused && !bucket.passes().await {
                bucket.host.sleep(trials.next_pause()).await;
            }
            bucket.standing.verdict.send_replace(Verdict::Usable);
        };
        self.standing.inquiry.replace(Some(self.host.spawn(inquiry)));
    }

    /// Waits for a late upload. One that is only a little late, after one that was in time, shows no outage.
    async fn was_mishap(&self, straggler: Upload) -> bool {
        let (was_late, due) = (self.standing.was_late.replace(true), self.host.now() + self.patience(Haste::Epoch));
        straggler.await.is_some() && self.host.now() <= due && !was_late
    }

    /// Waits while the bucket is away. One that has been avoided must also take a small object in time.
    async fn passes(&self) -> bool {
        let is_first_look = matches!(self.verdict(), Verdict::Unknown);
        let after = self.name_of(self.meta.query(LastObject).await);
        let list = || self.objects.list(&self.folder, Some(&after), PAGE);
        let names = self.insist_and_tell("list", 0, list, || self.standing.note_failing_write()).await;
        if let Err(sign) = self.check_none_newer(&names).await {
            self.troubles.note_loss(self.host.now(), sign.0.clone());
            self.standing.verdict.send_replace(Verdict::Newer(sign));
            return false;
        }
        if is_first_look {
            return true;
        }
        self.standing.verdict.send_replace(Verdict::Avoided);
        let began = self.host.now();
        let is_written = self.upload_and_show(vec![PROBE.into()], false).await.is_some();
        is_written && self.host.now() - began <= self.patience(Haste::Epoch)
    }

    fn upload_and_show(&self, parts: Vec<Bytes>, is_for_ledger: bool) -> Upload {
        let (bucket, reader) = (self.clone(), self.standing.reader.borrow().clone());
        async move {
            let written = bucket.write_object(&parts, is_for_ledger).await;
            let Some(reader) = reader else { return Some(written) };
            let Err(error) = reader(written.span).await else { return Some(written) };
            if bucket.problem().is_none() {
                tracing::warn!("{error}");
            }
            bucket.troubles.note_loss(bucket.host.now(), error.0);
            None
        }
        .boxed_local()
    }
}
