//! The rules for the end of an lz4 block. Our decompressor does not need them, but Java's, Go's and librdkafka's do.

const SHORTEST_MATCH: usize = 4;
/// A block ends with at least this many literals, unless it has no match.
const LAST_LITERALS: usize = 5;
/// No match begins nearer than this to the end of the consumer's buffer.
const MATCH_MARGIN: usize = 12;

/// Whether `block`, which expands to `content_bytes`, is safe for a consumer that has `buffer_bytes` for it.
pub(super) fn ends_properly(block: &[u8], content_bytes: usize, buffer_bytes: usize) -> bool {
    match last_lengths(block) {
        Some((0, literals)) => literals > 0,
        Some((matched, literals)) => {
            literals >= LAST_LITERALS && content_bytes + MATCH_MARGIN <= buffer_bytes + matched + literals
        }
        None => false,
    }
}

/// The lengths of the last match, or 0, and of the literals that follow it. The last token may not begin another.
fn last_lengths(mut block: &[u8]) -> Option<(usize, usize)> {
    let mut matched = 0;
    loop {
        let token = *block.split_off_first()?;
        let literals = length(token >> 4, &mut block)?;
        block = block.get(literals..)?;
        if block.is_empty() {
            return (token & 0xf == 0).then_some((matched, literals));
        }
        let _distance = block.split_off(..2)?;
        matched = SHORTEST_MATCH + length(token & 0xf, &mut block)?;
    }
}

/// A length that fills its half of the token goes on in further bytes.
#[inline]
fn length(half: u8, block: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(half), half == 0xf);
    while goes_on {
        let more = *block.split_off_first()?;
        (length, goes_on) = (length + usize::from(more), more == u8::MAX);
    }
    Some(length)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn whatever_a_compressor_makes_ends_properly() {
        let mut random = StdRng::seed_from_u64(1);
        for bytes in (1..1000).chain([64 << 10]) {
            for letters in [1, 2, 16, 255] {
                let content = Vec::from_iter((0..bytes).map(|_| random.random_range(0..letters)));
                assert!(ends_properly(&lz4_flex::block::compress(&content), bytes, bytes), "{content:?}");
            }
        }
    }

    #[test]
    fn a_match_may_not_begin_near_the_end_of_the_buffer() {
        // One literal, a match of four, and five literals.
        let block = [0x10, 7, 1, 0, 0x50, 1, 2, 3, 4, 5];
        assert!(ends_properly(&block, 10, 13) && !ends_properly(&block, 10, 12));
    }
}
