//! The format of a recoded piece. Decoded, it is a [note](crate::sequencer::note) and batches, like any other piece.
//!
//! ```text
//! head:  the first offset (8) | the decoded size (8) | format (1) | postcard: the spans of its dictionary's parts
//! body:  lists of the note's claims, of the batches' envelopes and of the batches that stay whole | the others' blocks
//! ```
//!
//! A flush leaves its note as it is, in front of the head, and has no claims in the body.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use weir_catalog::extents::Span;
use weir_catalog::log::{ProducerId, StreamId, UserId};
use weir_columns::Malformed;
use weir_columns::recoded::{
    Decoder, Dictionary, Effort, Lists, MOST_BYTES, MOST_NUMBERS, Outline, Part, Queue, Recoder,
};
use weir_columns::recoded::{put_bytes, put_numbers};
use weir_kafka::{Batch, Envelope, Sequence};
use weir_runtime::faults::{planted, reached};

use crate::sequencer::{Claim, Placed, note};

/// It stands where a note or a batch has its own.
const FORMAT: u8 = 130;
/// A piece may decode to so many times the size that it had.
const MOST_GROWTH: usize = 4;

/// What a reader needs before it can decode a piece's body.
pub(crate) struct Head {
    /// Empty unless a flush has left it outside the body.
    pub note: Bytes,
    pub base_offset: i64,
    pub decoded_bytes: usize,
    pub parts: Vec<Span>,
}

impl Head {
    /// The whole piece.
    pub fn with_body(&self, body: &[u8]) -> Bytes {
        let mut output = self.note.to_vec();
        output.put_i64(self.base_offset);
        output.put_u64(self.decoded_bytes as u64);
        output.put_u8(FORMAT);
        postcard::to_io(&self.parts, &mut output).expect("spans can always be encoded");
        [&output, body].concat().into()
    }

    /// Takes the head off `piece`, if that is recoded.
    pub fn split_from(piece: &mut Bytes) -> Result<Option<Head>, Malformed> {
        let has_head_at = |start: usize| piece.get(start + note::FORMAT_AT) == Some(&FORMAT);
        let note_bytes = if has_head_at(0) { 0 } else { note::size_in(piece) };
        if !has_head_at(note_bytes) {
            return Ok(None);
        }
        let note = piece.split_to(note_bytes);
        let (base_offset, decoded_bytes) = (piece.get_i64(), piece.get_u64() as usize);
        let (parts, body) = postcard::take_from_bytes(&piece[1..]).map_err(|_| Malformed)?;
        *piece = piece.slice_ref(body);
        Ok(Some(Head { note, base_offset, decoded_bytes, parts }))
    }
}

/// The body for the `plain` piece at `offset`, and whether it needs `dictionary`. It leaves out the claims' checksums.
pub(crate) fn encode(
    plain: &Bytes,
    mut offset: i64,
    dictionary: &mut Dictionary,
    effort: Effort,
) -> Result<(Vec<u8>, bool), Malformed> {
    let (note_bytes, mut body) = (note::size_in(plain), Vec::new());
    let (mut users, mut numbers) = (Expected::default(), Expected::default());
    let claims =
        (note_bytes > 0).then(|| note::read(plain)).into_iter().flatten().map(|Placed { offset: at, claim }| {
            let (user, producer, records) = (claim.stream.user.0 as i64, claim.stream.producer.0, claim.records.into());
            let skipped = at - std::mem::replace(&mut offset, at + records);
            let first = numbers.subtract(producer, claim.first.into(), records);
            [skipped, records, producer, users.subtract(producer, user, 0), claim.epoch.into(), first]
        });
    put_rows(&Vec::from_iter(claims), &mut body);

    let (mut recoder, mut numbers) = (Recoder::new(effort), Expected::default());
    // A batch whose block is recoded has the size 0.
    let (mut sizes, mut whole, mut envelopes, mut sequences) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for batch in Batch::all_in(plain.slice(note_bytes..)) {
        if let Some((Envelope { codec, sequence, appended_ms, footprint }, block)) = Envelope::open(&batch)
            && recoder.add(&block)?
        {
            sizes.push(0);
            envelopes.push([codec.into(), sequence.is_some().into(), appended_ms, footprint.into()]);
            sequences.extend(sequence.map(|Sequence { producer, epoch, first }| {
                [producer, epoch.into(), numbers.subtract(producer, first.into(), batch.record_count().into())]
            }));
        } else {
            sizes.push(batch.bytes().len() as i64);
            whole.extend_from_slice(batch.bytes());
        }
    }
    put_rows(&envelopes, &mut body);
    put_rows(&sequences, &mut body);
    put_numbers(&sizes, &mut body);
    put_bytes(&whole, &mut body);
    let needs_dictionary = recoder.finish(dictionary, &mut body)?;
    Ok((body, needs_dictionary))
}

