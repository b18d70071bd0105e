//! A whole zone of several machines is away, and may return.

use std::collections::BTreeSet;

use weir_catalog::extents::{CopyId, ListCopies};
use weir_simulator::{DiskFaults, check_seeds};
use weir_store::Settings;

use super::*;

const ZONES: usize = 5;

/// Ten machines in five zones, at the newest cluster version, with some extents.
struct Site {
    simulation: Simulation,
    cluster: SimulatedCluster,
    written: Vec<Written>,
    /// The newest copy that a write has made.
    last_written: CopyId,
}

impl Site {
    async fn start(simulation: &Simulation) -> Site {
        let cluster = SimulatedCluster::start_with(simulation, Settings::new(2 * ZONES, ZONES)).await;
        cluster.found(Default::default()).await;
        let mut site =
            Site { simulation: simulation.clone(), cluster, written: Vec::new(), last_written: CopyId::default() };
        site.write(60).await;
        site
    }

    async fn write(&mut self, count: usize) {
        for _ in 0..count {
            self.written.push(write_alone(&self.cluster.store, pattern(self.written.len() as u64, 20_000)).await);
        }
        self.last_written = self.copies_on(&self.cluster.machines).await.into_iter().max().unwrap().0;
    }

    fn zone(&self, first: usize) -> [Machine; 2] {
        [first, first + ZONES].map(|place| self.cluster.machines[place].clone())
    }

    fn any_zone(&self) -> [Machine; 2] {
        self.zone(self.simulation.number(0..=ZONES as u64 - 1) as usize)
    }

    async fn copies_on(&self, machines: &[Machine]) -> Vec<(CopyId, ExtentId)> {
        let list = |machine: &Machine| self.cluster.query(ListCopies { machine: machine.name().to_owned() });
        futures::future::join_all(machines.iter().map(list)).await.concat()
    }

    async fn extents_on(&self, machines: &[Machine]) -> BTreeSet<ExtentId> {
        self.copies_on(machines).await.into_iter().map(|(_, extent)| extent).collect()
    }

    /// How many of the copies were made after the last write.
    async fn repairs(&self) -> usize {
        self.copies_on(&self.cluster.machines).await.iter().filter(|(copy, _)| *copy > self.last_written).count()
    }

    async fn missing(&self) -> usize {
        self.cluster.health().await.missing_copies as usize
    }

    async fn assert_whole_within(&self, limit: Duration) {
        self.simulation.within(limit, "becoming whole", self.cluster.whole()).await;
        for written in &self.written {
            assert_copies_alike(&self.simulation, &self.cluster, written).await;
        }
    }
}

#[test]
fn a_zone_that_is_away_is_not_copied_for_ten_minutes_and_then_is() {
    check_seeds(0..4, async |simulation| {
        let mut site = Site::start(&simulation).await;
        let zone = site.any_zone();
        let (held, began) = (site.extents_on(&zone).await.len(), simulation.elapsed());
        zone.iter().for_each(Machine::cut_power);
        simulation.sleep(MINUTE).await;
        site.write(10).await;
        for written in &site.written[60..] {
            assert_copies_alike(&simulation, &site.cluster, written).await;
        }
        // A new leader goes on counting from where this one was.
        site.cluster.voters.processes()[site.cluster.voters.observer().leader()].pause();
        simulation.sleep(5 * SECOND).await;
        site.cluster.voters.processes().iter().for_each(|voter| voter.resume());
        simulation.sleep(began + 10 * MINUTE - simulation.elapsed()).await;
        assert_eq!((site.repairs().await, site.missing().await), (0, held));
        simulation.sleep(30 * SECOND).await;
        assert_eq!((site.repairs().await, site.missing().await), (held, 0));
        assert!(simulation.times_reached("zone-is-awaited") <= 2 * 4, "four voters each give up on two stores once");
    });
}

async fn return_with_large_copies(simulation: Simulation) {
    let mut site = Site::start(&simulation).await;
    for tag in 0..4 {
        site.written.push(write_alone(&site.cluster.store, pattern(tag, 16 << 20)).await);
    }
    let holder = replicas(&site.cluster, site.written[60].span.extent).await.remove(0).machine;
    let zone = site.zone(site.cluster.machines.iter().position(|it| it.name() == holder).unwrap() % ZONES);
    zone.iter().for_each(Machine::pause);
    simulation.sleep(70 * SECOND).await;
    // Like a disk on the network, which takes as long for a small read as for a large one.
    let faults = DiskFaults { delay: 20 * SECOND / 1000, ..DiskFaults::default() };
    zone.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
    zone.iter().for_each(Machine::resume);
    let verifying = async {
        while site.missing().await > 0 {
            simulation.sleep(SECOND / 10).await;
        }
    };
    simulation.within(10 * SECOND, "the copies to be read through", verifying).await;
}

