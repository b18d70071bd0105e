//! Reading, in rounds: each round asks the best copy that has not yet been tried for all that is missing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, join_all};
use futures::{StreamExt, stream};
use weir_catalog::extents::{BLOCK_BYTES, CopyId, ExtentId, Span, StoreId};
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Backoff, Moment};

use super::Store;
use super::directory::{Copies, Source};
use super::hedge::lags_after;
use super::peer::{Failure, Peer};
use crate::blocks::{self, PIECE_BLOCKS};
use crate::protocol::{Reply, Request, Unread};

/// How many requests one read may have under way.
const PARALLEL_REQUESTS: usize = 8;

/// Why bytes cannot be read. Trying again will not help, unless they are offloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Nothing held or referenced the extent.
    #[error("{0} has been deleted")]
    Gone(ExtentId),
    /// The extent was sealed before these bytes.
    #[error("{0} were never confirmed")]
    Unconfirmed(Span),
    /// Every store that should have the block answered, and none had it.
    #[error(
        "every copy of block {block} of {extent} is absent or corrupt; put back the disk of a machine that had one"
    )]
    Corrupt {
        /// The extent.
        extent: ExtentId,
        /// The block.
        block: u64,
    },
    /// The extent has moved to the bucket, which is failing, or lacks a sound object. The process's log says which.
    #[error("{extent} has moved to the bucket, where its object {:016x} cannot be read", object.0)]
    Offloaded {
        /// The extent.
        extent: ExtentId,
        /// Its object.
        object: ExtentId,
    },
    /// The extent has moved to the bucket, and another machine has found its object missing or damaged too.
    #[error("{0} has moved to the bucket, which has lost or damaged it; put back the object that `weir status` names")]
    ObjectLost(ExtentId),
}

/// Blocks of one span that are still to be read.
#[derive(Clone)]
struct Piece {
    span_index: usize,
    extent: ExtentId,
    blocks: Range<u64>,
    copies: Rc<Copies>,
    /// Whether this read has asked the catalog for them, and not just remembered them.
    is_located: bool,
    /// The copies that were asked since the catalog last was.
    tried: Vec<CopyId>,
    /// Those of them that are known to be absent, short or corrupt.
    lacking: Vec<CopyId>,
    /// Whether any store answered, and so might have some of the blocks.
    was_answered: bool,
}

/// What goes to one store in one request.
struct Batch {
    peer: Rc<Peer>,
    chosen_at: Moment,
    blocks: u64,
    pieces: Vec<(CopyId, Piece)>,
}

/// Each piece of a batch, with its blocks if they came and are sound.
type Answers = Vec<(Piece, Option<Bytes>)>;

pub(super) async fn read(store: &Store, spans: &[Span]) -> Result<Vec<Bytes>, ReadError> {
    let mut missing = cut_into_pieces(store, spans).await?;
    let mut outputs: Vec<_> = spans.iter().map(|span| Vec::with_capacity(span.length as usize)).collect();
    let mut retries = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));
    while !missing.is_empty() {
        let (batches, exhausted) = plan(std::mem::take(&mut missing), store.host.now());
        if batches.is_empty() {
            missing = start_over(store, spans, &exhausted).await?;
            if missing.len() == exhausted.len() {
                store.host.sleep(retries.next_pause()).await;
            }
            continue;
        }
        missing = exhausted;
        let mut answers = stream::iter(batches).map(|batch| batch.fetch(store)).buffer_unordered(PARALLEL_REQUESTS);
        while let Some(answer) = answers.next().await {
            for (piece, stored) in answer {
                let index = piece.span_index;
                match stored {
                    Some(stored) => blocks::decode(spans[index], piece.blocks.start, &stored, &mut outputs[index]),
                    None => missing.push(piece),
                }
            }
        }
    }
    Ok(outputs.into_iter().map(Bytes::from).collect())
}

