//! Which machines to go on without: the fewest that are common to the failures.
//!
//! It need not be right. A machine that is wrongly left out costs a recovery, and the next failure corrects that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_health::timeouts::STALL;
use weir_runtime::Moment;

/// For how long a failure is remembered after a commit has followed it.
const MEMORY: Duration = Duration::from_secs(60);
const MOST_INCIDENTS: usize = 32;

/// The machines that took part in one failure. Any one of them may be the cause.
pub(super) type Parties = BTreeSet<String>;

#[derive(Debug, Default)]
pub(super) struct Blame(VecDeque<Incident>);

/// What ended one generation.
#[derive(Debug)]
struct Incident {
    at: Moment,
    failures: BTreeSet<Parties>,
    left_out: BTreeSet<String>,
    is_since_commit: bool,
}

impl Blame {
    /// Says in how many generations since the last commit, this one included, one of the parties has failed.
    pub fn note(&mut self, now: Moment, failures: BTreeSet<Parties>) -> usize {
        self.0.retain(|incident| incident.is_since_commit || now - incident.at < MEMORY);
        self.0.drain(..self.0.len().saturating_sub(MOST_INCIDENTS));
        let parties = BTreeSet::from_iter(failures.iter().flatten().cloned());
        self.0.push_back(Incident { at: now, failures, left_out: BTreeSet::new(), is_since_commit: true });
        let times = |machine: &String| {
            let has_part = |it: &&Incident| it.is_since_commit && it.failures.iter().any(|it| it.contains(machine));
            self.0.iter().filter(has_part).count()
        };
        parties.iter().map(times).max().unwrap_or(0)
    }

    pub fn note_commit(&mut self) {
        self.0.iter_mut().for_each(|incident| incident.is_since_commit = false);
    }

    /// The machines without which none of `failures` would have happened. Gives nothing if those are most of all that
    /// are `at_work` or took part: then it is the cluster, or something outside it.
    pub fn find(
        &self,
        now: Moment,
        failures: &BTreeSet<Parties>,
        at_work: &BTreeSet<String>,
        zones: &BTreeMap<&String, &String>,
        own: &str,
    ) -> Option<LeaveOut> {
        let earlier = count(BTreeSet::from_iter(self.0.iter().flat_map(|incident| &incident.failures)));
        let lately = self.0.iter().filter(|incident| now - incident.at < 2 * STALL);
        // One that fails though it has just been left out cannot be done without, so the other party is tried.
        let tried = BTreeSet::from_iter(lately.flat_map(|incident| &incident.left_out));
        let (mut machines, mut open) = (BTreeSet::new(), Vec::from_iter(failures));
        let rank = |(machine, times): &(&String, usize)| {
            (!tried.contains(machine), *times, earlier.get(machine).copied(), machine.as_str() != own)
        };
        while let Some((machine, _)) = count(open.iter().copied()).into_iter().max_by_key(rank) {
            open.retain(|parties| !parties.contains(machine));
            machines.insert(machine.clone());
        }
        let everyone = BTreeSet::from_iter(at_work.iter().chain(failures.iter().flatten()));
        let is_explained = |machine: &&String| {
            let own = self.0.iter().flat_map(|it| &it.failures).filter(|parties| parties.contains(*machine));
            !machines.contains(*machine) && own.into_iter().all(|parties| !parties.is_disjoint(&machines))
        };
        let mut instead_of: BTreeSet<_> =
            self.0.iter().flat_map(|incident| &incident.left_out).filter(is_explained).cloned().collect();
        // Finding the second of two takes longer than the first stays out, so they are left out together.
        let before = self.0.iter().filter(|it| it.is_since_commit).flat_map(|incident| &incident.left_out);
        let together = BTreeSet::from_iter(before.filter(|it| !instead_of.contains(*it)).chain(&machines).cloned());
        // A zone may have more machines than can be found one by one in a minute. So it goes as one with its second.
        let count_in = |zone| together.iter().filter(|machine| zones.get(machine) == Some(zone)).count();
        let found_before = together.difference(&machines).filter_map(|machine| zones.get(machine));
        let lost = BTreeSet::from_iter(found_before.filter(|zone| count_in(*zone) > 1));
        let neighbours = zones.iter().filter(|(_, zone)| lost.contains(zone)).map(|(machine, _)| *machine);
        let with_zones = BTreeSet::from_iter(together.iter().chain(neighbours).cloned());
        let are_few = |all: &BTreeSet<String>| !machines.is_empty() && all.len() <= everyone.len() / 2;
        let machines = [with_zones, together].into_iter().find(are_few).unwrap_or(machines);
        instead_of.retain(|machine| !machines.contains(machine));
        (1..=everyone.len() / 2).contains(&machines.len()).then_some(LeaveOut { machines, instead_of })
    }

    /// Notes who is left out for the latest failures.
    pub fn note_left_out(&mut self, machines: &BTreeSet<String>) {
        self.0.back_mut().into_iter().for_each(|incident| incident.left_out.clone_from(machines));
    }
}

/// In how many of `failures` each machine took part.
fn count<'a>(failures: impl IntoIterator<Item = &'a Parties>) -> BTreeMap<&'a String, usize> {
    let mut counts = BTreeMap::new();
    failures.into_iter().flatten().for_each(|machine| *counts.entry(machine).or_default() += 1);
    counts
}
