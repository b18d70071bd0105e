//! A store's picture of its duties, and what each change to them calls for. No I/O happens here.

use std::collections::BTreeMap;

use weir_catalog::extents::{CopyId, CopyState, Duties, Duty, Span};
use weir_runtime::faults::planted;

/// The catalog's list of this store's copies, as of one revision.
#[derive(Default)]
pub(super) struct Inventory {
    revision: Option<u64>,
    last_copy: CopyId,
    duties: BTreeMap<CopyId, Duty>,
}

impl Inventory {
    pub(super) fn revision(&self) -> Option<u64> {
        self.revision
    }

    /// Takes in the catalog's answer, and returns the copies whose duty is new, different or gone.
    pub(super) fn update(&mut self, answer: Duties) -> Vec<CopyId> {
        let mut before = if answer.is_whole_list { std::mem::take(&mut self.duties) } else { BTreeMap::new() };
        let mut changed = Vec::new();
        for (copy, duty) in answer.changes {
            let old = match duty {
                Some(duty) => self.duties.insert(copy, duty),
                None => self.duties.remove(&copy),
            };
            if old.or(before.remove(&copy)) != duty {
                changed.push(copy);
            }
        }
        changed.extend(before.into_keys());
        (self.revision, self.last_copy) = (Some(answer.revision), answer.last_copy);
        changed
    }

    /// The newest copy that had been allocated at this revision.
    pub(super) fn last_copy(&self) -> CopyId {
        self.last_copy
    }

    /// Whether the catalog has dropped `copy`. That is for ever, so an old revision can only err towards keeping.
    ///
    /// A writer may bring a copy before the store hears of it, so not being listed is not enough.
    pub(super) fn is_dropped(&self, copy: CopyId) -> bool {
        (copy <= self.last_copy || planted("store-deletes-live-file")) && !self.duties.contains_key(&copy)
    }

    /// Whether no more will be written to `copy`, by its writer or by a repair.
    pub(super) fn is_final(&self, copy: CopyId) -> bool {
        match self.duties.get(&copy) {
            Some(duty) => duty.sealed_bytes.is_some() && duty.state != CopyState::Wanted,
            None => copy <= self.last_copy,
        }
    }

    /// The duty of `copy`, if the catalog takes it for sound.
    pub(super) fn sound(&self, copy: CopyId) -> Option<Duty> {
        self.duties.get(&copy).filter(|duty| duty.state == CopyState::Sound).copied()
    }

    /// All that `copy` must have, if it is sealed and the catalog takes it for sound.
    pub(super) fn promised(&self, copy: CopyId) -> Option<Span> {
        let duty = self.sound(copy)?;
        Some(Span { extent: duty.extent, offset: 0, length: duty.sealed_bytes? })
    }

    pub(super) fn copies(&self) -> Vec<CopyId> {
        self.duties.keys().copied().collect()
    }

    pub(super) fn sealed_bytes(&self) -> u64 {
        self.duties.values().filter_map(|duty| duty.sealed_bytes).fold(0, u64::saturating_add)
    }
}
