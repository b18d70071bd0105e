//! More voters come back with old disks than the boot gate can make up for. The stores remember what they forgot.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use weir_catalog::counter::{Count, Increment};
use weir_catalog::extents::Census;
use weir_catalog::job::{Checkpoint, ClaimJob, CompleteCheckpoint, Epoch, ReleaseId};
use weir_catalog::ledger::Head;
use weir_catalog::plan::ReadPlan;
use weir_catalog::sessions::Role;
use weir_meta::{Identity, Meta, Voters};
use weir_simulator::{DiskFaults, DiskImage, Machine, Process, Simulation, check_seeds};
use weir_store::{Settings, SimulatedCluster, Store};

use crate::{MINUTE, SECOND, delete_bookmark, pattern, write_alone};

/// A cluster that has counted to 10 and then lost all power. No running process knows anything of it.
struct Outage {
    simulation: Simulation,
    machines: Vec<Machine>,
    /// The disks of each machine's voter and store, from before it counted.
    voters: Vec<DiskImage>,
    stores: Vec<DiskImage>,
    identity: Identity,
}

impl Outage {
    async fn after_counting(simulation: &Simulation, size: usize) -> Outage {
        let SimulatedCluster { machines, voters, meta, .. } = SimulatedCluster::start(simulation, size).await;
        let outage = Outage {
            simulation: simulation.clone(),
            voters: voters.processes().iter().map(|voter| voter.disk().image()).collect(),
            stores: machines.iter().map(|machine| machine.process("store").disk().image()).collect(),
            machines,
            identity: voters.tool(),
        };
        for _ in 0..10 {
            meta.execute(Increment).await;
        }
        meta.leave().await;
        simulation.sleep(2 * SECOND).await;
        outage.machines.iter().for_each(Machine::cut_power);
        outage
    }

    /// The five machines that have voters are back with old disks. The others are still down.
    async fn ended_by_five_old_machines(simulation: &Simulation, size: usize) -> Outage {
        let outage = Outage::after_counting(simulation, size).await;
        outage.roll_back("meta", 0..5);
        outage.roll_back("store", 0..5);
        outage.start(0..5);
        outage
    }

    fn roll_back(&self, role: &str, machines: Range<usize>) {
        let images = if role == "meta" { &self.voters } else { &self.stores };
        machines.for_each(|number| self.machines[number].process(role).disk().restore(&images[number]));
    }

    fn start(&self, machines: Range<usize>) {
        self.machines[machines].iter().for_each(Machine::start);
    }

    fn client(&self) -> Voters {
        Voters::new(&self.simulation.host(), self.identity.cluster, &self.identity.voters)
    }

    /// What a new client is told within a minute: the count, or that the cluster has stopped.
    async fn count(&self) -> Option<Result<u64, Stopped>> {
        Some(self.simulation.host().timeout(MINUTE, self.client().query(Count)).await.ok()?.map_err(|_| Stopped))
    }
}

#[derive(Debug, PartialEq)]
struct Stopped;

#[test]
fn voters_that_all_went_back_give_not_one_old_answer() {
    check_seeds(0..20, async |simulation| {
        let size = simulation.pick(&[1, 3, 5, 7]);
        let outage = Outage::after_counting(&simulation, size).await;
        outage.roll_back("meta", 0..size.min(5));
        outage.start(0..size);
        assert_eq!(outage.count().await, Some(Err(Stopped)));
    });
}

#[test]
fn voters_wait_for_the_stores_that_may_know_more_however_long_they_take() {
    check_seeds(0..10, async |simulation| {
        let outage = Outage::ended_by_five_old_machines(&simulation, 7).await;
        assert_eq!(outage.count().await, None);
        let plan =
            simulation.within(5 * SECOND, "the plan, which a machine needs", outage.client().query(ReadPlan)).await;
        assert!(plan.is_ok());
        outage.start(6..7);
        assert_eq!(outage.count().await, Some(Err(Stopped)));
    });
}

