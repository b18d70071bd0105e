//! Tells which rows differ, in words.

use std::fmt;

use crate::{BillRow, HeldRow, IntervalRow, Position, RejectRow, Rows};

const EXAMPLES: usize = 20;

/// Where the ledger departs from the log. Its `Display` names the accounts, meters and records.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Differences {
    count: u64,
    examples: Vec<String>,
}

impl Differences {
    /// Whether the ledger is right.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// How many keys differ.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Notes one more difference.
    pub fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(describe());
        }
    }

    /// Adds all of `other`.
    pub fn append(&mut self, other: Differences) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
    }

    /// Both must be sorted.
    pub(crate) fn between_rows(&mut self, due: &Rows, found: &Rows) {
        self.between(&due.bills, &found.bills);
        self.between(&due.intervals, &found.intervals);
        self.between(&due.held, &found.held);
        self.between(&due.rejects, &found.rejects);
    }

    pub(crate) fn repeated_keys<R: Row>(&mut self, sorted: &[R]) {
        for rows in sorted.chunk_by(|a, b| a.key() == b.key()).filter(|rows| rows.len() > 1) {
            self.add(|| format!("{}: written more than once: {}", rows[0].subject(), describe(rows)));
        }
    }

    pub(crate) fn between<R: Row>(&mut self, mut due: &[R], mut found: &[R]) {
        while let Some(first) = due.first().into_iter().chain(found.first()).min_by_key(|row| row.key()) {
            let (due, found) = (take_key(&mut due, first.key()), take_key(&mut found, first.key()));
            if due != found {
                let (due, found) = (|| describe(due), || describe(found));
                self.add(|| format!("{}: the log gives {}, but the ledger has {}", first.subject(), due(), found()));
            }
        }
    }
}

impl fmt::Display for Differences {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "the ledger differs from the log in {} places", self.count)?;
        self.examples.iter().try_for_each(|example| write!(out, "\n  {example}"))
    }
}

fn take_key<'a, R: Row>(rows: &mut &'a [R], key: R::Key) -> &'a [R] {
    let (taken, rest) = rows.split_at(rows.iter().take_while(|row| row.key() == key).count());
    *rows = rest;
    taken
}

fn describe<R: Row>(rows: &[R]) -> String {
    let each: Vec<_> = rows.iter().map(|row| format!("({} in epoch {})", row.values(), row.epoch())).collect();
    if each.is_empty() { "no row".to_owned() } else { each.join(" and ") }
}

pub(crate) trait Row: PartialEq {
    type Key: Ord + Copy;

    fn key(&self) -> Self::Key;
    fn epoch(&self) -> u64;
    fn subject(&self) -> String;
    fn values(&self) -> String;
}

impl Row for BillRow {
    type Key = (i64, i64);

    fn key(&self) -> (i64, i64) {
        (self.account, self.month)
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn subject(&self) -> String {
        format!("bill of account {} for {}", self.account, self.month)
    }

    fn values(&self) -> String {
        format!("{} readings, {} mWh, charge {}, posted {}", self.readings, self.milli_wh, self.charge, self.posted)
    }
}

impl Row for IntervalRow {
    type Key = (i64, i64);

    fn key(&self) -> (i64, i64) {
        (self.meter, self.start)
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn subject(&self) -> String {
        format!("interval of meter {} from {}", self.meter, self.start)
    }

    fn values(&self) -> String {
        format!("{} readings, {} mWh", self.readings, self.milli_wh)
    }
}

impl Row for HeldRow {
    type Key = i64;

    fn key(&self) -> i64 {
        self.meter
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn subject(&self) -> String {
        format!("held readings of meter {}", self.meter)
    }

    fn values(&self) -> String {
        format!("{} readings, {} mWh", self.readings, self.milli_wh)
    }
}

impl Row for RejectRow {
    type Key = Position;

    fn key(&self) -> Position {
        self.position
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn subject(&self) -> String {
        let Position { topic, partition, offset } = self.position;
        format!("reject of offset {offset} in partition {partition} of {}", topic.name())
    }

    fn values(&self) -> String {
        self.reason.name().to_owned()
    }
}
