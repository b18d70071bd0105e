//! All that a voter does whose time grows with the catalog. Other threads do it, while the voter goes on.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_catalog::Catalog;
use weir_catalog::changes::Outcome;
use weir_catalog::pieces::PieceId;
use weir_consensus::{LogId, Snapshot};

use super::Server;
use super::journal::Journal;
use super::replay::{Replay, snapshot_of};
use super::voter::{Responder, respond};
use crate::protocol::{CatalogPiece, encode};

pub(super) enum Work {
    /// Take a snapshot of a catalog that was frozen at this entry.
    Save(LogId, Box<Catalog>),
    /// Read a snapshot. No entry is applied meanwhile, but the voter still votes and adds to its log.
    Restore(Snapshot),
    /// Answer with a piece of a frozen catalog.
    Answer(Arc<Catalog>, PieceId, Responder),
    Free(Arc<Catalog>),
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
                let piece = host.compute(move || {
                    let (bytes, next) = catalog.piece(id);
                    encode(&CatalogPiece { bytes, next })
                });
                respond(responder, position, Outcome::Replied(piece.await));
            }
            Work::Free(catalog) => host.compute(move || drop(catalog)).await,
        }
        Ok(())
    }
}
