//! Writing, reading, placement and deletion, with at most one thing wrong.

use std::collections::BTreeSet;

use weir_simulator::{DiskFaults, check_seeds};
use weir_store::{ReadError, Settings, Span};

use super::*;

#[test]
fn any_slice_of_any_write_reads_back() {
    check_seeds(0..6, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, simulation.seed() as usize + 1).await;
        let appender = cluster.store.appender(AppenderOptions { roll_bytes: 1 << 20, ..Default::default() });
        let (mut holds, mut spans, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for length in [0, 1, 4091, 4092, 4093, 0, 256 * 4092, 256 * 4092 + 1, 7_000_000] {
            let bytes = pattern(length, length as usize);
            let cut = simulation.number(0..=length) as usize;
            let written = appender.write_parts(&[bytes.slice(..cut), Bytes::new(), bytes.slice(cut..)]).await;
            assert_eq!(cluster.store.read(written.span).await.unwrap(), bytes);
            assert_copies_alike(&simulation, &cluster, &written).await;
            for _ in 0..100 {
                let start = simulation.number(0..=length);
                let end = length.min(start + simulation.number(0..=10_000));
                spans.push(written.span.slice(start..end));
                expected.push(bytes.slice(start as usize..end as usize));
            }
            holds.push(written.hold);
        }
        let stranger = client_on(&cluster, &cluster.machines[0]).await;
        assert!(stranger.read_many(&spans).await.unwrap() == expected);
    });
}

#[test]
fn copies_lie_in_different_zones_with_the_first_at_home() {
    check_seeds(0..3, async |simulation| {
        let zones = simulation.seed() as usize + 1;
        let cluster = SimulatedCluster::start_with(&simulation, Settings::new(6, zones)).await;
        let store = client_on(&cluster, &cluster.machines[3]).await;
        for tag in 0..20 {
            let written = write_alone(&store, pattern(tag, 100)).await;
            let replicas = replicas(&cluster, written.span.extent).await;
            let numbers = replicas.iter().map(|replica| replica.machine[1..].parse::<usize>().unwrap());
            assert_eq!(replicas[0].machine, "m4");
            assert_eq!(numbers.clone().collect::<BTreeSet<_>>().len(), 3);
            assert_eq!(numbers.map(|number| number % zones).collect::<BTreeSet<_>>().len(), zones);
        }
    });
}

#[test]
fn an_extent_is_deleted_when_its_holder_lets_go_or_dies() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let idle = cluster.store.appender(AppenderOptions { roll_age: 10 * SECOND, ..Default::default() });
        let dropped = idle.write(pattern(1, 5000)).await.span;
        let doomed = simulation.machine("doomed");
        let _never_dropped = write_alone(&client_on(&cluster, &doomed).await, pattern(2, 5000)).await;
        let kept = write_alone(&cluster.store, pattern(3, 5000)).await;
        doomed.cut_power();
        simulation.sleep(2 * MINUTE).await;

        let files = cluster.machines.iter().map(|machine| SimulatedCluster::files_on(machine).len());
        assert_eq!(files.sum::<usize>(), 3);
        assert_eq!(cluster.store.read(dropped).await, Err(ReadError::Gone(dropped.extent)));
        assert_eq!(cluster.store.read(kept.span).await.unwrap(), pattern(3, 5000));
    });
}

#[test]
fn a_silent_store_costs_a_writer_and_a_reader_about_a_second_once() {
    check_seeds(0..20, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let reader = client_on(&cluster, &simulation.machine("reader")).await;
        let appender = cluster.store.appender(AppenderOptions::default());
        let first = appender.write(pattern(0, 5000)).await;
        reader.read(first.span).await.unwrap();
        simulation.machine(&replicas(&cluster, first.span.extent).await[0].machine).process("store").pause();

        let write_and_read = async || {
            futures::join!(appender.write(pattern(1, 5000)), reader.read(first.span)).1.unwrap();
        };
        simulation.within(SECOND * 3 / 2, "the first write and read", write_and_read()).await;
        for _ in 0..20 {
            simulation.within(SECOND / 2, "a later write and read", write_and_read()).await;
            simulation.sleep(SECOND).await;
        }
    });
}

