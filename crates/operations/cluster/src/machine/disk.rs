//! How full a machine's disk is, and how slow.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::{Durability, Host, Moment};

const TRIAL_FILE: &str = "disk-trial";
const TIME_BETWEEN_TRIALS: Duration = Duration::from_secs(1);
/// Any one write may be unlucky, so the quickest of this many counts.
const TRIALS: usize = 3;
/// A write that has not returned after this long counts by itself.
const STUCK: Duration = Duration::from_secs(3);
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
}

impl DiskReading {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.free_bytes < LEAST_FREE_BYTES
    }
}

/// Tries a write when it is asked, and never otherwise.
#[derive(Default)]
pub(super) struct DiskGauge {
    times: RefCell<VecDeque<Duration>>,
    trying_since: Cell<Option<Moment>>,
    next_trial: Cell<Moment>,
}

impl DiskGauge {
    /// Does not wait for the write that it starts.
    pub async fn read(self: &Rc<Self>, host: &Host, dir: &Path) -> io::Result<DiskReading> {
        if self.trying_since.get().is_none() && host.now() >= self.next_trial.get() {
            if host.now() - self.next_trial.get() > STALE {
                self.times.take();
            }
            self.trying_since.set(Some(host.now()));
            host.spawn(self.clone().try_writing(host.clone())).detach();
        }
        let (usage, free_bytes) = (rustix::fs::statvfs(dir)?, host.disk().free_bytes().await?);
        let stuck_for = self.trying_since.get().map(|since| host.now() - since).filter(|waited| *waited >= STUCK);
        let times = self.times.borrow();
        let sync_time = stuck_for.or(times.iter().min().copied().filter(|_| times.len() == TRIALS));
        Ok(DiskReading { used_bytes: (usage.f_blocks - usage.f_bfree) * usage.f_frsize, free_bytes, sync_time })
    }

    async fn try_writing(self: Rc<Self>, host: Host) {
        let disk = host.disk();
        // Neither a file that is not there nor a full disk says anything about speed.
        _ = disk.remove(TRIAL_FILE).await;
        if let Ok(file) = disk.create(TRIAL_FILE).await {
            let began = host.now();
            if file.append(vec!["trial".into()], Durability::Synced).await.is_ok() {
                let mut times = self.times.borrow_mut();
                times.push_front(host.now() - began);
                times.truncate(TRIALS);
            }
        }
        self.next_trial.set(host.now() + TIME_BETWEEN_TRIALS);
        self.trying_since.set(None);
    }
}
