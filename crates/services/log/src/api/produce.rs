use std::{cell::RefCell, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{FutureExt, ready};
use futures::{StreamExt, stream};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    ApiKey, InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse,
};
use tokio::sync::oneshot;
use weir_catalog::log::{Late, NewProducer, PartitionId, ProducerId, StreamId};
use weir_kafka::{Batch, BatchError, ErrorCode, Validation};
use weir_runtime::{Moment, faults::reached, version::ClusterVersion};
use weir_security::{Right, Rights};

use super::whole_requests::{self, Settled};
use super::{Answer, Call, Failure, Line, carryover, late_batches, new_epochs, relayed, rights, rules::Inspector};
use crate::sequencer::{Claim, Fate};
use crate::{broker::Broker, door::Guest, doubt, expansion::Expansion, memory::Held, pace::Pace, staging::ValidBatch};
use crate::{cores, cores::Checked, relay, relay::Route, repeats::Resent, staging::Haste, view::Reach};

/// After a flush has taken this long, the stores are full or away, and further writes are refused.
const STUCK: Duration = Duration::from_secs(5);
/// So many of a request's batches are compared with the log at a time.
pub(super) const PARALLEL_JUDGEMENTS: usize = 16;

/// Validates and stages a request's batches. The answer waits for their flush.
pub(super) async fn begin<'a>(
    broker: &'a Rc<Broker>,
    guest: &'a Guest,
    pace: &'a RefCell<Pace>,
    line: Line,
    rights: Rights,
    call: Call,
    frame: Bytes,
) -> Result<Answer<'a>> {
    let (host, frame_bytes) = (&broker.host, frame.len());
    broker.load.add_request(frame_bytes);
    let (request, held) = call.decode_for::<ProduceRequest>(guest, frame)?;
    if relay::parcel::is_in(&request) {
        return Box::pin(relayed::begin(broker, guest, call, &request)).await;
    } else if guest.habits.fails_requests_whole(call.version) && request.topic_data.is_empty() && request.acks != 0 {
        return Ok(ready(call.encode(&whole_requests::refuse_empty(guest))).boxed_local());
    }
    let timeout = Duration::from_millis(request.timeout_ms.clamp(1_000, 30_000) as u64);
    let (asked_at, mut streams) = (host.now(), doubt::streams_of(&request));
    let route = match (relay::plain::user_of(&request, guest), guest.habits.reach(ApiKey::Produce, call.version)) {
        (Some(user), _) => Route::Relayed { user, since: u64::MAX },
        (None, Reach::Led) if broker.is_near(guest) => Route::InZone,
        (None, Reach::Led) => Route::AfterMove,
        (None, Reach::All) => Route::Always,
    };
    let (mut valid, mut checks) = check_all(broker, guest, &rights, &request, route, frame_bytes, timeout / 2).await;
    let (is_relayed, mut duplicates) = (route.relayed_for().is_some(), None);
    if !is_relayed && let Err(late) = late_batches::check(broker, guest, line, &valid.batches).await {
        ensure!(late == Late::Undated, late);
        let refusal = Box::new(Failure::new(ErrorCode::NotEnoughReplicas, late.to_string()));
        checks.iter_mut().filter(|check| check.is_ok()).for_each(|check| *check = Err(refusal.clone()));
        valid = ValidBatches::default();
    }
    if !is_relayed && valid.batches.iter().any(new_epochs::begins_epoch) {
        let refusing = new_epochs::refuse_duplicates(broker, guest, &mut valid.batches, &mut checks, timeout / 2);
        duplicates = Some(Box::pin(refusing).await);
    }
    let valid_streams = streams.iter().zip(&checks).filter_map(|(stream, check)| check.is_ok().then_some(stream));
    carryover::mark(broker, guest, valid.batches.iter_mut().zip(valid_streams)).await;
    let mut settled = guest.habits.fails_requests_whole(call.version).then(|| Settled::take(broker, guest));
    let mut foreseen = None;
    if let Some(known) = &mut settled
        && Box::pin(known.may_have_strayed(broker, guest, &valid.batches)).await
    {
        reached("log-holds-back-strays");
        // Nothing is stored, so all that is known still holds.
        guest.settled.set(settled.take().unwrap_or_default());
        let fates = vec![Fate::Withheld; valid.batches.len()];
        whole_requests::mark_withheld(&mut streams, &checks, &fates);
        (valid, foreseen) = (ValidBatches::default(), Some(fates));
    }
    if let Some(settled) = &mut settled
        && streams.iter().flatten().count() > 1
        && let Err(fates) = Box::pin(settled.try_out(broker, guest, &request, &valid.batches, &checks)).await
    {
        reached("log-refuses-request-whole");
        whole_requests::mark_withheld(&mut streams, &checks, &fates);
        (valid, foreseen) = (ValidBatches::default(), Some(fates));
    }
    rights::confirm(guest, &rights)?;
    let checked_at = host.now();
    let mut wanted = Haste::OnBeat;
    if request.acks != 0 {
        wanted = pace.borrow_mut().on_request(broker, checked_at, frame_bytes);
        let leaders = valid.batches.iter().map(|batch| relay::next_stop(broker, batch));
        pace.borrow_mut().spread_haste(broker, guest.allowance.user, leaders, wanted);
    }
    // A relayed batch has waited for a flush already.
    let haste = broker.cadence.on_request(checked_at, frame_bytes).max(if is_relayed { Haste::Urgent } else { wanted });
    let (ValidBatches { batches, recoded, .. }, mut flushed) = (valid, None);
    if !batches.is_empty() {
        // Each has a slice of the request, which keeps all of that in memory.
        let memory_bytes = frame_bytes + recoded.iter().map(Held::bytes).sum::<usize>();
        flushed = stage(broker, guest, batches, memory_bytes, haste).await;
        for check in checks.iter_mut().filter(|check| check.is_ok() && flushed.is_none()) {
            *check = Err(refuse_while_stuck().into());
        }
    }
    drop(recoded);
    if request.acks == 0 {
        checks.iter().for_each(|check| broker.settings.metrics.note_batch(check.as_ref().err().map(|it| it.code)));
        // Such a client hears of trouble only by losing its connection.
        ensure!(foreseen.is_none() && checks.iter().all(Result::is_ok), "a batch that asked for no answer was refused");
        return Ok(ready(Ok(None)).boxed_local());
    }
    let deadline = host.now() + timeout;
    Ok(Box::pin(async move {
        let _held = held;
        let is_refused_whole = foreseen.is_some();
        let fates = match flushed {
            Some(flushed) => wait_for(broker, flushed, deadline).await,
            None => foreseen,
        };
        let may_wait = !is_relayed && pace.borrow().can_be_slowed();
        let slowing = if may_wait { broker.intake.delay(host.now()).min(timeout / 3) } else { Duration::ZERO };
        if !slowing.is_zero() {
            reached("log-slows-producer");
            _ = host.timeout(asked_at + slowing - host.now(), broker.dismissal.notified()).await;
        }
        pace.borrow_mut().on_answer(host.now());
        let fates = judge_repeats(broker, guest, &request, &checks, fates.unwrap_or_default()).await;
        let is_astray = route != Route::InZone && guest.whereabouts.broker(&broker.view.borrow().layout).is_some();
        let hints = |fate| is_astray || route != Route::InZone && matches!(fate, Fate::Relayed(_));
        let mut response =
            response(broker, request, checks, fates, hints).with_throttle_time_ms(slowing.as_millis() as i32);
        let mut answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        if let Some(mut settled) = settled.filter(|_| answers.all(|it| it.error_code == 0)) {
            if host.now() - asked_at >= whole_requests::SLOW_ANSWER {
                settled.doubt_answer();
            }
            guest.settled.set(settled);
        }
        // Only the broker to which a client talks knows what it may be in doubt about.
        if streams.iter().any(Option::is_some) && !is_relayed {
            let mut gaps = broker.gaps.borrow_mut();
            let (doubt, gaps) = (&mut guest.doubt.borrow_mut(), gaps.entry(guest.allowance.user).or_default());
            doubt::screen(&mut response, &streams, doubt, gaps, asked_at, host.now());
        }
        if let Some(duplicates) = duplicates {
            duplicates.note_answer(broker, guest, &response);
        }
        if is_refused_whole {
            whole_requests::put_final_errors_first(&mut response);
        }
        if !is_relayed {
            let (metrics, answers) =
                (&broker.settings.metrics, response.responses.iter().flat_map(|it| &it.partition_responses));
            answers.for_each(|answer| metrics.note_batch(ErrorCode::try_from_code(answer.error_code)));
            metrics.note_wait(host.now() - asked_at, slowing);
        }
        call.encode(&response)
    }))
}

