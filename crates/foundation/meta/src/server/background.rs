//! All that a voter does whose time grows with the catalog. Other threads do it, while the voter goes on.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_catalog::changes::Outcome;
use weir_catalog::pieces::PieceId;
use weir_catalog::{AnyQuery, Catalog, InJob};
use weir_consensus::{LogId, Snapshot};

use super::Server;
use super::journal::Journal;
use super::replay::{Replay, snapshot_of};
use super::stakes::Stake;
use super::voter::{Responder, respond};
use crate::protocol::{CatalogPiece, encode};

pub(super) enum Work {
    /// Take a snapshot of a catalog that was frozen at this entry.
    Save(LogId, Box<Catalog>),
    /// Read a snapshot. No entry is applied meanwhile, but the voter still votes and adds to its log.
    Restore(Snapshot),
    /// Answer with a piece of a frozen catalog.
    Answer(Arc<Catalog>, PieceId, Responder),
    /// Answer a query from a frozen catalog.
    Query(Arc<Catalog>, LongQuery),
    Free(Arc<Catalog>),
}

/// A query that [takes long](AnyQuery::is_long), and whose read was confirmed in `term`.
pub(super) struct LongQuery {
    pub term: u64,
    pub query: Box<InJob<AnyQuery>>,
    pub stake: Stake,
    pub responder: Responder,
}

pub(super) fn outcome_of(query: &InJob<AnyQuery>, catalog: &Catalog) -> Outcome {
    query.answer(catalog).map_or_else(Outcome::NoSuchJob, |answer| Outcome::Replied(answer.into()))
}

impl Server {
    pub(super) async fn keep_working(self: Rc<Self>, journal: Rc<Journal>) -> io::Error {
        let mut under_way = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = under_way.next() => if let Err(error) = outcome { return error },
                () = self.has_work.notified() => {
                    under_way.extend(self.voter.borrow_mut().take_work().into_iter().map(|work| self.perform(work, &journal)));
                }
            }
        }
    }

    pub(super) async fn perform(&self, work: Work, journal: &Journal) -> io::Result<()> {
        let (host, began) = (&self.host, self.host.now());
        let log = |Snapshot { id, data }: &Snapshot, what| {
            let took_ms = (host.now() - began).as_millis() as u64;
            tracing::info!(index = id.index, bytes = data.len(), took_ms, "{what} a snapshot of the catalog");
        };
        match work {
            Work::Save(id, catalog) => {
                let snapshot = Snapshot { id, data: host.compute(move || snapshot_of(&catalog)).await };
                journal.write_ahead(host, snapshot.clone()).await?;
                log(&snapshot, "wrote");
                self.feed(|voter| voter.saved(snapshot));
            }
            Work::Restore(snapshot) => {
                let data = snapshot.data.clone();
                let (replay, catalog) = host.compute(move || Replay::restore(&data)).await;
                log(&snapshot, "read");
                self.feed(|voter| voter.restored(snapshot.id, replay, catalog));
            }
            Work::Answer(catalog, id, responder) => {
                let position = catalog.history.timelines.latest();
                let piece = host.compute(move || encode(&CatalogPiece::new(catalog.piece(id))));
                respond(responder, position, Outcome::Replied(piece.await));
            }
            Work::Query(catalog, LongQuery { term, query, stake, responder }) => {
                let position = catalog.history.timelines.latest();
                let outcome = host.compute(move || outcome_of(&query, &catalog)).await;
                self.feed(|voter| voter.answered(term, stake, responder, position, outcome));
            }
            Work::Free(catalog) => host.compute(move || drop(catalog)).await,
        }
        Ok(())
    }
}
