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

    /// Of two that would do equally, `spared` stays. Gives nobody if it would take more than `most`.
    pub fn culprits(&self, most: usize, spared: Option<MachineId>) -> Culprits {
        let mut culprits = Culprits::default();
        loop {
            let accounts = self.accounts(&culprits.machines).into_iter().filter(|(_, it)| it.debt >= SLOW / 2);
            match accounts.max_by_key(|(machine, account)| (account.links, Some(*machine) != spared)) {
                None if self.stand_out(&culprits.machines) => return culprits,
                None => return Culprits::default(),
                Some(_) if culprits.machines.len() == most => return Culprits::default(),
                Some((machine, account)) => {
                    culprits.machines.insert(machine);
                    culprits.is_proven |= account.debt >= SLOW;
                }
            }
        }
    }

    /// Whether the waits of `machines` were late far more often than all others. If every link is late now and then,
    /// some machine is always the unluckiest, so the others count as late as they might have been with worse luck.
    fn stand_out(&self, machines: &BTreeSet<MachineId>) -> bool {
        let late_share = |is_theirs| {
            let waits = self
                .past
                .iter()
                .flatten()
                .filter(|(link, _)| link.iter().any(|end| machines.contains(end)) == is_theirs);
            let (all, late) = waits.fold((0, 0), |(all, late), (_, is_late)| (all + 1, late + u32::from(*is_late)));
            let luck = if is_theirs { 0.0 } else { DEVIATIONS * f64::from(late).sqrt() };
            (f64::from(late) + luck) / f64::from(all.max(1))
        };
        !machines.is_empty() && late_share(true) > f64::from(FACTOR) * late_share(false)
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
                // The ceiling lets lateness that has ended be forgotten soon, however long it lasted.
                *debt = if late.contains(machine) { SLOW.min(*debt + WEIGHT) } else { debt.saturating_sub(1) };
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
    /// Grows with each late slot, and shrinks with each prompt one.
    debt: u32,
    /// How many late links it was an end of, over all slots.
    links: u32,
}
