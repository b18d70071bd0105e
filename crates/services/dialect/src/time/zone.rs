//! Time zones. The rules are built into the program, so that all nodes of a cluster give the same answer.

use std::sync::LazyLock;

use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, civil};
use regex::Regex;

use super::unit::Unit;
use super::{DAY, SECOND, form, number};
use crate::error::{Result, SqlState, unsupported};
use crate::types::{Interval, Timestamp, TimestampTz};

/// Abbreviations, with their hours east of UTC. They never change for the summer, not even `CET`.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i64); 19] = [
    ("UTC", 0), ("GMT", 0), ("Z", 0), ("ZULU", 0), ("WET", 0), ("BST", 1), ("CET", 1), ("CEST", 2), ("EET", 2),
    ("EEST", 3), ("JST", 9), ("EST", -5), ("EDT", -4), ("CST", -6), ("CDT", -5), ("MST", -7), ("MDT", -6),
    ("PST", -8), ("PDT", -7),
];

/// Java's short ids that stand for a place, and so follow its summer time. Its `BST` is Bangladesh's.
#[rustfmt::skip]
const JAVA_PLACES: [(&str, &str); 9] = [
    ("WET", "Europe/Lisbon"), ("CET", "Europe/Brussels"), ("MET", "Europe/Brussels"), ("EET", "Europe/Athens"),
    ("BST", "Asia/Dhaka"), ("IST", "Asia/Kolkata"), ("CTT", "Asia/Shanghai"), ("CST", "America/Chicago"),
    ("PST", "America/Los_Angeles"),
];

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Writes a `timestamptz` as PostgreSQL does in a session whose zone is `name`, if that zone is known.
///
/// For a time at which its rules are not known, it writes the same moment in UTC.
pub fn writer_in_zone(name: &str) -> Option<impl Fn(TimestampTz) -> String + use<>> {
    let zone = Zone::of_session(name).ok()?;
    Some(move |moment: TimestampTz| zone.write(moment).unwrap_or_else(|_| moment.to_string()))
}

/// What `SHOW` gives after `SET TIME ZONE` to `written`, in which a plain number is hours east of UTC.
pub fn zone_name(written: &str) -> Result<String> {
    if let Some(hours) = written.parse::<f64>().ok().filter(|hours| hours.abs() < 16.0 && (hours * 4.0).fract() == 0.0)
    {
        let east = offset((hours * 3600.0) as i64);
        return Ok(format!("<{east}>{}{}", if hours < 0.0 { '+' } else { '-' }, &east[1..]));
    }
    Zone::of_session(written)?;
    Ok(DATABASE.get(written).ok().and_then(|zone| zone.iana_name().map(String::from)).unwrap_or(written.to_uppercase()))
}

/// The name by which `AT TIME ZONE` knows the zone that has this `id` in Java. That takes an unknown id for UTC, and this refuses it.
pub(crate) fn java_zone(id: &str) -> Result<String> {
    static OFFSET: LazyLock<Regex> = LazyLock::new(|| form(r"(?-i)GMT([+-])(0?\d|1[0-5])(?::?([0-5]\d))?"));
    if let Some(parts) = OFFSET.captures(id) {
        let westwards = if &parts[1] == "+" { '-' } else { '+' };
        return Ok(format!("{westwards}{}:{:02}", number(&parts, 2), number(&parts, 3)));
    }
    let is_alike = id.contains('/')
        || matches!(&*id.to_ascii_uppercase(), "UTC" | "GMT" | "Z" | "ZULU")
        || matches!(id, "EST" | "MST" | "JST");
    let place = JAVA_PLACES.iter().find(|(short, _)| *short == id).map(|(_, place)| *place);
    place.or(is_alike.then_some(id)).map(String::from).ok_or_else(|| {
        let advice = "use a full name such as 'Europe/Berlin', or an offset such as 'GMT+08:00'";
        SqlState::NOT_SUPPORTED.error(format!("convert_tz() does not know the time zone \"{id:.40}\"; {advice}"))
    })
}

/// As in `+01` or `-03:30`.
fn offset(east: i64) -> String {
    let (sign, seconds) = (if east < 0 { '-' } else { '+' }, east.abs());
    let digits = format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    format!("{sign}{}{}", &digits[..2], digits[2..].trim_end_matches(":00"))
}

#[derive(Clone, Debug)]
pub(super) enum Zone {
    /// So many seconds east of UTC.
    Fixed(i64),
    Named(TimeZone),
}

impl Zone {
    /// The zone that `AT TIME ZONE` means by `name`.
    pub fn parse(name: &str) -> Result<Zone> {
        static POSIX: LazyLock<Regex> = LazyLock::new(|| form(r"(?:utc|gmt)?([+-])(0?\d|1[0-5])(?::([0-5]\d))?"));
        if let Some(zone) = Zone::find(name) {
            return Ok(zone);
        }
        let Some(parts) = POSIX.captures(name) else {
            let message = format!("time zone \"{name:.40}\" is not known; use a full name such as 'Europe/Berlin'");
            return Err(SqlState::NOT_SUPPORTED.error(message));
        };
        // POSIX counts westwards: 'UTC+2' is two hours behind UTC.
        let seconds = number(&parts, 2) * 3600 + number(&parts, 3) * 60;
        Ok(Zone::Fixed(if &parts[1] == "+" { -seconds } else { seconds }))
    }

