//! Fetching copies that other stores have lost, or are to give up.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_catalog::extents::{AbandonRepair, BLOCK_BYTES, CanRepair, ClaimRepairs, FinishRepair, Repair, Span};
use weir_health::timeouts::HARMLESS_WAIT;
use weir_runtime::faults::crash_point;
use weir_runtime::{Backoff, Moment};

use super::Server;
use crate::blocks::PIECE_BLOCKS;
use crate::protocol::Refusal;
use crate::{ReadError, Store, blocks};

const PARALLEL_REPAIRS: usize = 4;
/// How many pieces of one copy are fetched while an earlier one is written.
const READ_AHEAD: usize = 2;
/// A read waits for ever for sources that are away, but other extents need repair too.
const LONGEST_READ: Duration = Duration::from_secs(10);

/// Limits the bytes that repairs have under way to what the links and the disk take promptly. More would only lengthen
/// queues, in which the job's traffic waits too, and get a sound machine taken for a slow one.
pub(super) struct Window {
    room: Semaphore,
    /// How much room a block takes. At the most, one whole piece fills the window.
    weight: Cell<u32>,
}

impl Window {
    const MOST_PIECES: u32 = (PARALLEL_REPAIRS * READ_AHEAD) as u32;

    pub(super) fn new() -> Window {
        let room = Semaphore::new(Window::MOST_PIECES as usize * PIECE_BLOCKS as usize);
        Window { room, weight: Cell::new(Window::MOST_PIECES) }
    }

    async fn enter(&self, blocks: u64) -> SemaphorePermit<'_> {
        self.room.acquire_many(blocks as u32 * self.weight.get()).await.expect("it is never closed")
    }

    fn note_piece(&self, took: Duration) {
        let is_prompt = took < HARMLESS_WAIT;
        self.weight.update(|weight| if is_prompt { weight - 1 } else { weight * 2 }.clamp(1, Window::MOST_PIECES));
    }
}

/// Why a copy is fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Its extent is short of one.
    Repair,
    /// To even out the stores. That goes slowly, and stops at any sign of trouble.
    Move,
}

#[derive(Debug, thiserror::Error)]
enum RepairError {
    #[error("a store is away or a repair is due, which matters more than moving it")]
    GaveWay,
    #[error("no store that has it answers")]
    NoSource,
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] Refusal),
}

impl Server {
    /// Claims and fetches copies whenever the catalog has any that this store could take.
    pub(super) async fn repair(self: Rc<Self>) {
        let mut pauses = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));
        loop {
            while !self.news.borrow().has_repairs {
                pauses.reset();
                self.wake_repairer.notified().await;
            }
            let seed = self.host.random();
            let can_repair = self.meta.query(CanRepair { store: self.id, seed }).await;
            if can_repair && self.fetch_all(self.meta.execute(ClaimRepairs { seed }).await, Purpose::Repair).await {
                pauses.reset();
            } else {
                self.host.sleep(pauses.next_pause()).await;
            }
        }
    }

    /// Whether any of them succeeded.
    pub(super) async fn fetch_all(&self, repairs: Vec<Repair>, purpose: Purpose) -> bool {
        let next_turn = Cell::new(self.host.now());
        let fetch = async |repair: Repair| {
            let names = (repair.span.extent, repair.copy);
            let outcome = self.fetch(repair, purpose, &next_turn).await;
            (names, outcome.inspect_err(|error| tracing::warn!("cannot copy {} for now: {error}", names.0)).is_ok())
        };
        let outcomes: Vec<_> = stream::iter(repairs).map(fetch).buffer_unordered(PARALLEL_REPAIRS).collect().await;
        let those =
            |wanted: bool| outcomes.iter().filter(|(_, is_done)| *is_done == wanted).map(|(names, _)| *names).collect();
        let (done, failed): (Vec<_>, Vec<_>) = (those(true), those(false));
        if !failed.is_empty() {
            self.meta.execute(AbandonRepair(failed)).await;
        }
        if done.is_empty() {
            return false;
        }
        crash_point("store-before-finish-repair");
        self.meta.execute(FinishRepair(done)).await;
        crash_point("store-after-finish-repair");
        true
    }

    /// Reads as any client does, so each block is verified, and comes from whichever copy still has it.
    async fn fetch(&self, repair: Repair, purpose: Purpose, next_turn: &Cell<Moment>) -> Result<(), RepairError> {
        let Repair { copy, span, sources } = repair;
        let bytes_per_second = match purpose {
            Purpose::Repair => self.settings.repair_bytes_per_second,
            Purpose::Move => self.settings.balancing.bytes_per_second,
        };
        self.client.learn(sources);
        let extent = span.extent;
        let reads = stream::iter(blocks::pieces(span.blocks())).map(async |piece| {
            if purpose == Purpose::Move && !self.is_calm() {
                return Err(RepairError::GaveWay);
            }
            let (offset, length) = (piece.start * BLOCK_BYTES, (piece.end - piece.start) * BLOCK_BYTES);
            let cost = Duration::from_secs_f64(length as f64 / bytes_per_second.max(1) as f64);
            self.host.sleep_until(next_turn.replace(next_turn.get().max(self.host.now()) + cost)).await;
            let (room, began) = (self.window.enter(piece.end - piece.start).await, self.host.now());
            let client: Store = self.client.clone();
            // A task of its own, so that it makes progress while the piece before it is written.
            let read = self.host.spawn(async move { client.read(Span { extent, offset, length }).await });
            let data = self.host.timeout(LONGEST_READ, read).await.map_err(|_| RepairError::NoSource)??;
            Ok::<_, RepairError>((piece, data, room, began))
        });
        let mut reads = std::pin::pin!(reads.buffered(READ_AHEAD));
        while let Some((piece, mut data, _room, began)) = reads.try_next().await? {
            // A machine that is busy with repairs must not be taken for a slow one.
            self.meta.vitals().carry(data.len());
            let stored = blocks::encode(extent, piece.start, piece.end - piece.start, &mut data);
            self.write(copy, piece.start, stored, piece.end == span.blocks().end).await?;
            self.window.note_piece(self.host.now() - began);
        }
        Ok(())
    }

    fn is_calm(&self) -> bool {
        let news = self.news.borrow();
        !news.has_repairs && news.absent.is_empty()
    }
}
