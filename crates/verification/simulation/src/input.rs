//! Producers and consumers of the log, and the record of what they sent and saw.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use weir_kafka::{
    BatchReader, Client, Compression, Consumer, ConsumerSettings, ErrorCode, Producer, ProducerSettings, Receipt,
    TopicPartition,
};
use weir_ledger::Epoch;
use weir_oracle::{Position, Topic};
use weir_runtime::Task;
use weir_runtime::faults::reached;
use weir_simulator::Simulation;

use crate::workload::{Message, Workload};
use crate::{Cluster, Output};

/// The group that keeps retention from passing the consumer that checks the log.
const GROUP: &str = "hold:checker";

/// Sends a workload for as long as it lives, and panics as soon as the log breaks a promise.
pub struct Input {
    pub(crate) history: Rc<RefCell<History>>,
    pub(crate) meters: Vec<i64>,
    is_sending: Rc<Cell<bool>>,
    quickening: Rc<Notify>,
    growth: Rc<Notify>,
    steady: Rc<Steady>,
    _tasks: Task,
}

/// Everything that is known of the log. A record's key is its place in `sent`, which the job must not mind.
#[derive(Default)]
pub(crate) struct History {
    sent: Vec<Sent>,
    /// Which record lies at each position, by a consumer's word or else by its acknowledgement.
    log: BTreeMap<Position, usize>,
    /// How far the consumer has read each partition.
    consumed: BTreeMap<(Topic, i32), i64>,
    /// The last record that the consumer saw from each producer in each partition.
    last_seen: BTreeMap<(usize, Topic, i32), usize>,
    unanswered: usize,
    /// The producers whose batches hold only a record or two.
    cramped: BTreeSet<usize>,
    /// Whether the drawn producers are idle for now.
    is_resting: bool,
    brisk_period: Duration,
}

/// The number of the producer that [`Input::quicken`] adds. At most three are drawn.
const BRISK_PRODUCER: usize = 3;

/// The number of the producer that [`Input::send_steadily`] adds.
const STEADY_PRODUCER: usize = 4;
const STEADY_PERIOD: Duration = Duration::from_millis(50);
const STEADY_RECORDS_A_PERIOD: usize = 20;

/// The number of the producer that writes to the partitions that [`Input::grow`] adds.
const GROWTH_PRODUCER: usize = 5;

const CRAMPED_BATCH_BYTES: usize = 200;

/// The orders for the steady producer.
#[derive(Default)]
struct Steady {
    is_on: Cell<bool>,
    backlog: Cell<Duration>,
}

struct Sent {
    at: Duration,
    message: Message,
    producer: usize,
    position: Option<Position>,
    is_refused: bool,
}

impl Input {
    /// Creates the topics, and starts producers and a consumer on the story's machine.
    pub(crate) fn start(simulation: &Simulation, cluster: &Cluster, output: &Rc<Output>) -> Input {
        let (history, is_sending) = (Rc::<RefCell<History>>::default(), Rc::new(Cell::new(true)));
        let partitions = cluster.shape.job.partitions as i32;
        let clients = Clients {
            simulation: simulation.clone(),
            client: Client::new(&simulation.host(), cluster.brokers()),
            fixed_request_timeout: cluster.shape.fixed_request_timeout,
            partitions: Cell::new(partitions),
            workload: RefCell::new(Workload::draw(simulation, partitions)),
            history: history.clone(),
            output: output.clone(),
            is_sending: is_sending.clone(),
            quickening: Rc::default(),
            growth: Rc::default(),
            steady: Rc::default(),
        };
        let (meters, quickening) = (clients.workload.borrow().meters(), clients.quickening.clone());
        let (growth, steady) = (clients.growth.clone(), clients.steady.clone());
        let tasks = simulation.host().spawn(async move { clients.run().await });
        Input { history, meters, is_sending, quickening, growth, steady, _tasks: tasks }
    }

    /// Adds a producer whose records close intervals on every worker each second, however little the drawn ones do.
    pub fn quicken(&self) {
        self.quicken_to(Duration::from_secs(1));
    }

    /// The same in each `period`.
    pub fn quicken_to(&self, period: Duration) {
        self.history.borrow_mut().brisk_period = period;
        self.quickening.notify_one();
    }

