//! When the watermark moves, and when it must not.

use std::time::Duration;

use weir::{Current, Expiring, Interrupt, Operator, Output, Pipeline, Watermarks, Windows};
use weir_catalog::sessions::Role;
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, SECOND, advance, read, rescale, send, settings, write};

const NOTHING: [&str; 0] = [];

/// Counts events by the second, with no lateness.
pub fn counting(idle_after: Duration) -> impl Fn(&Pipeline) {
    counting_by(Watermarks::with_lateness(Duration::ZERO).idle_after(idle_after))
}

pub fn counting_by(watermarks: Watermarks) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", watermarks);
        let events = events.filter(|event| event.key >= 0);
        let counts = events.window("counts", Windows::tumbling(SECOND), |it| (it.key, 1), |sum, more| *sum += more);
        let counts = counts.into_stream().map(|(_, (_, window, count))| format!("{count} from {}", window.start));
        write(pipeline, [counts, rejected]);
    }
}

/// Sends an event to a partition, for each pair of partition and time. Its id is its time.
pub async fn send_times(cluster: &TestCluster, times: &[(u32, i64)]) {
    send(cluster, "events", times.iter().map(|&(partition, time)| (partition, Event { id: time, time, key: 0 }))).await;
}

async fn rows_after(cluster: &TestCluster, wait: Duration) -> Vec<String> {
    cluster.simulation().sleep(wait).await;
    cluster.rows("lines").await
}

#[test]
fn a_window_closes_in_the_epoch_in_which_the_slowest_partition_reaches_its_end() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        send_times(cluster, &[(0, 500), (0, 5000), (1, 5000), (2, 5000), (3, 999)]).await;
        assert_eq!(rows_after(cluster, 100 * SECOND).await, NOTHING);
        send_times(cluster, &[(3, 1000)]).await;
        assert_eq!(cluster.rows("lines").await, ["2 from 0"]);
        send_times(cluster, &[(0, 999), (0, 1000)]).await;
        send_times(cluster, &[(3, 2000)]).await;
        assert_eq!(cluster.rows("lines").await, ["2 from 0", "2 from 1000", "late 999"]);
    });
}

#[test]
fn the_watermark_and_each_partitions_progress_survive_a_change_of_workers() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        send_times(cluster, &[(0, 9000), (1, 9000), (2, 9000), (3, 500), (3, 1500)]).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0"]);
        rescale(cluster, 2);
        send_times(cluster, &[(0, 700)]).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0", "late 700"]);
        rescale(cluster, 5);
        cluster.simulation().sleep(10 * SECOND).await;
        send_times(cluster, &[(3, 2000)]).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0", "1 from 1000", "late 700"]);
    });
}

#[test]
fn idle_partitions_hold_nothing_up_until_they_wake_and_never_take_the_watermark_back() {
    run_with(settings(), counting(20 * SECOND), async |cluster| {
        // One worker has both the busy partition and the quiet ones.
        rescale(cluster, 1);
        send_times(cluster, &[(0, 100), (0, 1100), (1, 200)]).await;
        assert_eq!(rows_after(cluster, 10 * SECOND).await, NOTHING);
        for _ in 0..15 {
            send(cluster, "events", [(0, Event { id: -1, time: 1500, key: -1 })]).await;
            cluster.simulation().sleep(SECOND).await;
        }
        assert_eq!(cluster.rows("lines").await, ["2 from 0"]);

        // After a recovery no partition is idle yet, and two have never had a record.
        rescale(cluster, 5);
        cluster.simulation().sleep(25 * SECOND).await;
        send_times(cluster, &[(1, 300)]).await;
        send_times(cluster, &[(0, 2100)]).await;
        assert_eq!(rows_after(cluster, 10 * SECOND).await, ["2 from 0", "late 300"]);
        assert_eq!(cluster.report().await.unwrap().watermark_ms, Some(1500));

        // With all idle, time goes as far as any has come, and no further.
        assert_eq!(rows_after(cluster, 100 * SECOND).await, ["1 from 1000", "2 from 0", "late 300"]);
    });
}

#[test]
fn a_partition_that_gets_only_rejected_records_is_idle() {
    run_with(settings(), counting(20 * SECOND), async |cluster| {
        send_times(cluster, &[(0, 100), (0, 5000)]).await;
        for _ in 0..40 {
            send_times(cluster, &[(1, i64::MAX)]).await;
            cluster.simulation().sleep(SECOND).await;
        }
        assert_eq!(cluster.rows("lines").await[0], "1 from 0");
    });
}

