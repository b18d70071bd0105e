//! The two things about lz4 blocks that no library does for us: to say how one ends, and to write one without searching.

use super::compression::frame_lz4;

const SHORTEST_MATCH: usize = 4;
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
        if matched <= SLACK.min(distance) {
            let run: [u8; SLACK] = *room.get(start..)?.first_chunk()?;
            *room.get_mut(end..)?.first_chunk_mut()? = run;
        } else {
            repeat(room.get_mut(start..end + matched)?, distance)?;
        }
        end = end.wrapping_add(matched);
    }
}

/// Copies the first `count` bytes, and perhaps some more.
#[inline(always)]
fn copy(from: &[u8], count: usize, to: &mut [u8]) -> Option<()> {
    match from.first_chunk::<SLACK>() {
        Some(run) if count <= SLACK => *to.first_chunk_mut()? = *run,
        _ => to.get_mut(..count)?.copy_from_slice(from.get(..count)?),
    }
    Some(())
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

/// A guess that the bytes from `at` repeat those from `like`. A wrong one does no harm.
#[derive(Clone, Copy)]
pub(super) struct Hint {
    pub at: u32,
    pub like: u32,
}

/// Appends a frame of `input`, looking for matches only where `hints` say. Those are in the order of their places.
pub(super) fn compress_by_hints(input: &[u8], mut hints: &[Hint], output: &mut Vec<u8>) {
    let mut start = 0;
    frame_lz4(input, output, |content, room| {
        let end = start + content.len();
        let own = hints.split_off(..hints.partition_point(|hint| (hint.at as usize) < end)).expect("there are so many");
        compress_block(content, std::mem::replace(&mut start, end), own, room)
    });
}

/// `content` lies at `start` in the input that `hints` are about.
fn compress_block(content: &[u8], start: usize, hints: &[Hint], room: &mut [u8]) -> usize {
    let (mut done, mut end) = (0, 0);
    let matchable = &content[..content.len().saturating_sub(LAST_LITERALS)];
    for hint in hints {
        let (at, like) = ((hint.at as usize).wrapping_sub(start), (hint.like as usize).wrapping_sub(start));
        if at < done || like >= at || at >= content.len().saturating_sub(MATCH_MARGIN) {
            continue;
        }
        let matched = common_length(&matchable[like..], &matchable[at..]);
        if matched >= SHORTEST_MATCH {
            let more = matched - SHORTEST_MATCH;
            end = put_literals(&content[done..], at - done, more.min(0xf) as u8, room, end);
            room[end..][..2].copy_from_slice(&((at - like) as u16).to_le_bytes());
            (done, end) = (at.wrapping_add(matched), put_length(more, room, end.wrapping_add(2)));
        }
    }
    put_literals(&content[done..], content.len() - done, 0, room, end)
}

#[inline(always)]
fn common_length(one: &[u8], other: &[u8]) -> usize {
    let mut length = 0usize;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        let differences = u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other);
        length = length.wrapping_add(differences.trailing_zeros() as usize / 8);
        if differences != 0 {
            break;
        }
    }
    length
}

/// Writes a token and the first `count` of `literals` at `at`, and gives their end.
#[inline(always)]
fn put_literals(literals: &[u8], count: usize, low_half: u8, room: &mut [u8], at: usize) -> usize {
    room[at] = (count.min(0xf) as u8) << 4 | low_half;
    let at = put_length(count, room, at + 1);
    copy(literals, count, &mut room[at..]).expect("there is room for any block");
    at.wrapping_add(count)
}

/// Writes what the token has no room for.
#[inline(always)]
fn put_length(length: usize, room: &mut [u8], mut at: usize) -> usize {
    let mut rest = length.checked_sub(0xf);
    while let Some(more) = rest {
        room[at] = more.min(0xff) as u8;
        (rest, at) = (more.checked_sub(0xff), at + 1);
    }
    at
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
    fn any_hints_give_a_proper_block() {
        contents(|random, content| {
            let places = (7..7 + content.len() as u32).step_by(random.random_range(1..40));
            let hints = Vec::from_iter(places.map(|at| Hint { at, like: random.random_range(0..at + 3) }));
            let mut block = vec![0; 2 * content.len() + 2 * SLACK];
            let size = compress_block(&content, 7, &hints, &mut block);
            assert_eq!(lz4_flex::block::decompress(&block[..size], content.len()).unwrap(), content);
            assert!(expand(&block[..size], content.len()).unwrap().1.is_proper(content.len()));
        });
    }

    #[test]
    fn a_match_may_not_begin_near_the_end_of_the_buffer() {
        // One literal, a match of four, and five literals.
        let (_, ending) = expand(&[0x10, 7, 1, 0, 0x50, 1, 2, 3, 4, 5], 10).unwrap();
        assert!(ending.is_proper(13) && !ending.is_proper(12));
    }
}
