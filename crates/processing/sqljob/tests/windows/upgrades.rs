//! No upgrade changes unasked which records have counted, and one that is staged changes nothing until it switches.

use weir::Hazard;
use weir_catalog::log::{Ruling, Survey};
use weir_engine::report::Stoppage;
use weir_runtime::version::{ClusterVersion, Versions};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use super::{closed_windows, key_in, oracle, pass, send_to, sums, timed_source, with};
use crate::rejects::listed;
use crate::trial::{Trial, settings, view};

const SINK: &str = "CREATE SINK out FROM closed WITH (topic = 'out');";
const IDLING: &str = "idle_after = '10 seconds'";
const WAIVER: &str = "--drop 'lateness of events'";
const OTHER: &str = "CREATE SOURCE other (n INT) WITH (topic = 'other');";

fn job(more: &str) -> String {
    format!("{} {} {SINK}", timed_source("events", more), closed_windows("closed", "events"))
}

/// A job with these `statements`. With 0 as the `divisor` it has a view that fails, so its upgrade stays staged.
fn beside_a_share(statements: &str, divisor: u32) -> String {
    format!("{statements} {OTHER} CREATE MATERIALIZED VIEW share AS SELECT n / {divisor} AS n FROM other")
}

async fn start_beside_a_share(simulation: &Simulation, statements: &str) -> Trial {
    let trial = Trial::start(simulation, settings(), &beside_a_share(statements, 1)).await;
    trial.send("other", [("1".into(), Some(r#"{"n":1}"#.into()))]).await;
    trial.settle().await;
    trial
}

/// Why the staged upgrade does not switch, once it has had the time to.
async fn hindrance(trial: &Trial) -> Option<String> {
    pass(trial, 30).await;
    let stopped = trial.cluster.report().await.unwrap().stopped_views.into_iter();
    stopped.filter_map(|it| if let Stoppage::StagedAndFailed(error) = it.cause { Some(error) } else { None }).next()
}

/// Partition 0 closes one window while the others are idle. Then partition 1 has a record for that window.
async fn start_with_a_woken_partition(simulation: &Simulation) -> Trial {
    let trial = Trial::start(simulation, settings(), &with(&job(""), IDLING)).await;
    send_to(&trial, 0, &[(1, 5), (10, 25)]).await;
    pass(&trial, 20).await;
    send_to(&trial, 1, &[(1000, 6)]).await;
    assert_eq!((listed(&trial).await, sums(&trial, "closed").await), (1, vec!["1".into()]));
    trial
}

/// Jobs in which a source with another name and one more column takes the place of `events`.
fn moves_to_a_new_column() -> [String; 4] {
    let (old, new) = (timed_source("events", ""), |name| timed_source(name, "more INT,"));
    [
        format!("{} {} {SINK}", new("renamed"), closed_windows("closed", "renamed")),
        format!("{old} {} {} {SINK}", new("second"), closed_windows("closed", "second")),
        format!("{} {}", new("renamed"), closed_windows("other", "renamed")),
        format!("{old} {} {} {}", new("second"), closed_windows("w", "second"), SINK.replace("closed", "w")),
    ]
}

#[test]
fn no_name_lets_another_source_judge_again_a_record_that_was_below_the_watermark() {
    check_seeds(0..1, async |simulation| {
        let trial = start_with_a_woken_partition(&simulation).await;
        for changed in moves_to_a_new_column().into_iter().chain([job("more INT,")]) {
            let refusal = trial.upgrade(&with(&changed, IDLING)).await.expect_err(&changed);
            assert!(refusal.contains(WAIVER), "{refusal}");
        }
        let renamed = format!("{} {} {SINK}", timed_source("renamed", ""), closed_windows("closed", "renamed"));
        trial.upgrade(&with(&renamed, IDLING)).await.unwrap();
        let second = format!("{renamed} {} {}", timed_source("second", "more INT,"), closed_windows("other", "second"));
        trial.upgrade(&with(&second, IDLING)).await.unwrap();
        send_to(&trial, 1, &[(0, 25)]).await;
        pass(&trial, 20).await;
        assert_eq!([sums(&trial, "closed").await, sums(&trial, "other").await], [["1"], ["1001"]]);
    });
}

/// The column `more` would reject the record that has made another late.
async fn start_with_records_that_a_new_column_rejects(simulation: &Simulation) -> Trial {
    let trial = Trial::start(simulation, settings(), &job("")).await;
    for partition in 0..3 {
        send_to(&trial, partition, &[(1, 5)]).await;
        trial.send("events", [(key_in(partition), Some(r#"{"n":0,"t":25,"more":"no number"}"#.into()))]).await;
        send_to(&trial, partition, &[(1000, 6), (0, 26)]).await;
    }
    assert_eq!(listed(&trial).await, 3);
    trial
}

async fn add_a_column_that_a_record_does_not_fit(simulation: Simulation) {
    let trial = start_with_records_that_a_new_column_rejects(&simulation).await;
    trial.upgrade(&job("more INT,")).await.unwrap();
    let hindrance = hindrance(&trial).await;
    assert_eq!(sums(&trial, "closed").await, ["3"], "a closed window has changed");
    assert!(hindrance.as_ref().is_some_and(|it| it.contains(WAIVER)), "{hindrance:?}");
    let refusal = trial.upgrade_dropping(&job("more INT,"), "way back").await.unwrap_err();
    assert!(refusal.contains(WAIVER), "{refusal}");
    trial.upgrade_dropping(&job("more INT,"), "lateness of events").await.unwrap();
    assert_eq!((listed(&trial).await, sums(&trial, "closed").await), (6, vec!["3003".into()]));
}

#[test]
fn a_new_column_that_changes_which_records_count_holds_the_switch_back() {
    check_seeds(0..2, add_a_column_that_a_record_does_not_fit);
    PlantedBug::new("switch-trusts-a-new-source", "a closed window has changed")
        .assert_caught(0..1, add_a_column_that_a_record_does_not_fit);
}

#[test]
fn no_name_lets_another_source_judge_a_closed_windows_records_again() {
    for changed in moves_to_a_new_column() {
        check_seeds(0..2, async move |simulation| {
            let trial = start_with_records_that_a_new_column_rejects(&simulation).await;
            let objection = match trial.upgrade(&changed).await {
                Ok(()) => hindrance(&trial).await,
                Err(refusal) => Some(refusal),
            };
            assert!(objection.as_ref().is_some_and(|it| it.contains(WAIVER)), "{changed}: {objection:?}");
            assert_eq!(sums(&trial, "closed").await, ["3"], "a closed window has changed: {changed}");
        });
    }
}

/// The partitions that were idle hold the watermark again by the time of the upgrade.
async fn add_a_column_and_go_back(simulation: Simulation) {
    let trial = Trial::start(&simulation, settings(), &with(&job(""), IDLING)).await;
    send_to(&trial, 0, &[(1, 5), (2, 15), (1000, 6), (0, 25)]).await;
    pass(&trial, 20).await;
    let patient = |more| with(&job(more), "idle_after = '1 day'");
    for (more, rejects) in [("", 1), ("more INT,", 2), ("", 2)] {
        trial.upgrade(&patient(more)).await.unwrap();
        simulation.crash_at("worker-after-snapshot");
        assert_eq!(listed(&trial).await, rejects);
        assert_eq!(sums(&trial, "closed").await, ["1", "2"], "closed windows are gone");
    }
    trial.upgrade_dropping(&patient("other INT,"), "way back").await.unwrap_err();
    pass(&trial, 5).await;
    assert_eq!(trial.records("out").await.len(), 2);
}

#[test]
fn a_new_column_needs_no_waiver_and_its_source_takes_over_the_watermark() {
    check_seeds(0..3, add_a_column_and_go_back);
    PlantedBug::new("watermark-is-not-handed-over", "closed windows are gone")
        .assert_caught(0..1, add_a_column_and_go_back);
}

#[test]
fn a_column_of_times_or_of_ids_that_keeps_only_its_name_is_another() {
    check_seeds(0..1, async |simulation| {
        let before = with(&job("id NUMERIC(10, 2),"), "dedup_by = 'id', dedup_for = '1 day'");
        let trial = Trial::start(&simulation, settings(), &before).await;
        for partition in 0..3 {
            let record = |at: u32| (key_in(partition), Some(format!(r#"{{"n":1,"t":{at},"id":{partition}.{at}}}"#)));
            trial.send("events", [record(11), record(12), record(25)]).await;
        }
        pass(&trial, 20).await;
        assert_eq!(sums(&trial, "closed").await, ["6"]);
        for (old, new) in [("NUMERIC(10, 2)", "NUMERIC(10, 0)"), ("t TIMESTAMPTZ", "t TIMESTAMP")] {
            let refusal = trial.upgrade(&before.replace(old, new)).await.expect_err(new);
            assert!(refusal.contains(WAIVER), "{refusal}");
        }
    });
}

#[test]
fn a_source_of_cluster_version_3_has_no_proof_of_its_verdicts() {
    check_seeds(0..1, async |simulation| {
        simulation.install(Versions { newest: ClusterVersion::THIRD, ..Versions::SOURCE });
        let trial = Trial::start(&simulation, settings(), &with(&job(""), IDLING)).await;
        send_to(&trial, 0, &[(1, 5), (0, 25)]).await;
        pass(&trial, 20).await;
        assert_eq!(sums(&trial, "closed").await, ["1"]);
        assert!(trial.upgrade(&with(&job("more INT,"), IDLING)).await.unwrap_err().contains(WAIVER));
    });
}

#[test]
fn a_first_watermark_needs_the_waiver_unless_its_source_begins_after_all_that_was_read() {
    check_seeds(0..1, async |simulation| {
        let timed =
            format!("{} CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM events", timed_source("events", ""));
        let trial = Trial::start(&simulation, settings(), &timed.replace(", WATERMARK FOR t AS t", "")).await;
        send_to(&trial, 0, &[(1, 25), (1000, 6)]).await;
        trial.settle().await;
        for refused in [timed.clone(), with(&timed, "start_offsets = '0:1'")] {
            assert!(trial.upgrade(&refused).await.unwrap_err().contains(WAIVER));
        }
        assert_eq!(trial.view("total").await.unwrap(), ["1001"]);
        trial.upgrade(&with(&timed, "start_offsets = '0:2'")).await.unwrap();
    });
}

#[test]
fn a_source_does_not_come_back_unasked_to_records_that_are_listed_as_late() {
    check_seeds(0..1, async |simulation| {
        let trial = start_with_a_woken_partition(&simulation).await;
        let total = "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM events";
        let raw = "CREATE SOURCE raw (n INT) WITH (topic = 'events');";
        let kept = with(&job(""), IDLING).replace(SINK, "");
        for without in [raw, OTHER] {
            trial.upgrade(&format!("{kept} {without}")).await.unwrap();
            trial.settle().await;
            trial.upgrade(&format!("{without} CREATE VIEW v AS SELECT 1")).await.unwrap();
            pass(&trial, 5).await;
            for more in ["", "more INT,"] {
                let back = format!("{without} {} {total}", with(&timed_source("events", more), IDLING));
                assert!(trial.upgrade(&back).await.unwrap_err().contains(WAIVER), "{back}");
            }
            trial.upgrade_dropping(&format!("{kept} {without} {total}"), "lateness of events").await.unwrap();
            assert_eq!(trial.view("total").await.unwrap(), ["1011"]);
        }
    });
}

async fn bring_back_a_source_with_a_late_record(simulation: Simulation) {
    let total = |source: &str| format!("{source} CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM events");
    let source = timed_source("events", "");
    let trial = Trial::start(&simulation, settings(), &total(&source)).await;
    send_to(&trial, 0, &[(1, 25), (1000, 6), (10, 26)]).await;
    assert_eq!(listed(&trial).await, 1);
    trial.upgrade(OTHER).await.unwrap();
    pass(&trial, 5).await;
    trial.upgrade_dropping(&total(&source), "lateness of events").await.unwrap();
    assert_eq!(listed(&trial).await, 2, "a late record is not listed");
}

#[test]
fn a_source_that_comes_back_with_a_waiver_lists_its_late_records_again() {
    check_seeds(0..1, bring_back_a_source_with_a_late_record);
    PlantedBug::new("returning-source-lists-no-late-record", "a late record is not listed")
        .assert_caught(0..1, bring_back_a_source_with_a_late_record);
}

#[test]
fn a_staged_upgrade_changes_no_idle_after_and_lists_neither_rejects_nor_watermarks() {
    check_seeds(0..2, async |simulation| {
        let old = with(&job(""), "idle_after = '1 hour'");
        let trial = start_beside_a_share(&simulation, &old).await;
        let strict = "CREATE SOURCE strict (n INT, must INT NOT NULL, t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 'events');";
        let new = format!(
            "{} {strict}",
            old.replace("1 hour", "2 seconds").replace("E events", "E e").replace("E(events", "E(e")
        );
        send_to(&trial, 0, &[(1, 1), (0, 25)]).await;
        trial.upgrade(&beside_a_share(&new, 0)).await.unwrap();
        assert!(hindrance(&trial).await.is_some());
        for partition in 1..3 {
            send_to(&trial, partition, &[(1000, 3), (0, 25)]).await;
        }
        pass(&trial, 5).await;
        assert_eq!(oracle::watermarks(&trial.snapshot().await).await, ["events|25000000"]);
        assert!(trial.cancel().await);
        assert_eq!((listed(&trial).await, sums(&trial, "closed").await), (0, vec!["2001".into()]));

        trial.upgrade(&beside_a_share(&new, 2)).await.unwrap();
        assert_eq!(listed(&trial).await, 6);
        assert_eq!(oracle::watermarks(&trial.snapshot().await).await, ["e|25000000", "strict|NULL"]);
        trial.upgrade(&beside_a_share("", 2)).await.unwrap();
        pass(&trial, 5).await;
        assert_eq!(view(&trial.snapshot().await, "watermarks").await, Ok(Vec::new()));
    });
}

#[test]
fn a_staged_upgrade_changes_nothing_for_the_producers_of_the_old_job() {
    check_seeds(0..1, async |simulation| {
        let source = |topic, more| format!("CREATE SOURCE {topic} (n INT) WITH (topic = '{topic}'{more});");
        let allow = ", repeats = 'allow'";
        let trial = start_beside_a_share(&simulation, &(source("lax", allow) + &source("strict", ""))).await;
        let rulings = async || {
            let (layout, _) = trial.cluster.tool().meta.query(Survey).await;
            ["lax", "strict"].map(|topic| layout.rules.on(topic, Hazard::Repeats))
        };
        let sunk = beside_a_share("", 0) + "; CREATE SINK out FROM share WITH (topic = 'strict')";
        assert!(trial.upgrade(&sunk).await.unwrap_err().contains("which the old views read"));
        for staged in [source("strict", allow), source("lax", "")] {
            trial.upgrade(&beside_a_share(&staged, 0)).await.unwrap();
            assert!(hindrance(&trial).await.is_some());
            assert_eq!(rulings().await, [Ruling::Allowed, Ruling::Refused]);
        }
        trial.upgrade(&beside_a_share(&(source("lax", "") + &source("strict", allow)), 2)).await.unwrap();
        trial.settle().await;
        pass(&trial, 5).await;
        assert_eq!(rulings().await, [Ruling::Refused, Ruling::Allowed]);
    });
}
