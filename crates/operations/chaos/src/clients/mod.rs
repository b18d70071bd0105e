//! The producers, the consumer and the readers. No fault touches them, and they can reach every machine.

mod consumer;
mod listener;
mod producer;
mod reader;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};
use tokio::sync::watch;
use weir_clients::{Target, block_on};
use weir_runtime::Host;

pub(crate) use consumer::copy_log;

use crate::history::{Micros, Recorder};

const PRODUCERS: u64 = 2;

/// Clients that are at work.
pub(crate) struct Clients {
    producers: Crew,
    watchers: Crew,
    /// For each producer, the time before which all that it sent has met its fate.
    settled: Vec<Arc<AtomicU64>>,
}

/// Threads that stop together.
#[derive(Default)]
struct Crew {
    stop: watch::Sender<()>,
    threads: Vec<JoinHandle<Result<()>>>,
}

/// What each client is given.
struct Post {
    host: Host,
    target: Target,
    recorder: Recorder,
    stop: watch::Receiver<()>,
}

impl Clients {
    pub fn start(target: &Target, recorder: &Recorder, meters: u64, seed: u64) -> Clients {
        let (mut producers, mut watchers) = (Crew::default(), Crew::default());
        let town = weir_clients::load::Town::starting_now(meters, producer::CHAPTER_SECONDS, seed);
        let town = weir_clients::load::Town { start: town.start.saturating_sub(producer::HEAD_START_SECONDS), ..town };
        let settled: Vec<Arc<AtomicU64>> = (0..PRODUCERS).map(|_| Arc::default()).collect();
        for (shard, settled) in (0..).zip(settled.clone()) {
            producers.hire(target, recorder, async move |post| producer::produce(post, town, shard, settled).await);
        }
        watchers.hire(target, recorder, consumer::tail);
        for node in 0..target.ledger.len() {
            watchers.hire(target, recorder, async move |post| reader::read(post, node).await);
        }
        Clients { producers, watchers, settled }
    }

    /// Adds a consumer of the job's announcements.
    pub fn listen(&mut self, target: &Target, recorder: &Recorder) {
        self.watchers.hire(target, recorder, listener::listen);
    }

    /// The time before which every record that was sent has met its fate.
    pub fn settled_until(&self) -> Micros {
        self.settled.iter().map(|time| time.load(Ordering::Relaxed)).min().unwrap_or_default()
    }

    /// Stops the load, and waits until a reader has had the time to see all of it committed.
    pub fn finish(self, target: &Target, recorder: &Recorder) -> Result<()> {
        let drained = self.producers.dismiss().and_then(|()| {
            block_on(async |host| {
                target.drain(&host).await?;
                reader::read_once(target, recorder).await
            })
        });
        drained.and(self.watchers.dismiss())
    }
}

impl Crew {
    fn hire(
        &mut self,
        target: &Target,
        recorder: &Recorder,
        work: impl AsyncFnOnce(&Post) -> Result<()> + Send + 'static,
    ) {
        let (target, recorder, stop) = (target.clone(), recorder.clone(), self.stop.subscribe());
        let run = move || block_on(async |host| work(&Post { host, target, recorder, stop }).await);
        self.threads.push(thread::spawn(run));
    }

    fn dismiss(self) -> Result<()> {
        drop(self.stop);
        let join = |thread: JoinHandle<_>| thread.join().map_err(|_| anyhow!("a client panicked"))?;
        self.threads.into_iter().map(join).collect::<Vec<_>>().into_iter().collect()
    }
}

impl Post {
    /// Does `work` until it ends, or the client is dismissed.
    async fn until_dismissed(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let mut stop = self.stop.clone();
        tokio::select! {
            biased;
            _ = stop.changed() => Ok(()),
            outcome = work => outcome,
        }
    }
}
