//! One partition's records, from being sent by the caller until their fate is known. No I/O.

use std::{collections::VecDeque, rc::Rc};

use tokio::sync::Notify;

use crate::{Batch, BatchBuilder, Compression, Sequence};

pub(super) struct Queue {
    pub builder: BatchBuilder,
    /// The tags of the records in `builder`.
    pub tags: Vec<u64>,
    /// Wakes the lane that serves this partition, or that last did.
    pub wake: Rc<Notify>,
    /// Oldest first. A retry sends the very same bytes, which is what lets a broker recognise it.
    sealed: VecDeque<Sealed>,
    /// How many of `sealed` the present lane has sent.
    in_flight: usize,
    next: Sequence,
}

pub(super) struct Sealed {
    pub batch: Batch,
    pub tags: Vec<u64>,
    /// What the records count for in the producer's buffer.
    pub size: usize,
    /// How often it was sent, apart from the times that it is known not to have been stored.
    open_attempts: u32,
}

impl Queue {
    pub fn new(first: Sequence) -> Queue {
        let (builder, tags, wake, sealed) = Default::default();
        Queue { builder, tags, wake, sealed, in_flight: 0, next: first }
    }

    /// Closes the open batch, if it has records.
    pub fn seal(&mut self, compression: Compression) {
        if !self.builder.is_empty() {
            let size = self.builder.size();
            let batch = self.builder.finish(compression, Some(self.next));
            self.next = self.next.after(batch.record_count());
            let room = Vec::with_capacity(self.tags.len());
            self.sealed.push_back(Sealed {
                batch,
                tags: std::mem::replace(&mut self.tags, room),
                size,
                open_attempts: 0,
            });
        }
    }

    pub fn has_unsent_batch(&self) -> bool {
        self.in_flight < self.sealed.len()
    }

    /// The next batch to send, which is the open one if no other waits.
    pub fn send_next(&mut self, compression: Compression) -> Option<&Batch> {
        if !self.has_unsent_batch() {
            self.seal(compression);
        }
        let sealed = self.sealed.get_mut(self.in_flight)?;
        sealed.open_attempts += 1;
        self.in_flight += 1;
        Some(&sealed.batch)
    }

    /// Hands the partition to a new lane, which starts again from the oldest batch whose fate is unknown.
    pub fn rewind(&mut self, wake: Rc<Notify>) {
        self.in_flight = 0;
        self.wake = wake;
    }

    pub fn acknowledge_oldest(&mut self) -> Sealed {
        self.in_flight -= 1;
        self.sealed.pop_front().expect("a batch was in flight")
    }

    /// Notes that the latest attempt of the oldest batch stored nothing.
    pub fn note_refusal(&mut self) {
        self.sealed[0].open_attempts -= 1;
    }

    /// Whether no attempt of the oldest batch but the latest can have been stored.
    pub fn was_sent_once(&self) -> bool {
        self.sealed[0].open_attempts == 1
    }

    /// Numbers the sealed batches afresh, for a log that has forgotten the producer. Says no if that could store one twice.
    #[must_use]
    pub fn resequence(&mut self) -> bool {
        // The log leaves no gaps, so if it never took the oldest it took none.
        if self.sealed[0].open_attempts > 0 {
            return false;
        }
        for Sealed { batch, tags, size, .. } in self.abandon() {
            let batch = batch.resequenced(self.next);
            self.next = self.next.after(batch.record_count());
            self.sealed.push_back(Sealed { batch, tags, size, open_attempts: 0 });
        }
        true
    }

    /// Gives up every sealed batch: after a refused one, their sequence numbers have a gap. A new epoch counts afresh.
    pub fn abandon(&mut self) -> VecDeque<Sealed> {
        self.in_flight = 0;
        self.next = Sequence { epoch: self.next.epoch.saturating_add(1), first: 0, ..self.next };
        std::mem::take(&mut self.sealed)
    }
}
