//! Stage 1: each record becomes either something that the later stages can trust, or a reject.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir::log::Record;

use crate::periods::Period;
use crate::tables::{Reason, Reject};
use crate::units::{Account, Interval, Meter, Tariff};

const MOST_MILLI_WH: u64 = 100_000_000;
const HIGHEST_PRICE: u64 = 1_000_000_000;
const CLOCK_SLACK_MS: i64 = 300_000;

/// A valid record, and where it lies in its topic, since a later stage may still reject it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Logged<T> {
    pub partition: u32,
    pub offset: i64,
    pub value: T,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub at: u32,
    pub milli_wh: i32,
}

/// Who pays for a meter, and on which tariff.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contract {
    pub account: Account,
    pub tariff: Tariff,
}

/// Millionths of a currency unit per kWh.
pub type Price = i32;

type Validated<K, T> = Result<(K, Logged<T>), Reject>;

pub fn reading(record: Record<'_>) -> Validated<Meter, Reading> {
    #[derive(Deserialize)]
    struct Fields {
        meter: i64,
        at: u32,
        milli_wh: i64,
    }
    validate("readings", record, |Fields { meter, at, milli_wh }| {
        require(meter >= 0 && at % 10 == 0, Reason::Malformed)?;
        require(milli_wh.unsigned_abs() <= MOST_MILLI_WH, Reason::OutOfRange)?;
        require(i64::from(at) * 1000 - CLOCK_SLACK_MS <= record.timestamp_ms, Reason::Future)?;
        Ok((Meter(meter), Reading { at, milli_wh: milli_wh as i32 }))
    })
}

pub fn contract(record: Record<'_>) -> Validated<Meter, Period<Contract>> {
    #[derive(Deserialize)]
    struct Fields {
        meter: i64,
        from: u32,
        until: u32,
        account: i64,
        tariff: i64,
    }
    validate("contracts", record, |Fields { meter, from, until, account, tariff }| {
        require(meter >= 0 && account >= 0 && tariff >= 0, Reason::Malformed)?;
        Ok((Meter(meter), period(from, until, Contract { account: Account(account), tariff: Tariff(tariff) })?))
    })
}

pub fn price(record: Record<'_>) -> Validated<Tariff, Period<Price>> {
    #[derive(Deserialize)]
    struct Fields {
        tariff: i64,
        from: u32,
        until: u32,
        price: i64,
    }
    validate("prices", record, |Fields { tariff, from, until, price }| {
        require(tariff >= 0, Reason::Malformed)?;
        let period = period(from, until, price as Price)?;
        require(price.unsigned_abs() <= HIGHEST_PRICE, Reason::OutOfRange)?;
        Ok((Tariff(tariff), period))
    })
}

impl<T> Logged<T> {
    pub fn reject(&self, topic: &'static str, reason: Reason) -> Reject {
        Reject { topic, partition: self.partition, offset: self.offset, reason }
    }
}

#[inline]
fn validate<Fields: DeserializeOwned, K, T>(
    topic: &'static str,
    Record { partition, offset, value, .. }: Record<'_>,
    check: impl FnOnce(Fields) -> Result<(K, T), Reason>,
) -> Validated<K, T> {
    match value.and_then(weir::json::object).ok_or(Reason::Malformed).and_then(check) {
        Ok((key, value)) => Ok((key, Logged { partition, offset, value })),
        Err(reason) => Err(Reject { topic, partition, offset, reason }),
    }
}

fn period<T>(from: u32, until: u32, terms: T) -> Result<Period<T>, Reason> {
    let is_on_boundaries = from.is_multiple_of(Interval::SECONDS) && until.is_multiple_of(Interval::SECONDS);
    require(is_on_boundaries && from < until, Reason::Malformed)?;
    Ok(Period { from: Interval::containing(from), until: Interval::containing(until), terms })
}

fn require(rule: bool, otherwise: Reason) -> Result<(), Reason> {
    if rule { Ok(()) } else { Err(otherwise) }
}
