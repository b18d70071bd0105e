//! An upgrade that keeps a reserve can be undone until its changed views have an answer, whatever the log still has.

use std::cell::Cell;
use std::time::Duration;

use weir::Job;
use weir::ask::Changes;
use weir_catalog::job::{EndReserve, Program};
use weir_engine::stored::{self, Export};
use weir_kafka::{Position, TopicPartition};
use weir_ledger::Scan;
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::stories::keep_log_for;
use crate::trial::{PARTITIONS, Record, Trial, lay_out, settings, view};

const TOTAL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events";
/// It has a view with state, one whose rows no node has, a sink of that, and one with a primary key.
pub const OLD: &str = "
    CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 day');
    CREATE SOURCE plans (id BIGINT PRIMARY KEY) WITH (topic = 'plans');
    CREATE MATERIALIZED VIEW total AS SELECT sum(id + 0) FROM events;
    CREATE MATERIALIZED VIEW halves AS SELECT (id + 0) / 2 AS half FROM events;
    CREATE MATERIALIZED VIEW planned AS SELECT id + 0 AS id FROM plans;
    CREATE SINK halves_out FROM halves WITH (topic = 'halves')";
/// Its view can be changed without any record.
const SHARES: &str = "CREATE VIEW counts AS SELECT id, count(*) AS n FROM events GROUP BY id;
    CREATE MATERIALIZED VIEW shares AS SELECT id, n + id AS share FROM counts";

async fn with_reserves(simulation: &Simulation, settings: weir::Settings, statements: &str) -> Trial {
    let trial = Trial::start(simulation, settings, statements).await;
    trial.keeps_reserves.set(true);
    trial
}

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

pub async fn send(trial: &Trial, ids: impl IntoIterator<Item = u64> + Clone) {
    for topic in ["events", "plans"] {
        trial.send(topic, ids.clone().into_iter().map(event)).await;
    }
    trial.settle().await;
}

pub async fn expire(trial: &Trial) {
    keep_log_for(trial, 1000).await;
    let partition = [TopicPartition::new("events", 0)];
    let earliest = async || trial.cluster.log().list_offsets(&partition, Position::Earliest).await;
    trial.until("records expire", async || earliest().await.unwrap() != [0]).await;
}

/// The states of nodes and views, and how many of them have entries.
async fn states(trial: &Trial, savepoint: &str) -> (usize, usize) {
    trial.settle().await;
    trial.cluster.take_savepoint(savepoint).await.unwrap();
    let (tool, job) = (trial.cluster.tool(), Job::new(lay_out(trial.jobs.borrow().last().unwrap().1.clone(), None)));
    let (export, mut all, mut filled) = (Export::open(&tool, &job, savepoint).await.unwrap(), 0, 0);
    for state in export.states().filter(|it| it.starts_with("node ") || it.starts_with("weir_sql_")) {
        let mut has_any = false;
        export.for_each(state, |_| Ok(_ = std::mem::replace(&mut has_any, true))).await.unwrap();
        (all, filled) = (all + 1, filled + usize::from(has_any));
    }
    (all, filled)
}

#[test]
fn a_changed_view_can_be_changed_back_if_its_records_expire_while_it_catches_up() {
    check_seeds(0..1, async |simulation| {
        let trial = with_reserves(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..90_000).map(event)).await;
        let before = trial.view("total").await.unwrap();
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        trial.upgrade(&TOTAL.replace("sum(id)", "sum(id), max(id)")).await.unwrap();
        trial.until("the view catches up", async || view(&trial.snapshot().await, "total").await.is_err()).await;
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch() > first).await;

        // Without the job's hold, the log expires as Apache Kafka's does.
        trial.rescale(0);
        simulation.sleep(Duration::from_secs(10)).await;
        let lifted = Vec::from_iter((0..PARTITIONS as i32).map(|number| (TopicPartition::new("events", number), -1)));
        trial.cluster.log().commit_offsets("hold:job", &lifted).await.unwrap();
        expire(&trial).await;

        trial.upgrade(TOTAL).await.expect("there is no way back");
        trial.rescale(2);
        assert_eq!(trial.view("total").await.unwrap(), before);
    });
}

