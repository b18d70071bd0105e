//! The old views serve until the new ones are whole, and until then an upgrade can be cancelled.

use std::time::Duration;

use weir_catalog::job::{JobState, ReadStaging, SwitchStaged};
use weir_engine::report::Stoppage;
use weir_ledger::Epoch;
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::judge::covered;
use crate::starts::event;
use crate::trial::{Trial, settings, view};
use crate::way_back::{OLD, expire, send};

const TOTAL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;
    CREATE SINK totals FROM total WITH (topic = 'totals')";

/// Waits until the status says that a view of the staged upgrade fails, and all records are committed.
async fn until_it_fails(trial: &Trial) {
    let fails = async || {
        let stopped = trial.cluster.report().await.map(|report| report.stopped_views).unwrap_or_default();
        stopped
            .iter()
            .any(|it| matches!(&it.cause, Stoppage::StagedAndFailed(error) if error.contains("division by zero")))
    };
    trial.cluster.simulation().sleep(Duration::from_secs(20)).await;
    trial.until("the new view fails", fails).await;
    trial.cluster.commit().await;
}

/// How many records the sink has ever written.
async fn sunk(trial: &Trial) -> i64 {
    trial.cluster.simulation().sleep(Duration::from_secs(2)).await;
    trial.cluster.log().bounds("halves").await.unwrap().iter().map(|offsets| offsets.end).sum()
}

async fn add(trial: &Trial, id: u64) {
    for topic in ["events", "plans"] {
        trial.send(topic, [event(id)]).await;
    }
}

