//! Answering writers and readers.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use weir_catalog::extents::CopyId;
use weir_runtime::faults::reached;

use super::Server;
use crate::blocks::{self, PIECE_BLOCKS, STORED_BYTES};
use crate::protocol::{Append, Refusal, Reply, Request, Unread};

impl Server {
    pub(super) async fn answer(self: Rc<Self>, request: Request, payload: Bytes) -> (Reply, Vec<Bytes>) {
        self.meta.vitals().carry(payload.len());
        let outcome = match request {
            Request::Append { append, signature } => {
                self.append(append, signature, blocks::with_padding(payload)).await.map(|()| (Reply::Done, Vec::new()))
            }
            Request::Read(ranges) => self.read(&ranges).await,
        };
        outcome.unwrap_or_else(|refusal| (Reply::Refused(refusal), Vec::new()))
    }

    async fn append(&self, append: Append, signature: u64, stored: Bytes) -> Result<(), Refusal> {
        let Append { session, extent, copy, first_block, sync } = append;
        let end = first_block.checked_add((stored.len() / STORED_BYTES) as u64).ok_or(Refusal::Malformed)?;
        if signature != append.signature(self.meta.cluster()) || !blocks::are_sound(extent, first_block..end, &stored) {
            return Err(Refusal::Malformed);
        }
        if session != self.meta.session() {
            return Err(Refusal::Closed);
        }
        self.write(copy, first_block, stored, sync).await
    }

    /// Adds verified blocks to a copy, for its writer or for a repair.
    pub(super) async fn write(&self, copy: CopyId, first_block: u64, stored: Bytes, sync: bool) -> Result<(), Refusal> {
        if self.host.disk().free_bytes().await? < self.reserve() + stored.len() as u64 {
            reached("store-full");
            self.files.close(copy);
            self.wake_reporter.notify_one();
            return Err(Refusal::Full);
        }
        // Nothing may be awaited between this and the append, or a dropped copy could be made again and never deleted.
        if self.inventory.borrow().is_final(copy) {
            reached("append-came-too-late");
            return Err(Refusal::Closed);
        }
        self.meta.vitals().on_disk(stored.len(), self.files.append(copy, first_block, stored, sync)).await
    }

    pub(super) fn reserve(&self) -> u64 {
        self.settings.reserve(self.capacity.get())
    }

    async fn read(&self, ranges: &[(CopyId, Range<u64>)]) -> Result<(Reply, Vec<Bytes>), Refusal> {
        let total = ranges.iter().try_fold(0u64, |total, (_, blocks)| {
            total.checked_add(blocks.end.checked_sub(blocks.start).filter(|count| *count > 0)?)
        });
        if total.is_none_or(|total| total > PIECE_BLOCKS) {
            return Err(Refusal::Malformed);
        }
        let runs = ranges.chunk_by(|one, next| one.0 == next.0).map(|run| self.read_run(run));
        let bytes = blocks::stored_bytes(total.unwrap_or(0)) as usize;
        self.meta.vitals().carry(bytes);
        let answers = self.meta.vitals().on_disk(bytes, join_all(runs)).await.into_iter().flatten().collect::<Vec<_>>();
        let outcomes = answers.iter().map(|answer| answer.as_ref().map(|_| ()).map_err(|unread| *unread)).collect();
        Ok((Reply::Read(outcomes), answers.into_iter().flatten().collect()))
    }

    /// Reads ranges of one copy together, or one by one if any fails.
    async fn read_run(&self, run: &[(CopyId, Range<u64>)]) -> Vec<Result<Bytes, Unread>> {
        let copy = run[0].0;
        if let Ok(answers) = self.files.read(copy, run.iter().map(|(_, blocks)| blocks.clone())).await {
            return answers.into_iter().map(Ok).collect();
        }
        let mut answers = Vec::new();
        for (_, blocks) in run {
            let answer = self.files.read(copy, std::iter::once(blocks.clone())).await;
            if answer.is_err() {
                self.doubt(copy, blocks.end);
            }
            answers.push(answer.map(|mut answer| answer.remove(0)).map_err(Unread::from));
        }
        answers
    }

    /// A read failed. That is damage only if the copy should have had the blocks before `end`.
    fn doubt(&self, copy: CopyId, end: u64) {
        let inventory = self.inventory.borrow();
        if let Some(duty) = inventory.sound(copy).filter(|_| end <= self.blocks_due(copy)) {
            self.damage.borrow_mut().insert((duty.extent, copy));
            self.wake_reporter.notify_one();
        }
    }

    /// How many blocks a sound copy has. While its extent is open, that is all that this process wrote to it.
    pub(super) fn blocks_due(&self, copy: CopyId) -> u64 {
        let promised = self.inventory.borrow().promised(copy);
        promised.map_or_else(|| self.files.written(copy) / STORED_BYTES as u64, |span| span.blocks().end)
    }
}
