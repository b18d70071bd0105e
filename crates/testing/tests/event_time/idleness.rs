//! What must not make a partition idle, and what must wake it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use weir::{Partitions, Pipeline, Reader, Settings, Source, Watermarks};
use weir_simulator::{DiskFaults, Process};
use weir_testing::{TestCluster, run_with};

use crate::event_time::watermarks::{by_default, counting, send_times, tick};
use crate::event_time::{SECOND, rescale, settings, write};
use crate::moving::{export, import};

async fn watermark(cluster: &TestCluster) -> Option<i64> {
    cluster.commit().await;
    cluster.simulation().sleep(3 * SECOND).await;
    cluster.report().await.unwrap().watermark_ms
}

async fn late(cluster: &TestCluster) -> usize {
    cluster.rows("lines").await.iter().filter(|line| line.starts_with("late")).count()
}

#[test]
fn a_partition_whose_records_were_all_ahead_is_waited_for_after_a_recovery() {
    run_with(settings(), by_default(), async |cluster| {
        let start = cluster.simulation().host().wall_clock_ms() / 1000;
        tick(cluster, &[0], start..start + 2).await;
        send_times(cluster, &[(1, 1000 * (start + 20))]).await;
        cluster.commit().await;
        rescale(cluster, 3);
        tick(cluster, &[0], start + 2..start + 90).await;
        send_times(cluster, &[(1, 1000 * (start + 21))]).await;
        assert_eq!(late(cluster).await, 0);
    });
}

#[test]
fn a_rejected_record_wakes_a_marked_partition_for_good_even_between_two_recoveries() {
    for (time, has_recoveries) in [(2000, false), (2000, true), (0, true), (i64::MAX, false)] {
        run_with(settings(), by_default(), async move |cluster| {
            tick(cluster, &[0, 1], 0..2).await;
            tick(cluster, &[0], 2..70).await;
            assert_eq!(cluster.mark_idle("events").await, [1, 2, 3]);
            assert_eq!(watermark(cluster).await, Some(69_000));
            rescale(cluster, if has_recoveries { 2 } else { 5 });
            send_times(cluster, &[(1, time)]).await;
            cluster.commit().await;
            rescale(cluster, 5);
            tick(cluster, &[0], 70..160).await;
            assert_eq!(watermark(cluster).await, Some(69_000), "{time}, {has_recoveries}");
            assert_eq!(cluster.mark_idle("events").await, [1]);
            assert_eq!(watermark(cluster).await, Some(159_000));
        });
    }
}

#[test]
fn a_marked_partition_that_has_had_records_holds_nothing_up_after_a_recovery() {
    for (is_planted, expected) in [(false, 79_000), (true, 69_000)] {
        run_with(settings(), by_default(), async move |cluster| {
            if is_planted {
                cluster.simulation().plant("mark-waits-after-a-recovery");
            }
            tick(cluster, &[0, 1], 0..2).await;
            tick(cluster, &[0], 2..70).await;
            assert_eq!(cluster.mark_idle("events").await, [1, 2, 3]);
            assert_eq!(watermark(cluster).await, Some(69_000));
            rescale(cluster, 2);
            tick(cluster, &[0], 70..80).await;
            assert_eq!(watermark(cluster).await, Some(expected));
        });
    }
}

#[test]
fn a_partition_with_steady_noise_can_be_marked_and_still_wakes_when_its_producer_is_back() {
    run_with(settings(), by_default(), async |cluster| {
        let with_noise = async |seconds: std::ops::Range<i64>| {
            for second in seconds {
                send_times(cluster, &[(1, i64::MAX), (1, -second)]).await;
                tick(cluster, &[0, 2, 3], second..second + 1).await;
            }
        };
        tick(cluster, &[0, 1, 2, 3], 0..2).await;
        with_noise(2..70).await;
        assert_eq!(cluster.mark_idle("events").await, [1]);
        with_noise(70..80).await;
        assert_eq!(watermark(cluster).await, Some(79_000));
        send_times(cluster, &[(1, 2000)]).await;
        with_noise(80..90).await;
        assert_eq!(watermark(cluster).await, Some(79_000));
    });
}

#[test]
fn a_partition_whose_first_record_was_late_is_waited_for_from_then_on() {
    run_with(settings(), by_default(), async |cluster| {
        tick(cluster, &[0], 0..5).await;
        assert_eq!(cluster.mark_idle("events").await, [1, 2, 3]);
        tick(cluster, &[0], 5..20).await;
        assert_eq!(watermark(cluster).await, Some(19_000));
        send_times(cluster, &[(1, 0)]).await;
        tick(cluster, &[0], 20..70).await;
        tick(cluster, &[0], 70..150).await;
        send_times(cluster, &[(1, 20_000)]).await;
        assert_eq!(late(cluster).await, 1);
    });
}

