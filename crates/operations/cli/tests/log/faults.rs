//! Every machine suffers every fault, under load from an idempotent producer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use weir_clients::block_on;
use weir_cluster::LocalCluster;
use weir_kafka::{BatchReader, Client, Consumer, ConsumerSettings, Position, Producer, Receipt, TopicPartition};

use crate::log::start_cluster;

const TOPIC: &str = "numbers";
const PARTITIONS: usize = 20;
/// Every 10 ms, which makes about 10,000 a second.
const RECORDS_PER_ROUND: u64 = 100;
const RESUME_WITHIN: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(120);

#[test]
fn each_machine_is_killed_and_paused_and_then_all_are_killed() {
    let cluster = start_cluster();
    let load = Load::start(&cluster);
    for machine in cluster.machines() {
        load.survives(&format!("killing {machine}"), || cluster.kill(machine).unwrap());
        recover(&cluster);
        load.survives(&format!("pausing {machine}"), || cluster.pause(machine).unwrap());
        cluster.resume(machine).unwrap();
        recover(&cluster);
    }
    load.finish_after_killing_all(&cluster);
}

#[test]
fn each_machine_is_wiped_and_restored_from_an_old_copy_and_then_all_are_killed() {
    let cluster = start_cluster();
    let load = Load::start(&cluster);
    for machine in cluster.machines() {
        let backup = cluster.back_up(machine).unwrap();
        load.wait_for_writes();
        load.survives(&format!("restoring {machine}"), || cluster.restore(&backup).unwrap());
        recover(&cluster);
        load.survives(&format!("wiping {machine}"), || cluster.wipe(machine).unwrap());
        recover(&cluster);
    }
    load.finish_after_killing_all(&cluster);
}

fn recover(cluster: &LocalCluster) {
    cluster.up().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
}

/// Sends the numbers from 0, each to the partition of its remainder. So the place of every record is known.
struct Load {
    progress: Arc<Progress>,
    sender: JoinHandle<u64>,
}

#[derive(Default)]
struct Progress {
    sent: Mutex<u64>,
    /// How many records each partition has acknowledged.
    acknowledged: Mutex<[u64; PARTITIONS]>,
    is_over: AtomicBool,
}

impl Load {
    fn start(cluster: &LocalCluster) -> Load {
        let (progress, brokers) = (Arc::new(Progress::default()), cluster.kafka());
        let shared = progress.clone();
        let sender = thread::spawn(|| block_on(async |host| send(&host, Client::new(&host, brokers), shared).await));
        let load = Load { progress, sender };
        load.wait_for_writes();
        load
    }

    /// Waits until every partition has acknowledged a record that was sent after this call.
    fn wait_for_writes(&self) {
        let (started, sent) = (Instant::now(), *self.progress.sent.lock().unwrap());
        while self.progress.acknowledged.lock().unwrap().iter().any(|&count| count <= sent / PARTITIONS as u64 + 1) {
            assert!(started.elapsed() < PATIENCE && !self.sender.is_finished(), "writes have stopped");
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn survives(&self, name: &str, fault: impl FnOnce()) {
        let started = Instant::now();
        fault();
        self.wait_for_writes();
        println!("writes resumed {:.2?} after {name}", started.elapsed());
        assert!(started.elapsed() < RESUME_WITHIN, "writes resumed too late after {name}");
    }

    fn finish_after_killing_all(self, cluster: &LocalCluster) {
        cluster.down().unwrap();
        recover(cluster);
        self.wait_for_writes();
        self.progress.is_over.store(true, Ordering::Relaxed);
        let sent = self.sender.join().unwrap();
        block_on(async |host| host.timeout(PATIENCE, check(Client::new(&host, cluster.kafka()), sent)).await).unwrap();
        println!("all {sent} records are in their places");
    }
}

async fn send(host: &weir_runtime::Host, client: Client, progress: Arc<Progress>) -> u64 {
    client.create_topic(TOPIC, PARTITIONS as i32).await.unwrap();
    let noted = progress.clone();
    let note = move |receipt: Receipt| {
        let count = &mut noted.acknowledged.lock().unwrap()[receipt.partition.partition as usize];
        assert_eq!(receipt.outcome, Ok(*count as i64));
        assert_eq!(receipt.tags[0] / PARTITIONS as u64, *count);
        *count += receipt.tags.len() as u64;
    };
    let producer = Producer::new(&client, Default::default(), &[TOPIC], note).await.unwrap();
    let (topic, mut sent) = (producer.topic(TOPIC).unwrap(), 0);
    while !progress.is_over.load(Ordering::Relaxed) {
        *progress.sent.lock().unwrap() = sent + RECORDS_PER_ROUND;
        for number in sent..sent + RECORDS_PER_ROUND {
            let partition = (number % PARTITIONS as u64) as i32;
            producer.send_to(topic, partition, 0, None, Some(&number.to_be_bytes()), number).await;
        }
        sent += RECORDS_PER_ROUND;
        host.sleep(Duration::from_millis(10)).await;
    }
    host.timeout(PATIENCE, producer.flush()).await.unwrap().unwrap();
    sent
}

async fn check(client: Client, sent: u64) {
    let partitions: Vec<_> = (0..PARTITIONS as i32).map(|number| TopicPartition::new(TOPIC, number)).collect();
    let ends = client.list_offsets(&partitions, Position::Latest).await.unwrap();
    assert_eq!(ends, [sent as i64 / PARTITIONS as i64; PARTITIONS]);

    let assignment = partitions.into_iter().map(|partition| (partition, 0)).collect();
    let mut consumer = Consumer::new(&client, ConsumerSettings::default(), assignment);
    let (mut reader, mut counts) = (BatchReader::default(), vec![0; PARTITIONS]);
    while !consumer.is_caught_up() {
        let fetched = consumer.next().await.unwrap();
        for batch in &fetched.batches {
            for record in reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap) {
                let number = counts[fetched.index] * PARTITIONS as i64 + fetched.index as i64;
                assert_eq!((record.offset, record.value), (counts[fetched.index], Some(&number.to_be_bytes()[..])));
                counts[fetched.index] += 1;
            }
        }
    }
    assert_eq!(counts, ends);
}
