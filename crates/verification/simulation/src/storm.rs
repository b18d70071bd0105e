//! One seed's faults, kept within the budget of `docs/guarantees.md`.
//!
//! Crashes, pauses, cuts, slowness and power losses overlap freely. Disks are taken away from one zone at a time: another
//! zone's turn comes only once the cluster has been seen whole.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_runtime::Task;
use weir_runtime::faults::reached;
use weir_simulator::{DiskFaults, Limp, Machine, MachineImage, NetworkFaults, Process, Simulation};

use crate::ailment::Baseline;
use crate::{Ailment, Cluster, Hindrance, mangle};

const SECOND: Duration = Duration::from_secs(1);

/// Harms a process, or its machine, or everything.
type Fault = fn(&Storm, &Process);

const FAULTS: &[Fault] = &[
    |_, victim| victim.crash(),
    |_, victim| victim.machine().crash(),
    Storm::stop_process,
    Storm::pause_process,
    Storm::pause_machine,
    Storm::cut_power,
    Storm::cut_all_power,
    Storm::isolate,
    Storm::partition,
    Storm::cut_one_way,
    Storm::slow_link,
    Storm::hinder,
    Storm::sicken_disks,
    Storm::jump_clock,
    Storm::lose_disks,
    Storm::lose_disks,
    Storm::corrupt_files,
];

pub(crate) struct Storm {
    simulation: Simulation,
    cluster: Rc<Cluster>,
    /// Each seed has few kinds of fault, since with all at once most would hide each other.
    faults: Vec<Fault>,
    longest_fault: Duration,
    is_raging: Cell<bool>,
    cures: RefCell<Vec<Task>>,
    images: RefCell<BTreeMap<String, Vec<MachineImage>>>,
    disks: Cell<Disks>,
}

/// Whose disks may be harmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disks {
    /// Any one zone's.
    Whole,
    /// Only this zone's, until the cluster is whole.
    Lost { zone: usize },
    /// Only this zone's from now on, since nobody can tell when all its damage has been found.
    Corrupted { zone: usize },
}

impl Storm {
    pub(crate) fn draw(simulation: &Simulation, cluster: &Rc<Cluster>) -> Rc<Storm> {
        let share = simulation.pick(&[0.1, 0.3, 0.3, 1.0]);
        Rc::new(Storm {
            simulation: simulation.clone(),
            cluster: cluster.clone(),
            faults: FAULTS.iter().copied().filter(|_| simulation.chance(share)).collect(),
            longest_fault: SECOND * simulation.pick(&[1, 4, 4, 10, 200]),
            is_raging: Cell::new(false),
            cures: RefCell::default(),
            images: RefCell::default(),
            disks: Cell::new(Disks::Whole),
        })
    }

    /// Causes faults for `duration`, and then ends all but the loss of what was on disks.
    pub(crate) async fn rage(self: &Rc<Storm>, duration: Duration) {
        let simulation = &self.simulation;
        let longest_gap = duration / simulation.pick(&[2, 5, 15]);
        self.is_raging.set(true);
        self.disturb_frames();
        self.haunt_crash_points();
        let strike = async {
            loop {
                self.copy_disks();
                let is_burst = simulation.chance(0.3);
                simulation
                    .sleep(simulation.duration(Duration::ZERO..longest_gap / if is_burst { 50 } else { 1 }))
                    .await;
                if matches!(self.disks.get(), Disks::Lost { .. }) && !is_burst {
                    self.see_whether_whole().await;
                }
                let victim = self.choose_victim().await;
                self.strike(&victim);
            }
        };
        let _ = simulation.host().timeout(duration, join(strike, self.keep_slowing(longest_gap))).await;
        self.calm();
    }

    /// In some seeds, makes machines slow. It has a pace of its own, so as to take no turns from the other faults.
    async fn keep_slowing(&self, longest_gap: Duration) {
        let simulation = &self.simulation;
        if !simulation.chance(0.4) {
            return;
        }
        loop {
            simulation.sleep(simulation.duration(Duration::ZERO..longest_gap)).await;
            let victim = self.choose_victim().await.machine();
            let victims = if simulation.chance(0.1) { self.cluster.machines.clone() } else { vec![victim] };
            self.slow_down(victims, simulation.duration(Duration::ZERO..SECOND * simulation.pick(&[2, 10, 60])));
        }
    }

