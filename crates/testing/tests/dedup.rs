//! `dedup_by`, and the other things that keep a record from counting twice or out of its order.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use weir::connections::Kafka;
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::log::{Record, Topic};
use weir::{Hazard, Partitions, Pipeline, Source, Stream};
use weir_catalog::sessions::Role;
use weir_kafka::{Error, ErrorCode};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::{TestCluster, run};

/// Only time that really passes counts, so these tests have short hours.
const HOUR: Duration = Duration::from_secs(10);
const HORIZON: Duration = HOUR.saturating_mul(24);
const YEAR_MS: i64 = 365 * 86_400_000;

/// A key, an id unless that is `-`, and a note.
type Event = (String, Option<String>, String);

struct Line(Event);

impl Row for Line {
    fn schema() -> TableSchema {
        TableSchema::new("lines").column("line", ColumnType::Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        let Line((key, id, note)) = self;
        cells.text(&format!("{key} {} {note}", id.as_deref().unwrap_or("-")));
    }
}

fn read(pipeline: &Pipeline, topic: &str) -> Stream<Event> {
    weir::log::read(pipeline, topic, decode)
}

fn decode(record: Record<'_>) -> Event {
    let words = Vec::from_iter(str::from_utf8(record.value.unwrap()).unwrap().split(' ').map(str::to_owned));
    (words[0].clone(), Some(words[1].clone()).filter(|id| id != "-"), words[2].clone())
}

fn within_keys(pipeline: &Pipeline) {
    let kept = read(pipeline, "events").key_by(|it| (it.0.clone(), it)).dedup_by(|it| it.1.clone(), HORIZON);
    kept.into_stream().map(|(_, event)| Line(event)).write_to(Ledger::new(pipeline).table());
}

fn across_keys(pipeline: &Pipeline) {
    let events = read(pipeline, "events").merge(read(pipeline, "others"));
    events.dedup_by(|it| it.1.clone(), HORIZON).map(Line).write_to(Ledger::new(pipeline).table());
}

async fn send(cluster: &TestCluster, events: &[&str]) {
    cluster.send_all("events", events.iter().map(|event| (event.split(' ').next().unwrap(), event))).await;
}

async fn let_hours_pass(cluster: &TestCluster, hours: u32) {
    cluster.simulation().sleep(hours * HOUR).await;
}

fn jump_clocks(cluster: &TestCluster, by_ms: i64) {
    cluster.machines().iter().for_each(|machine| machine.jump_clock(by_ms));
}

fn set_workers_running(cluster: &TestCluster, are_running: bool) {
    let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
    for worker in processes.filter(|process| process.name().contains("worker")) {
        if are_running { worker.start() } else { worker.stop() }
    }
}

#[test]
fn the_first_record_of_a_key_and_id_counts_through_crashes_and_those_without_an_id_all_do() {
    run(within_keys, async |cluster| {
        send(cluster, &["a 1 first", "a 1 again", "b 1 first", "a - plain", "a - plain"]).await;
        cluster.commit().await;
        cluster.crash_a_machine();
        send(cluster, &["b 1 again", "a 11 first"]).await;
        cluster.crash_a_machine();
        send(cluster, &["a 11 again"]).await;
        assert_eq!(cluster.rows("lines").await, ["a - plain", "a - plain", "a 1 first", "a 11 first", "b 1 first"]);
    });
}

#[test]
fn on_a_plain_stream_an_id_counts_once_whatever_its_key_or_topic() {
    run(across_keys, async |cluster| {
        send(cluster, &["a 1 first", "b - plain", "b - plain"]).await;
        cluster.commit().await;
        send(cluster, &["b 1 again", "c 1 again", "d 2 first"]).await;
        cluster.send("others", "e", "e 1 again").await;
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "b - plain", "b - plain", "d 2 first"]);
        cluster.simulation().sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.report().await.unwrap().counts.0["repeats"]["events and others"], 3);
    });
}

