use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::RELAPSE_MS;
use crate::catalog::job::Epoch;
use crate::catalog::{Catalog, Command, Context};

const TERMS_MS: [u64; 4] = [20_000, 50_000, 120_000, 240_000];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeftOut {
    pub is_out: bool,
    pub until_ms: u64,
    pub relapses: u8,
    pub epoch: Option<Epoch>,
}

impl LeftOut {
    fn begin_term(&mut self, now_ms: u64) {
        self.until_ms = now_ms + TERMS_MS[usize::from(self.relapses).min(TERMS_MS.len() - 1)];
    }

    fn take_back(&mut self, now_ms: u64, has_helped: bool) {
        if std::mem::take(&mut self.is_out) {
            (self.until_ms, self.relapses) = (now_ms, self.relapses.saturating_add(has_helped.into()));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaveOut {
    pub machines: BTreeSet<String>,
    pub instead_of: BTreeSet<String>,
}

impl Command for LeaveOut {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        let (epoch, left_out) = (catalog.latest_epoch(), &mut catalog.health.left_out);
        for machine in self.machines {
            let entry = left_out.entry(machine).or_default();
            (entry.is_out, entry.epoch) = (true, epoch);
        }
        for (machine, entry) in left_out {
            if self.instead_of.contains(machine) {
                entry.take_back(context.running_ms, false);
            } else if entry.is_out && entry.epoch == epoch {
                // Machines that are found one after another must all be out together.
                entry.begin_term(context.running_ms);
            }
        }
        catalog.mark_suspects(*context);
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakeAllBack;

impl Command for TakeAllBack {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        catalog.health.left_out.values_mut().for_each(|entry| entry.take_back(context.running_ms, false));
        catalog.mark_suspects(*context);
    }
}

impl Catalog {
    pub fn take_back_when_due(&mut self, context: &Context) {
        let (epoch, now_ms) = (self.latest_epoch(), context.running_ms);
        // It rejoins after one checkpoint, and holds up the next.
        let interval_ms = self.plan.settings.as_ref().map_or(0, |settings| settings.interval.as_millis() as u64);
        let memory_ms = RELAPSE_MS.saturating_add(interval_ms.saturating_mul(2));
        self.health.left_out.retain(|_, entry| entry.is_out || now_ms - entry.until_ms < memory_ms);
        let mut has_changed = false;
        for entry in self.health.left_out.values_mut().filter(|entry| entry.is_out && entry.until_ms <= now_ms) {
            entry.take_back(now_ms, entry.epoch != epoch);
            has_changed = true;
        }
        if has_changed {
            self.mark_suspects(*context);
        }
    }

    fn latest_epoch(&self) -> Option<Epoch> {
        self.job.latest.map(|latest| latest.epoch)
    }
}
