//! Writers and readers under every fault at once.

use std::cell::RefCell;
use std::rc::Rc;

use weir_simulator::{DiskFaults, MachineImage, NetworkFaults, check_seeds};
use weir_store::{Balancing, Settings};

use super::*;

type Acknowledged = Rc<RefCell<Vec<(Written, Bytes)>>>;

#[test]
fn whatever_was_acknowledged_survives_and_nothing_else_stays() {
    let seeds = std::env::var("WEIR_SEEDS").map_or(60, |count| count.parse().expect("WEIR_SEEDS is a number"));
    let summary = check_seeds(0..seeds, chaos);
    println!("{:?}\n{:?}", summary.reached, summary.crash_points);
    let is_one_replay = summary.passed == 1;
    for case in ["copy-moved", "move-sealed-extent"] {
        assert!(is_one_replay || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

async fn chaos(simulation: Simulation) {
    let machines = simulation.pick(&[3, 5, 5, 7]);
    let settings = Settings {
        give_up_after: simulation.pick(&[SECOND, 15 * SECOND]),
        scrub_pause: simulation.pick(&[SECOND, MINUTE]),
        balancing: Balancing { slack_bytes: 0, period: 2 * SECOND, ..Balancing::default() },
        ..Settings::new(machines, machines)
    };
    let cluster = SimulatedCluster::start_with(&simulation, settings).await;
    let acknowledged = Acknowledged::default();
    let start = |_| simulation.host().spawn(work(simulation.clone(), cluster.store.clone(), acknowledged.clone()));
    let workers: Vec<_> = (0..3).map(start).collect();

    for _ in 0..3 {
        let victim = simulation.pick(&cluster.machines);
        let image = if simulation.chance(0.5) { victim.image() } else { MachineImage::default() };
        disturb(&simulation, &cluster).await;
        simulation.within(2 * MINUTE, "becoming whole", cluster.whole()).await;
        victim.restore(&image);
        simulation.sleep(simulation.duration(Duration::ZERO..20 * SECOND)).await;
        victim.start();
        simulation.within(2 * MINUTE, "recovering from a lost disk", cluster.whole()).await;
    }

    drop(workers);
    simulation.within(2 * MINUTE, "becoming whole", cluster.whole()).await;
    let acknowledged = acknowledged.take();
    assert!(acknowledged.len() > 10, "only {} writes were kept", acknowledged.len());
    for (written, bytes) in &acknowledged {
        assert!(cluster.store.read(written.span).await.unwrap() == bytes, "{} changed", written.span);
        assert_copies_alike(&simulation, &cluster, written).await;
    }
    drop(acknowledged);
    simulation.sleep(10 * SECOND).await;
    assert_eq!(cluster.health().await.extents, 0);
    assert_eq!(cluster.orphans().await, [] as [String; 0]);
}

/// Writes, reads, lets go, and sometimes gives up half-way.
async fn work(simulation: Simulation, store: Store, acknowledged: Acknowledged) {
    let options = AppenderOptions { roll_bytes: simulation.pick(&[0, 50_000, 1 << 30]), roll_age: 20 * SECOND };
    let appender = store.appender(options);
    loop {
        let length = if simulation.chance(0.01) { 2_200_000 } else { simulation.number(0..=20_000) };
        let bytes = pattern(simulation.number(0..=1 << 30), length as usize);
        let limit = if simulation.chance(0.1) { simulation.duration(Duration::ZERO..SECOND / 50) } else { MINUTE };
        let written = simulation.host().timeout(limit, appender.write(bytes.clone())).await;
        if let Some(written) = written.ok().filter(|_| simulation.chance(0.6)) {
            acknowledged.borrow_mut().push((written, bytes));
            let (written, bytes) = simulation.pick(&acknowledged.borrow());
            assert!(store.read(written.span).await.unwrap() == bytes, "{} changed", written.span);
        }
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND)).await;
    }
}

/// Faults that take no disk away, for less time than it takes the story's session to expire.
async fn disturb(simulation: &Simulation, cluster: &SimulatedCluster) {
    simulation.set_network_faults(NetworkFaults::each(simulation.pick(&[0.0, 0.001, 0.01])));
    for _ in 0..8 {
        let machine = simulation.pick(&cluster.machines);
        let store = machine.process("store");
        match simulation.number(0..=9) {
            0 => store.crash(),
            1 => store.pause(),
            2 => machine.cut_power(),
            3 => simulation.isolate(&machine),
            4 => simulation.cut_one_way(&machine, &simulation.machine("story")),
            5 => store.disk().set_faults(DiskFaults { errors: 0.2, ..Default::default() }),
            6 => store.disk().set_faults(DiskFaults { delay: 3 * SECOND, ..Default::default() }),
            7 => simulation.at_crash_point(simulation.pick(CRASH_POINTS), |process| {
                process.machine().cut_power();
                process.machine().start();
            }),
            8 => cluster.machines.iter().for_each(Machine::start),
            _ => simulation.heal(),
        }
        simulation.sleep(simulation.duration(Duration::ZERO..4 * SECOND)).await;
    }
    simulation.set_network_faults(NetworkFaults::default());
    simulation.heal();
    for machine in &cluster.machines {
        machine.set_disk_faults(DiskFaults::default());
        machine.resume();
        machine.start();
    }
}

const CRASH_POINTS: &[&str] = &[
    "store-before-create",
    "store-after-create",
    "store-before-append",
    "store-after-append",
    "store-before-remove",
    "store-after-remove",
    "store-before-finish-repair",
    "store-after-finish-repair",
];
