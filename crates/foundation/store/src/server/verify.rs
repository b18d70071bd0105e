//! Reading all copies through, after the store's zone has been away.

use std::rc::Rc;

use weir_catalog::extents::{CopyId, Span, Unverified, VerifyCopies};
use weir_runtime::faults::{planted, reached};

use super::Server;
use super::pace::Pace;
use crate::blocks;

impl Server {
    /// Verifies the copies that the catalog does not count yet, at the pace of a repair.
    pub(super) async fn verify_returned(self: Rc<Self>) {
        loop {
            self.wake_verifier.notified().await;
            let (pace, mut read) = (Pace::new(&self.host, self.settings.repair_bytes_per_second), None);
            while self.news.borrow().has_unverified
                && let Some(Unverified { ids, copies }) = self.meta.execute(VerifyCopies(read.take())).await
            {
                let mut damage = Vec::new();
                for (copy, span) in copies {
                    if !planted("store-skips-verification") && !self.has_all(copy, span, &pace).await {
                        damage.push((span.extent, copy));
                    }
                    reached("returned-copy-is-read");
                    self.files.forget_handle(copy);
                }
                // Not by way of `self.damage`, from which another task may report it after this one has gone on.
                self.report_damaged(damage).await;
                read = Some(ids);
            }
        }
    }

    async fn has_all(&self, copy: CopyId, span: Span, pace: &Pace) -> bool {
        for piece in pace.pieces_to_read(span.blocks()) {
            let count = piece.end - piece.start;
            pace.wait_for_turn(count).await;
            let read = self.has_blocks(span.extent, copy, piece);
            // A machine that is busy with this must not be taken for a slow one.
            let read = self.meta.vitals().on_disk(blocks::stored_bytes(count) as usize, read);
            if !pace.reads.run(self.id, count, read).await {
                return false;
            }
        }
        true
    }
}
