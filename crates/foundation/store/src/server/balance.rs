//! Taking copies over from fuller stores, when this one holds well under its share.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::{Appetite, CanMove, ClaimMoves};

use super::Server;
use super::pace::Pace;
use super::repair::Purpose;

/// The rest after each claim. It bounds the commands and the syncs that small extents cost.
const REST: Duration = Duration::from_secs(1);
/// Shares are equal but disks may not be, so moves leave one part in this many of a disk free.
const PARTS_OF_A_DISK: u64 = 4;

/// How a store fills up when it is new, or has been emptied.
#[derive(Clone, Copy, Debug)]
pub struct Balancing {
    /// It does not start unless it lacks more than this of its share, so a small or young cluster moves nothing.
    pub slack_bytes: u64,
    /// The most that it fetches.
    pub bytes_per_second: u64,
    /// About how often it asks whether it should start.
    pub period: Duration,
}

impl Default for Balancing {
    fn default() -> Balancing {
        Balancing { slack_bytes: 1 << 30, bytes_per_second: 10 << 20, period: Duration::from_secs(30) }
    }
}

impl Server {
    /// A task apart from the repairer, which therefore never waits for a move.
    pub(super) async fn balance(self: Rc<Self>) {
        let Balancing { slack_bytes, bytes_per_second, period } = self.settings.balancing;
        let mut is_filling = false;
        loop {
            // Stores that started together should not all ask together.
            self.host.sleep(period / 2 + period * (self.host.random() % 100) as u32 / 100).await;
            let pace = Pace::new(&self.host, bytes_per_second);
            while self.has_room_to_spare().await {
                let appetite = Appetite { slack_bytes, is_filling, seed: self.host.random() };
                let prospect = self.meta.query(CanMove(self.id, appetite)).await;
                is_filling = prospect.is_short;
                if !prospect.has_moves
                    || !self.fetch_all(self.meta.execute(ClaimMoves(appetite)).await, Purpose::Move, &pace).await
                {
                    break;
                }
                self.host.sleep(REST).await;
            }
        }
    }

    async fn has_room_to_spare(&self) -> bool {
        self.host.disk().free_bytes().await.is_ok_and(|free_bytes| free_bytes > self.capacity.get() / PARTS_OF_A_DISK)
    }
}
