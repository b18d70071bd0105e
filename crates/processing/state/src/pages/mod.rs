//! An operator's keys, cut into *pages* of about a megabyte.
//!
//! A page is a range of keys in all of the operator's tables. It is saved, leaves memory and comes back as a whole, so
//! one look says whether a record can be processed. If not, the record waits in the page's [queue](Queues).

mod blobs;
mod budget;
mod directory;
mod queues;
mod reading;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use weir_catalog::Tokenizer;
use weir_runtime::Task;
use weir_runtime::faults::{planted, reached};

pub(crate) use self::blobs::{Blob, Blobs, read_spans};
pub use self::budget::{Budget, PagingCost, StateFailure};
use self::directory::Directory;
pub use self::directory::PageId;
pub(crate) use self::directory::{Address, Addresses};
pub use self::queues::{Queues, RecordCodec};
use self::reading::Incoming;
pub use self::reading::Sweep;
use crate::index::Hash32;
use crate::{Key, TokenSet};

/// Pages grow alike, and a split has all of a page written anew. So only this part of them is split in one epoch.
const PAGES_PER_SPLIT: usize = 16;
const LEAST_SPLITS: usize = 4;

/// The pages of one operator on one worker.
pub struct Pages {
    name: Rc<str>,
    pub(crate) budget: Rc<Budget>,
    tokenizer: Tokenizer,
    tokens: TokenSet,
    residency: Cell<Residency>,
    current: Cell<Option<PageId>>,
    directory: RefCell<Directory>,
    pages: RefCell<Vec<Page>>,
    /// How many records each page has had in this epoch.
    uses: RefCell<Vec<u32>>,
    members: RefCell<Vec<Weak<RefCell<dyn Paged>>>>,
    /// The pages that have been read, or that are in memory while records wait for them.
    servable: RefCell<BTreeSet<PageId>>,
    too_large: RefCell<BTreeSet<PageId>>,
    /// How many more splits that could wait are made in this epoch.
    splits_left: Cell<usize>,
    /// How many pages are not [ready](Pages::is_ready).
    unready: Cell<usize>,
    usage: Cell<PageUsage>,
    has_evicted: Cell<bool>,
    incoming: Cell<Incoming>,
    reads: RefCell<Vec<Task>>,
}

/// When pages may leave memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residency {
    /// Whenever nobody [holds](Pages::hold) them.
    WhileThereIsRoom,
    /// Never.
    Always,
}

/// How large an operator's state is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageUsage {
    /// What the pages in memory take.
    pub memory_bytes: usize,
    /// What the others would.
    pub absent_bytes: usize,
    /// What the records take that wait for pages.
    pub waiting_bytes: usize,
}

/// Where to look for a key. It holds until a page is split.
#[derive(Clone, Copy)]
pub struct Spot {
    /// The key's page.
    pub page: PageId,
    pub(crate) hash: Hash32,
}

/// Keeps a page from leaving memory, and from being split.
pub struct PageHold(Rc<Pages>, PageId);

/// What has a part in each page: a table, or the queues.
pub(crate) trait Paged {
    /// Gives the keys of `page` that are in `upper` to a new page. It keeps those in `lower`.
    fn split(&mut self, page: PageId, lower: Addresses, upper: Addresses);

    /// Reports any growth that it has not reported yet.
    fn settle(&mut self) {}

    /// What its part of `page` takes in memory, or would.
    fn bytes(&self, _page: PageId) -> usize {
        0
    }

    /// The lowest and the highest address of its keys in `page`.
    fn occupied(&self, _page: PageId) -> Option<Addresses> {
        None
    }

    /// Saves what has changed in `page`, and frees its memory.
    fn evict(&mut self, _page: PageId) {}

    /// What [`Paged::load`] needs.
    fn blobs(&self, _page: PageId) -> Vec<Blob> {
        Vec::new()
    }

    /// Whether most of its part of `page` is at hand, since an earlier generation had it.
    fn has_kept(&self, _page: PageId) -> bool {
        false
    }

    /// Frees that.
    fn drop_kept(&mut self, _page: PageId) {}

    /// Brings `page` back, taking the bytes of its blobs from the front of `read`. Says whether it could.
    fn load(&mut self, _page: PageId, _range: Addresses, _read: &mut &[Bytes]) -> bool {
        true
    }
}

#[derive(Default)]
struct Page {
    presence: Presence,
    /// What it takes in memory, or would.
    bytes: usize,
    waiting_bytes: usize,
    holds: u32,
    /// How many of its tables a snapshot has yet to pack.
    unpacked: u32,
    /// How many records it has had in recent epochs, on average.
    usual_uses: u32,
    /// Whether an epoch has ended since it was last split.
    is_old: bool,
}