/// The piece of which [`encode`] made `body`.
///
/// Its columns are packed anew. A build with another packer or another zstd gives the same records in other bytes, so the
/// size in `head` only sets a limit.
pub(crate) fn decode(head: &Head, body: &[u8], parts: &[Arc<Part>]) -> Result<Vec<u8>, Malformed> {
    let (mut offset, size) = (head.base_offset, head.decoded_bytes);
    let (lists, mut plain) = (&mut Lists::new(body, MOST_NUMBERS + size, MOST_BYTES + size), Vec::with_capacity(size));
    let (mut users, mut numbers) = (Expected::default(), Expected::default());
    let claims = take_rows(lists)?.map(move |[skipped, records, producer, user, epoch, first]| {
        let stream = StreamId { user: UserId(users.add(producer, user, 0) as u64), producer: ProducerId(producer) };
        let (first, records) = (numbers.add(producer, first, records) as u32, records as u32);
        let at = offset + i64::from(skipped as u32);
        offset = at + i64::from(records);
        Placed {
            offset: at,
            claim: Claim { stream, epoch: epoch as i16, first, records, checksum: 0, former_checksum: None },
        }
    });
    plain.extend_from_slice(&head.note);
    note::write(&mut plain, offset, claims);

    let (mut envelopes, mut sequences, sizes) = (take_rows(lists)?, take_rows(lists)?, lists.take_numbers()?);
    let (mut whole, mut decoder) = (Queue::from(lists.take_bytes()?), Decoder::new(lists, parts)?);
    let (mut block, mut numbers) = (Vec::new(), Expected::default());
    for whole_bytes in sizes {
        let start = plain.len();
        if whole_bytes == 0 {
            block.clear();
            let Outline { records, first_timestamp } = decoder.next_block(&mut block)?;
            let [codec, has_sequence, appended_ms, footprint] = envelopes.next().ok_or(Malformed)?;
            let sequence = (has_sequence != 0).then(|| sequences.next()).flatten().map(|[producer, epoch, first]| {
                let first = numbers.add(producer, first, records as i64) as i32;
                Sequence { producer, epoch: epoch as i16, first }
            });
            let envelope = Envelope { codec: codec as u8, sequence, appended_ms, footprint: footprint as u32 };
            envelope.wrap(records, first_timestamp, &mut plain, |plain| plain.extend_from_slice(&block));
        } else {
            plain.extend_from_slice(whole.take(whole_bytes as usize)?);
        }
        if plain.len() / MOST_GROWTH > size || Batch::size_of_first(&plain[start..]) != Some(plain.len() - start) {
            return Err(Malformed);
        }
        offset = Batch::place(&mut plain[start..], offset);
    }
    if plain.len() != size && planted("log-demands-same-size") { Err(Malformed) } else { Ok(plain) }
}

/// Whether the whole `piece` decodes to `plain`, with `parts`. If not, it must not be stored.
pub(crate) fn comes_back(piece: &Bytes, parts: &[Arc<Part>], plain: &[u8]) -> bool {
    let mut body = piece.clone();
    let Ok(Some(head)) = Head::split_from(&mut body) else { return false };
    let is_same = decode(&head, &body, parts).is_ok_and(|it| it == plain) || planted("log-trusts-recoding");
    if !is_same {
        reached("log-distrusts-recoding");
        tracing::warn!("the piece at offset {} stays as it is: recoded, it did not come back", head.base_offset);
    }
    is_same
}

fn put_rows<const WIDTH: usize>(rows: &[[i64; WIDTH]], output: &mut Vec<u8>) {
    (0..WIDTH).for_each(|column| put_numbers(&Vec::from_iter(rows.iter().map(|row| row[column])), output));
}

fn take_rows<const WIDTH: usize>(
    lists: &mut Lists<'_>,
) -> Result<impl Iterator<Item = [i64; WIDTH]> + use<WIDTH>, Malformed> {
    let columns: Vec<_> = (0..WIDTH).map(|_| lists.take_numbers()).collect::<Result<_, _>>()?;
    let rows = 0..columns.iter().map(Vec::len).min().unwrap_or(0);
    Ok(rows.map(move |row| std::array::from_fn(|column| columns[column][row])))
}

/// For each producer, the number that its next batch is likely to have. Only the difference from that is stored.
#[derive(Default)]
struct Expected(BTreeMap<i64, i64>);

impl Expected {
    fn subtract(&mut self, producer: i64, number: i64, step: i64) -> i64 {
        number.wrapping_sub(self.0.insert(producer, number.wrapping_add(step)).unwrap_or(0))
    }

    fn add(&mut self, producer: i64, difference: i64, step: i64) -> i64 {
        let expected = self.0.entry(producer).or_default();
        *expected = expected.wrapping_add(difference).wrapping_add(step);
        expected.wrapping_sub(step)
    }
}
