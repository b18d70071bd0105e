//! A column of integers, in blocks of 512. A block is:
//!
//! | | |
//! | --- | --- |
//! | 1 byte | the width in bits, and two flags. Or [`UNCODED`], and then only 8 bytes for each value |
//! | varints | the base, and the factor if its flag is set |
//! | bits | a code for each value: see [`Plan`] |
//! | varints | for each *exception*, a value that its code does not give: how far it is from the last, and what to add to it |
//! | 0 | the end |
//!
//! All arithmetic wraps, so any plan codes any values exactly.

use std::ops::Range;

use crate::bits::{self, MOST_WIDTH};
use crate::plan::{Plan, Planner};
use crate::{Error, narrow, put_signed, put_varint, take_signed, take_varint, vectorized};

const BLOCK: usize = 512;

const WIDTH: u8 = 0x3f;
const HAS_DIFFERENCES: u8 = 0x40;
const HAS_FACTOR: u8 = 0x80;
const UNCODED: u8 = WIDTH;
/// No block begins with these. In a batch, they begin a column of [`Multiples`](crate::Multiples) or of a
/// [`Dictionary`](crate::Dictionary)'s keys.
pub(crate) const MULTIPLES: u8 = UNCODED - 1;
pub(crate) const KNOWN_KEYS: u8 = UNCODED - 2;

/// Appends `values` to `out`, without their count. That takes at most 8 bytes for each, and one more for each 512.
pub fn pack(values: &[i64], out: &mut Vec<u8>) {
    pack_with(&mut Planner::default(), values, out);
}

/// Like [`pack`], for values that are likely to be like those that `planner` has last seen.
pub(crate) fn pack_with(planner: &mut Planner, values: &[i64], out: &mut Vec<u8>) {
    vectorized!(put_blocks(planner, values, out));
}

#[inline(always)]
fn put_blocks(planner: &mut Planner, values: &[i64], out: &mut Vec<u8>) {
    let mut previous = 0;
    for block in values.chunks(BLOCK) {
        let start = out.len();
        if is_constant(block) {
            out.push(0);
            put_signed(block[0], out);
            out.push(0);
        } else if let Some((plan, most_bytes)) = planner.reuse(block.len()) {
            put_block(plan, block, previous, out);
            if out.len() - start > most_bytes {
                out.truncate(start);
            }
        }
        if out.len() == start
            && let Some(plan) = Plan::choose(block, previous)
        {
            put_block(plan, block, previous, out);
            planner.note(plan, block.len(), out.len() - start);
        }
        if !(1..=size_of_val(block)).contains(&(out.len() - start)) {
            out.truncate(start);
            out.push(UNCODED);
            out.extend(block.iter().flat_map(|value| value.to_le_bytes()));
        }
        previous = block[block.len() - 1];
    }
}

/// Takes `count` values from the front of `bytes`, and appends them to `out`. They must be all that one call packed.
pub fn unpack(bytes: &mut &[u8], count: usize, out: &mut Vec<i64>) -> Result<(), Error> {
    if count.div_ceil(BLOCK) > bytes.len() / 3 {
        return Err(Error::Truncated);
    }
    let (start, mut previous) = (out.len(), 0);
    out.resize(start + count, 0);
    let outcome = out[start..].chunks_mut(BLOCK).try_for_each(|block| {
        vectorized!(take_block(bytes, previous, block))?;
        previous = block[block.len() - 1];
        Ok(())
    });
    outcome.inspect_err(|_| out.truncate(start))
}

/// Like [`unpack`], but appends only the values at `wanted`, which lies within `count`.
/// It passes over most blocks that have none of them.
pub fn unpack_part(bytes: &mut &[u8], count: usize, wanted: Range<usize>, out: &mut Vec<i64>) -> Result<(), Error> {
    let (first, end) = (wanted.start - wanted.start % BLOCK, wanted.end.next_multiple_of(BLOCK).min(count));
    // A block of differences needs the one before it.
    let (mut from, mut rest) = (0, *bytes);
    for start in (0..=first).step_by(BLOCK) {
        if start == end || rest.first().is_some_and(|header| header & HAS_DIFFERENCES == 0) {
            (from, *bytes) = (start, rest);
        }
        if start < first {
            skip_block(&mut rest, BLOCK)?;
        }
    }
    let length = out.len();
    unpack(bytes, end - from, out)?;
    out.drain(length..length + wanted.start - from);
    out.truncate(length + wanted.len());
    (end..count).step_by(BLOCK).try_for_each(|start| skip_block(bytes, BLOCK.min(count - start)))
}

/// About half of all columns are: a month, a flag, the top of a 128-bit sum.
#[inline(always)]
fn is_constant(values: &[i64]) -> bool {
    values.chunks(32).all(|some| some.iter().fold(0, |all, value| all | (value ^ values[0])) == 0)
}

