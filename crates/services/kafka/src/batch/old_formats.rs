//! Turns the messages of formats 0 and 1 into batches. Apache Kafka serves them as they were stored.
//!
//! A message is an offset, a length, a CRC-32, its format, attributes, a time (in format 1), a key and a value. The value
//! of a compressed one holds more messages, and it has the offset of their last. In format 1, theirs are relative.

use bytes::{Buf, Bytes};

use super::compression::lz4_header_checksum;
use super::expander::{Expander, Output};
use super::{
    APPEND_TIME, Batch, BatchBuilder, BatchError, CODEC_MASK, Compression, LEADER_EPOCH, LENGTH, MAGIC, field,
};

/// Offsets are known only once all of a compressed message is expanded. Kafka stores a megabyte at most, by default.
const MOST_EXPANDED_BYTES: usize = 256 << 20;
const NO_TIME: i64 = -1;
const MALFORMED: BatchError = BatchError::Invalid("a message of format 0 or 1 is malformed");

/// One message of format 0 or 1, whose checksum has not been verified.
pub(crate) struct OldMessage(Bytes);

struct Fields<'a> {
    offset: i64,
    format: u8,
    attributes: i16,
    timestamp: i64,
    key: Option<&'a [u8]>,
    value: Option<&'a [u8]>,
}

impl OldMessage {
    /// Whether `bytes` begin with one, or with a part of one.
    pub fn begins(bytes: &[u8]) -> bool {
        bytes.get(MAGIC).is_some_and(|&format| format < 2)
    }

    /// Takes it off the `bytes` that it [begins](Self::begins), unless it is cut short.
    pub fn split_from(bytes: &mut Bytes) -> Option<OldMessage> {
        let size = LEADER_EPOCH + u32::from_be_bytes(field(bytes, LENGTH)) as usize;
        (size <= bytes.len()).then(|| OldMessage(bytes.split_to(size)))
    }

    /// Its records, in one batch for each run of offsets that compaction has left.
    pub fn into_batches(self) -> Result<Vec<Batch>, BatchError> {
        let checksum = self.0.get(MAGIC..).map(crc_fast::crc32_iso_hdlc);
        if checksum.is_none_or(|sum| sum.to_be_bytes() != field(&self.0, LEADER_EPOCH)) {
            return Err(BatchError::Corrupt("its checksum does not match"));
        }
        let outer = Fields::take(&mut &self.0[..]).ok_or(MALFORMED)?;
        let Some(expanded) = outer.expand()? else { return batches_of([Ok(outer)].into_iter()) };
        let inner = || {
            let mut rest = &expanded[..];
            std::iter::from_fn(move || (!rest.is_empty()).then(|| Fields::take(&mut rest).ok_or(MALFORMED)))
        };
        let last = inner().try_fold(None, |_, message| message.map(|it| Some(it.offset)))?.ok_or(MALFORMED)?;
        let base = if outer.format == 0 { 0 } else { outer.offset.checked_sub(last).ok_or(MALFORMED)? };
        batches_of(inner().map(|message| {
            let message = message?;
            let timestamp = if outer.attributes & APPEND_TIME == 0 { message.timestamp } else { outer.timestamp };
            Ok(Fields { offset: base.checked_add(message.offset).ok_or(MALFORMED)?, timestamp, ..message })
        }))
    }
}

impl<'a> Fields<'a> {
    fn take(input: &mut &'a [u8]) -> Option<Fields<'a>> {
        let (offset, length) = (input.try_get_i64().ok()?, input.try_get_u32().ok()?);
        let mut body = input.split_off(..length as usize)?.get(MAGIC - LEADER_EPOCH..)?;
        let [format, attributes] = body.try_get_u16().ok()?.to_be_bytes();
        let timestamp = if format == 0 { NO_TIME } else { body.try_get_i64().ok()? };
        let mut nullable = || match usize::try_from(body.try_get_i32().ok()?) {
            Ok(length) => body.split_off(..length).map(Some),
            Err(_) => Some(None),
        };
        Some(Fields { offset, format, attributes: attributes.into(), timestamp, key: nullable()?, value: nullable()? })
    }

    /// The messages inside, if it is compressed.
    fn expand(&self) -> Result<Option<Vec<u8>>, BatchError> {
        let compression = Compression::from_code(self.attributes & CODEC_MASK)?;
        if compression == Compression::None {
            return Ok(None);
        }
        let mut input = self.value.ok_or(MALFORMED)?.to_vec();
        // In format 0, Kafka summed the wrong bytes of an lz4 frame's header. The CRC has covered them.
        if (compression, self.format) == (Compression::Lz4, 0) {
            let end = if input.get(4).ok_or(MALFORMED)? & 0b1000 == 0 { 6 } else { 14 };
            let checksum = lz4_header_checksum(input.get(4..end).ok_or(MALFORMED)?);
            *input.get_mut(end).ok_or(MALFORMED)? = checksum;
        }
        let mut expander = Expander::new(compression, &input.into())?.ok_or(MALFORMED)?;
        let mut output = Output { limit: MOST_EXPANDED_BYTES, ..Output::default() };
        while !expander.is_finished() {
            expander.expand_block(&mut output, &mut 0)?;
        }
        output.buffer.truncate(output.length);
        Ok(Some(output.buffer))
    }
}

fn batches_of<'a>(messages: impl Iterator<Item = Result<Fields<'a>, BatchError>>) -> Result<Vec<Batch>, BatchError> {
    let (mut batches, mut builder, mut run) = (Vec::new(), BatchBuilder::default(), 0..0);
    let mut finish = |builder: &mut BatchBuilder, base_offset| {
        if !builder.is_empty() {
            let mut bytes = Vec::from(builder.finish(Compression::None, None).0);
            Batch::place(&mut bytes, base_offset);
            batches.push(Batch(bytes.into()));
        }
    };
    for message in messages {
        let Fields { offset, timestamp, key, value, .. } = message?;
        if !(run.end..i64::MAX).contains(&offset) {
            return Err(BatchError::Invalid("the offsets of its messages do not rise"));
        } else if offset > run.end {
            finish(&mut builder, std::mem::replace(&mut run.start, offset));
        }
        builder.push(timestamp, key, value);
        run.end = offset + 1;
    }
    finish(&mut builder, run.start);
    Ok(batches)
}