#[test]
fn a_partition_whose_broker_is_silent_is_not_idle() {
    run_with(settings(), counting(20 * SECOND), async |cluster| {
        send_times(cluster, &[(0, 100), (0, 5000), (1, 200)]).await;
        cluster.commit().await;
        let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
        let brokers: Vec<_> = processes.filter(|process| process.name() == "log").collect();
        assert!(!brokers.is_empty());
        brokers.iter().for_each(|broker| broker.stop());
        let before = cluster.epoch().await;
        assert_eq!(rows_after(cluster, 40 * SECOND).await, NOTHING);
        assert!(cluster.epoch().await.0 > before.0 + 30, "barriers went on");
        brokers.iter().for_each(|broker| broker.start());
        assert_eq!(rows_after(cluster, 30 * SECOND).await, ["2 from 0"]);
    });
}

#[test]
fn a_new_partition_holds_the_watermark_once_found_and_only_its_records_from_before_that_are_late() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        let send_to_new = async |time: i64| {
            let mut keys = (0..).map(|number: u32| number.to_string());
            let key = keys.find(|key| weir_kafka::partition_for_key(key.as_bytes(), 5) == 4).unwrap();
            cluster.send("events", &key, format!("{time} {time} 0")).await;
        };
        send_times(cluster, &[(0, 500), (0, 1500), (0, 9000), (1, 9000), (2, 9000), (3, 1000)]).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0"]);
        cluster.log().grow_topic("events", 5).await.unwrap();
        send_to_new(999).await;
        send_to_new(1000).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0", "late 999"]);

        let keys = (0..100).map(|number| number.to_string());
        let old = keys.filter(|key| weir_kafka::partition_for_key(key.as_bytes(), 5) < 4);
        cluster.send_all("events", old.map(|key| (key, "-1 9000 -1"))).await;
        assert_eq!(rows_after(cluster, 10 * SECOND).await, ["1 from 0", "late 999"]);
        send_to_new(1999).await;
        send_to_new(2000).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 0", "4 from 1000", "late 999"]);
    });
}

#[test]
fn the_watermark_waits_for_a_new_partition_from_the_moment_that_it_exists() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        advance(cluster, "events", 1000).await;
        cluster.commit().await;
        cluster.log().grow_topic("events", 5).await.unwrap();
        let keys = || (0..100).map(|number| number.to_string());
        let is_new = |key: &String| weir_kafka::partition_for_key(key.as_bytes(), 5) == 4;
        cluster.send_all("events", keys().filter(is_new).take(1).map(|key| (key, "1500 1500 0"))).await;
        cluster.send_all("events", keys().map(|key| (key, "-1 9000 -1"))).await;
        assert_eq!(cluster.rows("lines").await, ["1 from 1000"]);
    });
}

#[test]
fn it_waits_too_if_the_coordinator_cannot_ask_for_new_partitions() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        // The only worker and the only broker are on one machine, and no coordinator is.
        let (simulation, machines) = (cluster.simulation(), cluster.machines());
        rescale(cluster, 1);
        machines[0].process("coordinator-0").stop();
        machines[1..].iter().for_each(|machine| machine.process("log").stop());
        advance(cluster, "events", 1000).await;
        cluster.commit().await;
        machines[1..].iter().for_each(|from| simulation.block_port(from, &machines[0], 9092));
        cluster.log().grow_topic("events", 5).await.unwrap();
        let keys = || (0..100).map(|number| number.to_string());
        let is_new = |key: &String| weir_kafka::partition_for_key(key.as_bytes(), 5) == 4;
        cluster.send_all("events", keys().filter(is_new).take(1).map(|key| (key, "1500 1500 0"))).await;
        cluster.send_all("events", keys().map(|key| (key, "-1 9000 -1"))).await;
        simulation.sleep(40 * SECOND).await;
        simulation.heal();
        assert_eq!(cluster.rows("lines").await, ["1 from 1000"]);
    });
}

