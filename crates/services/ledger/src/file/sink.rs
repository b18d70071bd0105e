//! Writing files to the stores, many in one append.

use bytes::Bytes;
use weir_catalog::extents::Span;
use weir_store::{Appender, Carried, Carrier, Written};

use super::index::encode_index;
use super::{EncodedFile, Listed};

/// Files wait in memory until there are this many bytes of them.
const APPEND_BYTES: usize = 16 << 20;

/// Writes files, and keeps their extents alive for as long as it lives.
pub(crate) struct FileSink<'a> {
    appender: &'a Appender,
    files: Vec<Listed>,
    /// The bytes of the last of `files`, which have no place yet.
    waiting: Vec<Bytes>,
    waiting_bytes: usize,
    written: Vec<Written>,
}

impl<'a> FileSink<'a> {
    pub fn new(appender: &'a Appender) -> Self {
        Self { appender, waiting: Vec::new(), waiting_bytes: 0, files: Vec::new(), written: Vec::new() }
    }

    pub async fn push(&mut self, EncodedFile { bytes, listed }: EncodedFile) {
        self.waiting_bytes += bytes.len();
        self.waiting.push(bytes);
        self.files.push(listed);
        if self.waiting_bytes >= APPEND_BYTES {
            self.append().await;
        }
    }

    /// Adds an index of `files` that have been written, of which there is at least one.
    pub async fn push_index(&mut self, files: &[Listed]) {
        self.push(encode_index(files, 0)).await;
    }

    /// Adds an index of the last `count` files that were pushed. It needs no append of its own.
    pub async fn push_index_of_last(&mut self, count: usize) {
        let index = encode_index(&self.files[self.files.len() - count..], self.waiting.len().min(count));
        self.push(index).await;
    }

    /// Makes all that was pushed durable, and returns the files pushed since the last call, in order.
    pub async fn finish(&mut self) -> Vec<Listed> {
        self.append().await;
        std::mem::take(&mut self.files)
    }

    /// As [`Self::finish`], but leaves it to the caller's own command to confirm the last append, which the
    /// rider of `carrier` may share.
    pub async fn stage(&mut self, carrier: Option<Carrier>) -> (Vec<Listed>, Option<Carried>) {
        if self.waiting.is_empty() {
            return (std::mem::take(&mut self.files), None);
        }
        let (written, carried) = match carrier {
            Some(carrier) => carrier.stage(self.appender, &self.waiting).await,
            None => (self.appender.stage_parts(&self.waiting).await, None),
        };
        self.place(written);
        (std::mem::take(&mut self.files), carried)
    }

    /// How many bytes it has put on the stores, and how many that would be with those that wait and so many `more`.
    pub fn bytes_on_stores(&self, more: usize) -> (u64, u64) {
        let spans = self.written.iter().map(|written| written.span).filter(|span| !span.extent.is_object());
        let (written, coming) = (spans.map(|span| span.length).sum(), (self.waiting_bytes + more) as u64);
        (written, if self.appender.would_use_bucket(coming) { written } else { written + coming })
    }

    /// Every append so far.
    pub fn written(&self) -> Vec<Span> {
        self.written.iter().map(|written| written.span).collect()
    }

    /// The same, each with what keeps it alive.
    pub fn into_written(self) -> Vec<Written> {
        self.written
    }

    async fn append(&mut self) {
        if !self.waiting.is_empty() {
            let written = self.appender.write_parts(&self.waiting).await;
            self.place(written);
        }
    }

    fn place(&mut self, written: Written) {
        let (first, mut start) = (self.files.len() - self.waiting.len(), 0);
        for Listed { file, .. } in &mut self.files[first..] {
            file.span = written.span.slice(start..start + file.span.length);
            start += file.span.length;
        }
        (self.waiting, self.waiting_bytes) = Default::default();
        self.written.push(written);
    }
}
