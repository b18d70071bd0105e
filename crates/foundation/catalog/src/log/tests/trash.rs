//! Deleted topics that are brought back, or let go.

use super::*;
use crate::extents::ReportRoom;
use crate::incarnations::{ListGaps, Succession};
use crate::job::Epoch;
use crate::jobs::JobSlot;
use crate::ledger::{EpochDescription, Offset};
use crate::settings::{ChangeSettings, Refusal};

const FIRST: PartitionId = PartitionId(0);

/// Its topic has had ten records, of which a group has read four, and is deleted.
fn with_deleted_topic() -> (Fixture, ExtentId) {
    let mut log = Fixture::at(ClusterVersion::THIRD, 2);
    log.append([0]);
    let offsets = [(FIRST, Committed { offset: 4, note: String::new() })].into();
    log.apply(CommitOffsets { origin: Origin::default(), group: "readers".into(), offsets }).unwrap();
    let flush = log.next_byte.0;
    log.roll();
    log.delete("topic");
    (log, flush)
}

#[test]
fn a_deleted_topic_comes_back_with_its_groups_though_recoding_has_gone_on_without_it() {
    let (mut log, flush) = with_deleted_topic();
    log.pass(23 * 60 * MINUTE_MS);
    assert!(MeasureLog.answer(&log.catalog).is_settled && log.catalog.extents.contains(flush));
    assert_eq!(Vec::from_iter(ListTrash.answer(&log.catalog).iter().map(|it| it.records)), [10]);
    assert_eq!(log.append([0]), [false]);

    assert_eq!(log.apply(UndeleteTopic(FIRST)), Ok(()));
    assert_eq!(log.apply(UndeleteTopic(FIRST)), Err(TrashRefusal::Unknown));
    assert_eq!(Vec::from_iter(log.catalog.log.groups.offsets_of("readers")), [(FIRST, 4)]);
    log.pass(2 * 24 * 60 * MINUTE_MS);
    assert_eq!((log.bounds().earliest(), log.bounds().end, log.append([0])), (0, 10, vec![true]));
    assert!(log.catalog.extents.contains(flush));
    log.pass(8 * 24 * 60 * MINUTE_MS);
    assert!(!log.catalog.extents.contains(flush));
}

#[test]
fn it_goes_after_a_day_or_once_the_disks_are_short_or_when_it_is_purged() {
    let ends: [fn(&mut Fixture); 3] = [
        |log| log.pass(24 * 60 * MINUTE_MS),
        |log| {
            log.context.session = log.catalog.sessions.iter().find(|it| it.node.role == Role::Store).unwrap().id;
            log.apply(ReportRoom(0));
        },
        |log| log.apply(PurgeTopic(FIRST)).unwrap(),
    ];
    for end in ends {
        let (mut log, flush) = with_deleted_topic();
        end(&mut log);
        log.pass(15 * MINUTE_MS);
        assert_eq!(log.apply(UndeleteTopic(FIRST)), Err(TrashRefusal::Unknown));
        assert!(!log.catalog.extents.contains(flush));
    }
}

#[test]
fn it_goes_on_above_a_topic_that_has_had_its_name_meanwhile() {
    let (mut log, _) = with_deleted_topic();
    log.create("topic", 1);
    log.append([2]);
    assert_eq!(log.apply(UndeleteTopic(FIRST)), Err(TrashRefusal::NameIsTaken("topic".into())));
    log.delete("topic");
    let before = log.catalog.log.topics_version();
    log.apply(UndeleteTopic(FIRST)).unwrap();
    assert_eq!(Vec::from_iter(log.bounds_of("topic").iter().map(|it| (it.earliest(), it.end))), [(0, 20), (0, 20)]);
    assert!(log.catalog.log.topics_version() > before);
}

#[test]
fn a_flush_that_was_under_way_leaves_no_page_of_a_deleted_topic_in_its_extent() {
    let mut log = Fixture::at(ClusterVersion::THIRD, 2);
    while log.pages.is_empty() {
        log.append([0]);
    }
    let entries = log.catalog.log.partitions[0].entries.clone();
    log.roll();
    log.delete("topic");
    assert_eq!(log.append([0]), [false]);
    assert_eq!(log.catalog.log.partitions[0].entries, entries);
}

