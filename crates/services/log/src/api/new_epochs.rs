//! Compares each batch that begins a producer's new epoch with the log, and refuses [duplicates](crate::duplicates).
//!
//! The broker to which the client talks does so, whoever leads, before it reads the connection's next request. The leader
//! then stores the batch only if the producer's stream is still [as it was](ValidBatch::compared_with).

use std::{ops::Range, rc::Rc, time::Duration};

use futures::{StreamExt, stream};
use kafka_protocol::messages::ProduceResponse;
use kafka_protocol::messages::produce_response::BatchIndexAndErrorMessage;
use weir_catalog::log::{FindRecords, Hazard, PartitionId, Ruling, Want};
use weir_kafka::{Batch, ErrorCode};
use weir_runtime::faults::reached;

use super::produce::{Check, PARALLEL_JUDGEMENTS};
use super::{Failure, rules::MOST_NAMED_RECORDS};
use crate::duplicates::{Stored, Suspect};
use crate::sequencer::{self, Claim, StreamEnd};
use crate::{broker::Broker, door::Guest, expansion::Expansion, history, staging::ValidBatch};

const EXPLANATION: &str = "an equal record from this producer is already stored: do not send it again";

/// The batches of one request that were refused, each with its place there.
#[derive(Default)]
pub(super) struct Refused(Vec<(usize, Suspect)>);

/// What the log says of a batch.
enum Finding {
    /// It may be stored if its stream still ends there.
    Passes(StreamEnd),
    /// So many records at its start are duplicates.
    Duplicates(Suspect, usize),
}

/// This is all that an ordinary batch pays.
pub(super) fn begins_epoch(batch: &ValidBatch) -> bool {
    batch.claim.is_some_and(|claim| claim.epoch > 0 && claim.first == 0)
}

/// Takes the duplicates out of `batches`, and fails their `checks`.
pub(super) async fn refuse_duplicates(
    broker: &Rc<Broker>,
    guest: &Guest,
    batches: &mut Vec<ValidBatch>,
    checks: &mut [Check],
    patience: Duration,
) -> Refused {
    let deadline = broker.host.now() + patience;
    let examining = batches.iter().map(async |batch| {
        let (claim, topic) = (batch.claim.filter(|_| begins_epoch(batch))?, guarded_topic(broker, batch.partition)?);
        let examination = Examination { broker, guest, topic, batch, claim };
        let finding = broker.host.timeout(deadline - broker.host.now(), Box::pin(examination.run())).await;
        // Without a finding it passes only if its producer has stored nothing here, and must otherwise be sent again.
        Some(finding.ok().flatten().unwrap_or(Finding::Passes(StreamEnd::default())))
    });
    let findings: Vec<_> = stream::iter(examining).buffered(PARALLEL_JUDGEMENTS).collect().await;
    let mut outcomes = checks.iter_mut().enumerate().filter(|(_, check)| check.is_ok()).zip(findings);
    let (mut refused, mut nameable) = (Refused::default(), MOST_NAMED_RECORDS);
    batches.retain_mut(|batch| {
        let ((place, check), finding) = outcomes.next().expect("each valid batch has a check");
        match finding {
            None => {}
            Some(Finding::Passes(end)) => batch.compared_with = Some(end),
            Some(Finding::Duplicates(suspect, count)) => {
                // Clients take a record that is left out for sound. With none named, they blame all.
                let named = if count <= nameable { count } else { 0 };
                nameable -= named;
                *check = Err(Box::new(refusal(count, named)));
                refused.0.push((place, suspect));
            }
        }
        check.is_ok()
    });
    refused
}

impl Refused {
    /// Sees the answer as it leaves.
    pub fn note_answer(self, broker: &Broker, guest: &Guest, response: &ProduceResponse) {
        let mut answers = response.responses.iter().flat_map(|topic| &topic.partition_responses).enumerate();
        for (place, suspect) in self.0 {
            if answers.find(|it| it.0 == place).is_some_and(|it| it.1.error_code == ErrorCode::InvalidRecord.code()) {
                broker.suspects.borrow_mut().entry(guest.allowance.user).or_default().note_told(suspect);
            }
        }
    }
}

/// The name of the partition's topic, unless the job tolerates repeats there. A refusal could then only do harm.
fn guarded_topic(broker: &Broker, partition: PartitionId) -> Option<String> {
    let layout = &broker.view.borrow().layout;
    let (topic, _) = layout.name_of(partition)?;
    (!layout.rules.is_tolerated(topic, Hazard::Repeats)).then(|| topic.to_owned())
}

fn refusal(duplicates: usize, named: usize) -> Failure {
    let message = format!(
        "the producer has begun a new epoch, and this batch starts with {duplicates} record(s) equal to ones that it has \
         already stored; nothing more was stored. Do not send those again. See \"Duplicates in a new epoch\" in docs/log.md"
    );
    let record = BatchIndexAndErrorMessage::default().with_batch_index_error_message(Some(EXPLANATION.into()));
    let records = (0..named as i32).map(|place| record.clone().with_batch_index(place)).collect();
    Failure { records, ..Failure::new(ErrorCode::InvalidRecord, message) }
}

