use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{AbortHandle, Abortable, Either, LocalBoxFuture, select};
use tokio::sync::oneshot;

use crate::{Address, Connection, Credentials, Disk, Listener, Moment, Realm, TimedOut, Tls};

/// A process's handle on the world. Clones are cheap, and stay on the process's one thread.
#[derive(Clone)]
pub struct Host(Rc<dyn Platform>);

impl Host {
    /// A host that stands on `platform`.
    pub fn new(platform: Rc<dyn Platform>) -> Host {
        Host(platform)
    }

    /// The steady clock, for timeouts and measurements.
    pub fn now(&self) -> Moment {
        self.0.now()
    }

    /// Milliseconds since 1970. It may jump either way, so no promise may rest on it.
    pub fn wall_clock_ms(&self) -> i64 {
        self.0.wall_clock_ms()
    }

    /// 64 random bits.
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// Waits for `duration`.
    pub fn sleep(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    /// Waits until the steady clock reads `deadline`.
    pub fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// Waits for about `period`, until a [tick](Host::tick_from). Use it for whatever is done over and over.
    pub fn tick(&self, period: Duration) -> LocalBoxFuture<'static, ()> {
        self.sleep_until(self.tick_from(self.now() + period / 2, period))
    }

    /// The first moment, from `earliest` on, at which the wall clock reads a multiple of `period`.
    ///
    /// All that waits for such a *tick* shares one wake-up, and so do the messages that other processes send at theirs.
    /// A wall clock that is wrong or jumps costs only that saving.
    pub fn tick_from(&self, earliest: Moment, period: Duration) -> Moment {
        let (now, wall_clock) = (self.now().since_start().as_nanos() as i128, i128::from(self.wall_clock_ms()));
        let reads = wall_clock * 1_000_000 + earliest.since_start().as_nanos() as i128 - now;
        earliest + Duration::from_nanos((-reads).rem_euclid(period.as_nanos().max(1) as i128) as u64)
    }

    /// Lets timers, sockets and other tasks have their turn. Long computations call this every few milliseconds.
    pub fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.0.yield_now()
    }

    /// Keeps the processor busy for `work`, and says for how much longer this thread had to wait for it.
    pub async fn wait_for_processor(&self, work: Duration) -> Duration {
        // A slice in which the thread was preempted counts as done, so each is short.
        const SLICE: Duration = Duration::from_micros(50);
        let began = self.now();
        for _ in 0..work.div_duration_f64(SLICE) as u32 {
            self.0.spin_until(self.now() + SLICE).await;
        }
        (self.now() - began).saturating_sub(work)
    }

    /// The processor time that the process has used, apart from this thread. Only its growth means anything.
    pub fn work_of_other_threads(&self) -> Duration {
        self.0.work_of_other_threads()
    }

    /// Sleeps for `time`, and says for how long this thread was then kept from running. Its own work does not count.
    ///
    /// A thread that is stopped in a rhythm may always run when a fixed time ends, so callers draw theirs at random.
    pub async fn sleep_watchfully(&self, time: Duration) -> Duration {
        let (due, before) = (self.now() + time, self.0.work_of_this_thread());
        self.sleep_until(due).await;
        (self.now() - due).saturating_sub(self.0.work_of_this_thread().saturating_sub(before))
    }

    /// A random time between half of `mean` and half as much again.
    pub fn about(&self, mean: Duration) -> Duration {
        mean / 2 + mean * (self.random() % 1024) as u32 / 1024
    }

    /// Runs `future` for at most `limit`, and then cancels it.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        match select(pin!(future), self.sleep(limit)).await {
            Either::Left((value, _)) => Ok(value),
            Either::Right(_) => Err(TimedOut),
        }
    }

    /// Runs `future` beside the caller until it ends or the task is dropped. A panic in it stops the process.
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Task<T> {
        let (abort, registration) = AbortHandle::new_pair();
        let (sender, result) = oneshot::channel();
        self.0.spawn(Box::pin(async move {
            if let Ok(value) = Abortable::new(future, registration).await {
                // A detached task has nobody to tell.
                let _ = sender.send(value);
            }
        }));
        Task { abort: Some(abort), result }
    }

    /// Runs `main` on a second thread, which goes on while this one computes, and stops and dies with the process.
    ///
    /// It is for watching this thread. Whatever decides anything stays here.
    pub fn spawn_thread<F>(&self, name: &str, main: impl FnOnce(Host) -> F + Send + 'static)
    where
        F: Future<Output = ()> + 'static,
    {
        self.0.spawn_thread(name, Box::new(|host| Box::pin(main(host))));
    }

    /// Does `work` on another core, while this thread goes on. It must be pure, and it runs to its end even if cancelled.
    ///
    /// Handing it over costs two wake-ups, or about 50 µs.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.0.compute(Box::new(move || _ = sender.send(work()))).await;
        result.await.expect("the work has been done")
    }

    /// Listens on `address`. A connection that brings a frame of over `largest_frame` bytes fails.
    ///
    /// A host with [credentials](Host::credentials) takes only callers that hold one of the cluster's certificates.
    pub async fn listen(&self, address: &Address, largest_frame: usize) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address, largest_frame, None).await
    }

    /// Like [`Host::listen`], for Weir's own protocols. Without credentials, a caller must know the secret of `realm`.
    pub async fn listen_within(
        &self,
        realm: Realm,
        address: &Address,
        largest_frame: usize,
    ) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address, largest_frame, Some(realm)).await
    }

    /// Like [`Host::listen`], but also for callers without a certificate. See [`Listener::accept_with_standing`].
    ///
    /// The processes of `realm` have a way in of their own: [`Host::connect_as_member`].
    pub async fn listen_publicly(
        &self,
        realm: Realm,
        address: &Address,
        largest_frame: usize,
    ) -> io::Result<Box<dyn Listener>> {
        self.0.listen_publicly(address, largest_frame, realm).await
    }

    /// Connects to a process of this cluster, which may take for ever. The limit is as in [`Host::listen`].
    ///
    /// If the host has [credentials](Host::credentials), each side shows the other its certificate.
    pub async fn connect(&self, address: &Address, largest_frame: usize) -> io::Result<Connection> {
        self.0.connect(address, largest_frame, None).await
    }

    /// Like [`Host::connect`], to a port of [`Host::listen_within`]. Each side proves itself to the other.
    pub async fn connect_within(
        &self,
        realm: Realm,
        address: &Address,
        largest_frame: usize,
    ) -> io::Result<Connection> {
        self.0.connect(address, largest_frame, Some(realm)).await
    }

    /// Like [`Host::connect_within`], to a port of [`Host::listen_publicly`], where it does not wait behind other callers.
    pub async fn connect_as_member(
        &self,
        realm: Realm,
        address: &Address,
        largest_frame: usize,
    ) -> io::Result<Connection> {
        self.0.connect_as_member(address, largest_frame, realm).await
    }

    /// Connects to an outside system without TLS, whatever credentials the host has.
    pub async fn connect_plainly(&self, address: &Address, largest_frame: usize) -> io::Result<Connection> {
        self.0.connect_plainly(address, largest_frame).await
    }

    /// Connects inside TLS, by the rules of `tls` and not those of the cluster. Only real hosts can.
    pub async fn connect_securely(&self, address: &Address, largest_frame: usize, tls: &Tls) -> io::Result<Connection> {
        self.0.connect_securely(address, largest_frame, tls).await
    }

    /// What this process proves itself with, if its cluster is secured.
    pub fn credentials(&self) -> Option<Credentials> {
        self.0.credentials()
    }

    /// The process's own folder.
    pub fn disk(&self) -> Rc<dyn Disk> {
        self.0.disk()
    }
}

