//! Slowing producers as the disks' [room for input](weir_catalog::extents::InputRoom) runs out, and refusing them once it has.
//!
//! A batch that comes too fast is still stored at once. Only its answer waits, and carries Kafka's `throttle_time_ms`.
//! The wait is too short for a client to time out and send the batch again, which only an idempotent one could safely do.

use std::{cell::Cell, rc::Rc, time::Duration};

use weir_catalog::extents::InputLimit;
use weir_runtime::Moment;

use crate::{broker::Broker, budget::Budget};

/// Well within the 3 s that producers are advised to wait. As much again may come in a burst.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Intake {
    /// In bytes a second, for all brokers together.
    limit: Cell<Option<u64>>,
    budget: Budget,
    /// Until when the leaders to which it relays have answers wait.
    leaders_delay: Cell<Moment>,
}

impl Default for Intake {
    fn default() -> Intake {
        Intake { limit: Cell::new(None), budget: Budget::with_credit(LONGEST_WAIT), leaders_delay: Cell::default() }
    }
}

impl Intake {
    pub fn is_closed(&self) -> bool {
        self.limit.get() == Some(0)
    }

    /// Counts `bytes` that this broker, which is one of `leaders`, adds to the log.
    pub fn add(&self, now: Moment, bytes: usize, leaders: usize) {
        let Some(limit) = self.limit.get() else { return };
        self.budget.spend(now, Duration::from_secs_f64((bytes * leaders) as f64 / limit.max(1) as f64));
    }

    pub fn follow_leader(&self, until: Moment) {
        self.leaders_delay.update(|known| known.max(until));
    }

    /// How long answers must wait for now.
    pub fn delay(&self, now: Moment) -> Duration {
        self.budget.overdraft(now).max(self.leaders_delay.get() - now)
    }
}

pub(crate) async fn follow_limit(broker: Rc<Broker>) {
    let Broker { meta, intake, .. } = &*broker;
    loop {
        let was_closed = intake.is_closed();
        intake.limit.set(meta.watch(InputLimit, &intake.limit.get()).await);
        match (was_closed, intake.is_closed()) {
            (false, true) => tracing::warn!("producers are refused, because the disks have no more room for input"),
            (true, false) => tracing::info!("the disks have room for input again"),
            _ => {}
        }
    }
}
