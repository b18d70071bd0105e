//! Decompresses an lz4 block, and notes how it ends. Libraries do not say that, and finding out afterwards is a second walk.

pub(super) const SHORTEST_MATCH: usize = 4;
/// A block ends with at least this many literals, unless it has no match.
const LAST_LITERALS: usize = 5;
/// No match begins nearer than this to the end of the consumer's buffer.
const MATCH_MARGIN: usize = 12;
/// Runs of up to so many bytes are copied at this size, so the room for a block's content must have so many to spare.
pub(super) const SLACK: usize = 32;

/// What decompressing a block has shown.
pub(super) struct Ending {
    pub content_bytes: usize,
    /// The length of the last match, or 0.
    matched: usize,
    literals: usize,
    last_token: u8,
}

impl Ending {
    /// Whether the block is safe for a consumer that has `buffer_bytes` for it. Java's, Go's and librdkafka's need this.
    pub fn is_proper(&self, buffer_bytes: usize) -> bool {
        let Ending { content_bytes, matched, literals, last_token } = *self;
        let has_margin = literals >= LAST_LITERALS && content_bytes + MATCH_MARGIN <= buffer_bytes + matched + literals;
        last_token & 0xf == 0 && if matched == 0 { literals > 0 } else { has_margin }
    }
}

/// Fails if `block` is malformed, or its content does not leave [`SLACK`] in `room`.
pub(super) fn decompress(mut block: &[u8], room: &mut [u8]) -> Option<Ending> {
    let (mut end, mut matched) = (0usize, 0);
    loop {
        let token = *block.split_off_first()?;
        let literals = length(token >> 4, &mut block)?;
        copy(block, literals, room.get_mut(end..)?)?;
        (block, end) = (block.get(literals..)?, end.wrapping_add(literals));
        if block.is_empty() {
            return (end + SLACK <= room.len()).then_some(Ending {
                content_bytes: end,
                matched,
                literals,
                last_token: token,
            });
        }
        let (distance, rest) = block.split_first_chunk()?;
        let distance = usize::from(u16::from_le_bytes(*distance));
        block = rest;
        matched = length(token & 0xf, &mut block)?.wrapping_add(SHORTEST_MATCH);
        let start = end.checked_sub(distance)?;
        if matched <= distance.min(SLACK / 2) {
            copy_back::<{ SLACK / 2 }>(room, start, end)?;
        } else if matched <= distance.min(SLACK) {
            copy_back::<SLACK>(room, start, end)?;
        } else {
            repeat(room.get_mut(start..end + matched)?, distance)?;
        }
        end = end.wrapping_add(matched);
    }
}

/// Copies the first `count` bytes, and perhaps some more.
#[inline(always)]
pub(super) fn copy(from: &[u8], count: usize, to: &mut [u8]) -> Option<()> {
    match from.first_chunk::<SLACK>() {
        Some(run) if count <= SLACK => *to.first_chunk_mut()? = *run,
        _ => to.get_mut(..count)?.copy_from_slice(from.get(..count)?),
    }
    Some(())
}

#[inline(always)]
fn copy_back<const COUNT: usize>(room: &mut [u8], from: usize, to: usize) -> Option<()> {
    let run: [u8; COUNT] = *room.get(from..)?.first_chunk()?;
    room.get_mut(to..)?.first_chunk_mut().map(|place| *place = run)
}

/// Fills `bytes` with their first `filled`, again and again.
fn repeat(bytes: &mut [u8], mut filled: usize) -> Option<()> {
    while (1..bytes.len()).contains(&filled) {
        let count = filled.min(bytes.len() - filled);
        bytes.copy_within(..count, filled);
        filled += count;
    }
    (filled > 0).then_some(())
}

/// A length that fills its half of the token goes on in further bytes.
#[inline(always)]
fn length(half: u8, block: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(half), half == 0xf);
    while goes_on {
        let more = *block.split_off_first()?;
        (length, goes_on) = (length.wrapping_add(more.into()), more == u8::MAX);
    }
    Some(length)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn expand(block: &[u8], bytes: usize) -> Option<(Vec<u8>, Ending)> {
        let mut room = vec![0; bytes + SLACK];
        decompress(block, &mut room).map(|ending| (room[..ending.content_bytes].to_vec(), ending))
    }

    fn contents(mut visit: impl FnMut(&mut StdRng, Vec<u8>)) {
        let mut random = StdRng::seed_from_u64(1);
        for bytes in (1..1000).chain([64 << 10]) {
            for letters in [1, 2, 16, 255] {
                let content = Vec::from_iter((0..bytes).map(|_| random.random_range(0..letters)));
                visit(&mut random, content);
            }
        }
    }

    #[test]
    fn whatever_a_compressor_makes_comes_back_and_ends_properly() {
        contents(|_, content| {
            let block = lz4_flex::block::compress(&content);
            let (back, ending) = expand(&block, content.len()).unwrap();
            assert!(back == content && ending.is_proper(content.len()), "{content:?}");
            assert!(expand(&block, content.len() - 1).is_none());
        });
    }

    #[test]
    fn a_damaged_block_is_read_as_a_library_reads_it() {
        contents(|random, content| {
            let mut block = lz4_flex::block::compress(&content);
            for _ in 0..8 {
                let place = random.random_range(0..block.len());
                block[place] ^= 1 << random.random_range(0..8);
                let cut = &block[..if random.random_bool(0.2) { place } else { block.len() }];
                assert_eq!(expand(cut, 2000).map(|it| it.0), lz4_flex::block::decompress(cut, 2000).ok(), "{cut:?}");
            }
        });
    }

    #[test]
    fn a_match_may_not_begin_near_the_end_of_the_buffer() {
        // One literal, a match of four, and five literals.
        let (_, ending) = expand(&[0x10, 7, 1, 0, 0x50, 1, 2, 3, 4, 5], 10).unwrap();
        assert!(ending.is_proper(13) && !ending.is_proper(12));
    }
}
