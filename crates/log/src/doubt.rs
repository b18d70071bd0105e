//! Keeps a refusal from making an idempotent producer store other batches twice.
//!
//! After a final error, librdkafka and Java's client begin a new epoch, and number afresh the batches that they still
//! hold. librdkafka also does after "out of order". If one of those batches is stored already, nothing tells its copy
//! from new records. So a client that was told to send something again is refused nothing until it has done so.
//! Another broker may have told it that, so it hears of a gap only once it has shown that it will not fill it.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_catalog::Tokenizer;
use weir_kafka::ErrorCode::{DuplicateSequenceNumber, NotEnoughReplicas, OutOfOrderSequenceNumber, UnknownProducerId};
use weir_kafka::{Batch, ErrorCode};
use weir_runtime::{Moment, faults::reached};

/// A client may send this many more requests before it heeds an answer. After them, a partition's batches come in order.
const UNHEEDING_REQUESTS: u8 = 5;
/// Time for the retries of other partitions. Clients back off for up to a second.
const RETRY_TIME: Duration = Duration::from_secs(5);
/// Bounds a connection's memory. A client with more gaps than this at once hears of the others straight away.
const MOST_GAPS: usize = 256;

/// Whether one connection's producer may still wonder what became of a batch.
#[derive(Default)]
pub(crate) struct Doubt {
    requests_left: u8,
    until: Moment,
    /// By the topic's hash and the partition, until that has another answer.
    gaps: BTreeMap<(u64, i32), Gap>,
}

/// How a partition's batches have come before their turn.
struct Gap {
    tries: u8,
    since: Moment,
}

impl Doubt {
    /// Sees each answer to an idempotent producer, in order, and makes its refusals retriable while there is doubt.
    pub fn screen(&mut self, response: &mut ProduceResponse, asked_at: Moment, now: Moment) {
        let mut errors = Vec::new();
        for topic in &mut response.responses {
            let name = Tokenizer::new(0).bytes(topic.name.as_bytes()).0;
            for answer in &mut topic.partition_responses {
                let code = ErrorCode::try_from_code(answer.error_code);
                let may_be_filled = self.note_gap((name, answer.index), code == Some(OutOfOrderSequenceNumber), now);
                errors.extend(code.map(|code| (code, (answer, may_be_filled))));
            }
        }
        // A duplicate is a success. A forgotten producer is in no doubt, and librdkafka stops if it hears so on a retry.
        let errors =
            errors.into_iter().filter(|(code, _)| !matches!(code, DuplicateSequenceNumber | UnknownProducerId));
        // Even if this attempt stored nothing, an earlier one may have.
        let (retries, refusals): (Vec<_>, Vec<_>) = errors.partition(|(code, _)| code.is_retriable());

        let is_in_doubt = !retries.is_empty() || self.requests_left > 0 || asked_at < self.until;
        self.requests_left = self.requests_left.saturating_sub(1);
        if !retries.is_empty() {
            (self.requests_left, self.until) = (UNHEEDING_REQUESTS, now + RETRY_TIME);
        }
        for (code, (answer, _)) in refusals.into_iter().filter(|(_, (_, may_be_filled))| is_in_doubt || *may_be_filled)
        {
            reached("log-defers-refusal");
            let message = format!("nothing was stored ({code}). Send it again, after the batches that came before it");
            (answer.error_code, answer.error_message) = (NotEnoughReplicas.code(), Some(message.into()));
        }
    }

    /// Says whether `partition` has a gap that the client may yet fill. Its batches may differ from try to try.
    fn note_gap(&mut self, partition: (u64, i32), has_gap: bool, now: Moment) -> bool {
        let gap = self.gaps.remove(&partition).unwrap_or(Gap { tries: 0, since: now });
        if !has_gap {
            return false;
        }
        let (may_be_filled, has_room) =
            (gap.tries < UNHEEDING_REQUESTS || now - gap.since < RETRY_TIME, self.gaps.len() < MOST_GAPS);
        if has_room {
            self.gaps.insert(partition, Gap { tries: gap.tries.saturating_add(1), ..gap });
        }
        may_be_filled && has_room
    }
}

/// Whether `request` is an idempotent producer's. Others have no epochs.
pub(crate) fn is_idempotent(request: &ProduceRequest) -> bool {
    let mut records =
        request.topic_data.iter().flat_map(|topic| &topic.partition_data).flat_map(|it| it.records.clone());
    records.any(|mut bytes| matches!(Batch::split_from(&mut bytes), Ok(Some(batch)) if batch.sequence().is_some()))
}
