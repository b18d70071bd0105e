use std::io;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_runtime::{Address, Connection, Disk, Host, Listener, Moment, Platform, Realm, ThreadMain};

use crate::executor::Thread;
use crate::process::Life;
use crate::{disk, network};

/// 1 January 2027, where every wall clock starts.
pub(crate) const START_MS: i64 = 1_798_761_600_000;

/// Real timers fire up to a millisecond late, and that is one source of different orders of events.
const TIMER_LATENESS: std::ops::Range<Duration> = Duration::from_micros(1)..Duration::from_millis(1);

/// The world as one thread of one run of a process sees it.
pub(crate) struct SimulatedPlatform(pub(crate) Rc<Life>, pub(crate) Thread);

#[async_trait(?Send)]
impl Platform for SimulatedPlatform {
    fn now(&self) -> Moment {
        Moment::after_start(self.0.world.now() - self.0.started)
    }

    fn wall_clock_ms(&self) -> i64 {
        START_MS + self.0.world.now().as_millis() as i64 + self.0.process.machine.clock_error_ms.get()
    }

    fn random(&self) -> u64 {
        self.0.world.random.borrow_mut().u64(..)
    }

    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        let world = &self.0.world;
        Box::pin(world.sleep((deadline - self.now()).saturating_add(world.duration(TIMER_LATENESS))))
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.sleep_until(self.now() + self.0.process.machine.yield_time.get())
    }

    fn spin_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        Box::pin(self.0.world.sleep(deadline - self.now()))
    }

    fn work_of_other_threads(&self) -> Duration {
        self.0.idle_since.get().unwrap_or_else(|| self.0.world.now()).saturating_sub(self.0.blocked_for.get())
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        self.0.world.executor.spawn(&self.0, self.1, future);
    }

    /// It takes up to 30 ms, so that messages and crashes come meanwhile.
    async fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.sleep_until(self.now() + Duration::from_micros(self.random() % 30_000)).await;
        work();
    }

    fn spawn_thread(&self, _name: &str, main: ThreadMain) {
        let platform = Rc::new(SimulatedPlatform(self.0.clone(), Thread::Other));
        platform.spawn(main(Host::new(platform.clone())));
    }

    async fn listen(&self, address: &Address, largest_frame: usize, _: Option<Realm>) -> io::Result<Box<dyn Listener>> {
        network::listen(&self.0, address, largest_frame)
    }

    async fn connect(&self, address: &Address, largest_frame: usize, _: Option<Realm>) -> io::Result<Connection> {
        network::connect(&self.0, address, largest_frame).await
    }

    fn disk(&self) -> Rc<dyn Disk> {
        Rc::new(disk::Folder(self.0.clone()))
    }
}
