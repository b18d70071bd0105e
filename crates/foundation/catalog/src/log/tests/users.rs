//! No user can use up the catalog, or disturb another's producers.

use std::collections::BTreeSet;

use super::*;

fn send(log: &mut Fixture, user: &str, producer: ProducerId, partitions: u32) -> Vec<Fate> {
    send_among(log, Sharers(2), user, producer, partitions)
}

fn send_among(log: &mut Fixture, sharers: Sharers, user: &str, producer: ProducerId, partitions: u32) -> Vec<Fate> {
    let sequence = Some(Sequence { user: UserId::named(user), sharers, producer, epoch: 0, first: 0 });
    log.append((0..partitions).map(|partition| StagedBatch { sequence, ..batch(partition) }).collect())
}

/// Starts a producer that writes to `partitions`, and says whether all took its batch.
fn start(log: &mut Fixture, user: &str, partitions: u32) -> bool {
    let producer = log.apply(NewProducer);
    send(log, user, producer, partitions).iter().all(|fate| matches!(fate, Fate::Appended(_)))
}

fn origin(user: &str) -> Origin {
    Origin { user: UserId::named(user), ..Origin::default() }
}

fn commit(user: &str, group: impl ToString, note_bytes: usize) -> CommitOffsets {
    let offsets = (0..16).map(|number| (PartitionId(number), Committed { offset: 1, note: "x".repeat(note_bytes) }));
    CommitOffsets { origin: origin(user), group: group.to_string(), offsets: offsets.collect() }
}

/// Makes groups until not even the smallest has room, and says how many.
fn flood(log: &mut Fixture, user: &str, prefix: &str) -> usize {
    let mut fill = |bytes| (0..).find(|n| log.apply(commit(user, format!("{prefix}{bytes}-{n}"), bytes)).is_err());
    fill(4096).unwrap() + fill(0).unwrap()
}

#[test]
fn producer_ids_never_run_out_and_take_no_room() {
    let mut log = Fixture::new(1);
    let before = log.size();
    assert_eq!(BTreeSet::from_iter((0..300_000).map(|_| log.apply(NewProducer))).len(), 300_000);
    assert!(log.size() < before + 10);
}

#[test]
fn a_flood_of_producers_slows_only_its_own_user_and_lets_no_retry_in_twice() {
    let mut log = Fixture::new(1000);
    let early = log.apply(NewProducer);
    assert_eq!(send(&mut log, "mallory", early, 1), [Fate::Appended(0)]);
    assert!((0..300).any(|_| !start(&mut log, "mallory", 1000)));
    assert!(log.size() < 16 << 20);
    assert!(start(&mut log, "ada", 1000));

    assert!(!start(&mut log, "mallory", 100));
    log.pass(MINUTE_MS);
    assert!(start(&mut log, "mallory", 100), "on an open cluster, this is everybody");
    log.pass(2 * HOUR_MS);
    assert_eq!(send(&mut log, "mallory", early, 1), [Fate::Repeated(0)]);
}

/// How many producers of 1,000 partitions, and how many groups of 65 KiB, each of `users` in turn gets.
fn take_all(users: usize, sharers: Sharers) -> Vec<(usize, usize)> {
    let mut log = Fixture::new(1000);
    let take = |user: usize| {
        let user = &user.to_string();
        let producers = (0..).find(|_| {
            let producer = log.apply(NewProducer);
            send_among(&mut log, sharers, user, producer, 1000).contains(&Fate::TooManyProducers)
        });
        let origin = Origin { sharers, ..origin(user) };
        let group = |number| CommitOffsets { origin, ..commit(user, format!("{user}-{number}"), 4096) };
        (producers.unwrap(), (0..).find(|&number| log.apply(group(number)).is_err()).unwrap())
    };
    (0..users).map(take).collect()
}

#[test]
fn greedy_users_leave_the_next_its_whole_share() {
    assert_eq!(take_all(5, Sharers(5)), [(250, 248); 5]);
}

#[test]
fn the_shares_of_many_users_do_not_add_up_and_a_newcomer_still_has_room() {
    assert_eq!(take_all(32, Sharers(32)), [(62, 62); 32]);
    assert_eq!(take_all(1, Sharers(100_000)), [(10, 3)]);
}

