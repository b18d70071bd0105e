//! Failing rows and upgrades, step by step.

use std::time::Duration;

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir_catalog::log::Retention;
use weir_engine::stored::change_settings;
use weir_kafka::{Position, TopicPartition};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_sql::views::read_directory;

use crate::judge::covered;
use crate::trial::{Record, Trial, settings, view};

const USAGE: &str = "
    CREATE SOURCE events (id BIGINT NOT NULL, customer BIGINT NOT NULL, units BIGINT NOT NULL)
        WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 day');
    CREATE SOURCE seats (customer BIGINT PRIMARY KEY, seats BIGINT NOT NULL) WITH (topic = 'seats');
    CREATE MATERIALIZED VIEW usage AS SELECT customer, sum(units)::bigint AS units FROM events GROUP BY 1";
const COUNTS: &str = "CREATE MATERIALIZED VIEW counts AS SELECT count(*), max(id) FROM events";

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id},"customer":{},"units":6}}"#, id % 3)))
}

fn seats(customer: u64, seats: u64) -> Record {
    (format!(r#"{{"customer":{customer}}}"#), Some(format!(r#"{{"customer":{customer},"seats":{seats}}}"#)))
}

fn with_sink(condition: &str) -> String {
    format!(
        "{USAGE}; CREATE MATERIALIZED VIEW shares AS
            SELECT customer, units / seats AS seats FROM usage JOIN seats USING (customer) WHERE {condition};
        CREATE SINK shares_out FROM shares WITH (topic = 'shares')"
    )
}

async fn sink_by_key(trial: &Trial) -> Vec<Record> {
    trial.settle().await;
    // The topics commit a moment after the ledger.
    trial.cluster.simulation().sleep(Duration::from_secs(2)).await;
    let mut records = trial.records("shares").await;
    records.sort_by(|one, other| one.0.cmp(&other.0));
    records
}

pub async fn keep_log_for(trial: &Trial, age_ms: u64) {
    let edit = |settings: &weir_catalog::settings::Settings| {
        let mut settings = settings.clone();
        settings.log.retention = Retention { age_ms, ..Retention::default() };
        Ok(settings)
    };
    change_settings(&trial.cluster.tool().meta, edit, async |_, _| unreachable!()).await.unwrap();
}

#[test]
fn a_failing_row_hides_its_views_and_silences_their_sinks_until_it_is_corrected() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), &with_sink("true")).await;
        trial.send("events", (0..3).map(event)).await;
        trial.send("seats", [seats(1, 2), seats(2, 3)]).await;
        assert_eq!(trial.view("shares").await.unwrap(), ["1|3", "2|2"]);
        trial.send("seats", [seats(1, 0)]).await;
        let error = trial.view("shares").await.unwrap_err();
        assert!(
            error.message.starts_with("\"shares\" has no answer: division by zero, for the row (1, 6, "),
            "{error}"
        );
        assert_eq!(error.state.code(), "22012");

        trial.send("events", [event(5)]).await;
        assert_eq!(trial.view("usage").await.unwrap(), ["0|6", "1|6", "2|12"]);
        trial.rescale(2);
        trial.send("events", [event(8)]).await;
        assert_eq!(trial.view("shares_changes").await, Err(error));
        trial.send("seats", [seats(1, 2)]).await;
        assert_eq!(trial.view("shares").await.unwrap(), ["1|3", "2|6"], "an answer is wrong");
        assert_eq!(trial.view("shares_changes").await.unwrap().len(), 3, "an answer is wrong");
        assert_eq!(sink_by_key(&trial).await, [seats(1, 3), seats(2, 2), seats(2, 6)]);
        assert!(trial.judge().await.failures > 0);
    };
    check_seeds(0..2, story);
    for bug in ["view-is-shown-without-an-answer", "held-changes-are-forgotten"] {
        PlantedBug::new(bug, "an answer is wrong").assert_caught(0..1, story);
    }
}

#[test]
fn a_sink_whose_view_is_changed_gets_the_difference() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), &with_sink("customer < 2")).await;
        trial.send("events", (0..3).map(event)).await;
        trial.send("seats", (0..3).map(|customer| seats(customer, 1))).await;
        trial.settle().await;
        trial.upgrade(&with_sink("customer > 0")).await.unwrap();
        let expected = [seats(0, 6), (seats(0, 6).0, None), seats(1, 6), seats(2, 6)];
        assert_eq!(sink_by_key(&trial).await, expected, "the sink is wrong");
        trial.judge().await;
    };
    check_seeds(0..2, story);
    PlantedBug::new("sink-keeps-rows-of-its-former-view", "the sink is wrong").assert_caught(0..1, story);
}

