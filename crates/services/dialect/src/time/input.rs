//! Reads dates, times and intervals from text.
//!
//! PostgreSQL guesses at almost anything. Only the forms that leave nothing to guess are read here.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::unit::Unit;
use super::zone::Zone;
use super::{DAY, DAYS_PER_MONTH, HOUR, MINUTE, SECOND, form, number, out_of_range};
use crate::error::{Result, SqlError, SqlState};
use crate::types::{Date, Interval, Time, Timestamp, TimestampTz};

/// PostgreSQL's own buffers are not much longer.
const MAX_BYTES: usize = 120;
const CLOCK: &str = r"(\d\d?):(\d\d?)(?::([0-5]?\d|60)(\.\d+)?)?(?: ?([ap])m(?: |$))?";
const ZONE: &str = r"(?: *([+-])(?:(\d\d?)(?::(\d\d)(?::(\d\d))?)?|(\d\d)(\d\d))| ?(z)|(?: +|\b)([a-z][a-z_/-]*))?";

impl Date {
    /// Reads `2027-01-31`. A time and a zone may follow, and are ignored.
    pub fn parse(text: &str) -> Result<Date> {
        read_timestamp(text, "date").map(|(date, ..)| date)
    }
}

impl Time {
    /// Reads `23:59`, or `23:59:59.5`.
    pub(super) fn parse(text: &str) -> Result<Time> {
        static FORM: LazyLock<Regex> = LazyLock::new(|| form(CLOCK));
        let parts = trim(text).and_then(|text| FORM.captures(text));
        read_clock(&parts.ok_or_else(|| unreadable(text, "time", "23:59:59"))?, 1)
    }
}

/// The time of day in a `text` such as `09:30:00+01`, whose offset PostgreSQL ignores.
///
/// Only constants and parameters may have one. Stored views have counted the failure of such a row's cast.
pub(crate) fn without_offset(text: &str) -> Option<&str> {
    static FORM: LazyLock<Regex> = LazyLock::new(|| form(&format!("{CLOCK}{ZONE}")));
    let text = trim(text)?;
    let parts = FORM.captures(text)?;
    read_zone(&parts, 6).and(parts.get(6)).map(|sign| &text[..sign.start()])
}

impl Timestamp {
    /// Reads a date, and perhaps a time. A zone may follow, and is ignored.
    pub fn parse(text: &str) -> Result<Timestamp> {
        let (date, time, _) = read_timestamp(text, "timestamp")?;
        date.at(time)
    }
}

impl TimestampTz {
    /// Reads a date, and perhaps a time and a zone. The default zone is UTC.
    pub(super) fn parse(text: &str) -> Result<TimestampTz> {
        Self::parse_in(text, &Zone::Fixed(0))
    }

    pub(super) fn parse_in(text: &str, default: &Zone) -> Result<TimestampTz> {
        let (date, time, zone) = read_timestamp(text, "timestamptz")?;
        zone.as_ref().unwrap_or(default).moment_of(date.at(time)?)
    }

    /// Reads a date, a time and a zone, and refuses a text that names no zone.
    pub fn parse_with_zone(text: &str) -> Result<TimestampTz> {
        let (date, time, zone) = read_timestamp(text, "timestamptz")?;
        zone.ok_or_else(|| unreadable(text, "a time with its zone", "2027-01-31T23:59:59Z"))?.moment_of(date.at(time)?)
    }

    pub(super) fn names_zone(text: &str) -> bool {
        matches!(read_timestamp(text, "timestamptz"), Ok((.., Some(_))))
    }
}

fn read_timestamp(text: &str, kind: &str) -> Result<(Date, Time, Option<Zone>)> {
    const DATE: &str = r"(\d{4})(?:-(\d\d?)-(\d\d?)|/(\d\d?)/(\d\d?)|(\d\d)(\d\d))";
    static FORM: LazyLock<Regex> = LazyLock::new(|| form(&format!("{DATE}(?:(?: +|t){CLOCK}{ZONE}| {ZONE})?")));
    if let Some(read) = read_rfc_3339(text.as_bytes()) {
        return Ok(read);
    }
    let unreadable = || unreadable(text, kind, if kind == "date" { "2027-01-31" } else { "2027-01-31 23:59:59+01" });
    let text = trim(text).ok_or_else(unreadable)?;
    if text.eq_ignore_ascii_case("epoch") {
        return Ok((Date(0), Time(0), Some(Zone::Fixed(0))));
    }
    let parts = FORM.captures(text).ok_or_else(unreadable)?;
    // Of each field's alternatives, all but one are zero.
    let either = |groups: &[usize]| groups.iter().map(|group| number(&parts, *group)).sum();
    let date = Date::new(number(&parts, 1), either(&[2, 4, 6]), either(&[3, 5, 7]))?;
    let has_clock = parts.get(8).is_some();
    let first = if has_clock { 13 } else { 21 };
    let has_zone = (first..first + 8).any(|group| parts.get(group).is_some());
    let zone = has_zone.then(|| read_zone(&parts, first).ok_or_else(unreadable)).transpose()?;
    Ok((date, read_clock(&parts, 8)?, zone))
}

