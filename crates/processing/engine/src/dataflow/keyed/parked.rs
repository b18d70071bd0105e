//! The records that an operator has interrupted, in order for each key, and the reads that they wait for.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join, join_all};
use weir_runtime::{Task, faults};
use weir_state::{Fetched, Key, PageHold, PageId};

use crate::dataflow::Context;

/// A fetch costs a round trip however little it asks for, so it waits for this many batches' worth of records.
const BATCHES_WORTH_A_FETCH: usize = 2;
/// With this many set aside, the stage takes no more. A barrier has to wait for them all.
const MOST_BATCHES_PARKED: usize = 16;
/// Each takes memory for what it brings.
const MOST_REQUESTS: usize = MOST_BATCHES_PARKED / BATCHES_WORTH_A_FETCH;
const FILTER_SLOTS: usize = 1 << 15;
/// One record may read this much, however small the budget is.
const ALWAYS_READABLE_BYTES: usize = 16 << 20;

/// Starts to read what an archive has lately been asked for in vain, or some of it. The other keys ask again.
pub(crate) type Fetch = Box<dyn Fn() -> Option<LocalBoxFuture<'static, Fetched>>>;
/// The same for the pages of a broadcast table.
pub(crate) type PageFetch = Box<dyn Fn() -> LocalBoxFuture<'static, Vec<PageHold>>>;
/// Keeps fetched state in memory.
type Resident = Rc<RefCell<Vec<Fetched>>>;

pub(super) struct Parked<K, V> {
    context: Rc<Context>,
    fetches: Vec<Fetch>,
    page_fetches: Vec<PageFetch>,
    keys: BTreeMap<K, Waiting<V>>,
    records: usize,
    /// How many parked keys hash to each slot, so that most records need no look into `keys`.
    filter: Vec<u32>,
    /// The keys whose state has not been asked for yet.
    unrequested: Vec<K>,
    requests: Vec<Task<Arrival<K>>>,
    arrival: Option<Arrival<K>>,
    /// What the large values take that keys keep until they have all that they need.
    kept_bytes: usize,
    /// The keys that had to let go of theirs. They begin again when the others are done.
    postponed: Vec<K>,
}

/// A fetch that has come, and those of its keys that have yet to go on.
struct Arrival<K> {
    keys: std::vec::IntoIter<K>,
    resident: Resident,
    pages: Rc<Vec<PageHold>>,
}

/// One key's records.
pub(super) struct Waiting<V> {
    records: VecDeque<V>,
    own_page: PageHold,
    /// What the first record has had fetched so far, in case it needs several things at once.
    resident: Vec<Resident>,
    pages: Vec<Rc<Vec<PageHold>>>,
    kept_bytes: usize,
    /// Whether the latest fetch for the first record brought nothing. A merge in between can explain that, but only once.
    fetched_in_vain: bool,
}

/// Fails if one record of `key` has had to keep too many `bytes` of its state in memory.
pub(crate) fn check_read_bytes(context: &Context, key: &impl Key, bytes: usize) -> Result<()> {
    ensure!(
        bytes <= ALWAYS_READABLE_BYTES.max(context.environment.settings.memory_budget as usize),
        "one record reads more of the state of the key {key:?} than fits in `worker_memory_mib`. Raise that, or have \
         each record read less"
    );
    Ok(())
}

impl<V> Waiting<V> {
    pub fn page(&self) -> PageId {
        self.own_page.page()
    }

    pub fn first(&self) -> Option<&V> {
        self.records.front()
    }

    pub fn pop_first(&mut self) {
        self.records.pop_front();
        self.let_go();
    }

    fn let_go(&mut self) {
        (self.resident, self.pages, self.kept_bytes, self.fetched_in_vain) = Default::default();
    }
}

impl<K: Key, V> Parked<K, V> {
    pub fn new(context: &Rc<Context>, fetches: Vec<Fetch>, page_fetches: Vec<PageFetch>) -> Parked<K, V> {
        let filter = vec![0; if fetches.is_empty() && page_fetches.is_empty() { 0 } else { FILTER_SLOTS }];
        let (context, (keys, records, unrequested, requests, arrival, kept_bytes, postponed)) =
            (context.clone(), Default::default());
        Parked {
            context,
            fetches,
            page_fetches,
            keys,
            records,
            filter,
            unrequested,
            requests,
            arrival,
            kept_bytes,
            postponed,
        }
    }

    pub fn len(&self) -> usize {
        self.records
    }

    pub fn is_empty(&self) -> bool {
        self.records == 0
    }

    pub fn is_idle(&self) -> bool {
        self.is_empty() && !self.is_fetching()
    }

    pub fn is_fetching(&self) -> bool {
        !self.requests.is_empty() || self.arrival.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.records >= MOST_BATCHES_PARKED * self.context.batch_records()
    }

    #[inline]
    pub fn has(&self, key: &K) -> bool {
        self.records > 0 && self.filter[self.filter_slot(key)] > 0 && self.keys.contains_key(key)
    }

