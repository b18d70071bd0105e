//! A cache of objects, on the disk of the process that reads them.
//!
//! It keeps fixed chunks of objects, each a file of the blocks that the bucket gave. Nothing is synced, and every block is
//! checked as it is read. Whatever goes wrong here is only a miss: the read then goes to the bucket as if there were no cache.

mod chunks;
mod upkeep;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use weir_catalog::extents::{ExtentId, Span};
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Durability, Host, Task};

use self::chunks::{CHUNK_BLOCKS, Chunk, Chunks, Use};
use crate::{ReadError, Store, blocks};

/// Neighbours that are wanted together come in one request, of up to 4 MiB.
const CHUNKS_PER_REQUEST: usize = 16;
/// How many requests one read or prefetch has under way.
const PARALLEL_REQUESTS: usize = 32;
const PARALLEL_PREFETCHES: usize = 8;
const PARALLEL_FILES: usize = 16;
/// With more chunks than this waiting for the disk, new ones are not kept.
const MOST_UNWRITTEN: usize = 512;
/// A smaller cache would drop what was read ahead before it is needed.
const LEAST_BUDGET_TO_READ_AHEAD: u64 = 256 << 20;
/// One prefetch takes at most one part in this many of the cache.
const PARTS_OF_THE_CACHE: u64 = 4;

/// The blocks that a chunk has, if the bucket gave them.
type Fetch = Shared<LocalBoxFuture<'static, Option<Bytes>>>;

/// Some blocks of one chunk, with the place of the span that they are of.
type Piece = (usize, Range<u64>);

struct Cache {
    host: Host,
    /// A client with no cache.
    store: Store,
    /// What the names of this cluster's and incarnation's files begin with. Nothing is cached until that is known.
    prefix: OnceCell<String>,
    chunks: RefCell<Chunks>,
    /// The chunks that are on their way from the bucket to the disk.
    coming: RefCell<BTreeMap<Chunk, Fetch>>,
    /// Each of those that has arrived has a clone.
    unwritten: Rc<()>,
    /// How many bytes it may have, as of the last look at the disk.
    budget: Cell<u64>,
}

/// How one client uses a [`Cache`].
#[derive(Clone)]
pub(super) struct Caching {
    cache: Rc<Cache>,
    usage: Use,
    _upkeep: Rc<Task>,
}

impl Store {
    /// Keeps what it reads of objects on the host's disk, which has room for `capacity` bytes in all.
    ///
    /// It takes at most a quarter of that, and nothing while less than a quarter is free.
    pub fn with_cache(self, capacity: u64) -> Store {
        let (prefix, chunks, coming, unwritten, budget) = Default::default();
        let cache =
            Rc::new(Cache { host: self.host.clone(), store: self.clone(), prefix, chunks, coming, unwritten, budget });
        let upkeep = Rc::new(self.host.spawn(cache.clone().keep_up(capacity)));
        Store { caching: Some(Caching { cache, usage: Use::Lasting, _upkeep: upkeep }), ..self }
    }

    /// A client for work that reads its bytes once, and in order. What only such work has needed soon leaves the cache.
    pub fn reading_once(&self) -> Store {
        Store { caching: self.caching.clone().map(|it| Caching { usage: Use::Passing, ..it }), ..self.clone() }
    }

    /// Brings the first of `spans` into the cache, as far as they lie in objects and fit. They stay for a minute, unless read.
    pub async fn prefetch(&self, spans: impl IntoIterator<Item = Span>) {
        let Some(Caching { cache, .. }) = &self.caching else { return };
        let most = cache.budget.get() / PARTS_OF_THE_CACHE / blocks::stored_bytes(CHUNK_BLOCKS);
        let mut wanted = BTreeMap::new();
        for (chunk, _) in spans.into_iter().flat_map(Chunk::pieces_of) {
            if wanted.len() as u64 >= most {
                break;
            }
            wanted.insert(chunk, cache.chunks.borrow_mut().touch(chunk, Use::Passing, self.host.now()));
        }
        let missing = Vec::from_iter(wanted.into_iter().filter(|(_, is_kept)| !is_kept).map(|(chunk, _)| chunk));
        let fetch = async |chunks| _ = futures::future::join_all(cache.fetch(chunks, Use::Passing)).await;
        stream::iter(requests_for(&missing)).for_each_concurrent(PARALLEL_PREFETCHES, fetch).await;
    }