/// Reads the forms that records have, `2027-01-31` and `2027-01-31T23:59:59.5Z`, without a regex. It refuses nothing.
fn read_rfc_3339(text: &[u8]) -> Option<(Date, Time, Option<Zone>)> {
    let digits =
        |all: &[u8]| all.iter().try_fold(0, |sum, it| it.is_ascii_digit().then(|| sum * 10 + i64::from(it - b'0')));
    let below = |limit: i64, pair: &[u8]| digits(pair).filter(|number| *number < limit);
    let (day @ [_, _, _, _, b'-', _, _, b'-', _, _], rest) = text.split_first_chunk()? else { return None };
    let date = Date::new(digits(&day[..4])?, digits(&day[5..7])?, digits(&day[8..])?).ok()?;
    if rest.is_empty() {
        return Some((date, Time(0), None));
    }
    let (clock @ [b'T' | b' ', _, _, b':', _, _, b':', _, _], mut rest) = rest.split_first_chunk()? else {
        return None;
    };
    let mut micros =
        below(24, &clock[1..3])? * HOUR + below(60, &clock[4..6])? * MINUTE + below(60, &clock[7..])? * SECOND;
    if let [b'.', after @ ..] = rest {
        let count =
            Some(after.iter().take_while(|it| it.is_ascii_digit()).count()).filter(|it| (1..=9).contains(it))?;
        micros += (digits(&after[..count])? as f64 / f64::from(10u32.pow(count as u32)) * 1e6).round_ties_even() as i64;
        rest = &after[count..];
    }
    let seconds_east = match rest {
        [] => None,
        [b'Z'] => Some(0),
        [sign @ (b'+' | b'-'), _, _, b':', _, _] => {
            Some((below(16, &rest[1..3])? * 3600 + below(60, &rest[4..])? * 60) * if *sign == b'-' { -1 } else { 1 })
        }
        _ => return None,
    };
    Some((date, Time(micros), seconds_east.map(Zone::Fixed)))
}

/// Reads what [`CLOCK`] captured, from group `first` on.
fn read_clock(parts: &Captures, first: usize) -> Result<Time> {
    let hour = match (number(parts, first), parts.get(first + 4)) {
        (hour, None) => hour,
        (hour @ ..=12, Some(half)) => hour % 12 + if half.as_str().eq_ignore_ascii_case("p") { 12 } else { 0 },
        _ => return Err(out_of_range("hour")),
    };
    let micros = number(parts, first + 2) * SECOND + (fraction(parts, first + 3) * 1e6).round_ties_even() as i64;
    Time::new(hour, number(parts, first + 1), micros).map_err(|_| unreadable(&parts[0], "a time of day", "23:59:59"))
}

/// Reads what [`ZONE`] captured, from group `first` on.
fn read_zone(parts: &Captures, first: usize) -> Option<Zone> {
    if let Some(name) = parts.get(first + 7) {
        return Zone::find(name.as_str());
    }
    let field = |index| number(parts, first + index);
    let (hours, minutes, seconds) = (field(1) + field(4), field(2) + field(5), field(3));
    let sign = if parts.get(first).is_some_and(|sign| sign.as_str() == "-") { -1 } else { 1 };
    (hours < 16 && minutes < 60 && seconds < 60).then(|| Zone::Fixed(sign * (hours * 3600 + minutes * 60 + seconds)))
}

impl Interval {
    /// Reads `1 year -2 days 03:04:05`, `90 minutes ago`, or ISO 8601's `P1DT2H`.
    pub(crate) fn parse(text: &str) -> Result<Interval> {
        let terms = trim(text).and_then(|text| read_iso_terms(text).or_else(|| read_terms(text)));
        let (terms, ago) = terms.ok_or_else(|| unreadable(text, "interval", "1 month 2 days 03:04:05"))?;
        let sum = terms.iter().try_fold(Interval::default(), |sum, term| sum.add(term.interval()?))?;
        if ago { sum.negate() } else { Ok(sum) }
    }
}

/// So many of a unit. Both numbers have the sign.
struct Term {
    whole: i64,
    fraction: f64,
    unit: Unit,
}