#[test]
fn a_stuck_disk_at_home_holds_up_one_write_and_not_each() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let store = client_on(&cluster, &cluster.machines[0]).await;
        let stuck = DiskFaults { delay: 60 * MINUTE, ..Default::default() };
        cluster.machines[0].process("store").disk().set_faults(stuck);
        simulation.within(5 * SECOND, "the first write", write_alone(&store, pattern(0, 100))).await;
        for _ in 0..30 {
            simulation.sleep(SECOND).await;
            simulation.within(SECOND / 2, "a later write", write_alone(&store, pattern(0, 100))).await;
        }
    });
}

#[test]
fn slow_disks_and_links_are_not_taken_for_dead_for_ever() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        for machine in &cluster.machines {
            machine.process("store").disk().set_faults(DiskFaults { delay: 6 * SECOND, ..Default::default() });
        }
        let far_away = simulation.machine("far-away");
        let store = client_on(&cluster, &far_away).await;
        far_away.set_link_delay(SECOND * 2 / 5);
        let written = simulation.within(3 * MINUTE, "a write", write_alone(&store, pattern(1, 50_000))).await;
        assert_eq!(simulation.within(MINUTE, "a read", store.read(written.span)).await.unwrap(), pattern(1, 50_000));
    });
}

#[test]
fn three_machines_write_two_copies_but_never_one() {
    check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let stores: Vec<_> = cluster.machines.iter().map(|machine| machine.process("store")).collect();
        stores[0].stop();
        let written = simulation.within(5 * SECOND, "a write", write_alone(&cluster.store, pattern(1, 9000))).await;
        assert_eq!(cluster.health().await.missing_copies, 1);

        stores[1].stop();
        assert!(simulation.host().timeout(MINUTE, write_alone(&cluster.store, pattern(2, 9))).await.is_err());

        stores.iter().for_each(|store| store.start());
        simulation.within(10 * SECOND, "repair", cluster.whole()).await;
        assert_copies_alike(&simulation, &cluster, &written).await;
        assert_eq!(cluster.health().await.extents, 1, "the cancelled write left an extent behind");
    });
}

#[test]
fn full_disks_refuse_writes_lose_nothing_and_recover() {
    check_seeds(0..10, async |simulation| {
        const CAPACITY: u64 = 2 << 20;
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        for store in cluster.machines.iter().map(|machine| machine.process("store")) {
            store.disk().set_faults(DiskFaults { capacity: Some(CAPACITY), ..Default::default() });
            store.crash();
        }
        let appender = cluster.store.appender(AppenderOptions { roll_bytes: 200_000, ..Default::default() });
        let mut all = Vec::new();
        while let Ok(written) =
            simulation.host().timeout(MINUTE, appender.write(pattern(all.len() as u64, 50_000))).await
        {
            all.push(written);
        }
        assert!(all.len() > 40 && cluster.health().await.full_stores >= 3, "only {} writes fitted", all.len());
        for machine in &cluster.machines {
            let used: u64 = machine.process("store").disk().files().iter().map(|(_, length)| length).sum();
            assert!(used <= CAPACITY - CAPACITY / 11, "{used} bytes leave no room for the voter");
        }
        let spans: Vec<Span> = all.iter().map(|written| written.span).collect();
        for (bytes, tag) in cluster.store.read_many(&spans).await.unwrap().into_iter().zip(0..) {
            assert!(bytes == pattern(tag, 50_000));
        }
        all.clear();
        simulation.within(15 * SECOND, "a write once there is room", appender.write(pattern(0, 50_000))).await;
    });
}

