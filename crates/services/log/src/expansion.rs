//! Going through a batch's records at a client's expense.

use weir_kafka::{Batch, BatchError, BatchReader, Progress};

use crate::allowance::Work;
use crate::{broker::Broker, door::Guest};

/// Each byte of a batch pays for this much work. Ordinary records stay well below it, with any codec.
pub(crate) const WORK_PER_BYTE: usize = 64;

/// Lends a reader for one batch, and has the client pay for each step.
///
/// A batch that expands out of proportion may be honest, so it is throttled and not refused.
pub(crate) struct Expansion<'a> {
    /// Present until this is dropped.
    reader: Option<Box<BatchReader>>,
    broker: &'a Broker,
    guest: &'a Guest,
    charged_work: usize,
    paid_work: usize,
}

impl<'a> Expansion<'a> {
    pub fn new(broker: &'a Broker, guest: &'a Guest, batch: &Batch) -> Expansion<'a> {
        let reader = Some(broker.take_reader());
        Expansion { reader, broker, guest, charged_work: 0, paid_work: WORK_PER_BYTE * batch.bytes().len() }
    }

    pub fn reader(&mut self) -> &mut BatchReader {
        self.reader.as_mut().expect("it has not been dropped")
    }

    /// Lets each byte pay for compressing the records again too, so that no more batches are throttled for that.
    pub fn allow_recompression(&mut self) {
        self.paid_work *= 2;
    }

    /// Takes `step` until it finishes or fails.
    pub async fn run(
        &mut self,
        mut step: impl FnMut(&mut BatchReader) -> Result<Progress, BatchError>,
    ) -> Result<(), BatchError> {
        let Guest { allowance, memory, .. } = self.guest;
        loop {
            let progress = step(self.reader());
            let work = self.reader().work();
            allowance.charge(work - std::mem::replace(&mut self.charged_work, work));
            let _held = memory.hold(self.reader().memory_bytes());
            if work > self.paid_work {
                allowance.throttle(Work::Expansion, work - std::mem::replace(&mut self.paid_work, work)).await;
            }
            allowance.take_turn().await;
            if progress? == Progress::Finished {
                return Ok(());
            }
        }
    }
}

impl Drop for Expansion<'_> {
    fn drop(&mut self) {
        self.reader().close();
        self.broker.spare_reader.set(self.reader.take());
    }
}
