use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_catalog::extents::Span;
use weir_catalog::log::{ProducerId, Provenance, Run, StreamId, UserId};

use super::run::{self, Directory};
use super::{Claim, Fate, Offer, Opening, Placed, note, stream, stream::Stream};

/// One stream, in a partition that has no other.
struct Sender {
    stream: Stream,
    end: i64,
    provenance: Provenance,
}

impl Sender {
    fn new(provenance: Provenance) -> Sender {
        Sender { stream: Stream::default(), end: 0, provenance }
    }

    fn send(&mut self, epoch: i16, first: u32, records: u32) -> Fate {
        let claim = Claim { stream: StreamId::default(), epoch, first, records, checksum: 0, former_checksum: None };
        if let Err(fate) = stream::check(&self.stream, &claim, || self.provenance) {
            return fate;
        }
        stream::advance(&mut self.stream, &claim, self.end);
        self.end += i64::from(records);
        Fate::Appended(self.end - i64::from(records))
    }
}

#[test]
fn a_producers_batches_are_taken_once_and_in_order() {
    let mut log = Sender::new(Provenance::Known);
    assert_eq!(log.send(0, 10, 10), Fate::OutOfOrder, "the first batch may only be late");
    assert_eq!(log.send(0, 0, 10), Fate::Appended(0));
    assert_eq!(log.send(0, 0, 10), Fate::Repeated(0));
    assert_eq!(log.send(0, 0, 11), Fate::OutOfOrder);
    assert_eq!(log.send(1, 10, 10), Fate::OutOfOrder, "a new epoch counts from 0");
    assert_eq!(log.send(1, 0, 10), Fate::Appended(10));
    assert_eq!(log.send(0, 10, 10), Fate::StaleEpoch);
    assert_eq!(log.send(1, 10, i32::MAX as u32 - 4), Fate::Appended(20));
    assert_eq!(log.send(1, 5, 1), Fate::Appended(i64::from(i32::MAX) + 16), "sequence numbers wrap");
}

#[test]
fn the_last_five_batches_get_their_offsets_again_and_older_ones_are_looked_for() {
    let mut log = Sender::new(Provenance::Known);
    (0..7).for_each(|number| _ = log.send(0, number * 10, 10));
    let repeats = [0, 10, 20, 60].map(|first| log.send(0, first, 10));
    assert_eq!(repeats, [Fate::Reused(None), Fate::Reused(None), Fate::Repeated(20), Fate::Repeated(60)]);
    assert_eq!(log.send(0, 15, 10), Fate::OutOfOrder, "it is half in a batch that is remembered");
    assert_eq!(log.send(0, 80, 10), Fate::OutOfOrder, "it is ahead");
    assert_eq!(log.send(0, i32::MAX as u32, 1), Fate::OutOfOrder, "it would be from before the log began");

    assert_eq!(log.send(1, 0, 10), Fate::Appended(70));
    assert_eq!(log.send(1, 60, 10), Fate::OutOfOrder, "that was in the old epoch");
    assert_eq!(log.send(1, i32::MAX as u32, 1), Fate::OutOfOrder, "this epoch has forgotten nothing");
}

#[test]
fn old_batches_are_looked_for_across_the_wrap_of_sequence_numbers_and_early_ones_are_not() {
    let (mut log, last) = (Sender::new(Provenance::Known), i32::MAX as u32);
    log.send(0, 0, last);
    log.send(0, last, 1);
    (0..5).for_each(|first| _ = log.send(0, first, 1));
    assert_eq!(log.send(0, last, 1), Fate::Reused(None));
    assert_eq!(log.send(0, 6, 1), Fate::OutOfOrder);
}

