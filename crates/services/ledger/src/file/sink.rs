//! Writing files to the stores, many in one append.

use weir_catalog::extents::Span;
use weir_catalog::ledger::{Bounds, File};
use weir_runtime::Format;
use weir_store::{Appender, Written};

use super::EncodedFile;
use crate::error::ReadError;

/// Files wait in memory until there are this many bytes of them.
const APPEND_BYTES: usize = 16 << 20;

/// Writes files, and keeps their extents alive for as long as it lives.
pub(crate) struct FileSink<'a> {
    appender: &'a Appender,
    waiting: Vec<(EncodedFile, bool)>,
    waiting_bytes: usize,
    files: Vec<File>,
    written: Vec<Written>,
}

enum Confirmation {
    Now,
    Later,
}

impl<'a> FileSink<'a> {
    pub fn new(appender: &'a Appender) -> Self {
        Self { appender, waiting: Vec::new(), waiting_bytes: 0, files: Vec::new(), written: Vec::new() }
    }

    pub async fn push(&mut self, file: EncodedFile) {
        self.enqueue(file, false).await;
    }

    /// Adds an index of `files`, of which there is at least one.
    pub async fn push_index(&mut self, files: &[File]) {
        let index = EncodedFile {
            bytes: postcard::to_stdvec(&(INDEX_FORMAT.version, files)).expect("files can be encoded").into(),
            rows: files.iter().map(|file| file.rows as usize).sum(),
            tokens: Bounds::around(files.iter().map(|file| file.tokens)).expect("an index is not empty"),
            first_rank: 0,
            last_rank: u64::MAX,
            string_bytes: files.iter().map(|file| file.string_bytes).sum(),
            epochs: Bounds::around(files.iter().map(|file| file.epochs)).expect("an index is not empty"),
        };
        self.enqueue(index, true).await;
    }

    /// Makes all that was pushed durable, and returns the files pushed since the last call, in order.
    pub async fn finish(&mut self) -> Vec<File> {
        self.append(Confirmation::Now).await;
        std::mem::take(&mut self.files)
    }

    /// As [`Self::finish`], but leaves it to the caller's own command to confirm the last append.
    pub async fn stage(&mut self) -> Vec<File> {
        self.append(Confirmation::Later).await;
        std::mem::take(&mut self.files)
    }

    /// Every append so far.
    pub fn written(&self) -> Vec<Span> {
        self.written.iter().map(|written| written.span).collect()
    }

    async fn enqueue(&mut self, file: EncodedFile, is_index: bool) {
        self.waiting_bytes += file.bytes.len();
        self.waiting.push((file, is_index));
        if self.waiting_bytes >= APPEND_BYTES {
            self.append(Confirmation::Now).await;
        }
    }

    async fn append(&mut self, confirmation: Confirmation) {
        if self.waiting.is_empty() {
            return;
        }
        let parts: Vec<_> = self.waiting.iter().map(|(file, _)| file.bytes.clone()).collect();
        let written = match confirmation {
            Confirmation::Now => self.appender.write_parts(&parts).await,
            Confirmation::Later => self.appender.stage_parts(&parts).await,
        };
        self.waiting_bytes = 0;
        let mut start = 0;
        for (file, is_index) in self.waiting.drain(..) {
            let EncodedFile { bytes, rows, tokens, first_rank, last_rank, string_bytes, epochs } = file;
            let span = written.span.slice(start..start + bytes.len() as u64);
            let rows = rows as u64;
            self.files.push(File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index });
            start += span.length;
        }
        self.written.push(written);
    }
}

/// Names all that the ledger stores, beside Parquet.
pub fn show_formats(sampler: &mut impl weir_runtime::Sampler) {
    sampler.packed::<Vec<File>>(&format!("index of the ledger's files {}", INDEX_FORMAT.version));
}

const INDEX_FORMAT: Format = Format { name: "an index of the ledger's files", oldest: 2, version: 2 };

/// The files that an index lists. None of them is an index.
pub(crate) fn decode_index(bytes: &[u8]) -> Result<Vec<File>, ReadError> {
    let undecodable = |error: postcard::Error| ReadError::Undecodable(error.to_string());
    let (version, files) = postcard::take_from_bytes::<u32>(bytes).map_err(undecodable)?;
    INDEX_FORMAT.check(version).map_err(|unknown| ReadError::Undecodable(unknown.to_string()))?;
    postcard::from_bytes(files).map_err(undecodable)
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_index_of_another_format_is_not_read() {
        let refusal = super::decode_index(&[1, 0xff]).unwrap_err().to_string();
        assert!(refusal.contains("an index of the ledger's files has format 1,"), "{refusal}");
    }
}
