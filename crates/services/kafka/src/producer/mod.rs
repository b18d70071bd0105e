mod lane;
mod partitioner;
mod queue;

use std::cell::{Cell, RefCell};
use std::{rc::Rc, time::Duration};

use kafka_protocol::messages::InitProducerIdRequest;
use tokio::sync::Notify;
use weir_runtime::Task;

use crate::routing::route;
use crate::{Client, Compression, Error, Sequence, TopicPartition};
pub use partitioner::partition_for_key;
use queue::{Queue, Sealed};

/// A caller that always has a record ready must still let the network be served.
const RECORDS_PER_TURN: u64 = 1024;

/// An idempotent producer: it retries until each record is in the log once, in the order sent for its partition.
///
/// Dropping it abandons what is unacknowledged, so [`flush`](Self::flush) first.
pub struct Producer {
    shared: Rc<Shared>,
    records_sent: Cell<u64>,
    _sending: Task<()>,
}

/// How a [`Producer`] sends.
#[derive(Clone, Debug)]
pub struct ProducerSettings {
    /// How long a record may wait for company.
    pub linger: Duration,
    /// The size, before compression, at which a batch goes at once.
    pub batch_bytes: usize,
    /// The size of unacknowledged records, before compression, at which `send` waits.
    pub buffer_bytes: usize,
    /// How long a broker may be silent before the producer looks for another, and resends.
    pub request_timeout: Duration,
    /// A broker whose answers have been slow gets up to so many times that. Java's client and librdkafka give it 1.
    pub most_timeouts: u32,
    /// The codec.
    pub compression: Compression,
}

impl Default for ProducerSettings {
    fn default() -> Self {
        ProducerSettings {
            linger: Duration::from_millis(50),
            batch_bytes: 256 << 10,
            buffer_bytes: 64 << 20,
            request_timeout: Duration::from_secs(3),
            most_timeouts: 4,
            compression: Compression::Lz4,
        }
    }
}

/// One of a producer's topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProducerTopic {
    first_index: usize,
    partitions: i32,
}

/// The fate of one batch. A partition's receipts come in the order of sending.
#[derive(Debug)]
pub struct Receipt<'a> {
    /// Where the batch was sent.
    pub partition: &'a TopicPartition,
    /// The tag that each record was sent with, in order.
    pub tags: &'a [u64],
    /// The offset of the first record; the others follow it. After [`Error::Unanswered`] the fate is unknown.
    pub outcome: Result<i64, Error>,
}

