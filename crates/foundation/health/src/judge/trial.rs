//! How a suspect earns its way back.
//!
//! It starts anew only for pings that would convict a sound machine at that time, or for trial traffic that is mostly slow.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_catalog::health::{Ailment, Suspect};

use crate::lateness::{Count, Debt, Lateness, Link, MachineId};
use crate::timeouts::{
    HARMLESS_IN_A_HURRY, SLOW_MACHINE, TRIALS_AFTER_CUT, TRIALS_AFTER_SILENCE, TRIALS_AFTER_SLOWNESS, TRIALS_BY_PINGS,
    slots,
};
use crate::{FACTOR, Resource};

/// One that has failed is sent no trial traffic for so many slots, since it would only fail again.
const REST: u32 = 8;
/// The time between two quick pieces counts, up to this many slots. On a busy computer they may be seconds apart.
const LONGEST_GAP: u32 = 20;
/// It fails for this many slow pieces, of which each quick one makes up for [`QUICK_PIECE`]. On a busy computer several
/// in a row are often slow. What is narrow is slow every time.
const MOST_SLOW_PIECES: u32 = 8;
const QUICK_PIECE: u32 = 2;

pub(super) struct Trial {
    pub suspect: Suspect,
    /// Whether nothing is known against it but that it was silent.
    was_only_silent: bool,
    /// Whether its trial has shown a cut, which a verdict that comes early may take for slowness.
    was_cut: bool,
    /// For how many slots it has carried trial traffic since it last failed.
    credit: u32,
    /// How many slots have had pings since those last failed it.
    prompt_slots: u32,
    /// Its pings, by the limit of its verdict, and by that of the sound machines.
    pings: Lateness,
    pings_as_sound: Lateness,
    debt: Debt,
    /// For how many slots in a row its pings have been enough to convict it, or nearly so.
    late_slots: u32,
    slot: Slot,
    /// The slots since its last quick piece, which the next makes credit. `None` until the first since it last failed.
    gap: Option<u32>,
    slow_pieces: u32,
    rest: u32,
}

#[derive(Default)]
struct Slot {
    had_late_ping: bool,
    /// Whether its quickest ping was late by the limit of its verdict, if it had any.
    was_far: Option<bool>,
}

impl Trial {
    pub fn new(suspect: Suspect) -> Trial {
        let was_only_silent = suspect.verdict.ailment == Ailment::Silent;
        let (credit, prompt_slots, pings, debt, late_slots, slot, gap, slow_pieces, rest) = Default::default();
        Trial {
            suspect,
            was_only_silent,
            was_cut: false,
            credit,
            prompt_slots,
            pings,
            pings_as_sound: Lateness::default(),
            debt,
            late_slots,
            slot,
            gap,
            slow_pieces,
            rest,
        }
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
        self.is_after_silence() && self.late_slots >= 3 * slots(SLOW_MACHINE) / 2
    }

    /// Whether it has kept up for as long as it takes to find a machine slow. It then counts against no quota.
    pub fn seems_mended(&self) -> bool {
        self.credit >= slots(SLOW_MACHINE)
    }

    /// `is_late` is what a sound machine's ping would be. No wait up to `ordinary` says anything against any machine.
    pub fn note_ping(&mut self, link: Link, waited: Duration, is_late: bool, ordinary: Duration) {
        if self.resource() == Resource::Network {
            // One that was too far away for a job in a hurry still is, though the job has caught up without it.
            let is_far = waited > self.suspect.verdict.harmless.max(ordinary);
            self.slot.was_far = Some(is_far && self.slot.was_far.unwrap_or(true));
            self.slot.had_late_ping |= is_late;
            self.pings.note(link, is_late || is_far);
            self.pings_as_sound.note(link, is_late);
        }
    }

    /// A piece lately took most sound machines what is `usual`, and one of them the `longest`.
    pub fn note_transfer(&mut self, resource: Resource, took: Duration, usual: Duration, longest: Duration) {
        if resource != self.resource() {
            return;
        }
        if took <= HARMLESS_IN_A_HURRY.max(usual * FACTOR) {
            self.credit += self.gap.replace(0).unwrap_or(1);
            self.slow_pieces = self.slow_pieces.saturating_sub(QUICK_PIECE);
            return;
        }
        // What has just befallen a sound machine says nothing, either way.
        if took <= longest * FACTOR {
            return;
        }
        self.slow_pieces = MOST_SLOW_PIECES.min(self.slow_pieces + 1);
        self.was_only_silent &= self.slow_pieces < 2;
        if self.slow_pieces == MOST_SLOW_PIECES {
            (self.credit, self.gap, self.rest) = (0, None, REST);
        }
    }

    /// Ends `count` slots, and says whether the suspect has passed. `sound` counts the pings among the sound machines.
    /// While those are `few`, they cannot judge each other, so no trial is long.
    pub fn end_slots(&mut self, count: u32, id: MachineId, is_running: bool, sound: Count, are_few: bool) -> bool {
        let Slot { had_late_ping, was_far } = std::mem::take(&mut self.slot);
        self.rest = self.rest.saturating_sub(count);
        self.pings.end_slots(1);
        self.pings_as_sound.end_slots(1);
        let stand_out = |pings: &Lateness| pings.count(&BTreeSet::new(), false).stands_out_from(sound);
        let was_late =
            had_late_ping && stand_out(&self.pings_as_sound) || was_far == Some(true) && stand_out(&self.pings);
        self.debt.end_slot(was_late);
        self.late_slots = if self.debt.is_suspicious() { self.late_slots + u32::from(was_late) } else { 0 };
        self.was_cut |= self.debt.is_proof() && self.pings.is_cut(id);
        if !is_running {
            (self.credit, self.gap, self.prompt_slots, self.debt, self.late_slots) = Default::default();
        } else if self.debt.is_proof() {
            // The first pings after a silence meet connections that it has left hanging.
            (self.credit, self.gap, self.prompt_slots) = Default::default();
            self.rest = if self.was_only_silent { 2 } else { REST };
        } else if !was_late {
            self.gap = self.gap.map(|gap| LONGEST_GAP.min(gap + count));
            self.prompt_slots += count * u32::from(was_far.is_some());
        }
        let lengths: &[_] = match self.suspect.verdict.ailment {
            _ if self.was_only_silent => &TRIALS_AFTER_SILENCE,
            _ if are_few => &TRIALS_AFTER_CUT[..1],
            Ailment::Cut => &TRIALS_AFTER_CUT,
            Ailment::Network if self.was_cut => &TRIALS_AFTER_CUT,
            _ => &TRIALS_AFTER_SLOWNESS,
        };
        let length = |lengths: &[_]| slots(lengths[usize::from(self.suspect.relapses).min(lengths.len() - 1)]);
        let has_kept_up =
            self.credit >= length(lengths) || self.is_after_silence() && self.prompt_slots >= length(&TRIALS_BY_PINGS);
        has_kept_up && !self.debt.is_suspicious()
    }
}
