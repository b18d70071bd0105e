//! What one worker sends to another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::job::Epoch;

use super::Lane;
use crate::protocol::{EdgeId, WorkerIndex};
use crate::time::Reading;

/// One message from a worker to a peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shipment {
    pub(super) credits: Vec<Credit>,
    /// The lanes on which the sender has had to wait for credit.
    pub(super) waited: Vec<Lane>,
    pub(super) items: Vec<(Lane, Item)>,
}

/// Encoded records of one edge, for one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub edge: EdgeId,
    pub addressee: WorkerIndex,
    /// The worker that made it, once it has been sent.
    #[serde(default)]
    pub sender: Option<WorkerIndex>,
    /// Travels as the message's payload, so that it is never copied.
    #[serde(skip)]
    pub records: Bytes,
    /// How many of them have yet to be handed on.
    #[serde(default)]
    pub count: u32,
    /// How many at the front of `records` have been. Their bytes go with the last record of their batch.
    #[serde(skip)]
    pub taken: usize,
}

/// What a record adds to a parcel's weight, beside its bytes. Packed records may take next to none, and still take time.
pub(crate) const RECORD_WEIGHT: usize = 8;

/// Some of a parcel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Portion {
    pub bytes: usize,
    pub records: usize,
}

impl Portion {
    /// The bytes that it counts as, in credit and in windows.
    pub fn weight(self) -> u64 {
        (self.bytes + RECORD_WEIGHT * self.records) as u64
    }
}

/// What a channel carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Parcel(Parcel),
    Barrier { epoch: Epoch, after_bytes: u64, reading: Reading },
}

/// A receiver's leave to send.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Credit {
    pub(super) lane: Lane,
    pub(super) allowed_bytes: u64,
    pub(super) window: u64,
}

impl Parcel {
    pub fn new(edge: EdgeId, addressee: WorkerIndex, records: Vec<u8>, count: usize) -> Parcel {
        let count = count.try_into().expect("a parcel ends at a few megabytes");
        Parcel { edge, addressee, sender: None, records: records.into(), count, taken: 0 }
    }

    pub(super) fn rest(&self) -> Portion {
        Portion { bytes: self.records.len(), records: self.count as usize }
    }

    pub(super) fn size(&self) -> u64 {
        self.rest().weight()
    }
}

impl Shipment {
    /// What each barrier says of held-up producers. The encoded message is that of 0.2.0, which has no place for it.
    pub fn waits(&mut self) -> impl Iterator<Item = &mut Option<std::time::Duration>> {
        self.items.iter_mut().filter_map(|(_, item)| match item {
            Item::Barrier { reading, .. } => Some(&mut reading.writable_for),
            Item::Parcel(_) => None,
        })
    }

    /// The records of each parcel, which are not part of the encoded message.
    pub fn payloads(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.items.iter_mut().filter_map(|(_, item)| match item {
            Item::Parcel(parcel) => Some(&mut parcel.records),
            Item::Barrier { .. } => None,
        })
    }
}