/// What is to be stored of one request.
#[derive(Default)]
struct ValidBatches<'a> {
    batches: Vec<ValidBatch>,
    /// Their size, which may be more than the request's, but not more than the largest request's.
    bytes: usize,
    /// The memory that they take besides the request.
    recoded: Vec<Held<'a>>,
}

/// Where a valid batch goes, and what to answer if it [breaks a rule](Fate::BreaksRule). Or else what is wrong with it.
pub(super) type Check = Result<(PartitionId, Option<Box<Failure>>), Box<Failure>>;

/// Waits until there is room for the batches, and gives what will tell their fates. Without that, none was taken.
pub(super) async fn stage(
    broker: &Rc<Broker>,
    guest: &Guest,
    batches: Vec<ValidBatch>,
    memory_bytes: usize,
    haste: Haste,
) -> Option<oneshot::Receiver<Vec<Fate>>> {
    let pushing = async {
        if let Some(relayed) = batches.iter().find(|it| relay::target(broker, it.partition, it.route).is_some()) {
            broker.relay.wait_for_room(relayed.user).await;
        }
        let divert = |pending| relay::divert(broker, pending, haste);
        Some(broker.staging.push(&guest.allowance, batches, memory_bytes, haste, divert).await)
    };
    broker.host.timeout(STUCK, pushing).await.ok()?
}