#[test]
fn the_horizon_goes_by_when_records_were_appended_and_not_by_their_timestamps_or_by_when_they_are_read() {
    for is_read_at_once in [true, false] {
        run(within_keys, async move |cluster| {
            cluster.commit().await;
            if !is_read_at_once {
                set_workers_running(cluster, false);
            }
            // A repeat does not make the horizon any longer.
            for (hours, timestamp, note) in
                [(0, 1, "0"), (23, 1 << 40, "23"), (2, 1, "25"), (23, -1, "48"), (99, 1, "147")]
            {
                let_hours_pass(cluster, hours).await;
                cluster.set_timestamp_ms(timestamp);
                send(cluster, &[&format!("a 1 {note}")]).await;
                cluster.simulation().sleep(Duration::from_secs(3)).await;
            }
            if !is_read_at_once {
                set_workers_running(cluster, true);
            }
            assert_eq!(cluster.rows("lines").await, ["a 1 0", "a 1 147", "a 1 25"]);
        });
    }
}

/// Ids are kept for ten minutes beyond their horizon, which would hide too early an expiry from the other tests.
#[test]
fn an_id_outlives_barriers_until_the_end_of_a_long_horizon() {
    let job = |pipeline: &Pipeline| {
        let kept = read(pipeline, "events").dedup_by(|it| it.1.clone(), Duration::from_secs(900));
        kept.map(Line).write_to(Ledger::new(pipeline).table());
    };
    let story = async move |simulation: Simulation| {
        let cluster = &TestCluster::on(simulation, job).await;
        send(cluster, &["a 1 first"]).await;
        cluster.simulation().sleep(Duration::from_secs(800)).await;
        send(cluster, &["a 2 first"]).await;
        cluster.commit().await;
        cluster.simulation().sleep(Duration::from_secs(5)).await;
        send(cluster, &["a 1 again"]).await;
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "a 2 first"], "a repeat counts");
    };
    check_seeds(0..1, story);
    PlantedBug::new("ids-expire-without-their-horizon", "a repeat counts").assert_caught(0..1, story);
}

/// A topic of Apache Kafka must have an id, and the simulated log gives none.
struct WithoutId<S>(S);

#[async_trait(?Send)]
impl<S: Source> Partitions for WithoutId<S> {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        self.0.start().await
    }

    async fn release(&self, _: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }
}

impl<S: Source> Source for WithoutId<S> {
    type Record = S::Record;
    type Reader = S::Reader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> S::Reader {
        self.0.open(offsets)
    }

    fn is_timed_by_reading(&self) -> bool {
        self.0.is_timed_by_reading()
    }
}

/// The simulated log stands in for Apache Kafka. Its batches have their brokers' time of day, as with `LogAppendTime`.
fn on_apache_kafka(pipeline: &Pipeline) {
    let (host, kafka) = (&pipeline.environment().host, Kafka::at(pipeline.environment().kafka[0].clone()));
    let events = pipeline.source("events", WithoutId(Topic::outside(host, &kafka, "events", decode)));
    events.dedup_by(|it| it.1.clone(), HORIZON).map(Line).write_to(Ledger::new(pipeline).table());
}

// Expected to fail: these records are just what a repeat after a jump of Kafka's clock would leave.
#[test]
#[should_panic(expected = "the second use is dropped")]
fn on_apache_kafka_an_id_that_is_used_again_within_one_backlog_counts_again() {
    run(on_apache_kafka, async |cluster| {
        send(cluster, &["a 0 filler"]).await;
        cluster.commit().await;
        set_workers_running(cluster, false);
        send(cluster, &["a 1 first"]).await;
        let_hours_pass(cluster, 25).await;
        send(cluster, &["a 1 later"]).await;
        set_workers_running(cluster, true);
        assert_eq!(cluster.rows("lines").await[1..], ["a 1 first", "a 1 later"], "the second use is dropped");
    });
}

