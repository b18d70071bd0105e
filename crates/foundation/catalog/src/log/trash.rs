//! Deleted topics that can still be brought back.
//!
//! Such a topic leaves the [layout](super::Layout), so no client sees it and no broker leads it. But its partitions keep
//! their records for a day of running time, or until the disks run short. Those under the cluster's retention go on expiring.
//!
//! Nobody recodes or copies them meanwhile. So the topic refers to the newest flushes itself, and recoding goes on without it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::groups::SavedOffsets;
use super::{Committed, GroupTooLarge, Log, PartitionId, Topic};
use crate::extents::{ExtentId, Extents};
use crate::{Catalog, Command, Context, Query};

const KEPT_MS: u64 = 86_400_000;
/// Beyond this, the topic that was deleted first goes for good. Each has a copy of its groups' offsets.
const MOST_TOPICS: usize = 1000;

/// By their first partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trash {
    topics: BTreeMap<PartitionId, Trashed>,
    /// How many partitions have ever come back.
    pub undeleted_partitions: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Trashed {
    name: String,
    topic: Topic,
    /// The [`Context::index`] of its deletion.
    index: u64,
    clock_ms: u64,
    deleted_at_ms: i64,
    /// The extents in which its records may lie unrecoded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    flushes: Vec<ExtentId>,
    offsets: SavedOffsets,
}

impl Trash {
    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.topics.values().map(|trashed| &trashed.topic)
    }

    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.topics.values().flat_map(|trashed| trashed.flushes.iter().copied())
    }
}

impl Log {
    /// The offsets that a partition has passed over as its topic came back. Ask [`Catalog::jumps`], which has the others too.
    pub(crate) fn passed_over(&self, partition: PartitionId) -> impl Iterator<Item = Range<i64>> {
        let jumps = self.partitions.get(partition.0 as usize).into_iter().flat_map(|it| &it.passed_over);
        jumps.map(|&(first, next)| first..next)
    }

    /// Every topic that has records, with its name: those of the layout, and then those in the trash.
    pub(super) fn kept_topics(&self) -> impl Iterator<Item = (&str, &Topic)> {
        let trashed = self.trash.topics.values().map(|trashed| (&trashed.name, &trashed.topic));
        self.layout.topics.iter().chain(trashed).map(|(name, topic)| (name.as_str(), topic))
    }

    /// Whether a broker may give the partition new bytes. A deleted topic keeps only the extents that it had then.
    pub(super) fn is_living(&self, id: PartitionId) -> bool {
        self.partitions.get(id.0 as usize).is_some_and(|it| it.leader.is_some() || self.layout.name_of(id).is_some())
    }

    /// Keeps all that the topic `name` has, which is about to leave the layout.
    pub(super) fn put_in_trash(
        &mut self,
        extents: &mut Extents,
        name: &str,
        context: &Context,
        version: ClusterVersion,
    ) {
        let topic = self.layout.topics[name].clone();
        let has_flushes = topic.ids().any(|id| !self.partitions[id.0 as usize].entries.is_empty());
        let is_pinning = has_flushes && !planted("deleted-topic-keeps-no-flushes");
        let flushes = if is_pinning { Vec::from_iter(self.history.unrecoded()) } else { Vec::new() };
        flushes.iter().for_each(|&extent| extents.retain(extent));
        let (offsets, Context { index, now_ms: deleted_at_ms, .. }) = (self.groups.save(&topic, version), *context);
        let (name, clock_ms) = (name.to_owned(), self.clock_ms);
        let trashed = Trashed { name, topic, index, clock_ms, deleted_at_ms, flushes, offsets };
        self.trash.topics.insert(trashed.topic.first(), trashed);
        if self.trash.topics.len() > MOST_TOPICS {
            self.purge_oldest(extents, |_| true);
        }
    }

