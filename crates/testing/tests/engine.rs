//! What the engine does when a job, a worker or a checkpoint misbehaves.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::counted::Counted;
use weir::ledger::Ledger;
use weir::{Archive, Current, Interrupt, Operator, Output, Pipeline, Settings, State};
use weir_catalog::sessions::Role;
use weir_testing::{TestCluster, run, run_with};

type Hook = Rc<dyn Fn(&mut Count, Current<u64>) -> Result<(), Interrupt>>;

/// Counts how often each number comes, in both kinds of state, and calls `hook` first.
struct Count {
    hot: State<u64, i64>,
    cold: Archive<u64, i64>,
    hook: Hook,
}

impl Operator for Count {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.hook.clone()(self, key)?;
        let count = self.cold.get(key, 0)?.unwrap_or(0) + 1;
        self.cold.put(key, 0, &count);
        *self.hot.get_mut(key) += 1;
        assert_eq!(self.hot.get(key).as_deref(), Some(&count));
        output.emit(key, count);
        Ok(())
    }
}

fn counting_as(name: impl Fn() -> &'static str, hook: Hook) -> impl Fn(&Pipeline) {
    move |pipeline| {
        weir::log::read(pipeline, "numbers", |record| str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap())
            .key_by(|number: u64| (number, ()))
            .process(name(), |setup| Count {
                hot: setup.state("hot"),
                cold: setup.archive("cold", None),
                hook: hook.clone(),
            })
            .into_stream()
            .map(|(number, count)| Counted(number, count))
            .write_to(Ledger::new(pipeline).table());
    }
}

fn counting() -> impl Fn(&Pipeline) {
    counting_as(|| "count", Rc::new(|_, _| Ok(())))
}

/// Sends each of 500 numbers once.
async fn send_round(cluster: &TestCluster) {
    cluster.send_all("numbers", (0..500).map(|number| (number.to_string(), number.to_string()))).await;
}

async fn expect_rounds(cluster: &TestCluster, rounds: usize) {
    let mut expected: Vec<_> = (0..500).map(|number| format!("{number} {rounds}")).collect();
    expected.sort();
    assert_eq!(cluster.rows("counts").await, expected);
}

/// The problem that the coordinator reports, after half a minute in which nothing may be committed.
async fn stuck_on(cluster: &TestCluster) -> String {
    cluster.simulation().sleep(Duration::from_secs(10)).await;
    let epoch = cluster.epoch().await;
    cluster.simulation().sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.epoch().await, epoch);
    cluster.report().await.unwrap().problem.unwrap()
}

fn restart_workers(cluster: &TestCluster) {
    let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
    processes.filter(|it| it.name().contains("worker") || it.name().contains("coordinator")).for_each(|it| it.crash());
}

#[test]
fn keys_move_to_the_workers_that_are_alive_and_back() {
    let settings = Settings { workers: 40, interval: Duration::from_secs(1), batch_records: 7, ..Settings::default() };
    run_with(Settings { most_direct_workers: Some(24), ..settings }, counting(), async |cluster| {
        let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
        let workers: Vec<_> = processes.filter(|process| process.name().contains("worker")).collect();
        for (round, alive) in [40, 39, 1, 7, 26, 40].into_iter().enumerate() {
            workers[alive..].iter().for_each(|worker| worker.stop());
            workers[..alive].iter().filter(|worker| !worker.is_running()).for_each(|worker| worker.start());
            send_round(cluster).await;
            expect_rounds(cluster, round + 1).await;
            cluster.simulation().sleep(Duration::from_secs(5)).await;
            assert_eq!(cluster.report().await.unwrap().workers.len(), alive);
        }
    });
}

#[test]
fn a_panic_commits_nothing_names_its_operator_and_is_retried_with_back_off() {
    let (is_broken, attempts) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(0)));
    let (broken, tried) = (is_broken.clone(), attempts.clone());
    let hook: Hook = Rc::new(move |_, key| {
        tried.set(tried.get() + usize::from(*key == 13));
        assert!(*key != 13 || !broken.get(), "thirteen is unlucky");
        Ok(())
    });
    run(counting_as(|| "count", hook), async move |cluster| {
        cluster.expect_failures();
        cluster.commit().await;
        send_round(cluster).await;
        let problem = stuck_on(cluster).await;
        assert!(problem.contains("operator `count`") && problem.contains("thirteen is unlucky"), "{problem}");
        assert!((5..20).contains(&attempts.get()), "{} attempts", attempts.get());
        is_broken.set(false);
        expect_rounds(cluster, 1).await;
    });
}

