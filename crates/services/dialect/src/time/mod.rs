//! Dates, times and intervals, in the years 1 to 9999. The kernels take the session's time zone to be UTC: see `session`.

mod calendar;
mod input;
mod interval;
mod samples;
mod session;
mod template;
mod unit;
mod zone;

use std::fmt::Display;

use regex::{Captures, Regex};

pub(crate) use self::input::without_offset;
pub(crate) use self::session::{ZoneTest, in_session_zone};
use self::template::Subject;
use self::unit::{Field, Unit};
use self::zone::Zone;
pub(crate) use self::zone::java_zone;
pub use self::zone::{writer_in_zone, zone_name};
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::signatures::Coercion::{Explicit, Implicit};
use crate::signatures::{Signature, Signatures};
use crate::typed::Typed;
use crate::types::{Date, Interval, Time, Timestamp, TimestampTz};

// In microseconds.
const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// For an interval, which belongs to no month in particular.
const DAYS_PER_MONTH: i64 = 30;

pub(crate) fn register(table: &mut Signatures) {
    register_casts(table);
    register_moment_arithmetic(table);
    register_interval_arithmetic(table);
    register_fields(table);
    register_truncation(table);
    register_zones(table);
    register_constructors(table);
    register_templates(table);
}

fn register_casts(table: &mut Signatures) {
    table.cast(Explicit, Date::parse).samples(0, samples::TIMESTAMPS);
    table.cast(Explicit, Time::parse).samples(0, samples::TIMES);
    table.cast(Explicit, Timestamp::parse).samples(0, samples::TIMESTAMPS);
    table.cast(Explicit, TimestampTz::parse).samples(0, samples::TIMESTAMPS).in_any_zone_if(names_zone);
    table.cast(Explicit, Interval::parse).samples(0, samples::INTERVALS);
    table.cast(Explicit, |date: Date| Ok(date.to_string()));
    table.cast(Explicit, |time: Time| Ok(time.to_string()));
    table.cast(Explicit, |clock: Timestamp| Ok(clock.to_string()));
    table.cast(Explicit, |moment: TimestampTz| Ok(moment.to_string()));
    table.cast(Explicit, |interval: Interval| Ok(interval.to_string()));

    table.cast(Implicit, Date::midnight);
    table.cast(Implicit, |date: Date| date.midnight().map(Timestamp::in_utc));
    table.cast(Implicit, |clock: Timestamp| Ok(clock.in_utc()));
    table.cast(Implicit, |time: Time| Ok(Interval::from_micros(time.0)));
    table.cast(Explicit, Timestamp::date);
    table.cast(Explicit, Timestamp::time);
    table.cast(Explicit, |moment: TimestampTz| moment.clock().date());
    table.cast(Explicit, |moment: TimestampTz| moment.clock().time());
    table.cast(Explicit, |moment: TimestampTz| Ok(moment.clock()));
    table.cast(Explicit, |interval: Interval| Ok(Time(0).add_micros(interval.micros)));
    table.function("date", Timestamp::date);
    table.function("date", |moment: TimestampTz| moment.clock().date());
}

fn register_moment_arithmetic(table: &mut Signatures) {
    macro_rules! add_either_way {
        ($left:ty, $right:ty, $add:expr) => {
            table.operator("+", $add);
            table.operator("+", |right: $right, left: $left| $add(left, right));
        };
    }
    add_either_way!(Date, i32, |date: Date, days: i32| date.add_days(days.into()));
    add_either_way!(Date, Time, Date::at);
    add_either_way!(Date, Interval, |date: Date, interval: Interval| date.midnight()?.add(interval));
    add_either_way!(Time, Interval, |time: Time, interval: Interval| Ok(time.add_micros(interval.micros)));
    add_either_way!(Timestamp, Interval, Timestamp::add);
    table.operator("+", TimestampTz::add).in_any_zone_if(has_fixed_length);
    table
        .operator("+", |interval: Interval, moment: TimestampTz| moment.add(interval))
        .in_any_zone_if(has_fixed_length);

    table.operator("-", |date: Date, days: i32| date.add_days(-i64::from(days)));
    table.operator("-", |date: Date, interval: Interval| date.midnight()?.add(interval.negate()?));
    table.operator("-", |time: Time, interval: Interval| Ok(time.add_micros(-(interval.micros % DAY))));
    table.operator("-", |clock: Timestamp, interval: Interval| clock.add(interval.negate()?));
    table
        .operator("-", |moment: TimestampTz, interval: Interval| moment.add(interval.negate()?))
        .in_any_zone_if(has_fixed_length);

    table.operator("-", Date::days_since);
    table.operator("-", |end: Time, start: Time| Ok(Interval::from_micros(end.0 - start.0)));
    table.operator("-", Timestamp::since);
    table.operator("-", |end: TimestampTz, start: TimestampTz| end.clock().since(start.clock())).in_any_zone();
    table.function("age", Timestamp::age);
    table.function("age", |end: TimestampTz, start: TimestampTz| end.clock().age(start.clock()));
}

