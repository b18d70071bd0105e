//! What a relay carries: batches as the log stores them, with all that their checks have found.
//!
//! A parcel is a tagged field of an empty `Produce`. The leader checks none of its records again, so it is signed with the
//! cluster's secret: on an open cluster, any client could send such a field.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use serde::{Deserialize, Serialize};
use weir_catalog::log::{PartitionId, UserId};
use weir_kafka::{BatchReader, Storable};

use super::Route;
use crate::broker::Broker;
use crate::sequencer::{Claim, Fate, StreamEnd};
use crate::staging::{Haste, Pending, ValidBatch};

/// The field with a parcel, or with its receipt. Apache Kafka's own tags count up from 0.
const PARCEL_TAG: i32 = 22_357;
const SIGNATURE_TAG: i32 = 22_358;
/// Each parcel begins with this, so that its signature is good for nothing else.
const PREAMBLE: &[u8] = b"relay";

/// The batches follow this, in the order of their labels.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    user: UserId,
    pub haste: Haste,
    /// The version of the sender's layout.
    pub layout_version: u64,
    labels: Vec<Label>,
}

/// Most fields are those of a [`ValidBatch`].
#[derive(Serialize, Deserialize)]
struct Label {
    partition: PartitionId,
    /// See [`super::Flight::since`].
    since: u64,
    records: u32,
    claim: Option<Claim>,
    largest_record_bytes: usize,
    breaks_rule: bool,
    carries_on: bool,
    compared_with: Option<StreamEnd>,
    max_timestamp: i64,
    /// See [`weir_kafka::Coder::relay`].
    is_stored: bool,
    bytes: usize,
}

/// The leader's answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// One for each batch.
    pub fates: Vec<Fate>,
    /// How long answers must [wait](crate::intake) for now.
    pub delay: Duration,
}

pub(super) fn request(broker: &Broker, user: UserId, batches: &[Pending], haste: Haste) -> ProduceRequest {
    let (mut coder, flights, mut contents) =
        (broker.relay.coder.borrow_mut(), broker.relay.flights.borrow(), Vec::new());
    coder.follow(broker.meta.version());
    let label = |Pending { batch, .. }: &Pending| {
        let start = contents.len();
        Label {
            partition: batch.partition,
            since: flights[&batch.partition].since,
            records: batch.records,
            claim: batch.claim,
            largest_record_bytes: batch.largest_record_bytes,
            breaks_rule: batch.breaks_rule,
            carries_on: batch.carries_on,
            compared_with: batch.compared_with,
            max_timestamp: batch.max_timestamp,
            is_stored: coder.relay(&batch.storable, &mut contents),
            bytes: contents.len() - start,
        }
    };
    let (labels, layout_version) = (batches.iter().map(label).collect(), broker.view.borrow().layout.version);
    // Whether the leader is quiet is for it to say.
    let haste = if haste == Haste::Quiet { Haste::OnBeat } else { haste };
    let manifest = Manifest { user, haste, layout_version, labels };
    let mut parcel = postcard::to_extend(&manifest, PREAMBLE.to_vec()).expect("it has only plain fields");
    parcel.extend(contents);
    broker.meta.vitals().carry(parcel.len());
    let signature = Bytes::copy_from_slice(&broker.meta.realm().prove(&parcel));
    let fields = [(PARCEL_TAG, parcel.into()), (SIGNATURE_TAG, signature)];
    ProduceRequest::default().with_unknown_tagged_fields(fields.into())
}

pub(crate) fn is_in(request: &ProduceRequest) -> bool {
    request.unknown_tagged_fields.contains_key(&PARCEL_TAG)
}

/// The manifest of the parcel in `request`, and the bytes of its batches.
pub(crate) fn open(broker: &Broker, request: &ProduceRequest) -> Result<(Manifest, Bytes)> {
    let field = |tag| request.unknown_tagged_fields.get(&tag).context("a parcel lacks a field");
    let parcel = field(PARCEL_TAG)?;
    ensure!(broker.meta.realm().is_proved(parcel, field(SIGNATURE_TAG)?), "a parcel is not from this cluster");
    let (manifest, contents) = postcard::take_from_bytes(parcel.strip_prefix(PREAMBLE).context("it is no parcel")?)?;
    Ok((manifest, parcel.slice_ref(contents)))
}

impl Manifest {
    pub fn unpack(&self, mut contents: Bytes, reader: &mut BatchReader) -> Result<Vec<ValidBatch>> {
        let unpack = |label: &Label| {
            ensure!(label.bytes <= contents.len(), "a parcel is cut short");
            Ok(ValidBatch {
                partition: label.partition,
                user: self.user,
                records: label.records,
                claim: label.claim,
                largest_record_bytes: label.largest_record_bytes,
                breaks_rule: label.breaks_rule,
                carries_on: label.carries_on,
                compared_with: label.compared_with,
                route: Route::Relayed { user: self.user, since: label.since },
                max_timestamp: label.max_timestamp,
                storable: Storable::relayed(contents.split_to(label.bytes), label.is_stored, reader)?,
            })
        };
        self.labels.iter().map(unpack).collect()
    }
}

impl Receipt {
    pub fn into_response(self) -> ProduceResponse {
        let field = postcard::to_extend(&self, Vec::new()).expect("it has only plain fields");
        ProduceResponse::default().with_unknown_tagged_field(PARCEL_TAG, field.into())
    }
}

/// Those that `response` gives, if it answers a parcel.
pub(super) fn fates(broker: &Broker, response: &ProduceResponse) -> Result<Option<Vec<Fate>>> {
    let Some(field) = response.unknown_tagged_fields.get(&PARCEL_TAG) else { return Ok(None) };
    let Receipt { fates, delay } = postcard::from_bytes(field)?;
    broker.intake.follow_leader(broker.host.now() + delay);
    let as_relayed = |fate| match fate {
        Fate::Appended(offset) | Fate::Repeated(offset) => Fate::Relayed(Ok(offset)),
        fate => fate,
    };
    Ok(Some(fates.into_iter().map(as_relayed).collect()))
}
