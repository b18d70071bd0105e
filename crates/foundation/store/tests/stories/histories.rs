//! Disks and processes of one history of a cluster meet those of another.

use weir_catalog::counter::{Count, Increment};
use weir_catalog::extents::{Census, Span};
use weir_catalog::incarnations::ListGaps;
use weir_meta::{Identity, Meta, Voters};
use weir_simulator::{Machine, MachineImage, Simulation, check_seeds};
use weir_store::{SimulatedCluster, Store};

use crate::old_disks::accept_loss;
use crate::{MINUTE, SECOND, pattern, write_alone};

/// A cluster of which no process outside its machines knows anything.
struct Site {
    simulation: Simulation,
    machines: Vec<Machine>,
    identity: Identity,
}

impl Site {
    async fn of(simulation: &Simulation, size: usize) -> Site {
        let SimulatedCluster { machines, voters, meta, .. } = SimulatedCluster::start(simulation, size).await;
        meta.leave().await;
        Site { simulation: simulation.clone(), machines, identity: voters.tool() }
    }

    fn back_up(&self) -> Vec<MachineImage> {
        self.machines.iter().for_each(Machine::cut_power);
        self.machines.iter().map(Machine::image).collect()
    }

    fn restore(&self, images: &[MachineImage]) {
        self.machines.iter().zip(images).for_each(|(machine, image)| machine.restore(image));
    }

    /// Starts the machines, and writes from a process that dies with them.
    async fn start_and_write(&self, tag: u64) -> Span {
        self.machines.iter().for_each(Machine::start);
        self.simulation.sleep(10 * SECOND).await;
        let (host, identity) = (self.machines[0].client(&format!("writer-{tag}")).host(), self.identity.clone());
        let writing = host.clone().spawn(async move {
            let store = Store::new(host.clone(), Meta::join(&host, identity).await);
            std::mem::ManuallyDrop::new(write_alone(&store, pattern(tag, 9000)).await).span
        });
        writing.await
    }

    /// Wipes the five machines that have voters, and formats them with the same id. If that `is_meant`, the operator says so.
    async fn found_again(&self, is_meant: bool) {
        for (slot, machine) in self.machines[..5].iter().enumerate() {
            machine.cut_power();
            machine.process("store").disk().wipe();
            let Identity { cluster, voters, .. } = self.identity.clone();
            let founder = self.simulation.machine("elsewhere").client(machine.name());
            weir_meta::format(&founder.host(), &weir_meta::Settings::new(cluster, voters, slot)).await.unwrap();
            machine.process("meta").disk().restore(&founder.disk().image());
            if is_meant {
                machine.process("meta").disk().plant("accept-loss");
            }
        }
        self.machines[..5].iter().for_each(Machine::start);
    }

    async fn join(&self) -> Meta {
        self.simulation.within(MINUTE, "joining", Meta::join(&self.simulation.host(), self.identity.clone())).await
    }

    fn client(&self) -> Voters {
        Voters::new(&self.simulation.host(), self.identity.cluster, &self.identity.voters)
    }
}

#[test]
fn a_store_that_has_only_the_history_that_was_given_up_serves_none_of_it() {
    check_seeds(0..10, async |simulation| {
        let site = Site::of(&simulation, 3).await;
        let backup = site.back_up();
        let span = site.start_and_write(1).await;
        let kept = site.back_up();
        site.restore(&backup);
        site.start_and_write(2).await;
        let other = site.back_up();

        // As docs/guarantees.md has it, under "Accepting a loss".
        let stray = simulation.pick(&[0, 1, 2]);
        site.restore(&kept);
        site.machines[stray].restore(&other[stray]);
        site.machines[stray].process("meta").disk().wipe();
        for machine in &site.machines {
            accept_loss(machine);
            machine.start();
        }
        // Readers begin with different copies.
        for _ in 0..6 {
            let store = Store::new(simulation.host(), site.join().await);
            assert!(store.read(span).await == Ok(pattern(1, 9000)), "the other history's bytes were served");
        }
    });
}