#[test]
fn old_views_and_sources_miss_no_record_for_as_long_as_their_successors_fail() {
    let failing = OLD.replace("+ 0", "/ 0");
    let other_sources = [
        failing.clone(),
        failing.replace(" NOT NULL", "").replace("1 day", "1 second").replace("KEY", "KEY, note TEXT"),
        failing
            .replace(" PRIMARY KEY", "")
            .replace("NOT NULL", "PRIMARY KEY")
            .replace(", dedup_by = 'id', dedup_for = '1 day'", ""),
    ];
    for (seed, changed) in (0..).zip(other_sources) {
        let story = async move |simulation: Simulation| {
            let trial = with_reserves(&simulation, settings(), OLD).await;
            send(&trial, 0..4).await;
            trial.upgrade(&changed).await.unwrap();
            send(&trial, [3, 4]).await;
            trial.upgrade(&changed.replace("BIGINT", "INT")).await.unwrap();
            trial.rescale(2);
            simulation.sleep(Duration::from_secs(700)).await;
            trial.send("events", [("none".to_owned(), Some("{}".to_owned()))]).await;
            send(&trial, [0, 4, 5]).await;
            assert_eq!(trial.view("total").await.unwrap_err().state.code(), "22012");
            let rejects = async || trial.snapshot().await.rows(&Scan::of("rejects")).await.unwrap().len();
            let listed = rejects().await;
            assert_eq!(listed, usize::from(seed != 1));
            expire(&trial).await;

            trial.upgrade(OLD).await.expect("there is no way back");
            trial.rescale(4);
            send(&trial, [1, 5, 6]).await;
            assert_eq!(trial.view("total").await.unwrap(), ["21"]);
            assert_eq!(trial.view("halves").await.unwrap(), ["0", "0", "1", "1", "2", "2", "3"]);
            assert_eq!(trial.view("planned").await.unwrap(), ["0", "1", "2", "3", "4", "5", "6"]);
            assert_eq!(rejects().await, listed + 1);

            trial.upgrade(OLD).await.unwrap();
            send(&trial, [7]).await;
            assert_eq!(trial.view("halves").await.unwrap().len(), 8);
            simulation.sleep(Duration::from_secs(2)).await;
            let partitions = Vec::from_iter((0..PARTITIONS as i32).map(|it| TopicPartition::new("halves", it)));
            let ends = trial.cluster.log().list_offsets(&partitions, Position::Latest).await.unwrap();
            assert_eq!(ends.iter().sum::<i64>(), 8, "the sink has had each row once");
        };
        assert!(check_seeds(seed..seed + 1, story).reached["view-is-filled-from-its-own-state"] > 0);
    }
}

#[test]
fn old_state_goes_once_the_new_views_have_an_answer_and_its_parts_with_the_next_upgrade() {
    check_seeds(0..1, async |simulation| {
        let (trial, new) = (with_reserves(&simulation, settings(), OLD).await, OLD.replace("BIGINT", "INT"));
        send(&trial, 0..4).await;
        let (all, filled) = states(&trial, "old").await;
        trial.upgrade(&new).await.unwrap();
        let after = states(&trial, "new").await;
        assert!(after.0 > all && after.1 == filled, "{after:?} after {all} and {filled}");
        trial.upgrade(&new).await.unwrap();
        assert_eq!(states(&trial, "same").await, (all, filled));
        trial.upgrade_dropping(OLD, "way back").await.unwrap();
        assert_eq!(states(&trial, "dropped").await, (all, filled));
        trial.judge().await;
    });
}

#[test]
fn a_view_that_is_retired_with_the_last_checkpoint_before_it_comes_back_starts_afresh() {
    let story = async |simulation: Simulation| {
        let (old, settings) = (
            OLD.replace("sum(id + 0)", "count(*)"),
            weir::Settings { interval: Duration::from_secs(20), ..settings() },
        );
        let trial = with_reserves(&simulation, settings, &old).await;
        send(&trial, 0..4).await;
        trial
            .upgrade(
                &OLD.replace("id + 0 AS id FROM plans", "1 / id AS id FROM plans").replace("KEY", "KEY, note TEXT"),
            )
            .await
            .unwrap();
        trial.view("planned").await.unwrap_err();
        trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
        // An upgrade that waited for a checkpoint would keep the reserve.
        trial.until("the reserve is retired", async || view(&trial.snapshot().await, "planned").await.is_ok()).await;
        trial.rescale(0);
        simulation.sleep(Duration::from_secs(10)).await;
        trial.upgrade(&old).await.unwrap();
        trial.rescale(5);
        assert_eq!(trial.view("total").await.unwrap(), ["4"], "it counts twice");
    };
    check_seeds(0..2, story);
    PlantedBug::new("retired-part-comes-back-with-its-state", "it counts twice").assert_caught(0..2, story);
}