#[test]
fn on_apache_kafka_neither_a_jump_of_its_clock_nor_a_late_reading_makes_a_repeat_count_and_ids_still_expire() {
    let story = async move |simulation: Simulation| {
        let cluster = &TestCluster::on(simulation, on_apache_kafka).await;
        send(cluster, &["a 1 first"]).await;
        cluster.commit().await;
        jump_clocks(cluster, YEAR_MS);
        let_hours_pass(cluster, 1).await;
        send(cluster, &["a 2 first"]).await;
        let_hours_pass(cluster, 1).await;
        send(cluster, &["b 1 again"]).await;
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "a 2 first"], "a repeat counts");

        set_workers_running(cluster, false);
        cluster.send_all("events", (0..20_000).map(|_| ("b", "b 1 again")).chain([("b", "b 2 again")])).await;
        let_hours_pass(cluster, 90).await;
        cluster.machines().iter().for_each(|machine| machine.process("log").pause());
        set_workers_running(cluster, true);
        cluster.simulation().sleep(Duration::from_secs(3)).await;
        cluster.machines().iter().for_each(|machine| machine.process("log").resume());
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "a 2 first"]);

        let_hours_pass(cluster, 1).await;
        send(cluster, &["a 1 later"]).await;
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "a 1 later", "a 2 first"]);
    };
    check_seeds(0..2, story);
    PlantedBug::new("kafkas-clock-is-believed", "a repeat counts").assert_caught(0..1, story);
}

#[test]
fn no_jump_of_the_clocks_makes_a_repeat_count_whenever_the_job_reads_it() {
    for is_read_at_once in [true, false] {
        run(within_keys, async move |cluster| {
            send(cluster, &["a 0 first"]).await;
            cluster.commit().await;
            if !is_read_at_once {
                set_workers_running(cluster, false);
            }
            // Ahead, right again, behind, and right again. Each time there is a new id, and all others come again.
            for (id, jump_ms) in [(1, YEAR_MS), (2, -YEAR_MS), (3, -YEAR_MS), (4, YEAR_MS)] {
                jump_clocks(cluster, jump_ms);
                cluster.set_timestamp_ms(1);
                send(cluster, &[&format!("a {id} first")]).await;
                cluster.simulation().sleep(Duration::from_secs(3)).await;
                cluster.send_all("events", (0..=id).map(|id| ("a", format!("a {id} again")))).await;
            }
            let_hours_pass(cluster, 25).await;
            send(cluster, &["a 1 later", "a 3 later"]).await;
            if !is_read_at_once {
                set_workers_running(cluster, true);
            }
            let expected = ["a 0 first", "a 1 first", "a 1 later", "a 2 first", "a 3 first", "a 3 later", "a 4 first"];
            assert_eq!(cluster.rows("lines").await, expected);
        });
    }
}

#[test]
fn an_id_is_kept_for_a_repeat_that_waits_in_a_partition_which_is_read_later() {
    run(across_keys, async |cluster| {
        let keys = || (0..20).map(|key| key.to_string());
        cluster.send("events", "a", "a 1 first").await;
        cluster.commit().await;
        set_workers_running(cluster, false);
        cluster.send_all("others", (0..20_000).map(|_| ("b", "b 0 filler")).chain([("b", "b 1 again")])).await;
        let_hours_pass(cluster, 100).await;
        cluster.send_all("events", keys().map(|key| (key, "c 2 later"))).await;
        // Barriers fall while the one partition is being read, after all others have ended.
        cluster.machines().iter().for_each(|machine| machine.process("log").pause());
        set_workers_running(cluster, true);
        cluster.simulation().sleep(Duration::from_secs(3)).await;
        cluster.machines().iter().for_each(|machine| machine.process("log").resume());
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "b 0 filler", "c 2 later"]);
    });
}

