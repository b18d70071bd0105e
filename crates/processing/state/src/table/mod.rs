//! One value for each key.
//!
//! A table has a [`sheet`] in each of its operator's [pages](crate::Pages). A sheet's keys and its values are saved
//! apart, each as a [`column`](mod@column), and the same bytes serve a snapshot and a page that leaves memory.

mod bitmap;
mod column;
mod foresight;
mod kept;
mod manifest;
mod packing;
mod paging;
mod places;
mod sheet;
mod snapshot;
mod weight;

use std::cell::RefCell;
use std::mem::needs_drop;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

use self::bitmap::Bitmap;
use self::foresight::Foresight;
pub use self::foresight::Turn;
pub use self::kept::Remains;
pub use self::manifest::{TableManifest, check_table, scan_table};
use self::paging::{Codecs, SheetCodec};
use self::sheet::Sheet;
use self::snapshot::Frozen;
pub use self::snapshot::TableSnapshot;
pub use self::weight::heap_bytes;
use crate::pages::{Address, PageId, Pages, Spot};
use crate::{Data, Key, StateError};
use weir_catalog::Token;
use weir_packed::prefetch;

/// A sheet tells its page of a change in size once that is more than this part of it.
const WORTH_REPORTING: usize = 64;

/// A map from an operator's keys to their values. Any mutable access counts as a change.
///
/// A key may be used only while its page [is in memory](Pages::is_in_memory). Otherwise that panics.
pub struct Table<K, V> {
    name: Rc<str>,
    pages: Rc<Pages>,
    /// By page.
    sheets: Vec<Sheet<K, V>>,
    /// How many entries are in memory.
    len: usize,
    foresight: Foresight,
    /// The entry that was last borrowed mutably, and what its value pointed to before that.
    lent: Option<(PageId, usize, usize)>,
    weigh: fn(&V) -> usize,
    due: Option<fn(&V) -> i64>,
    merge: Option<fn(&mut V, V)>,
    /// Spares every method that changes an entry the bound `V: Data`.
    codec: Box<dyn SheetCodec<K, V>>,
    frozen: Frozen,
}

impl<K: Key, V: Data> Table<K, V> {
    /// An empty table in `pages`. `weigh` says how much a value points to, as [`heap_bytes`] does.
    pub fn new(pages: &Rc<Pages>, name: &str, weigh: fn(&V) -> usize) -> Rc<RefCell<Table<K, V>>> {
        let table = Rc::new(RefCell::new(Table {
            name: name.into(),
            pages: pages.clone(),
            sheets: (0..pages.count()).map(|_| Sheet::with_capacity(0)).collect(),
            len: 0,
            foresight: Foresight::default(),
            lent: None,
            weigh,
            due: None,
            merge: None,
            codec: Box::new(Codecs::<K, V>::new()),
            frozen: Frozen::default(),
        }));
        pages.join(Rc::<RefCell<Self>>::downgrade(&table));
        table
    }
}