/// The terms, and whether they are followed by "ago".
fn read_terms(text: &str) -> Option<(Vec<Term>, bool)> {
    const AMOUNT: &str = r"(?:([+-]) *)?(\d{1,15})(\.\d+)?";
    static TERM: LazyLock<Regex> = LazyLock::new(|| form(&format!(r"{AMOUNT} *([a-z]+)(?:,? +([ -~]+))?")));
    static SECONDS: LazyLock<Regex> = LazyLock::new(|| form(AMOUNT));
    static TIME: LazyLock<Regex> = LazyLock::new(|| form(r"([+-])?(\d{1,9}):([0-5]?\d)(?::([0-5]?\d)(\.\d+)?)?"));
    let (text, ago) = text.strip_suffix(" ago").map_or((text, false), |text| (text, true));
    let (mut rest, mut terms) = (text.strip_prefix("@ ").unwrap_or(text), Vec::new());
    while let Some(parts) = TERM.captures(rest) {
        terms.push(Term::read(&parts, Unit::find(&parts[4])?));
        rest = parts.get(5).map_or("", |rest| rest.as_str());
    }
    // A time, or seconds with a fraction, leave no room for the smaller units.
    let mut taken = Vec::new();
    if let Some(parts) = TIME.captures(rest) {
        let seconds = number(&parts, 2) * HOUR + number(&parts, 3) * MINUTE + number(&parts, 4) * SECOND;
        let micros = seconds + (fraction(&parts, 5) * 1e6).round_ties_even() as i64;
        // PostgreSQL would let the time replace what fractions of days have spilt into it.
        terms.iter().all(|term| term.fraction == 0.0).then_some(())?;
        terms.push(Term { whole: sign(&parts) * micros, fraction: 0.0, unit: Unit::Microsecond });
        taken.extend([Unit::Millisecond, Unit::Second, Unit::Minute, Unit::Hour]);
    } else if !rest.is_empty() {
        (!ago).then_some(())?;
        terms.push(Term::read(&SECONDS.captures(rest)?, Unit::Second));
    }
    if terms.iter().any(|term| term.unit == Unit::Second && term.fraction != 0.0) {
        taken.extend([Unit::Microsecond, Unit::Millisecond]);
    }
    for term in &terms {
        if taken.contains(&term.unit) || term.unit == Unit::Quarter || term.unit > Unit::Millennium {
            return None;
        }
        taken.push(term.unit);
    }
    (!terms.is_empty()).then_some((terms, ago))
}

fn read_iso_terms(text: &str) -> Option<(Vec<Term>, bool)> {
    const UNITS: [Unit; 7] = [Unit::Year, Unit::Month, Unit::Week, Unit::Day, Unit::Hour, Unit::Minute, Unit::Second];
    static FORM: LazyLock<Regex> = LazyLock::new(|| {
        let [years, months, weeks, days, hours, minutes] =
            ['Y', 'M', 'W', 'D', 'H', 'M'].map(|letter| format!(r"(?:(-?\d{{1,9}}){letter})?"));
        form(&format!(r"(?-i)P{years}{months}{weeks}{days}(?:T{hours}{minutes}(?:(-?\d{{1,9}}(?:\.\d{{1,6}})?)S)?)?"))
    });
    let parts = FORM.captures(text)?;
    let term = |(index, unit): (usize, Unit)| {
        let amount: f64 = parts.get(index + 1)?.as_str().parse().ok()?;
        Some(Term { whole: amount as i64, fraction: amount.fract(), unit })
    };
    let terms: Vec<Term> = UNITS.into_iter().enumerate().filter_map(term).collect();
    (!terms.is_empty()).then_some((terms, false))
}

impl Term {
    fn read(parts: &Captures, unit: Unit) -> Term {
        Term { whole: sign(parts) * number(parts, 2), fraction: sign(parts) as f64 * fraction(parts, 3), unit }
    }

    /// A fraction of a year is rounded to months. That of a smaller unit spills into days and time.
    fn interval(&self) -> Result<Interval> {
        let whole = i128::from(self.whole);
        let spill = |days: f64| (days as i128, round_half_down(days.fract() * DAY as f64));
        match (self.unit, self.unit.months(), self.unit.micros()) {
            (Unit::Month, ..) => {
                let (days, micros) = spill(self.fraction * DAYS_PER_MONTH as f64);
                Interval::new(whole, days, micros)
            }
            (_, Some(months), _) => {
                let more = (self.fraction * f64::from(months / 12) * 12.0).round_ties_even();
                Interval::new(whole * i128::from(months) + more as i128, 0, 0)
            }
            (Unit::Day, ..) => Interval::new(0, whole, round_half_down(self.fraction * DAY as f64)),
            (_, _, Some(micros)) => {
                Interval::new(0, 0, whole * i128::from(micros) + round_half_down(self.fraction * micros as f64))
            }
            _ => {
                let (days, micros) = spill(self.fraction * 7.0);
                Interval::new(0, whole * 7 + days, micros)
            }
        }
    }
}

fn round_half_down(value: f64) -> i128 {
    (if value.fract().abs() > 0.5 { value.round() } else { value }) as i128
}

fn sign(parts: &Captures) -> i64 {
    if parts.get(1).is_some_and(|sign| sign.as_str() == "-") { -1 } else { 1 }
}

fn fraction(parts: &Captures, group: usize) -> f64 {
    parts.get(group).and_then(|digits| digits.as_str().parse().ok()).unwrap_or(0.0)
}

fn trim(text: &str) -> Option<&str> {
    Some(text.trim_ascii()).filter(|_| text.len() <= MAX_BYTES && text.is_ascii())
}

fn unreadable(text: &str, kind: &str, example: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("cannot read \"{text:.60}\" as {kind}; write it like '{example}'"))
}
