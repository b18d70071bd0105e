use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Fate, PartitionId, Sharers, StagedBatch, UserId};
use crate::catalog::{Catalog, Command, Context};

const REMEMBERED_BATCHES: usize = 5;
const SEQUENCE_MODULUS: u32 = 1 << 31;
const MANY_STREAMS: usize = 250_000;
const SURE_STREAMS: usize = 10_000;
const SLOW_START_MS: u64 = 350;
const SAVED_STARTS: u64 = 10_000;
const SWEEPS: u64 = 144;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Producers {
    pub users: BTreeMap<UserId, UserStreams>,
    pub series: BTreeMap<ProducerId, Series>,
    pub last_sweep_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Series {
    pub next_id: ProducerId,
    pub forgotten_below: ProducerId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UserStreams {
    pub streams: BTreeMap<(ProducerId, PartitionId), Stream>,
    pub spent_until_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerId(pub i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub user: UserId,
    pub sharers: Sharers,
    pub producer: ProducerId,
    pub epoch: i16,
    pub first: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stream {
    pub last_used_ms: u64,
    pub has_lost_others: bool,
    pub epoch: i16,
    pub next: u32,
    pub recent: VecDeque<Remembered>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Remembered {
    pub first: u32,
    pub records: u32,
    pub offset: i64,
}

impl Producers {
    pub fn admit(&mut self, batch: &StagedBatch, sequence: Sequence, offset: i64, clock_ms: u64) -> Result<(), Fate> {
        // One of another history is treated like one that was forgotten, once it has been told so and begun a new epoch.
        let forgotten_below = series_of(&mut self.series, sequence.producer).map(|series| series.forgotten_below);
        if forgotten_below.is_none() && sequence.epoch == 0 {
            return Err(Fate::UnknownProducer);
        }
        let may_be_forgotten = forgotten_below.is_none_or(|below| sequence.producer < below);
        let (user, key) = (self.users.entry(sequence.user).or_default(), (sequence.producer, batch.partition));
        if let Some(stream) = user.streams.get_mut(&key) {
            return stream.admit(sequence, batch.records, offset, clock_ms);
        }
        let sibling = user.streams_of(sequence.producer).next();
        let has_lost_others = sibling.map_or(may_be_forgotten, |it| it.has_lost_others);
        // A producer that was forgotten carries on under its old id, counting from 0 in a new epoch. Any other must
        // not be told to: its first batch is only late.
        if (sequence.first > 0) && has_lost_others {
            return Err(Fate::UnknownProducer);
        }
        let mut stream = Stream { has_lost_others, ..Stream::default() };
        stream.admit(sequence, batch.records, offset, clock_ms)?;
        user.take_room(sequence.sharers.share(MANY_STREAMS, SURE_STREAMS), clock_ms)?;
        user.streams.insert(key, stream);
        Ok(())
    }

    pub fn recognise(&self, batch: &StagedBatch) -> Option<Fate> {
        let sequence = batch.sequence?;
        let stream = self.users.get(&sequence.user)?.streams.get(&(sequence.producer, batch.partition))?;
        stream.recognise(sequence, batch.records)
    }

    pub fn expire(&mut self, clock_ms: u64, idle_ms: u64) {
        if clock_ms - self.last_sweep_ms < idle_ms / SWEEPS {
            return;
        }
        self.last_sweep_ms = clock_ms;
        for UserStreams { streams, .. } in self.users.values_mut() {
            let recent = streams.iter().filter(|(_, stream)| clock_ms - stream.last_used_ms < idle_ms);
            let active = BTreeSet::from_iter(recent.map(|(&(producer, _), _)| producer));
            for ((producer, _), _) in streams.extract_if(.., |(producer, _), _| !active.contains(producer)) {
                if let Some(series) = series_of(&mut self.series, producer) {
                    series.forgotten_below = series.forgotten_below.max(ProducerId(producer.0 + 1));
                }
            }
        }
        self.users.retain(|_, user| !user.streams.is_empty());
    }
}

fn series_of(series: &mut BTreeMap<ProducerId, Series>, id: ProducerId) -> Option<&mut Series> {
    series.range_mut(..=id).next_back().map(|(_, series)| series).filter(|series| id < series.next_id)
}

impl UserStreams {
    fn streams_of(&self, producer: ProducerId) -> impl Iterator<Item = &Stream> {
        self.streams.range((producer, PartitionId(0))..=(producer, PartitionId(u32::MAX))).map(|(_, stream)| stream)
    }

    fn take_room(&mut self, share: usize, clock_ms: u64) -> Result<(), Fate> {
        if self.streams.len() >= share {
            let from_ms = self.spent_until_ms.max(clock_ms.saturating_sub(SAVED_STARTS * SLOW_START_MS));
            if from_ms + SLOW_START_MS > clock_ms || self.streams.len() >= 2 * share {
                return Err(Fate::TooManyProducers);
            }
            self.spent_until_ms = from_ms + SLOW_START_MS;
        }
        Ok(())
    }
}

impl Stream {
    fn admit(&mut self, sequence: Sequence, records: u32, offset: i64, clock_ms: u64) -> Result<(), Fate> {
        self.last_used_ms = clock_ms;
        if let Err(fate) = self.check(sequence, records) {
            return Err(fate);
        }
        self.advance(sequence, records, offset);
        Ok(())
    }

    fn check(&self, sequence: Sequence, records: u32) -> Result<(), Fate> {
        let expected = if sequence.epoch > self.epoch { 0 } else { self.next };
        if sequence.epoch < self.epoch {
            Err(Fate::StaleEpoch)
        } else if sequence.first == expected {
            Ok(())
        } else if let Some(fate) = self.recognise(sequence, records) {
            Err(fate)
        } else {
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewProducer;

impl Command for NewProducer {
    type Reply = ProducerId;

    fn apply(self, Catalog { log, history, .. }: &mut Catalog, _: &Context) -> ProducerId {
        // Two bits less leave it positive, with room to count.
        let first = ProducerId((history.timelines.latest().timeline.reverse_bits() >> 2) as i64);
        let Series { next_id, .. } =
            log.producers.series.entry(first).or_insert(Series { next_id: first, forgotten_below: first });
        std::mem::replace(next_id, ProducerId(next_id.0 + 1))
    }
}
