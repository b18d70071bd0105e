//! Ways to be slow that cost no CPU.

use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use tokio::sync::mpsc;
use weir::{Commit, Generation, Sink, Transaction};
use weir_runtime::{
    Address, Connection, Disk, Frame, FrameSender, Host, Listener, Moment, Platform, Realm, Task, ThreadMain,
};

/// What the slow link and the slow pre-commit add.
const DELAY: Duration = Duration::from_secs(1);
/// Records sent before this are handled at the usual speed, so that queues have grown when the trouble comes.
const ONSET_MS: u64 = 5000;
const SHORTEST_SLEEP: Duration = Duration::from_millis(4);
const FRAMES_ON_THE_LINK: usize = 4096;

/// Holds the thread for some time a record, as real work would.
pub struct Effort {
    usual: Duration,
    after_onset: Duration,
    owed: Duration,
    slept: Duration,
}

impl Effort {
    pub fn new(usual: Duration, after_onset: Duration) -> Effort {
        Effort { usual, after_onset, owed: Duration::ZERO, slept: Duration::ZERO }
    }

    /// Oversleeping is made up for, so that a busy computer does not change an operator's speed.
    pub fn spend(&mut self, sent_ms: u64) {
        self.owed += if sent_ms < ONSET_MS { self.usual } else { self.after_onset };
        if self.owed >= self.slept + SHORTEST_SLEEP {
            let began = Instant::now();
            std::thread::sleep(self.owed - self.slept);
            self.slept += began.elapsed();
        }
    }
}

/// A sink that keeps nothing, and takes its time over it.
pub struct SlowPreCommit(pub Host);

#[async_trait(?Send)]
impl Sink for SlowPreCommit {
    fn pre_commit(&self, _: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        Box::pin(futures::FutureExt::map(self.0.sleep(DELAY), Ok))
    }

    fn buffered_bytes(&self) -> u64 {
        0
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        Ok(())
    }

    async fn commit(&self, _: Commit<'_>) -> Result<()> {
        Ok(())
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        Ok(())
    }
}

/// Like `host`, but sleep counts as processor time, and what it sends on connections to `far_end` is delayed.
pub fn pretending(host: Host, far_end: Option<Address>) -> Host {
    Host::new(Rc::new(Pretence { host, far_end }))
}

struct Pretence {
    host: Host,
    far_end: Option<Address>,
}

#[async_trait(?Send)]
impl Platform for Pretence {
    async fn connect(&self, address: &Address, largest_frame: usize, realm: Option<Realm>) -> io::Result<Connection> {
        let connection = match realm {
            Some(realm) => self.host.connect_within(realm, address, largest_frame).await?,
            None => self.host.connect(address, largest_frame).await?,
        };
        if Some(address) != self.far_end.as_ref() {
            return Ok(connection);
        }
        let Connection { mut sender, receiver } = connection;
        let (host, (line, mut travelling)) = (self.host.clone(), mpsc::channel(FRAMES_ON_THE_LINK));
        let carrying = self.host.spawn(async move {
            while let Some((arrival, frames)) = travelling.recv().await {
                host.sleep_until(arrival).await;
                sender.send(frames).await?;
            }
            Ok(())
        });
        Ok(Connection { sender: Box::new(Delayed { host: self.host.clone(), line, _carrying: carrying }), receiver })
    }

    fn now(&self) -> Moment {
        self.host.now()
    }

    fn wall_clock_ms(&self) -> i64 {
        self.host.wall_clock_ms()
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    /// The job would go on without a worker that seems to get no processor.
    fn work_of_other_threads(&self) -> Duration {
        self.host.now().since_start()
    }

    fn sleep_until(&self, deadline: Moment) -> LocalBoxFuture<'static, ()> {
        self.host.sleep_until(deadline)
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        self.host.yield_now()
    }

    fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        self.host.spawn(future).detach();
    }

    fn spawn_thread(&self, name: &str, main: ThreadMain) {
        self.host.spawn_thread(name, |host| main(pretending(host, None)));
    }

    async fn listen(
        &self,
        address: &Address,
        largest_frame: usize,
        realm: Option<Realm>,
    ) -> io::Result<Box<dyn Listener>> {
        match realm {
            Some(realm) => self.host.listen_within(realm, address, largest_frame).await,
            None => self.host.listen(address, largest_frame).await,
        }
    }

    fn disk(&self) -> Rc<dyn Disk> {
        self.host.disk()
    }
}

struct Delayed {
    host: Host,
    line: mpsc::Sender<(Moment, Vec<Frame>)>,
    _carrying: Task<io::Result<()>>,
}

#[async_trait(?Send)]
impl FrameSender for Delayed {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        self.line.send((self.host.now() + DELAY, frames)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
