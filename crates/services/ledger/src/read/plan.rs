//! Cutting a scan into slices, and those into steps of bounded size.
//!
//! A merge holds one file of each run, or of each writer if those overlap. If that is too much, it goes over the files
//! in several *passes*, and each keeps only its own share of the keys.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, ColumnType, Floor, TableSchema};

use super::chain::Chain;
use super::{Decoder, Input, Role};
use crate::column::{Column, Value};
use crate::file::{deleted_position, epoch_position, stored_columns};

const ALL_TOKENS: Bounds<u32> = Bounds { first: 0, last: u32::MAX };
/// A step ends when it reaches any of these.
const STEP_ROWS: u64 = 64 * 1024;
const STEP_BYTES: u64 = 4 << 20;
const STEP_STRING_BYTES: u64 = 32 << 20;
const STEP_FILES: usize = 128;
/// About how much memory the open files of one pass may take.
pub(super) const PASS_BYTES: u64 = 256 << 20;

/// Some of the equal parts into which a scan divides its rows.
///
/// In a keyed table, the first column of the key alone decides a row's slice, in the same way for all tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices {
    /// Those to read.
    pub wanted: Range<u32>,
    /// How many there are in all.
    pub count: u32,
}

impl Slices {
    /// All of `count` slices.
    pub fn all(count: u32) -> Self {
        Self { wanted: 0..count, count }
    }

    pub(super) fn is_valid(&self) -> bool {
        !self.wanted.is_empty() && self.wanted.end <= self.count
    }

    /// The tokens of the wanted slices.
    pub(super) fn tokens(&self) -> Bounds<u32> {
        let start = |slice: u32| (u64::from(slice) << 32) / u64::from(self.count);
        Bounds { first: start(self.wanted.start) as u32, last: (start(self.wanted.end) - 1) as u32 }
    }

    fn each(&self) -> impl Iterator<Item = Self> {
        self.wanted.clone().map(|slice| Self { wanted: slice..slice + 1, count: self.count })
    }
}

impl Default for Slices {
    fn default() -> Self {
        Self::all(1)
    }
}

/// The work of a scan. It does no I/O, and can be sent to another thread or process.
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
    /// The values that the first column may have, with their tokens, in the order of those.
    pub keys: Option<Vec<(u32, Value)>>,
    pub hides_deleted: bool,
    /// The rows below it are left out, but still hide their older versions.
    pub floor: Option<Floor>,
}

impl Selection {
    /// Whether some rows are left out by what they hold.
    pub(super) fn filters_rows(&self) -> bool {
        self.keys.is_some()
            || self.epochs.is_some()
            || self.floor.is_some()
            || self.hides_deleted && self.schema.deletes
    }

    /// The keys that are looked up and whose tokens lie in `tokens`, unless all keys are wanted.
    pub(super) fn keys_in(&self, tokens: Bounds<u32>) -> Option<&[(u32, Value)]> {
        let keys = self.keys.as_ref()?;
        let keys = &keys[keys.partition_point(|(token, _)| *token < tokens.first)..];
        Some(&keys[..keys.partition_point(|(token, _)| *token <= tokens.last)])
    }

    /// The stored columns that are given, merged by or filtered by.
    pub(super) fn needed_columns(&self) -> Vec<usize> {
        self.columns_with_keys(self.schema.key_columns)
    }

