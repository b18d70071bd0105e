//! An operator who changes the cluster's shape, and the supervisors' part in that.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::Command;
use weir_catalog::extents::LoadOf;
use weir_catalog::job::CurrentCoordinator;
use weir_catalog::plan::{Change, ChangePlan, Duty, Plan, PlanRevision, PlannedMachine, ReadPlan, Refusal, Restarted};
use weir_catalog::sessions::{NodeId, Role};
use weir_engine::report::{JobReport, inspect};
use weir_meta::{Identity, Meta, Voters};
use weir_runtime::faults::reached;
use weir_runtime::{Host, Task};
use weir_simulator::{Machine, Simulation};

use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);
/// Within this, all that was asked for must be done once no fault is in force. A restart takes a turn for each zone.
const EVENTUALLY: Duration = Duration::from_secs(300);

/// Changes the shape of a cluster whose [`Shape::is_changeable`](crate::Shape::is_changeable).
pub struct Operator {
    pub(crate) simulation: Simulation,
    pub(crate) cluster: Rc<Cluster>,
    _restarting: Vec<Task<Infallible>>,
}

impl Operator {
    /// How many workers a machine has room for.
    pub const MOST_WORKERS: u16 = 4;

    /// An operator of `cluster`, whose machines take their turns in rolling restarts for as long as this lives.
    pub fn new(simulation: &Simulation, cluster: &Rc<Cluster>) -> Operator {
        let operator =
            || Operator { simulation: simulation.clone(), cluster: cluster.clone(), _restarting: Vec::new() };
        let turns =
            cluster.machines.iter().map(|machine| simulation.host().spawn(operator().take_turns(machine.clone())));
        Operator { _restarting: turns.collect(), ..operator() }
    }

    /// Asks for a change, and does not wait for it to be carried out.
    pub async fn ask(&self, change: Change) -> Result<Plan, Refusal> {
        tracing::info!("the operator asks for {change}");
        self.execute(ChangePlan(change)).await
    }

    /// Asks for random changes, without waiting for any, and often gives up before it is answered.
    pub(crate) async fn meddle(&self, longest_gap: Duration) -> Infallible {
        let simulation = &self.simulation;
        loop {
            simulation.sleep(simulation.duration(Duration::ZERO..longest_gap / simulation.pick(&[1, 1, 20]))).await;
            let patience = simulation.duration(Duration::ZERO..SECOND * 5 / simulation.pick(&[1, 1, 1, 200]));
            if let Ok(Err(_)) = simulation.host().timeout(patience, self.ask(self.draw_change())).await {
                reached("change-is-refused");
            }
        }
    }

    /// Adds each newcomer that still waits, within `longest_gap` of the last, and lets it start some time after that.
    pub(crate) async fn add_newcomers(&self, longest_gap: Duration) {
        let Operator { simulation, cluster, .. } = self;
        for (place, machine) in cluster.machines.iter().enumerate().filter(|(_, it)| cluster.is_waiting(it)) {
            simulation.sleep(simulation.duration(Duration::ZERO..longest_gap)).await;
            let planned = PlannedMachine { workers: simulation.pick(&[0, 1, 2]), ..cluster.planned(place) };
            match self.ask(Change::Add(planned)).await {
                // It was added before, and has been drained and removed since.
                Ok(_) | Err(Refusal::NameTaken(_)) => reached("machine-is-added"),
                Err(refusal) => panic!("cannot add {}: {refusal}", machine.name()),
            }
            simulation.sleep(simulation.duration(Duration::ZERO..longest_gap / simulation.pick(&[1, 100]))).await;
            cluster.let_in(machine);
        }
    }

    pub(crate) fn draw_change(&self) -> Change {
        let simulation = &self.simulation;
        let name = simulation.pick(&self.cluster.machines).name().to_owned();
        match simulation.number(0..=11) {
            0..=3 => Change::Rescale(simulation.number(1..=9) as u32),
            4..=6 => Change::Drain(name),
            7..=8 => Change::Undrain(name),
            9 => Change::Remove(self.cluster.machines.last().expect("a cluster has a machine").name().to_owned()),
            10 => Change::Restart,
            _ => Change::CancelRestart,
        }
    }

    /// Demands that the cluster comes to be just as its plan wants it. No fault may be in force.
    pub async fn expect_done(&self) -> JobReport {
        self.expect_plan_done().await.1
    }

