//! What the log needs in order to store its batches again, in less room.

use crc_fast::{CrcAlgorithm, Digest};

use super::builder::{Header, seal};
use super::storing::parts_of;
use super::{Batch, BatchReader, Coder, HEADER_BYTES, Progress, Sequence, Storable, Validation, columns};

/// A batch that takes more work than this for each of its bytes stays as it is.
const WORK_PER_BYTE: usize = 128;

/// What a batch of columns says besides its offset and its block.
#[derive(Clone, Copy)]
pub struct Envelope {
    /// The code of the codec in which ordinary consumers get it.
    pub codec: u8,
    /// See [`Batch::sequence`].
    pub sequence: Option<Sequence>,
    /// What it [claims](Batch::claim_max_timestamp) as its highest timestamp.
    pub appended_ms: i64,
    /// See [`Batch::noted_footprint`].
    pub footprint: u32,
}

impl Envelope {
    /// That of a batch of the log, and its block, if it has columns.
    pub fn open(batch: &Batch) -> Option<(Envelope, bytes::Bytes)> {
        let codec = *batch.0.get(HEADER_BYTES).filter(|_| batch.has_columns())?;
        let (sequence, appended_ms, footprint) =
            (batch.sequence(), batch.max_timestamp(), batch.noted_footprint() as u32);
        Some((Envelope { codec, sequence, appended_ms, footprint }, batch.0.slice_ref(batch.block())))
    }

    /// Appends a batch to `output`, around the block of so many `records` that `write` appends.
    pub fn wrap<T>(
        self,
        records: usize,
        base_timestamp: i64,
        output: &mut Vec<u8>,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        let (Envelope { codec, sequence, appended_ms: max_timestamp, footprint }, start) = (self, output.len());
        Header { attributes: columns::CODEC, count: records as i32, base_timestamp, max_timestamp, sequence }
            .write(output);
        output.push(codec);
        let outcome = write(output);
        seal(&mut output[start..]);
        Batch::note_footprint(&mut output[start..], footprint);
        outcome
    }
}

impl Coder {
    /// What the log would store today for ordinary `batches` that follow each other in it, and were appended together.
    ///
    /// Gives nothing unless that is smaller, and has been read back with the same records.
    pub fn split_again(&mut self, reader: &mut BatchReader, batches: &[Batch]) -> Option<bytes::Bytes> {
        let storables: Vec<_> = batches.iter().map(|batch| validate(reader, batch)).collect::<Option<_>>()?;
        let (first, mut output) = (batches.first()?, Vec::new());
        self.store(&Vec::from_iter(&storables), first.base_offset(), first.max_timestamp(), &mut output);
        let is_smaller = output.len() < batches.iter().map(|batch| batch.0.len()).sum();
        let output = is_smaller.then(|| bytes::Bytes::from(output))?;
        let new = digest(reader, Batch::all_in(output.clone()))?;
        (new == digest(reader, batches.iter().cloned())?).then_some(output)
    }
}

fn validate(reader: &mut BatchReader, batch: &Batch) -> Option<Storable> {
    let mut validation = Validation::begin(reader, batch, usize::MAX).ok()?;
    while validation.step(reader).ok()? == Progress::Unfinished {
        if reader.work() > WORK_PER_BYTE * batch.0.len() {
            return None;
        }
    }
    Some(validation.finish())
}

/// A checksum of all that a consumer gets of each record.
fn digest(reader: &mut BatchReader, batches: impl Iterator<Item = Batch>) -> Option<u64> {
    let (mut digest, mut bytes) = (Digest::new(CrcAlgorithm::Crc64Nvme), Vec::new());
    for batch in batches {
        reader.open(&batch, i64::MIN).ok()?;
        let mut progress = Progress::Unfinished;
        while progress == Progress::Unfinished {
            bytes.clear();
            let step = reader.step_with_extras(|record, extras| {
                bytes.extend_from_slice([record.offset, record.timestamp].map(i64::to_le_bytes).as_flattened());
                let parts = parts_of(record, extras.headers);
                for part in [parts.key, parts.value, parts.headers] {
                    bytes.extend_from_slice(&part.map_or(-1, |it| it.len() as i32).to_le_bytes());
                    bytes.extend_from_slice(part.unwrap_or_default());
                }
                Ok(())
            });
            progress = step.ok()?;
            digest.update(&bytes);
        }
    }
    Some(digest.finalize())
}
