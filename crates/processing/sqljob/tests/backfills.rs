//! New views get their past from the rows of other views, or beside the job's own reader.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_sqljob::SqlJob;

use crate::judge::covered;
use crate::starts::{event, expire_all, send};
use crate::trial::{Trial, as_of_0_3_0, plan, settings, view};

const SOURCE: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');";
const HALVES: &str = "CREATE MATERIALIZED VIEW halves AS SELECT id / 2 AS half FROM events WHERE id % 10 < 9;";
const COUNTS: &str = "CREATE MATERIALIZED VIEW counts AS SELECT count(*), max(half) FROM halves;";
const LATEST: &str = "CREATE MATERIALIZED VIEW latest AS SELECT count(*), max(id) FROM events;";

fn slow_history(simulation: &Simulation) {
    let slowed = simulation.clone();
    simulation.on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
}

async fn is_behind(trial: &Trial, name: &str) -> bool {
    view(&trial.snapshot().await, name).await.is_err_and(|it| it.state.code() == "55000")
}

#[test]
fn once_records_have_expired_a_view_without_a_key_gives_its_rows_to_readers_sinks_and_its_new_name() {
    let story = async |simulation: Simulation| {
        let memory_budget = simulation.pick(&[64 << 10, 1 << 30]);
        let trial =
            Trial::start(&simulation, weir::Settings { memory_budget, ..settings() }, &[SOURCE, HALVES].concat()).await;
        send(&trial, 0..9000).await;
        expire_all(&trial).await;
        let sunk = [SOURCE, HALVES, COUNTS, "CREATE SINK copy FROM halves WITH (topic = 'out')"].concat();
        let renamed = sunk.replace("halves", "shares").replace("half", "share");
        for (step, statements) in (1..).zip([[SOURCE, HALVES, COUNTS].concat(), sunk, renamed]) {
            let ids = (8900 + 100 * step..9000 + 100 * step).map(event);
            let (outcome, ()) = futures::join!(trial.upgrade(&statements), trial.send("events", ids));
            outcome.unwrap();
            trial.rescale(simulation.number(1..=5) as usize);
            let row = format!("{}|{}", 8100 + 90 * step, 4499 + 50 * step);
            assert_eq!(trial.view("counts").await.unwrap(), [row], "rows are missing");
        }
        simulation.sleep(Duration::from_secs(2)).await;
        let in_topic = BTreeMap::from_iter(trial.records("out").await).into_values().flatten().count();
        assert_eq!([trial.view("shares").await.unwrap().len(), in_topic], [8370; 2], "rows are missing");
        trial.judge().await;
    };
    assert!(check_seeds(0..3, story).reached["view-lends-its-rows"] > 0);
    PlantedBug::new("view-lends-no-rows", "rows are missing").assert_caught(0..1, story);
}

#[test]
fn a_view_that_lacks_a_row_which_is_too_long_gives_none_to_a_reader() {
    add_a_reader_of_a_view_that_lacks_a_row(SqlJob::clone, ClusterVersion::NEWEST);
}

#[test]
fn nor_does_one_that_an_earlier_release_has_planned() {
    for version in [ClusterVersion::THIRD, ClusterVersion::NEWEST] {
        add_a_reader_of_a_view_that_lacks_a_row(|job| as_of_0_3_0(job, &[]), version);
    }
}

