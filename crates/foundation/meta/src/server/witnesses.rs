//! The leader tells a client nothing until the stores have bookmarked the change that it is told of.
//!
//! A commit needs only a majority of the voters. If just those disks go back, even by a moment, no other voter may know
//! of it. The stores' bookmarks then stop the cluster: see `vouching.rs`.
//!
//! Replies share *rounds*, which overlap only while they are slow. A round is over once the [jurors](super::jury) of all zones but one have their bookmark
//! there, so a slow machine holds nobody up. Commits must go on with more than that away. So it is also over once as
//! many stores have it as a write needs, and all others of the zones that lack it are *excused*. No time ends a round: if all stores are slow or
//! stuck, promises wait for them. Only [housekeeping](Stake::Housekeeping) does not.

use std::collections::{BTreeMap, VecDeque};

use weir_catalog::Catalog;
use weir_catalog::changes::Outcome;
use weir_catalog::sessions::{NodeId, Role};
use weir_catalog::timelines::Position;
use weir_runtime::faults::reached;

use super::jury::{Jury, Member};
use super::leadership::WATCH_TICKS;
use super::stakes::Stake;
use super::voter::{Responder, respond};
use crate::protocol::{Reply, WITNESS_CALLS};

/// Housekeeping waits for no round that lasts this long, nor for the one after it.
const SLOW_ROUND_TICKS: u64 = 3;
/// A store is silent once it has not called back for this long, and for [`SILENCE_FACTOR`] times what it took last.
/// One whose disk is slow keeps calling.
const SILENCE_TICKS: u64 = 6;
const SILENCE_FACTOR: u64 = 3;
/// A store that is this far behind enough others is taken to be stuck, though the judge has not said so.
const STUCK_TICKS: u64 = 25;
/// A caller that waits for slow witnesses is told so this often.
const HOLDING_TICKS: u64 = 6;

#[derive(Default)]
pub(super) struct Witnesses {
    /// By machine.
    stores: BTreeMap<String, Witness>,
    jury: Jury,
    /// The indexes of the last change that was more than a step, and of the last promise.
    needed: u64,
    promised: u64,
    /// The last index for which a reply has wanted a round.
    wanted: u64,
    /// The indexes of the last round that began, and of the last that is over.
    asked: u64,
    witnessed: u64,
    /// The index of each round that is under way, and the tick at which it began. The oldest is first.
    rounds: VecDeque<(u64, u64)>,
    is_slow: bool,
    ticks: u64,
    has_news: bool,
    /// In the order of the indexes that they wait for.
    held: VecDeque<Held>,
}

struct Held {
    index: u64,
    /// The index that it waits for however slow the rounds are.
    promised: u64,
    /// From this tick on, its caller is told what it waits for, if the rounds are slow.
    due_tick: u64,
    responder: Responder,
    position: Position,
    outcome: Outcome,
}

#[derive(Default)]
struct Witness {
    /// The index that it has last said to be synced in its bookmark.
    index: u64,
    /// The index that it has last been told to move it to.
    told: u64,
    /// Its calls that wait for a round, the newest last.
    calls: Vec<Responder>,
    /// When each of its other calls was answered, the oldest first. And how long the last took to come back.
    woken_at_ticks: VecDeque<u64>,
    heard_at_tick: u64,
    took_ticks: u64,
    /// The oldest index that it lacks though enough others have it, and since when.
    behind: Option<(u64, u64)>,
}

impl Witnesses {
    /// For a leader whose catalog is at `position`. Its predecessor may have had no time to get that witnessed.
    pub fn new(position: Position) -> Witnesses {
        Witnesses { needed: position.index, promised: position.index, ..Witnesses::default() }
    }

    /// Notes the change that has just been applied.
    pub fn note(&mut self, stake: Stake, position: Position) {
        if stake > Stake::Step {
            self.needed = position.index;
        }
        if stake >= Stake::Promise {
            self.promised = position.index;
        }
    }

    /// Answers once the changes so far have been witnessed.
    pub fn hold(&mut self, stake: Stake, responder: Responder, position: Position, outcome: Outcome) {
        let promised = if stake >= Stake::Telling { self.promised } else { 0 };
        self.insert(Held { index: self.needed, promised, due_tick: 0, responder, position, outcome });
    }

    /// Answers once those up to `index` have.
    pub fn hold_until(&mut self, index: u64, responder: Responder, position: Position) {
        let (index, due_tick, outcome) = (index.min(position.index), self.ticks + HOLDING_TICKS, Outcome::Done);
        self.insert(Held { index, promised: index, due_tick, responder, position, outcome });
    }

    fn insert(&mut self, mut held: Held) {
        self.wanted = self.wanted.max(held.index);
        if self.is_slow {
            held.index = held.promised;
            if held.index > self.witnessed && self.ticks >= held.due_tick {
                return drop(held.responder.send(Reply::Unwitnessed(held.position, held.outcome, held.index)));
            }
        }
        self.held.insert(self.held.partition_point(|other| other.index <= held.index), held);
    }

