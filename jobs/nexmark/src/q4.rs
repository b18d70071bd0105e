//! The average winning price in each category. The highest bid made while an auction is open wins it.

use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Current, Data, Expiring, Interrupt, Operator, Output, Setup, State, Timed, Timers};

use crate::events::Event;

pub fn average_prices(events: Timed<Event>, ledger: &Ledger) {
    events
        .flat_map(|event| match event {
            Event::Auction(it) => Some((it.id, Step::Open { category: it.category, expires: it.expires })),
            Event::Bid(bid) => Some((bid.auction, Step::Bid { price: bid.price })),
            _ => None,
        })
        .key_by(|pair| pair)
        .process("auctions", |setup| Auctions {
            open: setup.state("open"),
            stray_bids: setup.expiring_state("stray bids"),
            timers: setup.timers(),
        })
        .into_stream()
        .combine_by(|(_, (category, price))| (category, Sales { auctions: 1, total: price.into() }), Sales::add)
        .process("categories", Categories::new)
        .into_stream()
        .map(|(category, sales)| Average { category, sales })
        .write_to(ledger.table());
}

#[derive(Data)]
enum Step {
    Open { category: i64, expires: i64 },
    Bid { price: i64 },
}

#[derive(Default, Data)]
struct Lot {
    category: i64,
    opened: i64,
    expires: i64,
    best_price: Option<i64>,
}

impl Lot {
    fn bid(&mut self, time: i64, price: i64) {
        if (self.opened..=self.expires).contains(&time) {
            self.best_price = self.best_price.max(Some(price));
        }
    }
}

struct Auctions {
    open: State<i64, Lot>,
    /// Times and prices of bids that may have overtaken their auction. Once the watermark is past them, they have not.
    stray_bids: Expiring<i64, Vec<(i64, i64)>>,
    timers: Timers<i64>,
}

impl Operator for Auctions {
    type Key = i64;
    type Input = (i64, Step);
    /// A category, and a winning price.
    type Output = (i64, i64);

    fn process(&mut self, id: Current<i64>, (time, step): &(i64, Step), _: &mut Output<Self>) -> Result<(), Interrupt> {
        match *step {
            Step::Open { category, expires } => {
                let mut lot = Lot { category, opened: *time, expires, best_price: None };
                if let Some(bids) = self.stray_bids.get(id) {
                    bids.iter().for_each(|&(time, price)| lot.bid(time, price));
                }
                *self.open.get_mut(id) = lot;
                self.timers.set(id, expires.saturating_add(1));
            }
            Step::Bid { price } if self.open.get(id).is_some() => self.open.get_mut(id).bid(*time, price),
            Step::Bid { price } => self.stray_bids.get_mut(id, time + 1).push((*time, price)),
        }
        Ok(())
    }

    fn on_timer(&mut self, id: Current<i64>, _: i64, output: &mut Output<Self>) -> weir::Result<()> {
        if let Some(Lot { category, best_price: Some(price), .. }) = self.open.remove(id) {
            output.emit(id, (category, price));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Default, Data)]
struct Sales {
    auctions: i64,
    total: i128,
}

impl Sales {
    fn add(&mut self, more: Sales) {
        self.auctions += more.auctions;
        self.total += more.total;
    }
}

struct Categories(State<i64, Sales>);

impl Categories {
    fn new(setup: &mut Setup<Self>) -> Categories {
        let sales = setup.state::<Sales>("sales");
        // In a cluster that starts from a savepoint, the table must also list the categories that sell nothing more.
        sales.restate(setup, |category, sales, output| output.emit(category, *sales));
        Categories(sales)
    }
}

impl Operator for Categories {
    type Key = i64;
    type Input = Sales;
    type Output = Sales;

    fn process(&mut self, category: Current<i64>, more: &Sales, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut sales = self.0.get_mut(category);
        sales.add(*more);
        output.emit(category, *sales);
        Ok(())
    }
}

struct Average {
    category: i64,
    sales: Sales,
}

impl Row for Average {
    fn schema() -> TableSchema {
        TableSchema::new("q4").key("category", BigInt).column("auctions", BigInt).column("average_price", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        // An average of prices fits wherever they do.
        let average = (self.sales.total / i128::from(self.sales.auctions)) as i64;
        cells.integer(self.category).integer(self.sales.auctions).integer(average);
    }
}