fn add_a_reader_of_a_view_that_lacks_a_row(stored: fn(&SqlJob) -> SqlJob, newest: ClusterVersion) {
    check_seeds(0..1, async move |simulation| {
        simulation.install(Versions { newest, ..Versions::SOURCE });
        let wide = "CREATE SOURCE events (id BIGINT, a TEXT, b JSONB) WITH (topic = 'events');
            CREATE MATERIALIZED VIEW wide AS SELECT * FROM events;";
        let (statements, job) = plan(wide, &[]);
        let trial = Trial::running(&simulation, settings(), statements, stored(&job), None).await;
        let (text, numbers) = ("x".repeat(900_000), vec!["1e1999"; 1900].join(","));
        trial.send("events", [("1".into(), Some(format!(r#"{{"id":1,"a":"{text}","b":[{numbers}]}}"#)))]).await;
        send(&trial, 2..5).await;
        assert_eq!(trial.view("wide").await.unwrap_err().state.code(), "54000");
        trial.upgrade(&format!("{wide} CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM wide")).await.unwrap();
        assert_eq!(trial.view("counts").await.unwrap(), ["4"]);
    });
}

/// One new view borrows its rows in the first epoch, while another reads the topic again for many.
#[test]
fn unchanged_views_take_new_records_while_a_topic_is_read_again_through_crashes() {
    let story = async |simulation: Simulation| {
        let old = [SOURCE, HALVES, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;"].concat();
        let trial = Trial::start(&simulation, settings(), &old).await;
        send(&trial, 0..60_000).await;
        slow_history(&simulation);
        trial.upgrade(&[&old, COUNTS, LATEST].concat()).await.unwrap();
        for (step, workers) in [(1, 2), (2, 3)] {
            let end = 60_000 + 100 * step;
            trial.send("events", (end - 100..end).map(event)).await;
            trial
                .until("they count", async || {
                    covered(&trial.snapshot().await).await.values().sum::<usize>() as u64 == end
                })
                .await;
            assert!(is_behind(&trial, "latest").await, "new records have waited for the old");
            assert_eq!(view(&trial.snapshot().await, "total").await.unwrap(), [end.to_string()]);
            trial.rescale(workers);
        }
        assert_eq!(trial.view("latest").await.unwrap(), ["60200|60199"], "a view is wrong");
        assert_eq!(trial.view("counts").await.unwrap(), ["54180|30099"], "a view is wrong");
    };
    assert!(check_seeds(0..2, story).reached["replay-is-resumed"] > 0);
    for bug in ["history-grows-with-the-job", "loan-is-forgotten"] {
        PlantedBug::new(bug, "a view is wrong").assert_caught(0..1, story);
    }
}

#[test]
fn unchanged_views_take_new_records_while_a_second_source_of_their_topic_catches_up_through_crashes() {
    let story = async |simulation: Simulation| {
        let old = [SOURCE, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;"].concat();
        let trial = Trial::start(&simulation, settings(), &old).await;
        send(&trial, 0..40_000).await;
        send(&trial, 30_000..50_000).await;
        slow_history(&simulation);
        let second = "CREATE SOURCE once (id BIGINT) WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 day');
            CREATE SOURCE each (id BIGINT) WITH (topic = 'events', start_offsets = '0:0');
            CREATE MATERIALIZED VIEW counts AS SELECT (SELECT count(*) FROM once) AS once, count(*) FROM each";
        trial.upgrade(&[&old, LATEST, second].concat()).await.unwrap();
        for (step, workers) in [(1, 2), (2, 3)] {
            let (ids, end) = (49_850 + 100 * step..49_950 + 100 * step, 60_000 + 100 * step);
            trial.send("events", ids.map(event)).await;
            trial
                .until("they count", async || {
                    covered(&trial.snapshot().await).await.values().sum::<usize>() as u64 == end
                })
                .await;
            assert!(is_behind(&trial, "counts").await, "new records have waited for the old");
            assert_eq!(view(&trial.snapshot().await, "total").await.unwrap(), [end.to_string()]);
            trial.rescale(workers);
        }
        // These come while partitions are handed over.
        let mut next = 50_150;
        while is_behind(&trial, "counts").await {
            trial.send("events", (next..next + 7).map(event)).await;
            next += 7;
            simulation.sleep(Duration::from_millis(200)).await;
        }
        let all = next + 10_050;
        assert_eq!(trial.view("counts").await.unwrap(), [format!("{next}|{all}")], "a view is wrong");
        assert_eq!(trial.view("latest").await.unwrap(), [format!("{all}|{}", next - 1)], "a view is wrong");
    };
    check_seeds(0..2, story);
    PlantedBug::new("new-source-gets-records-twice", "a view is wrong").assert_caught(0..1, story);
}
