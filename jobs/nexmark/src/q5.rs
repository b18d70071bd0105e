//! Which auctions had the most bids in the last ten seconds? It is asked every two seconds.

use std::time::Duration;

use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Data, Timed, Window, Windows};

use crate::events::Event;
use crate::top::Top;

const SIZE: Duration = Duration::from_secs(10);
const SLIDE: Duration = Duration::from_secs(2);

pub fn hot_items(events: Timed<Event>, ledger: &Ledger) {
    let enter = |(auction, Window { start, .. }, bids)| (start, Top::of(bids, Count { start, auction, bids }));
    events
        .flat_map(Event::into_bid)
        .window("counts", Windows::sliding(SIZE, SLIDE), |bid| (bid.auction, 1), |sum, more| *sum += more)
        .window("hottest", Windows::tumbling(SLIDE), enter, Top::merge)
        .into_stream()
        .flat_map(|(_, (_, _, top))| top.into_winners())
        .write_to(ledger.table());
}

#[derive(Clone, Data)]
struct Count {
    start: i64,
    auction: i64,
    bids: i64,
}

impl Row for Count {
    fn schema() -> TableSchema {
        TableSchema::new("q5").column("window_start", BigInt).column("auction", BigInt).column("bids", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.start).integer(self.auction).integer(self.bids);
    }
}