#[test]
fn absurd_times_are_rejected_and_move_nothing() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        let tomorrow = cluster.simulation().host().wall_clock_ms() + 86_400_000;
        send_times(cluster, &[(0, tomorrow), (1, tomorrow), (2, tomorrow), (3, i64::MAX), (0, i64::MIN)]).await;
        cluster.send("events", "a key", "noise").await;
        cluster.commit().await;
        send_times(cluster, &[(0, 100)]).await;
        advance(cluster, "events", 1000).await;
        let mut lines = [tomorrow, tomorrow, tomorrow, i64::MAX].map(|time| format!("future {time}")).to_vec();
        lines.extend(["1 from 0".to_owned(), format!("late {}", i64::MIN), "unreadable noise".to_owned()]);
        lines.sort();
        assert_eq!(cluster.rows("lines").await, lines);
    });
}

/// Numbers each key's events, and forgets a key a second after its last.
struct Numbering(Expiring<i64, i64>);

impl Operator for Numbering {
    type Key = i64;
    type Input = (i64, ());
    type Output = String;

    fn process(&mut self, key: Current<i64>, (time, ()): &(i64, ()), out: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(key, time + 1000);
        *count += 1;
        out.emit(key, format!("{time} is number {count}"));
        Ok(())
    }
}

#[test]
fn state_is_kept_until_its_latest_time_and_then_forgotten_for_good() {
    let job = |pipeline: &Pipeline| {
        let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
        let numbered = (events.filter(|event| event.key >= 0).key_by(|event| (event.key, ())))
            .process("number", |setup| Numbering(setup.expiring_state("count")));
        write(pipeline, [numbered.into_stream().map(|(_, line)| line), rejected]);
    };
    run_with(settings(), job, async |cluster| {
        send_times(cluster, &[(0, 1000), (0, 1500), (0, 1200)]).await;
        for (workers, watermark, time) in [(2, 2499, 2600), (5, 3600, 3700)] {
            cluster.commit().await;
            rescale(cluster, workers);
            advance(cluster, "events", watermark).await;
            cluster.commit().await;
            rescale(cluster, 1);
            send_times(cluster, &[(0, time)]).await;
        }
        let lines =
            ["1000 is number 1", "1200 is number 3", "1500 is number 2", "2600 is number 4", "3700 is number 1"];
        assert_eq!(cluster.rows("lines").await, lines);
    });
}

#[test]
fn a_job_that_would_drop_late_records_or_never_fire_is_refused() {
    fn refused(job: fn(&Pipeline), complaint: &'static str) {
        // A coordinator would exit with the complaint. A worker reports it, where the test can read it.
        let on_workers = move |pipeline: &Pipeline| {
            if pipeline.environment().meta.identity().role == Role::Worker {
                job(pipeline);
            }
        };
        run_with(settings(), on_workers, async move |cluster| {
            cluster.expect_failures();
            cluster.simulation().sleep(10 * SECOND).await;
            let problem = cluster.report().await.and_then(|report| report.problem).unwrap_or_default();
            assert!(problem.contains(complaint), "{problem}");
        });
    }
    refused(|pipeline| _ = read_without_rejects(pipeline), "the rejected records after `events` would be dropped");
    refused(|pipeline| _ = weir::log::read(pipeline, "events", |_| 0).timed(|time| *time), "no source has watermarks");
    refused(
        |pipeline| {
            let [one, other] = ["one", "other"].map(|it| weir::log::read(pipeline, it, |_| (0, Ok::<_, ()>((0, ())))));
            _ = one.merge(other).with_watermarks(Watermarks::with_lateness(SECOND));
        },
        "straight after one source",
    );
}

fn read_without_rejects(pipeline: &Pipeline) -> weir::Timed<()> {
    weir::log::read_timed(pipeline, "events", Watermarks::with_lateness(SECOND), |_| Ok::<_, ()>((0, ()))).0
}

/// Workers move theirs at the barrier, and take it back if that checkpoint is given up.
#[test]
fn the_status_shows_no_watermark_that_a_recovery_could_take_back() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        send_times(cluster, &[(0, 1000), (1, 1000), (2, 1000), (3, 1000)]).await;
        cluster.simulation().sleep(3 * SECOND).await;
        // No checkpoint that moves it further gets anywhere.
        let machines = cluster.machines().to_vec();
        cluster.commit().await;
        send_times(cluster, &[(0, 2000), (1, 2000), (2, 2000), (3, 2000)]).await;
        cluster.simulation().at_crash_point("worker-before-snapshot", move |_| {
            machines.iter().for_each(|machine| machine.process("store").pause());
        });
        for _ in 0..30 {
            cluster.simulation().sleep(SECOND / 10).await;
            assert_eq!(cluster.report().await.unwrap().watermark_ms, Some(1000));
        }
        cluster.machines().iter().for_each(|machine| machine.process("store").resume());
        assert_eq!(rows_after(cluster, 20 * SECOND).await, ["4 from 1000"]);
        assert_eq!(cluster.report().await.unwrap().watermark_ms, Some(2000));
    });
}

