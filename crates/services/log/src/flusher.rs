//! Gives staged batches their fates and makes the new ones durable, one flush at a time, which keeps them in order.

use std::collections::BTreeMap;
use std::{cmp::Reverse, ops::Range, pin::pin, rc::Rc, time::Duration};

use bytes::Bytes;
use futures::future::select;
use weir_catalog::extents::Span;
use weir_catalog::log::{Append, Appended, Bounds, Page, PartitionId, Stamp};
use weir_kafka::Batch;
use weir_meta::Urgency;
use weir_runtime::faults::{crash_point, planted, reached};
use weir_store::{Appender, Written};

use crate::sequencer::{self, Draft, Fate, Misses, Sequencer};
use crate::staging::{Haste, Pending};
use crate::{
    broker::Broker,
    chunk::{Chunk, Finished},
    relay,
};

/// A smaller flush takes the time of its syncs, which more brokers would not shorten.
const LARGE_FLUSH_BYTES: usize = 128 << 10;
/// A small flush that takes longer than this may have crossed a slow link.
const SLOW_FLUSH: Duration = Duration::from_millis(50);
/// After two flushes in a row that took longer than this, the next waits for the clients that they held up.
const VERY_SLOW_FLUSH: Duration = Duration::from_secs(1);
/// It waits for this part of their time. A flush is four round trips, and a client needs at most one.
const GATHERING_DIVISOR: u32 = 5;
/// A batch whose producer's sequence numbers have not been read by then is sent back.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// The batches that have no fate yet. Each partition's are in order of arrival.
type Waiting = BTreeMap<PartitionId, Vec<Pending>>;

/// What a flush does to one partition, if the catalog takes it.
struct Decision {
    partition: PartitionId,
    draft: Draft,
    batches: Vec<(Pending, Fate)>,
}

pub(crate) async fn run(broker: Rc<Broker>) {
    let Broker { host, staging, cadence, settings, .. } = &*broker;
    let appenders = [(); 2].map(|()| broker.store.appender(settings.extents));
    let (mut pages, mut urgency, mut last_took) = (Vec::new(), Urgency::AtOnce, Duration::ZERO);
    let mut waiting = Waiting::new();
    loop {
        if waiting.is_empty() {
            staging.wait_for_any().await;
        } else {
            _ = host.timeout(LONGEST_WAIT / 5, staging.wait_for_any()).await;
        }
        // Brokers flush on the same ticks. Then one wake-up of a store, one round of the voters and one sync of a file
        // system's journal serve several. A timer that fired a little early must not make the same beat count twice.
        let next_flush = host.tick_from(host.now() + cadence.period() / 16, cadence.period());
        select(pin!(broker.rounds.wait_for_end(host.now())), pin!(staging.wait_until_full())).await;
        cadence.on_flush();
        let (began, is_hurried) = (host.now(), staging.is_urgent_below(LARGE_FLUSH_BYTES));
        for pending in staging.take().into_iter().flat_map(|request| request.into_pending(began)) {
            waiting.entry(pending.batch.partition).or_default().push(pending);
        }
        // Some of a crowd's sequence numbers are always being read, and each flush for those would find more to read.
        let is_crowded = waiting.values().map(Vec::len).sum::<usize>() >= settings.crowd_connections;
        staging.leftovers_haste.set(if is_crowded {
            Haste::Paced(Reverse(cadence.period() / 2))
        } else {
            Haste::Urgent
        });
        let max_record_bytes = broker.view.borrow().layout.limits.max_record_bytes;
        let decisions = decide(&broker, &mut waiting, max_record_bytes);
        if decisions.is_empty() {
            continue;
        }
        staging.flushing_since.set(Some(began));
        let refused = flush(&broker, &appenders, decisions, max_record_bytes, &mut pages, urgency).await;
        if !refused.is_empty() {
            decide_again(&broker, &mut waiting, refused).await;
        }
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
        let woken = host.timeout(next_flush - host.now(), staging.wait_for_haste(host, began)).await;
        // The other leaders flush on this beat too, and one round of the voters can serve all.
        let leaders = broker.view.borrow().layout.homes() as u16;
        urgency = if woken.is_err() && !staging.is_empty() { Urgency::Among(leaders) } else { Urgency::AtOnce };
    }
}

