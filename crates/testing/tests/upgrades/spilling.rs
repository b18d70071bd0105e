//! Far more keys than fit in the workers' memory.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use weir::import::Import;
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{
    Current, Data, HeapSize, Interrupt, Job, Operator, Output, Pipeline, QueueBound, Settings, Setup, Spilling, Stream,
};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Entry, Export};
use weir_testing::{TestCluster, run_with};

use crate::upgrades::job::{Counted, consent, number, settle};

const KEYS: u64 = 12_000;
const VALUE_BYTES: usize = 8 << 10;
const STATES: [&str; 2] = ["count/counts", "everywhere"];

thread_local! {
    /// How many values all processes have in memory, and the most that they have had.
    static VALUES: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

#[derive(Default, Data)]
struct Count(i64, #[weir(cache)] InMemory);

struct InMemory;

impl Default for InMemory {
    fn default() -> InMemory {
        let (now, most) = VALUES.get();
        VALUES.set((now + 1, most.max(now + 1)));
        InMemory
    }
}

impl Drop for InMemory {
    fn drop(&mut self) {
        let (now, most) = VALUES.get();
        VALUES.set((now - 1, most));
    }
}

impl HeapSize for Count {
    fn heap_bytes(&self) -> usize {
        if self.0 > 0 { VALUE_BYTES } else { 0 }
    }
}

struct Counter(Spilling<u64, Count>);

impl Operator for Counter {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(key)?;
        count.0 += 1;
        output.emit(key, count.0);
        Ok(())
    }
}

/// Counts each number on the worker that owns it, and again on every worker.
fn job(pipeline: &Pipeline) {
    let counts = counts(pipeline, |setup| Counter(setup.spilling_state("counts")));
    counts.map(|(number, count)| Counted(number, count, [0; 2])).write_to(Ledger::new(pipeline).table());
}

fn counts(pipeline: &Pipeline, build: fn(&mut Setup<Counter>) -> Counter) -> Stream<(u64, i64)> {
    let numbers = |topic| weir::log::read(pipeline, topic, number).key_by(|number| (number, ()));
    _ = numbers("copies").spilling_broadcast("everywhere", |count: &mut Count, ()| count.0 += 1);
    numbers("numbers").process("count", build).into_stream()
}

fn settings(workers: usize) -> Settings {
    Settings {
        workers,
        partitions: 4,
        interval: Duration::from_secs(1),
        memory_budget: 1 << 20,
        batch_records: 16,
        queue_bound: Some(QueueBound::Bytes(200)),
        ..Settings::default()
    }
}

async fn send(cluster: &TestCluster, keys: u64) {
    for topic in ["numbers", "copies"] {
        cluster.send_all(topic, (0..keys).map(|number| (number.to_string(), number.to_string()))).await;
    }
}

async fn expect_looked_up(cluster: &TestCluster, keys: u64, count: i64) {
    for (state, key) in STATES.into_iter().flat_map(|state| (0..keys).step_by(199).map(move |key| (state, key))) {
        let found = cluster.look_up(state, &key.to_string(), None).await.unwrap();
        let values = Vec::from_iter(found.states[0].entries.iter().map(|entry| entry.value.get()));
        assert_eq!(values, [format!("[{count}]")], "{state} {key}");
    }
}

#[test]
fn most_keys_leave_memory_and_each_still_counts_once_through_a_crash() {
    run_with(settings(3), job, async |cluster| {
        send(cluster, KEYS).await;
        cluster.commit().await;
        let (_, most) = VALUES.get();
        assert!(most < KEYS / 2, "of {} values, {most} were in memory at once", 4 * KEYS);
        assert!(cluster.report().await.unwrap().workers.iter().all(|worker| worker.archives.spilled_bytes > 0));

        send(cluster, KEYS).await;
        cluster.crash_a_machine();
        let rows = (0..KEYS).flat_map(|number| [1, 2].map(|count| format!("{number} {count} 0 0")));
        let mut expected = Vec::from_iter(rows);
        expected.sort();
        assert!(cluster.rows("counts").await == expected);
        expect_looked_up(cluster, KEYS, 2).await;
    });
}

const EXPORTED_KEYS: u64 = 2000;

/// Runs `test` on a cluster of the job `new` that has imported a savepoint in which each key has the count 2.
fn after_moving(new: fn(&Pipeline), test: impl AsyncFnOnce(&TestCluster) + 'static) {
    after_copying(new, &[], true, test);
}

/// The same, and the states in `copies` get those counts too. Unless it `is_move`, they come as a job's own import does.
fn after_copying(
    new: fn(&Pipeline),
    copies: &'static [&str],
    is_move: bool,
    test: impl AsyncFnOnce(&TestCluster) + 'static,
) {
    const KEYS: u64 = EXPORTED_KEYS;
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run_with(settings(3), job, async move |cluster| {
        send(cluster, KEYS).await;
        cluster.commit().await;
        cluster.upgrade(job, &[]).await.unwrap();
        settle(cluster).await;
        // Now the archives also have older values of keys that are in memory.
        send(cluster, KEYS).await;
        cluster.commit().await;
        cluster.take_savepoint("moving").await.unwrap();
        let (export, mut entries) = (Export::open(&cluster.tool(), &Job::new(job), "moving").await.unwrap(), vec![]);
        for state in STATES {
            let keep = |entry: Entry<'_>| {
                entries.push((state, postcard::to_stdvec(&entry)?));
                Ok(())
            };
            export.for_each(state, keep).await.unwrap();
        }
        assert_eq!(entries.len() as u64, 2 * KEYS);
        for copy in copies {
            entries.extend(Vec::from_iter(entries[..KEYS as usize].iter().map(|(_, entry)| (*copy, entry.clone()))));
        }
        slot.replace(Some((export.origin(), entries)));
    });
    run_with(Settings { awaits_import: true, ..settings(2) }, new, async move |cluster| {
        let (tool, (origin, entries)) = (cluster.tool(), exported.take().unwrap());
        let fill = async |import: &Import| {
            if is_move {
                import.carry_on_from(&origin, consent(true)).await?;
            }
            entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))
        };
        let (mut shares, mut holds) = (Vec::new(), Vec::new());
        for share in 0..3 {
            let built = build_share(&tool, &Job::new(new), (share, 3), |_| (), fill).await.unwrap();
            shares.push(built.0);
            holds.push(built.1);
        }
        publish(&tool, shares).await.unwrap();
        test(cluster).await;
    });
}

