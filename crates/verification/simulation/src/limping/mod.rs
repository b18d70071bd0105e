//! What one slow fault costs a cluster under a steady load: how late bills are, and how often the job recovers.

mod watch;

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use weir_catalog::job::CurrentCoordinator;
use weir_kafka::{Client, TopicPartition};
use weir_oracle::Topic;
use weir_simulator::{Machine, Simulation, Usage};

use crate::ailment::Baseline;
use crate::{Ailment, Cluster, Shape, Symptom, Trial};
use watch::Watch;

const SECOND: Duration = Duration::from_secs(1);
const SETTLING: Duration = Duration::from_secs(5);
/// For so long the machines' usual work is measured. It is a whole number of checkpoints.
const BASELINE: Duration = Duration::from_secs(10);
const FAULT: Duration = Duration::from_secs(120);
/// For so long after the fault, lag and recoveries are put down to the machine's return.
const RETURN: Duration = Duration::from_secs(60);
/// So many machines have 120 workers, which are a crowd: they beat seldom, and wait longer for answers.
const FULL_SIZE: usize = 45;

/// Where a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Victim {
    /// A machine that leads as little as any. Among five, it still has a voter and a broker.
    Plain,
    /// The machine whose broker leads the most partitions.
    Broker,
    /// The machine of the voters' leader, which usually has the coordinator too.
    Voter,
    /// The machine of the job's coordinator, which is first moved away from the voters' leader.
    Coordinator,
    /// The whole zone of the voters' leader.
    Zone,
    /// Every machine alike, so that none is to blame.
    All,
}

/// One run of the sweep.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// The size of the cluster, which has five zones and a worker on each machine, or 8 on 3 from 45 machines on.
    pub machines: usize,
    /// The time between checkpoints.
    pub interval: Duration,
    /// Who suffers.
    pub victim: Victim,
    /// From what, for two minutes.
    pub ailment: Ailment,
    /// So much of the load comes at once as the fault begins, on top of the rest.
    pub backlog: Duration,
}

/// What a [`Case`] cost. Its bills were right.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The longest time from a record's sending until its epoch was visible, of those sent during the fault or just before.
    pub lag: Duration,
    /// The same of those sent in the minute after it.
    pub lag_at_return: Duration,
    /// How often the job went back to a checkpoint during the fault.
    pub recoveries: u64,
    /// The same in the minute after it.
    pub recoveries_at_return: u64,
    /// How many workers were still left out after that minute.
    pub workers_missing: usize,
}

impl Case {
    /// Runs it, and panics if any bill is wrong.
    pub async fn run(self, simulation: Simulation) -> Cost {
        let trial = Trial::start(&simulation, self.shape()).await;
        let cluster = trial.cluster.clone();
        trial.input.send_steadily();
        let watch = Watch::start(&simulation, &cluster);
        simulation.until(SECOND * 60, "the first epoch", || watch.has_seen_an_epoch()).await;
        if self.victim == Victim::Coordinator {
            part_the_leaders(&simulation, &cluster).await;
        }
        simulation.sleep(SETTLING).await;

        let before: Vec<_> = cluster.machines.iter().map(Machine::usage).collect();
        simulation.sleep(BASELINE).await;
        let usages: Vec<_> = cluster.machines.iter().zip(before).map(|(it, before)| it.usage() - before).collect();
        // What was sent before the fault, and is not yet committed, waits longest.
        let first = trial.input.sent();
        // Seeds differ in where the fault falls between two checkpoints.
        simulation.sleep(self.interval + simulation.duration(Duration::ZERO..self.interval)).await;
        let victims = self.victim.find(&simulation, &cluster).await;
        let usage = victims.iter().map(|&victim| usages[victim]).reduce(most_of_each);
        let usual = Baseline { usage: usage.expect("there is a victim"), time: BASELINE };
        let victims: Vec<_> = victims.into_iter().map(|victim| cluster.machines[victim].clone()).collect();

        tracing::info!("the fault begins: {self}. In {BASELINE:?}, {} had {:?}", victims[0].name(), usual.usage);
        let at_first = watch.recoveries();
        trial.input.add_backlog(self.backlog);
        self.ailment.afflict(&simulation, &victims, usual, FAULT).await;
        tracing::info!("the fault ends");
        let (middle, at_middle) = (trial.input.sent(), watch.recoveries());
        simulation.sleep(RETURN).await;
        let (last, at_last) = (trial.input.sent(), watch.recoveries());
        let workers = cluster.report().await.map_or(0, |report| report.workers.len());

        let (history, output) = (trial.input.history.clone(), trial.output.clone());
        trial.finish().await;
        let worst_lag = |records| watch.worst_lag(&history.borrow(), &output, records);
        Cost {
            lag: worst_lag(first..middle),
            lag_at_return: worst_lag(middle..last),
            recoveries: at_middle - at_first,
            recoveries_at_return: at_last - at_middle,
            workers_missing: self.workers() - workers,
        }
    }

