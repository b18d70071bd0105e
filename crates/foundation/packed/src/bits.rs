//! Integers of one width, side by side, lowest bit first.
//!
//! Eight of them fill whole bytes. Each width has its own loop over such groups, in which all shifts are constants.

/// One of these, at any bit of a byte, is read with a single load.
pub(crate) const MOST_WIDTH: u32 = 56;

pub(crate) type Group = [i64; 8];

macro_rules! for_each_width {
    ($function:ident) => {
        for_each_width!($function: 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
            33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56)
    };
    ($function:ident: $($width:literal)*) => {
        [$($function::<$width>),*]
    };
}

type Put = fn(&[Group], &mut Vec<u8>);
type Get = fn(&[u8], &mut [Group]);

static PUT: [Put; MOST_WIDTH as usize] = for_each_width!(put_groups);
static GET: [Get; MOST_WIDTH as usize] = for_each_width!(get_groups);

pub(crate) fn bytes_for(count: usize, width: u32) -> usize {
    (count * width as usize).div_ceil(8)
}

/// Appends the lowest `width` bits of each of `codes`.
pub(crate) fn put(codes: &[i64], width: u32, out: &mut Vec<u8>) {
    let Some(put) = width.checked_sub(1).map(|index| PUT[index as usize]) else { return };
    let (end, (groups, rest)) = (out.len() + bytes_for(codes.len(), width), codes.as_chunks());
    put(groups, out);
    if !rest.is_empty() {
        put(&[std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0))], out);
        out.truncate(end);
    }
}

/// Fills `codes`, which are zero, from just the `bytes` that [`put`] made of so many.
pub(crate) fn get(bytes: &[u8], width: u32, codes: &mut [i64]) {
    let Some(get) = width.checked_sub(1).map(|index| GET[index as usize]) else { return };
    // A load may reach 8 bytes past its group, so the last groups are read from a copy that has room for that.
    let direct = (bytes.len().saturating_sub(8) / width as usize).min(codes.len() / 8);
    let (first, last) = codes.split_at_mut(8 * direct);
    get(bytes, first.as_chunks_mut().0);
    let (rest, mut padded, mut groups) = (&bytes[direct * width as usize..], [0; 128], [[0; 8]; 9]);
    padded[..rest.len()].copy_from_slice(rest);
    get(&padded, &mut groups[..last.len().div_ceil(8)]);
    last.copy_from_slice(&groups.as_flattened()[..last.len()]);
}

fn put_groups<const WIDTH: usize>(groups: &[Group], out: &mut Vec<u8>) {
    let (start, whole_words) = (out.len(), WIDTH.next_multiple_of(8));
    out.resize(start + groups.len() * WIDTH + 8, 0);
    let mut rest = &mut out[start..];
    for group in groups {
        let mut words = [0u64; 8];
        for (index, &code) in group.iter().enumerate() {
            let (code, word, shift) = (code as u64 & ((1 << WIDTH) - 1), index * WIDTH / 64, index * WIDTH % 64);
            words[word] |= code << shift;
            if shift + WIDTH > 64 {
                words[word + 1] = code >> (64 - shift);
            }
        }
        for (bytes, word) in rest[..whole_words].as_chunks_mut().0.iter_mut().zip(&words) {
            *bytes = word.to_le_bytes();
        }
        rest = &mut rest[WIDTH..];
    }
    out.truncate(start + groups.len() * WIDTH);
}

fn get_groups<const WIDTH: usize>(mut bytes: &[u8], groups: &mut [Group]) {
    for group in groups {
        let window = &bytes[..WIDTH + 8];
        for (index, code) in group.iter_mut().enumerate() {
            let word = window[index * WIDTH / 8..].first_chunk().expect("the window has 8 bytes to spare");
            *code = (u64::from_le_bytes(*word) >> (index * WIDTH % 8) & ((1 << WIDTH) - 1)) as i64;
        }
        bytes = &bytes[WIDTH..];
    }
}
