//! Leads an added job's topics elsewhere while it cannot read from one of their brokers.
//!
//! Such a job may itself be at fault, so it has no machine quarantined. But a leader moves at any time, fails no request,
//! and costs no job a recovery. Most brokers always go on leading, so a job that is wrong takes little from the others.

use weir_runtime::faults::reached;

use super::{Broker, Log, Topic};
use crate::jobs::JobId;
use crate::sessions::SessionId;

/// For so long a topic does without a broker. If the fault is still there then, the job stalls once more.
const DETOUR_MS: u64 = 600_000;

impl Log {
    /// Has the topics that a job reads led by other brokers than the one with this `session`.
    pub(crate) fn lead_inputs_without(&mut self, job_id: JobId, session: SessionId) {
        let Some(broker) = self.layout.broker_of(session).map(|it| it.id) else { return };
        reached("log-leads-around-a-broker");
        let most = (self.layout.brokers.len().saturating_sub(1) / 2).max(1);
        for (name, _) in self.layout.rules.inputs_of(job_id) {
            let Some(Topic { detours, .. }) = self.layout.topics.get_mut(name) else { continue };
            detours.retain(|(other, _)| *other != broker);
            detours.push((broker, self.clock_ms + DETOUR_MS));
            detours.drain(..detours.len().saturating_sub(most));
        }
        self.layout_changed();
    }

    pub(super) fn end_detours(&mut self) {
        let all = self.layout.topics.values_mut().map(|topic| &mut topic.detours);
        if all.map(|it| it.extract_if(.., |(_, until_ms)| *until_ms <= self.clock_ms).count()).sum::<usize>() > 0 {
            self.layout_changed();
        }
    }
}

impl Topic {
    /// Those of the `able` brokers that may lead its partitions. There is always one.
    pub(super) fn without_detours<'a>(&self, able: &[&'a Broker]) -> Vec<&'a Broker> {
        let left = Vec::from_iter(able.iter().copied().filter(|it| self.detours.iter().all(|(id, _)| *id != it.id)));
        if left.is_empty() { able.to_vec() } else { left }
    }
}