    /// Gives each topic another partition, and sends a few records there.
    pub(crate) fn grow(&self) {
        self.growth.notify_one();
    }

    /// Replaces the drawn producers by one that sends 400 readings a second, evenly, and without compressing them.
    ///
    /// It must be called before the topics exist.
    pub(crate) fn send_steadily(&self) {
        self.history.borrow_mut().is_resting = true;
        self.steady.is_on.set(true);
    }

    /// Has the steady producer send at once as much as it usually does in `time`.
    pub(crate) fn add_backlog(&self, time: Duration) {
        self.steady.backlog.set(time);
    }

    /// Has the producers send nothing until they are [woken](Input::wake), and waits until all that they have sent is answered.
    pub(crate) async fn rest(&self, simulation: &Simulation) {
        self.history.borrow_mut().is_resting = true;
        while self.history.borrow().unanswered > 0 {
            simulation.sleep(Duration::from_millis(100)).await;
        }
    }

    pub(crate) fn wake(&self) {
        self.history.borrow_mut().is_resting = false;
    }

    /// All records, but for those that wait behind another for the same partition at a producer with tiny batches.
    pub(crate) fn logged_or_next(&self) -> Vec<usize> {
        let (history, mut lines) = (self.history.borrow(), BTreeSet::new());
        let is_wanted = |&number: &usize| {
            let Sent { message, producer, position, .. } = &history.sent[number];
            position.is_some()
                || !history.cramped.contains(producer)
                || lines.insert((*producer, message.topic, message.partition))
        };
        (0..history.sent.len()).filter(is_wanted).collect()
    }

    /// Sends no new records. Those under way are still retried.
    pub fn stop(&self) {
        self.is_sending.set(false);
    }

    /// How many records have been sent, which is also the number of the next.
    pub fn sent(&self) -> usize {
        self.history.borrow().sent.len()
    }

    /// Where the record `number` lies, if that is known.
    pub(crate) fn position_of(&self, number: usize) -> Option<Position> {
        self.history.borrow().sent[number].position
    }

    /// Where the drawn producers' records numbered `first` or later lie, as far as that is known.
    ///
    /// The brisk producer's are left out, or its progress would hide that the others are stuck.
    pub(crate) fn logged_from(&self, first: usize) -> impl Iterator<Item = Position> {
        let is_drawn = |&number: &usize| self.history.borrow().sent[number].producer != BRISK_PRODUCER;
        (first..self.sent()).filter(is_drawn).filter_map(|number| self.position_of(number))
    }

    /// Where the last record that the consumer has read lies, in each partition.
    pub(crate) fn last_positions(&self) -> Vec<Position> {
        let last = |(&(topic, partition), end): (&(Topic, i32), &i64)| Position { topic, partition, offset: end - 1 };
        self.history.borrow().consumed.iter().map(last).collect()
    }

    /// Demands that all that the log keeps is still as the consumer has read it.
    pub(crate) async fn read_again(&self, simulation: &Simulation, cluster: &Cluster) {
        let (client, mut reader) = (Client::new(&simulation.host(), cluster.brokers()), BatchReader::default());
        for Position { topic, partition, offset: last } in self.last_positions() {
            let name = [TopicPartition::new(topic.name(), partition)];
            let begin = async || {
                let starts = client.list_offsets(&name, weir_kafka::Position::Earliest).await;
                let start = starts.expect("cannot list offsets")[0];
                (start, Consumer::new(&client, ConsumerSettings::default(), vec![(name[0].clone(), start)]))
            };
            let (mut offset, mut consumer) = begin().await;
            while offset <= last {
                let fetched = match consumer.next().await {
                    // Retention may overtake this reader.
                    Err(weir_kafka::Error::OffsetOutOfRange { offset: refused, .. }) => {
                        (offset, consumer) = begin().await;
                        assert!(offset > refused, "cannot read the log at {refused}, though it starts at {offset}");
                        continue;
                    }
                    fetched => fetched.expect("cannot read the log"),
                };
                for batch in &fetched.batches {
                    for record in reader.records(batch, fetched.from_offset).expect("the log served a broken batch") {
                        let (record, history) =
                            (record.expect("the log served a broken record"), self.history.borrow());
                        let number = history.log[&Position { topic, partition, offset }];
                        let (Message { timestamp, value, .. }, key) =
                            (&history.sent[number].message, number.to_le_bytes());
                        let found = (record.offset, record.timestamp, record.key, record.value);
                        assert_eq!(
                            found,
                            (offset, *timestamp, Some(&key[..]), value.as_deref()),
                            "the log has changed"
                        );
                        offset += 1;
                    }
                }
            }
        }
    }

