//! Who sells in category 10, in Oregon, Idaho or California? It is a join with no window, so sellers are kept for good.

use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Current, Data, Interrupt, Operator, Output, State, Timed};

use crate::events::{Event, Person};

const CATEGORY: i64 = 10;
const STATES: [&str; 3] = ["or", "id", "ca"];

pub fn local_items(events: Timed<Event>, ledger: &Ledger) {
    events
        .into_stream()
        .flat_map(|(_, event)| match event {
            Event::Person(person) if STATES.contains(&&*person.state) => Some((person.id, Side::Seller(*person))),
            Event::Auction(auction) if auction.category == CATEGORY => {
                Some((auction.seller, Side::Auction(auction.id)))
            }
            _ => None,
        })
        .key_by(|pair| pair)
        .process("join", |setup| Join { sellers: setup.state("sellers"), waiting: setup.state("waiting") })
        .into_stream()
        .map(|(_, item)| item)
        .write_to(ledger.table());
}

#[derive(Data)]
enum Side {
    Seller(Person),
    Auction(i64),
}

struct Join {
    sellers: State<i64, Option<Person>>,
    /// Auctions whose seller has not been seen.
    waiting: State<i64, Vec<i64>>,
}

impl Operator for Join {
    type Key = i64;
    type Input = Side;
    type Output = Item;

    fn process(&mut self, id: Current<i64>, side: &Side, output: &mut Output<Self>) -> Result<(), Interrupt> {
        match *side {
            Side::Seller(ref seller) => {
                for auction in self.waiting.remove(id).unwrap_or_default() {
                    output.emit(id, Item { seller: seller.clone(), auction });
                }
                *self.sellers.get_mut(id) = Some(seller.clone());
            }
            Side::Auction(auction) => match self.sellers.get(id).and_then(|seller| seller.clone()) {
                Some(seller) => output.emit(id, Item { seller, auction }),
                None => self.waiting.get_mut(id).push(auction),
            },
        }
        Ok(())
    }
}

struct Item {
    seller: Person,
    auction: i64,
}

impl Row for Item {
    fn schema() -> TableSchema {
        TableSchema::new("q3").column("name", Text).column("city", Text).column("state", Text).column("auction", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.seller.name).text(&self.seller.city).text(&self.seller.state).integer(self.auction);
    }
}
