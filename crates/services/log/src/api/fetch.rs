//! A fetch waits first, for records and then for the stores, and takes nothing from the broker's memory until it has no
//! more to wait for. So what it holds while it waits is its request, and what [`history::read`] has found room for.

use std::collections::{BTreeMap, BTreeSet};
use std::{pin::pin, rc::Rc, time::Duration};

use anyhow::Result;
use futures::FutureExt;
use futures::future::{maybe_done, select};
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{
    FetchRequest, FetchResponse, TopicName,
    fetch_request::{FetchPartition, FetchTopic},
};
use weir_catalog::log::{PartitionId, Want};
use weir_health::timeouts::BEAT;
use weir_kafka::{Batch, BatchBuilder, Compression, ErrorCode, HINDERED_TAG, MOST_FOOTPRINT, ORIGIN_TAG};
use weir_runtime::faults::{planted, reached};

use super::{epochs, rights, text};
use crate::allowance::{Allowance, LOOKUP_WORK};
use crate::{
    broker::Broker,
    door::Guest,
    history,
    restoring::{Literacy, restore},
    stretch::Stretch,
    view::{Naming, Reach},
};

const LARGEST_RESPONSE: usize = 16 << 20;
const LONGEST_WAIT_MS: i32 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Less than this for a partition is not worth a read from the stores.
const SMALLEST_SHARE: usize = 64 << 10;

/// One partition of a fetch.
struct Cursor {
    partition: PartitionId,
    offset: i64,
    max_bytes: usize,
    /// The most that a batch takes in the answer.
    size_of: fn(&Batch) -> usize,
}

type Cursors = Vec<Result<Cursor, ErrorCode>>;

/// There are no fetch sessions: the response's session id of 0 tells clients to send whole requests.
pub(super) async fn fetch(
    broker: &Rc<Broker>,
    guest: &Guest,
    reach: Reach,
    mut request: FetchRequest,
    version: i16,
) -> Result<FetchResponse> {
    name_topics(broker, &mut request).await?;
    let (withheld, literacy) = (rights::withhold_records(guest, &mut request), Literacy::of(&request));
    let mut response = fetch_as_stored(broker, guest, reach, request).await?;
    restore(broker, guest, literacy, &mut response).await?;
    response.responses.extend(withheld);
    if literacy != Literacy::Kafka && broker.hinders_producers() {
        response.unknown_tagged_fields.insert(HINDERED_TAG, Default::default());
    }
    if literacy != Literacy::Kafka && broker.store.lacks_bucket() {
        response.unknown_tagged_fields.insert(weir_kafka::NO_BUCKET_TAG, Default::default());
    }
    if guest.habits.rewinds_on_empty_batch(version) && cut_after_empty_batches(&mut response) {
        // It stays where it is until a record follows, and asks again at once.
        broker.host.sleep(POLL_INTERVAL).await;
    }
    let partitions = response.responses.iter().flat_map(|topic| &topic.partitions);
    let bytes = partitions.flat_map(|partition| &partition.records).map(|records| records.len()).sum();
    broker.load.add_bytes(bytes);
    broker.load.add_fetched(if literacy == Literacy::Kafka { 0 } else { bytes });
    broker.meta.vitals().carry(bytes);
    Ok(response)
}

/// Has each batch without records be followed by the mere header of another, as if the answer had been cut to size. All
/// clients pass over that. Gives whether there was any.
fn cut_after_empty_batches(response: &mut FetchResponse) -> bool {
    let mut has_any = false;
    for records in response.responses.iter_mut().flat_map(|it| &mut it.partitions).flat_map(|it| &mut it.records) {
        if let Some(empty) = Batch::all_in(records.clone()).last().filter(|it| it.record_count() == 0) {
            let mut builder = BatchBuilder::default();
            builder.push(0, None, None);
            let mut next = builder.finish(Compression::None, None).bytes().to_vec();
            Batch::place(&mut next, empty.next_offset());
            (*records, has_any) = ([records, &next[..empty.bytes().len()]].concat().into(), true);
        }
    }
    has_any
}

/// Gives the topics that are asked for by id their names, as far as they exist. [`resolve`] checks the ids again.
async fn name_topics(broker: &Broker, request: &mut FetchRequest) -> Result<()> {
    let mut by_id = Vec::from_iter(request.topics.iter_mut().filter(|topic| !topic.topic_id.is_nil()));
    if by_id.iter().any(|topic| broker.view.borrow().topic_name(topic.topic_id, Naming::Own).is_err()) {
        broker.refresh_layout().await?;
    }
    for topic in &mut by_id {
        topic.topic = TopicName(text(broker.view.borrow().topic_name(topic.topic_id, Naming::Own).unwrap_or_default()));
    }
    Ok(())
}