#[test]
fn the_last_store_is_waited_for_briefly() {
    check_seeds(0..10, async |simulation| {
        let outage = Outage::ended_by_five_old_machines(&simulation, 6).await;
        let late = async {
            simulation.sleep(2 * SECOND).await;
            outage.start(5..6);
        };
        assert_eq!(futures::join!(outage.count(), late).0, Some(Err(Stopped)));
    });
}

/// Until it is back, the others cannot tell themselves from a sound cluster with one zone away.
#[test]
fn a_store_that_comes_late_stops_the_cluster_even_if_the_new_history_is_longer_than_the_lost_one() {
    check_seeds(0..10, async |simulation| {
        let outage = Outage::ended_by_five_old_machines(&simulation, 6).await;
        let meta = Meta::join(&simulation.host(), outage.identity.clone()).await;
        for _ in 0..100 {
            meta.execute(Increment).await;
        }
        outage.start(5..6);
        simulation.sleep(5 * SECOND).await;
        assert_eq!(outage.count().await, Some(Err(Stopped)));
    });
}

#[test]
fn voters_from_before_any_store_had_joined_wait_for_the_stores_too() {
    check_seeds(0..10, async |simulation| {
        let outage = Outage::after_counting(&simulation, 5).await;
        for (slot, machine) in outage.machines.iter().enumerate() {
            let disk = machine.process("meta").disk();
            let Identity { cluster, voters, .. } = outage.identity.clone();
            let founder = simulation.machine("elsewhere").client(machine.name());
            weir_meta::format(&founder.host(), &weir_meta::Settings::new(cluster, voters, slot)).await.unwrap();
            disk.restore(&founder.disk().image());
        }
        outage.start(0..5);
        outage.machines.iter().for_each(|machine| machine.process("store").pause());
        let (host, ledger) = (simulation.host(), Identity { role: Role::Ledger, ..outage.identity.clone() });
        assert!(host.timeout(MINUTE, Meta::join(&host, ledger)).await.is_err());
        outage.machines.iter().for_each(Machine::resume);
        simulation.sleep(5 * SECOND).await;
        assert_eq!(outage.count().await, Some(Err(Stopped)));
    });
}

#[test]
fn putting_the_newest_disks_back_revives_a_cluster_that_stopped() {
    check_seeds(0..10, async |simulation| {
        let mut outage = Outage::after_counting(&simulation, 5).await;
        let newest = outage.machines.iter().map(|machine| machine.process("meta").disk().image()).collect();
        outage.roll_back("meta", 0..5);
        outage.roll_back("store", 0..3);
        outage.start(0..5);
        assert_eq!(outage.count().await, Some(Err(Stopped)));
        simulation.sleep(10 * SECOND).await;

        outage.machines.iter().for_each(Machine::cut_power);
        outage.voters = newest;
        outage.roll_back("meta", 0..5);
        outage.start(0..5);
        assert_eq!(outage.count().await, Some(Ok(10)));
    });
}

/// The fifth voter must take nothing from the other four, or its log would win against their newest disks.
#[test]
fn putting_the_newest_disks_back_revives_a_cluster_in_which_one_machine_had_kept_its_own() {
    check_seeds(0..30, async |simulation| {
        let outage = Outage::after_counting(&simulation, 5).await;
        let newest = Vec::from_iter(outage.machines.iter().map(Machine::image));
        outage.roll_back("meta", 0..4);
        outage.roll_back("store", 0..4);
        outage.start(0..4);
        // The four may have gone on without the fifth, and for so long that it would be sent a snapshot.
        if let Some(count) = simulation.pick(&[None, Some(1), Some(300)]) {
            let meta = Meta::join(&simulation.host(), outage.identity.clone()).await;
            for _ in 0..count {
                meta.execute(Increment).await;
            }
            if simulation.chance(0.5) {
                outage.machines.iter().for_each(Machine::cut_power);
            }
        }
        outage.start(0..5);
        simulation.sleep(10 * SECOND).await;
        let meanwhile = outage.count().await;

        outage.machines.iter().for_each(Machine::cut_power);
        outage.machines[..4].iter().zip(&newest).for_each(|(machine, image)| machine.restore(image));
        outage.start(0..5);
        assert_eq!(outage.count().await, Some(Ok(10)));
        assert!(!matches!(meanwhile, Some(Ok(_))), "the cluster went on with the old disks");
    });
}

