//! How a snapshot gets to a voter that lags too far for the leader's log.
//!
//! Raft's message only offers the snapshot, and is repeated with each heartbeat. The follower fetches the bytes, a
//! window of pieces at a time, and shows Raft the offer once it has them all. To Raft that is one message that took long.
//! The pieces stay in memory until then, so a crash between two leaves the disk as it was.

use raft::eraftpb::Message;
use weir_runtime::faults::{crash_point, planted, reached};

use super::Replica;
use crate::outbox::{Letter, Piece};
use crate::{LogId, slot_of};

/// The usual size of a piece. A heartbeat waits behind at most a window of them.
pub const PIECE_BYTES: usize = 64 << 10;
const WINDOW_PIECES: usize = 8;
/// A follower that gets no piece asks again. It waits twice as long each time, since the link may only be slow.
const FIRST_PATIENCE_TICKS: u32 = 5;
const MOST_PATIENCE_TICKS: u32 = 40;

/// A snapshot that is being fetched.
pub(super) struct Download {
    offer: Message,
    id: LogId,
    data: Vec<u8>,
    idle_ticks: u32,
    patience: u32,
}

impl Download {
    pub fn source(&self) -> usize {
        slot_of(self.offer.from)
    }
}

impl Replica {
    /// Sets the size of the pieces in which this voter sends its snapshot.
    pub fn set_piece_bytes(&mut self, bytes: usize) {
        self.piece_bytes = bytes.max(1);
    }

    pub(super) fn take_offer(&mut self, offer: Message) {
        let (metadata, log) = (offer.get_snapshot().get_metadata(), &self.node.raft.raft_log);
        let id = LogId { term: metadata.term, index: metadata.index };
        if id.index < log.committed || log.match_term(id.index, id.term) {
            // Raft answers that it has come that far, and does not look at the data.
            let _ = self.node.step(offer);
        } else if offer.term >= self.term()
            && self.download.as_ref().is_none_or(|it| (it.offer.term, it.id) < (offer.term, id))
        {
            self.outbox.post(slot_of(offer.from), Letter::Fetch(id, 0));
            self.download =
                Some(Download { offer, id, data: Vec::new(), idle_ticks: 0, patience: FIRST_PATIENCE_TICKS });
        }
    }

    pub(super) fn send_pieces(&mut self, to: usize, snapshot: LogId, first: usize) {
        let log = self.node.store();
        let (snapshot_bytes, window_bytes) = (log.snapshot.len(), WINDOW_PIECES * self.piece_bytes);
        if snapshot != log.snapshot_id {
            return;
        }
        let window_end = snapshot_bytes.min(first.saturating_add(window_bytes));
        for offset in (first..window_end).step_by(self.piece_bytes) {
            let end = window_end.min(offset + self.piece_bytes);
            let (data, ends_window) = (log.snapshot.slice(offset..end), end == window_end);
            self.outbox.post(to, Letter::Piece(Piece { snapshot, snapshot_bytes, offset, data, ends_window }));
        }
        self.sending_ticks = 2 * MOST_PATIENCE_TICKS;
    }

    pub(super) fn take_piece(&mut self, from: usize, piece: Piece) {
        // Two voters' snapshots of one entry need not have the same bytes.
        let Some(download) = self.download.as_mut().filter(|it| (it.source(), it.id) == (from, piece.snapshot)) else {
            return;
        };
        download.idle_ticks = 0;
        if piece.offset != download.data.len() && !planted("voter-takes-piece-out-of-turn") {
            return;
        }
        download.data.extend_from_slice(&piece.data);
        if download.data.len() < piece.snapshot_bytes {
            crash_point("voter-between-pieces");
            if piece.ends_window {
                reached("voter-fetches-more-pieces");
                self.outbox.post(from, Letter::Fetch(download.id, download.data.len()));
            }
        } else if let Some(Download { mut offer, data, .. }) = self.download.take() {
            offer.mut_snapshot().data = data.into();
            let _ = self.node.step(offer);
        }
    }

    pub(super) fn tick_transfers(&mut self) {
        self.sending_ticks = self.sending_ticks.saturating_sub(1);
        let raft = &self.node.raft;
        self.download.take_if(|it| it.offer.term < raft.term || it.id.index <= raft.raft_log.committed);
        let Some(download) = &mut self.download else { return };
        download.idle_ticks += 1;
        if download.idle_ticks >= download.patience {
            reached("voter-asks-again-for-pieces");
            (download.idle_ticks, download.patience) = (0, MOST_PATIENCE_TICKS.min(2 * download.patience));
            self.outbox.post(download.source(), Letter::Fetch(download.id, download.data.len()));
        }
    }
}
