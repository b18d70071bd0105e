//! Files that are written before their transaction is prepared, because one epoch has more output than fits in memory.
//!
//! Only this process holds them. If it dies they are deleted, and the epoch is replayed.

use std::cell::RefCell;
use std::rc::Rc;

use weir_catalog::extents::{ConfirmSpan, Span};
use weir_catalog::ledger::{File, Refusal};
use weir_runtime::faults::reached;
use weir_store::Written;

use super::{Ledger, RowBuffer};
use crate::file::FileSink;

/// The files of one part of a buffer.
#[derive(Clone, Debug)]
pub(super) struct EarlyPart {
    pub files: Vec<File>,
    pub rows: usize,
    written: Rc<[Written]>,
}

impl Ledger {
    /// Writes the rows of `buffers`, whose tables have been declared, as the files that [`Ledger::prepare`] would make of
    /// them. They stay in their transaction. Use no buffer until this has ended.
    pub async fn write_early(&self, buffers: &RefCell<Vec<RowBuffer>>) {
        reached("output-is-parked");
        let (mut sink, tables, mut parts) = (FileSink::new(&self.extents.appender), buffers.borrow().len(), Vec::new());
        for table in 0..tables {
            let schema = buffers.borrow()[table].schema().clone();
            let taken = buffers.borrow_mut()[table].take_from_memory();
            for cells in taken {
                parts.push((table, cells.rows(), self.encode(&schema, &cells, None, &mut sink).await.len()));
            }
        }
        let mut files = sink.finish().await.into_iter().map(|listed| listed.file);
        let written = Rc::<[Written]>::from(sink.into_written());
        for (table, rows, count) in parts {
            let part = EarlyPart { files: files.by_ref().take(count).collect(), rows, written: written.clone() };
            buffers.borrow_mut()[table].early.push(part);
        }
    }

    /// Fails if any of the early `appends` is gone. Unlike the other files, those cannot be written again.
    pub(super) async fn check_early(&self, appends: &[Span]) -> Result<(), Refusal> {
        for &span in appends {
            let confirmed = self.meta.execute(ConfirmSpan(span)).await;
            confirmed.map_err(gone)?;
        }
        Ok(())
    }

    /// Fails if no store has one of the early `appends` any more, though the catalog would still take it.
    pub(super) async fn find_early(&self, appends: &[Span]) -> Result<(), Refusal> {
        let lasts = appends.chunk_by(|one, next| one.extent == next.extent).filter_map(<[Span]>::last);
        for span in lasts.filter(|span| !span.extent.is_object()) {
            let length = span.length.min(1);
            self.store
                .read(Span { offset: span.offset + (span.length - length), length, ..*span })
                .await
                .map_err(gone)?;
        }
        Ok(())
    }
}

fn gone(cause: impl std::fmt::Display) -> Refusal {
    Refusal::Files(format!("rows that were written early are gone: {cause}"))
}

/// The appends that hold the early files of `buffers`.
pub(super) fn early_appends(buffers: &[&RowBuffer]) -> Vec<Span> {
    let parts = buffers.iter().flat_map(|buffer| &buffer.early);
    let mut spans = Vec::from_iter(parts.flat_map(|part| part.written.iter()).map(|written| written.span));
    spans.sort_unstable_by_key(|span| (span.extent, span.offset));
    spans.dedup();
    spans
}
