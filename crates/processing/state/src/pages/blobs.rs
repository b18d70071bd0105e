//! The saved bytes of pages: written many at a time, read many at a time, and moved out of extents that are mostly dead.

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use tokio::sync::Mutex;
use weir_catalog::extents::{BLOCK_BYTES, ExtentId, Span};
use weir_runtime::faults::{planted, reached};
use weir_store::{Haste, Rider, Written};

use crate::{FileWriter, Holds, StateError, Storage};

/// An extent is *sparse* if it is this many times larger than what is live in it.
const WASTE: u64 = 3;
/// Every checkpoint lists each extent, so even a full one counts as this large.
const LEAST_EXTENT_BYTES: u64 = 1 << 20;
/// Most sparse extents soon die by themselves, so there may be this many, with this many dead bytes.
const MOST_SPARSE_EXTENTS: usize = 16;
const MOST_DEAD_BYTES: u64 = 48 << 20;
const MOST_BYTES_MOVED: u64 = 8 << 20;
/// An extent is *in use* for so many compactions after it was written to, or lost a quarter of what was live in it.
const PASSES_IN_USE: u32 = 8;
/// What is live in such an extent is about to be replaced anyway. So it is moved only at this many times the dead bytes.
const PATIENCE_IN_USE: u64 = 4;

/// Immutable bytes, which are in memory until they have been written. Clones are cheap.
#[derive(Clone)]
pub(crate) struct Blob(Rc<RefCell<Location>>);

#[derive(Clone)]
enum Location {
    Unwritten(Bytes),
    Written(Span, Holds),
}

impl Blob {
    pub fn len(&self) -> usize {
        match &*self.0.borrow() {
            Location::Unwritten(bytes) => bytes.len(),
            Location::Written(span, _) => span.length as usize,
        }
    }

    /// What keeps it where it has been written.
    pub fn holds(&self) -> Option<Holds> {
        let Location::Written(_, holds) = &*self.0.borrow() else { return None };
        Some(holds.clone())
    }

    /// The same bytes, for somebody who will only ask where they lay.
    pub fn without_holds(&self) -> Blob {
        let written = |span| Blob(Rc::new(RefCell::new(Location::Written(span, Holds::default()))));
        self.span().map_or_else(|| self.clone(), written)
    }

    pub fn span(&self) -> Option<Span> {
        let Location::Written(span, _) = *self.0.borrow() else { return None };
        Some(span)
    }

    fn unwritten(&self) -> Option<Bytes> {
        let Location::Unwritten(bytes) = &*self.0.borrow() else { return None };
        Some(bytes.clone())
    }
}

type Writer = LazyCell<Box<dyn FileWriter>, Box<dyn FnOnce() -> Box<dyn FileWriter>>>;

/// All blobs of one worker.
pub(crate) struct Blobs {
    storage: Storage,
    writer: Writer,
    /// Each flush has it until its bytes are durable, so whoever gets it knows that all earlier ones are.
    turn: Mutex<()>,
    /// What has outlived its neighbours is likely to live on, so it gets extents of its own.
    mover: Writer,
    all: RefCell<Vec<Weak<RefCell<Location>>>>,
    unwritten: RefCell<Vec<Weak<RefCell<Location>>>>,
    /// The bytes that have been put, and how many of those are written or dead.
    pub put_bytes: Cell<usize>,
    pub flushed_bytes: Cell<usize>,
    pub written_bytes: Cell<u64>,
    extents: RefCell<BTreeMap<ExtentId, Usage>>,
}

/// What is known of an extent that has blobs.
#[derive(Default)]
struct Usage {
    end: u64,
    /// How many compactions ago it was last seen in use, and what was live in it then.
    idle_passes: u32,
    was_live: u64,
}

impl Usage {
    fn note_live(&mut self, bytes: u64) {
        let is_in_use = bytes > self.was_live || bytes <= self.was_live - self.was_live / 4;
        (self.idle_passes, self.was_live) = if is_in_use { (0, bytes) } else { (self.idle_passes + 1, self.was_live) };
    }
}

