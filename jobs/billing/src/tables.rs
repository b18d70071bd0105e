//! The rows that the job writes to the ledger.

use weir::ledger::ColumnType::{BigInt, Numeric, Text};
use weir::ledger::{Cells, Row, TableSchema};

use crate::units::{Account, Charge, Interval, Meter, Month, Usage};

#[derive(Clone)]
pub struct BillRow {
    pub account: Account,
    pub month: Month,
    pub total: Charge,
    pub posted: i128,
}

impl Row for BillRow {
    fn schema() -> TableSchema {
        let table = with_usage(TableSchema::new("bills").key("account", BigInt).key("month", BigInt));
        table.column("charge", Numeric { scale: 12 }).column("posted", Numeric { scale: 12 })
    }

    #[inline]
    fn write(&self, cells: &mut Cells<'_>) {
        write_usage(cells.integer(self.account.0).integer(self.month.into()), self.total.usage);
        cells.numeric(self.total.amount).numeric(self.posted);
    }
}

pub struct IntervalRow {
    pub meter: Meter,
    pub interval: Interval,
    pub usage: Usage,
}

impl Row for IntervalRow {
    fn schema() -> TableSchema {
        with_usage(TableSchema::new("intervals").key("meter", BigInt).key("start", BigInt))
    }

    #[inline]
    fn write(&self, cells: &mut Cells<'_>) {
        write_usage(cells.integer(self.meter.0).integer(self.interval.start()), self.usage);
    }
}

pub struct HeldRow {
    pub meter: Meter,
    pub usage: Usage,
}

impl Row for HeldRow {
    fn schema() -> TableSchema {
        with_usage(TableSchema::new("held").key("meter", BigInt))
    }

    fn write(&self, cells: &mut Cells<'_>) {
        write_usage(cells.integer(self.meter.0), self.usage);
    }
}

pub struct Reject {
    pub topic: &'static str,
    pub partition: u32,
    pub offset: i64,
    pub reason: Reason,
}

#[derive(Clone, Copy)]
pub enum Reason {
    Malformed,
    OutOfRange,
    Future,
    TooLate,
    Duplicate,
    Overlap,
}

impl Reason {
    pub fn name(self) -> &'static str {
        match self {
            Reason::Malformed => "malformed",
            Reason::OutOfRange => "out_of_range",
            Reason::Future => "future",
            Reason::TooLate => "too_late",
            Reason::Duplicate => "duplicate",
            Reason::Overlap => "overlap",
        }
    }
}

impl Row for Reject {
    fn schema() -> TableSchema {
        let table = TableSchema::new("rejects").column("topic", Text);
        table.column("log_partition", BigInt).column("log_offset", BigInt).column("reason", Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(self.topic).integer(self.partition.into()).integer(self.offset).text(self.reason.name());
    }
}

fn with_usage(table: TableSchema) -> TableSchema {
    table.column("readings", BigInt).column("milli_wh", BigInt)
}

#[inline]
fn write_usage(cells: &mut Cells<'_>, usage: Usage) {
    cells.integer(usage.readings).integer(usage.milli_wh);
}
