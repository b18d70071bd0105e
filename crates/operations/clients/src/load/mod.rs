//! Sends a workload to the log on schedule, with idempotent producers.

mod line;
#[cfg(test)]
mod tests;
mod town;
mod workload;
mod zones;

use std::ops::{Range, RangeInclusive};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use tokio::sync::oneshot;
use weir_kafka::{Producer, ProducerSettings, Receipt};
use weir_oracle::{Part, Topic};
use weir_runtime::Host;

pub use line::Line;
pub use town::Town;
use workload::Lines;
pub use workload::Workload;
pub use zones::Routes;

use crate::Target;

/// Marks set-up records among the times at which records were due.
const SET_UP: u64 = u64::MAX;

/// How to send.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What to send.
    pub workload: Workload,
    /// Which share of it, if other computers send the rest. All must have the same number of producers.
    pub part: Part,
    /// How many shards to split that share into. Each has a thread and a producer.
    pub producers: usize,
    /// How many times faster than scheduled. At 0 it goes flat out, and a record is due when it is sent.
    pub speed: f64,
    /// The zones that the producers name in their client ids, in turn. Without any, they name none.
    pub zones: Vec<String>,
}

impl Plan {
    /// Has the producers name `zones`, unless some zones would have more of them than others.
    pub fn spread_over(&mut self, zones: Vec<String>) {
        if self.producers.is_multiple_of(zones.len()) {
            self.zones = zones;
        }
    }
}

/// A batch that the log has acknowledged.
#[derive(Clone, Debug)]
pub struct Acknowledged {
    /// Its topic and partition.
    pub partition: (Topic, i32),
    /// Where its records are.
    pub offsets: Range<i64>,
    /// When its first and last records were due, counted from the start. Nothing for set-up.
    pub due: Option<RangeInclusive<Duration>>,
}

/// A load whose set-up is in the log, and whose clock has not started.
pub struct Load {
    shards: Vec<(oneshot::Sender<Instant>, JoinHandle<Result<()>>)>,
    early_end: EarlyEnd,
    routes: Routes,
}

/// A load that is being sent.
pub struct Running {
    threads: Vec<JoinHandle<Result<()>>>,
    early_end: EarlyEnd,
}

/// Once this is set, records that are due then or later are not sent.
type EarlyEnd = Arc<OnceLock<Duration>>;
type Observer = Arc<dyn Fn(Acknowledged) + Send + Sync>;

impl Load {
    /// Sends the set-up, and waits until it is acknowledged. `observer` hears of every batch, on many threads.
    pub fn set_up(
        target: &Target,
        plan: &Plan,
        observer: impl Fn(Acknowledged) + Send + Sync + 'static,
    ) -> Result<Load> {
        let observer: Observer = Arc::new(observer);
        let (ready, readiness) = mpsc::sync_channel(plan.producers);
        let (early_end, routes) = (EarlyEnd::default(), Routes::default());
        let start_shard = |index| {
            let (start, started) = oneshot::channel();
            let (observer, early_end, routes) = (observer.clone(), early_end.clone(), routes.clone());
            let shard = Shard { target: target.clone(), plan: plan.clone(), index, observer, early_end, routes };
            let ready = ready.clone();
            (start, thread::spawn(move || crate::block_on(async |host| shard.run(&host, ready, started).await)))
        };
        let shards: Vec<_> = (0..plan.producers).map(start_shard).collect();
        drop(ready);
        if readiness.iter().count() < shards.len() {
            Running { threads: shards.into_iter().map(|(_, thread)| thread).collect(), early_end }.finish()?;
            unreachable!("a shard that never became ready has failed");
        }
        Ok(Load { shards, early_end, routes })
    }

    /// Tells what the producers of each zone send to each broker, from now on too.
    pub fn routes(&self) -> Routes {
        self.routes.clone()
    }

    /// Sends the rest, with `start` as the time 0 of its schedule.
    pub fn start(self, start: Instant) -> Running {
        let release = |(signal, thread): (oneshot::Sender<Instant>, _)| {
            // A shard that has died tells why when it is joined.
            let _ = signal.send(start);
            thread
        };
        Running { threads: self.shards.into_iter().map(release).collect(), early_end: self.early_end }
    }
}

