use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use weir_catalog::log::{PartitionId, Want};
use weir_kafka::{Batch, ErrorCode, MOST_FOOTPRINT};
use weir_runtime::faults::planted;

use crate::allowance::{Allowance, LOOKUP_WORK};
use crate::{broker::Broker, door::Guest, history, surplus::size};

const LARGEST_RESPONSE: usize = 16 << 20;
const LONGEST_WAIT_MS: i32 = 30_000;
/// Less than this for a partition is not worth a read from the stores.
const SMALLEST_SHARE: usize = 64 << 10;

/// One partition of a fetch.
struct Cursor {
    partition: PartitionId,
    offset: i64,
    max_bytes: usize,
}

type Cursors = Vec<Result<Cursor, ErrorCode>>;

/// There are no fetch sessions: the response's session id of 0 tells clients to send whole requests.
pub(super) async fn fetch(
    broker: &Broker,
    Guest { allowance, .. }: &Guest,
    request: FetchRequest,
) -> Result<FetchResponse> {
    let max_wait = Duration::from_millis(request.max_wait_ms.clamp(0, LONGEST_WAIT_MS) as u64);
    let _ = broker.host.timeout(max_wait, wait_for_records(broker, allowance, &request)).await;
    if !planted("log-trusts-stale-view") {
        // A job takes "nothing new" to mean that event time may pass the partition by.
        broker.confirm_layout().await?;
    }

    allowance.take_turn().await;
    let mut cursors = resolve(broker, &request);
    if cursors.iter().any(Result::is_err) && !planted("log-trusts-stale-view") {
        // A consumer acts on "out of range" by jumping, so that must not come from a view that lags.
        broker.refresh(&named_in(&request)).await?;
        allowance.take_turn().await;
        cursors = resolve(broker, &request);
    }
    let max_bytes = (request.max_bytes.max(1) as usize).min(LARGEST_RESPONSE);
    let batches = gather(broker, allowance, &mut cursors, max_bytes).await;

    let mut room = Room { bytes: max_bytes, footprint: MOST_FOOTPRINT, is_untouched: true };
    let mut answers =
        cursors.into_iter().zip(batches).map(|(cursor, batches)| answer(broker, cursor, batches, &mut room));
    let topics = request.topics.into_iter().map(|topic| {
        let numbers = topic.partitions.iter().map(|asked| asked.partition);
        let answers = numbers.zip(answers.by_ref()).map(|(number, answer)| answer.with_partition_index(number));
        FetchableTopicResponse::default().with_partitions(answers.collect()).with_topic(topic.topic)
    });
    let response = FetchResponse::default().with_responses(topics.collect());
    broker.load.add_bytes(max_bytes - room.bytes);
    broker.meta.vitals().carry(max_bytes - room.bytes);
    Ok(response)
}

fn named_in(request: &FetchRequest) -> Vec<(&str, i32)> {
    let topics = request.topics.iter();
    topics.flat_map(|topic| topic.partitions.iter().map(|asked| (topic.topic.as_str(), asked.partition))).collect()
}

fn resolve(broker: &Broker, request: &FetchRequest) -> Cursors {
    let (view, mut named) = (broker.view.borrow(), BTreeSet::new());
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|asked| (&topic.topic, asked)));
    let cursors = asked.map(|(topic, asked)| {
        let partition = view.find_led(topic, asked.partition)?;
        if !named.insert(partition) {
            return Err(ErrorCode::InvalidRequest);
        }
        let bounds = view.bounds(partition);
        if !(bounds.start..=bounds.end).contains(&asked.fetch_offset) {
            return Err(ErrorCode::OffsetOutOfRange);
        }
        let max_bytes = (asked.partition_max_bytes.max(0) as usize).min(LARGEST_RESPONSE);
        Ok(Cursor { partition, offset: asked.fetch_offset, max_bytes })
    });
    cursors.collect()
}

async fn wait_for_records(broker: &Broker, allowance: &Allowance, request: &FetchRequest) {
    let min_bytes = (request.min_bytes.max(0) as usize).min(LARGEST_RESPONSE);
    while !is_worth_answering(broker, allowance, &resolve(broker, request), min_bytes) {
        broker.news.notified().await;
        allowance.take_turn().await;
    }
}

fn is_worth_answering(broker: &Broker, allowance: &Allowance, cursors: &Cursors, min_bytes: usize) -> bool {
    allowance.charge(LOOKUP_WORK * cursors.len());
    let mut bytes = 0;
    for cursor in cursors {
        let Ok(cursor) = cursor else { return true };
        let (batches, is_all) = cursor.read_tail(broker);
        allowance.charge(LOOKUP_WORK * batches.len());
        bytes += size(&batches);
        if !is_all || bytes >= min_bytes {
            return true;
        }
    }
    false
}

