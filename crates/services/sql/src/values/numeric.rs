//! `NUMERIC` on the wire. Its binary form is a header, and then digits in base 10,000, aligned on the decimal point.

use bytes::{Buf, BufMut};

const NEGATIVE: u16 = 0x4000;

/// Writes `digits` × 10^-`scale` as text. `digits` is an integer in decimal, perhaps with a minus sign.
pub(super) fn put_text(output: &mut Vec<u8>, digits: &str, scale: i8) {
    let (sign, digits) = digits.as_bytes().split_at(usize::from(digits.starts_with('-')));
    output.put_slice(sign);
    let places = usize::from(scale.unsigned_abs());
    if scale <= 0 {
        output.put_slice(digits);
        return output.put_bytes(b'0', if digits == b"0" { 0 } else { places });
    }
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(places));
    output.put_slice(if whole.is_empty() { b"0" } else { whole });
    output.put_u8(b'.');
    output.put_bytes(b'0', places - fraction.len());
    output.put_slice(fraction);
}

/// Writes in binary the number whose text is `text`.
pub(super) fn put_binary(output: &mut Vec<u8>, text: &str) {
    let (sign, digits) = text.split_at(usize::from(text.starts_with('-')));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let value = |digits: &[u8]| digits.iter().fold(0u16, |group, digit| group * 10 + u16::from(digit - b'0'));
    let before = whole.as_bytes().rchunks(4).rev().map(value);
    let after = fraction.as_bytes().chunks(4).map(|digits| value(digits) * 10u16.pow(4 - digits.len() as u32));
    let groups: Vec<u16> = before.chain(after).collect();
    let end = groups.iter().rposition(|group| *group != 0).map_or(0, |last| last + 1);
    let start = groups.iter().position(|group| *group != 0).unwrap_or(0);
    output.put_u16((end - start) as u16);
    output.put_i16(if end == 0 { 0 } else { whole.len().div_ceil(4) as i16 - 1 - start as i16 });
    output.put_u16(if sign.is_empty() { 0 } else { NEGATIVE });
    output.put_u16(fraction.len() as u16);
    groups[start..end].iter().for_each(|group| output.put_u16(*group));
}

/// The text of a number in binary form, unless it is malformed, not finite, or far longer than any column.
pub(super) fn binary_to_text(mut bytes: &[u8]) -> Option<String> {
    let count = bytes.try_get_u16().ok()?;
    let weight = i32::from(bytes.try_get_i16().ok()?);
    let sign = bytes.try_get_u16().ok()?;
    let scale = i32::from(bytes.try_get_u16().ok()?);
    let groups: Vec<u16> = (0..count).map(|_| bytes.try_get_u16().ok()).collect::<Option<_>>()?;
    if !matches!(sign, 0 | NEGATIVE) || weight > 100 || scale > 400 || groups.iter().any(|group| *group > 9999) {
        return None;
    }
    let digit = |power: i32| {
        let group = usize::try_from(weight - power.div_euclid(4)).ok().and_then(|index| groups.get(index));
        char::from(b'0' + (group.unwrap_or(&0) / 10u16.pow(power.rem_euclid(4) as u32) % 10) as u8)
    };
    let mut text = String::from(if sign == NEGATIVE { "-" } else { "" });
    text.extend((1..weight * 4 + 4).rev().map(digit).skip_while(|digit| *digit == '0'));
    text.push(digit(0));
    text.extend((scale > 0).then_some('.'));
    text.extend((-scale..0).rev().map(digit));
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_keep_every_digit() {
        let cases = [
            ("0", 0, "0"),
            ("0", 12, "0.000000000000"),
            ("-1", 12, "-0.000000000001"),
            ("10000", 0, "10000"),
            ("123450", 1, "12345.0"),
            ("12", -3, "12000"),
            ("-99999999999999999999999999999999999999", 12, "-99999999999999999999999999.999999999999"),
        ];
        for (digits, scale, expected) in cases {
            let (mut text, mut binary) = (Vec::new(), Vec::new());
            put_text(&mut text, digits, scale);
            put_binary(&mut binary, expected);
            assert_eq!(text, expected.as_bytes());
            assert_eq!(binary_to_text(&binary).as_deref(), Some(expected));
        }
    }
}