#[test]
fn writing_before_a_cold_read_fails_the_job_rather_than_counting_twice() {
    let hook: Hook = Rc::new(|count, key| {
        count.hot.get_mut(key);
        Ok(())
    });
    run(counting_as(|| "count", hook), async |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        restart_workers(cluster);
        send_round(cluster).await;
        assert!(stuck_on(cluster).await.contains("do those reads first"));
    });
}

#[test]
fn a_job_that_would_drop_state_is_refused_until_it_has_its_names_back() {
    let name = Rc::new(Cell::new("count"));
    let current = name.clone();
    run(counting_as(move || current.get(), Rc::new(|_, _| Ok(()))), async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        name.set("tally");
        restart_workers(cluster);
        assert!(stuck_on(cluster).await.contains("holds `count/cold`, which this job does not have"));
        name.set("count");
        restart_workers(cluster);
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

/// The binary is replaced on disk, and a worker that then crashes comes back as the new build.
#[test]
fn a_worker_of_another_build_cannot_drop_its_share_of_the_state() {
    let name = Rc::new(Cell::new("count"));
    let (old_build, new_build) = (counting(), counting_as(|| "tally", Rc::new(|_, _| Ok(()))));
    let on_first_machine = name.clone();
    let mixed = move |pipeline: &Pipeline| {
        let identity = pipeline.environment().meta.identity();
        let is_new = identity.role == Role::Worker && identity.index == 0 && on_first_machine.get() == "tally";
        if is_new { new_build(pipeline) } else { old_build(pipeline) }
    };
    run(mixed, async move |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        name.set("tally");
        cluster.machines()[0].process("worker-0").crash();
        send_round(cluster).await;
        cluster.simulation().sleep(Duration::from_secs(20)).await;
        let recoveries = cluster.report().await.unwrap().recoveries;

        name.set("count");
        cluster.machines()[0].process("worker-0").crash();
        expect_rounds(cluster, 2).await;
        assert!(recoveries.iter().any(|it| it.cause.contains("another build of the job")), "{recoveries:?}");
    });
}

#[test]
fn an_unreadable_latest_checkpoint_stops_the_job() {
    run(counting(), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        // Crashes at a moment when a checkpoint is complete, and spoils every copy of its manifest, and of no older one.
        let machines = cluster.machines().to_vec();
        cluster.simulation().at_crash_point("coordinator-after-commit", move |coordinator| {
            for disk in machines.iter().map(|machine| machine.process("store").disk()) {
                for (name, _) in disk.files() {
                    disk.damage(&name, |contents| {
                        let latest = contents.windows(15).rposition(|bytes| bytes == b"weir checkpoint");
                        latest.into_iter().for_each(|position| contents[position] ^= 1);
                    });
                }
            }
            coordinator.crash();
        });
        assert!(stuck_on(cluster).await.contains("will not fall back to an older one"));
    });
}

#[test]
fn two_workers_that_cannot_reach_each_other_do_not_stop_the_job() {
    run(counting(), async |cluster| {
        cluster.commit().await;
        let leader = cluster.report().await.unwrap();
        assert_eq!(leader.workers.len(), 5);
        let [.., one, other] = cluster.machines() else { unreachable!() };
        cluster.simulation().cut_one_way(one, other);
        send_round(cluster).await;
        expect_rounds(cluster, 1).await;
    });
}

#[test]
fn output_that_outgrows_its_budget_brings_the_barrier_forward() {
    let settings =
        Settings { workers: 2, interval: Duration::from_secs(3600), memory_budget: 1024, ..Settings::default() };
    // With state beyond its memory, a worker would put its output aside instead.
    let job = |pipeline: &Pipeline| {
        weir::log::read(pipeline, "numbers", |record| str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap())
            .key_by(|number: u64| (number, ()))
            .into_stream()
            .map(|(number, ())| Counted(number, 1))
            .write_to(Ledger::new(pipeline).table());
    };
    run_with(settings, job, async |cluster| {
        let first = cluster.commit().await;
        send_round(cluster).await;
        cluster.simulation().sleep(Duration::from_secs(10)).await;
        assert!(cluster.epoch().await > first);
    });
}