#[test]
fn every_job_and_every_count_passes_over_the_jumps_of_a_return_and_of_a_restore() {
    let (mut log, _) = with_deleted_topic();
    log.create("topic", 1);
    log.append([2]);
    log.delete("topic");
    log.apply(UndeleteTopic(FIRST)).unwrap();
    log.append([0]);
    log.restore(Succession::AfterLoss, 1);
    let (added, end) = (log.catalog.jobs.add(JobSlot::default()), log.bounds().end);
    for job_id in [JobId::FIRST, added] {
        let gaps = ListGaps.answer_in(job_id, &log.catalog);
        let jumps = &gaps.jumps()[&("topic", 0)];
        assert_eq!(jumps.0, [30..end, 10..20]);
        assert_eq!((jumps.records_within(4..end), jumps.end_of_records(end), jumps.end_of_records(20)), (16, 30, 10));
    }
    log.delete("topic");
    assert_eq!(Vec::from_iter(ListTrash.answer(&log.catalog).iter().map(|it| it.records)), [10, 20]);
}

#[test]
fn its_records_count_among_those_that_a_shorter_retention_would_delete() {
    let (mut log, _) = with_deleted_topic();
    let mut settings = Settings::default();
    log.catalog.plan.settings = Some(settings.clone());
    log.pass(10 * MINUTE_MS);
    settings.log.retention.age_ms = 1000;
    assert_eq!(log.catalog.deletions_by(&settings).records, [("topic".to_owned(), 10)].into());
}

#[test]
fn a_partition_that_a_hold_has_released_stays_released() {
    let mut log = Fixture::at(ClusterVersion::FOURTH, 2);
    for offsets in [vec![(0, 0), (1, 0)], vec![(1, -1)]] {
        let offsets = offsets.iter().map(|&(id, offset)| (PartitionId(id), Committed { offset, note: String::new() }));
        let group = "hold:audit".into();
        log.apply(CommitOffsets { origin: Origin::default(), group, offsets: offsets.collect() }).unwrap();
    }
    log.delete("topic");
    log.apply(UndeleteTopic(FIRST)).unwrap();
    let held = log.catalog.held_offsets();
    assert_eq!([0, 1].map(|id| held.named(PartitionId(id))), [Some(0), None]);
}

#[test]
fn it_is_kept_for_ever_if_a_job_has_asked_that_of_its_name_meanwhile() {
    let (mut log, _) = with_deleted_topic();
    log.catalog.plan.version = ClusterVersion::FOURTH;
    log.apply(DeclareInputs { lasting: ["topic".into()].into(), ..Default::default() });
    log.apply(UndeleteTopic(FIRST)).unwrap();
    assert_eq!(log.topic("topic").config.0["retention.ms"], "-1");
}

#[test]
fn an_epoch_that_has_read_a_namesake_is_not_taken_to_have_read_the_topic_that_came_back() {
    for version in [ClusterVersion::THIRD, ClusterVersion::FOURTH] {
        let mut log = Fixture::at(version, 1);
        let read_in = |log: &mut Fixture, epoch| {
            let offsets = vec![Offset { topic: "topic".into(), partition: 0, next_offset: 0 }];
            let (epoch, previous) = (Epoch(epoch), Epoch(epoch - 1));
            log.catalog.note_topics_read(&EpochDescription { epoch, previous, transactions: Vec::new(), offsets });
        };
        let date = |log: &mut Fixture, epoch| {
            log.catalog.log.layout.topics.get_mut("topic").unwrap().epochs.made_after = Some(Epoch(epoch));
        };
        read_in(&mut log, 1);
        log.delete("topic");
        log.create("topic", 1);
        read_in(&mut log, 2);
        log.delete("topic");
        log.apply(UndeleteTopic(FIRST)).unwrap();
        date(&mut log, 2);
        read_in(&mut log, 3);
        let coverage = [1, 2, 3].map(|epoch| log.catalog.log.layout.coverage("topic", Epoch(epoch), true, false));
        let of_first = if version == ClusterVersion::THIRD { Coverage::Namesake } else { Coverage::Listed };
        assert_eq!(coverage, [of_first, Coverage::Namesake, Coverage::Listed].map(Some));
    }
}

#[test]
fn the_job_cannot_leave_the_log_once_that_has_taken_any_of_its_input() {
    let mut log = Fixture::new(1);
    log.restore(Succession::AfterLoss, 1);
    log.catalog.plan.version = ClusterVersion::FOURTH;
    log.catalog.plan.settings = Some(Settings::default());
    let leave = |log: &mut Fixture| {
        let (from, to) = (Settings::default(), Settings::default());
        log.apply(ChangeSettings { from, to, fits: None, copied: None, copied_object: None, leaves_log: true })
    };
    assert_eq!(leave(&mut log), Ok(()));
    log.append([0]);
    assert_eq!(leave(&mut log), Err(Refusal::Overtaken), "the job may read any topic");
    for (input, outcome) in [("other", Ok(())), ("topic", Err(Refusal::Overtaken))] {
        log.apply(DeclareInputs { topics: [(input.into(), BTreeSet::new())].into(), ..Default::default() });
        assert_eq!(leave(&mut log), outcome);
    }
}
