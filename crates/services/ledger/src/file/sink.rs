//! Writing files to the stores, many in one append.

use weir_catalog::extents::Span;
use weir_catalog::ledger::{Bounds, File};
use weir_store::{Appender, Written};

use super::index::encode_index;
use super::{EncodedFile, Listed};

/// Files wait in memory until there are this many bytes of them.
const APPEND_BYTES: usize = 16 << 20;

/// Writes files, and keeps their extents alive for as long as it lives.
pub(crate) struct FileSink<'a> {
    appender: &'a Appender,
    waiting: Vec<(EncodedFile, bool)>,
    waiting_bytes: usize,
    files: Vec<Listed>,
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
    pub async fn push_index(&mut self, listed: &[Listed]) {
        let files = Vec::from_iter(listed.iter().map(|it| it.file));
        let index = EncodedFile {
            bytes: encode_index(listed).into(),
            ranks: files.iter().map(|file| file.ranks).collect::<Option<Vec<_>>>().and_then(Bounds::around),
            chunks: Vec::new(),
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
    pub async fn finish(&mut self) -> Vec<Listed> {
        self.append(Confirmation::Now).await;
        std::mem::take(&mut self.files)
    }

    /// As [`Self::finish`], but leaves it to the caller's own command to confirm the last append.
    pub async fn stage(&mut self) -> Vec<File> {
        self.append(Confirmation::Later).await;
        self.files.drain(..).map(|listed| listed.file).collect()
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
            let EncodedFile { bytes, rows, tokens, first_rank, last_rank, string_bytes, epochs, ranks, chunks } = file;
            let span = written.span.slice(start..start + bytes.len() as u64);
            let rows = rows as u64;
            let file = File { span, rows, tokens, first_rank, last_rank, string_bytes, epochs, is_index, ranks };
            self.files.push(Listed { file, chunks: chunks.into() });
            start += span.length;
        }
        self.written.push(written);
    }
}
