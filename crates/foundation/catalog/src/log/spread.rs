//! How many brokers lead: two while the load is light, and all while it is not.
//!
//! A flush costs about the same whatever its size, so five brokers that each take a fifth of a light load cost far more
//! than two that take half. `journal/cost-of-durability.md` has the measurements.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;

use super::Log;
use crate::{Catalog, Command, Context};

/// The calm that is needed grows to at most this many times [`LogPolicy::calm_ms`](super::LogPolicy::calm_ms).
const MOST_WARINESS: u64 = 64;

/// A broker says that the load is no longer light. All then lead, until none has said so for a while.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SpreadLeaders;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spreading {
    /// By the log's clock.
    busy_at_ms: Option<u64>,
    /// Each move costs clients a retry, so a load that comes in bursts must not cause two for every burst.
    wariness: u64,
}

impl Command for SpreadLeaders {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        let Spreading { busy_at_ms, wariness } = &mut log.spreading;
        let previous = busy_at_ms.replace(log.clock_ms);
        if !log.layout.is_spread {
            reached("log-spreads-leaders");
            let is_soon = previous.is_some_and(|at| (log.clock_ms - at) / MOST_WARINESS < log.policy.calm_ms);
            *wariness = if is_soon { (*wariness * 4).min(MOST_WARINESS) } else { 1 };
            log.layout.is_spread = true;
            log.layout_changed();
        }
    }
}

impl Log {
    pub(super) fn gather_leaders_if_calm(&mut self) {
        let Spreading { busy_at_ms, wariness } = self.spreading;
        let is_calm = busy_at_ms.is_none_or(|at| self.clock_ms - at > self.policy.calm_ms.saturating_mul(wariness));
        if self.layout.is_spread && is_calm {
            reached("log-gathers-leaders");
            self.layout.is_spread = false;
            self.layout_changed();
        }
    }
}
