//! The note at the start of a piece of the log, which says whose batches the piece has. It takes about 10 bytes for each.
//!
//! ```text
//! the piece's first offset (8) | the note's size (8) | format (1) | postcard: one `Line` for each idempotent batch
//! ```
//!
//! A record batch has its own format in the same byte, and that is 2. So a piece without a note needs no mark.

use bytes::{Buf, BufMut};
use weir_catalog::log::{ProducerId, StreamId, UserId};
use weir_runtime::{Format, Sampler};

use super::Claim;

const FORMAT: Format = Format { name: "a note of producers' batches", oldest: 129, version: 129 };
/// A note of one batch seldom takes more.
pub(crate) const USUAL_BYTES: usize = 40;
pub(crate) const FORMAT_AT: usize = 16;
const BATCH_FORMAT: u8 = 2;

/// Where an idempotent producer's batch lies in its partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Placed {
    pub offset: i64,
    pub claim: Claim,
}

/// The records since the last line, the user and the epoch, unless that is none and the same two. Then the producer as
/// a step from the last line's, the first sequence number, the count of records and the checksum.
type Line = (Option<(i64, u64, i16)>, i64, u32, u32, [u8; 4]);

/// Adds to `bytes` the note for a piece that begins at `offset`. Nothing, if there are no `batches`.
pub(crate) fn write(bytes: &mut Vec<u8>, mut offset: i64, batches: impl IntoIterator<Item = Placed>) {
    let (start, mut last, mut last_epoch) = (bytes.len(), StreamId::default(), 0);
    bytes.put_i64(offset);
    bytes.put_u64(0);
    bytes.put_u8(FORMAT.version as u8);
    for Placed { offset: at, claim: Claim { stream, epoch, first, records, checksum, .. } } in batches {
        let change = (at - offset, stream.user.0, epoch);
        let step = stream.producer.0.wrapping_sub(last.producer.0);
        let line: Line =
            ((change != (0, last.user.0, last_epoch)).then_some(change), step, first, records, checksum.to_le_bytes());
        *bytes = postcard::to_extend(&line, std::mem::take(bytes)).expect("a line can always be encoded");
        (offset, last, last_epoch) = (at + i64::from(records), stream, epoch);
    }
    match bytes.len() - start {
        size if size > FORMAT_AT + 1 => (&mut bytes[start + 8..]).put_u64(size as u64),
        _ => bytes.truncate(start),
    }
}

/// The size of the note with which `piece` begins, or 0.
pub(crate) fn size_in(piece: &[u8]) -> usize {
    if piece[FORMAT_AT] == BATCH_FORMAT {
        return 0;
    }
    // A broker keeps nothing, so stopping it is harmless, and better than storing retries twice.
    FORMAT.check(piece[FORMAT_AT]).unwrap_or_else(|unknown| panic!("{unknown}"));
    (&piece[8..]).get_u64() as usize
}

/// The batches of a whole note.
pub(crate) fn read(note: &[u8]) -> impl Iterator<Item = Placed> {
    let (mut offset, mut lines) = ((&note[..]).get_i64(), &note[FORMAT_AT + 1..size_in(note)]);
    let (mut stream, mut epoch) = (StreamId::default(), 0);
    std::iter::from_fn(move || {
        let line: Line;
        (line, lines) = postcard::take_from_bytes(Some(lines).filter(|it| !it.is_empty())?).expect("it is verified");
        let (change, step, first, records, checksum) = line;
        if let Some((skipped, user, new_epoch)) = change {
            (offset, stream.user, epoch) = (offset + skipped, UserId(user), new_epoch);
        }
        stream.producer = ProducerId(stream.producer.0.wrapping_add(step));
        let claim =
            Claim { stream, epoch, first, records, checksum: u32::from_le_bytes(checksum), former_checksum: None };
        offset += i64::from(records);
        Some(Placed { offset: offset - i64::from(records), claim })
    })
}

pub(super) fn show_format(sampler: &mut impl Sampler) {
    sampler.packed::<Line>(&format!("line of a note of producers' batches {}", FORMAT.version));
}
