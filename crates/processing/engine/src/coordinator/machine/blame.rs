//! From stalls and failures to the quarantine of the fewest machines that explain them.
//!
//! It need not be right. A machine that is wrongly blamed costs a recovery, and the next failure corrects that.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::health::Quarantine;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{PROBATION_AFTER_SILENCE, SESSION, STALL};
use weir_health::{Account, Evidence};
use weir_runtime::{Moment, faults};

use super::sidelining::Sidelining;
use super::{Coordinator, Effect, Phase};
use crate::coordinator::roster::machines;

/// A machine that has failed so often without a commit is tried without.
const MOST_STRIKES: usize = 3;
/// If that is the cure, it was chance once the job has committed so often with the machine.
const REDEEMING_COMMITS: usize = 10;

/// The machine that waited, and the one that it waited for, which may be the same.
pub(in crate::coordinator) type Link = [String; 2];

#[derive(Debug, Default)]
pub(super) struct Blame {
    /// The workers whose machines are in quarantine.
    pub suspects: BTreeSet<SessionId>,
    /// A round is what ended one generation.
    evidence: Evidence<String, 4>,
    /// Whom this coordinator has lately put there, and when.
    pub blamed: BTreeMap<String, Moment>,
    /// The ends of the links that have broken since the last commit.
    broken: BTreeSet<String>,
    /// When each worker that has lately been lost was last, and how many generations it has ended apart from the first.
    lost: BTreeMap<SessionId, (Moment, usize)>,
    /// How many generations each machine's workers have ended since the last commit.
    strikes: BTreeMap<String, usize>,
    /// The machines without which the job then committed, with the commits that would redeem them.
    cures: BTreeMap<String, usize>,
    pub sidelining: Sidelining,
}

impl Coordinator {
    /// The machines without which none of `links` would have failed. Gives nothing if those are most of all that are at
    /// work: then it is the cluster, or something outside it.
    pub(super) fn find_culprits(&self, now: Moment, links: &BTreeSet<Link>) -> Option<Quarantine> {
        let (Blame { blamed, .. }, ends) = (&self.blame, BTreeSet::from_iter(links.iter().flatten().cloned()));
        let mut evidence = self.blame.evidence.clone();
        note_round(&mut evidence, links);
        let culprits = evidence.culprits(usize::MAX, |machine: &String, account: Account| {
            // One that fails though it has just been blamed cannot be done without, so the other end is tried.
            let is_needed = ends.contains(machine) && blamed.get(machine).is_some_and(|at| now - *at < 2 * STALL);
            Some((!is_needed, account.late_waits, *machine != self.stalls.own_machine))
        });
        let (new, old): (BTreeSet<_>, BTreeSet<_>) = culprits.into_keys().partition(|machine| ends.contains(machine));
        let old = BTreeSet::from_iter(old.into_iter().filter(|machine| blamed.contains_key(machine)));
        let mut everyone = if let Phase::Running(run) = &self.phase { machines(&run.members) } else { BTreeSet::new() };
        if everyone.len() <= 1 {
            // It would always be most of them, so those that could take over count too.
            everyone.extend(machines(self.roster.fit_members()));
        }
        everyone.extend(ends.iter().chain(&old).cloned());
        // A zone may have more machines than can be found one by one in a minute. So it goes as one with its second.
        let zones = |of: &BTreeSet<String>| {
            BTreeSet::from_iter(self.roster.members().filter(|it| of.contains(&it.node.machine)).map(|it| &it.zone))
        };
        let lost = &zones(&old) & &zones(&new);
        let with_zones = &new | &machines(self.roster.members().filter(|it| lost.contains(&it.zone)));
        let choices = [(&with_zones, &with_zones | &old), (&new, &new | &old), (&new, new.clone())];
        let (machines, out) =
            choices.into_iter().find(|(_, out)| !new.is_empty() && out.len() <= everyone.len() / 2)?;
        let instead_of = blamed.keys().filter(|machine| !out.contains(*machine)).cloned().collect();
        Some(Quarantine { machines: machines.clone(), instead_of, silent_broker: None })
    }

    /// Carries out what [`Coordinator::find_culprits`] gave for `links`.
    pub(super) fn impose(&mut self, now: Moment, links: &BTreeSet<Link>, quarantine: Quarantine) {
        tracing::warn!("going on without {:?}, which the failures have in common", quarantine.machines);
        // Those that go with their zone stay out as long as if they had failed.
        let neighbours = quarantine.machines.iter().filter(|machine| links.iter().flatten().all(|end| end != *machine));
        neighbours.for_each(|machine| self.blame.evidence.note([machine.clone(), machine.clone()], true));
        note_round(&mut self.blame.evidence, links);
        self.blame.blamed.retain(|machine, _| !quarantine.instead_of.contains(machine));
        self.blame.blamed.extend(quarantine.machines.iter().map(|machine| (machine.clone(), now)));
        self.effects.push_back(Effect::Quarantine(quarantine));
        self.update_suspects(now);
    }