    fn slow_down(&self, machines: Vec<Machine>, length: Duration) {
        let (simulation, ailment) = (self.simulation.clone(), Ailment::draw(&self.simulation));
        tracing::info!("{:?} have {ailment} for {length:?}", machines.iter().map(Machine::name).collect::<Vec<_>>());
        reached(if ailment.flapping.is_some() { "a-machine-flaps" } else { "a-machine-limps" });
        let usual = Baseline { usage: machines[0].usage(), time: simulation.elapsed() };
        let afflicting = async move { ailment.afflict(&simulation, &machines, usual, length).await };
        self.cures.borrow_mut().push(self.simulation.host().spawn(afflicting));
    }

    /// Ends every fault that can be ended.
    pub(crate) fn calm(&self) {
        self.is_raging.set(false);
        self.cures.take();
        self.simulation.set_network_faults(NetworkFaults::default());
        self.simulation.heal();
        for machine in &self.cluster.machines {
            machine.set_disk_faults(DiskFaults::default());
            machine.set_link_delay(Duration::ZERO);
            machine.set_limp(Limp::default());
            machine.resume();
            machine.start();
        }
    }

    /// The machines of a zone that the cluster must be able to do without.
    fn dispensable_zone(&self) -> Vec<Machine> {
        let zone = match self.disks.get() {
            Disks::Whole => self.simulation.number(0..=self.cluster.shape.zones as u64 - 1) as usize,
            Disks::Lost { zone } | Disks::Corrupted { zone } => zone,
        };
        self.cluster.machines.iter().filter(|machine| self.cluster.zone_of(machine) == zone).cloned().collect()
    }

    /// Makes one zone slow until [`Storm::calm`].
    pub(crate) fn slow_zone_down(&self) {
        self.slow_down(self.dispensable_zone(), SECOND * 3600);
    }

    /// Makes some machines ill in turn, each for a moment, and then leaves one ill until [`Storm::calm`].
    pub(crate) async fn sicken_in_turn(&self) {
        let simulation = &self.simulation;
        reached("machines-fall-ill-in-turn");
        for _ in 0..simulation.pick(&[0, 0, 1, 3]) {
            let machine = self.any_machine();
            machine.set_link_delay(Duration::from_millis(400));
            simulation.sleep(SECOND * 3).await;
            machine.set_link_delay(Duration::ZERO);
        }
        let machine = simulation.pick(&self.dispensable_zone());
        if simulation.chance(0.25) {
            self.slow_down(vec![machine], SECOND * 3600);
        } else {
            Hindrance::draw(simulation).impose(simulation, &self.cluster, &machine);
        }
    }

    /// Takes one zone away, in one of several ways, until [`Storm::calm`].
    pub(crate) fn take_zone_away(&self) {
        let simulation = &self.simulation;
        let (zone, way) = (self.dispensable_zone(), simulation.number(0..=10));
        for machine in &zone {
            let others = || self.cluster.machines.iter().cloned().chain([simulation.machine("story")]);
            let sicken = |faults| {
                tracing::info!("the disks of {} sicken: {faults:?}", machine.name());
                machine.set_disk_faults(faults);
            };
            match way {
                0 | 1 => machine.cut_power(),
                2 => machine.wipe(),
                3 => machine.pause(),
                4 => simulation.isolate(machine),
                5 => simulation.partition(std::slice::from_ref(machine)),
                6 => others().for_each(|other| simulation.cut_one_way(machine, &other)),
                7 => others().for_each(|other| simulation.cut_one_way(&other, machine)),
                8 => sicken(DiskFaults { capacity: Some(0), ..DiskFaults::default() }),
                9 => sicken(DiskFaults { errors: 1.0, ..DiskFaults::default() }),
                _ => sicken(DiskFaults { delay: SECOND * 100, ..DiskFaults::default() }),
            }
        }
    }

    fn strike(&self, victim: &Process) {
        if !self.faults.is_empty() {
            self.simulation.pick(&self.faults)(self, victim);
        }
    }

    async fn choose_victim(&self) -> Process {
        let leader = if self.simulation.chance(0.25) { self.cluster.leading_voter().await } else { None };
        leader.unwrap_or_else(|| self.simulation.pick(&self.any_machine().processes()))
    }

