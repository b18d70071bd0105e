//! Keeps a refusal from making an idempotent producer store other batches twice.
//!
//! After a final error, librdkafka and Java's client begin a new epoch, and number afresh the batches that they still
//! hold. librdkafka also does after "out of order". If one of those batches is stored already, nothing tells its copy
//! from new records. So a client that was told to send something again is refused nothing until it has done so.

use std::time::Duration;

use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_kafka::ErrorCode::{DuplicateSequenceNumber, NotEnoughReplicas, UnknownProducerId};
use weir_kafka::{Batch, ErrorCode};
use weir_runtime::{Moment, faults::reached};

/// A client may send this many more requests before it heeds an answer. After them, a partition's batches come in order.
const UNHEEDING_REQUESTS: u8 = 5;
/// Time for the retries of other partitions. Clients back off for up to a second.
const RETRY_TIME: Duration = Duration::from_secs(5);

/// Whether one connection's producer may still wonder what became of a batch.
#[derive(Default)]
pub(crate) struct Doubt {
    requests_left: u8,
    until: Moment,
}

impl Doubt {
    /// Sees each answer to an idempotent producer, in order, and makes its refusals retriable while there is doubt.
    pub fn screen(&mut self, response: &mut ProduceResponse, asked_at: Moment, now: Moment) {
        let answers = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses);
        let errors = answers.filter_map(|answer| Some((ErrorCode::try_from_code(answer.error_code)?, answer)));
        // A duplicate is a success. A forgotten producer is in no doubt, and librdkafka stops if it hears so on a retry.
        let errors = errors.filter(|(code, _)| !matches!(code, DuplicateSequenceNumber | UnknownProducerId));
        // Even if this attempt stored nothing, an earlier one may have.
        let (retries, refusals): (Vec<_>, Vec<_>) = errors.partition(|(code, _)| code.is_retriable());

        let is_in_doubt = !retries.is_empty() || self.requests_left > 0 || asked_at < self.until;
        self.requests_left = self.requests_left.saturating_sub(1);
        if !retries.is_empty() {
            *self = Doubt { requests_left: UNHEEDING_REQUESTS, until: now + RETRY_TIME };
        }
        for (code, answer) in refusals.into_iter().filter(|_| is_in_doubt) {
            reached("log-defers-refusal");
            let message = format!("nothing was stored ({code}). Send it again, after the batches that came before it");
            (answer.error_code, answer.error_message) = (NotEnoughReplicas.code(), Some(message.into()));
        }
    }
}

/// Whether `request` is an idempotent producer's. Others have no epochs.
pub(crate) fn is_idempotent(request: &ProduceRequest) -> bool {
    let mut records =
        request.topic_data.iter().flat_map(|topic| &topic.partition_data).flat_map(|it| it.records.clone());
    records.any(|mut bytes| matches!(Batch::split_from(&mut bytes), Ok(Some(batch)) if batch.sequence().is_some()))
}
