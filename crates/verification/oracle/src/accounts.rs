//! Stage 4: the bills.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::shards::{Shards, shard_of, share};
use crate::{BillRow, DAY_SECONDS, Money, Part};

/// Every bill, by account and month.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Accounts(Shards<BTreeMap<(i64, i64), BillRow>>);

/// Priced readings, on their way to a bill.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub account: i64,
    month: i64,
    readings: i64,
    milli_wh: i64,
    amount: i128,
}

impl Charge {
    pub fn new(account: i64, time: i64, readings: i64, milli_wh: i64, price: i64) -> Charge {
        Charge { account, month: month_of(time), readings, milli_wh, amount: i128::from(milli_wh) * i128::from(price) }
    }

    fn key(&self) -> (i64, i64) {
        (self.account, self.month)
    }
}

impl Accounts {
    /// Adds one epoch's charges, and returns the bills that changed.
    pub fn post(&mut self, epoch: u64, mut charges: Vec<Charge>) -> Vec<BillRow> {
        charges.par_sort_unstable_by_key(|charge| (shard_of(charge.account), charge.key()));
        let changed = self.0.map(charges.len(), |number, bills| {
            let by_bill = share(&charges, number, |charge| charge.account).chunk_by(|a, b| a.key() == b.key());
            by_bill.map(|charges| post_to(bills, epoch, charges)).collect::<Vec<_>>()
        });
        changed.concat()
    }

    pub fn rows(&self, part: Part) -> Vec<BillRow> {
        self.0.iter().flat_map(BTreeMap::values).filter(|bill| part.has(bill.account)).copied().collect()
    }
}

fn post_to(bills: &mut BTreeMap<(i64, i64), BillRow>, epoch: u64, charges: &[Charge]) -> BillRow {
    let (account, month) = charges[0].key();
    let bill = bills.entry((account, month)).or_insert(BillRow { account, month, ..BillRow::default() });
    bill.epoch = epoch;
    bill.readings += charges.iter().map(|charge| charge.readings).sum::<i64>();
    bill.milli_wh += charges.iter().map(|charge| charge.milli_wh).sum::<i64>();
    bill.posted = Money(charges.iter().map(|charge| charge.amount).sum());
    bill.charge.0 += bill.posted.0;
    *bill
}

/// The UTC month of a time that is not before 1970, like 202701. Counting is slow, and plainly right.
fn month_of(time: i64) -> i64 {
    let days_in_february = |year: i64| if year % 4 == 0 && (year % 100 != 0 || year % 400 == 0) { 29 } else { 28 };
    let (mut year, mut days_left) = (1970, time / DAY_SECONDS);
    while days_left >= 337 + days_in_february(year) {
        days_left -= 337 + days_in_february(year);
        year += 1;
    }
    let mut month = 1;
    for days in [31, days_in_february(year), 31, 30, 31, 30, 31, 31, 30, 31, 30] {
        if days_left < days {
            break;
        }
        days_left -= days;
        month += 1;
    }
    year * 100 + month
}
