//! Values so large that a batch of them does not fit in the workers' memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Archive, Current, Data, HeapSize, Interrupt, Operator, Output, Pipeline, QueueBound, Settings, Spilling};
use weir_runtime::{Host, Moment};
use weir_simulator::Simulation;
use weir_testing::{TestCluster, run_with};

use crate::upgrades::job::{Counted, number};

const BUDGET: usize = 1 << 20;
const SAVED_BYTES: usize = 32 << 10;

thread_local! {
    /// What a value takes in memory.
    static VALUE_BYTES: Cell<usize> = const { Cell::new(0) };
    /// How many values are in memory, and the most that have been.
    static VALUES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
    /// How many have been decoded or made.
    static LOADS: Cell<usize> = const { Cell::new(0) };
    /// While this is set, each of those takes time.
    static SLOWING: RefCell<Option<Simulation>> = const { RefCell::new(None) };
    /// How many bytes an archive has given at each moment.
    static GIVEN: RefCell<BTreeMap<Moment, usize>> = const { RefCell::new(BTreeMap::new()) };
}

#[derive(Default, Data)]
struct Count(i64, String, #[weir(cache)] InMemory);

struct InMemory;

impl Default for InMemory {
    fn default() -> InMemory {
        LOADS.set(LOADS.get() + 1);
        SLOWING.with_borrow(|slowing| slowing.iter().for_each(|it| it.keep_busy(Duration::from_millis(30))));
        VALUES.with(|values| values.update(|(now, most)| (now + 1, most.max(now + 1))));
        InMemory
    }
}

impl Drop for InMemory {
    fn drop(&mut self) {
        VALUES.with(|values| values.update(|(now, most)| (now - 1, most)));
    }
}

impl HeapSize for Count {
    fn heap_bytes(&self) -> usize {
        if self.0 > 0 { VALUE_BYTES.get() } else { 0 }
    }
}

/// Each record needs a large value from each of two tables at once.
struct Counter([Spilling<u64, Count>; 2]);

impl Operator for Counter {
    type Key = u64;
    type Input = String;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, _: &String, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let [one, other] = &mut self.0;
        other.get(key)?;
        let (mut one, mut other) = (one.get_mut(key)?, other.get_mut(key)?);
        for count in [&mut *one, &mut *other] {
            if count.0 == 0 {
                count.1 = "x".repeat(SAVED_BYTES);
            }
            count.0 += 1;
        }
        assert_eq!(one.0, other.0);
        output.emit(key, one.0);
        Ok(())
    }
}

fn job(pipeline: &Pipeline) {
    let numbers = weir::log::read(pipeline, "numbers", number).key_by(|number| (number, String::new()));
    let counts = numbers.process("count", |setup| Counter(["one", "other"].map(|name| setup.spilling_state(name))));
    let rows = counts.into_stream().map(|(number, count)| Counted(number, count, [0; 2]));
    rows.write_to(Ledger::new(pipeline).table());
}

/// Gives each of `keys` values that take `value_bytes` in memory.
fn run(keys: u64, value_bytes: usize, test: impl AsyncFnOnce(&TestCluster) + 'static) {
    let (interval, memory_budget) = (Duration::from_secs(1), BUDGET as u64);
    let settings = Settings { workers: 1, partitions: 1, interval, memory_budget, ..Settings::default() };
    VALUE_BYTES.set(value_bytes);
    run_with(settings, job, async move |cluster| {
        take_turns(cluster, keys, 1).await;
        test(cluster).await;
    });
}

async fn take_turns(cluster: &TestCluster, keys: u64, rounds: u64) {
    let numbers = (0..rounds).flat_map(|_| 0..keys);
    cluster.send_all("numbers", numbers.map(|number| (number.to_string(), number.to_string()))).await;
    cluster.commit().await;
}

async fn expect_counts(cluster: &TestCluster, keys: u64, last: u64) {
    let mut expected =
        Vec::from_iter((0..keys).flat_map(|key| (1..=last).map(move |count| format!("{key} {count} 0 0"))));
    expected.sort();
    assert!(cluster.rows("counts").await == expected);
}

#[test]
fn one_record_for_each_of_many_large_values_does_not_bring_them_all_back_at_once() {
    const KEYS: u64 = 600;
    run(KEYS, SAVED_BYTES, async |cluster| {
        VALUES.with(|values| values.update(|(now, _)| (now, now)));
        take_turns(cluster, KEYS, 1).await;
        let most = VALUES.get().1 * SAVED_BYTES;
        assert!(most <= 4 * BUDGET, "with a budget of {BUDGET}, {most} bytes were in memory at once");
        expect_counts(cluster, KEYS, 2).await;
    });
}

