use std::cell::RefCell;
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::RangeBounds;
use std::rc::Rc;

use weir_state::Key;
use weir_state::{Miss, Name, NameRange};

use super::{Current, Data, Interrupt, Operator, Setup};
use crate::dataflow::{Cold, check_read_bytes};

/// Entries are decoded a few at a time, and at most this many before they are asked for.
const MOST_AHEAD: usize = 256;
/// What an entry takes in memory beside its bytes.
const ENTRY_BYTES: usize = 24;

/// An ordered map for each key, from [`Name`]s to values. It may be far larger than memory, even for one key, and a
/// checkpoint saves only the entries that have changed.
///
/// Like those of an [`Archive`](super::Archive), its reads may return an interrupt. Pass that on with `?`, and read
/// before writing any state or emitting anything.
///
/// ```
/// # use weir_engine::*;
/// /// Keeps the quantity that is bid at each price for a share, and emits the best price after each change.
/// struct Book(OrderedMap<String, i64, u64>);
///
/// impl Operator for Book {
///     type Key = String;
///     type Input = (i64, u64);
///     type Output = Option<i64>;
///
///     fn process(&mut self, share: Current<String>, bid: &(i64, u64), out: &mut Output<Self>) -> Result<(), Interrupt> {
///         let &(price, quantity) = bid;
///         let highest = self.0.range(share, ..).highest(2)?;
///         let best_other = highest.into_iter().map(|(other, _)| other).find(|&other| other != price);
///         match quantity {
///             0 => self.0.remove(share, &price),
///             _ => self.0.insert(share, &price, &quantity),
///         }
///         out.emit(share, best_other.max((quantity > 0).then_some(price)));
///         Ok(())
///     }
/// }
///
/// fn best_prices(bids: Keyed<String, (i64, u64)>) -> Keyed<String, Option<i64>> {
///     bids.process("book", |setup| Book(setup.ordered_map("bids")))
/// }
/// ```
pub struct OrderedMap<K, N, V> {
    cold: Rc<Cold<K, V>>,
    misses: Rc<RefCell<Vec<Miss>>>,
    names: PhantomData<N>,
}

impl<O: Operator> Setup<O> {
    /// Any number of values for each key, in the order of their names, which may be far more than fits in memory.
    pub fn ordered_map<N: Name, V: Data>(&mut self, name: &str) -> OrderedMap<O::Key, N, V> {
        let cold = self.cold(name, Cold::of_maps::<N>(self.pipeline.context()));
        let map = OrderedMap { cold: cold.clone(), misses: Rc::default(), names: PhantomData };
        let misses = map.misses.clone();
        self.fetches.push(Box::new(move || Some(cold.archive.borrow_mut().fetch_missed(misses.take()))));
        map
    }
}

impl<K: Key, N: Name, V: Data> OrderedMap<K, N, V> {
    /// The value that `key` has under `name`.
    pub fn get(&self, key: Current<'_, K>, name: &N) -> Result<Option<V>, Interrupt> {
        self.cold.archive.borrow_mut().get_named(&key, name).map_err(|miss| self.wait_for(miss))
    }

    /// Sets the value that `key` has under `name`. It never waits.
    pub fn insert(&mut self, key: Current<'_, K>, name: &N, value: &V) {
        self.cold.context.note_effect();
        self.cold.archive.borrow_mut().set_named(&key, name, Some(value));
    }

    /// Deletes the value that `key` has under `name`, if it has one. It never waits.
    pub fn remove(&mut self, key: Current<'_, K>, name: &N) {
        self.cold.context.note_effect();
        self.cold.archive.borrow_mut().set_named(&key, name, None);
    }

    /// The entries of `key` that have these `names`, in order. They are read as they are taken, from either end.
    ///
    /// What one record takes must fit in memory. Taking more than the worker's budget stops the job.
    pub fn range<'a>(&'a self, key: Current<'a, K>, names: impl RangeBounds<N>) -> Entries<'a, K, N, V> {
        let unread = Some(self.cold.archive.borrow().range(&key, names));
        Entries { map: self, key, unread, ends: Default::default(), read: [0; 2], read_bytes: 0 }
    }

    fn wait_for(&self, miss: Miss) -> Interrupt {
        self.misses.borrow_mut().push(miss);
        Interrupt::WAITING
    }
}

/// Some entries of an [`OrderedMap`], to be taken from either end.
///
/// It is not an `Iterator`, since `count`, `skip` and their like would swallow an interrupt and give a wrong answer.
pub struct Entries<'a, K, N, V> {
    map: &'a OrderedMap<K, N, V>,
    key: Current<'a, K>,
    unread: Option<NameRange>,
    /// What has been read from the front and from the back and not taken yet, each with its outermost entry first.
    ends: [VecDeque<(N, V)>; 2],
    /// How many have been read from each.
    read: [usize; 2],
    read_bytes: usize,
}

impl<K: Key, N: Name, V: Data> Entries<'_, K, N, V> {
    /// Takes the entry with the lowest name.
    pub fn next_lowest(&mut self) -> Result<Option<(N, V)>, Interrupt> {
        self.take_from(false)
    }

    /// Takes the entry with the highest name.
    pub fn next_highest(&mut self) -> Result<Option<(N, V)>, Interrupt> {
        self.take_from(true)
    }

    /// Up to `count` entries with the lowest names, lowest first.
    pub fn lowest(mut self, count: usize) -> Result<Vec<(N, V)>, Interrupt> {
        std::iter::from_fn(|| self.next_lowest().transpose()).take(count).collect()
    }

    /// Up to `count` entries with the highest names, highest first.
    pub fn highest(mut self, count: usize) -> Result<Vec<(N, V)>, Interrupt> {
        std::iter::from_fn(|| self.next_highest().transpose()).take(count).collect()
    }

    /// All entries, lowest first.
    pub fn all(self) -> Result<Vec<(N, V)>, Interrupt> {
        self.lowest(usize::MAX)
    }

    fn take_from(&mut self, is_back: bool) -> Result<Option<(N, V)>, Interrupt> {
        let near = usize::from(is_back);
        if self.ends[near].is_empty()
            && let Some(unread) = &mut self.unread
        {
            let wanted = (3 * self.read[near]).clamp(1, MOST_AHEAD);
            let is_in_memory =
                self.map.cold.archive.borrow().read_range(unread, is_back, wanted, |name, value, bytes| {
                    self.ends[near].push_back((name, value));
                    self.read_bytes += ENTRY_BYTES + bytes;
                });
            self.read[near] += self.ends[near].len();
            if !is_in_memory && self.ends[near].is_empty() {
                // The record will start again. It asks for more each time, so no entry is read more than a few times over.
                let miss = unread.miss(is_back, 2 * self.read[near] + 16);
                check_read_bytes(&self.map.cold.context, &*self.key, self.read_bytes)?;
                return Err(self.map.wait_for(miss));
            }
            self.unread.take_if(|_| is_in_memory && self.ends[near].len() < wanted);
        }
        Ok(self.ends[near].pop_front().or_else(|| self.ends[1 - near].pop_back()))
    }
}
