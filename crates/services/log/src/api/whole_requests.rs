//! Serves the producers for which a request [fails as a whole](crate::habits::Habits::fails_requests_whole).

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_catalog::log::PartitionId;
use weir_kafka::ErrorCode;

use super::keyless::LastBatches;
use super::produce::{Check, judge_repeats};
use crate::sequencer::{self, Fate, Offer};
use crate::{broker::Broker, door::Guest, doubt::Sent, staging::ValidBatch};

/// A connection that has written to more partitions starts afresh.
const MOST_SETTLED: usize = 4096;
/// No client should be set to give up sooner. kafkajs keeps its connection when it does.
pub(super) const SLOW_ANSWER: Duration = Duration::from_secs(1);

/// The partitions in which none of a connection's failed requests can have stored a batch, since a later one has succeeded.
#[derive(Default)]
pub(crate) struct Settled {
    /// With another layout, the client may have been to another broker.
    layout_version: u64,
    partitions: BTreeSet<PartitionId>,
    last_batches: LastBatches,
}

impl Settled {
    /// To be given back only if the whole request succeeds.
    pub fn take(broker: &Broker, guest: &Guest) -> Settled {
        let (settled, layout_version) = (guest.settled.take(), broker.view.borrow().layout.version);
        let holds = settled.layout_version == layout_version && settled.partitions.len() <= MOST_SETTLED;
        if holds { settled } else { Settled { layout_version, ..Settled::default() } }
    }

    /// Whether `batches` may be a retry that has [strayed](crate::strays), so that none is to be stored yet.
    pub(super) async fn may_have_strayed(
        &mut self,
        broker: &Rc<Broker>,
        guest: &Guest,
        batches: &[ValidBatch],
    ) -> bool {
        self.last_batches.may_be_repeated(broker, guest, batches).await
    }

    /// Says that the answer has taken so long that the client may have stopped waiting for it.
    pub(super) fn doubt_answer(&mut self) {
        self.last_batches = LastBatches::default();
    }

    /// Fails if any batch of `request` would, so that none need be stored. It then gives the fates of `batches`.
    ///
    /// Otherwise two calls could each get the next number of one partition. Neither could then ever succeed, nor could any
    /// later one. Only progress depends on this: each leader still judges its batches.
    ///
    /// The client may be another than it seems, and heed each answer. So no batch gets the error of another, and one that is
    /// stored already is acknowledged: its producer might otherwise send it again under a new id.
    pub(super) async fn try_out(
        &mut self,
        broker: &Rc<Broker>,
        guest: &Guest,
        request: &ProduceRequest,
        batches: &[ValidBatch],
        checks: &[Check],
    ) -> Result<(), Vec<Fate>> {
        let (are_valid, limit) =
            (checks.iter().all(Result::is_ok), broker.view.borrow().layout.limits.max_record_bytes);
        let offers = Vec::from_iter(batches.iter().map(|batch| (batch.partition, batch.offer(limit))));
        let is_settled =
            |(partition, offer): &(_, Offer)| self.partitions.contains(partition) && offer.refusal.is_none();
        if offers.is_empty() {
            return Err(Vec::new());
        } else if are_valid && offers.iter().all(is_settled) {
            return Ok(());
        }
        self.partitions.extend(batches.iter().map(|batch| batch.partition));
        let foreseeing = async {
            let _slot = guest.allowance.history_read().await;
            sequencer::foresee(broker, &offers).await
        };
        let unread = |_| vec![Fate::Unsequenced; offers.len()];
        let fates = broker.patiently(foreseeing).await.map_err(unread)?;
        let fates = judge_repeats(broker, guest, request, checks, fates).await;
        if are_valid && fates.iter().all(|fate| matches!(fate, Fate::Appended(_) | Fate::Repeated(_))) {
            return Ok(());
        }
        Err(fates.into_iter().map(|fate| if let Fate::Appended(_) = fate { Fate::Withheld } else { fate }).collect())
    }
}

/// `fates` has one for each check that passed.
pub(super) fn mark_withheld(streams: &mut [Option<Sent>], checks: &[Check], fates: &[Fate]) {
    let valid = streams.iter_mut().zip(checks).filter(|(_, check)| check.is_ok());
    for ((sent, _), fate) in valid.zip(fates) {
        sent.iter_mut().for_each(|sent| sent.is_withheld = *fate == Fate::Withheld);
    }
}

/// kafkajs heeds only the first error of an answer. If that were retriable, it would send the same call for ever.
pub(super) fn put_final_errors_first(response: &mut ProduceResponse) {
    let is_final = |it: &PartitionProduceResponse| {
        ErrorCode::try_from_code(it.error_code).is_some_and(|code| !code.is_retriable())
    };
    response.responses.iter_mut().for_each(|topic| topic.partition_responses.sort_by_key(|it| !is_final(it)));
    response.responses.sort_by_key(|topic| !topic.partition_responses.first().is_some_and(is_final));
}

/// kafkajs can come to know its one leader by that broker's other id. It then finds no records for it, sends a request
/// without any, and would report them as stored. This answer has it ask who leads.
pub(super) fn refuse_empty(guest: &Guest) -> ProduceResponse {
    guest.habits.has_mixed_up_ids.set(true);
    let refusal = PartitionProduceResponse::default().with_error_code(ErrorCode::NotLeaderOrFollower.code());
    ProduceResponse::default()
        .with_responses(vec![TopicProduceResponse::default().with_partition_responses(vec![refusal])])
}
