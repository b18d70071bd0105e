//! Sums each customer's usage, and counts an event once however often it is sent within 35 days.
//!
//! The topic `events` has records such as `{"id": "0c9a…", "customer": 7, "units": 3}`. Others are skipped.
//! Run it with `weir up --dir D --job target/release/weir-usage`, or measure it with `usage-bench`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir::ledger::ColumnType::BigInt;
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::{Current, Data, Interrupt, Operator, Output, Pipeline, State};

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

fn main() -> std::process::ExitCode {
    weir::main(|pipeline: &Pipeline| {
        weir::log::read(pipeline, "events", |record| record.value.and_then(weir::json::object::<Event>))
            .flat_map(|event| event)
            .dedup_by(|event| Some(event.id.clone()), Duration::from_secs(35 * 86_400))
            .combine_by(|event| (event.customer, i64::from(event.units)), |sum, more| *sum += more)
            .process("sum", |setup| Sum(setup.state("units")))
            .into_stream()
            .map(|(customer, units)| Usage { customer, units })
            .write_to(Ledger::new(pipeline).table());
    })
}

#[derive(Serialize, Deserialize, Data)]
struct Event {
    id: String,
    customer: i64,
    units: u32,
}

struct Sum(State<i64, i64>);

impl Operator for Sum {
    type Key = i64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, customer: Current<i64>, units: &i64, _: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(customer) += units;
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        self.0.for_each_changed(|customer, units| output.emit(customer, *units));
        Ok(())
    }
}

struct Usage {
    customer: i64,
    units: i64,
}

impl Row for Usage {
    fn schema() -> TableSchema {
        TableSchema::new("usage").key("customer", BigInt).column("units", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.customer).integer(self.units);
    }
}
