//! Deleting old records.
//!
//! An extent mixes all of a broker's partitions, so the log is cut across all of them at once. Now and then the catalog
//! notes where every partition ends, as a *mark*. Once a mark is old enough and no hold is behind it, the partitions
//! start there, and the extents that were last written before it are let go. This needs no I/O.
//!
//! A topic with a retention of its own is [cut by itself](super::aging). A mark waits until the records that such a topic
//! still needs have been [copied](super::segments).
//!
//! Marks can be hours apart, so two *spare* ones follow the holds closely. Otherwise shortening the retention, to make
//! room for a job that is stuck, would free nothing of those hours.
//!
//! A mark also serves as the goal of [recoding](super::recoding).

use std::collections::{VecDeque, vec_deque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::{Log, PartitionId, Topic, Unmoved, holds::HeldOffsets, index::Partition};
use crate::extents::{ExtentId, Extents};
use crate::paged::PagedMap;

/// How many marks span the retained log. Records outstay their time by about one such part.
const MARKS: u64 = 128;
/// Records that are this old and not recoded are a backlog, as after an upgrade.
const BACKLOG_MS: u64 = 1_800_000;
/// So many goals may queue behind one that takes long.
const LATER_GOALS: usize = 64;
/// One tick looks at so many of the log's extents, and lets go of so many.
const SEARCHED_EXTENTS: usize = 65_536;
const RELEASED_EXTENTS: usize = 256;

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
    /// The extents that the log refers to.
    last_writes: PagedMap<ExtentId, LastWrite>,
    bytes_written: u64,
    marks: VecDeque<Mark>,
    /// The `clock_ms` and `bytes_written` of the latest mark that was no spare, even if it is gone.
    last_marked: (u64, u64),
    /// The index of the last mark that expired, and the next extent to look at, until all before that mark are let go.
    #[serde(default)]
    releasing: Option<(u64, ExtentId)>,
    /// Up to where the log is being [recoded](super::recoding).
    #[serde(default)]
    goal: Option<Mark>,
    /// Whether no broker is to begin on that, because the disks lack the room.
    #[serde(default)]
    pub awaits_room: bool,
    /// The goals that have fallen due meanwhile. If room is short, the log catches up by way of these.
    #[serde(default)]
    later_goals: Vec<Mark>,
    /// The last goal, without its ends.
    #[serde(default)]
    reached: Mark,
    /// The newest extent, and the command's index, when a page was last found unreadable. Only retention frees those up to it.
    #[serde(default)]
    in_doubt: (ExtentId, u64),
}

/// For how long the log needs one of its extents.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LastWrite {
    /// That of the last command that wrote to it.
    pub command_index: u64,
    /// Whether it has recoded records, or others that are to stay there. Only retention frees it then.
    pub outlasts_recoding: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Mark {
    pub command_index: u64,
    pub clock_ms: u64,
    bytes_written: u64,
    ends: Vec<i64>,
    is_spare: bool,
}

impl Mark {
    pub fn end_of(&self, partition: PartitionId) -> i64 {
        self.ends.get(partition.0 as usize).copied().unwrap_or(0)
    }
}

impl History {
    /// For bytes that come under the cluster's retention without a flush. Nothing more may be written.
    pub fn demand_mark(&mut self) {
        self.bytes_written += 1;
    }

    /// The extents that have been written since the last goal was reached. Any record that is not recoded lies in one.
    pub fn unrecoded(&self) -> impl Iterator<Item = ExtentId> {
        let is_flush = |last: &LastWrite| !last.outlasts_recoding || last.command_index > self.reached.command_index;
        self.last_writes.iter().filter(move |(_, last)| is_flush(last)).map(|(&extent, _)| extent)
    }

    /// Takes over a reference to each of these `flushes`, as if they had just been written. Some are dictionaries, which
    /// no recoding may free.
    pub fn take_back(&mut self, extents: &mut Extents, flushes: Vec<ExtentId>, command_index: u64) {
        for extent in flushes {
            self.keep(extents, extent, LastWrite { command_index, outlasts_recoding: true });
            extents.release(extent);
        }
        self.demand_mark();
    }

    /// The time of each mark, and where the partitions of `topic` ended then.
    pub fn marks_of(&self, topic: &Topic) -> impl Iterator<Item = (u64, Vec<i64>)> {
        self.marks.iter().map(|mark| (mark.clock_ms, topic.ids().map(|id| mark.end_of(id)).collect()))
    }

