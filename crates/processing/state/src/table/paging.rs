//! What a table does when a page is split, leaves memory, or comes back.

use std::any::type_name;
use std::mem::take;

use bytes::Bytes;
use weir_catalog::Tokenizer;
use weir_runtime::Task;
use weir_runtime::faults::planted;

use super::Table;
use super::bitmap::Bitmap;
use super::column::Codec;
use super::places::Places;
use super::sheet::{Absent, Sheet};
use super::weight::{exact_heap_bytes, heap_bytes};
use crate::Verifier;
use crate::pages::{Address, Addresses, Blob, Blobs, PageId, Paged};
use crate::{Data, Key, StateError};

/// [`Codecs`], without the bounds on its types.
pub(super) trait SheetCodec<K, V> {
    /// Makes the columns of `sheet` right about its entries.
    fn save(&mut self, blobs: &Blobs, sheet: &mut Sheet<K, V>);

    /// The `len` entries that the patches of keys and those of values add up to.
    fn read(&mut self, len: usize, patches: (&[Bytes], &[Bytes])) -> Result<Unpacked<K, V>, StateError>;

    /// Gives `sheet` its stale values anew, from the `patches` that count at their places.
    fn mend(&mut self, sheet: &mut Sheet<K, V>, patches: &[Bytes]) -> Result<(), StateError>;

    /// What `value` points to, if `estimate` came from a sample of its items. Otherwise `estimate`.
    fn confirm_weight(&self, value: &V, estimate: usize) -> usize;
}

pub(super) struct Codecs<K, V> {
    pub keys: Codec<K>,
    pub values: Codec<V>,
}

/// The items of each column, and the places that each of its patches has.
pub(super) struct Unpacked<K, V> {
    pub keys: (Vec<K>, Vec<Bitmap>),
    pub values: (Vec<V>, Vec<Bitmap>),
    lacks_seals: bool,
}

impl<K: Key, V> Unpacked<K, V> {
    /// The address of each key. A key that has moved would be left out here, and not be looked for by its new owner.
    pub fn addresses(&self, tokenizer: &Tokenizer, checksum: u32) -> Result<Vec<Address>, StateError> {
        let addresses = Vec::from_iter(self.keys.0.iter().map(|key| Address::of(key, tokenizer)));
        let sum = addresses.iter().fold(0u32, |sum, address| sum.wrapping_add(address.checksum()));
        if sum == checksum { Ok(addresses) } else { Err(StateError::KeysMoved(type_name::<K>())) }
    }
}

impl<K: Key, V: Data> Codecs<K, V> {
    pub fn new() -> Codecs<K, V> {
        Codecs { keys: Codec::new(Verifier::of_keys()), values: Codec::new(Verifier::of_values()) }
    }
}

impl<K: Key, V: Data> SheetCodec<K, V> for Codecs<K, V> {
    fn save(&mut self, blobs: &Blobs, sheet: &mut Sheet<K, V>) {
        let Sheet { entries, keys, values, .. } = sheet;
        keys.save(entries.len(), &mut |places| self.keys.write(blobs, places, |place| &entries[place].0));
        values.save(entries.len(), &mut |places| self.values.write(blobs, places, |place| &entries[place].1));
    }

    fn read(&mut self, len: usize, patches: (&[Bytes], &[Bytes])) -> Result<Unpacked<K, V>, StateError> {
        let lacks_seals = self.keys.lack_seals(patches.0) || self.values.lack_seals(patches.1);
        Ok(Unpacked { keys: self.keys.read(len, patches.0)?, values: self.values.read(len, patches.1)?, lacks_seals })
    }

    fn mend(&mut self, sheet: &mut Sheet<K, V>, patches: &[Bytes]) -> Result<(), StateError> {
        self.values.reread(&mut sheet.values, patches, |place, value| sheet.entries[place].1 = value)
    }

    fn confirm_weight(&self, value: &V, estimate: usize) -> usize {
        if heap_bytes(value) == estimate { exact_heap_bytes(value) } else { estimate }
    }
}

