//! Which ranges and merges the catalog takes, and what it then keeps alive.

use super::*;
use crate::references::Miscounted;

impl Fixture {
    fn sequences(&self) -> Sequences {
        ReadSequences(vec![PartitionId(0)]).answer(&self.catalog).1.remove(0).1
    }

    fn append_with_note(&mut self) {
        self.append_ranges(vec![StagedRange {
            pieces: vec![StagedPiece { note_bytes: 10, ..PIECE }],
            ..self.range(0)
        }]);
    }

    fn merge(&mut self, version: u64, end: i64, kept_runs: usize, bytes: u32) -> bool {
        let into = MergedInto::Run { kept_runs, bytes, directory_bytes: 1 };
        let (chunk, merges) =
            (self.stage(bytes as usize), vec![Merge { partition: PartitionId(0), version, end, into }]);
        let is_made = self.apply(MergeSequences { chunk, merges }).unwrap()[0];
        assert_eq!(Miscounted.answer(&self.catalog), Default::default());
        is_made
    }

    fn due(&self) -> Vec<(PartitionId, Option<usize>)> {
        DueMerges(BrokerId(1)).answer(&self.catalog)
    }
}

#[test]
fn each_piece_is_found_where_it_was_staged_and_only_staged_bytes_are_confirmed() {
    let mut log = Fixture::new(2);
    let chunk = Span { extent: log.next_byte.0, offset: 1000, length: 9999 };
    let range = |partition, bytes| StagedRange { pieces: vec![StagedPiece { bytes, ..PIECE }], ..log.range(partition) };
    let (ranges, max_record_bytes) = (vec![range(0, 30), range(1, 70)], LogLimits::default().max_record_bytes);
    log.apply(Append { chunk, max_record_bytes, appended_ms: 0, era: 0, ranges, pages: Vec::new() }).unwrap();
    let spans = log.catalog.log.partitions.iter().map(|partition| partition.entries[0].span);
    assert_eq!(Vec::from_iter(spans.map(|span| span.offset..span.end())), [1000..1030, 1030..1100]);
    assert!(log.catalog.extents.check(Span { length: 101, ..chunk }).is_err());
}

#[test]
fn a_page_is_asked_for_once_for_each_partition_that_has_filled_one() {
    let mut log = Fixture::new(2);
    log.catalog.log.policy.page_entries = 2;
    (0..2).for_each(|_| _ = log.append([0, 1]));
    assert_eq!(Vec::from_iter(log.pages.iter().map(|page| page.partition.0)), [0, 1]);
}

#[test]
fn a_range_is_taken_only_at_the_partitions_end_and_under_the_present_limit() {
    let mut log = Fixture::new(2);
    let stale = log.range(0);
    log.append([0]);
    assert_eq!(log.append_ranges(vec![stale.clone(), log.range(1)]), [false, true]);
    assert_eq!(log.append_ranges(vec![StagedRange { pieces: Vec::new(), ..stale }]), [false]);
    log.catalog.log.layout.limits.max_record_bytes = 1;
    assert_eq!(log.append([0]), [false]);
    assert_eq!(log.bounds().end, 10);
}

#[test]
fn notes_outlast_retention_until_they_are_merged() {
    let mut log = Fixture::new(1);
    log.catalog.log.policy.retention.age_ms = 1000;
    let first = log.next_byte.0;
    log.append_with_note();
    log.roll();
    log.append_with_note();
    log.pass(2 * MINUTE_MS);
    assert!(log.bounds().start == 20 && log.catalog.extents.contains(first));

    assert!(log.merge(0, 10, 0, 100));
    assert!(!log.catalog.extents.contains(first));
    assert_eq!((log.sequences().notes.len(), log.due()), (1, vec![(PartitionId(0), None)]));
    assert!(!log.merge(0, 20, 0, 100), "it did not see the first merge");
    assert!(log.merge(1, 20, 1, 100));
    assert_eq!((log.sequences().runs.len(), log.due()), (2, Vec::new()));
}

#[test]
fn a_run_that_keeps_a_nearly_dead_extent_alive_is_due_for_a_merge() {
    let mut log = Fixture::new(1);
    log.merge(0, 0, 0, 1000);
    log.roll();
    let second = log.next_byte.0;
    log.merge(1, 0, 1, 1000);
    log.merge(2, 0, 1, 100);
    assert_eq!(log.due(), []);
    log.roll();
    assert_eq!(log.due(), [(PartitionId(0), Some(1))]);
    log.merge(3, 0, 1, 100);
    assert!(log.due().is_empty() && !log.catalog.extents.contains(second));
}

#[test]
fn a_producer_of_another_history_is_foreign_and_those_of_earlier_timelines_are_not() {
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
    log.pass(25 * HOUR_MS);

    let provenance = |id| log.catalog.log.producers.provenance(id);
    assert_eq!([survivor, ProducerId(newcomer.0 + 1)].map(provenance), [Provenance::Foreign; 2]);
    assert!(earlier.into_iter().chain([newcomer]).all(|id| provenance(id) == Provenance::Known));
}
