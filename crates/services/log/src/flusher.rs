//! Makes staged batches durable and gives them offsets, one flush at a time, which keeps them in order.

use std::{rc::Rc, time::Duration};

use bytes::{Bytes, BytesMut};
use weir_catalog::log::{Append, Appended, Bounds, Fate, Page, StagedBatch, StagedPage};
use weir_kafka::Batch;
use weir_meta::Urgency;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_runtime::version::ClusterVersion;
use weir_store::Appender;

use crate::broker::Broker;
use crate::history::encode_page;
use crate::staging::Request;

/// A smaller flush takes the time of its syncs, which more brokers would not shorten.
const LARGE_FLUSH_BYTES: usize = 128 << 10;
/// A small flush that takes longer than this may have crossed a slow link.
const SLOW_FLUSH: Duration = Duration::from_millis(50);
/// After two flushes in a row that took longer than this, the next waits for the clients that they held up.
const VERY_SLOW_FLUSH: Duration = Duration::from_secs(1);
/// It waits for this part of their time. A flush is four round trips, and a client needs at most one.
const GATHERING_DIVISOR: u32 = 5;

pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, staging, settings, .. } = &*broker;
    let appender = broker.store.appender(settings.extents);
    let (mut pages, mut urgency, mut last_took) = (Vec::new(), Urgency::AtOnce, Duration::ZERO);
    loop {
        staging.wait_for_any().await;
        let next_flush = host.now() + until_next_beat(host.wall_clock_ms(), settings.flush_interval);
        let (began, is_hurried) = (host.now(), staging.is_urgent_below(LARGE_FLUSH_BYTES));
        staging.flushing_since.set(Some(began));
        pages = flush(&broker, &appender, staging.take(), &pages, urgency).await;
        staging.flushing_since.set(None);
        let took = host.now() - began;
        if is_hurried && took > SLOW_FLUSH {
            broker.meta.vitals().note_hurry();
        }
        // A client that was held up sends more only now. If that just missed the next flush, it would wait for two each time.
        let usual = took.min(std::mem::replace(&mut last_took, took));
        if is_hurried && usual > VERY_SLOW_FLUSH {
            host.sleep(usual / GATHERING_DIVISOR).await;
        }
        // A flush costs about the same whatever its size, so gather for as long as nobody is held up.
        let woken = host.timeout(next_flush - host.now(), staging.wait_for_urgency()).await;
        // The other leaders flush on this beat too, and one round of the voters can serve all.
        let leaders = broker.view.borrow().layout.homes() as u16;
        urgency = if woken.is_err() && !staging.is_empty() { Urgency::Among(leaders) } else { Urgency::AtOnce };
    }
}

/// Brokers flush at the same multiples of the wall clock. Then one wake-up of a store, one round of the voters and one
/// sync of a file system's journal serve several. Clocks that disagree cost only that saving.
fn until_next_beat(wall_clock_ms: i64, interval: Duration) -> Duration {
    let interval_ms = interval.as_millis().max(1) as i64;
    // A timer that fired a little early must not make the same beat count twice.
    let slack_ms = interval_ms / 16;
    Duration::from_millis((interval_ms + slack_ms - (wall_clock_ms + slack_ms).rem_euclid(interval_ms)) as u64)
}

/// One flush's bytes, and what they are.
struct Chunk {
    bytes: Bytes,
    batches: Vec<StagedBatch>,
    pages: Vec<StagedPage>,
    /// For each of `batches`, its place in the order of arrival.
    arrivals: Vec<usize>,
}

/// Commits and answers `requests`, and gives the pages for the next flush.
async fn flush(
    broker: &Broker,
    appender: &Appender,
    mut requests: Vec<Request>,
    pages: &[Page],
    urgency: Urgency,
) -> Vec<Page> {
    let chunk = Chunk::assemble(&requests, pages, broker.clock.now_ms(), broker.meta.version());
    broker.load.add_bytes(chunk.bytes.len());
    // They came in once, and go out to two other machines.
    broker.meta.vitals().carry(3 * chunk.bytes.len());
    if planted("log-acknowledges-early") {
        answer(std::mem::take(&mut requests), &chunk.arrivals, &foresee(broker, &chunk.batches));
    }
    let Appended { fates, pages } = commit(broker, appender, &chunk, urgency).await;
    publish(broker, chunk.bytes, &chunk.batches, &fates);
    answer(requests, &chunk.arrivals, &fates);
    pages
}

