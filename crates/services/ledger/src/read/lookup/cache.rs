//! The files and indexes that look-ups have lately needed. Those never change, so nothing here is ever out of date.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::fast::FixedState;
use tokio::sync::{OnceCell, Semaphore};
use weir_catalog::extents::ExtentId;
use weir_catalog::job::Epoch;
use weir_catalog::ledger::{Bounds, File, TableSchema};
use weir_runtime::faults::reached;

use super::block::Block;
use crate::error::ReadError;
use crate::file::{Listed, stored_columns};
use crate::read::{Input, Piece, Role, Selection, Slices, Snapshot, plan_piece};

/// What a slot takes beside its part.
const SLOT_BYTES: usize = 256;
/// What an index takes for each file that it lists.
const LISTED_BYTES: usize = 400;
const READS_AT_ONCE: usize = 32;
/// So many cores may decode. Look-ups that all miss must not take the machine from the job.
const DECODERS: usize = 2;

pub(in crate::read) struct Cache {
    slots: RefCell<HashMap<Name, Rc<Slot>, FixedState>>,
    pub most_bytes: Cell<usize>,
    /// At least what the slots take.
    bytes: Cell<usize>,
    /// Counts the uses of all slots.
    uses: Cell<u64>,
    reads: Semaphore,
    decoders: Semaphore,
}

/// All that decides what a file decodes to: where it lies, the epoch that it is listed with, and its table's width.
type Name = (ExtentId, u64, Epoch, usize);

/// All who miss a part wait for one load.
#[derive(Default)]
pub(super) struct Slot {
    part: OnceCell<Part>,
    last_use: Cell<u64>,
}

pub(super) enum Part {
    /// The files that it lists, and their tokens apart, so that a search passes over few bytes.
    Index(Rc<[Listed]>, Vec<Bounds<u32>>),
    Rows(Block),
}

impl Default for Cache {
    fn default() -> Self {
        let (slots, most_bytes, bytes, uses) = Default::default();
        let (reads, decoders) = (Semaphore::new(READS_AT_ONCE), Semaphore::new(DECODERS));
        Self { slots, most_bytes, bytes, uses, reads, decoders }
    }
}

impl Cache {
    /// The slot of `file`, which may still be empty.
    pub(super) fn slot(&self, schema: &TableSchema, file: &File) -> Rc<Slot> {
        let name = (file.span.extent, file.span.offset, file.epochs.first, schema.columns.len());
        let new = || {
            self.bytes.update(|bytes| bytes + SLOT_BYTES);
            Rc::default()
        };
        let slot = Rc::clone(self.slots.borrow_mut().entry(name).or_insert_with(new));
        self.uses.update(|uses| uses + 1);
        slot.last_use.set(self.uses.get());
        slot
    }

    /// Fills `slot`, unless that has been done.
    pub(super) async fn load(
        &self,
        snapshot: &Snapshot,
        schema: &Arc<TableSchema>,
        listed: Listed,
        slot: Rc<Slot>,
    ) -> Result<(), ReadError> {
        let load = async {
            let _turn = self.reads.acquire().await;
            let part = if listed.file.is_index {
                let files = snapshot.reader().0.indexes.one(snapshot, listed.file.span).await?;
                let tokens = files.iter().map(|it| it.file.tokens).collect();
                Part::Index(files, tokens)
            } else {
                Part::Rows(self.decode(snapshot, schema, listed).await?)
            };
            self.bytes.update(|bytes| bytes + part.bytes());
            Ok::<_, ReadError>(part)
        };
        slot.part.get_or_try_init(|| load).await?;
        self.trim();
        Ok(())
    }

    async fn decode(
        &self,
        snapshot: &Snapshot,
        schema: &Arc<TableSchema>,
        mut listed: Listed,
    ) -> Result<Block, ReadError> {
        listed.fill(schema)?;
        snapshot.note_interest(schema, [&listed]);
        let (host, meta, _) = snapshot.reader().handles();
        let (columns, tokenizer) = ((0..stored_columns(schema).count()).collect(), meta.tokenizer());
        let all = Selection {
            schema: Arc::clone(schema),
            tokenizer,
            columns,
            epochs: None,
            keys: None,
            hides_deleted: false,
            floor: None,
        };
        let Piece { reads, mut decoder } =
            plan_piece(all, &[vec![Input { listed, role: Role::Alone }].into()], None, &Slices::all(1));
        let [spans] = &reads[..] else { return Err(ReadError::InvalidScan("a file is too large for a look-up")) };
        let files = snapshot.read(spans).await?;
        let _turn = self.decoders.acquire().await;
        host.compute(move || Ok(Block::new(decoder.decode(files)?.columns, &tokenizer))).await
    }

    /// If it is over its size, drops the parts that were used longest ago until an eighth is free.
    pub(super) fn trim(&self) {
        let most = self.most_bytes.get();
        if self.bytes.get() <= most {
            return;
        }
        reached("look-up-cache-is-full");
        let mut slots = self.slots.borrow_mut();
        let mut newest_first = Vec::from_iter(slots.drain());
        newest_first.sort_unstable_by_key(|(_, slot)| std::cmp::Reverse(slot.last_use.get()));
        let mut kept = 0;
        for (name, slot) in newest_first {
            let bytes = SLOT_BYTES + slot.part().map_or(0, Part::bytes);
            if kept + bytes <= most - most / 8 || Rc::strong_count(&slot) > 1 {
                kept += bytes;
                slots.insert(name, slot);
            }
        }
        self.bytes.set(kept);
    }
}

impl Slot {
    pub fn part(&self) -> Option<&Part> {
        self.part.get()
    }
}

impl Part {
    fn bytes(&self) -> usize {
        match self {
            Part::Index(files, _) => files.len() * LISTED_BYTES,
            Part::Rows(block) => block.bytes(),
        }
    }
}
