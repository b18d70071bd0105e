//! Merging files into rows.
//!
//! Files are opened in the order of their first rows. All rows before the first of the next file are then at hand,
//! and are merged by their keys alone. The other columns of a file are decoded only if one of its rows wins.
//! The rows of a file that shares no key with another are passed on as they are.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, TableSchema, TimeColumn};

use super::chain::Chain;
use super::plan::{PASS_BYTES, Pass, Step};
use super::{Input, Role, Selection};
use crate::column::{Batch, Column, Element, Pick, Values};
use crate::error::ReadError;
use crate::file::{OpenFile, deleted_position, epoch_position, stored_columns};
use crate::order::{first_failing, latest_in_order, rank, token, tokens};

/// Turns the reads of a [`Piece`](crate::Piece) into rows, on any thread.
///
/// It holds about one file of each run, or one pass's share of those. It can be serialized only until it has decoded something.
#[derive(Serialize, Deserialize)]
pub struct Decoder {
    selection: Arc<Selection>,
    steps: VecDeque<Step>,
    #[serde(skip)]
    sources: Vec<Source>,
    /// What was left of them when old versions were last dropped in this pass.
    #[serde(skip)]
    thinned_bytes: u64,
}

/// An open file with rows still to give.
struct Source {
    /// Higher is newer.
    recency: usize,
    file: OpenFile,
    role: Role,
    /// Empty unless it is merged.
    tokens: Vec<u32>,
    remaining: Range<usize>,
    /// About what it takes in memory.
    bytes: u64,
}

impl Decoder {
    pub(super) fn new(selection: Arc<Selection>, steps: VecDeque<Step>) -> Self {
        Self { selection, steps, sources: Vec::new(), thinned_bytes: 0 }
    }

    /// The slice that the rows of the next read belong to.
    pub fn next_slice(&self) -> Option<u32> {
        self.steps.front().map(|step| step.slice)
    }

    /// Takes the result of the next read, and gives the rows that are now known. There may be none.
    ///
    /// # Panics
    /// If `files` is not the result of the next read.
    pub fn decode(&mut self, files: Vec<Bytes>) -> Result<Batch, ReadError> {
        let mut step = self.steps.pop_front().expect("every read was decoded already");
        assert_eq!(files.len(), step.chains.iter().map(Chain::length).sum::<usize>(), "reads must be decoded in order");
        let mut files = files.into_iter();
        for chain in &step.chains {
            let (positions, bytes) = (step.columns_of(chain, &self.selection), files.by_ref().take(chain.length()));
            let own = Bounds { first: chain.positions.first.0, last: chain.positions.last.0 };
            let opened = chain.open(
                &self.selection,
                (&positions, step.wanted_tokens(own, &self.selection)),
                &Vec::from_iter(bytes),
            )?;
            for ((recency, input), file) in chain.files.iter().zip(opened) {
                let source = self.source(*recency, input, file, &step)?;
                self.sources.extend(source.share(step.pass, &self.selection)?);
            }
        }
        if let Some(file) = step.recorded.take().map(OpenFile::of_columns) {
            let (role, remaining) = (Role::Alone, 0..file.rows());
            self.sources.push(Source { recency: 0, remaining, file, role, tokens: Vec::new(), bytes: 0 });
        }
        self.sources.sort_by_key(|source| source.recency);
        let [merged, mut alone] = self.advance(&step)?;
        let mut picks = self.pick_latest(&merged)?;
        picks.retain(|pick| self.sources[pick.source as usize].role != Role::Hiding);
        if self.selection.filters_rows() {
            picks.extend(pick_all(&std::mem::take(&mut alone)));
            self.filter(&mut picks)?;
        }
        let mut batch = self.gather(&picks)?;
        self.append(&mut batch, &alone)?;
        self.sources.retain(|source| !source.remaining.is_empty());
        if self.sources.is_empty() {
            self.thinned_bytes = 0;
        } else if self.open_bytes() > 2 * self.thinned_bytes.max(PASS_BYTES) {
            self.drop_old_versions()?;
        }
        Ok(batch)
    }

