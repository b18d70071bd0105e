//! Reading a range of one key's entries, from either end.
//!
//! Each buffer and each run gives a *stretch* of its entries that is in memory, and the stretches are merged. Nothing is
//! kept from one read to the next, so puts, flushes and merges in between need no care.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::rc::Rc;

use weir_catalog::Token;
use weir_runtime::faults::{planted, reached};

use super::block::Block;
use super::buffer::{Buffer, Listed};
use super::position::{OwnedPosition, Position};
use super::rows::Rows;
use super::run::{Piece, Run};
use super::tree::Tree;

/// The slot of every entry of a map. One slot higher sorts just before such an entry, and after all others before it.
pub const SLOT: u64 = 0;
const JUST_BEFORE: u64 = SLOT + 1;
/// Having to pass so many deletes in a row is worth remembering.
const DELETES_WORTH_A_GAP: usize = 16;
const MOST_GAP_BYTES: usize = 256 << 10;
/// A guess, by which blocks are read ahead.
const ENTRIES_PER_BLOCK: usize = 128;

/// A request for entries of one key.
#[derive(Clone)]
pub struct Wanted {
    pub token: Token,
    pub key_bytes: usize,
    /// The lowest [`Position::key`] that is wanted, and the lowest after that which is not. Both begin with the key.
    pub bounds: [Vec<u8>; 2],
    pub is_backward: bool,
    /// How many.
    pub entries: usize,
}

/// Hears what a read uses, and what it lacks.
pub trait Listener {
    fn need(&mut self, _run: &Rc<Run>, _piece: Piece) {}
    fn keep<T: Any>(&mut self, _used: &Rc<T>) {}
}

impl Listener for () {}

/// Gives `visit` the entries that are `wanted` and in memory, and takes those from `wanted`. Says whether that was all:
/// either no more are wanted, or there are no more.
pub fn read(
    tree: &Tree,
    wanted: &mut Wanted,
    listener: &mut impl Listener,
    mut visit: impl FnMut(Position<'_>, &[u8]),
) -> bool {
    if wanted.bounds[0] >= wanted.bounds[1] {
        return true;
    }
    let (active, frozen, runs) = (tree.active.borrow(), tree.frozen.borrow(), tree.runs.borrow());
    let buffers = || [&*active].into_iter().chain(frozen.iter().rev().map(|frozen| &*frozen.buffer)).map(Layer::Buffer);
    let (token, near) = (wanted.token, usize::from(wanted.is_backward));
    let runs = || runs.iter().rev().filter(|run| run.saved.range.contains(token)).map(Layer::Run);
    let mut walk = Walk {
        last: Position::new(token, &wanted.bounds[near], JUST_BEFORE).into_owned(),
        end: Position::new(token, &wanted.bounds[1 - near], JUST_BEFORE),
        key_hash: key_hash(token, &wanted.bounds[0][..wanted.key_bytes]),
        is_backward: wanted.is_backward,
        entries: wanted.entries,
        deletes: 0,
        first_delete: OwnedPosition::default(),
    };
    let outcome = loop {
        // Every layer is asked, so that all that they lack is read in one round trip.
        let (mut stretches, mut outcome) = (Vec::new(), Ok(()));
        for layer in buffers().chain(runs()) {
            outcome = walk.seek(layer, listener).map(|stretch| stretches.extend(stretch)).and(outcome);
        }
        match outcome.and_then(|()| walk.merge(tree, stretches, listener, &mut visit)) {
            Err(Stop::Leapt) => reached("map-leaps-over-deletes"),
            outcome => break outcome,
        }
    };
    walk.note_gap(tree);
    let Walk { last, entries, .. } = walk;
    let (bound, is_past_an_entry) = (&mut wanted.bounds[near], last.get().slot() == SLOT);
    *bound = last.into_key();
    bound.extend((is_past_an_entry && !wanted.is_backward).then_some(0));
    wanted.entries = entries;
    outcome.is_ok()
}

/// What a filter holds for a key that has any entry.
pub fn key_hash(token: Token, key: &[u8]) -> u64 {
    Position::new(token, key, JUST_BEFORE).hash()
}

enum Stop {
    NotInMemory,
    /// The walk has passed a gap, and needs new stretches.
    Leapt,
}

#[derive(Clone, Copy)]
enum Layer<'a> {
    Buffer(&'a Buffer),
    Run(&'a Rc<Run>),
}

struct Stretch<'a> {
    layer: Layer<'a>,
    source: Source<'a>,
    /// Never empty.
    places: Range<usize>,
}

enum Source<'a> {
    Buffer(&'a Rows, &'a [Listed]),
    Block(Rc<Block>),
}