    /// Whether every record has been answered, and the consumer has read all that were acknowledged.
    pub fn is_settled(&self) -> bool {
        let history = self.history.borrow();
        history.unanswered == 0 && history.consumed.values().sum::<i64>() == history.log.len() as i64
    }
}

impl History {
    /// The record at `position`, if anybody has seen it there.
    pub(crate) fn at(&self, position: Position) -> Option<&Message> {
        Some(&self.sent[*self.log.get(&position)?].message)
    }

    /// When the record `number` was sent, and where it lies.
    pub(crate) fn journey(&self, number: usize) -> (Duration, Position) {
        let sent = &self.sent[number];
        (sent.at, sent.position.unwrap_or_else(|| panic!("record {number} never got into the log")))
    }

    /// Panics if a record is not where it was acknowledged.
    ///
    /// This waits until the log has been read, so as to tell a record that was lost from one that is "in two places".
    pub(crate) fn check_acknowledged(&self) {
        for (number, position) in self.sent.iter().enumerate().filter_map(|(number, it)| Some((number, it.position?))) {
            let other = self.log[&position];
            assert!(
                other == number,
                "record {number} was acknowledged at {position:?}, but lost: record {other} is there"
            );
        }
    }

    /// Panics if a record was acknowledged beyond all that the consumer has read, though it has had its time.
    pub(crate) fn check_read_back(&self) {
        for (position, number) in &self.log {
            let end = self.consumed.get(&(position.topic, position.partition)).copied().unwrap_or_default();
            assert!(
                position.offset < end,
                "record {number} was acknowledged at {position:?}, but lost or unreadable: reading ends at {end}"
            );
        }
    }

    /// The offset after the last record that the consumer has read, for each partition.
    pub(crate) fn ends(&self) -> &BTreeMap<(Topic, i32), i64> {
        &self.consumed
    }

    fn note_receipt(&mut self, receipt: Receipt<'_>) {
        self.unanswered -= receipt.tags.len();
        for (step, number) in (0..).zip(receipt.tags.iter().map(|tag| *tag as usize)) {
            match &receipt.outcome {
                Ok(first) => self.place(number, position(receipt.partition, first + step)),
                Err(weir_kafka::Error::Unanswered { .. }) => reached("a-producer-is-left-in-doubt"),
                Err(refusal) => {
                    reached("a-record-is-refused");
                    let is_forgotten =
                        matches!(refusal, weir_kafka::Error::Refused { code: ErrorCode::UnknownProducerId, .. });
                    assert!(!is_forgotten, "a producer loses records for having been idle");
                    let sent = &mut self.sent[number];
                    assert_eq!(sent.position, None, "record {number} is in the log, but was refused: {refusal}");
                    sent.is_refused = true;
                }
            }
        }
    }

    fn note_consumed(&mut self, position: Position, record: weir_kafka::Record<'_>) {
        let number = record.key.and_then(|key| Some(usize::from_le_bytes(key.try_into().ok()?)));
        let number =
            number.filter(|number| *number < self.sent.len()).expect("the log holds a record that nobody sent");
        let Sent { message, producer, .. } = &self.sent[number];
        let is_intact = message.value.as_deref() == record.value && message.timestamp == record.timestamp;
        assert!(is_intact, "record {number} has changed in the log");
        let earlier = self.last_seen.insert((*producer, position.topic, position.partition), number);
        assert!(earlier < Some(number), "record {number} follows record {earlier:?} at {position:?}");
        let next = self.consumed.entry((position.topic, position.partition)).or_default();
        assert_eq!(position.offset, *next, "the consumer skipped to {position:?}");
        *next += 1;
        self.place(number, position);
        self.log.insert(position, number);
    }

    fn place(&mut self, number: usize, position: Position) {
        let sent = &mut self.sent[number];
        assert!(!sent.is_refused, "record {number} was refused, but is at {position:?}");
        assert_eq!((sent.message.topic, sent.message.partition), (position.topic, position.partition));
        assert_eq!(*sent.position.get_or_insert(position), position, "record {number} is in two places");
        self.log.entry(position).or_insert(number);
    }
}

