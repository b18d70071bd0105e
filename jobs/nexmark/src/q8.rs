//! Who joined and opened an auction within the same ten seconds?

use std::time::Duration;

use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Data, Timed, Windows};

use crate::events::Event;

const SIZE: Duration = Duration::from_secs(10);

pub fn new_sellers(events: Timed<Event>, ledger: &Ledger) {
    events
        .flat_map(|event| match event {
            Event::Person(person) => Some((person.id, Activity { name: Some(person.name), sells: false })),
            Event::Auction(auction) => Some((auction.seller, Activity { name: None, sells: true })),
            _ => None,
        })
        .window("activity", Windows::tumbling(SIZE), |pair| pair, Activity::merge)
        .into_stream()
        .flat_map(|(_, (id, window, Activity { name, sells }))| {
            name.filter(|_| sells).map(|name| NewSeller { id, name, start: window.start })
        })
        .write_to(ledger.table());
}

/// What a person did in a window.
#[derive(Clone, Data)]
struct Activity {
    /// Their name, if they joined.
    name: Option<String>,
    sells: bool,
}

impl Activity {
    fn merge(&mut self, other: Activity) {
        self.name = self.name.take().or(other.name);
        self.sells |= other.sells;
    }
}

struct NewSeller {
    id: i64,
    name: String,
    start: i64,
}

impl Row for NewSeller {
    fn schema() -> TableSchema {
        TableSchema::new("q8").column("id", BigInt).column("name", Text).column("window_start", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.id).text(&self.name).integer(self.start);
    }
}
