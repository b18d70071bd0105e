//! Indexes, which list files and say what is known of their columns.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_catalog::extents::Span;
use weir_catalog::ledger::{Bounds, File};
use weir_runtime::Format;

use super::{EncodedFile, released};
use crate::error::ReadError;

const INDEX_FORMAT: Format = Format { name: "an index of the ledger's files", oldest: 2, version: 3 };

/// A file, with what an index says of its columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub file: File,
    /// One for each column in the file. There are none unless a merge wrote both the file and its index.
    pub chunks: Arc<[Chunk]>,
    /// The files that come before it in its chain, oldest first. A linked file is always listed in an index.
    pub earlier: Arc<[Span]>,
}

/// One column of a file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chunk {
    /// Where it lies in the file.
    pub bytes: Range<u32>,
    /// Where the columns begin that it takes to decode it. As a rule that is where it does.
    pub first_needed_byte: u32,
    pub has_nulls: bool,
    /// A range around its values, if they are integers or times.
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
        Self { file, chunks: Arc::default(), earlier: Arc::default() }
    }
}

impl Listed {
    /// All files that it takes to read this one, which is the last of them.
    pub fn chain(&self) -> impl Iterator<Item = Span> {
        self.earlier.iter().copied().chain([self.file.span])
    }

    /// The part of the file that must be read to decode the stored columns at `positions`.
    pub fn bytes_of(&self, positions: &[usize]) -> Range<u64> {
        if self.chunks.is_empty() && !positions.is_empty() {
            return 0..self.file.span.length;
        }
        let chunks =
            positions.iter().filter_map(|&position| self.chunks.get(position)).filter(|it| !it.bytes.is_empty());
        let ranges = chunks.filter(|chunk| chunk.constant().is_none()).map(|it| it.first_needed_byte..it.bytes.end);
        let all = ranges.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end)).unwrap_or_default();
        all.start.into()..all.end.into()
    }
}

/// Names all that the ledger stores, beside its files.
pub fn show_formats(sampler: &mut impl weir_runtime::Sampler) {
    sampler.packed::<(Vec<Listed>, usize)>(&format!("index of the ledger's files {}", INDEX_FORMAT.version));
}

/// An index of at least one file. The last `adjoining` of them have no place yet, and will lie just before the index.
pub(super) fn encode_index(listed: &[Listed], adjoining: usize) -> EncodedFile {
    let bytes = postcard::to_stdvec(&(INDEX_FORMAT.version, listed, adjoining)).expect("files can be encoded");
    let files = || listed.iter().map(|it| it.file);
    let index = File {
        span: listed[0].file.span,
        rows: files().map(|file| file.rows).sum(),
        tokens: Bounds::around(files().map(|file| file.tokens)).expect("an index is not empty"),
        first_rank: 0,
        last_rank: u64::MAX,
        string_bytes: files().map(|file| file.string_bytes).sum(),
        epochs: Bounds::around(files().map(|file| file.epochs)).expect("an index is not empty"),
        is_index: true,
        ranks: files().map(|file| file.ranks).collect::<Option<Vec<_>>>().and_then(Bounds::around),
        linked_rows: files().map(|file| file.linked_rows).sum(),
    };
    EncodedFile::new(bytes.into(), index.into())
}

/// What the index at `span` lists: files, or the indexes that an epoch's writers made.
pub(crate) fn decode_index(bytes: &[u8], mut span: Span) -> Result<Vec<Listed>, ReadError> {
    let undecodable = |error: postcard::Error| ReadError::Undecodable(error.to_string());
    let (version, files) = postcard::take_from_bytes::<u32>(bytes).map_err(undecodable)?;
    if INDEX_FORMAT.check(version).map_err(|unknown| ReadError::Undecodable(unknown.to_string()))? == 2 {
        return released::decode_index(files).map_err(undecodable);
    }
    let (mut files, adjoining): (Vec<Listed>, usize) = postcard::from_bytes(files).map_err(undecodable)?;
    for Listed { file, .. } in files.iter_mut().rev().take(adjoining) {
        span.offset = span.offset.checked_sub(file.span.length).ok_or(weir_packed::Error::Invalid)?;
        file.span = Span { length: file.span.length, ..span };
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use weir_catalog::extents::{ExtentId, Span};

    fn decode_index(bytes: &[u8]) -> Result<Vec<super::Listed>, crate::ReadError> {
        super::decode_index(bytes, Span { extent: ExtentId(1), offset: 0, length: bytes.len() as u64 })
    }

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
