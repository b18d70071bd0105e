//! Each source has its topic from its own start, beside any others.

use std::ops::Range;
use std::time::Duration;

use datafusion::arrow::array::ArrayRef;
use weir_catalog::log::{CompactedEnds, ConfigureTopic};
use weir_kafka::Producer;
use weir_ledger::Scan;
use weir_simulator::{Limp, PlantedBug, Simulation, check_seeds};
use weir_sql::views::{read_directory, view_sources};

use crate::judge::{covered, lines};
use crate::stories::keep_log_for;
use crate::trial::{PARTITIONS, Record, Trial, settings, view};
use crate::way_back::expire;

const ALL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT count(*), min(id) FROM events;";

fn later(name: &str, options: &str) -> String {
    format!(
        "CREATE SOURCE {name} (id BIGINT NOT NULL, note TEXT) WITH (topic = 'events', {options});
        CREATE MATERIALIZED VIEW {name}_total AS SELECT count(*), min(id) FROM {name};"
    )
}

pub fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

pub async fn send(trial: &Trial, ids: Range<u64>) {
    trial.send("events", ids.map(event)).await;
    trial.settle().await;
}

/// Has all records so far expire, and none after them.
pub async fn expire_all(trial: &Trial) {
    expire(trial).await;
    trial.cluster.simulation().sleep(Duration::from_secs(120)).await;
    keep_log_for(trial, 86_400_000).await;
}

/// The option that starts a source after all records so far.
fn from_now(trial: &Trial) -> String {
    let end = |partition: u32| trial.sent.borrow().get(&("events".into(), partition.into())).map_or(0, Vec::len);
    format!("start_offsets = '{}'", Vec::from_iter((0..PARTITIONS).map(|it| format!("{it}:{}", end(it)))).join(", "))
}

fn at(time_ms: i64) -> String {
    let time = datafusion::arrow::temporal_conversions::timestamp_ms_to_datetime(time_ms).unwrap();
    format!("start_at = '{time:?}Z'")
}

async fn pause(simulation: &Simulation) -> i64 {
    simulation.sleep(Duration::from_secs(30)).await;
    let now_ms = simulation.host().wall_clock_ms();
    simulation.sleep(Duration::from_secs(30)).await;
    now_ms
}

pub async fn listed_sources(trial: &Trial) -> Vec<String> {
    trial.settle().await;
    let views = read_directory(&trial.snapshot().await).await.unwrap().unwrap();
    let columns: Vec<ArrayRef> = view_sources(&views).unwrap().columns().into();
    lines(&columns)
}

#[test]
fn the_statement_of_a_refusal_gives_a_view_of_what_is_left_beside_the_whole_one() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        send(&trial, 0..1000).await;
        expire_all(&trial).await;
        let start = from_now(&trial);
        send(&trial, 1000..1010).await;

        let view = "CREATE MATERIALIZED VIEW seen AS SELECT count(*), max(id) FROM";
        let refusal = trial.upgrade(&format!("{ALL} {view} events")).await.unwrap_err();
        let statement = refusal.split('`').find(|it| it.starts_with("CREATE SOURCE recent_events")).expect(&refusal);
        assert!(statement.contains(&start), "{refusal}");
        trial.upgrade(&format!("{ALL} {statement} {view} recent_events")).await.unwrap();
        send(&trial, 1010..1020).await;
        assert_eq!(trial.view("seen").await.unwrap(), ["20|1019"]);
        assert_eq!(trial.view("total").await.unwrap(), ["1020|0"]);

        let first = trial.sent.borrow()[&("events".into(), 1)].iter().filter(|it| it.0.len() < 4).count();
        let listed = listed_sources(&trial).await;
        assert_eq!((listed.len(), &*listed[1]), (6, "total|events|events|1|0"));
        assert_eq!(listed[4], format!("seen|recent_events|events|1|{first}"));
    });
}

#[test]
fn sources_of_one_topic_have_their_own_starts_ids_and_rejects_through_crashes() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        send(&trial, 0..100).await;
        let first = from_now(&trial);
        send(&trial, 50..200).await;
        trial.send("events", [("bad".into(), Some("{}".into()))]).await;
        let time_ms = pause(&simulation).await;
        send(&trial, 150..300).await;

        let ids = ", dedup_by = 'id', dedup_for = '1 day'";
        let both = [ALL, &later("a", &(first + ids)), &later("b", &(at(time_ms) + ids))].concat();
        trial.upgrade(&both).await.unwrap();
        trial.cluster.crash_a_machine();
        send(&trial, 0..310).await;
        trial.rescale(2);
        trial.upgrade(&(both + "CREATE MATERIALIZED VIEW sums AS SELECT sum(id), count(*) FROM b")).await.unwrap();
        for (view, row) in [("total", "710|0"), ("a_total", "310|0"), ("b_total", "310|0"), ("sums", "47895|310")] {
            assert_eq!(trial.view(view).await.unwrap(), [row], "{view} is wrong");
        }
        let rejects = trial.snapshot().await.rows(&Scan::of("rejects")).await.unwrap();
        assert_eq!(rejects.len(), 2, "rejects is wrong");
    };
    check_seeds(0..2, story);
    PlantedBug::new("source-ignores-its-start", "is wrong").assert_caught(0..1, story);
}