#[test]
fn a_cluster_that_stopped_goes_on_from_old_disks_only_once_the_loss_is_accepted() {
    check_seeds(0..20, async |simulation| {
        let outage = Outage::after_counting(&simulation, 5).await;
        let old_voters = simulation.pick(&[3, 5]);
        outage.roll_back("meta", 0..old_voters);
        for is_accepted in [None, Some(false), Some(true)] {
            outage.machines.iter().for_each(Machine::cut_power);
            for machine in outage.machines.iter().filter(|_| is_accepted.is_some()) {
                machine.process("store").disk().wipe();
                if is_accepted == Some(true) {
                    machine.process("meta").disk().plant("accept-loss");
                }
            }
            outage.start(0..5);
            let expected = (is_accepted == Some(true)).then_some(if old_voters == 5 { 0 } else { 10 });
            assert_eq!(outage.count().await.and_then(Result::ok), expected);
        }
        // A follower deletes the file once it has heard that the incarnation has begun.
        simulation.sleep(SECOND).await;
        assert!(outage.machines.iter().all(|machine| machine.process("meta").disk().contents("accept-loss").is_none()));
    });
}

/// As docs/guarantees.md has it, under "Accepting a loss".
pub fn accept_loss(machine: &Machine) {
    delete_bookmark(machine);
    ["meta", "store"].into_iter().for_each(|role| machine.process(role).disk().plant("accept-loss"));
}

#[test]
fn once_a_loss_is_accepted_stores_give_up_just_the_copies_that_the_catalog_has_lost() {
    check_seeds(0..10, async |simulation| {
        let size = simulation.pick(&[1, 3, 5]);
        let SimulatedCluster { machines, voters, meta, store, .. } = SimulatedCluster::start(&simulation, size).await;
        drop(store);
        meta.leave().await;
        // This writer dies with the machines, so that no running process remembers what the voters lose.
        let (writer, identity) = (machines[0].client("writer").host(), voters.tool());
        let write = |tag| {
            let (host, identity) = (writer.clone(), identity.clone());
            writer.spawn(async move {
                let store = Store::new(host.clone(), Meta::join(&host, identity).await);
                std::mem::ManuallyDrop::new(write_alone(&store, pattern(tag, 9000)).await).span
            })
        };
        let span = write(1).await;
        simulation.sleep(2 * SECOND).await;
        let images = Vec::from_iter(voters.processes().iter().map(|voter| voter.disk().image()));
        write(2).await;
        machines.iter().for_each(Machine::cut_power);
        voters.processes().iter().zip(&images).for_each(|(voter, image)| voter.disk().restore(image));
        machines.iter().for_each(accept_loss);
        machines.iter().for_each(Machine::start);

        let going_on = async {
            let store = Store::new(simulation.host(), Meta::join(&simulation.host(), voters.tool()).await);
            assert_eq!(store.read(span).await, Ok(pattern(1, 9000)));
            let new = write_alone(&store, pattern(3, 9000)).await;
            assert_eq!(store.read(new.span).await, Ok(pattern(3, 9000)));
        };
        simulation.within(MINUTE, "going on", going_on).await;
        assert!(machines.iter().all(|machine| machine.process("store").disk().contents("accept-loss").is_none()));
    });
}

/// Four old voters that are started together may elect one of themselves, and the fifth then stops the cluster again.
#[test]
fn once_a_loss_is_accepted_four_voters_go_on_from_the_newest_of_their_disks() {
    check_seeds(0..20, async |simulation| {
        let outage = Outage::after_counting(&simulation, 5).await;
        outage.roll_back("meta", 0..4);
        outage.machines.iter().for_each(accept_loss);
        outage.start(1..5);
        assert_eq!(outage.count().await, Some(Ok(10)));
        outage.start(0..1);
        simulation.sleep(10 * SECOND).await;
        assert_eq!(outage.count().await, Some(Ok(10)));
    });
}

