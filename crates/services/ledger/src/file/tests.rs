use bytes::Bytes;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use weir_catalog::Tokenizer;
use weir_catalog::ledger::{ColumnType, TableSchema};

use super::{FILE_ROWS, encode};
use crate::column::Values;

fn read_by_the_library(file: Bytes) -> Vec<i64> {
    let reader = SerializedFileReader::new(file).unwrap();
    reader.get_row_iter(None).unwrap().map(|row| row.unwrap().get_long(0).unwrap()).collect()
}

#[test]
fn integers_of_every_width_and_count_come_back() {
    let (schema, tokenizer) = (TableSchema::new("numbers").column("value", ColumnType::BigInt), Tokenizer::new(1));
    for bits in 0..=64 {
        for count in [1, 2, 64, 65, 66, 256, 257, 258, 700] {
            for base in [0, -77, i64::MAX, i64::MIN] {
                // The first are alike, or wide ones would be taken for random ids, and not be packed.
                let noise = |row| tokenizer.integer(row).0.unbounded_shr(64 - bits) * u64::from(count < 99 || row > 64);
                let values: Vec<_> = (0..count).map(|row| base.wrapping_add_unsigned(noise(row))).collect();
                let file = encode(&schema, vec![Values::Integers(values.clone()).into()], &tokenizer);
                assert_eq!(read_by_the_library(file.bytes), values, "{count} values of {bits} bits from {base}");
            }
        }
    }
}

/// A writer keeps files in memory until their lengths add up to an append, which for such files takes millions of rows.
#[test]
fn a_file_of_rows_that_are_alike_takes_no_more_memory_than_its_length() {
    let schema = TableSchema::new("numbers").column("value", ColumnType::BigInt);
    let file = encode(&schema, vec![Values::Integers(vec![7; FILE_ROWS]).into()], &Tokenizer::new(1));
    let bytes = file.bytes.try_into_mut().unwrap();
    assert!(bytes.capacity() <= bytes.len(), "a file of {} bytes takes {}", bytes.len(), bytes.capacity());
}
