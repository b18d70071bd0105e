//! Runs an [`Operator`], and sets aside the keys that wait for cold state so that the others go on.

use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use weir_catalog::Key;
use weir_runtime::{Task, faults};

use super::{Context, Node};
use crate::pipeline::{Current, Interrupt, Operator, Output};

/// A fetch costs a round trip however little it asks for, so it waits for this many batches' worth of records.
const BATCHES_WORTH_A_FETCH: usize = 2;
/// With this many set aside, the stage takes no more. A barrier has to wait for them all.
const MOST_BATCHES_PARKED: usize = 16;
/// How far apart the steps of prefetching are. Working through this many records outlasts a cache miss.
const PREFETCH_STRIDE: usize = 12;
const FILTER_SLOTS: usize = 1 << 15;

/// Keeps fetched state in memory.
pub(crate) type Resident = Rc<dyn Any>;
type Records<O> = [(<O as Operator>::Key, <O as Operator>::Input)];
/// Starts to load hot state into the processor's cache: for records that come soon, and for those after them.
pub(crate) type Prefetch<O> = Box<dyn Fn(&Records<O>, &Records<O>)>;
/// Starts to read what an archive has lately been asked for in vain.
pub(crate) type Fetch = Box<dyn Fn() -> LocalBoxFuture<'static, Resident>>;

pub(crate) struct KeyedNode<O: Operator> {
    context: Rc<Context>,
    operator: O,
    output: Output<O>,
    prefetches: Vec<Prefetch<O>>,
    fetches: Vec<Fetch>,
    parked: Parked<O::Key, O::Input>,
    /// Parked keys whose state has not been asked for yet.
    unrequested: Vec<O::Key>,
    requests: Vec<(Vec<O::Key>, Task<Resident>)>,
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
        prefetches: Vec<Prefetch<O>>,
        fetches: Vec<Fetch>,
    ) -> KeyedNode<O> {
        let filter = vec![0; if fetches.is_empty() { 0 } else { FILTER_SLOTS }];
        let parked = Parked { keys: BTreeMap::new(), records: 0, filter };
        let (unrequested, requests) = Default::default();
        KeyedNode { context: context.clone(), operator, output, prefetches, fetches, parked, unrequested, requests }
    }

    pub fn consume(&mut self, batch: &mut Vec<(O::Key, O::Input)>) -> anyhow::Result<()> {
        self.prefetch(&[], batch);
        self.prefetch(batch, batch.get(PREFETCH_STRIDE..).unwrap_or_default());
        let mut records = batch.drain(..);
        while records.len() > 0 {
            let ahead = |strides| records.as_slice().get(strides * PREFETCH_STRIDE..).unwrap_or_default();
            self.prefetch(ahead(1), ahead(2));
            self.consume_some(records.by_ref().take(PREFETCH_STRIDE))?;
        }
        Ok(())
    }

    #[inline]
    fn prefetch(&self, soon: &Records<O>, later: &Records<O>) {
        let (soon, later) = (&soon[..soon.len().min(PREFETCH_STRIDE)], &later[..later.len().min(PREFETCH_STRIDE)]);
        self.prefetches.iter().for_each(|prefetch| prefetch(soon, later));
    }

    #[inline]
    fn consume_some(&mut self, records: impl Iterator<Item = (O::Key, O::Input)>) -> anyhow::Result<()> {
        for (key, input) in records {
            if self.parked.records > 0
                && self.parked.filter[self.filter_slot(&key)] > 0
                && let Some(waiting) = self.parked.keys.get_mut(&key)
            {
                waiting.records.push_back(input);
                self.parked.records += 1;
            } else if !self.try_process(&key, &input)? {
                self.park(key, Waiting { records: VecDeque::from([input]), resident: Vec::new() });
            }
        }
        Ok(())
    }

    /// Whether the record is done with. If not, it waits for cold state, and has had no effect.
    #[inline]
    fn try_process(&mut self, key: &O::Key, input: &O::Input) -> anyhow::Result<bool> {
        let effects = self.context.effects();
        match self.operator.process(Current::new(key), input, &mut self.output) {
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

    fn resume(&mut self, key: O::Key, resident: &Resident) -> anyhow::Result<()> {
        let mut waiting = self.parked.keys.remove(&key).expect("only parked keys are fetched for");
        let slot = self.filter_slot(&key);
        self.parked.filter[slot] -= 1;
        self.parked.records -= waiting.records.len();
        while let Some(input) = waiting.records.front() {
            if !self.try_process(&key, input)? {
                waiting.resident.push(resident.clone());
                self.park(key, waiting);
                break;
            }
            waiting.records.pop_front();
            waiting.resident.clear();
        }
        Ok(())
    }

    fn request(&mut self) {
        let (context, fetching) = (self.context.clone(), join_all(self.fetches.iter().map(|fetch| fetch())));
        let task = self.context.environment.host.spawn(async move {
            let resident: Resident = Rc::new(fetching.await);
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
    fn advance(&self, is_closing: bool) -> anyhow::Result<bool> {
        let mut node = self.borrow_mut();
        let mut requests = node.requests.iter_mut().enumerate();
        let done = requests.find_map(|(place, (_, task))| Some((place, task.now_or_never()?)));
        if let Some((place, resident)) = &done {
            let (keys, _) = node.requests.remove(*place);
            keys.into_iter().try_for_each(|key| node.resume(key, resident))?;
        }
        let enough = BATCHES_WORTH_A_FETCH * node.context.batch_records();
        let is_urgent = node.requests.is_empty() && node.parked.records >= enough;
        if !node.unrequested.is_empty() && (is_closing || is_urgent || node.unrequested.len() >= enough) {
            node.request();
        }
        Ok(done.is_some())
    }

    fn is_full(&self) -> bool {
        let node = self.borrow();
        node.parked.records >= MOST_BATCHES_PARKED * node.context.batch_records()
    }

    fn is_settled(&self) -> bool {
        self.borrow().parked.records == 0 || faults::planted("snapshot-leaves-parked-records-behind")
    }

    fn end_epoch(&self) -> anyhow::Result<()> {
        let node = &mut *self.borrow_mut();
        node.operator.end_epoch(&mut node.output)
    }
}
