//! Keeping a slow store off the path of writes and reads, without making a busy cluster busier.

use weir_catalog::health::{ListSuspects, Quarantine};
use weir_catalog::plan::{Duty, PlannedMachine};
use weir_catalog::settings::Found;
use weir_health::timeouts::UNANSWERED;
use weir_simulator::{DiskFaults, Limp, check_seeds, simulate};
use weir_store::Settings;

use super::*;

/// A cluster whose last machine has no voter, a client there, and a write of which that machine has the copy that is read first.
async fn start(simulation: &Simulation) -> (SimulatedCluster, Machine, Store, Written) {
    let cluster = SimulatedCluster::start(simulation, 6).await;
    let victim = cluster.machines[5].clone();
    let store = client_on(&cluster, &victim).await;
    let written = write_alone(&store, pattern(0, 5000)).await;
    (cluster, victim, store, written)
}

#[test]
fn a_verdict_ends_the_calls_that_are_under_way_and_keeps_later_ones_away() {
    check_seeds(0..10, follow_verdict);
    assert_caught("store-client-ignores-verdicts", "calls to a store that is down", follow_verdict);
}

async fn follow_verdict(simulation: Simulation) {
    simulation.plant("store-never-hedges");
    let (cluster, victim, store, written) = start(&simulation).await;
    let [busy, idle] = [(); 2].map(|()| store.appender(AppenderOptions::default()));
    futures::join!(busy.write(pattern(1, 100)), idle.write(pattern(1, 100)), cluster.store.read(written.span))
        .2
        .unwrap();
    victim.process("store").pause();

    let calls = async { futures::join!(busy.write(pattern(2, 100)), store.read(written.span)).1.unwrap() };
    simulation.within(UNANSWERED * 3 / 4, "calls to a store that is down", calls).await;
    let calls = async { futures::join!(idle.write(pattern(2, 100)), cluster.store.read(written.span)).1.unwrap() };
    simulation.within(SECOND / 4, "an open extent and a known location to leave it", calls).await;
    assert_eq!(simulation.times_reached("append-failed"), 1);
}

#[test]
fn a_store_that_is_too_little_slow_for_a_verdict_is_passed_over() {
    check_seeds(0..10, pass_over);
    assert_caught("store-never-hedges", "set the pace", pass_over);
}

async fn pass_over(simulation: Simulation) {
    let (cluster, victim, _, written) = start(&simulation).await;
    let reader = client_on(&cluster, &cluster.machines[0]).await;
    victim.set_link_delay(SECOND / 25);
    let began = simulation.elapsed();
    for tag in 0..50 {
        let (other, read) = futures::join!(write_alone(&cluster.store, pattern(tag, 100)), reader.read(written.span));
        assert_eq!(read.unwrap(), pattern(0, 5000));
        assert_copies_alike(&simulation, &cluster, &other).await;
    }
    assert!(simulation.elapsed() - began < 2 * SECOND, "the slow store set the pace");
    assert_eq!(simulation.times_reached("machine-becomes-a-suspect"), 0);
}

#[test]
fn a_writer_soon_returns_to_the_store_of_its_zone_after_that_has_lagged_once() {
    check_seeds(0..10, async |simulation| {
        let (cluster, own, store, _) = start(&simulation).await;
        let appender = store.appender(AppenderOptions::default());
        let is_near = async || {
            let written = appender.write(pattern(1, 100)).await;
            replicas(&cluster, written.span.extent).await.iter().any(|replica| replica.machine == own.name())
        };
        assert!(is_near().await);
        own.process("store").pause();
        assert!(!is_near().await);
        own.process("store").resume();
        simulation.sleep(20 * SECOND).await;
        assert!(is_near().await);
    });
}

#[test]
fn suspects_are_read_if_the_only_fit_copy_is_out_of_reach() {
    check_seeds(0..4, read_from_suspects);
    assert_caught("reader-never-hedges-to-suspects", "ten reads", read_from_suspects);
}

async fn read_from_suspects(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 5).await;
    let written = write_alone(&cluster.store, pattern(0, 5000)).await;
    let mut holders = Vec::from_iter(replicas(&cluster, written.span.extent).await.into_iter().map(|it| it.machine));
    let other = cluster.machines.iter().find(|machine| holders.iter().all(|it| it != machine.name())).unwrap();
    let reader = client_on(&cluster, other).await;
    simulation.block_port(other, &simulation.machine(&holders.remove(0)), SimulatedCluster::PORT);
    for _ in 0..10 {
        cluster.meta.execute(Quarantine { machines: holders.iter().cloned().collect(), ..Quarantine::default() }).await;
        simulation.sleep(SECOND / 4).await;
        assert_eq!(cluster.query(ListSuspects).await.len(), 2);
        let limit = if simulation.times_reached("store-hedges") == 0 { UNANSWERED + SECOND } else { SECOND };
        let read = simulation.within(limit, "each of ten reads", reader.read(written.span)).await;
        assert_eq!(read.unwrap(), pattern(0, 5000));
    }
}