fn register_interval_arithmetic(table: &mut Signatures) {
    table.operator("+", Interval::add);
    table.operator("-", Interval::subtract);
    table.operator("-", Interval::negate);
    table.operator("*", Interval::multiply);
    table.operator("*", |factor: f64, interval: Interval| interval.multiply(factor));
    table.operator("/", Interval::divide);
    table.function("justify_hours", Interval::justify_hours);
    table.function("justify_days", Interval::justify_days);
    table.function("justify_interval", Interval::justify);
}

fn register_fields(table: &mut Signatures) {
    macro_rules! fields {
        ($kind:ty, $exact:expr, $inexact:expr) => {
            let extract = |unit: &str, value: $kind| $exact(Unit::parse(unit)?, value).map(Field::numeric);
            let date_part = |unit: &str, value: $kind| $inexact(Unit::parse(unit)?, value).map(|field| field.float);
            table.function("extract", extract).samples(0, samples::UNITS).in_any_zone_if(asks_for_epoch);
            table.function("date_part", date_part).samples(0, samples::UNITS).in_any_zone_if(asks_for_epoch);
        };
    }
    fields!(Date, Unit::of_date, |unit: Unit, date: Date| unit.of_timestamp(date.midnight()?));
    fields!(Time, Unit::of_time, Unit::of_time);
    fields!(Timestamp, Unit::of_timestamp, Unit::of_timestamp);
    fields!(TimestampTz, Unit::of_moment, Unit::of_moment);
    fields!(Interval, Unit::of_interval, Unit::of_interval);
}

fn register_truncation(table: &mut Signatures) {
    const STRIDES: &[&str] = &["15 minutes", "6 hours", "1 day", "7 days -1 us", "1 us", "0", "-1 hour", "1 month"];
    let of_clock = |unit: &str, clock: Timestamp| Unit::parse(unit)?.truncate(clock);
    let of_moment = move |unit: &str, moment: TimestampTz| of_clock(unit, moment.clock()).map(Timestamp::in_utc);
    let of_interval = |unit: &str, interval: Interval| Unit::parse(unit)?.truncate_interval(interval);
    table.function("date_trunc", of_clock).samples(0, samples::UNITS);
    table.function("date_trunc", of_moment).samples(0, samples::UNITS);
    table.function("date_trunc", of_interval).samples(0, samples::UNITS);

    let bin_clock = |stride: Interval, clock: Timestamp, origin: Timestamp| clock.bin(stride, origin);
    let bin_moment = |stride: Interval, moment: TimestampTz, origin: TimestampTz| {
        moment.clock().bin(stride, origin.clock()).map(Timestamp::in_utc)
    };
    table.function("date_bin", bin_clock).samples(0, STRIDES);
    table.function("date_bin", bin_moment).samples(0, STRIDES).in_any_zone();
}

fn register_zones(table: &mut Signatures) {
    let clock_at = |zone: &str, moment: TimestampTz| Zone::parse(zone)?.clock_at(moment);
    let moment_of = |zone: &str, clock: Timestamp| Zone::parse(zone)?.moment_of(clock);
    let truncate =
        |unit: &str, moment: TimestampTz, zone: &str| Zone::parse(zone)?.truncate(Unit::parse(unit)?, moment);
    table.function("timezone", clock_at).in_any_zone().samples(0, samples::ZONES).samples(1, samples::CHANGES);
    table.function("timezone", moment_of).in_any_zone().samples(0, samples::ZONES).samples(1, samples::CHANGES);
    let clock_at = |east: Interval, moment: TimestampTz| Zone::from_interval(east)?.clock_at(moment);
    let moment_of = |east: Interval, clock: Timestamp| Zone::from_interval(east)?.moment_of(clock);
    table.function("timezone", clock_at).in_any_zone().samples(0, samples::OFFSETS);
    table.function("timezone", moment_of).in_any_zone().samples(0, samples::OFFSETS);
    table
        .function("date_trunc", truncate)
        .in_any_zone()
        .samples(0, samples::UNITS)
        .samples(1, samples::CHANGES)
        .samples(2, samples::ZONES);
}

