use bytes::Bytes;

use super::expander::{Expander, Output};
use super::records::{Cursor, Extras, MALFORMED, is_cut_short};
use super::{Batch, BatchError, Coder, HEADER_BYTES, Record, Records};

/// A step ends after about this much [work](BatchReader::work), or with the block or record that passes it.
pub(super) const STEP_WORK: usize = 256 << 10;
pub(super) const STEP_RECORDS: u32 = 4096;
/// The work of setting up a codec.
const OPENING_WORK: usize = 2 << 10;
/// A buffer that an unusual batch has made larger than this is not kept.
const LARGEST_KEPT_BUFFER: usize = 8 << 20;

/// Reads batches' records without allocating for each: it decompresses into one buffer, which it keeps.
///
/// A kilobyte can expand to many megabytes. So whoever has other duties [opens](Self::open) a batch, and reads it in
/// [steps](Self::step) of bounded time. Others can have all its [records](Self::records) at once.
///
/// ```
/// # use weir_kafka::{BatchBuilder, BatchReader, Compression, Progress};
/// let mut builder = BatchBuilder::default();
/// builder.push(1_000, Some(b"17"), Some(b"first"));
/// builder.push(1_001, Some(b"17"), Some(b"second"));
/// let batch = builder.finish(Compression::Lz4, None);
///
/// let mut reader = BatchReader::default();
/// reader.open(&batch, 1)?;
/// while reader.step(|record| assert_eq!(record.value, Some(&b"second"[..])))? == Progress::Unfinished {}
/// # Ok::<(), weir_kafka::BatchError>(())
/// ```
pub struct BatchReader {
    /// The records of the open batch, if it is not compressed.
    plain: Bytes,
    /// Otherwise, what fills `output` with them.
    pub(super) expander: Option<Expander>,
    pub(super) output: Output,
    /// Where the next record starts, in `plain` or in `output`.
    pub(super) position: usize,
    /// How many bytes before that the last step read.
    pub(super) stepped_bytes: usize,
    /// Whether no whole record is left there.
    pub(super) is_drained: bool,
    pub(super) cursor: Cursor,
    pub(super) expanded_bytes: usize,
    pub(super) work: usize,
    /// The memory that the open batch's validation takes.
    pub(super) validation_bytes: usize,
    /// Validations borrow this, for its buffers.
    pub(super) coder: Option<Box<Coder>>,
}

/// Whether a batch needs another step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
#[must_use]
pub enum Progress {
    Unfinished,
    Finished,
}

/// The records of one step.
pub(super) struct Step<'a> {
    cursor: Cursor,
    input: &'a [u8],
    /// How many records are left for later steps, at the least.
    last: u32,
    /// The size of `input` at the start.
    before: usize,
    /// Whether it has met a record that is malformed or cut short.
    is_drained: bool,
}

impl<'a> Iterator for Step<'a> {
    type Item = (Record<'a>, Extras<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.cursor.remaining <= self.last || self.before.wrapping_sub(self.input.len()) >= STEP_WORK {
            return None;
        }
        let parsed = self.cursor.parse(&mut self.input);
        if parsed.is_none() {
            self.is_drained = true;
        }
        parsed
    }
}

impl Default for BatchReader {
    fn default() -> Self {
        BatchReader::with_limit(1 << 30)
    }
}

impl BatchReader {
    /// A reader that refuses to hold more than `max_expanded_bytes`. In steps, it holds little more than one record.
    pub fn with_limit(max_expanded_bytes: usize) -> Self {
        let (plain, expander, position, is_drained, cursor, expanded_bytes, work) = Default::default();
        let (stepped_bytes, validation_bytes) = (0, 0);
        let output = Output { limit: max_expanded_bytes, ..Output::default() };
        BatchReader {
            plain,
            expander,
            output,
            position,
            stepped_bytes,
            is_drained,
            cursor,
            expanded_bytes,
            work,
            validation_bytes,
            coder: None,
        }
    }

    /// The size to which the buffer has grown.
    pub fn buffer_bytes(&self) -> usize {
        self.output.buffer.len()
    }

    /// The memory that it takes with the open batch, which may have a codec set aside many megabytes.
    pub fn memory_bytes(&self) -> usize {
        self.output.buffer.capacity() + self.expander.as_ref().map_or(0, Expander::window_bytes) + self.validation_bytes
    }

    /// What the open batch has cost so far. The unit is the work of expanding one byte.
    pub fn work(&self) -> usize {
        self.work
    }