#[test]
fn a_zone_that_returns_reads_its_copies_in_large_pieces() {
    check_seeds(0..2, return_with_large_copies);
    PlantedBug::new("verifier-reads-half-a-window", "to be read through").assert_caught(0..2, return_with_large_copies);
}

#[test]
fn a_zone_that_returns_keeps_its_copies() {
    check_seeds(0..10, async |simulation| {
        let site = Site::start(&simulation).await;
        let zone = site.any_zone();
        let held = site.extents_on(&zone).await;
        zone.iter().for_each(simulation.pick(&[Machine::cut_power, Machine::pause]));
        simulation.sleep(simulation.pick(&[20 * SECOND, 3 * MINUTE])).await;
        for machine in &zone {
            machine.resume();
            machine.start();
            simulation.sleep(simulation.duration(Duration::ZERO..5 * SECOND)).await;
        }
        site.assert_whole_within(15 * SECOND).await;
        assert_eq!(simulation.times_reached("returned-copy-is-read") as usize, held.len());
        assert_eq!((site.repairs().await, site.extents_on(&zone).await), (0, held));
    });
}

/// One disk is old. On the other, a copy has its length and its last block, but not all before that.
async fn return_with_bad_disks(simulation: Simulation) {
    let mut site = Site::start(&simulation).await;
    let zone = site.any_zone();
    let image = zone[0].image();
    site.write(20).await;
    zone.iter().for_each(Machine::cut_power);
    simulation.sleep(20 * SECOND).await;
    zone[0].restore(&image);
    let (name, _) = simulation.pick(&SimulatedCluster::files_on(&zone[1]));
    zone[1].process("store").disk().damage(&name, |bytes| bytes[4096..8192].fill(0));
    zone.iter().for_each(Machine::start);
    site.assert_whole_within(20 * SECOND).await;
    assert!(site.repairs().await < 20, "sound copies were replaced");
}

#[test]
fn a_copy_that_returns_counts_only_once_all_of_it_matches() {
    check_seeds(0..10, return_with_bad_disks);
    assert_caught("store-skips-verification", "differ", return_with_bad_disks);
}

#[test]
fn a_single_machine_is_repaired_at_once_and_so_is_one_that_does_not_return_with_its_zone() {
    check_seeds(0..10, async |simulation| {
        let site = Site::start(&simulation).await;
        let [lost, other] = site.any_zone();
        let held = site.extents_on(std::slice::from_ref(&lost)).await.len();
        lost.cut_power();
        if simulation.chance(0.5) {
            other.cut_power();
            simulation.sleep(MINUTE).await;
            other.start();
        }
        simulation.sleep(30 * SECOND).await;
        assert_eq!((site.repairs().await, site.missing().await), (held, 0));
    });
}

#[test]
fn whatever_has_one_copy_left_is_repaired_at_once() {
    check_seeds(0..10, async |simulation| {
        let site = Site::start(&simulation).await;
        let zones = [site.zone(0), site.zone(1)];
        let (first, second) = (site.extents_on(&zones[0]).await, site.extents_on(&zones[1]).await);
        zones.iter().flatten().for_each(Machine::cut_power);
        simulation.sleep(40 * SECOND).await;
        let (in_both, in_one) = (first.intersection(&second).count(), first.symmetric_difference(&second).count());
        assert!(in_both > 0);
        assert_eq!((site.repairs().await, site.missing().await), (2 * in_both, in_one));
    });
}

/// They would no longer have to vouch for the catalog.
#[test]
fn no_store_is_given_up_on_while_all_are_away() {
    check_seeds(0..4, async |simulation| {
        let site = Site::start(&simulation).await;
        site.cluster.machines.iter().for_each(|machine| machine.process("store").stop());
        simulation.sleep(2 * MINUTE).await;
        site.cluster.machines.iter().for_each(Machine::start);
        site.assert_whole_within(15 * SECOND).await;
        assert_eq!(simulation.times_reached("store-given-up"), 0);
    });
}