#[test]
fn hedges_that_do_not_help_are_few() {
    const WRITES: u64 = 320;
    check_seeds(0..3, async |simulation| {
        // With three machines there is nowhere else to write.
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        cluster.machines[2].set_link_delay(SECOND / 25);
        let appender = cluster.store.appender(AppenderOptions::default());
        for tag in 0..WRITES {
            assert_copies_alike(&simulation, &cluster, &appender.write(pattern(tag, 100)).await).await;
        }
        let hedges = simulation.times_reached("store-hedges");
        assert!((1..=WRITES / 16).contains(&hedges), "{hedges} hedges");
    });
}

#[test]
fn a_write_keeps_three_copies_when_all_disks_are_slow() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        // Each copy takes over 6 s.
        let slow = Limp { disk_throughput: Some(150_000), ..Limp::default() };
        cluster.machines.iter().for_each(|machine| machine.set_limp(slow));
        let written = simulation.within(MINUTE, "a write", write_alone(&cluster.store, pattern(1, 1_000_000))).await;
        assert!(simulation.times_reached("store-call-timed-out") > 0);
        assert_copies_alike(&simulation, &cluster, &written).await;
    });
}

/// Each store has a queue, so one copy of each try takes a little longer than the others, and it is another each time.
#[test]
fn a_store_that_times_out_just_after_the_others_have_answered_gets_more_time() {
    check_seeds(0..40, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let slow = DiskFaults { delay: 3 * SECOND, ..DiskFaults::default() };
        cluster.machines.iter().for_each(|machine| machine.process("store").disk().set_faults(slow));
        for round in 0..3 {
            let writes = (0..4).map(|tag| write_alone(&cluster.store, pattern(4 * round + tag, 100)));
            simulation.within(MINUTE, "the writes", futures::future::join_all(writes)).await;
        }
        let failures = simulation.times_reached("append-failed");
        assert!(failures <= 12, "{failures} tries failed");
    });
}

#[test]
fn repairs_that_fill_the_links_or_the_disks_get_no_sound_machine_a_verdict() {
    check_seeds(0..8, async |simulation| {
        let (cluster, lost, _kept) = lose_copies(&simulation).await;
        while cluster.health().await.missing_copies > 0 {
            let suspects = cluster.query(ListSuspects).await;
            assert!(suspects.keys().all(|name| lost.contains(&name.as_str())), "{suspects:?}");
            simulation.sleep(SECOND / 4).await;
        }
        assert!(simulation.times_reached("copy-repaired") > 0);
    });
}

#[test]
fn a_machine_that_is_slow_during_repairs_gets_its_verdict() {
    check_seeds(0..8, async |simulation| {
        let (cluster, _, _kept) = lose_copies(&simulation).await;
        simulation.sleep(12 * SECOND).await;
        simulation.machine("m9").set_link_delay(SECOND / 5);
        let verdict = async {
            while !cluster.query(ListSuspects).await.contains_key("m9") {
                simulation.sleep(SECOND / 4).await;
            }
        };
        simulation.within(5 * SECOND, "the verdict", verdict).await;
    });
}

#[test]
fn a_repair_keeps_to_its_rate_on_sound_links_and_is_not_starved_by_a_delay() {
    // At the full rate, the copy takes 0.64 s. A delay that begins during it looks like a queue at first.
    for (delay, limit) in [(Duration::ZERO, SECOND * 3 / 4), (SECOND / 50, 8 * SECOND)] {
        check_seeds(0..3, async move |simulation| {
            let cluster = SimulatedCluster::start(&simulation, 4).await;
            let written = write_alone(&cluster.store, vec![1; 64 << 20].into()).await;
            simulation.machine(&replicas(&cluster, written.span.extent).await[0].machine).cut_power();
            let (appends, before) = (|| simulation.times_reached("store-after-append"), simulation.elapsed());
            let appended = appends();
            while appends() == appended && simulation.elapsed() < before + MINUTE {
                simulation.sleep(SECOND / 1000).await;
            }
            cluster.machines.iter().for_each(|machine| machine.set_link_delay(delay));
            simulation.until(limit, "the repair", || simulation.times_reached("copy-repaired") > 0).await;
        });
    }
}

/// Makes all links narrow, or all disks, and cuts the power of one machine or of its zone.
async fn lose_copies(simulation: &Simulation) -> (SimulatedCluster, &'static [&'static str], Vec<Written>) {
    const ZONES: usize = 5;
    const RATE: Option<u64> = Some(2 << 20);
    let cluster = SimulatedCluster::start_with(simulation, Settings::new(2 * ZONES, ZONES)).await;
    let mut kept = Vec::new();
    for tag in 0..20 {
        kept.push(write_alone(&cluster.store, vec![tag; 4 << 20].into()).await);
    }
    let limps = [Limp { bandwidth: RATE, ..Limp::default() }, Limp { disk_throughput: RATE, ..Limp::default() }];
    cluster.machines.iter().for_each(|machine| machine.set_limp(limps[simulation.seed() as usize % 2]));
    let lost = &["m10", "m5"][..=simulation.seed() as usize / 2 % 2];
    lost.iter().for_each(|name| simulation.machine(name).cut_power());
    simulation.sleep(5 * SECOND).await;
    (cluster, lost, kept)
}

