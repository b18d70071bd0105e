use std::time::Duration;

use weir_runtime::Moment;
use weir_runtime::faults::planted;

/// How much may be on its way to one lane of a receiver.
///
/// A barrier waits behind everything that was sent before it, so queues are bounded in time rather than in
/// bytes: the window is what the receiver has lately drained in [`QueueBound::Time`]. The time that counts is
/// all in which work was waiting, since being held up by a later stage delays a barrier just as working does.
#[derive(Debug)]
pub(super) struct Window {
    bound: QueueBound,
    channels: u64,
    /// For all of the lane's channels together.
    bytes: u64,
    /// The part of the bound that is used, which is less than all while barriers take too long.
    pub trim: f64,
    backlogged_since: Option<Moment>,
    backlogged_for: Duration,
    drained_bytes: u64,
}

/// What limits the records that wait between two stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum QueueBound {
    /// As many as the receiver gets through in this time.
    Time(Duration),
    /// This many bytes on every channel, however slow the receiver is.
    Bytes(u64),
}

impl QueueBound {
    /// The bound that suits a job of so many `workers`.
    ///
    /// What a sender has on its way is shared among all the others, so more of them need more time. With too little,
    /// messages get so small that the job slows down, and that shrinks the windows further.
    pub fn for_workers(workers: usize) -> QueueBound {
        QueueBound::Time(SHORTEST_BOUND.max(BOUND_PER_WORKER * workers as u32))
    }
}

const SHORTEST_BOUND: Duration = Duration::from_millis(400);
const BOUND_PER_WORKER: Duration = Duration::from_millis(3);
const MOST_FIRST_LANE_BYTES: u64 = 64 << 10;
/// How many times the bound it should take, at most, to close an epoch.
const BOUNDS_IN_AN_ALIGNMENT: f64 = 4.0;
const LEAST_TRIM: f64 = 0.1;
const MOST_LANE_BYTES: u64 = 4 << 20;
const FIRST_CHANNEL_BYTES: u64 = 256;

impl Window {
    pub fn new(bound: QueueBound, channels: usize) -> Window {
        // The receiver may be slow, and credit cannot be taken back. A quick one doubles this with each round trip.
        let first_bytes =
            if planted("window-starts-wide") { u64::MAX } else { FIRST_CHANNEL_BYTES * channels.max(1) as u64 };
        Window {
            bound,
            channels: channels.max(1) as u64,
            bytes: first_bytes.min(MOST_FIRST_LANE_BYTES),
            trim: 1.0,
            backlogged_since: None,
            backlogged_for: Duration::ZERO,
            drained_bytes: 0,
        }
    }

    /// The window that every channel starts with, before its receiver has said anything.
    pub fn first_channel_bytes(bound: QueueBound) -> u64 {
        match bound {
            QueueBound::Time(_) => FIRST_CHANNEL_BYTES,
            QueueBound::Bytes(bytes) => bytes.max(1),
        }
    }

    /// An even share. It has no floor, which would grow with the channels: a byte of credit lets a record through.
    pub fn channel_bytes(&self) -> u64 {
        match self.bound {
            QueueBound::Time(_) => (self.bytes / self.channels).max(1),
            QueueBound::Bytes(bytes) => bytes.max(1),
        }
    }

    pub fn is_fixed(&self) -> bool {
        matches!(self.bound, QueueBound::Bytes(_))
    }

    /// Whether the lane has so little queued that a sender which waits for credit waits for the network.
    pub fn is_underused(&self, queued_bytes: u64) -> bool {
        !self.is_fixed() && queued_bytes < self.bytes / 4
    }

    /// Notes how long it was from a barrier's injection to this worker's snapshot.
    ///
    /// That is the sum of many queues, at senders, at relays and in other stages, which no one window can see.
    pub fn note_alignment(&mut self, took: Duration) {
        let QueueBound::Time(bound) = self.bound else { return };
        let change = BOUNDS_IN_AN_ALIGNMENT * bound.div_duration_f64(took);
        self.trim = (self.trim * change.min(1.1)).clamp(LEAST_TRIM, 1.0);
    }

    /// Notes that `drained_bytes` more are done, and whether work is waiting from `now` on.
    pub fn observe(&mut self, now: Moment, drained_bytes: u64, is_backlogged: bool) {
        let QueueBound::Time(target) = self.bound else { return };
        if let Some(since) = self.backlogged_since {
            self.backlogged_for += now - since;
        }
        self.backlogged_since = is_backlogged.then_some(now);
        self.drained_bytes += drained_bytes;

        if drained_bytes > 0 && (self.backlogged_for >= target || self.drained_bytes >= self.bytes) {
            let in_target_time = self.drained_bytes as f64 * self.trim * target.div_duration_f64(self.backlogged_for);
            // One hiccup must not shut the window, or the senders would all stumble over it.
            self.bytes = (in_target_time as u64).clamp(self.bytes.div_ceil(2), (2 * self.bytes).min(MOST_LANE_BYTES));
            (self.backlogged_for, self.drained_bytes) = (Duration::ZERO, 0);
        }
    }
}
