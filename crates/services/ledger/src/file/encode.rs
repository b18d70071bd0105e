//! From columns to a file.

use bytes::Bytes;
use weir_catalog::Tokenizer;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, File, TableSchema};

use super::sections::{Kind, Sections};
use super::whole::ColumnWriter;
use super::{Chunk, Listed, epoch_position};
use crate::column::{Column, Values};
use crate::order::{Keys, ranks_of};

/// A lookup reads one whole file of each run, and each file costs the catalog an entry until it is indexed.
pub(crate) const FILE_ROWS: usize = 16 * 1024;
/// A file also ends once its strings are this long.
pub(crate) const FILE_STRING_BYTES: usize = 1 << 20;

/// A file that is yet to be written. Its span has only its length.
pub(crate) struct EncodedFile {
    pub bytes: Bytes,
    pub listed: Listed,
}

impl EncodedFile {
    pub(super) fn new(bytes: Bytes, mut listed: Listed) -> Self {
        listed.file.span = Span { extent: ExtentId(0), offset: 0, length: bytes.len() as u64 };
        Self { bytes, listed }
    }
}

/// Encodes stored columns as a file that needs no other. They may lack the epoch. A numeric outside the key may be an integer.
pub(crate) fn encode(schema: &TableSchema, mut columns: &[Column], tokenizer: &Tokenizer) -> EncodedFile {
    let file = describe(schema, columns, tokenizer);
    // A writer's files, which lack the epoch, are merged before anything asks for the ranges of their columns.
    let is_merged = columns.len() > epoch_position(schema);
    if file.epochs.first == file.epochs.last {
        columns = &columns[..epoch_position(schema)];
    }
    let expected_bytes = columns.iter().map(Column::bytes).sum::<usize>() / 2;
    let (mut sections, mut chunks) = (Sections::new(Kind::Whole, file.rows as usize, expected_bytes), Vec::new());
    let (mut writer, mut starts) = (ColumnWriter::default(), Vec::new());
    for (position, column) in columns.iter().enumerate() {
        let mut first_needed = position;
        let bytes = sections.add(|out| first_needed = writer.put(column, position < schema.key_columns, out));
        starts.push(bytes.start);
        chunks.extend(is_merged.then(|| Chunk {
            bytes,
            first_needed_byte: starts[first_needed],
            has_nulls: !column.nulls.is_empty(),
            values: range_of(column),
        }));
    }
    EncodedFile::new(sections.finish(), Listed { chunks: chunks.into(), ..file.into() })
}

/// What the catalog or an index says of a file with these `columns`, but for where it lies.
pub(super) fn describe(schema: &TableSchema, columns: &[Column], tokenizer: &Tokenizer) -> File {
    let rows = columns[0].len();
    let keys = schema.is_keyed().then(|| Keys::new(&columns[..schema.key_columns], tokenizer));
    let [first, last] = [0, rows - 1].map(|row| keys.as_ref().map_or((0, 0), |keys| keys.position(row)));
    let epochs = columns.get(epoch_position(schema)).and_then(range_of).unwrap_or_default();
    File {
        span: Span { extent: ExtentId(0), offset: 0, length: 0 },
        rows: rows as u64,
        tokens: Bounds { first: first.0, last: last.0 },
        first_rank: first.1,
        last_rank: last.1,
        string_bytes: columns.iter().map(|column| column.string_bytes(0..rows) as u64).sum(),
        epochs: Bounds { first: Epoch(epochs.first as u64), last: Epoch(epochs.last as u64) },
        is_index: false,
        ranks: if schema.key_columns == 2 { range_of(&columns[1]).map(ranks_of) } else { None },
        linked_rows: 0,
    }
}

fn range_of(column: &Column) -> Option<Bounds<i64>> {
    let Values::Integers(values) = &column.values else { return None };
    Bounds::around(values.iter().copied().map(Bounds::only))
}