#[test]
fn a_producer_that_is_foreign_or_was_forgotten_is_told_so_and_carries_on_in_a_new_epoch() {
    let mut foreign = Sender::new(Provenance::Foreign);
    assert_eq!(foreign.send(0, 0, 10), Fate::UnknownProducer);
    assert_eq!(foreign.send(1, 10, 10), Fate::UnknownProducer);
    assert_eq!(foreign.send(2, 0, 10), Fate::Appended(0));
    assert_eq!(foreign.send(2, 0, 10), Fate::Repeated(0));

    let mut forgotten = Sender::new(Provenance::MaybeForgotten);
    assert_eq!(forgotten.send(0, 10, 10), Fate::UnknownProducer);
    assert_eq!(forgotten.send(1, 0, 10), Fate::Appended(0));
    assert_eq!(forgotten.send(1, 20, 10), Fate::OutOfOrder);
}

#[test]
fn a_user_cannot_pass_off_anothers_batch_as_a_repeat() {
    let mut table = Opening::new(0, Default::default(), &[]).finish();
    let ids = ["mallory", "ada"].map(|name| StreamId { user: UserId::named(name), producer: ProducerId(7) });
    table.learn(&ids.into(), &[]);
    let mut draft = table.draft(3);
    let fates = [ids[0], ids[1], ids[1]].map(|stream| {
        let claim = Some(Claim { stream, epoch: 1, first: 0, records: 10, checksum: 0, former_checksum: None });
        table.decide(&mut draft, &Offer { records: 10, claim, ..Offer::default() }, &Default::default(), true)
    });
    assert_eq!(fates, [Fate::Appended(0), Fate::Appended(10), Fate::Repeated(10)].map(Some));
}

/// Mostly near the last, as real ones are, and now and then at an extreme.
fn random_batches(seed: u64) -> Vec<Placed> {
    let (mut random, mut offset) = (StdRng::seed_from_u64(seed), 1 << 50);
    let count = random.random_range(1..1000);
    let batch = |_| {
        let mut pick =
            |choices: &[i64]| choices[random.random_range(0..4 * choices.len()).saturating_sub(3 * choices.len())];
        let (user, epoch) = (UserId(pick(&[0, 1, -1]) as u64), pick(&[0, 1, i16::MAX.into()]) as i16);
        let (series, skipped, records) =
            (pick(&[1 << 61, 0, i64::MAX - 500]), pick(&[0, 1, 1 << 20]), pick(&[1, 1 << 20]));
        let stream = StreamId { user, producer: ProducerId(series + random.random_range(0..500)) };
        let claim = Claim {
            stream,
            epoch,
            first: random.random::<u32>() >> 1,
            records: records as u32,
            checksum: random.random(),
            former_checksum: None,
        };
        offset += skipped + records;
        Placed { offset: offset - records, claim }
    };
    (0..count).map(batch).collect()
}

#[test]
fn a_note_reads_back_as_it_was_written() {
    for batches in (0..50).map(random_batches) {
        let mut bytes = vec![7];
        note::write(&mut bytes, 1 << 50, batches.iter().copied());
        let size = bytes.len() - 1;
        bytes.extend([2; 100]);
        assert_eq!(note::size_in(&bytes[1..]), size);
        assert_eq!(Vec::from_iter(note::read(&bytes[1..])), batches);
    }
}

#[test]
fn each_stream_of_a_run_is_found_in_one_block() {
    for batches in (0..50).map(random_batches) {
        let mut streams = BTreeMap::<_, Stream>::new();
        batches
            .iter()
            .for_each(|it| stream::advance(streams.entry(it.claim.stream).or_default(), &it.claim, it.offset));
        streams.values_mut().step_by(7).for_each(|stream| stream.recent[0].checksum = None);
        let (bytes, directory_bytes) = run::write(&streams);
        let read = |span: Span| &bytes[span.offset as usize..span.end() as usize];
        let run = Run { span: Span { length: bytes.len() as u64, ..Span::default() }, directory_bytes };
        let directory = Directory::read(run, read(Directory::span_in(&run)));
        assert_eq!(BTreeMap::from_iter(directory.split(&bytes).flat_map(run::read_block)), streams);
        for id in streams.keys() {
            assert!(run::read_block(read(directory.block_of(*id).unwrap())).any(|(found, _)| found == *id));
        }
    }
}

#[test]
#[should_panic(expected = "a note of producers' batches has format 130,")]
fn a_note_of_another_format_is_not_read() {
    note::size_in(&[130; 100]);
}
