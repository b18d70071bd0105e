//! What a relay carries: batches as the log stores them, [coded](recoded::encode) with its dictionaries, and all that their checks have found.
//!
//! A parcel is a tagged field of an empty `Produce`. The leader checks none of its records again, so it is signed with the
//! cluster's secret: on an open cluster, any client could send such a field.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use serde::{Deserialize, Serialize};
use weir_catalog::log::{PartitionId, UserId};
use weir_columns::recoded::Effort;
use weir_kafka::Storable;
use weir_runtime::faults::reached;

use super::Route;
use crate::sequencer::{Claim, Fate, StreamEnd};
use crate::staging::{Haste, Pending, ValidBatch};
use crate::{broker::Broker, recoded};

/// The field with a parcel, or with its receipt. Apache Kafka's own tags count up from 0.
const PARCEL_TAG: i32 = 22_357;
const SIGNATURE_TAG: i32 = 22_358;
/// Each parcel begins with this, so that its signature is good for nothing else.
const PREAMBLE: &[u8] = b"relay";

/// After this come the runs, and then the batches that go as they were sent. Each has its own in the order of the labels.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    user: UserId,
    pub haste: Haste,
    /// The version of the sender's layout.
    pub layout_version: u64,
    labels: Vec<Label>,
    /// The size of each partition's run of stored batches.
    runs: Vec<(PartitionId, usize)>,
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
    is_as_sent: bool,
}

/// The leader's answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// One for each batch.
    pub fates: Vec<Fate>,
    /// How long answers must [wait](crate::intake) for now.
    pub delay: Duration,
}

/// A parcel that has yet to be coded.
pub(super) struct Draft {
    manifest: Manifest,
    /// Each with the offset that follows it.
    runs: BTreeMap<PartitionId, (Vec<u8>, i64)>,
    as_sent: Vec<u8>,
}

impl Draft {
    pub fn new(broker: &Broker, user: UserId, batches: &[Pending], haste: Haste) -> Draft {
        let (mut coder, flights) = (broker.relay.coder.borrow_mut(), broker.relay.flights.borrow());
        let (mut runs, mut as_sent) = (BTreeMap::<_, (Vec<u8>, i64)>::new(), Vec::new());
        coder.follow(broker.meta.version());
        let label = |Pending { batch, .. }: &Pending| {
            let is_as_sent = batch.storable.is_relayed_as_sent();
            if is_as_sent {
                as_sent.extend_from_slice(batch.storable.sent().bytes());
            } else {
                let (run, offset) = runs.entry(batch.partition).or_default();
                *offset = coder.store(&[&batch.storable], *offset, 0, run);
            }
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
                is_as_sent,
            }
        };
        let (labels, layout_version) = (batches.iter().map(label).collect(), broker.view.borrow().layout.version);
        // Whether the leader is quiet is for it to say.
        let haste = if haste == Haste::Quiet { Haste::OnBeat } else { haste };
        Draft { manifest: Manifest { user, haste, layout_version, labels, runs: Vec::new() }, runs, as_sent }
    }

    pub async fn into_request(self, broker: &Broker) -> ProduceRequest {
        let Draft { mut manifest, runs, as_sent } = self;
        let (partitions, mut runs): (Vec<_>, Vec<_>) =
            runs.into_iter().map(|(id, (run, _))| (id, Bytes::from(run))).unzip();
        if broker.host.now() >= broker.relay.plain_until.get() {
            let ranges = partitions.iter().zip(runs).map(|(&partition, run)| (partition, vec![run])).collect();
            let coded = recoded::encode(broker, ranges, Effort::KeysOnly).await;
            if coded.iter().any(|it| !it.dictionary.is_empty()) {
                reached("log-relays-with-dictionary");
            }
            runs = coded.into_iter().flat_map(|coded| coded.pieces).collect();
        }
        manifest.runs = partitions.into_iter().zip(runs.iter().map(Bytes::len)).collect();
        let mut parcel = postcard::to_extend(&manifest, PREAMBLE.to_vec()).expect("it has only plain fields");
        runs.iter().for_each(|run| parcel.extend_from_slice(run));
        parcel.extend(as_sent);
        broker.meta.vitals().carry(parcel.len());
        let signature = Bytes::copy_from_slice(&broker.meta.realm().prove(&parcel));
        let fields = [(PARCEL_TAG, parcel.into()), (SIGNATURE_TAG, signature)];
        ProduceRequest::default().with_unknown_tagged_fields(fields.into())
    }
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
    /// Fails if a dictionary cannot be read. The sender then loses its connection, and does without for a while.
    pub async fn unpack(&self, broker: &Broker, mut contents: Bytes) -> Result<Vec<ValidBatch>> {
        let cut = |&(_, bytes): &(_, usize)| (bytes <= contents.len()).then(|| contents.split_to(bytes));
        let runs = self.runs.iter().map(cut).collect::<Option<_>>().context("a parcel is cut short")?;
        let runs = broker.patiently(recoded::decode(broker, runs)).await??;
        let mut runs = BTreeMap::from_iter(self.runs.iter().map(|&(partition, _)| partition).zip(runs));
        let mut reader = broker.take_reader();
        let unpack = |label: &Label| {
            let storable = match label.is_as_sent {
                true => Storable::take_sent(&mut contents, &mut reader)?,
                false => Storable::take_stored(runs.entry(label.partition).or_default(), label.records)?,
            };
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
                storable,
            })
        };
        let batches = self.labels.iter().map(unpack).collect();
        reader.close();
        broker.spare_reader.set(Some(reader));
        batches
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