/// Gives nothing if the flush is taking too long.
pub(super) async fn wait_for(
    broker: &Broker,
    flushed: oneshot::Receiver<Vec<Fate>>,
    deadline: Moment,
) -> Option<Vec<Fate>> {
    tokio::select! {
        biased;
        fates = flushed => fates.ok(),
        () = broker.host.sleep_until(deadline) => None,
        () = broker.isolation() => None,
    }
}

pub(super) fn is_stuck(broker: &Broker) -> bool {
    broker.staging.flushing_since.get().is_some_and(|since| broker.host.now() - since > STUCK)
}

fn refuse_while_stuck() -> Failure {
    reached("log-refuses-while-stuck");
    let message = "too few stores are up and have free space, or this user writes more than they can take; nothing \
                   was stored. See `weir status`";
    Failure::new(ErrorCode::NotEnoughReplicas, message)
}

/// Takes the valid batches out of `request`, and says for each of its entries where it goes or what is wrong with it.
///
/// Once the checks have taken `patience`, the rest are left for the client's retry. It would soon have gone anyway.
async fn check_all<'a>(
    broker: &Broker,
    guest: &'a Guest,
    rights: &Rights,
    request: &ProduceRequest,
    route: Route,
    frame_bytes: usize,
    patience: Duration,
) -> (ValidBatches<'a>, Vec<Check>) {
    let mut inspector = Inspector::new(broker, guest);
    let mut admission = admit(broker, request, route).await;
    let entries = || request.topic_data.iter().flat_map(|topic| &topic.partition_data);
    let (began, is_large, mut checked) = (broker.host.now(), frame_bytes >= broker.settings.parallel_bytes, Vec::new());
    if is_large && admission.is_ok() && rights.allow_some(Right::Produce) {
        let with_limit = |batch: Batch| (batch.clone(), largest_record(broker, &batch));
        checked = Box::pin(cores::check(broker, entries().map(|data| only_batch(data).ok().map(with_limit)))).await;
    }
    let _held = guest.memory.hold(checked.iter().flatten().map(|it| it.storable.own_bytes()).sum());

    let (count, mut checked) = (entries().count(), checked.into_iter());
    let mut valid = ValidBatches { batches: Vec::with_capacity(count), ..ValidBatches::default() };
    let mut checks = Vec::with_capacity(count);
    for topic in &request.topic_data {
        let permission = rights::admit(guest, Right::Produce, &topic.name);
        for data in &topic.partition_data {
            let checked = checked.next().flatten();
            let check = async {
                permission.clone()?;
                admission.clone()?;
                let partition = find_writable(broker, &topic.name, data.index, route)?;
                guest.allowance.charge(data.records.as_ref().map_or(0, Bytes::len));
                let checked = match checked {
                    Some(checked) => checked,
                    None => validate(broker, guest, &only_batch(data)?).await?,
                };
                let inspect = async |batch: &Batch, latest| inspector.check(&topic.name, batch, latest).await;
                let breach = accept(broker, guest, route, partition, checked, inspect, &mut valid).await?;
                relay::plain::read_marks(valid.batches.last_mut().expect("it was accepted"), data);
                Ok((partition, breach.map(Box::new)))
            };
            checks.push(check.await.map_err(Box::<Failure>::new));
            if admission.is_ok() && broker.host.now() - began > patience {
                let message = "there was no time to decompress this batch; nothing of it was stored. Send it again";
                admission = Err(Failure::new(ErrorCode::RequestTimedOut, message));
            }
        }
    }
    if is_large {
        broker.cores.note_checks(began, broker.host.now());
    }
    (valid, checks)
}

