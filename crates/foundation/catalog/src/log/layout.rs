//! Topics, brokers, and which broker leads which partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::{Address, version::ClusterVersion};

use super::{Bounds, Log, LogLimits, Rules, TopicConfig, Write};
use super::{deleted_topics::Forerunners, index::Partition};
use crate::jobs::JobId;
use crate::plan::Blueprint;
use crate::sessions::{Session, SessionId, Sessions};
use crate::{Catalog, Event, Query};

/// One would cost less. But a client whose only connection goes silent may wait long before it asks another broker.
const FEWEST_HOMES: usize = 2;

/// The topics and the brokers, from which each partition's leader follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Grows with every change.
    pub version: u64,
    /// The brokers whose sessions have not ended, in order of id.
    pub brokers: Vec<Broker>,
    /// The topics, by name.
    pub topics: BTreeMap<String, Topic>,
    /// How often the [serving](Layout::serving) brokers have changed since cluster version 3. Groups move only then.
    #[serde(default)]
    pub handovers: u64,
    /// Whether the load is such that all brokers lead.
    pub is_spread: bool,
    /// What the brokers take.
    pub limits: LogLimits,
    /// The highest [`LogLimits::max_record_bytes`] before the present one. A stored batch may have records that large.
    pub former_max_record_bytes: usize,
    /// What each topic takes.
    #[serde(default)]
    pub rules: Rules,
    /// How many ids belong to no partition any more.
    #[serde(default)]
    pub deleted_partitions: u32,
    /// The latest deletion of a topic that has since been made again. Other connections from before it cannot change that.
    #[serde(default)]
    pub last_remaking: Option<Write>,
    /// Where the clients are that name no zone.
    #[serde(default)]
    pub subnets: Vec<super::Subnet>,
    /// See [`Layout::advertised`].
    #[serde(default)]
    pub advertised: BTreeMap<BrokerId, super::Advertised>,
    /// Whether a loss has been accepted since cluster version 4. Clients may then know higher ids than a name has now.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_ids: bool,
    /// Whether the log is being written again, to be rid of a [purged](super::PurgeTopic) topic.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_erasing: bool,
}

/// One run of a broker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broker {
    /// Stays the same when the broker restarts.
    pub id: BrokerId,
    /// Names this run.
    pub session: SessionId,
    /// Where it listens.
    pub address: Address,
    /// Whether it has been heard from lately.
    pub is_up: bool,
    /// Whether its machine is [slow](crate::health). It then leads only if no other can.
    pub is_suspect: bool,
    /// Whether its machine is being drained, or is about to restart. It then leads only if no other can.
    pub stands_back: bool,
    /// The [index](crate::Context::index) at which it was last marked up after being down, or 0.
    #[serde(default)]
    pub returned_at: u64,
    /// That of its machine, from cluster version 3 on.
    #[serde(default)]
    pub zone: Option<String>,
    /// When its [pause](super::PauseRelaying) ends, by the log's clock.
    #[serde(default)]
    pub relays_again_at_ms: Option<u64>,
}

/// A broker's number, as Kafka clients see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokerId(pub i32);

/// Numbers a partition among those of all topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionId(pub u32);

/// The partitions and settings of one topic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic {
    /// The number and the id at which each run of consecutive ids starts. Every growth adds one.
    pub(super) runs: Vec<(u32, PartitionId)>,
    /// How many it has.
    pub partitions: u32,
    /// Its own settings.
    #[serde(default)]
    pub config: TopicConfig,
    /// Whether its records are a job's output. No producer can then add any.
    #[serde(default)]
    pub is_output: bool,
    /// If so, the job whose they are, even once that is gone.
    #[serde(default, skip_serializing_if = "JobId::is_first")]
    pub(super) writer: JobId,
    #[serde(default)]
    pub(super) epochs: super::coverage::Epochs,
    #[serde(default)]
    pub(super) forerunners: Option<Forerunners>,
    /// The [timeline](crate::timelines) on which it was made. It is 0 if that was before cluster version 3.
    #[serde(default)]
    pub(super) timeline: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) readers: super::Readers,
    /// It has one if it was made, or brought back, at cluster version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lineage: Option<super::lineage::Lineage>,
    /// The brokers that it [does without](super::detours), oldest first, and until when by the log's clock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) detours: Vec<(BrokerId, u64)>,
}

impl Topic {
    /// The id of partition `number`, if there is one.
    pub fn partition(&self, number: i32) -> Option<PartitionId> {
        u32::try_from(number).ok().filter(|&number| number < self.partitions).map(|number| self.id(number))
    }

    /// The number of `partition`, if that is one of its own.
    pub(super) fn number_of(&self, partition: PartitionId) -> Option<i32> {
        let numbers = self.runs.iter().filter_map(|&(start, first)| Some(start + partition.0.checked_sub(first.0)?));
        numbers.map(|number| number as i32).find(|&number| self.partition(number) == Some(partition))
    }