    fn columns_with_keys(&self, key_columns: usize) -> Vec<usize> {
        let deleted = deleted_position(&self.schema).filter(|_| self.hides_deleted);
        let filters = deleted.into_iter().chain(self.epochs.map(|_| epoch_position(&self.schema)));
        let times = self.floor.iter().flat_map(|floor| floor.column.positions());
        let mut needed = Vec::from_iter((0..key_columns).chain(self.columns.clone()).chain(filters).chain(times));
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

/// Files that are read together, in the order in which they hide each other.
pub(crate) struct Stream {
    pub inputs: Vec<Input>,
    /// Whether it has the changes of several epochs, which must not be merged. Those are only as many as one chain has.
    pub has_versions: bool,
}

impl From<Vec<Input>> for Stream {
    fn from(inputs: Vec<Input>) -> Self {
        Self { inputs, has_versions: false }
    }
}

/// Opens some files, and gives all rows that no later file can affect.
#[derive(Serialize, Deserialize)]
pub(super) struct Step {
    pub chains: Vec<Chain>,
    /// The token and rank at which the next file or the next slice starts, if there is one.
    pub next_start: Option<(u32, u64)>,
    /// The rows of its files that this step or a later one gives.
    pub tokens: Bounds<u32>,
    pub slice: u32,
    /// Where the slice ends.
    pub last_token: u32,
    pub merges: bool,
    pub pass: Pass,
    /// Stored columns that are in no file.
    pub recorded: Option<Vec<Column>>,
}

/// Plans to read `slices` of `streams`, slice by slice. Within a pass over a stream that merges, rows come in order.
pub(crate) fn plan_piece(
    selection: Selection,
    streams: &[Stream],
    recorded: Option<Vec<Column>>,
    slices: &Slices,
) -> Piece {
    let mut steps = Vec::new();
    match streams {
        _ if !selection.schema.is_keyed() => {
            let files = Chain::all_of(streams.iter().flat_map(|stream| &stream.inputs).cloned().enumerate().collect());
            for slice in slices.wanted.clone() {
                let share = files.iter().skip(slice as usize).step_by(slices.count as usize).cloned();
                steps.extend(plan_files(&Vec::from_iter(share), None, &Step::empty(slice)));
            }
        }
        [only] if passes(&selection, only, slices) == 1 => steps = plan_pass(only, slices, Pass::ONLY),
        // The order of the rows begins again with each stream and each pass, so one slice is finished at a time.
        _ => {
            for (slice, stream) in slices.each().flat_map(|slice| streams.iter().map(move |it| (slice.clone(), it))) {
                let count = passes(&selection, stream, &slice);
                steps.extend((0..count).flat_map(|index| plan_pass(stream, &slice, Pass { index, count })));
            }
        }
    }
    if recorded.is_some() && slices.wanted.start == 0 {
        steps.insert(0, Step { recorded, ..Step::empty(0) });
    }
    let spans = |step: &Step| step.chains.iter().flat_map(|it| it.spans(&step.columns_of(it, &selection))).collect();
    let reads = steps.iter().map(spans).collect();
    Piece { reads, decoder: Decoder::new(Arc::new(selection), steps.into()) }
}

impl Step {
    fn empty(slice: u32) -> Self {
        let (chains, tokens, pass) = (Vec::new(), ALL_TOKENS, Pass::ONLY);
        Self { chains, next_start: None, tokens, slice, last_token: u32::MAX, merges: false, pass, recorded: None }
    }

    /// Whether a file's rows are merged with others'.
    pub fn merges(&self, input: &Input) -> bool {
        input.role != Role::Alone || self.pass.count > 1
    }

    /// Whether it gives all rows of a file that is not merged, so that their tokens do not matter.
    pub fn takes_whole(&self, input: &Input, selection: &Selection) -> bool {
        let own = Bounds { last: self.last_token, ..self.tokens };
        !self.merges(input) && selection.keys.is_none() && own.contains(input.listed.file.tokens)
    }

    /// A range around all tokens that it wants of a file which has `own`.
    pub fn wanted_tokens(&self, own: Bounds<u32>, selection: &Selection) -> Bounds<u32> {
        let (first, last) = (own.first.max(self.tokens.first), own.last.min(self.tokens.last));
        match selection.keys_in(Bounds { first, last }) {
            Some(keys @ [(first, _), ..]) => Bounds { first: *first, last: keys[keys.len() - 1].0 },
            _ => self.tokens,
        }
    }

    /// The stored columns that it needs of a chain's files.
    pub fn columns_of(&self, chain: &Chain, selection: &Selection) -> Vec<usize> {
        match chain.inputs().any(|input| self.merges(input)) {
            true => selection.needed_columns(),
            false => selection.columns_with_keys(chain.inputs().any(|it| !self.takes_whole(it, selection)).into()),
        }
    }
}

impl Stream {
    /// The files that may have rows of `slices`, in the order of their first rows.
    fn chains_in(&self, slices: &Slices) -> Vec<Chain> {
        let files = self.inputs.iter().enumerate().filter(|(_, it)| it.listed.file.tokens.overlaps(slices.tokens()));
        Chain::all_of(files.map(|(place, input)| (place, input.clone())).collect())
    }
}

fn is_merged(chain: &Chain) -> bool {
    chain.inputs().any(|input| input.role != Role::Alone)
}

fn passes(selection: &Selection, stream: &Stream, slices: &Slices) -> u64 {
    if stream.has_versions {
        return 1;
    }
    let mut chains = stream.chains_in(slices);
    // A file that is read alone stays open only until its last slice.
    chains.retain(|chain| is_merged(chain) || slices.wanted.len() > 1);
    most_open_bytes(selection, &chains).div_ceil(PASS_BYTES).max(1)
}

/// A file is opened in the first slice that it has rows of, and stays open for the later ones.
fn plan_pass(stream: &Stream, slices: &Slices, pass: Pass) -> Vec<Step> {
    let (chains, all) = (stream.chains_in(slices), slices.tokens());
    let (mut rest, mut steps, mut last_open_token) = (&chains[..], Vec::new(), None);
    let merges = pass.count > 1 || chains.iter().any(is_merged);
    for slice in slices.each() {
        let tokens = slice.tokens();
        let opened;
        (opened, rest) = rest.split_at(rest.partition_point(|chain| chain.positions.first.0 <= tokens.last));
        last_open_token = opened.iter().map(|chain| chain.positions.last.0).max().max(last_open_token);
        if last_open_token >= Some(tokens.first) {
            let end = (tokens.last < all.last).then(|| (tokens.last + 1, 0));
            let pattern =
                Step { tokens: all, last_token: tokens.last, merges, pass, ..Step::empty(slice.wanted.start) };
            let own = plan_files(opened, end, &pattern);
            steps.extend(if own.is_empty() { vec![Step { next_start: end, ..pattern }] } else { own });
        }
    }
    steps
}

/// About the most memory that a merge of all the keys in `chains` would take.
fn most_open_bytes(selection: &Selection, chains: &[Chain]) -> u64 {
    let (needed, kinds) = (selection.needed_columns(), Vec::from_iter(stored_columns(&selection.schema)));
    let has_strings = needed.iter().any(|&it| matches!(kinds[it].1, ColumnType::Text | ColumnType::Bytes));
    let (mut open, mut open_bytes, mut most_bytes) = (BinaryHeap::new(), 0, 0);
    for chain in chains {
        while let Some(&(Reverse(end), bytes)) = open.peek()
            && end < chain.positions.first
        {
            open.pop();
            open_bytes -= bytes;
        }
        let cells = chain.rows() * needed.len() as u64;
        let bytes = chain.bytes() + 8 * cells + if has_strings { chain.string_bytes() } else { 0 };
        open.push((Reverse(chain.positions.last), bytes));
        open_bytes += bytes;
        most_bytes = most_bytes.max(open_bytes);
    }
    most_bytes
}

/// Steps like `pattern` that open all of `rest`, and give the rows before `end`.
fn plan_files(mut rest: &[Chain], end: Option<(u32, u64)>, pattern: &Step) -> Vec<Step> {
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let (mut rows, mut bytes, mut string_bytes, mut files) = (0, 0, 0, 0);
        let has_room = |chain: &&Chain| {
            let has_room =
                rows < STEP_ROWS && bytes < STEP_BYTES && string_bytes < STEP_STRING_BYTES && files < STEP_FILES;
            (rows, bytes) = (rows + chain.rows(), bytes + chain.bytes());
            (string_bytes, files) = (string_bytes + chain.string_bytes(), files + chain.length());
            has_room
        };
        let chains: Vec<_> = rest.iter().take_while(has_room).cloned().collect();
        rest = &rest[chains.len()..];
        let next_start = rest.first().filter(|_| pattern.merges).map(|next| next.positions.first).or(end);
        steps.push(Step { chains, next_start, recorded: None, ..*pattern });
    }
    steps
}
