//! Reads the billing job's tables into the oracle's rows.

use std::collections::BTreeMap;

use weir_ledger::{Epoch, EpochFilter, ReadError, Scan, Slices, Snapshot, Value};
use weir_oracle::{BillRow, HeldRow, IntervalRow, Money, Position, RejectRow, Rows, Topic};

use crate::upgrades::TOPICS;

/// An epoch's rows in `epochs` and `epoch_offsets`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct EpochEntry {
    pub(crate) committed_at: i64,
    pub(crate) offsets: BTreeMap<(Topic, i32), i64>,
}

/// The four tables as they stand.
pub(crate) async fn read_tables(snapshot: &Snapshot) -> Result<Rows, ReadError> {
    read_rows(snapshot, "", EpochFilter::default()).await
}

/// The rows that the epochs from `first` to that of the snapshot wrote.
pub(crate) async fn read_changes(snapshot: &Snapshot, first: Epoch) -> Result<Rows, ReadError> {
    read_rows(snapshot, "_changes", EpochFilter { from: Some(first), through: None }).await
}

/// The epochs from `first` to that of the snapshot.
pub(crate) async fn read_epochs(snapshot: &Snapshot, first: Epoch) -> Result<BTreeMap<u64, EpochEntry>, ReadError> {
    let (filter, mut epochs) = (EpochFilter { from: Some(first), through: None }, BTreeMap::new());
    for (epoch, committed_at) in
        scan(snapshot, "epochs", filter, |row| (row.epoch(), row.integer("committed_at"))).await?
    {
        let earlier = epochs.insert(epoch, EpochEntry { committed_at, offsets: BTreeMap::new() });
        assert_eq!(earlier, None, "epoch {epoch} is listed twice");
    }
    let offset = |row: &Row| {
        let is_billing = !TOPICS.iter().any(|topic| *row.value("topic") == Value::String(topic.as_bytes().into()));
        is_billing.then(|| (row.epoch(), row.position("next_offset")))
    };
    let offsets = scan(snapshot, "epoch_offsets", filter, offset).await?;
    for (epoch, Position { topic, partition, offset }) in offsets.into_iter().flatten() {
        let entry = epochs.get_mut(&epoch).unwrap_or_else(|| panic!("epoch {epoch} has offsets, but is not listed"));
        assert_eq!(entry.offsets.insert((topic, partition), offset), None, "epoch {epoch} lists a partition twice");
    }
    Ok(epochs)
}

/// Those of `rows` whose epoch is `wanted`.
pub(crate) fn select(rows: &Rows, wanted: impl Fn(u64) -> bool) -> Rows {
    Rows {
        bills: rows.bills.iter().copied().filter(|row| wanted(row.epoch)).collect(),
        intervals: rows.intervals.iter().copied().filter(|row| wanted(row.epoch)).collect(),
        held: rows.held.iter().copied().filter(|row| wanted(row.epoch)).collect(),
        rejects: rows.rejects.iter().copied().filter(|row| wanted(row.epoch)).collect(),
    }
}

async fn read_rows(snapshot: &Snapshot, suffix: &str, epochs: EpochFilter) -> Result<Rows, ReadError> {
    let bill = |row: &Row| BillRow {
        account: row.integer("account"),
        month: row.integer("month"),
        epoch: row.epoch(),
        readings: row.integer("readings"),
        milli_wh: row.integer("milli_wh"),
        charge: row.money("charge"),
        posted: row.money("posted"),
    };
    let interval = |row: &Row| IntervalRow {
        meter: row.integer("meter"),
        start: row.integer("start"),
        epoch: row.epoch(),
        readings: row.integer("readings"),
        milli_wh: row.integer("milli_wh"),
    };
    let held = |row: &Row| HeldRow {
        meter: row.integer("meter"),
        epoch: row.epoch(),
        readings: row.integer("readings"),
        milli_wh: row.integer("milli_wh"),
    };
    let reject =
        |row: &Row| RejectRow { position: row.position("log_offset"), epoch: row.epoch(), reason: row.word("reason") };
    let rows = Rows {
        bills: scan(snapshot, &format!("bills{suffix}"), epochs, bill).await?,
        intervals: scan(snapshot, &format!("intervals{suffix}"), epochs, interval).await?,
        held: scan(snapshot, &format!("held{suffix}"), epochs, held).await?,
        rejects: scan(snapshot, "rejects", epochs, reject).await?,
    };
    let range = epochs.from.unwrap_or_default().0..=snapshot.epoch().0;
    assert_eq!(
        select(&rows, |epoch| !range.contains(&epoch)),
        Rows::default(),
        "a scan of epochs {range:?} shows others"
    );
    Ok(rows)
}

/// The rows of `relation`, sorted.
pub(crate) async fn scan<T: Ord>(
    snapshot: &Snapshot,
    relation: &str,
    epochs: EpochFilter,
    convert: impl Fn(&Row) -> T,
) -> Result<Vec<T>, ReadError> {
    let names: Vec<&str> = snapshot.relation(relation)?.columns.iter().map(|column| column.name.as_str()).collect();
    let slices = Slices::all(1 + (snapshot.version() % 3) as u32);
    let rows = snapshot.rows(&Scan { epochs, slices, ..Scan::of(relation) }).await?;
    let mut rows: Vec<T> = rows.iter().map(|values| convert(&Row { names: &names, values })).collect();
    rows.sort_unstable();
    Ok(rows)
}

pub(crate) struct Row<'a> {
    names: &'a [&'a str],
    values: &'a [Value],
}

impl Row<'_> {
    fn value(&self, name: &str) -> &Value {
        let column = self.names.iter().position(|column| *column == name);
        &self.values[column.unwrap_or_else(|| panic!("there is no column `{name}`"))]
    }

    pub fn integer(&self, name: &str) -> i64 {
        let Value::Integer(integer) = self.value(name) else { panic!("`{name}` is {:?}", self.value(name)) };
        *integer
    }

    fn money(&self, name: &str) -> Money {
        let Value::Numeric(amount) = self.value(name) else { panic!("`{name}` is {:?}", self.value(name)) };
        Money(*amount)
    }

    fn word<T: std::str::FromStr<Err = String>>(&self, name: &str) -> T {
        let Value::String(bytes) = self.value(name) else { panic!("`{name}` is {:?}", self.value(name)) };
        String::from_utf8_lossy(bytes).parse().unwrap_or_else(|problem| panic!("{problem}"))
    }

    pub fn epoch(&self) -> u64 {
        self.integer("epoch") as u64
    }

    fn position(&self, offset: &str) -> Position {
        Position {
            topic: self.word("topic"),
            partition: self.integer("log_partition") as i32,
            offset: self.integer(offset),
        }
    }
}