    /// Those of its partitions, in order.
    pub fn ids(&self) -> impl Iterator<Item = PartitionId> {
        (0..self.partitions).map(|number| self.id(number))
    }

    /// That of its first partition, which tells it from every other topic that has had its name.
    pub fn first(&self) -> PartitionId {
        self.id(0)
    }

    /// Whether a deleted topic has had its name.
    pub fn is_recreated(&self) -> bool {
        self.forerunners.is_some()
    }

    /// Whether it began at 0 all the same. That was so before cluster version 3.
    pub fn reuses_offsets(&self) -> bool {
        self.forerunners.as_ref().is_some_and(|it| !it.ends.is_empty())
    }

    /// Where partition `number` of a deleted topic of its name has ended, if this one [reuses offsets](Topic::reuses_offsets).
    pub fn former_end(&self, number: i32) -> i64 {
        self.forerunners.as_ref().and_then(|it| it.ends.get(number as usize)).copied().unwrap_or(0)
    }

    pub(super) fn has_any(&self, ids: &BTreeSet<PartitionId>) -> bool {
        let ends = self.runs.iter().skip(1).map(|&(start, _)| start).chain([self.partitions]);
        let mut runs = self.runs.iter().zip(ends);
        runs.any(|(&(start, first), end)| ids.range(first..PartitionId(first.0 + end - start)).next().is_some())
    }

    pub(super) fn id(&self, number: u32) -> PartitionId {
        let (start, first) = self.runs[self.runs.partition_point(|&(start, _)| start <= number) - 1];
        PartitionId(first.0 + number - start)
    }
}

impl Layout {
    /// The leader of every partition, indexed by [`PartitionId`]. There is none while no broker is up, or if it is deleted.
    ///
    /// Each of the first [`Layout::homes`] brokers is home to an equal, contiguous range of each topic, so that a reader
    /// of neighbouring partitions needs few brokers. While one is down or slow, its range is split among all the others,
    /// and no other partition moves. Within that balance, a partition is then led [where it is read](super::PlaceReaders).
    pub fn leaders(&self) -> Vec<Option<BrokerId>> {
        let reluctance = |broker: &Broker| broker.is_up.then_some((broker.is_suspect, broker.stands_back));
        let least = self.brokers.iter().filter_map(reluctance).min();
        let can_lead = |broker: &Broker| broker.is_up && reluctance(broker) == least;
        let up: Vec<_> = self.brokers.iter().filter(|broker| can_lead(broker)).collect();
        let mut leaders = vec![None; self.partition_ids() as usize];
        if up.is_empty() {
            return leaders;
        }
        let all_homes = Vec::from_iter(&self.brokers[..self.homes()]);
        for topic in self.topics.values() {
            let first = topic.forerunners.as_ref().map_or(topic.first(), |it| it.first);
            let (first, count, homes) = (first.0 as usize, topic.partitions as usize, self.homes());
            // Small topics take turns, or all would start at the first broker.
            let home =
                |number| all_homes[if count < homes { (first + number) % homes } else { number * homes / count }];
            let mut own = Vec::from_iter((0..count).map(home));
            topic.move_to_readers(&mut own, &all_homes, |_| true);
            let up = topic.without_detours(&up);
            let are_homeless =
                Vec::from_iter(own.iter().map(|home| up.binary_search_by_key(&home.id, |it| it.id).is_err()));
            for number in (0..count).filter(|&number| are_homeless[number]) {
                own[number] = up[number * homes * up.len() / count % up.len()];
            }
            topic.move_to_readers(&mut own, &up, |number| are_homeless[number]);
            topic.ids().zip(own).for_each(|(id, leader)| leaders[id.0 as usize] = Some(leader.id));
        }
        leaders
    }

    /// How many partitions have ever been made.
    pub fn partition_ids(&self) -> u32 {
        self.deleted_partitions + self.topics.values().map(|topic| topic.partitions).sum::<u32>()
    }

    /// The topic of `partition`, and its number there.
    pub fn name_of(&self, partition: PartitionId) -> Option<(&str, i32)> {
        self.topics.iter().find_map(|(name, topic)| Some((name.as_str(), topic.number_of(partition)?)))
    }

    /// How many brokers share the partitions when all are up. At least one.
    pub fn homes(&self) -> usize {
        self.brokers.len().clamp(1, if self.is_spread { usize::MAX } else { FEWEST_HOMES })
    }

    /// The brokers that clients are told of: those that are up, without the suspects unless there are no others.
    pub fn serving(&self) -> impl Iterator<Item = &Broker> {
        let has_fit = self.brokers.iter().any(|broker| broker.is_up && !broker.is_suspect);
        self.brokers.iter().filter(move |broker| broker.is_up && !(broker.is_suspect && has_fit))
    }

