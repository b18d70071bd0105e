//! Made-up records for the billing job, from orderly to hostile.

use std::ops::Range;

use weir_engine::{Hazard, Pipeline};
use weir_oracle::Topic;
use weir_simulator::Simulation;

const INTERVAL: i64 = 900;
const DAY: i64 = 86_400;
/// Half an hour before February 2007, so that bills fall in two months.
pub(crate) const START: i64 = 1_170_288_000 - 2 * INTERVAL;

/// Enough to give every worker some. No drawn id is likely to be among them, and it does no harm if one is.
const BRISK_METERS: Range<i64> = 2000..2040;

/// The meters of a steady load. Each has an account of its own.
const STEADY_METERS: Range<i64> = 10_000..11_000;
/// A steady load has far fewer readings than a real one. Their size keeps data well above the protocols' own traffic.
const STEADY_READING_BYTES: usize = 600;

/// The billing job, for a town whose meters may live through decades in a minute, and so overtake the log's time.
pub(crate) fn billing(pipeline: &Pipeline) {
    weir_billing::billing(pipeline);
    Topic::ALL.iter().for_each(|topic| pipeline.tolerate(topic.name(), Hazard::FutureTimestamps));
}

/// One record that a producer sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub(crate) topic: Topic,
    pub(crate) partition: i32,
    pub(crate) timestamp: i64,
    pub(crate) value: Option<Vec<u8>>,
}

/// One seed's town.
pub(crate) struct Workload {
    simulation: Simulation,
    partitions: u64,
    /// Each meter's id, and the time of its next reading.
    meters: Vec<(i64, i64)>,
    accounts: Vec<i64>,
    tariffs: Vec<i64>,
    /// How far a meter's clock may move on between two readings, in seconds.
    stride: u64,
    /// The share of readings that come from the first meter.
    heat: f64,
    /// The share of records that are resent, late, broken or otherwise odd.
    oddness: f64,
    /// The share of records that go to the wrong partition.
    straying: f64,
    made: u64,
}

impl Workload {
    pub(crate) fn draw(simulation: &Simulation, partitions: i32) -> Workload {
        let largest_id = simulation.pick(&[1000, i64::MAX as u64]);
        let is_large = simulation.chance(0.02);
        let ids = |counts: &[usize]| -> Vec<i64> {
            (0..simulation.pick(counts)).map(|_| simulation.number(0..=largest_id) as i64).collect()
        };
        Workload {
            simulation: simulation.clone(),
            partitions: partitions as u64,
            meters: ids(if is_large { &[2000] } else { &[1, 3, 10, 40] }).into_iter().map(|id| (id, START)).collect(),
            accounts: ids(if is_large { &[1000] } else { &[1, 3, 20] }),
            tariffs: ids(&[1, 2, 4]),
            stride: simulation.pick(&[10, 300, 2000, 3 * DAY as u64]),
            heat: simulation.pick(&[0.0, 0.0, 0.8]),
            oddness: simulation.pick(&[0.0, 0.05, 0.3]),
            straying: simulation.pick(&[0.0, 0.0, 0.0, 0.1]),
            made: 0,
        }
    }

    pub(crate) fn meters(&self) -> Vec<i64> {
        self.meters.iter().map(|(id, _)| *id).collect()
    }

    /// How many records to send at once.
    pub(crate) fn burst(&self, usually_at_most: u64) -> u64 {
        let is_flood = self.simulation.chance(if self.made == 0 { 0.5 } else { 0.02 });
        self.simulation.number(1..=if is_flood { 2 * self.meters.len() as u64 } else { usually_at_most })
    }

    /// The next record. Contracts and prices come mostly at first, but some only after their readings.
    pub(crate) fn next(&mut self) -> Message {
        self.made += 1;
        let is_early = self.made <= (self.meters.len() + self.tariffs.len()) as u64;
        let mut message = match self.simulation.number(0..=if is_early { 3 } else { 24 }) {
            0 => self.price(),
            1..=3 => self.contract(),
            _ => self.reading(),
        };
        if self.simulation.chance(self.oddness / 4.0) {
            self.spoil(&mut message);
        }
        message
    }

