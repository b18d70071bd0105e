//! How much more input the disks can take, and for how long.
//!
//! Input must not take the last of the space: the job could then commit nothing, and the log keeps all that the job has
//! not committed. So each store sets a part of its disk aside, and as much again as the job's backlog is set aside here.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use super::{Extents, growth::Growth};
use crate::plan::Duty;
use crate::{Catalog, Command, Context, Query};

/// Producers are slowed so that the room which is left would last at least this long.
const SLOWING_SECONDS: u64 = 60;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Room {
    /// Worked out at each tick and report, because every broker watches it.
    input_bytes: Option<u64>,
    /// Of what is stored or set aside for the backlog, counted once.
    growth: Growth,
    /// What is set aside for the backlog. Only input adds to it: a job that begins to read a long history, as for a new
    /// view or source, must not shut the producers out at once.
    #[serde(default)]
    set_aside: u64,
}

/// The sender, a store, has so many bytes of its disk free for input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportRoom(pub u64);

impl Command for ReportRoom {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        let Some(id) = catalog.extents.store_of(context.session) else { return };
        catalog.extents.stores[id.index()].input_room = Some(self.0);
        catalog.reckon_room(context.running_ms);
    }
}

/// Asks how many bytes a second all brokers together may add to the log, if there is a limit.
///
/// The answer is 0 or a power of two, so it seldom changes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputLimit;

impl Query for InputLimit {
    type Reply = Option<u64>;

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Option<u64> {
        let rate = extents.room.input_bytes?.div_ceil(SLOWING_SECONDS);
        Some(rate.checked_ilog2().map_or(0, |power| 1 << power))
    }
}

/// Asks for the [`InputRoom`]. It is unknown while too few stores have reported.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadRoom;

/// What the disks have left for input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRoom {
    /// By how much the log may still grow, counting one copy. At 0, producers are refused.
    pub bytes: u64,
    /// For how long that lasts, if the cluster has been growing steadily.
    pub lasts: Option<Duration>,
}

impl Query for ReadRoom {
    type Reply = Option<InputRoom>;

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Option<InputRoom> {
        let Room { input_bytes, growth, .. } = &extents.room;
        input_bytes.map(|bytes| InputRoom { bytes, lasts: growth.time_to_add(bytes) })
    }
}

/// How much a rewrite of the log or the ledger may take, given the [room](InputRoom::bytes) and the [bytes](super::Health::bytes)
/// on the stores. The other half of the room is for producers.
///
/// With no room left, retention must still be able to make some. It then borrows a quarter of the job's tenth at most.
pub fn room_for_copies(room_for_input: u64, stored_bytes: u64) -> u64 {
    (room_for_input / 2).max(stored_bytes / 40)
}

impl Catalog {
    pub(super) fn reckon_room(&mut self, now_ms: u64) {
        let backlog = if planted("input-takes-the-room-to-catch-up") { 0 } else { self.log.uncommitted_bytes() };
        let extents = &mut self.extents;
        let backlog = if planted("history-counts-as-input") { backlog } else { backlog.min(extents.room.set_aside) };
        extents.room.set_aside = backlog;
        let placed = extents.stores.iter().fold(0u64, |sum, store| sum.saturating_add(store.placed_bytes));
        extents.room.input_bytes = extents.placeable_bytes().map(|bytes| bytes.saturating_sub(backlog));
        extents.room.growth.note(now_ms, (placed / extents.layout.copies() as u64).saturating_add(backlog));
    }
}

impl Extents {
    /// Notes that producers have added `bytes` to the log.
    pub(crate) fn note_input(&mut self, bytes: u64) {
        self.room.set_aside = self.room.set_aside.saturating_add(bytes);
    }

    /// By how much the log may still grow, and leave the job its room.
    pub(crate) fn room_for_input(&self) -> u64 {
        self.room.input_bytes.unwrap_or(u64::MAX)
    }

    /// Whether what is only kept in case of a mistake should go: a tenth more would not fit, or producers will soon be slowed.
    pub(crate) fn is_short_of_room(&self) -> bool {
        let room = self.room_for_input();
        room <= self.bytes.wrapping_sub(self.offloads.bytes) / 10
            || self.room.growth.time_to_add(room).is_some_and(|time| time.as_secs() < 10 * SLOWING_SECONDS)
    }

    /// How much may be copied in order to free the shared extents of the log.
    pub(crate) fn room_for_copies(&self) -> u64 {
        room_for_copies(self.room_for_input(), self.bytes.wrapping_sub(self.offloads.bytes))
    }

    /// How many bytes fit the stores' room for input, if the copies of each must lie apart.
    fn placeable_bytes(&self) -> Option<u64> {
        // A store that is being drained still takes copies if too few others can.
        let usable = self.stores.iter().filter(|store| store.duty != Duty::Removed && !store.is_given_up);
        // The machines of a cluster on one computer all report the same disk.
        let mut sharers = BTreeMap::<&str, u64>::new();
        usable.clone().for_each(|store| *sharers.entry(&store.address.host).or_default() += 1);
        let (copies, fewest) = (self.layout.copies(), self.layout.fewest_copies());
        let mut apart = BTreeMap::<&str, u128>::new();
        for store in usable {
            let name = if self.layout.zones < copies { &store.machine } else { &store.zone };
            *apart.entry(name).or_default() += u128::from(store.input_room? / sharers[&*store.address.host]);
        }
        let mut rooms = Vec::from_iter(apart.into_values());
        rooms.sort_unstable();
        let without_roomiest = |count: usize| rooms.iter().rev().skip(count).sum::<u128>();
        // Each of the roomiest takes one copy at most, and the others share those that are still needed.
        let limits = (1..fewest).map(|count| without_roomiest(count) / (fewest - count) as u128);
        let bytes = limits.fold(without_roomiest(0) / copies as u128, u128::min);
        (rooms.len() >= fewest).then(|| bytes.try_into().unwrap_or(u64::MAX))
    }
}
