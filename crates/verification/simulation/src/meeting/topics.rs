//! All that can befall a topic that no job reads, one operation after another, and its consumer.

use std::collections::BTreeMap;

use weir_catalog::log::{
    AddPartitions, ConfigureTopic, CreateTopic, DeleteRecords, DeleteTopic, PartitionId, PurgeTopic, Survey,
    TopicRefusal, TrashRefusal, UndeleteTopic,
};
use weir_kafka::{BatchReader, Consumer, Error, Position, TopicPartition};
use weir_runtime::faults::reached;

use super::model::{Number, Partition, Topic};
use super::{World, key_of};

pub const TOPICS: [&str; 2] = ["north", "south"];
const MOST_PARTITIONS: usize = 4;
/// The catalog keeps at least the topics of so many deletions.
const KEPT_DELETIONS: usize = 16;

impl World {
    pub(super) async fn change_topic(&self, name: &'static str) {
        let Some(topic) = self.model.borrow().topics.get(name).cloned() else {
            return if self.simulation.chance(0.4) { self.undelete(name).await } else { self.create(name).await };
        };
        let partition = self.simulation.number(0..=topic.partitions.len() as u64 - 1) as usize;
        match self.simulation.number(0..=13) {
            0..=4 => self.write(name, partition).await,
            5 | 6 => self.consume(name, partition).await,
            7 => self.read_whole(name, partition).await,
            8 => self.grow(name, MOST_PARTITIONS.min(topic.partitions.len() + 1)).await,
            9 => self.set_retention(name, self.simulation.chance(0.5)).await,
            10 => self.trim(name, partition).await,
            11 => self.hold_from_end(name).await,
            _ => self.delete(name).await,
        }
    }

    pub(super) async fn check_topics(&self) {
        let (layout, topics) = (self.cluster.query(Survey).await.0, self.model.borrow().topics.clone());
        for name in TOPICS {
            let count = topics.get(name).map(|topic| topic.partitions.len());
            assert_eq!(layout.topics.get(name).map(|it| it.partitions as usize), count, "the partitions of `{name}`");
            for partition in 0..count.unwrap_or(0) {
                self.read_whole(name, partition).await;
                self.consume(name, partition).await;
            }
        }
    }

    fn topic<T>(&self, name: &str, edit: impl FnOnce(&mut Topic) -> T) -> T {
        edit(self.model.borrow_mut().topics.get_mut(name).expect("the topic exists"))
    }

    async fn create(&self, name: &'static str) {
        let count = self.simulation.number(1..=3) as usize;
        let create =
            CreateTopic { name: name.into(), partitions: count as u32, is_trial: false, config: Default::default() };
        let outcome = self.execute(create).await;
        assert!(matches!(outcome, Ok(_) | Err(TopicRefusal::Exists)), "cannot create `{name}`: {outcome:?}");
        if self.memory.borrow().ends.keys().any(|(topic, _)| topic == name) {
            reached("topic-is-recreated");
        }
        let is_held = self.model.borrow().held_names.contains(name);
        let topic = Topic { partitions: vec![Partition::default(); count], may_expire: false, is_held };
        self.model.borrow_mut().topics.insert(name, topic);
        self.set_retention(name, self.simulation.chance(0.2)).await;
    }

    async fn write(&self, name: &'static str, partition: usize) {
        // A relay codes only the longest.
        let numbers = Vec::from_iter((0..self.simulation.pick(&[1, 2, 3, 4, 6, 8, 8, 40])).map(|_| self.next_number()));
        for (number, offset) in self.send(name, partition as i32, numbers.into_iter().map(|it| (0, it))).await {
            self.topic(name, |topic| topic.partitions[partition].records.insert(offset, number));
        }
    }

    async fn grow(&self, name: &'static str, count: usize) {
        let outcome =
            self.execute(AddPartitions { name: name.into(), partitions: count as u32, is_trial: false }).await;
        if outcome != Err(TopicRefusal::AwaitsJob) {
            assert!(matches!(outcome, Ok(()) | Err(TopicRefusal::NoGrowth(_))), "cannot grow `{name}`: {outcome:?}");
            self.topic(name, |topic| topic.partitions.resize(count, Partition::default()));
        }
    }

