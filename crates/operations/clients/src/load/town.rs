//! The built-in workload: a town of meters, and all that goes wrong with their readings.

use std::fmt::{Arguments, Write};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ROUND_MS: u64 = 10_000;
const HOUR: u64 = 3_600;
const DAY: u64 = 86_400;
const TARIFFS: u64 = 12;
/// Its prices are published halfway through the run, so its meters' readings are held until then.
const LATE_TARIFF: u64 = 11;
/// How many rounds a meter that is out of reach keeps its reading.
const WITHHELD_ROUNDS: u64 = 2;
const SET_UP_METERS_PER_STEP: u64 = 1_000;

/// Meters that each report every 10 s. Some readings are repeated, late or invalid, and some contracts and prices
/// come after the usage. The same town always sends the same records.
#[derive(Clone, Copy, Debug)]
pub struct Town {
    /// How many meters.
    pub meters: u64,
    /// For how long they report.
    pub seconds: u64,
    /// Chooses the ids, and every mishap.
    pub seed: u64,
    /// The Unix time at which it starts.
    pub start: u64,
}

/// Keeps the random streams of one seed apart.
#[derive(Clone, Copy)]
enum Purpose {
    MeterId,
    AccountId,
    Contract,
    Usage,
    Delivery,
}

impl Town {
    /// A town whose clock starts at the real time.
    pub fn starting_now(meters: u64, seconds: u64, seed: u64) -> Town {
        let start = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        Town { meters, seconds, seed, start }
    }

    /// The lines of one of `shards` shards, a few at a time.
    pub fn lines(self, shard: u64, shards: u64) -> impl Iterator<Item = String> {
        let set_up_steps = self.meters.div_ceil(SET_UP_METERS_PER_STEP);
        (0..set_up_steps + self.seconds * 1000).map(move |step| {
            let send_ms = step.checked_sub(set_up_steps);
            let mut page = Page { town: self, shard, shards, send_ms, text: String::new() };
            match send_ms {
                None => page.set_up(step),
                Some(now_ms) => page.tick(now_ms),
            }
            page.text
        })
    }

    fn dice(&self, purpose: Purpose, index: u64, time: u64) -> SmallRng {
        let stir = |state: u64, part: u64| SmallRng::seed_from_u64(state).random::<u64>() ^ part;
        SmallRng::seed_from_u64([purpose as u64, index, time].into_iter().fold(self.seed, stir))
    }

    fn id(&self, purpose: Purpose, index: u64) -> u64 {
        self.dice(purpose, index, 0).random::<u64>() >> 1
    }

    fn is_withheld(&self, meter: u64, at: u64) -> bool {
        self.dice(Purpose::Delivery, meter, at).random_bool(0.01)
    }
}

/// The lines that one shard sends at one moment.
struct Page {
    town: Town,
    shard: u64,
    shards: u64,
    send_ms: Option<u64>,
    text: String,
}

impl Page {
    fn set_up(&mut self, step: u64) {
        if step == 0 {
            self.share(0, TARIFFS).filter(|&tariff| tariff != LATE_TARIFF).for_each(|tariff| self.prices(tariff));
        }
        let first = step * SET_UP_METERS_PER_STEP;
        let meters = self.share(first, self.town.meters.min(first + SET_UP_METERS_PER_STEP));
        meters.filter(|&meter| !has_late_contract(meter)).for_each(|meter| self.contract(meter));
    }

    fn tick(&mut self, now_ms: u64) {
        if now_ms == self.town.seconds * 500 {
            self.share(LATE_TARIFF, LATE_TARIFF + 1).for_each(|tariff| self.prices(tariff));
        }
        let first_due = |phase: u64| (phase * self.town.meters).div_ceil(ROUND_MS);
        let (round, phase) = (now_ms / ROUND_MS, now_ms % ROUND_MS);
        self.share(first_due(phase), first_due(phase + 1)).for_each(|meter| self.report(meter, round));
    }

