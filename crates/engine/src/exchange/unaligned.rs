//! The rival to alignment: barriers overtake whatever is queued, and what they overtake joins the snapshot.
//!
//! It is here to be measured. What it saves is never restored, so a job that uses it must not fail.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{Exchange, Item, Lane, Parcel, Shipment};
use crate::protocol::WorkerIndex;

/// The records that are in flight across the cut of the checkpoint under way.
#[derive(Debug, Default)]
pub(super) struct InFlight {
    has_cut: bool,
    heard_from: BTreeSet<WorkerIndex>,
    yet_to_tell: Vec<WorkerIndex>,
    saved: Vec<(Lane, WorkerIndex, Parcel)>,
}

impl Exchange {
    /// Whether a peer's barrier has come before this worker's snapshot. Nothing may be processed until that is taken.
    pub fn is_overtaken(&self) -> bool {
        !self.in_flight.has_cut && !self.in_flight.heard_from.is_empty()
    }

    /// Saves all queues, and sends a barrier past them to every peer.
    pub fn overtake(&mut self) {
        self.in_flight.has_cut = true;
        self.in_flight.yet_to_tell = self.routes.peers(self.here).collect();
        for peer in self.in_flight.yet_to_tell.clone() {
            if !self.in_flight.heard_from.contains(&peer) {
                self.save_incoming(peer);
            }
        }
        for (&lane, channels) in &self.lanes {
            let parcels = channels.outgoing.iter().flat_map(|channel| parcels(channel.queued()));
            self.in_flight.saved.extend(parcels.map(|parcel| (lane, self.here, parcel)));
        }
    }

    /// All that crossed the cut, once every peer's barrier has come.
    pub fn take_in_flight(&mut self) -> Option<Bytes> {
        if !self.in_flight.has_cut || self.in_flight.heard_from.len() < self.routes.peers(self.here).count() {
            return None;
        }
        let mut bytes = Vec::new();
        for (lane, sender, parcel) in std::mem::take(&mut self.in_flight).saved {
            weir_state::encode(&(lane, sender, &parcel, &parcel.records), &mut bytes);
        }
        Some(bytes.into())
    }

    pub(super) fn note_in_flight(&mut self, peer: WorkerIndex, shipment: &Shipment) {
        if shipment.is_overtaking {
            if !self.in_flight.has_cut {
                self.save_incoming(peer);
            }
            self.in_flight.heard_from.insert(peer);
        } else if self.in_flight.has_cut && !self.in_flight.heard_from.contains(&peer) {
            for (lane, item) in &shipment.items {
                self.in_flight.saved.extend(parcels([item].into_iter()).map(|parcel| (*lane, peer, parcel)));
            }
        }
    }

    pub(super) fn poll_overtaking_barrier(&mut self) -> Option<(WorkerIndex, Shipment)> {
        Some((self.in_flight.yet_to_tell.pop()?, Shipment { is_overtaking: true, ..Shipment::default() }))
    }

    fn save_incoming(&mut self, peer: WorkerIndex) {
        for (&lane, channels) in &mut self.lanes {
            let parcels = channels.from(peer).into_iter().flat_map(|channel| parcels(channel.queued()));
            self.in_flight.saved.extend(parcels.map(|parcel| (lane, peer, parcel)));
        }
    }
}

fn parcels<'a>(items: impl Iterator<Item = &'a Item>) -> impl Iterator<Item = Parcel> {
    items.filter_map(|item| match item {
        Item::Parcel(parcel) => Some(parcel.clone()),
        Item::Barrier { .. } => None,
    })
}
