//! Single integers, as LEB128: seven bits in each byte, lowest first.

use crate::Error;

/// Appends `value` in 1 to 10 bytes.
#[inline]
pub fn put_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Takes what [`put_varint`] wrote from the front of `bytes`.
#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Result<u64, Error> {
    let mut value = 0;
    for place in 0..10 {
        let byte = *bytes.split_off_first().ok_or(Error::Truncated)?;
        value |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return if place == 9 && byte > 1 { Err(Error::Invalid) } else { Ok(value) };
        }
    }
    Err(Error::Invalid)
}

/// Like [`put_varint`], and short for small negative values too.
#[inline]
pub fn put_signed(value: i64, out: &mut Vec<u8>) {
    put_varint((value << 1 ^ value >> 63) as u64, out);
}

/// Takes what [`put_signed`] wrote from the front of `bytes`.
#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Result<i64, Error> {
    take_varint(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ ((zigzag & 1) as i64).wrapping_neg())
}
