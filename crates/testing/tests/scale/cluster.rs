//! A large simulated cluster, in which every message takes time at both of its ends.

use std::time::Duration;

use weir::{Job, Launch, Settings};
use weir_catalog::sessions::Role;
use weir_engine::report::{JobReport, inspect};
use weir_simulator::{Machine, Simulation, Traffic};
use weir_store::SimulatedCluster;

const WORKERS_PER_MACHINE: usize = 8;
const CORES: u32 = 4;
pub const VOTERS: usize = 5;
const ZONES: usize = 5;
const MESSAGE_COST: Duration = Duration::from_micros(300);
const LINK_DELAY: Duration = Duration::from_micros(250);
const COORDINATOR_PORT: u16 = 7100;
const FIRST_WORKER_PORT: u16 = 7200;
const POLL: Duration = Duration::from_millis(500);

pub struct Cluster {
    pub simulation: Simulation,
    pub base: SimulatedCluster,
    pub coordinator: Machine,
}

impl Cluster {
    /// A cluster that has all the workers that it should.
    pub async fn start(simulation: &Simulation, workers: usize, records_a_second: i64) -> Cluster {
        Cluster::start_part(simulation, workers, Settings { workers, ..Settings::default() }, records_a_second).await
    }

    /// Voters and the coordinator have machines without workers, where one thread pays for all messages.
    pub async fn start_part(
        simulation: &Simulation,
        workers: usize,
        settings: Settings,
        records_a_second: i64,
    ) -> Cluster {
        let machines = VOTERS + workers.div_ceil(WORKERS_PER_MACHINE);
        let base = SimulatedCluster::start_with(simulation, weir_store::Settings::new(machines, ZONES)).await;
        base.found(settings.to_catalog(&Default::default())).await;
        let cluster = Cluster { simulation: simulation.clone(), base, coordinator: simulation.machine("coordinator") };
        let job = Job::new(move |pipeline| crate::scale::job::lay_out(pipeline, records_a_second));
        let launch = |machine: &Machine, role, index: usize, port| {
            let identity = cluster.base.voters.identity(machine, role, index as u32, Some(port));
            let launch = Launch {
                identity,
                kafka: Vec::new(),
                workers: settings.workers,
                program: Default::default(),
                credentials: None,
            };
            let job = job.clone();
            machine.run(&format!("{role}-{index}"), async move |host| launch.clone().run(host, job.clone()).await);
        };
        for (machines, cores) in [(cluster.voters(), 1), (cluster.workers(), CORES)] {
            machines.iter().for_each(|machine| machine.set_message_cost(MESSAGE_COST / cores));
            machines.iter().for_each(|machine| machine.set_link_delay(LINK_DELAY));
        }
        cluster.coordinator.set_message_cost(MESSAGE_COST);
        cluster.base.voters.run_prober(&cluster.coordinator);
        launch(&cluster.coordinator, Role::Coordinator, 0, COORDINATOR_PORT);
        for number in 0..workers {
            let (machine, index) = (&cluster.workers()[number / WORKERS_PER_MACHINE], number % WORKERS_PER_MACHINE);
            launch(machine, Role::Worker, index, FIRST_WORKER_PORT + index as u16);
        }
        cluster
    }

    pub fn voters(&self) -> &[Machine] {
        &self.base.machines[..VOTERS]
    }

    pub fn workers(&self) -> &[Machine] {
        &self.base.machines[VOTERS..]
    }

    /// The machines of the last zone, with one voter among them.
    pub fn zone(&self) -> Vec<Machine> {
        self.base.machines.iter().skip(ZONES - 1).step_by(ZONES).cloned().collect()
    }

    pub async fn leader(&self) -> (Machine, u64) {
        let votes = self.base.meta.voters().status(POLL * 4).await;
        let leaders = self.voters().iter().zip(votes).filter_map(|(voter, vote)| Some((voter, vote?)));
        let (voter, vote) =
            leaders.filter(|(_, vote)| vote.is_leader).max_by_key(|(_, vote)| vote.term).expect("one leads");
        (voter.clone(), vote.term)
    }

    /// Waits for a commit by `workers` workers, after the call, and for at most the minute that is promised.
    pub async fn next_commit(&self, workers: usize) -> JobReport {
        let now_ms = self.simulation.host().wall_clock_ms();
        let is_new = |report: &JobReport| report.checkpoints.back().is_some_and(|last| last.committed_at_ms > now_ms);
        self.until(Duration::from_secs(60), "a commit", |report| is_new(report) && report.workers.len() == workers)
            .await
    }

    /// Waits until the coordinator's report is as `wanted`.
    async fn until(&self, limit: Duration, what: &str, wanted: impl Fn(&JobReport) -> bool) -> JobReport {
        let (deadline, mut latest) = (self.simulation.elapsed() + limit, None);
        while self.simulation.elapsed() < deadline {
            let address = self.coordinator.address(COORDINATOR_PORT);
            latest = inspect(&self.simulation.host(), self.base.meta.realm(), address, POLL * 4).await.or(latest);
            if let Some(report) = latest.take_if(|report| wanted(report)) {
                return report;
            }
            self.simulation.sleep(POLL).await;
        }
        panic!("waited {limit:?} in vain for {what}: {:#?}", latest.map(|report| report.recoveries));
    }

    pub fn workers_on(&self, machines: &[Machine]) -> usize {
        machines.iter().flat_map(Machine::processes).filter(|process| process.name().starts_with("worker")).count()
    }

    pub fn traffic_since(&self, before: [Traffic; 3]) -> [Traffic; 3] {
        let now = self.traffic();
        std::array::from_fn(|role| now[role] - before[role])
    }

    /// So far, that of all voters, of the coordinator, and of all workers' machines.
    pub fn traffic(&self) -> [Traffic; 3] {
        let sum = |machines: &[Machine]| {
            let total = |count: fn(Traffic) -> u64| machines.iter().map(Machine::traffic).map(count).sum();
            Traffic {
                messages: total(|it| it.messages),
                bytes: total(|it| it.bytes),
                connections: total(|it| it.connections),
            }
        };
        [sum(self.voters()), self.coordinator.traffic(), sum(self.workers())]
    }
}