    /// The write counts as `bytes`. Ranges that were not taken are no newer data, so they are to push no records out.
    pub fn note_write(&mut self, extents: &mut Extents, extent: ExtentId, bytes: u64, command_index: u64) {
        // Each write counts for something, or no mark would follow it, and its extent could never expire.
        self.bytes_written += bytes.max(1);
        self.keep(extents, extent, LastWrite { command_index, outlasts_recoding: false });
    }

    /// Keeps the `extent` of a dictionary for as long as the records up to that command.
    pub fn note_keys(&mut self, extents: &mut Extents, extent: ExtentId, command_index: u64) {
        self.keep(extents, extent, LastWrite { command_index, outlasts_recoding: true });
    }

    /// Keeps `extent`, if it lives, for as long as the records before the goal.
    pub fn note_settled(&mut self, extents: &mut Extents, extent: ExtentId) {
        if let Some(goal) = self.goal.as_ref().filter(|_| extents.contains(extent)) {
            // An unreadable page may go beyond the goal.
            let command_index = goal.command_index.max(self.in_doubt.1);
            self.keep(extents, extent, LastWrite { command_index, outlasts_recoding: true });
        }
    }

    pub fn note_unmoved(&mut self, unmoved: &Unmoved, command_index: u64) {
        if let Some(&newest) = self.last_writes.last_key().filter(|_| unmoved.has_page) {
            self.in_doubt = (newest, command_index);
        }
    }

    fn keep(&mut self, extents: &mut Extents, extent: ExtentId, write: LastWrite) {
        let mut last = self.last_writes.get(&extent).copied().unwrap_or_default();
        last.command_index = last.command_index.max(write.command_index);
        last.outlasts_recoding |= write.outlasts_recoding;
        if self.last_writes.insert(extent, last).is_none() {
            extents.retain(extent);
        }
    }

    /// Up to where `partition` is to leave its flushes now.
    pub fn goal_of(&self, partition: PartitionId) -> Option<i64> {
        self.goal.as_ref().map(|goal| goal.end_of(partition))
    }

    pub fn is_settled(&self) -> bool {
        self.reached.bytes_written == self.bytes_written && self.releasing.is_none()
    }

    /// Has the next ticks let go of the extents that were last written up to that command.
    pub fn release_up_to(&mut self, command_index: u64) {
        self.releasing = Some((command_index.max(self.releasing.unwrap_or_default().0), ExtentId::default()));
    }

    /// Has the next ticks look at all of the log's extents.
    fn review_extents(&mut self) {
        self.release_up_to(0);
    }

    /// If they are too many, the two that are smallest together become one.
    fn queue_goal(&mut self, goal: Mark) {
        let goals = &mut self.later_goals;
        goals.push(goal);
        let joined_bytes = |&place: &usize| goals[place + 1].bytes_written - goals[place - 1].bytes_written;
        if let Some(place) = (1..goals.len() - 1).min_by_key(joined_bytes).filter(|_| goals.len() > LATER_GOALS) {
            goals.remove(place);
        }
    }

    fn release_batch(&mut self, extents: &mut Extents) {
        let Some((expired, first)) = self.releasing.take() else { return };
        let mut unneeded = Vec::new();
        for (searched, (&extent, last)) in self.last_writes.iter_from(first).enumerate() {
            if searched == SEARCHED_EXTENTS || unneeded.len() == RELEASED_EXTENTS {
                self.releasing = Some((expired, extent));
                break;
            }
            if self.awaits_room && !last.outlasts_recoding && !planted("log-keeps-waiting-flushes") {
                extents.settle(extent);
            }
            // A page is written after all that it covers, so its extent never goes too early.
            let is_recoded =
                !last.outlasts_recoding && last.command_index <= self.reached.command_index && extent > self.in_doubt.0;
            unneeded.extend((last.command_index <= expired || is_recoded).then_some(extent));
        }
        for extent in unneeded {
            self.last_writes.remove(&extent);
            extents.release(extent);
        }
    }
}

fn with_own_retention<'a>(topics: impl Iterator<Item = &'a Topic>, has_own: bool) -> impl Iterator<Item = PartitionId> {
    topics.filter(move |topic| topic.config.age_ms().is_some() == has_own).flat_map(Topic::ids)
}