#[test]
fn a_long_failure_message_is_cut_short() {
    let hook: Hook = Rc::new(|_, key| if *key == 7 { panic!("{} is bad", "é".repeat(3 << 20)) } else { Ok(()) });
    run(counting_as(|| "count", hook), async |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.simulation().sleep(Duration::from_secs(10)).await;
        let report = cluster.report().await.expect("the report can be sent");
        assert!(report.recoveries.len() > 3);
        let failures = report.recoveries.iter().filter(|recovery| recovery.is_failure);
        for cause in failures.map(|failure| &failure.cause).chain(&report.problem) {
            assert!(cause.len() < 5000 && cause.contains("operator `count` failed") && cause.ends_with("is bad"));
        }
    });
}

#[test]
fn one_record_may_make_more_for_one_worker_than_a_message_holds() {
    let job = |pipeline: &Pipeline| {
        weir::log::read(pipeline, "numbers", |_| ())
            .flat_map(|()| 0..270)
            .key_by(|number: u64| (1u64, (number, "x".repeat(1 << 20))))
            .into_stream()
            .map(|(_, (number, text))| Counted(number, text.len() as i64))
            .write_to(Ledger::new(pipeline).table());
    };
    run(job, async |cluster| {
        cluster.commit().await;
        let before = cluster.report().await.unwrap().generation;
        cluster.send("numbers", "a key", "").await;
        assert_eq!(cluster.rows("counts").await.len(), 270);
        assert_eq!(cluster.report().await.unwrap().generation, before);
    });
}

#[test]
fn records_of_one_key_keep_their_partitions_order_through_the_first_exchange() {
    let job = |pipeline: &Pipeline| {
        let mut expected = 0..;
        weir::log::read(pipeline, "numbers", |record| record.offset)
            .key_by(|offset| (1u64, offset))
            .into_stream()
            .map(move |(key, offset)| Counted(key, if expected.next() == Some(offset) { offset } else { panic!() }))
            .write_to(Ledger::new(pipeline).table());
    };
    run(job, async |cluster| {
        cluster.send_all("numbers", (0..5000).map(|_| ("a key", ""))).await;
        assert_eq!(cluster.rows("counts").await, ["1 4999"]);
    });
}

#[test]
fn a_second_key_by_is_refused_since_it_could_not_keep_that_order() {
    let job = |is_order_asked_for: bool| {
        move |pipeline: &Pipeline| {
            let offsets = weir::log::read(pipeline, "numbers", |record| record.offset);
            let parted = offsets.key_by(|offset| (offset, ())).into_stream();
            let split = |(offset, ())| (1u64, offset);
            let joined = if is_order_asked_for { parted.key_by(split) } else { parted.key_by_unordered(split) };
            let rows = joined.into_stream().map(|(_, offset)| Counted(offset as u64, 1));
            rows.write_to(Ledger::new(pipeline).table());
        }
    };
    run(job(false), async move |cluster| {
        cluster.send_all("numbers", (0..100).map(|_| ("a key", ""))).await;
        assert_eq!(cluster.rows("counts").await.len(), 100);
        let refusal = format!("{:#}", cluster.upgrade(job(true), &[]).await.expect_err("the job was accepted"));
        assert!(refusal.contains("cannot keep the order") && refusal.contains("`key_by_unordered`"), "{refusal}");
    });
}

#[test]
fn a_record_of_any_size_can_change_workers() {
    let job = |pipeline: &Pipeline| {
        weir::log::read(pipeline, "numbers", |_| ())
            .key_by(|()| (1u64, "x".repeat(260 << 20)))
            .into_stream()
            .map(|(key, text)| Counted(key, text.len() as i64))
            .write_to(Ledger::new(pipeline).table());
    };
    run(job, async |cluster| {
        cluster.commit().await;
        cluster.send("numbers", "a key", "").await;
        cluster.simulation().sleep(Duration::from_secs(2)).await;
        let recoveries = cluster.report().await.unwrap().recoveries;
        let causes = Vec::from_iter(recoveries.iter().filter(|it| it.is_failure).map(|it| &it.cause));
        assert!(causes.is_empty(), "{causes:?}");
        assert_eq!(cluster.rows("counts").await, [format!("1 {}", 260 << 20)]);
    });
}