impl Running {
    /// Sends only the records that are due before `end`, counted from the start. Only the first call counts.
    pub fn end_at(&self, end: Duration) {
        self.early_end.get_or_init(|| end);
    }

    /// Whether [`Running::finish`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Waits until every record is acknowledged.
    pub fn finish(self) -> Result<()> {
        self.threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("a producer panicked"))?)
    }
}

struct Shard {
    target: Target,
    plan: Plan,
    index: usize,
    observer: Observer,
    early_end: EarlyEnd,
    routes: Routes,
}

impl Shard {
    async fn run(&self, host: &Host, ready: SyncSender<()>, started: oneshot::Receiver<Instant>) -> Result<()> {
        let (mut client, observer) = (self.target.log(host), self.observer.clone());
        if let Some(zone) = self.plan.zones.iter().cycle().nth(self.index) {
            client = self.routes.place(client, zone);
        }
        let on_receipt = move |receipt: Receipt<'_>| acknowledged(&receipt).into_iter().for_each(&*observer);
        let topics = Topic::ALL.map(Topic::name);
        let producer =
            self.patiently(Producer::new(&client, ProducerSettings::default(), &topics, on_receipt)).await??;
        let Plan { workload, part, producers, .. } = &self.plan;
        let (shard, shards) = (part.index() as usize * producers + self.index, part.count() as usize * producers);
        let mut lines = Lines::open(workload, shard, shards)?;

        self.send(&producer, &mut lines, None).await?;
        ready.send(())?;
        drop(ready);
        match started.await {
            Ok(start) => self.send(&producer, &mut lines, Some(start)).await,
            Err(_) => Ok(()),
        }
    }

    /// Sends the set-up, or with a `start` all the rest.
    async fn send(&self, producer: &Producer, lines: &mut Lines, start: Option<Instant>) -> Result<()> {
        let topics = Topic::ALL.map(|topic| producer.topic(topic.name()).expect("the producer has every topic"));
        // The schedule of the line before, and when that was due.
        let mut previous = None;
        while let Some(line) = lines.peek().await? {
            let due_micros = match (start, line.send_ms) {
                (None, None) => SET_UP,
                (None, Some(_)) => break,
                (Some(_), None) => anyhow::bail!("the workload printed a set-up line after a timed one"),
                (Some(start), Some(send_ms)) => match previous {
                    Some((previous_ms, due_micros)) if previous_ms == send_ms => due_micros,
                    _ => {
                        let due = self.wait_until_due(start, send_ms).await;
                        if self.early_end.get().is_some_and(|&end| due >= end) {
                            break;
                        }
                        previous.insert((send_ms, due.as_micros() as u64)).1
                    }
                },
            };
            let (topic, key, value) = (topics[line.topic as usize], line.key.as_deref(), line.value.as_deref());
            let send = || producer.send(topic, line.timestamp_ms, key, value, due_micros);
            // Nearly every record finds room at once, and is not worth a timer.
            if send().now_or_never().is_none() {
                self.patiently(send()).await?;
            }
            lines.advance();
        }
        Ok(self.patiently(producer.flush()).await??)
    }

    async fn wait_until_due(&self, start: Instant, send_ms: u64) -> Duration {
        if self.plan.speed == 0.0 {
            return start.elapsed();
        }
        let due = Duration::from_millis(send_ms).div_f64(self.plan.speed);
        if due > start.elapsed() {
            tokio::time::sleep_until((start + due).into()).await;
        }
        due
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let patience = self.target.patience;
        let outcome = tokio::time::timeout(patience, work).await.ok();
        outcome.with_context(|| format!("the log has taken nothing for {patience:?}: see `weir status`"))
    }
}

/// A batch that was refused fails the next flush.
fn acknowledged(receipt: &Receipt<'_>) -> Option<Acknowledged> {
    let first_offset = *receipt.outcome.as_ref().ok()?;
    let (first, last) = (*receipt.tags.first()?, *receipt.tags.last()?);
    Some(Acknowledged {
        partition: (receipt.partition.topic.parse().ok()?, receipt.partition.partition),
        offsets: first_offset..first_offset + receipt.tags.len() as i64,
        due: (first != SET_UP).then(|| Duration::from_micros(first)..=Duration::from_micros(last)),
    })
}