#[inline(always)]
fn put_block(plan: Plan, values: &[i64], previous: i64, out: &mut Vec<u8>) {
    // Clearing room for a whole block would be much of the work for a short one.
    let codes: &mut [i64] = if values.len() <= 64 { &mut [0; 64] } else { &mut [0; BLOCK] };
    let codes = &mut codes[..values.len()];
    let Plan { has_differences, base, factor, width } = plan;
    out.push(width as u8 | if has_differences { HAS_DIFFERENCES } else { 0 } | if factor > 1 { HAS_FACTOR } else { 0 });
    put_signed(base, out);
    if has_differences {
        codes[0] = values[0].wrapping_sub(previous).wrapping_sub(base);
        for ((code, value), before) in codes[1..].iter_mut().zip(&values[1..]).zip(values) {
            *code = value.wrapping_sub(*before).wrapping_sub(base);
        }
    } else {
        codes.iter_mut().zip(values).for_each(|(code, value)| *code = value.wrapping_sub(base));
    }
    let twos = factor.trailing_zeros();
    if factor > 1 {
        put_varint(factor, out);
        // This divides a multiple of the factor, and makes anything else too wide for a code. It can be undone.
        let inverse = inverse_of_odd(factor >> twos);
        codes.iter_mut().for_each(|code| *code = code.wrapping_mul(inverse as i64).rotate_right(twos));
    }
    bits::put(codes, width, out);

    let (mask, mut after_last) = ((1 << width) - 1, 0);
    for (group, first) in codes.chunks(64).zip((0..).step_by(64)) {
        if group.iter().fold(0, |all, code| all | code) & !mask == 0 {
            continue;
        }
        let mut flags = 0;
        for (index, &code) in group.iter().enumerate() {
            flags |= u64::from(code as u64 > mask as u64).wrapping_shl(index as u32);
        }
        while flags != 0 {
            let index = flags.trailing_zeros() as usize;
            let wanted = group[index].rotate_left(twos).wrapping_mul((factor >> twos) as i64);
            let given = (group[index] & mask).wrapping_mul(factor as i64);
            put_varint((first + index + 1 - after_last) as u64, out);
            put_signed(wanted.wrapping_sub(given) >> exception_shift(plan), out);
            (flags, after_last) = (flags & (flags - 1), first + index + 1);
        }
    }
    out.push(0);
}

/// Takes a block as far as its exceptions. Gives its plan, unless it is uncoded, and its codes.
#[inline]
fn take_codes<'a>(bytes: &mut &'a [u8], count: usize) -> Result<(Option<Plan>, &'a [u8]), Error> {
    let plan = match *bytes.split_off_first().ok_or(Error::Truncated)? {
        UNCODED => None,
        header => Some(Plan {
            has_differences: header & HAS_DIFFERENCES != 0,
            width: Some(u32::from(header & WIDTH)).filter(|&width| width <= MOST_WIDTH).ok_or(Error::Invalid)?,
            base: take_signed(bytes)?,
            factor: if header & HAS_FACTOR != 0 { take_varint(bytes)? } else { 1 },
        }),
    };
    let length = bits::bytes_for(count, plan.map_or(i64::BITS, |plan| plan.width));
    Ok((plan, bytes.split_off(..length).ok_or(Error::Truncated)?))
}

fn skip_block(bytes: &mut &[u8], count: usize) -> Result<(), Error> {
    let is_coded = take_codes(bytes, count)?.0.is_some();
    while is_coded && take_varint(bytes)? != 0 {
        take_varint(bytes)?;
    }
    Ok(())
}

/// Fills `values`, which are zero.
#[inline(always)]
fn take_block(bytes: &mut &[u8], mut previous: i64, values: &mut [i64]) -> Result<(), Error> {
    let (plan, codes) = take_codes(bytes, values.len())?;
    let Some(plan) = plan else {
        values.iter_mut().zip(codes.as_chunks().0).for_each(|(value, word)| *value = i64::from_le_bytes(*word));
        return Ok(());
    };
    bits::get(codes, plan.width, values);
    if plan.factor != 1 {
        values.iter_mut().for_each(|value| *value = value.wrapping_mul(plan.factor as i64));
    }
    let mut rest = &mut *values;
    while let distance @ 1.. = narrow(take_varint(bytes)?)? {
        let value = &mut rest.split_off_mut(..distance).ok_or(Error::Invalid)?[distance - 1];
        *value = value.wrapping_add(take_signed(bytes)? << exception_shift(plan));
    }
    if plan.has_differences {
        for value in values {
            previous = previous.wrapping_add(value.wrapping_add(plan.base));
            *value = previous;
        }
    } else if plan.base != 0 {
        values.iter_mut().for_each(|value| *value = value.wrapping_add(plan.base));
    }
    Ok(())
}

/// Without a factor, an exception's code gives its lowest bits.
fn exception_shift(plan: Plan) -> u32 {
    if plan.factor == 1 { plan.width } else { 0 }
}

/// What gives 1 when it is multiplied by `odd`, modulo 2^64. Each step of Newton's method doubles the right bits, from 3.
fn inverse_of_odd(odd: u64) -> u64 {
    (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse))))
}
