//! The old part of a partition, where it has been written again by itself.
//!
//! A flush mixes all of a broker's partitions in one extent, which goes when the cluster's retention says so. Records that
//! must outlast it are first copied to *segments*, each in an extent of its own. Compaction is the same copy, but leaves
//! out the records that later ones have replaced. The partition's leader does both, as [`DueRewrites`] tells it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::index::{Partition, cut_before};
use super::{BrokerId, Entry, Log, PartitionId, TopicConfig, Unmoved};
use crate::extents::{ExtentId, Extents};
use crate::{Catalog, Command, Context, Query};

/// A segment takes no more records at this size.
pub const FULL_SEGMENT_BYTES: u64 = 32 << 20;
/// A smaller one never moves to the bucket, so that a later one can take it in.
pub const LEAST_SETTLED_BYTES: u64 = 1 << 20;
/// Records that could not be copied are tried again this often, and at least 16 times within the cluster's retention.
const RETRY_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Segments {
    /// Grows with each [`Rewrite`], and each [`Recode`](super::Recode).
    pub version: u64,
    /// The partition's records before this offset are here, or are gone.
    pub end: i64,
    /// In order of offset. Each is a page, whose pieces lie in the same extent.
    pub entries: Vec<Entry>,
    /// The records before this offset are old enough to be compacted.
    pub ripe_end: i64,
    /// No two records before this offset have the same key.
    clean_end: i64,
    /// How far any compaction has gathered records into new batches, even one that was not finished.
    #[serde(default)]
    sifted_end: i64,
    /// An earlier `clean_end` with tombstones before it, and when it was reached.
    tombstones: Option<(i64, u64)>,
    /// The extents of records that could not be copied, each with an offset after those. A disk may yet be put back.
    #[serde(default)]
    unmoved: BTreeMap<ExtentId, i64>,
    /// Where each segment with such records ends, and when it was written. They may need pieces or a dictionary in other
    /// extents, which only the cluster's retention keeps.
    #[serde(default)]
    incomplete: BTreeMap<i64, u64>,
    /// See [`CountCompactions`].
    #[serde(default)]
    pub compactions: u64,
    /// Their end when the cluster's version became 3. Version 1 did not note a compaction that it never finished.
    #[serde(default)]
    unnoted_end: i64,
}

impl Segments {
    pub fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.entries.iter().map(|entry| entry.span.extent).chain(self.unmoved.keys().copied())
    }

    /// Whether they have all their records, and so need no other extent.
    pub fn is_complete(&self) -> bool {
        self.incomplete.is_empty()
    }

    pub fn sifted_end(&self) -> i64 {
        self.sifted_end.max(self.clean_end)
    }

    /// The records that are old enough to be compacted, and have not been.
    pub fn due_range(&self) -> std::ops::Range<i64> {
        self.clean_end..self.compaction_end()
    }

    fn compaction_end(&self) -> i64 {
        self.ripe_end.max(self.clean_end)
    }

    /// Lets go of those that lie wholly before `start`.
    pub fn trim(&mut self, extents: &mut Extents, start: i64) {
        let count = self.entries.partition_point(|entry| entry.next_offset <= start);
        self.entries.drain(..count).for_each(|entry| extents.release(entry.span.extent));
        self.unmoved.extract_if(.., |_, end| *end <= start).for_each(|(extent, _)| extents.release(extent));
        self.incomplete.retain(|&end, _| end > start);
    }
}

/// Asks how many steps of compaction one partition has had, or each. Those with none are left out.
///
/// While the count stands still, no record between the partition's bounds goes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountCompactions(pub Option<PartitionId>);

impl Query for CountCompactions {
    type Reply = BTreeMap<PartitionId, u64>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        let ids = self.0.map_or(0..log.partitions.len() as u32, |id| id.0..id.0.saturating_add(1));
        let count = |id: u32| Some((PartitionId(id), log.partitions.get(id as usize)?.segments.compactions));
        ids.filter_map(count).filter(|(_, count)| *count > 0).collect()
    }
}

/// Asks, for each partition of a topic, for an offset from which on compaction has removed no record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactedEnds(pub String);

