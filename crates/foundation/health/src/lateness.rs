//! What has been late, and the fewest machines that explain it.
//!
//! A late ping says nothing of which end is at fault. But a slow machine is at one end of all of them, so the machine
//! with the most is taken out, and so on until the rest are prompt among themselves. One rule thus covers a slow link, a
//! lossy one, a starved processor, a slow zone, and a cut between any two sets of machines.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::FACTOR;
use crate::timeouts::{MEMORY, SLOW_MACHINE, slots};

/// A late slot weighs as much as this many prompt ones, so a machine that is late more rarely is never slow.
const WEIGHT: u32 = 5;
const SLOW: u32 = WEIGHT * slots(SLOW_MACHINE);
/// A cut is told by this many slots, all of which lie after its start.
const CUT_SLOTS: usize = slots(SLOW_MACHINE) as usize - 1;
/// A count of chance events seldom lies further than this many standard deviations from what is to be expected.
const DEVIATIONS: f64 = 3.0;

/// A machine's number, in the judge's own list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MachineId(pub usize);

/// The two ends of a wait. For a disk they are the same.
pub(crate) type Link = [MachineId; 2];

/// The waits of each slot, oldest first: for each link that had any, whether one was late.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    past: VecDeque<BTreeMap<Link, bool>>,
    current: BTreeMap<Link, bool>,
}

/// The machines without which all would be well.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Culprits {
    pub machines: BTreeSet<MachineId>,
    /// Whether one of them has been late for long enough. The others then go with it, so that a zone costs one recovery.
    pub is_proven: bool,
}

impl Lateness {
    pub fn note(&mut self, [one, other]: Link, is_late: bool) {
        *self.current.entry([one.min(other), one.max(other)]).or_default() |= is_late;
    }

    /// What was noted since the last call holds for `count` slots.
    pub fn end_slots(&mut self, count: u32) {
        self.past.extend(std::iter::repeat_n(std::mem::take(&mut self.current), count as usize));
        self.past.drain(..self.past.len().saturating_sub(slots(MEMORY) as usize));
    }

    pub fn forget(&mut self, machine: MachineId) {
        for links in self.past.iter_mut().chain([&mut self.current]) {
            links.retain(|link, _| !link.contains(&machine));
        }
    }

    /// Whether some links of `machine` have just been late every time, and the others never. A link that is narrow or
    /// loses packets is late now and then.
    pub fn is_cut(&self, machine: MachineId) -> bool {
        let mut outcomes = BTreeMap::<Link, Vec<bool>>::new();
        let waits = self.past.iter().rev().take(CUT_SLOTS).flatten().filter(|(link, _)| link.contains(&machine));
        waits.for_each(|(link, is_late)| outcomes.entry(*link).or_default().push(*is_late));
        let (late, prompt): (Vec<_>, Vec<_>) = outcomes.into_values().partition(|it| it.contains(&true));
        !prompt.is_empty() && !late.is_empty() && late.iter().all(|it| it.len() > 1 && !it.contains(&false))
    }

    /// Of two that would do equally, the one with more `suspicion` goes. Gives nobody if it would take more than `most`.
    pub fn culprits<T: Ord>(&self, most: usize, suspicion: impl Fn(MachineId) -> T) -> Culprits {
        let mut culprits = Culprits::default();
        loop {
            let accounts = self.accounts(&culprits.machines).into_iter().filter(|(_, it)| it.debt.is_suspicious());
            match accounts.max_by_key(|(machine, account)| (account.links, suspicion(*machine))) {
                None if self.stand_out(&culprits.machines) => return culprits,
                None => return Culprits::default(),
                Some(_) if culprits.machines.len() == most => return Culprits::default(),
                Some((machine, account)) => {
                    culprits.machines.insert(machine);
                    culprits.is_proven |= account.debt.is_proof();
                }
            }
        }
    }

    /// Whether a wait in the last slot was late that had none of `machines` at either end.
    pub fn is_late_without(&self, machines: &BTreeSet<MachineId>) -> bool {
        self.past.back().into_iter().flat_map(late_links).any(|link| !link.iter().any(|end| machines.contains(end)))
    }

    fn stand_out(&self, machines: &BTreeSet<MachineId>) -> bool {
        !machines.is_empty() && self.count(machines, true).stands_out_from(self.count(machines, false))
    }

    /// Counts the waits of `machines`, or else those of all others.
    pub fn count(&self, machines: &BTreeSet<MachineId>, is_theirs: bool) -> Count {
        let waits = self.past.iter().flatten();
        let waits = waits.filter(|(link, _)| link.iter().any(|end| machines.contains(end)) == is_theirs);
        waits.fold(Count::default(), |Count { all, late }, (_, is_late)| Count {
            all: all + 1,
            late: late + u32::from(*is_late),
        })
    }

    /// As they would be `without` some machines.
    fn accounts(&self, without: &BTreeSet<MachineId>) -> BTreeMap<MachineId, Account> {
        let mut accounts = BTreeMap::<_, Account>::new();
        for links in &self.past {
            let ends = late_links(links).filter(|link| !link.iter().any(|end| without.contains(end))).flatten();
            let mut late = BTreeSet::new();
            for &end in ends {
                accounts.entry(end).or_default().links += 1;
                late.insert(end);
            }
            for (machine, Account { debt, .. }) in &mut accounts {
                debt.end_slot(late.contains(machine));
            }
        }
        accounts
    }
}

fn late_links(links: &BTreeMap<Link, bool>) -> impl Iterator<Item = &Link> {
    links.iter().filter(|(_, is_late)| **is_late).map(|(link, _)| link)
}

#[derive(Clone, Copy, Debug, Default)]
struct Account {
    debt: Debt,
    /// How many late links it was an end of, over all slots.
    links: u32,
}

/// Grows with each late slot, and shrinks with each prompt one. Verdicts and trials both go by it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Debt(u32);

impl Debt {
    pub fn end_slot(&mut self, was_late: bool) {
        // The ceiling lets lateness that has ended be forgotten soon, however long it lasted.
        self.0 = if was_late { SLOW.min(self.0 + WEIGHT) } else { self.0.saturating_sub(1) };
    }

    pub fn is_suspicious(self) -> bool {
        self.0 >= SLOW / 2
    }

    pub fn is_proof(self) -> bool {
        self.0 >= SLOW
    }
}

/// How many waits there were, and how many of them were late.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Count {
    all: u32,
    late: u32,
}

impl Count {
    /// Whether these were late far more often than the `others`. If every link is late now and then, some machine is
    /// always the unluckiest, so the others count as late as they might have been with worse luck.
    pub fn stands_out_from(self, others: Count) -> bool {
        let share = |count: Count, luck: f64| (f64::from(count.late) + luck) / f64::from(count.all.max(1));
        share(self, 0.0) > f64::from(FACTOR) * share(others, DEVIATIONS * f64::from(others.late).sqrt())
    }
}