async fn three_keys_take_turns(cluster: &TestCluster) {
    LOADS.set(0);
    SLOWING.set(Some(cluster.simulation().clone()));
    take_turns(cluster, 3, 4000).await;
    SLOWING.take();
    assert!(LOADS.get() < 120, "12,000 records had {} values loaded", LOADS.get());
    expect_counts(cluster, 3, 4001).await;
}

#[test]
fn records_that_take_turns_among_more_than_fits_share_the_cost_of_bringing_it_back() {
    run(3, BUDGET, three_keys_take_turns);
}

#[test]
#[should_panic(expected = "values loaded")]
fn they_do_not_if_the_first_of_them_brings_it_back_at_once() {
    run(3, BUDGET, async |cluster| {
        cluster.simulation().plant("page-is-read-for-its-first-record");
        three_keys_take_turns(cluster).await;
    });
}

#[test]
fn a_single_value_that_is_larger_than_the_budget_stops_the_job_with_an_error_that_names_its_key() {
    VALUE_BYTES.set(5 * BUDGET);
    run_with(Settings { workers: 1, memory_budget: BUDGET as u64, ..Settings::default() }, job, async |cluster| {
        cluster.commit().await;
        cluster.expect_failures();
        cluster.send("numbers", "77", "77").await;
        cluster.simulation().sleep(Duration::from_secs(30)).await;
        let problem = cluster.report().await.unwrap().problem.unwrap();
        assert!(problem.contains("`count/one` failed: the value of the key 77 takes about 5 MiB"), "{problem}");
    });
}
/// Each record needs a large value from each of so many slots of each archive, all at once.
struct Filer(Vec<Archive<u64, String>>, u64, Host);

impl Operator for Filer {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let Filer(archives, slots, host) = self;
        let (text, mut found) = (|slot| format!("{} {slot} {}", *key, "x".repeat(VALUE_BYTES.get())), 0);
        for archive in &*archives {
            for slot in 0..*slots {
                if let Some(value) = archive.get(key, slot)? {
                    GIVEN.with_borrow_mut(|given| *given.entry(host.now()).or_default() += value.len());
                    assert!(value == text(slot));
                    found += 1;
                }
            }
        }
        if found == 0 {
            archives.iter_mut().for_each(|archive| (0..*slots).for_each(|slot| archive.put(key, slot, &text(slot))));
        }
        output.emit(key, 1 + found / (archives.len() as i64 * *slots as i64));
        Ok(())
    }
}

fn read_files(keys: u64, archives: &'static [&str], slots: u64, value_bytes: usize, bug: Option<&'static str>) {
    let job = move |pipeline: &Pipeline| {
        let numbers = weir::log::read(pipeline, "numbers", number).key_by(|number| (number, ()));
        let host = pipeline.environment().host.clone();
        let counts = numbers.process("file", |setup| {
            Filer(archives.iter().map(|name| setup.archive(name, None)).collect(), slots, host)
        });
        let rows = counts.into_stream().map(|(number, count)| Counted(number, count, [0; 2]));
        rows.write_to(Ledger::new(pipeline).table());
    };
    let settings = Settings { workers: 1, partitions: 1, memory_budget: BUDGET as u64, ..Settings::default() };
    VALUE_BYTES.set(value_bytes);
    run_with(settings, job, async move |cluster| {
        bug.into_iter().for_each(|bug| cluster.simulation().plant(bug));
        take_turns(cluster, keys, 1).await;
        take_turns(cluster, keys, 1).await;
        // To read the store takes time, so all that was given at one moment was in memory before it.
        let most = GIVEN.take().into_values().max().unwrap();
        assert!(most <= 8 * BUDGET, "with a budget of {BUDGET}, {most} bytes were in memory at once");
        expect_counts(cluster, keys, 2).await;
    });
}

#[test]
fn a_jobs_own_archive_does_not_bring_many_large_values_back_at_once() {
    read_files(600, &["files"], 1, SAVED_BYTES, None);
}

#[test]
fn a_record_that_needs_more_large_values_than_one_fetch_brings_gets_them_all() {
    read_files(60, &["files", "more files"], 8, SAVED_BYTES, None);
    read_files(1, &["files", "more files"], 24, SAVED_BYTES, None);
}