/// A cluster that is about to lose its last moment, in a power cut that follows a reply.
pub struct LastMoment {
    simulation: Simulation,
    pub cluster: SimulatedCluster,
    /// The voters' machines from the leader's on, and then the others.
    machines: Vec<Machine>,
    /// The disks that will go back, and to what.
    images: Vec<(Process, DiskImage)>,
}

impl LastMoment {
    async fn of(simulation: &Simulation, size: usize) -> LastMoment {
        LastMoment::in_zones(simulation, size, size).await
    }

    pub async fn in_zones(simulation: &Simulation, size: usize, zones: usize) -> LastMoment {
        let cluster = SimulatedCluster::start_with(simulation, Settings::new(size, zones)).await;
        let mut machines = cluster.machines.clone();
        machines[..cluster.voters.processes().len()].rotate_left(cluster.voters.whole().await);
        LastMoment { simulation: simulation.clone(), cluster, machines, images: Vec::new() }
    }

    /// The first `count` machines will lose what their `role` writes from now on.
    pub fn will_lose(&mut self, role: &str, count: usize) {
        let machines = self.machines[..count].to_vec();
        self.will_lose_on(role, &machines);
    }

    pub fn will_lose_on(&mut self, role: &str, machines: &[Machine]) {
        let processes = machines.iter().map(|machine| machine.process(role));
        self.images.extend(processes.map(|process| (process.clone(), process.disk().image())));
    }

    /// Cuts the power as soon as `last` has given a count. The cluster may then stop, but not give a lower one.
    pub async fn end_after(self, last: impl AsyncFnOnce(&Meta) -> u64) {
        let SimulatedCluster { voters, meta, store, .. } = self.cluster;
        let told = last(&meta).await;
        drop((meta, store));
        self.machines.iter().for_each(Machine::cut_power);
        self.images.iter().for_each(|(process, image)| process.disk().restore(image));
        self.machines.iter().for_each(Machine::start);
        let (host, Identity { cluster, voters, .. }) = (self.simulation.host(), voters.tool());
        let count = host.timeout(MINUTE, Voters::new(&host, cluster, &voters).query(Count)).await;
        assert!(!matches!(count, Ok(Ok(count)) if count < told), "an acknowledged command is gone");
    }
}

pub async fn count_once(meta: &Meta) -> u64 {
    meta.execute(Increment).await;
    1
}

#[test]
fn three_voters_that_lose_only_their_last_moment_give_no_old_answer() {
    check_seeds(0..40, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        moment.will_lose("meta", 3);
        moment.end_after(count_once).await;
    });
}

#[test]
fn voters_that_all_lose_only_their_last_moment_give_no_old_answer() {
    for size in [1, 3, 5] {
        check_seeds(0..5, async move |simulation| {
            let mut moment = LastMoment::of(&simulation, size).await;
            moment.will_lose("meta", size);
            moment.end_after(count_once).await;
        });
    }
}

#[test]
fn stores_in_any_two_zones_remember_the_last_moment_even_if_a_third_was_down() {
    check_seeds(0..60, async |simulation| {
        let size = simulation.pick(&[5, 7]);
        let mut moment = LastMoment::of(&simulation, size).await;
        moment.will_lose("meta", 5);
        simulation.shuffle(&mut moment.machines);
        moment.will_lose("store", size - 2);
        if simulation.chance(0.5) {
            simulation.pick(&moment.machines).cut_power();
            simulation.sleep(simulation.duration(Duration::ZERO..3 * SECOND)).await;
        }
        moment.end_after(count_once).await;
    });
}