    fn open_bytes(&self) -> u64 {
        self.sources.iter().map(|source| source.bytes).sum()
    }

    /// All versions of a key fall in one pass, and there may be too many to hold. One that has a newer can never win.
    fn drop_old_versions(&mut self) -> Result<(), ReadError> {
        let ranges = Vec::from_iter(
            self.sources.iter().map(|it| if it.role == Role::Alone { 0..0 } else { it.remaining.clone() }),
        );
        let mut kept = vec![Vec::new(); ranges.len()];
        self.pick_latest(&ranges)?.iter().for_each(|pick| kept[pick.source as usize].push(pick.row as usize));
        for (source, rows) in std::mem::take(&mut self.sources).into_iter().zip(kept) {
            self.sources.extend(if source.role == Role::Alone {
                Some(source)
            } else {
                source.keep(&rows, &self.selection)?
            });
        }
        self.thinned_bytes = self.open_bytes();
        Ok(())
    }

    /// Whether the next read is the last of a pass, after which the order of the rows begins again.
    pub(crate) fn is_ending_pass(&self) -> bool {
        self.steps.len() == 1 || self.steps.front().is_some_and(|step| step.merges && step.next_start.is_none())
    }

    fn source(&self, recency: usize, input: &Input, mut file: OpenFile, step: &Step) -> Result<Source, ReadError> {
        let (selection, entry) = (&*self.selection, &input.listed.file);
        let Selection { schema, tokenizer, .. } = selection;
        let bytes = file.decoded_bytes().unwrap_or(entry.span.length + entry.string_bytes);
        let role = if step.merges(input) && input.role == Role::Alone { Role::Merged } else { input.role };
        let tokens = if role == Role::Alone { Vec::new() } else { tokens(file.load(schema, 0)?, tokenizer) };
        let mut source = Source { recency, remaining: 0..file.rows(), file, role, tokens, bytes };
        if !step.takes_whole(input, selection) {
            let wanted = step.wanted_tokens(entry.tokens, selection);
            source.file.load(schema, 0)?;
            source.remaining.start = source.end_of(|token| token < wanted.first, selection);
            source.remaining.end = source.end_of(|token| token <= wanted.last, selection);
        }
        Ok(source)
    }

    /// Takes from each source the rows that `step` gives: first from those that are merged, then from the others.
    fn advance(&mut self, step: &Step) -> Result<[Vec<Range<usize>>; 2], ReadError> {
        let mut ranges = [(); 2].map(|()| vec![0..0; self.sources.len()]);
        for (index, source) in self.sources.iter_mut().enumerate() {
            let Range { start, end } = source.remaining;
            source.remaining.start = match (source.role, step.next_start) {
                // Without its keys, it was taken whole.
                (Role::Alone, _) if step.last_token == u32::MAX || source.file.loaded(0).is_none() => end,
                (Role::Alone, _) => source.end_of(|token| token <= step.last_token, &self.selection),
                (_, Some(next)) => source.find(next, &self.selection)?,
                (_, None) => end,
            };
            ranges[usize::from(source.role == Role::Alone)][index] = start..source.remaining.start;
        }
        Ok(ranges)
    }

    /// Adds `ranges` of the sources' rows to `batch`.
    fn append(&mut self, batch: &mut Batch, ranges: &[Range<usize>]) -> Result<(), ReadError> {
        let Selection { schema, columns, .. } = &*self.selection;
        let rows = ranges.iter().map(Range::len).sum();
        batch.rows += rows;
        for (column, &position) in batch.columns.iter_mut().zip(columns) {
            column.reserve(rows);
            for (source, rows) in self.sources.iter_mut().zip(ranges).filter(|(_, rows)| !rows.is_empty()) {
                let from = source.file.load(schema, position)?;
                check_size(column.string_bytes(0..column.len()) + from.string_bytes(rows.clone()))?;
                column.extend(from, rows.clone());
            }
        }
        Ok(())
    }

