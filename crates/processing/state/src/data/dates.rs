//! Chrono's types, as the texts that its serde code writes.
//!
//! That text loses the seconds of an offset, and a leap second that is not the last of its minute. Such a value is written
//! as its numbers, after a mark that no date begins with.

use chrono::{
    DateTime, Datelike, FixedOffset, Month, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Timelike, Utc, Weekday,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Data;
use super::scalars::{as_serde_does, read_text};
use crate::schema::{Describer, Schema, TEXT};

const MARK: char = '=';
const SECOND_IN_NANOSECONDS: u32 = 1_000_000_000;

/// The example is a text that the type takes. Checkpoints hold the tokens of keys that are made of these.
fn text(name: &'static str, example: &'static str) -> Schema {
    Schema::new(TEXT, []).of_library(name, Some(example))
}

impl Data for NaiveDate {
    as_serde_does!(text("NaiveDate", "2024-01-02"));
}

impl Data for Weekday {
    as_serde_does!(text("Weekday", "Mon"));
}

impl Data for Month {
    as_serde_does!(text("Month", "January"));
}

impl Data for TimeDelta {
    as_serde_does!(Schema::of::<(i64, i32)>().of_library("TimeDelta", None));
}

/// Each type comes with its way to a [`DateTime<FixedOffset>`], and back.
macro_rules! times {
    ($($type:ty: $example:literal, $widen:expr, $narrow:expr;)*) => {$(
        impl Data for $type {
            fn describe_data(_: &mut Describer) -> Schema {
                text(stringify!($type), $example)
            }

            fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
                let widen: fn(&Self) -> DateTime<FixedOffset> = $widen;
                match as_numbers(widen(this)) {
                    Some(numbers) => out.serialize_str(&numbers),
                    None => this.serialize(out),
                }
            }

            fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                read_text(input, |text| match text.strip_prefix(MARK) {
                    Some(numbers) => from_numbers(numbers).map($narrow),
                    None => text.parse().ok(),
                })
            }
        }
    )*};
}

times! {
    DateTime<FixedOffset>: "2024-01-02T03:04:05Z", |time| *time, |time| time;
    DateTime<Utc>: "2024-01-02T03:04:05Z", DateTime::fixed_offset, |time| time.to_utc();
    NaiveDateTime: "2024-01-02T03:04:05", |time| time.and_utc().fixed_offset(), |time| time.naive_utc();
    NaiveTime: "03:04:05", |time| NaiveDate::MIN.and_time(*time).and_utc().fixed_offset(), |time| time.time();
}

/// `None` if its usual text has all of `time`.
fn as_numbers(time: DateTime<FixedOffset>) -> Option<String> {
    let (utc, offset) = (time.naive_utc(), time.offset().local_minus_utc());
    let has_odd_leap = utc.nanosecond() >= SECOND_IN_NANOSECONDS && utc.second() != 59;
    let may_overflow = offset != 0 && [NaiveDate::MIN, NaiveDate::MAX].contains(&utc.date());
    (has_odd_leap || may_overflow || offset % 60 != 0).then(|| {
        let (days, seconds) = (utc.num_days_from_ce(), utc.num_seconds_from_midnight());
        format!("{MARK}{days} {seconds} {} {offset}", utc.nanosecond())
    })
}

fn from_numbers(text: &str) -> Option<DateTime<FixedOffset>> {
    let [days, seconds, nanoseconds, offset] = Vec::from_iter(text.split(' '))[..] else { return None };
    let time = NaiveTime::from_num_seconds_from_midnight_opt(seconds.parse().ok()?, 0)?;
    let utc = NaiveDate::from_num_days_from_ce_opt(days.parse().ok()?)?
        .and_time(time.with_nanosecond(nanoseconds.parse().ok()?)?);
    Some(DateTime::from_naive_utc_and_offset(utc, FixedOffset::east_opt(offset.parse().ok()?)?))
}
