//! Orders of events that have lost data in other systems.

use weir_catalog::extents::{ConfirmSpan, Refusal};
use weir_simulator::check_seeds;
use weir_store::ReadError;

use super::*;

#[test]
fn a_power_cut_everywhere_just_after_an_acknowledgement_loses_nothing() {
    check_seeds(0..50, power_cut);
    assert_caught("store-skips-sync", "had not been durable", power_cut);
    assert_caught("store-skips-name-sync", "had not been durable", power_cut);
}

async fn power_cut(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 5).await;
    let bytes = pattern(1, simulation.pick(&[10, 20_000, 2_500_000]));
    let written = write_alone(&cluster.store, bytes.clone()).await;
    cluster.machines.iter().for_each(Machine::cut_power);
    cluster.machines.iter().for_each(Machine::start);
    simulation.within(30 * SECOND, "recovery", cluster.whole()).await;
    assert_eq!(simulation.times_reached("copy-damaged"), 0, "a copy had not been durable");
    assert!(cluster.store.read(written.span).await.unwrap() == bytes);
}

#[test]
fn a_copy_wiped_between_its_acknowledgement_and_the_confirmation_is_not_counted() {
    check_seeds(0..20, wiped_before_confirmation);
    assert_caught("catalog-trusts-restarted-store", "a wiped copy was counted", wiped_before_confirmation);
    assert_caught("catalog-confirms-sealed-extent", "a wiped copy was counted", wiped_before_confirmation);
}

async fn wiped_before_confirmation(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 5).await;
    let appender = cluster.store.appender(AppenderOptions::default());
    let staged = appender.stage(pattern(1, 9000)).await;
    let victim = simulation.machine(&simulation.pick(&replicas(&cluster, staged.span.extent).await).machine);
    victim.wipe();
    victim.start();
    cluster.whole().await;
    let confirmed = cluster.meta.execute(ConfirmSpan(staged.span)).await;
    assert_eq!(confirmed, Err(Refusal::Unconfirmed(staged.span)), "a wiped copy was counted");

    appender.abandon(staged.span.extent);
    assert_copies_alike(&simulation, &cluster, &appender.write(pattern(1, 9000)).await).await;
}

#[test]
fn a_writer_that_wakes_after_its_extent_was_sealed_writes_again_elsewhere() {
    check_seeds(0..20, paused_writer);
    assert_caught("writer-ignores-seal", "a sealed extent was written", paused_writer);
}

async fn paused_writer(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 5).await;
    let machine = simulation.machine("writer");
    let appender = client_on(&cluster, &machine).await.appender(AppenderOptions::default());
    let first = appender.write(pattern(1, 4092)).await;
    let world = simulation.clone();
    simulation.at_crash_point("store-client-before-confirm", move |process| world.isolate(&process.machine()));
    let second = machine.process("client").host().spawn(async move { appender.write(pattern(2, 4092)).await });
    simulation.sleep(SECOND).await;
    machine.pause();
    simulation.machine(&replicas(&cluster, first.span.extent).await[0].machine).process("store").crash();
    cluster.whole().await;
    simulation.heal();
    machine.resume();

    let second = second.await;
    assert_ne!(second.span.extent, first.span.extent, "a sealed extent was written");
    assert!(cluster.store.read(second.span).await.unwrap() == pattern(2, 4092));
    let unconfirmed = weir_store::Span { offset: 4092, ..first.span };
    assert_eq!(cluster.store.read(unconfirmed).await, Err(ReadError::Unconfirmed(unconfirmed)));
}

#[test]
fn a_late_deletion_spares_the_new_copy_of_the_same_extent_on_the_same_store() {
    check_seeds(0..20, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let written = write_alone(&cluster.store, pattern(1, 9000)).await;
        let old = replicas(&cluster, written.span.extent).await.remove(0);
        let store = simulation.machine(&old.machine).process("store");
        store.disk().flip_bit(&file_of(&cluster, &old));
        simulation.at_crash_point("store-before-remove", |process| process.stop());
        cluster.store.read(written.span).await.unwrap();
        simulation.until(MINUTE, "the deletion to begin", || !store.is_running()).await;
        assert_eq!(SimulatedCluster::files_on(&store.machine()).len(), 2);

        store.start();
        cluster.whole().await;
        assert_eq!(SimulatedCluster::files_on(&store.machine()).len(), 1);
        assert_eq!(simulation.times_reached("copy-repaired"), simulation.times_reached("copy-damaged"));
        assert_copies_alike(&simulation, &cluster, &written).await;
    });
}

#[test]
fn a_file_that_arrives_before_its_store_hears_of_it_is_not_deleted() {
    check_seeds(0..30, async |simulation| busy_collector(simulation, 100).await);
    // A hundred writes catch the bug in only one seed of fifteen, so fifty seeds can miss it by chance.
    let busier_collector = async |simulation| busy_collector(simulation, 1000).await;
    check_seeds(0..30, busier_collector);
    assert_caught("store-deletes-live-file", "differ", busier_collector);
    check_seeds(0..30, stale_duties);
    // A writer that hedges passes the late store over, and so gives it too few files to show the bug.
    let without_hedges = async |simulation: Simulation| {
        simulation.plant("store-never-hedges");
        stale_duties(simulation).await;
    };
    check_seeds(0..30, without_hedges);
    assert_caught("store-deletes-live-file", "differ", without_hedges);
}

/// The catalog's answers to one store are held up again and again, while a writer's blocks get through.
async fn stale_duties(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 4).await;
    let (voters, without_voter) = (&cluster.machines[..3], &cluster.machines[3]);
    without_voter.set_link_delay(SECOND / 50);
    let mut all = Vec::new();
    for _ in 0..20 {
        for tag in 0..6 {
            if tag == 2 {
                voters.iter().for_each(|voter| simulation.cut_one_way(voter, without_voter));
            }
            all.push(write_alone(&cluster.store, pattern(tag, 100)).await);
            simulation.sleep(simulation.duration(Duration::ZERO..SECOND / 10)).await;
        }
        simulation.heal();
        simulation.sleep(2 * SECOND).await;
    }
    cluster.whole().await;
    assert_eq!(simulation.times_reached("copy-damaged"), 0, "a live file was deleted");
    for written in &all {
        assert_copies_alike(&simulation, &cluster, written).await;
    }
}

async fn busy_collector(simulation: Simulation, writes: u64) {
    let cluster = SimulatedCluster::start(&simulation, 6).await;
    // The sixth machine has no voter, so this makes its news stale without slowing the catalog.
    cluster.machines[5].set_link_delay(SECOND / 10);
    let store = client_on(&cluster, &cluster.machines[5]).await;
    let write = async |tag| {
        simulation.sleep(simulation.duration(Duration::ZERO..5 * SECOND)).await;
        write_alone(if tag % 2 == 0 { &store } else { &cluster.store }, pattern(tag, 100)).await
    };
    let all = futures::future::join_all((0..writes).map(write)).await;
    cluster.whole().await;
    assert_eq!(simulation.times_reached("copy-damaged"), 0, "a live file was deleted");
    for written in &all {
        assert_copies_alike(&simulation, &cluster, written).await;
    }
}
