//! The job of `weir new --sql`, written in Rust, so that `usage-bench --billing` can compare their costs.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use weir::ledger::ColumnType::{self, BigInt, Numeric, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::topics::{Message, Topics};
use weir::{Current, Data, Emitter, Interrupt, Operator, Output, Pipeline, SideOutput, State, Stream};

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

const HOUR: i64 = 3_600_000_000;

fn main() -> std::process::ExitCode {
    weir::main(|pipeline: &Pipeline| {
        let ledger = Ledger::new(pipeline);
        let (rejects, usage, overdrawn) = (pipeline.side_output(), pipeline.side_output(), pipeline.side_output());
        let used = read(pipeline, "events", &rejects, |it: Event| (it.id, it.customer, it.used_at.0, it.units))
            .dedup_by(|(id, ..)| Some(id.clone()), Duration::from_secs(35 * 86_400))
            .combine_by(|(_, customer, at, units)| ((customer, at - at.rem_euclid(HOUR)), units), |sum, it| *sum += it)
            .into_stream()
            .map(|((customer, hour), units)| (customer, News::Used { hour, units }));
        let price = |it: Price| (it.customer, News::Price(it.since.0, (it.until.0, millionths(it.price))));
        let credit = |it: Credit| (it.customer, News::Credit(millionths(it.credit)));
        (used.merge(read(pipeline, "prices", &rejects, price)).merge(read(pipeline, "credits", &rejects, credit)))
            .key_by_unordered(|news| news)
            .process("bill", |it| Bill(it.state("accounts"), it.emitter(&usage), it.emitter(&overdrawn)))
            .into_stream()
            .map(|(_, balance)| balance)
            .write_to(ledger.table());
        let (overdrawn, alerts) = overdrawn.into_stream().tee();
        alerts.write_to(Topics::new(pipeline).topic("alerts", |Overdrawn(customer, is_now): &Overdrawn| {
            let key = Some(format!(r#"{{"customer":{customer}}}"#).into_bytes());
            Ok(Message { value: key.clone().filter(|_| *is_now), key })
        }));
        overdrawn.write_to(ledger.table());
        usage.into_stream().write_to(ledger.table());
        rejects.into_stream().write_to(ledger.table());
    })
}

fn read<Fields: DeserializeOwned + 'static, T: 'static>(
    pipeline: &Pipeline,
    topic: &'static str,
    rejects: &SideOutput<Reject>,
    take: impl Fn(Fields) -> T + 'static,
) -> Stream<T> {
    weir::log::read_json(pipeline, topic, move |it| it.value.map(&take).ok_or(Reject(topic, it.partition, it.offset)))
        .divert_errors(rejects)
}

/// Exact for the benchmark's small amounts.
fn millionths(amount: f64) -> i128 {
    (amount * 1e6).round() as i128
}

/// Microseconds since 1970.
struct Time(i64);

impl<'a> Deserialize<'a> for Time {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Time, D::Error> {
        Ok(Time(String::deserialize(deserializer)?.parse::<Timestamp>().map_err(Error::custom)?.as_microsecond()))
    }
}

#[derive(Deserialize)]
struct Event {
    id: String,
    customer: i64,
    units: i64,
    used_at: Time,
}

#[derive(Deserialize)]
struct Price {
    customer: i64,
    since: Time,
    until: Time,
    price: f64,
}

#[derive(Deserialize)]
struct Credit {
    customer: i64,
    credit: f64,
}

#[derive(Data)]
enum News {
    Used { hour: i64, units: i64 },
    Price(i64, (i64, i128)),
    Credit(i128),
}

#[derive(Default, Data)]
struct Account {
    /// The units of each, and whether they have changed in this epoch.
    hours: BTreeMap<i64, (i64, bool)>,
    /// By when each period begins, its end and its price.
    prices: BTreeMap<i64, (i64, i128)>,
    credit: i128,
    is_overdrawn: bool,
}

struct Bill(State<i64, Account>, Emitter<Usage>, Emitter<Overdrawn>);

impl Operator for Bill {
    type Key = i64;
    type Input = News;
    type Output = Balance;

    fn process(&mut self, customer: Current<i64>, news: &News, _: &mut Output<Self>) -> Result<(), Interrupt> {
        let account = &mut *self.0.get_mut(customer);
        match *news {
            News::Used { hour, units } => {
                let sum = account.hours.entry(hour).or_default();
                *sum = (sum.0 + units, true);
            }
            News::Price(since, period) => _ = account.prices.insert(since, period),
            News::Credit(credit) => account.credit = credit,
        }
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        self.0.for_each_changed(|customer, Account { hours, prices, credit, is_overdrawn }| {
            let mut charged = None;
            for (&hour, (units, has_changed)) in hours {
                std::mem::take(has_changed).then(|| self.1.emit(Usage(*customer, hour, *units)));
                for (_, (_, price)) in prices.range(..=hour).filter(|(_, (until, _))| hour < *until) {
                    *charged.get_or_insert(0) += i128::from(*units) * price;
                }
            }
            let is_now = charged.is_some_and(|charged| charged > *credit);
            (std::mem::replace(is_overdrawn, is_now) != is_now).then(|| self.2.emit(Overdrawn(*customer, is_now)));
            output.emit(customer, Balance(*customer, charged.map(|charged| (charged, *credit - charged))));
        });
        Ok(())
    }
}

struct Usage(i64, i64, i64);

impl Row for Usage {
    fn schema() -> TableSchema {
        TableSchema::new("usage").key("customer", BigInt).key("hour", ColumnType::Timestamp).column("units", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0).timestamp(self.1).integer(self.2);
    }
}

struct Balance(i64, Option<(i128, i128)>);

impl Row for Balance {
    fn schema() -> TableSchema {
        let table = TableSchema::new("balances").key("customer", BigInt).with_deletes();
        table.column("charged", Numeric { scale: 6 }).column("balance", Numeric { scale: 6 })
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0);
        self.1.map(|(charged, balance)| cells.numeric(charged).numeric(balance));
    }

    fn is_deletion(&self) -> bool {
        self.1.is_none()
    }
}

#[derive(Clone)]
struct Overdrawn(i64, bool);

impl Row for Overdrawn {
    fn schema() -> TableSchema {
        TableSchema::new("overdrawn").key("customer", BigInt).with_deletes()
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0);
    }

    fn is_deletion(&self) -> bool {
        !self.1
    }
}

struct Reject(&'static str, u32, i64);

impl Row for Reject {
    fn schema() -> TableSchema {
        TableSchema::new("rejects").column("topic", Text).column("log_partition", BigInt).column("log_offset", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(self.0).integer(self.1.into()).integer(self.2);
    }
}