#[test]
fn an_id_that_is_used_again_after_the_horizon_counts_again_though_that_is_read_first() {
    run(across_keys, async |cluster| {
        cluster.commit().await;
        set_workers_running(cluster, false);
        let ahead = (0..20_000).map(|_| "b 0 filler");
        cluster.send_all("others", ahead.chain(["b 1 first", "b 1 again"]).map(|event| ("b", event))).await;
        let_hours_pass(cluster, 100).await;
        send(cluster, &["a 1 first", "a 1 again"]).await;
        set_workers_running(cluster, true);
        assert_eq!(cluster.rows("lines").await, ["a 1 first", "b 0 filler", "b 1 first"]);
    });
}

/// Which partition is read first is a race, so the tests try several backlogs.
const FILLERS: [u32; 4] = [20_000, 60_000, 100_000, 400_000];

/// The hours of those copies of an id that count, if there are some at 0, 23 and 25, and the first waits behind `fillers`.
async fn counted_if_the_middle_copy_is_read_first(cluster: &TestCluster, fillers: u32) -> Vec<u32> {
    cluster.commit().await;
    set_workers_running(cluster, false);
    cluster.send_all("others", (0..fillers).map(|_| ("b", "b 0 filler")).chain([("b", "a 1 0")])).await;
    let_hours_pass(cluster, 23).await;
    send(cluster, &["a 1 23"]).await;
    let_hours_pass(cluster, 2).await;
    cluster.send("others", "b", "a 1 25").await;
    set_workers_running(cluster, true);
    cluster.rows("lines").await.iter().filter_map(|line| line.strip_prefix("a 1 ")?.parse().ok()).collect()
}

/// Runs `test` with each backlog, and then with one that is so slow to read that it is sure to lose the race.
fn in_several_orders(test: fn(Vec<u32>)) {
    for fillers in FILLERS {
        run(across_keys, async move |cluster| test(counted_if_the_middle_copy_is_read_first(cluster, fillers).await));
    }
    check_seeds(0..1, async move |simulation| {
        let slowed = simulation.clone();
        let job = move |pipeline: &Pipeline| {
            let slowed = slowed.clone();
            let others = weir::log::read(pipeline, "others", move |record| {
                slowed.keep_busy(Duration::from_millis(1));
                decode(record)
            });
            let events = read(pipeline, "events").merge(others);
            events.dedup_by(|it| it.1.clone(), HORIZON).map(Line).write_to(Ledger::new(pipeline).table());
        };
        test(counted_if_the_middle_copy_is_read_first(&TestCluster::on(simulation, job).await, 20_000).await);
    });
}

#[test]
fn in_any_order_of_reading_just_those_copies_are_dropped_that_lie_within_the_horizon_of_one_that_counts() {
    in_several_orders(|counted| {
        for hour in [0, 23, 25] {
            let is_repeat = counted.iter().any(|other| (1..=24).contains(&other.abs_diff(hour)));
            assert_eq!(counted.contains(&hour), !is_repeat, "those of hours {counted:?} count");
        }
    });
}

// Expected to fail: the copy that is read first may be committed before the others are known.
#[test]
#[should_panic(expected = "the order of reading decides")]
fn the_copy_that_was_appended_first_counts_in_any_order_of_reading() {
    in_several_orders(|counted| assert_eq!(counted, [0, 25], "the order of reading decides"));
}

#[test]
fn expired_ids_give_their_room_back() {
    run(within_keys, async |cluster| {
        cluster.send_all("events", (0..1000).map(|id| (id.to_string(), format!("{id} {id} old")))).await;
        cluster.commit().await;
        let ids_of =
            async |key| cluster.look_up("dedup_by after events", key, None).await.unwrap().states[0].entries.len();
        assert_eq!(ids_of("7").await, 1);
        // Ids are kept for ten minutes beyond their horizon.
        cluster.simulation().sleep(25 * HOUR + Duration::from_secs(600)).await;
        send(cluster, &["a 1 new"]).await;
        cluster.simulation().sleep(Duration::from_secs(5)).await;
        assert_eq!([ids_of("7").await, ids_of("a").await], [0, 1]);
    });
}

