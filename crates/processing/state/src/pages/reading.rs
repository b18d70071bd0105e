//! Bringing pages back into memory.
//!
//! Many pages are read in one round trip, and stay packed until their turn. Only then is each unpacked, so that it is
//! still in the processor's cache while its records are processed.

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Poll;

use futures::FutureExt;
use weir_runtime::faults::{planted, reached};

use super::{Addresses, Page, PageHold, PageId, Pages, PagingCost, Presence, StateFailure};

/// While all pages fit, so many reads are under way that unpacking seldom waits. More would queue, and be hedged.
const ROUND_TRIPS_OF_A_RESTORE: usize = 4;
/// No barrier passes an operator during an uninterrupted sweep, so its reads may take all of the slack.
const ROUND_TRIPS_OF_A_SWEEP: usize = 3;

/// The sizes of pages that have been asked for, and are not in memory yet.
#[derive(Clone, Copy, Default)]
pub(super) struct Incoming {
    /// What they will take.
    pub bytes: usize,
    pub packed_bytes: usize,
    /// What was waiting for them.
    pub waiting_bytes: usize,
}

impl Incoming {
    fn combine(self, other: Incoming, by: fn(usize, usize) -> usize) -> Incoming {
        Incoming {
            bytes: by(self.bytes, other.bytes),
            packed_bytes: by(self.packed_bytes, other.packed_bytes),
            waiting_bytes: by(self.waiting_bytes, other.waiting_bytes),
        }
    }
}

impl Page {
    fn is_awaited(&self) -> bool {
        self.waiting_bytes > 0 && matches!(self.presence, Presence::Stored)
    }

    fn fullness(&self) -> f32 {
        self.waiting_bytes as f32 / self.bytes.max(1) as f32
    }
}

/// Goes through some of an operator's keys once, a page at a time, though pages come, go and are split meanwhile.
pub struct Sweep {
    pages: Rc<Pages>,
    rest: VecDeque<Addresses>,
    round_trips: usize,
}

impl Sweep {
    /// Reads further ahead. The operator must serve no queues meanwhile, which would unpack those pages too early.
    pub fn uninterrupted(self) -> Sweep {
        Sweep { round_trips: ROUND_TRIPS_OF_A_SWEEP, ..self }
    }

    /// Whether no page is left.
    pub fn is_done(&self) -> bool {
        self.rest.is_empty()
    }

    /// The next page, which is now in memory. If this is pending, the budget wakes the worker.
    pub fn poll_next(&mut self) -> Poll<Option<PageId>> {
        let (pages, Some(&range)) = (&self.pages, self.rest.front()) else { return Poll::Ready(None) };
        let page = pages.spot(range.first).page;
        if !pages.is_in_memory(page) {
            pages.read_ahead(self.round_trips, || self.rest.iter().map(|range| pages.spot(range.first).page));
        }
        if !pages.bring(page) {
            return Poll::Pending;
        }
        match range.after(pages.range(page)) {
            Some(rest) => self.rest[0] = rest,
            None => _ = self.rest.pop_front(),
        }
        Poll::Ready(Some(page))
    }
}

impl Pages {
    /// A sweep of the pages that are `wanted`. Those in memory come first, before they have to make room.
    pub fn sweep(self: &Rc<Self>, mut is_wanted: impl FnMut(PageId) -> bool) -> Sweep {
        let mut wanted = Vec::from_iter(self.directory.borrow().in_order().filter(|&page| is_wanted(page)));
        wanted.retain(|&page| self.is_in_memory(page) || !planted("sweep-skips-stored-pages"));
        wanted.sort_by_key(|&page| !self.is_in_memory(page));
        let rest = wanted.into_iter().map(|page| self.range(page)).collect();
        Sweep { pages: self.clone(), rest, round_trips: 1 }
    }

    /// A page whose waiting records can go on now. Unless it `may_load` one, only those in memory count.
    pub fn next_servable(self: &Rc<Self>, may_load: bool) -> Option<PageId> {
        self.first_servable(may_load).filter(|&page| self.bring(page))
    }

    /// Whether there is such a page.
    pub fn has_servable(&self, may_load: bool) -> bool {
        self.first_servable(may_load).is_some() && !self.is_borrowed()
    }

    /// Whether any page has been asked for, and is not in memory yet.
    pub fn is_reading(&self) -> bool {
        self.incoming.get().bytes > 0
    }

    /// Starts to read the pages that records wait for, some at a time.
    pub fn read_awaited(self: &Rc<Self>) {
        self.read_ahead(1, || self.awaited());
    }

