//! Which JSON values a column takes. Nothing is guessed: `"17"` and `1.9` are no integers, and a time names its zone.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, StringArray};
use datafusion::arrow::datatypes::DataType;
use weir_columns::Token;
use weir_dialect::{Date, Numeric, Output, SqlError, Timestamp, TimestampTz, Type, constrain, from_text, jsonb_within};

use super::{Coordinates, Metadata};
use crate::plan::SourceColumn;
use crate::rows::{NULL, Rows, put_float, put_integer, put_text, put_wide};

/// Up to this a float holds a number's digits exactly, so that one division rounds as reading the text does.
const EXACT_DIGITS: u64 = 1 << 53;
/// The years 1 to 9999, in microseconds after 1970.
const TIMES: std::ops::Range<i64> = -62_135_596_800_000_000..253_402_300_800_000_000;
/// PostgreSQL rounds a half away from this.
const YEAR_2000: i64 = 946_684_800_000_000;

pub(super) struct Column {
    pub declared: SourceColumn,
    pub kind: Type,
    /// For a `numeric` that is held as an integer: its scale, and what that integer stays below.
    fixed: Option<(u8, u128)>,
    time_unit: Option<i64>,
}

impl Column {
    pub fn new(declared: SourceColumn, time_unit: Option<i64>) -> Self {
        let digits = declared.digits.filter(|_| matches!(declared.kind.0, DataType::Decimal128(..)));
        let fixed = digits.map(|(precision, scale)| (scale as u8, 10u128.pow(precision as u32)));
        Self { kind: Type::of(&declared.kind.0).expect("a stored type is one of SQL"), fixed, declared, time_unit }
    }

    pub fn name(&self) -> &str {
        &self.declared.name
    }

    /// Appends the value of a usual token. `None` leaves the verdict to [`Column::put_json`].
    #[inline(always)]
    pub fn put_token(&self, token: Token, row: &mut Vec<u8>) -> Option<()> {
        let text = |bytes| str::from_utf8(bytes).ok();
        match (token, self.kind) {
            (Token::Integer(number), Type::BigInt) => put_integer(row, number),
            (Token::Integer(number), Type::Integer) => put_integer(row, i32::try_from(number).ok()?.into()),
            (Token::Integer(number), Type::SmallInt) => put_integer(row, i16::try_from(number).ok()?.into()),
            (Token::Integer(number), Type::Timestamp | Type::TimestampTz) => {
                self.put_time(number.checked_mul(self.time_unit?).filter(|it| TIMES.contains(it))?, row)
            }
            (Token::Integer(digits), _) => self.put_decimal(digits, 0, row)?,
            (Token::Decimal { digits, scale }, _) => self.put_decimal(digits, scale, row)?,
            (Token::Quoted(bytes), Type::Text) if self.declared.length.is_none_or(|most| bytes.len() <= most) => {
                put_text(row, if bytes.is_ascii() { bytes } else { text(bytes)?.as_bytes() });
            }
            (Token::Quoted(bytes), Type::TimestampTz) => {
                self.put_time(TimestampTz::parse_with_zone(text(bytes)?).ok()?.0, row)
            }
            (Token::Quoted(bytes), Type::Timestamp) => self.put_time(Timestamp::parse(text(bytes)?).ok()?.0, row),
            (Token::Quoted(bytes), Type::Date) => put_integer(row, Date::parse(text(bytes)?).ok()?.0.into()),
            (Token::Bool(value), Type::Boolean) => put_integer(row, value.into()),
            (Token::Null, _) if !self.declared.not_null => row.push(NULL),
            _ => return None,
        }
        Some(())
    }

    #[inline(always)]
    fn put_time(&self, micros: i64, row: &mut Vec<u8>) {
        let Some(places) = self.declared.places else { return put_integer(row, micros) };
        let (unit, since) = (10i64.pow(6 - u32::from(places)), micros - YEAR_2000);
        put_integer(row, (YEAR_2000 + since.signum() * ((since.abs() + unit / 2) / unit * unit)).min(TIMES.end - unit));
    }

    /// Appends the value of a column that is `metadata`, or says why it does not fit.
    pub fn put_metadata(
        &self,
        metadata: Metadata,
        (at, key): (&Coordinates, Option<&[u8]>),
        row: &mut Vec<u8>,
    ) -> Result<(), String> {
        let time_ms = if metadata == Metadata::Timestamp { Some(at.timestamp_ms) } else { at.appended_ms };
        let time = time_ms.and_then(|ms| ms.checked_mul(1000)).filter(|it| (0..TIMES.end).contains(it));
        match (metadata, key, time) {
            (Metadata::Partition, ..) => put_integer(row, at.partition.into()),
            (Metadata::Offset, ..) => put_integer(row, at.offset),
            (Metadata::Key, Some(key), _) if self.kind == Type::Bytes => put_text(row, key),
            (Metadata::Key, Some(key), _) => {
                self.put_string(str::from_utf8(key).map_err(|_| "the key is not UTF-8")?, row)?
            }
            (Metadata::Timestamp | Metadata::AppendTime, _, Some(time)) => self.put_time(time, row),
            (Metadata::AppendTime, ..) => {
                return Err("the topic does not have message.timestamp.type=LogAppendTime".into());
            }
            _ if self.declared.not_null => return Err(format!("the record has no {}", metadata.name())),
            _ => row.push(NULL),
        }
        Ok(())
    }