impl Log {
    pub(crate) fn is_releasing(&self) -> bool {
        self.history.releasing.is_some()
    }

    pub(crate) fn last_writes(&self) -> &PagedMap<ExtentId, LastWrite> {
        &self.history.last_writes
    }

    pub(crate) fn set_last_writes(&mut self, last_writes: PagedMap<ExtentId, LastWrite>) {
        self.history.last_writes = last_writes;
    }

    pub(crate) fn references(&self) -> impl Iterator<Item = ExtentId> {
        let of_sequences = self.partitions.iter().flat_map(|partition| partition.sequences.references());
        self.record_references().chain(of_sequences)
    }

    pub(super) fn record_references(&self) -> impl Iterator<Item = ExtentId> {
        let of_segments = self.partitions.iter().flat_map(|partition| partition.segments.references());
        self.history.last_writes.keys().copied().chain(of_segments).chain(self.trash.references())
    }

    pub(super) fn apply_retention(
        &mut self,
        extents: &mut Extents,
        command_index: u64,
        held: &HeldOffsets,
        version: ClusterVersion,
    ) {
        self.mark_if_due(command_index, held);
        while !held.is_all_held
            && let Some(mark) = self.take_expired_mark(held)
        {
            reached("log-trims");
            self.trim_to(extents, &mark);
            self.history.release_up_to(mark.command_index);
        }
        // Their extents wait for another topic's copy, which may take long. The records need not.
        if let Some(mark) = self.due_marks(held).next_back().filter(|_| version >= ClusterVersion::SECOND).cloned() {
            self.trim_to(extents, &mark);
        }
        self.advance_goal(command_index, extents.room_for_input());
        self.history.release_batch(extents);
    }

    fn trim_to(&mut self, extents: &mut Extents, mark: &Mark) {
        for id in Vec::from_iter(self.under_retention().map(|(_, id)| id)) {
            self.partitions[id.0 as usize].trim(extents, mark.end_of(id));
        }
    }

    /// The partitions that the cluster's retention cuts, with their topics' names. Those of deleted topics are among them.
    fn under_retention(&self) -> impl Iterator<Item = (&str, PartitionId)> {
        let topics = self.kept_topics().filter(|(_, topic)| topic.config.age_ms().is_none());
        topics.flat_map(|(name, topic)| topic.ids().map(move |id| (name, id)))
    }