#[test]
fn a_user_with_many_producers_begins_one_every_350_ms_and_saves_up_only_so_many() {
    let mut log = Fixture::new(1000);
    let mut begin_all_at = |clock_ms| {
        log.catalog.log.clock_ms = clock_ms;
        let before = Survey.answer(&log.catalog).1.iter().map(|bounds| bounds.end).sum::<i64>();
        (0..300).all(|_| start(&mut log, "mallory", 1000));
        (Survey.answer(&log.catalog).1.iter().map(|bounds| bounds.end).sum::<i64>() - before) / 10
    };
    assert_eq!([0, 349, 350, 1400].map(&mut begin_all_at), [250_000, 0, 1, 3]);
    let hourly = Vec::from_iter((1..=26).map(|hour| begin_all_at(hour * HOUR_MS as u64)));
    assert_eq!((hourly[0], hourly[25], hourly.iter().sum::<i64>()), (10_000, 0, 250_000 - 4));
}

#[test]
fn a_user_cannot_pass_off_anothers_batch_as_a_repeat() {
    let mut log = Fixture::new(1);
    let producer = log.apply(NewProducer);
    assert_eq!(send(&mut log, "mallory", producer, 1), [Fate::Appended(0)]);
    assert_eq!(send(&mut log, "ada", producer, 1), [Fate::Appended(10)]);
}

#[test]
fn a_reader_cannot_take_the_room_for_anothers_offsets() {
    let mut log = Fixture::new(16);
    log.apply(commit("ada", "ada's", 0)).unwrap();
    flood(&mut log, "mallory", "");
    assert_eq!(log.apply(commit("ada", "another", 4096)), Ok(()));
    assert_eq!(
        log.apply(commit("mallory", "ada's", 4096)),
        Err(GroupRefusal::TooManyGroups),
        "nor by adding to her group"
    );
}

#[test]
fn room_for_offsets_comes_back_when_groups_go() {
    let mut log = Fixture::new(16);
    let groups = flood(&mut log, "ada", "");
    log.apply(DeleteGroup { origin: origin("ada"), group: "4096-0".into() }).unwrap();
    assert_eq!(log.apply(commit("ada", "next", 4096)), Ok(()));
    log.pass(8 * 24 * HOUR_MS);
    assert_eq!(flood(&mut log, "ada", ""), groups);
}

#[test]
fn holds_are_bounded_but_the_job_can_always_make_its_own() {
    let mut log = Fixture::new(16);
    flood(&mut log, "everybody", HOLD_PREFIX);
    assert!(log.size() < 17 << 20);
    assert_eq!(log.apply(commit("everybody", JOB_HOLD, 0)), Ok(()));
}

#[test]
fn readers_who_fill_the_catalog_take_no_room_from_an_administrators_holds() {
    let alone = flood(&mut Fixture::new(16), "ada", HOLD_PREFIX);
    let mut log = Fixture::new(16);
    ["a", "b", "c"].into_iter().for_each(|user| _ = flood(&mut log, user, user));
    assert_eq!(flood(&mut log, "ada", HOLD_PREFIX), alone);
}

#[test]
fn refused_batches_between_good_ones_do_not_make_the_index_outgrow_its_pages() {
    let mut log = Fixture::new(1);
    let stranger = Sequence { user: UserId::TRUSTED, sharers: Sharers(1), producer: ProducerId(7), epoch: 0, first: 0 };
    let flush = [batch(0), StagedBatch { sequence: Some(stranger), ..batch(0) }].repeat(2_000);
    log.append(flush.clone());
    let after_one = log.size();
    (0..50).for_each(|_| _ = log.append(flush.clone()));
    assert!(log.size() < 2 * after_one, "{after_one} bytes grew to {}", log.size());
}

/// A request on a connection that was opened before anything happened.
fn late(user: &str, connection: u64) -> Origin {
    Origin { connection, ..origin(user) }
}

#[test]
fn an_administrators_late_commit_brings_back_no_deleted_group() {
    let mut log = Fixture::new(16);
    log.apply(commit("ada", "ada's", 0)).unwrap();
    log.apply(DeleteGroup { origin: origin("ada"), group: "ada's".into() }).unwrap();
    let origin = Origin { is_administrator: true, ..late("root", 1) };
    assert_eq!(log.apply(CommitOffsets { origin, ..commit("root", "ada's", 0) }), Err(GroupRefusal::Overtaken));
}

#[test]
fn a_late_deletion_of_one_group_lets_no_late_commit_into_another() {
    let mut log = Fixture::new(16);
    log.apply(commit("ada", "one", 0)).unwrap();
    log.apply(DeleteGroup { origin: origin("ada"), group: "one".into() }).unwrap();
    log.apply(DeleteGroup { origin: late("ada", 1), group: "two".into() }).unwrap();
    for (connection, group) in [(1, "one"), (0, "two")] {
        let request = CommitOffsets { origin: late("ada", connection), ..commit("ada", group, 0) };
        assert_eq!(log.apply(request), Err(GroupRefusal::Overtaken));
    }
}