    async fn see_whether_whole(&self) {
        if self.cluster.is_whole().await && matches!(self.disks.get(), Disks::Lost { .. }) {
            reached("whole-again-in-the-storm");
            self.disks.set(Disks::Whole);
        }
    }

    fn disturb_frames(&self) {
        let simulation = &self.simulation;
        let rate = simulation.pick(&[0.0, 0.001, 0.003, 0.02]);
        let some = || if simulation.chance(0.5) { rate } else { 0.0 };
        let (longest_delay, repeat) = (self.longest_fault.max(SECOND * 5), some() * 5.0);
        simulation.set_network_faults(NetworkFaults {
            delay: some(),
            loss: some(),
            reset: some(),
            repeat,
            longest_delay,
        });
    }

    /// Strikes at some of the crash points. One that is passed often is struck hardly more than a rare one.
    fn haunt_crash_points(self: &Rc<Storm>) {
        let (storm, share) = (Rc::downgrade(self), self.simulation.pick(&[0.0, 0.03, 0.1, 0.2]));
        let visits = RefCell::new(BTreeMap::new());
        self.simulation.on_crash_point(move |name, victim| {
            let Some(storm) = storm.upgrade().filter(|storm| storm.is_raging.get()) else { return };
            // A backup runs outside the cluster, and has faults of its own.
            if name.starts_with("backup-") {
                return;
            }
            let mut visits = visits.borrow_mut();
            let count = visits.entry(name).or_insert_with(|| storm.simulation.chance(share).then_some(2.0));
            let Some(count) = count else { return };
            *count += 1.0;
            if storm.simulation.chance(1.0 / *count) {
                tracing::info!("a fault strikes at {name}");
                if storm.simulation.chance(0.3) { victim.crash() } else { storm.strike(victim) }
            }
        });
    }

    fn any_machine(&self) -> Machine {
        self.simulation.pick(&self.cluster.machines)
    }