/// Each version has either the name or the id.
pub(super) fn answer_about(topic: &FetchTopic) -> FetchableTopicResponse {
    FetchableTopicResponse::default().with_topic(topic.topic.clone()).with_topic_id(topic.topic_id)
}

async fn fetch_as_stored(
    broker: &Rc<Broker>,
    guest: &Guest,
    reach: Reach,
    request: FetchRequest,
) -> Result<FetchResponse> {
    let allowance = &guest.allowance;
    let mut max_wait = Duration::from_millis(request.max_wait_ms.clamp(0, LONGEST_WAIT_MS) as u64);
    let asks_for_others = || reach == Reach::All && resolve(broker, Reach::Led, &request).iter().any(Result::is_err);
    let has_polled = asks_for_others();
    if has_polled {
        poll_for_records(broker, allowance, &request, std::mem::take(&mut max_wait)).await?;
    }
    let waiting = broker.host.timeout(max_wait, wait_for_records(broker, allowance, reach, &request));
    if planted("log-trusts-stale-view") {
        let _ = waiting.await;
    } else {
        // The answer must have all that was acknowledged before the question, by any broker. A job takes "nothing new"
        // to mean that event time may pass the partition by.
        let (confirming, mut waiting) = (broker.confirm_layout(), pin!(maybe_done(waiting)));
        // A flush that begins meanwhile saves the question, unless the one under way ends the wait first.
        if request.min_bytes > 1 || !broker.is_sequencing.get() {
            let ask_at = broker.host.tick_from(broker.host.now() + max_wait / 3, BEAT);
            select(&mut waiting, broker.host.sleep_until(ask_at)).await;
        }
        futures::try_join!(confirming, waiting.map(Ok))?;
    }

    allowance.take_turn().await;
    let mut cursors = resolve(broker, reach, &request);
    // A partition may have moved away just now. The survey that said so may be older than the question.
    let is_in_doubt = cursors.iter().any(Result::is_err) || !has_polled && asks_for_others();
    if is_in_doubt && !planted("log-trusts-stale-view") {
        // A consumer acts on "out of range" by jumping, so that must not come from a view that lags.
        broker.refresh(&named_in(&request)).await?;
        allowance.take_turn().await;
        cursors = resolve(broker, reach, &request);
    }
    let max_bytes = (request.max_bytes.max(1) as usize).min(LARGEST_RESPONSE);
    broker.tail.borrow_mut().evict(broker.host.now());
    broker.surplus.borrow_mut().evict(broker.host.now());
    let wants = plan_read(broker, guest, &cursors, max_bytes);
    if wants.is_empty() {
        return Ok(respond(broker, guest, request, cursors, BTreeMap::new(), max_bytes));
    }
    let (stretches, _held) = history::read_each(broker, guest, wants, 2 * max_bytes as u64).await;
    if cursors.iter().flatten().any(|it| it.offset < broker.view.borrow().bounds(it.partition).start) {
        // The whole topic may have gone. Its consumer is then to keep its position for the next of that name.
        broker.refresh_layout().await?;
        cursors = resolve(broker, reach, &request);
    }
    // Many waits can end at once. Connections that one answer gets evicted must be gone before the next is made.
    allowance.take_turn().await;
    Ok(respond(broker, guest, request, cursors, stretches, max_bytes))
}

/// This must not wait: nobody pays for the handles that it takes, nor for what they keep in memory.
fn respond(
    broker: &Broker,
    guest @ Guest { growth, .. }: &Guest,
    request: FetchRequest,
    cursors: Cursors,
    mut stretches: history::Outcomes,
    max_bytes: usize,
) -> FetchResponse {
    let mut room = Room { bytes: max_bytes, footprint: MOST_FOOTPRINT, is_untouched: true, taken: (0, 0) };
    let tells_origin = request.unknown_tagged_fields.contains_key(&ORIGIN_TAG);
    let mut answers = cursors.into_iter().map(|cursor| {
        let answered = cursor.and_then(|cursor| {
            let stretch = stretches.remove(&cursor.partition).transpose()?;
            answer(broker, guest, &cursor, tells_origin, stretch, &mut room)
        });
        answered.unwrap_or_else(|code| PartitionData::default().with_error_code(code.code()).with_high_watermark(-1))
    });
    let topics = request.topics.into_iter().map(|topic| {
        let numbers = topic.partitions.iter().map(|asked| asked.partition);
        let answers = numbers.zip(answers.by_ref()).map(|(number, answer)| answer.with_partition_index(number));
        answer_about(&topic).with_partitions(answers.collect())
    });
    let response = FetchResponse::default().with_responses(topics.collect());
    if let Some(ratio) = room.taken.1.checked_div(room.taken.0) {
        growth.set(ratio.max(1));
    }
    response
}

