//! The highest bids of every ten seconds.

use std::time::Duration;

use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Timed, Windows};

use crate::events::{Bid, Event};
use crate::top::Top;

const SIZE: Duration = Duration::from_secs(10);

pub fn highest_bids(events: Timed<Event>, ledger: &Ledger) {
    // All bids have one key. That floods no worker, because each sends only its own highest.
    events
        .flat_map(Event::into_bid)
        .window("highest", Windows::tumbling(SIZE), |bid| (0u8, Top::of(bid.price, bid)), Top::merge)
        .into_stream()
        .flat_map(|(_, (_, _, top))| top.into_winners().map(Highest))
        .write_to(ledger.table());
}

struct Highest(Bid);

impl Row for Highest {
    fn schema() -> TableSchema {
        let table = TableSchema::new("q7").column("auction", BigInt).column("bidder", BigInt);
        table.column("price", BigInt).column("date_time", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0.auction).integer(self.0.bidder).integer(self.0.price).integer(self.0.date_time);
    }
}
