//! Taking a table's snapshot while it goes on changing, and starting from one.

use std::cell::RefCell;

use weir_runtime::faults::planted;

use super::Table;
use super::bitmap::Bitmap;
use super::column::Column;
use super::manifest::{SavedSheet, TableManifest, inherit};
use super::sheet::{Absent, Sheet};
use crate::pages::{Addresses, Blob, PageId};
use crate::{Holds, Key};

/// If no more sheets than this have to be packed, the first record for each does that. With more, that would add up
/// to a long pause, so records wait in their pages' queues instead.
const MOST_PACKED_BY_RECORDS: usize = 8;
const BYTES_AT_A_TIME: usize = 1 << 20;

/// The snapshot that is being taken.
#[derive(Default)]
pub(super) struct Frozen {
    packed: Vec<SavedSheet<Blob>>,
    /// The pages whose sheets were not saved at the barrier. Some have been packed since.
    unpacked: Vec<PageId>,
    records_wait: bool,
}

impl Frozen {
    #[inline(always)]
    pub fn is_being_packed(&self) -> bool {
        !self.unpacked.is_empty()
    }
}

/// A snapshot whose bytes may not be durable yet. It does not borrow the table, which may carry on.
#[must_use]
pub struct TableSnapshot(Vec<SavedSheet<Blob>>);

impl TableSnapshot {
    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The manifest, and what keeps its bytes alive until a checkpoint references them.
    ///
    /// # Panics
    /// Unless the budget has been [flushed](crate::Budget::flush) since the snapshot was taken.
    pub fn finish(self) -> (TableManifest, Holds) {
        let mut holds = std::collections::BTreeMap::new();
        let mut locate = |blob: Blob| {
            let span = blob.span().expect("a snapshot is flushed before it is finished");
            holds.entry(span.extent).or_insert_with(|| blob.holds());
            span
        };
        let mut sheets = Vec::from_iter(self.0.into_iter().map(|sheet| sheet.map(&mut locate)));
        sheets.sort_by_key(|sheet| sheet.range);
        (TableManifest { sheets }, Holds::of(holds))
    }
}

impl<K: Key, V> Table<K, V> {
    /// Gives a new table its keys from the manifests that all workers gave for it at one checkpoint. Reads nothing.
    ///
    /// Later snapshots build on the same bytes, so that checkpoint must stay referenced until a later one is.
    pub fn restore(table: &RefCell<Table<K, V>>, manifests: &[TableManifest]) {
        let pages = table.borrow().pages.clone();
        for saved in pages.tokens().ranges().flat_map(|range| inherit(manifests, range)) {
            let SavedSheet { range, len, checksum, bytes, due, keys, values } =
                saved.map(|span| pages.budget.blobs.inherit(span));
            let (keys, values, due) = (Column::of(keys), Column::of(values), due.unwrap_or(i64::MAX));
            pages.restore(range, |page| {
                let (keys, values, absent) = (keys.clone(), values.clone(), Absent::new(len));
                let bytes = pages.range(page).share_of(range, bytes);
                table.borrow_mut().sheets[page.index()] =
                    Sheet { keys, values, checksum, due, bytes, absent, ..Sheet::with_capacity(0) };
            });
        }
    }

    /// Fixes the contents of the next snapshot without packing them, which is nearly all of the work.
    ///
    /// The table may be used meanwhile: a sheet that is about to change is packed first.
    pub fn freeze(&mut self) {
        self.take_back();
        self.frozen = Frozen::default();
        for page in self.page_ids() {
            let sheet = &mut self.sheets[page.index()];
            assert!(sheet.frozen.is_none(), "the last snapshot has not been taken");
            sheet.changed.move_to(&mut sheet.values.stale);
            sheet.marked = Bitmap::default();
            let range = self.pages.range(page);
            sheet.frozen = (!sheet.is_saved()).then_some(range);
            if sheet.frozen.is_some() { self.frozen.unpacked.push(page) } else { self.describe(page, range) }
        }
        // In the order in which pages are read.
        self.frozen.unpacked.sort_unstable_by_key(|&page| std::cmp::Reverse(self.pages.range(page)));
        self.frozen.records_wait = self.frozen.unpacked.len() > MOST_PACKED_BY_RECORDS;
        if self.frozen.records_wait {
            self.frozen.unpacked.iter().for_each(|&page| self.pages.set_unpacked(page, true));
        }
    }

    /// Takes the place of [`Table::freeze`] on a copy of a table that somebody else saves.
    ///
    /// Its snapshot then has only the pages that are not in memory. Their bytes must stay referenced too.
    pub fn forget_changes(&mut self) {
        self.take_back();
        self.frozen = Frozen::default();
        for page in self.page_ids() {
            let sheet = &mut self.sheets[page.index()];
            (sheet.changed, sheet.marked) = Default::default();
            if sheet.absent.is_some() { self.describe(page, self.pages.range(page)) } else { sheet.forget_columns() }
        }
    }

    /// Packs up to a millisecond's worth of the frozen snapshot, and says whether any is left.
    pub fn encode_some(&mut self) -> bool {
        let mut bytes = 0;
        while let Some(page) = self.frozen.unpacked.pop_if(|_| bytes < BYTES_AT_A_TIME) {
            if self.sheets[page.index()].frozen.is_some() {
                bytes += self.sheets[page.index()].bytes;
                self.pack(page);
            }
        }
        !self.frozen.unpacked.is_empty()
    }

    /// The table as it was when it was frozen.
    pub fn snapshot(&mut self) -> TableSnapshot {
        while self.encode_some() {}
        TableSnapshot(std::mem::take(&mut self.frozen.packed))
    }

    #[cold]
    pub(super) fn pack_early(&mut self, page: PageId) {
        if !planted("table-changes-frozen-entry") {
            self.pack(page);
        }
    }

    fn pack(&mut self, page: PageId) {
        let sheet = &mut self.sheets[page.index()];
        self.codec.save(&self.pages.budget.blobs, sheet);
        let range = sheet.frozen.take().expect("only a frozen sheet is packed");
        self.describe(
            page,
            if planted("snapshot-loses-half-of-a-split-page") { self.pages.range(page) } else { range },
        );
        if self.frozen.records_wait {
            self.pages.set_unpacked(page, false);
        }
    }

    /// Adds a sheet that is saved to the snapshot.
    fn describe(&mut self, page: PageId, range: Addresses) {
        let sheet = &self.sheets[page.index()];
        let len = sheet.absent.as_ref().map_or(sheet.entries.len(), |absent| absent.len);
        if len > 0 {
            self.frozen.packed.push(SavedSheet {
                range,
                len,
                checksum: sheet.checksum,
                bytes: sheet.bytes,
                due: Some(sheet.due).filter(|&due| due < i64::MAX),
                keys: sheet.keys.blobs().collect(),
                values: sheet.values.blobs().collect(),
            });
        }
    }
}
