//! Reading what lookups found missing.
//!
//! A fetch pins *answers*, not blocks, so neither eviction nor compaction can take them away. Its positions are pinned
//! before it starts, and every put updates a pin. A pin that is still unknown has therefore not been put since, and
//! any version of the tree gives the right answer for it.
//!
//! For a range it pins the indexes and blocks. If a flush or a merge has come in between, the reader asks again.

use std::any::Any;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Token;
use weir_catalog::extents::{BLOCK_BYTES, ExtentId};
use weir_runtime::faults::{planted, reached};

use super::Lookup;
use super::part::PartIndex;
use super::pins::Pins;
use super::position::{OwnedPosition, Position};
use super::range::{self, Listener, Wanted};
use super::run::{Piece, Run};
use super::tree::Tree;
use crate::encoding::encode;
use crate::{Key, StateError};

/// The most slots looked for at once, which bounds the blocks that a fetch keeps in memory.
const SLOTS_PER_ROUND: usize = 512;
/// Fewer are, if the indexes that they need come to more than this.
const INDEX_BYTES_PER_ROUND: u64 = 4 << 20;
/// A fetch of no more slots than this keeps the blocks that it has read, if they are of the usual size.
const FEW_SLOTS: usize = 16;
const RANGES_PER_ROUND: usize = 128;
/// About how much larger a block is once it is unpacked.
const GROWTH_IN_MEMORY: usize = 4;
/// To let go of the only copy of so short a value would cost more in reads than it saves.
const NEVER_LARGE_BYTES: usize = 1 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Keeps fetched slots in memory until it is dropped.
#[must_use = "dropping this lets the slots leave memory again"]
pub struct Fetched {
    tree: Rc<Tree>,
    positions: Vec<OwnedPosition>,
    kept: Kept,
    /// A key's next records often want the neighbouring slots. With a full cache, each would cost a round trip.
    blocks: Vec<Rc<dyn Any>>,
    /// About how much it may bring, if not all that was asked for.
    most_bytes: Option<usize>,
    /// Whether the caller keeps no value that it has read, and may come back for it.
    is_only_copy: bool,
    /// Those that were fetched with it, if the archive unites them.
    spellings: Option<Box<Fetched>>,
}

/// How much more a fetch may bring. Until it has an answer it may go beyond that, so no value is too large.
struct Quota {
    answer_bytes: usize,
    large_block_bytes: usize,
    has_answer: bool,
    /// This one begins anew with each round.
    index_bytes: u64,
}

/// The pieces to read, by where they lie and whose they are: two runs may be views of the same bytes.
type Needs = BTreeMap<(ExtentId, u64, Token), (Rc<Run>, Piece)>;

/// The indexes and blocks of ranges, by the range's token and their own addresses.
type Kept = BTreeMap<(Token, usize), Rc<dyn Any>>;

impl Fetched {
    pub(super) fn new(tree: Rc<Tree>, most_bytes: Option<usize>, is_only_copy: bool) -> Fetched {
        let (positions, kept, blocks, spellings) = Default::default();
        Fetched { tree, positions, kept, blocks, most_bytes, is_only_copy, spellings }
    }

    pub(super) fn with_spellings(mut self, spellings: Fetched) -> Fetched {
        self.spellings = Some(Box::new(spellings));
        self
    }