#[test]
fn a_marked_partition_that_has_had_only_late_records_is_woken_by_more_in_order() {
    for (time, expected) in [(0, 159_000), (1000, 159_000), (2000, 74_000)] {
        run_with(settings(), by_default(), async move |cluster| {
            tick(cluster, &[0], 0..5).await;
            assert_eq!(cluster.mark_idle("events").await, [1, 2, 3]);
            tick(cluster, &[0], 5..70).await;
            send_times(cluster, &[(1, 1000)]).await;
            tick(cluster, &[0], 70..75).await;
            assert_eq!(cluster.mark_idle("events").await, [1]);
            assert_eq!(watermark(cluster).await, Some(74_000));
            send_times(cluster, &[(1, time)]).await;
            cluster.commit().await;
            tick(cluster, &[0], 75..160).await;
            assert_eq!(watermark(cluster).await, Some(expected), "{time}");
        });
    }
}

/// The first record of each other partition comes half a minute after `fault`. The last partition stays unused.
fn check_first_records_outlast(fault: impl AsyncFnOnce(&TestCluster) + 'static) {
    run_with(settings(), counting(60 * SECOND), async move |cluster| {
        tick(cluster, &[0], 0..40).await;
        fault(cluster).await;
        tick(cluster, &[0], 40..70).await;
        send_times(cluster, &[(1, 0), (2, 0), (1, 69_000), (2, 69_000)]).await;
        assert_eq!(late(cluster).await, 0);
        cluster.simulation().sleep(70 * SECOND).await;
        assert_eq!(watermark(cluster).await, Some(69_000), "an unused partition needs no command");
    });
}

#[test]
fn the_minute_of_a_partition_without_records_begins_anew_after_the_log_was_down() {
    check_first_records_outlast(async |cluster| {
        cluster.machines().iter().for_each(|machine| machine.process("log").stop());
        cluster.simulation().sleep(80 * SECOND).await;
        cluster.machines().iter().for_each(|machine| machine.process("log").start());
    });
}

#[test]
fn and_after_its_leader_was_replaced() {
    check_first_records_outlast(async |cluster| {
        let leader = cluster.log().fullest_metadata("events").await.unwrap().leaders["events"][1].clone().unwrap();
        let machine = cluster.machines().iter().find(|machine| machine.address(leader.port) == leader);
        machine.unwrap().process("log").stop();
    });
}

#[test]
fn and_after_the_log_has_refused_producers_for_lack_of_room() {
    check_first_records_outlast(async |cluster| {
        let set_capacity = |capacity| {
            cluster.machines().iter().for_each(|it| it.set_disk_faults(DiskFaults { capacity, ..Default::default() }));
        };
        set_capacity(Some(8 << 30));
        cluster.simulation().sleep(20 * SECOND).await;
        let sending = send_times(cluster, &[(0, 39_000)]);
        assert!(cluster.simulation().host().timeout(60 * SECOND, sending).await.is_err());
        set_capacity(None);
    });
}

#[test]
fn and_after_a_write_to_another_partition_has_waited_for_the_stores() {
    check_first_records_outlast(async |cluster| {
        cluster.machines().iter().for_each(|machine| machine.process("store").pause());
        let resuming = async {
            cluster.simulation().sleep(45 * SECOND).await;
            cluster.machines().iter().for_each(|machine| machine.process("store").resume());
        };
        futures::join!(send_times(cluster, &[(0, 39_000)]), resuming);
    });
}

#[test]
fn and_after_the_whole_cluster_has_stood_still() {
    check_first_records_outlast(async |cluster| {
        cluster.machines().iter().for_each(|machine| machine.pause());
        cluster.simulation().sleep(80 * SECOND).await;
        cluster.machines().iter().for_each(|machine| machine.resume());
    });
}

#[test]
fn an_import_that_reads_on_in_the_same_source_knows_how_far_each_partition_had_come() {
    for has_entries in [true, false] {
        TIMES.set([vec![0, 9000], vec![0, 1000], vec![]]);
        let moved = Rc::new(Cell::new(None));
        let slot = moved.clone();
        run_with(settings(), reading_outside, async move |cluster| {
            cluster.simulation().sleep(10 * SECOND).await;
            slot.set(Some(export(cluster, reading_outside).await));
        });
        READERS.take();
        run_with(Settings { awaits_import: true, ..settings() }, reading_outside, async move |cluster| {
            let (origin, mut entries) = moved.take().unwrap();
            // An export of 0.2.0 has none.
            entries.retain(|_| has_entries);
            import(cluster, reading_outside, &(origin, entries)).await;
            append(0, 10_000);
            append(2, 10_000);
            cluster.simulation().sleep(90 * SECOND).await;
            assert_eq!(watermark(cluster).await, has_entries.then_some(1000));
            append(1, 2000);
            assert_eq!((watermark(cluster).await, late(cluster).await), (Some(2000), 0));
        });
        READERS.take();
    }
}

#[test]
fn a_job_that_moves_to_another_log_waits_for_every_partition() {
    let job = |pipeline: &Pipeline| by_default()(pipeline);
    for has_entries in [true, false] {
        let moved = Rc::new(Cell::new(None));
        let slot = moved.clone();
        run_with(settings(), job, async move |cluster| {
            tick(cluster, &[0, 1], 0..2).await;
            slot.set(Some(export(cluster, job).await));
        });
        run_with(Settings { awaits_import: true, ..settings() }, job, async move |cluster| {
            let (origin, mut entries) = moved.take().unwrap();
            entries.retain(|_| has_entries);
            import(cluster, job, &(origin, entries)).await;
            tick(cluster, &[0], 2..160).await;
            send_times(cluster, &[(1, 2000), (1, 3000)]).await;
            cluster.commit().await;
            assert_eq!(cluster.mark_idle("events").await, [2, 3]);
            assert_eq!((watermark(cluster).await, late(cluster).await), (Some(3000), 0));
        });
    }
}

