use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use weir_catalog::{Key, Token};
use weir_state::{Assurance, check_type, encode, encode_checked};

use super::{Context, Pipe};
use crate::Data;
use crate::protocol::{Stage, WorkerIndex};
use crate::report::abridged;

/// How many recent keys are kept to find the hottest, and how many records go by between two.
const SAMPLES: usize = 128;
const SAMPLE_STRIDE: usize = 61;
/// A parcel ends with the record that takes it past this, however much one step emits.
const FULL_PARCEL_BYTES: usize = 4 << 20;

/// Both ends of a place where records change workers.
pub(crate) struct Shuffle<K, V> {
    context: Rc<Context>,
    stage: Stage,
    operator: RefCell<Rc<str>>,
    /// Encoded records for each worker.
    outgoing: RefCell<Vec<Vec<u8>>>,
    /// Parcels that could grow no further. They go before what is in `outgoing`.
    full: RefCell<Vec<(WorkerIndex, Vec<u8>)>>,
    /// Whether each is read back, since the types may have values that would arrive as others.
    checks_records: bool,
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
    /// `None` if one does not decode.
    fn feed(&self, records: &[u8], helping: usize) -> Option<(usize, usize)>;

    /// The key that has lately arrived most, and its share.
    fn hottest_key(&self) -> Option<(String, f32)>;

    /// Whether so many records have arrived that a small share means something.
    fn is_well_sampled(&self) -> bool;
}

impl<K: Key, V: Data> Shuffle<K, V> {
    /// # Panics
    /// If the types would not arrive as they were sent.
    pub fn new(context: &Rc<Context>, stage: Stage, arrived: Rc<Pipe<(K, V)>>) -> Shuffle<K, V> {
        let assurances = [check_type::<K>(), check_type::<V>()].map(|it| it.unwrap_or_else(|unfit| panic!("{unfit}")));
        Shuffle {
            checks_records: assurances.contains(&Assurance::Partial),
            context: context.clone(),
            stage,
            operator: RefCell::new("an exchange".into()),
            outgoing: RefCell::new(vec![Vec::new(); context.workers]),
            full: RefCell::default(),
            longest: Cell::new(0),
            parcel_bytes: Cell::new(0),
            arrived,
            samples: RefCell::default(),
            until_sample: Cell::new(0),
        }
    }

    /// Sends each record to the owner of its key.
    #[inline]
    pub fn route(&self, records: impl Iterator<Item = (K, V)>) {
        for (key, value) in records {
            self.send(key.token(&self.context.tokenizer), key, value);
        }
    }

    /// Sends a record to the owner of its key's `token`.
    #[inline(always)]
    pub fn send(&self, token: Token, key: K, value: V) {
        match token.share(self.context.workers) {
            // Sources stand still while an epoch closes, so a record that stays here cannot pass a barrier.
            owner if owner == self.context.here.0 => self.arrived.push((key, value)),
            owner => self.encode(&(key, value), owner, &mut self.outgoing.borrow_mut()[owner]),
        }
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self, records: impl Iterator<Item = (K, V)>) {
        let mut outgoing = self.outgoing.borrow_mut();
        for record in records {
            for (worker, buffer) in outgoing.iter_mut().enumerate().filter(|(worker, _)| *worker != self.context.here.0)
            {
                self.encode(&record, worker, buffer);
            }
            self.arrived.push(record);
        }
    }

    /// About how many records may be sent at once without giving any receiver more than its window.
    pub fn room(&self) -> usize {
        self.parcel_bytes.get().saturating_mul(2 * self.context.workers) / size_of::<(K, V)>().max(1)
    }

    #[inline]
    fn encode(&self, record: &(K, V), worker: usize, buffer: &mut Vec<u8>) {
        if self.checks_records {
            encode_checked(record, buffer)
        } else {
            encode(record, buffer)
        }
        if buffer.len() >= FULL_PARCEL_BYTES {
            self.end_parcel(WorkerIndex(worker), buffer);
        }
        self.longest.set(self.longest.get().max(buffer.len()));
    }

    #[cold]
    fn end_parcel(&self, worker: WorkerIndex, buffer: &mut Vec<u8>) {
        self.full.borrow_mut().push((worker, std::mem::take(buffer)));
    }

    fn sample(&self, arrived: &[(K, V)]) {
        let (mut samples, mut next) = (self.samples.borrow_mut(), self.until_sample.get());
        while let Some((key, _)) = arrived.get(next) {
            samples.truncate(SAMPLES - 1);
            samples.push_front(key.clone());
            next += SAMPLE_STRIDE + 1;
        }
        self.until_sample.set(next - arrived.len());
    }
}

impl<K: Key, V: Data> Edge for Shuffle<K, V> {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn operator(&self) -> &RefCell<Rc<str>> {
        &self.operator
    }

    fn take_parcels(&self, parcel_bytes: usize, is_emptied: bool, take: &mut dyn FnMut(WorkerIndex, Vec<u8>)) {
        self.parcel_bytes.set(parcel_bytes);
        self.full.take().into_iter().for_each(|(worker, records)| take(worker, records));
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

    fn feed(&self, records: &[u8], helping: usize) -> Option<(usize, usize)> {
        let (mut rest, mut count) = (records, 0);
        self.arrived.fill(|batch, room| {
            let start = batch.len();
            for _ in 0..room.min(helping - count) {
                if rest.is_empty() {
                    break;
                }
                batch.push(weir_state::try_decode(&mut rest)?);
            }
            self.sample(&batch[start..]);
            count += batch.len() - start;
            Some(())
        })?;
        Some((count, records.len() - rest.len()))
    }

    fn hottest_key(&self) -> Option<(String, f32)> {
        let samples = self.samples.borrow();
        let mut counts = BTreeMap::<&K, usize>::new();
        samples.iter().for_each(|key| *counts.entry(key).or_default() += 1);
        let (key, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        Some((abridged(format!("{key:?}")), count as f32 / samples.len() as f32))
    }

    fn is_well_sampled(&self) -> bool {
        self.samples.borrow().len() == SAMPLES
    }
}
