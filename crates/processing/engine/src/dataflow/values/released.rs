//! Tables as release 0.1.0 described them. One that could spill had an archive beneath it.
//!
//! A key's value was the table's if that had one, and otherwise the archive's, where `None` stood for a removed key.

use std::rc::Rc;

use anyhow::Result;
use bytes::Bytes;
use futures::future::OptionFuture;
use weir_catalog::{Token, TokenRange};
use weir_state::released::{TableManifest, check_table, read_table, table_bytes};
use weir_state::{ArchiveManifest, Key, Pages, Storage, check_archive, decode, scan_archive_in_steps};

use super::{Kind, Values};
use crate::Data;
use crate::dataflow::{Context, decode_all};

/// A table is read in pieces, each with at most this part of the budget in saved bytes. They take more in memory.
const BUDGET_SHARE: u64 = 16;
/// A delta has no more sections than this, so smaller pieces would read the same bytes again.
const MOST_PIECES_OF_A_DELTA: usize = 16;
const ENTRIES_BETWEEN_PAUSES: usize = 8192;

/// The table, the archive, the worker's tokens, and what the table took in memory.
type Spilled = (TableManifest, ArchiveManifest, TokenRange, usize);

pub(super) struct Released {
    tables: Vec<TableManifest>,
    archives: Vec<ArchiveManifest>,
}

impl Released {
    pub fn decode(kind: Kind, descriptions: &[Bytes]) -> Result<Released> {
        if matches!(kind, Kind::Keyed | Kind::Broadcast) {
            return Ok(Released { tables: decode_all(descriptions)?, archives: Vec::new() });
        }
        // For its copy of a broadcast table, each worker but the first saved `None`.
        let described = decode_all::<Option<Spilled>>(descriptions)?.into_iter().flatten();
        let (tables, archives) = described.map(|(table, archive, ..)| (table, archive)).unzip();
        Ok(Released { tables, archives })
    }

    /// Puts all of this worker's entries into the pages of `values`, which the next snapshot then writes.
    pub async fn convert<K: Key, V: Data>(&self, values: &Values<K, V>) -> Result<()> {
        let mut insert = |key, value| values.insert_restored(key, value);
        for range in values.pages.tokens().ranges() {
            self.scan(&values.context, range, &mut insert, Some(&values.pages)).await?;
        }
        Ok(values.pages.settle().await?)
    }

    pub async fn check<K: Key, V: Data>(&self, storage: &Storage, range: TokenRange) -> Result<()> {
        check_table::<K, V>(storage, range, &self.tables).await?;
        Ok(check_archive::<K, Option<V>>(storage, range, &self.archives).await?)
    }

    /// Visits each entry in `range` once, and lets `pages` settle every few thousand.
    pub async fn scan<K: Key, V: Data>(
        &self,
        context: &Context,
        range: TokenRange,
        visit: &mut dyn FnMut(K, V) -> Result<()>,
        pages: Option<&Rc<Pages>>,
    ) -> Result<()> {
        // The budget remembers a failure, so the last `settle` gives it.
        let pause = async || _ = OptionFuture::from(pages.map(Pages::settle)).await;
        self.archives.iter().try_for_each(|archive| archive.check_tokens::<K>(&context.tokenizer))?;
        let (bytes, most_pieces) = self.size(range);
        for range in pieces(context, range, bytes, most_pieces) {
            let mut table = read_table::<K, V>(&context.storage, range, &self.tables).await?;
            if pages.is_some() {
                // So each page is filled in one go.
                table.sort_unstable_keys();
            }
            let mut outcome = Ok(());
            let mut visit_spilled =
                |encoded: &[u8], mut value: &[u8]| match (decode::<K>(&mut { encoded })?, decode(&mut value)?) {
                    (key, Some(value)) if !table.contains_key(&(key.token(&context.tokenizer), encoded.to_vec())) => {
                        visit(key, value)
                    }
                    _ => Ok(()),
                };
            let spilled = |key: &[u8], value: &[u8]| {
                if outcome.is_ok() {
                    outcome = visit_spilled(key, value);
                }
            };
            scan_archive_in_steps::<K>(&context.storage, range, &self.archives, spilled, pause).await?;
            outcome?;
            for (number, entry) in table.into_values().enumerate() {
                let (key, value) = decode(&mut &entry[..])?;
                visit(key, value)?;
                if number % ENTRIES_BETWEEN_PAUSES == 0 {
                    pause().await;
                    context.environment.host.yield_now().await;
                }
            }
        }
        Ok(())
    }

    /// The bytes of its table in `range`, and the most [`pieces`] to read them in.
    pub fn size(&self, range: TokenRange) -> (u64, usize) {
        (table_bytes(range, &self.tables), MOST_PIECES_OF_A_DELTA * self.tables.len())
    }
}

/// Cuts a `range` that has so many saved `bytes` into pieces, each of which takes a small part of the budget.
pub(super) fn pieces(
    context: &Context,
    range: TokenRange,
    bytes: u64,
    most: usize,
) -> impl Iterator<Item = TokenRange> + use<> {
    let piece_bytes = context.environment.settings.memory_budget.div_ceil(BUDGET_SHARE).max(1);
    let width = u128::from(range.last.0 - range.first.0) + 1;
    let pieces = ((bytes.div_ceil(piece_bytes) as usize).min(most) as u128).clamp(1, width);
    let start = move |piece: u128| u128::from(range.first.0) + width * piece / pieces;
    (0..pieces).map(move |it| TokenRange { first: Token(start(it) as u64), last: Token((start(it + 1) - 1) as u64) })
}