pub fn by_default() -> impl Fn(&Pipeline) {
    counting_by(Watermarks::with_lateness(Duration::ZERO))
}

/// Has each of `partitions` go through the `seconds` as they pass.
pub async fn tick(cluster: &TestCluster, partitions: &[u32], seconds: std::ops::Range<i64>) {
    for second in seconds {
        send_times(cluster, &Vec::from_iter(partitions.iter().map(|&partition| (partition, 1000 * second)))).await;
        cluster.simulation().sleep(SECOND).await;
    }
}

async fn holdups(cluster: &TestCluster) -> Vec<(u32, bool)> {
    let holdups = cluster.report().await.unwrap().holdups;
    holdups.iter().map(|holdup| (holdup.partition, holdup.behind > 60 * SECOND)).collect()
}

#[test]
pub fn by_default_the_watermark_waits_for_a_producer_that_is_cut_off_but_not_for_unused_partitions_that_are_marked() {
    run_with(settings(), by_default(), async |cluster| {
        tick(cluster, &[0, 1], 0..2).await;
        tick(cluster, &[0], 2..5).await;
        assert_eq!(cluster.mark_idle("events").await, [2, 3]);
        tick(cluster, &[0], 5..100).await;
        assert_eq!(holdups(cluster).await, [(1, true)]);
        cluster.crash_a_machine();
        tick(cluster, &[0], 100..200).await;
        send_times(cluster, &Vec::from_iter((2..200).map(|second| (1, 1000 * second)))).await;

        let mut expected = Vec::from_iter((0..199).map(|second| format!("2 from {}", 1000 * second)));
        expected.sort();
        assert_eq!(cluster.rows("lines").await, expected);
        assert_eq!(holdups(cluster).await, []);
    });
}

#[test]
fn unused_partitions_are_named_as_soon_as_the_job_has_a_record_and_never_go_idle_by_themselves() {
    run_with(settings(), by_default(), async |cluster| {
        cluster.simulation().sleep(10 * SECOND).await;
        assert_eq!(holdups(cluster).await, []);
        tick(cluster, &[0], 0..1).await;
        cluster.simulation().sleep(3 * SECOND).await;
        assert_eq!(holdups(cluster).await, [(1, true), (2, true), (3, true)]);
        tick(cluster, &[0], 1..30).await;
        assert_eq!(rows_after(cluster, 600 * SECOND).await, NOTHING);
        for partition in 1..4 {
            send_times(cluster, &Vec::from_iter((0..30).map(|second| (partition, 1000 * second)))).await;
        }

        let mut expected = Vec::from_iter((0..29).map(|second| format!("4 from {}", 1000 * second)));
        expected.sort();
        assert_eq!(cluster.rows("lines").await, expected);
    });
}

#[test]
fn a_partition_that_an_operator_has_marked_idle_holds_nothing_up_until_it_moves_again() {
    run_with(settings(), by_default(), async |cluster| {
        let watermark = async || cluster.report().await.unwrap().watermark_ms.unwrap();
        tick(cluster, &[0, 1], 0..2).await;
        tick(cluster, &[0], 2..70).await;
        assert_eq!(cluster.report().await.unwrap().watermark_ms, None);
        assert_eq!(cluster.mark_idle("events").await, [1, 2, 3]);
        tick(cluster, &[0], 70..75).await;
        assert!(watermark().await > 70_000 && holdups(cluster).await.is_empty());

        cluster.crash_a_machine();
        tick(cluster, &[0], 75..160).await;
        assert!(watermark().await > 150_000, "the mark outlasts a recovery");

        tick(cluster, &[0, 1], 160..161).await;
        tick(cluster, &[0], 161..240).await;
        assert_eq!((watermark().await, holdups(cluster).await), (160_000, vec![(1, true)]));
    });
}