fn register_constructors(table: &mut Signatures) {
    const YEARS: &[&str] = &["1", "1970", "2027", "2028", "9999"];
    const MONTHS: &[&str] = &["1", "2", "3", "10", "12"];
    const DAYS: &[&str] = &["1", "28", "29", "31"];
    const HOURS: &[&str] = &["0", "2", "23", "24"];
    const SECONDS: &[&str] = &["0", "0.0000005", "30.25", "59.9999999", "60", "-0.0000001"];
    let in_utc = |year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64| {
        make_timestamp(year, month, day, hour, minute, seconds).map(Timestamp::in_utc)
    };
    let in_zone = |year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64, zone: &str| {
        // Here PostgreSQL counts offsets eastwards, and elsewhere westwards.
        let zone = Zone::find(zone).ok_or_else(|| unsupported("make_timestamptz without a known zone's name"))?;
        zone.moment_of(make_timestamp(year, month, day, hour, minute, seconds)?)
    };
    let with_samples = |signature: &mut Signature| {
        let samples = [YEARS, MONTHS, DAYS, HOURS, HOURS, SECONDS, samples::ZONES];
        signature.samples.extend(samples.into_iter().enumerate().take(signature.parameters.len()));
    };
    with_samples(table.function("make_date", make_date));
    with_samples(table.function("make_timestamp", make_timestamp));
    with_samples(table.function("make_timestamptz", in_utc));
    with_samples(table.function("make_timestamptz", in_zone).in_any_zone());
    table.function("make_time", make_time).samples(0, HOURS).samples(1, HOURS).samples(2, SECONDS);
    table.function("make_interval", make_interval);
    table
        .function("to_timestamp", |seconds: f64| Timestamp::from_seconds(seconds).map(Timestamp::in_utc))
        .in_any_zone();
}

fn register_templates(table: &mut Signatures) {
    let of_clock = |clock: Timestamp, template: &str| template::write(Subject::Timestamp(clock), template);
    let of_moment =
        |moment: TimestampTz, template: &str| template::write(Subject::TimestampTz(moment.clock()), template);
    let of_interval = |interval: Interval, template: &str| template::write(Subject::Interval(interval), template);
    table.function("to_char", of_clock).samples(1, samples::TEMPLATES);
    table.function("to_char", of_moment).samples(1, samples::TEMPLATES);
    table.function("to_char", of_interval).samples(1, samples::TEMPLATES);

    let to_date = |text: &str, template: &str| template::read(text, template)?.date();
    let to_timestamp = |text: &str, template: &str| template::read(text, template).map(Timestamp::in_utc);
    table.function("to_date", to_date).samples(0, samples::TEMPLATED).samples(1, samples::READING_TEMPLATES);
    table.function("to_timestamp", to_timestamp).samples(0, samples::TEMPLATED).samples(1, samples::READING_TEMPLATES);
}

fn names_zone(arguments: &[Typed]) -> bool {
    arguments[0].is_null() || arguments[0].text().is_some_and(TimestampTz::names_zone)
}

/// Where clocks change, a day is not always 24 hours.
fn has_fixed_length(arguments: &[Typed]) -> bool {
    arguments.iter().filter_map(Typed::value::<Interval>).any(|interval| interval.months == 0 && interval.days == 0)
}

fn asks_for_epoch(arguments: &[Typed]) -> bool {
    arguments[0].text().and_then(Unit::find) == Some(Unit::Epoch)
}

fn make_date(year: i32, month: i32, day: i32) -> Result<Date> {
    Date::new(year.into(), month.into(), day.into())
}

fn make_time(hour: i32, minute: i32, seconds: f64) -> Result<Time> {
    match micros_of(seconds)? {
        micros @ ..=MINUTE => Time::new(hour.into(), minute.into(), micros),
        _ => Err(out_of_range("second")),
    }
}

fn make_timestamp(year: i32, month: i32, day: i32, hour: i32, minute: i32, seconds: f64) -> Result<Timestamp> {
    make_date(year, month, day)?.at(make_time(hour, minute, seconds)?)
}

fn make_interval(
    years: i32,
    months: i32,
    weeks: i32,
    days: i32,
    hours: i32,
    minutes: i32,
    seconds: f64,
) -> Result<Interval> {
    let times = |count: i32, size: i64| i128::from(count) * i128::from(size);
    let micros = times(hours, HOUR) + times(minutes, MINUTE) + i128::from(micros_of(seconds)?);
    Interval::new(times(years, 12) + times(months, 1), times(weeks, 7) + times(days, 1), micros)
}

fn micros_of(seconds: f64) -> Result<i64> {
    let micros = (seconds * 1e6).round_ties_even();
    if micros.abs() < i64::MAX as f64 {
        Ok(micros as i64)
    } else {
        Err(unsupported(format_args!("{seconds:e} seconds")))
    }
}

fn out_of_range(what: impl Display) -> SqlError {
    SqlState::DATETIME_OVERFLOW.error(format!("{what} is out of range"))
}

/// Matches a whole text of ASCII, in either case.
fn form(pattern: &str) -> Regex {
    Regex::new(&format!("(?i-u)^(?:{pattern})$")).expect("the pattern is valid")
}

/// The digits that a group captured, or zero.
fn number(parts: &Captures, group: usize) -> i64 {
    parts.get(group).map_or(0, |digits| digits.as_str().parse().expect("the forms take only a few digits"))
}
