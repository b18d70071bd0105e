use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::Key;
use weir_state::StateError;

use super::{Context, Pipe};
use crate::protocol::{Stage, WorkerIndex};

/// How many recent keys are kept to find the hottest, and how many records go by between two.
const SAMPLES: usize = 128;
const SAMPLE_STRIDE: usize = 61;

/// Both ends of a place where records change workers.
pub(crate) struct Shuffle<K, V> {
    context: Rc<Context>,
    stage: Stage,
    operator: RefCell<Rc<str>>,
    /// Encoded records for each worker.
    outgoing: RefCell<Vec<Vec<u8>>>,
    /// No buffer in `outgoing` is longer.
    longest: Cell<usize>,
    /// How large parcels have lately been let grow.
    parcel_bytes: Cell<usize>,
    arrived: Rc<Pipe<(K, V)>>,
    samples: RefCell<VecDeque<K>>,
    until_sample: Cell<usize>,
}

/// A [`Shuffle`] of any type.
pub(crate) trait Edge {
    /// The stage that it leads into.
    fn stage(&self) -> Stage;

    /// The operator that it leads to.
    fn operator(&self) -> &RefCell<Rc<str>>;

    /// Takes the records for each worker that has `parcel_bytes` or more waiting, or all if it `is_emptied`.
    fn take_parcels(&self, parcel_bytes: usize, is_emptied: bool, take: &mut dyn FnMut(WorkerIndex, Vec<u8>));

    /// Decodes and hands on at most `helping` of `records`, and says how many records and bytes that was.
    fn feed(&self, records: &[u8], helping: usize) -> Result<(usize, usize), StateError>;

    /// The key that has lately arrived most, and its share.
    fn hottest_key(&self) -> Option<(String, f32)>;
}

impl<K: Key, V: Serialize> Shuffle<K, V> {
    pub fn new(context: &Rc<Context>, stage: Stage, arrived: Rc<Pipe<(K, V)>>) -> Shuffle<K, V> {
        Shuffle {
            context: context.clone(),
            stage,
            operator: RefCell::new("an exchange".into()),
            outgoing: RefCell::new(vec![Vec::new(); context.workers]),
            longest: Cell::new(0),
            parcel_bytes: Cell::new(0),
            arrived,
            samples: RefCell::default(),
            until_sample: Cell::new(0),
        }
    }

    /// Sends each record to the owner of its key.
    pub fn route(&self, records: impl Iterator<Item = (K, V)>) {
        let Context { tokenizer, workers, here, .. } = &*self.context;
        let mut outgoing = self.outgoing.borrow_mut();
        for record in records {
            match record.0.token(tokenizer).share(*workers) {
                // Sources stand still while an epoch closes, so a record that stays here cannot pass a barrier.
                owner if owner == here.0 => self.arrived.push(record),
                owner => self.encode(&record, &mut outgoing[owner]),
            }
        }
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self, records: impl Iterator<Item = (K, V)>) {
        let mut outgoing = self.outgoing.borrow_mut();
        for record in records {
            for (_, buffer) in outgoing.iter_mut().enumerate().filter(|(worker, _)| *worker != self.context.here.0) {
                self.encode(&record, buffer);
            }
            self.arrived.push(record);
        }
    }

    /// About how many records may be sent at once without giving any receiver more than its window.
    pub fn room(&self) -> usize {
        self.parcel_bytes.get().saturating_mul(2 * self.context.workers) / size_of::<(K, V)>().max(1)
    }

    #[inline]
    fn encode(&self, record: &(K, V), buffer: &mut Vec<u8>) {
        weir_state::encode(record, buffer);
        self.longest.set(self.longest.get().max(buffer.len()));
    }

    fn sample(&self, key: &K) {
        let mut samples = self.samples.borrow_mut();
        samples.truncate(SAMPLES - 1);
        samples.push_front(key.clone());
    }
}

impl<K: Key, V: Serialize + DeserializeOwned> Edge for Shuffle<K, V> {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn operator(&self) -> &RefCell<Rc<str>> {
        &self.operator
    }

    fn take_parcels(&self, parcel_bytes: usize, is_emptied: bool, take: &mut dyn FnMut(WorkerIndex, Vec<u8>)) {
        self.parcel_bytes.set(parcel_bytes);
        let least_bytes = if is_emptied { 1 } else { parcel_bytes.max(1) };
        if self.longest.get() < least_bytes {
            return;
        }
        let mut outgoing = self.outgoing.borrow_mut();
        for (worker, buffer) in outgoing.iter_mut().enumerate().filter(|(_, buffer)| buffer.len() >= least_bytes) {
            // The next parcel is likely to be as large.
            let next = Vec::with_capacity(buffer.len() + buffer.len() / 8);
            take(WorkerIndex(worker), std::mem::replace(buffer, next));
        }
        self.longest.set(outgoing.iter().map(Vec::len).max().unwrap_or(0));
    }

    fn feed(&self, records: &[u8], helping: usize) -> Result<(usize, usize), StateError> {
        let (mut rest, mut failure, mut until_sample) = (records, None, self.until_sample.get());
        let decoded = std::iter::from_fn(|| {
            if rest.is_empty() {
                return None;
            }
            let record: (K, V) = weir_state::decode(&mut rest).map_err(|error| failure = Some(error)).ok()?;
            until_sample = until_sample.checked_sub(1).unwrap_or_else(|| {
                self.sample(&record.0);
                SAMPLE_STRIDE
            });
            Some(record)
        });
        let mut count = 0;
        self.arrived.extend(decoded.take(helping).inspect(|_| count += 1));
        self.until_sample.set(until_sample);
        failure.map_or(Ok((count, records.len() - rest.len())), Err)
    }

    fn hottest_key(&self) -> Option<(String, f32)> {
        let samples = self.samples.borrow();
        let mut counts = BTreeMap::<&K, usize>::new();
        samples.iter().for_each(|key| *counts.entry(key).or_default() += 1);
        let (key, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        Some((format!("{key:?}"), count as f32 / samples.len() as f32))
    }
}
