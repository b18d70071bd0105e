//! The machines that have been found silent or slow.
//!
//! The voters' leader judges them, and this is where all roles learn of it: each session of such a machine
//! [is a suspect](crate::sessions::Session::is_suspect). A verdict is only a hint, so nothing is refused because of one.
//!
//! A machine that holds the job up is [left out](LeaveOut) in the same way, whatever the judge thinks of it.

mod left_out;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::Address;
use weir_runtime::faults::reached;

use self::left_out::LeftOut;
pub use self::left_out::{LeaveOut, TakeAllBack};
use crate::sessions::{NodeId, Role, SessionId};
use crate::{Catalog, Context, Event, Query};

/// A verdict that comes this soon after a return is a relapse.
const RELAPSE_MS: u64 = 60_000;

/// All verdicts in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdicts {
    suspects: BTreeMap<String, Suspect>,
    /// When each machine that has lately returned did so, and after how many relapses.
    returns: BTreeMap<String, (u64, u8)>,
    revision: u64,
    /// The machines that are left out, or lately were.
    left_out: BTreeMap<String, LeftOut>,
}

/// A machine with a verdict against it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    /// What was found.
    pub verdict: Verdict,
    /// How often in a row it has failed soon after returning.
    pub relapses: u8,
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
}

/// What can be wrong with a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ailment {
    /// None of its processes was heard.
    Silent,
    /// It does not reach some of the others.
    Cut,
    /// The job made no progress with it, so it is [left out](LeaveOut). The judge never finds this.
    Stalls,
    /// Its links are slow, full, or lose packets.
    Network,
    /// Its processes are kept from running.
    Processor,
    /// Its disk is slow. That concerns only its store and its voter.
    Disk,
}

impl Verdicts {
    /// What stands against `machine`.
    pub fn suspect(&self, machine: &str) -> Option<&Suspect> {
        self.suspects.get(machine)
    }

    /// Whether `machine` is [left out](LeaveOut).
    pub fn is_left_out(&self, machine: &str) -> bool {
        self.left_out.get(machine).is_some_and(|it| it.is_out)
    }

    /// Changes when the answer to [`ListProbers`] does.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn concern(&self, node: &NodeId) -> bool {
        // The judge goes on comparing a machine that is left out.
        self.is_left_out(&node.machine) && node.role != Role::Prober
            || self
                .suspect(&node.machine)
                .is_some_and(|it| it.verdict.ailment != Ailment::Disk || node.role == Role::Store)
    }

    fn enter(&mut self, machine: String, verdict: Option<Verdict>, now_ms: u64) {
        self.returns.retain(|_, (at_ms, _)| now_ms - *at_ms < RELAPSE_MS);
        let before = self.suspects.remove(&machine).map(|suspect| suspect.relapses);
        if let Some(verdict) = verdict {
            reached("machine-becomes-a-suspect");
            let relapses = before.or(self.returns.remove(&machine).map(|(_, count)| count.saturating_add(1)));
            self.suspects.insert(machine, Suspect { verdict, relapses: relapses.unwrap_or(0) });
        } else if let Some(relapses) = before {
            reached("suspect-returns");
            self.returns.insert(machine, (now_ms, relapses));
        }
    }
}

impl Catalog {
    pub(crate) fn enter_verdicts(&mut self, verdicts: Vec<(String, Option<Verdict>)>, context: Context) {
        verdicts.into_iter().for_each(|(machine, verdict)| self.health.enter(machine, verdict, context.running_ms));
        self.mark_suspects(context);
    }

    fn mark_suspects(&mut self, context: Context) {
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
    if event == Event::Tick {
        catalog.take_back_when_due(context);
    }
    let is_of_prober = catalog.sessions.get(context.session).is_some_and(|session| session.node.role == Role::Prober);
    catalog.health.revision += u64::from(is_of_prober);
}

/// Asks for the suspects, by machine, and with them for those that are left out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSuspects;

impl Query for ListSuspects {
    type Reply = BTreeMap<String, Suspect>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let Verdicts { suspects, left_out, .. } = &catalog.health;
        let left_out = left_out.iter().filter_map(|(machine, it)| Some((machine.clone(), it.as_suspect()?)));
        left_out.chain(suspects.clone()).collect()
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
