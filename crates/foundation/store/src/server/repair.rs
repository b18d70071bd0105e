//! Fetching copies that other stores have lost, or are to give up.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_catalog::extents::{
    AbandonRepair, BLOCK_BYTES, CanRepair, CanRepairWithin, ClaimRepairs, ClaimRepairsWithin, FinishRepair, Repair,
    Span,
};
use weir_runtime::Backoff;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::version::ClusterVersion;

use super::Server;
use super::pace::Pace;
use crate::protocol::Refusal;
use crate::{ReadError, blocks};

const PARALLEL_REPAIRS: usize = 4;
/// How many pieces of one copy are fetched while an earlier one is written.
const READ_AHEAD: usize = 2;
/// A read waits for ever for sources that are away, but other extents need repair too.
const LONGEST_READ: Duration = Duration::from_secs(10);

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
        let new_pace = || Pace::new(&self.host, self.settings.repair_bytes_per_second);
        let mut pace = new_pace();
        loop {
            while !self.news.borrow().has_repairs {
                pauses.reset();
                pace = new_pace();
                self.wake_repairer.notified().await;
            }
            if self.fetch_all(self.claim_repairs().await, Purpose::Repair, &pace).await {
                pauses.reset();
            } else {
                self.host.sleep(pauses.next_pause()).await;
            }
        }
    }

    async fn claim_repairs(&self) -> Vec<Repair> {
        let (seed, meta) = (self.host.random(), &self.meta);
        if meta.version() < ClusterVersion::FOURTH || planted("repairs-take-the-jobs-room") {
            let can_repair = meta.query(CanRepair { store: self.id, seed }).await;
            return if can_repair { meta.execute(ClaimRepairs { seed }).await } else { Vec::new() };
        }
        let free_bytes = self.host.disk().free_bytes().await.unwrap_or(0);
        let spare_bytes = free_bytes.saturating_sub(self.settings.kept_from_repairs(self.capacity.get()));
        let claim = ClaimRepairsWithin { seed, spare_bytes };
        if meta.query(CanRepairWithin(self.id, claim)).await { meta.execute(claim).await } else { Vec::new() }
    }

    /// Whether any of them succeeded.
    pub(super) async fn fetch_all(&self, repairs: Vec<Repair>, purpose: Purpose, pace: &Rc<Pace>) -> bool {
        let fetch = async |repair: Repair| {
            let names = (repair.span.extent, repair.copy);
            let outcome = self.fetch(repair, purpose, pace).await;
            match &outcome {
                // Its extent has died meanwhile, or the store that it was to stand in for is back.
                Err(_) if self.inventory.borrow().is_dropped(names.1) => reached("repair-is-no-longer-needed"),
                Err(error) => tracing::warn!("cannot copy {} for now: {error}", names.0),
                Ok(()) => {}
            }
            (names, outcome.is_ok())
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
    async fn fetch(&self, repair: Repair, purpose: Purpose, pace: &Rc<Pace>) -> Result<(), RepairError> {
        let Repair { copy, span, sources } = repair;
        let source = self.client.learn(sources).unwrap_or(self.id);
        let extent = span.extent;
        let reads = stream::iter(pace.pieces(span.blocks())).map(async |piece| {
            if purpose == Purpose::Move && !self.is_calm() {
                return Err(RepairError::GaveWay);
            }
            let count = piece.end - piece.start;
            let span = Span { extent, offset: piece.start * BLOCK_BYTES, length: count * BLOCK_BYTES };
            pace.wait_for_turn(count).await;
            let (host, client, pace) = (self.host.clone(), self.client.clone(), pace.clone());
            // A task of its own, so that it makes progress while the piece before it is written.
            let read = async move {
                pace.reads.run(source, count, async { host.timeout(LONGEST_READ, client.read(span)).await }).await
            };
            let data = self.host.spawn(read).await.map_err(|_| RepairError::NoSource)??;
            Ok::<_, RepairError>((piece, data))
        });
        let mut reads = std::pin::pin!(reads.buffered(READ_AHEAD));
        while let Some((piece, mut data)) = reads.try_next().await? {
            // A machine that is busy with repairs must not be taken for a slow one.
            self.meta.vitals().carry(data.len());
            let count = piece.end - piece.start;
            let stored = blocks::encode(extent, piece.start, count, &mut data);
            pace.writes
                .run(self.id, count, self.write(copy, piece.start, stored, piece.end == span.blocks().end))
                .await?;
        }
        Ok(())
    }

    fn is_calm(&self) -> bool {
        let news = self.news.borrow();
        !news.has_repairs && !news.has_absent && news.absent.is_empty()
    }
}
