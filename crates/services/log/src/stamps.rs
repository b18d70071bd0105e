//! Gives each flush a [`Stamp`] above all that had been committed when it began.
//!
//! The stamp is part of the flush's bytes. So the broker guesses one by its clock, and asks the catalog while it writes
//! them. A wrong clock costs a second write, and never a wrong order.

use std::cell::Cell;

use weir_catalog::log::{LatestStamp, Stamp};
use weir_runtime::faults::{planted, reached};

use crate::broker::Broker;

/// The highest that this broker knows of.
#[derive(Default)]
pub(crate) struct Stamps(Cell<Stamp>);

impl Stamps {
    pub fn guess(&self, broker: &Broker) -> Stamp {
        if !broker.view.borrow().layout.rules.keeps_order {
            return Stamp { era: 0, appended_ms: broker.clock.now_ms() };
        }
        self.0.update(|known| known.next(broker.clock.now_ms()));
        self.0.get()
    }

    /// Gives a stamp that is high enough, unless `guess` is.
    pub async fn correct(&self, broker: &Broker, guess: Stamp) -> Option<Stamp> {
        if guess.era == 0 || planted("log-orders-by-its-clock") {
            return None;
        }
        self.0.set(Some(broker.meta.query(LatestStamp).await).filter(|latest| *latest >= guess)?);
        reached("log-corrects-stamp");
        Some(self.guess(broker))
    }
}
