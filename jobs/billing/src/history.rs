//! Starts the job from the readings that a utility has already billed.

use std::path::PathBuf;

use weir::import::{Import, read_rows};
use weir::{Error, Result};

use crate::aggregate::{Open, Tally};
use crate::units::{Interval, Meter};

const OPEN: &str = "aggregate/open";
const CLOSED: &str = "aggregate/closed";
const LARGEST_READING: u64 = 100_000_000;

/// One interval of one meter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PastInterval {
    /// A multiple of 900.
    pub start: u32,
    /// Bit `i` says that the reading at `start + 10 i` was seen. At least one was.
    pub seen: u128,
    /// The sum of those readings.
    pub milli_wh: i64,
}

/// Imports CSV files with the columns `meter,start,seen,milli_wh`, where `seen` is in hexadecimal.
///
/// Meters may be mixed in any way, but each one's rows must come oldest first, through the files in their order.
pub async fn import_files(import: &Import, files: &[PathBuf]) -> Result<()> {
    let (mut open, mut closed) = (import.state::<Meter, Open>(OPEN)?, import.archive::<Meter, Tally>(CLOSED)?);
    let take_row = |[meter, start, seen, milli_wh]: [&str; 4]| {
        let meter = parse_meter(meter)?;
        if !import.owns(&meter) {
            return Ok(());
        }
        let (interval, tally) = parse_interval(start, seen, milli_wh)?.checked()?;
        let Some(before) = open.insert(meter, Open::imported(interval, tally)) else { return Ok(()) };
        require(
            before.interval < interval,
            "its meter has had this `start`, or a later one: sort the rows by `start`",
        )?;
        closed.put(&meter, before.interval.0.into(), &before.tally);
        Ok(())
    };
    read_rows(import, files, ["meter", "start", "seen", "milli_wh"], take_row).await
}

/// Imports the `history` of each of `meters`, oldest first. It is asked only about the meters of this share.
///
/// # Panics
/// If an interval breaks a rule of [`PastInterval`], or is out of order.
pub async fn import_meters<History: IntoIterator<Item = PastInterval>>(
    import: &Import,
    meters: &[i64],
    history: impl Fn(i64) -> History,
) -> Result<()> {
    let mut open = import.state::<Meter, Open>(OPEN)?;
    let closed = |&meter: &Meter| {
        let check = |past: PastInterval| past.checked().unwrap_or_else(|error| panic!("{meter:?}, {past:?}: {error}"));
        let mut intervals: Vec<_> = history(meter.0).into_iter().map(check).collect();
        assert!(intervals.is_sorted_by(|left, right| left.0 < right.0), "the history of {meter:?} is out of order");
        if let Some((interval, tally)) = intervals.pop() {
            open.insert(meter, Open::imported(interval, tally));
        }
        intervals.into_iter().map(|(interval, tally)| (interval.0.into(), tally))
    };
    import.fill_archive(CLOSED, meters.iter().copied().map(Meter), closed).await
}

impl PastInterval {
    fn checked(self) -> Result<(Interval, Tally)> {
        let PastInterval { start, seen, milli_wh } = self;
        require(start % Interval::SECONDS == 0, "`start` is not a multiple of 900")?;
        require(seen != 0, "`seen` has no reading: leave the row out")?;
        require(seen >> 90 == 0, "`seen` has more than 90 bits")?;
        let is_possible = milli_wh.unsigned_abs() <= u64::from(seen.count_ones()) * LARGEST_READING;
        require(is_possible, "`milli_wh` is more than the readings that were seen could add up to")?;
        Ok((Interval::containing(start), Tally::new(seen, milli_wh)))
    }
}

fn parse_meter(meter: &str) -> Result<Meter> {
    let id = meter.parse().ok().filter(|&id| id >= 0);
    id.map(Meter).ok_or_else(|| Error::msg("`meter` is not an integer from 0 to 2^63 - 1"))
}

fn parse_interval(start: &str, seen: &str, milli_wh: &str) -> Result<PastInterval> {
    Ok(PastInterval {
        start: start.parse().map_err(|_| Error::msg("`start` is not a Unix time from 0 to 2^32 - 1"))?,
        seen: u128::from_str_radix(seen, 16).map_err(|_| Error::msg("`seen` is not a hexadecimal number"))?,
        milli_wh: milli_wh.parse().map_err(|_| Error::msg("`milli_wh` is not an integer"))?,
    })
}

#[inline]
fn require(holds: bool, complaint: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::msg(complaint)) }
}