impl Query for CompactedEnds {
    type Reply = Vec<i64>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<i64> {
        let ids = log.layout.topics.get(&self.0).into_iter().flat_map(|topic| topic.ids());
        ids.map(|id| &log.partitions[id.0 as usize].segments).map(|it| it.sifted_end().max(it.unnoted_end)).collect()
    }
}

/// Asks which of the partitions that a broker leads have records to copy or to compact.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueRewrites(pub BrokerId);

/// Records to write again. That may take several steps, each with its [`Rewrite`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewriting {
    /// Whose they are.
    pub partition: PartitionId,
    /// How many steps the partition has had.
    pub version: u64,
    /// The first offset.
    pub from: i64,
    /// The offset after the last. If a piece goes across it, the broker takes all of that.
    pub to: i64,
    /// Without this, all are kept.
    pub compaction: Option<Compaction>,
}

/// Which records a [`Rewriting`] may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// The records from here to `end` replace earlier ones with their keys.
    pub clean_end: i64,
    /// No record from here on is touched.
    pub end: i64,
    /// Tombstones before this offset have been seen for long enough.
    pub tombstones_end: i64,
    /// If the disks lack the room for all of the new records: how many bytes may be left of those.
    #[serde(default)]
    pub room: Option<u64>,
}

impl Query for DueRewrites {
    type Reply = Vec<Rewriting>;

    fn answer(&self, catalog: &Catalog) -> Vec<Rewriting> {
        let (log, held) = (&catalog.log, catalog.held_offsets());
        let leeway = log.leeway(&catalog.extents, &held);
        let due = log.configured_partitions().filter_map(|(name, config, id)| {
            let partition = Some(&log.partitions[id.0 as usize]).filter(|it| it.leader == Some(self.0))?;
            let may_compact = log.may_compact(name) && held.allow(id, partition.segments.compaction_end());
            let limit = log.copy_limit(id, leeway);
            let compacting = |limit| may_compact.then(|| partition.due_compaction(id, config, log, limit)).flatten();
            // Only the broker can find out how little a compaction would leave.
            let room = Some(catalog.extents.room_for_copies() / u64::from(log.layout.topics[name].partitions));
            let within_room =
                |work: Rewriting| Rewriting { compaction: work.compaction.map(|it| Compaction { room, ..it }), ..work };
            let copying = || partition.due_copy(&catalog.extents, id, log.end_to_copy(id, config)?.min(limit));
            let due = compacting(limit).or_else(copying).or_else(|| partition.due_retry(id, log));
            due.or_else(|| compacting(i64::MAX).map(within_room))
        });
        let mut due = Vec::from_iter(due);
        if let Some(stage) = log.stage_of_erasure(&catalog.extents) {
            let busy = BTreeSet::from_iter(due.iter().map(|work| work.partition));
            due.extend(log.partition_names().filter_map(|(id, ..)| {
                let partition = Some(&log.partitions[id.0 as usize])
                    .filter(|it| it.leader == Some(self.0) && !busy.contains(&id))?;
                let end = Some(stage.end_of(id)).filter(|&end| end > partition.bounds.origin);
                end.and_then(|end| partition.due_copy(&catalog.extents, id, end))
                    .or_else(|| partition.due_retry(id, log))
            }));
        }
        due
    }
}

/// Asks for the plain copies that a broker's partitions need, even where a compaction is due. Recoding waits for those.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DueCopies {
    /// The broker.
    pub leader: BrokerId,
    /// The compaction that it has under way. No copy takes in the segments of its partition.
    pub beside: Rewriting,
}

impl Query for DueCopies {
    type Reply = Vec<Rewriting>;

    fn answer(&self, catalog @ Catalog { log, extents, .. }: &Catalog) -> Vec<Rewriting> {
        let leeway = log.leeway(extents, &catalog.held_offsets());
        let due = log.configured_partitions().filter_map(|(_, config, id)| {
            // One with recoded records reaches the goal by recoding.
            let is_wanted = |it: &&Partition| it.leader == Some(self.leader) && !it.has_recoded_records();
            let partition = Some(&log.partitions[id.0 as usize]).filter(is_wanted)?;
            let copy = partition.due_copy(extents, id, log.end_to_copy(id, config)?.min(log.copy_limit(id, leeway)))?;
            if id != self.beside.partition {
                return Some(copy);
            }
            (self.beside.version == copy.version).then_some(Rewriting { from: partition.start_of_shared(), ..copy })
        });
        due.collect()
    }
}