    /// Keeps the ranges and large values of `key` in memory though this [shrinks](Fetched::shrink), if it is their only copy.
    pub fn keep_for<K: Key>(&self, key: &K) -> Option<Fetched> {
        self.is_only_copy.then_some(())?;
        // Its entries may lie under another spelling, but not under another token.
        let (mut bytes, is_by_token) = (Vec::new(), self.spellings.is_some());
        if !is_by_token {
            encode(key, &mut bytes);
        }
        let first = Position::new(key.token(&self.tree.storage.tokenizer), &bytes, u64::MAX);
        let later = self.positions[self.positions.partition_point(|it| it.get() < first)..].iter();
        let (mut kept, limit) = (Fetched::new(self.tree.clone(), None, true), self.small_value_limit());
        // In a map, a name follows the key. No encoded key begins with another.
        let is_its_own = |position: &Position<'_>| {
            position.token == first.token && (is_by_token || position.key.starts_with(&bytes))
        };
        for position in later.map(OwnedPosition::get).take_while(is_its_own) {
            if matches!(self.tree.pins.borrow().get(position), Lookup::Found(value) if value.len() > limit) {
                kept.add(position.into_owned());
            }
        }
        let of_ranges = self.kept.range((first.token, 0)..=(first.token, usize::MAX));
        kept.kept.extend(of_ranges.map(|(place, piece)| (*place, piece.clone())));
        Some(kept).filter(|kept| !kept.is_empty() && !planted("waiting-record-loses-its-large-values"))
    }

    /// Lets go of what a [partial fetch](super::Archive::fetch_some) has left out, of its blocks, and of its large values.
    pub fn shrink(&mut self) {
        self.kept.clear();
        self.blocks.clear();
        let (mut pins, limit) = (self.tree.pins.borrow_mut(), self.small_value_limit());
        let is_spare = |pins: &Pins, position: &OwnedPosition| match pins.get(position.get()) {
            Lookup::Found(value) => value.len() > limit,
            Lookup::Absent => false,
            Lookup::NotInMemory => true,
        };
        if self.most_bytes.is_some() {
            let spare = Vec::from_iter(self.positions.extract_if(.., |position| is_spare(&pins, position)));
            spare.iter().for_each(|position| pins.unpin(position.get()));
            self.positions.shrink_to_fit();
        }
    }

    /// The bytes of the values that it keeps in memory, those of ranges aside.
    pub fn value_bytes(&self) -> usize {
        let pins = self.tree.pins.borrow();
        let answers = self.positions.iter().map(|position| pins.get(position.get()));
        answers.map(|answer| if let Lookup::Found(value) = answer { value.len() } else { 0 }).sum()
    }

    /// Whether it keeps nothing in memory.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty() && self.kept.is_empty() && self.spellings.as_ref().is_none_or(|it| it.is_empty())
    }

    fn small_value_limit(&self) -> usize {
        self.tree.small_value_limit().max(if self.is_only_copy { NEVER_LARGE_BYTES } else { 0 })
    }

    pub(super) fn add(&mut self, position: OwnedPosition) {
        self.tree.pins.borrow_mut().pin(position.get());
        self.positions.push(position);
    }

    pub(super) async fn load(mut self, mut ranges: Vec<Wanted>) -> Fetched {
        // Neighbours share indexes and blocks.
        self.positions.sort_unstable();
        let most_bytes = self.most_bytes.unwrap_or(usize::MAX);
        let mut quota =
            Quota { answer_bytes: most_bytes, large_block_bytes: most_bytes, has_answer: false, index_bytes: 0 };
        let mut rest = &self.positions[..];
        while !rest.is_empty() {
            let (count, blocks) = resolve(&self.tree, &rest[..rest.len().min(SLOTS_PER_ROUND)], &mut quota).await;
            rest = &rest[count..];
            if self.positions.len() <= FEW_SLOTS && quota.large_block_bytes == most_bytes {
                self.blocks = blocks;
            }
        }
        ranges.sort_by_key(|wanted| wanted.token);
        let mut reading = Reading { needs: Needs::new(), kept: &mut self.kept, token: Token(0), read_bytes: 0 };
        for ranges in ranges.chunks_mut(RANGES_PER_ROUND) {
            reading.resolve(&self.tree, ranges).await;
            if reading.read_bytes * GROWTH_IN_MEMORY >= most_bytes {
                break;
            }
        }
        self.tree.count(|usage| usage.fetched_slots += self.positions.len() as u64);
        self
    }
}

impl Drop for Fetched {
    fn drop(&mut self) {
        let mut pins = self.tree.pins.borrow_mut();
        self.positions.iter().for_each(|position| pins.unpin(position.get()));
    }
}

/// Settles some of the first `positions`, and gives how many, with the indexes and blocks that it read.
async fn resolve(tree: &Tree, positions: &[OwnedPosition], quota: &mut Quota) -> (usize, Vec<Rc<dyn Any>>) {
    let (mut needs, mut unknown, mut count) = (Needs::new(), Vec::new(), 0);
    quota.index_bytes = INDEX_BYTES_PER_ROUND;
    while let Some(position) = positions.get(count).map(OwnedPosition::get).filter(|_| quota.index_bytes > 0) {
        unknown.extend((!try_to_settle(tree, position, &mut needs, quota)).then_some(position));
        count += 1;
    }
    // Whatever was read stays until the end, so that every round gets further, however small the cache is.
    let mut loaded = Vec::new();
    while !unknown.is_empty() {
        read_or_pause(tree, std::mem::take(&mut needs), &mut loaded).await;
        unknown.retain(|&position| !try_to_settle(tree, position, &mut needs, quota));
    }
    (count, loaded)
}

/// What ranges have used so far, and what they lack.
struct Reading<'a> {
    needs: Needs,
    kept: &'a mut Kept,
    /// That of the range in hand.
    token: Token,
    read_bytes: usize,
}

