//! Which machines cannot reach which, although all answer the coordinator.
//!
//! A failed generation shows only one broken link, and costs a timeout. A survey shows them all at once: one worker on
//! each machine calls one on every other. Broken links are then tried again on the side, while the job runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::sessions::SessionId;
use weir_runtime::Moment;

use super::roster::Member;
use crate::protocol::Probe;

/// How long a machine has to take a call and answer. One lost packet costs a second of it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer the coordinator waits for the outcomes.
const GRACE: Duration = Duration::from_secs(1);
const RETRY_PERIOD: Duration = Duration::from_secs(10);

/// What to ask of which workers.
pub(super) type Probes = Vec<(SessionId, Probe)>;

#[derive(Debug, Default)]
pub(super) struct Cuts {
    /// The machine that called, and the one that did not answer.
    broken: BTreeSet<(String, String)>,
    /// The workers that have yet to do their part of the survey.
    awaited: BTreeSet<SessionId>,
    survey_ends: Moment,
    retry_at: Moment,
}

impl Cuts {
    /// Tries every link between the machines of `workers`.
    pub fn survey<'a>(&mut self, now: Moment, workers: impl Iterator<Item = &'a Member>, patience: u32) -> Probes {
        let timeout = PROBE_TIMEOUT * patience;
        let probes = probes(workers, timeout, |from, to| from != to);
        self.awaited = probes.iter().map(|(session, _)| *session).collect();
        (self.survey_ends, self.retry_at) = (now + timeout + GRACE, now + timeout + RETRY_PERIOD);
        probes
    }

    /// Tries the broken links again, if it is time to.
    pub fn retry<'a>(&mut self, now: Moment, workers: impl Iterator<Item = &'a Member>) -> Probes {
        if self.broken.is_empty() || now < self.retry_at {
            return Vec::new();
        }
        self.retry_at = now + RETRY_PERIOD;
        probes(workers, PROBE_TIMEOUT, |from, to| self.broken.contains(&(from.to_owned(), to.to_owned())))
    }

    /// Notes, for each machine that `caller` tried, whether it answered.
    pub fn note(&mut self, caller: &Member, outcomes: Vec<(String, bool)>) {
        self.awaited.remove(&caller.session);
        for (machine, has_answered) in outcomes {
            let link = (caller.node.machine.clone(), machine);
            _ = if has_answered { self.broken.remove(&link) } else { self.broken.insert(link) };
        }
    }

    /// Until when the survey is worth waiting for.
    pub fn known_at(&self) -> Moment {
        if self.awaited.is_empty() { Moment::default() } else { self.survey_ends }
    }

    /// Leaves out machines until the rest all reach each other, the one with the most broken links first.
    pub fn keep_connected(&self, members: &mut Vec<Member>) {
        while let Some(worst) = self.worst_among(members) {
            members.retain(|member| member.node.machine != worst);
        }
    }

    fn worst_among(&self, members: &[Member]) -> Option<&str> {
        let machines: BTreeSet<_> = members.iter().map(|member| &member.node.machine).collect();
        let mut counts = BTreeMap::<&str, usize>::new();
        for (from, to) in self.broken.iter().filter(|(from, to)| machines.contains(from) && machines.contains(to)) {
            *counts.entry(from).or_default() += 1;
            *counts.entry(to).or_default() += 1;
        }
        counts.into_iter().max_by_key(|(_, count)| *count).map(|(machine, _)| machine)
    }
}

/// Links fail between machines, so one worker speaks for each.
fn probes<'a>(
    workers: impl Iterator<Item = &'a Member>,
    timeout: Duration,
    is_wanted: impl Fn(&str, &str) -> bool,
) -> Probes {
    let speakers: BTreeMap<_, _> = workers.map(|member| (&member.node.machine, member)).collect();
    let probe = |(from, speaker): (&&String, &&Member)| {
        let wanted = speakers.iter().filter(|(to, _)| is_wanted(from, to));
        let machines = wanted.map(|(to, member)| ((*to).clone(), member.address.clone())).collect();
        (speaker.session, Probe { machines, timeout })
    };
    speakers.iter().map(probe).filter(|(_, probe)| !probe.machines.is_empty()).collect()
}
