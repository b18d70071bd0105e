//! Sends a town's records for as long as the run lasts, and notes the fate of each.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use weir_clients::load::{Line, Town};
use weir_kafka::{Error, Producer, ProducerSettings, Receipt, partition_for_key};
use weir_oracle::Topic;

use super::{PRODUCERS, Post};
use crate::history::{Digest, Event, Fate, Micros, Partition, Recorder, Sent, digest, partition};

/// The town starts over this often, half an hour later by its own clock. So even a short run closes intervals, and
/// holds and releases readings.
pub(super) const CHAPTER_SECONDS: u64 = 40;
const CHAPTER_STRIDE_SECONDS: u64 = 1800;
/// The log refuses timestamps that are ahead, so the town starts this long ago. It catches up in a run of eight days.
pub(super) const HEAD_START_SECONDS: u64 = 360 * 86_400;
/// Waking for every millisecond's records would cost more than sending them.
const TICK_MS: u64 = 20;

pub(super) async fn produce(post: &Post, town: Town, shard: u64, settled: Arc<AtomicU64>) -> Result<()> {
    let outbox =
        Rc::new(Outbox { recorder: post.recorder.clone(), producer: shard, pending: RefCell::default(), settled });
    let client = post.target.log(&post.host);
    let (topics, settler) = (Topic::ALL.map(Topic::name), outbox.clone());
    // It resends as soon as other clients do.
    let settings = ProducerSettings { most_timeouts: 1, ..ProducerSettings::default() };
    let starting = Producer::new(&client, settings, &topics, move |receipt| settler.settle(receipt));
    let producer = post.host.timeout(post.target.patience, starting).await.context("a producer cannot start")??;

    let sending = async {
        let (began, mut sequence) = (post.host.now(), 0);
        for chapter in 0.. {
            // Two sets of meters take turns, so that each falls silent and comes back.
            let (seed, start) = (town.seed.wrapping_add(chapter % 2), town.start + chapter * CHAPTER_STRIDE_SECONDS);
            for page in (Town { seed, start, ..town }).lines(shard, PRODUCERS) {
                for line in page.lines() {
                    let line = Line::parse(line.as_bytes())?;
                    let due_ms = chapter * CHAPTER_SECONDS * 1000 + line.send_ms.unwrap_or(0) / TICK_MS * TICK_MS;
                    if began + Duration::from_millis(due_ms) > post.host.now() {
                        post.host.sleep_until(began + Duration::from_millis(due_ms)).await;
                    }
                    outbox.send(&producer, &line, sequence).await;
                    sequence += 1;
                }
            }
        }
        Ok(())
    };
    let sent = post.until_dismissed(sending).await;
    // Whatever was refused is in the history, for the judge.
    let flushed = post.host.timeout(post.target.patience, producer.flush()).await;
    outbox.give_up();
    sent.and(flushed.map(drop).context("the log does not acknowledge the last records"))
}

/// The records whose fate is not yet known, by their places in the producer's sequence.
struct Outbox {
    recorder: Recorder,
    producer: u64,
    pending: RefCell<BTreeMap<u64, Pending>>,
    settled: Arc<AtomicU64>,
}

struct Pending {
    partition: Partition,
    sent_at: Micros,
    digest: Digest,
}

impl Outbox {
    async fn send(&self, producer: &Producer, line: &Line<'_>, sequence: u64) {
        let topic = producer.topic(line.topic.name()).expect("the producer has every topic");
        let (key, value) = (line.key.as_deref(), line.value.as_deref());
        let number = partition_for_key(key.unwrap_or_default(), topic.partitions());
        let pending = Pending {
            partition: partition(line.topic.name(), number),
            sent_at: self.recorder.now(),
            digest: digest(line.timestamp_ms, key, value),
        };
        self.pending.borrow_mut().insert(sequence, pending);
        producer.send_to(topic, number, line.timestamp_ms, key, value, sequence).await;
    }

    fn settle(&self, receipt: Receipt<'_>) {
        let fate = match receipt.outcome {
            Ok(offset) => Fate::Acknowledged(offset),
            Err(Error::Unanswered(_)) => Fate::Unknown,
            Err(error) => Fate::Refused(error.to_string()),
        };
        self.note(receipt.tags, fate);
    }

    fn give_up(&self) {
        let left: Vec<_> = self.pending.borrow().keys().copied().collect();
        left.into_iter().for_each(|sequence| self.note(&[sequence], Fate::Unknown));
    }

    fn note(&self, sequences: &[u64], fate: Fate) {
        let take = |sequence| self.pending.borrow_mut().remove(sequence).expect("a record has one fate");
        let batch: Vec<_> = sequences.iter().map(take).collect();
        let oldest = self.pending.borrow().values().next().map(|record| record.sent_at);
        self.settled.store(oldest.unwrap_or_else(|| self.recorder.now()), Ordering::Relaxed);
        self.recorder.add(Event::Sent(Sent {
            producer: self.producer,
            sequence: sequences[0],
            partition: batch[0].partition.clone(),
            sent_at: batch[0].sent_at,
            settled_at: self.recorder.now(),
            fate,
            records: batch.iter().map(|record| record.digest).collect(),
        }));
    }
}
