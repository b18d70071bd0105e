//! Which waits were late, and the fewest machines that explain them.
//!
//! A late wait says nothing of which end is at fault. But a faulty machine is at one end of all of them, so the machine
//! with the most is taken out, and so on until the rest are prompt among themselves. One rule thus covers a slow link,
//! disk or zone, a cut between any two sets of machines, and a checkpoint or a partition that stands still.

use std::collections::{BTreeMap, VecDeque};

use crate::FACTOR;
use crate::timeouts::{SLOW_MACHINE, slots};

/// A late round weighs as much as this many prompt ones, so a machine that is late more rarely is never slow.
const WEIGHT: u32 = 5;
const PROOF: u32 = WEIGHT * slots(SLOW_MACHINE);
/// A count of chance events seldom lies further than this many standard deviations from what is to be expected.
const DEVIATIONS: f64 = 3.0;

/// The waits of the last `KEPT` rounds: for each pair of machines `M` that had any, whether one was late.
#[derive(Clone, Debug, Default)]
pub struct Evidence<M, const KEPT: usize> {
    past: VecDeque<BTreeMap<[M; 2], bool>>,
    current: BTreeMap<[M; 2], bool>,
}

/// What stands against one machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    /// How many late waits it was an end of.
    pub late_waits: u32,
    /// Grows with each late round, and shrinks with each prompt one.
    debt: u32,
}

impl<M: Ord + Clone, const KEPT: usize> Evidence<M, KEPT> {
    /// Notes a wait. For one on a single machine, both `ends` are that machine.
    pub fn note(&mut self, mut ends: [M; 2], is_late: bool) {
        ends.sort();
        *self.current.entry(ends).or_default() |= is_late;
    }

    /// What was noted since the last call holds for `count` rounds.
    pub fn end_rounds(&mut self, count: u32) {
        self.past.extend(std::iter::repeat_n(std::mem::take(&mut self.current), count as usize));
        self.past.drain(..self.past.len().saturating_sub(KEPT));
    }

    /// The machines without which no wait would have been late. The highest in `rank` goes first, and one with none stays.
    pub fn culprits<R: Ord>(&self, most: usize, rank: impl Fn(&M, Account) -> Option<R>) -> BTreeMap<M, Account> {
        let mut culprits = BTreeMap::new();
        while culprits.len() <= most {
            let accounts = self.accounts(|machine| culprits.contains_key(machine)).into_iter();
            let ranked = accounts.filter_map(|(machine, account)| Some((rank(machine, account)?, machine, account)));
            let Some((_, machine, account)) = ranked.max_by(|one, other| one.0.cmp(&other.0)) else { return culprits };
            culprits.insert(machine.clone(), account);
        }
        // If it takes more than `most`, that is how the cluster is.
        BTreeMap::new()
    }

    /// As they would be without the machines that are `taken_out`.
    pub(crate) fn accounts(&self, taken_out: impl Fn(&M) -> bool) -> BTreeMap<&M, Account> {
        let mut accounts = BTreeMap::<_, (Account, usize)>::new();
        for (round, waits) in self.past.iter().enumerate() {
            for end in late(waits).filter(|ends| !ends.iter().any(&taken_out)).flatten() {
                let (account, late_in) = accounts.entry(end).or_default();
                (account.late_waits, *late_in) = (account.late_waits + 1, round);
            }
            for (Account { debt, .. }, late_in) in accounts.values_mut() {
                // The ceiling lets lateness that has ended be forgotten soon, however long it lasted.
                *debt = if *late_in == round { PROOF.min(*debt + WEIGHT) } else { debt.saturating_sub(1) };
            }
        }
        accounts.into_iter().map(|(machine, (account, _))| (machine, account)).collect()
    }

    pub(crate) fn forget(&mut self, machine: &M) {
        self.past.iter_mut().chain([&mut self.current]).for_each(|it| it.retain(|ends, _| !ends.contains(machine)));
    }

    /// Whether some links of `machine` have just been late every time, and the others never. A link that is narrow or
    /// loses packets is late now and then.
    pub(crate) fn is_cut(&self, machine: &M) -> bool {
        let mut outcomes = BTreeMap::<_, Vec<bool>>::new();
        for (ends, is_late) in self.past.iter().rev().take(slots(SLOW_MACHINE) as usize - 1).flatten() {
            ends.contains(machine).then(|| outcomes.entry(ends).or_default().push(*is_late));
        }
        let (late, prompt): (Vec<_>, Vec<_>) = outcomes.into_values().partition(|it| it.contains(&true));
        !prompt.is_empty() && !late.is_empty() && late.iter().all(|it| it.len() > 1 && !it.contains(&false))
    }

    /// Whether a wait in the last round was late that had no machine at either end which `is_culprit`.
    pub(crate) fn is_late_without(&self, is_culprit: impl Fn(&M) -> bool) -> bool {
        self.past.back().into_iter().flat_map(late).any(|ends| !ends.iter().any(&is_culprit))
    }

    /// Counts the waits whose ends `are_wanted`.
    pub(crate) fn count(&self, are_wanted: impl Fn(&[M; 2]) -> bool) -> Count {
        let waits = self.past.iter().flatten().filter(|(ends, _)| are_wanted(ends));
        Count { all: waits.clone().count(), late: waits.filter(|(_, is_late)| **is_late).count() }
    }
}

fn late<M>(waits: &BTreeMap<[M; 2], bool>) -> impl Iterator<Item = &[M; 2]> {
    waits.iter().filter(|(_, is_late)| **is_late).map(|(ends, _)| ends)
}

impl Account {
    pub(crate) fn is_suspicious(self) -> bool {
        self.debt >= PROOF / 2
    }

    pub(crate) fn is_proof(self) -> bool {
        self.debt >= PROOF
    }
}

/// How many waits there were, and how many of them were late.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Count {
    all: usize,
    late: usize,
}

impl Count {
    /// Whether these were late far more often than the `others`. If every link is late now and then, some machine is
    /// always the unluckiest, so the others count as late as they might have been with worse luck.
    pub fn stands_out_from(self, others: Count) -> bool {
        let share = |count: Count, luck: f64| (count.late as f64 + luck) / count.all.max(1) as f64;
        share(self, 0.0) > f64::from(FACTOR) * share(others, DEVIATIONS * (others.late as f64).sqrt())
    }
}
