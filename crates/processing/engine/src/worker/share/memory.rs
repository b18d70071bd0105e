//! Filling a worker's memory after a restore, and keeping it to its budget.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_runtime::faults::reached;
use weir_state::{StateError, StateFailure};

use super::{Share, buffered_bytes};
use crate::dataflow::Dataflow;
use crate::pipeline::contain_panics;
use crate::protocol::Failure;
use crate::report::{ArchiveReport, abridged};

/// What a worker's buffers take beyond the 64 MiB that it is allowed beside its budget.
const BUFFER_BYTES: u64 = 32 << 20;
/// While state is beyond memory, output may take this part of the budget. Encoding it takes as much again, and more.
const BUDGET_PER_OUTPUT: u64 = 8;
/// Less than this comes back quickly enough as records ask for it.
const LEAST_READ_AHEAD_BYTES: usize = 16 << 20;
/// The pages may be idle, so this is the most that reading them ahead can add to a recovery.
const LONGEST_READ_AHEAD: Duration = Duration::from_secs(2);

/// Only now is it certain that no task will take a snapshot of the state.
impl Drop for Share {
    fn drop(&mut self) {
        if !self.context.is_damaged.get() {
            self.kept.take_in(&self.dataflow.get_mut().states);
        }
    }
}

impl Share {
    /// Before the first record, brings back what the worker has kept, and the rest of a large state, if all of it fits.
    ///
    /// Left to the records, operators would come back one after another, over two epochs that cover next to nothing.
    /// See `journal/where-the-time-goes.md`.
    pub(super) async fn read_ahead(&self) -> Result<(), Failure> {
        let (context, budget) = (&self.context, &self.context.budget);
        self.share_out_memory(&self.dataflow.borrow());
        let (remains, began) = (self.kept.take(), self.now());
        if !budget.has_room_for_all() {
            return Ok(());
        }
        let is_large = budget.usage().absent_bytes >= LEAST_READ_AHEAD_BYTES;
        contain_panics(context, || context.call_as(&self.pager, || remains.hand_to(&self.dataflow.borrow().states)))?;
        let mut loading = pin!(async { if is_large { budget.load_all().await } else { budget.load_kept().await } });
        // The budget keeps a failure of its own, which the first round reports.
        let loading = poll_fn(|task| {
            match contain_panics(context, || context.call_as(&self.pager, || loading.as_mut().poll(task))) {
                Ok(step) => step.map(|_| Ok(())),
                Err(failure) => Poll::Ready(Err(failure)),
            }
        });
        context.environment.host.timeout(LONGEST_READ_AHEAD, loading).await.unwrap_or(Ok(()))?;
        budget.drop_kept();
        if is_large {
            reached("restore-reads-ahead");
            budget.postpone_compaction();
            let (memory_bytes, read_bytes) = (budget.usage().memory_bytes, budget.read_bytes());
            let took_ms = (self.now() - began).as_millis() as u64;
            tracing::info!(memory_bytes, read_bytes, took_ms, "the state is back in memory");
        }
        Ok(())
    }

    /// Pages get what archives and output leave.
    pub(super) fn share_out_memory(&self, dataflow: &Dataflow) {
        self.context.budget.limit_to(self.left_by_archives(dataflow).saturating_sub(buffered_bytes(dataflow)) as usize);
    }

    /// Whether the epoch should end because of its output.
    ///
    /// With state beyond memory, output must get the chance to be parked first, however small the budget is.
    pub(super) fn is_full_of_output(&self, dataflow: &Dataflow) -> bool {
        let (budget, output) = (&self.context.budget, buffered_bytes(dataflow));
        output > self.output_budget() && (output > budget.slack() as u64 || budget.has_room_for_all())
    }

    /// A wait, while a sink puts some of its output aside.
    ///
    /// To end the epoch would be better. But one that is closing cannot be cut short, and with state beyond memory
    /// each epoch costs a read of that state.
    pub(super) fn park_output(&self, dataflow: &Dataflow) -> Option<LocalBoxFuture<'static, ()>> {
        let (budget, output) = (&self.context.budget, buffered_bytes(dataflow));
        let (most, share) =
            (2 * self.output_budget(), self.context.environment.settings.memory_budget / BUDGET_PER_OUTPUT);
        let is_too_much = output > share.max(budget.slack() as u64).min(most)
            && (self.closing.get().is_some() && output > most || !budget.has_room_for_all());
        let mut sinks = dataflow.outline.sinks.values().filter(|sink| is_too_much && sink.buffered_bytes() > 0);
        sinks.find_map(|sink| sink.make_room())
    }

    /// For pages and output. With archives they may exceed the budget, as far as the worker then stays under one and a
    /// half times that.
    fn left_by_archives(&self, dataflow: &Dataflow) -> u64 {
        let archives: usize = dataflow.states.values().map(|state| state.memory_bytes()).sum();
        let budget = self.context.environment.settings.memory_budget;
        (budget + (budget / 8 * 3).saturating_sub(BUFFER_BYTES)).saturating_sub(archives as u64)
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