async fn cut_into_pieces(store: &Store, spans: &[Span]) -> Result<Vec<Piece>, ReadError> {
    let known: Vec<_> = spans.iter().map(|span| store.directory.known(span.extent)).collect();
    let unknown = spans.iter().zip(&known).filter(|(span, copies)| span.length > 0 && copies.is_none());
    let located = store.directory.locate(unknown.map(|(span, _)| span.extent).collect()).await;
    let mut pieces = Vec::with_capacity(spans.len());
    for (span_index, (span, copies)) in spans.iter().zip(known).enumerate().filter(|(_, (span, _))| span.length > 0) {
        let copies = check(*span, copies.as_ref().or_else(|| located.get(&span.extent)))?;
        pieces.extend(blocks::pieces(span.blocks()).map(|blocks| Piece::new(span_index, span.extent, blocks, &copies)));
    }
    Ok(pieces)
}

fn check(span: Span, copies: Option<&Rc<Copies>>) -> Result<Rc<Copies>, ReadError> {
    let copies = copies.ok_or(ReadError::Gone(span.extent))?;
    if copies.sealed_bytes.is_some_and(|sealed| span.blocks().end > sealed.div_ceil(BLOCK_BYTES)) {
        return Err(ReadError::Unconfirmed(span));
    }
    copies.object.map_or_else(|| Ok(copies.clone()), |object| Err(ReadError::Offloaded { extent: span.extent, object }))
}

/// Groups pieces by the store to ask next, and sets aside those that have no copy left to try.
fn plan(pieces: Vec<Piece>, now: Moment) -> (Vec<Batch>, Vec<Piece>) {
    let (mut batches, mut exhausted) = (Vec::<Batch>::new(), Vec::new());
    let mut filling = BTreeMap::<StoreId, usize>::new();
    for piece in pieces {
        let Some(Source { copy, peer, .. }) = piece.next_source() else {
            exhausted.push(piece);
            continue;
        };
        let with_room =
            filling.get(&peer.store).filter(|index| batches[**index].blocks + piece.length() <= PIECE_BLOCKS);
        let index = with_room.copied().unwrap_or(batches.len());
        if index == batches.len() {
            filling.insert(peer.store, index);
            batches.push(Batch { peer: peer.clone(), chosen_at: now, blocks: 0, pieces: Vec::new() });
        }
        batches[index].blocks += piece.length();
        batches[index].pieces.push((*copy, piece));
    }
    (batches, exhausted)
}

/// Every known copy has failed these pieces, or is unfit. They may have moved, or each copy may lack a different block.
async fn start_over(store: &Store, spans: &[Span], pieces: &[Piece]) -> Result<Vec<Piece>, ReadError> {
    let located = store.directory.locate(pieces.iter().map(|piece| piece.extent).collect()).await;
    let mut again = Vec::new();
    for Piece { span_index, extent, blocks, lacking, was_answered, .. } in pieces {
        let copies = check(spans[*span_index], located.get(extent))?;
        let all_lack = copies.sources.iter().all(|source| lacking.contains(&source.copy));
        let piece = |blocks| Piece { is_located: true, ..Piece::new(*span_index, *extent, blocks, &copies) };
        let middle = blocks.start.midpoint(blocks.end);
        if *was_answered && middle > blocks.start {
            reached("read-split-between-copies");
            again.extend([piece(blocks.start..middle), piece(middle..blocks.end)]);
        } else if all_lack {
            return Err(ReadError::Corrupt { extent: *extent, block: blocks.start });
        } else {
            again.push(piece(blocks.clone()));
        }
    }
    Ok(again)
}

impl Piece {
    fn new(span_index: usize, extent: ExtentId, blocks: Range<u64>, copies: &Rc<Copies>) -> Piece {
        Piece {
            span_index,
            extent,
            blocks,
            copies: copies.clone(),
            is_located: false,
            tried: Vec::new(),
            lacking: Vec::new(),
            was_answered: false,
        }
    }