    /// Like [`Operator::expect_done`], and also gives that plan.
    pub(crate) async fn expect_plan_done(&self) -> (Plan, JobReport) {
        let watch = async {
            loop {
                match self.check_done().await {
                    Ok(done) => return done,
                    Err(remaining) => tracing::debug!("the plan is not carried out: {remaining}"),
                }
                self.simulation.sleep(SECOND / 10).await;
            }
        };
        self.simulation.within(EVENTUALLY, "the plan to be carried out", watch).await
    }

    async fn check_done(&self) -> Result<(Plan, JobReport), &'static str> {
        let check = |is_done: bool, remaining| if is_done { Ok(()) } else { Err(remaining) };
        let (cluster, plan) = (&self.cluster, self.cluster.query(ReadPlan).await);
        check(plan.is_enacted() && plan.restart.is_none(), "it is not in force")?;
        check(plan.membership.members.iter().all(|member| member.predecessor.is_none()), "a vote is moving")?;
        for machine in plan.wanted.machines.iter().filter(|machine| machine.duty != Duty::Serving) {
            check(cluster.query(LoadOf(machine.name.clone())).await.copies == 0, "a drained store has copies")?;
        }
        let coordinator = cluster.query(CurrentCoordinator).await.ok_or("there is no coordinator")?;
        check(!plan.wanted.stands_back(&coordinator.node.machine), "a drained machine coordinates")?;
        let (host, address) = (self.simulation.host(), coordinator.address.expect("a coordinator has an address"));
        let report = inspect(&host, cluster.tool().cluster.realm(), address, SECOND).await.ok_or("no report")?;
        let wanted = cluster.machines.iter().flat_map(|machine| {
            let workers = plan.workers_of(machine.name()).unwrap_or(cluster.founding_workers(machine));
            (0..workers.into()).map(|index| NodeId {
                machine: machine.name().into(),
                role: Role::Worker,
                index,
                job: Default::default(),
            })
        });
        let running: BTreeSet<_> = report.workers.iter().map(|worker| worker.name.clone()).collect();
        check(running == wanted.map(|node| node.to_string()).collect(), "the job runs on other workers")?;
        Ok((plan, report))
    }

    /// Restarts `machine` as its supervisor would.
    async fn take_turns(self, machine: Machine) -> Infallible {
        loop {
            self.simulation.sleep(SECOND / 2).await;
            let Some(restart) = self.cluster.query(ReadPlan).await.restart_due(machine.name()) else { continue };
            if !self.cluster.is_whole().await {
                continue;
            }
            reached("machine-restarts-in-turn");
            machine.crash();
            while !self.cluster.is_whole().await {
                self.simulation.sleep(SECOND / 2).await;
            }
            let report = self.execute(Restarted { machine: machine.name().to_owned(), restart });
            _ = self.simulation.host().timeout(SECOND * 10, report).await;
        }
    }

    async fn execute<C: Command>(&self, command: C) -> C::Reply {
        Meta::join(&self.simulation.host(), self.cluster.tool()).await.execute(command).await
    }
}

/// A supervisor's part for one worker, which runs only while the plan has a place for it.
pub(crate) struct Place {
    is_founding: bool,
    is_wanted: Cell<bool>,
}

impl Place {
    pub fn new(is_founding: bool) -> Place {
        Place { is_founding, is_wanted: Cell::new(is_founding) }
    }

    /// Runs `worker` once it is wanted, and ends it when it is not. Now and then it starts from an old disk's plan.
    pub async fn keep<T>(&self, host: &Host, identity: &Identity, worker: impl Future<Output = T>) -> Option<T> {
        if host.random().is_multiple_of(4) {
            self.is_wanted.set(self.is_founding);
        }
        let voters = Voters::new(host, identity.cluster, &identity.voters);
        if !self.is_wanted.get() {
            self.until(true, &voters, identity).await;
        }
        tokio::select! {
            biased;
            () = self.until(false, &voters, identity) => None,
            outcome = worker => Some(outcome),
        }
    }

    async fn until(&self, is_wanted: bool, voters: &Voters, identity: &Identity) {
        loop {
            let plan = voters.query(ReadPlan).await.unwrap_or_else(|rewound| panic!("{rewound}"));
            let spare = plan.has_spare_worker(&identity.machine).into();
            let workers = plan.workers_of(&identity.machine).map(|workers| workers.max(spare));
            self.is_wanted.set(workers.map_or(self.is_founding, |workers| identity.index < workers.into()));
            if self.is_wanted.get() == is_wanted {
                return;
            }
            _ = voters.watch(PlanRevision, &plan.revision).await;
        }
    }
}
