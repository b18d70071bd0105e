//! Voters and clients under random faults. The clients share a counter, which shows any command that is lost,
//! repeated or reordered, and any stale read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::counter::{Count, Increment};
use weir_meta::{Ended, Identity, Meta, SimulatedVoters, Urgency};
use weir_runtime::Host;
use weir_simulator::{DiskFaults, Machine, MachineImage, NetworkFaults, PlantedBug, Simulation, check_seeds, simulate};

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The sound run has as many as the planted bugs may take, or a real bug as rare as those could pass it.
const SEEDS: u64 = 10_000;

/// `WEIR_META_SEEDS` asks for a longer campaign.
#[test]
fn every_command_applies_once_and_no_read_is_stale() {
    let seeds = std::env::var("WEIR_META_SEEDS").map_or(SEEDS, |count| count.parse().expect("a number of seeds"));
    let summary = check_seeds(0..seeds, story);
    println!("{summary:#?}");
    let rare_states = [
        "meta-command-repeated",
        "meta-settled-command-returns",
        "leader-resets-follower",
        "voter-asks-for-lower-floor",
        "voter-asks-again-for-pieces",
        "voter-cuts-journal",
        "voter-fetches-more-pieces",
        "voter-refuses-below-floor",
        "voter-superseded",
        "voter-takes-snapshot",
    ];
    for state in rare_states.into_iter().filter(|_| summary.passed > 1) {
        assert!(summary.reached.contains_key(state), "no seed reached {state}");
    }
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, symptom) in [
        ("meta-skips-sync", "has gone backwards"),
        ("voter-skips-catch-up", "has gone backwards"),
        ("voter-counts-old-incarnation", "out of range [last_index"),
        ("meta-applies-twice", "after only"),
        ("meta-reads-unconfirmed", "had been seen"),
        ("voter-takes-piece-out-of-turn", "another version of Weir"),
        ("voter-applies-while-restoring", "applied in order"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..SEEDS, story);
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(simulate(seed, story).trace_hash, simulate(seed, story).trace_hash);
    }
}

async fn story(simulation: Simulation) {
    let count = simulation.pick(&[3, 5, 5]);
    let machines: Vec<_> = (0..count).map(|slot| simulation.machine(&format!("m{slot}"))).collect();
    let voters = SimulatedVoters::start(&simulation, &machines).await;
    let counter = Rc::new(Counter { gives_up: simulation.chance(0.3), ..Counter::default() });
    let clients: Vec<_> = (0..count).map(|index| simulation.machine(&format!("c{index}"))).collect();
    for (index, machine) in clients.iter().enumerate() {
        let (counter, identity) = (counter.clone(), voters.tool());
        // A client that only reads stays with a deposed leader for as long as that answers.
        machine.run("client", async move |host| counter.work(&host, identity.clone(), index % 2 == 0).await);
    }
    let images = machines.iter().map(|machine| vec![machine.image()]).collect();
    let mut nemesis = Nemesis { simulation: &simulation, voters: &voters, machines, clients, images, damaged: None };
    for _ in 0..simulation.number(5..=30) {
        nemesis.strike().await;
        simulation.sleep(milliseconds(simulation.pick(&[0, 5, 100, 500, 2000]))).await;
    }
    nemesis.heal();
    // Healing everything would hide a stall that only the last voter could clear.
    let dead = (count == 5).then(|| simulation.pick(&nemesis.machines));
    dead.iter().for_each(Machine::stop);
    counter.is_closing.set(true);
    let meta =
        simulation.within(milliseconds(30_000), "recovering", Meta::join(&simulation.host(), voters.tool())).await;
    simulation.until(milliseconds(30_000), "the last commands", || counter.under_way.get() == 0).await;
    dead.iter().for_each(Machine::start);
    simulation.within(milliseconds(30_000), "becoming whole", voters.whole()).await;
    simulation.within(milliseconds(30_000), "the last read", counter.read(&meta)).await;
}

/// What the clients have been told, all together.
#[derive(Default)]
struct Counter {
    gives_up: bool,
    is_closing: Cell<bool>,
    begun: Cell<u64>,
    under_way: Cell<u64>,
    highest: Cell<u64>,
    taken: RefCell<BTreeSet<u64>>,
}

impl Counter {
    async fn work(&self, host: &Host, identity: Identity, writes: bool) {
        let meta = Meta::join(host, identity).await;
        let lane = async || {
            while !self.is_closing.get() {
                let limit = milliseconds(if self.gives_up { host.random() % 2000 } else { u64::from(u32::MAX) });
                let _ = if writes && host.random().is_multiple_of(2) {
                    host.timeout(limit, self.increment(&meta)).await
                } else {
                    host.timeout(limit, self.read(&meta)).await
                };
                host.sleep(milliseconds(host.random() % 300)).await;
            }
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            ended = meta.ended() => assert!(matches!(ended, Ended::Expired(_)), "{ended}"),
            _ = futures::future::join(lane(), lane()) => {}
        }
    }

    async fn increment(&self, meta: &Meta) {
        let before = self.highest.get();
        self.begun.update(|begun| begun + 1);
        let _under_way = UnderWay::new(&self.under_way);
        let urgency = if before.is_multiple_of(3) { Urgency::CanWait } else { Urgency::AtOnce };
        let value = meta.execute_with(urgency, Increment).await;
        assert!(value > before, "a command took {value} after {before} had been seen");
        assert!(self.taken.borrow_mut().insert(value), "two commands took {value}");
        self.saw(value);
    }

