//! The state of a [`BatchOperator`](super::BatchOperator).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Bound;
use std::rc::Rc;
use std::task::Poll;

use anyhow::Result;
use futures::FutureExt;
use tokio::sync::mpsc;
use weir_runtime::Task;
use weir_state::{ArchiveSnapshot, Fetched, Key, Miss, NameRange, StateError, decode, scan_archive_in_steps};

use super::Pipeline;
use crate::dataflow::{Cold, Context};

/// A millisecond or two of work, after which the worker gets a turn.
const ACCESSES_BETWEEN_PAUSES: usize = 2048;
/// So many fetches keep what they have brought in memory.
const MOST_FETCHES_KEPT: usize = 4;
/// For how many keys a [`Sweep`] reads ahead: at first, and at most. One fetch brings that many ranges, whatever their size.
const FIRST_KEYS_AHEAD: usize = 16;
const MOST_KEYS_AHEAD: usize = 128;

type Bytes = Vec<u8>;

/// The lowest and the highest of some names.
pub type Names<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// Like an [`OrderedMap`](super::OrderedMap), but a read returns only when it has its answer.
///
/// Each read of what is not in memory costs a round trip to a store. Reads that were announced share one.
pub struct Maps<K> {
    cold: Rc<Cold<K, Bytes>>,
    announced: Vec<Read<K>>,
    /// Reads that are over, and whose room the next can use.
    spare: Vec<Read<K>>,
    /// Whether the last call was an announcement. The first after any other call forgets those before it.
    is_announcing: bool,
    fetched: Vec<Fetched>,
    name: Bytes,
    accesses: usize,
    /// Whether nothing has been set since it was cleared.
    is_clear: bool,
}

enum Read<K> {
    Entry(K, Bytes),
    Range { names: NameRange, is_backward: bool, most: usize },
}

impl<K: Key> Maps<K> {
    pub(super) fn new(pipeline: &Pipeline, name: &str, shares: usize) -> Maps<K> {
        // A job has many of these, and they must leave room for the filters of its `dedup_by`.
        let count = pipeline.dataflow().maps.clone();
        let pool = (count.replace(count.get() + shares)..count.get(), count);
        let cold = Rc::new(Cold::of_maps::<Bytes>(pipeline.context()).in_pool(pool));
        pipeline.add_state(name, cold.clone());
        Maps::over(cold)
    }

    /// Another way to the same entries. Only one operator at a time may be in a call to either.
    pub fn alias(&self) -> Maps<K> {
        Maps::over(self.cold.clone())
    }

    fn over(cold: Rc<Cold<K, Bytes>>) -> Maps<K> {
        let (announced, spare, is_announcing, fetched, name, accesses, is_clear) = Default::default();
        Maps { cold, announced, spare, is_announcing, fetched, name, accesses, is_clear }
    }

    /// Whether this worker owns `key`.
    pub fn owns(&self, key: &K) -> bool {
        self.cold.context.tokens.contains(key.token(&self.cold.context.tokenizer))
    }

    /// Announces a [`Maps::get`].
    pub fn will_get(&mut self, key: &K, name: &[u8]) {
        self.begin_to_announce();
        self.announced.push(match self.spare.pop() {
            Some(Read::Entry(mut key_room, mut name_room)) => {
                key_room.clone_from(key);
                name.clone_into(&mut name_room);
                Read::Entry(key_room, name_room)
            }
            _ => Read::Entry(key.clone(), name.into()),
        });
    }

    /// Announces a [`Maps::scan`].
    pub fn will_scan(&mut self, key: &K, names: Names<'_>, is_backward: bool, most: usize) {
        self.begin_to_announce();
        self.announced.push(Read::Range { names: self.range(key, names), is_backward, most });
    }

    /// The value that `key` has under `name`.
    pub fn get(&mut self, key: &K, name: &[u8]) -> Option<Bytes> {
        self.access(1);
        name.clone_into(&mut self.name);
        loop {
            let answer = self.cold.archive.borrow_mut().get_named(key, &self.name);
            match answer {
                Ok(value) => return value,
                Err(miss) => self.fetch(miss),
            }
        }
    }

    /// Sets that value, or deletes it.
    pub fn set(&mut self, key: &K, name: &[u8], value: Option<&Bytes>) {
        self.access(1);
        name.clone_into(&mut self.name);
        self.cold.archive.borrow_mut().set_named(key, &self.name, value);
        self.is_clear = false;
    }

    /// Deletes all of this worker's entries, without reading any.
    ///
    /// No snapshot may be under way. None is while an operator starts, or ends an epoch.
    pub fn clear(&mut self) {
        if !std::mem::replace(&mut self.is_clear, true) {
            self.fetched.clear();
            self.cold.clear();
        }
    }

    /// The first `most` entries of `key` that have these `names`, or the last.
    pub fn scan(&mut self, key: &K, names: Names<'_>, is_backward: bool, most: usize) -> Vec<(Bytes, Bytes)> {
        let (mut unread, mut found) = (self.range(key, names), Vec::new());
        while found.len() < most {
            let wanted = most - found.len();
            let take = |name, value, _| found.push((name, value));
            if self.cold.archive.borrow().read_range(&mut unread, is_backward, wanted, take) || found.len() == most {
                break;
            }
            self.fetch(unread.miss(is_backward, most - found.len()));
        }
        self.access(4 + found.len());
        found
    }

