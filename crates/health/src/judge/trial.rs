//! How a suspect earns its way back.

use std::time::Duration;

use weir_catalog::health::{Ailment, Suspect};

use crate::FACTOR;
use crate::Resource;
use crate::timeouts::{
    BLIND_TRIALS, HARMLESS_IN_A_HURRY, SLOW_MACHINE, TRIALS_AFTER_CUT, TRIALS_AFTER_SILENCE, TRIALS_AFTER_SLOWNESS,
    slots,
};

/// A late slot undoes this many good ones, and each further one in a row twice as many.
/// That is stricter than a verdict is, so nobody returns just to be dropped.
const PENALTY: u32 = 8;
/// A transfer takes a report to be ordered and another to be told of, so not every slot has one.
const SLOTS_PER_TRANSFER: u32 = 2;

pub(super) struct Trial {
    pub suspect: Suspect,
    /// Whether nothing is known against it but that it was silent.
    was_only_silent: bool,
    /// How many slots it has to its credit.
    credit: u32,
    /// How many slots have been late since the last good one.
    failures: u32,
    /// For how many more slots its last transfer speaks for it.
    covered_slots: u32,
    was_transfer_slow: bool,
    slot: Slot,
    /// How many slots have had late pings since it last had any credit.
    late_slots: u32,
    /// It is sent no trial traffic for so many more slots, since it would only fail again.
    rest: u32,
}

#[derive(Default)]
struct Slot {
    was_late: bool,
    had_late_ping: bool,
}

impl Trial {
    pub fn new(suspect: Suspect) -> Trial {
        let was_only_silent = suspect.verdict.ailment == Ailment::Silent;
        let (credit, failures, covered_slots, was_transfer_slow, slot, late_slots, rest) = Default::default();
        Trial { suspect, was_only_silent, credit, failures, covered_slots, was_transfer_slow, slot, late_slots, rest }
    }

    pub fn resource(&self) -> Resource {
        if self.suspect.verdict.ailment == Ailment::Disk { Resource::Disk } else { Resource::Network }
    }

    pub fn transfer_wanted(&self) -> Option<Resource> {
        (self.rest == 0).then(|| self.resource())
    }

    pub fn is_after_silence(&self) -> bool {
        self.suspect.verdict.ailment == Ailment::Silent
    }

    /// Whether it was found silent, but is heard and slow. Its verdict should then say that.
    pub fn is_more_than_silent(&self) -> bool {
        self.is_after_silence() && self.late_slots >= 2 * slots(SLOW_MACHINE)
    }

    /// Says whether the ping was late.
    pub fn note_ping(&mut self, waited: Duration, usual: Duration) -> bool {
        let is_late =
            self.resource() == Resource::Network && waited > self.suspect.verdict.harmless.max(usual * FACTOR);
        if is_late {
            self.slot.had_late_ping = true;
            // The first pings after a silence meet connections that it has left hanging.
            self.fail(if self.was_only_silent { 2 } else { PENALTY });
        }
        is_late
    }

    pub fn note_transfer(&mut self, resource: Resource, took: Duration, usual: Duration) {
        if resource != self.resource() {
            return;
        }
        let is_slow = took > HARMLESS_IN_A_HURRY.max(usual * FACTOR);
        self.covered_slots = if is_slow { 0 } else { SLOTS_PER_TRANSFER };
        // On a busy computer a single piece is often slow. What is narrow is slow every time.
        if std::mem::replace(&mut self.was_transfer_slow, is_slow) && is_slow {
            self.was_only_silent = false;
            self.fail(PENALTY);
        }
    }

    fn fail(&mut self, rest: u32) {
        self.slot.was_late = true;
        // With credit to lose, this may have been chance.
        if self.credit == 0 {
            self.rest = rest;
        }
    }

    /// Ends a slot, and says whether the suspect has passed.
    pub fn end_slot(&mut self, is_present: bool) -> bool {
        let Slot { was_late, had_late_ping } = std::mem::take(&mut self.slot);
        let has_carried = self.covered_slots > 0;
        self.covered_slots = self.covered_slots.saturating_sub(1);
        self.rest = self.rest.saturating_sub(1);
        self.failures = if was_late {
            self.failures + 1
        } else if has_carried {
            0
        } else {
            self.failures
        };
        self.credit = match is_present {
            false => 0,
            true if was_late => self.credit.saturating_sub(PENALTY << (self.failures - 1).min(8)),
            true => self.credit + u32::from(has_carried),
        };
        self.late_slots = if self.credit > 0 { 0 } else { self.late_slots + u32::from(had_late_ping) };
        let lengths: &[_] = match self.suspect.verdict.ailment {
            _ if self.was_only_silent => &TRIALS_AFTER_SILENCE,
            Ailment::Cut => &TRIALS_AFTER_CUT,
            Ailment::Workers => &BLIND_TRIALS,
            _ => &TRIALS_AFTER_SLOWNESS,
        };
        self.credit >= slots(lengths[usize::from(self.suspect.relapses).min(lengths.len() - 1)])
    }
}