    /// The newest row of each key in `ranges`. The sources must be oldest first.
    fn pick_latest(&mut self, ranges: &[Range<usize>]) -> Result<Vec<Pick>, ReadError> {
        let schema = &self.selection.schema;
        if ranges.iter().all(Range::is_empty) {
            return Ok(Vec::new());
        }
        let mut tokens = Vec::with_capacity(ranges.iter().map(Range::len).sum());
        let mut keys: Vec<_> = schema.columns[..schema.key_columns].iter().map(|key| Column::empty(key.kind)).collect();
        for (source, rows) in self.sources.iter_mut().zip(ranges).filter(|(_, rows)| !rows.is_empty()) {
            tokens.extend_from_slice(&source.tokens[rows.clone()]);
            for (position, key) in keys.iter_mut().enumerate() {
                let column = source.file.load(schema, position)?;
                check_size(key.bytes() + column.bytes())?;
                key.extend(column, rows.clone());
            }
        }
        let all = pick_all(ranges);
        Ok(latest_in_order(&tokens, &keys, &self.selection.tokenizer)
            .into_iter()
            .map(|row| all[row as usize])
            .collect())
    }

    fn filter(&mut self, picks: &mut Vec<Pick>) -> Result<(), ReadError> {
        let selection = Arc::clone(&self.selection);
        if selection.keys.is_some() {
            let is_wanted = |column: &Column, row: usize| {
                let key = column.value(row);
                let alike = selection.keys_in(Bounds::only(token(&key, &selection.tokenizer)));
                alike.into_iter().flatten().any(|(_, it)| *it == key)
            };
            self.retain(picks, 0, is_wanted)?;
        }
        if let Some(epochs) = selection.epochs {
            let is_wanted = |column: &Column, row: usize| {
                epochs.contains(Bounds::only(Epoch(i64::all(&column.values)[row] as u64)))
            };
            self.retain(picks, epoch_position(&selection.schema), is_wanted)?;
        }
        if let Some(deleted) = deleted_position(&selection.schema).filter(|_| selection.hides_deleted) {
            self.retain(picks, deleted, |column, row| !bool::all(&column.values)[row])?;
        }
        if let Some(floor) = selection.floor {
            self.load(picks, &Vec::from_iter(floor.column.positions()))?;
            picks.retain(|pick| {
                let loaded = |at| self.sources[pick.source as usize].file.loaded(at).expect("it was just loaded");
                time_at(floor.column, loaded, pick.row as usize) >= floor.lowest()
            });
        }
        Ok(())
    }

    fn retain(
        &mut self,
        picks: &mut Vec<Pick>,
        position: usize,
        keeps: impl Fn(&Column, usize) -> bool,
    ) -> Result<(), ReadError> {
        self.load(picks, &[position])?;
        picks.retain(|pick| {
            let column = self.sources[pick.source as usize].file.loaded(position).expect("it was just loaded");
            keeps(column, pick.row as usize)
        });
        Ok(())
    }

    /// Decodes columns of the files that have a picked row.
    fn load(&mut self, picks: &[Pick], positions: &[usize]) -> Result<(), ReadError> {
        let mut is_picked = vec![false; self.sources.len()];
        picks.iter().for_each(|pick| is_picked[pick.source as usize] = true);
        for (source, _) in self.sources.iter_mut().zip(is_picked).filter(|(_, is_picked)| *is_picked) {
            for &position in positions {
                source.file.load(&self.selection.schema, position)?;
            }
        }
        Ok(())
    }

    fn gather(&mut self, picks: &[Pick]) -> Result<Batch, ReadError> {
        let selection = Arc::clone(&self.selection);
        self.load(picks, &selection.columns)?;
        let kinds: Vec<_> = stored_columns(&selection.schema).map(|(_, kind)| kind).collect();
        let gather = |&position: &usize| {
            let (mut column, unused) = (Column::empty(kinds[position]), Column::empty(kinds[position]));
            let sources = self.sources.iter().map(|source| source.file.loaded(position).unwrap_or(&unused));
            let sources: Vec<_> = sources.collect();
            let bytes =
                |pick: &Pick| sources[pick.source as usize].string_bytes(pick.row as usize..pick.row as usize + 1);
            if matches!(column.values, Values::Strings(_)) {
                check_size(picks.iter().map(bytes).sum())?;
            }
            column.gather(&sources, picks.iter().copied());
            Ok(column)
        };
        Ok(Batch {
            rows: picks.len(),
            columns: selection.columns.iter().map(gather).collect::<Result<_, ReadError>>()?,
        })
    }
}

