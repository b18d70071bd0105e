#[cfg(test)]
mod leader_tests;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::{
    FetchRequest, FetchResponse,
    fetch_request::{FetchPartition, FetchTopic},
    fetch_response::PartitionData,
};
use kafka_protocol::protocol::StrBytes;
use tokio::sync::{Notify, mpsc};
use weir_runtime::{Address, Host, Moment, Task};

use crate::client::{RETRY_PAUSE, by_topic};
use crate::routing::{Lanes, route};
use crate::{Batch, BatchError, Client, Error, ErrorCode, Metadata, TopicId, TopicPartition, Versioned};

pub(crate) const READ_COMMITTED: i8 = 1;
/// The first version of a fetch that names topics by their ids.
const FETCH_BY_ID: i16 = 13;
/// As a leader's epoch, this asks the broker to check nothing.
const ANY_EPOCH: i32 = -1;
/// A fetch that names this as its rack asks a broker for partitions that it does not lead, since their leader is out of
/// the consumer's reach. Weir's brokers all can serve it, and Apache Kafka's if they have a replica.
pub const DETOUR_RACK: &str = "weir-detour";
/// How often a consumer on a detour looks whether its partitions have a new leader.
const DETOUR_TIME: Duration = Duration::from_secs(5);

/// Reads assigned partitions from given offsets, with one fetch in flight to each broker.
///
/// It follows leaders by itself, and never skips or repeats a record. It holds at most one response for each broker,
/// and two more. Dropping it stops the fetching.
pub struct Consumer {
    responses: mpsc::Receiver<Result<Vec<Fetched>, Error>>,
    ready: VecDeque<Fetched>,
    /// For each partition, the offset after what was handed out, and the high watermark that came with it.
    progress: Vec<(i64, Option<i64>)>,
    ends: Rc<Ends>,
    failure: Option<Error>,
    _fetching: Task<()>,
}

/// How a [`Consumer`] fetches.
#[derive(Clone, Debug)]
pub struct ConsumerSettings {
    /// How long a broker may wait for `min_bytes` to gather.
    pub max_wait: Duration,
    /// How much is worth an answer before then.
    pub min_bytes: usize,
    /// The most in one answer, unless its first batch alone is larger.
    pub max_bytes: usize,
    /// The most for one partition in one answer, with the same exception.
    pub max_partition_bytes: usize,
    /// How long past `max_wait` a broker may be silent before the consumer leaves it. Doubles while that recurs.
    pub patience: Duration,
    /// The id of every topic to be read, or none. With them, the brokers themselves see to it that no record comes from
    /// another topic of the same name, and the consumer fails once a topic is gone.
    pub topic_ids: BTreeMap<String, TopicId>,
}

impl Default for ConsumerSettings {
    fn default() -> Self {
        ConsumerSettings {
            max_wait: Duration::from_millis(500),
            min_bytes: 1,
            max_bytes: 8 << 20,
            max_partition_bytes: 1 << 20,
            patience: Duration::from_millis(1500),
            topic_ids: BTreeMap::new(),
        }
    }
}

/// The next stretch of one partition.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// The partition's index in the list that the consumer was given.
    pub index: usize,
    /// The first offset of the stretch. The first batch may start earlier: pass this to [`crate::BatchReader::records`].
    pub from_offset: i64,
    /// The offset after the stretch, and the `from_offset` of the next.
    pub next_offset: i64,
    /// Where the partition ended when the broker answered.
    pub high_watermark: i64,
    /// Batches in order, with checksums verified, and without markers or aborted transactions. May be empty, as it is
    /// in the first answer for a partition that has nothing to read.
    pub batches: Vec<Batch>,
}