impl Cursor {
    /// What the tail has for this cursor, up to about its limit, and whether that is all that the partition has.
    fn read_tail(&self, broker: &Broker) -> (Vec<Batch>, bool) {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for batch in broker.tail.borrow().read(self.partition, self.offset) {
            if bytes > self.max_bytes {
                break;
            }
            bytes += batch.bytes().len();
            batches.push(batch.clone());
        }
        let reached = batches.last().map_or(self.offset, Batch::next_offset);
        (batches, reached >= broker.view.borrow().bounds(self.partition).end)
    }
}

/// The batches for each cursor, from the tail, from an earlier read, or else from the stores.
async fn gather(broker: &Broker, allowance: &Allowance, cursors: &mut Cursors, max_bytes: usize) -> Vec<Vec<Batch>> {
    let (mut batches, mut behind, mut room) = (vec![Vec::new(); cursors.len()], Vec::new(), max_bytes);
    for (index, cursor) in cursors.iter().enumerate() {
        // Partitions are served in the order asked, so none that comes after the response is full needs reading.
        let Some(cursor) = cursor.as_ref().ok().filter(|_| room > 0) else { continue };
        let surplus = broker.surplus.borrow_mut().take(cursor.partition, cursor.offset);
        let (found, is_all) = surplus.map_or_else(|| cursor.read_tail(broker), |found| (found, false));
        allowance.charge(LOOKUP_WORK * found.len());
        room = room.saturating_sub(size(&found));
        if found.is_empty() && !is_all {
            room = room.saturating_sub(SMALLEST_SHARE);
            let Cursor { partition, offset, max_bytes } = *cursor;
            behind.push((index, Want { partition, offset, timestamp: i64::MIN, bytes: max_bytes as u64 }));
        }
        batches[index] = found;
    }
    if behind.is_empty() {
        return batches;
    }
    // Equal shares keep neighbouring partitions in step, and so the stores' reads long.
    let share = (SMALLEST_SHARE + room / behind.len()) as u64;
    let wants: Vec<_> = behind.iter().map(|(_, want)| Want { bytes: want.bytes.min(share), ..*want }).collect();
    match history::read(broker, allowance, &wants, 2 * max_bytes as u64).await {
        Ok(found) => behind.iter().zip(found).for_each(|((index, _), found)| batches[*index] = found),
        Err(code) => behind.iter().for_each(|(index, _)| cursors[*index] = Err(code)),
    }
    batches
}

/// What is left of a response's limits.
struct Room {
    bytes: usize,
    /// Many clients expand a whole response at once, and a kilobyte can expand to many megabytes.
    footprint: usize,
    /// The first batch is sent whatever its size, or a consumer could never pass it.
    is_untouched: bool,
}

impl Room {
    /// Takes those of `batches` that fit.
    fn fill(&mut self, batches: &mut Vec<Batch>, partition_limit: usize) -> Bytes {
        let (mut count, mut bytes) = (0, 0);
        for batch in batches.iter() {
            let (size, footprint) = (batch.bytes().len(), batch.noted_footprint());
            let fits =
                size <= self.bytes && footprint <= self.footprint && (bytes == 0 || bytes + size <= partition_limit);
            if !std::mem::take(&mut self.is_untouched) && !fits {
                break;
            }
            (self.bytes, self.footprint) = (self.bytes.saturating_sub(size), self.footprint.saturating_sub(footprint));
            (count, bytes) = (count + 1, bytes + size);
        }
        Batch::join_for_consumer(batches.drain(..count).as_slice())
    }
}

fn answer(
    broker: &Broker,
    cursor: Result<Cursor, ErrorCode>,
    mut batches: Vec<Batch>,
    room: &mut Room,
) -> PartitionData {
    let answered = cursor.and_then(|cursor| {
        let bounds = broker.view.borrow().bounds(cursor.partition);
        if cursor.offset < bounds.start {
            return Err(ErrorCode::OffsetOutOfRange);
        }
        let records = room.fill(&mut batches, cursor.max_bytes);
        if batches
            .first()
            .is_some_and(|next| broker.tail.borrow().read(cursor.partition, next.base_offset()).next().is_none())
        {
            broker.surplus.borrow_mut().keep(cursor.partition, batches);
        }
        Ok(PartitionData::default()
            .with_high_watermark(bounds.end)
            .with_last_stable_offset(bounds.end)
            .with_log_start_offset(bounds.start)
            .with_records(Some(records)))
    });
    answered.unwrap_or_else(|code| PartitionData::default().with_error_code(code.code()).with_high_watermark(-1))
}