#[derive(Default)]
enum Presence {
    #[default]
    InMemory,
    Stored,
    Requested(Incoming),
    Read(Incoming, Vec<Bytes>),
}

impl Page {
    #[inline]
    fn is_in_memory(&self) -> bool {
        matches!(self.presence, Presence::InMemory)
    }

    /// A large page that is held gets no more records, or it might never be free to be split.
    #[inline]
    fn is_open(&self, limit: usize) -> bool {
        self.is_in_memory() && self.unpacked == 0 && (self.holds == 0 || self.bytes <= limit)
    }

    #[inline]
    fn is_ready(&self, limit: usize) -> bool {
        self.is_open(limit) && (self.waiting_bytes == 0 || planted("record-overtakes-its-queue"))
    }
}

impl Pages {
    /// An empty page for each range of `tokens`, for the keys of the operator `name`.
    ///
    /// What lies between two ranges is a page too, which stays empty. So no saved page claims another worker's keys.
    pub fn new(budget: &Rc<Budget>, name: &str, tokens: impl Into<TokenSet>, residency: Residency) -> Rc<Pages> {
        let tokens = tokens.into();
        let pages = Rc::new(Pages {
            name: name.into(),
            budget: budget.clone(),
            tokenizer: budget.storage.tokenizer,
            residency: Cell::new(residency),
            current: Cell::new(None),
            directory: RefCell::new(Directory::new(&tokens)),
            tokens,
            pages: RefCell::new(vec![Page::default()]),
            uses: RefCell::new(vec![0]),
            members: RefCell::default(),
            servable: RefCell::default(),
            too_large: RefCell::default(),
            splits_left: Cell::new(0),
            unready: Cell::new(0),
            usage: Cell::default(),
            has_evicted: Cell::new(false),
            incoming: Cell::default(),
            reads: RefCell::default(),
        });
        pages.tokens.ranges().for_each(|range| pages.cut_around(range.into()));
        budget.operators.borrow_mut().push(Rc::downgrade(&pages));
        pages
    }

    /// The keys that it is for.
    pub fn tokens(&self) -> &TokenSet {
        &self.tokens
    }

    /// When pages may leave memory.
    pub fn residency(&self) -> Residency {
        self.residency.get()
    }

    /// The page of the record or the timer that the operator is working on.
    pub fn current(&self) -> Option<PageId> {
        self.current.get()
    }

    /// Changes that.
    #[inline(always)]
    pub fn set_current(&self, page: Option<PageId>) {
        self.current.set(page);
    }

    /// Changes when pages may leave memory.
    pub fn set_residency(&self, residency: Residency) {
        self.residency.set(residency);
    }

    /// How large it is.
    pub fn usage(&self) -> PageUsage {
        self.usage.get()
    }

    /// Where `key` is.
    #[inline(always)]
    pub fn locate<K: Key>(&self, key: &K) -> Spot {
        self.spot(self.address(key))
    }

    /// Like [`Pages::locate`], and counts a use of the page.
    #[inline(always)]
    pub fn visit<K: Key>(&self, key: &K) -> Spot {
        let spot = self.locate(key);
        let uses = &mut self.uses.borrow_mut()[spot.page.index()];
        *uses = uses.saturating_add(1);
        spot
    }