#[test]
fn a_sink_that_was_removed_comes_back_to_its_topic_only_if_told_to() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), &with_sink("true")).await;
        trial.send("events", [event(1)]).await;
        trial.send("seats", [seats(1, 1)]).await;
        for statements in [USAGE, &format!("{USAGE}; {COUNTS}")] {
            trial.settle().await;
            trial.upgrade(statements).await.unwrap();
        }
        trial.settle().await;
        let refusal = trial.upgrade(&with_sink("customer > 1")).await.unwrap_err();
        assert!(refusal.contains("--drop 'earlier records of shares'"), "{refusal}");
        trial.upgrade_dropping(&with_sink("true"), "earlier records of shares").await.unwrap();
        trial.settle().await;
        trial.upgrade(&with_sink("customer > 1")).await.unwrap();
        assert_eq!(sink_by_key(&trial).await, [seats(1, 6), seats(1, 6), (seats(1, 6).0, None)]);
    });
}

fn on_notes(query: &str) -> String {
    format!(
        "CREATE SOURCE notes (id BIGINT PRIMARY KEY, note JSONB) WITH (topic = 'notes');
        CREATE MATERIALIZED VIEW shares AS {query};
        CREATE SINK shares_out FROM shares WITH (topic = 'shares')"
    )
}

fn note(id: u64, json: &str) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id},"note":{json}}}"#)))
}

#[test]
fn a_sink_may_write_a_larger_record_than_a_producer() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), &on_notes("SELECT note FROM notes")).await;
        let text = format!("\"{}\"", "x".repeat(600_000));
        trial.send("notes", [note(1, &text)]).await;
        let row = format!("{{\"note\":{text}}}");
        assert!(sink_by_key(&trial).await == [(row.clone(), Some(row))]);
    });
}

#[test]
fn a_row_that_is_too_long_for_its_sink_fails_its_view_until_it_is_corrected_or_the_sink_is_removed() {
    check_seeds(0..1, async |simulation| {
        let job = on_notes("SELECT repeat(chr(2), note::int) AS text FROM notes");
        let trial = Trial::start(&simulation, settings(), &job).await;
        trial.send("notes", [note(1, "0"), note(2, "1500000")]).await;
        let error = trial.view("shares").await.unwrap_err();
        assert!(error.message.contains("a sink's record may have 16 MiB, for the row ("), "{error}");
        assert_eq!(sink_by_key(&trial).await, []);

        trial.send("notes", [note(2, "1")]).await;
        assert_eq!(trial.view("shares").await.unwrap(), ["", "\u{2}"]);
        let rows = [r#"{"text":""}"#, r#"{"text":"\u0002"}"#];
        assert_eq!(sink_by_key(&trial).await, rows.map(|row| (row.to_owned(), Some(row.to_owned()))));

        trial.send("notes", [note(3, "1500000")]).await;
        assert_eq!(trial.view("shares").await.err(), Some(error));
        trial.upgrade(job.rsplit_once(';').unwrap().0).await.unwrap();
        assert_eq!(trial.view("shares").await.unwrap().len(), 3);
    });
}

#[test]
fn a_sinks_keys_tell_null_from_the_null_of_json() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), &on_notes("SELECT note->'a' AS a FROM notes")).await;
        let row = r#"{"a":null}"#;
        trial.send("notes", [note(1, row), note(2, "{}")]).await;
        assert_eq!(sink_by_key(&trial).await, [row, "{}"].map(|key| (key.to_owned(), Some(row.to_owned()))));
    });
}

#[test]
fn a_huge_computed_row_fails_its_view_and_stays_out_of_the_state() {
    check_seeds(0..1, async |simulation| {
        let query = "SELECT count(*) FROM notes GROUP BY repeat('12345', note::int)";
        let trial = Trial::start(&simulation, settings(), &on_notes(query)).await;
        trial.send("notes", [note(1, "1"), note(2, "1000000")]).await;
        assert_eq!(trial.view("shares").await.unwrap_err().state.code(), "54000");
        trial.send("notes", [note(2, "1")]).await;
        assert_eq!(trial.view("shares").await.unwrap(), ["2"]);
    });
}

