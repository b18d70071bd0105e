//! Keeps a refusal from making an idempotent producer store other batches twice.
//!
//! After a final error, librdkafka and Java's client begin a new epoch, and number afresh the batches that they still
//! hold. librdkafka also does after "out of order". If one of those batches is stored already, its copy
//! can at best be [refused](crate::duplicates). So a client that was told to send something again is refused nothing until it has done so
//! ([`Doubt`]). Another broker may have told it that, so it hears of a gap only once it has shown that it will not fill
//! it ([`Gaps`]).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_catalog::Tokenizer;
use weir_kafka::ErrorCode::{CorruptMessage, NotEnoughReplicas, OutOfOrderSequenceNumber, UnknownProducerId};
use weir_kafka::{Batch, ErrorCode, Sequence};
use weir_runtime::{Moment, faults::reached};

/// A client may send this many more requests before it heeds an answer. After them, a partition's batches come in order.
const UNHEEDING_REQUESTS: u8 = 5;
/// Time for the retries of other partitions. Clients back off for up to a second.
const RETRY_TIME: Duration = Duration::from_secs(5);
/// For each user: about 2 MiB. Further gaps wait until there is room to count their tries.
const MOST_GAPS: usize = 16_384;
/// For each connection.
const MOST_UNBEGUN: usize = 64;
/// Producers that have gone leave their gaps behind. So a full table is emptied, but no more often than this.
const FULL_TABLE_TIME: Duration = Duration::from_secs(60);

/// The batches of one producer for one partition, in one epoch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stream {
    producer: i64,
    epoch: i16,
    topic_hash: u64,
    partition: i32,
}

/// A batch's stream, and its place in that.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub stream: Stream,
    /// The sequence number of its first record.
    first: i32,
    /// Whether it is [known not to be stored](crate::sequencer::Fate::Withheld), so that its error leaves no doubt.
    pub is_withheld: bool,
}

/// The stream of each batch in `request`. Only an idempotent producer's batches have one.
pub(crate) fn streams_of(request: &ProduceRequest) -> Vec<Option<Sent>> {
    let streams = request.topic_data.iter().flat_map(|topic| {
        let topic_hash = Tokenizer::new(0).bytes(topic.name.as_bytes()).0;
        topic.partition_data.iter().map(move |data| {
            let Sequence { producer, epoch, first } =
                Batch::split_from(&mut data.records.clone()?).ok()??.sequence()?;
            let stream = Stream { producer, epoch, topic_hash, partition: data.index };
            Some(Sent { stream, first, is_withheld: false })
        })
    });
    streams.collect()
}

/// Makes the refusals in `response` retriable, if it is too early for them. `streams` are those of its request.
pub(crate) fn screen(
    response: &mut ProduceResponse,
    streams: &[Option<Sent>],
    doubt: &mut Doubt,
    gaps: &mut Gaps,
    asked_at: Moment,
    now: Moment,
) {
    for (answer, sent) in answers(response).zip(streams) {
        sent.iter().for_each(|&sent| doubt.track_beginning(sent, answer));
    }
    let telling = answers(response).zip(streams).filter(|(_, sent)| !sent.is_some_and(|sent| sent.is_withheld));
    let errors = Vec::from_iter(telling.filter_map(|(answer, _)| ErrorCode::try_from_code(answer.error_code)));
    let is_in_doubt = doubt.note(&errors, asked_at, now);
    for (answer, sent) in answers(response).zip(streams) {
        let error = ErrorCode::try_from_code(answer.error_code);
        let may_be_filled = sent.is_some_and(|sent| gaps.note(sent, error, asked_at, now));
        if let Some(code) = error.filter(|&code| is_refusal(code) && (is_in_doubt || may_be_filled)) {
            reached("log-defers-refusal");
            let message = format!("nothing was stored ({code}). Send it again, after the batches that came before it");
            (answer.error_code, answer.error_message) = (NotEnoughReplicas.code(), Some(message.into()));
            answer.record_errors.clear();
        }
    }
}

fn answers(response: &mut ProduceResponse) -> impl Iterator<Item = &mut PartitionProduceResponse> {
    response.responses.iter_mut().flat_map(|topic| &mut topic.partition_responses)
}

/// Whether a client may begin a new epoch on `code`, and can as well hear it later.
fn is_refusal(code: ErrorCode) -> bool {
    match code {
        // A forgotten producer is in no doubt, and librdkafka stops if it hears so on a retry.
        UnknownProducerId => false,
        // Java sends such a batch again, but librdkafka gives it up.
        CorruptMessage => true,
        _ => !code.is_retriable(),
    }
}

/// Whether one connection's producer may still wonder what became of a batch.
#[derive(Default)]
pub(crate) struct Doubt {
    requests_left: u8,
    until: Moment,
    /// The streams whose first batch is to be sent again.
    unbegun: BTreeSet<Stream>,
}

