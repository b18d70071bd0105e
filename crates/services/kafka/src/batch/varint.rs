//! The zigzag variable-length integers inside records.

/// Reads a field. Sets `is_odd` if it is padded or has over 64 bits, which stops some clients' consumers for good.
#[inline(always)]
pub(super) fn read(input: &mut &[u8], is_odd: &mut bool) -> Option<i64> {
    read_usual(input).map(i64::from).or_else(|| read_rest(input, is_odd))
}

/// Reads a 32-bit field. Java's reader gives up after five bytes, so this one must too.
#[inline(always)]
pub(super) fn read_short(input: &mut &[u8], is_odd: &mut bool) -> Option<i32> {
    if let Some(value) = read_usual(input) {
        return Some(value);
    }
    let before = input.len();
    let value = read_rest(input, is_odd)?;
    if before.wrapping_sub(input.len()) > 5 { None } else { i32::try_from(value).ok() }
}

/// Nearly all lengths and deltas take one byte or two.
#[inline(always)]
fn read_usual(input: &mut &[u8]) -> Option<i32> {
    let (raw, rest) = match **input {
        [low, ref rest @ ..] if low < 0x80 => (i32::from(low), rest),
        [low, high, ref rest @ ..] if (1..0x80).contains(&high) => (i32::from(low & 0x7f) | i32::from(high) << 7, rest),
        _ => return None,
    };
    *input = rest;
    Some(raw >> 1 ^ -(raw & 1))
}

#[inline(always)]
fn read_rest(input: &mut &[u8], is_odd: &mut bool) -> Option<i64> {
    let (raw, rest) = read_long(input, is_odd)?;
    *input = rest;
    Some((raw >> 1) as i64 ^ -((raw & 1) as i64))
}

#[cold]
fn read_long<'a>(input: &'a [u8], is_odd: &mut bool) -> Option<(u64, &'a [u8])> {
    let mut raw = 0;
    for (index, &byte) in input.iter().take(10).enumerate() {
        raw |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *is_odd |= byte == 0 || index == 9 && byte > 1;
            return Some((raw, &input[index + 1..]));
        }
    }
    None
}

/// Writes a field at `at`, and gives its end. It may overwrite the byte after that.
#[inline(always)]
pub(super) fn put(room: &mut [u8], mut at: usize, value: i64) -> usize {
    let mut raw = zigzag(value);
    while raw >= 1 << 14 {
        room[at] = raw as u8 | 0x80;
        (raw, at) = (raw >> 7, at + 1);
    }
    // With no branch, since lengths often lie around 64, where the second byte begins.
    let is_long = raw >= 0x80;
    room[at..][..2].copy_from_slice(&[raw as u8 | u8::from(is_long) << 7, (raw >> 7) as u8]);
    at.wrapping_add(1 + usize::from(is_long))
}

#[cfg(test)]
pub(super) fn write(output: &mut Vec<u8>, value: i64) {
    let mut room = [0; 11];
    let size = put(&mut room, 0, value);
    output.extend(&room[..size]);
}

#[inline]
pub(super) fn size(value: i64) -> usize {
    (zigzag(value) | 1).ilog2() as usize / 7 + 1
}

#[inline(always)]
fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}