#[test]
fn the_last_moment_is_remembered_just_after_a_fault() {
    check_seeds(0..100, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        let (leader, other) = (moment.machines[0].clone(), simulation.pick(&moment.machines));
        let fault = simulation.pick(&["silent leader", "dead leader", "restarted store", "failing disk", "full disks"]);
        let set_faults = |machine: &Machine, faults| machine.process("store").disk().set_faults(faults);
        match fault {
            "silent leader" => leader.process("meta").pause(),
            "dead leader" => leader.cut_power(),
            "restarted store" => {
                other.process("store").stop();
                other.process("store").start();
            }
            "failing disk" => set_faults(&other, DiskFaults { errors: 0.5, ..DiskFaults::default() }),
            _ => {
                let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
                moment.machines.iter().for_each(|machine| set_faults(machine, full));
            }
        }
        let earlier = simulation.pick(&[0, 1, 2, 5, 20, 100]);
        for _ in 0..earlier {
            moment.cluster.meta.execute(Increment).await;
        }
        moment.will_lose("meta", 5);
        simulation.shuffle(&mut moment.machines);
        moment.will_lose("store", 3);
        moment.end_after(async |meta| count_once(meta).await + earlier).await;
    });
}

#[test]
fn stores_that_are_all_slow_and_lose_nothing_remember_the_last_moment() {
    check_seeds(0..10, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        let slow = DiskFaults { delay: SECOND / 2, ..DiskFaults::default() };
        moment.machines.iter().for_each(|machine| machine.process("store").disk().set_faults(slow));
        for _ in 0..20 {
            moment.cluster.meta.execute(Increment).await;
        }
        moment.will_lose("meta", 5);
        moment.end_after(async |meta| count_once(meta).await + 20).await;
    });
}

#[test]
fn slow_stores_in_any_two_zones_remember_the_last_moment() {
    check_seeds(0..100, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        simulation.shuffle(&mut moment.machines);
        let slow = DiskFaults { delay: simulation.pick(&[SECOND / 4, SECOND / 2]), ..DiskFaults::default() };
        let slowed = &moment.machines[simulation.pick(&[0, 3])..];
        slowed.iter().for_each(|machine| machine.process("store").disk().set_faults(slow));
        let earlier = simulation.pick(&[0, 1, 20]);
        for _ in 0..earlier {
            moment.cluster.meta.execute(Increment).await;
        }
        moment.will_lose("meta", 5);
        moment.will_lose("store", 3);
        moment.end_after(async |meta| count_once(meta).await + earlier).await;
    });
}

/// Slows all links, counts for a while, and ends with the loss of all voters' last moment, and of so many stores'.
async fn lose_a_moment_on_slow_links(simulation: Simulation, stores: usize) {
    let mut moment = LastMoment::of(&simulation, 5).await;
    if simulation.chance(0.5) {
        moment.machines[0].process("store").pause();
    }
    moment.machines.iter().for_each(|machine| machine.set_link_delay(SECOND / 10));
    for _ in 0..20 {
        moment.cluster.meta.execute(Increment).await;
    }
    moment.will_lose("meta", 5);
    moment.will_lose("store", stores);
    moment.end_after(async |meta| count_once(meta).await + 20).await;
}

#[test]
fn stores_on_slow_links_that_lose_nothing_remember_the_last_moment() {
    check_seeds(0..20, async |simulation| lose_a_moment_on_slow_links(simulation, 0).await);
}

#[test]
fn stores_on_slow_links_in_any_two_zones_remember_the_last_moment() {
    check_seeds(0..20, async |simulation| lose_a_moment_on_slow_links(simulation, 3).await);
}

/// Each waits for up to two rounds, which is longer than a caller waits for a silent leader.
#[test]
fn commands_that_overlap_get_their_replies_from_slow_stores() {
    check_seeds(0..10, async |simulation| {
        let SimulatedCluster { machines, meta, .. } = SimulatedCluster::start(&simulation, 5).await;
        let slow = DiskFaults { delay: SECOND, ..DiskFaults::default() };
        machines.iter().for_each(|machine| machine.process("store").disk().set_faults(slow));
        let count = async |number| {
            simulation.sleep(SECOND / 4 * number).await;
            simulation.within(12 * SECOND, "a reply", meta.execute(Increment)).await;
        };
        futures::future::join_all((0..100).map(count)).await;
    });
}

