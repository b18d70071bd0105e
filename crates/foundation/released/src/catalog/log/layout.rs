use std::collections::BTreeMap;

use crate::catalog::Address;
use serde::{Deserialize, Serialize};

use super::index::Partition;
use super::{Log, LogLimits};
use crate::catalog::plan::Blueprint;
use crate::catalog::sessions::{Session, SessionId, Sessions};
use crate::catalog::{Catalog, Command, Context, Event};

const MOST_PARTITIONS: usize = 100_000;
pub const MOST_TOPIC_PARTITIONS: u32 = 4096;
const FEWEST_HOMES: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub version: u64,
    pub brokers: Vec<Broker>,
    pub topics: BTreeMap<String, Topic>,
    pub is_spread: bool,
    pub limits: LogLimits,
    pub former_max_record_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broker {
    pub id: BrokerId,
    pub session: SessionId,
    pub address: Address,
    pub is_up: bool,
    pub is_suspect: bool,
    pub stands_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokerId(pub i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionId(pub u32);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic {
    pub runs: Vec<(u32, PartitionId)>,
    pub partitions: u32,
}

impl Topic {
    pub fn ids(&self) -> impl Iterator<Item = PartitionId> {
        (0..self.partitions).map(|number| self.id(number))
    }

    fn id(&self, number: u32) -> PartitionId {
        let (start, first) = self.runs[self.runs.partition_point(|&(start, _)| start <= number) - 1];
        PartitionId(first.0 + number - start)
    }
}

impl Layout {
    pub fn leaders(&self) -> Vec<Option<BrokerId>> {
        let reluctance = |broker: &Broker| broker.is_up.then_some((broker.is_suspect, broker.stands_back));
        let least = self.brokers.iter().filter_map(reluctance).min();
        let can_lead = |broker: &Broker| broker.is_up && reluctance(broker) == least;
        let up: Vec<_> = self.brokers.iter().filter(|broker| can_lead(broker)).collect();
        let mut leaders = vec![None; self.topics.values().map(|topic| topic.partitions as usize).sum()];
        if up.is_empty() {
            return leaders;
        }
        for topic in self.topics.values() {
            let (first, count, homes) = (topic.id(0).0 as usize, topic.partitions as usize, self.homes());
            for number in 0..count {
                // Small topics take turns, or all would start at the first broker.
                let home = &self.brokers[if count < homes { (first + number) % homes } else { number * homes / count }];
                let leader = if can_lead(home) { home } else { up[number * homes * up.len() / count % up.len()] };
                leaders[topic.id(number as u32).0 as usize] = Some(leader.id);
            }
        }
        leaders
    }

    pub fn homes(&self) -> usize {
        self.brokers.len().clamp(1, if self.is_spread { usize::MAX } else { FEWEST_HOMES })
    }

    pub fn broker_of(&self, session: SessionId) -> Option<&Broker> {
        self.brokers.iter().find(|broker| broker.session == session)
    }
}

impl Log {
    pub fn update_broker(&mut self, session: &Session, event: Event) {
        let Some(address) = session.address.clone() else { return };
        let unused = BrokerId(self.broker_ids.len() as i32 + 1);
        let id = *self.broker_ids.entry(session.node.clone()).or_insert(unused);
        let stands_back = self.layout.broker_of(session.id).is_some_and(|broker| broker.stands_back);
        let brokers = &mut self.layout.brokers;
        brokers.retain(|broker| broker.id != id);
        if !matches!(event, Event::SessionEnded(_)) {
            let Session { is_up, is_suspect, .. } = *session;
            brokers.push(Broker { id, session: session.id, address, is_up, is_suspect, stands_back });
            brokers.sort_by_key(|broker| broker.id);
        }
        self.layout_changed();
    }

    pub fn follow_plan(&mut self, wanted: &Blueprint, sessions: &Sessions) {
        let mut has_changed = false;
        for broker in &mut self.layout.brokers {
            let stands_back = sessions.get(broker.session).is_some_and(|it| wanted.stands_back(&it.node.machine));
            has_changed |= std::mem::replace(&mut broker.stands_back, stands_back) != stands_back;
        }
        if has_changed {
            self.layout_changed();
        }
    }

    fn grow_topic(&mut self, name: String, count: u32) {
        let (topic, first) = (self.layout.topics.entry(name).or_default(), self.partitions.len());
        self.partitions.resize_with(first + (count - topic.partitions) as usize, Partition::default);
        topic.runs.push((topic.partitions, PartitionId(first as u32)));
        topic.partitions = count;
        self.layout_changed();
    }

    pub fn layout_changed(&mut self) {
        self.layout.version += 1;
        for (partition, leader) in self.partitions.iter_mut().zip(self.layout.leaders()) {
            partition.leader = leader;
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateTopic {
    pub name: String,
    pub partitions: u32,
    pub is_trial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum TopicRefusal {
    #[error("the topic already exists")]
    Exists,
    #[error("a topic's name must be 1 to 249 letters, digits, dots, hyphens and underscores")]
    BadName,
    #[error("a topic may have 1 to {MOST_TOPIC_PARTITIONS} partitions, and all topics together {MOST_PARTITIONS}")]
    BadPartitionCount,
    #[error("there is no such topic")]
    Unknown,
    #[error("the topic already has {0} partitions; ask for more than that")]
    NoGrowth(u32),
}

impl Command for CreateTopic {
    type Reply = Result<(), TopicRefusal>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        check_topic_name(&self.name)?;
        let total = log.partitions.len() + self.partitions as usize;
        if log.layout.topics.contains_key(&self.name) {
            return Err(TopicRefusal::Exists);
        } else if !(1..=MOST_TOPIC_PARTITIONS).contains(&self.partitions) || total > MOST_PARTITIONS {
            return Err(TopicRefusal::BadPartitionCount);
        }
        if !self.is_trial {
            log.grow_topic(self.name, self.partitions);
        }
        Ok(())
    }
}

pub fn check_topic_name(name: &str) -> Result<(), TopicRefusal> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_plain && name.len() <= 249 && !matches!(name, "" | "." | "..") { Ok(()) } else { Err(TopicRefusal::BadName) }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPartitions {
    pub name: String,
    pub partitions: u32,
    pub is_trial: bool,
}

impl Command for AddPartitions {
    type Reply = Result<(), TopicRefusal>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let present = log.layout.topics.get(&self.name).ok_or(TopicRefusal::Unknown)?.partitions;
        if self.partitions <= present {
            return Err(TopicRefusal::NoGrowth(present));
        } else if self.partitions > MOST_TOPIC_PARTITIONS
            || log.partitions.len() + (self.partitions - present) as usize > MOST_PARTITIONS
        {
            return Err(TopicRefusal::BadPartitionCount);
        }
        if !self.is_trial {
            log.grow_topic(self.name, self.partitions);
        }
        Ok(())
    }
}
