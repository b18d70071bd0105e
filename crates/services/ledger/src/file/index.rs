//! Indexes, which list files and say what is known of their columns.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, File};
use weir_released::catalog::ledger as released;
use weir_runtime::Format;

use crate::error::ReadError;

const INDEX_FORMAT: Format = Format { name: "an index of the ledger's files", oldest: 2, version: 3 };

/// A file, with what an index says of its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub file: File,
    /// One for each column in the file. There are none unless a merge wrote both the file and its index.
    pub chunks: Arc<[Chunk]>,
}

/// One column of a file: all that it takes to decode it without the file's footer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Where it lies in the file.
    pub bytes: Range<u32>,
    /// Whether it is stored as 64-bit integers, which a numeric may or may not be.
    pub is_integers: bool,
    pub has_nulls: bool,
    /// If so, a range around them.
    pub values: Option<Bounds<i64>>,
}

impl Chunk {
    /// The value of every row, if they all have the same. Nothing need be read then.
    pub fn constant(&self) -> Option<i64> {
        self.values.filter(|values| values.first == values.last && !self.has_nulls).map(|values| values.first)
    }
}

impl From<File> for Listed {
    fn from(file: File) -> Self {
        Self { file, chunks: Arc::default() }
    }
}

impl Listed {
    /// The part of the file that must be read to decode the stored columns at `positions`.
    pub fn bytes_of(&self, positions: &[usize]) -> Range<u64> {
        if self.chunks.is_empty() && !positions.is_empty() {
            return 0..self.file.span.length;
        }
        let chunks = positions.iter().filter_map(|&position| self.chunks.get(position));
        let ranges = chunks.filter(|chunk| chunk.constant().is_none()).map(|chunk| chunk.bytes.clone());
        let all = ranges.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end)).unwrap_or_default();
        all.start.into()..all.end.into()
    }
}

/// Names all that the ledger stores, beside Parquet.
pub fn show_formats(sampler: &mut impl weir_runtime::Sampler) {
    sampler.packed::<Vec<Listed>>(&format!("index of the ledger's files {}", INDEX_FORMAT.version));
}

pub(super) fn encode_index(files: &[Listed]) -> Vec<u8> {
    postcard::to_stdvec(&(INDEX_FORMAT.version, files)).expect("files can be encoded")
}

/// The files that an index lists. None of them is an index.
pub(crate) fn decode_index(bytes: &[u8]) -> Result<Vec<Listed>, ReadError> {
    let undecodable = |error: postcard::Error| ReadError::Undecodable(error.to_string());
    let (version, files) = postcard::take_from_bytes::<u32>(bytes).map_err(undecodable)?;
    match INDEX_FORMAT.check(version).map_err(|unknown| ReadError::Undecodable(unknown.to_string()))? {
        2 => postcard::from_bytes(files).map(|files: Vec<_>| files.into_iter().map(converted).collect()),
        _ => postcard::from_bytes(files),
    }
    .map_err(undecodable)
}

fn converted(old: released::File) -> Listed {
    let released::File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index } = old;
    let span = Span { extent: ExtentId(span.extent.0), offset: span.offset, length: span.length };
    let tokens = Bounds { first: tokens.first, last: tokens.last };
    let epochs = Bounds { first: Epoch(epochs.first.0), last: Epoch(epochs.last.0) };
    File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index, ranks: None }.into()
}

#[cfg(test)]
mod tests {
    use super::decode_index;

    #[test]
    fn an_index_of_another_format_is_not_read() {
        let refusal = decode_index(&[1, 0xff]).unwrap_err().to_string();
        assert!(refusal.contains("an index of the ledger's files has format 1,"), "{refusal}");
    }

    #[test]
    fn an_index_of_the_first_release_is_read() {
        let [listed] = decode_index(&[2, 1, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 0]).unwrap().try_into().unwrap();
        let file = listed.file;
        assert_eq!((file.span.extent.0, file.span.length, file.rows, file.tokens.last), (7, 9, 10, 12));
        assert_eq!((file.last_rank, file.epochs.last.0, file.ranks, listed.bytes_of(&[1])), (14, 17, None, 0..9));
    }
}
