use std::{cell::RefCell, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{FutureExt, ready};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse};
use weir_catalog::log::{Fate, NewProducer, PartitionId, ProducerId, Sequence, StagedBatch};
use weir_kafka::{Batch, BatchError, ErrorCode};
use weir_runtime::faults::reached;
use weir_security::Rights;

use super::{Answer, Call, Failure, rights::check_producer};
use crate::{broker::Broker, pace::Pace};

/// After a flush has taken this long, the stores are full or away, and further writes are refused.
const STUCK: Duration = Duration::from_secs(5);

/// Validates and stages a request's batches. The answer waits for their flush.
pub(super) async fn begin<'a>(
    broker: &'a Broker,
    pace: &'a RefCell<Pace>,
    rights: Rights,
    call: Call,
    mut request: ProduceRequest,
) -> Result<Answer<'a>> {
    let host = &broker.host;
    let deadline = host.now() + Duration::from_millis(request.timeout_ms.clamp(1_000, 30_000) as u64);
    let admission = admit(broker, rights, &request).await;
    let (mut batches, mut checks) = (Vec::new(), Vec::new());
    for topic in &mut request.topic_data {
        for data in &mut topic.partition_data {
            checks.push(admission.clone().and_then(|()| {
                let partition = broker.view.borrow().find_led(&topic.name, data.index)?;
                batches.push(validate(broker, partition, data.records.take().unwrap_or_default())?);
                Ok(partition)
            }));
        }
    }
    if request.acks == 0 {
        let _ = (!batches.is_empty()).then(|| broker.staging.push(batches, false));
        // Such a client hears of trouble only by losing its connection.
        ensure!(checks.iter().all(Result::is_ok), "a batch that asked for no answer was refused");
        return Ok(ready(Ok(None)).boxed_local());
    }
    let is_held_up = pace.borrow_mut().on_request(host.now());
    let flushed = (!batches.is_empty()).then(|| broker.staging.push(batches, is_held_up));
    Ok(Box::pin(async move {
        let fates = match flushed {
            Some(flushed) => tokio::select! {
                biased;
                fates = flushed => fates.ok(),
                () = host.sleep_until(deadline) => None,
                () = broker.isolation() => None,
            },
            None => None,
        };
        pace.borrow_mut().on_answer(host.now());
        call.encode(&response(broker, request, checks, fates.unwrap_or_default()))
    }))
}

/// Waits until the broker can take the request, or says why it cannot.
async fn admit(broker: &Broker, rights: Rights, request: &ProduceRequest) -> Result<(), Failure> {
    check_producer(rights)?;
    if !(-1..=1).contains(&request.acks) {
        return Err(ErrorCode::InvalidRequiredAcks.into());
    }
    let is_all_led = request.topic_data.iter().all(|topic| {
        topic.partition_data.iter().all(|data| broker.view.borrow().find_led(&topic.name, data.index).is_ok())
    });
    if !is_all_led {
        // The client may know better than this broker.
        broker.refresh_layout().await.map_err(|_| ErrorCode::NotLeaderOrFollower)?;
    }
    let is_stuck = broker.staging.flushing_since.get().is_some_and(|since| broker.host.now() - since > STUCK);
    if is_stuck || broker.host.timeout(STUCK, broker.staging.wait_for_room()).await.is_err() {
        reached("log-refuses-while-stuck");
        let message = "too few stores are up and have free space; nothing was stored. See `weir status`";
        return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
    }
    Ok(())
}

