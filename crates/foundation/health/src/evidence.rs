//! Which waits were late, and the fewest machines that explain them.
//!
//! A late wait says nothing of which end is at fault. But a faulty machine is at one end of all of them, so the machine
//! with the most is taken out, and so on until the rest are prompt among themselves. One rule thus covers a slow link,
//! disk or zone, a cut between any two sets of machines, and a checkpoint or a partition that stands still.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
    past: VecDeque<Vec<([M; 2], bool)>>,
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
        let waits = Vec::from_iter(std::mem::take(&mut self.current));
        self.past.extend(std::iter::repeat_n(waits, count as usize));
        self.past.drain(..self.past.len().saturating_sub(KEPT));
    }

    /// The machines without which no wait would have been late. The highest in `rank` goes first, and one with none stays.
    pub fn culprits<R: Ord>(&self, most: usize, rank: impl Fn(&M, Account) -> Option<R>) -> BTreeMap<M, Account> {
        let (mut culprits, mut others) = (BTreeMap::new(), self.late_waits());
        let place = |machine, waits: &LateWaits<'_, M>| {
            let account = Some(waits.account()).filter(|account| account.late_waits > 0)?;
            Some((rank(machine, account)?, machine))
        };
        let mut ranking = BTreeSet::from_iter(others.iter().filter_map(|(machine, waits)| place(*machine, waits)));
        while culprits.len() <= most {
            let Some((_, machine)) = ranking.pop_last() else { return culprits };
            let mut waits = others.remove(machine).expect("it has late waits");
            culprits.insert(machine.clone(), waits.account());
            // Only its partners' accounts change.
            waits.other_ends.sort_unstable_by_key(|(_, end)| *end);
            for explained in waits.other_ends.chunk_by(|one, other| one.1 == other.1) {
                let end = explained[0].1;
                let Some(theirs) = others.get_mut(end) else { continue };
                place(end, theirs).inspect(|before| _ = ranking.remove(before));
                explained.iter().for_each(|(round, _)| theirs.by_round[*round] -= 1);
                ranking.extend(place(end, theirs));
            }
        }
        // If it takes more than `most`, that is how the cluster is.
        BTreeMap::new()
    }

    /// Blames the other ends in the place of a group of `culprits`, if those are fewer and `may_be_blamed`. Where each
    /// machine has few peers, ties can make the peers of faulty machines the first to be taken out.
    pub(crate) fn narrow_down(&self, culprits: &mut BTreeMap<M, Account>, may_be_blamed: impl Fn(Account) -> bool) {
        if culprits.len() < 2 {
            return;
        }
        let (all, mut seen) = (self.late_waits(), BTreeSet::new());
        let partners = |machine: &M| all[machine].other_ends.iter().map(|(_, end)| *end);
        for &first in all.keys() {
            // A group is joined by the waits that only one culprit explains.
            let (mut group, mut next) = (BTreeSet::new(), vec![first]);
            while let Some(machine) = next.pop() {
                if seen.insert(machine) {
                    group.insert(machine);
                    next.extend(
                        partners(machine).filter(|it| culprits.contains_key(it) != culprits.contains_key(machine)),
                    );
                }
            }
            let (blamed, others): (BTreeSet<&M>, BTreeSet<&M>) = group.iter().partition(|it| culprits.contains_key(it));
            let is_explained = |end: &M| others.contains(end) || culprits.contains_key(end) && !blamed.contains(end);
            if (1..blamed.len()).contains(&others.len())
                && blamed.iter().all(|machine| partners(machine).all(is_explained))
                && others.iter().all(|machine| may_be_blamed(all[machine].account()))
            {
                culprits.retain(|culprit, _| !blamed.contains(culprit));
                culprits.extend(others.into_iter().map(|machine| (machine.clone(), all[machine].account())));
            }
        }
    }

    pub(crate) fn account(&self, machine: &M) -> Account {
        self.late_waits().get(machine).map(LateWaits::account).unwrap_or_default()
    }

    /// Among 250 machines there are over 100,000 waits, so they are gone through once, and not for each culprit.
    fn late_waits(&self) -> BTreeMap<&M, LateWaits<'_, M>> {
        let mut machines = BTreeMap::new();
        let none = || LateWaits { by_round: vec![0; self.past.len()], other_ends: Vec::new() };
        for (round, waits) in self.past.iter().enumerate() {
            for (end, other_end) in late(waits).flat_map(|[one, other]| [(one, other), (other, one)]) {
                let waits = machines.entry(end).or_insert_with(none);
                waits.by_round[round] += 1;
                waits.other_ends.push((round, other_end));
            }
        }
        machines
    }

    /// Forgets all waits but those whose ends `are_kept`.
    pub(crate) fn retain(&mut self, are_kept: impl Fn(&[M; 2]) -> bool) {
        self.past.iter_mut().for_each(|waits| waits.retain(|(ends, _)| are_kept(ends)));
        self.current.retain(|ends, _| are_kept(ends));
    }

    /// Those of `machines` of which some links have just been late every time, and the others never. A link that is narrow
    /// or loses packets is late now and then.
    pub(crate) fn cut_off(&self, machines: &BTreeSet<M>) -> BTreeSet<M> {
        let mut links = BTreeMap::<_, BTreeMap<_, Count>>::new();
        for (ends, is_late) in self.past.iter().rev().take(slots(SLOW_MACHINE) as usize - 1).flatten() {
            let distinct = &ends[usize::from(ends[0] == ends[1])..];
            for end in distinct.iter().filter(|end| machines.contains(end)) {
                links.entry(end).or_default().entry(ends).or_default().add(*is_late);
            }
        }
        links.retain(|_, links| {
            let (late, prompt): (Vec<&Count>, Vec<_>) = links.values().partition(|it| it.late > 0);
            !prompt.is_empty() && !late.is_empty() && late.iter().all(|it| it.all > 1 && it.late == it.all)
        });
        links.into_keys().cloned().collect()
    }

    /// Whether a wait in the last round was late that had no machine at either end which `is_culprit`.
    pub(crate) fn is_late_without(&self, is_culprit: impl Fn(&M) -> bool) -> bool {
        self.past.back().is_some_and(|waits| late(waits).any(|ends| !ends.iter().any(&is_culprit)))
    }

    /// Counts the waits that had no machine at either end which `is_culprit`, and then the others.
    pub(crate) fn count(&self, is_culprit: impl Fn(&M) -> bool) -> [Count; 2] {
        let mut counts = [Count::default(); 2];
        for ([one, other], is_late) in self.past.iter().flatten() {
            counts[usize::from(is_culprit(one) | is_culprit(other))].add(*is_late);
        }
        counts
    }
}