    fn accuse(&mut self, now: Moment, links: BTreeSet<Link>) {
        if let Some(quarantine) = self.find_culprits(now, &links) {
            self.impose(now, &links, quarantine);
        }
    }

    /// The first time, a new connection is the likely cure.
    pub(super) fn note_broken_links(&mut self, now: Moment, links: BTreeSet<Link>) {
        self.effects.extend(links.iter().cloned().map(Effect::Doubt));
        let ends = BTreeSet::from_iter(links.iter().flatten().cloned());
        if self.blame.broken.is_disjoint(&ends) {
            note_round(&mut self.blame.evidence, &links);
        } else {
            self.accuse(now, links);
        }
        self.blame.broken.extend(ends);
    }

    /// A process that is lost twice was alive in between, and each return and each loss costs a generation. It alone is
    /// passed over, since moving its machine's coordinator would cost more.
    pub(super) fn note_loss(&mut self, now: Moment, session: SessionId, was_at_work: bool) {
        self.blame.lost.retain(|_, (at, _)| now - *at < SESSION + PROBATION_AFTER_SILENCE[2]);
        if let Some((at, relapses)) = self.blame.lost.get_mut(&session) {
            (*at, *relapses) = (now, *relapses + usize::from(was_at_work));
        } else if was_at_work {
            self.blame.lost.insert(session, (now, 0));
        }
    }

    /// A worker of `machine` has failed or died. Only a try without its workers can tell whether the job is at fault.
    pub(super) fn strike(&mut self, now: Moment, machine: String) {
        // After a long wait, two more tries would take most of the minute in which commits must resume.
        let weight = if self.stalls.has_waited_long(&machine) { MOST_STRIKES } else { 1 };
        *self.blame.strikes.entry(machine).or_default() += weight;
        if self.blame.tried_without().count() > machines(self.roster.members()).len() / 2 {
            self.blame.strikes.clear();
        }
        self.update_suspects(now);
    }

    /// After a commit by the workers of `at_work`. One cure may be chance, as when a sink is mended meanwhile. Two are not.
    pub(super) fn settle_blame(&mut self, now: Moment, at_work: &BTreeSet<String>) {
        let cured = Vec::from_iter(self.blame.tried_without().cloned());
        (self.blame.strikes, self.blame.broken) = Default::default();
        self.blame.blamed.retain(|_, at| now - *at < SESSION);
        self.blame.cures.retain(|machine, commits| {
            *commits -= usize::from(at_work.contains(machine));
            *commits > 0
        });
        for machine in cured {
            faults::reached("job-commits-without-a-failing-machine");
            if self.blame.cures.insert(machine.clone(), REDEEMING_COMMITS).is_some() {
                self.accuse(now, [[machine.clone(), machine]].into());
            }
        }
        self.update_suspects(now);
    }

    pub(super) fn update_suspects(&mut self, now: Moment) {
        let with = |machines: BTreeSet<&String>| {
            let members = self.roster.members().filter(|it| machines.contains(&it.node.machine));
            &self.stalls.hung | &members.map(|it| it.session).collect()
        };
        let passed_over = self.blame.tried_without().chain(self.blame.sidelining.machines(now));
        let mut suspects = &self.blame.suspects | &with(passed_over.collect());
        let lost = self
            .blame
            .lost
            .iter()
            .filter(|(_, (at, relapses))| *relapses > 0 && now - *at < PROBATION_AFTER_SILENCE[*relapses.min(&2)]);
        suspects.extend(lost.map(|(session, _)| *session));
        // If all are suspects, the job runs on those that have not just failed it.
        let failing = with(self.blame.tried_without().chain(self.blame.blamed.keys()).collect());
        if !failing.is_empty() && self.roster.members().all(|it| suspects.contains(&it.session)) {
            suspects = failing;
        }
        self.roster.set_suspects(now, suspects);
    }
}

impl Blame {
    fn tried_without(&self) -> impl Iterator<Item = &String> {
        self.strikes.iter().filter(|(_, count)| **count >= MOST_STRIKES).map(|(machine, _)| machine)
    }
}

fn note_round(evidence: &mut Evidence<String, 4>, links: &BTreeSet<Link>) {
    links.iter().for_each(|link| evidence.note(link.clone(), true));
    evidence.end_rounds(1);
}
