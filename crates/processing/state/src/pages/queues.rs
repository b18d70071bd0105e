//! The records that wait for each page, in the order in which they came.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use weir_runtime::faults::{planted, reached};

use super::{Addresses, PageId, Paged, Pages};
use crate::{Data, Key, Verifier, try_decode};

/// A queue takes memory a chunk at a time. Each is twice as large as the one before, up to a limit. That is
/// large enough for the allocator to use the memory that pages have left.
const FIRST_CHUNK_BYTES: usize = 256;
const MOST_DOUBLINGS: usize = 5;
/// A record seldom takes more than this, so a chunk seldom has to grow.
const LAST_RECORD_BYTES: usize = 64;

/// One operator's waiting records.
pub struct Queues<K, T> {
    pages: Rc<Pages>,
    codec: Option<RecordCodec<(K, T)>>,
    queues: Vec<VecDeque<Chunk<(K, T)>>>,
    len: usize,
}

/// Lets records wait encoded. They then take about half as much, and what they point to is counted too.
pub struct RecordCodec<R> {
    verifier: Verifier<R>,
    encode: fn(&Verifier<R>, &R, &mut Vec<u8>),
    decode_all: fn(&[u8], &mut Vec<R>),
}

impl<K: Key, V: Data> Default for RecordCodec<(K, V)> {
    fn default() -> Self {
        RecordCodec {
            verifier: Verifier::of_records(),
            encode: Verifier::encode,
            decode_all: |mut bytes, records| {
                while !bytes.is_empty() {
                    records.push(try_decode(&mut bytes).expect("a record comes back as it was encoded"));
                }
            },
        }
    }
}

enum Chunk<R> {
    Plain(Vec<R>),
    Encoded(Vec<u8>),
}

impl<R> Chunk<R> {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Chunk::Plain(records) => records.capacity() * size_of::<R>(),
                Chunk::Encoded(bytes) => bytes.capacity(),
            }
    }
}

impl<K: Key, T: 'static> Queues<K, T> {
    /// An empty queue for each of `pages`.
    pub fn new(pages: &Rc<Pages>, codec: Option<RecordCodec<(K, T)>>) -> Rc<RefCell<Queues<K, T>>> {
        let queues = (0..pages.count()).map(|_| VecDeque::new()).collect();
        let queues = Rc::new(RefCell::new(Queues { pages: pages.clone(), codec, queues, len: 0 }));
        pages.join(Rc::<RefCell<Self>>::downgrade(&queues));
        queues
    }

    /// How many records wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Makes `record` wait for its `page`.
    #[inline]
    pub fn push(&mut self, page: PageId, record: (K, T)) {
        self.len += 1;
        self.append(page, record);
    }

    #[inline]
    fn append(&mut self, page: PageId, record: (K, T)) {
        match (self.queues[page.index()].back_mut(), &self.codec) {
            (Some(Chunk::Plain(records)), None) if records.len() < records.capacity() => records.push(record),
            (Some(Chunk::Encoded(bytes)), Some(codec)) if bytes.len() + LAST_RECORD_BYTES <= bytes.capacity() => {
                let before = bytes.capacity();
                (codec.encode)(&codec.verifier, &record, bytes);
                if bytes.capacity() != before {
                    bytes.shrink_to_fit();
                    self.pages.resize_queue(page, before, bytes.capacity());
                }
            }
            _ => self.push_into_new_chunk(page, record),
        }
    }

    /// Moves the first records of `page` into `batch`, until that has `enough`, or a few more.
    pub fn take(&mut self, page: PageId, enough: usize, batch: &mut Vec<(K, T)>) {
        let before = batch.len();
        while batch.len() < enough
            && let Some(chunk) = self.queues[page.index()].pop_front()
        {
            self.open(page, chunk, batch);
        }
        self.len -= batch.len() - before;
        if planted("queue-is-served-backwards") {
            batch.reverse();
        }
        if self.queues[page.index()].is_empty() {
            self.queues[page.index()] = VecDeque::new();
        }
    }

    /// Puts `records` that were taken back at the front.
    pub fn give_back(&mut self, page: PageId, records: Vec<(K, T)>) {
        if !records.is_empty() {
            self.len += records.len();
            let chunk = Chunk::Plain(records);
            self.pages.resize_queue(page, 0, chunk.bytes());
            self.queues[page.index()].push_front(chunk);
        }
    }

    fn open(&self, page: PageId, chunk: Chunk<(K, T)>, batch: &mut Vec<(K, T)>) {
        self.pages.resize_queue(page, chunk.bytes(), 0);
        match (chunk, &self.codec) {
            (Chunk::Plain(mut records), _) => batch.append(&mut records),
            (Chunk::Encoded(bytes), Some(codec)) => (codec.decode_all)(&bytes, batch),
            (Chunk::Encoded(_), None) => unreachable!("only a codec encodes"),
        }
    }

    #[cold]
    fn push_into_new_chunk(&mut self, page: PageId, record: (K, T)) {
        reached("record-waits-for-its-page");
        let queue = &mut self.queues[page.index()];
        let bytes = FIRST_CHUNK_BYTES << queue.len().min(MOST_DOUBLINGS);
        let chunk = match self.codec {
            Some(_) => Chunk::Encoded(Vec::with_capacity(bytes)),
            None => Chunk::Plain(Vec::with_capacity(bytes.div_ceil(size_of::<(K, T)>().max(1)))),
        };
        self.pages.resize_queue(page, 0, chunk.bytes());
        queue.push_back(chunk);
        self.append(page, record);
    }
}

impl<K: Key, T: 'static> Paged for Queues<K, T> {
    fn split(&mut self, page: PageId, _: Addresses, _: Addresses) {
        self.queues.push(VecDeque::new());
        let mut batch = Vec::new();
        for chunk in std::mem::take(&mut self.queues[page.index()]) {
            self.open(page, chunk, &mut batch);
            for record in batch.drain(..) {
                self.append(self.pages.locate(&record.0).page, record);
            }
        }
    }
}