#[test]
#[should_panic(expected = "no epoch covers the input")]
fn it_never_does_if_it_loses_those_that_have_come() {
    read_files(1, &["files", "more files"], 24, SAVED_BYTES, Some("waiting-record-loses-its-large-values"));
}

#[test]
fn a_worker_keeps_to_eight_times_its_budget_though_many_records_each_need_many_large_values() {
    read_files(64, &["files"], 100, 2 << 10, None);
}

#[test]
#[should_panic(expected = "were in memory at once")]
fn it_does_not_if_they_all_keep_what_they_have_got() {
    read_files(64, &["files"], 100, 2 << 10, Some("all-keep-their-large-values"));
}

thread_local! {
    /// How many records have been released and not yet counted, and the most that have been.
    static UNDER_WAY: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

const HOLDERS: u64 = 200;
const HELD_EACH: u64 = 10 * HOLDERS;
/// How many of them get a second record.
const RELEASING: u64 = 100;

/// Passes on a key's first record. Its second releases many, as a late contract does with held usage.
struct Holder(Spilling<u64, Count>);

impl Operator for Holder {
    type Key = u64;
    type Input = ();
    type Output = u64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(key)?;
        let released = if count.0 == 0 { *key..*key + 1 } else { 0..HELD_EACH };
        (count.0, count.1) = (count.0 + 1, "x".repeat(5 << 10));
        for number in released {
            UNDER_WAY.with(|records| records.update(|(now, most)| (now + 1, most.max(now + 1))));
            output.emit(key, number % HOLDERS);
        }
        Ok(())
    }
}

fn releasing_job(pipeline: &Pipeline) {
    let numbers = weir::log::read(pipeline, "numbers", number).key_by(|number| (number, ()));
    let released = numbers.process("hold", |setup| Holder(setup.spilling_state("held")));
    let counts = (released.into_stream().key_by_unordered(|(_, number)| (number, "x".repeat(BUDGET / 8192))))
        .process("count", |setup| Counter(["one", "other"].map(|name| setup.spilling_state(name))));
    let rows = counts.into_stream().map(|(number, count)| {
        UNDER_WAY.with(|records| records.update(|(now, most)| (now - 1, most)));
        Counted(number, count, [0; 2])
    });
    rows.write_to(Ledger::new(pipeline).table());
}

/// The counter is the slower of the two, since its values have spilled too.
fn release_what_has_spilled(workers: usize, bug: Option<&'static str>) {
    let (interval, memory_budget) = (Duration::from_secs(1), BUDGET as u64);
    // These records are so small that the usual queues would have room for most of them.
    let queue_bound = Some(QueueBound::Bytes(1 << 10));
    let settings = Settings { workers, partitions: 1, interval, memory_budget, queue_bound, ..Settings::default() };
    VALUE_BYTES.set(SAVED_BYTES);
    run_with(settings, releasing_job, async move |cluster| {
        bug.into_iter().for_each(|bug| cluster.simulation().plant(bug));
        take_turns(cluster, HOLDERS, 1).await;
        take_turns(cluster, RELEASING, 1).await;
        let (most, all) = (UNDER_WAY.get().1, RELEASING * HELD_EACH);
        // An operator is full with 8,192 records, and gets 16,384 more and one key's at most. A fetch releases 50,000.
        // A parcel goes whole on a byte of credit, so each receiver may also have half of such a piece in its queue.
        let bound = if workers == 1 { 30_000 } else { 2 * (30_000 + 9_200) };
        assert!(most <= bound, "{most} of {all} records were under way at once");
        expect_counts(cluster, HOLDERS, 1 + all / HOLDERS).await;
    });
}

#[test]
fn records_whose_values_have_come_back_wait_while_a_later_operator_is_full() {
    release_what_has_spilled(1, None);
}

#[test]
fn records_whose_values_have_come_back_wait_for_room_at_other_workers_too() {
    release_what_has_spilled(2, None);
}

#[test]
#[should_panic(expected = "were under way at once")]
fn what_they_release_piles_up_at_that_operator_if_they_do_not_wait() {
    release_what_has_spilled(1, Some("waiting-records-go-on-without-room"));
}

#[test]
#[should_panic(expected = "were under way at once")]
fn what_they_release_piles_up_among_two_workers_if_they_do_not_wait() {
    release_what_has_spilled(2, Some("waiting-records-go-on-without-room"));
}

#[test]
#[should_panic(expected = "were under way at once")]
fn it_piles_up_too_if_all_keys_of_a_fetch_go_on_at_once() {
    release_what_has_spilled(1, Some("whole-fetch-goes-on-at-once"));
}
