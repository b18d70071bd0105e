//! Keeping a worker to its memory budget.

use weir_state::{StateError, StateFailure};

use super::{Share, buffered_bytes};
use crate::dataflow::Dataflow;
use crate::protocol::Failure;
use crate::report::{ArchiveReport, abridged};

impl Share {
    /// Archives and output may take half as much again as the budget. What they take beyond that, pages give up.
    pub(super) fn share_out_memory(&self, dataflow: &Dataflow) {
        let archives: usize = dataflow.states.values().map(|state| state.memory_bytes()).sum();
        let all = self.context.environment.settings.memory_budget / 2 * 3;
        self.context.budget.limit_to(all.saturating_sub(archives as u64 + buffered_bytes(dataflow)) as usize);
    }

    pub(super) fn beyond_memory(&self) -> ArchiveReport {
        let (budget, last) = (&self.context.budget, self.context.budget.last_epoch());
        // After a restore, a page that has not been needed yet is not in memory either.
        let is_beyond = last.evictions > 0 || !budget.has_room_for_all();
        let spilled_bytes = if is_beyond { budget.usage().absent_bytes as u64 } else { 0 };
        ArchiveReport { spilled_bytes, reread_bytes: last.read_bytes, ..ArchiveReport::default() }
    }

    pub(super) fn keep_to_budget(&self) {
        let Err(StateFailure { name, cause }) = self.context.call_as(&self.pager, || self.context.budget.balance())
        else {
            return;
        };
        let (is_too_large, cause) = (matches!(cause, StateError::TooLarge { .. }), abridged(cause.to_string()));
        self.context.fail(match is_too_large {
            true => Failure::Operator { operator: name, cause },
            false => Failure::Unrestorable { state: name, epoch: self.restored, cause },
        });
    }
}