    /// Those that wait for nothing but a copy.
    fn due_marks(&self, held: &HeldOffsets) -> vec_deque::Iter<'_, Mark> {
        let is_due = |mark: &Mark| !held.is_all_held && self.is_old(mark) && !self.is_unread(mark, held);
        self.history.marks.range(..self.history.marks.partition_point(is_due))
    }

    /// The first of those with which an extent goes, and the size of the extents that recoded records before it lie in.
    pub(super) fn next_mark_to_free_room(&self, extents: &Extents, held: &HeldOffsets) -> Option<(&Mark, u64)> {
        self.due_marks(held).next()?;
        let oldest = || self.history.last_writes.iter().take(SEARCHED_EXTENTS);
        let first = oldest().map(|(_, last)| last.command_index).min()?;
        let mark = self.due_marks(held).find(|mark| mark.command_index >= first)?;
        let recoded = || oldest().filter(|(_, last)| last.outlasts_recoding).map(|(id, it)| (*id, it.command_index));
        let across = recoded().map(|(_, index)| index).filter(|&index| index >= mark.command_index).min();
        let before = recoded().filter(|&(_, index)| across.is_none_or(|across| index <= across));
        Some((mark, before.map(|(extent, _)| extents.confirmed_bytes(extent)).sum()))
    }

    fn mark_if_due(&mut self, command_index: u64, held: &HeldOffsets) {
        let (Retention { age_ms, bytes }, history) = (self.policy.retention, &self.history);
        let (elapsed_ms, written) =
            (self.clock_ms - history.last_marked.0, history.bytes_written - history.last_marked.1);
        let is_spare = elapsed_ms < age_ms / MARKS && written < bytes / MARKS;
        let is_outrun = |newest: &Mark| newest.bytes_written < history.bytes_written && !self.is_held(newest, held);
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
        self.history.marks.push_back(self.mark(command_index, is_spare));
    }

    /// The first mark after the command with the index `earlier`, or else a new one.
    pub(super) fn mark_after(&self, earlier: u64, command_index: u64) -> Mark {
        let next = self.history.marks.iter().find(|mark| mark.command_index > earlier);
        next.cloned().unwrap_or_else(|| self.mark(command_index, false))
    }

    pub(super) fn mark(&self, command_index: u64, is_spare: bool) -> Mark {
        // A reader in a gap has missed nothing, so no cut passes a gap before a record follows it.
        let ends = self.partitions.iter().map(Partition::end_of_records).collect();
        Mark { command_index, clock_ms: self.clock_ms, bytes_written: self.history.bytes_written, ends, is_spare }
    }

    fn partitions_with_own_retention(&self, has_own: bool) -> impl Iterator<Item = PartitionId> {
        with_own_retention(self.layout.topics.values(), has_own)
    }

    /// Whether a hold is behind `mark`, or a topic that keeps its records for longer has yet to copy them.
    fn is_held(&self, mark: &Mark, held: &HeldOffsets) -> bool {
        let is_uncopied = |id: PartitionId| self.partitions[id.0 as usize].start_of_shared() < mark.end_of(id);
        // One in the trash refers to its flushes, but not to what was recoded.
        let needs_recoded = |&id: &PartitionId| self.partitions[id.0 as usize].has_recoded_records();
        self.is_unread(mark, held)
            || with_own_retention(self.trash.topics(), true).filter(needs_recoded).any(is_uncopied)
            || (self.partitions_with_own_retention(true).any(is_uncopied) && !planted("log-frees-before-copying"))
    }

    fn is_unread(&self, mark: &Mark, held: &HeldOffsets) -> bool {
        self.partitions_with_own_retention(false).any(|id| held.named(id).is_some_and(|held| held < mark.end_of(id)))
    }

    /// By topic, the offsets of each partition that may be beyond `retention` now, whether or not they are held.
    ///
    /// The records between two marks may be as old as the earlier one, though they go only with the later.
    pub(crate) fn beyond(&self, retention: Retention) -> impl Iterator<Item = (&str, PartitionId, Range<i64>)> {
        let (origin, marks) = (Mark::default(), &self.history.marks);
        let passed = std::iter::once(&origin).chain(marks).take_while(|it| self.is_beyond(retention, it)).count();
        self.under_retention().filter_map(move |(name, id)| {
            let bounds = self.partitions[id.0 as usize].bounds;
            let end = marks.get(passed.checked_sub(1)?).map_or(bounds.end, |mark| mark.end_of(id));
            Some((name, id, bounds.earliest()..end))
        })
    }

    fn is_old(&self, mark: &Mark) -> bool {
        self.is_beyond(self.policy.retention, mark)
    }

    fn is_beyond(&self, Retention { age_ms, bytes }: Retention, mark: &Mark) -> bool {
        self.clock_ms - mark.clock_ms >= age_ms || self.history.bytes_written - mark.bytes_written >= bytes
    }

    fn take_expired_mark(&mut self, held: &HeldOffsets) -> Option<Mark> {
        let mark = self.history.marks.front()?;
        let may_go = self.is_old(mark) && !self.is_held(mark, held);
        self.history.marks.pop_front_if(|_| may_go)
    }

    /// What was written to all topics between the first old mark that one of these `held` offsets is behind, and the last.
    pub(super) fn expired_bytes_behind(&self, held: &[(PartitionId, i64)]) -> u64 {
        let old = || self.history.marks.iter().filter(|mark| self.is_old(mark));
        let first = old().find(|mark| held.iter().any(|&(id, offset)| offset < mark.end_of(id)));
        first.zip(old().next_back()).map_or(0, |(first, last)| last.bytes_written - first.bytes_written)
    }

    /// The size of the extents on the stores that would go now, were it not for these `held` offsets or any lower ones.
    pub(super) fn expired_extents_behind(&self, held: &[(PartitionId, i64)], extents: &Extents) -> u64 {
        let old = Vec::from_iter(self.history.marks.iter().filter(|mark| self.is_old(mark)));
        let passed = old.iter().take_while(|mark| held.iter().all(|&(id, offset)| offset >= mark.end_of(id))).count();
        let (passed, Some(last)) = (&old[..passed], old[passed..].last()) else { return 0 };
        let after = passed.last().map_or(self.history.releasing.unwrap_or_default().0, |mark| mark.command_index);
        let oldest = self.history.last_writes.iter().take(SEARCHED_EXTENTS);
        let kept = oldest.filter(|(_, it)| after < it.command_index && it.command_index <= last.command_index);
        kept.filter(|(id, _)| !extents.is_offloaded(**id)).map(|(id, _)| extents.confirmed_bytes(*id)).sum()
    }

    /// No record of `partition` from `offset` on is older than this.
    pub(super) fn greatest_age_ms(&self, partition: PartitionId, offset: i64) -> u64 {
        let before = self.history.marks.iter().rfind(|mark| mark.end_of(partition) <= offset);
        self.clock_ms - before.map_or(0, |mark| mark.clock_ms)
    }

    /// Where `partition` ended at the newest mark that is old enough to go.
    pub(super) fn end_of_old(&self, partition: PartitionId) -> Option<i64> {
        self.history.marks.iter().rfind(|mark| self.is_old(mark)).map(|mark| mark.end_of(partition))
    }

    /// Lets go of the flushes before the goal once all partitions have reached it, and takes the next when that is due.
    fn advance_goal(&mut self, command_index: u64, room: u64) {
        let is_reached = |goal: &mut Mark| {
            let mut living = self.layout.topics.values().flat_map(Topic::ids);
            living.all(|id| self.partitions[id.0 as usize].start_of_flushes() >= goal.end_of(id))
                || planted("log-frees-before-recoding")
        };
        let history = &mut self.history;
        if let Some(goal) = history.goal.take_if(is_reached) {
            history.later_goals.retain(|later| later.bytes_written > goal.bytes_written);
            history.reached = Mark { ends: Vec::new(), ..goal };
            history.review_extents();
        }
        let history = &self.history;
        let newest = history.goal.as_ref().map_or(&history.reached, |goal| history.later_goals.last().unwrap_or(goal));
        let is_due = history.bytes_written > newest.bytes_written && self.has_waited(newest);
        if is_due && history.goal.is_some() {
            self.history.queue_goal(self.goal_at_end(command_index));
        } else if is_due {
            self.history.goal = Some(self.next_goal(command_index, room));
        }
        let awaits_room = self.history.goal.as_ref().is_some_and(|goal| !self.fits(goal, room));
        let was_waiting = std::mem::replace(&mut self.history.awaits_room, awaits_room);
        if awaits_room && (is_due || !was_waiting) {
            reached("log-awaits-room");
            self.history.review_extents();
        }
    }

    fn has_waited(&self, mark: &Mark) -> bool {
        self.clock_ms - mark.clock_ms >= self.policy.recode_ms
    }

    fn next_goal(&self, command_index: u64, room: u64) -> Mark {
        let History { marks, reached, later_goals, .. } = &self.history;
        // A backlog goes mark by mark. So it frees room as it goes, and its records expire when they would have.
        let is_overdue = |it: &&Mark| !it.is_spare && it.bytes_written > reached.bytes_written && self.has_waited(it);
        let overdue = marks.iter().find(is_overdue).filter(|it| self.clock_ms - it.clock_ms >= BACKLOG_MS);
        let goal = overdue.cloned().unwrap_or_else(|| self.goal_at_end(command_index));
        let nearer = later_goals.first().filter(|it| it.bytes_written < goal.bytes_written && !self.fits(&goal, room));
        nearer.filter(|_| !planted("log-catches-up-at-once")).cloned().unwrap_or(goal)
    }

    fn goal_at_end(&self, command_index: u64) -> Mark {
        // If a mark has followed the last write, no later one may come to expire what is recoded now.
        let last = self.history.marks.iter().find(|mark| mark.bytes_written == self.history.bytes_written);
        self.mark(last.map_or(command_index, |mark| mark.command_index), false)
    }

    /// Whether half of `room` holds the flushes before `goal` once more. They stay until all leaders are done, and may
    /// not shrink. The other half is for the producers.
    fn fits(&self, goal: &Mark, room: u64) -> bool {
        let due = self.partitions.iter().zip(&goal.ends).map(|(it, &end)| it.bytes_between(it.start_of_flushes(), end));
        // The first is quicker, but counts records that have been deleted too.
        goal.bytes_written - self.history.reached.bytes_written <= room / 2 || due.sum::<u64>() <= room / 2
    }
}