    fn cure_later<T: Clone + 'static>(&self, patient: &T, cure: impl FnOnce(&T) + 'static) {
        let (simulation, patient) = (self.simulation.clone(), patient.clone());
        let delay = simulation.duration(Duration::ZERO..self.longest_fault / simulation.pick(&[1, 1, 10]));
        self.cures.borrow_mut().push(self.simulation.host().spawn(async move {
            simulation.sleep(delay).await;
            cure(&patient);
        }));
    }

    fn stop_process(&self, victim: &Process) {
        victim.stop();
        self.cure_later(victim, Process::start);
    }

    fn pause_process(&self, victim: &Process) {
        victim.pause();
        self.cure_later(victim, Process::resume);
    }

    fn pause_machine(&self, victim: &Process) {
        victim.machine().pause();
        self.cure_later(&victim.machine(), Machine::resume);
    }

    fn cut_power(&self, victim: &Process) {
        victim.machine().cut_power();
        self.cure_later(&victim.machine(), Machine::start);
    }

    fn cut_all_power(&self, _: &Process) {
        self.cluster.machines.iter().for_each(|machine| self.cut_power(&machine.processes()[0]));
    }

    fn reconnect_later(&self, machine: &Machine) {
        let simulation = self.simulation.clone();
        self.cure_later(machine, move |machine| simulation.reconnect(machine));
    }

    fn isolate(&self, victim: &Process) {
        self.simulation.isolate(&victim.machine());
        self.reconnect_later(&victim.machine());
    }

    /// Clients still reach both sides.
    fn partition(&self, victim: &Process) {
        let mut side = vec![victim.machine()];
        side.extend(self.simulation.chance(0.5).then(|| self.any_machine()));
        self.simulation.partition(&side);
        side.iter().for_each(|machine| self.reconnect_later(machine));
    }

    fn cut_one_way(&self, victim: &Process) {
        let (simulation, machine) = (&self.simulation, victim.machine());
        let (is_outward, share) = (simulation.chance(0.5), simulation.pick(&[0.3, 1.0]));
        for other in self.cluster.machines.iter().filter(|_| simulation.chance(share)) {
            let (from, to) = if is_outward { (&machine, other) } else { (other, &machine) };
            simulation.cut_one_way(from, to);
        }
        self.reconnect_later(&machine);
    }

    fn hinder(&self, victim: &Process) {
        let simulation = self.simulation.clone();
        Hindrance::draw(&simulation).impose(&simulation, &self.cluster, &victim.machine());
        self.cure_later(&victim.machine(), move |machine| Hindrance::lift(&simulation, machine));
    }

    fn slow_link(&self, victim: &Process) {
        victim.machine().set_link_delay(Duration::from_millis(self.simulation.pick(&[20, 200, 1000])));
        self.cure_later(&victim.machine(), |machine| machine.set_link_delay(Duration::ZERO));
    }

    fn sicken_disks(&self, victim: &Process) {
        let (simulation, sound) = (&self.simulation, DiskFaults::default());
        let faults = match simulation.number(0..=2) {
            0 => DiskFaults { delay: Duration::from_millis(simulation.pick(&[50, 500, 5000])), ..sound },
            1 => DiskFaults { errors: simulation.pick(&[0.05, 0.3, 1.0]), ..sound },
            _ => DiskFaults { capacity: Some(simulation.number(0..=100_000)), ..sound },
        };
        tracing::info!("the disks of {} sicken: {faults:?}", victim.machine().name());
        victim.machine().set_disk_faults(faults);
        self.cure_later(&victim.machine(), move |machine| machine.set_disk_faults(sound));
    }

    fn jump_clock(&self, victim: &Process) {
        let most_ms = self.simulation.pick(&[10_000, 10_000_000, 30 * 86_400_000]);
        victim.machine().jump_clock(self.simulation.number(0..=2 * most_ms) as i64 - most_ms as i64);
    }

    fn copy_disks(&self) {
        let machine = self.any_machine();
        self.images.borrow_mut().entry(machine.name().to_owned()).or_default().push(machine.image());
    }

    /// The zone of `machine`, if the budget allows harm to its disks.
    fn spare_zone(&self, machine: &Machine) -> Option<usize> {
        let is_allowed = |zone: &usize| match self.disks.get() {
            Disks::Whole => self.cluster.shape.zones >= 3,
            Disks::Lost { zone: harmed } | Disks::Corrupted { zone: harmed } => *zone == harmed,
        };
        Some(self.cluster.zone_of(machine)).filter(is_allowed)
    }

    /// Lets the disks of `machine` be given up at any time from now on, if the budget allows that.
    pub(crate) fn may_give_up(&self, machine: &Machine) -> bool {
        self.spare_zone(machine).inspect(|&zone| self.disks.set(Disks::Corrupted { zone })).is_some()
    }

    /// The machine comes back with empty disks, or with any earlier copy of them.
    fn lose_disks(&self, victim: &Process) {
        let machine = victim.machine();
        let Some(zone) = self.spare_zone(&machine) else { return };
        if self.disks.get() == Disks::Whole {
            self.disks.set(Disks::Lost { zone });
        }
        let images = self.images.borrow();
        let earlier = images.get(machine.name()).filter(|_| self.simulation.chance(0.7));
        reached(if earlier.is_some() { "old-disks" } else { "empty-disks" });
        machine.restore(&earlier.map(|images| self.simulation.pick(images)).unwrap_or_default());
        self.cure_later(&machine, Machine::start);
    }

    fn corrupt_files(&self, victim: &Process) {
        let machine = victim.machine();
        let Some(zone) = self.spare_zone(&machine) else { return };
        self.disks.set(Disks::Corrupted { zone });
        for disk in machine.processes().iter().map(Process::disk) {
            for (name, _) in disk.files().iter().filter(|_| self.simulation.chance(0.5)) {
                disk.damage(name, |bytes| mangle(&self.simulation, bytes));
                // A voter whose journal has lost its name is one with an empty disk, which other faults make.
                if is_sound_name_of_store(name) && self.simulation.chance(0.2) {
                    reached("name-damaged");
                    disk.flip_bit_of_name(name);
                }
            }
        }
    }
}

/// A name that is damaged twice cannot be given back, and a store leaves such a file alone.
fn is_sound_name_of_store(name: &str) -> bool {
    weir_store::copy_of_file(name).is_some() || weir_meta::CheckedNames::BOOKMARKS.stem(name).is_some()
}
