//! A backend as the operating system sees it.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit, setpriority_pgrp};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};

use crate::Settings;
use crate::engine::STACK_BYTES;
use crate::error::{SqlError, SqlState};

/// What the allocator maps ahead, and never touches.
const RESERVED_BYTES: usize = 1 << 30;
/// Such a thread gets a tenth as much of a busy core as others do.
const LOW_PRIORITY: i32 = 10;

/// Dropping it kills the process.
pub(super) struct Backend {
    pub id: BackendId,
    pub socket: UnixStream,
    child: Child,
}

/// Valid for as long as its [`Backend`] lives.
#[derive(Clone, Copy)]
pub(super) struct BackendId(Pid);

impl Backend {
    pub fn start(settings: &Settings) -> io::Result<Self> {
        let (socket, theirs) = std::os::unix::net::UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let mut command = Command::new(&settings.backend_program);
        command.arg0("weir").args(["backend", "--threads", &settings.query_threads.to_string()]);
        command.args(["--memory-bytes", &settings.memory_bytes_per_query.to_string()]);
        command.args(["--spared-disk-bytes", &settings.spared_disk_bytes.to_string()]);
        command.args(["--disk-bytes", &settings.disk_bytes_per_query.to_string()]);
        command.arg("--folder").arg(&settings.folder);
        // Nothing that a query does may fill the node's log.
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        // Only as a group can all of its threads be given a priority at once.
        let child = command.process_group(0).kill_on_drop(true).spawn()?;
        let id = BackendId(child.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for"));
        // The watchdog only looks now and then. This holds in between. It counts untouched memory too, such as the
        // spare half of a vector.
        let mapped = 2 * settings.memory_bytes_per_query + settings.query_threads * STACK_BYTES + RESERVED_BYTES;
        id.limit(Resource::Data, mapped as u64)?;
        id.limit(Resource::Core, 0)?;
        // If the machine runs out of memory, the kernel should take a query before any of the cluster's processes.
        let _ = std::fs::write(id.path("oom_score_adj"), "1000");
        Ok(Self { id, socket: UnixStream::from_std(socket)?, child })
    }

    pub fn can_work(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None)) && !self.id.is_paused()
    }

    /// What to tell the client of a backend that has closed its socket.
    pub async fn cause_of_death(mut self) -> SqlError {
        // One that is already ending keeps its own status.
        let _ = self.child.start_kill();
        let status = self.child.wait().await;
        // Rust aborts when it is refused memory or stack. A kill says nothing of the query: the kernel takes any backend
        // when the machine has no memory left.
        if status.as_ref().is_ok_and(|status| status.signal() == Some(Signal::ABORT.as_raw())) {
            return super::watchdog::too_much_memory();
        }
        let how = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        SqlState::INTERNAL.error(format!("the query's process ended unasked ({how}); try again"))
    }
}

impl BackendId {
    /// Its resident memory, without the program's pages, which all backends share.
    pub fn memory_bytes(self) -> usize {
        let text = std::fs::read_to_string(self.path("statm")).unwrap_or_default();
        let pages = |field: usize| text.split(' ').nth(field).and_then(|pages| pages.parse().ok()).unwrap_or(0usize);
        pages(1).saturating_sub(pages(2)) * rustix::param::page_size()
    }

    /// Whether a signal has stopped it.
    pub fn is_paused(self) -> bool {
        self.status().starts_with('T')
    }

    /// The user and system time of all its threads.
    pub fn cpu_time(self) -> Duration {
        let ticks: u64 = self.status().split(' ').skip(11).take(2).flat_map(str::parse::<u64>).sum();
        Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
    }

    /// This cannot be undone.
    pub fn lower_priority(self) {
        // It fails if the process has ended, or its priority is lower already.
        let _ = setpriority_pgrp(Some(self.0), LOW_PRIORITY);
    }

    fn limit(self, resource: Resource, wanted: u64) -> io::Result<()> {
        let limit = Some(getrlimit(resource).current.map_or(wanted, |inherited| inherited.min(wanted)));
        prlimit(Some(self.0), resource, Rlimit { current: limit, maximum: limit })?;
        Ok(())
    }

    /// The fields of its `stat` that follow its name.
    fn status(self) -> String {
        let text = std::fs::read_to_string(self.path("stat")).unwrap_or_default();
        text.rsplit(") ").next().unwrap_or_default().into()
    }

    fn path(self, file: &str) -> String {
        format!("/proc/{}/{file}", self.0.as_raw_nonzero())
    }
}
