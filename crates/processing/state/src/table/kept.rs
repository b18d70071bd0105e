//! Sheets that outlive a generation, so that the next need not read and decode them again.
//!
//! Nobody vouches for such a sheet. Its columns say in which patch each item lies unchanged, and the checkpoint lists
//! the patches that count. Stored bytes never change, so an item is the checkpoint's if both name the same spans. All
//! other items are read again. So it does not matter how far the sheet had got, or how many generations ago that was.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use weir_runtime::faults::{planted, reached};

use super::Table;
use super::bitmap::Bitmap;
use super::column::Column;
use super::sheet::Sheet;
use crate::pages::{Address, Addresses, Blob, PageId};
use crate::{Data, Key, StateError, Traits};

/// What a table had in memory when its generation ended. It keeps no stored bytes alive.
pub struct Remains<K, V>(BTreeMap<Address, (Addresses, Sheet<K, V>)>);

impl<K: Key, V: Data> Table<K, V> {
    /// Takes out the sheets that are in memory, if there are any. The table must not be used again.
    pub fn leave(&mut self) -> Option<Remains<K, V>> {
        // Such parts can change without a mutable access, and so may know of records that are about to be undone.
        let traits = Traits::of::<(K, V)>();
        (!traits.has_cache && traits.suits_columns).then_some(())?;
        let mut sheets = BTreeMap::new();
        for page in self.page_ids() {
            let mut sheet = std::mem::replace(&mut self.sheets[page.index()], Sheet::with_capacity(0));
            sheet = sheet.absent.take().and_then(|absent| absent.kept).map_or(sheet, |kept| *kept);
            if !sheet.entries.is_empty() {
                [&mut sheet.keys, &mut sheet.values].into_iter().for_each(Column::let_go_of_extents);
                sheets.insert(self.pages.range(page).first, (self.pages.range(page), sheet));
            }
        }
        (!sheets.is_empty()).then_some(Remains(sheets))
    }

    /// Lets pages come back from what is still valid in `remains`. All tables that share them must have been restored.
    /// [`Budget::load_kept`](crate::Budget::load_kept) must follow.
    pub fn take_over(table: &RefCell<Table<K, V>>, remains: Remains<K, V>) {
        let table = &mut *table.borrow_mut();
        for (range, mut kept) in remains.0.into_values() {
            let page = table.pages.spot(range.first).page;
            let saved = &table.sheets[page.index()];
            let is_all_own =
                table.pages.range(page).intersection(range) == Some(range) || planted("kept-sheet-has-keys-of-another");
            if is_all_own && table.pages.is_stored(page) && table.roll_back(&mut kept, saved).is_some() {
                reached("sheet-is-kept");
                table.sheets[page.index()].absent.as_mut().expect("it was looked at").kept = Some(Box::new(kept));
            }
        }
    }
}

impl<K: Key, V> Table<K, V> {
    /// Gives `kept` the keys and the columns of the absent sheet `saved`, if it has those keys in the same places.
    /// The values that may differ are left stale.
    fn roll_back(&self, kept: &mut Sheet<K, V>, saved: &Sheet<K, V>) -> Option<()> {
        let len = saved.absent.as_ref().filter(|_| saved.keys.blobs().len() > 0)?.len;
        let keys = kept.keys.rolled_back(&saved.keys, len).filter(|keys| keys.stale.is_empty())?;
        (kept.entries.len() >= len).then_some(())?;
        while kept.entries.len() > len {
            reached("kept-sheet-loses-a-new-key");
            let last = kept.entries.len() - 1;
            let address = self.pages.address(&kept.entries[last].0);
            kept.swap_remove(last, address, address.hash());
        }
        (kept.checksum == saved.checksum).then_some(())?;
        if !planted("kept-sheet-forgets-the-open-epoch") {
            kept.values.stale.add(&kept.changed);
        }
        kept.values = kept.values.rolled_back(&saved.values, len).unwrap_or_else(|| {
            reached("kept-sheet-loses-all-values");
            let mut values = saved.values.clone();
            values.stale = Bitmap::full(len);
            values
        });
        (kept.keys, kept.due, kept.frozen) = (keys, saved.due, None);
        (kept.changed, kept.marked) = Default::default();
        Some(())
    }

    /// The sheet that will stand in for the absent one of `page`.
    pub(super) fn kept(&self, page: PageId) -> Option<&Sheet<K, V>> {
        self.sheets[page.index()].absent.as_ref()?.kept.as_deref()
    }

    /// Takes the stale values of `kept` from its [`Sheet::lacking`] blobs, whose bytes are at the front of `read`.
    pub(super) fn mend(&mut self, kept: &mut Sheet<K, V>, read: &mut &[Bytes]) -> Result<(), StateError> {
        let patches = read.split_off(..kept.lacking().len()).unwrap_or_default();
        self.codec.mend(kept, patches)?;
        kept.heap_bytes = kept.entries.iter().map(|(key, value)| self.weight(key, value)).sum();
        Ok(())
    }
}

impl<K, V> Sheet<K, V> {
    /// What must be read to mend it, if it is kept.
    pub(super) fn lacking(&self) -> Vec<Blob> {
        self.values.blobs_of_stale()
    }
}
