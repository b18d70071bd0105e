//! A cluster with one topic, and short ways to talk to its brokers without any retries.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    FetchRequest, FindCoordinatorRequest, InitProducerIdRequest, ProduceRequest, TopicName,
};
use weir_kafka::{
    BatchBuilder, BatchReader, Client, Compression, Connection, Consumer, ConsumerSettings, Error, ErrorCode, Position,
    Sequence, TopicPartition,
};
use weir_log::{LogLimits, LogPolicy, Settings, SimulatedBrokers};
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{Machine, Simulation};
use weir_store::SimulatedCluster;

pub const TOPIC: &str = "readings";

pub struct World {
    pub simulation: Simulation,
    pub cluster: SimulatedCluster,
    pub brokers: SimulatedBrokers,
    pub client: Client,
    pub partitions: Vec<TopicPartition>,
}

impl World {
    pub async fn start(simulation: &Simulation, partitions: i32, adjust: impl Fn(&mut Settings)) -> World {
        World::start_with(simulation, partitions, LogPolicy::default(), LogLimits::default(), adjust).await
    }

    pub async fn start_with(
        simulation: &Simulation,
        partitions: i32,
        log: LogPolicy,
        log_limits: LogLimits,
        adjust: impl Fn(&mut Settings),
    ) -> World {
        let settings = weir_catalog::settings::Settings { log, log_limits, ..Default::default() };
        World::start_on(simulation, 5, partitions, settings, adjust).await
    }

    pub async fn start_on(
        simulation: &Simulation,
        machines: usize,
        partitions: i32,
        settings: weir_catalog::settings::Settings,
        adjust: impl Fn(&mut Settings),
    ) -> World {
        let cluster = SimulatedCluster::start(simulation, machines).await;
        cluster.found(settings).await;
        World::add_brokers(simulation, cluster, partitions, adjust).await
    }

    /// A cluster that was never founded is at version 1, as is one whose version has yet to be raised.
    pub async fn start_at_first_version(simulation: &Simulation) -> World {
        World::add_brokers(simulation, SimulatedCluster::start(simulation, 5).await, 1, |_| {}).await
    }

    /// One that Weir 0.3.0 has founded.
    pub async fn start_at_second_version(simulation: &Simulation) -> World {
        simulation.install(Versions { newest: ClusterVersion::SECOND, ..Versions::SOURCE });
        World::start(simulation, 1, |_| {}).await
    }

    async fn add_brokers(
        simulation: &Simulation,
        cluster: SimulatedCluster,
        partitions: i32,
        adjust: impl Fn(&mut Settings),
    ) -> World {
        let brokers = SimulatedBrokers::start(simulation, &cluster.voters, &cluster.machines, adjust);
        let client = Client::new(&simulation.host(), brokers.addresses()).signing_for(cluster.meta.realm());
        client.create_topic(TOPIC, partitions).await.unwrap();
        simulation.sleep(seconds(1)).await;
        let partitions = (0..partitions).map(|number| TopicPartition::new(TOPIC, number)).collect();
        World { simulation: simulation.clone(), cluster, brokers, client, partitions }
    }

    /// The machine of the broker that leads partition 0.
    pub async fn leader(&self) -> Machine {
        let metadata = self.client.metadata(&[TOPIC]).await.unwrap();
        self.simulation.machine(&metadata.leader(&self.partitions[0]).unwrap().host)
    }

    pub fn set_stores_paused(&self, are_paused: bool) {
        for store in self.cluster.machines.iter().map(|machine| machine.process("store")) {
            if are_paused { store.pause() } else { store.resume() }
        }
    }

    /// Changes the first such bytes in every file of every store.
    pub fn replace_on_disks(&self, from: &[u8], to: &[u8]) {
        for disk in self.cluster.machines.iter().map(|machine| machine.process("store").disk()) {
            for (name, _) in disk.files() {
                if let Some(place) = disk.contents(&name).unwrap().windows(from.len()).position(|it| it == from) {
                    disk.damage(&name, |bytes| bytes[place..][..to.len()].copy_from_slice(to));
                }
            }
        }
    }

    pub async fn connect_to(&self, machine: &Machine) -> Connection {
        Connection::open(&self.simulation.host(), &machine.address(SimulatedBrokers::PORT)).await.unwrap()
    }

    pub async fn connect(&self) -> Connection {
        self.connect_to(&self.leader().await).await
    }

    /// A connection that has had an answer, as an ordinary client's has before it asks for any change.
    pub async fn greet(&self, machine: &Machine) -> Result<Connection, Error> {
        let mut connection = self.connect_to(machine).await;
        connection.call(&FindCoordinatorRequest::default()).await?;
        Ok(connection)
    }

