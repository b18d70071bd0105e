//! One worker's memory: which pages leave it, and which come back.
//!
//! A page is never read back just because a record wants it, unless there is room for all. Keys that come round in
//! turn would make every record miss. Instead its records wait, and it is read once for all of them: at the barrier,
//! or when waiting records have filled the memory, and then the pages with the most go first.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::task::Waker;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, try_join_all};
use futures::task::AtomicWaker;
use smallvec::SmallVec;
use tokio::sync::Notify;
use weir_runtime::Task;
use weir_runtime::faults::{planted, reached};
use weir_store::{Haste, Rider};

use super::blobs::Blobs;
use super::{PageUsage, Pages, Residency};
use crate::{FileWriter, StateError, Storage};

const PAGES_IN_A_BUDGET: usize = 32;
const LEAST_PAGE_BYTES: usize = 32 << 10;
/// Packing or unpacking this much takes about a millisecond.
const MOST_PAGE_BYTES: usize = 1 << 20;
/// However small the budget, this much may be under way, so that records do not wait for one round trip each.
const LEAST_SLACK_BYTES: usize = 256 << 10;
const MOST_SLACK_BYTES: usize = 6 << 20;
/// A snapshot begins to be written while it is packed, once it takes this part of the budget.
const BUDGET_PER_WRITE: usize = 32;
const LEAST_VALUE_LIMIT: usize = 1 << 20;
/// Pages fit between the pieces of queues once those take only this part of the memory that they are spread over.
const SPARSEST_QUEUES: usize = 32;
/// About what a record takes while it waits.
const RECORD_BYTES: f32 = 24.0;
const EPOCHS_TO_CATCH_UP: u64 = 16;

/// What all tables of one worker, and the records that wait for them, share.
pub struct Budget {
    pub(crate) storage: Storage,
    pub(crate) blobs: Rc<Blobs>,
    bytes: usize,
    /// A page that takes more than this is split.
    pub(super) page_limit: usize,
    /// The part of `bytes` that other uses of memory leave.
    left: Cell<usize>,
    /// By pages in memory, and by waiting records.
    pub(super) used: Cell<usize>,
    /// How many sheets records have to wait for, until a snapshot has packed them.
    unpacked: Cell<usize>,
    pub(super) operators: RefCell<Vec<Weak<Pages>>>,
    /// How many bytes had been put when a page last left.
    evicted_up_to: Cell<usize>,
    spanned_by_queues: Cell<usize>,
    epochs: Cell<u64>,
    /// Of this epoch, and of the last.
    pub(super) cost: Cell<PagingCost>,
    last_cost: Cell<PagingCost>,
    flushing: RefCell<Option<Task>>,
    compacting: RefCell<Option<Task>>,
    compacts_from: Cell<u64>,
    failure: RefCell<Option<StateFailure>>,
    waker: AtomicWaker,
    pub(super) arrivals: Notify,
}

/// What it has taken to keep to a budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PagingCost {
    /// How often a page has left memory.
    pub evictions: u64,
    /// What has been read to bring pages back.
    pub read_bytes: u64,
}

/// Why a worker cannot go on with its state.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct StateFailure {
    /// The table, or its operator.
    pub name: String,
    /// What is wrong with it.
    pub cause: StateError,
}

impl Budget {
    /// A budget of so many `bytes`, for pages that are saved by what `writer` gives.
    pub fn new(
        storage: &Storage,
        bytes: usize,
        writer: impl Fn(Haste) -> Box<dyn FileWriter> + Clone + 'static,
    ) -> Rc<Budget> {
        // So small a budget would also leave an epoch no room for output.
        let shrunk = |bytes| if planted("tables-have-little-room") { bytes / 40 } else { bytes };
        let page_limit = shrunk((bytes / PAGES_IN_A_BUDGET).clamp(LEAST_PAGE_BYTES, MOST_PAGE_BYTES));
        let (bytes, page_limit) = (shrunk(bytes), if planted("pages-are-small") { 256 } else { page_limit });
        Rc::new(Budget {
            storage: storage.clone(),
            blobs: Rc::new(Blobs::new(storage, writer)),
            bytes,
            page_limit,
            left: Cell::new(bytes),
            used: Cell::new(0),
            unpacked: Cell::new(0),
            operators: RefCell::default(),
            evicted_up_to: Cell::new(0),
            spanned_by_queues: Cell::new(0),
            epochs: Cell::new(0),
            cost: Cell::default(),
            last_cost: Cell::default(),
            flushing: RefCell::new(None),
            compacting: RefCell::new(None),
            compacts_from: Cell::new(0),
            failure: RefCell::new(None),
            waker: AtomicWaker::new(),
            arrivals: Notify::new(),
        })
    }

    /// Makes do with `bytes`, if that is less than the budget. Half of it is always kept.
    pub fn limit_to(&self, bytes: usize) {
        self.left.set(bytes.clamp(self.bytes / 2, self.bytes));
    }

