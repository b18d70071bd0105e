//! A coordinator that reaches no store, or no worker, lets another try. That costs the job no machine.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::job::GiveWay;
use weir_health::timeouts::{SILENT_MACHINE, STALL};
use weir_runtime::faults;

use super::workers::Workers;
use crate::Environment;

const LOOK: Duration = Duration::from_secs(1);

/// How often this process has lately given way. Its patience doubles each time, in case that all would fare the same.
#[derive(Default)]
pub(super) struct GivingWay(Cell<u32>);

impl GivingWay {
    /// For how long others may claim the job first.
    pub fn reluctance(&self) -> Duration {
        LOOK * self.0.get().min(3)
    }

    /// Counts one more time, and gives the command for it.
    pub fn once_more(&self) -> GiveWay {
        self.0.update(|count| count + 1);
        GiveWay
    }

    pub async fn watch(&self, environment: &Environment, workers: &Workers) -> Infallible {
        let Environment { host, meta, store, .. } = environment;
        let (tally, mut stuck_for) = (store.tally(), Duration::ZERO);
        loop {
            let before = (tally.reads.get(), tally.writes.get());
            host.sleep(LOOK).await;
            // It has written a manifest with time to spare.
            if tally.writes.get() > before.1 && stuck_for < STALL / 2 {
                self.0.set(0);
            }
            let is_waiting = tally.is_waiting() && (tally.reads.get(), tally.writes.get()) == before;
            let is_stuck = (is_waiting || workers.reaches_none()) && has_catalog(environment);
            stuck_for = if is_stuck { stuck_for + LOOK } else { Duration::ZERO };
            if stuck_for >= STALL * (1 << self.0.get().min(16)) {
                // If the stores are only slow or full, another would fare the same, and have to start over.
                if is_waiting && !store.is_cut_from_a_store().await {
                    stuck_for = Duration::ZERO;
                    continue;
                }
                faults::reached("coordinator-gives-way");
                let what = if is_waiting { "store" } else { "worker" };
                tracing::warn!("no {what} has answered for {stuck_for:?}, so another coordinator may try");
                meta.execute(self.once_more()).await;
            }
        }
    }
}

/// Whether the voters have just answered.
pub(super) fn has_catalog(Environment { host, meta, .. }: &Environment) -> bool {
    host.now() - meta.last_contact() < 3 * SILENT_MACHINE
}