#[test]
fn a_partition_is_waited_for_whose_first_producer_reaches_no_broker() {
    run_with(settings(), by_default(), async |cluster| {
        tick(cluster, &[0], 0..160).await;
        send_times(cluster, &[(1, 0)]).await;
        assert_eq!(late(cluster).await, 0, "its record is late");
    });
}

/// Sends the first record of a partition a minute after the job's first, and says how many records are late.
async fn send_at_the_last_moment(cluster: &TestCluster, fault: impl FnOnce(Process)) -> usize {
    cluster.commit().await;
    let began = cluster.simulation().elapsed();
    tick(cluster, &[0], 0..5).await;
    let leader = cluster.log().fullest_metadata("events").await.unwrap().leaders["events"][1].clone().unwrap();
    let machine = cluster.machines().iter().find(|machine| machine.address(leader.port) == leader).unwrap();
    cluster.simulation().sleep(began + 60 * SECOND - cluster.simulation().elapsed()).await;
    fault(machine.process("log"));
    send_times(cluster, &[(1, 0)]).await;
    late(cluster).await
}

#[test]
fn a_first_record_counts_though_it_comes_in_the_last_second() {
    run_with(settings(), by_default(), async |cluster| assert_eq!(send_at_the_last_moment(cluster, drop).await, 0));
}

#[test]
fn and_though_its_leader_stops_just_then() {
    run_with(settings(), by_default(), async |cluster| {
        assert_eq!(send_at_the_last_moment(cluster, |leader| leader.pause()).await, 0, "its record is late");
    });
}

#[test]
fn a_producer_is_waited_for_after_a_move_to_a_topic_with_another_number_of_partitions() {
    let job = |pipeline: &Pipeline| by_default()(pipeline);
    let moved = Rc::new(Cell::new(None));
    let slot = moved.clone();
    run_with(Settings { partitions: 8, ..settings() }, job, async move |cluster| {
        tick(cluster, &[0, 1], 0..2).await;
        slot.set(Some(export(cluster, job).await));
    });
    run_with(Settings { awaits_import: true, ..settings() }, job, async move |cluster| {
        import(cluster, job, &moved.take().unwrap()).await;
        tick(cluster, &[0], 2..160).await;
        send_times(cluster, &[(1, 2000)]).await;
        assert_eq!(late(cluster).await, 0, "its record is late");
    });
}

thread_local! {
    /// The records of each partition of an input that outlives clusters.
    static TIMES: RefCell<[Vec<i64>; 3]> = RefCell::default();
    static READERS: RefCell<Vec<Waker>> = RefCell::default();
}

fn append(partition: usize, time: i64) {
    TIMES.with_borrow_mut(|times| times[partition].push(time));
    READERS.take().into_iter().for_each(Waker::wake);
}

fn reading_outside(pipeline: &Pipeline) {
    let records = pipeline.source("outside", Outside).map(|(partition, time)| (partition, Ok::<_, ()>((time, ()))));
    let (_, rejected) = records.with_watermarks(Watermarks::with_lateness(Duration::ZERO));
    write(pipeline, [rejected.map(|_| "late".to_owned())]);
}

struct Outside;
struct OutsideReader(BTreeMap<u32, i64>);

#[async_trait(?Send)]
impl Partitions for Outside {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok([(0, 0), (1, 0), (2, 0)].into())
    }

    async fn release(&self, _: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }

    async fn identity(&self) -> anyhow::Result<Option<String>> {
        Ok(Some("outside".into()))
    }
}

impl Source for Outside {
    type Record = (u32, i64);
    type Reader = OutsideReader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> OutsideReader {
        OutsideReader(offsets)
    }
}

impl Reader<(u32, i64)> for OutsideReader {
    fn poll_read(&mut self, task: &mut Context<'_>, records: &mut Vec<(u32, i64)>) -> Poll<anyhow::Result<()>> {
        for (&partition, offset) in &mut self.0 {
            if let Some(time) = TIMES.with_borrow(|times| times[partition as usize].get(*offset as usize).copied()) {
                *offset += 1;
                records.push((partition, time));
                return Poll::Ready(Ok(()));
            }
        }
        READERS.with_borrow_mut(|readers| readers.push(task.waker().clone()));
        Poll::Pending
    }

    fn offsets(&self, _unused: usize) -> BTreeMap<u32, i64> {
        self.0.clone()
    }

    fn backlog(&self) -> Option<u64> {
        let end = |partition: u32| TIMES.with_borrow(|times| times[partition as usize].len() as u64);
        Some(self.0.iter().map(|(&partition, &offset)| end(partition) - offset as u64).sum())
    }
}
