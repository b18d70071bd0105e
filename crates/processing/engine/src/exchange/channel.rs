use std::collections::VecDeque;

use weir_catalog::job::Epoch;

use super::{Credit, Item, Lane, Parcel, Portion};
use crate::protocol::WorkerIndex;
use crate::time::Reading;

/// Beyond this size, a larger message is no cheaper by the byte.
const LARGEST_SHIPMENT: u64 = 256 << 10;

/// The sending end of one lane to one peer.
#[derive(Debug)]
pub(super) struct Outgoing {
    pub peer: WorkerIndex,
    queue: VecDeque<Item>,
    queued_bytes: u64,
    queued_barriers: usize,
    sent_bytes: u64,
    /// Parcels may leave while `sent_bytes` is below this.
    allowed_bytes: u64,
    window: u64,
    /// Whether it has waited for credit since it last said so.
    pub has_waited: bool,
    /// Whether what is queued goes without waiting for more.
    is_flushing: bool,
    bytes_before_epoch: u64,
    /// Whether the last epoch was several windows' worth, and so kept the receiver busy for some time.
    pub was_heavy: bool,
}

impl Outgoing {
    pub fn new(peer: WorkerIndex, window: u64) -> Outgoing {
        let queue = VecDeque::new();
        Outgoing {
            peer,
            queue,
            queued_bytes: 0,
            queued_barriers: 0,
            sent_bytes: 0,
            allowed_bytes: window,
            window,
            has_waited: false,
            is_flushing: false,
            bytes_before_epoch: 0,
            was_heavy: false,
        }
    }

    pub fn push_parcel(&mut self, parcel: Parcel) {
        self.queued_bytes += parcel.size();
        self.queue.push_back(Item::Parcel(parcel));
    }

    pub fn push_barrier(&mut self, epoch: Epoch, reading: Reading) {
        self.queued_barriers += 1;
        let after_bytes = self.sent_bytes + self.queued_bytes;
        self.queue.push_back(Item::Barrier { epoch, after_bytes, reading });
        self.was_heavy = after_bytes - std::mem::replace(&mut self.bytes_before_epoch, after_bytes) > 2 * self.window;
    }

    pub fn flush(&mut self) {
        self.is_flushing = !self.queue.is_empty();
    }

    pub fn handle_credit(&mut self, credit: Credit) {
        self.has_waited |= self.is_out_of_credit() && self.queued_bytes >= self.shipment_bytes();
        self.allowed_bytes = self.allowed_bytes.max(credit.allowed_bytes);
        self.window = credit.window.max(1);
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes < self.window
    }

    /// How much gathers before it is worth a message.
    pub fn shipment_bytes(&self) -> u64 {
        (self.window / 2).clamp(1, LARGEST_SHIPMENT)
    }

    /// Output is invisible until a commit, so as a rule only size or a barrier sends.
    pub fn is_due(&self) -> bool {
        (self.is_flushing || self.queued_barriers > 0 || self.queued_bytes >= self.shipment_bytes()) && self.may_send()
    }

    /// Whether it waits for its receiver.
    pub fn is_out_of_credit(&self) -> bool {
        !self.queue.is_empty() && !self.may_send()
    }

    pub fn pop(&mut self) -> Option<Item> {
        if !self.may_send() {
            return None;
        }
        let item = self.queue.pop_front()?;
        self.is_flushing &= !self.queue.is_empty();
        match &item {
            Item::Parcel(parcel) => {
                self.queued_bytes -= parcel.size();
                self.sent_bytes += parcel.size();
            }
            Item::Barrier { .. } => self.queued_barriers -= 1,
        }
        Some(item)
    }

    /// A barrier needs no credit, but keeps its place in the line.
    fn may_send(&self) -> bool {
        match self.queue.front() {
            Some(Item::Parcel(_)) => self.sent_bytes < self.allowed_bytes,
            Some(Item::Barrier { .. }) => true,
            None => false,
        }
    }
}

