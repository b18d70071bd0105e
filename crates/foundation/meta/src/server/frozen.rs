//! The catalogs that the leader has frozen, for callers that fetch a copy piece by piece.

use std::collections::VecDeque;
use std::sync::Arc;

use weir_catalog::Catalog;
use weir_catalog::changes::Outcome;
use weir_catalog::pieces::PieceId;
use weir_catalog::timelines::Position;

use super::background::Work;
use super::voter::{Responder, State, respond};

/// Each takes memory only for what has changed since it was frozen.
const MOST_FROZEN: usize = 8;
/// One is dropped when nobody has asked for a piece of it for so long.
const KEPT_TICKS: u64 = 100;

/// Each with the ticks since it was last used. The one that has been idle longest is first.
#[derive(Default)]
pub(super) struct Frozen(VecDeque<(Arc<Catalog>, u64)>);

impl Frozen {
    /// Freezes the catalog, and gives the position that names it.
    pub fn freeze(&mut self, state: &mut State) -> Position {
        if self.find(state.position()).is_none() {
            self.0.push_back((Arc::new(state.catalog.clone()), 0));
            let excess = self.0.len().saturating_sub(MOST_FROZEN);
            state.work.extend(self.0.drain(..excess).map(|(catalog, _)| Work::Free(catalog)));
        }
        state.position()
    }

    /// A caller whose catalog is gone is told only that, and starts over.
    pub fn answer(&mut self, state: &mut State, frozen_at: Position, piece: PieceId, responder: Responder) {
        match self.find(frozen_at) {
            Some(catalog) => state.work.push(Work::Answer(catalog, piece, responder)),
            None => respond(responder, state.position(), Outcome::Done),
        }
    }

    pub fn tick(&mut self, state: &mut State) {
        self.0.iter_mut().for_each(|(_, idle_ticks)| *idle_ticks += 1);
        let expired = self.0.pop_front_if(|(_, idle_ticks)| *idle_ticks > KEPT_TICKS);
        state.work.extend(expired.map(|(catalog, _)| Work::Free(catalog)));
    }

    fn find(&mut self, position: Position) -> Option<Arc<Catalog>> {
        let place = self.0.iter().position(|(catalog, _)| catalog.history.timelines.latest() == position)?;
        let (catalog, _) = self.0.remove(place)?;
        self.0.push_back((catalog.clone(), 0));
        Some(catalog)
    }
}
