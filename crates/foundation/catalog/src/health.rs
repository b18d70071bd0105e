//! The quarantine: the machines that have been found silent or slow, or that hold the job up.
//!
//! This is where all roles learn of it: each session of such a machine [is a suspect](crate::sessions::Session::is_suspect).
//! A verdict is only a hint, so nothing is refused because of one. The judge of health says when a machine may leave.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::Address;
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use crate::job::Epoch;
use crate::jobs::JobId;
use crate::sessions::{NodeId, Role, SessionId};
use crate::{Catalog, Context, Event, JobCommand, Query};

/// A verdict that comes this soon after a return is a relapse.
const RELAPSE_MS: u64 = 60_000;
/// For so long an added job does without a machine that it has blamed.
const LEFT_OUT_MS: u64 = 120_000;

/// All verdicts in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdicts {
    suspects: BTreeMap<String, Suspect>,
    /// When each machine that has lately returned did so, and after how many relapses.
    returns: BTreeMap<String, (u64, u8)>,
    /// The same after stalls. Their probations grow to minutes, so other ailments add nothing to them.
    #[serde(default)]
    returns_after_stalls: BTreeMap<String, (u64, u8)>,
    revision: u64,
    /// The machines that each added job does without, and until when. That concerns no other process.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    left_out: BTreeMap<(JobId, String), u64>,
}

/// A machine with a verdict against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    /// What was found.
    pub verdict: Verdict,
    /// How often in a row it has failed soon after returning.
    pub relapses: u8,
    /// For how long the cluster had run at the verdict. A new one begins its probation anew.
    #[serde(default)]
    pub since_ms: u64,
}

/// What was found of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// What is wrong with it.
    pub ailment: Ailment,
    /// How long it kept others waiting.
    pub waited: Duration,
    /// How long that takes on most machines.
    pub usual: Duration,
    /// The longest wait that would have done no harm.
    pub harmless: Duration,
    /// The number of the first job's worker, if that alone was kept from running. Only from cluster version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker: Option<u32>,
}

/// What can be wrong with a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ailment {
    /// None of its processes was heard.
    Silent,
    /// It does not reach some of the others.
    Cut,
    /// The job made no progress with it, for no known reason. Only [`Quarantine`] says this.
    Stalls,
    /// Its links are slow, full, or lose packets.
    Network,
    /// Its processes are kept from running.
    Processor,
    /// Its disk is slow. That concerns only its store and its voter.
    Disk,
}

impl Ailment {
    /// Whether the job may still commit with the machine's workers, though later.
    pub fn is_slowness(self) -> bool {
        matches!(self, Ailment::Network | Ailment::Processor)
    }
}

/// For how long after a commit a job with this `interval` stays on a slow machine: two intervals, or less if they are long.
pub fn longest_commit_gap(interval: Duration) -> Duration {
    interval + interval.min(Duration::from_secs(3))
}

impl Verdicts {
    /// What stands against `machine`.
    pub fn suspect(&self, machine: &str) -> Option<&Suspect> {
        self.suspects.get(machine)
    }

    /// Changes when the answer to [`ListProbers`] does.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn concern(&self, node: &NodeId) -> bool {
        self.suspect(&node.machine).is_some_and(|it| it.verdict.ailment != Ailment::Disk || node.role == Role::Store)
            || node.job != JobId::FIRST && self.left_out.contains_key(&(node.job, node.machine.clone()))
    }

    fn enter(&mut self, machine: String, verdict: Option<Verdict>, now_ms: u64, memory_ms: u64) {
        let before = self.suspects.remove(&machine);
        let ailment = verdict.or(before.as_ref().map(|it| it.verdict)).map(|it| it.ailment);
        let returns = if ailment == Some(Ailment::Stalls) { &mut self.returns_after_stalls } else { &mut self.returns };
        returns.retain(|_, (at_ms, _)| now_ms - *at_ms < memory_ms);
        let before = before.map(|suspect| suspect.relapses);
        if let Some(verdict) = verdict {
            reached(if verdict.ailment == Ailment::Stalls {
                "machine-is-left-out"
            } else {
                "machine-becomes-a-suspect"
            });
            let relapses = before.or(returns.remove(&machine).map(|(_, count)| count.saturating_add(1)));
            self.suspects.insert(machine, Suspect { verdict, relapses: relapses.unwrap_or(0), since_ms: now_ms });
        } else if let Some(relapses) = before {
            reached("suspect-returns");
            returns.insert(machine, (now_ms, relapses));
        }
    }
}

