//! The prices that readings have lately asked for.
//!
//! Nearly all readings want one of a few hundred, and finding one in the price list misses the processor's cache twice.
//! An accepted price never changes, so what is remembered here stays right. It is not state, and is empty after a recovery.

use weir::Interrupt;

use crate::units::{Interval, Tariff};
use crate::validate::Price;

const SLOT_BITS: u32 = 10;

/// Each slot has two prices, or two common ones that share it would keep pushing each other out.
pub struct KnownPrices(Box<[[(Tariff, Interval, Price); 2]; 1 << SLOT_BITS]>);

impl Default for KnownPrices {
    /// No valid record names a negative tariff.
    fn default() -> Self {
        KnownPrices(Box::new([[(Tariff(-1), Interval(0), 0); 2]; 1 << SLOT_BITS]))
    }
}

impl KnownPrices {
    /// The price that `look_up` gives. That there is none is not remembered, since one may come.
    #[inline]
    pub fn get_or(
        &mut self,
        tariff: Tariff,
        interval: Interval,
        look_up: impl FnOnce() -> Result<Option<Price>, Interrupt>,
    ) -> Result<Option<Price>, Interrupt> {
        let hash = (tariff.0 as u64 ^ u64::from(interval.0) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &mut self.0[(hash >> (64 - SLOT_BITS)) as usize];
        let is_second = (slot[1].0 == tariff) & (slot[1].1 == interval);
        let likely = slot[usize::from(is_second)];
        if (likely.0, likely.1) == (tariff, interval) {
            return Ok(Some(likely.2));
        }
        Ok(look_up()?.inspect(|&price| *slot = [(tariff, interval, price), slot[0]]))
    }
}
