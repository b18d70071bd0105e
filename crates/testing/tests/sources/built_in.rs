//! Weir's own log, in the simulator.

use std::{future::poll_fn, time::Duration};

use async_trait::async_trait;
use weir::ledger::Ledger;
use weir::log::Topic;
use weir::{Partitions, Pipeline, Reader, Source};
use weir_kafka::{Compression, Producer, ProducerSettings};
use weir_testing::TestCluster;
use weir_testing::conformance::source::{Input, check};

use crate::number::Number;
use crate::sources::{Decode, decode};

const OUTAGE: Duration = Duration::from_secs(10);

#[test]
fn the_log_conforms() {
    weir_testing::run(copying, async |cluster| {
        let faults = check(&cluster.simulation().host(), &Log(cluster, "suite")).await.unwrap();
        println!("{faults} faults");
    });
}

#[test]
fn a_running_job_reads_new_partitions_whole_whoever_crashes() {
    weir_testing::run(copying, async |cluster| {
        let (log, mut sent) = (Log(cluster, "numbers"), Vec::new());
        cluster.commit().await;
        for round in 0..12 {
            let partition = log.add_partition().await.unwrap();
            let numbers = [100 * round, 100 * round + 1];
            log.append(partition, &numbers).await;
            sent.extend(numbers.map(|number| number.to_string()));
            // The first rounds are calm. In the others, a crash falls ever later in the time that noticing takes.
            if round >= 2 {
                cluster.simulation().sleep(Duration::from_millis(500 * (round - 2))).await;
                cluster.crash_a_machine();
            }
            cluster.simulation().sleep(2 * OUTAGE).await;
            sent.sort();
            assert_eq!(cluster.rows("numbers").await, sent);
        }
    });
}

#[test]
fn a_batch_that_expands_far_is_read_in_short_steps_and_can_be_resumed_after_any() {
    weir_testing::run(copying, async |cluster| {
        let topic =
            Topic::built_in(cluster.log().clone(), "dense", 1, |record| (record.offset, record.value.unwrap().len()));
        let mut offsets = topic.start().await.unwrap();
        let settings = ProducerSettings {
            compression: Compression::Zstd,
            batch_bytes: 32 << 20,
            linger: OUTAGE,
            ..Default::default()
        };
        let producer = Producer::new(cluster.log(), settings, &["dense"], |_| {}).await.unwrap();
        let sizes = [vec![1 << 20; 10], vec![0; 30_000]].concat();
        for &size in &sizes {
            producer.send(producer.topic("dense").unwrap(), 0, None, Some(&vec![0; size]), 0).await;
        }
        producer.flush().await.unwrap();

        let (mut read, mut reader) = (Vec::<(i64, usize)>::new(), topic.open(offsets.clone()));
        while read.len() < sizes.len() {
            let mut step = Vec::new();
            poll_fn(|task| reader.poll_read(task, &mut step)).await.unwrap();
            let bytes: usize = step.iter().map(|(_, size)| size).sum();
            assert!(step.len() < 5_000 && bytes <= 1 << 20, "one step gave {} records of {bytes} bytes", step.len());
            read.extend(&step);
            offsets = reader.offsets(0);
            assert_eq!(offsets[&0], read.len() as i64);
            if !step.is_empty() && cluster.simulation().chance(0.5) {
                reader = topic.open(offsets.clone());
            }
        }
        assert!(read.into_iter().eq((0..).zip(sizes)));
    });
}

fn copying(pipeline: &Pipeline) {
    weir::log::read(pipeline, "numbers", decode).map(Number).write_to(Ledger::new(pipeline).table());
    pipeline.tolerate("numbers", weir::Hazard::Reordering);
}

struct Log<'a>(&'a TestCluster, &'static str);

#[async_trait(?Send)]
impl Input for Log<'_> {
    type Source = Topic<Decode>;

    fn connect(&self) -> Topic<Decode> {
        Topic::built_in(self.0.log().clone(), self.1, 3, decode)
    }

    async fn append(&self, partition: u32, numbers: &[u64]) {
        let producer = Producer::new(self.0.log(), ProducerSettings::default(), &[self.1], |_| {}).await.unwrap();
        let topic = producer.topic(self.1).unwrap();
        for number in numbers {
            producer.send_to(topic, partition as i32, 0, None, Some(number.to_string().as_bytes()), 0).await;
        }
        producer.flush().await.unwrap();
    }

    async fn crash(&self) {
        self.0.machines().iter().for_each(|_| self.0.crash_a_machine());
        self.0.simulation().sleep(OUTAGE).await;
    }

    async fn add_partition(&self) -> Option<u32> {
        let count = self.0.log().partition_count(self.1).await.unwrap();
        self.0.log().grow_topic(self.1, count + 1).await.unwrap();
        Some(count as u32)
    }
}