impl Doubt {
    /// A producer that the log may have forgotten is told so, unless it begins at 0. But if it has tried to, its later
    /// batches only lie behind a gap.
    fn track_beginning(&mut self, Sent { stream, first, .. }: Sent, answer: &mut PartitionProduceResponse) {
        let is_first = first == 0;
        match ErrorCode::try_from_code(answer.error_code) {
            Some(UnknownProducerId) if !is_first && self.unbegun.contains(&stream) => {
                answer.error_code = OutOfOrderSequenceNumber.code();
            }
            Some(code) if code.is_retriable() => {
                if is_first && self.unbegun.len() < MOST_UNBEGUN {
                    self.unbegun.insert(stream);
                }
            }
            _ => _ = self.unbegun.remove(&stream),
        }
    }

    /// Sees the errors of each answer, in order, and says whether there is doubt.
    fn note(&mut self, errors: &[ErrorCode], asked_at: Moment, now: Moment) -> bool {
        // Even if this attempt stored nothing, an earlier one may have.
        let all_retry = errors.iter().any(|&code| code.is_retriable() && !is_refusal(code));
        let is_in_doubt = all_retry || self.requests_left > 0 || asked_at < self.until;
        self.requests_left = self.requests_left.saturating_sub(1);
        // A refusal that is put off must not prolong the doubt, or it would never be told.
        if all_retry || (!is_in_doubt && errors.contains(&CorruptMessage)) {
            (self.requests_left, self.until) = (UNHEEDING_REQUESTS, now + RETRY_TIME);
        }
        is_in_doubt
    }
}

/// The streams of one user whose latest batch on this broker, by any connection, lay behind a gap.
#[derive(Default)]
pub(crate) struct Gaps {
    by_stream: BTreeMap<Stream, Gap>,
    kept_until: Moment,
}

/// How a stream's batches have come before their turn. They may differ from try to try.
struct Gap {
    tries: u8,
    since: Moment,
    last_counted: Moment,
    /// The sequence number that all of them have had, unless they differ.
    sole: Option<i32>,
}

impl Gaps {
    /// Whether the client has had to heed a gap in `stream`, and has still sent nothing that comes before it.
    pub fn is_insisted_on(&self, stream: Stream) -> bool {
        self.by_stream.get(&stream).is_some_and(|gap| gap.tries >= UNHEEDING_REQUESTS)
    }

    /// Whether it has sent no other batch of the stream either, all that while.
    pub fn is_alone(&self, Sent { stream, first, .. }: Sent) -> bool {
        self.by_stream.get(&stream).is_some_and(|gap| gap.sole == Some(first))
    }

    /// Sees each answer to a stream, and says whether that has a gap which its client may yet fill.
    fn note(
        &mut self,
        Sent { stream, first, .. }: Sent,
        error: Option<ErrorCode>,
        asked_at: Moment,
        now: Moment,
    ) -> bool {
        if error != Some(OutOfOrderSequenceNumber) {
            self.by_stream.remove(&stream);
            return false;
        }
        // To lack room, or to forget, only puts the news off. To give it early could double records.
        if self.by_stream.len() >= MOST_GAPS && !self.by_stream.contains_key(&stream) {
            if now < self.kept_until {
                return true;
            }
            *self = Gaps { by_stream: BTreeMap::new(), kept_until: now + FULL_TABLE_TIME };
        }
        let new = Gap { tries: 0, since: now, last_counted: asked_at, sole: Some(first) };
        let gap = self.by_stream.entry(stream).or_insert(new);
        gap.sole.take_if(|sole| *sole != first);
        // Requests that were under way together are one try. A broker that was paused finds many, on dead connections too.
        if asked_at < gap.last_counted && gap.tries <= UNHEEDING_REQUESTS {
            return true;
        }
        (gap.tries, gap.last_counted) = (gap.tries.saturating_add(1), now);
        gap.tries <= UNHEEDING_REQUESTS || now - gap.since < RETRY_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_too_many_gaps_none_is_reported_early_and_each_is_in_the_end() {
        let (mut gaps, count) = (Gaps::default(), 4 * MOST_GAPS as i64);
        let mut untold = Vec::from_iter(0..count);
        for second in 0..600 {
            let now = Moment::default() + Duration::from_secs(second);
            untold.retain(|&producer| {
                let stream = Stream { producer, epoch: 0, topic_hash: 0, partition: 0 };
                gaps.note(Sent { stream, first: 1, is_withheld: false }, Some(OutOfOrderSequenceNumber), now, now)
            });
            assert!(gaps.by_stream.len() <= MOST_GAPS);
            assert!(second >= RETRY_TIME.as_secs() || untold.len() as i64 == count);
        }
        assert!(untold.is_empty());
    }
}
