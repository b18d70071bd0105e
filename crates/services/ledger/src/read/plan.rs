//! Cutting a scan into pieces, and a piece into steps of bounded size.
//!
//! A merge holds one file of each run, or of each writer if those overlap. If that is too much, it goes over the files
//! in several *passes*, and each keeps only its own share of the keys.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, ColumnType, File, TableSchema};

use super::Decoder;
use crate::column::{Column, Value};
use crate::file::{deleted_position, epoch_position, stored_columns};

pub(crate) const ALL_TOKENS: Bounds<u32> = Bounds { first: 0, last: u32::MAX };
/// Neighbouring pieces both read the files on their border, so a piece should have many files in each run.
const FEWEST_PIECE_ROWS: u64 = 256 * 1024;
/// A step ends when it reaches any of these.
const STEP_ROWS: u64 = 64 * 1024;
const STEP_BYTES: u64 = 4 << 20;
const STEP_STRING_BYTES: u64 = 32 << 20;
const STEP_FILES: usize = 128;
/// About how much memory the open files of one pass may take.
pub(super) const PASS_BYTES: u64 = 256 << 20;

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

impl Selection {
    /// The stored columns that are given, merged by or filtered by.
    pub(super) fn needed_columns(&self) -> Vec<usize> {
        let filters = deleted_position(&self.schema).into_iter().chain([epoch_position(&self.schema)]);
        let mut needed = Vec::from_iter((0..self.schema.key_columns).chain(self.columns.clone()).chain(filters));
        needed.sort_unstable();
        needed.dedup();
        needed
    }
}

/// One of several shares of a table's keys.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pass {
    pub index: u64,
    pub count: u64,
}

impl Pass {
    const ONLY: Pass = Pass { index: 0, count: 1 };

    /// All rows may have one token, so the rest of the key has a say too.
    pub fn has(self, token: u32, rank: u64, tokenizer: &Tokenizer) -> bool {
        tokenizer.integer(rank.wrapping_add(u64::from(token) << 32)).0 % self.count == self.index
    }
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
    pub pass: Pass,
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
            let recorded = Some(recorded);
            steps.push(Step { files: Vec::new(), next_start: None, merges: false, pass: Pass::ONLY, recorded });
        }
        Piece::new(Arc::clone(&selection), tokens, steps.into())
    };
    (0..pieces).map(piece).collect()
}

/// Plans to read `tokens` of each stream in turn. Within a pass over a stream that merges, rows come in order.
pub(crate) fn plan_piece(selection: Arc<Selection>, streams: &[Stream], tokens: Bounds<u32>) -> Piece {
    let steps = streams.iter().flat_map(|stream| plan_steps(&selection, stream, tokens)).collect();
    Piece::new(selection, tokens, steps)
}

fn plan_steps(selection: &Selection, stream: &Stream, tokens: Bounds<u32>) -> Vec<Step> {
    let files = stream.files.iter().copied().enumerate().filter(|(_, file)| file.tokens.overlaps(tokens));
    let mut files: Vec<_> = files.collect();
    files.sort_by_key(start);
    let merges = stream.merges && selection.schema.is_keyed();
    let count = if merges { most_open_bytes(selection, &files).div_ceil(PASS_BYTES) } else { 1 };
    (0..count).flat_map(|index| plan_pass(&files, merges, Pass { index, count })).collect()
}

fn start((_, file): &(usize, File)) -> (u32, u64) {
    (file.tokens.first, file.first_rank)
}

/// About the most memory that a merge of all the keys in `files` would take.
fn most_open_bytes(selection: &Selection, files: &[(usize, File)]) -> u64 {
    let (needed, kinds) = (selection.needed_columns(), Vec::from_iter(stored_columns(&selection.schema)));
    let has_strings = needed.iter().any(|&it| matches!(kinds[it].1, ColumnType::Text | ColumnType::Bytes));
    let (mut open, mut open_bytes, mut most_bytes) = (BinaryHeap::new(), 0, 0);
    for entry @ (_, file) in files {
        while let Some(&(Reverse(end), bytes)) = open.peek()
            && end < start(entry)
        {
            open.pop();
            open_bytes -= bytes;
        }
        let cells = file.rows * needed.len() as u64;
        let bytes = file.span.length + 8 * cells + if has_strings { file.string_bytes } else { 0 };
        open.push((Reverse((file.tokens.last, file.last_rank)), bytes));
        open_bytes += bytes;
        most_bytes = most_bytes.max(open_bytes);
    }
    most_bytes
}

fn plan_pass(mut rest: &[(usize, File)], merges: bool, pass: Pass) -> Vec<Step> {
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let (mut rows, mut bytes, mut string_bytes) = (0, 0, 0);
        let has_room = |(_, file): &&(usize, File)| {
            let has_room = rows < STEP_ROWS && bytes < STEP_BYTES && string_bytes < STEP_STRING_BYTES;
            (rows, bytes, string_bytes) =
                (rows + file.rows, bytes + file.span.length, string_bytes + file.string_bytes);
            has_room
        };
        let files: Vec<_> = rest.iter().take(STEP_FILES).take_while(has_room).copied().collect();
        rest = &rest[files.len()..];
        let next_start = rest.first().filter(|_| merges).map(start);
        steps.push(Step { files, next_start, merges, pass, recorded: None });
    }
    steps
}

impl Piece {
    fn new(selection: Arc<Selection>, tokens: Bounds<u32>, steps: VecDeque<Step>) -> Self {
        let reads = steps.iter().map(|step| step.files.iter().map(|(_, file)| file.span).collect()).collect();
        Self { reads, decoder: Decoder::new(selection, tokens, steps) }
    }
}