/// What a [second thread](Host::spawn_thread) runs, with a host of its own.
pub type ThreadMain = Box<dyn FnOnce(Host) -> LocalBoxFuture<'static, ()> + Send>;

/// What a [`Host`] stands on: the operating system, or the simulator.
#[async_trait(?Send)]
pub trait Platform {
    /// See [`Host::now`].
    fn now(&self) -> Moment;
    /// See [`Host::wall_clock_ms`].
    fn wall_clock_ms(&self) -> i64;
    /// See [`Host::random`].
    fn random(&self) -> u64;
    /// See [`Host::sleep_until`].
    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()>;
    /// See [`Host::yield_now`].
    fn yield_now(&self) -> LocalBoxFuture<'static, ()>;
    /// Keeps the processor busy, and then yields.
    fn spin_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        while self.now() < deadline {}
        self.yield_now()
    }
    /// See [`Host::work_of_other_threads`].
    fn work_of_other_threads(&self) -> Duration;
    /// The processor time that this thread has used. A simulated one uses none.
    fn work_of_this_thread(&self) -> Duration {
        Duration::ZERO
    }
    /// Runs `future` until it ends or the process does.
    fn spawn(&self, future: LocalBoxFuture<'static, ()>);
    /// See [`Host::spawn_thread`].
    fn spawn_thread(&self, name: &str, main: ThreadMain);
    /// See [`Host::compute`].
    async fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.yield_now().await;
        work();
    }
    /// See [`Host::listen`], and with a `realm` [`Host::listen_within`].
    async fn listen(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Option<Realm>,
    ) -> io::Result<Box<dyn Listener>>;
    /// See [`Host::listen_publicly`].
    async fn listen_publicly(
        &self,
        address: &Address,
        largest_frame: usize,
        _: Realm,
    ) -> io::Result<Box<dyn Listener>> {
        self.listen(address, largest_frame, None).await
    }
    /// See [`Host::connect`], and with a `realm` [`Host::connect_within`].
    async fn connect(&self, address: &Address, largest_frame: usize, realm: Option<Realm>) -> io::Result<Connection>;
    /// See [`Host::connect_as_member`].
    async fn connect_as_member(&self, address: &Address, largest_frame: usize, realm: Realm) -> io::Result<Connection> {
        self.connect(address, largest_frame, Some(realm)).await
    }
    /// See [`Host::connect_plainly`].
    async fn connect_plainly(&self, address: &Address, largest_frame: usize) -> io::Result<Connection> {
        self.connect(address, largest_frame, None).await
    }
    /// See [`Host::connect_securely`].
    async fn connect_securely(&self, _address: &Address, _largest_frame: usize, _tls: &Tls) -> io::Result<Connection> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "this network has no TLS"))
    }
    /// See [`Host::credentials`].
    fn credentials(&self) -> Option<Credentials> {
        None
    }
    /// See [`Host::disk`].
    fn disk(&self) -> Rc<dyn Disk>;
}

/// Work that runs in the background. Await it for its result, or drop it to cancel it.
#[must_use = "dropping a task cancels it"]
pub struct Task<T = ()> {
    abort: Option<AbortHandle>,
    result: oneshot::Receiver<T>,
}

impl<T> Task<T> {
    /// Lets the work run on by itself.
    pub fn detach(mut self) {
        self.abort = None;
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match Pin::new(&mut self.result).poll(context) {
            Poll::Ready(Ok(value)) => Poll::Ready(value),
            // Work vanishes only when the whole process is going down, and this waiter with it.
            Poll::Ready(Err(_)) | Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(abort) = &self.abort {
            abort.abort();
        }
    }
}