    async fn set_retention(&self, name: &'static str, is_short: bool) {
        self.topic(name, |topic| topic.may_expire |= is_short);
        let changes = [("retention.ms".to_owned(), Some(if is_short { "1000" } else { "-1" }.to_owned()))].into();
        let outcome = self.execute(ConfigureTopic { name: name.into(), changes, is_trial: false }).await;
        outcome.expect("cannot set a topic's retention");
    }

    async fn trim(&self, name: &'static str, partition: usize) {
        let (known, is_held) = self.topic(name, |topic| (topic.partitions[partition].clone(), topic.is_held));
        let offsets = Vec::from_iter(known.records.range(known.gone_below..).map(|(offset, _)| *offset));
        let Some(last) = (!offsets.is_empty()).then(|| self.simulation.pick(&offsets)) else { return };
        let id = self.cluster.query(Survey).await.0.topics[name].partition(partition as i32).expect("it exists");
        match self.execute(DeleteRecords { partition: id, before: last + 1 }).await {
            Err(TopicRefusal::AwaitsJob) => {}
            Err(refusal) => assert!(is_held && last >= known.held_from, "cannot delete records: {refusal}"),
            Ok(_) => {
                assert!(!is_held || last < known.held_from, "held records of `{name}` were deleted");
                self.topic(name, |topic| topic.partitions[partition].gone_below = last + 1);
                reached("records-are-deleted");
            }
        }
    }

    /// Lets go of all records so far, and holds all that follow, also in partitions that are added.
    async fn hold_from_end(&self, name: &'static str) {
        let count = self.topic(name, |topic| topic.partitions.len() as i32);
        let (client, partitions) = (self.client(), Vec::from_iter((0..count).map(|it| TopicPartition::new(name, it))));
        let ends = client.list_offsets(&partitions, Position::End).await.expect("cannot list offsets");
        let offsets = Vec::from_iter(partitions.into_iter().zip(ends.iter().copied()));
        client.commit_offsets(&format!("hold:{name}"), &offsets).await.expect("cannot hold a topic");
        self.topic(name, |topic| {
            topic.is_held = true;
            topic.partitions.iter_mut().zip(ends).for_each(|(partition, end)| partition.held_from = end);
        });
        reached("topic-is-held");
    }

    async fn delete(&self, name: &'static str) {
        if self.topic(name, |topic| topic.is_held) {
            self.hold_from_end(name).await;
            self.model.borrow_mut().held_names.insert(name);
        }
        let first = self.cluster.query(Survey).await.0.topics[name].first();
        match self.execute(DeleteTopic { first }).await {
            Err(TopicRefusal::AwaitsJob) => {}
            Ok(()) | Err(TopicRefusal::Unknown) => {
                let mut model = self.model.borrow_mut();
                let deleted = model.topics.remove(name).map(|topic| (name, first, topic));
                model.trash.push_back(deleted);
                if model.trash.len() > KEPT_DELETIONS {
                    model.trash.pop_front();
                }
            }
            Err(refusal) => panic!("cannot delete `{name}`: {refusal}"),
        }
    }

    /// Brings back any deleted topic of that name, or purges it. It must have all that it had.
    async fn undelete(&self, name: &'static str) {
        let Some((_, first, mut topic)) = self.take_from_trash(name) else { return };
        if self.simulation.chance(0.2) {
            _ = self.execute(PurgeTopic(first)).await;
            return assert_eq!(self.execute(UndeleteTopic(first)).await, Err(TrashRefusal::Unknown));
        }
        let outcome = self.execute(UndeleteTopic(first)).await;
        if self.cluster.query(Survey).await.0.topics.get(name).is_none_or(|it| it.first() != first) {
            let was_short = self.simulation.times_reached("trash-makes-room") > 0;
            return assert!(was_short && outcome == Err(TrashRefusal::Unknown), "`{name}` is not back: {outcome:?}");
        }
        topic.partitions.iter_mut().for_each(|partition| partition.has_gap = true);
        let count = topic.partitions.len();
        self.model.borrow_mut().topics.insert(name, topic);
        for partition in 0..count {
            self.read_whole(name, partition).await;
        }
        let is_held = self.model.borrow().held_names.contains(name);
        self.topic(name, |topic| topic.is_held |= is_held);
        reached("topic-is-undeleted");
    }

    fn take_from_trash(&self, name: &str) -> Option<(&'static str, PartitionId, Topic)> {
        let trash = &mut self.model.borrow_mut().trash;
        let places = Vec::from_iter((0..trash.len()).filter(|&it| trash[it].as_ref().is_some_and(|it| it.0 == name)));
        let place = (!places.is_empty()).then(|| self.simulation.pick(&places))?;
        trash[place].take()
    }