#[test]
fn stores_that_know_more_than_all_the_voters_stop_the_cluster() {
    check_seeds(0..3, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 5).await;
        let images: Vec<_> = cluster.voters.processes().iter().map(|voter| voter.disk().image()).collect();
        // This writer dies with the machines, so that no running process remembers what the voters lose.
        let writer = cluster.machines[0].client("writer").host();
        let identity = cluster.voters.tool();
        let written = writer.clone().spawn(async move {
            let store = weir_store::Store::new(writer.clone(), weir_meta::Meta::join(&writer, identity).await);
            std::mem::forget(store.appender(Default::default()).write(vec![7; 100]).await);
        });
        let SimulatedCluster { machines, voters, meta, store, .. } = cluster;
        drop(store);
        meta.leave().await;
        written.await;

        machines.iter().for_each(|machine| machine.cut_power());
        voters.processes().iter().zip(&images).for_each(|(voter, image)| voter.disk().restore(image));
        // Only the copies are to tell, and a bookmark may just have moved.
        machines.iter().for_each(delete_bookmark);
        machines.iter().for_each(|machine| machine.start());
        simulation.sleep(5 * SECOND).await;
        let reader = weir_meta::Meta::join(&simulation.host(), voters.tool()).await;
        let ended = simulation.within(SECOND, "the refusal", reader.ended()).await;
        assert!(matches!(ended, weir_meta::Ended::Rewound(rewound) if rewound.seen <= 3), "{ended}");
    });
}

#[test]
fn a_store_stops_if_it_has_a_copy_that_was_never_allocated() {
    check_seeds(0..3, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let store = cluster.machines[0].process("store");
        let mark = weir_meta::mark_of_store(cluster.voters.tool().cluster, "m1");
        let name = weir_store::file_name(&mark, weir_catalog::extents::CopyId(1000));
        store.host().disk().create(&name).await.unwrap();
        store.crash();
        simulation.sleep(10 * SECOND).await;
        assert!(store.starts() > 3 && store.disk().contents(&name).is_some());
        assert_eq!(cluster.health().await.ready_stores, 2);
    });
}

#[test]
fn a_crowd_does_not_leave_a_store_that_is_busy_for_two_seconds() {
    check_seeds(0..3, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let (machine, busy) = (&cluster.machines[0], cluster.machines[1].process("store"));
        let (host, identity) =
            (machine.client("client").host(), cluster.voters.identity(machine, Role::Worker, 0, None));
        let store = Store::new(host.clone(), Meta::join_among(&host, identity, weir_meta::Crowd(1000)).await);
        let appender = store.appender(AppenderOptions::default());
        appender.write(pattern(1, 100)).await;
        busy.pause();
        futures::join!(appender.write(pattern(2, 100)), async { (simulation.sleep(2 * SECOND).await, busy.resume()) });
        assert_eq!(simulation.times_reached("append-failed"), 0);
    });
}

#[test]
fn a_crowd_that_wants_the_same_bytes_reads_from_all_three_copies() {
    const READERS: u32 = 90;
    const BYTES: usize = 256 << 10;
    check_seeds(0..3, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let written = write_alone(&cluster.store, pattern(1, BYTES)).await;
        let traffic = || cluster.machines.iter().map(Machine::traffic);
        let before: Vec<_> = traffic().collect();
        // A reader prefers a copy on its own machine, so these have none.
        let machine = simulation.machine("readers");
        let read = async |index| {
            let host = machine.client(&format!("reader-{index}")).host();
            let identity = cluster.voters.identity(&machine, Role::Worker, index, None);
            let store = Store::new(host.clone(), Meta::join_among(&host, identity, weir_meta::Crowd(1000)).await);
            assert_eq!(store.read(written.span).await.unwrap(), pattern(1, BYTES));
        };
        futures::future::join_all((0..READERS).map(read)).await;
        let served: Vec<_> = traffic().zip(before).map(|(now, before)| (now - before).bytes / BYTES as u64).collect();
        assert!(served.iter().all(|&reads| reads >= u64::from(READERS) / 6), "the copies served {served:?} reads");
    });
}
