//! Records that wait to leave for other workers, and the form in which they travel.

use weir_packed::{Dictionary, Packer, Unpacker};
use weir_state::{Read, Traits, Unfit, Verifier, Written};

use crate::Data;
use crate::exchange::{Portion, RECORD_WEIGHT};
use crate::protocol::WorkerIndex;

/// A receiver unpacks a whole batch to get at any of its records. So a batch ends with the record that takes it past this.
const FULL_BATCH_BYTES: usize = 128 << 10;
/// A parcel ends with the batch that takes it past this, however much one step emits.
const FULL_PARCEL_BYTES: usize = 4 << 20;

/// What a parcel holds. Both ends of an exchange work that out from the type of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Form {
    /// Batches of packed columns.
    Columns,
    /// One record after another. That leaves foreign code freer in how it reads, and copies bytes less often.
    Rows,
}

impl Form {
    pub fn of<T: Data>() -> Form {
        let Traits { suits_columns, has_bytes, .. } = Traits::of::<T>();
        if suits_columns && !has_bytes { Form::Columns } else { Form::Rows }
    }

    /// Appends up to `most` records from the front of `bytes` to `out`, passing over the first `taken`.
    /// Moves both on. `None` if the records do not decode.
    #[inline]
    pub fn read<T: Data>(
        self,
        (bytes, taken): &mut (&[u8], usize),
        most: usize,
        (unpacker, dictionary): (&mut Unpacker, &mut Dictionary),
        out: &mut Vec<T>,
    ) -> Option<()> {
        let (start, end) = (out.len(), out.len() + most);
        while out.len() < end && !bytes.is_empty() {
            if self == Form::Rows {
                out.push(weir_state::try_decode(bytes)?);
                continue;
            }
            let (mut after, first) = (*bytes, out.len());
            // A batch that is taken in parts is unpacked for each. So it is begun only if nothing else can be taken.
            if first > start && Unpacker::count(bytes).ok()? > end - first {
                break;
            }
            unpacker.load_with(Some(dictionary), &mut after).ok().filter(|count| count > taken)?;
            unpacker.take_as(out, *taken + end - first, Read::<T>::value).ok()?;
            out.drain(first..first + *taken);
            (*bytes, *taken) = if unpacker.remaining() == 0 { (after, 0) } else { (*bytes, *taken + end - first) };
        }
        Some(())
    }
}

/// One edge's records for each worker, this one included.
pub(super) struct Outboxes<T> {
    form: Form,
    verifier: Verifier<T>,
    each: Vec<Outbox<T>>,
    batch_records: usize,
    /// For records that wait as they are. One packer for all workers stays in the processor's cache.
    packer: Packer,
    /// What each of those is expected to weigh.
    record_weight: usize,
    /// Parcels that could grow no further. They go before what is in `each`.
    full: Vec<(WorkerIndex, Vec<u8>, usize)>,
}

/// The newest records are in `waiting`, those before them in `packer`, and the oldest in `parcel`.
struct Outbox<T> {
    waiting: Vec<T>,
    most_waiting: usize,
    packer: Option<Box<Packer>>,
    dictionary: Box<Dictionary>,
    parcel: Vec<u8>,
    /// How many are in `packer` and `parcel`.
    count: usize,
}

impl<T: Data> Outboxes<T> {
    /// A record that owns memory may be of any size, and only encoding it tells which.
    const OWNS_MEMORY: bool = std::mem::needs_drop::<T>();

    /// The keys that have been sent to one worker may take `key_bytes`.
    pub fn new(
        form: Form,
        verifier: Verifier<T>,
        here: WorkerIndex,
        workers: usize,
        batch_records: usize,
        key_bytes: usize,
    ) -> Self {
        let most_waiting = if Self::OWNS_MEMORY || form == Form::Rows { 1 } else { batch_records };
        let outbox = |worker| {
            let most_waiting = if worker == here.0 { usize::MAX } else { most_waiting };
            let dictionary = Box::new(Dictionary::within(key_bytes));
            let (waiting, packer, parcel, count) = Default::default();
            Outbox { waiting, most_waiting, packer, dictionary, parcel, count }
        };
        let (each, record_weight) = ((0..workers).map(outbox).collect(), RECORD_WEIGHT + size_of::<T>() / 2);
        Self { form, verifier, each, batch_records, packer: Packer::default(), record_weight, full: Vec::new() }
    }

    /// A record that stays here goes the same way as the others, since a branch on its random owner would be mispredicted.
    #[inline(always)]
    pub fn put(&mut self, worker: usize, record: T) {
        let outbox = &mut self.each[worker];
        outbox.waiting.push(record);
        if outbox.waiting.len() >= outbox.most_waiting {
            self.encode(worker, &[], false);
        }
    }

    /// Like [`Outboxes::put`] for each of `records`, and another worker.
    pub fn copy(&mut self, worker: usize, records: &[T]) {
        records.chunks(self.each[worker].most_waiting).for_each(|some| self.encode(worker, some, false));
    }

    /// The records for this worker itself.
    pub fn staying(&mut self, here: WorkerIndex) -> &mut Vec<T> {
        &mut self.each[here.0].waiting
    }

    /// Gives `take` each parcel of about `least_weight` or more, with its count of records. Says what the heaviest of the rest weighs.
    pub fn take_parcels(&mut self, least_weight: usize, take: &mut dyn FnMut(WorkerIndex, Vec<u8>, usize)) -> usize {
        let mut heaviest = 0;
        for worker in 0..self.each.len() {
            let Outbox { waiting, packer, parcel, count, .. } = &self.each[worker];
            let bytes = parcel.len() + packer.as_ref().map_or(0, |packer| packer.most_bytes());
            let weight = Portion { bytes, records: *count }.weight() as usize + waiting.len() * self.record_weight;
            if weight >= least_weight {
                self.encode(worker, &[], true);
            } else {
                heaviest = heaviest.max(weight);
            }
        }
        self.full.drain(..).for_each(|(worker, parcel, count)| take(worker, parcel, count));
        heaviest
    }

