//! How a machine gets out of quarantine, whatever put it there.
//!
//! Its probation begins anew for waits that would convict a sound machine, and for trial traffic that is mostly slow.

use std::time::Duration;

use weir_catalog::health::{Ailment, Suspect};

use super::{Evidence, MachineId};
use crate::Resource::{Disk, Network, Processor};
use crate::evidence::Count;
use crate::timeouts::{
    HARMLESS_IN_A_HURRY, PROBATION_AFTER_CUT, PROBATION_AFTER_SILENCE, PROBATION_AFTER_SLOWNESS, PROBATION_AFTER_STALL,
    PROBATION_BY_PINGS, SLOW_MACHINE, STALL, slots,
};
use crate::{FACTOR, Resource};

/// One that has failed is sent no trial traffic for so many slots, since it would only fail again.
const REST: u32 = 8;
/// The time between two quick pieces counts, up to this many slots. On a busy computer they may be seconds apart.
const LONGEST_GAP: u32 = 20;
/// It fails for this many slow pieces, of which each quick one makes up for two. On a busy computer several in a row
/// are often slow. What is narrow is slow every time.
const MOST_SLOW_PIECES: u32 = 8;

pub(super) struct Probation {
    pub suspect: Suspect,
    /// Its own waits.
    pub evidence: [Evidence; 3],
    /// For how many slots those have not convicted it, and how often they have since they were last harmless.
    clean: u32,
    convictions: u32,
    /// For how many slots it has carried trial traffic since it last failed.
    carried: u32,
    /// The slots since its last quick piece, which count with the next. `None` until the first since it last failed.
    gap: Option<u32>,
    slow_pieces: u32,
    rest: u32,
}

impl Probation {
    pub fn new(suspect: Suspect) -> Probation {
        let (evidence, clean, convictions, carried, gap, slow_pieces, rest) = Default::default();
        Probation { suspect, evidence, clean, convictions, carried, gap, slow_pieces, rest }
    }

    pub fn ailment(&self) -> Ailment {
        self.suspect.verdict.ailment
    }

    pub fn resource(&self) -> Resource {
        if self.ailment() == Ailment::Disk { Disk } else { Network }
    }

    /// Nobody knows what is wrong with a machine that stalls the job, so no trial traffic can clear it.
    pub fn transfer_wanted(&self) -> Option<Resource> {
        (self.rest == 0 && self.ailment() != Ailment::Stalls).then(|| self.resource())
    }

    /// Whether it has kept up for as long as it takes to find a machine slow. It then counts against no quota.
    pub fn seems_mended(&self) -> bool {
        (if self.ailment() == Ailment::Stalls { self.clean } else { self.carried }) >= slots(SLOW_MACHINE)
    }

    /// A piece lately took most sound machines what is `usual`, and one of them the `longest`.
    pub fn note_transfer(&mut self, resource: Resource, took: Duration, usual: Duration, longest: Duration) {
        if resource == self.resource() && took <= HARMLESS_IN_A_HURRY.max(usual * FACTOR) {
            self.carried += self.gap.replace(0).unwrap_or(1);
            self.slow_pieces = self.slow_pieces.saturating_sub(2);
        } else if resource == self.resource() && took > longest * FACTOR {
            self.slow_pieces = MOST_SLOW_PIECES.min(self.slow_pieces + 1);
            // On a very narrow link, a few take as long as many.
            if self.slow_pieces == MOST_SLOW_PIECES || self.slow_pieces > 2 && self.gap == Some(LONGEST_GAP) {
                (self.carried, self.gap, self.rest) = (0, None, REST);
            }
        }
    }

    /// Ends `count` slots, and says on what it keeps being late. `sound` counts the waits of the sound machines.
    pub fn end_slots(&mut self, count: u32, id: MachineId, sound: [Count; 3]) -> Option<Resource> {
        self.evidence.iter_mut().for_each(|evidence| evidence.end_rounds(1));
        let late = [Network, Processor].into_iter().filter_map(|resource| {
            let evidence = &self.evidence[resource];
            let account = Some(evidence.account(&id)).filter(|account| account.is_suspicious())?;
            evidence.count(|_| false)[0].stands_out_from(sound[resource]).then_some((resource, account.is_proof()))
        });
        let late = late.max_by_key(|(_, is_proof)| *is_proof);
        self.rest = self.rest.saturating_sub(count);
        if let Some((resource, true)) = late {
            // The first pings after a silence meet connections that it has left hanging.
            let rest = if self.ailment() == Ailment::Silent { 2 } else { REST };
            (self.clean, self.carried, self.gap, self.rest) = (0, 0, None, rest);
            self.convictions += 1;
            return (self.convictions > 3).then_some(resource);
        }
        (self.clean, self.gap) = (self.clean + count, self.gap.map(|gap| LONGEST_GAP.min(gap + count)));
        self.convictions = if late.is_some() { self.convictions.max(1) } else { 0 };
        None
    }

    /// While the sound machines `are_few`, they cannot judge each other, so no probation by trial traffic is long.
    pub fn has_passed(&self, are_few: bool, has_just_committed: bool, running_ms: u64) -> bool {
        let length = |ladder: &[_]| slots(ladder[usize::from(self.suspect.relapses).min(ladder.len() - 1)]);
        let has_lasted = match self.ailment() {
            // While the job waits for a second machine, the first stays out.
            Ailment::Stalls => {
                let age = Duration::from_millis(running_ms.saturating_sub(self.suspect.since_ms));
                let age = if has_just_committed { age } else { age.saturating_sub(3 * STALL) };
                slots(age) > length(&PROBATION_AFTER_STALL) && self.seems_mended()
            }
            Ailment::Silent => {
                self.carried >= length(&PROBATION_AFTER_SILENCE) || self.clean >= length(&PROBATION_BY_PINGS)
            }
            _ if are_few => self.carried >= slots(PROBATION_AFTER_CUT[0]),
            Ailment::Cut => self.carried >= length(&PROBATION_AFTER_CUT),
            _ => self.carried >= length(&PROBATION_AFTER_SLOWNESS),
        };
        has_lasted && self.convictions == 0
    }
}
