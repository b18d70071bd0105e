//! What makes a producer's retries harmless.
//!
//! A producer's batches for one partition are a *stream*. Each stream takes room here, and forgetting one could let a
//! retry in twice. So none is ever forgotten to make room: a user who has too many can only begin more slowly.
//!
//! A producer may outlive the history that gave it its id, if the cluster is restored from a backup or founded again.
//! Were the id given out once more, one's batches would pass for repeats of the other's. So each timeline has a *series*
//! of ids of its own, which begins at a random place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Fate, PartitionId, Sharers, StagedBatch, UserId};
use crate::{Catalog, Command, Context};

/// Kafka's clients keep at most this many batches in flight for a partition.
const REMEMBERED_BATCHES: usize = 5;
/// Sequence numbers wrap at this.
const SEQUENCE_MODULUS: u32 = 1 << 31;
/// With this many streams, a user gets another only every [`SLOW_START_MS`].
const MANY_STREAMS: usize = 250_000;
/// The same among very many [`Sharers`].
const SURE_STREAMS: usize = 10_000;
/// At this rate it takes a day to reach twice [`MANY_STREAMS`], and by then the idle ones go.
const SLOW_START_MS: u64 = 350;
/// How many such starts a user can save up, so that a producer of many partitions need not wait.
const SAVED_STARTS: u64 = 10_000;
/// How often idle producers are looked for, in the time for which they are remembered.
const SWEEPS: u64 = 144;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Producers {
    /// Ids are easy to guess, so each user has streams of their own, which no other can disturb.
    users: BTreeMap<UserId, UserStreams>,
    /// By the first id of each.
    series: BTreeMap<ProducerId, Series>,
    last_sweep_ms: u64,
}

/// The ids that one timeline has given out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Series {
    next_id: ProducerId,
    /// No producer from this one on has been forgotten.
    forgotten_below: ProducerId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct UserStreams {
    streams: BTreeMap<(ProducerId, PartitionId), Stream>,
    /// The time up to which the user's slow starts are spent.
    spent_until_ms: u64,
}

/// Names an idempotent producer. None is given out twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerId(pub i64);

/// A batch's place in its producer's stream to one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// Who sent it.
    pub user: UserId,
    /// The users who may produce.
    pub sharers: Sharers,
    /// Which of that user's producers did.
    pub producer: ProducerId,
    /// Raised by the producer when it starts counting again.
    pub epoch: i16,
    /// The number of its first record.
    pub first: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Stream {
    last_used_ms: u64,
    /// Whether its producer may have had other streams, which were forgotten.
    has_lost_others: bool,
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
        if (sequence.first > 0 || planted("log-shuts-out-forgotten-producer")) && has_lost_others {
            return Err(Fate::UnknownProducer);
        }
        let mut stream = Stream { has_lost_others, ..Stream::default() };
        stream.admit(sequence, batch.records, offset, clock_ms)?;
        user.take_room(sequence.sharers.share(MANY_STREAMS, SURE_STREAMS), clock_ms)?;
        user.streams.insert(key, stream);
        Ok(())
    }

    /// The fate of `batch`, if it is a repeat.
    pub fn recognise(&self, batch: &StagedBatch) -> Option<Fate> {
        let sequence = batch.sequence?;
        let stream = self.users.get(&sequence.user)?.streams.get(&(sequence.producer, batch.partition))?;
        stream.recognise(sequence, batch.records)
    }

    /// Forgets the producers that have sent nothing to any partition for `idle_ms`.
    pub fn expire(&mut self, clock_ms: u64, idle_ms: u64) {
        if clock_ms - self.last_sweep_ms < idle_ms / SWEEPS {
            return;
        }
        self.last_sweep_ms = clock_ms;
        for UserStreams { streams, .. } in self.users.values_mut() {
            let recent = streams.iter().filter(|(_, stream)| clock_ms - stream.last_used_ms < idle_ms);
            let active = BTreeSet::from_iter(recent.map(|(&(producer, _), _)| producer));
            for ((producer, _), _) in streams.extract_if(.., |(producer, _), _| !active.contains(producer)) {
                reached("log-forgets-producer");
                if let Some(series) = series_of(&mut self.series, producer) {
                    series.forgotten_below = series.forgotten_below.max(ProducerId(producer.0 + 1));
                }
            }
        }
        self.users.retain(|_, user| !user.streams.is_empty());
    }
}

/// `None` if this history has not given out `id`.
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
        if let Err(fate) = self.check(sequence, records)
            && !planted("log-skips-deduplication")
        {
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

/// Gives out a producer id. It takes no room until it is used.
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
