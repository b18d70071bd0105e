//! When a wait is held against a machine: once it has lasted too long, while another machine would not have waited.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use weir_health::timeouts::{STALL, STALL_FACTOR};

use super::Effect;
use crate::coordinator::probe::Probe;

/// The probe passes at least so long before. An outage for all may just have ended, and retries have their pauses.
pub(super) const GRACE: Duration = STALL.checked_div(2).unwrap();

#[derive(Debug, Default)]
pub(super) struct Wait {
    pub lasted: Duration,
    /// Whether the coordinator's own machine can do what the probe did elsewhere.
    pub passes_here: bool,
    probe: Probing,
}

#[derive(Clone, Copy, Debug, Default)]
enum Probing {
    #[default]
    Unasked,
    Asked,
    PassedAfter(Duration),
}

impl Wait {
    /// Whether it is now held against the `suspects`. It asks for the probe in time.
    pub fn is_overdue(
        &mut self,
        limit: Duration,
        suspects: &BTreeSet<String>,
        has_systems: bool,
        effects: &mut VecDeque<Effect>,
    ) -> bool {
        if matches!(self.probe, Probing::Unasked) && self.lasted + GRACE >= limit {
            self.probe = Probing::Asked;
            let probe = Probe { limit: (self.lasted + GRACE) / STALL_FACTOR, has_systems };
            effects.push_back(Effect::Probe(probe, suspects.clone()));
        }
        matches!(self.probe, Probing::PassedAfter(after) if self.lasted >= limit.max(after + GRACE))
    }

    pub fn note_probe(&mut self, has_passed: bool) {
        if matches!(self.probe, Probing::Asked) {
            self.probe = if has_passed { Probing::PassedAfter(self.lasted) } else { Probing::Unasked };
        }
    }
}
