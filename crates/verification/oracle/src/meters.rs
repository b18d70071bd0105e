//! Stages 2 and 3: each meter's intervals, and the pricing of its readings.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::accounts::Charge;
use crate::interleave::{self, Claims, Memory};
use crate::periods::{Periods, Tariffs};
use crate::shards::{Shards, shard_of, share};
use crate::validate::{Contract, Reading};
use crate::{DAY_SECONDS, HeldRow, History, INTERVAL_SECONDS, IntervalRow, Part, Position, Reason, Share};

const MEMORY_SECONDS: i64 = 35 * DAY_SECONDS;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Meters {
    shards: Shards<Shard>,
    pub history: Option<History>,
}

/// What all meters share during one epoch.
pub(crate) struct Context<'a> {
    pub epoch: u64,
    pub claims: &'a Claims,
    pub tariffs: &'a Tariffs,
    pub has_new_prices: bool,
    pub part: Part,
}

/// What one epoch's records come to.
#[derive(Default)]
pub(crate) struct Output {
    pub charges: Vec<Charge>,
    pub intervals: Vec<IntervalRow>,
    pub held: Vec<HeldRow>,
    pub rejects: Vec<(Position, Reason)>,
}

impl Meters {
    pub fn imported(history: History, ids: impl IntoIterator<Item = i64>) -> Meters {
        let mut meters = Meters { shards: Shards::default(), history: Some(history) };
        for id in ids {
            let meter = Meter { newest_start: history.newest_start(), is_imported: true, ..Meter::default() };
            meters.shards.of_mut(id).meters.insert(id, meter);
        }
        meters
    }

    pub fn keep_only(&mut self, share: &Share) {
        self.shards.iter_mut().for_each(|shard| shard.meters.retain(|&id, _| share.follows(id)));
    }

    pub fn apply(
        &mut self,
        mut contracts: Vec<(Position, Contract)>,
        mut readings: Vec<(Position, Reading)>,
        context: &Context,
    ) -> Output {
        contracts.par_sort_unstable_by_key(|(position, it)| (shard_of(it.meter), it.meter, *position));
        readings.par_sort_unstable_by_key(|(position, it)| (shard_of(it.meter), it.meter, *position));
        let outputs = self.shards.map(contracts.len() + readings.len(), |number, shard| {
            let contracts = share(&contracts, number, |(_, contract)| contract.meter);
            let readings = share(&readings, number, |(_, reading)| reading.meter);
            shard.apply(contracts, readings, self.history, context)
        });
        outputs.into_iter().fold(Output::default(), |mut all, output| {
            all.charges.extend(output.charges);
            all.intervals.extend(output.intervals);
            all.held.extend(output.held);
            all.rejects.extend(output.rejects);
            all
        })
    }

    pub fn held_row(&self, meter: i64, epoch: u64) -> HeldRow {
        self.shards.of(meter).held_row(meter, epoch)
    }

    pub fn held_rows(&self, part: Part, epoch: u64) -> Vec<HeldRow> {
        let meters = self.shards.iter().flat_map(|shard| shard.held.keys()).filter(|&&id| part.has(id));
        meters.map(|&meter| self.held_row(meter, epoch)).collect()
    }

    pub fn interval_rows(&self, part: Part) -> Vec<IntervalRow> {
        let meters = self.shards.iter().flat_map(|shard| &shard.meters).filter(|(id, _)| part.has(**id));
        let intervals = meters.flat_map(|(&id, meter)| meter.intervals.iter().map(move |interval| (id, interval)));
        intervals.filter_map(|(id, interval)| interval.row(id)).collect()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Shard {
    meters: BTreeMap<i64, Meter>,
    /// By meter, then by the interval's start. No inner map is empty.
    held: BTreeMap<i64, BTreeMap<i64, Usage>>,
}

/// Accepted readings of one interval.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Usage {
    readings: i64,
    milli_wh: i64,
}

impl Shard {
    fn apply(
        &mut self,
        contracts: &[(Position, Contract)],
        readings: &[(Position, Reading)],
        history: Option<History>,
        context: &Context,
    ) -> Output {
        let mut output = Output::default();
        let mut to_release = BTreeSet::new();
        if context.has_new_prices {
            to_release.extend(self.held.keys().copied());
        }
        for of_meter in contracts.chunk_by(|a, b| a.1.meter == b.1.meter) {
            let id = of_meter[0].1.meter;
            let accepted = &mut self.meters.entry(id).or_default().contracts;
            interleave::judge(accepted, of_meter, context.claims, &mut output.rejects);
            to_release.extend(self.held.contains_key(&id).then_some(id));
        }

        let mut held_before = BTreeMap::new();
        for id in to_release {
            held_before.insert(id, self.held_row(id, context.epoch));
            self.release(id, context.tariffs, &mut output.charges);
        }
        for of_meter in readings.chunk_by(|a, b| a.1.meter == b.1.meter) {
            let id = of_meter[0].1.meter;
            for reading in self.aggregate(id, of_meter, history, context, &mut output) {
                held_before.entry(id).or_insert_with(|| self.held_row(id, context.epoch));
                let usage = self.held.entry(id).or_default().entry(start_of(reading.at)).or_default();
                usage.readings += 1;
                usage.milli_wh += reading.milli_wh;
            }
        }
        for (id, before) in held_before {
            output.held.extend(Some(self.held_row(id, context.epoch)).filter(|after| *after != before));
        }
        output.charges.retain(|charge| context.part.has(charge.account));
        output.intervals.retain(|row| context.part.has(row.meter));
        output.held.retain(|row| context.part.has(row.meter));
        output
    }