    /// The records of `batch` whose offset is `from_offset` or more. A control batch has none.
    pub fn records(&mut self, batch: &Batch, from_offset: i64) -> Result<Records<'_>, BatchError> {
        self.open(batch, from_offset)?;
        self.expand(usize::MAX)?;
        Ok(Records { input: self.unread(), cursor: self.cursor })
    }

    /// Makes the next steps give those same records.
    pub fn open(&mut self, batch: &Batch, from_offset: i64) -> Result<(), BatchError> {
        self.close();
        let body = batch.0.slice(HEADER_BYTES..);
        self.cursor = Cursor::new(batch, from_offset)?;
        self.expander = match batch.columns()? {
            Some(block) => Some(Expander::Columns(Box::new(block))),
            None => Expander::new(batch.compression()?, &body)?,
        };
        match self.expander {
            Some(_) => (self.work, self.is_drained) = (OPENING_WORK, true),
            None => self.plain = body,
        }
        Ok(())
    }

    /// Lets go of the open batch.
    pub fn close(&mut self) {
        if self.output.buffer.len() > LARGEST_KEPT_BUFFER {
            self.output.buffer = Vec::new();
        }
        (self.plain, self.expander, self.cursor, self.is_drained, self.output.is_strict) = Default::default();
        (self.output.length, self.position, self.stepped_bytes, self.expanded_bytes) = (0, 0, 0, 0);
        (self.work, self.validation_bytes) = (0, 0);
    }

    /// Gives `visit` the next records of the open batch: a few thousand at most, and perhaps none.
    #[inline]
    pub fn step(&mut self, mut visit: impl FnMut(Record<'_>)) -> Result<Progress, BatchError> {
        let from_offset = self.cursor.from_offset;
        self.step_with_extras(|record, _| {
            if record.offset >= from_offset {
                visit(record);
            }
            Ok(())
        })
    }

    #[inline(always)]
    pub(super) fn step_with_extras(
        &mut self,
        mut visit: impl FnMut(Record<'_>, Extras<'_>) -> Result<(), BatchError>,
    ) -> Result<Progress, BatchError> {
        self.step_through(
            #[inline(always)]
            |records| {
                for (record, extras) in records {
                    visit(record, extras)?;
                }
                Ok(())
            },
        )
    }

    /// `take` must take all of the step's records, or fail.
    #[inline(always)]
    pub(super) fn step_through(
        &mut self,
        take: impl FnOnce(&mut Step<'_>) -> Result<(), BatchError>,
    ) -> Result<Progress, BatchError> {
        self.refill()?;
        let (cursor, input) = (self.cursor, self.unread());
        let (before, last) = (input.len(), cursor.remaining.saturating_sub(STEP_RECORDS));
        let mut step = Step { cursor, input, last, before, is_drained: false };
        let mut outcome = take(&mut step);
        let Step { cursor, input, is_drained, .. } = step;
        if is_drained && !(self.has_more_to_expand() && is_cut_short(input)) {
            outcome = outcome.and(Err(MALFORMED));
        }
        let read = before - input.len();
        (self.cursor, self.position, self.is_drained) =
            (cursor, self.position + read, is_drained || cursor.remaining == 0);
        self.stepped_bytes = read;
        self.work += if self.expander.is_some() { 0 } else { read };
        outcome?;
        Ok(if cursor.remaining > 0 || self.has_more_to_expand() { Progress::Unfinished } else { Progress::Finished })
    }

    /// Decompresses what the next step will read, unless that has been done.
    #[inline]
    pub(super) fn refill(&mut self) -> Result<(), BatchError> {
        if self.is_drained {
            self.discard_what_was_read();
            self.expand(STEP_WORK)?;
            self.is_drained = false;
        }
        Ok(())
    }

    /// The records that the last step of a compressed batch read, as they were before they were compressed.
    pub(super) fn stepped_records(&self) -> &[u8] {
        &self.output.buffer[self.position - self.stepped_bytes..self.position]
    }

    /// Whether more has been seen than the batch's records.
    pub(super) fn has_stray_bytes(&self) -> bool {
        self.cursor.remaining == 0 && !self.unread().is_empty()
    }

    /// How much is there of a record that needs more steps.
    pub(super) fn partial_record_bytes(&self) -> usize {
        if self.is_drained { self.unread().len() } else { 0 }
    }

    pub(super) fn unread(&self) -> &[u8] {
        let bytes = if self.expander.is_some() { &self.output.buffer[..self.output.length] } else { &self.plain[..] };
        &bytes[self.position..]
    }

    pub(super) fn has_more_to_expand(&self) -> bool {
        self.expander.as_ref().is_some_and(|expander| !expander.is_finished())
    }

    pub(super) fn discard_what_was_read(&mut self) {
        let Output { buffer, length, .. } = &mut self.output;
        let start = if self.cursor.remaining == 0 { *length } else { self.position };
        if start > 0 {
            buffer.copy_within(start..*length, 0);
        }
        (*length, self.position) = (*length - start, 0);
    }

    pub(super) fn expand(&mut self, enough_work: usize) -> Result<(), BatchError> {
        let Some(expander) = &mut self.expander else { return Ok(()) };
        let (work, length) = (self.work, self.output.length);
        while !expander.is_finished() && self.work - work < enough_work {
            expander.expand_block(&mut self.output, &mut self.work)?;
        }
        self.expanded_bytes += self.output.length - length;
        Ok(())
    }
}