    /// The broker whose present run is `session`.
    pub fn broker_of(&self, session: SessionId) -> Option<&Broker> {
        self.brokers.iter().find(|broker| broker.session == session)
    }
}

impl Log {
    pub(super) fn update_broker(
        &mut self,
        session: &Session,
        event: Event,
        returns_at: Option<u64>,
        version: ClusterVersion,
    ) {
        let Some(address) = session.address.clone() else { return };
        let unused = BrokerId(self.broker_ids.len() as i32 + 1);
        let id = *self.broker_ids.entry(session.node.clone()).or_insert(unused);
        let before = self.layout.broker_of(session.id);
        let stands_back = before.is_some_and(|broker| broker.stands_back);
        let returned_at = returns_at.or(before.map(|broker| broker.returned_at)).unwrap_or(0);
        let relays_again_at_ms = before.and_then(|broker| broker.relays_again_at_ms);
        let zone = (version >= ClusterVersion::THIRD).then(|| session.zone.clone());
        let brokers = &mut self.layout.brokers;
        brokers.retain(|broker| broker.id != id);
        if !matches!(event, Event::SessionEnded(_)) {
            let Session { is_up, is_suspect, .. } = *session;
            brokers.push(Broker {
                id,
                session: session.id,
                address,
                is_up,
                is_suspect,
                stands_back,
                returned_at,
                zone,
                relays_again_at_ms,
            });
            brokers.sort_by_key(|broker| broker.id);
        }
        self.layout_changed();
    }

    /// Has the brokers of machines that are leaving, or about to restart, give up their partitions.
    pub(crate) fn follow_plan(&mut self, wanted: &Blueprint, sessions: &Sessions) {
        let mut has_changed = false;
        for broker in &mut self.layout.brokers {
            let stands_back = sessions.get(broker.session).is_some_and(|it| wanted.stands_back(&it.node.machine));
            has_changed |= std::mem::replace(&mut broker.stands_back, stands_back) != stands_back;
        }
        if has_changed {
            self.layout_changed();
        }
    }

    /// Gives the topic `count` partitions in all.
    pub(super) fn grow_topic(&mut self, name: String, count: u32, version: ClusterVersion) -> &mut Topic {
        let mut forerunners = self.forerunners_of(&name);
        let mut bounds = Bounds { end: self.first_offset, ..Bounds::default() };
        if version >= ClusterVersion::THIRD {
            let origin = self.origin_for(&name);
            bounds = Bounds { start: 0, origin, end: origin };
            forerunners = match self.layout.topics.get(&name) {
                Some(grown) => grown.forerunners.clone(),
                None => forerunners.map(|it| Forerunners { ends: Vec::new(), ..it }),
            };
        }
        let new =
            Topic { lineage: (version >= ClusterVersion::FOURTH).then(|| self.lineage_of(&name)), ..Topic::default() };
        let (topic, first) = (self.layout.topics.entry(name.clone()).or_insert(new), self.partitions.len());
        self.partitions.resize(first + (count - topic.partitions) as usize, Partition::empty(bounds));
        topic.runs.push((topic.partitions, PartitionId(first as u32)));
        (topic.partitions, topic.forerunners) = (count, forerunners);
        self.layout_changed();
        self.layout.topics.entry(name).or_default()
    }

    pub(super) fn layout_changed(&mut self) {
        self.layout.version += 1;
        for (partition, leader) in self.partitions.iter_mut().zip(self.layout.leaders()) {
            partition.leader = leader;
        }
        let of_output = self.layout.topics.values().filter(|topic| topic.is_output).flat_map(Topic::ids);
        of_output.for_each(|id| self.partitions[id.0 as usize].is_output = true);
    }
}

/// Asks for [`Layout::version`], which is cheap to watch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LayoutVersion;

impl Query for LayoutVersion {
    type Reply = u64;

    fn answer(&self, catalog: &Catalog) -> u64 {
        catalog.log.layout.version
    }
}

/// Asks for [`Layout::version`], and for the bounds of those of these partitions that exist.
///
/// Unlike a [`Survey`], it costs the same however many others there are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glance(pub BTreeSet<PartitionId>);

impl Query for Glance {
    type Reply = (u64, Vec<(PartitionId, Bounds)>);

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let with_bounds = |&id: &PartitionId| Some((id, log.partitions.get(id.0 as usize)?.bounds));
        (log.layout.version, self.0.iter().filter_map(with_bounds).collect())
    }
}

/// Asks for the layout, and for every partition's bounds, indexed by [`PartitionId`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Survey;

impl Query for Survey {
    type Reply = (Layout, Vec<Bounds>);

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        (log.layout.clone(), log.partitions.iter().map(|partition| partition.bounds).collect())
    }
}