impl Stretch<'_> {
    #[inline]
    fn next(&self, is_backward: bool) -> (&Rows, usize) {
        let place = if is_backward { self.places.end - 1 } else { self.places.start };
        match &self.source {
            Source::Buffer(rows, listed) => (rows, listed[place].1),
            Source::Block(block) => (rows_of(block), place),
        }
    }

    #[inline]
    fn position(&self, is_backward: bool) -> Position<'_> {
        let (rows, place) = self.next(is_backward);
        rows.position(place)
    }
}

#[inline]
fn rows_of(block: &Block) -> &Rows {
    let Block::Unpacked(rows) = block else { unreachable!("the blocks of a map are unpacked as they are cached") };
    rows
}

struct Walk<'a> {
    /// Everything up to here has been dealt with.
    last: OwnedPosition,
    end: Position<'a>,
    key_hash: u64,
    is_backward: bool,
    entries: usize,
    /// How many deletes it has just passed.
    deletes: usize,
    first_delete: OwnedPosition,
}

impl Walk<'_> {
    #[inline]
    fn comes_first(&self, one: Position<'_>, other: Position<'_>) -> bool {
        if self.is_backward { one > other } else { one < other }
    }

    /// `stretches` are newest first.
    fn merge(
        &mut self,
        tree: &Tree,
        mut stretches: Vec<Stretch<'_>>,
        listener: &mut impl Listener,
        visit: &mut impl FnMut(Position<'_>, &[u8]),
    ) -> Result<(), Stop> {
        let is_backward = self.is_backward;
        loop {
            let first = stretches.iter().reduce(|newer, older| {
                if self.comes_first(older.position(is_backward), newer.position(is_backward)) { older } else { newer }
            });
            let Some(first) = first.filter(|first| self.comes_first(first.position(is_backward), self.end)) else {
                return Ok(());
            };
            let (rows, place) = first.next(is_backward);
            let (position, value) = (rows.position(place), rows.value(place));
            if value.is_empty() {
                self.pass_delete(tree, position)?;
            } else {
                self.note_gap(tree);
                self.last.set(position);
                visit(position, value);
                self.entries -= 1;
                if self.entries == 0 {
                    return Ok(());
                }
            }
            for place in (0..stretches.len()).rev() {
                let stretch = &mut stretches[place];
                if stretch.position(is_backward) == self.last.get() {
                    _ = if is_backward { stretch.places.next_back() } else { stretch.places.next() };
                }
                if stretch.places.is_empty() {
                    match self.seek(stretch.layer, listener)? {
                        Some(next) => *stretch = next,
                        None => drop(stretches.remove(place)),
                    }
                }
            }
        }
    }

    fn pass_delete(&mut self, tree: &Tree, position: Position<'_>) -> Result<(), Stop> {
        if self.deletes == 0 {
            self.first_delete.set(position);
        }
        self.last.set(position);
        self.deletes += 1;
        let gaps = tree.gaps.borrow();
        let Some(far) = gaps.around(&self.last).map(|(low, high)| if self.is_backward { low } else { high }) else {
            return Ok(());
        };
        if *far == self.last {
            return Ok(());
        }
        self.last.set(if self.comes_first(far.get(), self.end) { far.get() } else { self.end });
        self.deletes += DELETES_WORTH_A_GAP;
        Err(Stop::Leapt)
    }

    #[inline]
    fn note_gap(&mut self, tree: &Tree) {
        if std::mem::take(&mut self.deletes) >= DELETES_WORTH_A_GAP {
            let (first, last) = (self.first_delete.clone(), self.last.clone());
            let (low, high) = if self.is_backward { (last, first) } else { (first, last) };
            tree.gaps.borrow_mut().add(low, high);
        }
    }

    /// Whether no name is left between `last` and `end`.
    fn is_over(&self) -> bool {
        let (last, end) = (self.last.get(), self.end.key);
        match self.is_backward {
            true => last.key <= end,
            false => last.key >= end || last.slot() == SLOT && end.strip_prefix(last.key) == Some(&[0]),
        }
    }

    /// The layer's next entries, unless it has none before the end.
    ///
    /// What this needs in memory depends only on which names are left. So a fetch for those brings it.
    fn seek<'a>(&self, layer: Layer<'a>, listener: &mut impl Listener) -> Result<Option<Stretch<'a>>, Stop> {
        match layer {
            Layer::Run(_) if self.is_over() => Ok(None),
            Layer::Buffer(buffer) => {
                let listed = buffer.beyond(self.last.get(), self.is_backward);
                let stretch =
                    Stretch { layer, source: Source::Buffer(&buffer.piles[0], listed), places: 0..listed.len() };
                Ok((!listed.is_empty()).then_some(stretch))
            }
            Layer::Run(run) => self.seek_in_run(run, listener),
        }
    }

    fn seek_in_run<'a>(&self, run: &'a Rc<Run>, listener: &mut impl Listener) -> Result<Option<Stretch<'a>>, Stop> {
        let Some(parts) = run.parts() else {
            listener.need(run, Piece::Directory);
            return Err(Stop::NotInMemory);
        };
        for part in self.ahead(parts.len(), |part| parts[part].saved.first.get()) {
            let Some(index) = parts[part].index.borrow().upgrade() else {
                listener.need(run, Piece::Index { part });
                return Err(Stop::NotInMemory);
            };
            index.was_used.set(true);
            listener.keep(&index);
            if !index.filter.has_hash(self.key_hash) {
                continue;
            }
            let mut blocks = self.ahead(index.blocks(), |block| index.fence(block));
            while let Some(number) = blocks.next() {
                let Some(block) = index.cached(number).borrow().upgrade() else {
                    let soon = [number].into_iter().chain(blocks.take(self.entries / ENTRIES_PER_BLOCK));
                    for block in soon.filter(|&block| index.cached(block).borrow().strong_count() == 0) {
                        listener.need(run, Piece::Block { part, index: index.clone(), block });
                    }
                    return Err(Stop::NotInMemory);
                };
                listener.keep(&block);
                let (rows, last) = (rows_of(&block), self.last.get());
                let places = match self.is_backward {
                    true => 0..rows.count_before(|position| position < last),
                    false => rows.count_before(|position| position <= last)..rows.len(),
                };
                if !places.is_empty() {
                    return Ok(Some(Stretch { layer: Layer::Run(run), source: Source::Block(block), places }));
                }
            }
        }
        Ok(None)
    }

    /// Which of `count` parts or blocks, each of which begins at its `fence`, the walk has yet to pass, in turn.
    fn ahead<'a>(&self, count: usize, fence: impl Fn(usize) -> Position<'a>) -> impl Iterator<Item = usize> {
        let (mut begun, mut most, last) = (0, count, self.last.get());
        let last = if self.is_backward { Position::new(last.token, last.key, JUST_BEFORE) } else { last };
        while begun < most {
            let middle = begun.midpoint(most);
            if fence(middle) <= last { begun = middle + 1 } else { most = middle }
        }
        let first = if self.is_backward { begun.checked_sub(1) } else { Some(begun.saturating_sub(1)) };
        let next = move |&now: &usize| match self.is_backward {
            true => now.checked_sub(1).filter(|_| fence(now) > self.end),
            false => Some(now + 1).filter(|&next| next < count && fence(next) < self.end),
        };
        std::iter::successors(first.filter(|_| count > 0), next)
    }
}

