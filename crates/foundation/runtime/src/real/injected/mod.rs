//! Faults of the network, disk and clock, which `weir chaos` imposes on real processes without being root.
//!
//! A process whose environment has [`VARIABLE`] obeys the [`Faults`] in the file that it names. Any other process
//! runs none of this code.

mod disk;
mod hindrance;
mod network;

use std::cell::RefCell;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

pub use self::hindrance::{Effect, Flapping, Hindrance};
use crate::{Address, Connection, Credentials, Disk, Listener, Moment, Platform, Realm, ThreadMain, Tls};

/// The environment variable that names a process's file of [`Faults`].
///
/// It lets a test harm real processes without root; there is no gain to measure. It is off because whoever can write
/// that file can stop the process. Set it only in tests, as `weir chaos` does. See `journal/real-faults.md`.
pub const VARIABLE: &str = "WEIR_FAULTS";
/// How long a process may take to notice that its file has changed.
const REFRESH: Duration = Duration::from_millis(25);

/// What ails one machine now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults {
    /// What happens to the connections that it opens. Those that it accepts are governed from their other end.
    pub links: Vec<Link>,
    /// Whether its disk has no room.
    pub is_disk_full: bool,
    /// How much longer each append takes.
    pub disk_delay: Duration,
    /// What slows the bytes that it reads and writes.
    pub disk_hindrances: Vec<Hindrance>,
    /// How far ahead its wall clock is.
    pub clock_offset_ms: i64,
    /// Where one of its processes is to freeze.
    pub trap: Option<Trap>,
}

/// The state of the way to some ports and back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Link {
    /// The far ends.
    pub ports: Range<u16>,
    /// Whether what is sent is held up, as TCP would hold it, until the cut ends.
    pub is_cut_outward: bool,
    /// The same for what comes back.
    pub is_cut_inward: bool,
    /// How much longer each way takes.
    pub delay: Duration,
    /// What slows the bytes that are sent.
    pub outward: Vec<Hindrance>,
    /// The same for those that come back.
    pub inward: Vec<Hindrance>,
}

/// Freezes the first process to reach a crash point, with `SIGSTOP`. Whoever set it then kills or wakes that process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trap {
    /// The crash point's name.
    pub point: String,
    /// The file that the victim creates, and writes its process id to. While that exists, the trap is spent.
    pub claim: PathBuf,
}

impl Faults {
    /// Replaces the file at `path` in one step.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("new");
        std::fs::write(&draft, postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        std::fs::rename(draft, path)
    }
}

/// A process's view of its file.
pub(super) struct Control {
    path: PathBuf,
    cached: RefCell<Option<(Instant, Rc<Faults>)>>,
}

impl Control {
    pub(super) fn from_environment() -> Option<Rc<Control>> {
        let path = PathBuf::from(std::env::var_os(VARIABLE)?);
        tracing::warn!("this process suffers the faults in {}, as {VARIABLE} asks", path.display());
        Some(Rc::new(Control { path, cached: RefCell::default() }))
    }

    fn faults(&self) -> Rc<Faults> {
        let mut cached = self.cached.borrow_mut();
        cached.take_if(|(read, _)| read.elapsed() >= REFRESH);
        let read = || {
            let faults = std::fs::read(&self.path).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
            (Instant::now(), Rc::new(faults.unwrap_or_default()))
        };
        cached.get_or_insert_with(read).1.clone()
    }

    pub(super) fn crash_point(&self, name: &str) {
        let faults = self.faults();
        let Some(trap) = faults.trap.as_ref().filter(|trap| trap.point == name) else { return };
        if std::fs::File::create_new(&trap.claim).and_then(|mut claim| write!(claim, "{}", std::process::id())).is_ok()
        {
            tracing::warn!("freezing at {name}, as {VARIABLE} asks");
            kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
        }
    }
}

/// A platform with faults laid over it.
pub(super) struct Afflicted {
    pub sound: Rc<dyn Platform>,
    pub control: Rc<Control>,
}

#[async_trait(?Send)]
impl Platform for Afflicted {
    fn now(&self) -> Moment {
        self.sound.now()
    }

    fn wall_clock_ms(&self) -> i64 {
        self.sound.wall_clock_ms() + self.control.faults().clock_offset_ms
    }

    fn random(&self) -> u64 {
        self.sound.random()
    }

    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        self.sound.sleep_until(deadline)
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.sound.yield_now()
    }

    fn work_of_other_threads(&self) -> Duration {
        self.sound.work_of_other_threads()
    }

    fn work_of_this_thread(&self) -> Duration {
        self.sound.work_of_this_thread()
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        self.sound.spawn(future);
    }

    /// The new thread reads the faults for itself.
    fn spawn_thread(&self, name: &str, main: ThreadMain) {
        self.sound.spawn_thread(name, main);
    }

    async fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.sound.compute(work).await;
    }

    async fn listen(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Option<Realm>,
    ) -> io::Result<Box<dyn Listener>> {
        self.sound.listen(address, largest_frame, realm).await
    }

    async fn listen_publicly(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Realm,
    ) -> io::Result<Box<dyn Listener>> {
        self.sound.listen_publicly(address, largest_frame, realm).await
    }

    async fn connect_as_member(&self, address: &Address, largest_frame: usize, realm: Realm) -> io::Result<Connection> {
        network::connect(self, address, self.sound.connect_as_member(address, largest_frame, realm)).await
    }

    async fn connect_plainly(&self, address: &Address, largest_frame: usize) -> io::Result<Connection> {
        network::connect(self, address, self.sound.connect_plainly(address, largest_frame)).await
    }

    async fn connect(&self, address: &Address, largest_frame: usize, realm: Option<Realm>) -> io::Result<Connection> {
        network::connect(self, address, self.sound.connect(address, largest_frame, realm)).await
    }

    async fn connect_securely(&self, address: &Address, largest_frame: usize, tls: &Tls) -> io::Result<Connection> {
        network::connect(self, address, self.sound.connect_securely(address, largest_frame, tls)).await
    }

    fn credentials(&self) -> Option<Credentials> {
        self.sound.credentials()
    }

    fn disk(&self) -> Rc<dyn Disk> {
        Rc::new(disk::Ailing { sound: self.sound.disk(), control: self.control.clone() })
    }
}
