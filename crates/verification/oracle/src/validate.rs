//! Stage 1: what a record says, or why it is rejected on sight.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::interleave::Claims;
use crate::positions::Positions;
use crate::{INTERVAL_SECONDS, Position, Reason, Share, Topic, json};

/// A stretch of the log, parsed. Records may be pushed in any order, and slices made on many threads and joined.
#[derive(Default)]
pub struct LogSlice {
    pub(crate) readings: Vec<(Position, Reading)>,
    pub(crate) contracts: Vec<(Position, Contract)>,
    pub(crate) prices: Vec<(Position, Price)>,
    pub(crate) rejects: Vec<(Position, Reason)>,
    /// Records that the job may either read or call malformed.
    left_open: Vec<(Position, Vec<u8>, Result<Fact, Reason>)>,
    share: Share,
    /// The valid records of meters that `share` does not follow.
    pub(crate) passed_over: Positions,
}

impl LogSlice {
    /// An empty slice, which will keep only what `share` needs. It must still be given every record.
    pub fn for_share(share: &Share) -> LogSlice {
        LogSlice { share: share.clone(), ..LogSlice::default() }
    }

    /// Adds one record. Its key does not matter.
    pub fn push(&mut self, position: Position, timestamp_ms: i64, value: Option<&[u8]>) {
        let value = value.unwrap_or_default();
        let parsed = match position.topic {
            Topic::Readings => json::parse::<Reading>(value).map(|(it, open)| (it.validate(timestamp_ms), open)),
            Topic::Contracts => json::parse::<Contract>(value).map(|(it, open)| (it.validate(), open)),
            Topic::Prices => json::parse::<Price>(value).map(|(it, open)| (it.validate(), open)),
        };
        match parsed {
            None => self.file(position, Err(Reason::Malformed)),
            Some((verdict, false)) => self.file(position, verdict),
            Some((verdict, true)) => self.left_open.push((position, value.to_vec(), verdict)),
        }
    }

    /// Adds all of `other`'s records.
    pub fn append(&mut self, mut other: LogSlice) {
        self.readings.append(&mut other.readings);
        self.contracts.append(&mut other.contracts);
        self.prices.append(&mut other.prices);
        self.rejects.append(&mut other.rejects);
        self.left_open.append(&mut other.left_open);
        self.passed_over.append(other.passed_over);
    }

    /// The meters that have a valid contract here, in order.
    pub fn contracted_meters(&self) -> Vec<i64> {
        let mut meters: Vec<_> = self.contracts.iter().map(|(_, contract)| contract.meter).collect();
        meters.sort_unstable();
        meters.dedup();
        meters
    }

    /// The ledger decides about a value that is left open when it first meets it, and must then keep to that.
    pub(crate) fn settle_open_values(&mut self, claims: &Claims, precedents: &mut BTreeMap<(Topic, Vec<u8>), bool>) {
        for (position, value, verdict) in std::mem::take(&mut self.left_open) {
            let is_called_malformed = claims.of(position) == Some(Reason::Malformed);
            let is_malformed = *precedents.entry((position.topic, value)).or_insert(is_called_malformed);
            self.file(position, if is_malformed { Err(Reason::Malformed) } else { verdict });
        }
    }

    fn file(&mut self, position: Position, verdict: Result<Fact, Reason>) {
        match verdict {
            Ok(Fact::Reading(Reading { meter, .. }) | Fact::Contract(Contract { meter, .. }))
                if !self.share.follows(meter) =>
            {
                self.passed_over.insert(position)
            }
            Ok(Fact::Reading(reading)) => self.readings.push((position, reading)),
            Ok(Fact::Contract(contract)) => self.contracts.push((position, contract)),
            Ok(Fact::Price(price)) => self.prices.push((position, price)),
            Err(reason) => self.rejects.push((position, reason)),
        }
    }
}

enum Fact {
    Reading(Reading),
    Contract(Contract),
    Price(Price),
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Reading {
    pub meter: i64,
    pub at: i64,
    pub milli_wh: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Contract {
    pub meter: i64,
    pub from: i64,
    pub until: i64,
    pub account: i64,
    pub tariff: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Price {
    pub tariff: i64,
    pub from: i64,
    pub until: i64,
    pub price: i64,
}

impl Reading {
    fn validate(self, timestamp_ms: i64) -> Result<Fact, Reason> {
        require(self.meter >= 0 && is_time(self.at) && self.at % 10 == 0, Reason::Malformed)?;
        require(self.milli_wh.unsigned_abs() <= 100_000_000, Reason::OutOfRange)?;
        require(self.at * 1000 - 300_000 <= timestamp_ms, Reason::Future)?;
        Ok(Fact::Reading(self))
    }
}

impl Contract {
    fn validate(self) -> Result<Fact, Reason> {
        let has_ids = self.meter >= 0 && self.account >= 0 && self.tariff >= 0;
        require(has_ids && is_period(self.from, self.until), Reason::Malformed)?;
        Ok(Fact::Contract(self))
    }
}

impl Price {
    fn validate(self) -> Result<Fact, Reason> {
        require(self.tariff >= 0 && is_period(self.from, self.until), Reason::Malformed)?;
        require(self.price.unsigned_abs() <= 1_000_000_000, Reason::OutOfRange)?;
        Ok(Fact::Price(self))
    }
}

fn require(condition: bool, otherwise: Reason) -> Result<(), Reason> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn is_time(seconds: i64) -> bool {
    (0..1 << 32).contains(&seconds)
}

fn is_period(from: i64, until: i64) -> bool {
    from < until && [from, until].into_iter().all(|time| is_time(time) && time % INTERVAL_SECONDS == 0)
}