#[test]
fn a_changed_view_has_an_answer_in_every_epoch_and_its_sink_follows_it() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..60_000).map(event)).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        trial.upgrade(&TOTAL.replace("count(*)", "count(*), min(id)")).await.unwrap();
        let first = trial.snapshot().await.epoch();
        for id in 60_000..60_008 {
            trial.send("events", [event(id)]).await;
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.crash_at(simulation.pick(&["worker-after-snapshot", "sink-between-commits"]));
        let (last, mut shapes) = (trial.settle().await, Vec::new());
        for epoch in first.0..=last.0 {
            let snapshot = trial.snapshot().await.as_of(Epoch(epoch)).unwrap();
            let (count, row) = (covered(&snapshot).await.values().sum::<usize>(), view(&snapshot, "total").await);
            let row = row.expect("it has no answer").remove(0);
            assert!([count.to_string(), format!("{count}|0")].contains(&row), "{row} in epoch {epoch}");
            shapes.push((row.contains('|'), count));
        }
        shapes.dedup();
        assert!(shapes.is_sorted() && shapes.iter().filter(|(is_new, _)| !is_new).count() > 2, "{shapes:?}");
        let said = Vec::from_iter(trial.records("totals").await.into_iter().filter_map(|(_, value)| value));
        assert!(said.contains(&r#"{"count":60008,"min":0}"#.to_owned()), "{said:?}");
    };
    check_seeds(0..2, story);
    PlantedBug::new("switch-waits-for-no-view", "it has no answer").assert_caught(0..1, story);
}

#[test]
fn a_cancelled_upgrade_leaves_no_trace_in_the_old_views_whatever_has_expired() {
    let failing = OLD.replace("sum(id + 0)", "sum(id / 0)").replace("+ 0", "+ 10");
    let other_sources = failing.replace(" NOT NULL", "").replace("1 day", "1 second").replace("KEY", "KEY, note TEXT");
    let fewer_parts =
        failing.replace("CREATE SINK halves_out FROM halves WITH (topic = 'halves')", "CREATE VIEW v AS SELECT 1");
    for (seed, changed) in (0..).zip([failing, other_sources, fewer_parts]) {
        check_seeds(seed..seed + 1, async move |simulation| {
            let trial = Trial::start(&simulation, settings(), OLD).await;
            send(&trial, 0..4).await;
            trial.upgrade(&changed).await.unwrap();
            add(&trial, 4).await;
            until_it_fails(&trial).await;
            trial.upgrade(&changed.replace("+ 10", "+ 20")).await.unwrap();
            trial.rescale(2);
            add(&trial, 5).await;
            until_it_fails(&trial).await;
            assert_eq!(view(&trial.snapshot().await, "total").await.unwrap(), ["15"]);
            expire(&trial).await;

            assert!(trial.cancel().await && !trial.cancel().await);
            send(&trial, [5, 6]).await;
            assert_eq!(trial.view("halves").await.unwrap(), ["0", "0", "1", "1", "2", "2", "3"]);
            assert_eq!(sunk(&trial).await, 7, "the sink has had each row once");
            let seen = trial.judge().await;
            assert!(seen.behind.is_empty(), "{seen:?}");
        });
    }
}

#[test]
fn a_failing_view_holds_the_switch_back_until_a_record_corrects_it_or_the_way_back_is_dropped() {
    let changed = OLD.replace("id + 0 AS id FROM plans", "6 / id AS id FROM plans").replace("+ 0", "+ 10");
    let without_sink =
        changed.replace("CREATE SINK halves_out FROM halves WITH (topic = 'halves')", "CREATE VIEW v AS SELECT 1");
    for (seed, (changed, is_forced)) in (0..).zip([(changed.clone(), false), (without_sink, false), (changed, true)]) {
        let story = async move |simulation: Simulation| {
            let trial = Trial::start(&simulation, settings(), OLD).await;
            // The judge knows only the order within a partition, so this has the key of its deletion.
            trial.send("plans", [(r#"{"id":0}"#.to_owned(), event(0).1)]).await;
            trial.send("events", [event(0)]).await;
            send(&trial, 1..4).await;
            trial.upgrade(&changed).await.unwrap();
            until_it_fails(&trial).await;
            assert_eq!(sunk(&trial).await, 4);
            expire(&trial).await;
            if is_forced {
                trial.upgrade_dropping(&changed, "way back").await.unwrap();
                assert_eq!(trial.view("planned").await.unwrap_err().state.code(), "22012");
            }
            trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
            assert_eq!(trial.view("planned").await.unwrap(), ["2", "3", "6"]);
            assert_eq!(trial.view("halves").await.unwrap(), ["5", "5", "6", "6"], "the view is wrong");
            assert_eq!(sunk(&trial).await, if seed == 1 { 4 } else { 12 }, "the sink is wrong");
            assert!(!trial.cancel().await);
            trial.judge().await;
        };
        check_seeds(seed..seed + 1, story.clone());
        if seed == 0 {
            PlantedBug::new("staged-output-holds-nothing-back", "is wrong").assert_caught(0..1, story);
        }
    }
}

/// The changed `planned` fails until the plan 0 is deleted. Gives those statements too.
async fn stage_a_failure(simulation: &Simulation) -> (Trial, String) {
    let settings = weir::Settings { interval: Duration::from_secs(20), ..settings() };
    let (trial, changed) = (Trial::start(simulation, settings, OLD).await, OLD.replace("id + 0 AS id", "6 / id AS id"));
    send(&trial, 0..4).await;
    trial.upgrade(&changed).await.unwrap();
    until_it_fails(&trial).await;
    (trial, changed)
}

#[test]
fn a_plan_that_counts_on_the_old_views_is_refused_once_they_have_gone() {
    let story = async |simulation: Simulation| {
        let (trial, _) = stage_a_failure(&simulation).await;
        let (revision, planned) = (trial.follow_switch().await, trial.plan_next(OLD, "nothing").await.unwrap());
        trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
        trial.settle().await;
        let refusal = trial.take_over(planned, "nothing", Some(revision)).await.expect_err("a table misses epochs");
        assert!(refusal.contains("being planned"), "{refusal}");
    };
    check_seeds(0..1, story);
    PlantedBug::new("plan-outlives-a-switch", "a table misses epochs").assert_caught(0..1, story);
}

#[test]
fn the_views_of_one_upgrade_do_not_vouch_for_those_of_the_next() {
    let story = async |simulation: Simulation| {
        let (trial, changed) = stage_a_failure(&simulation).await;
        let meta = trial.cluster.tool().meta;
        let (job, before) = (meta.query(JobState).await, meta.query(ReadStaging).await.revision);
        // As if the running program had found its views whole, just after the next one was accepted.
        let vouch = async {
            while meta.query(ReadStaging).await.revision == before {}
            meta.execute(SwitchStaged(job.generation, job.latest.unwrap().epoch.next())).await;
        };
        let next = changed.replace("6 /", "12 /");
        futures::future::join(trial.upgrade(&next), vouch).await.0.unwrap();
        simulation.sleep(Duration::from_secs(60)).await;
        assert!(trial.cancel().await, "it has switched to a view that fails");
    };
    check_seeds(0..2, story);
    PlantedBug::new("switch-is-for-any-upgrade", "switched to a view that fails").assert_caught(0..2, story);
}
