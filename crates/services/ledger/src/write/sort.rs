//! Putting a buffer's rows in their table's order, in steps so short that the job does not wait for them.

use weir_catalog::Tokenizer;
use weir_runtime::Host;

use super::cells::Cells;
use crate::order::{Entry, entry, latest_of_entries, tokens};

/// How many rows are dealt out between two chances for other tasks to run.
const STEP_ROWS: usize = 64 * 1024;
/// About this many rows are sorted together, within a core's cache. The rows of one token always are.
const BUCKET_ROWS: usize = 8 * 1024;

/// The numbers of the rows that count, in order. Each item is sorted only when it is asked for.
pub(super) async fn in_order<'a>(
    host: &Host,
    cells: &'a Cells,
    key_columns: usize,
    tokenizer: Tokenizer,
) -> Box<dyn Iterator<Item = Vec<u32>> + 'a> {
    if key_columns == 0 {
        return Box::new(consecutive(cells.rows(), BUCKET_ROWS));
    }
    let mut all_tokens = Vec::with_capacity(cells.rows());
    for start in (0..cells.rows()).step_by(STEP_ROWS) {
        host.yield_now().await;
        all_tokens.extend(tokens(&cells.first_column(start..cells.rows().min(start + STEP_ROWS)), &tokenizer));
    }
    let keys = move |rows: &[u32]| cells.keys(rows, key_columns);
    let buckets = deal(host, &all_tokens).await;
    Box::new(buckets.into_iter().map(move |bucket| latest_of_entries(bucket, keys, &tokenizer)))
}

fn consecutive(rows: usize, step: usize) -> impl Iterator<Item = Vec<u32>> {
    (0..rows).step_by(step).map(move |start| (start as u32..rows.min(start + step) as u32).collect())
}

/// Deals rows into buckets of rising tokens. Tokens are hashes, so equal ranges of them hold about as many keys.
async fn deal(host: &Host, tokens: &[u32]) -> Vec<Vec<Entry>> {
    let lowest = tokens.iter().copied().min().unwrap_or(0);
    let span = u64::from(tokens.iter().copied().max().unwrap_or(0) - lowest);
    let shift = (span / tokens.len().div_ceil(BUCKET_ROWS).max(1) as u64).max(1).ilog2();
    let count = (span >> shift) as usize + 1;
    let expected = tokens.len() / (count - 1).max(1);
    let mut buckets: Vec<Vec<Entry>> = (0..count).map(|_| Vec::with_capacity(expected + expected / 8)).collect();
    for (start, tokens) in (0..).step_by(STEP_ROWS).zip(tokens.chunks(STEP_ROWS)) {
        host.yield_now().await;
        for (row, &token) in (start..).zip(tokens) {
            buckets[((token - lowest) >> shift) as usize].push(entry(token, row));
        }
    }
    buckets
}
