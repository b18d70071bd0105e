//! Lost machines, old disks and rotten blocks.

use weir_simulator::check_seeds;
use weir_store::{ReadError, Settings};

use super::*;

fn corrupt(simulation: &Simulation, cluster: &SimulatedCluster, replica: &Replica, block: usize) {
    let disk = simulation.machine(&replica.machine).process("store").disk();
    disk.damage(&file_of(cluster, replica), |bytes| bytes[block * 4096 + 17] ^= 1);
}

#[test]
fn the_copies_of_a_lost_machine_are_replaced_unasked() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let mut all = Vec::new();
        for tag in 0..100 {
            all.push(write_alone(&cluster.store, pattern(tag, if tag < 3 { 3_000_000 } else { 9000 })).await);
        }
        let lost = simulation.pick(&cluster.machines);
        lost.cut_power();
        simulation.sleep(10 * SECOND).await;
        assert!(cluster.health().await.missing_copies > 0);
        simulation.sleep(20 * SECOND).await;
        assert_eq!(cluster.health().await.missing_copies, 0);

        lost.start();
        simulation.within(10 * SECOND, "deleting what was replaced", cluster.tidy()).await;
        assert_eq!(SimulatedCluster::files_on(&lost), []);
        for written in &all {
            assert_copies_alike(&simulation, &cluster, written).await;
        }
    });
}

#[test]
fn repairs_are_dropped_half_way_when_the_lost_machine_returns() {
    check_seeds(0..4, async |simulation| {
        let settings = Settings { repair_bytes_per_second: 1 << 20, ..Settings::new(5, 5) };
        let cluster = SimulatedCluster::start_with(&simulation, settings).await;
        let written = write_alone(&cluster.store, pattern(0, 30 << 20)).await;
        let lost = simulation.machine(&replicas(&cluster, written.span.extent).await[0].machine);
        lost.cut_power();
        simulation.sleep(25 * SECOND).await;
        lost.start();
        let is_dropped = || simulation.times_reached("repair-is-no-longer-needed") > 0;
        simulation.until(20 * SECOND, "the repair to end", is_dropped).await;
        assert!(simulation.times_reached("append-came-too-late") > 0);
        simulation.within(10 * SECOND, "deleting its half", cluster.tidy()).await;
        assert_copies_alike(&simulation, &cluster, &written).await;
    });
}

#[test]
fn a_store_that_returns_with_an_old_disk_is_made_whole() {
    check_seeds(0..20, old_disk);
    assert_caught("store-skips-inventory", "differ", old_disk);
}

async fn old_disk(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, 3).await;
    let appender = cluster.store.appender(AppenderOptions::default());
    appender.write(pattern(1, 9000)).await;
    let image = cluster.machines[0].image();
    let (longer, newer) = (appender.write(pattern(2, 9000)).await, write_alone(&cluster.store, pattern(3, 9000)).await);
    cluster.machines[0].restore(&image);
    cluster.machines[0].start();
    simulation.within(15 * SECOND, "repair", cluster.whole()).await;
    assert_copies_alike(&simulation, &cluster, &longer).await;
    assert_copies_alike(&simulation, &cluster, &newer).await;
}

#[test]
fn three_corrupt_copies_together_make_sound_ones() {
    check_seeds(0..20, all_copies_corrupt);
    assert_caught("reader-skips-checksum", "wrong bytes were read", all_copies_corrupt);
    assert_caught("catalog-drops-copy-before-replacement", "in vain for repair", all_copies_corrupt);
}

async fn all_copies_corrupt(simulation: Simulation) {
    let cluster = SimulatedCluster::start(&simulation, simulation.pick(&[3, 5])).await;
    let written = write_alone(&cluster.store, pattern(1, 100_000)).await;
    for (replica, block) in replicas(&cluster, written.span.extent).await.iter().zip([3, 4, 20]) {
        corrupt(&simulation, &cluster, replica, block);
    }
    assert!(cluster.store.read(written.span).await.unwrap() == pattern(1, 100_000), "wrong bytes were read");
    simulation.within(15 * SECOND, "repair", cluster.whole()).await;
    assert_copies_alike(&simulation, &cluster, &written).await;
    assert!(cluster.store.read(written.span).await.unwrap() == pattern(1, 100_000));
}

#[test]
fn scrubbing_finds_rot_that_nobody_reads() {
    check_seeds(0..20, async |simulation| {
        let settings = Settings { scrub_pause: 5 * SECOND, ..Settings::new(5, 5) };
        let cluster = SimulatedCluster::start_with(&simulation, settings).await;
        let written = write_alone(&cluster.store, pattern(1, 2_000_000)).await;
        let victim = simulation.pick(&replicas(&cluster, written.span.extent).await);
        let store = simulation.machine(&victim.machine).process("store");
        match simulation.number(0..=2) {
            0 => store.disk().flip_bit(&file_of(&cluster, &victim)),
            1 => store.disk().damage(&file_of(&cluster, &victim), |bytes| bytes.copy_within(0..4096, 4096)),
            _ => store.disk().damage(&file_of(&cluster, &victim), |bytes| bytes.truncate(5000)),
        }
        simulation.sleep(20 * SECOND).await;
        assert_copies_alike(&simulation, &cluster, &written).await;
        assert_eq!(cluster.orphans().await, [] as [String; 0]);
    });
}