    /// Wakes `waker` when a page has been read, or something has failed.
    pub fn register(&self, waker: &Waker) {
        self.waker.register(waker);
    }

    /// What pages and waiting records take.
    #[inline]
    pub fn used(&self) -> usize {
        self.used.get()
    }

    /// By how much work that is under way may exceed the budget.
    #[inline]
    pub fn slack(&self) -> usize {
        (self.bytes / 2).clamp(LEAST_SLACK_BYTES, MOST_SLACK_BYTES)
    }

    /// Whether something has to leave memory.
    pub fn is_exceeded(&self) -> bool {
        self.used() > self.left.get() && self.used() > self.room()
    }

    /// Whether even the slack is used up.
    pub fn is_exhausted(&self) -> bool {
        self.is_exceeded() && self.used() > self.room() + self.slack()
    }

    /// Whether records have to wait while a snapshot packs their pages. The worker is woken when that ends.
    #[inline]
    pub fn is_packing(&self) -> bool {
        self.unpacked.get() > 0
    }

    /// Whether all pages would fit.
    pub fn has_room_for_all(&self) -> bool {
        let usage = self.usage();
        usage.memory_bytes + usage.absent_bytes <= self.room()
    }

    /// The [usage](Pages::usage) of all operators together.
    pub fn usage(&self) -> PageUsage {
        let mut all = PageUsage::default();
        for usage in self.operators().iter().map(|pages| pages.usage()) {
            all.memory_bytes += usage.memory_bytes;
            all.absent_bytes += usage.absent_bytes;
            all.waiting_bytes += usage.waiting_bytes;
        }
        all
    }

    /// Brings every page into memory.
    pub async fn load_all(&self) -> Result<(), StateFailure> {
        try_join_all(self.operators().iter().map(Pages::load_all)).await.map(drop)
    }

    /// Brings back the pages of which tables have [kept](crate::Table::take_over) a part. Only then does that count as used.
    pub async fn load_kept(&self) -> Result<(), StateFailure> {
        try_join_all(self.operators().iter().map(Pages::load_kept)).await.map(drop)
    }

    /// Frees what is kept of pages that have not been asked for. They are then read whole.
    pub fn drop_kept(&self) {
        self.operators().iter().for_each(|pages| pages.drop_kept());
    }

    /// What has been read in this epoch, to bring pages back.
    pub fn read_bytes(&self) -> u64 {
        self.cost.get().read_bytes
    }

    /// Work that begins now should pause for [`Budget::balance`] once more than this is [used](Budget::used).
    pub fn growth_limit(&self) -> usize {
        self.used().max(self.left.get()) + self.slack() / 4
    }

    /// Begins to count the uses of pages anew.
    pub fn end_epoch(&self) {
        self.epochs.update(|count| count + 1);
        self.last_cost.set(self.cost.take());
        tracing::debug!(usage = ?self.usage(), cost = ?self.last_epoch(), "an epoch's pages");
        self.operators().iter().for_each(|pages| pages.end_epoch());
    }

    /// What the last epoch cost.
    pub fn last_epoch(&self) -> PagingCost {
        self.last_cost.get()
    }

    /// How many epochs have ended.
    pub fn epochs(&self) -> u64 {
        self.epochs.get()
    }

    /// Splits large pages, evicts what does not fit, and starts to read pages that records wait for. Call it often.
    pub fn balance(&self) -> Result<(), StateFailure> {
        let operators = self.operators();
        operators.iter().for_each(|pages| pages.split_large());
        let room = self.room();
        // So that pages leave and come back several at a time.
        let margin = (room / 8).min(self.slack());
        let scattered = self.scattered_bytes(&operators).saturating_sub(self.slack());
        if self.used() > room || self.used() + scattered > room && !self.has_room_for_all() {
            self.evict_down_to(&operators, (room - margin / 2).saturating_sub(scattered).max(margin));
        }
        if self.used() > room {
            self.relieve(&operators, self.used() - room + margin);
        } else if self.has_room_for_all() {
            operators.iter().filter(|pages| pages.usage().waiting_bytes > 0).for_each(Pages::read_awaited);
        }
        let snapshot_bytes = self.blobs.put_bytes.get() - self.blobs.flushed_bytes.get();
        if self.unwritten_bytes() > room.min(self.slack() / 4)
            || snapshot_bytes > self.slack().max(self.bytes / BUDGET_PER_WRITE)
        {
            let blobs = self.blobs.clone();
            self.start_unless_running(&self.flushing, async move { blobs.flush().await });
        }
        self.check()
    }