    /// Whether `cost` is no more than is promised. If all machines are slow, the promise is only that none is dropped.
    pub fn allows(&self, cost: &Cost) -> bool {
        let is_silent = self.ailment.symptom == Symptom::Silence && self.ailment.flapping.is_none();
        let (longest_lag, longest_at_return) = match self.victim {
            Victim::All => return cost.recoveries + cost.recoveries_at_return == 0,
            _ if self.interval > SECOND => (20, 20),
            Victim::Zone if is_silent => (6, 8),
            _ if is_silent => (5, 8),
            _ => (8, 8),
        };
        cost.lag <= SECOND * longest_lag
            && cost.lag_at_return <= SECOND * longest_at_return
            && cost.recoveries <= 2
            && cost.recoveries_at_return <= 1
    }

    fn workers(&self) -> usize {
        if self.machines < FULL_SIZE { self.machines } else { self.machines * 8 / 3 }
    }

    fn shape(&self) -> Shape {
        let mut shape = Shape::usual(self.workers());
        (shape.machines, shape.store) = (self.machines, weir_store::Settings::new(self.machines, shape.zones));
        (shape.job.interval, shape.job.partitions) = (self.interval, self.machines as _);
        // Readers of whole tables would make the load uneven.
        shape.curiosity = 0.0;
        shape
    }
}

impl Victim {
    /// The places of its machines in the cluster.
    async fn find(self, simulation: &Simulation, cluster: &Cluster) -> Vec<usize> {
        let all = 0..cluster.machines.len();
        let place =
            |name: &str| cluster.machines.iter().position(|it| it.name() == name).expect("it is in the cluster");
        let voter = place(cluster.leading_voter().await.expect("the voters have a leader").machine().name());
        let coordinator = place(&cluster.query(CurrentCoordinator).await.expect("the job runs").node.machine);
        let metadata = Client::new(&simulation.host(), cluster.brokers()).metadata(&[Topic::Readings.name()]).await;
        let (metadata, mut partitions) = (metadata.expect("the log answers"), vec![0; all.len()]);
        for number in 0..cluster.shape.job.partitions as i32 {
            let leader = metadata.leader(&TopicPartition::new(Topic::Readings.name(), number));
            partitions[place(&leader.expect("each partition has a leader").host)] += 1;
        }
        let leads = |machine: usize| machine == voter || machine == coordinator;
        match self {
            Victim::Plain => Vec::from_iter(all.rev().min_by_key(|&machine| (leads(machine), partitions[machine]))),
            Victim::Broker => Vec::from_iter(all.max_by_key(|&machine| (partitions[machine], !leads(machine)))),
            Victim::Voter => vec![voter],
            Victim::Coordinator => vec![coordinator],
            Victim::Zone => {
                let zone = |machine: usize| cluster.zone_of(&cluster.machines[machine]);
                all.filter(|&machine| zone(machine) == zone(voter)).collect()
            }
            Victim::All => all.collect(),
        }
    }
}

fn most_of_each(one: Usage, other: Usage) -> Usage {
    Usage {
        sent: one.sent.max(other.sent),
        received: one.received.max(other.received),
        disk_bytes: one.disk_bytes.max(other.disk_bytes),
        disk_operations: one.disk_operations.max(other.disk_operations),
        processor: one.processor.max(other.processor),
    }
}

/// In a new cluster one machine tends to lead both the voters and the job. If so, this makes another take the job over.
async fn part_the_leaders(simulation: &Simulation, cluster: &Cluster) {
    let voter = cluster.leading_voter().await.expect("the voters have a leader").machine();
    let is_apart = async || cluster.query(CurrentCoordinator).await.is_some_and(|it| it.node.machine != voter.name());
    voter.process("coordinator").stop();
    while !is_apart().await {
        simulation.sleep(SECOND).await;
    }
    voter.start();
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Case { machines, interval, victim, ailment, backlog } = self;
        write!(formatter, "{ailment} on {victim:?}, of {machines} machines with checkpoints of {interval:?}")?;
        if backlog.is_zero() { Ok(()) } else { write!(formatter, " and a backlog of {backlog:?}") }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (lag, at_return) = (self.lag.as_secs_f64(), self.lag_at_return.as_secs_f64());
        write!(formatter, "{lag:.1} s, {} / {at_return:.1} s, {}", self.recoveries, self.recoveries_at_return)?;
        if self.workers_missing > 0 { write!(formatter, " ({} out)", self.workers_missing) } else { Ok(()) }
    }
}
