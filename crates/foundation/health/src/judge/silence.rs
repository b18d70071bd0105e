//! Which machines are silent.
//!
//! One that has not been heard for [`SILENT_MACHINE`] is. [`MISSING_MACHINE`] is enough if two of its peers get no answer
//! from it either, and neither it nor they have lately been kept waiting. Where processes are starved or packets get lost,
//! something always has been, so the shorter limit holds only where such a silence is out of the ordinary.
//!
//! Machines that fall silent together get their verdicts together, so the job need not wait for more.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::health::{Ailment, Verdict};
use weir_catalog::sessions::SessionId;

use super::verdicts::Verdicts;
use super::{Judge, Machine, MachineId};
use crate::Resource::Disk;
use crate::timeouts::{HARMLESS_WAIT, MEMORY, MISSING_MACHINE, SILENT_MACHINE, SLOT, TICK, ticks};

/// So many peers must have had no answer.
const WITNESSES: usize = 2;
/// A prober that has not reported for so many ticks is overdue. The last reports of a zone that fails are no further apart.
const OVERDUE: u64 = ticks(SLOT);

#[derive(Default)]
pub(super) struct Absence {
    /// It lasts until the machine is heard again.
    pub is_silent: bool,
    /// The peers that have had no answer since it became overdue, and at which tick they said so.
    witnesses: BTreeMap<MachineId, u64>,
    /// Until this tick, it is known to be kept waiting at times.
    erratic_until: u64,
}

impl Absence {
    pub fn note_delay(&mut self, now: u64) {
        self.erratic_until = now + ticks(MEMORY);
    }

    pub fn note_witness(&mut self, witness: MachineId, now: u64) {
        self.witnesses.insert(witness, now);
    }
}

impl Judge {
    /// The peers that the prober of `id` is to ping at once.
    pub(super) fn overdue_peers(&self, id: MachineId) -> Vec<SessionId> {
        let peers = self.machines[id].peers.iter().map(|peer| &self.machines[*peer]);
        peers.filter(|it| it.silence >= Some(OVERDUE) && !it.absence.is_silent).filter_map(|it| it.fit_prober).collect()
    }

    /// Notes which machines are silent. Any is after `limit` ticks, which are more than usual if most are heard fitfully.
    pub(super) fn find_silent(&mut self, limit: u64) {
        let now = self.presence.now;
        for Machine { silence, absence, .. } in &mut self.machines {
            let silence = silence.unwrap_or(0);
            absence.witnesses.retain(|_, at| now - *at + OVERDUE <= silence);
            absence.is_silent &= silence >= ticks(MISSING_MACHINE);
        }
        let is_missing = |it: &Machine| {
            let is_steady = limit == ticks(SILENT_MACHINE) && now >= it.absence.erratic_until;
            is_steady && it.absence.witnesses.len() >= WITNESSES && it.silence >= Some(ticks(MISSING_MACHINE))
        };
        let open = self.machines.iter_mut().filter(|it| !it.absence.is_silent);
        let (due, others): (Vec<_>, Vec<_>) = open.partition(|it| it.silence >= Some(limit) || is_missing(it));
        let Some(longest) = due.iter().filter_map(|it| it.silence).max() else { return };
        let may_follow = |it: &&mut Machine| it.is_in_service() && it.silence >= Some(longest - OVERDUE);
        if longest >= limit + OVERDUE || !others.iter().any(may_follow) {
            due.into_iter().for_each(|machine| machine.absence.is_silent = true);
        }
    }

    pub(super) fn judge_silence(&self) -> Verdicts {
        let verdict = |it: &Machine| {
            let waited = TICK * it.silence.unwrap_or(0) as u32;
            Verdict { ailment: Ailment::Silent, waited, usual: Duration::ZERO, harmless: HARMLESS_WAIT, worker: None }
        };
        let new = (0..).zip(&self.machines).filter(|(_, it)| it.absence.is_silent && it.is_in_service());
        new.map(|(id, it)| (id, Some(verdict(it)))).collect()
    }
}

impl Machine {
    /// Whether no verdict keeps roles other than its store from it.
    fn is_in_service(&self) -> bool {
        self.probation.as_ref().is_none_or(|it| it.resource() == Disk)
    }
}