    async fn read(&self, meta: &Meta) {
        let before = self.highest.get();
        let value = meta.query(Count).await;
        assert!(value >= before, "a read gave {value} after {before} had been seen");
        self.saw(value);
    }

    fn saw(&self, value: u64) {
        assert!(value <= self.begun.get(), "the counter is {value} after only {} commands", self.begun.get());
        self.highest.update(|highest| highest.max(value));
    }
}

struct UnderWay<'a>(&'a Cell<u64>);

impl UnderWay<'_> {
    fn new(count: &Cell<u64>) -> UnderWay<'_> {
        count.update(|count| count + 1);
        UnderWay(count)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}

/// Overlaps faults freely, except that one voter at a time has lost data.
struct Nemesis<'a> {
    simulation: &'a Simulation,
    voters: &'a SimulatedVoters,
    machines: Vec<Machine>,
    clients: Vec<Machine>,
    images: Vec<Vec<MachineImage>>,
    damaged: Option<usize>,
}

impl Nemesis<'_> {
    async fn strike(&mut self) {
        let simulation = self.simulation;
        let statuses = self.voters.observer().status(milliseconds(20)).await;
        for slot in (0..statuses.len()).filter(|&slot| statuses[slot].is_some_and(|status| status.has_gone_back)) {
            assert_eq!(Some(slot), self.damaged, "a sound disk is taken for an old one");
        }
        self.damaged.take_if(|&mut slot| statuses[slot].is_some_and(|status| !status.is_catching_up));
        let leader = statuses.iter().position(|status| status.is_some_and(|status| status.is_leader));
        let any = simulation.number(0..=self.machines.len() as u64 - 1) as usize;
        let slot = leader.filter(|_| simulation.chance(0.4)).unwrap_or(any);
        let machine = self.machines[slot].clone();
        match simulation.number(0..=19) {
            0 => machine.crash(),
            1 => machine.pause(),
            2 => machine.cut_power(),
            3 => {
                self.machines.iter().for_each(Machine::cut_power);
                self.machines.iter().filter(|_| simulation.chance(0.9)).for_each(Machine::start);
            }
            4 => {
                let mut side: Vec<_> = self.clients.iter().filter(|_| simulation.chance(0.5)).cloned().collect();
                side.push(machine);
                simulation.partition(&side);
            }
            5 => simulation.cut_one_way(&machine, &simulation.pick(&self.machines)),
            6 => simulation.set_network_faults(NetworkFaults::each(simulation.pick(&[0.001, 0.01, 0.05]))),
            7 => {
                let (delay, errors) = (milliseconds(simulation.pick(&[10, 300, 5000])), simulation.pick(&[0.0, 0.1]));
                machine.set_disk_faults(DiskFaults { delay, errors, capacity: None });
            }
            8 => {
                let points = ["before-append", "after-append", "before-replace", "during-replace", "after-replace"];
                let point = format!("meta-{}", simulation.pick(&points));
                simulation.at_crash_point(&point, |process| {
                    process.machine().cut_power();
                    process.machine().start();
                });
            }
            9 => self.images[slot].push(machine.image()),
            10 => machine.jump_clock(simulation.pick(&[-86_400_000, 86_400_000])),
            11..=13 => self.damage(self.damaged.unwrap_or(slot)),
            14 => self.hide_a_commit().await,
            _ => self.heal(),
        }
    }

    fn damage(&mut self, slot: usize) {
        self.damaged = Some(slot);
        let (machine, disk) = (&self.machines[slot], self.voters.processes()[slot].disk());
        machine.stop();
        match self.simulation.number(0..=2) {
            0 => machine.wipe(),
            1 => machine.restore(&self.simulation.pick(&self.images[slot])),
            _ => disk.files().iter().for_each(|(name, _)| disk.flip_bit(name)),
        }
        machine.start();
    }

    /// A bare majority commits. Then one of it forgets, and the rest of it vanish.
    async fn hide_a_commit(&mut self) {
        self.heal();
        let mut slots: Vec<_> = (0..self.machines.len()).collect();
        self.simulation.shuffle(&mut slots);
        let victim = self.damaged.unwrap_or(slots[0]);
        let others: Vec<_> =
            slots.into_iter().filter(|&slot| slot != victim).map(|slot| &self.machines[slot]).collect();
        let (witnesses, laggards) = others.split_at(others.len() / 2);
        laggards.iter().for_each(|machine| self.simulation.isolate(machine));
        self.simulation.sleep(milliseconds(3000)).await;
        witnesses.iter().for_each(|machine| machine.cut_power());
        laggards.iter().for_each(|machine| machine.crash());
        self.simulation.heal();
        self.damage(victim);
        self.simulation.sleep(milliseconds(3000)).await;
    }

    fn heal(&self) {
        self.simulation.heal();
        self.simulation.set_network_faults(NetworkFaults::default());
        for machine in &self.machines {
            machine.set_disk_faults(DiskFaults::default());
            machine.resume();
            machine.start();
        }
    }
}
