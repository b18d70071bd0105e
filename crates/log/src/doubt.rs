//! Keeps a refusal from making an idempotent producer store other batches twice.
//!
//! After a final error, librdkafka and Java's client begin a new epoch, and number afresh the batches that they still
//! hold. librdkafka also does after "out of order". If one of those batches is stored already, nothing tells its copy
//! from new records. So a client that was told to send something again is refused nothing until it has done so.
//! Another broker may have told it that, so it hears of a gap only once it has shown that it will not fill it.

use std::time::Duration;

use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_kafka::ErrorCode::{DuplicateSequenceNumber, NotEnoughReplicas, OutOfOrderSequenceNumber, UnknownProducerId};
use weir_kafka::{Batch, ErrorCode, Sequence};
use weir_runtime::{Moment, faults::reached};

/// A client may send this many more requests before it heeds an answer. After them, a partition's batches come in order.
const UNHEEDING_REQUESTS: u8 = 5;
/// Time for the retries of other partitions. Clients back off for up to a second.
const RETRY_TIME: Duration = Duration::from_secs(5);
/// A batch behind a gap is put off at least so often. One that overtook another by chance does not keep doing that.
const GAP_TRIES: u32 = 2;
/// Bounds a connection's memory. A client with more gaps than this at once hears of the others straight away.
const MOST_GAPS: usize = 256;
const GAP_MEMORY: Duration = Duration::from_secs(120);

/// Whether one connection's producer may still wonder what became of a batch.
#[derive(Default)]
pub(crate) struct Doubt {
    requests_left: u8,
    until: Moment,
    gaps: Vec<Gap>,
}

/// A batch that came before its turn.
struct Gap {
    partition: i32,
    sequence: Sequence,
    tries: u32,
    since: Moment,
}

impl Doubt {
    /// Sees each answer to an idempotent producer, in order, and makes its refusals retriable while there is doubt.
    pub fn screen(&mut self, response: &mut ProduceResponse, sent: &[Option<Sequence>], asked_at: Moment, now: Moment) {
        let answers = response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses).zip(sent);
        let errors = answers.filter_map(|(it, sent)| Some((ErrorCode::try_from_code(it.error_code)?, (it, sent))));
        // A duplicate is a success. A forgotten producer is in no doubt, and librdkafka stops if it hears so on a retry.
        let errors = errors.filter(|(code, _)| !matches!(code, DuplicateSequenceNumber | UnknownProducerId));
        // Even if this attempt stored nothing, an earlier one may have.
        let (retries, refusals): (Vec<_>, Vec<_>) = errors.partition(|(code, _)| code.is_retriable());

        let is_in_doubt = !retries.is_empty() || self.requests_left > 0 || asked_at < self.until;
        self.requests_left = self.requests_left.saturating_sub(1);
        if !retries.is_empty() {
            (self.requests_left, self.until) = (UNHEEDING_REQUESTS, now + RETRY_TIME);
        }
        for (code, (answer, sent)) in refusals {
            let gap = sent.filter(|_| code == OutOfOrderSequenceNumber);
            if gap.is_some_and(|sequence| self.may_be_filled(answer.index, sequence, now)) || is_in_doubt {
                reached("log-defers-refusal");
                let message = format!("nothing was stored ({code}). Send it again, after the batches before it");
                (answer.error_code, answer.error_message) = (NotEnoughReplicas.code(), Some(message.into()));
            }
        }
    }

    /// Notes one more try of a batch behind a gap.
    fn may_be_filled(&mut self, partition: i32, sequence: Sequence, now: Moment) -> bool {
        self.gaps.retain(|gap| now - gap.since < GAP_MEMORY);
        let has_room = self.gaps.len() < MOST_GAPS;
        let Some(gap) = self.gaps.iter_mut().find(|gap| (gap.partition, gap.sequence) == (partition, sequence)) else {
            self.gaps.extend(has_room.then_some(Gap { partition, sequence, tries: 1, since: now }));
            return has_room;
        };
        gap.tries += 1;
        gap.tries <= GAP_TRIES || now - gap.since < RETRY_TIME
    }
}

/// The place in its producer's stream of each partition's batch. Only an idempotent producer's has one, or epochs.
pub(crate) fn sequences(request: &ProduceRequest) -> Vec<Option<Sequence>> {
    let partitions = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
    partitions.map(|it| Batch::split_from(&mut it.records.clone()?).ok()??.sequence()).collect()
}