impl Consumer {
    /// Starts reading each partition of `assignment` at its offset. It waits for topics that do not exist yet.
    pub fn new(client: &Client, settings: ConsumerSettings, assignment: Vec<(TopicPartition, i64)>) -> Consumer {
        let (output, responses) = mpsc::channel(1);
        let progress = assignment.iter().map(|(_, offset)| (*offset, None)).collect();
        let (host, trusted_for) = (client.host.clone(), settings.max_wait + settings.patience);
        let ends = Rc::new(Ends { host, trusted_for, heard: vec![Cell::new(None); assignment.len()] });
        let fetcher = Fetcher {
            ends: ends.clone(),
            client: client.clone(),
            cursors: assignment.iter().map(|(_, offset)| Cell::new((*offset, None))).collect(),
            epochs: vec![Cell::new(ANY_EPOCH); assignment.len()],
            partitions: assignment.into_iter().map(|(partition, _)| partition).collect(),
            patience: Default::default(),
            unreached: Default::default(),
            settings,
            output,
        };
        let fetching = client.host.spawn(async move {
            let error = route(&fetcher.client, &fetcher.partitions, &fetcher).await;
            let _ = fetcher.output.send(Err(error)).await;
        });
        Consumer { responses, ready: VecDeque::new(), progress, ends, failure: None, _fetching: fetching }
    }

    /// Waits for the next stretch of any partition. Cancel-safe. After an error, it gives that error for ever.
    pub async fn next(&mut self) -> Result<Fetched, Error> {
        loop {
            if let Some(fetched) = self.ready.pop_front() {
                self.progress[fetched.index] = (fetched.next_offset, Some(fetched.high_watermark));
                return Ok(fetched);
            }
            if let Some(error) = &self.failure {
                return Err(error.clone());
            }
            match self.responses.recv().await.expect("fetching ends only with an error") {
                Ok(stretches) => self.ready = stretches.into(),
                Err(error) => self.failure = Some(error),
            }
        }
    }

    /// How many records the log had beyond those handed out, when last heard. `None` until all partitions were heard.
    pub fn backlog(&self) -> Option<u64> {
        self.progress.iter().map(|&(offset, end)| Some((end? - offset).max(0) as u64)).sum()
    }

    /// Whether all that the log had, when last heard, was handed out.
    pub fn is_caught_up(&self) -> bool {
        self.backlog() == Some(0)
    }

    /// Whether a broker has just now said that the partition at `index` has nothing at `offset` or later, not
    /// even in or behind a transaction that is still open.
    pub fn is_at_end(&self, index: usize, offset: i64) -> bool {
        let Ends { host, trusted_for, heard } = &*self.ends;
        heard[index].get().is_some_and(|(end, at)| end <= offset && host.now() - at <= *trusted_for)
    }
}

/// Where each partition ended in its latest answer, and when that came. A silent broker may have more by now.
struct Ends {
    host: Host,
    trusted_for: Duration,
    heard: Vec<Cell<Option<(i64, Moment)>>>,
}

struct Fetcher {
    client: Client,
    settings: ConsumerSettings,
    partitions: Vec<TopicPartition>,
    /// Like [`Consumer::progress`], for what was sent to `output`.
    cursors: Vec<Cell<(i64, Option<i64>)>>,
    /// The newest leader epoch heard of, for each partition of a topic that is read by its id. Without it in the fetch,
    /// a broker of Apache Kafka that no longer leads goes on answering from its replica, however far that lags.
    epochs: Vec<Cell<i32>>,
    ends: Rc<Ends>,
    /// Longer limits, for brokers whose last fetch got no answer in time.
    patience: RefCell<BTreeMap<Address, Duration>>,
    /// The leaders that have not answered since they last failed to.
    unreached: RefCell<BTreeSet<Address>>,
    output: mpsc::Sender<Result<Vec<Fetched>, Error>>,
}

impl Lanes for Fetcher {
    async fn serve(&self, broker: &Address, partitions: Vec<usize>, stop: &Notify) -> Result<(), Error> {
        tokio::select! {
            biased;
            () = stop.notified() => Ok(()),
            outcome = self.fetch_somehow(broker, partitions) => outcome,
        }
    }

    fn observe(&self, metadata: &Metadata) -> Result<(), Error> {
        let gone = self.settings.topic_ids.iter().find(|(name, id)| metadata.ids.get(*name) != Some(id));
        if let Some((name, _)) = gone {
            return Err(Error::TopicDeleted(name.clone()));
        }
        for (TopicPartition { topic, partition }, newest) in self.partitions.iter().zip(&self.epochs) {
            let epochs = metadata.epochs.get(topic).filter(|_| self.settings.topic_ids.contains_key(topic));
            if let Some(&epoch) = epochs.and_then(|epochs| epochs.get(*partition as usize)) {
                newest.set(newest.get().max(epoch));
            }
        }
        Ok(())
    }
}

