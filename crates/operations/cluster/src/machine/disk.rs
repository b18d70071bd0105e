//! How full a machine's disk is, how slow, and whether it works at all.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use weir_runtime::{Durability, Host, Moment};

const TRIAL_FILE: &str = "disk-trial";
const TIME_BETWEEN_TRIALS: Duration = Duration::from_secs(1);
/// Any one write may be unlucky, so the quickest of this many counts.
const TRIALS: usize = 3;
/// A write that has not returned after this long counts by itself.
const STUCK: Duration = Duration::from_secs(3);
/// A dead disk fails at once, so a reading waits this long for its trial.
const TIME_TO_FAIL: Duration = Duration::from_millis(100);
/// Below this, any write may fail, even a voter's.
const LEAST_FREE_BYTES: u64 = 4 << 20;
/// A trial says nothing of the disk after this long.
const STALE: Duration = Duration::from_secs(60);

/// The file system that holds a machine's folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskReading {
    /// By Weir or anything else.
    pub used_bytes: u64,
    /// What Weir could still write.
    pub free_bytes: u64,
    /// How long a small synced write takes. Unknown until the machine has been asked a few times.
    pub sync_time: Option<Duration>,
    /// The system's error number, if the latest such write failed for another reason than a lack of room.
    #[serde(default)]
    pub write_error: Option<i32>,
}

impl DiskReading {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.free_bytes < LEAST_FREE_BYTES
    }

    /// Whether even a voter's small writes get through.
    pub(crate) fn works(&self) -> bool {
        self.write_error.is_none() && !self.is_exhausted() && self.sync_time.is_none_or(|time| time < STUCK)
    }

    pub(crate) fn failure(&self) -> Option<io::Error> {
        self.write_error.map(io::Error::from_raw_os_error)
    }
}

/// Tries a write when it is asked, and never otherwise.
#[derive(Default)]
pub(super) struct DiskGauge {
    times: RefCell<VecDeque<Duration>>,
    trying_since: Cell<Option<Moment>>,
    next_trial: Cell<Moment>,
    write_error: Cell<Option<i32>>,
}

impl DiskGauge {
    /// Waits only briefly for the write that it starts.
    pub async fn read(self: &Rc<Self>, host: &Host, dir: &Path) -> io::Result<DiskReading> {
        if self.trying_since.get().is_none() && host.now() >= self.next_trial.get() {
            if host.now() - self.next_trial.get() > STALE {
                self.times.take();
            }
            self.trying_since.set(Some(host.now()));
            let (end, ended) = oneshot::channel();
            host.spawn(self.clone().try_writing(host.clone(), end)).detach();
            _ = host.timeout(TIME_TO_FAIL, ended).await;
        }
        let (usage, free_bytes) = (rustix::fs::statvfs(dir)?, host.disk().free_bytes().await?);
        let stuck_for = self.trying_since.get().map(|since| host.now() - since).filter(|waited| *waited >= STUCK);
        let times = self.times.borrow();
        let sync_time = stuck_for.or(times.iter().min().copied().filter(|_| times.len() == TRIALS));
        let used_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_frsize;
        Ok(DiskReading { used_bytes, free_bytes, sync_time, write_error: self.write_error.get() })
    }

    async fn try_writing(self: Rc<Self>, host: Host, end: oneshot::Sender<()>) {
        let outcome = time_a_write(&host).await;
        if let Ok(time) = outcome {
            let mut times = self.times.borrow_mut();
            times.push_front(time);
            times.truncate(TRIALS);
        }
        let is_full = |error: &io::Error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        self.write_error.set(outcome.err().filter(|error| !is_full(error)).and_then(|error| error.raw_os_error()));
        self.next_trial.set(host.now() + TIME_BETWEEN_TRIALS);
        self.trying_since.set(None);
        _ = end.send(());
    }
}

async fn time_a_write(host: &Host) -> io::Result<Duration> {
    let disk = host.disk();
    if let Err(error) = disk.remove(TRIAL_FILE).await
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error);
    }
    let file = disk.create(TRIAL_FILE).await?;
    let began = host.now();
    file.append(vec!["trial".into()], Durability::Synced).await?;
    Ok(host.now() - began)
}
