//! Reads the ledger's rows.

use anyhow::{Context, Result, bail};
use weir_oracle::{BillRow, HeldRow, IntervalRow, Part, Position, RejectRow, Rows};

use crate::ledger::{Ledger, Row, is_expired, is_unknown_table};

const FLOORS: &str = "SELECT floor_seconds, table_name || '.' || column_name, 'floors' FROM weir.table_floors \
                      WHERE table_name IN ('bills', 'intervals');";

pub(super) struct Fetched {
    pub rows: Rows,
    /// The `_changes` tables no longer hold the epoch, so there are only its rejects.
    pub is_expired: bool,
}

/// What `epoch` wrote: one part of the keyed rows, and all rejects.
pub(super) async fn fetch_epoch(ledger: &mut Ledger, epoch: u64, part: Part) -> Result<Fetched> {
    let select = selects(|table, key| format!("{table}_changes WHERE epoch = {epoch} AND {}", within(part, key)));
    let (mut rows, is_expired) = match ledger.scan(&select, Line::read).await {
        Err(error) if is_expired(&error) => (Rows::default(), true),
        lines => (gather(lines?).1, false),
    };
    let sql = format!("SELECT epoch, topic, log_partition, log_offset, reason FROM rejects WHERE epoch = {epoch}");
    rows.rejects = ledger.scan(&sql, reject).await?;
    Ok(Fetched { rows, is_expired })
}

/// One piece of the tables, as one epoch left it.
pub(super) struct Piece {
    pub part: Part,
    pub epoch: u64,
    pub rows: Rows,
    /// The floor of `intervals`: those that start earlier have expired.
    pub first_start: i64,
}

/// The transaction is one message, so that another node can start it over.
pub(super) async fn fetch_piece(ledger: &mut Ledger, part: Part) -> Result<Piece> {
    let select = selects(|table, key| format!("{table} WHERE {}", within(part, key)));
    let floors = match ledger.query(FLOORS, |_| Ok(())).await {
        // PostgreSQL has no floors, and neither has Weir 0.3.0.
        Err(error) if is_unknown_table(&error) => "",
        outcome => outcome.map(|_| FLOORS)?,
    };
    let sql = format!("BEGIN; SELECT max(epoch), 'epochs' FROM epochs; {floors} {select}; COMMIT");
    let lines = ledger.scan(&sql, Line::read).await?;
    let floor = lines.iter().find_map(|line| if let Line::Floor(floor) = line { Some(*floor) } else { None });
    let ((epoch, rows), first_start) = (gather(lines), floor.unwrap_or(i64::MIN));
    Ok(Piece { part, epoch: epoch.context("the ledger does not say which epoch it shows")?, rows, first_start })
}

/// A query of each keyed table. `source` gives the rows for a table and its first key.
fn selects(source: impl Fn(&str, &str) -> String) -> String {
    let tables = [
        ("bills", "account", "month, readings, milli_wh, charge, posted"),
        ("intervals", "meter", "start, readings, milli_wh"),
        ("held", "meter", "readings, milli_wh"),
    ];
    let select = |(table, key, values)| format!("SELECT epoch, {key}, {values}, '{table}' FROM {}", source(table, key));
    tables.map(select).join("; ")
}

/// A row of any table, which its last column names.
enum Line {
    Epoch(u64),
    Floor(i64),
    Bill(BillRow),
    Interval(IntervalRow),
    Held(HeldRow),
}

impl Line {
    fn read(row: &Row) -> Result<Line> {
        Ok(match row.last_text() {
            Some("epochs") => Line::Epoch(row.get(0)?),
            Some("floors") => match row.get::<String>(1)?.as_str() {
                "intervals.start" => Line::Floor(row.get(0)?),
                column => bail!("rows expire by {column}, which is no time, so the table cannot be checked"),
            },
            Some("bills") => Line::Bill(bill(row)?),
            Some("intervals") => Line::Interval(interval(row)?),
            Some("held") => Line::Held(held(row)?),
            other => bail!("the ledger answered with a row of {other:?}"),
        })
    }
}

fn gather(lines: Vec<Line>) -> (Option<u64>, Rows) {
    let (mut shown, mut rows) = (None, Rows::default());
    for line in lines {
        match line {
            Line::Epoch(epoch) => shown = Some(epoch),
            Line::Floor(_) => {}
            Line::Bill(row) => rows.bills.push(row),
            Line::Interval(row) => rows.intervals.push(row),
            Line::Held(row) => rows.held.push(row),
        }
    }
    (shown, rows)
}

/// [`Part::has`] in SQL. A wrong ledger might have a negative or null key, and it must not escape.
fn within(part: Part, key: &str) -> String {
    match part {
        Part::WHOLE => "true".to_owned(),
        _ => format!("(abs({key} % {}) = {} OR {key} IS NULL)", part.count(), part.index()),
    }
}

fn bill(row: &Row) -> Result<BillRow> {
    Ok(BillRow {
        epoch: row.get(0)?,
        account: row.get(1)?,
        month: row.get(2)?,
        readings: row.get(3)?,
        milli_wh: row.get(4)?,
        charge: row.get(5)?,
        posted: row.get(6)?,
    })
}

fn interval(row: &Row) -> Result<IntervalRow> {
    let (epoch, meter, start) = (row.get(0)?, row.get(1)?, row.get(2)?);
    Ok(IntervalRow { epoch, meter, start, readings: row.get(3)?, milli_wh: row.get(4)? })
}

fn held(row: &Row) -> Result<HeldRow> {
    Ok(HeldRow { epoch: row.get(0)?, meter: row.get(1)?, readings: row.get(2)?, milli_wh: row.get(3)? })
}

fn reject(row: &Row) -> Result<RejectRow> {
    let position = Position { topic: row.get(1)?, partition: row.get(2)?, offset: row.get(3)? };
    Ok(RejectRow { epoch: row.get(0)?, position, reason: row.get(4)? })
}
