//! A coordinator that gets nowhere lets another try. That costs the job no machine.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use weir_catalog::job::{Epoch, GiveWay, LatestCheckpoint};
use weir_health::timeouts::{SILENT_MACHINE, STALL};
use weir_meta::Meta;
use weir_runtime::faults;

use super::workers::Workers;
use crate::Environment;

const LOOK: Duration = Duration::from_secs(1);

/// What a process remembers of the coordinators' turns, whether it leads or not.
#[derive(Default)]
pub(super) struct GivingWay {
    /// How often it has given way since it last committed.
    times: Cell<u32>,
    /// The latest checkpoint when the job last changed hands, and how often it had done so with that one before.
    turns: Cell<Option<(Option<Epoch>, u32)>>,
}

impl GivingWay {
    /// For how long others may claim the job first.
    pub fn reluctance(&self) -> Duration {
        LOOK * self.times.get().min(3)
    }

    /// Counts one more time, and gives the command for it.
    pub fn once_more(&self) -> GiveWay {
        faults::reached("coordinator-gives-way");
        self.times.update(|count| count + 1);
        GiveWay
    }

    pub fn note_commit(&self) {
        self.times.set(0);
    }

    /// Notes that the job has changed hands. Says how many coordinators in a row have completed no checkpoint.
    pub async fn note_turn(&self, meta: &Meta) -> u32 {
        let latest = meta.query(LatestCheckpoint).await.map(|(checkpoint, _)| checkpoint.epoch);
        let in_vain = self.turns.get().filter(|(epoch, _)| *epoch == latest).map_or(0, |(_, count)| count + 1);
        self.turns.set(Some((latest, in_vain)));
        in_vain
    }

    /// Gives way if no worker answers. The state machine does not see that, since their answers are its clock.
    pub async fn watch(&self, environment: &Environment, workers: &Workers) -> Infallible {
        let mut alone_for = Duration::ZERO;
        loop {
            environment.host.sleep(LOOK).await;
            let is_alone = workers.reaches_none() && has_catalog(environment);
            alone_for = if is_alone { alone_for + LOOK } else { Duration::ZERO };
            if alone_for >= STALL * (1 << self.times.get().min(16)) {
                tracing::warn!("no worker has answered for {alone_for:?}, so another coordinator may try");
                environment.meta.execute(self.once_more()).await;
            }
        }
    }
}

/// Whether the voters have just answered, and are not kept waiting by the stores.
pub(super) fn has_catalog(Environment { host, meta, .. }: &Environment) -> bool {
    host.now() - meta.last_contact() < 3 * SILENT_MACHINE
        && meta.held_up_at().is_none_or(|at| host.now() - at >= SILENT_MACHINE)
}