/// As when their disks are not mounted, and a script formats the folders that it finds empty. Only the operator's word
/// tells this from the next story.
#[test]
fn voters_that_are_all_formatted_by_mistake_are_stopped_and_go_on_with_their_disks_back() {
    check_seeds(0..20, async |simulation| {
        let site = Site::of(&simulation, simulation.pick(&[6, 7])).await;
        let meta = site.join().await;
        meta.execute(Increment).await;
        meta.leave().await;
        simulation.sleep(2 * SECOND).await;
        let real = site.back_up();
        site.found_again(false).await;
        site.machines[5..].iter().for_each(Machine::start);
        simulation.sleep(10 * SECOND).await;
        let count = simulation.within(MINUTE, "an answer", site.client().query(Count)).await;
        assert!(count.is_err(), "an empty cluster serves");

        site.machines.iter().for_each(Machine::cut_power);
        site.restore(&real[..5]);
        site.machines.iter().for_each(Machine::start);
        assert_eq!(simulation.within(MINUTE, "the count", site.client().query(Count)).await, Ok(1));
    });
}

#[test]
fn a_machine_of_a_former_founding_is_refused_and_stops_nothing() {
    check_seeds(0..20, async |simulation| {
        let site = Site::of(&simulation, 6).await;
        site.start_and_write(1).await;
        let (late, was_off) = (&site.machines[5], simulation.chance(0.5));
        if was_off {
            late.cut_power();
        }
        site.found_again(true).await;
        site.join().await;
        let files = late.process("store").disk().files();
        late.start();
        simulation.sleep(30 * SECOND).await;
        assert_eq!(site.client().query(Census).await.map(|health| health.ready_stores), Ok(5));
        assert_eq!(late.process("store").disk().files(), files);

        late.cut_power();
        late.process("store").disk().wipe();
        late.start();
        simulation.sleep(10 * SECOND).await;
        assert_eq!(site.client().query(Census).await.map(|health| health.ready_stores), Ok(6));
    });
}

#[test]
fn a_voter_of_a_former_founding_is_ignored_whichever_log_is_longer() {
    check_seeds(0..20, async |simulation| {
        let site = Site::of(&simulation, 5).await;
        let count = async |times| {
            let meta = site.join().await;
            for _ in 0..times {
                simulation.within(MINUTE, "counting", meta.execute(Increment)).await;
            }
            meta.leave().await;
        };
        count(simulation.pick(&[0, 300])).await;
        let former = site.back_up();
        site.found_again(true).await;
        count(100).await;

        let stray = simulation.pick(&[0, 1, 2, 3, 4]);
        site.machines[stray].cut_power();
        site.machines[stray].restore(&former[stray]);
        site.machines[stray].start();
        simulation.sleep(30 * SECOND).await;
        assert_eq!(simulation.within(MINUTE, "the count", site.client().query(Count)).await, Ok(100));
        count(1).await;
    });
}

/// Every start but the last is cut short, at any moment before or after the incarnation has begun.
#[test]
fn no_power_cut_loses_the_operators_word_and_a_late_voter_begins_no_second_incarnation() {
    check_seeds(0..30, async |simulation| {
        let site = Site::of(&simulation, 5).await;
        site.back_up();
        site.machines.iter().for_each(accept_loss);
        for _ in 0..simulation.pick(&[0, 1, 3]) {
            site.machines[1..].iter().for_each(Machine::start);
            simulation.sleep(SECOND * simulation.pick(&[1, 5, 20, 50, 100, 150, 200]) / 100).await;
            site.machines.iter().for_each(Machine::cut_power);
        }
        site.machines[1..].iter().for_each(Machine::start);
        let gaps = async || simulation.within(MINUTE, "the gaps", site.client().query(ListGaps)).await.unwrap();
        let first = gaps().await;
        assert!(!first.epochs.is_empty(), "the cluster serves without a jump");

        simulation.sleep(10 * SECOND).await;
        site.machines.iter().for_each(Machine::cut_power);
        site.machines.iter().for_each(Machine::start);
        simulation.sleep(20 * SECOND).await;
        assert_eq!(gaps().await, first);
        assert!(site.machines.iter().all(|machine| machine.process("meta").disk().contents("accept-loss").is_none()));
    });
}

