//! Where each source begins in its topic.
//!
//! A source's statement says that, so its node's id covers it. Two kinds of start have to be looked up in the log: where
//! the topic began when the job first read it, and a time. The coordinator does so once, and every checkpoint hands the
//! answer on.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use weir::log::Topic;
use weir::{Environment, Pipeline};
use weir_engine::Offsets;
use weir_runtime::faults::planted;
use weir_sql::views::{StoredSource, StoredView};
use weir_views::{Plan, Source, Start};

use crate::catch_up::CatchUp;
use crate::now;

pub(crate) type ByPartition = BTreeMap<u32, i64>;

/// Names the start that a source has unless it says otherwise. A time names its own.
const FIRST_READ: &str = "first read";
/// Stands for such a start if the job first read the topic before cluster version 3, and records have expired.
const UNKNOWN: i64 = -1;

/// What a time is looked up as. A source that allows compaction may accept another answer.
fn name_of(time_ms: i64, source: &Source) -> String {
    format!("{time_ms}{}", if source.allows_compaction { ", compacted" } else { "" })
}

/// The first offset of `partition` that `source` has, given the `starts` that have been looked up for its topic.
pub(crate) fn first_offset(starts: &Offsets, source: &Source, partition: u32) -> i64 {
    noted_offset(starts, source, partition).max(0)
}

fn noted_offset(starts: &Offsets, source: &Source, partition: u32) -> i64 {
    let looked_up = |name: &str| starts.get(name).and_then(|offsets| offsets.get(&partition).copied()).unwrap_or(0);
    match &source.start {
        Some(Start::At(time_ms)) => looked_up(&name_of(*time_ms, source)),
        Some(Start::Offsets(listed)) if let Some(&offset) = listed.get(&partition) => offset,
        _ => looked_up(FIRST_READ),
    }
}

/// Those that the job reads, given the `starts` of their topic. It is empty before cluster version 3.
pub(crate) fn partitions(starts: &Offsets) -> BTreeSet<u32> {
    starts.get(FIRST_READ).into_iter().flat_map(BTreeMap::keys).copied().collect()
}

/// That of each partition that the job reads. It is empty before cluster version 3, and negative if unknown.
pub(crate) fn first_offsets(starts: &Offsets, source: &Source) -> ByPartition {
    partitions(starts).into_iter().map(|partition| (partition, noted_offset(starts, source, partition))).collect()
}

/// Notes the partitions in `offsets`. Those are where the topic begins, if this `is_first_read`.
pub(crate) fn note_partitions(starts: &mut Offsets, offsets: &ByPartition, is_first_read: bool) {
    let known = starts.entry(FIRST_READ.to_owned()).or_default();
    for (&partition, &offset) in offsets {
        known.entry(partition).or_insert(if is_first_read { offset } else { 0 });
    }
}

/// Notes what can still be known of where `topic` began, if the job first read it before anything noted that.
pub(crate) async fn note_earlier_read<D>(topic: &Topic<D>, starts: &mut Offsets) -> Result<()> {
    if !starts.contains_key(FIRST_READ) {
        let earliest = topic.earliest().await?.into_iter();
        starts
            .insert(FIRST_READ.to_owned(), earliest.map(|(it, at)| (it, if at == 0 { 0 } else { UNKNOWN })).collect());
    }
    Ok(())
}

/// Looks up the time at which `source` starts, unless it has none or `starts` has it. Gives the offsets at that time.
///
/// Producers choose timestamps, so the records that are left say nothing of those that are gone. Unless Weir's own log
/// knows that all which have expired were earlier, the source needs all of the partition.
pub(crate) async fn look_up<D>(
    environment: &Environment,
    topic: &Topic<D>,
    source: &Source,
    starts: &mut Offsets,
) -> Result<Option<ByPartition>> {
    let Some(Start::At(time_ms)) = source.start else { return Ok(None) };
    if starts.contains_key(&name_of(time_ms, source)) {
        return Ok(None);
    }
    ensure!(
        time_ms <= now::ask(environment).await.now_ms(&environment.host),
        "a source of the topic '{}' has a \"start_at\" in the future. Wait until then, or give an earlier time",
        source.topic
    );
    let (offsets, earliest) = (topic.offsets_at(time_ms).await?, topic.earliest().await?);
    let expired = topic.expired_timestamps().await;
    let is_sure =
        |partition| earliest.get(partition) == Some(&0) || expired.get(partition).is_some_and(|&it| it < time_ms);
    let sure = offsets.iter().map(|(partition, &offset)| (*partition, if is_sure(partition) { offset } else { 0 }));
    starts.insert(name_of(time_ms, source), sure.collect());
    Ok(Some(offsets))
}

/// The partition and the offset of a record that compaction has removed before the offsets that were `found` for the time
/// of `source`. It may have been of a later time, wherever it lay.
pub(crate) async fn find_gap<D: 'static>(
    topic: &Topic<D>,
    source: &Source,
    found: &ByPartition,
) -> Result<Option<(u32, i64)>> {
    if source.allows_compaction || planted("start-trusts-a-compacted-topic") {
        Ok(None)
    } else {
        topic.find_gap_before(found).await
    }
}

/// The first partition in which `source` starts before the `earliest` record, and the offset of that.
pub(crate) fn first_loss(starts: &Offsets, source: &Source, earliest: &ByPartition) -> Option<(u32, i64)> {
    let mut partitions = earliest.iter().map(|(&partition, &offset)| (partition, offset));
    partitions.find(|&(partition, offset)| first_offset(starts, source, partition) < offset)
}

/// What `weir.view_sources` says of each source, by its part.
pub(crate) struct Origins(BTreeMap<usize, StoredSource>);

impl Origins {
    /// The sources have the names that the `shown` plan gives them.
    pub fn of(pipeline: &Pipeline, plan: &Plan, shown: &Plan) -> Origins {
        let describe = |(part, source): (usize, &Source)| {
            let first_offsets = first_offsets(&pipeline.starts_of(&source.topic), source).into_iter().collect();
            let node = shown.nodes.iter().find(|it| it.id == plan.nodes[part].id).unwrap_or(&plan.nodes[part]);
            let (name, topic) = (node.owner.clone(), source.topic.clone());
            (part, StoredSource { name, topic, is_known: true, first_offsets })
        };
        Origins(plan.sources().map(describe).collect())
    }

    /// Gives each of `views`, which come with their parts, its sources.
    pub fn list(mut self, catch_up: &CatchUp, views: &mut [(usize, StoredView)]) {
        for (part, view) in views {
            for (source, is_known) in catch_up.sources_of(*part) {
                let stored = self.0.get_mut(&source).expect("it is a source");
                let first_offsets = std::mem::take(&mut stored.first_offsets);
                view.sources.push(StoredSource { is_known, first_offsets, ..stored.clone() });
            }
        }
    }
}