/// Takes from `waiting` the batches that can be decided on, and has read what the others need. It relays those of other leaders.
fn decide(broker: &Rc<Broker>, waiting: &mut Waiting, max_record_bytes: usize) -> Vec<Decision> {
    let (mut decisions, mut misses, now) = (Vec::new(), Misses::new(), broker.host.now());
    let has_room = broker.sequencer.has_room(&broker.settings);
    let mut all = Waiting::new();
    broker.relay.returned.take().into_iter().for_each(|it| all.entry(it.batch.partition).or_default().push(it));
    for (partition, mut later) in std::mem::take(waiting) {
        all.entry(partition).and_modify(|returned| returned.append(&mut later)).or_insert(later);
    }
    for (partition, mut batches) in all {
        if relay::sort_out(broker, partition, &mut batches) && !batches.is_empty() {
            waiting.insert(partition, batches);
            continue;
        } else if batches.is_empty() {
            continue;
        }
        let offers = batches.iter().map(|pending| pending.batch.offer(max_record_bytes));
        let (draft, fates) = Sequencer::decide(broker, partition, offers, has_room).unzip();
        let (mut fates, mut decided) = (fates.into_iter().flatten(), Vec::with_capacity(batches.len()));
        // The view's end is one that the voters have given out, so a record below it is in the log whoever leads now.
        let sure_end = broker.view.borrow().bounds(partition).end.min(draft.as_ref().map_or(0, |it| it.base_offset));
        for pending in batches {
            match fates.next().flatten() {
                // On slow links its producer would time out again during the flush, and never get past this batch.
                Some(fate @ Fate::Repeated(offset)) if offset < sure_end || planted("log-answers-repeat-early") => {
                    pending.settle(fate)
                }
                Some(fate) => decided.push((pending, fate)),
                None if now - pending.taken_at >= LONGEST_WAIT => pending.settle(Fate::Unsequenced),
                None => {
                    let stream = pending.batch.claim.filter(|_| has_room).map(|claim| claim.stream);
                    if draft.is_none() || stream.is_some() {
                        misses.entry(partition).or_default().extend(stream);
                    }
                    waiting.entry(partition).or_default().push(pending);
                }
            }
        }
        if let Some(draft) = draft.filter(|_| !decided.is_empty()) {
            decisions.push(Decision { partition, draft, batches: decided });
        }
    }
    broker.staging.has_leftovers.set(!waiting.is_empty());
    sequencer::load(broker, misses);
    decisions
}

/// Puts back the batches of ranges that the catalog did not take. The leader, the limit or the partition's end has changed,
/// or its dictionary has gone.
async fn decide_again(broker: &Broker, waiting: &mut Waiting, refused: Vec<Decision>) {
    for Decision { partition, batches, .. } in refused {
        broker.sequencer.discard(partition);
        broker.encoder.forget(partition);
        waiting.entry(partition).or_default().splice(..0, batches.into_iter().map(|(pending, _)| pending));
    }
    _ = broker.refresh_layout().await;
    broker.staging.has_leftovers.set(true);
    broker.staging.wake_for_leftovers();
}

