//! Hundreds of pre-committed transactions, finished through crashes while readers watch.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::sessions::Role;
use weir_ledger::{Epoch, EpochDescription, Generation};
use weir_simulator::{NetworkFaults, Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, check_job};

const EPOCHS: [u64; 5] = [1, 2, 5, 6, 9];
const WRITERS: u32 = 100;

#[test]
fn five_hundred_transactions_survive_a_crash_before_and_after_every_commit() {
    check_seeds(0..2, async |simulation| {
        let story = Story::prepare(&simulation).await;
        let (passed, committing) = (RefCell::new(BTreeSet::new()), Rc::clone(&story.committing));
        simulation.on_crash_point(move |name, process| {
            if process.name() == "coordinator" && passed.borrow_mut().insert((name, committing.get())) {
                process.crash();
            }
        });
        story.finish().await;
        assert!(story.cluster.machines[0].process("coordinator").starts() > 1000);
    });
}

#[test]
fn five_hundred_transactions_survive_power_cuts_and_a_bad_network() {
    check_seeds(0..16, under_random_faults);
}

pub async fn under_random_faults(simulation: Simulation) {
    let story = Story::prepare(&simulation).await;
    simulation.set_network_faults(NetworkFaults::each(0.002));
    let (machines, chooser) = (story.cluster.machines.clone(), simulation.clone());
    simulation.on_crash_point(move |name, process| match chooser.number(0..=299) {
        _ if !name.starts_with("ledger-") => {}
        0 => machines.iter().for_each(|machine| machine.cut_power()),
        1..=2 => chooser.pick(&machines).cut_power(),
        3..=8 => process.crash(),
        _ => {}
    });
    let (machines, host) = (story.cluster.machines.clone(), simulation.host());
    let _electrician = simulation.host().spawn(async move {
        loop {
            host.sleep(4 * SECOND).await;
            machines.iter().for_each(|machine| machine.start());
        }
    });
    story.finish().await;
}

#[test]
fn prepared_transactions_outlast_an_outage_of_thirty_days() {
    const OUTAGE: Duration = Duration::from_secs(30 * 24 * 60 * 60);
    check_seeds(0..4, async |simulation| {
        simulation.set_time_limit(2 * OUTAGE);
        let story = Story::prepare(&simulation).await;
        story.cluster.machines.iter().for_each(|machine| machine.cut_power());
        simulation.sleep(OUTAGE).await;
        story.cluster.machines.iter().for_each(|machine| machine.start());
        // Long enough for the writers' sessions to end, and for all that they merely held to be deleted.
        simulation.sleep(300 * SECOND).await;
        story.finish().await;
    });
}

struct Story {
    simulation: Simulation,
    cluster: Cluster,
    /// Stands for the checkpoints that completed.
    decided: Rc<[EpochDescription]>,
    /// The epoch and writer whose commit the coordinator is at.
    committing: Rc<Cell<(Epoch, u32)>>,
}

impl Story {
    /// Leaves 500 transactions that must be committed, and some more that must not.
    async fn prepare(simulation: &Simulation) -> Story {
        let cluster = Cluster::start(simulation, 5, None).await;
        let writer = simulation.machine("writers").client("writer");
        let preparing = cluster.clone();
        let host = writer.host();
        let decided = writer.host().spawn(async move {
            let client = preparing.client_on(host).await;
            client.declare_job().await;
            let mut decided = Vec::new();
            for (epoch, previous) in EPOCHS.into_iter().zip([0].into_iter().chain(EPOCHS)) {
                decided.push(client.prepare(1, epoch, previous, WRITERS).await);
            }
            client.prepare(1, 10, 9, WRITERS / 2).await;
            decided
        });
        let decided = decided.await.into();
        writer.stop();
        Story { simulation: simulation.clone(), cluster, decided, committing: Rc::default() }
    }

    async fn finish(&self) {
        let latest_seen = Rc::new(Cell::new(Epoch(0)));
        let readers_done = Rc::new(RefCell::new(BTreeSet::new()));
        for (index, machine) in self.cluster.machines.iter().enumerate() {
            let (decided, latest_seen, done) = (self.decided.clone(), latest_seen.clone(), readers_done.clone());
            self.cluster.run(machine, "reader", Role::Worker, async move |host, client| {
                let mut checked = None;
                loop {
                    let seen_before = latest_seen.get();
                    let snapshot = client.reader.snapshot().await;
                    assert!(snapshot.epoch() >= seen_before, "{seen_before} has disappeared");
                    latest_seen.set(latest_seen.get().max(snapshot.epoch()));
                    if checked.replace(snapshot.version()) != Some(snapshot.version()) {
                        check_job(&snapshot, &decided).await;
                    }
                    if snapshot.epoch() == Epoch(9) {
                        done.borrow_mut().insert(index);
                    }
                    host.sleep(SECOND / 10).await;
                }
            });
        }
        let recovered = self.start_coordinator();
        let is_over = || recovered.get() && readers_done.borrow().len() == self.cluster.machines.len();
        self.simulation.until(1800 * SECOND, "every reader to see the last epoch", is_over).await;

        let client = self.cluster.client(&self.simulation).await;
        assert_eq!(client.ledger.list_prepared().await, []);
        check_job(&client.reader.snapshot().await, &self.decided).await;
    }

    fn start_coordinator(&self) -> Rc<Cell<bool>> {
        let (recovered, generation) = (Rc::new(Cell::new(false)), Cell::new(1));
        let (done, decided, committing) = (recovered.clone(), self.decided.clone(), self.committing.clone());
        let newest_first = self.simulation.seed() % 2 == 1;
        self.cluster.run(&self.cluster.machines[0], "coordinator", Role::Coordinator, async move |_, client| {
            generation.set(generation.get() + 1);
            client.ledger.fence(Generation(generation.get())).await.unwrap();
            commit_one_by_one(&client, &decided, newest_first, &committing).await;
            client.ledger.abort(&client.ledger.list_prepared().await).await.unwrap();
            done.set(true);
        });
        recovered
    }
}

async fn commit_one_by_one(client: &Client, decided: &[EpochDescription], newest_first: bool, at: &Cell<(Epoch, u32)>) {
    let prepared = client.ledger.list_prepared().await;
    let mut epochs: Vec<_> = decided.iter().collect();
    if newest_first {
        epochs.reverse();
    }
    for epoch in epochs {
        // The one that was being committed at the crash is repeated, whether or not it got through.
        let interrupted = at.get();
        for id in epoch.transactions.iter().filter(|id| prepared.contains(id) || (id.epoch, id.writer) == interrupted) {
            at.set((id.epoch, id.writer));
            client.ledger.commit(epoch, &[*id]).await.unwrap();
        }
    }
}
