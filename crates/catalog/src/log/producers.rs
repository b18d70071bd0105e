//! What makes a producer's retries harmless.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Fate, PartitionId, StagedBatch};
use crate::{Catalog, Command, Context};

/// Kafka's clients keep at most this many batches in flight for a partition.
const REMEMBERED_BATCHES: usize = 5;
/// Sequence numbers wrap at this.
const SEQUENCE_MODULUS: u32 = 1 << 31;
const HOUR_MS: u64 = 3_600_000;
/// With more streams and producers than this, idle ones are forgotten after an hour rather than a day.
const CROWD: usize = 100_000;
const MOST_PRODUCERS: usize = 2 * CROWD;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Producers {
    known: BTreeMap<ProducerId, Producer>,
    next_id: ProducerId,
    next_sweep_ms: u64,
}

/// Names an idempotent producer. None is given out twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerId(pub i64);

/// A batch's place in its producer's stream to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// Who sent it.
    pub producer: ProducerId,
    /// Raised by the producer when it starts counting again.
    pub epoch: i16,
    /// The number of its first record.
    pub first: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Producer {
    last_used_ms: u64,
    streams: BTreeMap<PartitionId, Stream>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Stream {
    epoch: i16,
    next: u32,
    recent: VecDeque<Remembered>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Remembered {
    first: u32,
    records: u32,
    offset: i64,
}

impl Producers {
    /// Notes that `batch` goes at `offset` if it is the next of its stream, and otherwise says what it is.
    pub fn admit(&mut self, batch: &StagedBatch, sequence: Sequence, offset: i64, clock_ms: u64) -> Result<(), Fate> {
        let producer = match self.known.get_mut(&sequence.producer) {
            Some(producer) => producer,
            // A producer that was forgotten carries on under its old id, counting from 0 in a new epoch.
            None if sequence.first == 0 && sequence.producer < self.next_id => {
                self.known.entry(sequence.producer).or_default()
            }
            None => return Err(Fate::UnknownProducer),
        };
        producer.last_used_ms = clock_ms;
        let stream = producer.streams.entry(batch.partition).or_default();
        if let Err(fate) = stream.check(sequence, batch.records)
            && !planted("log-skips-deduplication")
        {
            return Err(fate);
        }
        stream.advance(sequence, batch.records, offset);
        Ok(())
    }

    pub fn expire(&mut self, clock_ms: u64) {
        if clock_ms >= self.next_sweep_ms {
            self.next_sweep_ms = clock_ms + HOUR_MS / 6;
            let size: usize = self.known.values().map(|producer| 1 + producer.streams.len()).sum();
            let lifetime_ms = if size > CROWD { HOUR_MS } else { 24 * HOUR_MS };
            self.known.retain(|_, producer| clock_ms - producer.last_used_ms < lifetime_ms);
        }
    }
}

impl Stream {
    fn check(&self, sequence: Sequence, records: u32) -> Result<(), Fate> {
        let expected = if sequence.epoch > self.epoch { 0 } else { self.next };
        if sequence.epoch < self.epoch {
            Err(Fate::StaleEpoch)
        } else if sequence.first == expected {
            Ok(())
        } else if let Some(fate) = self.recognise(sequence, records) {
            reached("log-recognises-repeat");
            Err(fate)
        } else if planted("log-allows-sequence-gap") {
            Ok(())
        } else {
            reached("log-refuses-sequence-gap");
            Err(Fate::OutOfOrder)
        }
    }

    fn recognise(&self, sequence: Sequence, records: u32) -> Option<Fate> {
        let oldest = self.recent.front().filter(|_| sequence.epoch == self.epoch)?;
        if let Some(batch) = self.recent.iter().find(|batch| (batch.first, batch.records) == (sequence.first, records))
        {
            return Some(Fate::Repeated(batch.offset));
        }
        // A stream has no gaps, so all before the oldest remembered batch is in the log. Apache Kafka says "out of
        // order" here, to which Java's answer is to send the records again under a new epoch.
        let distance = oldest.first.wrapping_sub(sequence.first) % SEQUENCE_MODULUS;
        let is_behind = (records..SEQUENCE_MODULUS / 2).contains(&distance) && i64::from(distance) <= oldest.offset;
        (is_behind && self.recent.len() == REMEMBERED_BATCHES).then_some(Fate::RepeatedLongAgo)
    }

    fn advance(&mut self, sequence: Sequence, records: u32, offset: i64) {
        if sequence.epoch != self.epoch {
            self.recent.clear();
        } else if self.recent.len() == REMEMBERED_BATCHES {
            self.recent.pop_front();
        }
        self.epoch = sequence.epoch;
        self.next = sequence.first.wrapping_add(records) % SEQUENCE_MODULUS;
        self.recent.push_back(Remembered { first: sequence.first, records, offset });
    }
}

/// Gives out a producer id, unless too many producers were active in the last hour.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewProducer;

impl Command for NewProducer {
    type Reply = Option<ProducerId>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> Option<ProducerId> {
        let Producers { known, next_id, .. } = &mut log.producers;
        (known.len() < MOST_PRODUCERS).then(|| {
            known.insert(*next_id, Producer { last_used_ms: log.clock_ms, streams: BTreeMap::new() });
            std::mem::replace(next_id, ProducerId(next_id.0 + 1))
        })
    }
}
