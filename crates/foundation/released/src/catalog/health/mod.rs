mod left_out;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::left_out::*;
use crate::catalog::sessions::{NodeId, Role};
use crate::catalog::{Catalog, Context, Event};

const RELAPSE_MS: u64 = 60_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdicts {
    pub suspects: BTreeMap<String, Suspect>,
    pub returns: BTreeMap<String, (u64, u8)>,
    pub revision: u64,
    pub left_out: BTreeMap<String, LeftOut>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    pub verdict: Verdict,
    pub relapses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub ailment: Ailment,
    pub waited: Duration,
    pub usual: Duration,
    pub harmless: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ailment {
    Silent,
    Cut,
    Stalls,
    Network,
    Processor,
    Disk,
}

impl Verdicts {
    pub fn suspect(&self, machine: &str) -> Option<&Suspect> {
        self.suspects.get(machine)
    }

    pub fn is_left_out(&self, machine: &str) -> bool {
        self.left_out.get(machine).is_some_and(|it| it.is_out)
    }

    pub fn concern(&self, node: &NodeId) -> bool {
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
            let relapses = before.or(self.returns.remove(&machine).map(|(_, count)| count.saturating_add(1)));
            self.suspects.insert(machine, Suspect { verdict, relapses: relapses.unwrap_or(0) });
        } else if let Some(relapses) = before {
            self.returns.insert(machine, (now_ms, relapses));
        }
    }
}

impl Catalog {
    pub fn enter_verdicts(&mut self, verdicts: Vec<(String, Option<Verdict>)>, context: Context) {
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

pub fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    if event == Event::Tick {
        catalog.take_back_when_due(context);
    }
    let is_of_prober = catalog.sessions.get(context.session).is_some_and(|session| session.node.role == Role::Prober);
    catalog.health.revision += u64::from(is_of_prober);
}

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
