//! A host whose random numbers tell no two processes apart. It has only what the sink uses.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_runtime::{Address, Connection, Disk, Host, Listener, Moment, Platform, Realm, ThreadMain};

pub fn host(real: Host) -> Host {
    Host::new(Rc::new(Cloned(real)))
}

struct Cloned(Host);

#[async_trait(?Send)]
impl Platform for Cloned {
    fn random(&self) -> u64 {
        7
    }

    fn now(&self) -> Moment {
        self.0.now()
    }

    fn wall_clock_ms(&self) -> i64 {
        0
    }

    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.0.yield_now()
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        self.0.spawn(future).detach();
    }

    fn work_of_other_threads(&self) -> Duration {
        unimplemented!()
    }

    fn spawn_thread(&self, _: &str, _: ThreadMain) {
        unimplemented!()
    }

    async fn listen(&self, _: &Address, _: usize, _: Option<Realm>) -> io::Result<Box<dyn Listener>> {
        unimplemented!()
    }

    async fn connect(&self, _: &Address, _: usize, _: Option<Realm>) -> io::Result<Connection> {
        unimplemented!()
    }

    fn disk(&self) -> Rc<dyn Disk> {
        unimplemented!()
    }
}