#[test]
fn a_start_is_refused_unless_the_log_is_known_to_have_all_from_there() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        let early_ms = pause(&simulation).await;
        send(&trial, 0..100).await;
        expire_all(&trial).await;
        send(&trial, 100..200).await;
        let late_ms = pause(&simulation).await;
        send(&trial, 200..300).await;
        for (options, words) in [
            (at(early_ms), "have expired"),
            ("start_offsets = '0:1, 1:40, 2:40'".into(), "have expired"),
            ("start_offsets = '0:50'".into(), "have expired"),
            ("start_offsets = '0:50, 1:50, 2:5000'".into(), "does not exist yet"),
            ("start_offsets = '0:50, 1:50, 2:50, 3:1'".into(), "does not exist yet"),
            (at(late_ms + 86_400_000), "in the future"),
        ] {
            let refusal = trial.upgrade(&(ALL.to_owned() + &later("a", &options))).await.expect_err(&options);
            assert!(refusal.contains(words), "{options}: {refusal}");
        }
        // The time is looked up once, and holds when the record before it has gone.
        let job = ALL.to_owned() + &later("a", &at(late_ms));
        trial.upgrade(&job).await.unwrap();
        let listed = listed_sources(&trial).await;
        expire_all(&trial).await;
        trial.upgrade(&job.replace("a_total", "renamed")).await.unwrap();
        send(&trial, 300..310).await;
        assert_eq!(trial.view("renamed").await.unwrap(), ["110|200"]);
        assert_eq!(
            listed_sources(&trial).await,
            Vec::from_iter(listed.iter().map(|it| it.replace("a_total", "renamed")))
        );
    });
}

#[test]
fn a_time_after_all_that_has_expired_is_a_start_though_no_record_before_it_is_left() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        send(&trial, 0..100).await;
        let time_ms = pause(&simulation).await;
        expire_all(&trial).await;
        send(&trial, 100..101).await;
        trial.upgrade(&(ALL.to_owned() + &later("a", &at(time_ms)))).await.unwrap();
        send(&trial, 101..110).await;
        assert_eq!(trial.view("a_total").await.unwrap(), ["10|100"]);
    });
}

#[test]
fn a_late_record_does_not_vouch_for_those_that_have_expired_before_it() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        let time_ms = pause(&simulation).await;
        send(&trial, 0..100).await;
        expire_all(&trial).await;
        let producer = Producer::new(trial.cluster.log(), Default::default(), &["events"], |_| {}).await.unwrap();
        for partition in 0..PARTITIONS as i32 {
            producer.send_to(producer.topic("events").unwrap(), partition, time_ms - 1, None, Some(b"{}"), 0).await;
        }
        producer.flush().await.unwrap();
        let refusal = trial.upgrade(&(ALL.to_owned() + &later("a", &at(time_ms)))).await.unwrap_err();
        assert!(refusal.contains("have expired"), "{refusal}");
    });
}

#[test]
fn a_topic_whose_records_expired_while_the_job_did_without_it_comes_back_with_a_later_start() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), ALL).await;
        send(&trial, 0..100).await;
        trial.upgrade("CREATE SOURCE others (id BIGINT) WITH (topic = 'others')").await.unwrap();
        simulation.sleep(Duration::from_secs(30)).await;
        trial.send("events", (100..200).map(event)).await;
        expire_all(&trial).await;
        let start = from_now(&trial);
        assert!(trial.upgrade(ALL).await.unwrap_err().contains(&start));
        trial.upgrade(&later("a", &start)).await.unwrap();
        send(&trial, 200..210).await;
        assert_eq!(trial.view("a_total").await.unwrap(), ["10|200"]);
    });
}

#[test]
fn a_source_without_a_start_can_be_read_again_from_where_the_job_first_found_its_topic() {
    check_seeds(0..1, async |simulation| {
        let trial =
            Trial::start(&simulation, settings(), "CREATE SOURCE others (id BIGINT) WITH (topic = 'others')").await;
        trial.cluster.log().create_topic("events", PARTITIONS as i32).await.unwrap();
        trial.send("events", (0..100).map(event)).await;
        expire_all(&trial).await;
        trial.upgrade(ALL).await.unwrap();
        send(&trial, 100..110).await;
        trial.upgrade(&ALL.replace("NOT NULL", "NOT NULL, note TEXT")).await.unwrap();
        assert_eq!(trial.view("total").await.unwrap(), ["10|100"]);
    });
}

