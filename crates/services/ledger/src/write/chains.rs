//! What a writer remembers of the files that it wrote for the last epoch, in order to link the next to them.

use std::collections::VecDeque;

use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::ledger::TableSchema;
use weir_runtime::faults::reached;

use super::cells::Cells;
use crate::file::{Contents, EncodedFile, FILE_STRING_BYTES, LONGEST_CHAIN, Listed, encode};
use crate::order::tokens;

/// A chain takes at most this many times the bytes of its first file. Whoever wants only its last file reads all of them.
const MOST_CHAIN_GROWTH: u64 = 3;
/// Linking to a shorter file would save less than its place in an index takes.
const FEWEST_BYTES: u64 = 256;
/// A file may be this many times the usual size, so that it can end where the one before it did.
pub(super) const MOST_OVERSIZE: usize = 2;
/// After this many epochs without a link, a table's keys probably never come again, as when they include a time.
/// Only the rows of its first files are then kept, which show if that changes.
const MOST_UNLINKED_EPOCHS: usize = 3;
const FILES_ALWAYS_KEPT: usize = 2;

/// The files that a transaction wrote to a table.
#[derive(Default)]
pub(super) struct ChainEnds {
    /// In order.
    files: VecDeque<ChainEnd>,
    /// How many epochs in a row, up to this transaction's, have linked no file.
    pub unlinked_epochs: usize,
}

struct ChainEnd {
    first_token: u32,
    /// Its rows and all files of its chain, if that may go on.
    open: Option<(Contents, Vec<Span>)>,
}

impl ChainEnds {
    /// `contents` are what [`ChainEnds::next_file`] gave with each of the `files`, which now have their places.
    pub fn new(files: &[Listed], contents: Vec<Option<Contents>>, unlinked_before: usize) -> ChainEnds {
        let end = |(listed, contents): (&Listed, Option<_>)| ChainEnd {
            first_token: listed.file.tokens.first,
            open: contents.map(|contents| (contents, listed.chain().collect())),
        };
        let has_linked = files.iter().any(|listed| !listed.earlier.is_empty());
        let unlinked_epochs = if has_linked { 0 } else { unlinked_before + 1 };
        ChainEnds { files: files.iter().zip(contents).map(end).collect(), unlinked_epochs }
    }

    /// Whether the rows of the next transaction's file with this `number` are worth their memory.
    pub fn is_worth_keeping(&self, number: usize) -> bool {
        self.unlinked_epochs < MOST_UNLINKED_EPOCHS || number < FILES_ALWAYS_KEPT
    }

    /// Makes a file of the first of `rows`, which are in order. Also gives its contents, if a later file may be linked to it.
    pub fn next_file(
        &mut self,
        schema: &TableSchema,
        cells: &Cells,
        rows: &[u32],
        tokenizer: &Tokenizer,
    ) -> (EncodedFile, Option<Contents>) {
        let token = |row: u32| tokens(&cells.keys(&[row], 1)[0], tokenizer)[0];
        while self.files.get(1).is_some_and(|next| next.first_token <= token(rows[0])) {
            self.files.pop_front();
        }
        let (before, usual) = (self.files.pop_front().and_then(|end| end.open), cells.rows_that_fit(rows, 1));
        let alike = before.as_ref().map(|_| {
            self.files.front().map_or(rows.len(), |next| rows.partition_point(|&row| token(row) < next.first_token))
        });
        let count = alike.filter(|&count| 4 * count >= usual && count <= cells.rows_that_fit(rows, MOST_OVERSIZE));
        let mut contents = Contents::new(cells.file(&rows[..count.unwrap_or(usual)], schema.key_columns));
        let linked =
            before.and_then(|(before, chain)| contents.link((&before, &chain), room(&chain), schema, tokenizer));
        linked.as_ref().inspect(|_| reached("ledger-file-linked"));
        let file = linked.unwrap_or_else(|| encode(schema, &contents.columns, tokenizer));

        let chain = Vec::from_iter(file.listed.chain());
        let may_go_on = schema.is_keyed()
            && chain.len() < LONGEST_CHAIN
            && chain[0].length >= FEWEST_BYTES
            && file.listed.file.string_bytes as usize <= MOST_OVERSIZE * FILE_STRING_BYTES;
        (file, may_go_on.then_some(contents))
    }
}

/// How many more bytes `chain` may take.
fn room(chain: &[Span]) -> u64 {
    (MOST_CHAIN_GROWTH * chain[0].length).saturating_sub(chain.iter().map(|span| span.length).sum())
}