    /// Starts to read the pages with the longest queues for their size, until `bytes` of records wait for those.
    pub fn read_fullest(self: &Rc<Self>, mut bytes: usize) {
        self.read_ahead(1, || {
            let (mut awaited, pages) = (self.awaited(), self.pages.borrow());
            awaited.sort_by(|left, right| pages[right.index()].fullness().total_cmp(&pages[left.index()].fullness()));
            let least = awaited.first().map_or(0.0, |page| pages[page.index()].fullness() / 2.0);
            awaited.retain(|page| {
                let (page, is_needed) = (&pages[page.index()], bytes > 0);
                bytes = bytes.saturating_sub(page.waiting_bytes);
                is_needed && page.fullness() >= least
            });
            awaited
        });
    }

    /// Says whether `page` is in memory now. If not, it is being read, and the budget will wake the worker.
    pub fn bring(self: &Rc<Self>, page: PageId) -> bool {
        if !self.is_in_memory(page) && !self.is_borrowed() {
            self.request([page]);
            self.load(page);
        }
        self.is_in_memory(page)
    }

    /// Brings as many of the pages in `wanted` into memory as take little of it together, and at least the first.
    pub fn fetch(self: &Rc<Self>, wanted: Vec<PageId>) -> impl Future<Output = Vec<PageHold>> + use<> {
        let (pages, mut holds, mut bytes) = (self.clone(), Vec::<PageHold>::new(), 0);
        for page in wanted {
            if bytes < self.budget.slack() / 4 && holds.iter().all(|hold| hold.1 != page) {
                bytes += self.pages.borrow()[page.index()].bytes;
                holds.push(self.hold(page));
            }
        }
        async move {
            pages.read_ahead(1, || holds.iter().map(|hold| hold.1));
            while !pages.is_borrowed() && !holds.iter().all(|hold| pages.bring(hold.1)) {
                pages.budget.arrivals.notified().await;
            }
            holds
        }
    }

    /// Brings every page into memory.
    pub async fn load_all(self: &Rc<Self>) -> Result<(), StateFailure> {
        self.load_each(|_| true, async || Ok(())).await
    }

    /// The same for those of which a table has [kept](crate::Table::take_over) a part.
    pub(super) async fn load_kept(self: &Rc<Self>) -> Result<(), StateFailure> {
        let is_kept = |page| {
            let mut is_kept = false;
            self.each_member(|member| is_kept |= member.has_kept(page));
            is_kept
        };
        self.load_each(is_kept, async || Ok(())).await
    }

    pub(super) fn drop_kept(&self) {
        for page in (0..self.count() as u32).map(PageId).filter(|&page| self.is_stored(page)) {
            self.each_member(|member| member.drop_kept(page));
        }
    }

    /// Like [`Pages::load_all`], but pages leave again as the budget demands.
    pub async fn load_in_turn(self: &Rc<Self>) -> Result<(), StateFailure> {
        self.load_each(|_| true, async || self.settle().await).await
    }

    async fn load_each(
        self: &Rc<Self>,
        is_wanted: impl Fn(PageId) -> bool,
        between: impl AsyncFn() -> Result<(), StateFailure>,
    ) -> Result<(), StateFailure> {
        let mut sweep = self.sweep(|page| !self.is_in_memory(page) && is_wanted(page));
        loop {
            match (sweep.poll_next(), self.budget.check()?) {
                (Poll::Ready(None), ()) => return Ok(()),
                (Poll::Ready(Some(_)), ()) => {
                    between().await?;
                    self.budget.storage.host.yield_now().await;
                }
                (Poll::Pending, ()) => self.budget.arrivals.notified().await,
            }
        }
    }

    /// Waits until there is room for more calls of [`Table::insert_later`](crate::Table::insert_later).
    pub async fn make_room(self: &Rc<Self>) -> Result<(), StateFailure> {
        self.merge_while(|| self.budget.is_exhausted()).await
    }

    /// Waits until all of those calls have taken effect.
    pub async fn settle(self: &Rc<Self>) -> Result<(), StateFailure> {
        self.merge_while(|| true).await
    }

    async fn merge_while(self: &Rc<Self>, is_needed: impl Fn() -> bool) -> Result<(), StateFailure> {
        loop {
            self.budget.balance()?;
            if let Some(congestion) = self.budget.congestion() {
                congestion.await;
            } else if self.next_servable(true).is_some() {
                self.budget.storage.host.yield_now().await;
            } else if self.usage().waiting_bytes > 0 && is_needed() {
                self.budget.check()?;
                self.read_fullest(usize::MAX);
                self.budget.arrivals.notified().await;
            } else {
                return Ok(());
            }
        }
    }

