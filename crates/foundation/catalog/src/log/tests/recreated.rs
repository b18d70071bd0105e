//! Names that are used again.

use super::*;
use crate::incarnations::{Folders, Reincarnation, Succession};
use crate::sessions::ClusterId;
use crate::timelines::VoterRuns;

impl Fixture {
    pub(super) fn at(version: ClusterVersion, partitions: u32) -> Fixture {
        let mut log = Fixture::new(partitions);
        log.catalog.plan.version = version;
        log
    }

    pub(super) fn topic(&self, name: &str) -> &Topic {
        &self.catalog.log.layout.topics[name]
    }

    pub(super) fn create(&mut self, name: &str, partitions: u32) {
        self.apply(CreateTopic { name: name.into(), partitions, ..Default::default() }).unwrap();
    }

    pub(super) fn delete(&mut self, name: &str) {
        self.apply(DeleteTopic { first: self.topic(name).first() }).unwrap();
    }

    fn grow(&mut self, partitions: u32) {
        self.apply(AddPartitions { name: "topic".into(), partitions, is_trial: false }).unwrap();
    }

    pub(super) fn bounds_of(&self, name: &str) -> Vec<Bounds> {
        self.topic(name).ids().map(|id| self.catalog.log.partitions[id.0 as usize].bounds).collect()
    }

    fn origins(&self, name: &str) -> Vec<i64> {
        self.bounds_of(name).iter().map(|bounds| bounds.origin).collect()
    }

    fn may_create(&self, name: &str) -> bool {
        CanOutput([(name.into(), 1)].into()).answer(&self.catalog).is_ok()
    }

    pub(super) fn restore(&mut self, succession: Succession, run: u64) {
        let (runs, folders) = (VoterRuns(vec![run]), Folders::default());
        self.change(Change::Reincarnate(Reincarnation { succession, runs, folders }));
        self.context.session = self.join("m1", Role::Log);
        self.roll();
    }
}

/// Some of each history passes at version 2, where a recreated topic began at 0.
#[test]
fn no_partition_begins_below_an_offset_that_its_name_has_had() {
    for seed in 1..=200_u64 {
        let mut state = seed;
        let mut draw = |count: u32| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as u32 % count
        };
        let (mut log, raised_at, mut highest_deleted) = (Fixture::at(ClusterVersion::SECOND, 3), draw(150), 0);
        for step in 0..200 {
            if step == raised_at {
                log.catalog.plan.version = ClusterVersion::THIRD;
            }
            let mut first_new = log.topic("topic").partitions;
            match draw(20) {
                0..5 => {
                    highest_deleted = log.bounds_of("topic").iter().map(|it| it.end).fold(highest_deleted, i64::max);
                    log.delete("topic");
                    log.create("topic", 1 + draw(4));
                    first_new = 0;
                }
                5..7 => log.grow(first_new + 1 + draw(2)),
                7 if seed % 4 == 0 => log.restore(Succession::AfterLoss, step.into()),
                _ => {
                    let id = log.topic("topic").partition(draw(first_new) as i32).unwrap();
                    assert_eq!(log.append([id.0]), [true]);
                }
            }
            let wanted = highest_deleted.max(log.catalog.log.first_offset);
            for &bounds in log.bounds_of("topic")[first_new as usize..].iter().filter(|_| step >= raised_at) {
                assert_eq!(bounds, Bounds { start: 0, origin: wanted, end: wanted }, "seed {seed}, step {step}");
            }
        }
        log.create("other", 1);
        assert_eq!(log.origins("other"), [log.catalog.log.first_offset], "seed {seed}");
    }
}

#[test]
fn before_version_3_only_a_name_that_was_used_is_refused() {
    let mut log = Fixture::at(ClusterVersion::SECOND, 1);
    for _ in 0..20 {
        log.append([log.topic("topic").first().0]);
        log.delete("topic");
        assert_eq!([log.may_create("topic"), log.may_create("other")], [false, true]);
        log.create("topic", 1);
        assert_eq!(log.bounds_of("topic"), [Bounds::default()], "voters of 0.3.0 would disagree");
    }
}

#[test]
fn a_topic_that_was_deleted_at_version_1_may_have_had_any_name() {
    let mut log = Fixture::at(ClusterVersion::FIRST, 2);
    log.append([1]);
    log.delete("topic");
    assert!(!log.may_create("topic"));
    log.catalog.plan.version = ClusterVersion::THIRD;
    assert!(log.may_create("topic"));
    log.create("topic", 2);
    assert_eq!(log.origins("topic"), [10, 10]);
}

#[test]
fn the_start_stays_at_0_until_a_record_of_the_new_topic_goes() {
    let mut log = Fixture::at(ClusterVersion::THIRD, 1);
    log.append([0]);
    log.delete("topic");
    log.create("topic", 1);
    log.pass(200 * HOUR_MS);
    log.append([1]);
    for before in [5, 10] {
        assert_eq!(log.apply(DeleteRecords { partition: PartitionId(1), before }), Ok(10));
    }
    assert_eq!(log.bounds_of("topic"), [Bounds { start: 0, origin: 10, end: 20 }]);
    log.pass(200 * HOUR_MS);
    assert_eq!(log.bounds_of("topic"), [Bounds { start: 20, origin: 10, end: 20 }]);
}

