//! The ledger's columns and values as Arrow's. Vectors are handed over, not copied.

use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, BooleanBufferBuilder, Decimal128Array, Float64Array, Int64Array, RecordBatch,
    RecordBatchOptions, StringArray, TimestampMicrosecondArray,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::common::ScalarValue;
use weir_ledger::{Batch, Column, ColumnSchema, ColumnType, Relation, Strings, Value, Values};

use crate::error::Result;

pub(super) fn schema(relation: &Relation) -> SchemaRef {
    let field = |column: &ColumnSchema| Field::new(&column.name, data_type(column.kind), column.nullable);
    Arc::new(Schema::new(relation.columns.iter().map(field).collect::<Vec<_>>()))
}

pub(crate) fn data_type(kind: ColumnType) -> DataType {
    match kind {
        ColumnType::BigInt => DataType::Int64,
        ColumnType::Numeric { scale } => DataType::Decimal128(38, scale as i8),
        ColumnType::Double => DataType::Float64,
        ColumnType::Text => DataType::Utf8,
        ColumnType::Bytes => DataType::Binary,
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
    }
}

pub(super) fn record_batch(batch: Batch, schema: &SchemaRef) -> Result<RecordBatch> {
    let arrays = batch.columns.into_iter().zip(schema.fields()).map(|(column, field)| array(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_>>()?, &options)?)
}

fn array(column: Column, data_type: &DataType) -> Result<ArrayRef> {
    let nulls = (!column.nulls.is_empty()).then(|| null_buffer(&column));
    Ok(match (column.values, data_type) {
        (Values::Integers(values), DataType::Int64) => Arc::new(Int64Array::new(values.into(), nulls)),
        (Values::Integers(values), _) => {
            Arc::new(TimestampMicrosecondArray::new(values.into(), nulls).with_data_type(data_type.clone()))
        }
        (Values::Numerics(values), _) => {
            Arc::new(Decimal128Array::new(values.into(), nulls).with_data_type(data_type.clone()))
        }
        (Values::Doubles(values), _) => Arc::new(Float64Array::new(values.into(), nulls)),
        (Values::Booleans(values), _) => Arc::new(BooleanArray::new(values.into(), nulls)),
        (Values::Strings(Strings { offsets, data }), DataType::Utf8) => {
            Arc::new(StringArray::try_new(OffsetBuffer::new(offsets.into()), data.into(), nulls)?)
        }
        (Values::Strings(Strings { offsets, data }), _) => {
            Arc::new(BinaryArray::try_new(OffsetBuffer::new(offsets.into()), data.into(), nulls)?)
        }
    })
}

fn null_buffer(column: &Column) -> NullBuffer {
    let mut valid = BooleanBufferBuilder::new(column.len());
    valid.append_n(column.len(), true);
    column.nulls.iter().for_each(|row| valid.set_bit(*row as usize, false));
    NullBuffer::new(valid.finish())
}

/// A constant as a cell of a key column, if it has exactly that column's type.
pub(super) fn key_value(constant: &ScalarValue, kind: ColumnType) -> Option<Value> {
    match constant {
        // A view's narrower integers are stored as `bigint`.
        ScalarValue::Int16(value) if kind == ColumnType::BigInt => value.map(|it| Value::Integer(it.into())),
        ScalarValue::Int32(value) if kind == ColumnType::BigInt => value.map(|it| Value::Integer(it.into())),
        _ if constant.data_type() != data_type(kind) => None,
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value.map(Value::Integer),
        ScalarValue::Decimal128(units, ..) => units.map(Value::Numeric),
        ScalarValue::Boolean(value) => value.map(Value::Boolean),
        ScalarValue::Utf8(text) => text.clone().map(String::into_bytes).map(Value::String),
        ScalarValue::Binary(bytes) => bytes.clone().map(Value::String),
        _ => None,
    }
}