impl<K: Key, V> Paged for Table<K, V> {
    fn split(&mut self, page: PageId, lower: Addresses, upper: Addresses) {
        self.before_change(page);
        let whole = std::mem::replace(&mut self.sheets[page.index()], Sheet::with_capacity(0));
        let [lower, upper] = match &whole.absent {
            Some(absent) => [lower, upper].map(|part| Sheet {
                keys: whole.keys.clone(),
                values: whole.values.clone(),
                checksum: whole.checksum,
                due: whole.due,
                bytes: part.share_of(Addresses { first: lower.first, last: upper.last }, whole.bytes),
                absent: Absent::new(absent.len),
                ..Sheet::with_capacity(0)
            }),
            None => self.deal_out(whole, upper),
        };
        self.sheets[page.index()] = lower;
        self.sheets.push(upper);
    }

    fn settle(&mut self) {
        self.take_back();
    }

    fn bytes(&self, page: PageId) -> usize {
        self.sheets[page.index()].bytes
    }

    fn occupied(&self, page: PageId) -> Option<Addresses> {
        (self.sheets[page.index()].entries.iter().map(|(key, _)| self.pages.address(key)))
            .map(|address| Addresses { first: address, last: address })
            .reduce(|all, one| Addresses { first: all.first.min(one.first), last: all.last.max(one.last) })
    }

    fn evict(&mut self, page: PageId) {
        self.before_change(page);
        let sheet = &mut self.sheets[page.index()];
        if sheet.absent.is_some() {
            return;
        }
        let changed = take(&mut sheet.changed);
        if !planted("eviction-forgets-what-changed") {
            sheet.marked.add(&changed);
        }
        if !planted("eviction-does-not-save-changes") {
            sheet.values.stale.add(&changed);
        }
        if !sheet.is_saved() {
            self.codec.save(&self.pages.budget.blobs, sheet);
        }
        self.len -= sheet.entries.len();
        sheet.absent = Absent::new(sheet.entries.len());
        (sheet.entries, sheet.index) = (Vec::new(), Places::with_capacity(0));
        [&mut sheet.keys, &mut sheet.values].into_iter().for_each(|column| column.set_places(Vec::new()));
    }

    fn blobs(&self, page: PageId) -> Vec<Blob> {
        self.kept(page).map_or_else(|| self.sheets[page.index()].blobs(), Sheet::lacking)
    }

    fn has_kept(&self, page: PageId) -> bool {
        self.kept(page).is_some()
    }

    fn drop_kept(&mut self, page: PageId) {
        self.sheets[page.index()].absent.iter_mut().for_each(|absent| absent.kept = None);
    }

    fn load(&mut self, page: PageId, range: Addresses, read: &mut &[Bytes]) -> bool {
        self.try_load(page, range, read).map_err(|error| self.pages.budget.fail(&self.name, error)).is_ok()
    }
}

impl<K: Key, V: Data> Table<K, V> {
    /// Reads a copy of the value of `key`, whose page is not in memory, and leaves the table as it is. The budget wakes
    /// the worker once that is done, or has failed.
    pub fn read_copy(&self, key: &K) -> Task<Option<V>> {
        let page = self.pages.locate(key).page;
        let (sheet, blobs) = (&self.sheets[page.index()], self.sheets[page.index()].blobs());
        let absent = sheet.absent.as_ref().filter(|absent| absent.later.is_empty());
        let (len, key_blobs) = (absent.expect("the store has all of the page").len, sheet.keys.blobs().len());
        let (budget, name, key) = (self.pages.budget.clone(), self.name.clone(), key.clone());
        self.pages.budget.storage.host.spawn(async move {
            let read = budget.blobs.read(&blobs).await;
            match read.and_then(|read| Codecs::<K, V>::new().read(len, read.split_at(key_blobs))) {
                Ok(Unpacked { keys, values, .. }) => {
                    budget.wake();
                    keys.0.iter().zip(values.0).find_map(|(other, value)| (*other == key).then_some(value))
                }
                Err(error) => {
                    budget.fail(&name, error);
                    std::future::pending().await
                }
            }
        })
    }
}

