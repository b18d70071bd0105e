mod ends;
mod fetcher;
mod fingerprints;
mod gaps;
#[cfg(test)]
mod leader_tests;
mod outages;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc;
use weir_runtime::{Moment, Task};

use self::ends::Ends;
use self::fetcher::Fetcher;
pub use self::fingerprints::Fingerprint;
use self::fingerprints::Fingerprints;
pub use self::outages::{HINDERED_TAG, NO_BUCKET_TAG};
pub use self::witness::Testimony;
use self::witness::Witness;
use crate::{Batch, Client, Error, TopicId, TopicPartition};

pub(crate) const READ_COMMITTED: i8 = 1;
/// The stretches that are read side by side come from so many responses in a row, which stay in memory meanwhile.
const MOST_OPEN_RESPONSES: usize = 4;

/// Reads assigned partitions from given offsets, with one fetch in flight to each broker.
///
/// It follows leaders by itself, and never skips or repeats a record. It holds at most one response for each broker,
/// and two more, or five for a caller of [`Consumer::take_beside`]. Dropping it stops the fetching.
pub struct Consumer {
    responses: mpsc::Receiver<Result<Vec<Fetched>, Error>>,
    /// Each with the number of its response.
    ready: VecDeque<(usize, Fetched)>,
    /// For each partition, that number of the stretch that was handed out last.
    origins: Vec<usize>,
    /// For each partition, the offset after what was handed out, and the high watermark that came with it.
    progress: Vec<(i64, Option<i64>)>,
    /// For each partition, those of the stretch that was handed out last.
    fingerprints: Vec<Fingerprints>,
    ends: Rc<Ends>,
    witness: Rc<Witness>,
    failure: Option<Error>,
    _fetching: Task<()>,
}

/// How a [`Consumer`] fetches.
#[derive(Clone, Debug)]
pub struct ConsumerSettings {
    /// How long a broker may wait for `min_bytes` to gather.
    pub max_wait: Duration,
    /// How much is worth an answer before then.
    pub min_bytes: usize,
    /// The most in one answer, unless its first batch alone is larger.
    pub max_bytes: usize,
    /// The most for one partition in one answer, with the same exception.
    pub max_partition_bytes: usize,
    /// How long past `max_wait` a broker may be silent before the consumer leaves it. Doubles while that recurs.
    pub patience: Duration,
    /// The id of every topic to be read, or none. With them, the brokers themselves see to it that no record comes from
    /// another topic of the same name, and the consumer fails once a topic is gone.
    pub topic_ids: BTreeMap<String, TopicId>,
    /// For partitions of such topics, what [`Consumer::fingerprint`] gave for the offset to start at. The consumer
    /// fails if the log no longer has the records that an earlier one read.
    pub fingerprints: BTreeMap<TopicPartition, Fingerprint>,
    /// A group of its own, to which the consumer commits so that it can notice a restore from a backup. It also uses the
    /// group of that name with `-spare` behind it. Nothing is read while either cannot be reached.
    pub witness_group: Option<String>,
    /// What [`Consumer::testimony`] gave for the offset to start at.
    pub testimonies: BTreeMap<TopicPartition, Testimony>,
    /// For partitions of such topics that are read again, the offset up to which they were read before. Their
    /// fingerprints and testimonies go with that offset, and are checked on the whole way back to it.
    pub read_before: BTreeMap<TopicPartition, i64>,
    /// Whether Weir's log may send batches that [have columns](Batch::has_columns), which costs both sides far less.
    pub takes_columns: bool,
}

impl Default for ConsumerSettings {
    fn default() -> Self {
        ConsumerSettings {
            max_wait: Duration::from_millis(500),
            min_bytes: 1,
            max_bytes: 8 << 20,
            max_partition_bytes: 1 << 20,
            patience: Duration::from_millis(1500),
            topic_ids: BTreeMap::new(),
            fingerprints: BTreeMap::new(),
            witness_group: None,
            testimonies: BTreeMap::new(),
            read_before: BTreeMap::new(),
            takes_columns: false,
        }
    }
}

/// The next stretch of one partition.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// The partition's index in the list that the consumer was given.
    pub index: usize,
    /// The first offset of the stretch. The first batch may start earlier: pass this to [`crate::BatchReader::records`].
    pub from_offset: i64,
    /// The offset after the stretch, and the `from_offset` of the next.
    pub next_offset: i64,
    /// Where the partition ended when the broker answered.
    pub high_watermark: i64,
    /// Batches in order, with checksums verified, and without markers or aborted transactions. May be empty, as it is
    /// in the first answer for a partition that has nothing to read.
    pub batches: Vec<Batch>,
    /// The offsets that lie in no batch at all.
    between_batches: Vec<Range<i64>>,
    fingerprints: Fingerprints,
}