    /// A wait, if pages leave memory faster than they are written.
    pub fn congestion(&self) -> Option<LocalBoxFuture<'static, ()>> {
        let blobs = (self.unwritten_bytes() > self.slack()).then(|| self.blobs.clone())?;
        Some(Box::pin(async move { blobs.flush().await }))
    }

    /// Makes the [snapshots](crate::Table::snapshot) of all tables durable. Says how many bytes were written since the last.
    pub async fn flush(&self) -> u64 {
        self.flush_as(None).await
    }

    /// The same, in another's write if that takes `rider` along.
    pub async fn flush_as(&self, rider: Option<Rider>) -> u64 {
        self.blobs.flush_at_once(rider).await;
        if self.epochs() >= self.compacts_from.get() {
            let blobs = self.blobs.clone();
            self.start_unless_running(&self.compacting, async move { blobs.compact().await });
        }
        self.blobs.written_bytes.take()
    }

    /// Leaves sparse extents alone for some epochs.
    ///
    /// After a change of owners all extents look sparse, and copying them would slow a job that has to catch up.
    pub fn postpone_compaction(&self) {
        self.compacts_from.set(self.epochs() + EPOCHS_TO_CATCH_UP);
    }

    /// Fails if a page could not be read, or a value has become too large.
    pub fn check(&self) -> Result<(), StateFailure> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub(crate) fn fail(&self, name: &str, cause: StateError) {
        self.failure.borrow_mut().get_or_insert_with(|| StateFailure { name: name.to_owned(), cause });
        self.wake();
    }

    pub(crate) fn value_limit(&self) -> usize {
        self.bytes.max(LEAST_VALUE_LIMIT)
    }

    pub(super) fn count_unpacked(&self, is_unpacked: bool) {
        self.unpacked.update(|count| if is_unpacked { count + 1 } else { count - 1 });
        if !self.is_packing() {
            self.waker.wake();
        }
    }

    pub(crate) fn wake(&self) {
        self.waker.wake();
        self.arrivals.notify_waiters();
    }

    /// Tables that cannot leave memory must not take all of it from those that can.
    fn room(&self) -> usize {
        let operators = self.operators.borrow();
        let fixed = operators.iter().filter_map(Weak::upgrade).filter(|pages| pages.residency() == Residency::Always);
        self.left.get().max(fixed.map(|pages| pages.usage().memory_bytes).sum::<usize>() + self.bytes / 4)
    }

    fn operators(&self) -> SmallVec<[Rc<Pages>; 16]> {
        self.operators.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// Evicts the pages that get the fewest records for their size.
    fn evict_down_to(&self, operators: &[Rc<Pages>], target: usize) {
        let mut victims = Vec::new();
        for pages in operators {
            victims.extend(pages.evictable().into_iter().map(|(heat, page)| (heat, pages, page)));
        }
        victims.sort_by(|left, right| left.0.total_cmp(&right.0));
        let waiting: usize = operators.iter().map(|pages| pages.usage().waiting_bytes).sum();
        for (heat, pages, page) in victims {
            // The records of a busy page would take more memory than the page does.
            let is_worth_keeping = heat * RECORD_BYTES > 1.0 && self.used() - waiting <= target / 4 * 3;
            if self.used() <= target || is_worth_keeping {
                break;
            }
            pages.evict(page);
            self.evicted_up_to.set(self.blobs.put_bytes.get());
            self.waker.wake();
        }
    }

    /// Reads the pages for which most is waiting, so that about `bytes` of records can go on.
    fn relieve(&self, operators: &[Rc<Pages>], bytes: usize) {
        let waiting: usize = operators.iter().map(|pages| pages.usage().waiting_bytes).sum();
        let relieved: usize = operators.iter().map(|pages| pages.incoming.get().waiting_bytes).sum();
        // Otherwise memory is taken by pages that are in use, and will leave.
        if waiting > self.room() / 8 && relieved < bytes / 2 {
            let fullest = operators.iter().map(|pages| (pages.longest_queue(), pages));
            if let Some((_, pages)) = fullest.max_by(|left, right| left.0.total_cmp(&right.0)) {
                reached("waiting-records-fill-memory");
                pages.read_fullest(bytes - relieved);
            }
        }
    }

    /// The memory that queues have given back in small pieces between those of other queues, where no page fits.
    fn scattered_bytes(&self, operators: &[Rc<Pages>]) -> usize {
        let waiting: usize = operators.iter().map(|pages| pages.usage().waiting_bytes).sum();
        self.spanned_by_queues.update(|bytes| bytes.clamp(waiting, SPARSEST_QUEUES * waiting));
        self.spanned_by_queues.get() - waiting
    }

    fn unwritten_bytes(&self) -> usize {
        self.evicted_up_to.get().saturating_sub(self.blobs.flushed_bytes.get())
    }

    fn start_unless_running(&self, task: &RefCell<Option<Task>>, work: impl Future<Output = ()> + 'static) {
        let mut task = task.borrow_mut();
        if task.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
            *task = Some(self.storage.host.spawn(work));
        }
    }
}