/// Counts if the cluster lets it within `limit`.
async fn try_to_count(simulation: &Simulation, meta: &Meta, limit: Duration) -> u64 {
    simulation.host().timeout(limit, count_once(meta)).await.unwrap_or(0)
}

#[test]
fn stores_that_are_all_stuck_and_lose_nothing_remember_the_last_moment() {
    check_seeds(0..10, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        let set_delay = |machines: &[Machine], delay| {
            let faults = DiskFaults { delay, ..DiskFaults::default() };
            machines.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
        };
        let machines = moment.machines.clone();
        set_delay(&machines, simulation.pick(&[8 * SECOND, 600 * MINUTE]));
        moment.will_lose("meta", 5);
        let count = async |meta: &Meta| {
            let count = try_to_count(&simulation, meta, MINUTE).await;
            set_delay(&machines, Duration::ZERO);
            count
        };
        moment.end_after(count).await;
    });
}

/// No write could be made then, so nothing is gained by doing without them.
#[test]
fn stores_that_are_mostly_away_and_lose_nothing_remember_the_last_moment() {
    check_seeds(0..10, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        let present = simulation.pick(&[0, 1, 2]);
        moment.machines[present..].iter().for_each(|machine| machine.process("store").stop());
        moment.will_lose("meta", 5);
        moment.will_lose("store", present);
        moment.end_after(async |meta| try_to_count(&simulation, meta, 20 * SECOND).await).await;
    });
}

#[test]
fn while_no_store_can_witness_a_command_no_reader_is_told_of_it_but_the_status_answers() {
    check_seeds(0..5, async |simulation| {
        let SimulatedCluster { machines, voters, meta, .. } = SimulatedCluster::start(&simulation, 5).await;
        machines.iter().for_each(|machine| machine.process("store").pause());
        assert_eq!(try_to_count(&simulation, &meta, 10 * SECOND).await, 0);
        assert!(simulation.host().timeout(10 * SECOND, meta.query(Count)).await.is_err());
        let status = async { (voters.observer().query(Census).await, voters.observer().query(Head).await) };
        _ = simulation.within(SECOND / 10, "the status", status).await;
        machines.iter().for_each(Machine::resume);
        assert_eq!(simulation.within(5 * SECOND, "a count", meta.query(Count)).await, 1);
    });
}

#[test]
fn slow_stores_keep_what_a_checkpoint_replaces_while_the_voters_may_yet_lose_that() {
    check_seeds(0..10, async |simulation| lose_unwitnessed_checkpoint(simulation, 2 * SECOND, None).await);
}

#[test]
fn stuck_stores_keep_what_a_checkpoint_replaces_for_however_long() {
    check_seeds(0..10, async |simulation| lose_unwitnessed_checkpoint(simulation, 3 * MINUTE, None).await);
}

#[test]
fn stuck_stores_keep_what_a_checkpoint_replaces_though_their_disks_are_full() {
    check_seeds(0..10, async |simulation| lose_unwitnessed_checkpoint(simulation, 3 * MINUTE, Some(0)).await);
}