struct Examination<'a> {
    broker: &'a Rc<Broker>,
    guest: &'a Guest,
    topic: String,
    batch: &'a ValidBatch,
    claim: Claim,
}

impl Examination<'_> {
    /// Gives nothing if it cannot tell yet.
    async fn run(&self) -> Option<Finding> {
        let Examination { broker, guest, batch, claim, .. } = *self;
        let slot = guest.allowance.history_read().await;
        let (end, recent) = sequencer::recent_batches(broker, batch.partition, claim.stream).await.ok()?;
        if claim.epoch <= end.epoch || recent.is_empty() {
            return Some(Finding::Passes(end));
        }
        let (mut sent, mut timestamp) = (Vec::new(), None);
        let _sent = guest.memory.hold(size_of::<u64>() * batch.records as usize);
        self.fingerprint(batch.storable.sent(), |_, its_timestamp, fingerprint| {
            timestamp.get_or_insert(its_timestamp);
            sent.push(fingerprint);
        })
        .await?;
        if !self.may_have(&recent, timestamp?).await {
            return Some(Finding::Passes(end));
        }
        drop(slot);
        let _stored = guest.memory.hold(size_of::<u64>() * recent.iter().map(|it| it.clone().count()).sum::<usize>());
        let stored = self.read(&recent).await?;
        let duplicates = stored.count_leading(&sent);
        if duplicates == 0 {
            return Some(Finding::Passes(end));
        } else if broker.view.borrow().layout.rules.on(&self.topic, Hazard::Repeats) == Ruling::Undecided {
            return None;
        }
        let (producer, epoch) = (claim.stream.producer, claim.epoch);
        let suspect = Suspect { producer, partition: batch.partition, epoch, first_record: sent[0] };
        let is_refused = self.judge(suspect, &stored);
        Some(if is_refused { Finding::Duplicates(suspect, duplicates) } else { Finding::Passes(end) })
    }

    /// Whether it is refused. Either way the status counts it.
    fn judge(&self, suspect: Suspect, stored: &Stored) -> bool {
        let mut suspects = self.broker.suspects.borrow_mut();
        let verdict = suspects.entry(self.guest.allowance.user).or_default().judge(suspect, stored.has_equal_records());
        if !verdict.is_retry {
            self.broker.refusals.count_duplicate(&self.topic, verdict.is_refused);
        }
        verdict.is_refused
    }

    /// Whether the catalog's part of the index allows for a record with `timestamp` in `ranges`.
    ///
    /// A producer that has been idle has later timestamps now, so nothing need be fetched from a bucket. Even the index's
    /// pages may lie there.
    async fn may_have(&self, ranges: &[Range<i64>], timestamp: i64) -> bool {
        let wants = ranges.iter().map(|range| Want { timestamp, ..self.want(range.start) });
        let found = self.broker.meta.query(FindRecords(wants.collect())).await;
        ranges.iter().zip(found).any(|(range, (_, entries))| entries.iter().any(|entry| entry.base_offset < range.end))
    }

    /// The records at `ranges`, which rise, but for those that retention or compaction has deleted.
    async fn read(&self, ranges: &[Range<i64>]) -> Option<Stored> {
        reached("log-reads-batches-before-new-epoch");
        let (mut fingerprints, mut next) = (Vec::new(), 0);
        while let Some(from) = ranges.iter().find(|range| range.end > next).map(|range| range.start.max(next)) {
            let (stretches, _held) = history::read(self.broker, self.guest, &[self.want(from)], 1).await.ok()?;
            next = self.broker.view.borrow().bounds(self.batch.partition).start;
            for batch in stretches[0].batches() {
                if ranges.iter().any(|range| range.start < batch.next_offset() && batch.base_offset() < range.end) {
                    let is_wanted = |offset| ranges.iter().any(|range| range.contains(&offset)) && offset >= from;
                    let keep = |offset, _, fingerprint| fingerprints.extend(is_wanted(offset).then_some(fingerprint));
                    self.fingerprint(&batch, keep).await?;
                }
                next = next.max(batch.next_offset());
            }
            if next <= from {
                return None;
            }
        }
        Some(Stored::new(fingerprints))
    }

    fn want(&self, offset: i64) -> Want {
        Want { partition: self.batch.partition, offset, timestamp: i64::MIN, bytes: 1 }
    }

    async fn fingerprint(&self, batch: &Batch, mut visit: impl FnMut(i64, i64, u64)) -> Option<()> {
        let mut expansion = Expansion::new(self.broker, self.guest, batch);
        expansion.reader().open(batch, i64::MIN).ok()?;
        expansion.run(|reader| reader.step_fingerprints(&mut visit)).await.ok()
    }
}
