//! How records and barriers travel between workers: routing, credit and alignment, with no I/O.
//!
//! Operators are sorted into *stages* by how many exchanges lie behind them. All records that go into one
//! stage share its channels, and so one barrier for each channel closes them all. A channel that has
//! delivered its barrier gives nothing more until this worker has taken its snapshot. That is alignment,
//! and it is what makes every epoch an exact prefix of the input.

mod channel;
mod lane;
mod routes;
mod shipment;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::job::Epoch;
use weir_runtime::{Moment, faults};

use self::channel::{Incoming, Outgoing};
use self::lane::{Channels, Lane};
use self::routes::Hop;
pub(crate) use self::routes::Routes;
use self::shipment::{Credit, Item};
pub(crate) use self::shipment::{Parcel, Portion, RECORD_WEIGHT, Shipment};
pub use self::window::QueueBound;
use self::window::Window;
use crate::protocol::{EdgeId, Stage, WorkerIndex};
use crate::time::Reading;

/// A shipment takes no more parcels once it has this much, however much credit there is.
const FULL_SHIPMENT_BYTES: u64 = 16 << 20;

/// One worker's ends of all channels.
#[derive(Debug)]
pub(crate) struct Exchange {
    here: WorkerIndex,
    routes: Routes,
    peer_count: usize,
    lanes: BTreeMap<Lane, Channels>,
    /// Peers for which something may be due.
    stirred: BTreeSet<WorkerIndex>,
}

/// A parcel to work on, of which [`Exchange::drained`] must then be told.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub edge: EdgeId,
    pub sender: Option<WorkerIndex>,
    pub records: Bytes,
    /// See [`Parcel::taken`]. Whoever works on the parcel moves it on.
    pub taken: usize,
    lane: Lane,
    channel: usize,
}

impl Exchange {
    /// The channels of worker `here`, into the stages from 1 to `last_stage`.
    pub fn new(here: WorkerIndex, routes: Routes, last_stage: Stage, bound: QueueBound) -> Exchange {
        let bound = match bound {
            // On a grid a record waits at two hops, which have to share the time.
            QueueBound::Time(time) if routes.rows() > 1 => QueueBound::Time(time / 2),
            bound => bound,
        };
        let first_window = Window::first_channel_bytes(bound);
        let channels = |hop| {
            let receivers = routes.peers(here).filter(|&peer| routes.joins(hop, here, peer));
            let senders = routes.peers(here).filter(|&peer| routes.joins(hop, peer, here));
            let incoming: Vec<_> = senders.map(|peer| Incoming::new(peer, first_window)).collect();
            let outgoing = receivers.map(|peer| Outgoing::new(peer, first_window)).collect();
            Channels { outgoing, window: Window::new(bound, incoming.len()), incoming, turn: 0, deferred_barrier: None }
        };
        let lanes = (1..=last_stage.0).flat_map(|stage| Lane::both(Stage(stage)));
        let lanes = lanes.map(|lane| (lane, channels(lane.hop))).collect();
        let stirred = BTreeSet::from_iter(routes.peers(here));
        Exchange { here, routes, peer_count: stirred.len(), lanes, stirred }
    }

    /// Queues `parcel` for its addressee's `stage`. Callers stay in bounds by asking [`Exchange::has_room_after`].
    pub fn send(&mut self, stage: Stage, mut parcel: Parcel) {
        assert!(!parcel.records.is_empty() && parcel.addressee != self.here);
        parcel.sender.get_or_insert(self.here);
        let (hop, peer) = self.routes.next(self.here, parcel.addressee);
        self.lane(Lane { stage, hop }).to(peer).expect("routes lead along channels").push_parcel(parcel);
        self.stirred.insert(peer);
    }

    /// Follows all that was sent into `stage` with the barrier of `epoch`.
    pub fn send_barrier(&mut self, stage: Stage, epoch: Epoch, reading: Reading) {
        let [row, column] = Lane::both(stage);
        self.push_barrier(row, epoch, reading);
        self.lane(column).deferred_barrier = Some((epoch, reading));
    }

    /// Whether `stage` may take in more, given what it would send on.
    pub fn has_room_after(&self, stage: Stage) -> bool {
        let later = self.lanes.iter().filter(|(lane, _)| lane.stage > stage);
        later.flat_map(|(_, channels)| &channels.outgoing).all(Outgoing::has_room)
    }

    /// How large a parcel for `stage` should grow before it is sent.
    pub fn parcel_bytes(&self, stage: Stage) -> usize {
        let channels = Lane::both(stage).into_iter().flat_map(|lane| &self.lanes[&lane].outgoing);
        let part = self.lanes[&Lane { stage, hop: Hop::Row }].window.trim / self.routes.rows() as f64;
        channels.map(Outgoing::shipment_bytes).min().map_or(usize::MAX, |bytes| (bytes as f64 * part) as usize)
    }