/// No bookmark knows of the second checkpoint, so nothing keeps the cluster from going on from the first.
///
/// The voters lose it after `wait`. Until then, the stores' disks have this `capacity`.
async fn lose_unwitnessed_checkpoint(simulation: Simulation, wait: Duration, capacity: Option<u64>) {
    let SimulatedCluster { machines, voters, meta, store, .. } = SimulatedCluster::start(&simulation, 5).await;
    drop(store);
    meta.leave().await;
    // This writer dies with the machines, so that no running process remembers what the voters lose.
    let writer = machines[0].client("writer").host();
    let meta = Meta::join(&writer, voters.tool()).await;
    let store = Store::new(writer, meta.clone());
    let generation = meta.execute(ClaimJob(ReleaseId::default())).await.unwrap();
    let complete = async |epoch, manifest| {
        let checkpoint = Checkpoint { epoch: Epoch(epoch), manifest };
        meta.execute(CompleteCheckpoint::new(generation, checkpoint)).await.unwrap();
    };
    let (first, second) = (write_alone(&store, pattern(1, 9000)).await, write_alone(&store, pattern(2, 9000)).await);
    complete(1, first.span).await;
    drop(first.hold);
    simulation.sleep(2 * SECOND).await;

    let set_delay = |delay| {
        let faults = DiskFaults { delay, ..DiskFaults::default() };
        machines.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
    };
    // This keeps each store busy with an earlier bookmark, while it could delete a copy at once.
    // A delay is drawn from zero up. So this is so long that none moves by chance, which would rightly stop the cluster.
    set_delay(1_000_000 * MINUTE);
    try_to_count(&simulation, &meta, SECOND).await;
    set_delay(Duration::ZERO);
    let faults = DiskFaults { capacity, ..DiskFaults::default() };
    machines.iter().for_each(|machine| machine.process("store").disk().set_faults(faults));
    let images = Vec::from_iter(voters.processes().iter().map(|voter| (voter, voter.disk().image())));
    _ = simulation.host().timeout(wait, complete(2, second.span)).await;
    machines.iter().for_each(Machine::stop);
    std::mem::forget(second.hold);
    images.iter().for_each(|(voter, image)| voter.disk().restore(image));
    set_delay(Duration::ZERO);
    machines.iter().for_each(Machine::start);

    let read = async {
        let meta = Meta::join(&simulation.host(), voters.tool()).await;
        Store::new(simulation.host(), meta).read(first.span).await
    };
    assert_eq!(simulation.within(MINUTE, "the last checkpoint", read).await, Ok(pattern(1, 9000)), "it was deleted");
}

/// Whatever has happened to the stores, a promise that waits for them is answered once a write could be made.
#[test]
fn in_any_shape_a_command_gets_its_reply_once_enough_stores_are_back() {
    check_seeds(0..200, async |simulation| {
        let shapes = [(1, 1), (2, 1), (2, 2), (3, 1), (3, 2), (3, 3), (4, 2), (4, 4), (5, 1), (5, 5), (7, 7)];
        let (size, zones) = simulation.pick(&shapes);
        let settings = Settings::new(size, zones);
        let SimulatedCluster { mut machines, voters, meta, .. } =
            SimulatedCluster::start_with(&simulation, settings).await;
        let harm = async {
            for store in machines.iter().map(|machine| machine.process("store")) {
                match simulation.pick(&["stop", "wipe", "pause", "stuck", "failing"]) {
                    "stop" => store.stop(),
                    "wipe" => {
                        store.stop();
                        store.disk().wipe();
                    }
                    "pause" => store.pause(),
                    "stuck" => store.disk().set_faults(DiskFaults { delay: 10 * SECOND, ..DiskFaults::default() }),
                    _ => store.disk().set_faults(DiskFaults { errors: 1.0, ..DiskFaults::default() }),
                }
                simulation.sleep(simulation.duration(Duration::ZERO..SECOND)).await;
            }
            if simulation.chance(0.5) {
                voters.processes()[voters.whole().await].crash();
            }
            simulation.sleep(simulation.pick(&[SECOND, 20 * SECOND, 3 * MINUTE])).await;
            simulation.shuffle(&mut machines);
            for store in machines[..settings.layout.fewest_copies()].iter().map(|machine| machine.process("store")) {
                store.disk().set_faults(DiskFaults::default());
                store.resume();
                store.start();
            }
            simulation.within(30 * SECOND, "a reply", meta.execute(Increment)).await;
        };
        let keep_counting = async {
            loop {
                meta.execute(Increment).await;
                simulation.sleep(SECOND / 10).await;
            }
        };
        futures::future::select(std::pin::pin!(harm), std::pin::pin!(keep_counting)).await;
    });
}

// Expected to fail: known issue A9. Commits must go on without both.
#[test]
#[should_panic(expected = "an acknowledged command is gone")]
fn stores_in_two_zones_that_were_both_away_remember_the_last_moment() {
    check_seeds(0..1, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        moment.machines[3..].iter().for_each(Machine::cut_power);
        ["meta", "store"].into_iter().for_each(|role| moment.will_lose(role, 3));
        moment.end_after(count_once).await;
    });
}

