use std::{cell::Cell, time::Duration};

use weir_runtime::Moment;

/// Tells whether something goes on faster than a given rate (a leaky bucket). Each event has a price in time.
///
/// At 40 ms each and with a credit of 400 ms, up to 25 events a second stay within it, and so do ten at once.
pub(crate) struct Budget {
    credit: Duration,
    paid_at: Cell<Moment>,
}

impl Budget {
    pub fn with_credit(credit: Duration) -> Budget {
        Budget { credit, paid_at: Cell::default() }
    }

    /// A debt of over twice the credit is forgiven, so that a long flood is soon forgotten.
    pub fn spend(&self, now: Moment, price: Duration) {
        self.paid_at.update(|paid_at| (paid_at.max(now) + price).min(now + 2 * self.credit));
    }

    /// How long it is until it has credit again.
    pub fn overdraft(&self, now: Moment) -> Duration {
        (self.paid_at.get() - now).saturating_sub(self.credit)
    }

    pub fn is_spent(&self, now: Moment) -> bool {
        self.paid_at.get() - now >= self.credit
    }
}