    /// The entries with these `names`, of all those `keys` that this worker owns. It reads nothing yet.
    pub fn sweep(&self, keys: impl IntoIterator<Item = K>, (low, high): Names<'_>) -> Sweep<K> {
        let mut keys = Vec::from_iter(keys.into_iter().filter(|key| self.owns(key)));
        // State lies in this order, so neighbours share indexes and blocks.
        keys.sort_by_cached_key(|key| key.token(&self.cold.context.tokenizer));
        let unread = keys.into_iter().map(|key| (key, low.map(Vec::from))).collect();
        Sweep { unread, high: high.map(Vec::from), keys_ahead: FIRST_KEYS_AHEAD }
    }

    /// All keys that have entries now.
    pub fn keys(&mut self) -> Keys<K> {
        let (context, snapshot) = (self.cold.context.clone(), self.cold.archive.borrow_mut().snapshot());
        let (sender, receiver) = mpsc::channel(1);
        let scan = async move {
            let ArchiveSnapshot { manifest, holds: _holds } = snapshot.await;
            let (keys, mut last) = (RefCell::new(Vec::new()), None);
            let note = |mut entry: &[u8], _: &[u8]| {
                let key: K = decode(&mut entry).expect("an entry begins with its key");
                if last.as_ref() != Some(&key) {
                    keys.borrow_mut().push(last.insert(key).clone());
                }
            };
            let hand_over = |some| sender.send(some).map(|_| context.waker.wake());
            let pause = async || hand_over(Ok(Some(keys.take()))).await;
            let end =
                scan_archive_in_steps::<K>(&context.storage, context.tokens.clone(), &[manifest], note, pause).await;
            hand_over(end.map(|()| None)).await;
        };
        let context = self.cold.context.clone();
        Keys { _scan: context.environment.host.spawn(scan), context, receiver }
    }

    fn range(&self, key: &K, (low, high): Names<'_>) -> NameRange {
        self.cold.archive.borrow().range::<Bytes>(key, (low.map(Vec::from), high.map(Vec::from)))
    }

    fn begin_to_announce(&mut self) {
        if !std::mem::replace(&mut self.is_announcing, true) {
            self.spare.clear();
            std::mem::swap(&mut self.spare, &mut self.announced);
            self.fetched.clear();
        }
    }

    fn access(&mut self, count: usize) {
        self.is_announcing = false;
        self.accesses += count;
        if self.accesses >= ACCESSES_BETWEEN_PAUSES {
            self.accesses = 0;
            self.cold.context.pause();
        }
    }

    /// Brings what was missed, and as much of what was announced as takes little memory.
    fn fetch(&mut self, miss: Miss) {
        let fetching = {
            let (archive, mut others) = (&mut *self.cold.archive.borrow_mut(), Vec::new());
            self.announced.retain(|read| {
                let miss = match read {
                    Read::Entry(key, name) => archive.get_named(key, name).err(),
                    Read::Range { names, is_backward, most } => {
                        let is_known = archive.read_range(&mut names.clone(), *is_backward, *most, |_: Bytes, _, _| ());
                        (!is_known).then(|| names.miss(*is_backward, *most))
                    }
                };
                miss.map(|miss| others.push(miss)).is_some()
            });
            // A fetch may leave some out, so the one that is needed now has its own.
            futures::future::join(archive.fetch_missed(vec![miss]), archive.fetch_missed(others))
        };
        let (context, woken) = (&self.cold.context, self.cold.context.clone());
        let mut task = context.environment.host.spawn(fetching.inspect(move |_| woken.waker.wake()));
        let (needed, announced) = context.wait_for(|| (&mut task).now_or_never().map_or(Poll::Pending, Poll::Ready));
        self.fetched.pop();
        if !announced.is_empty() {
            self.fetched.truncate(MOST_FETCHES_KEPT - 1);
            self.fetched.insert(0, announced);
        }
        self.fetched.push(needed);
    }
}

/// A scan of many keys that share round trips. Between its helpings, the [`Maps`] may be used for anything else.
pub struct Sweep<K> {
    /// Each key with its lowest unread name.
    unread: VecDeque<(K, Bound<Bytes>)>,
    high: Bound<Bytes>,
    keys_ahead: usize,
}

impl<K: Key> Sweep<K> {
    /// Up to `most` more keys, names and values, until all keys have been read. Those of one key come together, in order.
    pub fn take_some(&mut self, maps: &mut Maps<K>, most: usize) -> Option<Vec<(K, Bytes, Bytes)>> {
        self.unread.front()?;
        let (high, mut found, mut keys) = (self.high.as_ref().map(Vec::as_slice), Vec::new(), 0);
        for (key, low) in self.unread.iter().take(self.keys_ahead) {
            maps.will_scan(key, (low.as_ref().map(Vec::as_slice), high), false, most);
        }
        while keys < self.keys_ahead
            && found.len() < most
            && let Some((key, low)) = self.unread.pop_front()
        {
            let wanted = most - found.len();
            let entries = maps.scan(&key, (low.as_ref().map(Vec::as_slice), high), false, wanted);
            if let Some((last, _)) = entries.get(wanted - 1) {
                self.unread.push_front((key.clone(), Bound::Excluded(last.clone())));
            }
            found.extend(entries.into_iter().map(|(name, value)| (key.clone(), name, value)));
            keys += 1;
        }
        // What a helping has read ahead in vain may have left memory by the next.
        self.keys_ahead = (2 * keys).clamp(1, MOST_KEYS_AHEAD);
        Some(found)
    }
}

/// The keys of some [`Maps`].
pub struct Keys<K> {
    context: Rc<Context>,
    receiver: mpsc::Receiver<Result<Option<Vec<K>>, StateError>>,
    _scan: Task,
}

impl<K> Keys<K> {
    /// The next few thousand at most, until there are no more.
    pub fn take_some(&mut self) -> Result<Option<Vec<K>>> {
        Ok(self.context.wait_for(|| self.receiver.try_recv().map_or(Poll::Pending, Poll::Ready))?)
    }
}
