//! Cutting a scan into pieces, and a piece into steps of bounded size.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, File, TableSchema};

use super::Decoder;
use crate::column::{Column, Value};

pub(crate) const ALL_TOKENS: Bounds<u32> = Bounds { first: 0, last: u32::MAX };
/// Neighbouring pieces both read the files on their border, so a piece should have many files in each run.
const FEWEST_PIECE_ROWS: u64 = 256 * 1024;
/// A step ends when it reaches any of these.
const STEP_ROWS: u64 = 64 * 1024;
const STEP_BYTES: u64 = 4 << 20;
const STEP_FILES: usize = 128;

/// A part of a scan. It does no I/O, and can be sent to another thread or process.
///
/// Fetch each of `reads` with [`Snapshot::read`](crate::Snapshot::read), as far ahead as you like, and give the
/// results to `decoder` in order.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// What to fetch, a few megabytes at a time.
    pub reads: Vec<Vec<Span>>,
    /// Turns what was fetched into rows.
    pub decoder: Decoder,
}

/// What to take from the files of a table.
#[derive(Serialize, Deserialize)]
pub(crate) struct Selection {
    pub schema: Arc<TableSchema>,
    pub tokenizer: Tokenizer,
    /// Stored columns.
    pub columns: Vec<usize>,
    pub epochs: Option<Bounds<Epoch>>,
    pub key: Option<Value>,
    pub hides_deleted: bool,
}

/// Files that are read together.
pub(crate) struct Stream {
    /// Oldest first.
    pub files: Vec<File>,
    /// Whether a key may be in several files, of which only the newest counts.
    pub merges: bool,
}

/// Opens some files, and gives all rows that no later file can affect.
#[derive(Serialize, Deserialize)]
pub(super) struct Step {
    /// Each with its place in its stream.
    pub files: Vec<(usize, File)>,
    /// The token and rank at which the stream's next file starts, if there is one.
    pub next_start: Option<(u32, u64)>,
    pub merges: bool,
    /// Stored columns that are in no file.
    pub recorded: Option<Vec<Column>>,
}

pub(super) fn plan_pieces(
    selection: Selection,
    streams: &[Stream],
    mut recorded: Option<Vec<Column>>,
    tokens: Bounds<u32>,
    most_pieces: usize,
) -> Vec<Piece> {
    let rows: u64 = streams.iter().flat_map(|stream| &stream.files).map(|file| file.rows).sum();
    let pieces = if tokens == ALL_TOKENS { (rows / FEWEST_PIECE_ROWS).clamp(1, most_pieces.max(1) as u64) } else { 1 };
    let selection = Arc::new(selection);
    let piece = |index: u64| {
        if selection.schema.is_keyed() {
            let start = |index: u64| (index << 32) / pieces;
            let share = Bounds { first: start(index) as u32, last: (start(index + 1) - 1) as u32 };
            return plan_piece(Arc::clone(&selection), streams, if pieces == 1 { tokens } else { share });
        }
        let files = streams.iter().flat_map(|stream| &stream.files).skip(index as usize).step_by(pieces as usize);
        let mut steps = plan_steps(&selection, &Stream { files: files.copied().collect(), merges: false }, tokens);
        if let Some(recorded) = recorded.take() {
            steps.push(Step { files: Vec::new(), next_start: None, merges: false, recorded: Some(recorded) });
        }
        Piece::new(Arc::clone(&selection), tokens, steps.into())
    };
    (0..pieces).map(piece).collect()
}

/// Plans to read `tokens` of each stream in turn. Within a stream of a keyed table, rows come in order.
pub(crate) fn plan_piece(selection: Arc<Selection>, streams: &[Stream], tokens: Bounds<u32>) -> Piece {
    let steps = streams.iter().flat_map(|stream| plan_steps(&selection, stream, tokens)).collect();
    Piece::new(selection, tokens, steps)
}

fn plan_steps(selection: &Selection, stream: &Stream, tokens: Bounds<u32>) -> Vec<Step> {
    let files = stream.files.iter().copied().enumerate().filter(|(_, file)| file.tokens.overlaps(tokens));
    let mut files: Vec<_> = files.collect();
    let start = |(_, file): &(usize, File)| (file.tokens.first, file.first_rank);
    files.sort_by_key(start);
    let merges = stream.merges && selection.schema.is_keyed();
    let (mut rest, mut steps) = (files.as_slice(), Vec::new());
    while !rest.is_empty() {
        let (mut rows, mut bytes) = (0, 0);
        let has_room = |(_, file): &&(usize, File)| {
            let has_room = rows < STEP_ROWS && bytes < STEP_BYTES;
            (rows, bytes) = (rows + file.rows, bytes + file.span.length);
            has_room
        };
        let files: Vec<_> = rest.iter().take(STEP_FILES).take_while(has_room).copied().collect();
        rest = &rest[files.len()..];
        let next_start = rest.first().filter(|_| merges).map(start);
        steps.push(Step { files, next_start, merges, recorded: None });
    }
    steps
}

impl Piece {
    fn new(selection: Arc<Selection>, tokens: Bounds<u32>, steps: VecDeque<Step>) -> Self {
        let reads = steps.iter().map(|step| step.files.iter().map(|(_, file)| file.span).collect()).collect();
        Self { reads, decoder: Decoder::new(selection, tokens, steps) }
    }
}
