//! Stage 4: adds charges to their account's bill for the month, and writes each changed bill once an epoch.

use weir::{Current, Data, HeapSize, Interrupt, Operator, Output, Setup, Spilling};

use crate::tables::BillRow;
use crate::units::{Account, Charge, Month};

pub type BillKey = (Account, Month);

pub struct Accumulate {
    bills: Spilling<BillKey, Bill>,
}

#[derive(Default, Data)]
struct Bill {
    total: Charge,
    /// What the open epoch has added, until the bill's row is written.
    posted: Option<i128>,
}

impl Bill {
    fn post(&mut self, key: Current<BillKey>, output: &mut Output<Accumulate>) {
        output.emit(key, row(*key, self.total, self.posted.take().unwrap_or(0)));
    }
}

impl HeapSize for Bill {
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Accumulate {
    pub fn new(setup: &mut Setup<Self>) -> Self {
        let bills = setup.spilling_state::<Bill>("bills");
        // The cluster that took the savepoint has posted these totals.
        bills.restate(setup, |key, bill, output| output.emit(key, row(*key, bill.total, 0)));
        Accumulate { bills }
    }
}

impl Operator for Accumulate {
    type Key = BillKey;
    type Input = Charge;
    type Output = BillRow;

    fn process(&mut self, key: Current<BillKey>, charge: &Charge, _: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut bill = self.bills.get_mut(key)?;
        bill.total.add(charge);
        *bill.posted.get_or_insert(0) += charge.amount;
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        self.bills.for_each_changed(|key, bill| bill.post(key, output));
        Ok(())
    }
}

fn row((account, month): BillKey, total: Charge, posted: i128) -> BillRow {
    BillRow { account, month, total, posted }
}

#[cfg(test)]
mod tests;