/// Finds a partition that this broker leads, or whose batches it relays.
fn find_writable(broker: &Broker, topic: &str, number: i32, route: Route) -> Result<PartitionId, ErrorCode> {
    let view = broker.view.borrow();
    let partition = view.find(topic, number)?;
    let is_writable = view.leads(partition) || relay::target(broker, partition, route).is_some();
    if is_writable { Ok(partition) } else { Err(ErrorCode::NotLeaderOrFollower) }
}

/// Says why the broker cannot take the request, if it cannot.
async fn admit(broker: &Broker, request: &ProduceRequest, route: Route) -> Result<(), Failure> {
    if !(-1..=1).contains(&request.acks) {
        return Err(ErrorCode::InvalidRequiredAcks.into());
    }
    if broker.intake.is_closed() {
        reached("log-refuses-for-lack-of-room");
        let message = "the disks have no more room for input; nothing was stored. See `weir status`";
        return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
    }
    let is_all_led = request.topic_data.iter().all(|topic| {
        topic.partition_data.iter().all(|data| find_writable(broker, &topic.name, data.index, route).is_ok())
    });
    if !is_all_led {
        // The client may know better than this broker.
        let refusal =
            |_| if broker.is_held_up() { refuse_while_stuck() } else { ErrorCode::NotLeaderOrFollower.into() };
        broker.refresh_layout().await.map_err(refusal)?;
    }
    let has_moved = |topic: &TopicProduceData| {
        let find = |number| broker.view.borrow().find_led(&topic.name, number);
        topic.partition_data.iter().any(|data| find(data.index) == Err(ErrorCode::NotLeaderOrFollower))
    };
    match is_stuck(broker) {
        // Only this error makes a client look for the leader.
        true if request.topic_data.iter().any(has_moved) => Err(ErrorCode::NotLeaderOrFollower.into()),
        true => Err(refuse_while_stuck()),
        false => Ok(()),
    }
}

fn only_batch(data: &PartitionProduceData) -> Result<Batch, BatchError> {
    let mut bytes = data.records.clone().unwrap_or_default();
    let batch = Batch::split_from(&mut bytes)?.ok_or(BatchError::Corrupt("it is cut short"))?;
    bytes.is_empty().then_some(batch).ok_or(BatchError::Invalid("a request may hold only one batch for a partition"))
}

async fn validate(broker: &Broker, guest: &Guest, batch: &Batch) -> Result<Checked, BatchError> {
    let mut expansion = Expansion::new(broker, guest, batch);
    let mut validation = Validation::begin(expansion.reader(), batch, largest_record(broker, batch))?;
    if validation.recompresses() {
        expansion.allow_recompression();
    }
    expansion.run(|reader| validation.step(reader)).await?;
    Ok(validation.into())
}