/// Commits and answers `decisions`, with `pages`, and gives those that were not taken. It leaves the next flush's pages.
///
/// Flushes with many new keys go to the second of `appenders`. Only that one's extents are then worth recoding.
async fn flush(
    broker: &Broker,
    appenders: &[Appender; 2],
    mut decisions: Vec<Decision>,
    max_record_bytes: usize,
    pages: &mut Vec<Page>,
    urgency: Urgency,
) -> Vec<Decision> {
    let (mut stamp, mut is_sure) = (broker.stamps.guess(broker), false);
    let (appender, written, Finished { stored, ranges, pages: staged_pages, plain: bytes, batches, .. }) = loop {
        let writing = async {
            let chunk = assemble(broker, &decisions, stamp.appended_ms).await.finish(broker, pages).await;
            let appender = &appenders[usize::from(chunk.has_new_keys)];
            // They came in once, and go out to two other machines.
            broker.meta.vitals().carry(chunk.plain.len() + 2 * size_of_all(&chunk.stored));
            if planted("log-acknowledges-early") {
                decisions.iter_mut().flat_map(|it| it.batches.drain(..)).for_each(|(it, fate)| it.settle(fate));
            }
            (appender, stage(broker, appender, &chunk.stored).await, chunk)
        };
        let checking = async { if is_sure { None } else { broker.stamps.correct(broker, stamp).await } };
        match futures::join!(checking, writing) {
            (None, staged) => break staged,
            (Some(higher), _) => (stamp, is_sure) = (higher, true),
        }
    };
    let Stamp { era, appended_ms } = stamp;
    broker.sequencer.count_notes(ranges.iter().map(|range| range.pieces.len()).max().unwrap_or(0));
    let append = Append { chunk: Span::default(), max_record_bytes, appended_ms, era, ranges, pages: staged_pages };
    let appended = commit(broker, appender, &stored, written, append, urgency).await;
    *pages = appended.pages;

    let taken =
        batches.iter().zip(&appended.are_taken).filter(|(_, is_taken)| **is_taken).flat_map(|(pieces, _)| pieces);
    // A slice keeps the whole chunk in memory, while the tail counts only the slice.
    let is_sparse = taken.map(Range::len).sum::<usize>() < bytes.len() / 8 * 7;
    let keep = |piece: Range<usize>| if is_sparse { Bytes::copy_from_slice(&bytes[piece]) } else { bytes.slice(piece) };
    let mut refused = Vec::new();
    for ((decision, pieces), is_taken) in decisions.into_iter().zip(batches).zip(appended.are_taken) {
        if is_taken {
            pieces.into_iter().for_each(|piece| publish(broker, decision.partition, keep(piece)));
            broker.sequencer.commit(decision.partition, decision.draft);
            decision.batches.into_iter().for_each(|(pending, fate)| pending.settle(fate));
        } else {
            refused.push(decision);
        }
    }
    broker.intake.add(broker.host.now(), bytes.len(), broker.view.borrow().layout.homes());
    broker.news.notify_waiters();
    refused
}

async fn assemble(broker: &Broker, decisions: &[Decision], now_ms: i64) -> Chunk {
    let all = decisions.iter().flat_map(|decision| &decision.batches);
    let mut chunk = Chunk::with_room_for(all.map(|(pending, _)| &pending.batch), broker.meta.version());
    for Decision { partition, draft, batches } in decisions {
        let new =
            batches.iter().filter(|(_, fate)| matches!(fate, Fate::Appended(_))).map(|(pending, _)| &pending.batch);
        chunk.add_range(&broker.host, *partition, draft.base_offset, &Vec::from_iter(new), now_ms).await;
    }
    chunk
}

fn size_of_all(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

async fn stage(broker: &Broker, appender: &Appender, bytes: &[Bytes]) -> Option<Written> {
    crash_point("log-before-staging");
    let began = broker.host.now();
    let written = if bytes.is_empty() { None } else { Some(appender.stage_parts(bytes).await) };
    if size_of_all(bytes) >= LARGE_FLUSH_BYTES {
        // One flush that waited for a failed store says nothing of the load.
        broker.load.add_writing((broker.host.now() - began).min(broker.settings.flush_interval));
    }
    written
}

async fn commit(
    broker: &Broker,
    appender: &Appender,
    bytes: &[Bytes],
    mut written: Option<Written>,
    append: Append,
    urgency: Urgency,
) -> Appended {
    loop {
        let chunk = written.as_ref().map_or(Span::default(), |written| written.span);
        crash_point("log-before-sequencing");
        broker.is_sequencing.set(true);
        let question = broker.begin_question();
        let outcome = broker.meta.execute_with(urgency, Append { chunk, ..append.clone() }).await;
        // Those who wait run only after the batches are published, since nothing is awaited before that.
        broker.is_sequencing.set(false);
        broker.sequenced.notify_waiters();
        match outcome {
            Ok(appended) => {
                crash_point("log-after-sequencing");
                broker.note_answer(question, appended.layout_version);
                return appended;
            }
            Err(refusal) => {
                reached("log-stages-again");
                tracing::info!(%refusal, "writing a flush again, to a new extent");
                appender.abandon(chunk.extent);
                drop(written);
                written = stage(broker, appender, bytes).await;
            }
        }
    }
}

/// Lets consumers see `batches`, which are in the log.
fn publish(broker: &Broker, partition: PartitionId, mut batches: Bytes) {
    let (mut view, mut tail, now) = (broker.view.borrow_mut(), broker.tail.borrow_mut(), broker.host.now());
    while let Some(batch) = Batch::split_from(&mut batches).expect("the batches were validated") {
        view.advance(partition, Bounds { end: batch.next_offset(), ..Bounds::default() });
        tail.push(partition, batch, now);
    }
}