    /// Takes a store's word that its bookmark is at `index`, and answers when it should move on, or `is_moving`.
    pub fn hear(&mut self, machine: &str, index: u64, is_moving: bool, responder: Responder, position: Position) {
        let store = self.stores.entry(machine.to_owned()).or_default();
        store.took_ticks = store.woken_at_ticks.pop_front().map_or(0, |tick| self.ticks - tick);
        let is_called = self.jury.hear(machine, index);
        store.behind.take_if(|(lacking, _)| *lacking <= index || !is_called);
        (store.index, store.heard_at_tick, self.has_news) = (index, self.ticks, true);
        store.calls.push(responder);
        if store.calls.len() >= WITNESS_CALLS {
            // None is under way, or these are a new connection's. So what it was told may have been lost.
            store.calls.drain(..store.calls.len() - WITNESS_CALLS);
            store.woken_at_ticks.clear();
            store.told = index;
        }
        if is_moving || is_called && store.told < self.asked {
            store.wake(position, self.ticks);
        }
    }

    pub fn tick(&mut self, position: Position) {
        (self.ticks, self.has_news) = (self.ticks + 1, true);
        // No call may be held for longer. The stores take turns, so that they do not all call back at once.
        for store in self.stores.values_mut().skip((self.ticks % WATCH_TICKS) as usize).step_by(WATCH_TICKS as usize) {
            (0..WITNESS_CALLS).for_each(|_| store.wake(position, self.ticks));
        }
        self.call_jury(position);
        self.is_slow |= self.rounds.front().is_some_and(|(_, tick)| self.ticks >= tick + SLOW_ROUND_TICKS);
        std::mem::take(&mut self.held).into_iter().for_each(|held| self.insert(held));
    }

    /// Ends and begins rounds, and sends the replies that may go.
    pub fn settle(&mut self, catalog: &Catalog, position: Position) {
        if self.jury.follow(catalog, |machine| self.stores.get(machine).map_or(0, |store| store.index)) {
            self.has_news = true;
            self.call_jury(position);
        }
        loop {
            let has_news = std::mem::take(&mut self.has_news);
            while let Some(&(index, tick)) = self.rounds.front().filter(|_| has_news)
                && self.is_round_over(catalog, index)
            {
                self.rounds.pop_front();
                (self.witnessed, self.is_slow) = (index, self.ticks >= tick + SLOW_ROUND_TICKS);
            }
            let ripe = self.held.partition_point(|held| held.index <= self.witnessed);
            self.held.drain(..ripe).for_each(|held| respond(held.responder, held.position, held.outcome));
            let may_overlap = |tick| self.is_slow && tick < self.ticks && self.rounds.len() < WITNESS_CALLS;
            if self.wanted <= self.asked || !self.rounds.back().is_none_or(|(_, tick)| may_overlap(*tick)) {
                return;
            }
            (self.asked, self.has_news) = (position.index, true);
            self.rounds.push_back((self.asked, self.ticks));
            self.call_jury(position);
        }
    }

    /// Tells all that are called, and have yet to hear of it, of the last round.
    fn call_jury(&mut self, position: Position) {
        self.jury.review(self.asked, self.ticks);
        for member in self.jury.called() {
            if let Some(store) = self.stores.get_mut(&member.machine).filter(|store| store.told < self.asked) {
                store.wake(position, self.ticks);
            }
        }
    }

    /// Whether `index` has its witnesses. This also notes who is behind.
    fn is_round_over(&mut self, Catalog { extents, sessions, .. }: &Catalog, index: u64) -> bool {
        if !extents.are_enough_to_witness(self.jury.having(index)) {
            return !extents.has_stores();
        }
        if extents.are_one_zone(self.jury.awaited_jurors(index)) {
            return true;
        }
        for (member, _) in self.jury.awaited(index).filter(|(_, is_called)| *is_called) {
            self.stores.entry(member.machine.clone()).or_default().behind.get_or_insert((index, self.ticks));
        }
        let is_up = |Member { machine, standing, .. }: &Member| {
            let successor = || {
                sessions.of_node(&NodeId {
                    machine: machine.clone(),
                    role: Role::Store,
                    index: 0,
                    job: Default::default(),
                })
            };
            sessions.get(standing.session).or_else(successor).is_some_and(|session| session.is_up)
        };
        let is_excused = |member: &Member| self.stores.get(&member.machine).is_some_and(|it| it.is_excused(self.ticks));
        let is_over = self.jury.awaited(index).all(|(member, _)| is_excused(member) || !is_up(member));
        if is_over {
            reached("stores-are-late-to-witness");
        }
        is_over
    }
}

impl Witness {
    /// Whether it is silent or stuck.
    fn is_excused(&self, now: u64) -> bool {
        let patience = SILENCE_TICKS.max(SILENCE_FACTOR * self.took_ticks);
        self.woken_at_ticks.front().is_some_and(|tick| now >= self.heard_at_tick.max(*tick) + patience)
            || self.behind.is_some_and(|(_, tick)| now >= tick + STUCK_TICKS)
    }

    /// Has it move its bookmark to `position`, and call again.
    fn wake(&mut self, position: Position, tick: u64) {
        if let Some(call) = self.calls.pop() {
            self.told = position.index;
            self.woken_at_ticks.push_back(tick);
            respond(call, position, Outcome::Done);
        }
    }
}