/// Has `client` name one of the first zones, which the cluster may lack, or else none.
pub(crate) fn in_drawn_zone(simulation: &Simulation, client: Client) -> Client {
    match simulation.number(0..=7) {
        zone @ 0..5 => client.named(format!("weir_zone=z{zone}"), |_, _| {}),
        _ => client,
    }
}

fn position(partition: &TopicPartition, offset: i64) -> Position {
    Position { topic: partition.topic.parse().expect("a billing topic"), partition: partition.partition, offset }
}

struct Clients {
    simulation: Simulation,
    client: Client,
    fixed_request_timeout: Option<Duration>,
    partitions: Cell<i32>,
    workload: RefCell<Workload>,
    output: Rc<Output>,
    history: Rc<RefCell<History>>,
    is_sending: Rc<Cell<bool>>,
    quickening: Rc<Notify>,
    growth: Rc<Notify>,
    steady: Rc<Steady>,
}

impl Clients {
    async fn run(&self) {
        for topic in Topic::ALL {
            let partitions = self.client.create_topic(topic.name(), self.partitions.get()).await;
            assert_eq!(partitions.expect("cannot create a topic"), self.partitions.get());
        }
        self.hold(&self.all_partitions()).await;
        let count = self.simulation.pick(&[1, 1, 2, 3]);
        let producers = futures::future::join_all((0..count).map(|number| self.produce(number)));
        futures::join!(
            producers,
            self.consume(),
            self.keep_holding(),
            self.produce_briskly(),
            self.produce_steadily(),
            self.grow()
        );
    }

    fn all_partitions(&self) -> Vec<(TopicPartition, i64)> {
        let history = self.history.borrow();
        let offset = |topic, number| history.consumed.get(&(topic, number)).copied().unwrap_or(0);
        let of_topic = |topic: Topic| {
            (0..self.partitions.get())
                .map(move |number| (TopicPartition::new(topic.name(), number), offset(topic, number)))
        };
        Topic::ALL.into_iter().flat_map(of_topic).collect()
    }

    async fn produce(&self, producer_number: usize) {
        use Compression::{Gzip, Lz4, Snappy, Zstd};
        let simulation = &self.simulation;
        let settings = ProducerSettings {
            linger: Duration::from_millis(simulation.pick(&[0, 50, 300])),
            batch_bytes: simulation.pick(&[CRAMPED_BATCH_BYTES, 2000, 256 << 10]),
            compression: simulation.pick(&[Compression::None, Compression::None, Lz4, Lz4, Lz4, Gzip, Snappy, Zstd]),
            ..ProducerSettings::default()
        };
        if settings.batch_bytes == CRAMPED_BATCH_BYTES {
            self.history.borrow_mut().cramped.insert(producer_number);
        }
        let producer = self.producer(settings).await;
        let (longest_gap, largest_burst) = (simulation.pick(&[400, 1500, 4000]), simulation.pick(&[2, 8, 30]));
        while self.is_sending.get() {
            let burst = self.workload.borrow().burst(largest_burst);
            for _ in (0..burst).take_while(|_| !self.history.borrow().is_resting) {
                let message = self.workload.borrow_mut().next();
                self.send(&producer, producer_number, message).await;
            }
            simulation.sleep(Duration::from_millis(simulation.number(1..=longest_gap))).await;
        }
        // The history has heard of each failure.
        let _ = producer.flush().await;
    }

    async fn produce_briskly(&self) {
        self.quickening.notified().await;
        let producer = self.producer(ProducerSettings::default()).await;
        for round in (0..).take_while(|_| self.is_sending.get()) {
            let messages = self.workload.borrow().brisk_round(round);
            for message in messages {
                self.send(&producer, BRISK_PRODUCER, message).await;
            }
            let period = self.history.borrow().brisk_period;
            self.simulation.sleep(period).await;
        }
        let _ = producer.flush().await;
    }

