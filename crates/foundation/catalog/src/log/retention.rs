//! Deleting old records.
//!
//! An extent mixes all of a broker's partitions, so the log is cut across all of them at once. Now and then the catalog
//! notes where every partition ends, as a *mark*. Once a mark is old enough and no hold is behind it, the partitions
//! start there, and the extents that were last written before it are let go. This needs no I/O.
//!
//! Marks can be hours apart, so two *spare* ones follow the holds closely. Otherwise shortening the retention, to make
//! room for a job that is stuck, would free nothing of those hours.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Log, index::Partition};
use crate::extents::{ExtentId, Extents, Span};

/// How many marks span the retained log. Records outstay their time by about one such part.
const MARKS: u64 = 128;

/// How much of the log, over all topics, is kept at least. A record goes once it is beyond either limit and no hold
/// needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For how long after it was appended a record is kept. Time in which the cluster is stopped does not count.
    pub age_ms: u64,
    /// How many bytes of the newest records are kept, counting one copy.
    pub bytes: u64,
}

impl Default for Retention {
    fn default() -> Retention {
        Retention { age_ms: 7 * 86_400_000, bytes: u64::MAX }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    /// The extents that the log refers to, each with the index of the last command that wrote to it.
    last_writes: BTreeMap<ExtentId, u64>,
    bytes_written: u64,
    marks: VecDeque<Mark>,
    /// The `clock_ms` and `bytes_written` of the latest mark that was no spare, even if it is gone.
    last_marked: (u64, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Mark {
    command_index: u64,
    clock_ms: u64,
    bytes_written: u64,
    ends: Vec<i64>,
    is_spare: bool,
}

impl History {
    /// Of `chunk`, `wasted_bytes` are of ranges that were not taken. They are no newer data, so they push no records out.
    pub fn note_write(&mut self, extents: &mut Extents, chunk: Span, wasted_bytes: u64, command_index: u64) {
        // Each write counts for something, or no mark would follow it, and its extent could never expire.
        self.bytes_written += (chunk.length - wasted_bytes).max(1);
        if self.last_writes.insert(chunk.extent, command_index).is_none() {
            extents.retain(chunk.extent);
        }
    }
}

impl Log {
    pub(crate) fn references(&self) -> impl Iterator<Item = ExtentId> {
        let of_sequences = self.partitions.iter().flat_map(|partition| partition.sequences.references());
        self.history.last_writes.keys().copied().chain(of_sequences)
    }

    pub(super) fn apply_retention(&mut self, extents: &mut Extents, command_index: u64, is_all_held: bool) {
        self.mark_if_due(command_index);
        while !is_all_held && let Some(mark) = self.take_expired_mark() {
            reached("log-trims");
            for (partition, &start) in self.partitions.iter_mut().zip(&mark.ends) {
                partition.trim(start);
            }
            // A page is written after all that it covers, so its extent never goes too early.
            let unneeded = self.history.last_writes.extract_if(.., |_, last_write| *last_write <= mark.command_index);
            unneeded.for_each(|(extent, _)| extents.release(extent));
        }
    }

    fn mark_if_due(&mut self, command_index: u64) {
        let (Retention { age_ms, bytes }, history) = (self.policy.retention, &self.history);
        let (elapsed_ms, written) =
            (self.clock_ms - history.last_marked.0, history.bytes_written - history.last_marked.1);
        let is_spare = elapsed_ms < age_ms / MARKS && written < bytes / MARKS;
        let is_outrun = |newest: &Mark| newest.bytes_written < history.bytes_written && !self.is_held(newest);
        if written == 0 || (is_spare && !history.marks.back().is_none_or(is_outrun)) {
            return;
        }
        let history = &mut self.history;
        if is_spare {
            // No hold is behind the newest mark, so it frees all that the spares before it would.
            let newest = history.marks.pop_back();
            history.marks.retain(|mark| !mark.is_spare);
            history.marks.extend(newest);
        } else {
            history.last_marked = (self.clock_ms, history.bytes_written);
        }
        if history.marks.len() as u64 >= 2 * MARKS {
            // Marks pile up behind a hold. With fewer, records only stay longer.
            history.marks = history.marks.drain(..).skip(1).step_by(2).collect();
        }
        // A reader in a gap has missed nothing, so no cut passes a gap before a record follows it.
        let ends = self.partitions.iter().map(Partition::end_of_records).collect();
        history.marks.push_back(Mark {
            command_index,
            clock_ms: self.clock_ms,
            bytes_written: history.bytes_written,
            ends,
            is_spare,
        });
    }

    fn is_held(&self, mark: &Mark) -> bool {
        self.groups.hold_back(&mark.ends) || self.would_lose_unknown_partition(&mark.ends)
    }

    fn take_expired_mark(&mut self) -> Option<Mark> {
        let (Retention { age_ms, bytes }, history) = (self.policy.retention, &self.history);
        let mark = history.marks.front()?;
        let is_old = self.clock_ms - mark.clock_ms >= age_ms || history.bytes_written - mark.bytes_written >= bytes;
        let may_go = is_old && (!self.is_held(mark) || planted("log-ignores-holds"));
        self.history.marks.pop_front_if(|_| may_go)
    }
}
