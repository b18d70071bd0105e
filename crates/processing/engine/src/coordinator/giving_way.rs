//! A coordinator that gets nowhere lets another try. That costs the job no machine.

use std::cell::Cell;
use std::time::Duration;

use weir_catalog::job::{Epoch, GiveWay, LatestCheckpoint};
use weir_health::timeouts::SILENT_MACHINE;
use weir_meta::Meta;
use weir_runtime::faults;

use crate::Environment;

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
        Duration::from_secs(self.times.get().min(3).into())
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
}

/// Whether the voters have just answered, and are not kept waiting by the stores.
pub(super) fn has_catalog(Environment { host, meta, .. }: &Environment) -> bool {
    host.now() - meta.last_contact() < 3 * SILENT_MACHINE
        && meta.held_up_at().is_none_or(|at| host.now() - at >= SILENT_MACHINE)
}