#[test]
fn a_hold_below_the_origin_keeps_all_records_but_no_empty_topic() {
    let mut log = Fixture::at(ClusterVersion::THIRD, 1);
    log.append([0]);
    log.delete("topic");
    for (id, outcome) in [(1, Ok(())), (2, Err(TopicRefusal::Held))] {
        log.create("topic", 1);
        let offsets = vec![(PartitionId(id), Committed { offset: 4, note: String::new() })];
        log.apply(CommitOffsets { origin: Origin::default(), group: "hold:audit".into(), offsets }).unwrap();
        log.append(outcome.is_err().then_some(id));
        log.pass(200 * HOUR_MS);
        assert_eq!(log.bounds_of("topic")[0].start, 0);
        assert_eq!(log.apply(DeleteTopic { first: PartitionId(id) }), outcome);
    }
}

#[test]
fn an_id_is_of_one_topic_through_restores_and_in_clusters_with_equal_histories() {
    let id = |log: &Fixture, name, cluster| log.topic(name).identity(name, ClusterId(cluster));
    let (mut kept, mut later) = (BTreeSet::new(), BTreeSet::new());
    for (run, succession) in [(1, Succession::AfterLoss), (2, Succession::AfterLoss), (3, Succession::NothingLost)] {
        let mut log = Fixture::at(ClusterVersion::SECOND, 1);
        kept.insert(id(&log, "topic", 1));
        log.catalog.plan.version = ClusterVersion::THIRD;
        log.restore(succession, run);
        log.grow(2);
        kept.insert(id(&log, "topic", 1));
        assert_ne!(id(&log, "topic", 1), id(&log, "topic", 2));
        for _ in 0..2 {
            log.create("later", 1);
            assert!(later.insert(id(&log, "later", 1)));
            log.delete("later");
        }
    }
    assert_eq!(kept.len(), 1);
}

/// Ids must never change, since jobs in other clusters keep them.
#[test]
fn an_id_stays_as_it_was_released() {
    assert_eq!(
        Fixture::new(1).topic("topic").identity("topic", ClusterId(1)),
        23_421_259_916_886_045_311_797_460_381_833_625_260
    );
}

#[test]
fn a_deleted_name_costs_little_however_often_it_is_used() {
    let mut log = Fixture::at(ClusterVersion::THIRD, 1);
    let mut cost_of_each = |name: fn(u32) -> String| {
        let before = log.size();
        for name in (0..200).map(name) {
            log.create(&name, 1);
            log.delete(&name);
        }
        (log.size() - before) / 200
    };
    let costs = [cost_of_each(|number| format!("a-name-of-20-bytes{number:02x}")), cost_of_each(|_| "same".into())];
    assert!(costs[0] <= 100 && costs[1] <= 50, "{costs:?}");
}

#[test]
fn a_name_keeps_the_id_and_the_epochs_that_it_had_at_the_raise_to_version_4() {
    for (made_at, has_epochs) in [(ClusterVersion::SECOND, true), (ClusterVersion::THIRD, false)] {
        let mut log = Fixture::at(made_at, 1);
        log.delete("topic");
        log.create("topic", 1);
        let (second, told) = (log.topic("topic").first(), log.topic("topic").identity("topic", ClusterId(1)));
        let check = |log: &Fixture| {
            let topic = log.topic("topic");
            assert_eq!((topic.identity_of_name("topic", ClusterId(1)), topic.has_epochs()), (told, has_epochs));
        };
        check(&log);
        log.catalog.plan.version = ClusterVersion::FOURTH;
        log.delete("topic");
        log.create("topic", 2);
        log.grow(3);
        check(&log);
        assert_ne!(log.topic("topic").identity("topic", ClusterId(1)), told);
        log.delete("topic");
        log.apply(UndeleteTopic(if has_epochs { second } else { PartitionId(0) })).unwrap();
        check(&log);
    }
}

/// A restore of an earlier backup takes the raise back, so that alone must change no rank.
#[test]
fn a_rank_stays_as_earlier_releases_have_it_until_its_name_may_have_gone_back() {
    let ranks =
        |log: &Fixture| ["topic", "other"].map(|it| log.catalog.log.layout.ranks()[log.topic(it).first().0 as usize]);
    let mut log = Fixture::at(ClusterVersion::FOURTH, 1);
    log.create("other", 1);
    assert_eq!(ranks(&log), [0, 1]);
    log.delete("topic");
    log.create("topic", 1);
    assert_eq!(ranks(&log), [2, 1]);
    log.delete("topic");
    log.apply(UndeleteTopic(PartitionId(0))).unwrap();
    assert_eq!(ranks(&log), [100_000, 1]);
    log.delete("topic");
    log.create("topic", 1);
    assert_eq!(ranks(&log), [100_000, 1]);
    let (runs, folders) = (VoterRuns(vec![1]), Folders::default());
    log.change(Change::Reincarnate(Reincarnation { succession: Succession::AfterLoss, runs, folders }));
    assert_eq!(ranks(&log), [100_000; 2]);
}