    fn report(&mut self, meter: u64, round: u64) {
        let now = (self.town.start / 10 + round) * 10;
        if !self.town.is_withheld(meter, now) {
            self.reading(meter, now);
        }
        if round >= WITHHELD_ROUNDS && self.town.is_withheld(meter, now - WITHHELD_ROUNDS * 10) {
            self.reading(meter, now - WITHHELD_ROUNDS * 10);
        }
        if round == 1 && has_late_contract(meter) {
            self.contract(meter);
        }
        let id = self.town.id(Purpose::MeterId, meter);
        let mut dice = self.town.dice(Purpose::Delivery, meter, now + 1);
        match dice.random_range(0..1000) {
            0..10 => self.reading(meter, now),
            10..20 => self.reading(meter, now.saturating_sub(10 * dice.random_range(1..3 * DAY / 10))),
            20 => self.reading(meter, now.saturating_sub(36 * DAY)),
            21 => self.reading(meter, now + HOUR),
            22 => self.print("readings", id, format_args!(r#"{{"meter":{id},"at":{now},"milli_wh":200000000}}"#)),
            23 => self.print("readings", id, format_args!(r#"{{"meter":{id},"at":{now},"mil"#)),
            24 => self.print("readings", id, format_args!(r"\N")),
            25 => self.contract(meter),
            _ => {}
        }
    }

    fn reading(&mut self, meter: u64, at: u64) {
        let id = self.town.id(Purpose::MeterId, meter);
        let solar_export = if meter.is_multiple_of(10) { 3_000 } else { 0 };
        let milli_wh = self.town.dice(Purpose::Usage, meter, at).random_range(200..4_000) - solar_export;
        self.print("readings", id, format_args!(r#"{{"meter":{id},"at":{at},"milli_wh":{milli_wh}}}"#));
    }

    fn contract(&mut self, meter: u64) {
        let mut dice = self.town.dice(Purpose::Contract, meter, 0);
        // The town hall pays for one meter in twenty.
        let account = self.town.id(Purpose::AccountId, if dice.random_bool(0.05) { 0 } else { 1 + meter / 2 });
        let (id, tariff) = (self.town.id(Purpose::MeterId, meter), dice.random_range(0..TARIFFS));
        let period = format_args!(r#""from":0,"until":{}"#, u32::MAX / 900 * 900);
        self.print("contracts", id, format_args!(r#"{{"meter":{id},{period},"account":{account},"tariff":{tariff}}}"#));
    }

    /// A price for each hour, dearest in the evening.
    fn prices(&mut self, tariff: u64) {
        let Town { start, seconds, .. } = self.town;
        for hour in start.saturating_sub(4 * DAY) / HOUR..=(start + seconds) / HOUR {
            let price = 180_000 + 10_000 * tariff + if (16..20).contains(&(hour % 24)) { 150_000 } else { 0 };
            let period = format_args!(r#""from":{},"until":{}"#, hour * HOUR, (hour + 1) * HOUR);
            self.print("prices", tariff, format_args!(r#"{{"tariff":{tariff},{period},"price":{price}}}"#));
        }
    }

    fn print(&mut self, topic: &str, key: u64, value: Arguments) {
        let send_ms = self.send_ms.map_or(-1, |send_ms| send_ms as i64);
        let timestamp_ms = self.town.start * 1000 + self.send_ms.unwrap_or(0);
        writeln!(self.text, "{send_ms}\t{topic}\t{key}\t{timestamp_ms}\t{value}").expect("a string has room");
    }

    /// The indexes from `low` to before `high` that belong to this shard.
    fn share(&self, low: u64, high: u64) -> impl Iterator<Item = u64> + use<> {
        let (shard, shards) = (self.shard, self.shards);
        (low..high).filter(move |index| index % shards == shard)
    }
}

fn has_late_contract(meter: u64) -> bool {
    meter % 50 == 7
}