/// Adds a batch to `valid`, and gives what `inspect` has to say of it.
async fn accept<'a>(
    broker: &Broker,
    guest: &'a Guest,
    route: Route,
    partition: PartitionId,
    Checked { storable, max_timestamp, largest_record_bytes }: Checked,
    inspect: impl AsyncFnOnce(&Batch, i64) -> Result<Option<Failure>, Failure>,
    valid: &mut ValidBatches<'a>,
) -> Result<Option<Failure>, Failure> {
    let wrapping = relay::target(broker, partition, route).map_or(0, |_| relay::WRAPPING_BYTES);
    let (bytes, limit) = (storable.size().max(storable.own_bytes()), broker.settings.max_batch_bytes - wrapping);
    if bytes > limit {
        return Err(BatchError::TooLarge { what: "a batch, once compressed again,", limit }.into());
    } else if valid.bytes + bytes > limit {
        let message = "the request's batches grew too large when they were compressed again; nothing of this one was \
                       stored. Send it again";
        return Err(Failure::new(ErrorCode::RequestTimedOut, message));
    }
    let held = (storable.own_bytes() > 0).then(|| guest.memory.hold(storable.own_bytes()));
    let batch = storable.sent();
    let breach = inspect(batch, max_timestamp).await?;
    valid.bytes += bytes;
    valid.recoded.extend(held);
    let (records, breaks_rule) = (batch.record_count() as u32, breach.is_some());
    let user = route.relayed_for().unwrap_or(guest.allowance.user);
    let claim = batch.sequence().map(|sent| {
        let stream = StreamId { user, producer: ProducerId(sent.producer) };
        let is_second = broker.meta.version() >= ClusterVersion::SECOND;
        let checksum = if is_second { batch.timeless_checksum() } else { batch.checksum() };
        Claim {
            stream,
            epoch: sent.epoch,
            first: sent.first as u32,
            records,
            checksum,
            former_checksum: Some(batch.checksum()),
        }
    });
    let batch = ValidBatch {
        partition,
        user,
        records,
        claim,
        largest_record_bytes,
        breaks_rule,
        route,
        carries_on: false,
        compared_with: None,
        max_timestamp,
        storable,
    };
    valid.batches.push(batch);
    Ok(breach)
}

/// An idempotent batch may be the retry of one that was stored under a higher limit. Only the sequencer can tell.
fn largest_record(broker: &Broker, batch: &Batch) -> usize {
    let layout = &broker.view.borrow().layout;
    layout.limits.max_record_bytes.max(batch.sequence().map_or(0, |_| layout.former_max_record_bytes))
}

/// Compares with the log each batch that has an old sequence number, but not the checksum that went with it.
pub(super) async fn judge_repeats(
    broker: &Rc<Broker>,
    guest: &Guest,
    request: &ProduceRequest,
    checks: &[Check],
    fates: Vec<Fate>,
) -> Vec<Fate> {
    if !fates.iter().any(|fate| matches!(fate, Fate::Reused(_))) {
        return fates;
    }
    // A search of the log goes by the view's ends, which lag where this broker does not lead.
    if checks.iter().flatten().any(|&(partition, _)| !broker.view.borrow().leads(partition)) {
        let named =
            request.topic_data.iter().flat_map(|it| it.partition_data.iter().map(|data| (&**it.name, data.index)));
        if Box::pin(broker.refresh(&Vec::from_iter(named))).await.is_err() {
            return fates;
        }
    }
    let user = relay::plain::user_of(request, guest).unwrap_or(guest.allowance.user);
    let sent = request.topic_data.iter().flat_map(|topic| &topic.partition_data).zip(checks);
    let valid = sent.filter_map(|(data, check)| Some((data.records.clone()?, check.as_ref().ok()?.0)));
    let judging = valid.zip(fates).map(async |((mut bytes, partition), fate)| {
        let Fate::Reused(offset) = fate else { return fate };
        let batch = Batch::split_from(&mut bytes).ok().flatten().expect("it was validated");
        Box::pin(Resent { broker, guest, user, partition, batch }.judge(offset)).await
    });
    Box::pin(stream::iter(judging).buffered(PARALLEL_JUDGEMENTS).collect()).await
}