    /// The partition has just its records, from the first that may not have gone or an earlier one.
    async fn read_whole(&self, name: &'static str, partition: usize) {
        loop {
            let start = self.earliest(name, partition).await;
            let expected = self.topic(name, |topic| topic.partitions[partition].records.clone().split_off(&start));
            if let Some(records) = self.read(name, partition, start, &expected).await {
                return assert_eq!(records, expected, "`{name}` has other records in partition {partition}");
            }
            assert!(self.earliest(name, partition).await > start, "`{name}` cannot be read from its start");
        }
    }

    /// A consumer keeps its offset through every deletion and restore. It gets each later record, or is told that it cannot.
    async fn consume(&self, name: &'static str, partition: usize) {
        let consumer = (name, partition as i32);
        let (offset, last) = self.memory.borrow().consumed.get(&consumer).copied().unwrap_or_default();
        let known = self.topic(name, |topic| topic.partitions[partition].records.clone());
        let expected = BTreeMap::from_iter(known.clone().into_iter().filter(|(_, number)| *number > last));
        let Some((&last_offset, &last_number)) = expected.last_key_value() else { return };
        match self.read(name, partition, offset, &expected).await {
            Some(records) => assert_eq!(records, expected, "a consumer of `{name}` has skipped or repeated records"),
            None => {
                let start = self.earliest(name, partition).await;
                let has_lost_any = known.first_key_value().is_some_and(|(first, _)| *first < start)
                    || self.topic(name, |topic| topic.may_expire && topic.partitions[partition].has_gap);
                assert!(
                    offset < start && has_lost_any,
                    "a consumer of `{name}` is out of range at {offset}, below {start}"
                );
                reached("consumer-is-told-of-lost-records");
            }
        }
        self.memory.borrow_mut().consumed.insert(consumer, (last_offset + 1, last_number));
    }

    /// Asks where the partition starts, and judges that.
    async fn earliest(&self, name: &'static str, partition: usize) -> i64 {
        let asked = [TopicPartition::new(name, partition as i32)];
        let start = self.client().list_offsets(&asked, Position::Earliest).await.expect("cannot list offsets")[0];
        self.topic(name, |topic| {
            let known = &mut topic.partitions[partition];
            assert!(start >= known.gone_below, "records of `{name}` have come back");
            for (offset, _) in known.records.range(known.gone_below..start) {
                assert!(topic.may_expire, "`{name}` has lost offset {offset}, though it keeps all records");
                assert!(
                    !topic.is_held || *offset < known.held_from,
                    "`{name}` has lost offset {offset}, which is held"
                );
                reached("records-expire");
            }
            known.gone_below = start;
        });
        start
    }

    /// Reads from `offset` until it has passed those that are `expected`. It gives nothing if that is out of range.
    async fn read(
        &self,
        name: &str,
        partition: usize,
        mut offset: i64,
        expected: &BTreeMap<i64, Number>,
    ) -> Option<BTreeMap<i64, Number>> {
        let assignment = vec![(TopicPartition::new(name, partition as i32), offset)];
        let mut consumer = Consumer::new(&self.client(), Default::default(), assignment);
        let (mut reader, mut records) = (BatchReader::default(), BTreeMap::new());
        while expected.last_key_value().is_some_and(|(last, _)| offset <= *last) {
            let fetched = match consumer.next().await {
                Err(Error::OffsetOutOfRange { .. }) => return None,
                fetched => fetched.expect("cannot read the log"),
            };
            for batch in &fetched.batches {
                for record in reader.records(batch, fetched.from_offset).expect("the log served a broken batch") {
                    let record = record.expect("the log served a broken record");
                    let number = record.value.and_then(|it| str::from_utf8(it).ok()?.strip_prefix("0 ")?.parse().ok());
                    let number = number.expect("the log served a record that nobody sent");
                    assert_eq!(record.key, key_of(number).as_deref(), "the log served a record with another key");
                    reached(if record.key.is_some() {
                        "record-is-read-with-key"
                    } else {
                        "record-is-read-without-key"
                    });
                    records.insert(record.offset, number);
                }
            }
            offset = fetched.next_offset;
        }
        Some(records)
    }
}
