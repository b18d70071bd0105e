//! How many bids did a user make in each session? Ten seconds without a bid end one.

use std::time::Duration;

use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Timed, Window, Windows};

use crate::events::Event;

const GAP: Duration = Duration::from_secs(10);

pub fn user_sessions(events: Timed<Event>, ledger: &Ledger) {
    events
        .flat_map(Event::into_bid)
        .window("sessions", Windows::sessions(GAP), |bid| (bid.bidder, 1), |sum, more| *sum += more)
        .into_stream()
        .map(|(_, (bidder, window, bids))| Session { bidder, window, bids })
        .write_to(ledger.table());
}

struct Session {
    bidder: i64,
    window: Window,
    bids: i64,
}

impl Row for Session {
    fn schema() -> TableSchema {
        let table = TableSchema::new("q11").column("bidder", BigInt).column("bids", BigInt);
        table.column("session_start", BigInt).column("session_end", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.bidder).integer(self.bids).integer(self.window.start).integer(self.window.end);
    }
}