    /// Lets go of one topic at each tick, if its day is over or the disks need the room.
    pub(super) fn empty_trash(&mut self, extents: &mut Extents) {
        let (is_short, clock_ms) = (extents.is_short_of_room() || self.history.awaits_room, self.clock_ms);
        if is_short && !self.trash.topics.is_empty() {
            reached("trash-makes-room");
        }
        self.purge_oldest(extents, |oldest| is_short || clock_ms - oldest.clock_ms >= KEPT_MS);
    }

    fn purge_oldest(&mut self, extents: &mut Extents, is_due: impl Fn(&Trashed) -> bool) {
        let oldest = self.trash.topics.values().min_by_key(|trashed| trashed.index);
        if let Some(first) = oldest.filter(|oldest| is_due(oldest)).map(|oldest| oldest.topic.first()) {
            self.purge(extents, first);
        }
    }

    /// Lets go of the topic in the trash that began with the partition `first`, if there is one.
    pub(super) fn purge(&mut self, extents: &mut Extents, first: PartitionId) {
        let Some(Trashed { topic, flushes, .. }) = self.trash.topics.remove(&first) else { return };
        topic.ids().for_each(|id| self.partitions[id.0 as usize].clear(extents));
        flushes.into_iter().for_each(|extent| extents.release(extent));
    }
}

/// Why a deleted topic stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum TrashRefusal {
    #[error("that topic has been brought back already, or is gone for good")]
    Unknown,
    #[error("another topic is called `{0}` now. Delete that one first: it can then be brought back in its turn")]
    NameIsTaken(String),
    #[error("the topic is compacted or was a job's output, and the job now reads a topic of its name")]
    JobReadsName,
}

/// Brings back the deleted topic with this first partition, with its id, its settings and its groups' offsets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UndeleteTopic(pub PartitionId);

impl Command for UndeleteTopic {
    type Reply = Result<(), TrashRefusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Catalog { log, extents, plan, .. } = catalog;
        let Trashed { name, topic, .. } = log.trash.topics.get(&self.0).ok_or(TrashRefusal::Unknown)?;
        if log.layout.topics.contains_key(name) {
            return Err(TrashRefusal::NameIsTaken(name.clone()));
        } else if (topic.config.compacts() || topic.is_output) && log.feeds_job(name) {
            return Err(TrashRefusal::JobReadsName);
        }
        let Trashed { name, mut topic, flushes, offsets, .. } =
            log.trash.topics.remove(&self.0).expect("it was just found");
        // Consumers may have positions in a later topic of its name, and would skip the records that got those offsets.
        let is_followed = log.deleted_topics.is_followed(&name, &topic) && !planted("undeleted-topic-reuses-offsets");
        if is_followed {
            reached("undeleted-topic-jumps");
            let next = log.origin_for(&name);
            for id in topic.ids() {
                let partition = &mut log.partitions[id.0 as usize];
                partition.passed_over.retain(|(_, end)| *end > partition.bounds.start);
                partition.passed_over.push((std::mem::replace(&mut partition.bounds.end, next), next));
            }
        }
        if plan.version >= ClusterVersion::FOURTH {
            // A job may have asked for its name to be kept for ever meanwhile, and does so only once.
            log.layout.rules.add_defaults(&name, &mut topic.config);
            // What is known of the name's last topic says nothing of this one's producers.
            log.allow_repeats(&name);
            topic.epochs.end_life();
            topic.lineage.insert(log.lineage_of(&name)).has_gone_back |= is_followed;
        }
        log.deleted_topics.remove(&name, &topic);
        log.history.take_back(extents, flushes, context.index);
        log.groups.put_back(offsets, log.clock_ms);
        log.layout.deleted_partitions -= topic.partitions;
        log.trash.undeleted_partitions = log.trash.undeleted_partitions.saturating_add(topic.partitions);
        log.layout.topics.insert(name.clone(), topic);
        log.layout_changed();
        // To the epochs in between, it is a new topic.
        catalog.date_topic(&name);
        Ok(())
    }
}

/// Lets go of the deleted topic with this first partition, for good.
///
/// From cluster version 4 its bytes are then [erased](super::Layout::is_erasing), which means writing the whole log again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PurgeTopic(pub PartitionId);