impl Log {
    /// Notes which records may have been compacted before cluster version 3, which begins now.
    pub(crate) fn note_earlier_segments(&mut self) {
        self.partitions.iter_mut().for_each(|it| it.segments.unnoted_end = it.segments.end);
    }

    /// Those of the topics that have settings of their own.
    pub(super) fn configured_partitions(&self) -> impl Iterator<Item = (&String, &TopicConfig, PartitionId)> {
        let topics = self.layout.topics.iter().filter(|(_, topic)| !topic.config.0.is_empty());
        topics.flat_map(|(name, topic)| topic.ids().map(move |id| (name, &topic.config, id)))
    }

    /// Whether a topic's records are sure to need segments. They then go there early: once the disks are full, they could not.
    pub(super) fn needs_segments(&self, config: &TopicConfig) -> bool {
        config.compacts() || config.age_ms().is_some_and(|age_ms| age_ms > self.policy.retention.age_ms)
    }

    /// Up to where a partition should copy its records out of the shared extents.
    pub(super) fn end_to_copy(&self, id: PartitionId, config: &TopicConfig) -> Option<i64> {
        let early = self.history.goal_of(id).max(Some(self.partitions[id.0 as usize].recoded.end));
        early.filter(|_| self.needs_segments(config)).max(config.age_ms().and(self.end_of_old(id)))
    }

    /// A job counts every record, and may go back to a savepoint to do so again.
    pub(crate) fn may_compact(&self, topic: &str) -> bool {
        self.layout.topics.get(topic).is_some_and(|topic| topic.config.compacts())
            && self.jobs_needing(topic).next().is_none()
    }
}

impl Partition {
    fn due_copy(&self, extents: &Extents, partition: PartitionId, to: i64) -> Option<Rewriting> {
        let mut from = Some(self.start_of_shared()).filter(|&from| from < to)?;
        // Small segments are taken in, so that their sizes double, and a topic that grows slowly has few.
        let mut bytes = self.bytes_between(from, to);
        for last in self.segments.entries.iter().rev() {
            if last.bytes > 2 * bytes
                || last.bytes + bytes > FULL_SEGMENT_BYTES.min(extents.room_for_copies())
                || extents.is_offloaded(last.span.extent)
            {
                break;
            }
            (from, bytes) = (last.base_offset.max(self.bounds.start), bytes + last.bytes);
        }
        Some(Rewriting { partition, version: self.segments.version, from, to, compaction: None })
    }

    fn due_retry(&self, partition: PartitionId, log: &Log) -> Option<Rewriting> {
        let Segments { version, entries, incomplete, .. } = &self.segments;
        let (&to, &written_ms) = incomplete.iter().min_by_key(|&(_, written_ms)| written_ms)?;
        let from = entries.get(entries.partition_point(|it| it.next_offset < to))?.base_offset.max(self.bounds.start);
        let has_waited = log.clock_ms - written_ms >= RETRY_MS.min(log.policy.retention.age_ms / 16);
        let is_due = has_waited && !planted("log-never-retries-copy");
        is_due.then_some(Rewriting { partition, version: *version, from, to, compaction: None })
    }

    fn due_compaction(&self, partition: PartitionId, config: &TopicConfig, log: &Log, limit: i64) -> Option<Rewriting> {
        let (segments, from) = (&self.segments, self.bounds.start);
        let (clean_end, end) = (segments.clean_end.max(from), segments.compaction_end().min(limit));
        let expired = segments.tombstones.filter(|&(_, since_ms)| log.clock_ms - since_ms >= config.tombstone_ms());
        let (dirty, all) = (self.bytes_between(clean_end, end) as f64, self.bytes_between(from, end) as f64);
        let is_late = config.most_compaction_lag_ms().is_some_and(|ms| log.greatest_age_ms(partition, clean_end) >= ms);
        let is_due = expired.is_some() || (clean_end < end && (is_late || dirty >= all * config.dirty_ratio()));
        let across = segments.entries.iter().find(|entry| entry.base_offset < end && end < entry.next_offset);
        let compaction =
            Some(Compaction { clean_end, end, tombstones_end: expired.map_or(0, |(end, _)| end), room: None });
        let to = across.map_or(end, |entry| entry.next_offset);
        (is_due && from < end).then_some(Rewriting { partition, version: segments.version, from, to, compaction })
    }
}

