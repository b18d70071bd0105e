//! Any texts: what all begin and end with, their lengths, and the rest of their bytes, with zstd if that pays.
//!
//! ```text
//! size | prefix | size | suffix | lengths between those: integers | size | bytes, compressed if fewer than the lengths say
//! ```

use std::cell::RefCell;

use weir_packed::pack;
use zstd::zstd_safe::{self, CCtx, DCtx};

use super::Budget;
use crate::cell::{Span, span};
use crate::wire::{put_sized, take_indexes, take_sized};
use crate::{LARGEST_RECORD, Malformed, SLACK, require};

const ZSTD_LEVEL: i32 = 1;
/// Fewer bytes are not compressed. So many show whether the rest is noise.
const SAMPLE_BYTES: usize = 256;
/// A random sample has about 162 distinct bytes, and one of text under 70.
const DISTINCT_IN_NOISE: usize = 140;
/// The prefix and the suffix are not compressed, so they are no longer than this.
const LONGEST_END: usize = 64;

thread_local! {
    // Making one asks the processor for its features, which takes a virtual machine tens of microseconds.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Default)]
pub(super) struct Writer {
    middles: Vec<u8>,
    compressed: Vec<u8>,
}

impl Writer {
    pub fn write(&mut self, texts: &[&[u8]], output: &mut Vec<u8>) {
        let (prefix, suffix) = common_ends(texts);
        put_sized(prefix, output);
        put_sized(suffix, output);
        let middles = texts.iter().map(|text| &text[prefix.len()..text.len() - suffix.len()]);
        pack(&Vec::from_iter(middles.clone().map(|middle| middle.len() as i64)), output);
        self.middles.clear();
        middles.for_each(|middle| self.middles.extend_from_slice(middle));
        put_sized(self.smallest(), output);
    }

    fn smallest(&mut self) -> &[u8] {
        if self.middles.first_chunk().is_none_or(is_noise) {
            return &self.middles;
        }
        compress(&self.middles, &mut self.compressed)
    }

    pub fn memory_bytes(&self) -> usize {
        self.middles.capacity() + self.compressed.capacity()
    }
}

/// What zstd makes of `bytes` in `spare`, or else `bytes` themselves if that is no smaller.
pub(crate) fn compress<'a>(bytes: &'a [u8], spare: &'a mut Vec<u8>) -> &'a [u8] {
    spare.clear();
    spare.reserve(zstd_safe::compress_bound(bytes.len()));
    COMPRESSOR.with_borrow_mut(|it| it.compress(spare, bytes, ZSTD_LEVEL)).expect("there is room for any outcome");
    if spare.len() < bytes.len() { spare } else { bytes }
}

/// The `size` bytes of which [`compress`] made `stored`.
pub(crate) fn decompress(stored: &[u8], size: usize) -> Result<Vec<u8>, Malformed> {
    let mut bytes = Vec::with_capacity(size + SLACK);
    if stored.len() < size {
        DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&mut bytes, stored)).map_err(|_| Malformed)?;
    } else {
        bytes.extend_from_slice(stored);
    }
    require(bytes.len() == size).map(|()| bytes)
}

/// The two overlap in no text.
fn common_ends<'a>(texts: &[&'a [u8]]) -> (&'a [u8], &'a [u8]) {
    let mut prefix = &texts[0][..texts[0].len().min(LONGEST_END)];
    for text in texts {
        if !prefix.is_empty() && !text.starts_with(prefix) {
            prefix = &prefix[..prefix.iter().zip(*text).take_while(|(one, other)| one == other).count()];
        }
    }
    let mut suffix = &texts[0][prefix.len().max(texts[0].len().saturating_sub(LONGEST_END))..];
    for text in texts.iter().map(|text| &text[prefix.len()..]) {
        if !suffix.is_empty() && !text.ends_with(suffix) {
            let common = suffix.iter().rev().zip(text.iter().rev()).take_while(|(one, other)| one == other).count();
            suffix = &suffix[suffix.len() - common..];
        }
    }
    (prefix, suffix)
}

fn is_noise(sample: &[u8; SAMPLE_BYTES]) -> bool {
    let mut is_seen = [false; 256];
    sample.iter().for_each(|&byte| is_seen[usize::from(byte)] = true);
    is_seen.iter().filter(|&&it| it).count() >= DISTINCT_IN_NOISE
}

pub(super) fn read(
    input: &mut &[u8],
    count: usize,
    buffer: &mut Vec<u8>,
    budget: &Budget,
) -> Result<Vec<Span>, Malformed> {
    let (prefix, suffix) = (take_sized(input)?, take_sized(input)?);
    let lengths = take_indexes(input, count, LARGEST_RECORD + 1)?;
    let middle_bytes = lengths.iter().sum::<i64>() as usize;
    let bytes = middle_bytes + count * (prefix.len() + suffix.len());
    budget.spend(bytes)?;
    let middles = decompress(take_sized(input)?, middle_bytes)?;
    *buffer = if bytes == middle_bytes { middles } else { join(prefix, &middles, suffix, &lengths, bytes) };
    let mut end = 0;
    let place = |length: i64| {
        let start = end;
        end += prefix.len() + length as usize + suffix.len();
        span(start..end)
    };
    Ok(lengths.into_iter().map(place).collect())
}

/// Puts the two ends around each of `middles`.
fn join(prefix: &[u8], mut middles: &[u8], suffix: &[u8], lengths: &[i64], bytes: usize) -> Vec<u8> {
    let (mut texts, between) = (Vec::with_capacity(bytes + prefix.len() + SLACK), [suffix, prefix].concat());
    texts.extend_from_slice(prefix);
    for &length in lengths {
        texts.extend_from_slice(middles.split_off(..length as usize).expect("the lengths were added up"));
        texts.extend_from_slice(&between);
    }
    texts
}
