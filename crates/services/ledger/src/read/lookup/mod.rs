//! Finds the rows of a few keys on the caller's thread, in files that are kept decoded.
//!
//! A search goes through a table's files from the newest to the oldest, and the first version of a row that it meets counts.
//! It never waits. If it lacks some files, those are loaded, and it begins again.

mod block;
mod cache;

use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::try_join_all;
use weir_catalog::ledger::{Bounds, File, Run, TableSchema};
use weir_runtime::faults::reached;

use self::block::Block;
pub(super) use self::cache::Cache;
use self::cache::{Part, Slot};
use super::indexes::as_listed_by;
use super::snapshot::{project, wanted_ranks};
use super::{EpochFilter, Scan, Slices, Snapshot};
use crate::column::{Batch, Column, Value};
use crate::error::ReadError;
use crate::file::{Listed, deleted_position};
use crate::order::{first_failing, ranks_of, token};

/// With these, a search keeps the thread for about a millisecond at most. Old versions of rows count too.
const MOST_ROWS: usize = 16 * 1024;
const MOST_VISITS: usize = 4096;
const MOST_STRING_BYTES: usize = 1 << 20;
/// A look-up loads at most so many files and indexes, and none with longer strings.
const MOST_LOADS: usize = 256;
const MOST_STRING_BYTES_OF_A_FILE: u64 = 4 << 20;
/// It begins again at most so often. If that is not enough, the cache is too small for it.
const MOST_SEARCHES: usize = 8;

impl Snapshot {
    /// The rows that `scan` would give, which must name [`Scan::keys`] of a table's current rows.
    ///
    /// It is `None` for any other scan, and if that takes more than a little work: [plan](Snapshot::plan) those.
    pub async fn look_up(&self, scan: &Scan) -> Result<Option<Batch>, ReadError> {
        let relation = self.relation(&scan.relation)?;
        let is_plain = scan.epochs == EpochFilter::default() && scan.slices == Slices::all(1) && !scan.only_uncounted;
        let is_current = relation.lookup_column.is_some() && !relation.is_changes;
        let Some(keys) = scan.keys.as_ref().filter(|_| is_plain && is_current) else { return Ok(None) };
        let table = &self.view().tables[&relation.table];
        let earlier: Vec<_>;
        let runs = if self.is_newest() {
            table.current()
        } else {
            earlier = table.runs.cover(self.epoch()).cloned().collect();
            &earlier
        };
        let shared = &self.reader().0;
        let (schema, cache, tokenizer) = (&table.schema, &shared.lookups, shared.meta.tokenizer());
        let mut keys = Vec::from_iter(keys.iter().map(|key| (token(key, &tokenizer), key)));
        keys.sort_by(|one, other| one.partial_cmp(other).unwrap_or(Ordering::Equal));
        keys.dedup();
        let mut ranks = wanted_ranks(schema, scan).unwrap_or(Bounds { first: 0, last: u64::MAX });
        match self.floor_for(relation, scan)? {
            Some(floor) if floor.column.is_ranked(schema) => {
                ranks.first = ranks.first.max(ranks_of(Bounds::only(floor.lowest())).first);
            }
            Some(_) => return Ok(None),
            None => {}
        }
        let (mut loads, mut is_hopeful) = (0, true);
        for _ in 0..MOST_SEARCHES {
            cache.trim();
            let mut search = Search { schema, cache, ranks, is_hopeful, found: Found::default() };
            if keys.iter().any(|&(token, key)| search.find(runs, token, key).is_none()) {
                break;
            } else if search.found.missing.is_empty() {
                return Ok(search.gather(&project(relation, scan)?));
            }
            let missing = std::mem::take(&mut search.found).missing;
            loads += missing.len();
            if loads > MOST_LOADS {
                break;
            }
            is_hopeful &= missing.iter().all(|(listed, _)| listed.file.is_index);
            try_join_all(missing.into_iter().map(|(listed, slot)| Box::pin(cache.load(self, schema, listed, slot))))
                .await?;
        }
        Ok(None)
    }
}

struct Search<'a> {
    schema: &'a Arc<TableSchema>,
    cache: &'a Cache,
    /// Those that are wanted.
    ranks: Bounds<u64>,
    /// Whether to expect that a missing file has the key, so that the files which it would hide are not loaded.
    is_hopeful: bool,
    found: Found,
}

#[derive(Default)]
struct Found {
    /// The files that have picks.
    slots: Vec<Rc<Slot>>,
    /// The winners among the rows of earlier keys, and from `first_pick` on all versions of the present key's.
    picks: Vec<Pick>,
    first_pick: usize,
    /// The ranks of the present key that a missing file is expected to have.
    expected: Vec<u64>,
    missing: Vec<(Listed, Rc<Slot>)>,
    visits: usize,
    rows: usize,
}

#[derive(Clone, Copy)]
struct Pick {
    /// The second column of the key, as a rank, if that is an integer. Otherwise 0.
    rank: u64,
    slot: u32,
    group: u32,
    row: u32,
}

