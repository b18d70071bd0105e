//! Reads the blocks that Weir 0.1.0 wrote. Its indexes, filters and directories are the same as today's.
//!
//! An entry is a header, whatever the header's low two bits call for, and the value, whose length is the rest of
//! the header. A key's evenly spaced slots so cost one byte each beyond their values. Numbers are varints.
//!
//! | low bits | then | the entry is |
//! | --- | --- | --- |
//! | 0 | nothing | padding: the block has ended |
//! | 1 | nothing | the same key's, the same step below the last slot |
//! | 2 | a step | the same key's, that step below the last slot |
//! | 3 | the token less the last; the key's length; the key; the slot less the last, zigzag | a new key's first |

use weir_catalog::Token;

use super::block::take_varint;
use super::position::Position;
use super::rows::Rows;

const PADDING: u64 = 0;
const SAME_STEP: u64 = 1;
const NEW_STEP: u64 = 2;
const NEW_KEY: u8 = 3;

/// The entries of `block`, if 0.1.0 wrote it. Its blocks begin with a new key, and no later ones begin with those bits.
pub fn decode(mut block: &[u8]) -> Option<Rows> {
    (block[0] & 3 == NEW_KEY).then_some(())?;
    let (mut rows, mut token, mut key, mut slot, mut last_step) = (Rows::default(), Token(0), &[][..], 0u64, 0);
    while !block.is_empty() {
        let header = take_varint(&mut block);
        let step = match header & 3 {
            PADDING => break,
            SAME_STEP => last_step,
            NEW_STEP => {
                last_step = take_varint(&mut block);
                last_step
            }
            _ => {
                token.0 += take_varint(&mut block);
                let key_bytes = take_varint(&mut block) as usize;
                (key, block) = block.split_at(key_bytes);
                let zigzag = take_varint(&mut block);
                zigzag >> 1 ^ (zigzag & 1).wrapping_neg()
            }
        };
        slot = slot.wrapping_sub(step);
        let value;
        (value, block) = block.split_at((header >> 2) as usize);
        rows.push(Position::new(token, key, slot), value);
    }
    Some(rows)
}
