//! How fast a store fetches copies.
//!
//! It keeps to a rate, and has only as much under way as the links and the disks take without a queue. A queue would
//! hold up the job's own traffic, and get a sound machine taken for a slow one. As in TCP, a window grows while pieces
//! are prompt, and halves when one is late.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use weir_catalog::extents::BLOCK_BYTES;
use weir_health::timeouts::HARMLESS_WAIT;
use weir_runtime::{Host, Moment};

use crate::blocks::PIECE_BLOCKS;

const SMALLEST_WINDOW: u64 = 8;
const LARGEST_WINDOW: u64 = 8 * PIECE_BLOCKS;

/// Shared by the copies of one claim.
pub(super) struct Pace {
    host: Host,
    bytes_per_second: u64,
    next_turn: Cell<Moment>,
    /// How many blocks may be under way.
    window: Cell<u64>,
    /// A piece takes the same share of these as it does of the window.
    room: Semaphore,
    /// The least that a piece has taken. That much is distance or others' load, which a smaller window would not cure.
    quickest: Cell<Duration>,
}

/// A piece that is under way.
pub(super) struct Turn<'a> {
    began: Moment,
    _room: SemaphorePermit<'a>,
}

impl Pace {
    pub(super) fn new(host: &Host, bytes_per_second: u64) -> Pace {
        Pace {
            host: host.clone(),
            bytes_per_second,
            next_turn: Cell::new(host.now()),
            window: Cell::new(SMALLEST_WINDOW),
            room: Semaphore::new(LARGEST_WINDOW as usize),
            quickest: Cell::new(Duration::MAX),
        }
    }

    /// Cuts `blocks` into pieces, each no larger than the window is by then.
    pub(super) fn pieces(&self, mut blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            let piece = blocks.start..blocks.end.min(blocks.start + self.window.get().min(PIECE_BLOCKS));
            blocks.start = piece.end;
            (!piece.is_empty()).then_some(piece)
        })
    }

    pub(super) async fn begin(&self, blocks: u64) -> Turn<'_> {
        let cost = Duration::from_secs_f64((blocks * BLOCK_BYTES) as f64 / self.bytes_per_second.max(1) as f64);
        self.host.sleep_until(self.next_turn.replace(self.next_turn.get().max(self.host.now()) + cost)).await;
        let share = LARGEST_WINDOW.min(blocks * LARGEST_WINDOW / self.window.get());
        let _room = self.room.acquire_many(share as u32).await.expect("it is never closed");
        Turn { began: self.host.now(), _room }
    }

    pub(super) fn finish(&self, turn: Turn) {
        let took = self.host.now() - turn.began;
        self.quickest.update(|quickest| quickest.min(took));
        let is_prompt = took - self.quickest.get() < HARMLESS_WAIT / 2;
        let window = if is_prompt { self.window.get() * 5 / 4 } else { self.window.get() / 2 };
        self.window.set(window.clamp(SMALLEST_WINDOW, LARGEST_WINDOW));
    }
}
