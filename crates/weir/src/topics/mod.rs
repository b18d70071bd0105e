//! Topics of the log as a sink: any Kafka client reads each record once, and an epoch's after those of the one before.

mod encoding;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir_catalog::log::{AbortOutput, CanOutput, CommitOutput, FenceOutput, OUTPUT_SINK, PrepareOutput};
use weir_engine::{Commit, Destination, Environment, Pipeline, Sink, Transaction};
use weir_runtime::version::ClusterVersion;

use self::encoding::{Buffer, Staged, Stager};
use crate::{Generation, ledger::identify};

/// A record for a topic.
#[derive(Clone, Debug, Default)]
pub struct Message {
    /// Chooses the partition, as it would in Java's producer. Without one, the value does.
    pub key: Option<Vec<u8>>,
    /// In a compacted topic, `None` deletes the key.
    pub value: Option<Vec<u8>>,
}

impl Message {
    /// One whose value is JSON.
    pub fn json(key: impl ToString, value: &impl serde::Serialize) -> anyhow::Result<Message> {
        Ok(Message { key: Some(key.to_string().into()), value: Some(serde_json::to_vec(value)?) })
    }
}

/// The topics that the job writes. An epoch's records appear in all of them at once, when it commits.
///
/// ```
/// use weir::topics::{Message, Topics};
///
/// fn warn(pipeline: &weir::Pipeline, balances: weir::Stream<(u64, i64)>) {
///     let alerts = Topics::new(pipeline).topic("alerts", |(account, cents)| Message::json(account, cents));
///     balances.filter(|(_, cents)| *cents < 0).write_to(alerts);
/// }
/// ```
pub struct Topics(Rc<Output>);

impl Topics {
    /// Makes the log a sink of `pipeline`. Call it once, and take every topic from the result.
    pub fn new(pipeline: &Pipeline) -> Topics {
        let topics = Topics::detached(pipeline.environment());
        pipeline.sink(OUTPUT_SINK, topics.sink());
        topics
    }

    /// Topics that belong to no pipeline, for a test that calls their [sink](Topics::sink) itself.
    pub fn detached(environment: &Environment) -> Topics {
        let stager = Rc::new(Stager::new(environment));
        Topics(Rc::new(Output { environment: environment.clone(), stager, open: RefCell::default() }))
    }

    /// What commits their records.
    pub fn sink(&self) -> Rc<dyn Sink> {
        self.0.clone()
    }

    /// The topic `name`, which is created if it does not exist. Pass it to [`weir_engine::Stream::write_to`].
    ///
    /// The job stops if `encode` fails, or gives a record that is over the cluster's `max_record_kib`.
    pub fn topic<T, F>(&self, name: &str, encode: F) -> Topic<F>
    where
        F: FnMut(&T) -> anyhow::Result<Message>,
    {
        let buffers = &mut self.0.open.borrow_mut().buffers;
        let index = buffers.iter().position(|buffer| buffer.topic == name).unwrap_or(buffers.len());
        if index == buffers.len() {
            buffers.push(Buffer::new(name));
        }
        Topic { output: self.0.clone(), index, encode }
    }
}

/// One of the [`Topics`].
pub struct Topic<F> {
    output: Rc<Output>,
    index: usize,
    encode: F,
}

impl<F> Topic<F> {
    /// Takes records of up to so many `bytes`, even if `max_record_kib` is lower.
    #[doc(hidden)]
    #[must_use]
    pub fn allowing(self, bytes: usize) -> Self {
        self.output.open.borrow_mut().buffers[self.index].allowed_bytes = bytes;
        self
    }
}

impl<T, F: FnMut(&T) -> anyhow::Result<Message> + 'static> Destination<T> for Topic<F> {
    fn name(&self) -> String {
        format!("topic {}", self.output.open.borrow().buffers[self.index].topic)
    }

    fn write(&mut self, records: &[T]) -> anyhow::Result<()> {
        let buffer = &mut self.output.open.borrow_mut().buffers[self.index];
        records.iter().try_for_each(|record| (self.encode)(record).map(|message| buffer.push(message)))
    }
}

struct Output {
    environment: Environment,
    stager: Rc<Stager>,
    open: RefCell<Open>,
}

/// What has been written since the last pre-commit.
#[derive(Default)]
struct Open {
    /// What has already left memory, oldest first. A place is empty until its records are on the stores.
    parked: Vec<Rc<Cell<Option<anyhow::Result<Staged>>>>>,
    buffers: Vec<Buffer>,
}

impl Output {
    /// Empties the buffers at once, and then puts their records on the stores.
    fn stage(&self) -> impl Future<Output = anyhow::Result<Staged>> + use<> {
        let buffers = self.open.borrow_mut().buffers.iter_mut().map(Buffer::take).collect();
        let stager = self.stager.clone();
        async move { stager.stage(buffers).await }
    }

    fn topics(&self) -> anyhow::Result<CanOutput> {
        let Environment { connections, settings, .. } = &self.environment;
        ensure!(connections.kafka.is_none(), "a job can write to topics of Weir's own log, but not of Apache Kafka");
        Ok(CanOutput(self.open.borrow().buffers.iter().map(|it| (it.topic.clone(), settings.partitions)).collect()))
    }
}

#[async_trait(?Send)]
impl Sink for Output {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, anyhow::Result<()>> {
        let parked = std::mem::take(&mut self.open.borrow_mut().parked);
        let (staging, meta) = (self.stage(), self.environment.meta.clone());
        Box::pin(async move {
            let parked = parked.iter().map(|place| place.take().context("the sink was still making room")?);
            let parts = parked.chain([staging.await]).collect::<anyhow::Result<Vec<_>>>()?;
            let (chunks, _holds): (Vec<_>, Vec<_>) = parts.into_iter().flatten().unzip();
            Ok(meta.execute(PrepareOutput(identify(&transaction), chunks)).await?)
        })
    }

    fn commits_in_catalog(&self) -> bool {
        true
    }

    fn buffered_bytes(&self) -> u64 {
        self.open.borrow().buffers.iter().map(|buffer| buffer.bytes as u64).sum()
    }

    fn make_room(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let staging = self.stage();
        let place = Rc::new(Cell::new(None));
        self.open.borrow_mut().parked.push(place.clone());
        Some(Box::pin(async move { place.set(Some(staging.await)) }))
    }

    async fn check(&self) -> anyhow::Result<()> {
        Ok(self.environment.meta.query(self.topics()?).await?)
    }

    fn identity(&self) -> Option<String> {
        Some("the cluster's own log".to_owned())
    }

    async fn fence(&self, generation: Generation) -> anyhow::Result<()> {
        if self.environment.meta.version() < ClusterVersion::THIRD {
            // Only the query refuses a deleted topic's name.
            self.check().await?;
        }
        Ok(self.environment.meta.execute(FenceOutput(generation, self.topics()?)).await?)
    }

    async fn commit(&self, Commit { epoch, transactions, .. }: Commit<'_>) -> anyhow::Result<()> {
        Ok(self.environment.meta.execute(CommitOutput(epoch, transactions.iter().map(identify).collect())).await?)
    }

    async fn abort_before(&self, generation: Generation) -> anyhow::Result<()> {
        self.environment.meta.execute(AbortOutput(generation)).await;
        Ok(())
    }
}
