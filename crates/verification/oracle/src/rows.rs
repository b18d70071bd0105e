//! The ledger's rows, and the names in them.

use std::fmt;
use std::str::FromStr;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Rows of the four billing tables: either what one epoch wrote, or the tables as they stand.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// From `bills` or `bills_changes`.
    pub bills: Vec<BillRow>,
    /// From `intervals` or `intervals_changes`.
    pub intervals: Vec<IntervalRow>,
    /// From `held` or `held_changes`.
    pub held: Vec<HeldRow>,
    /// From `rejects`.
    pub rejects: Vec<RejectRow>,
}

impl Rows {
    /// Adds all of `other`'s rows.
    pub fn append(&mut self, mut other: Rows) {
        self.bills.append(&mut other.bills);
        self.intervals.append(&mut other.intervals);
        self.held.append(&mut other.held);
        self.rejects.append(&mut other.rejects);
    }

    pub(crate) fn sort(&mut self) {
        self.bills.par_sort_unstable();
        self.intervals.par_sort_unstable();
        self.held.par_sort_unstable();
        self.rejects.par_sort_unstable();
    }
}

/// A row of `bills`. The fields are its columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs)]
pub struct BillRow {
    pub account: i64,
    pub month: i64,
    pub epoch: u64,
    pub readings: i64,
    pub milli_wh: i64,
    pub charge: Money,
    pub posted: Money,
}

/// A row of `intervals`. The fields are its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs)]
pub struct IntervalRow {
    pub meter: i64,
    pub start: i64,
    pub epoch: u64,
    pub readings: i64,
    pub milli_wh: i64,
}

/// A row of `held`. The fields are its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs)]
pub struct HeldRow {
    pub meter: i64,
    pub epoch: u64,
    pub readings: i64,
    pub milli_wh: i64,
}

impl HeldRow {
    /// A row without readings means the same as no row, whatever else it says.
    pub(crate) fn normalized(self) -> HeldRow {
        HeldRow { milli_wh: if self.readings == 0 { 0 } else { self.milli_wh }, ..self }
    }
}

/// A row of `rejects`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs)]
pub struct RejectRow {
    pub position: Position,
    pub epoch: u64,
    pub reason: Reason,
}

/// Where a record lies in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs)]
pub struct Position {
    pub topic: Topic,
    pub partition: i32,
    pub offset: i64,
}

/// One of the billing job's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs)]
pub enum Topic {
    Readings,
    Contracts,
    Prices,
}

impl Topic {
    /// All three.
    pub const ALL: [Topic; 3] = [Topic::Readings, Topic::Contracts, Topic::Prices];

    /// Its name in the log.
    pub fn name(self) -> &'static str {
        match self {
            Topic::Readings => "readings",
            Topic::Contracts => "contracts",
            Topic::Prices => "prices",
        }
    }
}

impl FromStr for Topic {
    type Err = String;

    fn from_str(name: &str) -> Result<Topic, String> {
        Topic::ALL.into_iter().find(|topic| topic.name() == name).ok_or(format!("`{name}` is not a billing topic"))
    }
}

/// Why a record was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs)]
pub enum Reason {
    Malformed,
    OutOfRange,
    Future,
    TooLate,
    Duplicate,
    Overlap,
}

impl Reason {
    /// Its name in `rejects`.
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

impl FromStr for Reason {
    type Err = String;

    fn from_str(name: &str) -> Result<Reason, String> {
        use Reason::*;
        let mut all = [Malformed, OutOfRange, Future, TooLate, Duplicate, Overlap].into_iter();
        all.find(|reason| reason.name() == name).ok_or(format!("`{name}` is not a reason to reject a record"))
    }
}

/// An amount in units of 10^-12 of the currency. As text it is in whole units, like `NUMERIC(38,12)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Money(pub i128);

const DECIMALS: u32 = 12;

impl fmt::Display for Money {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        let (size, unit) = (self.0.unsigned_abs(), 10u128.pow(DECIMALS));
        write!(out, "{sign}{}.{:012}", size / unit, size % unit)
    }
}

impl FromStr for Money {
    type Err = String;

    fn from_str(text: &str) -> Result<Money, String> {
        let parse = || {
            let (sign, size) = text.strip_prefix('-').map_or((1, text), |size| (-1, size));
            let (whole, fraction) = size.split_once('.').unwrap_or((size, "0"));
            let scale = 10i128.pow(DECIMALS.checked_sub(fraction.len().try_into().ok()?)?);
            let fraction = i128::from(fraction.parse::<u64>().ok()?) * scale;
            let whole = i128::try_from(whole.parse::<u128>().ok()?).ok()?;
            Some(Money(sign * whole.checked_mul(10i128.pow(DECIMALS))?.checked_add(fraction)?))
        };
        parse().ok_or_else(|| format!("`{text}` is not an amount with at most {DECIMALS} decimals"))
    }
}