/// Puts a segment in the place of some of a partition's records. Replies whether it did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewrite {
    /// The records. Nothing changes if the partition has had another step since they were read.
    pub step: Rewriting,
    /// What is left of them, if anything is. It must be confirmed.
    pub segment: Option<Entry>,
    /// What else its page refers to.
    pub unmoved: Unmoved,
    /// If this step ends a compaction, whether that has left any tombstone.
    pub leaves_tombstones: Option<bool>,
}

impl Command for Rewrite {
    type Reply = bool;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> bool {
        let (Rewriting { partition: id, version, from, to, compaction }, held) = (self.step, catalog.held_offsets());
        let Catalog { log, extents, plan, .. } = catalog;
        let Some((name, _)) = log.layout.name_of(id) else { return false };
        let may_compact = |it: Compaction| log.may_compact(name) && held.allow(id, it.end);
        let is_allowed = compaction.is_none_or(may_compact) || planted("log-compacts-past-holds");
        // A compaction that waited for the bucket would hold up all recoding and retention.
        let may_settle = !log.may_compact(name) || planted("log-offloads-compacted-topics");
        let partition = &mut log.partitions[id.0 as usize];
        let is_current = version == partition.segments.version && from <= partition.start_of_shared();
        if !is_allowed || !is_current || self.segment.is_some_and(|it| extents.check(it.span).is_err()) {
            reached("log-refuses-rewrite");
            return false;
        }

        self.segment.iter().for_each(|segment| extents.retain(segment.span.extent));
        if let Some(segment) = self.segment.filter(|it| may_settle && it.bytes >= LEAST_SETTLED_BYTES) {
            extents.settle(segment.span.extent);
        }
        partition.note_cuts(self.step, &self.unmoved, plan.version);
        cut_before(&mut partition.entries, to);
        cut_before(&mut partition.recoded.entries, to);
        let segments = &mut partition.segments;
        if let Some(compaction) = compaction.filter(|_| plan.version >= ClusterVersion::SECOND) {
            segments.sifted_end = segments.sifted_end.max(to.min(compaction.end));
        }
        // A retry must not keep yet more flushes.
        if to > segments.end {
            log.history.note_unmoved(&self.unmoved, context.index);
        }
        let incomplete = self.segment.filter(|_| !self.unmoved.extents.is_empty());
        segments.incomplete.retain(|&end, _| end <= from || end > to);
        segments.incomplete.extend(incomplete.map(|segment| (segment.next_offset, log.clock_ms)));
        for extent in self.unmoved.extents {
            if extents.contains(extent) {
                let end = segments.unmoved.entry(extent).or_insert_with(|| {
                    extents.retain(extent);
                    to
                });
                *end = to.max(*end);
            }
        }
        let mut later = segments.entries.split_off(segments.entries.partition_point(|it| it.next_offset <= from));
        cut_before(&mut later, to).into_iter().for_each(|entry| extents.release(entry.span.extent));
        segments.entries.extend(self.segment.into_iter().chain(later));
        (segments.version, segments.end) = (version + 1, segments.end.max(to));
        segments.compactions += u64::from(compaction.is_some() && plan.version >= ClusterVersion::SECOND);
        // Retention may have passed it meanwhile.
        segments.trim(extents, partition.bounds.start);

        if let Some((Compaction { end, tombstones_end, .. }, has_any)) = compaction.zip(self.leaves_tombstones) {
            let waiting = segments.tombstones.filter(|&(end, _)| end > tombstones_end);
            segments.tombstones = has_any.then(|| waiting.unwrap_or((end, log.clock_ms)));
            segments.clean_end = end;
        }
        true
    }
}