    /// A connection that the coordinator of `group` has taken up.
    pub async fn connect_to_coordinator(&self, group: &'static str) -> Connection {
        let request = FindCoordinatorRequest::default().with_key(group.into());
        let found = self.connect().await.call(&request).await.unwrap();
        let mut connection = self.connect_to(&self.simulation.machine(&found.host)).await;
        connection.call(&request).await.unwrap();
        connection
    }

    /// A client hears of a gap once it has insisted on the batch behind it for a while.
    pub async fn expect_gap(&self, connection: &mut Connection, request: ProduceRequest) {
        for _ in 0..5 {
            assert_eq!(write(connection, request.clone()).await, Err(ErrorCode::NotEnoughReplicas));
        }
        self.simulation.sleep(seconds(5)).await;
        assert_eq!(write(connection, request).await, Err(ErrorCode::OutOfOrderSequenceNumber));
    }

    pub async fn new_producer(&self) -> Sequence {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let response = self.connect().await.call(&request).await.unwrap();
        assert_eq!(response.error_code, 0);
        Sequence { producer: response.producer_id.0, epoch: 0, first: 0 }
    }

    /// The offset at `position` in partition 0.
    pub async fn offset(&self, position: Position) -> i64 {
        self.client.list_offsets(&self.partitions[..1], position).await.unwrap()[0]
    }

    /// The values of partition `number` from `offset` to its end. Checks that their offsets have no gaps.
    pub async fn read(&self, number: usize, offset: i64, settings: ConsumerSettings) -> Result<Vec<String>, Error> {
        self.read_from(number, offset, offset, settings).await
    }

    /// The same, where the first record must be at `first`, as in a recreated topic that begins above `offset`.
    async fn read_from(
        &self,
        number: usize,
        offset: i64,
        first: i64,
        settings: ConsumerSettings,
    ) -> Result<Vec<String>, Error> {
        let end = self.client.list_offsets(&self.partitions[number..=number], Position::Latest).await?[0];
        let mut consumer = Consumer::new(&self.client, settings, vec![(self.partitions[number].clone(), offset)]);
        let (mut reader, mut values) = (BatchReader::default(), Vec::new());
        loop {
            let fetched = consumer.next().await?;
            for batch in &fetched.batches {
                for record in reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap) {
                    assert_eq!(record.offset, first + values.len() as i64);
                    values.push(String::from_utf8(record.value.unwrap().to_vec()).unwrap());
                }
            }
            if fetched.next_offset >= end {
                return Ok(values);
            }
        }
    }

    pub async fn values(&self) -> Vec<String> {
        self.values_from(0).await
    }

    /// What a reader of partition 0 gets from offset 0 on. The first record must be at `origin`.
    pub async fn values_from(&self, origin: i64) -> Vec<String> {
        self.read_from(0, 0, origin, ConsumerSettings::default()).await.unwrap()
    }
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn topic_name(name: &'static str) -> TopicName {
    TopicName(name.into())
}

/// A batch of one record.
pub fn batch(value: &str, timestamp: i64, sequence: Option<Sequence>) -> Bytes {
    let mut builder = BatchBuilder::default();
    builder.push(timestamp, None, Some(value.as_bytes()));
    builder.finish(Compression::Lz4, sequence).bytes().clone()
}

/// With a checksum that matches again.
pub fn resealed(bytes: Bytes) -> Bytes {
    [&bytes[..17], &crc_fast::crc32_iscsi(&bytes[21..]).to_be_bytes(), &bytes[21..]].concat().into()
}

/// A request to write `records` to partition 0.
pub fn produce(records: Bytes) -> ProduceRequest {
    let data = PartitionProduceData::default().with_records(Some(records));
    let topic = TopicProduceData::default().with_name(topic_name(TOPIC)).with_partition_data(vec![data]);
    ProduceRequest::default().with_acks(-1).with_timeout_ms(2_000).with_topic_data(vec![topic])
}

/// A request to read partition 0 from `offset`, without waiting.
pub fn fetch(offset: i64) -> FetchRequest {
    let partition = FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(1 << 20);
    FetchRequest::default()
        .with_topics(vec![FetchTopic::default().with_topic(topic_name(TOPIC)).with_partitions(vec![partition])])
}

/// The answer to the oldest [`produce`] in flight.
pub async fn fate(connection: &mut Connection) -> Result<i64, ErrorCode> {
    let response = connection.receive::<ProduceRequest>().await.unwrap();
    let answer = &response.responses[0].partition_responses[0];
    ErrorCode::try_from_code(answer.error_code).map_or(Ok(answer.base_offset), Err)
}

pub async fn write(connection: &mut Connection, request: ProduceRequest) -> Result<i64, ErrorCode> {
    connection.send(&request).await.unwrap();
    fate(connection).await
}
