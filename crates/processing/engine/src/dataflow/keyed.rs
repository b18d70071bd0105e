//! Runs an [`Operator`], and sets aside the keys that wait for cold state so that the others go on.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use weir_catalog::Key;
use weir_runtime::{Task, faults};
use weir_state::{Fetched, Hash32, Turn};

use super::{Context, Node, Revisit};
use crate::pipeline::{Current, Interrupt, Operator, Output};
use crate::time::PendingTimers;

/// A fetch costs a round trip however little it asks for, so it waits for this many batches' worth of records.
const BATCHES_WORTH_A_FETCH: usize = 2;
/// With this many set aside, the stage takes no more. A barrier has to wait for them all.
const MOST_BATCHES_PARKED: usize = 16;
/// Each takes memory for what it brings.
const MOST_REQUESTS: usize = MOST_BATCHES_PARKED / BATCHES_WORTH_A_FETCH;
/// A small record may release much, so the keys of a fetch pause after this many batches' worth of writes and output.
const MOST_BATCHES_RESUMED: usize = 32;
/// Prefetches overlap the work best in small bursts, but each burst costs a call.
const RECORDS_PER_PREFETCH: usize = 4;
const FILTER_SLOTS: usize = 1 << 15;

/// Keeps fetched state in memory.
type Resident = Rc<RefCell<Vec<Fetched>>>;
/// Starts to load hot state into the processor's cache, given the hashes of a batch's keys and whose turns are next.
pub(crate) type Prefetch = Box<dyn Fn(&[Hash32], Range<usize>)>;
/// Starts to read what an archive has lately been asked for in vain, or some of it. The other keys ask again.
pub(crate) type Fetch = Box<dyn Fn() -> Option<LocalBoxFuture<'static, Fetched>>>;

pub(crate) struct KeyedNode<O: Operator> {
    context: Rc<Context>,
    operator: O,
    output: Output<O>,
    prefetches: Vec<Prefetch>,
    /// Of the keys of the batch in hand.
    hashes: Vec<Hash32>,
    fetches: Vec<Fetch>,
    timers: Option<Rc<PendingTimers<O::Key>>>,
    parked: Parked<O::Key, O::Input>,
    /// Parked keys whose state has not been asked for yet.
    unrequested: Vec<O::Key>,
    requests: Vec<(Vec<O::Key>, Task<Resident>)>,
    /// A fetch that has come, and those of its keys that have yet to go on.
    arrived: Option<(std::vec::IntoIter<O::Key>, Resident)>,
    revisits: Vec<Box<dyn Revisit<O>>>,
    has_begun_revisits: bool,
    revisiting: Option<Task>,
}

/// The records that wait, in order for each key.
struct Parked<K, V> {
    keys: BTreeMap<K, Waiting<V>>,
    records: usize,
    /// How many parked keys hash to each slot, so that most records need no look into `keys`.
    filter: Vec<u32>,
}

struct Waiting<V> {
    records: VecDeque<V>,
    /// What the first record has had fetched so far, in case it needs several things at once.
    resident: Vec<Resident>,
}

impl<O: Operator> KeyedNode<O> {
    pub fn new(
        context: &Rc<Context>,
        operator: O,
        output: Output<O>,
        prefetches: Vec<Prefetch>,
        fetches: Vec<Fetch>,
        timers: Option<Rc<PendingTimers<O::Key>>>,
        revisits: Vec<Box<dyn Revisit<O>>>,
    ) -> KeyedNode<O> {
        let filter = vec![0; if fetches.is_empty() { 0 } else { FILTER_SLOTS }];
        let parked = Parked { keys: BTreeMap::new(), records: 0, filter };
        let (context, (hashes, unrequested, requests)) = (context.clone(), Default::default());
        KeyedNode {
            context,
            operator,
            output,
            prefetches,
            hashes,
            fetches,
            timers,
            parked,
            unrequested,
            requests,
            arrived: None,
            revisits,
            has_begun_revisits: false,
            revisiting: None,
        }
    }