#[test]
fn disks_that_go_back_within_an_incarnation_or_to_before_it_still_stop_the_cluster() {
    check_seeds(0..10, async |simulation| {
        let site = Site::of(&simulation, 3).await;
        let before = site.back_up();
        site.machines.iter().for_each(|machine| machine.process("meta").disk().plant("accept-loss"));
        site.start_and_write(1).await;
        let within = site.back_up();
        site.start_and_write(2).await;
        site.back_up();
        let stores = Vec::from_iter(site.machines.iter().map(|machine| machine.process("store").disk().image()));
        site.restore(if simulation.chance(0.5) { &before } else { &within });
        site.machines.iter().zip(&stores).for_each(|(machine, image)| machine.process("store").disk().restore(image));
        site.machines.iter().for_each(Machine::start);
        let count = simulation.within(MINUTE, "an answer", site.client().query(Count)).await;
        assert!(count.is_err_and(|rewound| !rewound.is_given_up));
    });
}

/// The restore forgets one machine, which is started with the others. Three voters cannot start until it has been emptied.
#[test]
fn a_machine_that_was_not_put_back_neither_stops_a_restore_nor_undoes_it() {
    check_seeds(0..30, async |simulation| {
        let size = simulation.pick(&[3, 5, 5]);
        let site = Site::of(&simulation, size).await;
        let backup = site.back_up();
        if simulation.chance(0.5) {
            site.machines.iter().for_each(accept_loss);
        }
        site.machines.iter().for_each(Machine::start);
        let meta = site.join().await;
        for _ in 0..10 {
            meta.execute(Increment).await;
        }
        meta.leave().await;
        simulation.sleep(2 * SECOND).await;
        let (later, stray) = (site.back_up(), simulation.pick(&Vec::from_iter(0..size)));
        site.restore(&backup);
        site.machines.iter().for_each(accept_loss);
        site.machines[stray].restore(&later[stray]);
        site.machines.iter().for_each(Machine::start);
        if size == 3 {
            simulation.sleep(20 * SECOND).await;
            site.machines[stray].cut_power();
            ["meta", "store"].into_iter().for_each(|role| site.machines[stray].process(role).disk().wipe());
            site.machines[stray].start();
        }
        for _ in 0..2 {
            assert_eq!(simulation.within(MINUTE, "the count", site.client().query(Count)).await, Ok(0));
            simulation.sleep(20 * SECOND).await;
        }
        assert_eq!(site.client().query(ListGaps).await.unwrap().epochs.len(), 1);
    });
}

/// However many were told, and whoever comes late or restarts, no voter is left out for good.
#[test]
fn voters_of_one_backup_all_go_on_though_only_some_have_the_operators_word() {
    check_seeds(0..250, async |simulation| {
        let size = simulation.pick(&[3, 5]);
        let mut site = Site::of(&simulation, size).await;
        site.back_up();
        simulation.shuffle(&mut site.machines);
        let (told, late) = (simulation.pick(&Vec::from_iter(1..=size)), simulation.pick(&[0, 1]));
        site.machines[..told].iter().for_each(accept_loss);
        site.machines[late..].iter().for_each(Machine::start);
        for machine in site.machines[late..].iter().filter(|_| simulation.chance(0.5)) {
            simulation.sleep(10 * SECOND).await;
            machine.process("meta").crash();
        }
        simulation.sleep(10 * SECOND).await;
        site.machines.iter().for_each(Machine::start);
        simulation.sleep(20 * SECOND).await;
        let gaps = simulation.within(MINUTE, "the gaps", site.client().query(ListGaps)).await.unwrap();
        assert!(2 * (told - late) <= size || !gaps.epochs.is_empty(), "the cluster serves without a jump");
        assert!(site.machines.iter().all(|machine| machine.process("meta").disk().contents("accept-loss").is_none()));
    });
}
