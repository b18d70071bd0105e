//! Keeps an added job from filling the disks, with its own files or with records that only its hold keeps.
//!
//! A job beyond its budget is fenced, commits what it has decided, and stops. Its hold is lifted then, so retention goes
//! on as if it were not there. If it is resumed and finds records gone, it fails as any job does. The log remembers what it
//! [held](crate::log::ReadHeldInputs), since the job's checkpoint may not show that.
//!
//! So a stop can cost input, and from cluster version 4 no reading that may pass brings one. While the disks have less room left
//! than a job keeps, it stops only if that helps: if it grows, or holds input. It then resumes by itself once there is room,
//! unless it has lost a record.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use super::added::Added;
use super::spell::Spell;
use super::{JobId, JobSlot, Phase};
use crate::log::OUTPUT_SINK;
use crate::{Catalog, Context};

/// The name that a job has for the sink of its tables.
pub const LEDGER_SINK: &str = "ledger";
/// A program that has not finished its last epoch by then may never. That epoch stays prepared until the job is resumed.
const STOPPING_MS: u64 = 60_000;
/// For so long a reason to stop must last, which takes three ticks.
const GRACE_MS: u64 = 3_000;
/// For so long there must be room before a job resumes.
const RESUME_MS: u64 = 10_000;
/// A job may grow by one such part of the room that is left, once it keeps more than that.
const GROWTH_PARTS: u64 = 8;
/// Stopping a job would not be worth less. Even empty checkpoints take some room.
const LEAST_GAIN_BYTES: u64 = 1 << 20;

/// What an added job keeps on the stores, counting one copy. What lies in a bucket does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobUsage {
    /// Its state, its savepoints, its tables, and the unexpired records of the topics that it writes.
    pub own_bytes: u64,
    /// The records that are past their retention, and stay because it has yet to read some of them, and the
    /// topics that are not compacted because it reads them.
    pub held_bytes: u64,
}

impl JobUsage {
    /// What counts against its budget.
    pub fn total(self) -> u64 {
        self.own_bytes.saturating_add(self.held_bytes)
    }
}

/// What the latest ticks have found of an added job, from cluster version 4 on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Readings {
    over_budget: Spell,
    /// It keeps more than the disks have left for input.
    short_of_room: Spell,
    /// What it kept when that began.
    first_short_bytes: u64,
    /// If it was stopped for want of room and may resume by itself, what it kept then.
    pub awaited_room: Option<u64>,
    has_room_again: Spell,
}

/// What a job has to stop for.
#[derive(Clone, Copy)]
enum Limit {
    Budget,
    Room,
}

impl Readings {
    pub fn is_blank(&self) -> bool {
        *self == Readings::default()
    }

    fn take(&mut self, usage: JobUsage, budget: u64, is_hopeless: bool, room: u64, now_ms: u64) -> Option<Limit> {
        let total = usage.total();
        if self.short_of_room.is_over() {
            self.first_short_bytes = if total > room { total } else { 0 };
        }
        let is_short = self.short_of_room.lasts(total > room, now_ms, GRACE_MS);
        // This takes two readings by itself, and a job that grows quickly must not get a third.
        let grows =
            total > room && total.saturating_sub(self.first_short_bytes) > LEAST_GAIN_BYTES.max(room / GROWTH_PARTS);
        let holds_input = is_short && usage.held_bytes > LEAST_GAIN_BYTES.max(room);
        if self.over_budget.lasts(total > budget, now_ms, GRACE_MS) || is_hopeless {
            *self = Readings::default();
            return Some(Limit::Budget);
        }
        (grows || holds_input).then(|| {
            *self = Readings { awaited_room: Some(total), ..Readings::default() };
            Limit::Room
        })
    }
}

impl JobSlot {
    pub(super) fn writes_tables(&self) -> bool {
        self.job.open_sinks().contains(LEDGER_SINK)
    }

    /// Whether a sink other than its tables may lack a decided epoch. Only its program knows that of an outside one.
    pub(super) fn owes_output(&self) -> bool {
        self.job.open_sinks().iter().any(|sink| match sink.as_str() {
            LEDGER_SINK => false,
            OUTPUT_SINK => self.output.has_prepared_through(self.job.latest_epoch()),
            _ => true,
        })
    }
}