impl Source {
    /// The rows that belong to `pass`, if any do. The others take no more memory.
    fn share(mut self, pass: Pass, selection: &Selection) -> Result<Option<Source>, ReadError> {
        if pass.count == 1 {
            return Ok(Some(self));
        }
        let Selection { schema, tokenizer, .. } = selection;
        let rest = rest_of_key(&mut self.file, schema)?;
        let is_kept = |&row: &usize| pass.has(self.tokens[row], rank(&rest, row, tokenizer), tokenizer);
        let rows: Vec<usize> = self.remaining.clone().filter(is_kept).collect();
        self.keep(&rows, selection)
    }

    /// Only `rows` of the file, if there are any.
    fn keep(self, rows: &[usize], selection: &Selection) -> Result<Option<Source>, ReadError> {
        if rows.is_empty() || rows.len() == self.file.rows() {
            return Ok((!rows.is_empty()).then_some(self));
        }
        let tokens = rows.iter().map(|&row| self.tokens[row]).collect();
        let file = self.file.part(&selection.schema, rows, &selection.needed_columns())?;
        let bytes = file.decoded_bytes().unwrap_or(0);
        Ok(Some(Source { recency: self.recency, file, role: self.role, tokens, remaining: 0..rows.len(), bytes }))
    }

    /// The first remaining row whose token fails `is_before`. The first column must have been loaded.
    fn end_of(&self, is_before: impl Fn(u32) -> bool, selection: &Selection) -> usize {
        let keys = self.file.loaded(0).expect("it was loaded when the file was opened");
        first_failing(self.remaining.clone(), |row| is_before(token(&keys.value(row), &selection.tokenizer)))
    }

    /// The first remaining row that has at least this token and rank.
    fn find(&mut self, (token, lowest_rank): (u32, u64), selection: &Selection) -> Result<usize, ReadError> {
        let Selection { schema, tokenizer, .. } = selection;
        let Range { start, end } = self.remaining;
        let first = start + self.tokens[start..end].partition_point(|&other| other < token);
        let rest = rest_of_key(&mut self.file, schema)?;
        Ok((first..end)
            .find(|&row| self.tokens[row] > token || rank(&rest, row, tokenizer) >= lowest_rank)
            .unwrap_or(end))
    }
}

/// The time by which a row expires, given the stored `columns` that have it. `NULL` counts as the highest that there can be.
pub(crate) fn time_at<'a>(time: TimeColumn, columns: impl Fn(usize) -> &'a Column, row: usize) -> i64 {
    let Column { values, nulls } = columns(time.position);
    let is_flagged = time.null_flag.is_some_and(|flag| bool::all(&columns(flag).values)[row]);
    if is_flagged || nulls.binary_search(&(row as u32)).is_ok() { i64::MAX } else { i64::all(values)[row] }
}

/// The columns of the key but for the first.
fn rest_of_key<'a>(file: &'a mut OpenFile, schema: &TableSchema) -> Result<Vec<&'a Column>, ReadError> {
    (1..schema.key_columns).try_for_each(|position| file.load(schema, position).map(drop))?;
    Ok((1..schema.key_columns).filter_map(|position| file.loaded(position)).collect())
}

fn pick_all(ranges: &[Range<usize>]) -> Vec<Pick> {
    let mut picks = Vec::with_capacity(ranges.iter().map(Range::len).sum());
    for (source, rows) in (0..).zip(ranges) {
        picks.extend(rows.clone().map(|row| Pick { source, row: row as u32 }));
    }
    picks
}

/// Fails well before a column outgrows its 32-bit offsets.
fn check_size(bytes: usize) -> Result<(), ReadError> {
    if bytes > 1 << 30 {
        return Err(ReadError::InvalidScan("over 1 GiB of rows would have to be merged at once"));
    }
    Ok(())
}
