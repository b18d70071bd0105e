//! Reads the ledger's rows.

use anyhow::Result;
use weir_oracle::{BillRow, HeldRow, IntervalRow, Position, RejectRow, Rows};

use crate::ledger::{Ledger, Row, is_expired};

/// A share of the ledger that one reader fetches.
#[derive(Clone, Copy)]
pub(super) enum Part {
    /// What this epoch wrote.
    Epoch(u64),
    /// Of the tables as they stand, the keys that leave `remainder` when divided by `divisor`.
    Tables { divisor: usize, remainder: usize },
}

pub(super) struct Fetched {
    pub rows: Rows,
    /// The `_changes` tables no longer hold the epoch, so there are only its rejects.
    pub is_expired: bool,
}

pub(super) async fn fetch(ledger: &mut Ledger, part: Part) -> Result<Fetched> {
    let (mut rows, is_expired) = match keyed_rows(ledger, part).await {
        Err(error) if is_expired(&error) && matches!(part, Part::Epoch(_)) => (Rows::default(), true),
        rows => (rows?, false),
    };
    if let Part::Epoch(epoch) = part {
        let sql = format!("SELECT epoch, topic, log_partition, log_offset, reason FROM rejects WHERE epoch = {epoch}");
        rows.rejects = ledger.query(&sql, reject).await?;
    }
    Ok(Fetched { rows, is_expired })
}

async fn keyed_rows(ledger: &mut Ledger, part: Part) -> Result<Rows> {
    let select = |table: &str, key: &str, values: &str| match part {
        Part::Epoch(epoch) => format!("SELECT epoch, {key}, {values} FROM {table}_changes WHERE epoch = {epoch}"),
        // A wrong ledger might have a negative key, and it must not escape.
        Part::Tables { divisor, remainder } => {
            format!("SELECT epoch, {key}, {values} FROM {table} WHERE abs({key} % {divisor}) = {remainder}")
        }
    };
    Ok(Rows {
        bills: ledger.query(&select("bills", "account", "month, readings, milli_wh, charge, posted"), bill).await?,
        intervals: ledger.query(&select("intervals", "meter", "start, readings, milli_wh"), interval).await?,
        held: ledger.query(&select("held", "meter", "readings, milli_wh"), held).await?,
        rejects: Vec::new(),
    })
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