    pub(super) async fn read_through_cache(&self, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
        let (objects, others): (Vec<Span>, Vec<Span>) = spans.iter().partition(|span| span.extent.is_object());
        let Some(caching) = self.caching.as_ref().filter(|_| !objects.is_empty()) else {
            return self.read_anywhere(spans).await;
        };
        Box::pin(async {
            let of_objects = async {
                let cached = caching.read(&objects).await;
                let missed = objects.iter().zip(&cached).filter(|(_, bytes)| bytes.is_none()).map(|(span, _)| *span);
                let mut read = self.read_anywhere(&Vec::from_iter(missed)).await?.into_iter();
                Ok(cached.into_iter().filter_map(move |bytes| bytes.or_else(|| read.next())))
            };
            let (mut objects, others) = futures::try_join!(of_objects, self.read_anywhere(&others))?;
            let mut others = others.into_iter();
            let next = |span: &Span| if span.extent.is_object() { objects.next() } else { others.next() };
            Ok(spans.iter().filter_map(next).collect())
        })
        .await
    }
}

impl Caching {
    /// The bytes of each span, which lies in an object, unless they cannot be had at the first try.
    async fn read(&self, spans: &[Span]) -> Vec<Option<Bytes>> {
        let (cache, mut wanted) = (&self.cache, BTreeMap::<Chunk, Vec<Piece>>::new());
        for (place, &span) in spans.iter().enumerate() {
            Chunk::pieces_of(span).for_each(|(chunk, blocks)| wanted.entry(chunk).or_default().push((place, blocks)));
        }
        let outputs = RefCell::new(vec![Some(Vec::new()); spans.len()]);
        let take = |chunk: Chunk, stored: Option<Vec<Bytes>>| {
            let is_sound = |((_, piece), stored): (&Piece, &Bytes)| {
                blocks::are_sound(chunk.object, piece.clone(), stored) || planted("cache-skips-checksum")
            };
            let stored = stored.filter(|stored| wanted[&chunk].iter().zip(stored).all(is_sound))?;
            for ((place, piece), stored) in wanted[&chunk].iter().zip(stored) {
                let output = &mut outputs.borrow_mut()[*place];
                output.iter_mut().for_each(|output| blocks::decode(spans[*place], piece.start, &stored, output));
            }
            Some(())
        };
        let ranges = |chunk: Chunk| wanted[&chunk].iter().map(move |(_, piece)| chunk.bytes_of(piece));

        let from_disk = async |&chunk: &Chunk| {
            if !cache.chunks.borrow_mut().touch(chunk, self.usage, cache.host.now()) {
                return Some(chunk);
            }
            if take(chunk, cache.read_file(chunk, ranges(chunk).collect()).await).is_some() {
                reached("cache-is-hit");
                return None;
            }
            reached("cached-chunk-is-unsound");
            cache.evict(vec![chunk]).await;
            Some(chunk)
        };
        let missing = stream::iter(wanted.keys()).map(from_disk).buffered(PARALLEL_FILES);
        let missing: Vec<_> = missing.filter_map(async |chunk| chunk).collect().await;

        let from_bucket = async |chunks: &[Chunk]| {
            for (&chunk, fetch) in chunks.iter().zip(cache.fetch(&self.with_read_ahead(chunks), self.usage)) {
                let cut = |all: Bytes| ranges(chunk).map(|range| part_of(&all, range)).collect();
                if take(chunk, fetch.await.map(cut)).is_none() {
                    wanted[&chunk].iter().for_each(|(place, _)| outputs.borrow_mut()[*place] = None);
                }
            }
        };
        stream::iter(requests_for(&missing)).for_each_concurrent(PARALLEL_REQUESTS, from_bucket).await;
        outputs.take().into_iter().map(|output| output.map(Bytes::from)).collect()
    }

