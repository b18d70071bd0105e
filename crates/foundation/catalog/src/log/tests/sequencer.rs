//! The edges of the sequencer: where a batch's bytes are said to lie, and how far back a repeat is known.

use super::*;

#[test]
fn each_batch_is_found_where_it_was_staged_and_only_staged_bytes_are_confirmed() {
    let mut log = Fixture::new(2);
    let chunk = Span { extent: log.next_byte.0, offset: 1000, length: 9999 };
    let batches = vec![StagedBatch { bytes: 30, ..batch(0) }, StagedBatch { bytes: 70, ..batch(1) }];
    log.apply(Append { chunk, batches, pages: Vec::new() }).unwrap();
    let spans = log.catalog.log.partitions.iter().map(|partition| partition.full_pages(1).next().unwrap()[0].span);
    assert_eq!(Vec::from_iter(spans.map(|span| span.offset..span.end())), [1000..1030, 1030..1100]);
    assert!(log.catalog.extents.check(Span { length: 101, ..chunk }).is_err());
}

#[test]
fn a_page_is_asked_for_once_for_each_partition_that_has_filled_one() {
    let mut log = Fixture::new(2);
    log.catalog.log.policy.page_entries = 2;
    for _ in 0..20 {
        log.append([0, 0, 1, 1].map(batch).into());
        if !log.pages.is_empty() {
            break;
        }
    }
    assert_eq!(Vec::from_iter(log.pages.iter().map(|page| page.partition.0)), [0, 1]);
}

#[test]
fn the_last_five_batches_get_their_offsets_again_and_older_ones_are_known_to_be_there() {
    let mut log = Fixture::new(1);
    let producer = log.apply(NewProducer);
    (0..7).for_each(|number| _ = log.send(producer, 0, number * 10, 10));
    let repeats = [0, 10, 20, 60].map(|first| log.send(producer, 0, first, 10));
    assert_eq!(repeats, [Fate::RepeatedLongAgo, Fate::RepeatedLongAgo, Fate::Repeated(20), Fate::Repeated(60)]);
    assert_eq!(log.send(producer, 0, 15, 10), Fate::OutOfOrder, "it is half in a batch that is remembered");
    assert_eq!(log.send(producer, 0, 80, 10), Fate::OutOfOrder, "it is ahead");
    assert_eq!(log.send(producer, 0, i32::MAX as u32, 1), Fate::OutOfOrder, "it would be from before the log began");

    assert_eq!(log.send(producer, 1, 0, 10), Fate::Appended(70));
    assert_eq!(log.send(producer, 1, 60, 10), Fate::OutOfOrder, "that was in the old epoch");
    assert_eq!(log.send(producer, 1, i32::MAX as u32, 1), Fate::OutOfOrder, "this epoch has forgotten nothing");
}

#[test]
fn old_batches_are_known_across_the_wrap_of_sequence_numbers_and_early_ones_are_not_taken_for_them() {
    let mut log = Fixture::new(1);
    let (producer, last) = (log.apply(NewProducer), i32::MAX as u32);
    log.send(producer, 0, 0, last);
    log.send(producer, 0, last, 1);
    (0..5).for_each(|first| _ = log.send(producer, 0, first, 1));
    assert_eq!(log.send(producer, 0, last, 1), Fate::RepeatedLongAgo);
    assert_eq!(log.send(producer, 0, 6, 1), Fate::OutOfOrder);
}

#[test]
fn a_producer_is_remembered_for_just_its_idle_time() {
    const IDLE_MS: u64 = 144_000;
    let mut log = Fixture::new(1);
    let [old, young] = [(); 2].map(|()| log.apply(NewProducer));
    let start_ms = 10 * IDLE_MS;
    for (producer, at_ms) in [(old, start_ms), (young, start_ms + 1)] {
        log.catalog.log.clock_ms = at_ms;
        log.send(producer, 0, 0, 10);
    }
    // Sweeps are a second apart. Asking counts as use, so it is undone.
    let mut sweep = |at_ms| {
        log.catalog.log.producers.expire(at_ms, IDLE_MS);
        let catalog = log.catalog.clone();
        let are_known = [old, young].map(|producer| log.send(producer, 0, 50, 1) != Fate::UnknownProducer);
        log.catalog = catalog;
        are_known
    };
    assert_eq!(sweep(start_ms + IDLE_MS), [false, true]);
    assert_eq!(sweep(start_ms + IDLE_MS + 999), [false, true]);
    assert_eq!(sweep(start_ms + IDLE_MS + 1000), [false, false]);

    let newer = log.apply(NewProducer);
    assert_eq!(log.send(newer, 0, 10, 10), Fate::OutOfOrder, "it was never forgotten, so its first batch is only late");
    assert_eq!(log.send(ProducerId(newer.0 + 1), 0, 0, 10), Fate::UnknownProducer);
}

#[test]
fn a_producer_of_another_history_is_unknown_and_those_of_earlier_timelines_are_not() {
    let mut log = Fixture::new(1);
    let begin = |log: &mut Fixture, run| {
        log.change(Change::BeginTimeline(crate::timelines::VoterRuns(vec![run])));
        log.apply(NewProducer)
    };
    let earlier = Vec::from_iter((0..10).map(|run| begin(&mut log, run)));
    let backup = log.catalog.clone();
    let survivor = begin(&mut log, 10);
    log.catalog = backup;
    let newcomer = begin(&mut log, 11);

    assert_eq!(log.send(newcomer, 0, 0, 10), Fate::Appended(0));
    assert_eq!(log.send(survivor, 0, 0, 10), Fate::UnknownProducer);
    assert_eq!(log.send(survivor, 1, 10, 10), Fate::UnknownProducer);
    assert_eq!(log.send(survivor, 2, 0, 10), Fate::Appended(10));
    assert_eq!(log.send(survivor, 2, 0, 10), Fate::Repeated(10));
    log.pass(25 * HOUR_MS);
    assert_eq!(log.send(newcomer, 0, 10, 10), Fate::UnknownProducer);
    for producer in earlier {
        assert_eq!(log.send(producer, 0, 10, 10), Fate::OutOfOrder, "it was never forgotten");
    }
}