/// `fates` has one for each check that passed, or none if the flush is taking too long. `hints` says after which of
/// them the client should ask again who leads.
fn response(
    broker: &Broker,
    request: ProduceRequest,
    checks: Vec<Check>,
    fates: Vec<Fate>,
    hints: impl Fn(Fate) -> bool,
) -> ProduceResponse {
    let (mut checks, mut fates) = (checks.into_iter(), fates.into_iter());
    let mut answer = |index| {
        let check = checks.next().expect("each partition was checked");
        // Without this, Java takes "unknown producer" for a passing doubt, and retries until its record fails.
        let start = check.as_ref().map_or(-1, |&(partition, _)| broker.view.borrow().bounds(partition).earliest());
        let answer = PartitionProduceResponse::default().with_index(index).with_log_start_offset(start);
        let fate = check.as_ref().ok().and_then(|_| fates.next());
        match check.map_err(|it| *it).and_then(|(_, breach)| offset_of(fate, breach.map(|it| *it))) {
            // Weir's own producer then asks who leads. Other clients read no message without an error.
            Ok(offset) if fate.is_some_and(&hints) => {
                answer.with_base_offset(offset).with_error_message(Some("stored, but another broker is nearer".into()))
            }
            Ok(offset) => answer.with_base_offset(offset),
            Err(Failure { code, message, records }) => answer
                .with_base_offset(-1)
                .with_error_code(code.code())
                .with_error_message(message)
                .with_record_errors(records),
        }
    };
    let topics = request.topic_data.into_iter().map(|topic| {
        let answers = topic.partition_data.iter().map(|data| answer(data.index)).collect();
        TopicProduceResponse::default().with_name(topic.name).with_partition_responses(answers)
    });
    ProduceResponse::default().with_responses(topics.collect())
}

fn offset_of(fate: Option<Fate>, breach: Option<Failure>) -> Result<i64, Failure> {
    let code = match fate {
        Some(Fate::Appended(offset) | Fate::Repeated(offset) | Fate::Relayed(Ok(offset))) => return Ok(offset),
        Some(Fate::Relayed(Err(code))) => return Err(breach.filter(|it| it.code == code).unwrap_or(code.into())),
        Some(Fate::OutOfOrder) => ErrorCode::OutOfOrderSequenceNumber,
        Some(Fate::StaleEpoch) => ErrorCode::InvalidProducerEpoch,
        Some(Fate::UnknownProducer) => ErrorCode::UnknownProducerId,
        Some(Fate::NotLeader) => ErrorCode::NotLeaderOrFollower,
        Some(Fate::Stuck) => return Err(refuse_while_stuck()),
        Some(Fate::BreaksRule) => return Err(breach.expect("only a batch that breaks a rule has this fate")),
        Some(Fate::TooLarge) => {
            let message = "a record is larger than `max_record_kib` allows; nothing of its batch was stored";
            return Err(Failure::new(ErrorCode::MessageTooLarge, message));
        }
        // Kafka has no code for this. All clients take this one to mean that nothing was stored, and retry.
        Some(Fate::Unsequenced) => {
            let message = "the producers' sequence numbers could not be read from the stores in time; nothing was \
                           stored. See `weir status`";
            return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
        }
        Some(Fate::Uncompared) => {
            let message = "the batch begins a new epoch, and could not yet be compared with its producer's latest \
                           batches; nothing was stored. Send it again";
            return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
        }
        Some(Fate::Withheld) => {
            let message = "another batch of the request has failed, or this one may repeat records in another \
                           partition; nothing of it was stored. Send it again";
            return Err(Failure::new(ErrorCode::NotEnoughReplicas, message));
        }
        // The batch may yet be committed, so this must be neither a success nor a final failure.
        None | Some(Fate::Unknown | Fate::Reused(_)) => {
            reached("log-outcome-unknown");
            ErrorCode::RequestTimedOut
        }
    };
    Err(code.into())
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

pub(super) async fn new_producer(
    broker: &Broker,
    guest: &Guest,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let refusal = |code: ErrorCode| {
        InitProducerIdResponse::default()
            .with_error_code(code.code())
            .with_producer_id((-1).into())
            .with_producer_epoch(-1)
    };
    if request.transactional_id.is_some_and(|id| !id.is_empty()) {
        return refusal(ErrorCode::UnsupportedVersion);
    }
    match broker.execute_for(guest, NewProducer).await {
        Ok(ProducerId(id)) => InitProducerIdResponse::default().with_producer_id(id.into()),
        Err(_) => refusal(ErrorCode::CoordinatorLoadInProgress),
    }
}