impl Chunk {
    fn assemble(requests: &[Request], pages: &[Page], now_ms: i64, version: ClusterVersion) -> Chunk {
        let mut batches: Vec<_> = requests.iter().flat_map(|request| &request.batches).enumerate().collect();
        // The sort is stable, so each partition's batches stay in order of arrival.
        batches.sort_by_key(|(_, batch)| batch.staged.partition);
        let (pages, encoded_pages): (Vec<_>, Vec<_>) = pages.iter().map(|page| encode_page(page, version)).unzip();
        let pieces = batches.iter().map(|(_, batch)| &batch.bytes[..]).chain(encoded_pages.iter().map(Vec::as_slice));
        let (mut bytes, mut start) = (Vec::from_iter(pieces).concat(), 0);
        for (_, batch) in &batches {
            let bytes = &mut bytes[start..start + batch.bytes.len()];
            Batch::note_footprint(bytes, batch.footprint);
            // Clients go by the records' own timestamps, so this field can tell a job when the batch was appended.
            Batch::claim_max_timestamp(bytes, now_ms);
            start += batch.bytes.len();
        }
        Chunk {
            bytes: bytes.into(),
            pages,
            arrivals: batches.iter().map(|(arrival, _)| *arrival).collect(),
            batches: batches.iter().map(|(_, batch)| batch.staged).collect(),
        }
    }
}

async fn commit(broker: &Broker, appender: &Appender, chunk: &Chunk, urgency: Urgency) -> Appended {
    loop {
        crash_point("log-before-staging");
        let began = broker.host.now();
        let written = appender.stage(chunk.bytes.clone()).await;
        if chunk.bytes.len() >= LARGE_FLUSH_BYTES {
            // One flush that waited for a failed store says nothing of the load.
            broker.load.add_writing((broker.host.now() - began).min(broker.settings.flush_interval));
        }
        crash_point("log-before-sequencing");
        let append = Append { chunk: written.span, batches: chunk.batches.clone(), pages: chunk.pages.clone() };
        broker.is_sequencing.set(true);
        let outcome = broker.meta.execute_with(urgency, append).await;
        // Those who wait run only after the batches are published, since nothing is awaited before that.
        broker.is_sequencing.set(false);
        broker.sequenced.notify_waiters();
        match outcome {
            Ok(appended) => {
                crash_point("log-after-sequencing");
                return appended;
            }
            Err(refusal) => {
                reached("log-stages-again");
                tracing::info!(%refusal, "writing a flush again, to a new extent");
                appender.abandon(written.span.extent);
            }
        }
    }
}

/// The fates that `batches` will have if nothing fails.
fn foresee(broker: &Broker, batches: &[StagedBatch]) -> Vec<Fate> {
    let mut fates = Vec::new();
    for batches in batches.chunk_by(|one, other| one.partition == other.partition) {
        let mut offset = broker.view.borrow().bounds(batches[0].partition).end;
        for batch in batches {
            fates.push(Fate::Appended(offset));
            offset += i64::from(batch.records);
        }
    }
    fates
}

/// Lets consumers see the batches that were appended.
fn publish(broker: &Broker, chunk: Bytes, batches: &[StagedBatch], fates: &[Fate]) {
    let (mut view, mut tail) = (broker.view.borrow_mut(), broker.tail.borrow_mut());
    // A slice keeps the whole chunk in memory, while the tail counts only the slice.
    let appended = batches.iter().zip(fates).filter(|(_, fate)| matches!(fate, Fate::Appended(_)));
    let is_sparse = appended.map(|(staged, _)| staged.bytes as usize).sum::<usize>() < chunk.len() / 8 * 7;
    let mut chunk = BytesMut::from(chunk);
    for (staged, fate) in batches.iter().zip(fates) {
        let mut bytes = chunk.split_to(staged.bytes as usize);
        if let Fate::Appended(offset) = *fate {
            if is_sparse {
                bytes = BytesMut::from(&bytes[..]);
            }
            Batch::place(&mut bytes, offset);
            let batch = Batch::split_from(&mut bytes.freeze()).ok().flatten().expect("the batch was validated");
            view.advance(staged.partition, Bounds { start: 0, end: batch.next_offset() });
            tail.push(staged.partition, batch);
        }
    }
    broker.news.notify_waiters();
}

fn answer(requests: Vec<Request>, arrivals: &[usize], fates: &[Fate]) {
    let mut by_arrival = fates.to_vec();
    arrivals.iter().zip(fates).for_each(|(&arrival, &fate)| by_arrival[arrival] = fate);
    let mut fates = by_arrival.into_iter();
    for request in requests {
        // The client may have gone. Its retry will be recognised.
        let _ = request.fates.send(fates.by_ref().take(request.batches.len()).collect());
    }
}