    fn put_decimal(&self, digits: i64, scale: u8, row: &mut Vec<u8>) -> Option<()> {
        if self.kind == Type::Double && digits.unsigned_abs() <= EXACT_DIGITS {
            put_float(row, digits as f64 / 10u64.pow(scale.into()) as f64);
            return Some(());
        }
        let (own_scale, limit) = self.fixed?;
        let units = i128::from(digits) * i128::from(10i64.checked_pow(own_scale.checked_sub(scale)?.into())?);
        (units.unsigned_abs() < limit).then(|| put_wide(row, units))
    }

    /// Appends the value of a field, given as valid JSON, or says why it does not fit. What it grows by is taken from `room`.
    pub fn put_json(&self, json: Option<&str>, row: &mut Vec<u8>, room: &mut usize) -> Result<(), String> {
        let Some(json) = json.filter(|json| *json != "null") else {
            let state = if json.is_some() { "null" } else { "missing" };
            return self
                .put_token(Token::Null, row)
                .ok_or_else(|| format!("the field is {state}, and the column is NOT NULL"));
        };
        if token_of(json).and_then(|token| self.put_token(token, row)).is_some() {
            return Ok(());
        }
        let (is_string, is_number) =
            (json.starts_with('"'), json.starts_with(|first| matches!(first, '-' | '0'..='9')));
        let (fits, wanted) = match self.kind {
            Type::Jsonb => {
                let value = jsonb_within(json, room).map_err(|error| error.message)?;
                row.extend_from_slice(Rows::encode(&[value], 1).get(0));
                return Ok(());
            }
            Type::Json => return self.put_parsed(json, row).map_err(|error| error.message),
            Type::Boolean => (false, "true or false"),
            Type::SmallInt | Type::Integer | Type::BigInt => {
                (is_number && !json.contains(['.', 'e', 'E']), "an integer")
            }
            Type::Real | Type::Double => {
                (is_number || matches!(json, "\"NaN\"" | "\"Infinity\"" | "\"-Infinity\""), "a number")
            }
            // Amounts often come in quotes, so that nobody on the way takes them for floats.
            Type::Numeric => (is_number || is_string, "a number"),
            Type::Timestamp | Type::TimestampTz if self.time_unit.is_some() => {
                (is_string, "a string, or a whole number that is a time before the year 10000")
            }
            Type::Timestamp | Type::TimestampTz if is_number => (false, "a string (see the option timestamps)"),
            _ => (is_string, "a string"),
        };
        let text = match is_string {
            _ if !fits => return Err(format!("expected {wanted}, not {json:.40}")),
            true => Cow::Owned(serde_json::from_str(json).map_err(|_| "the string has an invalid escape")?),
            false => Cow::Borrowed(json),
        };
        self.put_string(&text, row)
    }

    fn put_string(&self, text: &str, row: &mut Vec<u8>) -> Result<(), String> {
        match self.declared.length {
            _ if text.contains('\0') => Err("a string cannot have \\u0000".into()),
            Some(most) if text.chars().count() > most => Err(format!("the string has more than {most} characters")),
            _ => self.put_parsed(text, row).map_err(|error| error.message),
        }
    }

    /// Reads `text` as a cast does.
    fn put_parsed(&self, text: &str, row: &mut Vec<u8>) -> Result<(), SqlError> {
        let mut put_column = |column: ArrayRef| row.extend_from_slice(Rows::encode(&[column], 1).get(0));
        match (self.kind, self.declared.digits) {
            (Type::Text, _) => put_text(row, text.as_bytes()),
            (Type::TimestampTz, _) => self.put_time(TimestampTz::parse_with_zone(text)?.0, row),
            (Type::Timestamp, _) => self.put_time(Timestamp::parse(text)?.0, row),
            (_, Some((precision, scale))) => match constrain(text.parse()?, precision, scale)? {
                value if self.fixed.is_some() => {
                    put_wide(row, value.units().try_into().expect("it has 38 digits at most"))
                }
                value => put_column(Numeric::collect([Ok(Some(value))].into_iter(), &DataType::LargeBinary)?),
            },
            (kind, None) => put_column(from_text(&(Arc::new(StringArray::from(vec![text])) as ArrayRef), kind)?),
        }
        Ok(())
    }
}

/// The token of valid JSON, if it is a usual one.
fn token_of(json: &str) -> Option<Token<'_>> {
    let digits = |digits: &str| digits.parse().ok().filter(|number| *number != 0 || !json.starts_with('-'));
    Some(match (json.as_bytes(), json.split_once('.')) {
        ([b'"', text @ .., b'"'], _) => Token::Quoted(Some(text).filter(|text| !text.contains(&b'\\'))?),
        (b"true" | b"false", _) => Token::Bool(json == "true"),
        (_, None) => Token::Integer(digits(json)?),
        (_, Some((whole, fraction))) if json.len() < 20 => {
            Token::Decimal { digits: digits(&[whole, fraction].concat())?, scale: fraction.len() as u8 }
        }
        _ => return None,
    })
}
