//! The [`Host`] of a real process: one thread of tokio, TCP, and a folder.

#![allow(clippy::disallowed_methods, reason = "this is the one place that reads real clocks and entropy")]

mod disk;
mod file;
pub mod injected;
mod network;
mod redirections;
mod timers;

use std::io;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustix::time::{ClockId, clock_gettime};

use network::Guard;
#[doc(hidden)]
pub use network::frames_in;
pub use network::interfaces::{interfaces_of, listen_on};
pub use network::keepalive::{Stall, watch_peer};
pub use network::secret;
pub use redirections::Redirections;
use timers::Timers;

use crate::{Address, Connection, Credentials, Disk, Host, Listener, Moment, Platform, Realm, ThreadMain, Tls, faults};

/// The most threads that wait on the disk, or [compute](Host::compute), at once.
const DISK_THREADS: usize = 16;

/// Runs `main` on this thread, with `folder` as its disk, and cancels its tasks when it returns.
pub fn run<T>(folder: &Path, main: impl AsyncFnOnce(Host) -> T) -> T {
    run_as(folder, None, main)
}

/// Like [`run`]. With `credentials`, all that the host says to its cluster travels inside mutual TLS.
pub fn run_as<T>(folder: &Path, credentials: Option<Credentials>, main: impl AsyncFnOnce(Host) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(DISK_THREADS)
        .build()
        .expect("the operating system has no room for an event loop");
    allow_many_files();
    let control = injected::Control::from_environment();
    if let Some(observer) = Environment::read(control.clone()) {
        faults::observe(Some(Rc::new(observer)));
    }
    let timers = Timers::new();
    let sound = Rc::new(OperatingSystem { timers: timers.clone(), folder: folder.to_owned(), credentials });
    let host = match control {
        None => Host::new(sound),
        Some(control) => Host::new(Rc::new(injected::Afflicted { sound, control })),
    };
    // Left bare, `main` would be polled whenever any task wakes.
    let mut main = FuturesUnordered::from_iter([async {
        host.spawn(timers.keep_firing()).detach();
        main(host).await
    }]);
    let value = tokio::task::LocalSet::new().block_on(&runtime, main.next()).expect("there is one future");
    runtime.shutdown_background();
    value
}

/// Another folder than the host's own. Its files are written only as they are created, so it may be read-only.
pub fn folder(path: &Path) -> Rc<dyn Disk> {
    Rc::new(disk::Folder { path: path.to_owned(), reopens_to_write: false })
}

/// The usual soft limit of 1,024 is too few for a store's files, or for a socket to each of 1,000 workers.
fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

struct OperatingSystem {
    timers: Rc<Timers>,
    folder: PathBuf,
    credentials: Option<Credentials>,
}

#[async_trait(?Send)]
impl Platform for OperatingSystem {
    fn now(&self) -> Moment {
        self.timers.now()
    }

    fn wall_clock_ms(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as i64)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        Box::pin(self.timers.sleep_until(deadline))
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(tokio::task::yield_now())
    }

    fn work_of_other_threads(&self) -> Duration {
        let own = self.work_of_this_thread();
        Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default().saturating_sub(own)
    }

    fn work_of_this_thread(&self) -> Duration {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        tokio::task::spawn_local(AssertUnwindSafe(future).catch_unwind().map(|outcome| {
            // Tokio would carry on without the task. After a broken invariant, nothing may carry on.
            if outcome.is_err() {
                std::process::exit(101);
            }
        }));
    }

    fn spawn_thread(&self, name: &str, main: ThreadMain) {
        let (folder, credentials) = (self.folder.clone(), self.credentials.clone());
        // As a task, its panic stops the process.
        let run = move || run_as(&folder, credentials, async |host| host.spawn(main(host.clone())).await);
        std::thread::Builder::new().name(name.to_owned()).spawn(run).expect("the system has no room for a thread");
    }

    async fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work).await.expect("work on another core has panicked");
    }

    async fn listen(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Option<Realm>,
    ) -> io::Result<Box<dyn Listener>> {
        let secured = self.credentials().map(|credentials| Guard::Internal(realm, credentials));
        network::listen(address, largest_frame, secured.or(realm.map(Guard::Secret))).await
    }

    async fn listen_publicly(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Realm,
    ) -> io::Result<Box<dyn Listener>> {
        network::listen(address, largest_frame, Some(Guard::Public(realm, self.credentials()))).await
    }

    async fn connect_as_member(&self, address: &Address, largest_frame: usize, realm: Realm) -> io::Result<Connection> {
        match &self.credentials {
            Some(credentials) => network::connect_as(address, largest_frame, credentials, Some(realm)).await,
            None => network::connect_within(address, largest_frame, realm).await,
        }
    }

    async fn connect(&self, address: &Address, largest_frame: usize, realm: Option<Realm>) -> io::Result<Connection> {
        let address = &redirections::resolve(address);
        match (&self.credentials, realm) {
            (Some(credentials), _) => network::connect_as(address, largest_frame, credentials, realm).await,
            (None, Some(realm)) => network::connect_within(address, largest_frame, realm).await,
            (None, None) => network::connect(address, largest_frame).await,
        }
    }

    async fn connect_plainly(&self, address: &Address, largest_frame: usize) -> io::Result<Connection> {
        network::connect(address, largest_frame).await
    }

    async fn connect_securely(&self, address: &Address, largest_frame: usize, tls: &Tls) -> io::Result<Connection> {
        network::connect_securely(address, largest_frame, tls.0.clone()).await
    }

    fn credentials(&self) -> Option<Credentials> {
        self.credentials.clone()
    }

    fn disk(&self) -> Rc<dyn Disk> {
        Rc::new(disk::Folder { path: self.folder.clone(), reopens_to_write: true })
    }
}

/// Faults that a test asks of a real process, as lists of names in its environment.
///
/// `WEIR_CRASH_AT` kills a process at an exact step, which no signal can; there is no gain to measure. It is off
/// because it does so at every visit. Set it only in a test of recovery. See `journal/real-faults.md`.
struct Environment {
    planted: String,
    crash_at: String,
    control: Option<Rc<injected::Control>>,
}

impl Environment {
    fn read(control: Option<Rc<injected::Control>>) -> Option<Environment> {
        let variable = |name| std::env::var(name).unwrap_or_default();
        let planted = if cfg!(feature = "planted-bugs") { variable("WEIR_PLANTED") } else { String::new() };
        let crash_at = variable("WEIR_CRASH_AT");
        let has_faults = !planted.is_empty() || !crash_at.is_empty() || control.is_some();
        has_faults.then_some(Environment { planted, crash_at, control })
    }
}

impl faults::Observer for Environment {
    fn is_planted(&self, name: &'static str) -> bool {
        self.planted.split(',').any(|planted| planted == name)
    }

    fn reached(&self, _name: &'static str) {}

    fn crash_point(&self, name: &'static str) {
        if self.crash_at.split(',').any(|point| point == name) {
            tracing::error!("crashing at {name}, as WEIR_CRASH_AT asks");
            std::process::exit(137);
        }
        if let Some(control) = &self.control {
            control.crash_point(name);
        }
    }
}
