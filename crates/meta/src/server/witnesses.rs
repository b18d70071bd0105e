//! The leader tells a client nothing until the stores have bookmarked the change that it is told of.
//!
//! A commit needs only a majority of the voters. If just those disks go back, even by a moment, no other voter may know
//! of it. The stores' bookmarks then stop the cluster: see `vouching.rs`.
//!
//! Replies share *rounds*, one at a time. A round is over once the stores of all zones but one have their bookmark
//! there, so a slow machine holds nobody up. Commits must go on with more than that away, so it is also over after a
//! time. The stores that missed it are then *late*, and are not waited for until they keep up again.

use std::collections::{BTreeMap, VecDeque};

use weir_catalog::changes::{Change, Outcome};
use weir_catalog::timelines::Position;
use weir_catalog::{AnyCommand, Catalog};
use weir_runtime::faults::reached;

use super::leadership::WATCH_TICKS;
use super::voter::{Responder, respond};

/// The longest round. A reply may wait for two, and its caller asks again after a second.
const PATIENCE_TICKS: u64 = 3;
/// A new leader's first rounds may last until then, since the stores have to find it.
const FINDING_TICKS: u64 = 8;
/// A late store takes no part in rounds, which would only add to its load. It is tried this often.
const RETRY_TICKS: u64 = 5;
/// It is back once it answers this soon.
const PROMPT_TICKS: u64 = 1;

#[derive(Default)]
pub(super) struct Witnesses {
    /// By machine.
    stores: BTreeMap<String, Witness>,
    /// The index of the last change that [needs witnesses](needs_witnesses).
    pub needed: u64,
    /// The indexes of the last round that began, and of the last that is over.
    asked: u64,
    witnessed: u64,
    asked_at_tick: u64,
    ticks: u64,
    has_news: bool,
    /// Replies, oldest first, each with the index that it waits for.
    held: VecDeque<(u64, Responder, Position, Outcome)>,
}

#[derive(Default)]
struct Witness {
    /// The index that it has last said to be synced in its bookmark.
    index: u64,
    /// Its call, while it waits for the next round.
    call: Option<Responder>,
    woken_at_tick: u64,
    is_late: bool,
}

/// The steps of a write need none. Its bytes count only once a later command names them, and that one's cover them.
pub(super) fn needs_witnesses(change: &Change) -> bool {
    use AnyCommand::{AllocateExtent, ConfirmSpan, DropHold};
    let Change::Submit(submission) = change else { return true };
    !matches!(submission.command, AllocateExtent(_) | ConfirmSpan(_) | DropHold(_))
}

impl Witnesses {
    /// For a leader whose catalog is at `position`. Its predecessor may have had no time to get that witnessed.
    pub fn new(position: Position) -> Witnesses {
        Witnesses { needed: position.index, ..Witnesses::default() }
    }

    /// Answers once the changes so far have been witnessed.
    pub fn hold(&mut self, responder: Responder, position: Position, outcome: Outcome) {
        self.held.push_back((self.needed, responder, position, outcome));
    }

    /// Takes a store's word that its bookmark is at `index`, and answers when it should move on.
    pub fn hear(&mut self, machine: &str, index: u64, responder: Responder, position: Position) {
        let store = self.stores.entry(machine.to_owned()).or_default();
        store.is_late &= self.ticks - store.woken_at_tick > PROMPT_TICKS;
        store.wake(position, self.ticks);
        (store.index, store.call, self.has_news) = (index, Some(responder), true);
        if index < self.asked && !store.is_late {
            store.wake(position, self.ticks);
        }
    }

    pub fn tick(&mut self, position: Position) {
        (self.ticks, self.has_news) = (self.ticks + 1, true);
        for store in self.stores.values_mut() {
            if self.ticks.is_multiple_of(if store.is_late { RETRY_TICKS } else { WATCH_TICKS }) {
                store.wake(position, self.ticks);
            }
        }
    }

    /// Ends and begins rounds, and sends the replies that may go.
    pub fn settle(&mut self, catalog: &Catalog, position: Position) {
        loop {
            if self.witnessed < self.asked && std::mem::take(&mut self.has_news) && self.is_round_over(catalog) {
                self.witnessed = self.asked;
            }
            let ripe = self.held.partition_point(|(index, ..)| *index <= self.witnessed);
            self.held.drain(..ripe).for_each(|(_, responder, position, outcome)| respond(responder, position, outcome));
            if self.held.is_empty() || self.witnessed < self.asked {
                return;
            }
            (self.asked, self.asked_at_tick, self.has_news) = (position.index, self.ticks, true);
            self.stores.values_mut().filter(|store| !store.is_late).for_each(|store| store.wake(position, self.ticks));
        }
    }

    /// If it is over only because its time is up, this notes who was late.
    fn is_round_over(&mut self, catalog: &Catalog) -> bool {
        let has_it = |machine: &str| self.stores.get(machine).is_some_and(|store| store.index >= self.asked);
        let (awaited, is_one_zone) = catalog.extents.stores_other_than(has_it);
        let have_enough = is_one_zone && self.stores.values().any(|store| store.index >= self.asked);
        let is_late = |machine: &&str| self.stores.get(*machine).is_some_and(|store| store.is_late);
        if !have_enough && !awaited.iter().all(is_late) {
            if self.ticks < FINDING_TICKS.max(self.asked_at_tick + PATIENCE_TICKS) {
                return false;
            }
            reached("stores-are-late-to-witness");
            awaited.into_iter().for_each(|machine| self.stores.entry(machine.to_owned()).or_default().is_late = true);
        }
        true
    }
}

impl Witness {
    /// Has it move its bookmark to `position`, and call again.
    fn wake(&mut self, position: Position, tick: u64) {
        if let Some(call) = self.call.take() {
            self.woken_at_tick = tick;
            respond(call, position, Outcome::Done);
        }
    }
}