    pub fn consume(&mut self, batch: &mut Vec<(O::Key, O::Input)>) -> anyhow::Result<()> {
        let tokenizer = self.context.tokenizer;
        self.hashes.clear();
        self.hashes.extend(batch.iter().map(|(key, _)| Hash32::of_key(key, &tokenizer)));
        // Records are worked on where they lie. Moving one out first costs as much as a look-up.
        let (mut records, mut turn) = (batch.drain(..), 0);
        while let Some((key, input)) = records.as_slice().first() {
            if turn % RECORDS_PER_PREFETCH == 0 {
                self.prefetches.iter().for_each(|prefetch| prefetch(&self.hashes, turn..turn + RECORDS_PER_PREFETCH));
            }
            if !self.is_parked(key) && self.try_process(Current::in_turn(key, Turn(turn)), input)? {
                records.next();
            } else {
                self.set_aside(records.next().expect("it was just looked at"));
            }
            turn += 1;
        }
        Ok(())
    }

    #[inline]
    fn is_parked(&self, key: &O::Key) -> bool {
        self.parked.records > 0 && self.parked.filter[self.filter_slot(key)] > 0 && self.parked.keys.contains_key(key)
    }

    #[cold]
    fn set_aside(&mut self, (key, input): (O::Key, O::Input)) {
        if let Some(waiting) = self.parked.keys.get_mut(&key) {
            waiting.records.push_back(input);
            self.parked.records += 1;
        } else {
            self.park(key, Waiting { records: VecDeque::from([input]), resident: Vec::new() });
        }
    }

    /// Whether the record is done with. If not, it waits for cold state, and has had no effect.
    #[inline]
    fn try_process(&mut self, key: Current<O::Key>, input: &O::Input) -> anyhow::Result<bool> {
        let effects = self.context.effects();
        match self.operator.process(key, input, &mut self.output) {
            Ok(()) => Ok(true),
            Err(interrupt) => self.check_interrupt(interrupt, effects).map(|()| false),
        }
    }

    #[cold]
    fn check_interrupt(&self, interrupt: Interrupt, effects_before: u64) -> anyhow::Result<()> {
        interrupt.into_failure().map_or(Ok(()), Err)?;
        anyhow::ensure!(
            self.context.effects() == effects_before,
            "it wrote state or emitted a record, and then read an archive. A record that has to wait for the \
             archive is processed again from the start, so do those reads first"
        );
        Ok(())
    }

    fn park(&mut self, key: O::Key, waiting: Waiting<O::Input>) {
        faults::reached("record-waits-for-cold-state");
        let slot = self.filter_slot(&key);
        self.parked.filter[slot] += 1;
        self.parked.records += waiting.records.len();
        self.parked.keys.insert(key.clone(), waiting);
        self.unrequested.push(key);
    }

    /// Goes on with some of the keys whose state has come. Says whether there were any.
    fn resume_some(&mut self) -> anyhow::Result<bool> {
        let Some((mut keys, resident)) = self.arrived.take().or_else(|| self.take_finished_request()) else {
            return Ok(false);
        };
        let enough = self.context.effects() + (MOST_BATCHES_RESUMED * self.context.batch_records()) as u64;
        while let Some(key) = keys.next() {
            self.resume(key, &resident)?;
            if self.context.effects() >= enough && keys.len() > 0 && !faults::planted("whole-fetch-goes-on-at-once") {
                self.arrived = Some((keys, resident));
                return Ok(true);
            }
        }
        // Its large values are done with, in their tables, or kept by their own keys. The others must not keep them.
        resident.borrow_mut().iter_mut().for_each(Fetched::shrink);
        Ok(true)
    }

    fn take_finished_request(&mut self) -> Option<(std::vec::IntoIter<O::Key>, Resident)> {
        let mut requests = self.requests.iter_mut().enumerate();
        let (place, resident) = requests.find_map(|(place, (_, task))| Some((place, task.now_or_never()?)))?;
        Some((self.requests.remove(place).0.into_iter(), resident))
    }