    /// Whether records for `stage` must not be left to gather until the barrier.
    ///
    /// A quick stage has a large window, which says nothing of the time that a slow stage after it will need.
    pub fn needs_flushing(&self, stage: Stage) -> bool {
        self.lanes.iter().any(|(lane, channels)| {
            channels.window.is_fixed()
                || lane.stage > stage && channels.outgoing.iter().any(|channel| channel.was_heavy)
        })
    }

    /// How many messages a flush takes.
    pub fn peer_count(&self) -> usize {
        self.peer_count
    }

    /// Sends what is queued for `stage`, as credit allows, however little it is.
    pub fn flush(&mut self, stage: Stage) {
        for lane in Lane::both(stage) {
            self.lane(lane).outgoing.iter_mut().for_each(Outgoing::flush);
        }
        self.stirred.extend(self.routes.peers(self.here));
    }

    /// Takes in a message from `peer`. An error means that the two disagree, and the generation must end.
    pub fn handle_shipment(&mut self, now: Moment, peer: WorkerIndex, shipment: Shipment) -> Result<(), &'static str> {
        const UNKNOWN: &str = "used a channel that does not exist";
        for credit in shipment.credits {
            self.lanes.get_mut(&credit.lane).and_then(|lane| lane.to(peer)).ok_or(UNKNOWN)?.handle_credit(credit);
            self.stirred.insert(peer);
        }
        for lane in shipment.waited {
            self.lanes.get_mut(&lane).and_then(|channels| channels.lend(peer)).ok_or(UNKNOWN)?;
        }
        for (lane, item) in shipment.items {
            if let Item::Parcel(parcel) = &item
                && !(parcel.addressee == self.here
                    || lane.hop == Hop::Row
                        && parcel.addressee.0 < self.routes.workers()
                        && self.routes.joins(Hop::Column, self.here, parcel.addressee))
            {
                return Err("sent a parcel the wrong way");
            }
            let channels = self.lanes.get_mut(&lane).ok_or(UNKNOWN)?;
            channels.from(peer).ok_or(UNKNOWN)?.push(item)?;
            channels.observe(now, 0);
        }
        Ok(())
    }

    /// Passes on the parcels that are for others, as far as there is room, and then the barriers behind them.
    pub fn relay(&mut self, now: Moment) {
        let last_stage = self.lanes.last_key_value().map_or(0, |(lane, _)| lane.stage.0);
        for [row, column] in (1..=last_stage).map(Stage).map(Lane::both) {
            for channel in 0..self.lanes[&row].incoming.len() {
                while let Some(parcel) =
                    self.lanes[&row].incoming[channel].front().filter(|it| it.addressee != self.here).cloned()
                    && self.lane(column).to(parcel.addressee).is_some_and(|onward| onward.has_room())
                {
                    self.drain(now, row, channel, parcel.rest(), 0);
                    self.send(row.stage, parcel);
                }
            }
            if let Some((epoch, reading)) = self.lanes[&column].deferred_barrier
                && self.lanes[&row].is_at_barrier(epoch)
            {
                self.lane(column).deferred_barrier = None;
                let relayed = self.lanes[&row].incoming.iter().filter_map(Incoming::reading);
                self.push_barrier(column, epoch, relayed.fold(reading, Reading::merge));
            }
        }
    }

    /// The next parcel of the open epoch for this worker's `stage`. Channels take turns.
    pub fn next_delivery(&mut self, stage: Stage) -> Option<Delivery> {
        let here = self.here;
        // The second hop first: it is what the first waits for.
        Lane::both(stage).into_iter().rev().find_map(|lane| {
            let channels = self.lane(lane);
            if faults::planted("worker-reads-past-barrier") {
                channels.incoming.iter_mut().for_each(Incoming::overtake_barrier);
            }
            let count = channels.incoming.len();
            let (channel, parcel) = (0..count).map(|step| (channels.turn + step) % count).find_map(|channel| {
                Some((channel, channels.incoming[channel].front().filter(|parcel| parcel.addressee == here)?))
            })?;
            let Parcel { edge, sender, records, taken, .. } = parcel.clone();
            channels.turn = channel + 1;
            Some(Delivery { edge, sender, records, taken, lane, channel })
        })
    }

    /// Notes that the first part of `delivery` has been worked through.
    pub fn drained(&mut self, now: Moment, delivery: &Delivery, done: Portion) {
        self.drain(now, delivery.lane, delivery.channel, done, delivery.taken);
    }

    /// Whether every channel into `stage` has delivered all of `epoch`, and all of it has been relayed.
    pub fn is_aligned(&self, stage: Stage, epoch: Epoch) -> bool {
        let is_done = |channels: &Channels| channels.deferred_barrier.is_none() && channels.is_at_barrier(epoch);
        Lane::both(stage).iter().all(|lane| is_done(&self.lanes[lane]))
    }

    /// What all other workers have said of event time, once `stage` is aligned. A relay speaks for its row too.
    pub fn reading(&self, stage: Stage) -> Reading {
        self.incoming(stage).filter_map(Incoming::reading).fold(Reading::default(), Reading::merge)
    }

    /// Lets the next epoch in, once the snapshot of `epoch` has been taken.
    pub fn lift_barriers(&mut self, now: Moment, epoch: Epoch) {
        for channels in self.lanes.values_mut() {
            for channel in &mut channels.incoming {
                channel.lift_barrier(epoch);
                // Whoever still needs it will borrow it again.
                channel.borrowed_shares = channel.borrowed_shares * 3 / 4;
            }
            channels.observe(now, 0);
        }
    }

    /// Narrows the windows if closing the last epoch `took` too long, or widens them again.
    pub fn note_alignment(&mut self, took: Duration) {
        for (Lane { stage, hop }, Channels { window, .. }) in &mut self.lanes {
            window.note_alignment(took);
            let (trim, channel_bytes) = (window.trim, window.channel_bytes());
            tracing::debug!(?took, stage = stage.0, ?hop, trim, channel_bytes, "the window after an alignment");
        }
    }

    /// The next message to send. Whatever else is waiting for the same peer rides along.
    pub fn poll_shipment(&mut self) -> Option<(WorkerIndex, Shipment)> {
        while let Some(peer) = self.stirred.pop_first() {
            if !self.lanes.values_mut().any(|channels| channels.is_due(peer)) {
                continue;
            }
            let (mut shipment, mut bytes) = (Shipment::default(), 0);
            for (&lane, channels) in &mut self.lanes {
                let window = channels.window.channel_bytes();
                shipment.credits.extend(channels.from(peer).and_then(|channel| channel.grant(lane, window)));
                if let Some(channel) = channels.to(peer) {
                    shipment.waited.extend(std::mem::take(&mut channel.has_waited).then_some(lane));
                    while bytes < FULL_SHIPMENT_BYTES
                        && let Some(item) = channel.pop()
                    {
                        bytes += if let Item::Parcel(parcel) = &item { parcel.size() } else { 0 };
                        shipment.items.push((lane, item));
                    }
                }
            }
            self.stirred.extend((bytes >= FULL_SHIPMENT_BYTES).then_some(peer));
            return Some((peer, shipment));
        }
        None
    }

    /// The peers that owe credit, or the barrier that `aligning` names.
    pub fn awaited_peers(&self, aligning: Option<Stage>) -> BTreeSet<WorkerIndex> {
        let outgoing = self.lanes.values().flat_map(|channels| &channels.outgoing);
        let owing_credit = outgoing.filter(|channel| channel.is_out_of_credit()).map(|channel| channel.peer);
        owing_credit.chain(aligning.into_iter().flat_map(|stage| self.silent_peers(stage))).collect()
    }

    /// The peers from which `stage` has neither records nor a barrier.
    pub fn silent_peers(&self, stage: Stage) -> impl Iterator<Item = WorkerIndex> {
        let is_silent = |channel: &&Incoming| channel.barrier().is_none() && channel.front().is_none();
        self.incoming(stage).filter(is_silent).map(|channel| channel.peer)
    }

    /// The sender, the edge and the bytes of the fullest channel that has work for `stage` ahead of its barrier.
    pub fn fullest_channel(&self, stage: Stage) -> Option<(WorkerIndex, EdgeId, u64)> {
        let waiting = self.incoming(stage).filter_map(|channel| {
            let parcel = channel.front().filter(|parcel| parcel.addressee == self.here)?;
            Some((channel.peer, parcel.edge, channel.queued_bytes()))
        });
        waiting.max_by_key(|&(.., bytes)| bytes)
    }

    fn incoming(&self, stage: Stage) -> impl Iterator<Item = &Incoming> {
        Lane::both(stage).into_iter().filter_map(|lane| self.lanes.get(&lane)).flat_map(|channels| &channels.incoming)
    }

    fn drain(&mut self, now: Moment, lane: Lane, channel: usize, done: Portion, taken: usize) {
        let channels = self.lane(lane);
        channels.incoming[channel].drain(done, taken);
        channels.observe(now, done.weight());
        let peer = channels.incoming[channel].peer;
        self.stirred.insert(peer);
    }

    fn push_barrier(&mut self, lane: Lane, epoch: Epoch, reading: Reading) {
        for channel in &mut self.lanes.get_mut(&lane).expect("the lane exists").outgoing {
            channel.push_barrier(epoch, reading);
            self.stirred.insert(channel.peer);
        }
    }

    fn lane(&mut self, lane: Lane) -> &mut Channels {
        self.lanes.get_mut(&lane).expect("the lane exists")
    }
}