impl Blobs {
    pub fn new(storage: &Storage, writer: impl Fn(Haste) -> Box<dyn FileWriter> + Clone + 'static) -> Blobs {
        let [writer, mover] = [(writer.clone(), Haste::Epoch), (writer, Haste::Background)]
            .map(|(writer, haste)| Writer::new(Box::new(move || writer(haste))));
        let (all, unwritten, put_bytes, flushed_bytes, written_bytes, extents) = Default::default();
        Blobs {
            storage: storage.clone(),
            writer,
            turn: Mutex::new(()),
            mover,
            all,
            unwritten,
            put_bytes,
            flushed_bytes,
            written_bytes,
            extents,
        }
    }

    /// A blob that the next flush writes, if it is still alive then.
    pub fn put(&self, bytes: &[u8]) -> Blob {
        self.put_bytes.update(|total| total + bytes.len());
        let blob = self.add(Location::Unwritten(Bytes::copy_from_slice(bytes)));
        self.unwritten.borrow_mut().push(Rc::downgrade(&blob.0));
        blob
    }

    /// A blob that a checkpoint references. Each later checkpoint must do so too, for as long as it is in use.
    pub fn inherit(&self, span: Span) -> Blob {
        self.note_end(span);
        self.add(Location::Written(span, Holds::default()))
    }

    /// Makes all that has been put durable.
    pub async fn flush(&self) {
        let _turn = self.turn.lock().await;
        let put_bytes = self.put_bytes.get();
        self.write_unwritten(None).await;
        self.flushed_bytes.set(put_bytes);
    }

    /// The same for a snapshot. It writes beside any flush that is under way, and as `rider` if it can.
    pub async fn flush_at_once(&self, rider: Option<Rider>) {
        let put_bytes = self.put_bytes.get();
        let (_turn, ()) = futures::join!(self.turn.lock(), self.write_unwritten(rider));
        self.flushed_bytes.update(|flushed| flushed.max(put_bytes));
    }

    async fn write_unwritten(&self, rider: Option<Rider>) {
        let blobs = alive(&self.unwritten.take());
        let parts = Vec::from_iter(blobs.iter().filter_map(Blob::unwritten));
        if let Some(rider) = rider.filter(|_| !blobs.is_empty())
            && let Some(Written { span, hold }) = rider.ride(&parts).await
        {
            return self.place(&blobs, span, Holds::of(hold));
        }
        self.write(&self.writer, &blobs, parts).await;
    }

    /// The bytes of each of `blobs`.
    pub async fn read(&self, blobs: &[Blob]) -> Result<Vec<Bytes>, StateError> {
        let locate = || Vec::from_iter(blobs.iter().filter_map(Blob::span));
        loop {
            let (spans, at_hand) = (locate(), Vec::from_iter(blobs.iter().map(Blob::unwritten)));
            match read_spans(&self.storage, &spans).await.map(Vec::into_iter) {
                Ok(mut read) => return Ok(at_hand.into_iter().filter_map(|it| it.or_else(|| read.next())).collect()),
                Err(error) if spans == locate() => return Err(error),
                Err(_) => reached("blob-moved-while-it-was-read"),
            }
        }
    }

    /// Moves what is live out of the emptiest extents, if too many are sparse.
    pub async fn compact(&self) {
        self.all.borrow_mut().retain(|blob| blob.strong_count() > 0);
        let mut blobs = alive(&self.all.borrow());
        let emptied = self.extents_to_empty(&blobs);
        blobs.retain(|blob| blob.span().is_some_and(|span| emptied.contains(&span.extent)));
        // If this fails, so does the job, once it needs those bytes.
        if !blobs.is_empty()
            && let Ok(parts) = self.read(&blobs).await
        {
            reached("sparse-extent-is-emptied");
            self.write(&self.mover, &blobs, parts).await;
        }
    }