/// Puts machines that hold the job up into quarantine, or begins their probation anew. No quota applies.
///
/// An added job may itself be at fault. So it moves only its own processes away from them, and its topics' leaders, for a while.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quarantine {
    /// The machines. One whose network or processor already has a verdict keeps that.
    pub machines: BTreeSet<String>,
    /// Machines that were put there by this command for what these explain better, or to no avail. They leave at once.
    pub instead_of: BTreeSet<String>,
    /// A machine whose broker has left the job's reads unanswered. From cluster version 4 it counts for an added job.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub silent_broker: Option<String>,
}

impl JobCommand for Quarantine {
    type Reply = ();

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) {
        let (health, zero) = (&mut catalog.health, Duration::ZERO);
        if job_id != JobId::FIRST {
            health.left_out.retain(|(job, machine), _| *job != job_id || !self.instead_of.contains(machine));
            health
                .left_out
                .extend(self.machines.into_iter().map(|it| ((job_id, it), context.running_ms + LEFT_OUT_MS)));
            let machine = self.silent_broker.filter(|_| catalog.plan.version >= ClusterVersion::FOURTH);
            let session = catalog.sessions.up(Role::Log).find(|it| Some(&it.node.machine) == machine.as_ref());
            session.into_iter().for_each(|broker| catalog.log.lead_inputs_without(job_id, broker.id));
            return catalog.enter_verdicts(Vec::new(), *context);
        }
        health
            .suspects
            .retain(|machine, it| it.verdict.ailment != Ailment::Stalls || !self.instead_of.contains(machine));
        let is_open = |it: &Suspect| matches!(it.verdict.ailment, Ailment::Disk | Ailment::Stalls);
        let verdict =
            Some(Verdict { ailment: Ailment::Stalls, waited: zero, usual: zero, harmless: zero, worker: None });
        let machines = self.machines.into_iter().filter(|machine| health.suspect(machine).is_none_or(is_open));
        let verdicts = machines.map(|machine| (machine, verdict)).collect();
        catalog.enter_verdicts(verdicts, *context);
    }
}

impl Catalog {
    /// That of the first job's latest checkpoint.
    pub fn latest_epoch(&self) -> Option<Epoch> {
        self.jobs.first().job.latest.map(|latest| latest.epoch)
    }

    pub(crate) fn enter_verdicts(&mut self, verdicts: Vec<(String, Option<Verdict>)>, context: Context) {
        // A machine rejoins the job after one checkpoint, and holds up the next.
        let interval_ms = self.plan.settings.as_ref().map_or(0, |settings| settings.interval.as_millis() as u64);
        let memory_ms = RELAPSE_MS.saturating_add(interval_ms.saturating_mul(2));
        verdicts
            .into_iter()
            .for_each(|(machine, verdict)| self.health.enter(machine, verdict, context.running_ms, memory_ms));
        let mut changed = Vec::new();
        for session in self.sessions.open.values_mut() {
            let is_suspect = self.health.concern(&session.node);
            changed
                .extend((std::mem::replace(&mut session.is_suspect, is_suspect) != is_suspect).then_some(session.id));
        }
        changed
            .into_iter()
            .for_each(|session| self.announce(Event::SessionJudged(session), &Context { session, ..context }));
    }
}

pub(crate) fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    let is_over = |_: &_, until_ms: &mut u64| event == Event::Tick && *until_ms <= context.running_ms;
    if catalog.health.left_out.extract_if(.., is_over).count() > 0 {
        catalog.enter_verdicts(Vec::new(), *context);
    }
    let is_of_prober = catalog.sessions.get(context.session).is_some_and(|session| session.node.role == Role::Prober);
    catalog.health.revision += u64::from(is_of_prober);
}

/// Asks for the suspects, by machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSuspects;

impl Query for ListSuspects {
    type Reply = BTreeMap<String, Suspect>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        catalog.health.suspects.clone()
    }
}

/// Asks for the probers that are up and no suspects, and for the [revision](Verdicts::revision) of that list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListProbers;

impl Query for ListProbers {
    type Reply = (u64, BTreeMap<SessionId, Address>);

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let fit = catalog.sessions.up(Role::Prober).filter(|session| session.is_fit());
        (catalog.health.revision, fit.filter_map(|session| Some((session.id, session.address.clone()?))).collect())
    }
}

/// Goes after the machine's name.
impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (waited, usual) = (self.waited.as_millis(), self.usual.as_millis().max(1));
        match self.ailment {
            Ailment::Silent => write!(out, "fell silent"),
            Ailment::Cut => write!(out, "does not reach some of the other machines"),
            Ailment::Stalls => write!(out, "is left out, because the job made no progress with it"),
            Ailment::Network => write!(out, "has a slow network: a ping took {waited} ms, where {usual} ms is usual"),
            Ailment::Processor => {
                write!(out, "is short of processor time: an answer took {waited} ms, where {usual} ms is usual")
            }
            Ailment::Disk => write!(out, "has a slow disk: a write took {waited} ms, where {usual} ms is usual"),
        }
    }
}
