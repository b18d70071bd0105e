use serde::{Deserialize, Serialize};

use super::Log;
use crate::catalog::{Catalog, Command, Context};

const MOST_WARINESS: u64 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SpreadLeaders;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spreading {
    pub busy_at_ms: Option<u64>,
    pub wariness: u64,
}

impl Command for SpreadLeaders {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        let Spreading { busy_at_ms, wariness } = &mut log.spreading;
        let previous = busy_at_ms.replace(log.clock_ms);
        if !log.layout.is_spread {
            let is_soon = previous.is_some_and(|at| (log.clock_ms - at) / MOST_WARINESS < log.policy.calm_ms);
            *wariness = if is_soon { (*wariness * 4).min(MOST_WARINESS) } else { 1 };
            log.layout.is_spread = true;
            log.layout_changed();
        }
    }
}

impl Log {
    pub fn gather_leaders_if_calm(&mut self) {
        let Spreading { busy_at_ms, wariness } = self.spreading;
        let is_calm = busy_at_ms.is_none_or(|at| self.clock_ms - at > self.policy.calm_ms.saturating_mul(wariness));
        if self.layout.is_spread && is_calm {
            self.layout.is_spread = false;
            self.layout_changed();
        }
    }
}