    #[cold]
    pub fn add(&mut self, (key, input): (K, V), hold_page: impl FnOnce() -> PageHold) {
        if let Some(waiting) = self.keys.get_mut(&key) {
            waiting.records.push_back(input);
            self.records += 1;
        } else {
            let (records, (resident, pages, kept_bytes)) = (VecDeque::from([input]), Default::default());
            self.unrequested.push(key.clone());
            self.park(
                key,
                Waiting { records, own_page: hold_page(), resident, pages, kept_bytes, fetched_in_vain: false },
            );
        }
    }

    /// Asks for what the latest keys wait for, if they are enough, or if they have to go on soon.
    pub fn request(&mut self, is_closing: bool, is_pressed: bool) {
        if self.kept_bytes == 0 {
            self.unrequested.append(&mut self.postponed);
        }
        let enough = BATCHES_WORTH_A_FETCH * self.context.batch_records();
        let is_urgent = self.requests.is_empty() && (self.records >= enough || is_pressed);
        let is_due = !self.unrequested.is_empty() && (is_closing || is_urgent || self.unrequested.len() >= enough);
        if !is_due || self.requests.len() >= MOST_REQUESTS {
            return;
        }
        let fetching = join(
            join_all(self.fetches.iter().filter_map(|fetch| fetch())),
            join_all(self.page_fetches.iter().map(|fetch| fetch())),
        );
        let (context, keys) = (self.context.clone(), std::mem::take(&mut self.unrequested).into_iter());
        self.requests.push(self.context.environment.host.spawn(async move {
            let (fetched, pages) = fetching.await;
            context.waker.wake();
            Arrival { keys, resident: Rc::new(fetched.into()), pages: Rc::new(pages.into_iter().flatten().collect()) }
        }));
    }

    /// Whether some keys' state has come.
    pub fn has_arrival(&mut self) -> bool {
        if self.arrival.is_none() {
            let mut requests = self.requests.iter_mut().enumerate();
            if let Some((place, arrival)) = requests.find_map(|(place, task)| Some((place, task.now_or_never()?))) {
                drop(self.requests.remove(place));
                self.arrival = Some(arrival);
            }
        }
        self.arrival.is_some()
    }

    /// The next of those keys. Whatever of its records cannot go on must be [put back](Parked::put_back).
    pub fn take_arrived(&mut self) -> Option<(K, Waiting<V>)> {
        let Some(key) = self.arrival.as_mut()?.keys.next() else {
            // Its large values are done with, or kept by their own keys. The others must not keep them.
            self.arrival.take()?.resident.borrow_mut().iter_mut().for_each(Fetched::shrink);
            return None;
        };
        let (waiting, slot) =
            (self.keys.remove(&key).expect("only parked keys are fetched for"), self.filter_slot(&key));
        self.filter[slot] -= 1;
        self.records -= waiting.records.len();
        self.kept_bytes -= waiting.kept_bytes;
        Some((key, waiting))
    }

    pub fn put_back(&mut self, key: K, mut waiting: Waiting<V>) -> Result<()> {
        let Some(Arrival { resident, pages, .. }) = self.arrival.as_ref().filter(|_| !waiting.records.is_empty())
        else {
            return Ok(());
        };
        let is_in_vain = pages.is_empty() && resident.borrow().iter().all(Fetched::is_empty);
        ensure!(
            !(std::mem::replace(&mut waiting.fetched_in_vain, is_in_vain) && is_in_vain),
            "a record of the key {key:?} waits for state, but two reads in a row brought nothing. Nothing is lost. Unless \
             the operator returns an `Interrupt` that it has kept from an earlier call, this is a bug in Weir"
        );
        waiting.resident.retain(|earlier| !earlier.borrow().iter().all(Fetched::is_empty));
        waiting.resident.push(resident.clone());
        let its_own = Vec::from_iter(resident.borrow().iter().filter_map(|fetched| fetched.keep_for(&key)));
        waiting.kept_bytes += its_own.iter().map(Fetched::value_bytes).sum::<usize>();
        check_read_bytes(&self.context, &key, waiting.kept_bytes)?;
        waiting.resident.extend((!its_own.is_empty()).then(|| Rc::new(RefCell::new(its_own))));
        // If all kept the pages that have come, none could leave. One is enough for all to get through in the end.
        if Rc::strong_count(pages) == 1 && !pages.is_empty() {
            waiting.pages.push(pages.clone());
        }
        // A key that is the only one to keep anything may keep any amount, so that one always gets through.
        let is_too_much = self.kept_bytes + waiting.kept_bytes > 2 * self.context.budget.slack();
        if is_too_much
            && self.kept_bytes > 0
            && waiting.kept_bytes > 0
            && !faults::planted("all-keep-their-large-values")
        {
            waiting.let_go();
            self.postponed.push(key.clone());
        } else {
            self.unrequested.push(key.clone());
        }
        self.park(key, waiting);
        Ok(())
    }

    fn park(&mut self, key: K, waiting: Waiting<V>) {
        faults::reached("record-waits-for-cold-state");
        let slot = self.filter_slot(&key);
        self.filter[slot] += 1;
        self.records += waiting.records.len();
        self.kept_bytes += waiting.kept_bytes;
        self.keys.insert(key, waiting);
    }

    #[inline]
    fn filter_slot(&self, key: &K) -> usize {
        let tokenizer = &self.context.tokenizer;
        key.whole_hash(key.token(tokenizer), tokenizer) as usize % FILTER_SLOTS
    }
}
