//! Stage 2: adds each reading to its meter's interval, unless the meter has sent it before.

use weir::{Archive, Current, Data, Emitter, HeapSize, Interrupt, Operator, Output, Setup, SideOutput, Spilling};

use crate::tables::{IntervalRow, Reason, Reject};
use crate::units::{Interval, Meter, Usage};
use crate::validate::{Logged, Reading};

/// How far behind its newest interval a meter may still report: 35 days.
const REMEMBERED_INTERVALS: u32 = 35 * 96;

pub struct Aggregate {
    /// Each meter's newest interval, which nearly all readings go to.
    open: Spilling<Meter, Open>,
    /// All of its earlier ones. This is nearly all of the job's state, and is seldom read.
    closed: Archive<Meter, Tally>,
    rows: Emitter<IntervalRow>,
    rejects: Emitter<Reject>,
}

#[derive(Clone, Copy, Default, Data)]
pub struct Open {
    pub interval: Interval,
    pub tally: Tally,
    /// An interval that only an import has filled gets no row.
    has_logged_reading: bool,
}

/// Which of an interval's 90 readings were seen, and their sum.
#[derive(Clone, Copy, Default, Data)]
pub struct Tally {
    seen_first: u64,
    seen_last: u32,
    milli_wh: i64,
}

impl Aggregate {
    pub fn new(setup: &mut Setup<Self>, rows: &SideOutput<IntervalRow>, rejects: &SideOutput<Reject>) -> Self {
        Aggregate {
            open: setup.spilling_state("open"),
            closed: setup.archive("closed", Some(REMEMBERED_INTERVALS.into())),
            rows: setup.emitter(rows),
            rejects: setup.emitter(rejects),
        }
    }

    fn add_to_open(
        &mut self,
        meter: Current<Meter>,
        interval: Interval,
        reading: Reading,
    ) -> Result<Result<(), Reason>, Interrupt> {
        let mut open = self.open.get_mut(meter)?;
        if open.interval < interval {
            let closing = std::mem::replace(&mut *open, Open { interval, ..Open::default() });
            if closing.tally.usage().readings > 0 {
                self.closed.put(meter, closing.interval.0.into(), &closing.tally);
            }
            if closing.has_logged_reading {
                self.rows.emit(IntervalRow { meter: *meter, interval: closing.interval, usage: closing.tally.usage() });
            }
        }
        let verdict = open.tally.add(reading);
        open.has_logged_reading |= verdict.is_ok();
        Ok(verdict)
    }

    fn add_to_closed(
        &mut self,
        meter: Current<Meter>,
        interval: Interval,
        mut tally: Tally,
        reading: Reading,
    ) -> Result<(), Reason> {
        tally.add(reading)?;
        self.closed.put(meter, interval.0.into(), &tally);
        self.rows.emit(IntervalRow { meter: *meter, interval, usage: tally.usage() });
        Ok(())
    }
}

impl Operator for Aggregate {
    type Key = Meter;
    type Input = Logged<Reading>;
    type Output = (Interval, i32);

    fn process(
        &mut self,
        meter: Current<Meter>,
        logged: &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let reading = logged.value;
        let interval = Interval::containing(reading.at);
        let newest = self.open.get(meter)?.map_or(interval, |open| open.interval);
        let verdict = if interval >= newest {
            self.add_to_open(meter, interval, reading)?
        } else if newest.0 - interval.0 <= REMEMBERED_INTERVALS {
            let tally = self.closed.get(meter, interval.0.into())?.unwrap_or_default();
            self.add_to_closed(meter, interval, tally, reading)
        } else {
            Err(Reason::TooLate)
        };
        match verdict {
            Ok(()) => output.emit(meter, (interval, reading.milli_wh)),
            Err(reason) => self.rejects.emit(logged.reject("readings", reason)),
        }
        Ok(())
    }
}

impl HeapSize for Open {
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Open {
    pub fn imported(interval: Interval, tally: Tally) -> Open {
        Open { interval, tally, has_logged_reading: false }
    }
}

impl Tally {
    pub fn new(seen: u128, milli_wh: i64) -> Tally {
        Tally { seen_first: seen as u64, seen_last: (seen >> 64) as u32, milli_wh }
    }

    fn add(&mut self, reading: Reading) -> Result<(), Reason> {
        let (seen, bit) = (self.seen(), 1 << (reading.at % Interval::SECONDS / 10));
        if seen & bit != 0 {
            return Err(Reason::Duplicate);
        }
        (self.seen_first, self.seen_last) = ((seen | bit) as u64, ((seen | bit) >> 64) as u32);
        self.milli_wh += i64::from(reading.milli_wh);
        Ok(())
    }

    fn seen(&self) -> u128 {
        u128::from(self.seen_last) << 64 | u128::from(self.seen_first)
    }

    fn usage(&self) -> Usage {
        Usage { readings: self.seen().count_ones().into(), milli_wh: self.milli_wh }
    }
}
