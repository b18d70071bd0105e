//! What a checkpoint keeps of a replay, when something else than that replay takes it up.

use std::time::Duration;

use weir::ask::Changes;
use weir::ledger::Ledger;
use weir_kafka::{Position, TopicPartition};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::judge::covered;
use crate::stories::keep_log_for;
use crate::trial::{PARTITIONS, Record, Trial, lay_out, plan, settings, view};
use crate::way_back::expire;

const TOTAL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events";
const COUNTS: &str = "CREATE MATERIALIZED VIEW counts AS SELECT count(*), max(id) FROM events";

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

#[test]
fn a_replay_keeps_its_place_when_a_fingerprint_is_dropped() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..90_000).map(event)).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        let end = trial.sent.borrow()[&("events".to_owned(), 0)].len();
        let dropped = format!("fingerprint of events, partition 0, offset {end}");
        trial.upgrade_dropping(&format!("{TOTAL}; {COUNTS}"), &dropped).await.unwrap();
        let is_behind =
            async || view(&trial.snapshot().await, "counts").await.is_err_and(|it| it.state.code() == "55000");
        trial.until("the view catches up", is_behind).await;
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch() > first).await;

        let (_, job) = trial.jobs.borrow().last().unwrap().clone();
        trial.cluster.upgrade(move |pipeline| job.lay_out(pipeline), &[&dropped]).await.unwrap();
        assert!(is_behind().await);
        assert_eq!(trial.view("counts").await.unwrap(), ["90000|89999"]);
    });
}

#[test]
fn a_job_in_rust_goes_on_where_one_in_sql_has_stopped() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..10).map(event)).await;
        trial.settle().await;
        let in_rust = |pipeline: &weir::Pipeline| {
            drop(weir::log::read(pipeline, "events", |record| assert_eq!(record.key.unwrap().len(), 2)));
            Ledger::new(pipeline);
        };
        trial.cluster.upgrade(in_rust, &[Changes::ANY_PART]).await.unwrap();
        simulation.sleep(Duration::from_secs(30)).await;
        trial.send("events", (10..20).map(event)).await;
        trial.until("all is read", async || covered(&trial.snapshot().await).await.values().sum::<usize>() == 20).await;
        trial.cluster.commit().await;
    });
}

#[test]
fn an_upgrade_that_adds_nothing_needs_no_record_that_a_replay_has_passed() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..10).map(event)).await;
        simulation.sleep(Duration::from_secs(60)).await;
        trial.send("events", (10..90_000).map(event)).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        trial.upgrade(&format!("{TOTAL}; {COUNTS}")).await.unwrap();
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch().0 > first.0 + 2).await;
        trial.rescale(0);
        expire(&trial).await;
        assert!(view(&trial.snapshot().await, "counts").await.is_err_and(|it| it.state.code() == "55000"));

        let (_, job) = trial.jobs.borrow().last().unwrap().clone();
        trial.cluster.upgrade(move |pipeline| job.lay_out(pipeline), &[]).await.unwrap();
        trial.rescale(3);
        assert_eq!(trial.view("counts").await.unwrap(), ["90000|89999"]);
    });
}

#[test]
fn checking_a_source_that_would_come_back_does_not_make_its_deleted_topic_again() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.upgrade(&TOTAL.replace("'events'", "'others'")).await.unwrap();
        trial.settle().await;
        trial.delete_topic("events").await;
        let job = weir::Job::new(lay_out(plan(TOTAL, &trial.jobs.borrow()).1, None));
        let drops = [Changes::ANY_PART, "former input of events"].map(String::from).into();
        weir_engine::stored::check_fit(&trial.cluster.tool(), &job, &drops).await.unwrap();
        assert!(trial.cluster.log().partition_count("events").await.is_err(), "the topic is back");
    });
}

#[test]
fn a_drop_of_expired_records_under_0_3_0_excuses_none_that_expire_during_the_replay() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..90_000).map(event)).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        trial.upgrade_as_0_3_0(&format!("{TOTAL}; {COUNTS}"), "events").await.unwrap();
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch().0 > first.0 + 2).await;
        // The upgrade's own hold ends just after a commit, unless a new generation begins first.
        simulation.sleep(Duration::from_millis(500)).await;

        // Without the job's hold, the log expires as Apache Kafka's does.
        trial.rescale(0);
        simulation.sleep(Duration::from_secs(10)).await;
        let lifted = Vec::from_iter((0..PARTITIONS as i32).map(|number| (TopicPartition::new("events", number), -1)));
        trial.cluster.log().commit_offsets("hold:job", &lifted).await.unwrap();
        expire(&trial).await;
        trial.cluster.expect_failures();
        trial.rescale(3);
        simulation.sleep(Duration::from_secs(120)).await;
        let counts = view(&trial.snapshot().await, "counts").await;
        assert!(counts.as_ref().is_err_and(|it| it.state.code() == "55000"), "records were skipped: {counts:?}");

        let (_, job) = trial.jobs.borrow().last().unwrap().clone();
        trial.cluster.upgrade(move |pipeline| job.lay_out(pipeline), &["expired records of events"]).await.unwrap();
        trial.view("counts").await.unwrap();
    });
}

#[test]
fn the_log_keeps_what_a_replay_needs_while_no_broker_hears_of_it() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..30).map(event)).await;
        simulation.sleep(Duration::from_secs(20)).await;
        trial.upgrade(&format!("{TOTAL}; {COUNTS}")).await.unwrap();
        trial.cluster.machines().iter().for_each(|machine| machine.process("log").stop());
        keep_log_for(&trial, 1000).await;
        simulation.sleep(Duration::from_secs(120)).await;
        trial.rescale(0);
        trial.cluster.machines().iter().for_each(|machine| machine.process("log").start());
        simulation.sleep(Duration::from_secs(20)).await;
        let earliest = trial.cluster.log().list_offsets(&[TopicPartition::new("events", 0)], Position::Earliest).await;
        assert_eq!(earliest.unwrap(), [0], "records have expired");
        trial.rescale(3);
        assert_eq!(trial.view("counts").await.unwrap(), ["30|29"]);
    };
    check_seeds(0..3, story);
    PlantedBug::new("promise-ends-before-the-hold-is-back", "records have expired").assert_caught(0..3, story);
}
