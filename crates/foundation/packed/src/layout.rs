//! Which column each part of a value goes to.
//!
//! The fields of a value follow a chain of columns. Where values differ in form, a column holds a tag or a length, and each
//! *arm* (a variant's fields, what is in a `Some`, the items of a list) has a chain of its own. A chain begins with a column
//! that stays empty. Columns are numbered as they are first needed. An unpacker needs them in the same order as the packer
//! did, so the layout is not stored.

/// The number of a column.
pub(crate) type Place = u8;

/// Where each value's chain begins. Nothing leads here, so as a link it means that there is none yet.
pub(crate) const ROOT: Place = 0;
/// All parts that come after the other columns are used up share this one.
const OVERFLOW: Place = Place::MAX;

pub(crate) struct Layout {
    next: [Place; 256],
    /// For each column, the arms that have been taken after it, and where their chains begin.
    arms: Vec<Vec<(u32, Place)>>,
    newest: Place,
}

impl Default for Layout {
    fn default() -> Layout {
        Layout { next: [ROOT; 256], arms: Vec::new(), newest: ROOT }
    }
}

impl Layout {
    pub fn clear(&mut self) {
        self.next[..=usize::from(self.newest)].fill(ROOT);
        self.arms.iter_mut().for_each(Vec::clear);
        self.newest = ROOT;
    }

    /// How many columns are in use, beside the root.
    pub fn columns(&self) -> usize {
        self.newest.into()
    }

    #[inline(always)]
    pub fn after(&mut self, place: Place) -> Place {
        match self.next[usize::from(place)] {
            ROOT => self.link(place),
            next => next,
        }
    }

    /// Where the chain of `arm` begins, whose tag is in the column `fork`.
    #[inline]
    pub fn arm(&mut self, fork: Place, arm: u32) -> Place {
        let known = self.arms.get(usize::from(fork)).and_then(|arms| arms.iter().find(|known| known.0 == arm));
        known.map(|known| known.1).unwrap_or_else(|| self.add_arm(fork.into(), arm))
    }

    /// Whether any arm has been taken after the column `fork`.
    pub fn has_arms(&self, fork: Place) -> bool {
        self.arms.get(usize::from(fork)).is_some_and(|arms| !arms.is_empty())
    }

    #[cold]
    fn link(&mut self, place: Place) -> Place {
        self.newest = self.newest.saturating_add(1);
        self.next[usize::from(place)] = self.newest;
        self.newest
    }

    #[cold]
    fn add_arm(&mut self, fork: usize, arm: u32) -> Place {
        self.newest = self.newest.saturating_add(1);
        if self.newest != OVERFLOW {
            self.arms.resize_with(self.arms.len().max(fork + 1), Vec::new);
            self.arms[fork].push((arm, self.newest));
        }
        self.newest
    }
}