    fn extents_to_empty(&self, blobs: &[Blob]) -> BTreeSet<ExtentId> {
        let (mut live, mut extents) = (BTreeMap::<ExtentId, u64>::new(), self.extents.borrow_mut());
        blobs.iter().filter_map(Blob::span).for_each(|span| *live.entry(span.extent).or_default() += span.length);
        extents.retain(|extent, usage| live.get(extent).map(|&bytes| usage.note_live(bytes)).is_some());
        let mut sparse = Vec::from_iter(live.iter().map(|(&extent, &bytes)| (bytes, extent)));
        sparse.retain(|(bytes, extent)| bytes * WASTE < extents[extent].end.max(LEAST_EXTENT_BYTES));
        let dead = |sparse: &[(u64, ExtentId)]| -> u64 {
            sparse.iter().map(|(bytes, extent)| extents[extent].end.saturating_sub(*bytes)).sum()
        };
        let most_dead = MOST_DEAD_BYTES.max(live.values().sum());
        if sparse.len() <= MOST_SPARSE_EXTENTS && dead(&sparse) <= PATIENCE_IN_USE * most_dead {
            sparse.retain(|(_, extent)| extents[extent].idle_passes >= PASSES_IN_USE);
            if dead(&sparse) <= most_dead {
                return BTreeSet::new();
            }
        }
        sparse.sort_unstable();
        sparse.truncate(sparse.len() - sparse.len() / 4);
        let mut moved = 0;
        let fits = |(bytes, _): &(u64, ExtentId)| {
            moved += bytes;
            moved - bytes < MOST_BYTES_MOVED
        };
        sparse.into_iter().take_while(fits).map(|(_, extent)| extent).collect()
    }

    async fn write(&self, writer: &Writer, blobs: &[Blob], parts: Vec<Bytes>) {
        if !blobs.is_empty() {
            let (span, holds) = writer.write(&parts).await;
            self.place(blobs, span, holds);
        }
    }

    fn place(&self, blobs: &[Blob], span: Span, holds: Holds) {
        let mut start = 0;
        self.note_end(span);
        let holds = if planted("page-holds-no-extent") { Holds::default() } else { holds };
        for blob in blobs {
            let end = start + blob.len() as u64;
            blob.0.replace(Location::Written(span.slice(start..end), holds.clone()));
            start = end;
        }
        self.written_bytes.update(|bytes| bytes + span.length);
    }

    fn add(&self, location: Location) -> Blob {
        let blob = Blob(Rc::new(RefCell::new(location)));
        self.all.borrow_mut().push(Rc::downgrade(&blob.0));
        blob
    }

    fn note_end(&self, span: Span) {
        let mut extents = self.extents.borrow_mut();
        let usage = extents.entry(span.extent).or_default();
        *usage = Usage { end: span.end().max(usage.end), ..Usage::default() };
    }
}

fn alive(blobs: &[Weak<RefCell<Location>>]) -> Vec<Blob> {
    blobs.iter().filter_map(Weak::upgrade).map(Blob).collect()
}

/// The bytes of each of `spans`. Those that share a block are read as one.
pub(crate) async fn read_spans(storage: &Storage, spans: &[Span]) -> Result<Vec<Bytes>, StateError> {
    if spans.is_empty() {
        return Ok(Vec::new());
    }
    let (mut joined, start) = (spans.to_vec(), |span: &Span| (span.extent, span.offset));
    joined.sort_unstable_by_key(start);
    joined.dedup_by(|next, run| {
        let is_near = next.extent == run.extent && next.offset < run.end().next_multiple_of(BLOCK_BYTES);
        if is_near {
            run.length = run.end().max(next.end()) - run.offset;
        }
        is_near
    });
    let read = storage.files.read_many(&joined).await?;
    let cut_out = |span: &Span| {
        let run = joined.partition_point(|run| start(run) <= start(span)) - 1;
        read[run].slice((span.offset - joined[run].offset) as usize..(span.end() - joined[run].offset) as usize)
    };
    Ok(spans.iter().map(cut_out).collect())
}
