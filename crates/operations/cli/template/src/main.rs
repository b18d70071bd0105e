//! Keeps the balance of each account.
//!
//! The topic `payments` has records such as `{"account": "ada", "id": "p1", "cents": -250}`. The table
//! `balances` has each account's sum. A record that cannot be read goes to the table `rejects`. The `id` may be
//! left out, but only with one does a payment that is sent twice count once.

#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::Deserialize;
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::log::Parsed;
use weir::{Current, Interrupt, Operator, Output, Pipeline, Setup, State};

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

/// The longest name of an account, and the longest id, in bytes.
const LONGEST_TEXT: usize = 200;
/// For how long a payment's id is remembered.
const WEEK: Duration = Duration::from_secs(7 * 86_400);

fn main() -> std::process::ExitCode {
    weir::main(job)
}

/// Lays out the job. Checkpoints know its parts by these names, so keep them when you change the code.
fn job(pipeline: &Pipeline) {
    let ledger = Ledger::new(pipeline);
    let rejects = pipeline.side_output();
    weir::log::read_json(pipeline, "payments", decode)
        .divert_errors(&rejects)
        .key_by(|payment| (payment.account, (payment.id, payment.cents)))
        .dedup_by(|(id, _)| id.clone(), WEEK)
        .map_values(|(_, cents)| cents)
        .process("accounts", |setup| Accounts {
            balances: restated_balances(setup),
        })
        .into_stream()
        .map(|(account, cents)| Balance { account, cents })
        .write_to(ledger.table());
    rejects.into_stream().write_to(ledger.table());
}

#[derive(Deserialize)]
struct Payment {
    account: String,
    id: Option<String>,
    cents: i32,
}

/// A panic here would come back after every recovery, so a bad record must be an `Err`.
fn decode(record: Parsed<Payment>) -> Result<Payment, Reject> {
    let fits = |text: &String| text.len() <= LONGEST_TEXT;
    match record.value {
        Some(payment) if fits(&payment.account) && payment.id.iter().all(fits) => Ok(payment),
        _ => Err(Reject {
            partition: record.partition,
            offset: record.offset,
        }),
    }
}

/// Adds up each account's payments. What it keeps in a `State` survives crashes.
struct Accounts {
    balances: State<String, i64>,
}

/// An import or a savepoint brings state, and no tables. This gives each balance that it brings a row.
fn restated_balances(setup: &mut Setup<Accounts>) -> State<String, i64> {
    let balances = setup.state("balances");
    balances.restate(setup, |account, cents, output| output.emit(account, *cents));
    balances
}

impl Operator for Accounts {
    type Key = String;
    type Input = i32;
    type Output = i64;

    fn process(
        &mut self,
        account: Current<String>,
        cents: &i32,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let mut balance = self.balances.get_mut(account);
        *balance += i64::from(*cents);
        output.emit(account, *balance);
        Ok(())
    }
}

/// The table has a key, so a row replaces its account's earlier one.
struct Balance {
    account: String,
    cents: i64,
}

impl Row for Balance {
    fn schema() -> TableSchema {
        TableSchema::new("balances")
            .key("account", Text)
            .column("cents", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.account).integer(self.cents);
    }
}

/// The table has no key, so every row is kept.
struct Reject {
    partition: u32,
    offset: i64,
}

impl Row for Reject {
    fn schema() -> TableSchema {
        TableSchema::new("rejects")
            .column("log_partition", BigInt)
            .column("log_offset", BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.partition.into()).integer(self.offset);
    }
}