#[test]
fn a_job_that_asks_for_it_after_a_second_exchange_is_refused() {
    let job = |pipeline: &Pipeline| {
        if pipeline.environment().meta.identity().role == Role::Worker {
            _ = read(pipeline, "events")
                .key_by(|it| (it.0, it.2))
                .into_stream()
                .dedup_by(|it| Some(it.1.clone()), HORIZON);
        }
    };
    run(job, async |cluster| {
        cluster.expect_failures();
        cluster.simulation().sleep(Duration::from_secs(10)).await;
        let problem = cluster.report().await.and_then(|report| report.problem).unwrap_or_default();
        assert!(problem.contains("Put it before the first `key_by`"), "{problem}");
    });
}

#[test]
fn a_jobs_topic_grows_only_after_an_upgrade_that_tolerates_reordering() {
    run(within_keys, async |cluster| {
        send(cluster, &["a 1 before"]).await;
        cluster.commit().await;
        let refusal = cluster.log().grow_topic("events", 8).await.unwrap_err();
        assert!(matches!(refusal, Error::Refused { code: ErrorCode::PolicyViolation, .. }), "{refusal}");

        let tolerant = |pipeline: &Pipeline| {
            within_keys(pipeline);
            pipeline.tolerate("events", Hazard::Reordering);
        };
        cluster.upgrade(tolerant, &[]).await.unwrap();
        cluster.simulation().sleep(Duration::from_secs(20)).await;
        cluster.log().grow_topic("events", 8).await.unwrap();
        cluster.upgrade(within_keys, &[]).await.unwrap();
        cluster.simulation().sleep(Duration::from_secs(20)).await;
        assert!(cluster.log().grow_topic("events", 9).await.is_err());
        send(cluster, &["a 1 again", "a 2 after"]).await;
        assert_eq!(cluster.rows("lines").await, ["a 1 before", "a 2 after"]);
    });
}

/// The new cluster's log takes its stops and jumps off its append times, before the import and after it.
#[test]
fn an_import_restarts_the_horizon_by_the_time_of_the_new_log() {
    for (is_tried_first, jump_ms) in [(true, YEAR_MS), (true, -YEAR_MS), (false, YEAR_MS)] {
        let moved = std::rc::Rc::new(std::cell::Cell::new(None));
        let slot = moved.clone();
        run(within_keys, async move |cluster| {
            send(cluster, &["a 1 old"]).await;
            cluster.commit().await;
            slot.set(Some(crate::moving::export(cluster, within_keys).await));
        });
        let settings = weir::Settings { awaits_import: true, ..crate::event_time::settings() };
        weir_testing::run_with(settings, within_keys, async move |cluster| {
            cluster.set_timestamp_ms(0);
            let_hours_pass(cluster, 10).await;
            if is_tried_first {
                cluster.log().create_topic("trial", 1).await.unwrap();
                let producer =
                    weir_kafka::Producer::new(cluster.log(), Default::default(), &["trial"], |_| {}).await.unwrap();
                producer.send(producer.topic("trial").unwrap(), 0, None, None, 0).await;
                producer.flush().await.unwrap();
                jump_clocks(cluster, jump_ms);
            }
            crate::moving::import(cluster, within_keys, &moved.take().unwrap()).await;
            jump_clocks(cluster, jump_ms);
            let_hours_pass(cluster, 20).await;
            send(cluster, &["a 1 repeat"]).await;
            let_hours_pass(cluster, 6).await;
            send(cluster, &["a 1 new"]).await;
            assert_eq!(cluster.rows("lines").await, ["a 1 new"], "{is_tried_first}, {jump_ms}");
        });
    }
}
