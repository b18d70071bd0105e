//! A job with an ordered map and `dedup_by`, whose cluster each release stores. So its state and its results must stay as they are.
//!
//! `{"id": 7, "item": "fuse", "price": 30}` offers a lot. A record without a price buys the item's cheapest, as a row of `sales`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::log::Parsed;
use weir::{Current, Data, Interrupt, Operator, OrderedMap, Output, Pipeline};

fn main() -> std::process::ExitCode {
    weir::main(|pipeline: &Pipeline| {
        weir::log::read_json(pipeline, "orders", |order: Parsed<Order>| order.value)
            .flat_map(|order| order)
            .key_by(|order| (order.item.clone(), order))
            .dedup_by(|order| Some(order.id), Duration::from_secs(7 * 86_400))
            .process("market", |setup| Market(setup.ordered_map("lots")))
            .into_stream()
            .map(|(_, sale)| sale)
            .write_to(Ledger::new(pipeline).table());
    })
}

#[derive(Serialize, Deserialize, Data)]
struct Order {
    id: i64,
    item: String,
    price: Option<i64>,
}

/// The id of each item's lots, by price. A lot replaces one of the same price.
struct Market(OrderedMap<String, i64, i64>);

impl Operator for Market {
    type Key = String;
    type Input = Order;
    type Output = Sale;

    fn process(&mut self, item: Current<String>, order: &Order, output: &mut Output<Self>) -> Result<(), Interrupt> {
        if let Some(price) = order.price {
            self.0.insert(item, &price, &order.id);
        } else if let Some((price, lot)) = self.0.range(item, ..).lowest(1)?.pop() {
            self.0.remove(item, &price);
            output.emit(item, Sale { id: order.id, lot, price });
        }
        Ok(())
    }
}

struct Sale {
    id: i64,
    lot: i64,
    price: i64,
}

impl Row for Sale {
    fn schema() -> TableSchema {
        TableSchema::new("sales").column("id", BigInt).column("lot", BigInt).column("price", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.id).integer(self.lot).integer(self.price);
    }
}