#[test]
fn what_only_a_reader_was_told_is_remembered_too() {
    check_seeds(0..20, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        moment.will_lose("meta", 5);
        let watch = async |meta: &Meta| {
            tokio::select! {
                biased;
                count = meta.watch(Count, &0) => count,
                _ = meta.execute(Increment).then(|_| std::future::pending::<()>()) => unreachable!(),
            }
        };
        moment.end_after(watch).await;
    });
}

// Expected to fail: known issue A9.
#[test]
#[should_panic(expected = "an acknowledged command is gone")]
fn a_last_moment_is_remembered_though_every_zone_that_took_part_in_it_loses_it() {
    check_seeds(0..1, async |simulation| {
        let mut moment = LastMoment::of(&simulation, 5).await;
        moment.machines[4].cut_power();
        ["meta", "store"].into_iter().for_each(|role| moment.will_lose(role, 4));
        moment.end_after(count_once).await;
    });
}

#[test]
fn commands_wait_for_no_single_store_and_for_several_only_once() {
    check_seeds(0..10, async |simulation| {
        let SimulatedCluster { machines, meta, .. } = SimulatedCluster::start(&simulation, 5).await;
        let count = async || {
            for _ in 0..20 {
                meta.execute(Increment).await;
            }
        };
        machines[0].process("store").pause();
        simulation.within(SECOND * 2 / 5, "commands without one store", count()).await;
        machines[1].process("store").pause();
        simulation.within(SECOND, "commands without two stores", count()).await;
    });
}

#[test]
fn a_store_that_comes_late_stops_the_cluster_however_often_the_voters_have_restarted() {
    check_seeds(0..1, async |simulation| {
        let outage = Outage::ended_by_five_old_machines(&simulation, 6).await;
        assert_eq!(outage.count().await, Some(Ok(0)));
        for _ in 0..400 {
            outage.machines[4].process("meta").crash();
            simulation.sleep(2 * SECOND).await;
        }
        outage.start(5..6);
        simulation.sleep(5 * SECOND).await;
        assert_eq!(outage.count().await, Some(Err(Stopped)));
    });
}

#[test]
fn a_bookmark_whose_name_is_damaged_stops_nothing() {
    check_seeds(0..60, async |simulation| {
        let outage = Outage::after_counting(&simulation, 5).await;
        let disk = outage.machines[2].process("store").disk();
        disk.flip_bit_of_name(&disk.files()[0].0);
        outage.start(0..5);
        simulation.sleep(10 * SECOND).await;
        assert_eq!(outage.count().await, Some(Ok(10)));
        assert!(matches!(&disk.files()[..], [(name, _)] if weir_meta::is_bookmark(name)), "{:?}", disk.files());
    });
}

#[test]
fn a_cluster_starts_without_one_zone() {
    check_seeds(0..10, async |simulation| {
        let size = simulation.pick(&[5, 7]);
        let outage = Outage::after_counting(&simulation, size).await;
        outage.start(1..size);
        assert_eq!(outage.count().await, Some(Ok(10)));
    });
}

/// The catalog no longer knows whose those sessions were, so their stores can vouch only once they have begun new ones.
#[test]
fn stores_that_outlived_their_sessions_do_not_keep_restarted_voters_waiting() {
    check_seeds(0..10, async |simulation| {
        let SimulatedCluster { machines, voters, meta, .. } = SimulatedCluster::start(&simulation, 5).await;
        meta.execute(Increment).await;
        meta.leave().await;
        machines[..2].iter().for_each(Machine::pause);
        simulation.sleep(2 * MINUTE).await;
        machines[2..].iter().for_each(Machine::cut_power);
        machines[2..].iter().for_each(Machine::start);
        machines[..2].iter().for_each(Machine::resume);
        let Identity { cluster, voters, .. } = voters.tool();
        let client = Voters::new(&simulation.host(), cluster, &voters);
        assert_eq!(simulation.within(MINUTE, "the count", client.query(Count)).await.ok(), Some(1));
    });
}
