//! What a cluster must hold, in plain maps. A backup is a clone of it, and a restore puts that clone back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_catalog::log::PartitionId;

use super::floors::Floor;
use super::job::{Expiring, Total};

/// All that a backup has.
#[derive(Clone, Debug, Default)]
pub struct Model {
    /// The topics that no job reads.
    pub topics: BTreeMap<&'static str, Topic>,
    /// Those that were deleted while they were held. The hold covers the next topic of that name.
    pub held_names: BTreeSet<&'static str>,
    /// The latest deleted ones, with their first partitions, oldest first. Those that were brought back or purged leave a hole.
    pub trash: VecDeque<Option<(&'static str, PartitionId, Topic)>>,
    /// The job's input, in the order of sending.
    pub input: BTreeMap<Number, Input>,
    /// What each epoch that was read has covered.
    pub epochs: BTreeMap<u64, Offsets>,
    pub jobs: BTreeMap<&'static str, super::added_jobs::Added>,
    /// The named epochs.
    pub names: BTreeMap<&'static str, u64>,
    /// For each of those, which of the expiring tables it keeps.
    pub named_tables: BTreeMap<&'static str, Vec<Expiring>>,
    pub floors: BTreeMap<&'static str, Floor>,
    pub savepoints: BTreeMap<&'static str, Savepoint>,
}

/// Each record has its own, and a later one has a higher.
pub type Number = i64;
/// The offset after the last record, by partition.
pub type Offsets = BTreeMap<i32, i64>;

#[derive(Clone, Debug)]
pub struct Topic {
    pub partitions: Vec<Partition>,
    /// Whether it has ever had a retention that ends within the story.
    pub may_expire: bool,
    /// Whether a `hold:` group has offsets in it.
    pub is_held: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Partition {
    /// By offset, with those that have gone.
    pub records: BTreeMap<i64, Number>,
    /// The records below this are known to have gone.
    pub gone_below: i64,
    /// If the topic is held, none from here on may go.
    pub held_from: i64,
    /// Whether a restore has made its offsets jump. Those that it passed over expire like the records that had them.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Input {
    pub key: i64,
    /// Its partition and offset, once it is acknowledged.
    pub place: Option<(i32, i64)>,
}

#[derive(Clone, Debug)]
pub struct Savepoint {
    pub epoch: u64,
    /// It has at least these, which were acknowledged before it was asked for.
    pub owed: Offsets,
}

/// What clients remember, which no restore takes back.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    /// For each name of a topic and each partition, the offset after the highest that was ever acknowledged.
    pub ends: BTreeMap<(String, i32), i64>,
    /// For those too, a consumer's offset, and the last record that it got.
    pub consumed: BTreeMap<(&'static str, i32), (i64, Number)>,
    /// The highest epoch that was seen, in any incarnation.
    pub epoch: u64,
    /// The same when the present incarnation began.
    pub former_epoch: u64,
}

/// A table, or some keys of the job's state, as of an epoch.
#[derive(Debug)]
pub struct Sighting {
    pub what: String,
    pub epoch: u64,
    /// None stands for all keys.
    pub key: Option<i64>,
    pub totals: BTreeMap<i64, Total>,
}

impl Model {
    /// What a restore gives of a copy that was made at this `age` of the story.
    pub fn copied_at(&self, age: Duration) -> Model {
        let mut copy = self.clone();
        copy.floors.values_mut().for_each(|floor| floor.stop(age));
        copy
    }

    pub fn after_a_jump(mut self) -> Model {
        self.topics.values_mut().flat_map(|topic| &mut topic.partitions).for_each(|it| it.has_gap = true);
        self
    }

    /// What the job has been sent, as far as it is acknowledged.
    pub fn acknowledged(&self) -> Offsets {
        self.input.values().filter_map(|input| input.place).map(|(partition, at)| (partition, at + 1)).collect()
    }

    pub fn note_epoch(&mut self, epoch: u64, offsets: Offsets) {
        let (earlier, later) = (self.epochs.range(..=epoch).next_back(), self.epochs.range(epoch..).next());
        assert!(earlier.is_none_or(|(_, earlier)| covers(&offsets, earlier)), "epoch {epoch} goes back: {offsets:?}");
        assert!(later.is_none_or(|(_, later)| covers(later, &offsets)), "epoch {epoch} is ahead: {offsets:?}");
        self.epochs.insert(epoch, offsets);
    }

    /// All input must have been acknowledged, and the sighting's epoch noted.
    pub fn judge(&self, Sighting { what, epoch, key, totals }: &Sighting) {
        let mut expected = BTreeMap::<i64, Total>::new();
        for (number, input) in self.input.iter().filter(|(_, input)| key.is_none_or(|key| key == input.key)) {
            let (partition, offset) = input.place.expect("all input is acknowledged");
            if self.epochs[epoch].get(&partition).is_some_and(|end| offset < *end) {
                let total = expected.entry(input.key).or_default();
                *total = (total.0 + 1, total.1 + number);
            }
        }
        assert_eq!(*totals, expected, "{what} has wrong totals as of epoch {epoch}");
    }
}

impl Memory {
    /// No offset is given out twice under one name, whatever was deleted or restored.
    pub fn note_acknowledged(&mut self, topic: &str, partition: i32, offset: i64) {
        let end = self.ends.insert((topic.to_owned(), partition), offset + 1).unwrap_or(0);
        assert!(offset >= end, "offset {offset} of `{topic}`, partition {partition}, is given out again");
    }
}

/// Whether `one` has all records that `other` has.
pub fn covers(one: &Offsets, other: &Offsets) -> bool {
    other.iter().all(|(partition, end)| one.get(partition).unwrap_or(&0) >= end)
}
