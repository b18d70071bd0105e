use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use weir_catalog::Token;
use weir_packed::{Dictionary, Unpacker};
use weir_state::{Key, Verifier, check_type};

use super::outbox::{Form, Outboxes};
use super::{Context, Pipe};
use crate::exchange::{Delivery, Portion};
use crate::pipeline::contain_panics;
use crate::protocol::{Stage, WorkerIndex};
use crate::report::abridged;
use crate::{Data, Owners};

/// How many recent keys are kept to find the hottest, and how many records go by between two.
const SAMPLES: usize = 128;
const SAMPLE_STRIDE: usize = 61;
/// The keys that one exchange has sent may take this part of a worker's budget, beside it. Those received take as much.
const BUDGET_PER_DICTIONARY: usize = 32;

/// Both ends of a place where records change workers.
pub(crate) struct Shuffle<K, V> {
    context: Rc<Context>,
    stage: Stage,
    operator: RefCell<Rc<str>>,
    form: Form,
    outboxes: RefCell<Outboxes<(K, V)>>,
    unpacker: RefCell<Unpacker>,
    /// The keys that each worker has sent here.
    dictionaries: RefCell<Vec<Dictionary>>,
    /// No outbox weighs more.
    heaviest: Cell<usize>,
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

    /// Takes the records for each worker that has `parcel_bytes` or more waiting, or all if it `is_emptied`. They come
    /// with their count.
    fn take_parcels(&self, parcel_bytes: usize, is_emptied: bool, take: &mut dyn FnMut(WorkerIndex, Vec<u8>, usize));

    /// Decodes and hands on at most `helping` records of `delivery`, and says how much that was. `None` if they do not decode.
    fn feed(&self, delivery: &mut Delivery, helping: usize) -> Option<Portion>;

    /// The key that has lately arrived most, and its share.
    fn hottest_key(&self) -> Option<(String, f32)>;

    /// Whether so many records have arrived that a small share means something.
    fn is_well_sampled(&self) -> bool;
}

impl<K: Key, V: Data> Shuffle<K, V> {
    /// # Panics
    /// If the types would not arrive as they were sent.
    pub fn new(context: &Rc<Context>, stage: Stage, arrived: Rc<Pipe<(K, V)>>) -> Shuffle<K, V> {
        check_type::<(K, V)>().unwrap_or_else(|unfit| panic!("{unfit}"));
        let form = Form::of::<(K, V)>();
        let key_bytes = context.environment.settings.memory_budget as usize / BUDGET_PER_DICTIONARY / context.workers;
        let outboxes = Outboxes::new(
            form,
            Verifier::of_records(),
            context.here,
            context.workers,
            context.batch_records(),
            key_bytes,
        );
        Shuffle {
            form,
            context: context.clone(),
            stage,
            operator: RefCell::new("an exchange".into()),
            outboxes: RefCell::new(outboxes),
            dictionaries: RefCell::new((0..context.workers).map(|_| Dictionary::default()).collect()),
            unpacker: RefCell::default(),
            heaviest: Cell::new(0),
            parcel_bytes: Cell::new(0),
            arrived,
            samples: RefCell::default(),
            until_sample: Cell::new(0),
        }
    }

    /// Sends each record to the owner of its key.
    #[inline]
    pub fn route(&self, records: impl Iterator<Item = (K, V)>) {
        let tokenizer = self.context.tokenizer;
        self.send(|router| records.for_each(|(key, value)| router.send(key.token(&tokenizer), key, value)));
    }

    /// Lets `batch` send some records.
    #[inline]
    pub fn send(&self, batch: impl FnOnce(&mut Router<'_, K, V>)) {
        let mut outboxes = self.outboxes.borrow_mut();
        batch(&mut Router { outboxes: &mut outboxes, owners: &self.context.owners });
        self.heaviest.set(usize::MAX);
        // Sources stand still while an epoch closes, so a record that stays here cannot pass a barrier.
        self.arrived.extend(outboxes.staying(self.context.here).drain(..));
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self, records: &mut Vec<(K, V)>) {
        self.send(|Router { outboxes, owners }| {
            (0..owners.workers())
                .filter(|&worker| worker != self.context.here.0)
                .for_each(|to| outboxes.copy(to, records));
            outboxes.staying(self.context.here).append(records);
        });
    }

    /// About how many records may be sent at once without giving any receiver more than its window.
    pub fn room(&self) -> usize {
        self.parcel_bytes.get().saturating_mul(2 * self.context.workers) / size_of::<(K, V)>().max(1)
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

/// The sending end of a [`Shuffle`], for the length of a batch.
pub(crate) struct Router<'a, K, V> {
    outboxes: &'a mut Outboxes<(K, V)>,
    owners: &'a Owners,
}

impl<K: Key, V: Data> Router<'_, K, V> {
    /// Sends a record to the owner of its key's `token`.
    #[inline(always)]
    pub fn send(&mut self, token: Token, key: K, value: V) {
        self.outboxes.put(self.owners.of(token), (key, value));
    }
}

impl<K: Key, V: Data> Edge for Shuffle<K, V> {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn operator(&self) -> &RefCell<Rc<str>> {
        &self.operator
    }

    fn take_parcels(&self, parcel_bytes: usize, is_emptied: bool, take: &mut dyn FnMut(WorkerIndex, Vec<u8>, usize)) {
        self.parcel_bytes.set(parcel_bytes);
        let least_weight = if is_emptied { 1 } else { parcel_bytes.max(1) };
        if self.heaviest.get() >= least_weight {
            let encode = || self.heaviest.set(self.outboxes.borrow_mut().take_parcels(least_weight, take));
            // Encoding runs the job's code. The context keeps a failure, and the generation ends with it.
            _ = contain_panics(&self.context, || self.context.call_as(&self.operator.borrow(), encode));
        }
    }

    fn feed(&self, delivery: &mut Delivery, helping: usize) -> Option<Portion> {
        let (mut rest, unpacker) = ((&delivery.records[..], delivery.taken), &mut *self.unpacker.borrow_mut());
        let mut dictionaries = self.dictionaries.borrow_mut();
        let dictionary = dictionaries.get_mut(delivery.sender?.0)?;
        let records = self.arrived.fill(|batch, room| {
            let start = batch.len();
            self.form.read(&mut rest, room.min(helping), (unpacker, dictionary), batch)?;
            self.sample(&batch[start..]);
            Some(batch.len() - start)
        })?;
        delivery.taken = rest.1;
        Some(Portion { bytes: delivery.records.len() - rest.0.len(), records })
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
