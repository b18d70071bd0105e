//! The job of the story: for each key, how many numbers it has had, and their sum.

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{Current, Interrupt, Job, Operator, Output, State};

/// Its records have a key and a number, with a space between them.
pub const TOPIC: &str = "numbers";
/// The name of its table, and of the operator that has the same in its state.
pub const TOTALS: &str = "totals";

/// The job's other tables. Each has a key, a time and a number for each record, and they differ in what replaces a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Expiring {
    /// Nothing does.
    Events,
    /// A later record with the same key and time.
    Series,
    /// A later record with the same key, whatever its time.
    Latest,
}

pub const EXPIRING: [Expiring; 3] = [Expiring::Events, Expiring::Series, Expiring::Latest];
/// The story's numbers grow by at least this in a second.
pub const NUMBERS_A_SECOND: i64 = 100;

impl Expiring {
    pub fn name(self) -> &'static str {
        ["events", "series", "latest"][self as usize]
    }

    /// What tells its rows apart.
    pub fn key_of(self, key: i64, number: i64) -> (i64, i64) {
        (key, [number, time_of(number), 0][self as usize])
    }
}

/// The time of a record, in seconds. One in four is late, by up to a minute.
pub fn time_of(number: i64) -> i64 {
    number / NUMBERS_A_SECOND - if number % 4 == 3 { number % 61 } else { 0 }
}

/// A count and a sum.
pub type Total = (i64, i64);

/// With `has_spare`, it has a second operator whose state nobody reads, which upgrades add and drop.
pub fn job(has_spare: bool) -> Job {
    Job::new(move |pipeline| {
        let parse = |record: weir::log::Record<'_>| {
            let (key, number) = str::from_utf8(record.value?).ok()?.split_once(' ')?;
            Some((key.parse::<i64>().ok()?, number.parse::<i64>().ok()?))
        };
        let numbers = weir::log::read(pipeline, TOPIC, move |it| parse(it).expect("the story sends only numbers"));
        let ledger = Ledger::new(pipeline);
        let (numbers, rows) = numbers.tee();
        let (events, rows) = rows.tee();
        let (series, latest) = rows.tee();
        events.map(ExpiringRow::<0>).write_to(ledger.table());
        series.map(ExpiringRow::<1>).write_to(ledger.table());
        latest.map(ExpiringRow::<2>).write_to(ledger.table());
        let mut totals = numbers.key_by(|pair| pair).process(TOTALS, |setup| Add(setup.state("all")));
        if has_spare {
            totals = totals.process("spare", |setup| Note(setup.state("last")));
        }
        totals.into_stream().map(|(key, total)| TotalRow(key, total)).write_to(ledger.table());
    })
}

struct Add(State<i64, Total>);

impl Operator for Add {
    type Key = i64;
    type Input = i64;
    type Output = Total;

    fn process(&mut self, key: Current<i64>, number: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut total = self.0.get_mut(key);
        *total = (total.0 + 1, total.1 + number);
        output.emit(key, *total);
        Ok(())
    }
}

struct Note(State<i64, Total>);

impl Operator for Note {
    type Key = i64;
    type Input = Total;
    type Output = Total;

    fn process(&mut self, key: Current<i64>, total: &Total, output: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(key) = *total;
        output.emit(key, *total);
        Ok(())
    }
}

struct TotalRow(i64, Total);

impl Row for TotalRow {
    fn schema() -> TableSchema {
        let table = TableSchema::new(TOTALS).key("key", ColumnType::BigInt);
        table.column("count", ColumnType::BigInt).column("sum", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0).integer(self.1.0).integer(self.1.1);
    }
}

/// A row of that one among the [`EXPIRING`] tables.
struct ExpiringRow<const TABLE: usize>((i64, i64));

impl<const TABLE: usize> Row for ExpiringRow<TABLE> {
    fn schema() -> TableSchema {
        let column = |table: TableSchema, name| table.column(name, ColumnType::BigInt);
        let table = ["key", "at", "number"].into_iter().fold(TableSchema::new(EXPIRING[TABLE].name()), column);
        TableSchema { key_columns: [0, 2, 1][TABLE], ..table }
    }

    fn write(&self, cells: &mut Cells<'_>) {
        let (key, number) = self.0;
        cells.integer(key).integer(time_of(number)).integer(number);
    }
}
