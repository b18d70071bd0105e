//! Retention for the topics that have their own, and the age at which their records may be compacted.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::holds::HeldOffsets;
use super::{Log, PartitionId};
use crate::extents::Extents;

/// How many marks span one age. Records outstay their time by about one such part.
const MARKS: u64 = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Aging {
    for_retention: Marks,
    for_compaction: Marks,
}

/// Where one topic's partitions ended at some times, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Marks(VecDeque<(u64, Vec<i64>)>);

impl Marks {
    /// Notes the present `ends`, and gives those before which all records are at least `age_ms` old.
    fn advance(&mut self, clock_ms: u64, age_ms: u64, ends: &[i64]) -> &[i64] {
        if self.0.back().is_none_or(|(at_ms, last)| last != ends && clock_ms - at_ms >= age_ms / MARKS) {
            self.0.push_back((clock_ms, ends.to_vec()));
        }
        let old = self.0.partition_point(|(at_ms, _)| clock_ms - at_ms >= age_ms);
        self.0.drain(..old.saturating_sub(1));
        if old > 0 { &self.0[0].1 } else { &[] }
    }
}

impl Log {
    pub(super) fn age_topics(&mut self, extents: &mut Extents, held: &HeldOffsets, version: ClusterVersion) {
        let Log { layout, aging, partitions, history, clock_ms, .. } = self;
        aging.retain(|name, _| layout.topics.get(name).is_some_and(|topic| !topic.config.0.is_empty()));
        for (name, topic) in layout.topics.iter().filter(|(_, topic)| !topic.config.0.is_empty()) {
            let (aging, config) = (aging.entry(name.clone()).or_default(), &topic.config);
            let ends = Vec::from_iter(topic.ids().map(|id| partitions[id.0 as usize].end_of_records()));
            let older_than = |marks: &mut Marks, age_ms: Option<u64>| {
                let Some(age_ms) = age_ms.filter(|&age_ms| age_ms < u64::MAX) else {
                    marks.0.clear();
                    return Vec::new();
                };
                if marks.0.is_empty() {
                    marks.0.extend(history.marks_of(topic));
                }
                marks.advance(*clock_ms, age_ms, &ends).to_vec()
            };
            let expired = older_than(&mut aging.for_retention, config.age_ms());
            let ripe = older_than(&mut aging.for_compaction, config.compacts().then(|| config.compaction_lag_ms()));
            for (number, id) in topic.ids().enumerate() {
                let partition = &mut partitions[id.0 as usize];
                let by_size = config.partition_bytes().and_then(|bytes| partition.start_for_keeping(bytes, version));
                partition.trim(extents, held.limit(id, expired.get(number).copied().max(by_size).unwrap_or(0)));
                partition.segments.ripe_end = ripe.get(number).copied().unwrap_or(0);
            }
        }
    }
}

impl Log {
    /// The offset before which the records of a topic's partition are past their retention, whether or not they are held.
    pub(super) fn end_of_expired(&self, topic: &str, number: usize, id: PartitionId) -> i64 {
        let config = &self.layout.topics[topic].config;
        let partition = &self.partitions[id.0 as usize];
        let by_size =
            config.partition_bytes().and_then(|bytes| partition.start_for_keeping(bytes, ClusterVersion::THIRD));
        let by_age = config.age_ms().map_or_else(
            || self.end_of_old(id),
            |age_ms| {
                let (at_ms, ends) = self.aging.get(topic)?.for_retention.0.front()?;
                ends.get(number).copied().filter(|_| self.clock_ms - at_ms >= age_ms)
            },
        );
        by_age.max(by_size).unwrap_or(0)
    }
}