impl<K: Key, V> Table<K, V> {
    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.get_at(self.pages.locate(key), key)
    }

    /// The same, for a caller that has just located it.
    #[inline(always)]
    pub fn get_at(&self, spot: Spot, key: &K) -> Option<&V> {
        let sheet = &self.sheets[spot.page.index()];
        sheet.find(spot.hash, key).map(|place| &sheet.entries[place].1)
    }

    /// The entry of `key`, if there is one.
    #[inline]
    pub fn existing_entry(&mut self, key: &K) -> Option<Entry<'_, V>> {
        let (_, page, place) = self.find(key);
        Some(self.entry_at(page, place?))
    }

    /// The entry of `key`, which is first given the default value if it has none.
    ///
    /// # Panics
    /// If the key is another worker's.
    #[inline]
    pub fn entry(&mut self, key: &K) -> Entry<'_, V>
    where
        V: Default,
    {
        let (page, place) = self.find_or_add(key);
        self.entry_at(page, place)
    }

    /// Sets the value of `key`, and returns the one before.
    ///
    /// # Panics
    /// If the key is another worker's.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (page, place, before) = self.set(key, value);
        self.sheets[page.index()].changed.insert(place);
        before
    }

    /// Sets the value of `key` once its page is in memory, which does not count as a change. See [`Pages::settle`].
    pub fn insert_later(&mut self, key: K, value: V) {
        let (page, bytes) = (self.pages.locate(&key).page, 2 * size_of::<(K, V)>() + self.weight(&key, &value) + 1);
        let Some(absent) = &mut self.sheets[page.index()].absent else { return drop(self.set(key, value)) };
        absent.later.push((key, value));
        absent.later_bytes += bytes;
        self.pages.resize_queue(page, 0, bytes);
    }

    /// Removes `key`, and returns its value.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (address, page, place) = self.find(key);
        self.remove_at(address, page, place?)
    }

    fn remove_at(&mut self, address: Address, page: PageId, place: usize) -> Option<V> {
        self.before_change(page);
        let sheet = &mut self.sheets[page.index()];
        let last_hash = self.pages.address(&sheet.entries.last()?.0).hash();
        let (key, value) = sheet.swap_remove(place, address, last_hash);
        self.len -= 1;
        if sheet.entries.capacity() > 4 * sheet.entries.len() + 16 {
            sheet.entries.shrink_to(2 * sheet.entries.len());
        }
        self.reweigh(page, self.weight(&key, &value), 0);
        Some(value)
    }

    /// The entries that are in memory, in no useful order.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.sheets.iter().flat_map(|sheet| &sheet.entries)
    }

    /// Whether `page` may have any entries.
    pub fn has_entries(&self, page: PageId) -> bool {
        let sheet = &self.sheets[page.index()];
        sheet.absent.as_ref().map_or(sheet.entries.len(), |absent| absent.len) > 0
    }

    /// Whether an entry of `page` has changed since the last snapshot.
    pub fn has_changes(&self, page: PageId) -> bool {
        let sheet = &self.sheets[page.index()];
        !sheet.changed.is_empty() || !sheet.marked.is_empty()
    }

    /// Whether any entry has.
    pub fn has_changed(&self) -> bool {
        self.page_ids().any(|page| self.has_changes(page))
    }

    /// Visits the entries of `page` that have changed since the last snapshot.
    pub fn for_each_changed(&mut self, page: PageId, mut visit: impl FnMut(&K, &mut V)) {
        self.before_change(page);
        let sheet = &mut self.sheets[page.index()];
        sheet.changed.add(&std::mem::take(&mut sheet.marked));
        let changed = sheet.changed.clone();
        // The processor sees neighbours coming by itself.
        if changed.count() < sheet.entries.len() / 2 {
            changed.iter().for_each(|place| prefetch(&sheet.entries[place]));
        }
        for place in changed.iter() {
            self.lend(page, place);
            let (key, value) = &mut self.sheets[page.index()].entries[place];
            visit(key, value);
        }
    }

    /// Looks at every entry of `page`, and makes those that are `is_chosen` count as changed.
    pub fn change_if(&mut self, page: PageId, mut is_chosen: impl FnMut(&K, &V) -> bool) {
        let Sheet { entries, marked, .. } = &mut self.sheets[page.index()];
        let chosen = entries.iter().enumerate().filter(|(_, (key, value))| is_chosen(key, value));
        chosen.for_each(|(place, _)| marked.insert(place));
    }

    /// Has each page remember the earliest time at which one of its values is `due`, also while it is not in memory.
    pub fn set_due(&mut self, due: fn(&V) -> i64) {
        self.due = Some(due);
    }

    /// The pages in which a value may be due by `time`.
    pub fn due_pages(&mut self, time: i64) -> impl Iterator<Item = PageId> {
        self.take_back();
        let is_due = move |sheet: &Sheet<K, V>| sheet.due <= time && sheet.due < i64::MAX;
        self.page_ids().zip(&self.sheets).filter(move |(_, sheet)| is_due(sheet)).map(|(page, _)| page)
    }

    /// The place of an entry of `page` that is due by `time`. The search goes down from `start`, and then round.
    #[inline]
    pub fn due_place(&mut self, page: PageId, time: i64, start: usize) -> Option<usize> {
        self.take_back();
        let (sheet, due, time) = (&mut self.sheets[page.index()], self.due?, time.min(i64::MAX - 1));
        assert!(sheet.absent.is_none(), "a page was searched while it was not in memory");
        let search = |entries: &[(K, V)]| entries.iter().rposition(|(_, value)| due(value) <= time);
        search(sheet.entries.get(..=start).unwrap_or(&sheet.entries)).or_else(|| {
            sheet.due = sheet.entries.iter().map(|(_, value)| due(value)).min().unwrap_or(i64::MAX);
            (sheet.due <= time).then(|| search(&sheet.entries)).flatten()
        })
    }

    /// Lets `stays` change the entry at `place`, and removes it unless that says so.
    #[inline]
    pub fn retain_at(&mut self, page: PageId, place: usize, stays: impl FnOnce(&K, &mut V) -> bool) {
        self.entry_at(page, place).into_mut();
        let (key, value) = &mut self.sheets[page.index()].entries[place];
        if !stays(key, value) {
            let address = self.pages.address(key);
            self.remove_at(address, page, place);
        }
    }

    /// Has inserting `merge` a new value into the one that its key has, and not replace that.
    pub fn set_merge(&mut self, merge: fn(&mut V, V)) {
        self.merge = Some(merge);
    }

    fn page_ids(&self) -> impl Iterator<Item = PageId> + use<K, V> {
        (0..self.sheets.len() as u32).map(PageId)
    }

    #[inline(always)]
    fn find(&self, key: &K) -> (Address, PageId, Option<usize>) {
        let address = self.pages.address(key);
        let Spot { page, hash } = self.pages.spot(address);
        (address, page, self.sheets[page.index()].find(hash, key))
    }

    #[inline(never)]
    fn find_or_add(&mut self, key: &K) -> (PageId, usize)
    where
        V: Default,
    {
        let (address, page, found) = self.find(key);
        let place = found.unwrap_or_else(|| {
            let place = self.add(address, page, key.clone(), V::default());
            self.sheets[page.index()].changed.insert(place);
            place
        });
        (page, place)
    }

    /// Like [`Table::insert`], but it does not count as a change. Also says where the entry is.
    fn set(&mut self, key: K, value: V) -> (PageId, usize, Option<V>) {
        let (address, page, found) = self.find(&key);
        let (place, before) = match found {
            Some(place) if let Some(merge) = self.merge => {
                merge(self.entry_at(page, place).value, value);
                (place, None)
            }
            Some(place) => (place, Some(std::mem::replace(self.entry_at(page, place).value, value))),
            None => (self.add(address, page, key, value), None),
        };
        self.sheets[page.index()].values.stale.insert(place);
        (page, place, before)
    }

    fn add(&mut self, address: Address, page: PageId, key: K, value: V) -> usize {
        assert!(self.pages.tokens().contains(Token(address.token())), "key {key:?} belongs to another worker");
        self.before_change(page);
        let (weight, sheet) = (self.weight(&key, &value), &mut self.sheets[page.index()]);
        if sheet.index.is_full() {
            sheet.reindex(&self.pages.budget.storage.tokenizer);
        }
        let place = sheet.push(address, (key, value));
        self.len += 1;
        sheet.keys.stale.insert(place);
        self.reweigh(page, 0, weight);
        self.lend(page, place);
        place
    }

    #[inline(always)]
    fn entry_at(&mut self, page: PageId, place: usize) -> Entry<'_, V> {
        if self.frozen.is_being_packed() && self.sheets[page.index()].frozen.is_some() {
            self.pack_early(page);
        }
        self.lend(page, place);
        let sheet = &mut self.sheets[page.index()];
        Entry { value: &mut sheet.entries[place].1, changed: &mut sheet.changed, place }
    }

    #[inline]
    fn before_change(&mut self, page: PageId) {
        self.take_back();
        if self.sheets[page.index()].frozen.is_some() {
            self.pack_early(page);
        }
    }

    /// Notes that a value is about to change, so that its new size and time are looked at later.
    #[inline(always)]
    fn lend(&mut self, page: PageId, place: usize) {
        if needs_drop::<V>() || self.due.is_some() {
            self.take_back();
            self.lent = Some((page, place, self.value_weight(&self.sheets[page.index()].entries[place].1)));
        }
    }

    #[inline]
    fn take_back(&mut self) {
        let Some((page, place, before)) = self.lent.take() else { return };
        let sheet = &mut self.sheets[page.index()];
        if let Some(due) = self.due {
            sheet.due = sheet.due.min(due(&sheet.entries[place].1));
        }
        let (key, value) = &self.sheets[page.index()].entries[place];
        let (bytes, limit) = (self.value_weight(value), self.pages.budget.value_limit());
        if bytes > limit && self.codec.confirm_weight(value, bytes) > limit {
            self.pages.budget.fail(&self.name, StateError::TooLarge { key: format!("{key:?}"), bytes, limit });
        }
        if bytes != before {
            self.reweigh(page, before, bytes);
        }
    }

    #[inline(always)]
    fn value_weight(&self, value: &V) -> usize {
        if needs_drop::<V>() { (self.weigh)(value) } else { 0 }
    }

    #[inline(always)]
    fn weight(&self, key: &K, value: &V) -> usize {
        heap_bytes(key) + self.value_weight(value)
    }

    /// Notes that an entry of `page` points to `after` bytes, and not `before`.
    #[inline]
    fn reweigh(&mut self, page: PageId, before: usize, after: usize) {
        let sheet = &mut self.sheets[page.index()];
        sheet.heap_bytes = (sheet.heap_bytes + after).saturating_sub(before);
        let bytes = sheet.memory_bytes();
        if bytes.abs_diff(sheet.bytes) > sheet.bytes / WORTH_REPORTING {
            self.pages.resize(page, std::mem::replace(&mut sheet.bytes, bytes), bytes);
        }
    }
}

/// A value in a [`Table`]. Reading it is free; only a mutable access puts it in the next snapshot.
pub struct Entry<'a, V> {
    value: &'a mut V,
    changed: &'a mut Bitmap,
    place: usize,
}

impl<'a, V> Entry<'a, V> {
    /// The value, which now counts as changed.
    #[inline]
    pub fn into_mut(self) -> &'a mut V {
        self.changed.insert(self.place);
        self.value
    }
}

impl<V> Deref for Entry<'_, V> {
    type Target = V;

    #[inline]
    fn deref(&self) -> &V {
        self.value
    }
}

impl<V> DerefMut for Entry<'_, V> {
    #[inline]
    fn deref_mut(&mut self) -> &mut V {
        self.changed.insert(self.place);
        self.value
    }
}