#[test]
fn records_that_grow_are_read_a_few_at_a_time_and_rejected_only_beyond_a_fixed_limit() {
    let story = async |simulation: Simulation| {
        simulation.on_fact(|read: &weir_sqljob::RowsRead| assert!(read.bytes < 6 << 20, "a read takes too much"));
        let job = "CREATE SOURCE notes (id BIGINT, note JSONB, more JSONB) WITH (topic = 'notes');
            CREATE MATERIALIZED VIEW seen AS SELECT count(*), max(id) FROM notes";
        let trial = Trial::start(&simulation, settings(), job).await;
        let numbers = |count| format!("[{}]", vec!["1e1999"; count].join(","));
        let in_two_columns = format!(r#"{0},"more":{0}"#, numbers(1100));
        let notes = (0..40).map(|id| note(id, &numbers(100))).chain([note(99, &in_two_columns), note(40, "1")]);
        trial.send("notes", notes.map(|(_, value)| (String::new(), value))).await;
        assert_eq!(trial.view("seen").await.unwrap(), ["41|40"]);
        trial.send("notes", [(String::new(), note(41, "1").1)]).await;
        assert_eq!(trial.view("seen").await.unwrap(), ["42|41"]);
    };
    check_seeds(0..1, story);
    PlantedBug::new("read-ignores-the-size-of-its-rows", "a read takes too much").assert_caught(0..1, story);
}

#[test]
fn once_records_have_expired_a_view_can_build_on_state_and_nothing_lets_it_do_without_them() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), USAGE).await;
        keep_log_for(&trial, 1000).await;
        trial.send("events", (0..30).map(event)).await;
        trial.send("seats", [seats(1, 5)]).await;
        let partitions = [TopicPartition::new("events", 0)];
        let earliest = async || trial.cluster.log().list_offsets(&partitions, Position::Earliest).await.unwrap();
        trial.until("records expire", async || earliest().await != [0]).await;

        let refusal = trial.upgrade(&format!("{USAGE}; {COUNTS}")).await.unwrap_err();
        assert!(refusal.contains("the view counts needs all records of the topic 'events'"), "{refusal}");
        trial.upgrade(&with_sink("true")).await.unwrap();
        assert_eq!(trial.view("shares").await.unwrap(), ["1|12"]);
        assert_eq!(trial.judge().await.behind, [].into());

        for dropped in ["expired records of events", "compacted records of events", "reused ids of events"] {
            let refusal = trial.upgrade_dropping(&format!("{USAGE}; {COUNTS}"), dropped).await.unwrap_err();
            assert!(refusal.contains(dropped) && refusal.contains("CHANGELOG.md"), "{refusal}");
        }
    });
}

#[test]
fn a_view_that_catches_up_over_many_epochs_and_crashes_keeps_the_log_and_appears_whole() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), USAGE).await;
        trial.send("events", (0..45_000).map(|id| event(id % 44_000))).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        trial.upgrade(&format!("{USAGE}; {COUNTS}")).await.unwrap();
        keep_log_for(&trial, 1000).await;
        let is_behind =
            async || view(&trial.snapshot().await, "counts").await.is_err_and(|it| it.state.code() == "55000");
        trial.until("the view catches up", is_behind).await;
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch() > first).await;

        trial.rescale(0);
        let refusal = trial.upgrade(&format!("{}; {COUNTS}", with_sink("true"))).await.unwrap_err();
        assert!(refusal.contains("still catching up"), "{refusal}");
        trial.send("events", (43_990..44_010).map(event)).await;
        simulation.sleep(Duration::from_secs(200)).await;
        trial.rescale(2);
        trial.cluster.crash_a_machine();
        assert_eq!(trial.view("counts").await.unwrap(), ["44010|44009"], "counts is wrong");
        assert_eq!(Vec::from_iter(trial.judge().await.behind.keys()), ["counts", "job_1"]);
    };
    assert!(check_seeds(0..2, story).reached["replay-is-resumed"] > 0);
    PlantedBug::new("replay-holds-nothing", "in vain").assert_caught(0..1, story);
}

#[test]
fn a_job_in_rust_that_takes_over_leaves_no_views_but_in_earlier_epochs() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), USAGE).await;
        trial.send("events", [event(1)]).await;
        let last = trial.settle().await;
        let job = |pipeline: &weir::Pipeline| {
            let offsets = weir::log::read(pipeline, "others", |record| Usage(record.offset));
            offsets.write_to(Ledger::new(pipeline).table());
        };
        trial.cluster.upgrade(job, &[weir::ask::Changes::ANY_PART]).await.unwrap();
        let has_taken_over = async || covered(&trial.snapshot().await).await.keys().any(|(topic, _)| topic == "others");
        trial.until("the new job commits", has_taken_over).await;
        let newest = trial.snapshot().await;
        assert_eq!(read_directory(&newest).await.unwrap(), Some(Vec::new()));
        assert_eq!(view(&newest.as_of(last).unwrap(), "usage").await.unwrap(), ["1|6"]);
    });
}

struct Usage(i64);

impl Row for Usage {
    fn schema() -> TableSchema {
        TableSchema::new("usage").column("units", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0);
    }
}