impl Consumer {
    /// Starts reading each partition of `assignment` at its offset. It waits for topics that do not exist yet.
    pub fn new(client: &Client, settings: ConsumerSettings, assignment: Vec<(TopicPartition, i64)>) -> Consumer {
        let (output, responses) = mpsc::channel(1);
        let origins = vec![0; assignment.len()];
        let progress = assignment.iter().map(|(_, offset)| (*offset, None)).collect();
        let start = |(partition, _): &_| Fingerprints::starting(settings.fingerprints.get(partition).cloned());
        let fingerprints = assignment.iter().map(start).collect();
        // An answer takes one wait, and is not replaced until the next has come.
        let ends = Rc::new(Ends::new(&client.host, assignment.len(), 2 * settings.max_wait + settings.patience));
        let witness = Rc::new(Witness::new(client, &settings, &assignment));
        let fetcher = Fetcher::new(client, settings, assignment, ends.clone(), witness.clone(), output);
        let fetching = client.host.spawn(fetcher.run());
        Consumer {
            responses,
            ready: VecDeque::new(),
            origins,
            progress,
            fingerprints,
            ends,
            witness,
            failure: None,
            _fetching: fetching,
        }
    }

    /// Waits for the next stretch of any partition. Cancel-safe. After an error, it gives that error for ever.
    pub async fn next(&mut self) -> Result<Fetched, Error> {
        loop {
            if let Some((origin, fetched)) = self.ready.pop_front() {
                return Ok(self.hand_out(origin, fetched));
            }
            if let Some(error) = &self.failure {
                return Err(error.clone());
            }
            let response = self.responses.recv().await.expect("fetching ends only with an error");
            self.accept(response);
        }
    }

    /// The next stretch of each partition that has one here, but for those of which the caller still has one `in_hand`.
    /// It does not wait, and leaves an error to [`Consumer::next`].
    pub fn take_beside(&mut self, mut in_hand: BTreeSet<usize>) -> Vec<Fetched> {
        let oldest = in_hand.iter().map(|&index| self.origins[index]).min();
        let Some(oldest) = oldest.filter(|_| in_hand.len() < self.origins.len()) else { return Vec::new() };
        while self.ends.taken.get() + 1 < oldest + MOST_OPEN_RESPONSES
            && let Ok(response) = self.responses.try_recv()
        {
            self.accept(response);
        }
        let free: VecDeque<_>;
        (free, self.ready) = self.ready.drain(..).partition(|(_, fetched)| in_hand.insert(fetched.index));
        free.into_iter().map(|(origin, fetched)| self.hand_out(origin, fetched)).collect()
    }

    fn accept(&mut self, response: Result<Vec<Fetched>, Error>) {
        match response {
            Ok(stretches) => {
                self.ends.taken.update(|count| count + 1);
                self.ready.extend(stretches.into_iter().map(|fetched| (self.ends.taken.get(), fetched)));
            }
            Err(error) => self.failure = Some(error),
        }
    }

    fn hand_out(&mut self, origin: usize, fetched: Fetched) -> Fetched {
        self.origins[fetched.index] = origin;
        self.progress[fetched.index] = (fetched.next_offset, Some(fetched.high_watermark));
        self.fingerprints[fetched.index].continue_with(fetched.from_offset, &fetched.fingerprints);
        fetched
    }

    /// Until `moment`, has Weir's brokers hold each fetch of busy partitions for `max_wait`, unless it is half full sooner.
    /// What it says of the partitions' ends is then as much older.
    pub fn gather_until(&self, moment: Moment) {
        self.ends.gathers_until.set(moment);
    }

    /// How many records the log had beyond those handed out, when last heard. `None` until all partitions were heard,
    /// and in place of 0 while a broker is silent or may have been replaced. An empty stretch tells of its return.
    pub fn backlog(&self) -> Option<u64> {
        let is_in_doubt = || (0..self.progress.len()).any(|index| self.ends.is_in_doubt(index));
        self.last_backlog().filter(|&backlog| backlog > 0 || !is_in_doubt())
    }

    /// Whether all that the log had, when last heard, was handed out.
    pub fn is_caught_up(&self) -> bool {
        self.last_backlog() == Some(0)
    }

    /// Whether a broker that is known to lead has just now said that the partition at `index` has nothing at `offset`
    /// or later, not even in or behind a transaction that is still open.
    pub fn is_at_end(&self, index: usize, offset: i64) -> bool {
        self.ends.certain(index).is_some_and(|end| end <= offset)
    }

    /// For how long the partition at `index` has had one leader that answered, and was not seen to hold up writes.
    pub fn writable_for(&self, index: usize) -> Duration {
        self.ends.writable_for(index)
    }

    /// Whether the leader of the partition at `index` has not answered for some seconds, though there is room for it to.
    pub fn is_unanswered(&self, index: usize) -> bool {
        self.ends.is_unanswered(index, !self.responses.is_empty())
    }

    /// What to keep with `offset`, for [`ConsumerSettings::fingerprints`]. The offset must lie in the stretch of the
    /// partition at `index` that was handed out last, or at its end, or be the one that was
    /// [reached before](ConsumerSettings::read_before).
    pub fn fingerprint(&self, index: usize, offset: i64) -> Option<Fingerprint> {
        let known = &self.fingerprints[index];
        known.at(offset).or_else(|| known.last().filter(|_| self.progress[index].0 < offset).cloned())
    }

    /// What else to keep with `offset`, for [`ConsumerSettings::testimonies`].
    pub fn testimony(&self, index: usize, offset: i64) -> Option<Testimony> {
        // Whoever goes on from `offset` may commit that again.
        self.witness.testimony(index).map(|it| Testimony { offset: it.offset.min(offset), ..it })
    }

    fn last_backlog(&self) -> Option<u64> {
        self.progress.iter().map(|&(offset, end)| Some((end? - offset).max(0) as u64)).sum()
    }
}