#[test]
fn scrubbing_finds_rot_beneath_the_page_cache() {
    check_seeds(0..5, async |simulation| {
        let settings = Settings { scrub_pause: 5 * SECOND, ..Settings::new(5, 5) };
        let cluster = SimulatedCluster::start_with(&simulation, settings).await;
        let written = write_alone(&cluster.store, pattern(1, 9000)).await;
        let victim = simulation.pick(&replicas(&cluster, written.span.extent).await);
        let disk = simulation.machine(&victim.machine).process("store").disk();
        disk.flip_bit_beneath_cache(&file_of(&cluster, &victim), 100);
        simulation.sleep(20 * SECOND).await;
        assert_copies_alike(&simulation, &cluster, &written).await;
    });
}

#[test]
fn a_block_lost_everywhere_is_reported_and_harms_nothing_else() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let hopeless = write_alone(&cluster.store, pattern(1, 100_000)).await;
        let other = write_alone(&cluster.store, pattern(2, 100_000)).await;
        let originals = replicas(&cluster, hopeless.span.extent).await;
        originals.iter().for_each(|replica| corrupt(&simulation, &cluster, replica, 9));
        corrupt(&simulation, &cluster, &replicas(&cluster, other.span.extent).await[0], 9);

        let extent = hopeless.span.extent;
        assert_eq!(cluster.store.read(hopeless.span).await, Err(ReadError::Corrupt { extent, block: 9 }));
        cluster.store.read(other.span).await.unwrap();
        simulation.sleep(MINUTE).await;
        assert_eq!(cluster.health().await.missing_copies, 1);
        assert_copies_alike(&simulation, &cluster, &other).await;
        let copies = |replicas: &[Replica]| replicas.iter().map(|replica| replica.copy).collect::<Vec<_>>();
        assert_eq!(copies(&replicas(&cluster, extent).await), copies(&originals));
        assert!(cluster.store.read(hopeless.span.slice(0..30_000)).await.unwrap() == pattern(1, 30_000));
    });
}

#[test]
fn a_store_with_copies_of_another_format_does_not_start_and_deletes_nothing() {
    check_seeds(0..1, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let written = write_alone(&cluster.store, pattern(1, 9000)).await;
        let store = cluster.machines[0].process("store");
        store.host().disk().create("000000000099.extent2").await.unwrap();
        store.crash();
        drop(written);
        let files = SimulatedCluster::files_on(&store.machine());
        simulation.sleep(5 * MINUTE).await;
        assert!(files.len() == 2 && SimulatedCluster::files_on(&store.machine()) == files && store.starts() > 2);
    });
}

#[test]
fn copies_that_are_deleted_under_a_running_store_are_made_again_long_before_a_scrub() {
    check_seeds(0..10, async |simulation| {
        let settings = Settings { scrub_pause: 60 * MINUTE, ..Settings::new(5, 5) };
        let cluster = SimulatedCluster::start_with(&simulation, settings).await;
        let appender = cluster.store.appender(AppenderOptions::default());
        let (open, sealed) =
            (appender.write(pattern(1, 9000)).await, write_alone(&cluster.store, pattern(2, 9000)).await);
        simulation.sleep(SECOND).await;
        for written in [&open, &sealed] {
            let victim = simulation.pick(&replicas(&cluster, written.span.extent).await);
            let store = simulation.machine(&victim.machine).process("store");
            store.host().disk().remove(&file_of(&cluster, &victim)).await.unwrap();
        }
        simulation.sleep(20 * SECOND).await;
        assert_copies_alike(&simulation, &cluster, &open).await;
        assert_copies_alike(&simulation, &cluster, &sealed).await;
    });
}

#[test]
fn a_copy_whose_name_is_damaged_gets_it_back() {
    check_seeds(0..60, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, simulation.pick(&[1, 5])).await;
        let written = write_alone(&cluster.store, pattern(1, 9000)).await;
        let victim = simulation.pick(&replicas(&cluster, written.span.extent).await);
        let store = simulation.machine(&victim.machine).process("store");
        store.crash();
        store.disk().flip_bit_of_name(&file_of(&cluster, &victim));
        simulation.within(MINUTE, "the store", cluster.whole()).await;
        assert_copies_alike(&simulation, &cluster, &written).await;
        assert_eq!(cluster.orphans().await, [] as [String; 0]);
    });
}

#[test]
fn stores_that_were_given_each_others_folders_delete_nothing() {
    check_seeds(0..5, async |simulation| swap_folders(simulation, true).await);
}

#[test]
fn stores_that_were_given_each_others_copies_without_a_bookmark_delete_nothing() {
    check_seeds(0..5, async |simulation| swap_folders(simulation, false).await);
}

async fn swap_folders(simulation: Simulation, keeps_bookmarks: bool) {
    let cluster = SimulatedCluster::start(&simulation, 3).await;
    let written = write_alone(&cluster.store, pattern(1, 9000)).await;
    let stores = Vec::from_iter(cluster.machines.iter().map(|machine| machine.process("store")));
    for step in [1, 2] {
        stores.iter().for_each(|store| store.crash());
        stores.iter().filter(|_| !keeps_bookmarks).for_each(|store| delete_bookmark(&store.machine()));
        let mut images = Vec::from_iter(stores.iter().map(|store| store.disk().image()));
        images.rotate_left(step);
        stores.iter().zip(&images).for_each(|(store, image)| store.disk().restore(image));
        simulation.sleep(MINUTE).await;
    }
    assert_eq!(cluster.store.read(written.span).await, Ok(pattern(1, 9000)));
    assert_copies_alike(&simulation, &cluster, &written).await;
}