    fn resume(&mut self, key: O::Key, resident: &Resident) -> anyhow::Result<()> {
        let mut waiting = self.parked.keys.remove(&key).expect("only parked keys are fetched for");
        let slot = self.filter_slot(&key);
        self.parked.filter[slot] -= 1;
        self.parked.records -= waiting.records.len();
        while let Some(input) = waiting.records.front() {
            if !self.try_process(Current::new(&key), input)? {
                waiting.resident.retain(|earlier| !earlier.borrow().iter().all(Fetched::is_empty));
                waiting.resident.push(resident.clone());
                let its_own = Vec::from_iter(resident.borrow().iter().filter_map(|fetched| fetched.keep_for(&key)));
                waiting.resident.extend((!its_own.is_empty()).then(|| Rc::new(RefCell::new(its_own))));
                self.park(key, waiting);
                break;
            }
            waiting.records.pop_front();
            waiting.resident.clear();
        }
        Ok(())
    }

    fn request(&mut self) {
        let (context, fetching) = (self.context.clone(), join_all(self.fetches.iter().filter_map(|fetch| fetch())));
        let task = self.context.environment.host.spawn(async move {
            let resident = Rc::new(RefCell::new(fetching.await));
            context.waker.wake();
            resident
        });
        self.requests.push((std::mem::take(&mut self.unrequested), task));
    }

    #[inline]
    fn filter_slot(&self, key: &O::Key) -> usize {
        let tokenizer = &self.context.tokenizer;
        key.whole_hash(key.token(tokenizer), tokenizer) as usize % FILTER_SLOTS
    }
}

impl<O: Operator> Node for RefCell<KeyedNode<O>> {
    fn advance(&self, is_closing: bool, has_room: bool) -> anyhow::Result<bool> {
        let mut node = self.borrow_mut();
        let has_resumed = has_room && node.resume_some()?;
        let enough = BATCHES_WORTH_A_FETCH * node.context.batch_records();
        let is_urgent = node.requests.is_empty() && node.parked.records >= enough;
        let is_due = !node.unrequested.is_empty() && (is_closing || is_urgent || node.unrequested.len() >= enough);
        if is_due && node.requests.len() < MOST_REQUESTS {
            node.request();
        }
        let has_revisited = node.revisiting.take_if(|task| task.now_or_never().is_some()).is_some();
        Ok(has_resumed || has_revisited)
    }

    fn is_full(&self) -> bool {
        let node = self.borrow();
        node.parked.records >= MOST_BATCHES_PARKED * node.context.batch_records()
    }

    fn is_settled(&self) -> bool {
        let node = self.borrow();
        node.revisiting.is_none()
            && (node.parked.records == 0 || faults::planted("snapshot-leaves-parked-records-behind"))
    }

    fn is_due(&self, watermark: i64) -> bool {
        self.borrow().timers.as_ref().is_some_and(|timers| timers.is_due(watermark))
    }

    fn fire(&self, watermark: i64, helping: usize) -> anyhow::Result<usize> {
        let KeyedNode { timers: Some(timers), operator, output, .. } = &mut *self.borrow_mut() else { return Ok(0) };
        timers.fire(watermark, helping, |key, time| operator.on_timer(Current::new(key), time, output))
    }

    fn prepare_to_end(&self) {
        let node = &mut *self.borrow_mut();
        if std::mem::replace(&mut node.has_begun_revisits, true) {
            return;
        }
        let (context, reads) = (node.context.clone(), Vec::from_iter(node.revisits.iter().filter_map(|it| it.begin())));
        if !reads.is_empty() {
            node.revisiting = Some(node.context.environment.host.spawn(async move {
                join_all(reads).await;
                context.waker.wake();
            }));
        }
    }

    fn has_revisits(&self) -> bool {
        self.borrow().revisits.iter().any(|revisit| revisit.has_read())
    }

    fn revisit(&self, helping: usize) -> anyhow::Result<usize> {
        let KeyedNode { revisits, output, .. } = &mut *self.borrow_mut();
        revisits.iter_mut().find(|revisit| revisit.has_read()).map_or(Ok(0), |revisit| revisit.visit(helping, output))
    }

    fn spill_early(&self, bytes: usize) {
        // A revisit that has begun would not see what spilled now.
        let node = self.borrow();
        node.revisits.iter().filter(|_| !node.has_begun_revisits).for_each(|revisit| revisit.spill_early(bytes));
    }

    fn end_epoch(&self) -> anyhow::Result<()> {
        let node = &mut *self.borrow_mut();
        node.has_begun_revisits = false;
        node.operator.end_epoch(&mut node.output)
    }
}