impl Catalog {
    /// Measures the job, and has it stop or resume if that is due.
    pub(super) fn keep_to_budget(&mut self, job_id: JobId, context: &Context) {
        let (usage, room) = (self.usage_of(job_id), self.extents.room_for_input());
        let (planned, added) = (&self.plan.jobs[&job_id], &mut self.jobs[job_id].added);
        let budget = planned.settings.disk_bytes;
        added.usage = usage;
        let limit = match planned.phase {
            Phase::Running if self.plan.version >= ClusterVersion::FOURTH => {
                // No later reading would find less of those topics.
                let is_hopeless = self.log.uncompacted_on_disks(job_id, &self.extents) > budget;
                added.readings.take(usage, budget, is_hopeless, room, context.running_ms)
            }
            Phase::Running if usage.total() > budget => Some(Limit::Budget),
            Phase::Running => (usage.total() > room).then_some(Limit::Room),
            Phase::Stopped { .. } => return self.resume_if_there_is_room(job_id, room, context),
            Phase::Draft { .. } | Phase::Stopping { .. } | Phase::Removing => None,
        };
        let limit = match limit {
            Some(Limit::Budget) => format!("its budget of {} MiB", budget >> 20),
            Some(Limit::Room) => format!("the {} MiB that the disks had left for input", room >> 20),
            None => return,
        };
        reached("job-outgrows-its-budget");
        let [own, held] = [usage.own_bytes, usage.held_bytes].map(|bytes| bytes.div_ceil(1 << 20));
        let cause = format!(
            "it kept {own} MiB of its own, and {held} MiB of records from expiry or compaction, which is over {limit}"
        );
        self.wind_down(job_id, Phase::Stopping { since_ms: context.running_ms, cause }, context);
    }

    fn resume_if_there_is_room(&mut self, job_id: JobId, room: u64, context: &Context) {
        let Added { readings, committed, .. } = &mut self.jobs[job_id].added;
        let Some(awaited) = readings.awaited_room else { return };
        if !self.log.has_kept_inputs_of(job_id, committed) {
            *readings = Readings::default();
        } else if readings.has_room_again.lasts(room > awaited, context.running_ms, RESUME_MS) {
            reached("job-resumes-by-itself");
            self.resume(job_id);
            self.restart_job(job_id, "the disks have room again".to_owned());
            self.set_phase(job_id, Phase::Running);
        }
    }

    /// Undoes a stop, apart from the job's phase and its processes.
    pub(super) fn resume(&mut self, job_id: JobId) {
        let JobSlot { job, added, .. } = &mut self.jobs[job_id];
        job.set_closing(false);
        (added.losses, added.readings) = Default::default();
        self.log.hold_inputs_anew(job_id);
    }

    pub(super) fn stop_if_settled(&mut self, job_id: JobId, since_ms: u64, cause: String, context: &Context) {
        let slot = &self.jobs[job_id];
        let owes_tables = slot.writes_tables() && slot.ledger.head() < slot.job.latest_epoch();
        if !owes_tables && !slot.owes_output() || context.running_ms - since_ms >= STOPPING_MS {
            if self.plan.version >= ClusterVersion::FOURTH {
                self.log.note_held_inputs(job_id);
            } else {
                self.jobs[job_id].added.losses = slot.job.latest.is_none().then(|| self.log.losses_of_input(job_id));
            }
            self.log.lift_hold(job_id);
            self.restart_job(job_id, "the job has stopped".to_owned());
            self.set_phase(job_id, Phase::Stopped { cause });
        }
    }

    /// Its work grows with the job's extents on the stores, which the budget bounds.
    fn usage_of(&self, job_id: JobId) -> JobUsage {
        let slot = &self.jobs[job_id];
        let sessions = self.sessions.iter().filter(|session| session.node.job == job_id);
        let unfinished = sessions.flat_map(|session| self.extents.held_by(session.id));
        let extents = BTreeSet::from_iter(slot.references().chain(unfinished).filter(|it| !it.is_object()));
        let is_active = self.is_active(job_id);
        if self.plan.version < ClusterVersion::FOURTH {
            let files = extents.into_iter().map(|extent| self.extents.confirmed_bytes(extent));
            let topics = slot.output.topics().map(|topic| self.log.bytes_of(topic));
            let held_bytes = if is_active { self.log.expired_bytes_held_by(job_id) } else { 0 };
            return JobUsage { own_bytes: files.chain(topics).fold(0, u64::saturating_add), held_bytes };
        }
        // A worker goes on writing to an extent after the log has taken some of it as records.
        let is_of_log = |extent: &_| self.log.last_writes().contains_key(extent);
        let files = extents.into_iter().filter(|extent| !is_of_log(extent) && self.extents.needs_copies(*extent));
        let files = files.map(|extent| self.extents.confirmed_bytes(extent));
        let prepared = slot.output.prepared_spans().filter(|span| is_of_log(&span.extent)).map(|span| span.length);
        let topics = slot.output.topics().filter(|topic| self.writer_of(topic) == Some(job_id));
        let records = topics.map(|topic| self.log.output_on_disks(topic, &self.extents));
        let held_bytes = if is_active { self.log.held_on_disks(job_id, &self.extents) } else { 0 };
        JobUsage { own_bytes: files.chain(prepared).chain(records).fold(0, u64::saturating_add), held_bytes }
    }
}
