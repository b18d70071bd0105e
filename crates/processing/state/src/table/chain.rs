//! The deltas that a table's state is spread over, and which of them to give up.
//!
//! Every entry has a *home*: the delta with its newest saved copy. A delta that is nobody's home is dropped for
//! free. To drop any other, its remaining entries are written again, into the next delta. That keeps a chain
//! within [`MOST_DELTAS`] deltas and about [`WASTE`] times its live entries.

use std::cell::OnceCell;
use std::rc::Rc;

use weir_runtime::faults::{planted, reached};

use super::snapshot::SavedDelta;

const MOST_DELTAS: usize = 32;
/// A delta is given up once it is this many times larger than what is live in it.
const WASTE: usize = 3;
/// So few entries are cheaper to write again than to keep a delta, and perhaps a whole extent, for.
const TRIFLE: usize = 256;
/// Entries that have not changed in this many snapshots are not expected to.
const SETTLED_AGE: u64 = 30;

/// Names a delta of one chain in a byte.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label(u8);

impl Label {
    /// The home of an entry that is in no delta.
    pub const UNSAVED: Label = Label(0);
    /// How many deltas can be told apart.
    pub const COUNT: usize = u8::MAX as usize;

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

pub struct Delta<K> {
    pub label: Label,
    /// Set once the delta is durable.
    pub saved: Rc<OnceCell<SavedDelta>>,
    /// The keys that it removes from older deltas.
    pub tombstones: Vec<K>,
    /// How many entries and tombstones it was written with.
    records: usize,
    /// The snapshot that wrote it.
    born: u64,
}

pub struct Chain<K> {
    /// Oldest first.
    pub deltas: Vec<Delta<K>>,
    /// How many entries each label is home to.
    residents: Box<[usize; 256]>,
    snapshots: u64,
}

impl<K> Default for Chain<K> {
    fn default() -> Chain<K> {
        Chain { deltas: Vec::new(), residents: Box::new([0; 256]), snapshots: 0 }
    }
}

impl<K> Chain<K> {
    #[inline]
    pub fn move_in(&mut self, home: Label, entries: usize) {
        self.residents[home.index()] += entries;
    }

    #[inline]
    pub fn move_out(&mut self, home: Label) {
        self.residents[home.index()] -= 1;
    }

    /// Gives up every delta, so that the next snapshot writes everything.
    pub fn abandon(&mut self) {
        self.deltas.clear();
    }

    /// Adds a delta of `records` entries and tombstones, whose entries have yet to move in.
    pub fn push(&mut self, records: usize, saved: Rc<OnceCell<SavedDelta>>) -> &mut Delta<K> {
        let in_use = self.labels_in_use();
        let label = (1..=u8::MAX).map(Label).find(|label| !in_use[label.index()]).expect("a chain is bounded");
        self.deltas.push_mut(Delta { label, saved, tombstones: Vec::new(), records, born: self.snapshots })
    }

    /// For each label, whether a delta has it.
    pub fn labels_in_use(&self) -> [bool; 256] {
        let mut in_use = [false; 256];
        self.deltas.iter().for_each(|delta| in_use[delta.label.index()] = true);
        in_use
    }

    /// Counts the entries whose home is not in the chain, and moves them out.
    pub fn evict_homeless(&mut self) -> usize {
        let in_use = self.labels_in_use();
        self.residents
            .iter_mut()
            .zip(in_use)
            .filter(|(_, in_use)| !in_use)
            .map(|(count, _)| std::mem::take(count))
            .sum()
    }

    /// Gives up the deltas that are not worth keeping, at a snapshot that `has_changes` of its own or not.
    ///
    /// Returns their tombstones that must be written again.
    pub fn trim(&mut self, has_changes: bool) -> Vec<K> {
        self.snapshots += 1;
        let unwanted = self.unwanted(has_changes);
        let mut carried = Vec::new();
        for mut delta in std::mem::take(&mut self.deltas) {
            if self.deltas.is_empty() {
                // With nothing older, they have nothing to remove.
                delta.tombstones = Vec::new();
            }
            if !unwanted[delta.label.index()] {
                self.deltas.push(delta);
            } else if !planted("table-drops-tombstones") {
                carried.append(&mut delta.tombstones);
            }
        }
        carried
    }

    fn unwanted(&self, has_changes: bool) -> [bool; 256] {
        let tombstones: usize = self.deltas.iter().map(|delta| delta.tombstones.len()).sum();
        if tombstones > TRIFLE + self.residents.iter().sum::<usize>() {
            reached("table-sheds-tombstones");
            return [true; 256];
        }
        let mut kept: Vec<&Delta<K>> = self.deltas.iter().collect();
        kept.retain(|delta| self.live(delta) * WASTE >= delta.records && !(has_changes && self.live(delta) < TRIFLE));
        kept.sort_by_key(|delta| self.live(delta));
        if kept.len() >= MOST_DELTAS {
            reached("table-chain-too-long");
            kept.drain(..kept.len() - MOST_DELTAS * 3 / 4);
        }
        let mut unwanted = [true; 256];
        kept.iter().for_each(|delta| unwanted[delta.label.index()] = false);
        kept.retain(|delta| self.snapshots - delta.born > SETTLED_AGE);
        self.worth_merging(&kept).iter().for_each(|delta| unwanted[delta.label.index()] = true);
        unwanted
    }

    /// Which of the settled deltas, smallest first, to merge: each would keep an extent of dead bytes alive for ever.
    ///
    /// An entry is written again only if its delta grows by a quarter, and so a logarithmic number of times.
    fn worth_merging<'a, 'b>(&self, settled: &'a [&'b Delta<K>]) -> &'a [&'b Delta<K>] {
        let (mut count, mut smaller) = (0, 0);
        for (index, delta) in settled.iter().enumerate() {
            if index > 0 && self.live(delta) <= 4 * smaller.max(TRIFLE) {
                count = index + 1;
            }
            smaller += self.live(delta);
        }
        &settled[..count]
    }

    fn live(&self, delta: &Delta<K>) -> usize {
        self.residents[delta.label.index()] + delta.tombstones.len()
    }
}