    async fn produce_steadily(&self) {
        if !self.steady.is_on.get() {
            return;
        }
        let producer = self.producer(ProducerSettings { compression: Compression::None, ..Default::default() }).await;
        let mut numbers = 0..;
        while self.is_sending.get() {
            let periods = 1 + self.steady.backlog.take().div_duration_f64(STEADY_PERIOD) as usize;
            for number in numbers.by_ref().take(periods * STEADY_RECORDS_A_PERIOD) {
                let message = self.workload.borrow().steady(number);
                self.send(&producer, STEADY_PRODUCER, message).await;
            }
            self.simulation.sleep(STEADY_PERIOD).await;
        }
        let _ = producer.flush().await;
    }

    async fn grow(&self) {
        loop {
            self.growth.notified().await;
            let added = self.partitions.get();
            for topic in Topic::ALL {
                self.client.grow_topic(topic.name(), added + 1).await.expect("cannot add a partition");
            }
            self.hold(&Topic::ALL.map(|topic| (TopicPartition::new(topic.name(), added), 0))).await;
            self.partitions.set(added + 1);
            let producer = self.producer(ProducerSettings::default()).await;
            for _ in (0..self.simulation.number(1..=5)).take_while(|_| self.is_sending.get()) {
                let message = Message { partition: added, ..self.workload.borrow_mut().next() };
                self.send(&producer, GROWTH_PRODUCER, message).await;
            }
            let _ = producer.flush().await;
        }
    }

    async fn producer(&self, mut settings: ProducerSettings) -> Producer {
        if let Some(timeout) = self.fixed_request_timeout {
            (settings.request_timeout, settings.most_timeouts) = (timeout, 1);
        }
        let client = in_drawn_zone(&self.simulation, self.client.clone());
        let (history, topics) = (self.history.clone(), Topic::ALL.map(Topic::name));
        let on_receipt = move |receipt: Receipt<'_>| history.borrow_mut().note_receipt(receipt);
        Producer::new(&client, settings, &topics, on_receipt).await.expect("cannot start a producer")
    }

    async fn send(&self, producer: &Producer, producer_number: usize, message: Message) {
        let number = self.history.borrow().sent.len();
        let sent = Sent {
            at: self.simulation.elapsed(),
            message: message.clone(),
            producer: producer_number,
            position: None,
            is_refused: false,
        };
        self.history.borrow_mut().sent.push(sent);
        self.history.borrow_mut().unanswered += 1;
        let topic = producer.topic(message.topic.name()).expect("the producer has all topics");
        let (key, value) = (number.to_le_bytes(), message.value.as_deref());
        producer.send_to(topic, message.partition, message.timestamp, Some(&key), value, number as u64).await;
    }

    /// Reads the whole log, now and then staying away so that it must read what the brokers no longer cache.
    async fn consume(&self) {
        let simulation = &self.simulation;
        let bytes = simulation.pick(&[1, 1000, 1 << 20]);
        // In small steps it would never keep up with a steady load.
        let bytes = if self.steady.is_on.get() { 1 << 20 } else { bytes };
        let settings = ConsumerSettings {
            max_wait: Duration::from_secs(4),
            max_bytes: bytes * 4,
            max_partition_bytes: bytes,
            ..ConsumerSettings::default()
        };
        loop {
            let stay = simulation.duration(Duration::from_secs(3)..Duration::from_secs(30));
            let _ = simulation.host().timeout(stay, self.read_on(settings.clone())).await;
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_secs(8))).await;
        }
    }

    async fn read_on(&self, settings: ConsumerSettings) {
        let (assignment, mut reader) = (self.all_partitions(), BatchReader::default());
        let mut consumer = Consumer::new(&self.client, settings, assignment.clone());
        loop {
            let fetched = consumer.next().await.expect("cannot read the log");
            for batch in &fetched.batches {
                for record in reader.records(batch, fetched.from_offset).expect("the log served a broken batch") {
                    let record = record.expect("the log served a broken record");
                    let position = position(&assignment[fetched.index].0, record.offset);
                    self.history.borrow_mut().note_consumed(position, record);
                }
            }
        }
    }

    async fn keep_holding(&self) {
        loop {
            self.simulation.sleep(Duration::from_secs(5)).await;
            // Until the job has begun it holds nothing back, and retention may rightly take what it has not read.
            if self.output.newest() > Epoch(0) {
                self.hold(&self.all_partitions()).await;
            }
        }
    }

    async fn hold(&self, offsets: &[(TopicPartition, i64)]) {
        self.client.commit_offsets(GROUP, offsets).await.expect("cannot commit offsets");
    }
}
