//! A `numeric` of any scale, as bytes that sort as the numbers do.
//!
//! A sign comes first, then the exponent, the significant digits and an end mark, all inverted if the number is negative.
//! The scale comes last, so equal numbers differ only in those two bytes.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, LargeBinaryBuilder};
use datafusion::arrow::datatypes::{DataType, Decimal128Type};
use num_bigint::BigInt;

use super::value::{MAX_DIGITS, Numeric, power_of_ten, too_long};
use crate::error::Result;
use crate::kernel::{Argument, Output, read_primitive};
use crate::types::Type;

const NEGATIVE: u8 = 0;
const ZERO: u8 = 1;
const POSITIVE: u8 = 2;
const EXPONENT_BIAS: i32 = 0x8000;

impl Numeric {
    fn encode(&self, bytes: &mut Vec<u8>) -> Result<()> {
        let digits = self.digits();
        let exponent = digits.len() as i32 - self.scale as i32;
        if exponent > MAX_DIGITS as i32 || self.scale > MAX_DIGITS {
            return Err(too_long());
        }
        bytes.clear();
        if self.is_zero() {
            bytes.push(ZERO);
        } else {
            let (sign, mask) = if self.is_negative() { (NEGATIVE, 0xff) } else { (POSITIVE, 0) };
            let exponent = ((exponent + EXPONENT_BIAS) as u16).to_be_bytes();
            let magnitude = exponent.into_iter().chain(digits.trim_end_matches('0').bytes()).chain([0]);
            bytes.push(sign);
            bytes.extend(magnitude.map(|byte| byte ^ mask));
        }
        bytes.extend((self.scale as u16).to_be_bytes());
        Ok(())
    }

    fn decode(bytes: &[u8]) -> Self {
        let (value, scale) = bytes.split_last_chunk().expect("a numeric ends with its scale");
        let scale = u32::from(u16::from_be_bytes(*scale));
        let [sign, high, low, digits @ .., _] = value else { return Self::new(0, scale) };
        let mask = if *sign == NEGATIVE { 0xff } else { 0 };
        let exponent = i32::from(u16::from_be_bytes([high ^ mask, low ^ mask])) - EXPONENT_BIAS;
        let units = digits.chunks(19).fold(BigInt::ZERO, |units, chunk| {
            let part = chunk.iter().fold(0u64, |part, digit| part * 10 + u64::from((digit ^ mask) - b'0'));
            units * 10u64.pow(chunk.len() as u32) + part
        });
        let units = units * power_of_ten((exponent + scale as i32 - digits.len() as i32) as u32);
        Self::new(if *sign == NEGATIVE { -units } else { units }, scale)
    }
}

impl Argument for Numeric {
    const TYPE: Type = Type::Numeric;
    type Value<'a> = Self;

    fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
        move |row| match *array.data_type() {
            DataType::Decimal128(_, scale) => {
                read_primitive::<Decimal128Type>(array)(row).map(|units| Self::new(units, scale as u32))
            }
            _ => array.is_valid(row).then(|| Self::decode(array.as_binary::<i64>().value(row))),
        }
    }
}

impl Output for Numeric {
    const TYPE: Type = Type::Numeric;

    fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
        let (mut builder, mut bytes) = (LargeBinaryBuilder::with_capacity(rows.len(), 0), Vec::new());
        for row in rows {
            let encoded = row?.map(|number| number.encode(&mut bytes)).transpose()?;
            builder.append_option(encoded.map(|()| &bytes));
        }
        Ok(Arc::new(builder.finish()))
    }
}

impl serde::Serialize for Numeric {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.units.to_signed_bytes_le(), self.scale).serialize(serializer)
    }
}

impl<'de> serde::Deserialize<'de> for Numeric {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (units, scale) = <(Vec<u8>, u32)>::deserialize(deserializer)?;
        Ok(Self::new(BigInt::from_signed_bytes_le(&units), scale))
    }
}

/// The numbers without their scales, so that equal numbers have equal bytes.
pub(crate) fn keys(array: &ArrayRef) -> Result<ArrayRef> {
    let general = match array.data_type() {
        DataType::LargeBinary => array.clone(),
        _ => Numeric::collect((0..array.len()).map(Numeric::reader(array)).map(Ok), &DataType::LargeBinary)?,
    };
    let keys = general.as_binary::<i64>().iter().map(|bytes| bytes.map(|bytes| &bytes[..bytes.len() - 2]));
    Ok(Arc::new(keys.collect::<BinaryArray>()))
}

/// The number whose key is written as `text`, if that is a number's key.
pub(crate) fn describe_key(text: &str) -> Option<String> {
    let key = crate::plain::parse_bytes(text).ok()?;
    let is_number = match &key[..] {
        [POSITIVE, 0x7f..=0x80, _, digits @ .., 0] => digits.iter().all(u8::is_ascii_digit),
        [NEGATIVE, 0x7f..=0x80, _, digits @ .., 0xff] => digits.iter().all(|digit| (!digit).is_ascii_digit()),
        other => other == [ZERO],
    };
    let scale = u16::try_from(key.len() + 256).ok().filter(|_| is_number)?;
    Some(super::trim_scale(Numeric::decode(&[&key[..], &scale.to_be_bytes()].concat())).to_string())
}