fn asked_in(request: &FetchRequest) -> impl Iterator<Item = (&FetchTopic, &FetchPartition)> {
    request.topics.iter().flat_map(|topic| topic.partitions.iter().map(move |asked| (topic, asked)))
}

fn named_in(request: &FetchRequest) -> Vec<(&str, i32)> {
    asked_in(request).map(|(topic, asked)| (topic.topic.as_str(), asked.partition)).collect()
}

fn resolve(broker: &Broker, reach: Reach, request: &FetchRequest) -> Cursors {
    let (view, mut named) = (broker.view.borrow(), BTreeSet::new());
    let size_of = Literacy::of(request).size_of();
    let cursors = asked_in(request).map(|(topic, asked)| {
        if !topic.topic_id.is_nil() && view.topic_name(topic.topic_id, Naming::Own)? != topic.topic.as_str() {
            return Err(ErrorCode::UnknownTopicId);
        }
        let partition = view.find_within(reach, &topic.topic, asked.partition)?;
        if !named.insert(partition) {
            return Err(ErrorCode::InvalidRequest);
        }
        let bounds = view.bounds(partition);
        if !(bounds.start..=bounds.end).contains(&asked.fetch_offset) {
            return Err(ErrorCode::OffsetOutOfRange);
        }
        let max_bytes = (asked.partition_max_bytes.max(0) as usize).min(LARGEST_RESPONSE);
        Ok(Cursor { partition, offset: asked.fetch_offset, max_bytes, size_of })
    });
    cursors.collect()
}

/// A broker is not told when another's partition grows, so it keeps asking the catalog.
async fn poll_for_records(
    broker: &Broker,
    allowance: &Allowance,
    request: &FetchRequest,
    max_wait: Duration,
) -> Result<()> {
    let deadline = broker.host.now() + max_wait;
    loop {
        broker.refresh(&named_in(request)).await?;
        let (left, waiting) = (deadline - broker.host.now(), wait_for_records(broker, allowance, Reach::All, request));
        if broker.host.timeout(left.min(POLL_INTERVAL), waiting).await.is_ok() || left <= POLL_INTERVAL {
            return Ok(());
        }
    }
}

async fn wait_for_records(broker: &Broker, allowance: &Allowance, reach: Reach, request: &FetchRequest) {
    let min_bytes = (request.min_bytes.max(0) as usize).min(LARGEST_RESPONSE);
    while !is_worth_answering(broker, allowance, &resolve(broker, reach, request), min_bytes) {
        broker.news.notified().await;
        reached("log-wakes-fetch");
        allowance.take_turn().await;
    }
}

fn is_worth_answering(broker: &Broker, allowance: &Allowance, cursors: &Cursors, min_bytes: usize) -> bool {
    allowance.charge(LOOKUP_WORK * cursors.len());
    let mut bytes = 0;
    for cursor in cursors {
        let Ok(cursor) = cursor else { return true };
        let (found, is_all) = cursor.measure_tail(broker, allowance);
        bytes += found;
        if !is_all || bytes >= min_bytes {
            return true;
        }
    }
    false
}

impl Cursor {
    /// How many bytes the tail has for this cursor, up to about its limit, and whether they are all that the partition has.
    fn measure_tail(&self, broker: &Broker, allowance: &Allowance) -> (usize, bool) {
        let (mut bytes, mut reached) = (0, self.offset);
        for batch in broker.tail.borrow().read(self.partition, self.offset) {
            if bytes > self.max_bytes {
                break;
            }
            allowance.charge(LOOKUP_WORK);
            (bytes, reached) = (bytes + (self.size_of)(batch), batch.next_offset());
        }
        (bytes, reached >= broker.view.borrow().bounds(self.partition).end)
    }