    /// The most that waits for a page that has not been asked for, for each of its bytes.
    pub(super) fn longest_queue(&self) -> f32 {
        self.pages.borrow().iter().filter(|page| page.is_awaited()).map(Page::fullness).fold(0.0, f32::max)
    }

    pub(super) fn first_servable(&self, may_load: bool) -> Option<PageId> {
        let servable = self.servable.borrow();
        servable.iter().find(|&&page| self.is_in_memory(page)).or(servable.first().filter(|_| may_load)).copied()
    }

    /// Whether `page` is not in memory, and has not been asked for.
    pub(crate) fn is_stored(&self, page: PageId) -> bool {
        matches!(self.pages.borrow()[page.index()].presence, Presence::Stored)
    }

    fn awaited(&self) -> Vec<PageId> {
        let pages = self.pages.borrow();
        self.directory.borrow().in_order().filter(|page| pages[page.index()].is_awaited()).collect()
    }

    /// Asks for the first few pages of `wanted`, unless enough have been asked for. At least two round trips can overlap.
    fn read_ahead<I: IntoIterator<Item = PageId>>(self: &Rc<Self>, round_trips: usize, wanted: impl FnOnce() -> I) {
        let round_trips = if self.budget.has_room_for_all() { ROUND_TRIPS_OF_A_RESTORE } else { round_trips };
        let is_short = || self.incoming.get().packed_bytes < round_trips * self.round_trip_bytes();
        if is_short() && !self.is_borrowed() {
            let mut wanted = wanted().into_iter().peekable();
            while is_short() && wanted.peek().is_some() {
                self.request(wanted.by_ref());
            }
        }
    }

    fn round_trip_bytes(&self) -> usize {
        self.budget.slack() / 4
    }

    fn request(self: &Rc<Self>, wanted: impl IntoIterator<Item = PageId>) {
        let (mut blobs, mut counts, mut packed) = (Vec::new(), Vec::new(), 0);
        for id in wanted.into_iter().filter(|&page| self.is_stored(page)) {
            let start = blobs.len();
            self.each_member(|member| blobs.extend(member.blobs(id)));
            let packed_bytes = blobs[start..].iter().map(|blob| blob.len()).sum();
            self.change(id, |page| {
                let incoming = Incoming { bytes: page.bytes, packed_bytes, waiting_bytes: page.waiting_bytes };
                self.incoming.update(|all| all.combine(incoming, |all, one| all + one));
                page.presence = Presence::Requested(incoming);
            });
            counts.push((id, blobs.len() - start));
            packed += packed_bytes;
            if packed >= self.round_trip_bytes() {
                break;
            }
        }
        if counts.is_empty() {
            return;
        }
        self.budget.cost.update(|cost| PagingCost { read_bytes: cost.read_bytes + packed as u64, ..cost });
        let (pages, files) = (Rc::downgrade(self), self.budget.blobs.clone());
        let task = self.budget.storage.host.spawn(async move {
            let (read, Some(pages)) = (files.read(&blobs).await, pages.upgrade()) else { return };
            let mut read = match read {
                Ok(read) => read.into_iter(),
                Err(error) => return pages.budget.fail(&pages.name, error),
            };
            for (page, count) in counts {
                pages.change(page, |page| {
                    let Presence::Requested(incoming) = page.presence else { unreachable!("it was asked for once") };
                    page.presence = Presence::Read(incoming, read.by_ref().take(count).collect());
                });
            }
        });
        let mut reads = self.reads.borrow_mut();
        reads.retain_mut(|task| task.now_or_never().is_none());
        reads.push(task);
    }

    /// Unpacks `page`, if it has been read.
    fn load(&self, page: PageId) {
        let (incoming, read) = match &self.pages.borrow()[page.index()].presence {
            Presence::Read(incoming, read) if self.budget.check().is_ok() => (*incoming, read.clone()),
            _ => return,
        };
        let (range, mut rest, mut is_whole) = (self.range(page), &read[..], true);
        self.each_member(|member| is_whole = is_whole && member.load(page, range, &mut rest));
        if is_whole {
            reached("page-comes-back");
            self.incoming.update(|all| all.combine(incoming, |all, one| all - one));
            self.reweigh(page, Presence::InMemory);
            self.budget.arrivals.notify_waiters();
        }
    }
}