    /// Takes in one meter's readings, and returns those that are accepted but cannot be priced yet.
    fn aggregate(
        &mut self,
        id: i64,
        readings: &[(Position, Reading)],
        history: Option<History>,
        context: &Context,
        output: &mut Output,
    ) -> Vec<Reading> {
        let meter = self.meters.entry(id).or_default();
        let open_start = meter.newest_start;
        let mut turn = Turn { history: history.filter(|_| meter.is_imported), meter, accepted: Vec::new() };
        interleave::judge(&mut turn, readings, context.claims, &mut output.rejects);

        let Turn { meter, mut accepted, .. } = turn;
        for start in accepted.iter().map(|reading| start_of(reading.at)).chain(open_start) {
            output.intervals.extend(meter.list_if_closed(id, start, context.epoch));
        }
        accepted.retain(|reading| {
            let usage = Usage { readings: 1, milli_wh: reading.milli_wh };
            let charge = meter.charge(start_of(reading.at), usage, context.tariffs);
            output.charges.extend(charge);
            charge.is_none()
        });
        accepted
    }

    fn release(&mut self, id: i64, tariffs: &Tariffs, charges: &mut Vec<Charge>) {
        let held = self.held.get_mut(&id).expect("only meters with held readings are released");
        held.retain(|&start, usage| {
            let charge = self.meters[&id].charge(start, *usage, tariffs);
            charges.extend(charge);
            charge.is_none()
        });
        if held.is_empty() {
            self.held.remove(&id);
        }
    }

    fn held_row(&self, meter: i64, epoch: u64) -> HeldRow {
        let usages = || self.held.get(&meter).into_iter().flat_map(BTreeMap::values);
        let readings = usages().map(|usage| usage.readings).sum();
        HeldRow { meter, epoch, readings, milli_wh: usages().map(|usage| usage.milli_wh).sum() }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Meter {
    /// The intervals to which the log added a reading, in order.
    intervals: Vec<Interval>,
    newest_start: Option<i64>,
    is_imported: bool,
    contracts: Periods<Contract>,
}

#[derive(Serialize, Deserialize)]
struct Interval {
    start: i64,
    seen: u128,
    milli_wh: i64,
    /// The epoch that last wrote its row, or 0.
    listed_in: u64,
}

impl Interval {
    fn row(&self, meter: i64) -> Option<IntervalRow> {
        let (start, epoch, readings) = (self.start, self.listed_in, self.seen.count_ones().into());
        (epoch > 0).then_some(IntervalRow { meter, start, epoch, readings, milli_wh: self.milli_wh })
    }
}

impl Meter {
    fn find(&self, start: i64) -> Result<usize, usize> {
        self.intervals.binary_search_by_key(&start, |interval| interval.start)
    }

    /// The interval's row, unless it is still open or this epoch has listed it already.
    fn list_if_closed(&mut self, id: i64, start: i64, epoch: u64) -> Option<IntervalRow> {
        let index = self.find(start).ok().filter(|_| Some(start) < self.newest_start)?;
        let interval = Some(&mut self.intervals[index]).filter(|interval| interval.listed_in != epoch)?;
        interval.listed_in = epoch;
        interval.row(id)
    }

    fn charge(&self, start: i64, usage: Usage, tariffs: &Tariffs) -> Option<Charge> {
        let contract = self.contracts.covering(start)?;
        let price = tariffs.price(contract.tariff, start)?;
        Some(Charge::new(contract.account, start, usage.readings, usage.milli_wh, price))
    }
}

/// One meter, while it takes in one epoch's readings.
struct Turn<'a> {
    meter: &'a mut Meter,
    history: Option<History>,
    accepted: Vec<Reading>,
}

impl Turn<'_> {
    fn imported(&self, id: i64, start: i64) -> Interval {
        let (seen, milli_wh) = self.history.and_then(|history| history.interval(id, start)).unwrap_or_default();
        Interval { start, seen, milli_wh, listed_in: 0 }
    }
}

impl Memory<Reading> for Turn<'_> {
    fn reason_to_reject(&self, reading: &Reading) -> Option<Reason> {
        let start = start_of(reading.at);
        if self.meter.newest_start.is_some_and(|newest| start < newest - MEMORY_SECONDS) {
            return Some(Reason::TooLate);
        }
        let seen = match self.meter.find(start) {
            Ok(index) => self.meter.intervals[index].seen,
            Err(_) => self.imported(reading.meter, start).seen,
        };
        (seen & bit_of(reading.at) != 0).then_some(Reason::Duplicate)
    }

    fn accept(&mut self, reading: &Reading) {
        let start = start_of(reading.at);
        let index = self.meter.find(start).unwrap_or_else(|index| {
            let interval = self.imported(reading.meter, start);
            // Millions of meters have few intervals each, so room is made sparingly.
            let intervals = &mut self.meter.intervals;
            if intervals.len() == intervals.capacity() {
                intervals.reserve_exact(1 + intervals.len() / 8);
            }
            intervals.insert(index, interval);
            index
        });
        let interval = &mut self.meter.intervals[index];
        interval.seen |= bit_of(reading.at);
        interval.milli_wh += reading.milli_wh;
        self.meter.newest_start = self.meter.newest_start.max(Some(start));
        self.accepted.push(*reading);
    }

    fn time_of(reading: &Reading) -> i64 {
        reading.at
    }
}

fn start_of(at: i64) -> i64 {
    at - at % INTERVAL_SECONDS
}

fn bit_of(at: i64) -> u128 {
    1 << (at % INTERVAL_SECONDS / 10)
}
