//! Keeps an added job from filling the disks, with its own files or with records that only its hold keeps.
//!
//! A job beyond its budget is fenced, commits what it has decided, and stops. Its hold is lifted then, so retention goes
//! on as if it were not there. If it is resumed and finds records gone, it fails as any job does. The log remembers what it
//! [held](crate::log::ReadHeldInputs), since the job's checkpoint may not show that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use super::{JobId, JobSlot, Phase};
use crate::log::OUTPUT_SINK;
use crate::{Catalog, Context};

/// The name that a job has for the sink of its tables.
pub const LEDGER_SINK: &str = "ledger";
/// A program that has not finished its last epoch by then may never. That epoch stays prepared until the job is resumed.
const STOPPING_MS: u64 = 60_000;

/// What an added job keeps on the stores, counting one copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobUsage {
    /// Its state, its savepoints, its tables, and the topics that it writes. Files in a bucket do not count.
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
    /// Measures the job, and has it stop if it keeps more than its budget, or more than the disks have left for input.
    pub(super) fn keep_to_budget(&mut self, job_id: JobId, context: &Context) {
        let usage = self.usage_of(job_id);
        self.jobs[job_id].added.usage = usage;
        let (planned, room) = (&self.plan.jobs[&job_id], self.extents.room_for_input());
        let budget = planned.settings.disk_bytes;
        if planned.phase != Phase::Running || usage.total() <= budget.min(room) {
            return;
        }
        reached("job-outgrows-its-budget");
        let [own, held] = [usage.own_bytes, usage.held_bytes].map(|bytes| bytes.div_ceil(1 << 20));
        let limit = match usage.total() > budget {
            true => format!("its budget of {} MiB", budget >> 20),
            false => format!("the {} MiB that the disks had left for input", room >> 20),
        };
        let cause = format!(
            "it kept {own} MiB of its own, and {held} MiB of records from expiry or compaction, which is over {limit}"
        );
        self.wind_down(job_id, Phase::Stopping { since_ms: context.running_ms, cause }, context);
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
        let files = extents.into_iter().map(|extent| self.extents.confirmed_bytes(extent));
        let topics = slot
            .output
            .topics()
            .filter(|topic| self.plan.version < ClusterVersion::FOURTH || self.writer_of(topic) == Some(job_id));
        let topics = topics.map(|topic| self.log.bytes_of(topic));
        let held_bytes = if self.is_active(job_id) { self.log.expired_bytes_held_by(job_id) } else { 0 };
        JobUsage { own_bytes: files.chain(topics).fold(0, u64::saturating_add), held_bytes }
    }
}