impl<K: Key, V> Table<K, V> {
    fn try_load(&mut self, page: PageId, range: Addresses, read: &mut &[Bytes]) -> Result<(), StateError> {
        let mut sheet = match self.sheets[page.index()].absent.as_mut().and_then(|absent| absent.kept.take()) {
            Some(mut kept) => self.mend(&mut kept, read).map(|()| *kept)?,
            None => self.unpack(page, range, read)?,
        };
        sheet.bytes = self.sheets[page.index()].bytes;
        self.len += sheet.entries.len();
        let stored = std::mem::replace(&mut self.sheets[page.index()], sheet);
        if let Some(Absent { later, later_bytes, .. }) = stored.absent {
            self.pages.resize_queue(page, later_bytes, 0);
            later.into_iter().for_each(|(key, value)| _ = self.set(key, value));
        }
        let sheet = &mut self.sheets[page.index()];
        sheet.bytes = sheet.memory_bytes();
        Ok(())
    }

    /// The entries in `range` of the absent sheet of `page`, whose columns it takes along if it has no others.
    fn unpack(&mut self, page: PageId, range: Addresses, read: &mut &[Bytes]) -> Result<Sheet<K, V>, StateError> {
        let Sheet { keys, values, checksum, absent, .. } = &self.sheets[page.index()];
        let len = absent.as_ref().expect("only a page that has left comes back").len;
        let [keys, values] = [keys, values].map(|column| read.split_off(..column.blobs().len()).unwrap_or_default());
        let unpacked = self.codec.read(len, (keys, values))?;
        let addresses = unpacked.addresses(&self.pages.budget.storage.tokenizer, *checksum)?;
        let Unpacked { keys, values, lacks_seals } = unpacked;

        let mut sheet = Sheet::with_capacity(addresses.iter().filter(|&&address| range.contains(address)).count());
        for (address, entry) in addresses.into_iter().zip(keys.0.into_iter().zip(values.0)) {
            if range.contains(address) {
                self.put(&mut sheet, address, entry);
            }
        }
        let stored = &mut self.sheets[page.index()];
        if sheet.entries.len() == len && !lacks_seals {
            stored.keys.set_places(keys.1);
            stored.values.set_places(values.1);
            (sheet.keys, sheet.values, sheet.marked) =
                (take(&mut stored.keys), take(&mut stored.values), take(&mut stored.marked));
        } else {
            sheet.forget_columns();
        }
        Ok(sheet)
    }

    /// Two sheets, of which the second has the entries of `whole` that are in `upper`.
    fn deal_out(&self, whole: Sheet<K, V>, upper: Addresses) -> [Sheet<K, V>; 2] {
        let addresses = Vec::from_iter(whole.entries.iter().map(|(key, _)| self.pages.address(key)));
        let above = addresses.iter().filter(|&&address| upper.contains(address)).count();
        let mut halves = [addresses.len() - above, above].map(Sheet::with_capacity);
        for (place, (address, entry)) in addresses.into_iter().zip(whole.entries).enumerate() {
            let half = &mut halves[usize::from(upper.contains(address))];
            let new_place = self.put(half, address, entry);
            if whole.changed.contains(place) || whole.marked.contains(place) {
                half.changed.insert(new_place);
            }
        }
        for half in &mut halves {
            half.forget_columns();
            half.bytes = half.memory_bytes();
        }
        halves
    }

    /// Adds `entry` to a sheet that is being built.
    #[inline(always)]
    fn put(&self, sheet: &mut Sheet<K, V>, address: Address, entry: (K, V)) -> usize {
        sheet.heap_bytes += self.weight(&entry.0, &entry.1);
        if let Some(due) = self.due {
            sheet.due = sheet.due.min(due(&entry.1));
        }
        sheet.push(address, entry)
    }
}
