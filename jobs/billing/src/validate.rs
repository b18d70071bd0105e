//! Stage 1: each record becomes either something that the later stages can trust, or a reject.

use serde::Deserialize;
use weir::Data;
use weir::log::Parsed;

use crate::periods::Period;
use crate::tables::{Reason, Reject};
use crate::units::{Account, Interval, Meter, Tariff};

const MOST_MILLI_WH: u64 = 100_000_000;
const HIGHEST_PRICE: u64 = 1_000_000_000;
const CLOCK_SLACK_MS: i64 = 300_000;

/// A valid record, and where it lies in its topic, since a later stage may still reject it.
#[derive(Clone, Copy, Debug, Data)]
pub struct Logged<T> {
    pub partition: u32,
    pub offset: i64,
    pub value: T,
}

#[derive(Clone, Copy, Debug, Data)]
pub struct Reading {
    pub at: u32,
    pub milli_wh: i32,
}

/// Who pays for a meter, and on which tariff.
#[derive(Clone, Copy, Debug, Default, PartialEq, Data)]
pub struct Contract {
    pub account: Account,
    pub tariff: Tariff,
}

/// Millionths of a currency unit per kWh.
pub type Price = i32;

type Validated<K, T> = Result<(K, Logged<T>), Reject>;

#[derive(Deserialize)]
pub struct ReadingFields {
    meter: i64,
    at: u32,
    milli_wh: i64,
}

#[derive(Deserialize)]
pub struct ContractFields {
    meter: i64,
    from: u32,
    until: u32,
    account: i64,
    tariff: i64,
}

#[derive(Deserialize)]
pub struct PriceFields {
    tariff: i64,
    from: u32,
    until: u32,
    price: i64,
}

#[inline]
pub fn reading(record: Parsed<ReadingFields>) -> Validated<Meter, Reading> {
    let timestamp_ms = record.timestamp_ms;
    validate("readings", record, |ReadingFields { meter, at, milli_wh }| {
        require(meter >= 0 && at % 10 == 0, Reason::Malformed)?;
        require(milli_wh.unsigned_abs() <= MOST_MILLI_WH, Reason::OutOfRange)?;
        require(i64::from(at) * 1000 - CLOCK_SLACK_MS <= timestamp_ms, Reason::Future)?;
        Ok((Meter(meter), Reading { at, milli_wh: milli_wh as i32 }))
    })
}

pub fn contract(record: Parsed<ContractFields>) -> Validated<Meter, Period<Contract>> {
    validate("contracts", record, |ContractFields { meter, from, until, account, tariff }| {
        require(meter >= 0 && account >= 0 && tariff >= 0, Reason::Malformed)?;
        Ok((Meter(meter), period(from, until, Contract { account: Account(account), tariff: Tariff(tariff) })?))
    })
}

pub fn price(record: Parsed<PriceFields>) -> Validated<Tariff, Period<Price>> {
    validate("prices", record, |PriceFields { tariff, from, until, price }| {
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
fn validate<Fields, K, T>(
    topic: &'static str,
    Parsed { partition, offset, value, .. }: Parsed<Fields>,
    check: impl FnOnce(Fields) -> Result<(K, T), Reason>,
) -> Validated<K, T> {
    match value.ok_or(Reason::Malformed).and_then(check) {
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
