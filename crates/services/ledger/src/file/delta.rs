//! A column of integers without nulls, as one page in Parquet's `DELTA_BINARY_PACKED`.
//!
//! The library frames the page, and reads it back. Only the packing is done here, since the library's branches on
//! every value. `journal/cost-of-output.md` has the measurements.

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

/// The deltas of a miniblock have one width, and those of a block one base.
const MINIBLOCK: usize = 64;
const MINIBLOCKS: usize = 4;
const BLOCK: usize = MINIBLOCK * MINIBLOCKS;

/// Adds `values`, of which there is at least one, as the next column of `group`.
pub(super) fn append(
    group: &mut SerializedRowGroupWriter<'_, Vec<u8>>,
    column: ColumnDescPtr,
    values: &[i64],
) -> Result<()> {
    let packed = Bytes::from(pack(values));
    let size = packed.len();
    let page = Page::DataPage {
        buf: packed,
        num_values: values.len() as u32,
        encoding: Encoding::DELTA_BINARY_PACKED,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    let mut chunk = TrackedWrite::new(Vec::with_capacity(size + 64));
    SerializedPageWriter::new(&mut chunk).write_page(CompressedPage::new(page, size))?;
    let chunk = Bytes::from(chunk.into_inner()?);
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::DELTA_BINARY_PACKED])
        .set_num_values(values.len() as i64)
        .set_total_compressed_size(chunk.len() as i64)
        .set_total_uncompressed_size(chunk.len() as i64)
        .set_data_page_offset(0)
        .build()?;
    let (bytes_written, rows_written) = (chunk.len() as u64, values.len() as u64);
    let (bloom_filter, column_index, offset_index) = (None, None, None);
    let close = ColumnCloseResult { bytes_written, rows_written, metadata, bloom_filter, column_index, offset_index };
    group.append_column(&chunk, close)
}

fn pack(values: &[i64]) -> Vec<u8> {
    let mut output = Vec::with_capacity(size_of_val(values) + 1024);
    for number in [BLOCK as u64, MINIBLOCKS as u64, values.len() as u64, zigzag(values[0])] {
        put_varint(&mut output, number);
    }
    for (before, after) in values.chunks(BLOCK).zip(values[1..].chunks(BLOCK)) {
        let mut deltas = [0; BLOCK];
        let mut base = i64::MAX;
        for (delta, (before, after)) in deltas.iter_mut().zip(before.iter().zip(after)) {
            *delta = after.wrapping_sub(*before);
            base = base.min(*delta);
        }
        deltas[..after.len()].iter_mut().for_each(|delta| *delta = delta.wrapping_sub(base));
        put_varint(&mut output, zigzag(base));
        let miniblocks = deltas.as_chunks::<MINIBLOCK>().0;
        let widths: [u8; MINIBLOCKS] = std::array::from_fn(|index| width(&miniblocks[index]));
        output.extend_from_slice(&widths);
        miniblocks.iter().zip(widths).for_each(|(deltas, width)| put_miniblock(&mut output, deltas, width));
    }
    output
}

/// Beyond 56 bits, a value and the bits left over from the one before might not fit a word, so it takes a whole one.
fn width(deltas: &[i64; MINIBLOCK]) -> u8 {
    match i64::BITS - deltas.iter().fold(0, |all, delta| all | delta).leading_zeros() {
        57.. => 64,
        bits => bits as u8,
    }
}

fn put_miniblock(output: &mut Vec<u8>, deltas: &[i64; MINIBLOCK], width: u8) {
    match width {
        0 => return,
        64 => return output.extend(deltas.iter().flat_map(|delta| delta.to_le_bytes())),
        _ => {}
    }
    const MOST_BYTES: usize = MINIBLOCK * 8;
    let mut packed = [0; MOST_BYTES + 8];
    let (mut pending, mut bits) = (0u64, 0u32);
    for &delta in deltas {
        // A whole word is always stored, and the next store covers its unfinished end.
        let (start, filled) = (bits as usize / 8 % MOST_BYTES, bits % 8);
        pending |= (delta as u64) << filled;
        packed[start..start + 8].copy_from_slice(&pending.to_le_bytes());
        pending >>= (filled + u32::from(width)) & 56;
        bits = bits.wrapping_add(width.into());
    }
    output.extend_from_slice(&packed[..bits as usize / 8]);
}

fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn put_varint(output: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}