impl Fetcher {
    /// A leader that only this consumer cannot reach stays the leader, so waiting for another would be for ever.
    async fn fetch_somehow(&self, leader: &Address, partitions: Vec<usize>) -> Result<(), Error> {
        if self.unreached.borrow().contains(leader) {
            tokio::select! {
                biased;
                () = self.client.reach(leader) => self.unreached.borrow_mut().remove(leader),
                _ = self.client.host.timeout(DETOUR_TIME, self.detour(leader, &partitions)) => return Ok(()),
            };
        }
        let outcome = self.fetch_from(leader, partitions, "").await;
        if let Err(Error::Unanswered(_)) = outcome {
            self.unreached.borrow_mut().insert(leader.clone());
        }
        outcome
    }

    /// Errors count for nothing here: only the leader's word on an offset is final.
    async fn detour(&self, leader: &Address, partitions: &[usize]) {
        loop {
            self.client.host.sleep(RETRY_PAUSE).await;
            if let Some(other) = self.client.other_than(leader) {
                let _ = self.fetch_from(&other, partitions.to_vec(), DETOUR_RACK).await;
                self.client.suspect(&other);
            }
        }
    }

    async fn fetch_from(&self, broker: &Address, mut order: Vec<usize>, rack: &'static str) -> Result<(), Error> {
        let indexes: BTreeMap<_, _> =
            order.iter().map(|&i| ((self.partitions[i].topic.as_str(), self.partitions[i].partition), i)).collect();
        let mut connection = self.patiently(broker, self.client.connect(broker)).await?;
        let version = if self.settings.topic_ids.is_empty() { FetchRequest::VERSION } else { FETCH_BY_ID };
        loop {
            let request = self.request(&order).with_rack_id(StrBytes::from_static_str(rack));
            let response = self.patiently(broker, connection.call_in(version, &request)).await?;
            self.patience.borrow_mut().remove(broker);
            let (stretches, outcome) = self.read(response, &indexes, rack == DETOUR_RACK);
            // Partitions that were served go last, so that a size limit starves none.
            let served: BTreeSet<_> = stretches.iter().filter(|s| !s.batches.is_empty()).map(|s| s.index).collect();
            order.sort_by_key(|index| served.contains(index));
            self.deliver(stretches).await;
            outcome?;
        }
    }

    /// Limits the time for `work`, but so that a broker that is only slow gets enough in the end.
    async fn patiently<T>(&self, broker: &Address, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let patience = self.patience.borrow().get(broker).copied().unwrap_or(self.settings.patience);
        self.client.host.timeout(self.settings.max_wait + patience, work).await.unwrap_or_else(|_| {
            self.patience.borrow_mut().insert(broker.clone(), (patience * 2).min(self.settings.patience * 8));
            Err(Error::unanswered("the broker is silent"))
        })
    }

    fn request(&self, order: &[usize]) -> FetchRequest {
        let narrow = |bytes: usize| i32::try_from(bytes).unwrap_or(i32::MAX);
        let entries = order.iter().map(|&index| {
            let entry = FetchPartition::default()
                .with_partition(self.partitions[index].partition)
                .with_current_leader_epoch(self.epochs[index].get())
                .with_fetch_offset(self.cursors[index].get().0)
                .with_partition_max_bytes(narrow(self.settings.max_partition_bytes));
            (&self.partitions[index], entry)
        });
        let topics = by_topic(entries).map(|(name, all)| match self.settings.topic_ids.get(name.as_str()) {
            Some(&id) => FetchTopic::default().with_topic_id(id).with_partitions(all),
            None => FetchTopic::default().with_topic(name).with_partitions(all),
        });
        // The first answer comes at once, so that the caller soon knows how far behind it is.
        let is_first = order.iter().any(|&index| self.cursors[index].get().1.is_none());
        FetchRequest::default()
            .with_max_wait_ms(if is_first { 0 } else { self.settings.max_wait.as_millis() as i32 })
            .with_min_bytes(narrow(self.settings.min_bytes))
            .with_max_bytes(narrow(self.settings.max_bytes))
            .with_isolation_level(READ_COMMITTED)
            .with_topics(topics.collect())
    }

