//! Topics of the log as a sink, in the simulator.

use std::collections::BTreeMap;
use std::{rc::Rc, time::Duration};

use anyhow::Result;
use async_trait::async_trait;
use weir::topics::{Message, Topics};
use weir::{Current, Destination, Environment, Interrupt, Operator, Output, Pipeline, Settings, Sink, State};
use weir_catalog::{log::PendingOutput, references::Miscounted};
use weir_kafka::{BatchReader, Client, Consumer, Position, Producer, TopicPartition};
use weir_log::{LogPolicy, SimulatedBrokers};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_store::SimulatedCluster;
use weir_testing::TestCluster;
use weir_testing::conformance::sink::{Store, check};

/// The keys and values of `topic` as of one moment, partition by partition.
pub async fn read(client: &Client, topic: &str) -> Vec<(String, i64)> {
    let count = client.partition_count(topic).await.unwrap();
    let partitions = Vec::from_iter((0..count).map(|number| TopicPartition::new(topic, number)));
    let (mut reader, mut records) = (BatchReader::default(), Vec::new());
    for (partition, end) in partitions.iter().zip(client.list_offsets(&partitions, Position::Latest).await.unwrap()) {
        let (mut consumer, mut next) = (Consumer::new(client, Default::default(), vec![(partition.clone(), 0)]), 0);
        while next < end {
            for batch in &consumer.next().await.unwrap().batches {
                for record in reader.records(batch, next).unwrap().map(Result::unwrap).filter(|it| it.offset < end) {
                    assert_eq!(record.offset, std::mem::replace(&mut next, record.offset + 1));
                    let [key, value] = [record.key, record.value].map(|it| str::from_utf8(it.unwrap()).unwrap());
                    records.push((key.to_owned(), value.parse().unwrap()));
                }
            }
        }
    }
    records
}

struct Log {
    simulation: Simulation,
    cluster: SimulatedCluster,
    client: Client,
}

impl Log {
    async fn start(simulation: Simulation) -> Log {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let log = LogPolicy { page_entries: 4, ..LogPolicy::default() };
        cluster.found(weir_catalog::settings::Settings { log, ..Default::default() }).await;
        let brokers = SimulatedBrokers::start(&simulation, &cluster.voters, &cluster.machines, |_| {});
        Log { client: Client::new(&simulation.host(), brokers.addresses()), simulation, cluster }
    }
}

#[async_trait(?Send)]
impl Store for Log {
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>) {
        let (host, settings) = (self.simulation.host(), Settings { partitions: 3, ..Settings::default() });
        let topics = Topics::detached(&Environment::new(&host, self.cluster.meta.clone(), Vec::new(), settings));
        (topics.sink(), Box::new(topics.topic("numbers", |number: &i64| Message::json(number, number))))
    }

    async fn read(&self) -> Result<Vec<i64>> {
        Ok(read(&self.client, "numbers").await.into_iter().map(|(_, number)| number).collect())
    }

    async fn pending(&self) -> Result<usize> {
        assert!(self.cluster.query(Miscounted).await.is_empty());
        Ok(self.cluster.query(PendingOutput).await)
    }

    async fn crash(&self) {
        self.cluster.machines.iter().for_each(|machine| machine.cut_power());
        self.cluster.machines.iter().for_each(|machine| machine.start());
        self.cluster.whole().await;
    }
}

async fn conform(simulation: Simulation) {
    check(&simulation.host(), &Log::start(simulation.clone()).await).await.unwrap();
    assert!(simulation.times_reached("log-stores-pages-of-output") > 0);
}

#[test]
fn topics_conform() {
    check_seeds(0..2, conform);
    PlantedBug::new("output-commits-part-of-epoch", "hid the loss").assert_caught(0..1, conform);
}

#[test]
fn a_topic_is_either_the_producers_or_the_jobs() {
    check_seeds(0..2, async |simulation| {
        let (is_jobs_first, log) = (simulation.seed() == 0, Log::start(simulation).await);
        log.client.create_topic("numbers", 1).await.unwrap();
        let fence = async || log.connect().await.0.fence(weir::Generation(1)).await.map_err(|it| it.to_string());
        let produce = async || {
            let producer = Producer::new(&log.client, Default::default(), &["numbers"], |_| {}).await.unwrap();
            producer.send(producer.topic("numbers").unwrap(), 0, Some(b"1"), Some(b"1"), 0).await;
            producer.flush().await.map_err(|it| it.to_string())
        };
        if is_jobs_first {
            assert_eq!(fence().await, Ok(()));
            assert!(produce().await.unwrap_err().contains("InvalidRecord"));
        } else {
            assert_eq!(produce().await, Ok(()));
            assert!(fence().await.unwrap_err().contains("producers have written"));
        }
        assert_eq!(log.read().await.unwrap().len(), usize::from(!is_jobs_first));
    });
}

#[test]
fn records_that_left_memory_early_stay_unseen_and_keep_their_order() {
    check_seeds(0..4, async |simulation| {
        let log = Log::start(simulation.clone()).await;
        log.client.create_topic("numbers", 1).await.unwrap();
        let ((sink, mut topic), generation, epoch) = (log.connect().await, weir::Generation(1), weir::Epoch(1));
        sink.fence(generation).await.unwrap();
        let numbers = Vec::from_iter(0..50_000);
        for part in numbers[..45_000].chunks(15_000) {
            topic.write(part).unwrap();
            sink.make_room().unwrap().await;
            assert_eq!(sink.buffered_bytes(), 0);
            let machine = simulation.pick(&log.cluster.machines);
            machine.cut_power();
            machine.start();
            simulation.sleep(Duration::from_secs(40)).await;
        }
        topic.write(&numbers[45_000..]).unwrap();
        let transaction = weir::Transaction { generation, epoch, writer: 0 };
        sink.pre_commit(transaction).await.unwrap();
        assert_eq!(log.read().await.unwrap().len(), 0);
        sink.commit(weir::Commit { epoch, transactions: &[transaction], offsets: &Default::default() }).await.unwrap();
        assert!(log.read().await.unwrap() == numbers);
    });
}

struct Count(State<String, i64>);

impl Operator for Count {
    type Key = String;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<String>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(key);
        *count += 1;
        output.emit(key, *count);
        Ok(())
    }
}

fn counting(pipeline: &Pipeline) {
    weir::log::read(pipeline, "events", |record| String::from_utf8_lossy(record.key.unwrap()).into_owned())
        .key_by(|key| (key, ()))
        .process("count", |setup| Count(setup.state("counts")))
        .into_stream()
        .write_to(Topics::new(pipeline).topic("counts", |(key, count)| Message::json(key, count)));
}

#[test]
fn a_consumer_sees_each_change_once_and_in_order_through_crashes() {
    check_seeds(0..8, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), counting).await;
        for _ in 0..10 {
            cluster.send_all("events", (0..200).map(|number| ((number % 40).to_string(), ""))).await;
            match simulation.number(0..=2) {
                0 => cluster.crash_a_machine(),
                1 => simulation.crash_at("coordinator-before-decision"),
                _ => simulation.crash_at("coordinator-after-decision"),
            }
            simulation.sleep(Duration::from_millis(simulation.number(5_000..=12_000))).await;
        }
        simulation.sleep(Duration::from_secs(90)).await;
        let mut counts = BTreeMap::<_, Vec<_>>::new();
        read(cluster.log(), "counts")
            .await
            .into_iter()
            .for_each(|(key, count)| counts.entry(key).or_default().push(count));
        assert_eq!(Vec::from_iter(counts.into_values()), vec![Vec::from_iter(1..=50); 40]);
    });
}
