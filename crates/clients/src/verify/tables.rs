//! Reads the ledger's rows.

use anyhow::Result;
use weir_oracle::{BillRow, HeldRow, IntervalRow, Part, Position, RejectRow, Rows};

use crate::ledger::{Ledger, Row, is_expired};

/// What one reader fetches in one turn.
#[derive(Clone, Copy)]
pub(super) enum Portion {
    /// What this epoch wrote: one part of the keyed rows, and all rejects.
    Epoch(u64, Part),
    /// One part of the tables as they stand.
    Tables(Part),
}

pub(super) struct Fetched {
    pub rows: Rows,
    /// The `_changes` tables no longer hold the epoch, so there are only its rejects.
    pub is_expired: bool,
}

pub(super) async fn fetch(ledger: &mut Ledger, portion: Portion) -> Result<Fetched> {
    let (mut rows, is_expired) = match keyed_rows(ledger, portion).await {
        Err(error) if is_expired(&error) && matches!(portion, Portion::Epoch(..)) => (Rows::default(), true),
        rows => (rows?, false),
    };
    if let Portion::Epoch(epoch, _) = portion {
        let sql = format!("SELECT epoch, topic, log_partition, log_offset, reason FROM rejects WHERE epoch = {epoch}");
        rows.rejects = ledger.scan(&sql, reject).await?;
    }
    Ok(Fetched { rows, is_expired })
}

async fn keyed_rows(ledger: &mut Ledger, portion: Portion) -> Result<Rows> {
    let select = |table: &str, key: &str, values: &str| match portion {
        Portion::Epoch(epoch, part) => {
            format!(
                "SELECT epoch, {key}, {values} FROM {table}_changes WHERE epoch = {epoch} AND {}",
                within(part, key)
            )
        }
        Portion::Tables(part) => format!("SELECT epoch, {key}, {values} FROM {table} WHERE {}", within(part, key)),
    };
    Ok(Rows {
        bills: ledger.scan(&select("bills", "account", "month, readings, milli_wh, charge, posted"), bill).await?,
        intervals: ledger.scan(&select("intervals", "meter", "start, readings, milli_wh"), interval).await?,
        held: ledger.scan(&select("held", "meter", "readings, milli_wh"), held).await?,
        rejects: Vec::new(),
    })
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
