//! Serves the producers for which a request [fails as a whole](crate::habits::Habits::fails_requests_whole).

use std::{collections::BTreeSet, rc::Rc};

use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use weir_catalog::log::PartitionId;
use weir_kafka::ErrorCode;

use super::Failure;
use super::produce::{Check, judge_repeats, offset_of, refuse_while_stuck};
use crate::{broker::Broker, door::Guest, sequencer, staging::ValidBatch};

/// A connection that has written to more partitions starts afresh.
const MOST_SETTLED: usize = 4096;

/// The partitions in which none of a connection's failed requests can have stored a batch, since a later one has succeeded.
#[derive(Default)]
pub(crate) struct Settled {
    /// With another layout, the client may have been to another broker.
    layout_version: u64,
    partitions: BTreeSet<PartitionId>,
}

impl Settled {
    /// To be given back only if the whole request succeeds.
    pub fn take(broker: &Broker, guest: &Guest) -> Settled {
        let (settled, layout_version) = (guest.settled.take(), broker.view.borrow().layout.version);
        let holds = settled.layout_version == layout_version && settled.partitions.len() <= MOST_SETTLED;
        if holds { settled } else { Settled { layout_version, partitions: BTreeSet::new() } }
    }

    /// Fails if any batch of `request` would, so that none need be stored.
    ///
    /// Otherwise two calls could each get the next number of one partition. Neither could then ever succeed, nor could any
    /// later one. Only progress depends on this: each leader still judges its batches.
    pub(super) async fn try_out(
        &mut self,
        broker: &Rc<Broker>,
        guest: &Guest,
        request: &ProduceRequest,
        batches: &[ValidBatch],
        checks: &[Check],
    ) -> Result<(), Box<Failure>> {
        let passed: Vec<_> = checks.iter().cloned().collect::<Result<_, _>>()?;
        let limit = broker.view.borrow().layout.limits.max_record_bytes;
        let offers = Vec::from_iter(batches.iter().map(|batch| (batch.partition, batch.offer(limit))));
        if offers.iter().all(|(partition, offer)| self.partitions.contains(partition) && offer.refusal.is_none()) {
            return Ok(());
        }
        self.partitions.extend(batches.iter().map(|batch| batch.partition));
        let foreseeing = async {
            let _slot = guest.allowance.history_read().await;
            sequencer::foresee(broker, &offers).await
        };
        let fates = broker.patiently(foreseeing).await.map_err(|_| refuse_while_stuck())?;
        // A search of the log goes by the view's ends, which lag where this broker does not lead.
        let named =
            request.topic_data.iter().flat_map(|it| it.partition_data.iter().map(|data| (&**it.name, data.index)));
        broker.refresh(&Vec::from_iter(named)).await.map_err(|_| refuse_while_stuck())?;
        for (fate, (_, breach)) in judge_repeats(broker, guest, request, checks, fates).await.into_iter().zip(passed) {
            offset_of(Some(fate), breach.map(|it| *it))?;
        }
        Ok(())
    }
}

/// kafkajs can come to know its one leader by that broker's other id. It then finds no records for it, sends a request
/// without any, and would report them as stored. This answer has it ask who leads.
pub(super) fn refuse_empty(guest: &Guest) -> ProduceResponse {
    guest.habits.has_mixed_up_ids.set(true);
    let refusal = PartitionProduceResponse::default().with_error_code(ErrorCode::NotLeaderOrFollower.code());
    ProduceResponse::default()
        .with_responses(vec![TopicProduceResponse::default().with_partition_responses(vec![refusal])])
}
