//! Gathers the records that compaction keeps into new batches, in which they have their old offsets.

use super::records::Extras;
use super::storing::{parts_of, suits_columns};
use super::validation::{HEADER_FOOTPRINT, RECORD_FOOTPRINT, count_headers};
use super::{Batch, BatchBuilder, BatchError, BatchReader, Compression, Progress, Record};

/// A batch takes no more records at this size, before compression.
const FULL_BYTES: usize = 256 << 10;

/// Takes records of the log in order of offset.
#[derive(Default)]
pub struct Sieve {
    builder: BatchBuilder,
    open: Option<Open>,
    /// The batches that are complete, as the log stores them, each with its highest timestamp.
    pub done: Vec<(Batch, i64)>,
}

/// What is known of the batch that is being built.
struct Open {
    base_offset: i64,
    codec: Compression,
    appended_at: i64,
    max_timestamp: i64,
    /// Without the records' bytes.
    footprint: usize,
}

impl Sieve {
    /// Takes the wanted ones of the next records of `batch`, which `reader` has open.
    pub fn step(
        &mut self,
        reader: &mut BatchReader,
        batch: &Batch,
        mut is_wanted: impl FnMut(&Record<'_>) -> bool,
    ) -> Result<Progress, BatchError> {
        let codec = batch.consumers_codec()?;
        reader.step_with_extras(|record: Record<'_>, extras: Extras<'_>| {
            if is_wanted(&record) {
                self.push(&record, extras.headers, codec, batch.max_timestamp());
            }
            Ok(())
        })
    }

    fn push(&mut self, record: &Record<'_>, headers: &[u8], codec: Compression, appended_at: i64) {
        let (&Record { offset, timestamp, .. }, parts) = (record, parts_of(*record, headers));
        let may_share = suits_columns(timestamp, parts);
        let fits = |open: &Open| offset - open.base_offset < i64::from(i32::MAX) && may_share;
        if !self.open.as_ref().is_some_and(fits) {
            self.finish();
        }
        let new = Open { base_offset: offset, codec, appended_at, max_timestamp: timestamp, footprint: 0 };
        let open = self.open.get_or_insert(new);
        (open.appended_at, open.max_timestamp) = (appended_at, open.max_timestamp.max(timestamp));
        open.footprint += RECORD_FOOTPRINT + HEADER_FOOTPRINT * count_headers(headers).unwrap_or(0);
        self.builder.skip_to((offset - open.base_offset) as i32);
        self.builder.push_parts(timestamp, parts);
        if self.builder.size() >= FULL_BYTES || !may_share {
            self.finish();
        }
    }

    /// Completes the batch that is being built, if there is one.
    pub fn finish(&mut self) {
        let Some(open) = self.open.take() else { return };
        let footprint = open.footprint + self.builder.size();
        let mut bytes = Vec::from(self.builder.finish(open.codec, None).0);
        Batch::note_footprint(&mut bytes, footprint as u32);
        Batch::claim_max_timestamp(&mut bytes, open.appended_at);
        Batch::place(&mut bytes, open.base_offset);
        self.done.push((Batch(bytes.into()), open.max_timestamp));
    }
}