    /// A sound reading from each of some further meters. Each round closes the intervals that the one before opened.
    pub(crate) fn brisk_round(&self, round: i64) -> Vec<Message> {
        let at = START + round * INTERVAL;
        let reading =
            |meter| self.message(Topic::Readings, meter, at, format!(r#"{{"meter":{meter},"at":{at},"milli_wh":1}}"#));
        BRISK_METERS.map(reading).collect()
    }

    /// The record `number` of a steady load: a price, then a contract for each meter, and then their readings in turn.
    pub(crate) fn steady(&self, number: i64) -> Message {
        let (meters, period) = (STEADY_METERS.end - STEADY_METERS.start, format!(r#""from":0,"until":{}"#, 2 * START));
        let meter = STEADY_METERS.start + number % meters;
        let at = START + number / meters * 10;
        if number == 0 {
            return self.message(Topic::Prices, 0, at, format!(r#"{{"tariff":0,{period},"price":9000}}"#));
        }
        if number <= meters {
            let contract = format!(r#"{{"meter":{meter},{period},"account":{meter},"tariff":0}}"#);
            return self.message(Topic::Contracts, meter, at, contract);
        }
        let reading = format!(r#"{{"meter":{meter},"at":{at},"milli_wh":{}}}"#, number % 9973);
        self.message(Topic::Readings, meter, at, format!("{reading:STEADY_READING_BYTES$}"))
    }

    fn reading(&mut self) -> Message {
        let simulation = &self.simulation;
        let last = if simulation.chance(self.heat) { 0 } else { self.meters.len() as u64 - 1 };
        let (meter, clock) = &mut self.meters[simulation.number(0..=last) as usize];
        let tens = |most: u64| 10 * simulation.number(1..=most / 10) as i64;
        let at = if simulation.chance(self.oddness) {
            *clock - tens(simulation.pick(&[30, 3000, 40 * DAY as u64]))
        } else {
            *clock += tens(self.stride);
            *clock
        };
        let (meter, milli_wh) = (*meter, simulation.number(0..=11_000) as i64 - 1000);
        self.message(Topic::Readings, meter, at, format!(r#"{{"meter":{meter},"at":{at},"milli_wh":{milli_wh}}}"#))
    }

    fn contract(&self) -> Message {
        let simulation = &self.simulation;
        let (meter, clock) = simulation.pick(&self.meters);
        let (account, tariff) = (simulation.pick(&self.accounts), simulation.pick(&self.tariffs));
        let period = self.period(clock);
        let value = format!(r#"{{"meter":{meter},{period},"account":{account},"tariff":{tariff}}}"#);
        self.message(Topic::Contracts, meter, clock, value)
    }

    fn price(&self) -> Message {
        let simulation = &self.simulation;
        let (tariff, (_, clock)) = (simulation.pick(&self.tariffs), simulation.pick(&self.meters));
        let (period, price) = (self.period(clock), simulation.number(0..=500_000) as i64 - 50_000);
        self.message(Topic::Prices, tariff, clock, format!(r#"{{"tariff":{tariff},{period},"price":{price}}}"#))
    }

    /// A short or long stretch of time that covers `moment` or ends just before it.
    fn period(&self, moment: i64) -> String {
        let length = INTERVAL * self.simulation.pick(&[1, 8, 960, 96_000]);
        let from = (moment / length - i64::from(self.simulation.chance(0.25))) * length;
        format!(r#""from":{from},"until":{}"#, from + length)
    }

    fn message(&self, topic: Topic, id: i64, seconds: i64, value: String) -> Message {
        let spread = if self.simulation.chance(self.straying) { self.made } else { id as u64 };
        Message {
            topic,
            partition: (spread % self.partitions) as i32,
            timestamp: seconds * 1000,
            value: Some(value.into()),
        }
    }

    fn spoil(&self, message: &mut Message) {
        let simulation = &self.simulation;
        let value = message.value.as_mut().expect("a record is spoiled once");
        match simulation.number(0..=6) {
            0 => message.value = None,
            5 | 6 => crate::mangle(simulation, value),
            1 => value.truncate(simulation.number(0..=value.len() as u64 - 1) as usize),
            2 => message.timestamp -= 1_000_000,
            3 => drop(value.splice(value.len() - 1..value.len() - 1, *b"000000")),
            _ => value.resize(value.len() + simulation.number(1..=10_000) as usize, b' '),
        }
    }
}