impl Search<'_> {
    /// Adds the rows of `key`. Like the next two, it gives `None` if that is too much work.
    fn find(&mut self, runs: &[Arc<Run>], token: u32, key: &Value) -> Option<()> {
        self.found.first_pick = self.found.picks.len();
        self.found.expected.clear();
        let files = runs.iter().rev().flat_map(|run| run.files.iter().rev());
        for file in files.filter(|file| file.tokens.contains(Bounds::only(token))) {
            self.visit(file, None, token, key)?;
        }
        self.keep_newest();
        Some(())
    }

    /// `listed` is the entry of `file` in an index, if it is in one.
    fn visit(&mut self, file: &File, listed: Option<&Listed>, token: u32, key: &Value) -> Option<()> {
        let own = file.ranks.unwrap_or(self.ranks);
        let ranks = Bounds { first: own.first.max(self.ranks.first), last: own.last.min(self.ranks.last) };
        // Then the file has at most one wanted row, which may be known already.
        let only =
            if self.schema.key_columns == 1 { Some(0) } else { (ranks.first == ranks.last).then_some(ranks.first) };
        let Found { picks, first_pick, expected, .. } = &self.found;
        let is_known = |rank| expected.contains(&rank) || picks[*first_pick..].iter().any(|pick| pick.rank == rank);
        if ranks.first > ranks.last || only.is_some_and(is_known) {
            return Some(());
        }
        self.found.visits += 1;
        if self.found.visits > MOST_VISITS || !file.is_index && file.string_bytes > MOST_STRING_BYTES_OF_A_FILE {
            return None;
        }
        let slot = self.cache.slot(self.schema, file);
        match slot.part() {
            Some(Part::Index(files, tokens)) => {
                let places = tokens.iter().enumerate().rev().filter(|(_, it)| it.first <= token && token <= it.last);
                for (place, _) in places {
                    self.visit(&as_listed_by(file, files[place].file), Some(&files[place]), token, key)?;
                }
            }
            Some(Part::Rows(block)) => {
                if self.pick(block, token, key)? {
                    self.found.slots.push(slot);
                }
            }
            None => {
                self.found.expected.extend(only.filter(|_| self.is_hopeful));
                if !self.found.missing.iter().any(|(_, other)| Rc::ptr_eq(other, &slot)) {
                    let listed = listed.map_or_else(|| Listed::from(*file), |it| Listed { file: *file, ..it.clone() });
                    self.found.missing.push((listed, slot));
                }
            }
        }
        (self.found.missing.len() <= MOST_LOADS).then_some(())
    }

    /// Picks the wanted rows of the next slot's `block`, and says whether there are any.
    fn pick(&mut self, block: &Block, token: u32, key: &Value) -> Option<bool> {
        let second = block.columns[..self.schema.key_columns].get(1);
        let rank = |row| second.and_then(|it| it.integer(row)).map_or(0, |value| ranks_of(Bounds::only(value)).first);
        let (before, slot) = (self.found.picks.len(), self.found.slots.len() as u32);
        for (group, mut rows) in block.find(token, key) {
            if self.schema.key_columns == 2 && second.is_some_and(|it| it.integer(rows.start).is_some()) {
                rows.start = first_failing(rows.clone(), |row| rank(row) < self.ranks.first);
                rows.end = first_failing(rows.clone(), |row| rank(row) <= self.ranks.last);
            }
            self.found.rows += rows.len();
            if self.found.rows > MOST_ROWS {
                reached("look-up-is-too-large");
                return None;
            }
            self.found.picks.extend(rows.map(|row| Pick {
                rank: rank(row),
                slot,
                group: group as u32,
                row: row as u32,
            }));
        }
        Some(self.found.picks.len() > before)
    }

    /// Leaves of the present key's rows the newest version of each, unless that is a delete.
    fn keep_newest(&mut self) {
        let Found { slots, picks, first_pick, .. } = &mut self.found;
        let value =
            |pick: &Pick, column: usize| block_of(&slots[pick.slot as usize]).columns[column].value(pick.row as usize);
        let compare = |one: &Pick, other: &Pick| {
            let by_column = |column| value(one, column).partial_cmp(&value(other, column)).expect("a key is no float");
            let by_key =
                || (1..self.schema.key_columns).map(by_column).find(|it| it.is_ne()).unwrap_or(Ordering::Equal);
            one.rank.cmp(&other.rank).then_with(by_key)
        };
        let mut own = picks.split_off(*first_pick);
        // It is stable, so the newest version stays first.
        own.sort_by(compare);
        own.dedup_by(|later, earlier| compare(earlier, later).is_eq());
        if let Some(deleted) = deleted_position(self.schema) {
            own.retain(|pick| value(pick, deleted) == Value::Boolean(false));
        }
        picks.append(&mut own);
    }

    /// The stored columns at `positions` of the rows that were found, unless their strings are too long.
    fn gather(&self, positions: &[usize]) -> Option<Batch> {
        let Found { slots, picks, .. } = &self.found;
        let (blocks, mut string_bytes) = (Vec::from_iter(slots.iter().map(|slot| block_of(slot))), 0);
        let column = |&position: &usize| {
            let mut column = Column::empty(crate::file::stored_columns(self.schema).nth(position)?.1);
            column.reserve(picks.len());
            for pick in picks {
                let cells = &blocks[pick.slot as usize].columns[position];
                let row = if position == 0 { pick.group } else { pick.row } as usize;
                string_bytes += cells.string_bytes(row);
                (string_bytes <= MOST_STRING_BYTES).then(|| cells.copy(row, &mut column))?;
            }
            Some(column)
        };
        Some(Batch { rows: picks.len(), columns: positions.iter().map(column).collect::<Option<_>>()? })
    }
}

fn block_of(slot: &Slot) -> &Block {
    let Some(Part::Rows(block)) = slot.part() else { unreachable!("only a file that is loaded has picks") };
    block
}