#[test]
fn the_way_back_stays_open_while_a_changed_view_fails_whose_old_form_needs_no_record() {
    let story = async |simulation: Simulation| {
        let old = format!("{TOTAL}; {SHARES}");
        let trial = with_reserves(&simulation, settings(), &old).await;
        trial.send("events", (0..10).map(event)).await;
        trial.settle().await;
        trial.upgrade(&old.replace("sum(id)", "max(id)").replace("n + id", "n / id")).await.unwrap();
        trial.view("shares").await.unwrap_err();
        expire(&trial).await;
        trial.upgrade(&old).await.expect("there is no way back");
        assert_eq!(trial.view("total").await.unwrap(), ["45"]);
    };
    check_seeds(0..1, story);
    PlantedBug::new("reserve-waits-only-for-its-successors", "there is no way back").assert_caught(0..1, story);
}

#[test]
fn the_way_back_stays_open_through_an_upgrade_that_leaves_the_failing_view_as_it_is() {
    check_seeds(0..1, async |simulation| {
        let old = format!("{TOTAL}; {SHARES}");
        let trial = with_reserves(&simulation, settings(), &old).await;
        trial.send("events", (0..10).map(event)).await;
        trial.settle().await;
        for total in ["max(id)", "min(id)"] {
            trial.upgrade(&old.replace("sum(id)", total).replace("n + id", "n / id")).await.unwrap();
            trial.view("shares").await.unwrap_err();
        }
        expire(&trial).await;
        trial.upgrade(&old).await.expect("there is no way back");
        assert_eq!(trial.view("total").await.unwrap(), ["45"]);
    });
}

const PLANS: &str = "CREATE SOURCE plans (id BIGINT PRIMARY KEY) WITH (topic = 'plans')";

/// Gives the old statements too. The changed `total` fails until the plan 0 is deleted, and records have expired.
async fn fail_beyond_the_log(simulation: &Simulation) -> (Trial, String) {
    let old = format!("{PLANS}; {TOTAL}");
    let trial =
        with_reserves(simulation, weir::Settings { interval: Duration::from_secs(20), ..settings() }, &old).await;
    send(&trial, 0..10).await;
    trial.upgrade(&old.replace("sum(id) FROM events", "sum(events.id / plans.id) FROM events, plans")).await.unwrap();
    trial.view("total").await.unwrap_err();
    expire(&trial).await;
    trial.settle().await;
    (trial, old)
}

#[test]
fn a_way_back_that_has_been_accepted_stays_though_the_last_checkpoint_mends_the_view() {
    check_seeds(0..2, async |simulation| {
        let (trial, old) = fail_beyond_the_log(&simulation).await;
        trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
        simulation.sleep(Duration::from_secs(2)).await;
        trial.upgrade(&old).await.unwrap();
        assert_eq!(trial.view("total").await.unwrap(), ["45"]);
    });
}

#[test]
fn a_way_back_is_refused_if_the_reserve_goes_during_its_check() {
    let story = async |simulation: Simulation| {
        let (trial, old) = fail_beyond_the_log(&simulation).await;
        let (tool, job) =
            (trial.cluster.tool(), Job::new(lay_out(trial.plan_next(&old, "nothing").await.unwrap().1, None)));
        let drops = [Changes::ANY_PART.to_owned()].into();
        let (program, is_first) =
            (Program { path: "/old".into(), digest: "old".into(), drops, plan: None }, Cell::new(true));
        let check = async || {
            let fit = stored::check_fit(&tool, &job, &program.drops).await;
            if is_first.take() {
                assert!(fit.is_ok(), "{fit:?}");
                trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
                trial.view("total").await.unwrap();
            }
            fit
        };
        assert!(stored::upgrade(&tool.meta, &program, check).await.is_err(), "it is accepted without its reserve");
    };
    check_seeds(0..1, story);
    PlantedBug::new("upgrade-counts-on-an-ended-reserve", "without its reserve").assert_caught(0..1, story);
}

#[test]
fn a_way_back_takes_over_at_once_if_the_epoch_that_ends_the_reserve_is_under_way() {
    check_seeds(0..2, async |simulation| {
        let (trial, old) = fail_beyond_the_log(&simulation).await;
        let (meta, next) = (trial.cluster.tool().meta, trial.snapshot().await.epoch().next());
        trial.send("plans", [(r#"{"id":0}"#.to_owned(), None)]).await;
        // As one worker has done, while the others have yet to close that epoch.
        assert!(meta.execute(EndReserve(next)).await);
        trial.upgrade(&old).await.unwrap();
        assert_eq!(trial.snapshot().await.epoch().next(), next, "the old program has completed that epoch");
        assert_eq!(trial.view("total").await.unwrap(), ["45"]);
    });
}
