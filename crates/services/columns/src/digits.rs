//! Decimal digits, eight at a time.

use std::ops::Range;

/// A one in each byte of a word.
const EACH: u64 = 0x0101_0101_0101_0101;
const ZEROS: u64 = EACH * b'0' as u64;
const EIGHT_DIGITS: u64 = 100_000_000;

/// The number with which a text starts, and how many digits it has. `word` gives the eight bytes after so many.
///
/// The number is right only if there are at most 19. How many digits a field has varies from record to record, so there
/// is a branch only for every eight.
#[inline(always)]
pub(crate) fn leading(word: impl Fn(usize) -> u64) -> (u64, usize) {
    const POWERS: [u64; 8] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000];
    let mut value = 0u64;
    for skipped in [0, 8, 16] {
        let digits = word(skipped) ^ ZEROS;
        let others = (digits | digits.wrapping_add(EACH * 6)) & (EACH * 0xf0);
        if others != 0 {
            let count = others.trailing_zeros() as usize / 8;
            let last = join(digits << 8 << (56 - 8 * count));
            return (value.wrapping_mul(POWERS[count]).wrapping_add(last), skipped + count);
        }
        value = value.wrapping_mul(EIGHT_DIGITS).wrapping_add(join(digits));
    }
    (value, 24)
}

/// Where the digits of a number lie in a short text: up to eight at first, and then eight at a time.
pub(crate) struct Places {
    /// The word from here, shifted and masked like this, ends with the first digits.
    word: u8,
    shift: u8,
    mask: u64,
    rest: Range<u8>,
}

impl Places {
    /// For 1 to 19 `digits`, in a text of 8 to 255 bytes.
    pub fn new(digits: Range<usize>, text_bytes: usize) -> Places {
        let (count, word) = ((digits.len() - 1) % 8 + 1, digits.start.min(text_bytes - 8));
        let rest = digits.start + count;
        let (shift, mask) = (8 * (word + 8 - rest), (EACH * 0xf) << (64 - 8 * count));
        Places { word: word as u8, shift: shift as u8, mask, rest: rest as u8..digits.end as u8 }
    }

    /// The number, if `text` is known to have digits there.
    #[inline(always)]
    pub fn read(&self, text: &[u8]) -> Option<u64> {
        let word = |at: u8| Some(u64::from_le_bytes(text.get(at.into()..usize::from(at) + 8)?.try_into().ok()?));
        let (mut value, mut at) = (join(word(self.word)?.wrapping_shl(self.shift.into()) & self.mask), self.rest.start);
        while at < self.rest.end {
            value = value.wrapping_mul(EIGHT_DIGITS).wrapping_add(join(word(at)? ^ ZEROS));
            at = at.wrapping_add(8);
        }
        Some(value)
    }
}

/// Digits are joined into pairs, the pairs into fours, and those into one.
#[inline(always)]
fn join(digits: u64) -> u64 {
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// Undoes [`join`]. Doing that by multiplications takes twice as long, since each waits for the last.
#[inline(always)]
fn part(number: u64) -> u64 {
    static FOURS: [u32; 10_000] = {
        let (mut table, mut four) = ([0; 10_000], 0);
        while four < 10_000 {
            table[four as usize] = (four / 1000) | (four / 100 % 10) << 8 | (four / 10 % 10) << 16 | (four % 10) << 24;
            four += 1;
        }
        table
    };
    let [high, low] = [number as u32 / 10_000, number as u32 % 10_000];
    u64::from(FOURS[high as usize]) | u64::from(FOURS[low as usize]) << 32
}

/// Enough for [`write_number`].
pub(crate) const ROOM: usize = 48;

/// The text of a number that has `scale` of its `digits` after the point.
#[inline(always)]
pub(crate) fn write_number(digits: i64, scale: u8, room: &mut [u8; ROOM]) -> &[u8] {
    let (sign, magnitude) = (usize::from(digits < 0), digits.unsigned_abs());
    let one = if scale == 0 { 1 } else { 10u64.pow(scale.into()) };
    room[0] = b'-';
    let mut end = sign
        + write(if scale == 0 { magnitude } else { magnitude / one }, room[sign..].first_chunk_mut().expect("it fits"));
    if scale > 0 {
        // A one keeps the fraction's leading zeros, and then makes way for the point.
        let point = end;
        end += write(one + magnitude % one, room[point..].first_chunk_mut().expect("it fits"));
        room[point] = b'.';
    }
    &room[..end]
}

/// Writes `number` at the start of `room`, and gives its length. The bytes after it may be overwritten.
#[inline(always)]
fn write(number: u64, room: &mut [u8; 24]) -> usize {
    let (upper, low) = (number / EIGHT_DIGITS, number % EIGHT_DIGITS);
    if upper == 0 {
        return write_first(low, room);
    }
    let length = if upper < EIGHT_DIGITS {
        write_first(upper, room)
    } else {
        write_eight(upper % EIGHT_DIGITS, write_first(upper / EIGHT_DIGITS, room), room)
    };
    write_eight(low, length, room)
}

#[inline(always)]
fn write_first(number: u64, room: &mut [u8; 24]) -> usize {
    let digits = part(number);
    let zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
    room[..8].copy_from_slice(&((digits | ZEROS) >> (8 * zeros)).to_le_bytes());
    8 - zeros
}

#[inline(always)]
fn write_eight(number: u64, at: usize, room: &mut [u8; 24]) -> usize {
    room[at..at + 8].copy_from_slice(&(part(number) | ZEROS).to_le_bytes());
    at + 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_of_four_digits_is_written_and_read_in_every_place() {
        let groups = (0..10_000u64).flat_map(|group| (0..16).map(move |place| group * 10u64.pow(place)));
        for number in groups.flat_map(|number| [number, number.saturating_sub(1)]) {
            let mut room = [0; 24];
            let length = write(number, &mut room);
            assert_eq!(&room[..length], number.to_string().as_bytes());
            room[length] = b',';
            assert_eq!(leading(|at| u64::from_le_bytes(*room[at..].first_chunk().unwrap())), (number, length));
        }
    }
}