/// The receiving end of one lane from one peer.
#[derive(Debug)]
pub(super) struct Incoming {
    pub peer: WorkerIndex,
    queue: VecDeque<Item>,
    received_bytes: u64,
    drained_bytes: u64,
    allowed_bytes: u64,
    /// The window that the sender last heard of.
    announced_window: u64,
    /// How many even shares of the lane's window it has beyond its own.
    pub borrowed_shares: u64,
}

impl Incoming {
    pub fn new(peer: WorkerIndex, window: u64) -> Incoming {
        let queue = VecDeque::new();
        Incoming {
            peer,
            queue,
            received_bytes: 0,
            drained_bytes: 0,
            allowed_bytes: window,
            announced_window: window,
            borrowed_shares: 0,
        }
    }

    /// Queues `item`, unless it shows that the sender and this end disagree on what was sent.
    pub fn push(&mut self, item: Item) -> Result<(), &'static str> {
        match &item {
            Item::Parcel(_) if self.received_bytes >= self.allowed_bytes => return Err("sent without credit"),
            Item::Parcel(parcel) => self.received_bytes += parcel.size(),
            Item::Barrier { after_bytes, .. } if *after_bytes != self.received_bytes => {
                return Err("sent a barrier after other records than arrived");
            }
            Item::Barrier { .. } => {}
        }
        self.queue.push_back(item);
        Ok(())
    }

    /// The next parcel of the open epoch. What follows a barrier stays queued until the barrier is lifted.
    pub fn front(&self) -> Option<&Parcel> {
        match self.queue.front()? {
            Item::Parcel(parcel) => Some(parcel),
            Item::Barrier { .. } => None,
        }
    }

    /// The epoch whose barrier the channel has been drained up to.
    pub fn barrier(&self) -> Option<Epoch> {
        match self.queue.front()? {
            Item::Barrier { epoch, .. } => Some(*epoch),
            Item::Parcel(_) => None,
        }
    }

    /// What that barrier says of event time.
    pub fn reading(&self) -> Option<Reading> {
        match self.queue.front()? {
            Item::Barrier { reading, .. } => Some(*reading),
            Item::Parcel(_) => None,
        }
    }

    /// Drops `done` from the front parcel, of whose first batch `taken` records have then been handed on.
    pub fn drain(&mut self, done: Portion, taken: usize) {
        let Some(Item::Parcel(parcel)) = self.queue.front_mut() else { panic!("there is no parcel to drain") };
        let before = parcel.size();
        bytes::Buf::advance(&mut parcel.records, done.bytes);
        // Whatever count the sender gave, a parcel leaves with the weight that it came with.
        parcel.count = if parcel.records.is_empty() { 0 } else { parcel.count.saturating_sub(done.records as u32) };
        parcel.taken = taken;
        self.drained_bytes += before - parcel.size();
        if parcel.records.is_empty() {
            self.queue.pop_front();
        }
    }

    pub fn lift_barrier(&mut self, epoch: Epoch) {
        assert_eq!(self.barrier(), Some(epoch), "the channel from {} is not at the barrier", self.peer);
        self.queue.pop_front();
    }

    /// Moves the parcel that follows the barrier ahead of it, which only a planted bug does.
    pub fn overtake_barrier(&mut self) {
        if self.barrier().is_some() && matches!(self.queue.get(1), Some(Item::Parcel(_))) {
            self.queue.swap(0, 1);
        }
    }

    pub fn queued_bytes(&self) -> u64 {
        self.received_bytes - self.drained_bytes
    }

    /// Whether the sender is short enough of credit to be worth a message.
    pub fn is_credit_due(&self, share: u64) -> bool {
        self.allowed_bytes.saturating_sub(self.drained_bytes) <= self.window(share) / 2
    }

    /// Credit to send, if there is anything new to say.
    pub fn grant(&mut self, lane: Lane, share: u64) -> Option<Credit> {
        let window = self.window(share);
        let allowed_bytes = self.allowed_bytes.max(self.drained_bytes + window);
        let is_news = (allowed_bytes, window) != (self.allowed_bytes, self.announced_window);
        (self.allowed_bytes, self.announced_window) = (allowed_bytes, window);
        is_news.then_some(Credit { lane, allowed_bytes, window })
    }

    fn window(&self, share: u64) -> u64 {
        share * (1 + self.borrowed_shares)
    }
}
