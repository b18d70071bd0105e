//! One value for each key: what every table of a job is, whichever type lends it to the job's code.

mod copies;
mod released;
mod saved;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use weir_catalog::TokenRange;
use weir_state::Key;
use weir_state::{PageHold, PageId, Pages, Residency, Sweep, Table, heap_bytes};

pub(crate) use self::copies::Copies;
pub(crate) use self::saved::are_released;
use super::Context;
use crate::Data;

pub(crate) struct Values<K, V> {
    pub table: Rc<RefCell<Table<K, V>>>,
    pub pages: Rc<Pages>,
    pub context: Rc<Context>,
    kind: Kind,
    firing: Cell<Option<Firing>>,
}

/// What a checkpoint calls a table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Keyed,
    Spilling,
    Broadcast,
    SpillingBroadcast,
}

/// How far [`Values::visit_due`] has come in this epoch.
struct Firing {
    sweep: Sweep,
    page: Option<PageHold>,
    /// The entries of that page after this place are done with.
    place: usize,
}

impl<K: Key, V: Data> Values<K, V> {
    pub fn new(context: &Rc<Context>, pages: &Rc<Pages>, name: &str, kind: Kind, weigh: fn(&V) -> usize) -> Self {
        let (table, firing) = (Table::new(pages, name, weigh), Cell::new(None));
        Values { table, pages: pages.clone(), context: context.clone(), kind, firing }
    }

    /// A table of this worker's keys that never leaves memory.
    pub fn resident(context: &Rc<Context>, name: &str) -> Values<K, V> {
        let pages = Pages::new(&context.budget, name, context.tokens.clone(), Residency::Always);
        Values::new(context, &pages, name, Kind::Keyed, heap_bytes)
    }

    /// The same for a copy of all keys.
    pub fn broadcast(context: &Rc<Context>, name: &str) -> Values<K, V> {
        let pages = Pages::new(&context.budget, name, TokenRange::ALL, Residency::Always);
        Values::new(context, &pages, name, Kind::Broadcast, heap_bytes)
    }

    /// Adds an entry of a table that is filled anew as it is restored. Its pages must be settled afterwards.
    fn insert_restored(&self, key: K, value: V) -> anyhow::Result<()> {
        self.table.borrow_mut().insert_later(key, value);
        Ok(if self.pages.has_large_page() { self.context.budget.balance() } else { Ok(()) }?)
    }
}

/// These may suspend the operator that calls them.
impl<K: Key, V> Values<K, V> {
    pub fn for_each_changed(&self, mut visit: impl FnMut(&K, &mut V)) {
        self.sweep(Table::has_changes, |table, page| table.for_each_changed(page, &mut visit));
    }

    pub fn change_if(&self, mut is_chosen: impl FnMut(&K, &V) -> bool) {
        self.sweep(Table::has_entries, |table, page| table.change_if(page, &mut is_chosen));
    }

    pub fn remove_changed_if(&self, mut is_spent: impl FnMut(&V) -> bool) {
        let mut spent = Vec::new();
        self.sweep(Table::has_changes, |table, page| {
            table.for_each_changed(page, |key, value| spent.extend(is_spent(value).then(|| key.clone())));
            spent.drain(..).for_each(|key| _ = table.remove(&key));
        });
    }

    /// Whether a value may be [due](Table::set_due).
    pub fn is_due(&self, watermark: i64) -> bool {
        self.table.borrow_mut().due_pages(watermark).next().is_some()
    }

    /// Gives `visit` one entry that is due, and keeps it if `visit` says so. Says whether there was any.
    ///
    /// Entries come page by page, and each comes again for as long as it is due. Until the next call, its key is in
    /// memory in all of the operator's tables.
    #[inline]
    pub fn visit_due(&self, watermark: i64, visit: impl FnOnce(&K, &mut V) -> bool) -> bool {
        let Some((page, place)) = self.next_due(watermark) else { return false };
        self.pages.set_current(Some(page));
        self.table.borrow_mut().retain_at(page, place, visit);
        true
    }

    fn next_due(&self, watermark: i64) -> Option<(PageId, usize)> {
        let mut firing = self.firing.take().unwrap_or_else(|| {
            let due = Vec::from_iter(self.table.borrow_mut().due_pages(watermark));
            Firing { sweep: self.pages.sweep(|page| due.binary_search(&page).is_ok()), page: None, place: 0 }
        });
        loop {
            if let Some(page) = firing.page.as_ref().map(PageHold::page)
                && let Some(place) = self.table.borrow_mut().due_place(page, watermark, firing.place)
            {
                self.firing.set(Some(Firing { place, ..firing }));
                return Some((page, place));
            }
            if firing.page.take().is_some() && self.context.budget.is_exceeded() {
                self.context.pause();
            }
            let page = self.context.wait_for(|| firing.sweep.poll_next())?;
            (firing.page, firing.place) = (Some(self.pages.hold(page)), usize::MAX);
        }
    }

    /// Brings each page that `is_wanted` into memory in turn, to `visit` it.
    fn sweep(&self, is_wanted: fn(&Table<K, V>, PageId) -> bool, mut visit: impl FnMut(&mut Table<K, V>, PageId)) {
        let context = &self.context;
        let mut sweep = self.pages.sweep(|page| is_wanted(&self.table.borrow(), page)).uninterrupted();
        let is_between_records = self.pages.current().is_none();
        let (may_wait, mut effects) = (!self.pages.is_borrowed(), context.effects());
        context.note_effect();
        loop {
            let next = context.wait_for(|| {
                let next = sweep.poll_next();
                assert!(may_wait || next.is_ready(), "{BORROWED}");
                next
            });
            let Some(page) = next else { return };
            visit(&mut self.table.borrow_mut(), page);
            let has_emitted_much = is_between_records && context.effects() - effects > context.batch_records() as u64;
            if may_wait && !sweep.is_done() && (has_emitted_much || context.budget.is_exceeded()) {
                context.pause();
                effects = context.effects();
            }
        }
    }
}

const BORROWED: &str = "it needs state that is not in memory while it has another value borrowed. Let go of that first";
