//! Every bid, with its price turned from dollars into euros.

use weir::Timed;
use weir::ledger::ColumnType::{BigInt, Numeric};
use weir::ledger::{Cells, Ledger, Row, TableSchema};

use crate::events::{Bid, Event};

const MILLI_EUROS_PER_DOLLAR: i128 = 908;

pub fn currency_conversion(events: Timed<Event>, ledger: &Ledger) {
    events.into_stream().flat_map(|(_, event)| event.into_bid().map(InEuros)).write_to(ledger.table());
}

struct InEuros(Bid);

impl Row for InEuros {
    fn schema() -> TableSchema {
        let table = TableSchema::new("q1").column("auction", BigInt).column("bidder", BigInt);
        table.column("price", Numeric { scale: 3 }).column("date_time", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        let Bid { auction, bidder, price, date_time } = self.0;
        cells.integer(auction).integer(bidder).numeric(i128::from(price) * MILLI_EUROS_PER_DOLLAR).integer(date_time);
    }
}