    /// Replaces `spots` by those of `keys`, and counts so many `times` a use for each.
    #[inline]
    pub fn visit_all<'a, K: Key>(&self, keys: impl Iterator<Item = &'a K>, times: u32, spots: &mut Vec<Spot>) {
        let (directory, tokenizer, uses) = (&*self.directory.borrow(), self.tokenizer, &mut self.uses.borrow_mut()[..]);
        spots.clear();
        spots.extend(keys.map(|key| {
            let address = Address::of(key, &tokenizer);
            let page = directory.page_of(address);
            uses[page.index()] = uses[page.index()].saturating_add(times);
            Spot { page, hash: address.hash() }
        }));
    }

    /// Whether `page` has been visited in this epoch.
    pub fn was_used(&self, page: PageId) -> bool {
        self.uses.borrow()[page.index()] > 0
    }

    /// Whether the keys of `page` may be used.
    #[inline(always)]
    pub fn is_in_memory(&self, page: PageId) -> bool {
        self.unready.get() == 0 || self.pages.borrow()[page.index()].is_in_memory()
    }

    /// Whether a new record for `page` may be processed now. If not, it must join the queue.
    #[inline(always)]
    pub fn is_ready(&self, page: PageId) -> bool {
        self.unready.get() == 0 || self.pages.borrow()[page.index()].is_ready(self.budget.slack())
    }

    /// Whether a page waits to be split, which it cannot be while it is held.
    pub fn has_large_page(&self) -> bool {
        !self.too_large.borrow().is_empty()
    }

    /// Keeps `page` in memory, once it is there.
    pub fn hold(self: &Rc<Self>, page: PageId) -> PageHold {
        self.change(page, |page| page.holds += 1);
        PageHold(self.clone(), page)
    }

    fn end_epoch(&self) {
        let mut pages = self.pages.borrow_mut();
        for ((page, uses), id) in pages.iter_mut().zip(&mut *self.uses.borrow_mut()).zip((0..).map(PageId)) {
            (page.usual_uses, page.is_old) = (page.usual_uses.midpoint(std::mem::take(uses)), true);
            if page.is_in_memory() && page.bytes > self.budget.page_limit {
                self.too_large.borrow_mut().insert(id);
            }
        }
        self.splits_left.set(LEAST_SPLITS.max(pages.len() / PAGES_PER_SPLIT));
    }

    /// Whether a `page` that is too large is left for a later epoch. If it is not, it counts as split.
    fn postpones_split(&self, page: PageId) -> bool {
        let Page { is_old, bytes, .. } = self.pages.borrow()[page.index()];
        let could_wait = is_old && bytes <= 2 * self.budget.page_limit && self.budget.has_room_for_all();
        could_wait && self.splits_left.replace(self.splits_left.get().saturating_sub(1)) == 0
    }

    /// Splits the pages that have grown too large. [`Budget::balance`] does that too.
    pub fn split_large(&self) {
        if self.is_borrowed() {
            return;
        }
        self.each_member(|member| member.settle());
        let mut held = Vec::new();
        while let Some(page) = { self.too_large.borrow_mut().pop_first() } {
            if self.pages.borrow()[page.index()].holds > 0 {
                held.push(page);
                continue;
            }
            if self.postpones_split(page) {
                continue;
            }
            let mut ends = Vec::new();
            self.each_member(|member| {
                ends.extend(member.occupied(page).into_iter().flat_map(|it| [it.first, it.last]))
            });
            if let Some((lowest, &highest)) = ends.iter().min().zip(ends.iter().max()).filter(|ends| ends.0 != ends.1) {
                reached("page-is-split");
                self.cut_before(lowest.roundest_up_to(highest));
            }
        }
        self.too_large.borrow_mut().extend(held);
    }

    /// Whether a table is in use, so that no page can change.
    pub fn is_borrowed(&self) -> bool {
        self.members.borrow().iter().filter_map(Weak::upgrade).any(|member| member.try_borrow_mut().is_err())
    }

    pub(crate) fn join(&self, member: Weak<RefCell<dyn Paged>>) {
        assert_eq!(self.count(), 2 * self.tokens.ranges().len() - 1, "a table is added before any is used");
        self.members.borrow_mut().push(member);
    }

    pub(crate) fn count(&self) -> usize {
        self.pages.borrow().len()
    }

    #[inline(always)]
    pub(crate) fn address<K: Key>(&self, key: &K) -> Address {
        Address::of(key, &self.tokenizer)
    }

    #[inline(always)]
    pub(crate) fn spot(&self, address: Address) -> Spot {
        Spot { page: self.directory.borrow().page_of(address), hash: address.hash() }
    }

    pub(crate) fn range(&self, page: PageId) -> Addresses {
        self.directory.borrow().range(page)
    }

    /// Makes pages of exactly `range`, each of which `adopt` then gives a table's saved entries.
    pub(crate) fn restore(&self, range: Addresses, mut adopt: impl FnMut(PageId)) {
        self.cut_around(range);
        let mut rest = Some(range);
        while let Some(range) = rest {
            let page = self.spot(range.first).page;
            self.each_member(|member| member.evict(page));
            adopt(page);
            self.reweigh(page, Presence::Stored);
            rest = range.after(self.range(page));
        }
    }

    /// Notes that a table's part of `page` takes `after` bytes, and not `before`.
    pub(crate) fn resize(&self, page: PageId, before: usize, after: usize) {
        self.change(page, |page| page.bytes = page.bytes + after - before);
    }

    /// The same for what waits for `page`.
    pub(crate) fn resize_queue(&self, page: PageId, before: usize, after: usize) {
        self.change(page, |page| page.waiting_bytes = page.waiting_bytes + after - before);
    }

    /// Makes records for `page` wait while a snapshot has yet to pack a table's part of it, or ends that.
    pub(crate) fn set_unpacked(&self, page: PageId, is_unpacked: bool) {
        self.change(page, |page| page.unpacked = if is_unpacked { page.unpacked + 1 } else { page.unpacked - 1 });
        self.budget.count_unpacked(is_unpacked);
    }

    /// The pages that may leave memory, each with how many records it gets in an epoch for each of its bytes.
    fn evictable(&self) -> Vec<(f32, PageId)> {
        if self.residency() == Residency::Always || self.usage().memory_bytes == 0 || self.is_borrowed() {
            return Vec::new();
        }
        let (pages, uses) = (self.pages.borrow(), self.uses.borrow());
        // The page whose records are going on stays, or it might be read again for each few of them.
        let served = self.first_servable(false);
        let heat = |page: &Page, uses: u32| match page.waiting_bytes {
            0 => uses.max(page.usual_uses) as f32 / page.bytes as f32,
            _ => f32::INFINITY,
        };
        (pages.iter().zip(&*uses).zip((0..).map(PageId)))
            .filter(|&((page, _), id)| page.is_in_memory() && page.bytes > 0 && page.holds == 0 && Some(id) != served)
            .map(|((page, &uses), id)| (heat(page, uses), id))
            .collect()
    }

    fn evict(&self, page: PageId) {
        reached("page-is-evicted");
        self.each_member(|member| member.evict(page));
        self.reweigh(page, Presence::Stored);
        self.budget.cost.update(|cost| PagingCost { evictions: cost.evictions + 1, ..cost });
        if !self.has_evicted.replace(true) {
            tracing::info!("the state has outgrown `worker_memory_mib`, so part of `{}` leaves memory", self.name);
        }
    }

    fn cut_around(&self, range: Addresses) {
        self.cut_before(range.first);
        if let Some(rest) = Addresses::from(self.tokens.hull()).after(range) {
            self.cut_before(rest.first);
        }
    }

    /// Makes `at` the first address of a page.
    fn cut_before(&self, at: Address) {
        let lower = self.spot(at).page;
        if self.range(lower).first == at {
            return;
        }
        let (is_in_memory, upper) = (self.is_in_memory(lower), self.directory.borrow_mut().split(lower, at));
        let halve = |uses: &mut u32| {
            *uses = uses.div_ceil(2);
            *uses
        };
        let usual_uses = halve(&mut self.pages.borrow_mut()[lower.index()].usual_uses);
        self.pages.borrow_mut()[lower.index()].is_old = false;
        let uses = halve(&mut self.uses.borrow_mut()[lower.index()]);
        self.pages.borrow_mut().push(Page { usual_uses, ..Page::default() });
        self.uses.borrow_mut().push(uses);
        self.each_member(|member| member.split(lower, self.range(lower), self.range(upper)));
        for page in [lower, upper] {
            self.reweigh(page, if is_in_memory { Presence::InMemory } else { Presence::Stored });
        }
    }

    fn reweigh(&self, page: PageId, presence: Presence) {
        let mut bytes = 0;
        self.each_member(|member| bytes += member.bytes(page));
        self.change(page, |page| (page.presence, page.bytes) = (presence, bytes));
    }

    fn each_member(&self, mut visit: impl FnMut(&mut dyn Paged)) {
        self.members.borrow().iter().filter_map(Weak::upgrade).for_each(|member| visit(&mut *member.borrow_mut()));
    }

    /// Changes a page, and with it all sums and lists.
    fn change<T>(&self, id: PageId, change: impl FnOnce(&mut Page) -> T) -> T {
        let (page, limit) = (&mut self.pages.borrow_mut()[id.index()], self.budget.slack());
        let sums = |page: &Page| {
            let present = if page.is_in_memory() { page.bytes } else { 0 };
            [present, page.bytes - present, page.waiting_bytes, usize::from(!page.is_ready(limit))]
        };
        let is_servable =
            |page: &Page| matches!(page.presence, Presence::Read(..)) || page.is_open(limit) && page.waiting_bytes > 0;
        let (before, was_servable) = (sums(page), is_servable(page));
        let outcome = change(page);
        let (after, mut usage) = (sums(page), self.usage());
        let moved = |total: usize, part: usize| total + after[part] - before[part];
        usage.memory_bytes = moved(usage.memory_bytes, 0);
        usage.absent_bytes = moved(usage.absent_bytes, 1);
        usage.waiting_bytes = moved(usage.waiting_bytes, 2);
        self.usage.set(usage);
        self.unready.update(|count| moved(count, 3));
        self.budget.used.update(|used| moved(moved(used, 0), 2));
        match (was_servable, is_servable(page)) {
            (false, true) => _ = self.servable.borrow_mut().insert(id),
            (true, false) => _ = self.servable.borrow_mut().remove(&id),
            _ => {}
        }
        if !was_servable && is_servable(page) {
            self.budget.wake();
        }
        if after[0] != before[0] && after[0] > self.budget.page_limit {
            self.too_large.borrow_mut().insert(id);
        }
        outcome
    }
}

impl PageHold {
    /// The page that it holds.
    pub fn page(&self) -> PageId {
        self.1
    }
}

impl Drop for PageHold {
    fn drop(&mut self) {
        self.0.change(self.1, |page| page.holds -= 1);
    }
}