type OnReceipt = Box<dyn FnMut(Receipt<'_>)>;

struct Shared {
    client: Client,
    settings: ProducerSettings,
    partitions: Vec<TopicPartition>,
    queues: RefCell<Vec<Queue>>,
    buffered_bytes: Cell<usize>,
    settled: Notify,
    on_receipt: RefCell<OnReceipt>,
    /// The first error that any record met.
    failure: RefCell<Option<Error>>,
    /// Whether a new connection waits for an answer before it sends a batch. Weir's log may refuse one that comes sooner.
    greets: Cell<bool>,
}

impl Producer {
    /// Starts a producer for `topics`, which must exist. `on_receipt` hears the fate of every record.
    pub async fn new(
        client: &Client,
        settings: ProducerSettings,
        topics: &[&str],
        on_receipt: impl FnMut(Receipt<'_>) + 'static,
    ) -> Result<Producer, Error> {
        let mut partitions = Vec::new();
        for &topic in topics {
            partitions.extend((0..client.partition_count(topic).await?).map(|n| TopicPartition::new(topic, n)));
        }
        let first = new_producer_id(client).await?;
        let shared = Rc::new(Shared {
            client: client.clone(),
            settings,
            queues: RefCell::new(partitions.iter().map(|_| Queue::new(first)).collect()),
            partitions,
            buffered_bytes: Cell::new(0),
            settled: Notify::new(),
            on_receipt: RefCell::new(Box::new(on_receipt)),
            failure: RefCell::new(None),
            greets: Cell::new(false),
        });
        let sending = client.host.spawn(shared.clone().keep_sending());
        Ok(Producer { shared, records_sent: Cell::new(0), _sending: sending })
    }

    /// The handle for `name`, if the producer was started with that topic.
    pub fn topic(&self, name: &str) -> Option<ProducerTopic> {
        let all = &self.shared.partitions;
        let first_index = all.iter().position(|partition| partition.topic == name)?;
        let partitions = all[first_index..].iter().take_while(|partition| partition.topic == name).count() as i32;
        Some(ProducerTopic { first_index, partitions })
    }

    /// Queues a record for the partition that Java would pick for its key. `tag` comes back in its [`Receipt`].
    /// Waits while the buffer is full. If it is cancelled, the record was not queued.
    #[inline]
    pub async fn send(&self, topic: ProducerTopic, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>, tag: u64) {
        let partition = match key {
            Some(key) => partition_for_key(key, topic.partitions),
            None => (self.records_sent.get() / RECORDS_PER_TURN % topic.partitions as u64) as i32,
        };
        self.send_to(topic, partition, timestamp, key, value, tag).await;
    }

    /// Like [`send`](Self::send), to a chosen partition. Panics if the topic has no such partition.
    #[inline]
    pub async fn send_to(
        &self,
        topic: ProducerTopic,
        partition: i32,
        timestamp: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        tag: u64,
    ) {
        assert!((0..topic.partitions).contains(&partition), "the topic has no partition {partition}");
        let shared = &*self.shared;
        if self.records_sent.replace(self.records_sent.get() + 1) % RECORDS_PER_TURN == RECORDS_PER_TURN - 1 {
            shared.client.host.yield_now().await;
        }
        while shared.buffered_bytes.get() >= shared.settings.buffer_bytes {
            shared.settled.notified().await;
        }
        shared.push(topic.first_index + partition as usize, timestamp, key, value, tag);
    }

    /// Sends all that lingers, and waits until the buffer is empty. Fails if any record of this producer ever did.
    pub async fn flush(&self) -> Result<(), Error> {
        for queue in self.shared.queues.borrow_mut().iter_mut() {
            queue.seal(self.shared.settings.compression);
            queue.wake.notify_one();
        }
        while self.shared.buffered_bytes.get() > 0 {
            self.shared.settled.notified().await;
        }
        self.shared.failure.borrow().clone().map_or(Ok(()), Err)
    }
}

impl ProducerTopic {
    /// How many partitions the topic has.
    pub fn partitions(self) -> i32 {
        self.partitions
    }
}

impl Shared {
    async fn keep_sending(self: Rc<Self>) {
        loop {
            // Only a refusal to describe the topics gets here, such as for want of permission.
            let error = route(&self.client, &self.partitions, &*self).await;
            for index in 0..self.partitions.len() {
                self.queues.borrow_mut()[index].seal(self.settings.compression);
                self.abandon(index, Error::unanswered(&error));
            }
            self.client.host.sleep(self.settings.request_timeout).await;
        }
    }

    #[inline]
    fn push(&self, index: usize, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>, tag: u64) {
        let queue = &mut self.queues.borrow_mut()[index];
        // A large record goes in a batch of its own, so that a broker that refuses it refuses no earlier record.
        let size = key.map_or(0, <[u8]>::len) + value.map_or(0, <[u8]>::len);
        if queue.builder.size() + size > self.settings.batch_bytes {
            queue.seal(self.settings.compression);
        }
        let before = queue.builder.size();
        if before == 0 {
            queue.wake.notify_one();
        }
        queue.builder.push(timestamp, key, value);
        queue.tags.push(tag);
        self.buffered_bytes.set(self.buffered_bytes.get() + queue.builder.size() - before);
    }

    fn acknowledge(&self, index: usize, base_offset: i64) {
        let sealed = self.queues.borrow_mut()[index].acknowledge_oldest();
        self.report(index, &sealed, Ok(base_offset));
    }

    /// Fails the oldest batch of a partition with `error`, and the sealed ones behind it as unknown.
    fn abandon(&self, index: usize, mut error: Error) {
        let abandoned = self.queues.borrow_mut()[index].abandon();
        for sealed in abandoned {
            self.failure.borrow_mut().get_or_insert_with(|| error.clone());
            self.report(index, &sealed, Err(error));
            error = Error::unanswered("an earlier batch for the same partition failed");
        }
    }

    fn report(&self, index: usize, sealed: &Sealed, outcome: Result<i64, Error>) {
        self.buffered_bytes.set(self.buffered_bytes.get() - sealed.size);
        self.settled.notify_waiters();
        (self.on_receipt.borrow_mut())(Receipt { partition: &self.partitions[index], tags: &sealed.tags, outcome });
    }
}

async fn new_producer_id(client: &Client) -> Result<Sequence, Error> {
    let request = InitProducerIdRequest::default().with_transactional_id(None);
    client
        .retry(async |limit| {
            let response = client.ask_any(&request, limit).await?;
            Error::check(response.error_code, "to give a producer id")?;
            Ok(Sequence { producer: response.producer_id.0, epoch: response.producer_epoch, first: 0 })
        })
        .await
}
