//! Which worker owns which keys.
//!
//! Each worker of the plan has a *home*: an equal range of tokens, which is cut into a few *cells*. While a worker is
//! away, others borrow its cells, one each if they can. Nobody else's keys move, and the lost share is restored on many
//! workers at once. None of this is stored, since a checkpoint restores under any owners. See `journal/shares.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use weir_catalog::{Token, TokenRange};
use weir_runtime::faults::reached;
use weir_state::TokenSet;

/// With more, a borrower would restore less and be less busy. But more workers would have keys in two places, which
/// makes their files in the ledger overlap.
const CELLS_IN_A_HOME: usize = 8;

/// The owner of each of some equal ranges of tokens. Every worker has at least one. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owners {
    cells: Arc<[u32]>,
    workers: usize,
}

impl Owners {
    /// One range for each worker, in their order.
    pub(crate) fn equal(workers: usize) -> Owners {
        Owners { cells: (0..workers as u32).collect(), workers }
    }

    /// For `homes` in the order of their tokens, each with its worker if that is there. One must be.
    pub(crate) fn with_homes(homes: &[Option<usize>]) -> Owners {
        let borrowers = Vec::from_iter(homes.iter().flatten().copied());
        let per_home = CELLS_IN_A_HOME.min(TokenRange::KEY_GROUPS / homes.len());
        let (lent, mut next) = ((homes.len() - borrowers.len()) * per_home, 0..);
        let mut borrower = || {
            reached("workers-borrow-keys");
            borrowers[next.next().expect("it has no end") * borrowers.len() / lent]
        };
        let cells = homes.iter().flat_map(|home| std::iter::repeat_n(home, per_home));
        Owners {
            cells: cells.map(|home| home.unwrap_or_else(&mut borrower) as u32).collect(),
            workers: borrowers.len(),
        }
    }

    /// How many there are.
    pub fn workers(&self) -> usize {
        self.workers
    }

    /// The worker that owns `token`.
    #[inline(always)]
    pub fn of(&self, token: Token) -> usize {
        self.cells[token.share(self.cells.len())] as usize
    }

    /// A token of each worker, in their order.
    pub fn one_token_each(&self) -> Vec<Token> {
        let mut tokens = vec![Token(0); self.workers];
        self.ranges().for_each(|(worker, range)| tokens[worker] = range.first);
        tokens
    }

    /// The workers that own any of `range`.
    pub(crate) fn of_range(&self, range: TokenRange) -> BTreeSet<usize> {
        let cells = range.first.share(self.cells.len())..=range.last.share(self.cells.len());
        self.cells[cells].iter().map(|&worker| worker as usize).collect()
    }

    pub(crate) fn tokens_of(&self, worker: usize) -> TokenSet {
        TokenSet::of(self.ranges().filter(|&(owner, _)| owner == worker).map(|(_, range)| range))
    }

    pub(crate) fn encode(&self) -> Bytes {
        crate::dataflow::encode(&&*self.cells)
    }

    /// `None` unless `bytes` give keys to just so many `workers`.
    pub(crate) fn decode(bytes: &[u8], workers: usize) -> Option<Owners> {
        let cells: Vec<u32> = postcard::from_bytes(bytes).ok()?;
        let is_whole = BTreeSet::from_iter(&cells).into_iter().map(|&worker| worker as usize).eq(0..workers);
        (is_whole && (1..=TokenRange::KEY_GROUPS).contains(&cells.len()))
            .then(|| Owners { cells: cells.into(), workers })
    }

    fn ranges(&self) -> impl Iterator<Item = (usize, TokenRange)> {
        let range = |cell| TokenRange::share(cell, self.cells.len());
        self.cells.iter().enumerate().map(move |(cell, &worker)| (worker as usize, range(cell)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The workers count backwards, so that their order is not that of their homes.
    fn without(homes: usize, is_away: impl Fn(usize) -> bool) -> (Owners, Vec<Option<usize>>) {
        let mut workers = (0..(0..homes).filter(|&home| !is_away(home)).count()).rev();
        let homes = Vec::from_iter((0..homes).map(|home| if is_away(home) { None } else { workers.next() }));
        (Owners::with_homes(&homes), homes)
    }

    #[test]
    fn only_the_keys_of_those_who_are_away_move_and_they_are_spread_evenly() {
        for (count, step) in [2, 3, 5, 40, 41, 1000].into_iter().flat_map(|it| [(it, 2), (it, 5), (it, 1000)]) {
            let (owners, homes) = without(count, |home| home % step == 1);
            for (home, worker) in homes.iter().enumerate().filter_map(|(home, it)| Some((home, (*it)?))) {
                assert_eq!(owners.of_range(TokenRange::share(home, count)), [worker].into());
            }
            let mut cells = vec![0; owners.workers()];
            owners.cells.iter().for_each(|&worker| cells[worker as usize] += 1);
            assert!(cells.iter().max().unwrap() - cells.iter().min().unwrap() <= 1, "{count} {step}: {cells:?}");
            for (worker, token) in owners.one_token_each().into_iter().enumerate().take(50) {
                let tokens = owners.tokens_of(worker);
                assert!(tokens.contains(token) && tokens.ranges().all(|it| owners.of_range(it) == [worker].into()));
            }
            assert_eq!(Owners::decode(&owners.encode(), owners.workers()).as_ref(), Some(&owners));
            assert_eq!(Owners::decode(&owners.encode(), owners.workers() + 1), None);
        }
    }
}
