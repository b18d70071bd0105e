//! The leader says in its log which stores the catalog has given up on.

use std::collections::BTreeSet;

use weir_catalog::Catalog;

/// The machines that have been logged, and whether the copies of each were then awaited.
pub(super) struct LoggedAbsences(BTreeSet<(String, bool)>);

impl LoggedAbsences {
    pub fn of(catalog: &Catalog) -> LoggedAbsences {
        LoggedAbsences(catalog.extents.given_up().map(|(machine, is_awaited)| (machine.into(), is_awaited)).collect())
    }

    pub fn follow(&mut self, catalog: &Catalog) {
        let before = std::mem::replace(self, LoggedAbsences::of(catalog));
        for (machine, is_awaited) in self.0.difference(&before.0) {
            match is_awaited {
                true => {
                    tracing::warn!(machine, "a store is away with its whole zone, so its copies are not replaced yet")
                }
                false => tracing::warn!(machine, "a store has been away for too long, so its copies will be replaced"),
            }
        }
    }
}