fn late<M>(waits: &[([M; 2], bool)]) -> impl Iterator<Item = &[M; 2]> {
    waits.iter().filter(|(_, is_late)| *is_late).map(|(ends, _)| ends)
}

/// The late waits that one machine was an end of.
struct LateWaits<'a, M> {
    /// How many of each round no culprit explains.
    by_round: Vec<u32>,
    /// Each one's round and other end.
    other_ends: Vec<(usize, &'a M)>,
}

impl<M> LateWaits<'_, M> {
    fn account(&self) -> Account {
        // The ceiling lets lateness that has ended be forgotten soon, however long it lasted.
        let next = |debt: u32, late: &u32| if *late > 0 { PROOF.min(debt + WEIGHT) } else { debt.saturating_sub(1) };
        Account { late_waits: self.by_round.iter().sum(), debt: self.by_round.iter().fold(0, next) }
    }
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
    fn add(&mut self, is_late: bool) {
        (self.all, self.late) = (self.all + 1, self.late + usize::from(is_late));
    }

    /// Whether these were late far more often than the `others`. If every link is late now and then, some machine is
    /// always the unluckiest, so the others count as late as they might have been with worse luck.
    pub fn stands_out_from(self, others: Count) -> bool {
        let share = |count: Count, luck: f64| (count.late as f64 + luck) / count.all.max(1) as f64;
        share(self, 0.0) > f64::from(FACTOR) * share(others, DEVIATIONS * (others.late as f64).sqrt())
    }
}

#[test]
fn fewer_machines_are_blamed_in_the_place_of_those_that_only_waited_for_them() {
    // The first three have lost a zone, in which each has two peers.
    let mut evidence = Evidence::<u64, 4>::default();
    [[1, 11], [1, 12], [2, 12], [2, 13], [3, 13], [3, 14]].into_iter().for_each(|ends| evidence.note(ends, true));
    evidence.end_rounds(1);
    let account = |machine| (machine, evidence.account(&machine));
    for first_choice in [[1, 3, 12, 13], [3, 11, 12, 13], [11, 12, 13, 14]] {
        let mut culprits = BTreeMap::from(first_choice.map(account));
        evidence.narrow_down(&mut culprits, |_| true);
        assert_eq!(Vec::from_iter(culprits.into_keys()), [1, 2, 3]);
    }
}

#[test]
fn each_culprit_has_the_account_that_is_left_once_those_before_it_are_forgotten() {
    let mut state = 1_u64;
    let mut draw = |below: u64| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % below
    };
    for machines in (1..20).cycle().take(200) {
        let mut evidence = Evidence::<u64, 12>::default();
        for _ in 0..draw(20) {
            (0..draw(30)).for_each(|_| evidence.note([draw(machines), draw(machines)], draw(3) == 0));
            evidence.end_rounds(1 + draw(2) as u32);
        }
        let rank = |account: Account| (account.debt, account.late_waits);
        let mut culprits = evidence.culprits(usize::MAX, |_, account| Some(rank(account)));
        while let Some((highest @ (_, 1..), next)) = (0..machines).map(|it| (rank(evidence.account(&it)), it)).max() {
            assert_eq!(culprits.remove(&next).map(rank), Some(highest));
            evidence.retain(|ends| !ends.contains(&next));
        }
        assert!(culprits.is_empty());
    }
}
