//! The input of all queries: people join, open auctions and bid, and each event is a JSON object in one topic.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Data, Pipeline, Rejected, Timed, Watermarks};

/// The topic that has all events.
pub const TOPIC: &str = "nexmark";
/// How far an event may lie behind the latest of its partition.
const LATENESS: Duration = Duration::from_secs(4);

/// The events, by their own times. Those that are late or unreadable go to the table `rejected`.
///
/// The generator writes to every partition, so the job waits for all of them and sets no `idle_after`.
pub fn read(pipeline: &Pipeline, ledger: &Ledger) -> Timed<Event> {
    let (events, rejected) =
        weir::log::read_json_timed(pipeline, TOPIC, Watermarks::with_lateness(LATENESS), |record| {
            let event = record.value.and_then(Fields::into_event);
            event.ok_or_else(|| format!("offset {} of partition {}", record.offset, record.partition))
        });
    rejected.map(Rejection).write_to(ledger.table());
    events
}

#[derive(Debug)]
pub enum Event {
    Person(Box<Person>),
    Auction(Auction),
    Bid(Bid),
    /// Says only that its time has come, so that windows close though nothing happens.
    Tick,
}

#[derive(Clone, Debug, Serialize, Deserialize, Data)]
pub struct Person {
    pub id: i64,
    pub name: String,
    pub city: String,
    pub state: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Data)]
pub struct Auction {
    pub id: i64,
    pub seller: i64,
    pub category: i64,
    pub expires: i64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Data)]
pub struct Bid {
    pub auction: i64,
    pub bidder: i64,
    pub price: i64,
    pub date_time: i64,
}

impl Event {
    pub fn into_bid(self) -> Option<Bid> {
        if let Event::Bid(bid) = self { Some(bid) } else { None }
    }
}

/// All fields that any query needs, of any kind of event. A tagged enum would make serde copy each record first.
#[derive(Deserialize)]
struct Fields {
    kind: Kind,
    date_time: i64,
    id: Option<i64>,
    name: Option<String>,
    city: Option<String>,
    state: Option<String>,
    seller: Option<i64>,
    category: Option<i64>,
    expires: Option<i64>,
    auction: Option<i64>,
    bidder: Option<i64>,
    price: Option<i64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Person,
    Auction,
    Bid,
    Tick,
}

impl Fields {
    fn into_event(self) -> Option<(i64, Event)> {
        let Fields { kind, date_time, id, name, city, state, seller, category, expires, auction, bidder, price } = self;
        let event = match kind {
            Kind::Person => Event::Person(Box::new(Person { id: id?, name: name?, city: city?, state: state? })),
            Kind::Auction => {
                Event::Auction(Auction { id: id?, seller: seller?, category: category?, expires: expires? })
            }
            Kind::Bid => Event::Bid(Bid { auction: auction?, bidder: bidder?, price: price?, date_time }),
            Kind::Tick => Event::Tick,
        };
        Some((date_time, event))
    }
}

struct Rejection(Rejected<Event, String>);

impl Row for Rejection {
    fn schema() -> TableSchema {
        TableSchema::new("rejected").column("reason", Text).nullable("date_time", BigInt).column("record", Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        match &self.0 {
            Rejected::Late(time, event) => cells.text("late").integer(*time).text(&describe(event)),
            Rejected::Future(time, event) => cells.text("future").integer(*time).text(&describe(event)),
            Rejected::Unreadable(place) => cells.text("unreadable").null().text(place),
        };
    }
}

/// The event's beginning. Its whole text can be six times the record's size, and too long for a cell.
fn describe(event: &Event) -> String {
    format!("{event:?}").chars().take(1000).collect()
}