    fn length(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    fn next_source(&self) -> Option<&Source> {
        let untried = self.copies.sources.iter().filter(|source| !self.tried.contains(&source.copy));
        // The catalog may know of a newer copy, which is better than waiting for a store that is silent.
        untried.min_by_key(|source| source.peer.rank()).filter(|source| self.is_located || source.peer.is_fit())
    }
}

impl Batch {
    async fn fetch(self, store: &Store) -> Answers {
        let room = self.peer.reads.acquire().await;
        let ranges = self.pieces.iter().map(|(copy, piece)| (*copy, piece.blocks.clone())).collect();
        let first = async {
            let began = store.host.now();
            let reply = self.peer.call(Request::Read(ranges), Vec::new(), self.chosen_at, self.peer.limit()).await?;
            store.hedges.note_read(store.host.now() - began);
            Ok(Either::Left(reply))
        };
        let laggard = async {
            store.host.sleep(lags_after(store.hedges.usual_read(), store.meta.crowd())).await;
            Some(self.peer.clone())
        };
        let elsewhere = async |_| self.fetch_elsewhere(store).await.map(Either::Right);
        let outcome = store.hedges.race(first, laggard, elsewhere).await;
        drop(room);
        match outcome {
            Ok(Either::Left((Reply::Read(found), payload))) => self.verify(store, &found, payload),
            Ok(Either::Right(answers)) => answers,
            // The next round chooses again, and this store may still be the best.
            Err(Failure::Demoted(_)) => self.pieces.into_iter().map(|(_, piece)| (piece, None)).collect(),
            _ => self.verify(store, &[], Bytes::new()),
        }
    }

    /// All of the pieces from other copies, or nothing. Their stores must be fit, unless this one has failed before.
    async fn fetch_elsewhere(&self, store: &Store) -> Option<Answers> {
        // As the only one that is fit, it would be asked first each time, and for twice as long as the last.
        let will_any_do = self.peer.is_fit() && self.peer.is_disliked() && !planted("reader-never-hedges-to-suspects");
        let moved_on = |(copy, piece): &(CopyId, Piece)| Piece {
            tried: [&piece.tried[..], &[*copy]].concat(),
            is_located: piece.is_located || will_any_do,
            ..piece.clone()
        };
        let (batches, exhausted) = plan(self.pieces.iter().map(moved_on).collect(), store.host.now());
        if !exhausted.is_empty() || !batches.iter().all(|batch| will_any_do || batch.peer.is_fit()) {
            return None;
        }
        let answers = join_all(batches.into_iter().map(|batch| Box::pin(batch.fetch(store)))).await.concat();
        answers.iter().all(|(_, stored)| stored.is_some()).then_some(answers)
    }

    fn verify(self, store: &Store, found: &[Result<(), Unread>], mut payload: Bytes) -> Answers {
        let mut corrupt = Vec::new();
        let take = |(index, (copy, mut piece)): (usize, (CopyId, Piece))| {
            if found.get(index) == Some(&Ok(())) {
                let stored = payload.split_to(payload.len().min(blocks::stored_bytes(piece.length()) as usize));
                if blocks::are_sound(piece.extent, piece.blocks.clone(), &stored) || planted("reader-skips-checksum") {
                    return (piece, Some(stored));
                }
                corrupt.push((piece.extent, copy));
            }
            if found.get(index) == Some(&Err(Unread::Absent)) {
                // It may have moved. This read goes on to the next copy, but later ones should not come here first.
                reached("reader-found-copy-gone");
                store.directory.forget(piece.extent);
            }
            piece.tried.push(copy);
            piece.was_answered |= index < found.len();
            piece.lacking.extend(found.get(index).filter(|outcome| **outcome != Err(Unread::Failed)).map(|_| copy));
            (piece, None)
        };
        let answers = self.pieces.into_iter().enumerate().map(take).collect();
        corrupt.sort_unstable();
        corrupt.dedup();
        corrupt.into_iter().for_each(|(extent, copy)| store.directory.report_damage(extent, copy));
        answers
    }
}
