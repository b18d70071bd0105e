//! How fast a store fetches copies.
//!
//! It keeps to a rate, and has only as much under way as the links and the disks take without a long queue. Such a queue
//! would hold up the job's own traffic, and get a sound machine taken for a slow one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use weir_catalog::extents::{BLOCK_BYTES, StoreId};
use weir_health::timeouts::{HARMLESS_WAIT, PING};
use weir_runtime::{Host, Moment, faults::planted};

use crate::blocks::PIECE_BLOCKS;

const SMALLEST_WINDOW: u64 = 2;
const FIRST_WINDOW: u64 = 8;
/// The wait that a window aims at. Several stores fetch over one link, and all their queues together must be harmless.
const QUEUE: Duration = HARMLESS_WAIT.checked_div(4).expect("it is not zero");
/// Each late piece halves the window. If so many are late all the same, the cause is distance or others' load.
const MOST_LATE: u32 = 16;

/// Shared by all copies that are fetched in one spell of work.
pub(super) struct Pace {
    host: Host,
    bytes_per_second: u64,
    next_turn: Cell<Moment>,
    pub(super) reads: Window,
    pub(super) writes: Window,
}

/// Limits the blocks that are under way, so that they wait for about [`QUEUE`].
pub(super) struct Window {
    host: Host,
    blocks: Cell<u64>,
    under_way: Cell<u64>,
    line: Mutex<()>,
    on_exit: Notify,
    distances: RefCell<BTreeMap<StoreId, Distance>>,
}

/// What a piece takes at one store however small the window is.
struct Distance {
    quickest: Duration,
    /// How many pieces running have taken much longer.
    late: u32,
}

impl Pace {
    pub(super) fn new(host: &Host, bytes_per_second: u64) -> Rc<Pace> {
        let (reads, writes) = (Window::new(host), Window::new(host));
        Rc::new(Pace { host: host.clone(), bytes_per_second, next_turn: Cell::new(host.now()), reads, writes })
    }

    /// Cuts `blocks` into pieces as large as the windows then allow. A disk may be short of operations, not of bytes.
    pub(super) fn pieces(&self, blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        // With two reads under way, a source's disk and the link work at once.
        cut(blocks, || (self.reads.blocks.get() / 2).min(self.writes.blocks.get()))
    }

    /// The same for pieces that are only read, one at a time. Each fills the window, or that could never grow.
    pub(super) fn pieces_to_read(&self, blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let divisor = if planted("verifier-reads-half-a-window") { 2 } else { 1 };
        cut(blocks, move || self.reads.blocks.get() / divisor)
    }

    /// Waits until the rate allows `blocks` more.
    pub(super) async fn wait_for_turn(&self, blocks: u64) {
        let cost = Duration::from_secs_f64((blocks * BLOCK_BYTES) as f64 / self.bytes_per_second.max(1) as f64);
        self.host.sleep_until(self.next_turn.replace(self.next_turn.get().max(self.host.now()) + cost)).await;
    }
}

fn cut(mut blocks: Range<u64>, largest: impl Fn() -> u64) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let piece = blocks.start..blocks.end.min(blocks.start + largest().min(PIECE_BLOCKS));
        blocks.start = piece.end;
        (!piece.is_empty()).then_some(piece)
    })
}

impl Window {
    fn new(host: &Host) -> Window {
        let (under_way, line, on_exit, distances) = Default::default();
        Window { host: host.clone(), blocks: Cell::new(FIRST_WINDOW), under_way, line, on_exit, distances }
    }

    /// Runs `work` on so many `blocks` at `store` once there is room. It holds up others unless it is polled throughout.
    pub(super) async fn run<T>(&self, store: StoreId, blocks: u64, work: impl Future<Output = T>) -> T {
        let room = self.enter(blocks).await;
        let (began, under_way, mut work) = (self.host.now(), self.under_way.get(), pin!(work));
        let Ok(outcome) = self.host.timeout(PING, &mut work).await else {
            // Its source may be away, and the other copies must not wait for that.
            drop(room);
            self.blocks.set(SMALLEST_WINDOW);
            return work.await;
        };
        let growth = QUEUE.div_duration_f64(self.queued(store, self.host.now() - began)).clamp(0.5, 2.0);
        // A piece speaks only for as much as was under way with it.
        let fitting = ((under_way as f64 * growth) as u64).max(SMALLEST_WINDOW);
        self.blocks.update(|blocks| if growth < 1.0 { blocks.min(fitting) } else { blocks.max(fitting) });
        outcome
    }

    async fn enter(&self, blocks: u64) -> Room<'_> {
        let _first_in_line = self.line.lock().await;
        while self.under_way.get() > 0 && self.under_way.get() + blocks > self.blocks.get() {
            self.on_exit.notified().await;
        }
        self.under_way.update(|under_way| under_way + blocks);
        Room(self, blocks)
    }

    /// How much of the time that a piece `took` was spent in a queue that a smaller window would shorten.
    fn queued(&self, store: StoreId, took: Duration) -> Duration {
        let mut distances = self.distances.borrow_mut();
        // A store's first piece may have met a queue already, so it starts as near as the nearest.
        let nearest = distances.values().map(|distance| distance.quickest).min().unwrap_or(took);
        let Distance { quickest, late } = distances.entry(store).or_insert(Distance { quickest: nearest, late: 0 });
        *late = if took > *quickest + QUEUE { *late + 1 } else { 0 };
        if took < *quickest || *late == MOST_LATE {
            (*quickest, *late) = (took, 0);
        }
        took - *quickest
    }
}

/// So many blocks of a window, until it is dropped.
struct Room<'a>(&'a Window, u64);

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|under_way| under_way - self.1);
        self.0.on_exit.notify_one();
    }
}