    /// How many bytes there are for it in the tail or from an earlier read, unless the stores have to be asked.
    fn bytes_at_hand(&self, broker: &Broker, allowance: &Allowance) -> Option<usize> {
        match self.measure_tail(broker, allowance) {
            (0, false) => broker.surplus.borrow().get(self.partition, self.offset).map(Stretch::batch_bytes),
            (bytes, _) => Some(bytes),
        }
    }
}

/// What to read from the stores. What is at hand now may be gone afterwards, and is then left for the next fetch.
fn plan_read(
    broker: &Broker,
    Guest { allowance, growth, .. }: &Guest,
    cursors: &Cursors,
    max_bytes: usize,
) -> Vec<Want> {
    let (mut behind, mut room) = (Vec::new(), max_bytes);
    for cursor in cursors.iter().flatten() {
        // Partitions are served in the order asked, so none that comes after the response is full needs reading.
        if room == 0 {
            break;
        }
        let at_hand = cursor.bytes_at_hand(broker, allowance);
        room = room.saturating_sub(at_hand.unwrap_or(SMALLEST_SHARE));
        behind.extend(at_hand.is_none().then_some(cursor));
    }
    // Equal shares keep neighbouring partitions in step, and so the stores' reads long.
    let share = SMALLEST_SHARE + room / behind.len().max(1);
    let want = |&Cursor { partition, offset, max_bytes, .. }: &Cursor| Want {
        partition,
        offset,
        timestamp: i64::MIN,
        bytes: max_bytes.min(share).div_ceil(growth.get()) as u64,
    };
    behind.into_iter().map(want).collect()
}

/// What is left of a response's limits.
struct Room {
    bytes: usize,
    /// Many clients expand a whole response at once, and a kilobyte can expand to many megabytes.
    footprint: usize,
    /// The first batch is sent whatever its size, or a consumer could never pass it.
    is_untouched: bool,
    /// The size of the batches so far: as they are stored, and as they count here.
    taken: (usize, usize),
}

impl Room {
    /// Takes the first of `batches`, as far as they fit.
    fn fill(&mut self, batches: impl Iterator<Item = Batch>, cursor: &Cursor) -> Vec<Batch> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        for batch in batches {
            let (size, footprint) = ((cursor.size_of)(&batch), batch.noted_footprint());
            let fits =
                size <= self.bytes && footprint <= self.footprint && (bytes == 0 || bytes + size <= cursor.max_bytes);
            if !std::mem::take(&mut self.is_untouched) && !fits {
                break;
            }
            (self.bytes, self.footprint) = (self.bytes.saturating_sub(size), self.footprint.saturating_sub(footprint));
            bytes += size;
            self.taken = (self.taken.0 + batch.bytes().len(), self.taken.1 + size);
            taken.push(batch);
        }
        taken
    }
}

/// Answers from `stretch` if the stores were read for this cursor, or else from the tail or from an earlier read.
fn answer(
    broker: &Broker,
    Guest { allowance, .. }: &Guest,
    cursor @ &Cursor { partition, offset, .. }: &Cursor,
    tells_origin: bool,
    stretch: Option<Stretch>,
    room: &mut Room,
) -> Result<PartitionData, ErrorCode> {
    let (bounds, tail) = (broker.view.borrow().bounds(partition), broker.tail.borrow());
    if offset < bounds.start {
        return Err(ErrorCode::OffsetOutOfRange);
    }
    let is_in_stores = |offset| offset < bounds.end && tail.read(partition, offset).next().is_none();
    let mut surplus = broker.surplus.borrow_mut();
    let batches = match stretch.or_else(|| is_in_stores(offset).then(|| surplus.take(partition, offset))?) {
        None => room.fill(tail.read(partition, offset).cloned(), cursor),
        Some(mut stretch) => {
            let batches = room.fill(stretch.batches(), cursor);
            let next = batches.last().map_or(offset, Batch::next_offset);
            if is_in_stores(next) {
                stretch.skip_to(next);
                surplus.keep(partition, stretch, broker.host.now());
            }
            batches
        }
    };
    allowance.charge(LOOKUP_WORK * batches.len());
    let origin_tag = (tells_origin && offset < bounds.origin).then(|| (ORIGIN_TAG, Default::default()));
    Ok(PartitionData::default()
        .with_high_watermark(bounds.end)
        .with_last_stable_offset(bounds.end)
        .with_log_start_offset(bounds.earliest())
        .with_unknown_tagged_fields(origin_tag.into_iter().collect())
        .with_records(Some(Batch::join_for_consumer(&batches, epochs::of_batches(&broker.view.borrow(), partition)))))
}
