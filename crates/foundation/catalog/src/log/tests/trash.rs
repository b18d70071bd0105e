//! Deleted topics that are brought back, or let go.

use super::*;
use crate::extents::ReportRoom;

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