    /// Encodes the records that wait for `worker`, and then `more`.
    ///
    /// # Panics
    /// If they would arrive as others.
    #[inline(never)]
    fn encode(&mut self, worker: usize, more: &[T], ends_parcel: bool) {
        self.try_encode(worker, more, ends_parcel).unwrap_or_else(|unfit| panic!("{unfit}"));
    }

    fn try_encode(&mut self, worker: usize, more: &[T], ends_parcel: bool) -> Result<(), Unfit> {
        let Outbox { waiting, packer, dictionary, parcel, count, .. } = &mut self.each[worker];
        let (records, added) = (waiting.iter().chain(more), waiting.len() + more.len());
        if self.form == Form::Rows {
            records.for_each(|record| self.verifier.encode(record, parcel));
        } else if Self::OWNS_MEMORY {
            let packer = packer.get_or_insert_default();
            records.clone().try_for_each(|record| packer.push(&Written::of(record))).map_err(Unfit::of::<T>)?;
            self.verifier.verify(records)?;
            let is_full = packer.len() >= self.batch_records || packer.most_bytes() >= FULL_BATCH_BYTES;
            if is_full || ends_parcel && !packer.is_empty() {
                let was_huge = packer.most_bytes() >= 2 * FULL_BATCH_BYTES;
                packer.finish_with(Some(dictionary), parcel);
                if was_huge {
                    **packer = Packer::default();
                }
            }
        } else if added > 0 {
            let start = parcel.len();
            for some in [&waiting[..], more] {
                self.packer.extend(some.iter().map(Written::of)).map_err(Unfit::of::<T>)?;
                self.verifier.verify(some)?;
            }
            self.packer.finish_with(Some(dictionary), parcel);
            self.record_weight = RECORD_WEIGHT + (parcel.len() - start).div_ceil(added);
        }
        *count += added;
        waiting.clear();
        if ends_parcel || parcel.len() >= FULL_PARCEL_BYTES {
            // The next parcel is likely to be as large.
            let next = Vec::with_capacity(if ends_parcel { parcel.len() + parcel.len() / 8 } else { 0 });
            self.full.push((WorkerIndex(worker), std::mem::replace(parcel, next), std::mem::take(count)));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use serde::{Deserialize, Serialize, Serializer};

    use super::*;

    /// Records reach each of three workers once and in order, however parcels and helpings are cut.
    fn check<T: Data + Clone + Debug + PartialEq>(expected: Form, record: impl Fn(u64) -> T) {
        let form = Form::of::<T>();
        assert_eq!(form, expected);
        for seed in 0..60 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut outboxes =
                Outboxes::new(form, Verifier::of_values(), WorkerIndex(1), 3, [1, 7, 512][seed as usize % 3], 1 << 20);
            let (mut sent, mut arrived, mut parcels) = (vec![Vec::new(); 3], vec![Vec::new(); 3], Vec::new());
            for left in (0..3000).rev() {
                let (worker, record) = (
                    random.random_range(0..3),
                    record(random.random_range(0..900u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> seed),
                );
                sent[worker].push(record.clone());
                outboxes.put(worker, record);
                if left == 0 || random.random_ratio(1, 300) {
                    arrived[1].append(outboxes.staying(WorkerIndex(1)));
                    let least_weight = random.random_range(1..=1 + 10 * left);
                    outboxes.take_parcels(least_weight, &mut |to, bytes, count| parcels.push((to, bytes, count)));
                }
            }
            let mut dictionaries = <[Dictionary; 3]>::default();
            for (worker, bytes, count) in parcels {
                let (mut rest, mut records, unpacker) = ((&bytes[..], 0), Vec::new(), &mut Unpacker::default());
                while !rest.0.is_empty() {
                    let (before, helping) = (records.len(), 1 << random.random_range(0..11));
                    form.read::<T>(&mut rest, helping, (unpacker, &mut dictionaries[worker.0]), &mut records).unwrap();
                    assert!((1..=helping).contains(&(records.len() - before)));
                }
                assert_eq!(records.len(), count);
                arrived[worker.0].extend(records);
            }
            assert_eq!(arrived, sent, "seed {seed}");
        }
    }

    #[test]
    fn numbers_and_records_that_own_memory_travel_as_columns() {
        check(Form::Columns, |_| ());
        check(Form::Columns, |number| (number, (number % 9 == 0).then_some(number as i8)));
        check(Form::Columns, |number| (number.to_string(), vec![number as u16; number as usize % 4]));
    }

    #[test]
    fn types_that_encode_themselves_travel_as_rows() {
        /// Writes a flag and a number where it reads an option, which in a row is the same.
        #[derive(Clone, Debug, PartialEq, Deserialize, Data)]
        #[weir(opaque)]
        struct Odd {
            maybe: Option<u64>,
            wide: i128,
        }
        impl Serialize for Odd {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match (self.maybe, i64::try_from(self.wide)) {
                    (Some(number), Ok(narrow)) => (true, number, narrow).serialize(serializer),
                    _ => (self.maybe, self.wide).serialize(serializer),
                }
            }
        }
        check(Form::Rows, |number| Odd { maybe: (number % 2 == 0).then_some(number), wide: number.into() });
        check(Form::Rows, |number| bytes::Bytes::from(number.to_string()));
    }
}