/// Compaction has taken the only record of the time that this gives from the middle of a topic that takes long to read.
async fn compact_one_record(simulation: &Simulation) -> (Trial, i64) {
    let trial = Trial::start(simulation, settings(), "CREATE SOURCE others (id BIGINT) WITH (topic = 'others')").await;
    trial.cluster.log().create_topic("events", 1).await.unwrap();
    let time_ms = pause(simulation).await;
    let producer = Producer::new(trial.cluster.log(), Default::default(), &["events"], |_| {}).await.unwrap();
    for number in 0..200_u8 {
        let (key, late_ms) = if number == 100 { (101, 1) } else { (number, -1) };
        let value = Vec::from_iter((0..12_500).flat_map(|_| simulation.number(0..=u64::MAX - 1).to_le_bytes()));
        producer.send_to(producer.topic("events").unwrap(), 0, time_ms + late_ms, Some(&[key]), Some(&value), 0).await;
    }
    producer.flush().await.unwrap();
    let (meta, name) = (trial.cluster.tool().meta, String::from("events"));
    let set_policy = async |policy: &str| {
        let changes = [("cleanup.policy".into(), Some(policy.into()))].into();
        meta.execute(ConfigureTopic { name: name.clone(), changes, is_trial: false }).await.unwrap();
    };
    set_policy("compact").await;
    simulation.sleep(Duration::from_secs(400)).await;
    trial.until("it is compacted", async || meta.query(CompactedEnds(name.clone())).await == [200]).await;
    set_policy("delete").await;

    (trial, time_ms)
}

fn limit_bandwidth(trial: &Trial, bandwidth: u64) {
    let limp = Limp { bandwidth: Some(bandwidth), ..Limp::default() };
    trial.cluster.machines().iter().for_each(|machine| machine.set_limp(limp));
}

#[test]
fn a_topic_is_not_intact_however_far_its_first_gap_lies() {
    check_seeds(0..1, async |simulation| {
        let (trial, _) = compact_one_record(&simulation).await;
        limit_bandwidth(&trial, 1 << 20);
        let topic = weir::log::locate(&trial.cluster.tool(), "events", |_: weir::log::Record<'_>| ());
        assert_eq!(topic.find_gap(&[(0, 0)].into()).await.unwrap(), None, "a trial does not get that far");
        assert!(!topic.is_intact().await.unwrap());
    });
}

/// The first source of a topic takes it as it finds it.
#[test]
fn a_source_with_a_start_does_not_share_the_excuse_of_a_first_read() {
    let story = async |simulation: Simulation| {
        let (trial, _) = compact_one_record(&simulation).await;
        limit_bandwidth(&trial, 4 << 20);
        let (slowed, until) = (simulation.clone(), simulation.elapsed() + Duration::from_secs(40));
        simulation.on_fact(move |_: &weir_sqljob::RowsRead| {
            slowed.keep_busy(Duration::from_secs(if slowed.elapsed() < until { 3 } else { 0 }));
        });
        trial.upgrade("CREATE SOURCE events (id BIGINT) WITH (topic = 'events')").await.unwrap();
        let has_begun = async || covered(&trial.snapshot().await).await.values().any(|&offset| offset > 0);
        trial.until("it has read some", has_begun).await;
        trial.cluster.expect_failures();
        trial.upgrade(&later("a", "start_offsets = '0:0'")).await.unwrap();
        simulation.sleep(Duration::from_secs(200)).await;
        let snapshot = trial.snapshot().await;
        assert!(covered(&snapshot).await[&("events".into(), 0)] <= 100, "it lacks a record");
        assert!(view(&snapshot, "a_total").await.is_err());
        let problem = format!("{:?}", trial.cluster.report().await.unwrap().recoveries);
        assert!(problem.contains("compaction has removed offset 100"), "{problem}");
    };
    check_seeds(0..1, story);
    PlantedBug::new("new-source-shares-an-excuse", "it lacks a record").assert_caught(0..1, story);
}

#[test]
fn a_time_is_refused_for_one_compacted_record_however_far_before_its_offset() {
    let story = async |simulation: Simulation| {
        let (trial, time_ms) = compact_one_record(&simulation).await;
        let job = later("a", &at(time_ms));
        for (bandwidth, words) in
            [(4 << 20, "compaction has removed offset 100"), (300 << 10, "start_offsets = '0:200'")]
        {
            limit_bandwidth(&trial, bandwidth);
            let refusal = trial.upgrade(&job).await.expect_err("it lacks a record");
            assert!(refusal.contains(words), "{refusal}");
        }
    };
    check_seeds(0..1, story);
    PlantedBug::new("start-trusts-a-compacted-topic", "it lacks a record").assert_caught(0..1, story);
}
