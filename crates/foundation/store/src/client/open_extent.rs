//! Sending one write to every copy of an extent.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;
use weir_catalog::extents::{BLOCK_BYTES, Span};
use weir_health::timeouts::{PING, SUSPECT_STORE};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Moment, Task};

use super::directory::Copies;
use super::hedge::lags_after;
use super::peer::{Failure, Peer};
use super::{Hold, Store, Written};
use crate::blocks;
use crate::protocol::{Append, Refusal, Request};

/// How many pieces of one write may be on their way at once.
const WINDOW: usize = 4;

pub(super) struct OpenExtent {
    pub(super) hold: Hold,
    pub(super) copies: Rc<Copies>,
    /// When the catalog was asked for it.
    pub(super) chosen_at: Moment,
    pub(super) blocks: u64,
    pub(super) is_old: Rc<Cell<bool>>,
    pub(super) _aging: Task,
}

/// Where a write names the first store that lags behind the other copies.
type LagReport = Cell<Option<oneshot::Sender<Rc<Peer>>>>;

impl OpenExtent {
    pub(super) fn peers(&self) -> impl Iterator<Item = &Rc<Peer>> {
        self.copies.sources.iter().map(|source| &source.peer)
    }

    pub(super) fn has_demoted_copy(&self) -> bool {
        self.peers().any(|peer| peer.is_demoted_since(self.chosen_at))
    }

    /// Syncs `parts` on every copy. Meanwhile it may name a `laggard`.
    pub(super) async fn append(
        mut self,
        store: &Store,
        parts: &[Bytes],
        is_yielding: bool,
        laggard: oneshot::Sender<Rc<Peer>>,
    ) -> Result<(OpenExtent, Written), Failure> {
        let (mut data, laggard) = (blocks::Parts::new(parts), Cell::new(Some(laggard)));
        let extent = self.hold.extent();
        let length = data.remaining() as u64;
        // An empty write lies after a block of padding, so that confirming it gives its extent copies like any other.
        let span = Span { extent, offset: (self.blocks + u64::from(length == 0)) * BLOCK_BYTES, length };
        let end = span.blocks().end;
        let sends = blocks::pieces(self.blocks..end).map(|piece| {
            let stored = blocks::encode(extent, piece.start, piece.end - piece.start, &mut data);
            let requests = self.copies.sources.iter().enumerate().map(|(number, source)| {
                let (session, copy) = (source.session, source.copy);
                let sync =
                    (piece.end == end || is_yielding) && !(number == 2 && planted("writer-leaves-third-copy-unsynced"));
                let append = Append { session, extent, copy, first_block: piece.start, sync };
                Request::Append { append, signature: append.signature(store.meta.cluster()) }
            });
            let is_short = piece.end == end && store.meta.version() >= ClusterVersion::THIRD;
            let payload = if is_short { blocks::without_padding(&stored) } else { vec![stored] };
            self.call_all(store, requests.collect(), payload, &laggard)
        });
        stream::iter(sends).buffered(if is_yielding { 1 } else { WINDOW }).try_collect::<()>().await?;
        self.blocks = end;
        let hold = self.hold.clone();
        Ok((self, Written { span, hold }))
    }

    /// Sends each copy its request, all at once.
    async fn call_all(
        &self,
        Store { host, meta, .. }: &Store,
        requests: Vec<Request>,
        payload: Vec<Bytes>,
        laggard: &LagReport,
    ) -> Result<(), Failure> {
        let mut waiting: Vec<_> = self.peers().collect();
        let (began, count, payload) = (host.now(), waiting.len(), &payload);
        let limit = self.peers().map(|peer| peer.limit()).max().unwrap_or_default();
        let calls = self.peers().zip(requests).map(|(peer, request)| async move {
            (peer, peer.call(request, payload.clone(), self.chosen_at, limit).await)
        });
        let (mut replies, mut others_took) = (FuturesUnordered::from_iter(calls), Duration::ZERO);
        while !waiting.is_empty() {
            let mut reply = None;
            if let ([last], 3..) = (&waiting[..], count) {
                let due = began + lags_after(host.now() - began, meta.crowd());
                reply = host.timeout(due - host.now(), replies.select_next_some()).await.ok();
                // One that was not preferred got its copy because there was no better.
                if let Some(laggard) = (reply.is_none() && last.is_preferred()).then(|| laggard.take()).flatten() {
                    _ = laggard.send(Rc::clone(last));
                }
                // One that got its copy though it is avoided cannot be done without.
                if reply.is_none() && !last.is_fit() && !last.is_avoided() {
                    let left = (began + SUSPECT_STORE) - host.now();
                    reply = Some(host.timeout(left, replies.select_next_some()).await.map_err(|_| last.give_up())?);
                }
            }
            let (peer, outcome) = match reply {
                Some(reply) => reply,
                None => replies.select_next_some().await,
            };
            waiting.retain(|other| other.store != peer.store);
            match &outcome {
                Ok(_) => others_took = host.now() - began,
                Err(Failure::Demoted(_) | Failure::Refused(_, Refusal::Closed)) => {}
                // All may be slow, or this process's own link may be. That is no reason to write fewer copies.
                Err(Failure::Unanswered(_))
                    if host.now() - began >= PING && (!waiting.is_empty() || 2 * others_took >= limit) =>
                {
                    waiting.iter().for_each(|other| other.note_timeout(limit));
                    // Those that only just answered may be the slowest of the next try.
                    self.peers().filter(|_| 2 * others_took >= limit).for_each(|other| other.allow_more_than(limit));
                }
                Err(_) => peer.avoid(host.now() - began, count > 2),
            }
            outcome?;
        }
        Ok(())
    }
}
