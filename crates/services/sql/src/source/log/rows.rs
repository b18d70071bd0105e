//! Record batches as rows.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{
    ArrayRef, BinaryArray, BinaryBuilder, Int64Array, RecordBatch, RecordBatchOptions, StringArray,
    TimestampMicrosecondArray,
};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::Result;
use weir_kafka::{Batch, BatchError, BatchReader, Progress, Record};
use weir_ledger::ColumnType;

use super::Stretch;
use crate::error::SqlState;
use crate::source::columns::data_type;

pub(super) const PARTITION: &str = "log_partition";
pub(super) const OFFSET: &str = "log_offset";
pub(super) const TIME: &str = "timestamp";

/// A batch of rows ends with the step that passes either.
const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;
/// The years 1 to 9999. A producer may send any number.
const TIMES_MS: std::ops::Range<i64> = -62_135_596_800_000..253_402_300_800_000;

pub(super) fn schema() -> SchemaRef {
    use ColumnType::{BigInt, Bytes, Text, Timestamp};
    let columns = [
        (PARTITION, BigInt),
        (OFFSET, BigInt),
        (TIME, Timestamp),
        ("key", Text),
        ("value", Text),
        ("key_bytes", Bytes),
        ("value_bytes", Bytes),
    ];
    Arc::new(Schema::new(columns.map(|(name, kind)| Field::new(name, data_type(kind), kind != BigInt)).to_vec()))
}

/// The records in `batches` that belong to `stretch`, with the columns of `schema`, a few megabytes at a time.
pub(super) fn decode(
    batches: Vec<Bytes>,
    stretch: Stretch,
    schema: SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let (mut batches, mut reader, mut is_open) = (batches.into_iter(), BatchReader::default(), false);
    let (offsets, partition) = (stretch.offsets.clone(), stretch.partition);
    let mut next = move || -> Result<Option<Columns>, BatchError> {
        let mut columns = Columns::default();
        while columns.offsets.len() < BATCH_ROWS && columns.bytes() < BATCH_BYTES {
            if !is_open {
                let Some(mut bytes) = batches.next() else { break };
                reader.open(&Batch::split_from(&mut bytes)?.expect("the node sends whole batches"), offsets.start)?;
            }
            let keep = |record: Record<'_>| {
                if offsets.contains(&record.offset) {
                    columns.push(record);
                }
            };
            is_open = reader.step(keep)? == Progress::Unfinished;
        }
        Ok((!columns.offsets.is_empty()).then_some(columns))
    };
    std::iter::from_fn(move || {
        let unreadable = |error| SqlState::UNREADABLE.error(format!("cannot read {}: {error}", stretch.place())).into();
        Some(next().transpose()?.map_err(unreadable).and_then(|columns| columns.finish(partition, &schema)))
    })
}

#[derive(Default)]
struct Columns {
    offsets: Vec<i64>,
    times_ms: Vec<i64>,
    keys: BinaryBuilder,
    values: BinaryBuilder,
}

impl Columns {
    fn push(&mut self, record: Record<'_>) {
        self.offsets.push(record.offset);
        self.times_ms.push(record.timestamp);
        self.keys.append_option(record.key);
        self.values.append_option(record.value);
    }

    fn bytes(&self) -> usize {
        self.keys.values_slice().len() + self.values.values_slice().len()
    }

    fn finish(mut self, partition: i32, schema: &SchemaRef) -> Result<RecordBatch> {
        let (rows, keys, values) = (self.offsets.len(), self.keys.finish(), self.values.finish());
        let offsets = Int64Array::from(self.offsets);
        let column = |field: &Arc<Field>| -> ArrayRef {
            match field.name().as_str() {
                PARTITION => Arc::new(Int64Array::from_value(partition.into(), rows)),
                OFFSET => Arc::new(offsets.clone()),
                TIME => {
                    let micros = self.times_ms.iter().map(|time| TIMES_MS.contains(time).then(|| time * 1000));
                    Arc::new(TimestampMicrosecondArray::from_iter(micros).with_data_type(field.data_type().clone()))
                }
                "key" => as_text(&keys),
                "value" => as_text(&values),
                "key_bytes" => Arc::new(keys.clone()),
                _ => Arc::new(values.clone()),
            }
        };
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(schema.clone(), schema.fields().iter().map(column).collect(), &options)?)
    }
}

/// `NULL` for bytes that PostgreSQL would not take as text.
fn as_text(cells: &BinaryArray) -> ArrayRef {
    let texts = cells.iter().map(|bytes| str::from_utf8(bytes?).ok().filter(|text| !text.contains('\0')));
    Arc::new(StringArray::from_iter(texts))
}
