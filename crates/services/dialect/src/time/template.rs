//! Templates such as `YYYY-MM-DD`, by which `to_char` writes a time and `to_date` reads one.

use std::fmt::Write;

use super::unit::Unit;
use super::{HOUR, MINUTE, SECOND};
use crate::error::{Result, SqlError, SqlState};
use crate::types::{Date, Interval, Time, Timestamp};

const MAX_TEMPLATE_BYTES: usize = 1000;

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November",
    "December",
];
const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
const NUMERALS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

/// All of PostgreSQL's keywords, each before any that it starts with. They may also be written in lower case.
#[rustfmt::skip]
const KEYWORDS: [&str; 57] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "Day", "DDD", "DD", "DY", "Dy", "D", "FF1", "FF2", "FF3",
    "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM",
    "MONTH", "Month", "MON", "Mon", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ",
    "US", "WW", "W", "Y,YYY", "YYYY", "YYY", "YY",
];

enum Piece {
    Literal(char),
    Quoted(char),
    Field(Field),
}

struct Field {
    /// In upper case, unless it is a name with one capital.
    keyword: &'static str,
    lower_case: bool,
    /// `FM` came before it: it is not padded.
    compact: bool,
    /// `TH` or `th` came after it, and this says whether in lower case.
    ordinal: Option<bool>,
}

/// What a template is filled in from.
#[derive(Clone, Copy)]
pub(super) enum Subject {
    Timestamp(Timestamp),
    TimestampTz(Timestamp),
    Interval(Interval),
}

enum Content {
    Number { value: i64, width: usize },
    Name { text: &'static str, width: usize },
}

/// `to_char`. An empty template gives NULL.
pub(super) fn write(subject: Subject, template: &str) -> Result<Option<String>> {
    let mut output = String::new();
    for piece in parse(template)? {
        match piece {
            Piece::Literal(character) | Piece::Quoted(character) => output.push(character),
            Piece::Field(field) => field.write(field.content(subject)?, &mut output),
        }
    }
    Ok((!template.is_empty()).then_some(output))
}

fn parse(template: &str) -> Result<Vec<Piece>> {
    if template.len() > MAX_TEMPLATE_BYTES {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a template may have {MAX_TEMPLATE_BYTES} bytes")));
    }
    let (mut rest, mut pieces, mut quoted) = (template, Vec::new(), false);
    while let Some(character) = rest.chars().next() {
        if !quoted && let Some(field) = Field::parse(&mut rest)? {
            pieces.push(Piece::Field(field));
            continue;
        }
        rest = &rest[character.len_utf8()..];
        match character {
            '"' => quoted = !quoted,
            '\\' => return Err(unsupported("a backslash")),
            _ => pieces.push(if quoted { Piece::Quoted(character) } else { Piece::Literal(character) }),
        }
    }
    Ok(pieces)
}

/// If `rest` starts with `word`, as it is or in lower case, takes it off and says whether in lower case.
fn take(rest: &mut &str, word: &str) -> Option<bool> {
    let start = rest.get(..word.len()).filter(|start| start.eq_ignore_ascii_case(word))?;
    let lower_case = !start.bytes().any(|byte| byte.is_ascii_uppercase());
    (lower_case || start == word).then(|| {
        *rest = &rest[word.len()..];
        lower_case
    })
}

impl Field {
    fn parse(rest: &mut &str) -> Result<Option<Field>> {
        if !rest.starts_with(|character: char| character.is_ascii_alphabetic()) {
            return Ok(None);
        }
        if take(rest, "TM").is_some() {
            return Err(unsupported("TM"));
        }
        let compact = take(rest, "FM").is_some();
        let found = KEYWORDS.into_iter().chain(["Y"]).find_map(|keyword| Some((keyword, take(rest, keyword)?)));
        let Some((keyword, lower_case)) = found else {
            return if compact { Err(unsupported("FM without a field")) } else { Ok(None) };
        };
        if rest.starts_with("SP") {
            return Err(unsupported("SP"));
        }
        Ok(Some(Field { keyword, lower_case, compact, ordinal: take(rest, "TH") }))
    }

    fn content(&self, subject: Subject) -> Result<Content> {
        let content = match subject {
            Subject::Interval(Interval { months: months @ 0.., days: days @ 0.., micros: micros @ 0.. }) => {
                match self.keyword {
                    "YYYY" => number(months / 12, 4),
                    "MM" => number(months % 12, 2),
                    "DD" => number(days, 2),
                    "SSSS" | "SSSSS" => None,
                    _ => self.of_clock(micros),
                }
            }
            Subject::Interval(_) => return Err(unsupported("a negative interval")),
            Subject::TimestampTz(_) if self.keyword == "TZ" => name("UTC", 0),
            Subject::Timestamp(timestamp) | Subject::TimestampTz(timestamp) => {
                self.of_date(timestamp.date()?)?.or(self.of_clock(timestamp.time()?.0))
            }
        };
        content.ok_or_else(|| unsupported(self.keyword))
    }

