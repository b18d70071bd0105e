//! How much of the log an added job keeps on the disks, counting one copy.
//!
//! A record is its writer's while its topic's settings keep it, and from then on that of each job whose hold does.

use std::ops::Range;

use super::index::Partition;
use super::{Log, Topic};
use crate::extents::Extents;
use crate::jobs::JobId;

impl Log {
    /// About how many bytes of a job's output `topic` the disks would have if no other added job held any back.
    pub(crate) fn output_on_disks(&self, topic: &str, extents: &Extents) -> u64 {
        let ids = self.layout.topics.get(topic).into_iter().flat_map(Topic::ids);
        let of_partition = ids.enumerate().map(|(number, id)| {
            let partition = &self.partitions[id.0 as usize];
            let from = partition.bounds.start.max(self.end_of_expired(topic, number, id));
            let due = if self.is_compacted_but_for_added_jobs(topic) { partition.segments.due_range() } else { 0..0 };
            let all = partition.bytes_on_disks(extents, from..partition.bounds.end);
            all.saturating_sub(partition.bytes_on_disks(extents, due.start.max(from)..due.end))
        });
        of_partition.sum()
    }

    /// About how many bytes the disks keep past their retention for an added job, of its topics and of all others.
    ///
    /// A topic that would be compacted but for added jobs counts whole.
    pub(crate) fn held_on_disks(&self, job_id: JobId, extents: &Extents) -> u64 {
        let (mut own_bytes, mut shared) = (self.uncompacted_on_disks(job_id, extents), Vec::new());
        for (name, _) in self.layout.rules.inputs_of(job_id).filter(|it| !self.is_compacted_but_for_added_jobs(it.0)) {
            for (number, (id, held)) in self.offsets_held_by(job_id, name).into_iter().enumerate() {
                let partition = &self.partitions[id.0 as usize];
                if self.layout.topics[name].config.age_ms().is_some() {
                    let expired = held.max(partition.bounds.start)..self.end_of_expired(name, number, id);
                    own_bytes += partition.bytes_on_disks(extents, expired);
                } else {
                    shared.push((id, held));
                }
            }
        }
        own_bytes.saturating_add(self.expired_extents_behind(&shared, extents))
    }

    /// The part of that which lies in such topics. It stays however far the job reads.
    pub(crate) fn uncompacted_on_disks(&self, job_id: JobId, extents: &Extents) -> u64 {
        let names = self.layout.rules.inputs_of(job_id).filter(|it| self.is_compacted_but_for_added_jobs(it.0));
        let partitions = names.flat_map(|it| self.layout.topics[it.0].ids()).map(|id| &self.partitions[id.0 as usize]);
        partitions.map(|it| it.bytes_on_disks(extents, it.bounds.start..it.bounds.end)).sum()
    }

    /// What cluster version 3 takes for [all that it holds](Log::held_on_disks). It counts some records twice, and those in the bucket.
    pub(crate) fn expired_bytes_held_by(&self, job_id: JobId) -> u64 {
        let (mut own_bytes, mut shared) = (0, Vec::new());
        for (name, _) in self.layout.rules.inputs_of(job_id) {
            if self.is_compacted_but_for_added_jobs(name) {
                own_bytes += self.bytes_of(name);
                continue;
            }
            for (number, (id, held)) in self.offsets_held_by(job_id, name).into_iter().enumerate() {
                let partition = &self.partitions[id.0 as usize];
                let (from, expired) = (held.max(partition.bounds.start), self.end_of_expired(name, number, id));
                own_bytes += if from < expired { partition.bytes_between(from, expired) } else { 0 };
                shared.extend(self.layout.topics[name].config.age_ms().is_none().then_some((id, held)));
            }
        }
        own_bytes.saturating_add(self.expired_bytes_behind(&shared))
    }

    /// About how many bytes a topic's records take, wherever they lie.
    pub(crate) fn bytes_of(&self, topic: &str) -> u64 {
        let ids = self.layout.topics.get(topic).into_iter().flat_map(Topic::ids);
        ids.map(|id| &self.partitions[id.0 as usize]).map(|it| it.bytes_between(it.bounds.start, it.bounds.end)).sum()
    }

    fn is_compacted_but_for_added_jobs(&self, name: &str) -> bool {
        let compacts = self.layout.topics.get(name).is_some_and(|topic| topic.config.compacts());
        compacts && !self.jobs_fed_by(name).any(|id| id == JobId::FIRST)
    }
}

impl Partition {
    /// About how many bytes the records with these `offsets` take, apart from those that have moved to the bucket.
    fn bytes_on_disks(&self, extents: &Extents, offsets: Range<i64>) -> u64 {
        let kept = self.entries_from(offsets.start).filter(|entry| {
            // Such a page is written hours after most of its records were recoded, so its own extent says nothing of theirs.
            let is_of_recoded_pages =
                entry.level > 1 && (self.segments.end..self.recoded.end).contains(&entry.base_offset);
            !(extents.is_offloaded(entry.span.extent) || is_of_recoded_pages && extents.has_offloaded_any())
        });
        kept.map(|entry| entry.bytes_between(offsets.start, offsets.end)).sum()
    }
}