impl Command for PurgeTopic {
    type Reply = Result<(), TrashRefusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Trashed { topic, .. } = catalog.log.trash.topics.get(&self.0).ok_or(TrashRefusal::Unknown)?;
        let was_written = topic.ids().any(|id| {
            let bounds = catalog.log.partitions[id.0 as usize].bounds;
            catalog.records_within(id, bounds.origin..bounds.end) > 0
        });
        let Catalog { log, extents, plan, .. } = catalog;
        log.purge(extents, self.0);
        if was_written && plan.version >= ClusterVersion::FOURTH {
            log.begin_erasure(extents, context.index);
        }
        Ok(())
    }
}

/// Asks for the deleted topics that can be brought back, in the order of their deletion.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListTrash;

/// One of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedTopic {
    /// The name that it had.
    pub name: String,
    /// Its first partition, which tells it from the others of that name.
    pub number: PartitionId,
    /// How many partitions it has.
    pub partitions: u32,
    /// It has at most so many.
    pub records: u64,
    /// When it was deleted, in milliseconds since 1970.
    pub deleted_at_ms: i64,
    /// For how much longer it is kept, while the cluster runs.
    pub kept_for_ms: u64,
}

impl Query for ListTrash {
    type Reply = Vec<DeletedTopic>;

    fn answer(&self, catalog @ Catalog { log, .. }: &Catalog) -> Vec<DeletedTopic> {
        let mut all = Vec::from_iter(log.trash.topics.values());
        all.sort_by_key(|trashed| trashed.index);
        let records = |id: PartitionId| {
            let partition = &log.partitions[id.0 as usize];
            catalog.records_within(id, partition.bounds.earliest()..partition.end_of_records())
        };
        let describe = |Trashed { name, topic, clock_ms, deleted_at_ms, .. }: &Trashed| DeletedTopic {
            name: name.clone(),
            number: topic.first(),
            partitions: topic.partitions,
            records: topic.ids().map(records).sum(),
            deleted_at_ms: *deleted_at_ms,
            kept_for_ms: KEPT_MS.saturating_sub(log.clock_ms - clock_ms),
        };
        all.into_iter().map(describe).collect()
    }
}

/// Asks for the offsets that a group will have again if deleted topics are brought back, by their names and partitions.
///
/// A name that a topic has now is left out. One that several deleted topics have had gets `None`, if the group has an offset in
/// any of them: whichever offset a consumer were told, it could skip records of the one that comes back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrashedOffsets {
    /// The group's id.
    pub group: String,
    /// The most that they may [take](Committed::bytes) together.
    pub most_bytes: usize,
}

impl Query for TrashedOffsets {
    type Reply = Result<BTreeMap<String, Option<BTreeMap<i32, Committed>>>, GroupTooLarge>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let mut by_name = BTreeMap::<&String, Vec<&Trashed>>::new();
        for trashed in log.trash.topics.values().filter(|it| !log.layout.topics.contains_key(&it.name)) {
            by_name.entry(&trashed.name).or_default().push(trashed);
        }
        by_name.retain(|_, all| all.iter().any(|it| log.groups.saved_for(&self.group, &it.offsets).next().is_some()));
        let saved = by_name
            .values()
            .filter(|all| all.len() == 1)
            .flat_map(|all| log.groups.saved_for(&self.group, &all[0].offsets));
        let bytes = saved.map(|(_, committed)| committed.bytes()).sum();
        if bytes > self.most_bytes {
            return Err(GroupTooLarge { bytes });
        }
        let own = |Trashed { topic, offsets, .. }: &Trashed| {
            let saved = log.groups.saved_for(&self.group, offsets);
            saved.filter_map(|(id, committed)| Some((topic.number_of(id)?, committed.clone()))).collect()
        };
        Ok(by_name.into_iter().map(|(name, all)| (name.clone(), (all.len() == 1).then(|| own(all[0])))).collect())
    }
}