    fn of_clock(&self, micros: i64) -> Option<Content> {
        let (hour, fraction) = (micros / HOUR, micros % SECOND);
        // Fractions keep their zeros even after FM.
        let places = |places: u32| Some(Content::Number { value: fraction / 10_i64.pow(6 - places), width: 0 });
        match self.keyword {
            "HH24" => number(hour, 2),
            "HH12" | "HH" => number((hour + 11) % 12 + 1, 2),
            "MI" => number(micros % HOUR / MINUTE, 2),
            "SS" => number(micros % MINUTE / SECOND, 2),
            "SSSS" | "SSSSS" => number(micros / SECOND, 0),
            "AM" | "PM" => name(if hour % 24 < 12 { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => name(if hour % 24 < 12 { "A.M." } else { "P.M." }, 0),
            _ => places(self.places()? as u32),
        }
    }

    /// How many places of a second's fraction it stands for.
    fn places(&self) -> Option<usize> {
        match self.keyword {
            "MS" => Some(3),
            "US" => Some(6),
            keyword => keyword.strip_prefix("FF")?.parse().ok(),
        }
    }

    fn of_date(&self, day: Date) -> Result<Option<Content>> {
        let date = day.civil()?;
        let unit = |unit: Unit, width| number(unit.of_civil(date)?, width);
        let last_digits =
            |year: i16| number(i32::from(year) % 10_i32.pow(self.keyword.len() as u32), self.keyword.len());
        let (month, weekday) = (date.month() as usize - 1, date.weekday().to_sunday_zero_offset());
        Ok(match self.keyword {
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(date.year()),
            "IYYY" | "IYY" | "IY" | "I" => last_digits(date.iso_week_date().year()),
            "CC" => unit(Unit::Century, 2),
            "Q" => unit(Unit::Quarter, 1),
            "MM" => unit(Unit::Month, 2),
            "IW" => unit(Unit::Week, 2),
            "DDD" => unit(Unit::DayOfYear, 3),
            "DD" => unit(Unit::Day, 2),
            "ID" => unit(Unit::IsoDayOfWeek, 1),
            "D" => number(weekday + 1, 1),
            "WW" => number((date.day_of_year() + 6) / 7, 2),
            "W" => number((date.day() + 6) / 7, 1),
            "J" => number(day.0 + 2_440_588, 0),
            "MONTH" | "Month" => name(MONTHS[month], 9),
            "MON" | "Mon" => name(&MONTHS[month][..3], 0),
            "DAY" | "Day" => name(WEEKDAYS[weekday as usize], 9),
            "DY" | "Dy" => name(&WEEKDAYS[weekday as usize][..3], 0),
            "RM" => name(NUMERALS[month], 4),
            "AD" | "BC" => name("AD", 0),
            "A.D." | "B.C." => name("A.D.", 0),
            "OF" if self.compact => name("+0", 0),
            "OF" | "TZH" => name("+00", 0),
            "TZM" => name("00", 0),
            "TZ" => name("", 0),
            _ => None,
        })
    }

    fn write(&self, content: Content, output: &mut String) {
        let padded = |width| if self.compact { 0 } else { width };
        let start = output.len();
        let lower_case = match content {
            Content::Number { value, width } => {
                let width = self.places().unwrap_or(padded(width));
                let _ = write!(output, "{value:0width$}");
                output.extend(self.ordinal.map(|_| ordinal_ending(value)));
                self.ordinal == Some(true)
            }
            Content::Name { text, width } => {
                let _ = write!(output, "{text:0$}", padded(width));
                self.lower_case
            }
        };
        if lower_case {
            output[start..].make_ascii_lowercase();
        } else if !self.keyword.ends_with(char::is_lowercase) {
            output[start..].make_ascii_uppercase();
        }
    }
}

fn number(value: impl Into<i64>, width: usize) -> Option<Content> {
    Some(Content::Number { value: value.into(), width })
}

fn name(text: &'static str, width: usize) -> Option<Content> {
    Some(Content::Name { text, width })
}

fn ordinal_ending(number: i64) -> &'static str {
    match (number / 10 % 10, number % 10) {
        (1, _) | (_, 0 | 4..) => "TH",
        (_, 1) => "ST",
        (_, 2) => "ND",
        _ => "RD",
    }
}

fn unsupported(what: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("{what} is not supported in this template for a date, time or interval"))
}

/// `to_date` and `to_timestamp`. PostgreSQL skips what does not fit the template. Here all of the text must fit.
pub(super) fn read(text: &str, template: &str) -> Result<Timestamp> {
    let misfit = || {
        SqlState::NOT_SUPPORTED.error(format!("\"{text:.60}\" does not fit the template \"{template:.60}\" exactly"))
    };
    let pieces = parse(template)?;
    let (mut rest, mut found) = (text, Found::default());
    for (index, piece) in pieces.iter().enumerate() {
        match piece {
            Piece::Field(field) => {
                let is_delimited = matches!(pieces.get(index + 1), None | Some(Piece::Literal(_)));
                let (slot, value) = field.read(&mut rest, is_delimited, &mut found)?;
                if slot.replace(value.ok_or_else(misfit)?).is_some() {
                    return Err(unsupported("a repeated field"));
                }
            }
            Piece::Literal(character @ (' ' | '-' | '/' | '.' | ',' | ':' | '_'))
            | Piece::Quoted(character @ 'A'..='Z') => {
                rest = rest.strip_prefix(*character).ok_or_else(misfit)?;
            }
            Piece::Literal(character) | Piece::Quoted(character) => return Err(unsupported(&format!("'{character}'"))),
        }
    }
    let hour = match (found.hour, found.hour_of_half, found.afternoon) {
        (hour @ (None | Some(..24)), None, None) => hour.unwrap_or(0),
        (None, Some(hour @ 1..=12), afternoon) => hour % 12 + 12 * afternoon.unwrap_or(0),
        _ => return Err(misfit()),
    };
    let second = found.second.unwrap_or(0);
    if !rest.is_empty() || second > 59 || found.month == Some(0) || found.day == Some(0) {
        return Err(misfit());
    }
    let year = found.year.ok_or_else(|| unsupported("a date without YYYY"))?;
    let time = Time::new(hour, found.minute.unwrap_or(0), second * SECOND + found.micros.unwrap_or(0))?;
    Date::new(year, found.month.unwrap_or(1), found.day.unwrap_or(1))?.at(time)
}

#[derive(Default)]
struct Found {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    hour: Option<i64>,
    hour_of_half: Option<i64>,
    afternoon: Option<i64>,
    minute: Option<i64>,
    second: Option<i64>,
    micros: Option<i64>,
}

impl Field {
    /// Takes the field's value off `rest`, if it is there, and says where it belongs.
    fn read<'a>(
        &self,
        rest: &mut &str,
        is_delimited: bool,
        found: &'a mut Found,
    ) -> Result<(&'a mut Option<i64>, Option<i64>)> {
        if self.ordinal.is_some() || (self.compact && !is_delimited) {
            return Err(unsupported("TH, or FM before a field that no separator follows,"));
        }
        // Leading zeros may be left out where a separator shows the end.
        let fewest = if is_delimited { 1 } else { 2 };
        Ok(match self.keyword {
            "YYYY" => (&mut found.year, take_digits(rest, 4, 4)),
            "MM" => (&mut found.month, take_digits(rest, fewest, 2)),
            "DD" => (&mut found.day, take_digits(rest, fewest, 2)),
            "HH24" => (&mut found.hour, take_digits(rest, fewest, 2)),
            "HH12" | "HH" => (&mut found.hour_of_half, take_digits(rest, fewest, 2)),
            "MI" => (&mut found.minute, take_digits(rest, fewest, 2)),
            "SS" => (&mut found.second, take_digits(rest, fewest, 2)),
            "MS" => (&mut found.micros, take_digits(rest, 3, 3).map(|millis| millis * 1000)),
            "US" => (&mut found.micros, take_digits(rest, 6, 6)),
            "MONTH" | "Month" => (&mut found.month, take_name(rest, MONTHS).map(|index| index + 1)),
            "MON" | "Mon" => (&mut found.month, take_name(rest, MONTHS.map(|it| &it[..3])).map(|index| index + 1)),
            "AM" | "PM" => (&mut found.afternoon, take_name(rest, ["AM", "PM"])),
            keyword => return Err(unsupported(keyword)),
        })
    }
}

fn take_digits(rest: &mut &str, fewest: usize, most: usize) -> Option<i64> {
    let digits;
    (digits, *rest) = rest.split_at(rest.bytes().take(most).take_while(u8::is_ascii_digit).count());
    digits.parse().ok().filter(|_| digits.len() >= fewest)
}

fn take_name<const COUNT: usize>(rest: &mut &str, names: [&str; COUNT]) -> Option<i64> {
    let index = names.iter().position(|name| rest.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name)))?;
    *rest = &rest[names[index].len()..];
    Some(index as i64)
}
