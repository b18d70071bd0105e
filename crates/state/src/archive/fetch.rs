//! Reading what lookups found missing.
//!
//! A fetch pins *answers*, not blocks, so neither eviction nor compaction can take them away. Its positions are pinned
//! before it starts, and every put updates a pin. A pin that is still unknown has therefore not been put since, and
//! any version of the tree gives the right answer for it.

use std::any::Any;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Token;
use weir_catalog::extents::ExtentId;
use weir_runtime::faults::{planted, reached};

use super::Lookup;
use super::part::PartIndex;
use super::position::{OwnedPosition, Position};
use super::run::{Piece, Run};
use super::tree::Tree;
use crate::StateError;

/// The most slots looked for at once, which bounds the blocks that a fetch keeps in memory.
const SLOTS_PER_ROUND: usize = 512;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Keeps fetched slots in memory until it is dropped.
#[must_use = "dropping this lets the slots leave memory again"]
pub struct Fetched {
    tree: Rc<Tree>,
    positions: Vec<OwnedPosition>,
}

/// The pieces to read, by where they lie and whose they are: two runs may be views of the same bytes.
type Needs = BTreeMap<(ExtentId, u64, Token), (Rc<Run>, Piece)>;

impl Fetched {
    pub(super) fn new(tree: Rc<Tree>) -> Fetched {
        Fetched { tree, positions: Vec::new() }
    }

    pub(super) fn add(&mut self, position: Position<'_>) {
        self.tree.pins.borrow_mut().pin(position);
        self.positions.push(position.into_owned());
    }

    pub(super) async fn load(mut self) -> Fetched {
        // Neighbours share indexes and blocks.
        self.positions.sort_unstable();
        for positions in self.positions.chunks(SLOTS_PER_ROUND) {
            resolve(&self.tree, positions.iter().map(OwnedPosition::get).collect()).await;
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

async fn resolve(tree: &Tree, mut unknown: Vec<Position<'_>>) {
    // Whatever was read stays until the end, so that every round gets further, however small the cache is.
    let mut loaded: Vec<Rc<dyn Any>> = Vec::new();
    loop {
        let mut needs = Needs::new();
        unknown.retain(|&position| !try_to_answer(tree, position, &mut needs));
        if unknown.is_empty() {
            return;
        }
        let needs: Vec<_> = needs.into_values().collect();
        let Err(error) = read(tree, &needs, &mut loaded).await else { continue };
        if needs.iter().all(|(run, _)| tree.runs.borrow().iter().any(|current| Rc::ptr_eq(current, run))) {
            tracing::warn!(%error, "waiting to read archived state");
            tree.storage.host.sleep(RETRY_PAUSE).await;
        } else {
            reached("archive-fetch-outlived-its-run");
        }
    }
}

fn try_to_answer(tree: &Tree, position: Position<'_>, needs: &mut Needs) -> bool {
    if tree.pins.borrow().get(position) != Lookup::NotInMemory {
        return true;
    }
    let answer = tree.search(position, <[u8]>::to_vec, |run, piece| {
        let span = run.span_of(&piece);
        needs.entry((span.extent, span.offset, run.saved.range.first)).or_insert_with(|| (run.clone(), piece));
    });
    let is_answered = answer != Lookup::NotInMemory;
    tree.pins.borrow_mut().find(position).expect("a fetch's positions are pinned").answer = answer;
    is_answered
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
                loaded.push(cached.unwrap_or_else(|| tree.cache.borrow_mut().add_block(index, *block, &bytes)));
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

/// The positions that fetches are keeping in memory, by token and slot.
#[derive(Default)]
pub struct Pins(BTreeMap<(Token, u64), Vec<Pin>>);

struct Pin {
    key: Vec<u8>,
    fetches: usize,
    answer: Lookup<Vec<u8>>,
}

impl Pins {
    pub fn get(&self, position: Position<'_>) -> Lookup<&[u8]> {
        let mut pins = self.0.get(&(position.token, position.slot())).into_iter().flatten();
        match pins.find(|pin| pin.key == position.key).map(|pin| &pin.answer) {
            Some(Lookup::Found(value)) => Lookup::Found(value),
            Some(Lookup::Absent) => Lookup::Absent,
            Some(Lookup::NotInMemory) | None => Lookup::NotInMemory,
        }
    }

    #[inline]
    pub fn note_put(&mut self, position: Position<'_>, value: &[u8]) {
        if let Some(pin) = self.find(position)
            && !planted("archive-put-skips-pins")
        {
            pin.answer = Lookup::Found(value.to_vec());
        }
    }

    #[inline]
    fn find(&mut self, position: Position<'_>) -> Option<&mut Pin> {
        self.0.get_mut(&(position.token, position.slot()))?.iter_mut().find(|pin| pin.key == position.key)
    }

    fn pin(&mut self, position: Position<'_>) {
        let pins = self.0.entry((position.token, position.slot())).or_insert_with(|| Vec::with_capacity(1));
        match pins.iter_mut().find(|pin| pin.key == position.key) {
            Some(pin) => pin.fetches += 1,
            None => pins.push(Pin { key: position.key.to_vec(), fetches: 1, answer: Lookup::NotInMemory }),
        }
    }

    fn unpin(&mut self, position: Position<'_>) {
        let Entry::Occupied(mut pins) = self.0.entry((position.token, position.slot())) else {
            panic!("{position:?} was released more often than fetched");
        };
        pins.get_mut().retain_mut(|pin| {
            pin.fetches -= usize::from(pin.key == position.key);
            pin.fetches > 0
        });
        if pins.get().is_empty() {
            pins.remove();
        }
    }
}