impl Reading<'_> {
    async fn resolve(&mut self, tree: &Tree, ranges: &mut [Wanted]) {
        let (mut unread, mut loaded) = (Vec::from_iter(ranges), Vec::new());
        loop {
            unread.retain_mut(|wanted| {
                self.token = wanted.token;
                !range::read(tree, wanted, self, |_, _| ())
            });
            if unread.is_empty() {
                return;
            }
            read_or_pause(tree, std::mem::take(&mut self.needs), &mut loaded).await;
        }
    }
}

impl Listener for Reading<'_> {
    fn need(&mut self, run: &Rc<Run>, piece: Piece) {
        let span = run.span_of(&piece);
        if self.needs.insert((span.extent, span.offset, run.saved.range.first), (run.clone(), piece)).is_none() {
            self.read_bytes += span.length as usize;
        }
    }

    fn keep<T: Any>(&mut self, used: &Rc<T>) {
        self.kept.insert((self.token, Rc::as_ptr(used).addr()), used.clone());
    }
}

async fn read_or_pause(tree: &Tree, needs: Needs, loaded: &mut Vec<Rc<dyn Any>>) {
    let needs: Vec<_> = needs.into_values().collect();
    let Err(error) = read(tree, &needs, loaded).await else { return };
    if needs.iter().all(|(run, _)| tree.runs.borrow().iter().any(|current| Rc::ptr_eq(current, run))) {
        tracing::warn!(%error, "waiting to read archived state");
        tree.storage.host.sleep(RETRY_PAUSE).await;
    } else {
        reached("archive-fetch-outlived-its-run");
    }
}

/// Whether `position` has been answered or left out. If not, `needs` has what it waits for.
fn try_to_settle(tree: &Tree, position: Position<'_>, needs: &mut Needs, quota: &mut Quota) -> bool {
    if tree.pins.borrow().get(position) != Lookup::NotInMemory {
        return true;
    }
    let (may_exceed, mut is_left_out) = (!quota.has_answer && needs.is_empty(), quota.answer_bytes == 0);
    if !is_left_out {
        let answer = tree.search(position, <[u8]>::to_vec, |run, piece| {
            let span = run.span_of(&piece);
            let Entry::Vacant(need) = needs.entry((span.extent, span.offset, run.saved.range.first)) else { return };
            if matches!(piece, Piece::Block { .. }) && span.length > BLOCK_BYTES {
                is_left_out = quota.large_block_bytes == 0 && !may_exceed;
                quota.large_block_bytes = quota.large_block_bytes.saturating_sub(span.length as usize);
            }
            if matches!(piece, Piece::Index { .. }) {
                quota.index_bytes = quota.index_bytes.saturating_sub(span.length);
            }
            if !is_left_out {
                need.insert((run.clone(), piece));
            }
        });
        if let Lookup::Found(value) = &answer {
            quota.answer_bytes = quota.answer_bytes.saturating_sub(value.len());
        }
        if answer != Lookup::NotInMemory {
            *tree.pins.borrow_mut().answer_mut(position).expect("a fetch's positions are pinned") = answer;
            quota.has_answer = true;
            return true;
        }
    }
    if is_left_out {
        reached("archive-fetch-leaves-some-out");
    }
    is_left_out
}

async fn read(tree: &Tree, needs: &[(Rc<Run>, Piece)], loaded: &mut Vec<Rc<dyn Any>>) -> Result<(), StateError> {
    let spans: Vec<_> = needs.iter().map(|(run, piece)| run.span_of(piece)).collect();
    let pieces = tree.storage.files.read_many(&spans).await?;
    tree.count(|usage| usage.fetched_bytes += spans.iter().map(|span| span.length).sum::<u64>());
    for ((run, piece), bytes) in needs.iter().zip(pieces) {
        match piece {
            Piece::Directory => run.set_directory(&bytes),
            Piece::Index { part } => loaded.push(install_index(tree, run, *part, &bytes)),
            Piece::Block { index, block, .. } => {
                let cached = index.cached(*block).borrow().upgrade();
                loaded.push(cached.unwrap_or_else(|| tree.cache_block(index, *block, &bytes)));
                loaded.push(index.clone());
            }
        }
    }
    tree.shrink_cache();
    Ok(())
}

fn install_index(tree: &Tree, run: &Run, part: usize, bytes: &[u8]) -> Rc<PartIndex> {
    let mut pointer = run.part(part).index.borrow_mut();
    // Another fetch may have been quicker.
    pointer.upgrade().unwrap_or_else(|| {
        let index = Rc::new(PartIndex::decode(bytes));
        *pointer = Rc::downgrade(&index);
        tree.cache.borrow_mut().add_index(index.clone());
        index
    })
}