#[test]
fn an_upgrade_an_export_and_an_import_keep_what_has_spilled() {
    const KEYS: u64 = EXPORTED_KEYS;
    after_moving(job, async |cluster| {
        send(cluster, KEYS).await;
        let mut expected = Vec::from_iter((0..KEYS).map(|number| format!("{number} 3 0 0")));
        expected.sort();
        assert!(cluster.rows("counts").await == expected);
        expect_looked_up(cluster, KEYS, 3).await;
    });
}

/// A row of a table that has no key, so that one that is written twice shows twice.
struct Written(u64, i64);

impl Row for Written {
    fn schema() -> TableSchema {
        TableSchema::new("written").column("number", ColumnType::BigInt).column("count", ColumnType::BigInt)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64).integer(self.1);
    }
}

/// The job, which also writes what it has imported, by way of another worker.
fn restating(pipeline: &Pipeline) {
    let counts = counts(pipeline, |setup| {
        let counts = setup.spilling_state::<Count>("counts");
        counts.restate(setup, |key, count, output| output.emit(key, count.0));
        Counter(counts)
    });
    let ledger = Ledger::new(pipeline);
    let (counts, copies) = counts.key_by_unordered(|(number, count)| (number + 1, count)).into_stream().tee();
    counts.map(|(next, count)| Counted(next - 1, count, [0; 2])).write_to(ledger.table());
    copies.map(|(next, count)| Written(next - 1, count)).write_to(ledger.table());
}

#[test]
fn the_first_epoch_after_an_import_restates_each_key_once_though_most_have_spilled() {
    let crash_points = ["worker-after-snapshot", "coordinator-after-decision"];
    for (crash_point, is_move) in crash_points.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        after_copying(restating, &[], is_move, async move |cluster| {
            cluster.simulation().crash_at(crash_point);
            let (now, _) = VALUES.get();
            VALUES.set((now, now));
            let mut expected = Vec::from_iter((0..EXPORTED_KEYS).map(|number| format!("{number} 2")));
            expected.sort();
            let counts = Vec::from_iter(expected.iter().map(|row| format!("{row} 0 0")));
            assert!(cluster.rows("counts").await == counts, "the first epoch lacks imported keys");
            // After a move, the old cluster's table without a key has those rows.
            expected.retain(|_| !is_move);
            assert!(cluster.rows("written").await == expected);
            assert!(VALUES.get().1 - now < EXPORTED_KEYS / 2, "the keys that had spilled came back");

            cluster.crash_a_machine();
            send(cluster, 1).await;
            expected.insert(usize::from(!is_move), "0 3".into());
            assert!(cluster.rows("written").await == expected);
        });
    }
}

