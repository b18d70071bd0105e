//! The watches that the leader holds.
//!
//! Every machine watches the same few queries, so each query is worked out once for all of its watchers. That is done
//! at the first change in a tick, and for later changes at the next tick. Neither a change nor a new watch visits the
//! other watches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use weir_catalog::changes::Outcome;
use weir_catalog::{AnyQuery, InJob};
use weir_health::ConnectionId;
use weir_runtime::tagged;

use super::background::outcome_of;
use super::leadership::WATCH_TICKS;
use super::stakes::Stake;
use super::voter::{Responder, State};
use crate::protocol::digest;

/// Callers do not say when they give a watch up, so a connection's oldest make room for its newest.
const MOST_WATCHES: usize = 64;

/// A later watch on a connection has a greater number.
type WatchId = (ConnectionId, u64);
/// The digest of a query's encoding.
type QueryId = u128;
type Answer = (Stake, Responder, Outcome);

#[derive(Default)]
pub(super) struct Watches {
    watches: BTreeMap<WatchId, Watch>,
    last_number: u64,
    /// The tick at which each watch expires, soonest first. Some have ended already.
    expiries: VecDeque<(u64, WatchId)>,
    queries: BTreeMap<QueryId, Watched>,
    /// The queries to work out again once the catalog is beyond `checked_index`, and those that wait for the next tick.
    armed: BTreeSet<QueryId>,
    resting: BTreeSet<QueryId>,
    checked_index: u64,
    tick: u64,
    answers: Vec<Answer>,
}

struct Watch {
    query: QueryId,
    stake: Stake,
    responder: Responder,
}

struct Watched {
    query: InJob<AnyQuery>,
    /// The digest of the answer that all of its watchers have, and the index at which that was last worked out.
    known: u128,
    index: u64,
    watchers: BTreeSet<WatchId>,
}

impl Watches {
    /// Holds `responder` until the answer to the query in `payload` has another digest than `unlike`.
    pub fn add(
        &mut self,
        state: &State,
        connection: ConnectionId,
        has_session: bool,
        payload: &Bytes,
        unlike: u128,
        responder: Responder,
    ) {
        let Ok(query) = tagged::decode::<InJob<AnyQuery>>(payload) else { return };
        let (stake, outcome) = (Stake::of_query(&query.1, has_session), outcome_of(&query, &state.catalog));
        if !is_known(&outcome, unlike) {
            return self.answers.push((stake, responder, outcome));
        }
        self.last_number += 1;
        let (query_id, id) = (digest(payload), (connection, self.last_number));
        self.spread(query_id, &outcome, state.applied);
        let watched = Watched { query, known: unlike, index: state.applied, watchers: BTreeSet::new() };
        self.queries.entry(query_id).or_insert(watched).watchers.insert(id);
        self.watches.insert(id, Watch { query: query_id, stake, responder });
        self.expiries.push_back((self.tick + WATCH_TICKS, id));
        // A new watch hears of the first change at once.
        self.armed.insert(query_id);
        if let Some(oldest) = self.on(connection).into_iter().rev().nth(MOST_WATCHES) {
            self.end(oldest, Outcome::Done);
        }
    }

    pub fn disconnected(&mut self, connection: ConnectionId) {
        self.on(connection).into_iter().for_each(|id| _ = self.remove(id));
    }

    /// The answers that are due at `tick`.
    pub fn take_answers(&mut self, state: &State, tick: u64) -> Vec<Answer> {
        let is_new_tick = std::mem::replace(&mut self.tick, tick) != tick;
        if is_new_tick {
            self.armed.append(&mut self.resting);
        }
        if std::mem::replace(&mut self.checked_index, state.applied) != state.applied || is_new_tick {
            std::mem::take(&mut self.armed).into_iter().for_each(|query| self.check(state, query));
        }
        while let Some((_, id)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= tick) {
            self.end(id, Outcome::Done);
        }
        std::mem::take(&mut self.answers)
    }

    fn check(&mut self, state: &State, id: QueryId) {
        let Some(watched) = self.queries.get(&id) else { return };
        if watched.index == state.applied {
            self.armed.insert(id);
        } else {
            self.spread(id, &outcome_of(&watched.query, &state.catalog), state.applied);
            self.resting.insert(id);
        }
    }

    /// Tells the watchers of a query of its `outcome` at `index`, if that is news to them.
    fn spread(&mut self, id: QueryId, outcome: &Outcome, index: u64) {
        let Some(watched) = self.queries.get_mut(&id) else { return };
        watched.index = index;
        if !is_known(outcome, watched.known) {
            watched.watchers.clone().into_iter().for_each(|watcher| self.end(watcher, outcome.clone()));
        }
    }

    fn on(&self, connection: ConnectionId) -> Vec<WatchId> {
        self.watches.range((connection, 0)..=(connection, u64::MAX)).map(|(id, _)| *id).collect()
    }

    fn end(&mut self, id: WatchId, outcome: Outcome) {
        if let Some(Watch { stake, responder, .. }) = self.remove(id) {
            self.answers.push((stake, responder, outcome));
        }
    }

    fn remove(&mut self, id: WatchId) -> Option<Watch> {
        let watch = self.watches.remove(&id)?;
        let watchers = &mut self.queries.get_mut(&watch.query).expect("a watch's query is kept").watchers;
        watchers.remove(&id);
        if watchers.is_empty() {
            self.queries.remove(&watch.query);
        }
        Some(watch)
    }
}

fn is_known(outcome: &Outcome, known: u128) -> bool {
    matches!(outcome, Outcome::Replied(answer) if digest(answer) == known)
}