#[test]
fn a_reader_whose_other_copies_have_moved_does_not_wait_for_a_silent_store() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 8).await;
        let written = write_alone(&cluster.store, pattern(0, 5000)).await;
        cluster.store.read(written.span).await.unwrap();
        let known = replicas(&cluster, written.span.extent).await;
        let machine = |index: usize| cluster.machines.iter().find(|it| it.name() == known[index].machine).unwrap();
        for moved in [machine(1), machine(2)] {
            moved.wipe();
            simulation.sleep(MINUTE).await;
            moved.start();
            cluster.whole().await;
        }
        simulation.sleep(MINUTE).await;
        simulation.isolate(machine(0));
        simulation.sleep(5 * SECOND).await;
        simulation.within(SECOND / 4, "the read", cluster.store.read(written.span)).await.unwrap();
    });
}

/// The catalog would rather use a store that has failed than one that is being drained, or than go a copy short.
#[test]
fn a_write_that_has_been_failing_for_long_gets_past_the_stores_that_still_fail() {
    // With two of four serving stores failed, a drained one must not make up the third copy. So that write waits for one more.
    for (size, drained, failed, waits) in [(3, 0, 1, false), (5, 2, 1, false), (7, 2, 2, false), (6, 2, 2, true)] {
        check_seeds(0..5, async move |simulation| {
            let cluster = SimulatedCluster::start(&simulation, size).await;
            let planned = |(number, machine): (usize, &Machine)| PlannedMachine {
                name: machine.name().to_owned(),
                zone: machine.name().to_owned(),
                roles: [Role::Store].into(),
                duty: if number < size - drained { Duty::Serving } else { Duty::Draining },
                ..PlannedMachine::default()
            };
            let machines = cluster.machines.iter().enumerate().map(planned).collect();
            cluster.meta.execute(Found { machines, settings: Default::default() }).await;
            let set_errors = |machines: &[Machine], errors| {
                let faults = DiskFaults { errors, ..DiskFaults::default() };
                machines.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
            };
            set_errors(&cluster.machines, 1.0);
            let mend = async {
                simulation.sleep(10 * SECOND).await;
                set_errors(&cluster.machines[failed..], 0.0);
            };
            let mut write = std::pin::pin!(write_alone(&cluster.store, pattern(0, 100)));
            if waits {
                let host = simulation.host();
                let (early, ()) = futures::join!(host.timeout(30 * SECOND, &mut write), mend);
                assert!(early.is_err(), "a drained machine's copy was counted");
                set_errors(&cluster.machines[failed - 1..], 0.0);
                simulation.within(20 * SECOND, "a write", write).await;
            } else {
                futures::join!(simulation.within(30 * SECOND, "a write", write), mend);
            }
        });
    }
}

/// The slowest of some small writes, beside large ones from the same machine, and how many of those have ended.
async fn write_beside_a_merge(simulation: &Simulation, yields: bool) -> (Duration, u32) {
    let cluster = SimulatedCluster::start(simulation, 3).await;
    let limp = Limp { bandwidth: Some(250_000_000), disk_throughput: Some(250_000_000), ..Limp::default() };
    cluster.machines.iter().for_each(|machine| machine.set_limp(limp));
    let store = client_on(&cluster, &cluster.machines[0]).await;
    let [job, merge] = [(); 2].map(|()| store.appender(AppenderOptions::default()));
    let (merge, file, mut merged) = (if yields { merge.yielding() } else { merge }, pattern(0, 16 << 20), 0);
    job.write(pattern(1, 100)).await;
    let merging = async {
        loop {
            merge.write(file.clone()).await;
            merged += 1;
        }
    };
    let mut slowest = Duration::ZERO;
    let writing = async {
        loop {
            simulation.sleep(simulation.duration(Duration::ZERO..SECOND / 50)).await;
            let began = simulation.elapsed();
            job.stage(pattern(1, 50_000)).await;
            slowest = slowest.max(simulation.elapsed() - began);
        }
    };
    _ = simulation.host().timeout(2 * SECOND, futures::future::join(merging, writing)).await;
    (slowest, merged)
}

#[test]
fn a_large_write_that_yields_holds_small_ones_up_for_less_and_still_gets_on() {
    for seed in 0..3 {
        let run =
            |yields| simulate(seed, async move |simulation| write_beside_a_merge(&simulation, yields).await).value;
        let ((beside_greedy, greedy), (beside_yielding, yielding)) = (run(false), run(true));
        println!("{beside_greedy:?} beside {greedy} large writes, {beside_yielding:?} beside {yielding} that yield");
        assert!(beside_yielding * 2 < beside_greedy && yielding * 3 > greedy);
    }
}
