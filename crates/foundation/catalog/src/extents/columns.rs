//! How extents are stored in the catalog's [pieces](crate::pieces).
//!
//! Neighbours differ only in a few numbers, and in those only by little. So each number has a column of differences, and
//! all else is written once for each kind of extent. What can be worked out, such as each store's list, is left out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{CopyId, CopyState, Extent, ExtentId, Extents, StoreId};
use crate::log::LastWrite;
use crate::paged::PagedMap;

/// One id in 2^13 begins a piece.
const PIECE_BITS: u32 = 13;

/// A run of extents.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Columns {
    /// Each with 0 wherever there is a column.
    kinds: Vec<Extent>,
    /// These three have an item for each extent.
    kind_numbers: Vec<usize>,
    ids: Differences,
    lengths: Differences,
    /// These two have one for each copy.
    copies: Differences,
    stores: Vec<StoreId>,
    /// And these for each extent of the log.
    log_ids: Differences,
    last_writes: Differences,
    #[serde(default)]
    outlast_recoding: Vec<bool>,
    /// The extents that may move to the bucket.
    #[serde(default)]
    settled: Differences,
    /// Those that have, and their objects.
    #[serde(default)]
    offloaded: Differences,
    #[serde(default)]
    objects: Differences,
}

/// All extents, without anything that can be worked out from them.
#[derive(Default, Deserialize)]
pub struct Unindexed {
    extents: PagedMap<ExtentId, Extent>,
    pub(crate) last_writes: PagedMap<ExtentId, LastWrite>,
    #[serde(skip)]
    settled: PagedMap<ExtentId, ()>,
    #[serde(skip)]
    objects: PagedMap<ExtentId, ExtentId>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Differences {
    steps: Vec<i64>,
    #[serde(skip)]
    last: u64,
}

impl Differences {
    fn push(&mut self, number: u64) {
        self.steps.push(number.wrapping_sub(std::mem::replace(&mut self.last, number)) as i64);
    }

    fn numbers(self) -> impl Iterator<Item = u64> {
        self.steps.into_iter().scan(0_u64, |last, step| {
            *last = last.wrapping_add_signed(step);
            Some(*last)
        })
    }
}

impl Extents {
    /// The piece that begins at `first`, and where the next begins.
    pub(crate) fn columns_from(
        &self,
        first: ExtentId,
        last_writes: &PagedMap<ExtentId, LastWrite>,
    ) -> (Columns, Option<ExtentId>) {
        let begins_piece = |id: &ExtentId| id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= PIECE_BITS;
        let next = self.extents.iter_from(first).skip(1).map(|(id, _)| *id).find(begins_piece);
        let is_inside = |id: &ExtentId| next.is_none_or(|next| *id < next);
        let (mut columns, mut kinds) = (Columns::default(), BTreeMap::new());
        for (id, extent) in self.extents.iter_from(first).take_while(|(id, _)| is_inside(id)) {
            let mut kind = extent.clone();
            columns.ids.push(id.0);
            columns.lengths.push(std::mem::take(&mut kind.confirmed_bytes));
            for copy in &mut kind.copies {
                columns.copies.push(std::mem::take(&mut copy.id.0));
                columns.stores.push(std::mem::replace(&mut copy.store, StoreId(0)));
            }
            columns.kind_numbers.push(*kinds.entry(kind).or_insert_with_key(|kind| {
                columns.kinds.push(kind.clone());
                columns.kinds.len() - 1
            }));
        }
        for (id, last_write) in last_writes.iter_from(first).take_while(|(id, _)| is_inside(id)) {
            columns.log_ids.push(id.0);
            columns.last_writes.push(last_write.command_index);
            columns.outlast_recoding.push(last_write.outlasts_recoding);
        }
        for (id, ()) in self.offloads.settled.iter_from(first).take_while(|(id, _)| is_inside(id)) {
            columns.settled.push(id.0);
        }
        for (id, object) in self.offloads.objects.iter_from(first).take_while(|(id, _)| is_inside(id)) {
            columns.offloaded.push(id.0);
            columns.objects.push(object.0);
        }
        (columns, next)
    }

    /// Empties all that [`Extents::index`] fills, and says how many extents there were.
    pub(crate) fn forget_all(&mut self) -> usize {
        self.stores.iter_mut().for_each(|store| store.copies = PagedMap::default());
        (self.repair_queue, self.fetches, self.offloads.settled, self.offloads.objects) = Default::default();
        std::mem::take(&mut self.extents).len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    /// Takes in `all`, and says how many they are. Fails if one names a store that there is not.
    pub(crate) fn index(&mut self, Unindexed { extents: all, settled, objects, .. }: Unindexed) -> Option<usize> {
        let (mut lists, mut queue) = (vec![Vec::new(); self.stores.len()], Vec::new());
        for (&id, extent) in all.iter() {
            queue.extend(extent.queued_at.map(|urgency| ((urgency, id), ())));
            for copy in &extent.copies {
                lists.get_mut(copy.store.index())?.push((copy.id, id));
                self.fetches.extend((copy.state == CopyState::Wanted).then_some((copy.id, id)));
            }
        }
        for (store, mut list) in self.stores.iter_mut().zip(lists) {
            list.sort_unstable();
            store.copies = list.into_iter().collect();
        }
        queue.sort_unstable();
        (self.extents, self.repair_queue) = (all, queue.into_iter().collect());
        (self.offloads.settled, self.offloads.objects) = (settled, objects);
        Some(self.extents.len())
    }
}

impl Unindexed {
    /// Fails unless `columns` is well formed, and follows those that were added before.
    pub(crate) fn add(&mut self, columns: Columns) -> Option<()> {
        let mut copies = columns.copies.numbers().map(CopyId).zip(columns.stores);
        let extents = columns.ids.numbers().map(ExtentId).zip(columns.lengths.numbers());
        for ((id, confirmed_bytes), kind) in extents.zip(columns.kind_numbers) {
            let mut extent = Extent { confirmed_bytes, ..columns.kinds.get(kind)?.clone() };
            for copy in &mut extent.copies {
                (copy.id, copy.store) = copies.next()?;
            }
            if self.extents.last_key() >= Some(&id) {
                return None;
            }
            self.extents.insert(id, extent);
        }
        let mut outlast = columns.outlast_recoding.into_iter();
        for (id, command_index) in columns.log_ids.numbers().zip(columns.last_writes.numbers()) {
            self.last_writes.insert(ExtentId(id), LastWrite { command_index, outlasts_recoding: outlast.next()? });
        }
        for id in columns.settled.numbers().map(ExtentId) {
            self.extents.get(&id)?;
            self.settled.insert(id, ());
        }
        for (id, object) in columns.offloaded.numbers().zip(columns.objects.numbers()) {
            self.objects.insert(ExtentId(id), ExtentId(object));
        }
        Some(())
    }
}