/// Ranges that are known to have only deletes, by their first and last positions.
///
/// Without them, taking the first entry of a map again and again would pass all earlier deletes each time.
#[derive(Default)]
pub struct Gaps {
    /// No two overlap.
    gaps: BTreeMap<OwnedPosition, OwnedPosition>,
    longest_bytes: usize,
}

impl Gaps {
    /// Keeps what is known of the positions before one that now has a value.
    #[inline]
    pub fn note_put(&mut self, position: Position<'_>) {
        if self.gaps.is_empty() || planted("map-leaps-over-a-new-entry") {
            return;
        }
        let Some((low, _)) = self.around(&position.into_owned()) else { return };
        let (low, high) = self.gaps.remove_entry(&low.clone()).expect("it was just found");
        let before = Position::new(position.token, position.key, JUST_BEFORE).into_owned();
        let after = Position::new(position.token, &[position.key, &[0]].concat(), JUST_BEFORE).into_owned();
        [(low, before), (after, high)].into_iter().for_each(|(low, high)| self.add(low, high));
    }

    fn around(&self, position: &OwnedPosition) -> Option<(&OwnedPosition, &OwnedPosition)> {
        self.gaps.range((Unbounded, Included(position))).next_back().filter(|(_, high)| position <= high)
    }

    fn add(&mut self, low: OwnedPosition, high: OwnedPosition) {
        if low >= high {
            return;
        }
        let low = self.around(&low).map_or(low, |(lower, _)| lower.clone());
        let high = self.around(&high).map_or(high, |(_, higher)| higher.clone());
        while let Some((within, _)) = self.gaps.range((Excluded(&low), Included(&high))).next() {
            self.gaps.remove(&within.clone());
        }
        let bytes = 3 * size_of::<OwnedPosition>() + low.get().key.len() + high.get().key.len();
        self.longest_bytes = self.longest_bytes.max(bytes);
        if self.gaps.len() * self.longest_bytes > MOST_GAP_BYTES {
            *self = Gaps::default();
        }
        self.gaps.insert(low, high);
    }
}