fn validate(broker: &Broker, partition: PartitionId, mut bytes: Bytes) -> Result<(StagedBatch, Bytes), BatchError> {
    let batch = Batch::split_from(&mut bytes)?.ok_or(BatchError::Corrupt("it is cut short"))?;
    if !bytes.is_empty() {
        return Err(BatchError::Invalid("a request may hold only one batch for a partition"));
    }
    let max_timestamp = broker.with_reader(|reader| reader.validate(&batch, broker.settings.max_record_bytes))?;
    let sequence = batch.sequence().map(|sent| Sequence {
        producer: ProducerId(sent.producer),
        epoch: sent.epoch,
        first: sent.first as u32,
    });
    let (bytes, records) = (batch.bytes().len() as u32, batch.record_count() as u32);
    Ok((StagedBatch { partition, bytes, records, max_timestamp, sequence }, batch.bytes().clone()))
}

/// `fates` has one for each check that passed, or none if the flush is taking too long.
fn response(
    broker: &Broker,
    request: ProduceRequest,
    checks: Vec<Result<PartitionId, Failure>>,
    fates: Vec<Fate>,
) -> ProduceResponse {
    let (mut checks, mut fates) = (checks.into_iter(), fates.into_iter());
    let mut answer = |index| {
        let outcome = checks.next().expect("each partition was checked");
        let outcome = outcome.and_then(|partition| Ok((partition, offset_of(fates.next())?)));
        let answer = PartitionProduceResponse::default().with_index(index);
        match outcome {
            Ok((id, offset)) => {
                answer.with_base_offset(offset).with_log_start_offset(broker.view.borrow().bounds(id).start)
            }
            Err(failure) => {
                answer.with_base_offset(-1).with_error_code(failure.code.code()).with_error_message(failure.message)
            }
        }
    };
    let topics = request.topic_data.into_iter().map(|topic| {
        let answers = topic.partition_data.iter().map(|data| answer(data.index)).collect();
        TopicProduceResponse::default().with_name(topic.name).with_partition_responses(answers)
    });
    ProduceResponse::default().with_responses(topics.collect())
}

fn offset_of(fate: Option<Fate>) -> Result<i64, ErrorCode> {
    match fate {
        Some(Fate::Appended(offset) | Fate::Repeated(offset)) => Ok(offset),
        Some(Fate::RepeatedLongAgo) => Err(ErrorCode::DuplicateSequenceNumber),
        Some(Fate::OutOfOrder) => Err(ErrorCode::OutOfOrderSequenceNumber),
        Some(Fate::StaleEpoch) => Err(ErrorCode::InvalidProducerEpoch),
        Some(Fate::UnknownProducer) => Err(ErrorCode::UnknownProducerId),
        Some(Fate::NotLeader) => Err(ErrorCode::NotLeaderOrFollower),
        // The batch may yet be committed, so this must be neither a success nor a final failure.
        None => {
            reached("log-outcome-unknown");
            Err(ErrorCode::RequestTimedOut)
        }
    }
}

impl From<BatchError> for Failure {
    fn from(error: BatchError) -> Failure {
        let code = match error {
            BatchError::Corrupt(_) => ErrorCode::CorruptMessage,
            BatchError::Invalid(_) => ErrorCode::InvalidRecord,
            BatchError::UnsupportedFormat(_) => ErrorCode::UnsupportedForMessageFormat,
            BatchError::UnknownCodec(_) => ErrorCode::UnsupportedCompressionType,
            BatchError::TooLarge { .. } => ErrorCode::MessageTooLarge,
        };
        Failure::new(code, error)
    }
}

pub(super) async fn new_producer(broker: &Broker, request: InitProducerIdRequest) -> InitProducerIdResponse {
    let refusal = |code: ErrorCode| {
        InitProducerIdResponse::default()
            .with_error_code(code.code())
            .with_producer_id((-1).into())
            .with_producer_epoch(-1)
    };
    if request.transactional_id.is_some_and(|id| !id.is_empty()) {
        return refusal(ErrorCode::UnsupportedVersion);
    }
    match broker.patiently(broker.meta.execute(NewProducer)).await {
        Ok(Some(ProducerId(id))) => InitProducerIdResponse::default().with_producer_id(id.into()),
        Ok(None) | Err(_) => refusal(ErrorCode::CoordinatorLoadInProgress),
    }
}
