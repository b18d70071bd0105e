//! The two ways in which a job gets a topic's records: as bytes, or with their values parsed.

use std::marker::PhantomData;
use std::ops::Range;

use serde::de::DeserializeOwned;
use weir_columns::json::{self, Layouts, Objects};
use weir_columns::{Malformed, Parts, Printer};
use weir_kafka::{Batch, BatchError, Progress, Salvager};

use super::{Parsed, Record};

/// A step takes so many records of a batch of columns.
const STEP_RECORDS: usize = 1024;

/// Turns records into what a job's stream carries.
pub trait Decoder: 'static {
    /// What it makes of a record.
    type Output: 'static;

    /// Decodes a record that came as bytes.
    fn record(&self, record: Record<'_>) -> Self::Output;

    /// Gives the same for records that came as columns, or for as many of the first as it [has room](Self::has_room) for.
    fn rows(&self, rows: Rows<'_>, output: &mut Vec<Self::Output>) -> Result<(), Malformed>;

    /// Whether a read may take another record. A decoder whose output can be far larger than its input counts it.
    #[inline(always)]
    fn has_room(&self) -> bool {
        true
    }

    /// Says that all that it has made has been handed on. It must then have room.
    fn begin_read(&self) {}
}

/// Neighbouring records of one batch of columns.
pub struct Rows<'a> {
    /// The batch.
    pub objects: &'a Objects,
    /// Which of its records.
    pub indexes: Range<usize>,
    /// For those that have to be read as text.
    pub printer: &'a mut Printer,
    /// Where the batch lies.
    pub origin: Origin,
    /// The offset of its first record.
    pub base_offset: i64,
}

/// What all records of a batch share.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The partition that holds them.
    pub partition: u32,
    /// As in [`Record::appended_ms`].
    pub appended_ms: Option<i64>,
}

impl<T: 'static, Decode: Fn(Record<'_>) -> T + 'static> Decoder for Decode {
    type Output = T;

    #[inline(always)]
    fn record(&self, record: Record<'_>) -> T {
        self(record)
    }

    fn rows(&self, rows: Rows<'_>, output: &mut Vec<T>) -> Result<(), Malformed> {
        let Rows { objects, indexes, printer, origin: Origin { partition, appended_ms }, base_offset } = rows;
        let timestamps = objects.block().timestamps();
        objects.lend(indexes, printer, |index, Parts { key, value, .. }| {
            let (offset, timestamp_ms) = (base_offset + index as i64, timestamps[index]);
            output.push(self(Record { partition, offset, timestamp_ms, appended_ms, key, value }));
        })
    }
}

/// Parses each value as `Fields`, and hands that to a function.
pub(super) struct Json<Fields, Decode>(pub Decode, pub PhantomData<fn(Fields)>);

impl<Fields, T, Decode> Decoder for Json<Fields, Decode>
where
    Fields: DeserializeOwned + 'static,
    T: 'static,
    Decode: Fn(Parsed<Fields>) -> T + 'static,
{
    type Output = T;

    #[inline(always)]
    fn record(&self, Record { partition, offset, timestamp_ms, appended_ms, value, .. }: Record<'_>) -> T {
        self.0(Parsed { partition, offset, timestamp_ms, appended_ms, value: value.and_then(json::from_text) })
    }

    fn rows(&self, rows: Rows<'_>, output: &mut Vec<T>) -> Result<(), Malformed> {
        let Rows { objects, indexes, printer, origin: Origin { partition, appended_ms }, base_offset } = rows;
        let timestamps = objects.block().timestamps();
        objects.each(
            indexes,
            printer,
            #[inline(always)]
            |index, value| {
                let (offset, timestamp_ms) = (base_offset + index as i64, timestamps[index]);
                output.push(self.0(Parsed { partition, offset, timestamp_ms, appended_ms, value }));
            },
        )
    }
}

/// Reads one batch at a time, in steps, however it is stored.
#[derive(Default)]
pub(super) struct BatchDecoder {
    bytes: Salvager,
    /// The open batch if it has columns, with its first offset and the index of its next record.
    columns: Option<(Objects, i64, usize)>,
    layouts: Layouts,
    printer: Printer,
}

impl BatchDecoder {
    /// Makes the next steps give the records of `batch` whose offset is `from_offset` or more.
    pub fn open(&mut self, batch: &Batch, from_offset: i64) -> Result<(), BatchError> {
        let Some(block) = batch.columns()? else { return self.bytes.open(batch, from_offset) };
        let skipped = from_offset.saturating_sub(batch.base_offset()).clamp(0, batch.record_count().into());
        self.columns = Some((self.layouts.objects_in(block), batch.base_offset(), skipped as usize));
        Ok(())
    }

    pub fn close(&mut self) {
        if self.columns.take().is_none() {
            self.bytes.close();
        }
    }

    /// What the open batch has cost so far, in bytes expanded.
    pub fn work(&self) -> usize {
        self.columns.as_ref().map_or(self.bytes.work(), |(objects, ..)| objects.block().content_bytes())
    }

    /// Adds the next records to `output`, and their offsets to `offsets`.
    #[inline]
    pub fn step<D: Decoder>(
        &mut self,
        decoder: &D,
        origin: Origin,
        output: &mut Vec<D::Output>,
        offsets: &mut Vec<i64>,
    ) -> Result<Progress, BatchError> {
        let Some((objects, base_offset, next)) = &mut self.columns else {
            let Origin { partition, appended_ms } = origin;
            return Ok(self.bytes.step_while(
                || decoder.has_room(),
                |weir_kafka::Record { offset, timestamp: timestamp_ms, key, value }| {
                    offsets.push(offset);
                    output.push(decoder.record(Record { partition, offset, timestamp_ms, appended_ms, key, value }));
                },
            ));
        };
        let count = objects.block().timestamps().len();
        let indexes = *next..count.min(*next + STEP_RECORDS);
        let (first_offset, before) = (*base_offset + *next as i64, output.len());
        let rows = Rows { objects, indexes, printer: &mut self.printer, origin, base_offset: *base_offset };
        decoder.rows(rows, output)?;
        *next += output.len() - before;
        offsets.extend(first_offset..*base_offset + *next as i64);
        Ok(if *next < count { Progress::Unfinished } else { Progress::Finished })
    }
}
