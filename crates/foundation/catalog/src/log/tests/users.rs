//! No user can use up the catalog.

use std::collections::BTreeSet;

use super::*;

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

/// How many groups of 65 KiB each of `users` in turn gets.
fn take_all(users: usize, sharers: Sharers) -> Vec<usize> {
    let mut log = Fixture::new(1000);
    let take = |user: usize| {
        let user = &user.to_string();
        let origin = Origin { sharers, ..origin(user) };
        let group = |number| CommitOffsets { origin, ..commit(user, format!("{user}-{number}"), 4096) };
        (0..).find(|&number| log.apply(group(number)).is_err()).unwrap()
    };
    (0..users).map(take).collect()
}

#[test]
fn greedy_users_leave_the_next_its_whole_share() {
    assert_eq!(take_all(5, Sharers(5)), [248; 5]);
}

#[test]
fn the_shares_of_many_users_do_not_add_up_and_a_newcomer_still_has_room() {
    assert_eq!(take_all(32, Sharers(32)), [62; 32]);
    assert_eq!(take_all(1, Sharers(100_000)), [3]);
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

#[test]
fn a_group_of_an_open_cluster_goes_to_the_first_user_who_uses_it() {
    let mut log = Fixture::new(16);
    log.catalog.plan.version = ClusterVersion::SECOND;
    let anybody = Origin { is_administrator: true, ..Origin::default() };
    let (operator, admin) =
        (Origin { is_certified: true, ..anybody }, Origin { user: UserId::named("root"), ..anybody });
    for (origin, group) in [(anybody, "open"), (operator, "open"), (admin, "open"), (operator, "operator's")] {
        log.apply(CommitOffsets { origin, ..commit("", group, 0) }).unwrap();
    }
    let tries = [("ada", "operator's"), ("ada", "open"), ("bob", "open"), ("ada", "open")];
    let (taken, refused) = (Ok(()), Err(GroupRefusal::NotOwn));
    assert_eq!(tries.map(|(user, group)| log.apply(commit(user, group, 0))), [refused, taken, refused, taken]);
}