#[test]
fn restated_records_wait_for_room_on_their_way_to_another_worker() {
    thread_local! {
        /// How many are on their way, and the most that have been.
        static SENT: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    }
    fn job(pipeline: &Pipeline) {
        let counts = counts(pipeline, |setup| {
            let counts = setup.spilling_state::<Count>("counts");
            counts.restate(setup, |key, count, output| {
                SENT.set((SENT.get().0 + 1, SENT.get().1.max(SENT.get().0 + 1)));
                output.emit(key, count.0);
            });
            Counter(counts)
        });
        let arrive = |(next, count): (u64, i64)| {
            SENT.set((SENT.get().0 - 1, SENT.get().1));
            Counted(next - 1, count, [0; 2])
        };
        let moved = counts.key_by_unordered(|(number, count)| (number + 1, count));
        moved.into_stream().map(arrive).write_to(Ledger::new(pipeline).table());
    }
    after_moving(job, async |cluster| {
        assert_eq!(cluster.rows("counts").await.len() as u64, EXPORTED_KEYS);
        let (_, most) = SENT.get();
        assert!(most < EXPORTED_KEYS / 5, "of {EXPORTED_KEYS} restated records, {most} waited in memory at once");
    });
}

/// It fills its workers' room for output many times over.
struct Padded(u64, i64);

impl Row for Padded {
    fn schema() -> TableSchema {
        TableSchema::new("padded").column("number", ColumnType::BigInt).column("text", ColumnType::Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64).text(&self.1.to_string().repeat(VALUE_BYTES));
    }
}

#[test]
fn each_stage_restates_before_it_hears_from_those_before_it_though_the_first_barrier_is_waiting() {
    fn job(pipeline: &Pipeline) {
        let first = counts(pipeline, |setup| {
            let counts = setup.spilling_state::<Count>("counts");
            counts.restate(setup, |key, count, output| output.emit(key, count.0));
            Counter(counts)
        });
        let second =
            first.key_by_unordered(|(number, _)| ((number + 1) % EXPORTED_KEYS, ())).process("again", |setup| {
                let counts = setup.spilling_state::<Count>("counts");
                counts.restate(setup, |key, count, output| output.emit(key, count.0));
                setup.spill_early(&counts, |_| false, |_, count, _| Some(count));
                Counter(counts)
            });
        let moved = second.into_stream().key_by_unordered(|(number, count)| (number + 1, count));
        let (ledger, (rows, copies)) = (Ledger::new(pipeline), moved.into_stream().tee());
        rows.map(|(next, count)| Counted(next - 1, count, [0; 2])).write_to(ledger.table());
        copies.map(|(next, count)| Padded(next - 1, count)).write_to(ledger.table());
    }
    for is_move in [false, true] {
        after_copying(job, &["again/counts"], is_move, async |cluster| {
            send(cluster, 1).await;
            // The second stage was imported too, so it counts the new record and none that the first restates.
            let rows = (0..EXPORTED_KEYS).map(|number| format!("{number} 2 0 0"));
            let mut expected = Vec::from_iter(rows.chain(["1 3 0 0".to_owned()]));
            expected.sort();
            assert!(cluster.rows("counts").await == expected);
        });
    }
}

#[test]
fn one_worker_takes_over_from_many_without_loading_all_that_they_had_in_memory() {
    const KEYS: u64 = 1500;
    run_with(settings(15), job, async |cluster| {
        cluster.send_all("numbers", (0..KEYS).map(|number| (number.to_string(), number.to_string()))).await;
        cluster.commit().await;
        let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
        processes.filter(|process| process.name().starts_with("worker")).skip(1).for_each(|worker| worker.stop());
        cluster.simulation().sleep(Duration::from_millis(1)).await;
        VALUES.set((VALUES.get().0, 0));
        cluster.send("numbers", "0", "0").await;
        cluster.commit().await;
        assert_eq!(cluster.report().await.unwrap().workers.len(), 1);
        let most = VALUES.get().1;
        assert!(most < KEYS / 5, "of {KEYS} values, {most} were in memory at once");

        cluster.send_all("numbers", (1..KEYS).map(|number| (number.to_string(), number.to_string()))).await;
        let rows = (0..KEYS).flat_map(|number| [1, 2].map(|count| format!("{number} {count} 0 0")));
        let mut expected = Vec::from_iter(rows);
        expected.sort();
        assert!(cluster.rows("counts").await == expected);
    });
}
