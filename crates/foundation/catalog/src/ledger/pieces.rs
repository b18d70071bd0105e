//! A job's runs as [pieces](crate::pieces) of a snapshot. They are cut as a reader's pages are.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Ledger, Run, Table, Version};

/// Some runs of each table that has any in this piece.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunPiece(Vec<(String, Vec<Arc<Run>>)>);

impl Ledger {
    pub(crate) fn count_all_runs(&self) -> usize {
        self.tables.values().map(Table::count_runs).sum()
    }

    /// The piece with the oldest changes after `version`. If another follows, also the version to go on after.
    pub(crate) fn run_piece(&self, version: Version) -> (RunPiece, Option<Version>) {
        let last = self.last_version_of_page(version);
        let runs = |table: &Table| table.changed_between(version, last.unwrap_or(Version(u64::MAX)));
        let tables = self.tables.iter().map(|(name, table)| (name.clone(), runs(table)));
        (RunPiece(tables.filter(|(_, runs)| !runs.is_empty()).collect()), last)
    }

    /// Leaves what the first piece has. The tables still retain their runs' extents.
    pub(crate) fn forget_runs(&mut self) {
        self.tables.values_mut().for_each(Table::forget_runs);
    }

    /// Puts the runs of a piece back, and says how many they were. It fails if one is there already, or has no table.
    pub(crate) fn restore_runs(&mut self, RunPiece(tables): RunPiece) -> Option<usize> {
        let mut count = 0;
        for (name, runs) in tables {
            let table = self.tables.get_mut(&name)?;
            count += runs.len();
            runs.into_iter().try_for_each(|run| table.restore_run(run))?;
        }
        Some(count)
    }
}
