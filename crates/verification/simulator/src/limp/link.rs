//! Narrow and lossy links, as TCP feels them.
//!
//! A connection sends in *flights*, one after another. A flight waits in the queue of each capped link on its way, and is
//! no larger than the connection's share of that queue. So a small message waits for a router's buffer to drain, and not
//! for all that other sockets hold. Acknowledgements take no room, and are never lost.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use super::time_for;
use crate::machine::MachineState;
use crate::world::World;

const PAYLOAD_BYTES: usize = 1448;
const HEADER_BYTES: usize = 66;
/// Busy connections together keep this much in a link's queue, though each may always offer one packet.
const BUFFER: Duration = Duration::from_millis(100);
/// A packet that would wait longer is dropped.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(2);
const FIRST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(120);
/// With this many packets behind it, a loss is noticed without a timeout.
const DUPLICATE_ACKNOWLEDGEMENTS: usize = 3;

/// One direction of a machine's link to all others.
#[derive(Default)]
pub(crate) struct Link {
    /// When each of the waiting flights will have passed.
    queue: RefCell<VecDeque<Duration>>,
}

impl Link {
    /// The bytes that it takes to carry `payload`.
    pub(crate) fn with_headers(payload: usize) -> u64 {
        (payload + payload.div_ceil(PAYLOAD_BYTES) * HEADER_BYTES) as u64
    }

    fn backlog(&self, now: Duration) -> Duration {
        let mut queue = self.queue.borrow_mut();
        while queue.pop_front_if(|passed| *passed <= now).is_some() {}
        queue.back().map_or(Duration::ZERO, |passed| *passed - now)
    }

    /// How many packets one more flight may have.
    fn room(&self, now: Duration, rate: u64) -> usize {
        let backlog = self.backlog(now);
        let share = (BUFFER / (self.queue.borrow().len() as u32 + 1)).min(BUFFER.saturating_sub(backlog));
        let packets = (share.as_secs_f64() * rate as f64) as usize / (PAYLOAD_BYTES + HEADER_BYTES);
        if backlog > LONGEST_QUEUE { 0 } else { packets.max(1) }
    }

    /// Queues a flight, and says how long it is until it has passed.
    fn carry(&self, now: Duration, rate: u64, payload: usize) -> Duration {
        let wait = self.backlog(now) + time_for(Link::with_headers(payload) as f64, Some(rate));
        self.queue.borrow_mut().push_back(now + wait);
        wait
    }
}

/// One direction of one connection.
#[derive(Default)]
pub(crate) struct Flow {
    /// The bytes that have got through, or will have when the latest flight ends, and are not yet delivered.
    pub(crate) carried: usize,
    /// When the latest flight ends.
    pub(crate) busy_until: Duration,
    /// Whether the next packet has been lost before.
    is_resending: bool,
    /// How many times running it has timed out.
    timeouts: u32,
}

impl Flow {
    /// Whether anything limits what `from` sends to `to`.
    pub(crate) fn is_hindered(from: &MachineState, to: &MachineState) -> bool {
        let limps = [from.limp.get(), to.limp.get()];
        from.number != to.number && limps.iter().any(|limp| limp.bandwidth.is_some() || limp.packet_loss > 0.0)
    }

    /// Sends as much of `waiting` bytes as one flight holds, and says how long it takes, with any timeout that follows.
    pub(crate) fn fly(&mut self, world: &World, from: &MachineState, to: &MachineState, waiting: usize) -> Duration {
        let (now, near, far) = (world.now(), from.limp.get(), to.limp.get());
        let links = [near.bandwidth.map(|rate| (&from.uplink, rate)), far.bandwidth.map(|rate| (&to.downlink, rate))];
        let links = || links.iter().flatten();
        let loss = 1.0 - (1.0 - near.packet_loss) * (1.0 - far.packet_loss);
        // The congestion window at which TCP settles (Mathis and others, 1997). It is unbounded without loss.
        let window = ((1.22 / loss.sqrt()) as usize).max(1);
        let packets = waiting.div_ceil(PAYLOAD_BYTES);
        let offered = links().map(|(link, rate)| link.room(now, *rate)).fold(packets.min(window), usize::min);
        let arrived = (0..offered).take_while(|_| !world.chance(loss)).count();

        let round_trip = USUAL_ROUND_TRIP + (from.link_delay.get() + to.link_delay.get()) * 2;
        let mut wait = Duration::ZERO;
        if arrived > 0 {
            let bytes = waiting.min(arrived * PAYLOAD_BYTES);
            (self.carried, self.timeouts, self.is_resending) = (self.carried + bytes, 0, false);
            let acknowledgement = if arrived == window && arrived < packets { round_trip } else { Duration::ZERO };
            wait = links().map(|(link, rate)| link.carry(now, *rate, bytes)).fold(acknowledgement, Duration::max);
        }
        if arrived < offered.max(1) {
            let is_noticed = (packets - arrived).min(window) > DUPLICATE_ACKNOWLEDGEMENTS && !self.is_resending;
            wait += if is_noticed { round_trip } else { self.time_out(round_trip) };
            self.is_resending = true;
        }
        self.busy_until = now + wait;
        wait
    }

    fn time_out(&mut self, round_trip: Duration) -> Duration {
        self.timeouts += 1;
        ((FIRST_TIMEOUT + round_trip) * (1 << (self.timeouts - 1).min(10))).min(LONGEST_TIMEOUT)
    }
}