    /// Gives the news in `response`, and the last error in it.
    fn read(
        &self,
        response: FetchResponse,
        indexes: &BTreeMap<(&str, i32), usize>,
        is_detour: bool,
    ) -> (Vec<Fetched>, Result<(), Error>) {
        let mut outcome = Error::check(response.error_code, "a fetch");
        let mut stretches = Vec::new();
        for topic in response.responses {
            let by_id = self.settings.topic_ids.iter().find(|(_, id)| **id == topic.topic_id);
            let name = by_id.map_or(topic.topic.as_str(), |(name, _)| name);
            for data in topic.partitions {
                let Some(&index) = indexes.get(&(name, data.partition_index)) else { continue };
                match self.read_partition(index, data, is_detour) {
                    Ok(new) if (new.next_offset, Some(new.high_watermark)) == self.cursors[index].get() => {}
                    Ok(new) => stretches.push(new),
                    Err(error) => outcome = Err(error),
                }
            }
        }
        (stretches, outcome)
    }

    fn read_partition(&self, index: usize, data: PartitionData, is_detour: bool) -> Result<Fetched, Error> {
        let (partition, offset) = (&self.partitions[index], self.cursors[index].get().0);
        if data.error_code == ErrorCode::OffsetOutOfRange.code() {
            return Err(Error::OffsetOutOfRange { partition: partition.clone(), offset });
        }
        Error::check(data.error_code, format_args!("to read {partition}"))?;
        let high_watermark = if data.last_stable_offset >= 0 { data.last_stable_offset } else { data.high_watermark };
        // Any of Weir's brokers knows the end. A replica of Apache Kafka may be cut off from its leader too.
        if !is_detour || self.epochs[index].get() == ANY_EPOCH {
            // Not the stable offset: records that an open transaction holds back are on their way.
            self.ends.heard[index].set(Some((data.high_watermark, self.ends.host.now())));
        }
        let (batches, next_offset) = committed_batches(data, offset).map_err(|cause| Error::Unreadable {
            partition: partition.clone(),
            offset,
            cause,
        })?;
        Ok(Fetched { index, from_offset: offset, next_offset, high_watermark, batches })
    }

    /// Cursors move in the same step as the handing over, so a lane can be stopped at any moment.
    async fn deliver(&self, stretches: Vec<Fetched>) {
        if !stretches.is_empty()
            && let Ok(room) = self.output.reserve().await
        {
            for stretch in &stretches {
                self.cursors[stretch.index].set((stretch.next_offset, Some(stretch.high_watermark)));
            }
            room.send(Ok(stretches));
        }
    }
}

/// The batches that hold committed data at `next_offset` or later, and the offset that follows all whole batches.
fn committed_batches(data: PartitionData, mut next_offset: i64) -> Result<(Vec<Batch>, i64), BatchError> {
    let mut aborted = data.aborted_transactions.unwrap_or_default();
    let mut bytes = data.records.unwrap_or_default();
    let mut aborting = BTreeSet::new();
    let mut batches = Vec::new();
    while let Some(batch) = Batch::split_from(&mut bytes)? {
        batch.verify_checksum()?;
        let begun = aborted.extract_if(.., |transaction| transaction.first_offset < batch.next_offset());
        aborting.extend(begun.map(|transaction| transaction.producer_id.0));
        let producer = batch.sequence().map_or(-1, |sequence| sequence.producer);
        let is_new = batch.next_offset() > next_offset;
        next_offset = next_offset.max(batch.next_offset());
        if batch.is_control() {
            aborting.remove(&producer);
        } else if is_new && !(batch.is_transactional() && aborting.contains(&producer)) {
            batches.push(batch);
        }
    }
    Ok((batches, next_offset))
}