    /// A merge reads many objects from start to end, each a little at a time. So it gets the rest of a request too.
    fn with_read_ahead(&self, chunks: &[Chunk]) -> Vec<Chunk> {
        let is_worth_it = self.usage == Use::Passing && self.cache.budget.get() >= LEAST_BUDGET_TO_READ_AHEAD;
        let (last, kept) = (chunks[chunks.len() - 1], self.cache.chunks.borrow());
        // Otherwise each read of a chunk that is on its way would ask for one more.
        let is_worth_it = is_worth_it && !self.cache.coming.borrow().contains_key(&last);
        let ahead = (last.number + 1..).map(|number| Chunk { number, ..last });
        let ahead = ahead.take_while(|chunk| is_worth_it && !kept.contains(*chunk));
        chunks.iter().copied().chain(ahead).take(CHUNKS_PER_REQUEST).collect()
    }
}

impl Cache {
    async fn read_file(&self, chunk: Chunk, ranges: Vec<Range<u64>>) -> Option<Vec<Bytes>> {
        let open = self.chunks.borrow().open_file(chunk);
        let file = match open {
            Some(file) => file,
            None => {
                let file = self.host.disk().open(&self.name_of(chunk)?).await.ok()?;
                self.chunks.borrow_mut().keep_open(chunk, file.clone());
                file
            }
        };
        file.read(ranges).await.ok()
    }

    /// A fetch for each of some neighbouring `chunks`. Those that are not yet coming share one request.
    fn fetch(self: &Rc<Self>, chunks: &[Chunk], usage: Use) -> Vec<Fetch> {
        let mut coming = self.coming.borrow_mut();
        let mut new = chunks.iter().copied().filter(|chunk| !coming.contains_key(chunk)).peekable();
        let (Some(first), Some(last)) = (new.peek().copied(), new.last()) else {
            return chunks.iter().map(|chunk| coming[chunk].clone()).collect();
        };
        let (store, wanted) = (self.store.clone(), first.blocks().start..last.blocks().end);
        let request = async move { store.current_bucket().await?.try_read_blocks(first.object, wanted).await };
        let request = self.host.spawn(request).shared();
        let fetch = |&chunk: &Chunk| {
            if let Some(fetch) = coming.get(&chunk) {
                return fetch.clone();
            }
            let range = first.bytes_of(&chunk.blocks());
            let fetch = request.clone().map(|all| Some(part_of(&all?, range))).boxed_local().shared();
            coming.insert(chunk, fetch.clone());
            self.host.spawn(self.clone().keep(chunk, usage, fetch.clone())).detach();
            fetch
        };
        chunks.iter().map(fetch).collect()
    }

    async fn keep(self: Rc<Self>, chunk: Chunk, usage: Use, fetch: Fetch) {
        let stored =
            fetch.await.filter(|stored| !stored.is_empty() && Rc::strong_count(&self.unwritten) <= MOST_UNWRITTEN);
        let _waiting = self.unwritten.clone();
        if let Some((stored, name)) = stored.zip(self.name_of(chunk))
            && !self.chunks.borrow().contains(chunk)
            && self.make_room(stored.len() as u64).await
        {
            let (disk, bytes) = (self.host.disk(), stored.len() as u64);
            match async { disk.create(&name).await?.append(vec![stored], Durability::Unsynced).await }.await {
                Ok(()) => self.chunks.borrow_mut().insert(chunk, bytes, usage, self.host.now()),
                Err(_) => _ = disk.remove(&name).await,
            }
        }
        self.coming.borrow_mut().remove(&chunk);
    }

    fn name_of(&self, Chunk { object: ExtentId(object), number }: Chunk) -> Option<String> {
        Some(format!("{}{object:016x}-{number}", self.prefix.get()?))
    }
}

/// Groups `chunks`, which are in order, into runs of neighbours.
fn requests_for(chunks: &[Chunk]) -> impl Iterator<Item = &[Chunk]> {
    let neighbours = chunks.chunk_by(|one, next| one.object == next.object && one.number + 1 == next.number);
    neighbours.flat_map(|chunks| chunks.chunks(CHUNKS_PER_REQUEST))
}

/// As much of `range` as `stored` has.
fn part_of(stored: &Bytes, range: Range<u64>) -> Bytes {
    let within = |offset: u64| stored.len().min(offset as usize);
    stored.slice(within(range.start)..within(range.end))
}