    /// The zone that a session means by `name`. Here `CET` is a place with a summer time, and no abbreviation.
    pub fn of_session(name: &str) -> Result<Zone> {
        let zone = DATABASE.get(name).ok().filter(|zone| !zone.is_unknown());
        match zone {
            // They have never changed, so they are known before 1970 too.
            Some(zone) if zone.following(jiff::Timestamp::MIN).next().is_none() => {
                Ok(Zone::Fixed(zone.to_offset(jiff::Timestamp::UNIX_EPOCH).seconds().into()))
            }
            Some(zone) => Ok(Zone::Named(zone)),
            None if name.contains(['+', '-']) => Zone::parse(name.split_once('>').map_or(name, |(_, west)| west)),
            None => Err(SqlState::INVALID_SETTING.error(format!("time zone \"{name:.40}\" is not known"))),
        }
    }

    pub fn write(&self, moment: TimestampTz) -> Result<String> {
        let clock = self.clock_at(moment)?;
        Ok(format!("{clock}{}", offset((clock.0 - moment.0) / SECOND)))
    }

    /// Months and then days are added on this zone's clocks, so a day is not always 24 hours.
    pub fn add(&self, mut moment: TimestampTz, Interval { months, days, micros }: Interval) -> Result<TimestampTz> {
        let none = Interval::default();
        for step in [Interval { months, ..none }, Interval { days, ..none }].into_iter().filter(|it| *it != none) {
            moment = self.moment_of(self.clock_at(moment)?.add(step)?)?;
        }
        moment.add(Interval { micros, ..none })
    }

    /// By its abbreviation, or its name in the IANA database.
    pub fn find(name: &str) -> Option<Zone> {
        if name.contains('/') {
            return DATABASE.get(name).ok().filter(|zone| !zone.is_unknown()).map(Zone::Named);
        }
        let (_, hours) = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name))?;
        Some(Zone::Fixed(hours * 3600))
    }

    pub fn from_interval(east: Interval) -> Result<Zone> {
        match i32::try_from(east.micros / SECOND) {
            Ok(seconds) if east.months == 0 && east.days == 0 => Ok(Zone::Fixed(seconds.into())),
            _ => Err(SqlState::NOT_SUPPORTED.error("a time zone's interval must be in hours, minutes and seconds")),
        }
    }

    /// What this zone's clocks show at `moment`.
    pub fn clock_at(&self, moment: TimestampTz) -> Result<Timestamp> {
        let utc = moment.clock();
        let seconds = match self {
            Zone::Fixed(seconds) => *seconds,
            Zone::Named(zone) => {
                // Only the last hours of the year 9999 are beyond the library, and no clock changes in them.
                let moment = Offset::UTC.to_timestamp(whole_seconds(utc)?).unwrap_or(jiff::Timestamp::MAX);
                zone.to_offset(moment).seconds().into()
            }
        };
        utc.add_micros(seconds * SECOND)
    }

    /// When this zone's clocks show `clock`. If they skip or repeat it, the later of the two candidates is taken.
    pub fn moment_of(&self, clock: Timestamp) -> Result<TimestampTz> {
        let seconds = match self {
            Zone::Fixed(seconds) => *seconds,
            Zone::Named(zone) => match zone.to_ambiguous_timestamp(whole_seconds(clock)?).offset() {
                AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Gap { before: offset, .. }
                | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds().into(),
            },
        };
        clock.add_micros(-seconds * SECOND).map(Timestamp::in_utc)
    }

    /// Truncates on this zone's clocks. Below a day the offset stays, so that a repeated hour remains two hours.
    pub fn truncate(&self, unit: Unit, moment: TimestampTz) -> Result<TimestampTz> {
        let clock = self.clock_at(moment)?;
        let truncated = unit.truncate(clock)?;
        match unit < Unit::Day {
            true => moment.clock().add_micros(truncated.0 - clock.0).map(Timestamp::in_utc),
            false => self.moment_of(truncated),
        }
    }
}

/// For looking up a named zone's offset.
fn whole_seconds(timestamp: Timestamp) -> Result<civil::DateTime> {
    // Builds of the IANA database disagree on earlier times, by whether they merge zones that have agreed since.
    if timestamp.0 < -DAY {
        return Err(unsupported("a named time zone before 1970"));
    }
    let midnight = timestamp.date()?.civil()?.at(0, 0, 0, 0);
    Ok(midnight.saturating_add(SignedDuration::from_secs(timestamp.time()?.0 / SECOND)))
}
