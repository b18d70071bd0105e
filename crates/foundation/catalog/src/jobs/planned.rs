//! What the plan says of a job that was added, and where its processes run.
//!
//! They listen on the ports that each machine has for workers. The first job comes first there: a process whose port it
//! needs is moved, like one whose machine is drained.
//!
//! From cluster version 4, a job's coordinators are never all in one place that can be lost, if they need not be. Nor are
//! its workers. One whose machine stays down is moved for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;
use weir_runtime::version::ClusterVersion;

use crate::Catalog;
use crate::plan::{Blueprint, Duty, PlannedMachine};
use crate::sessions::Role;

/// New processes take the ports from this far above the first job's workers downwards, which leaves that job room to grow.
const PORTS_APART: u16 = 64;
/// For so long a job does without a stand-in, before a process leaves a machine that is down.
const DOWN_MS: u64 = 15_000;

/// A job that was added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedJob {
    /// It is also the schema of its tables.
    pub name: String,
    /// How it runs.
    pub settings: JobSettings,
    /// Whether it does.
    pub phase: Phase,
    pub(super) coordinators: Vec<Port>,
    /// Any beyond [`JobSettings::workers`] is a spare.
    pub(super) workers: Vec<Port>,
}

/// What an added job has of its own. It shares all other [settings](crate::settings::Settings) with the first job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSettings {
    /// How many workers it runs on.
    pub workers: u16,
    /// The time between its checkpoints.
    pub interval: Duration,
    /// What each worker may spend on state, on records that wait for it, and on output.
    pub worker_memory_bytes: u64,
    /// How much it may [keep](super::JobUsage) on the stores, counting one copy.
    pub disk_bytes: u64,
    /// How fast each worker may read each topic, in bytes a second.
    pub read_rate: u64,
    /// The machines that it runs on. If it names none that serves, it runs on any.
    pub machines: BTreeSet<String>,
}

impl Default for JobSettings {
    fn default() -> JobSettings {
        JobSettings {
            workers: 1,
            interval: Duration::from_secs(10),
            worker_memory_bytes: 256 << 20,
            disk_bytes: 10 << 30,
            read_rate: 16 << 20,
            machines: BTreeSet::new(),
        }
    }
}

/// Where an added job is in its life. Times are those of [`Context::running_ms`](crate::Context::running_ms).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Phase {
    /// Its first program is being checked. It holds nothing, and no reader sees it.
    Draft { since_ms: u64 },
    /// It runs.
    Running,
    /// It is beyond its budget or the disks' room, and commits what it has decided.
    Stopping { since_ms: u64, cause: String },
    /// It has no processes, and holds no records back from retention.
    Stopped { cause: String },
    /// It commits what it has decided, and is then deleted.
    Removing,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Port {
    machine: String,
    number: u16,
}

/// One process of an added job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobProcess<'a> {
    /// The name of its machine.
    pub machine: &'a str,
    /// A coordinator or a worker.
    pub role: Role,
    /// Tells it from the job's others of its role on its machine.
    pub index: u32,
    /// It listens where the machine's worker with this index would.
    pub port: u16,
}

impl PlannedJob {
    /// Those that should be running now.
    pub fn processes(&self) -> Vec<JobProcess<'_>> {
        let runs = !matches!(self.phase, Phase::Draft { .. } | Phase::Stopped { .. });
        let mut processes = Vec::new();
        for (role, ports) in [(Role::Coordinator, &self.coordinators), (Role::Worker, &self.workers)] {
            let mut counts = BTreeMap::<&str, u32>::new();
            for Port { machine, number } in ports.iter().filter(|_| runs) {
                let count = counts.entry(machine).or_default();
                processes.push(JobProcess { machine, role, index: *count, port: *number });
                *count += 1;
            }
        }
        processes
    }

    /// Like [`Blueprint::places`]. The spare stands in for a worker whose zone rests.
    pub(crate) fn places(&self, shape: &Blueprint) -> BTreeMap<String, u16> {
        let mut places = BTreeMap::from_iter(self.workers.iter().map(|port| (port.machine.clone(), 0)));
        let active = self.workers.iter().filter(|port| !shape.stands_back(&port.machine));
        for port in active.take(self.settings.workers.into()) {
            *places.entry(port.machine.clone()).or_default() += 1;
        }
        places
    }

    pub(super) fn has_all_ports(&self) -> bool {
        !self.coordinators.is_empty() && self.workers.len() >= self.settings.workers.into()
    }

    /// How many of its workers the machines have ports for. It is 0 if they have none for a coordinator.
    pub fn placed_workers(&self) -> u16 {
        if self.coordinators.is_empty() { 0 } else { self.workers.len().min(self.settings.workers.into()) as u16 }
    }

    /// How many ports each of so many `machines` must have for it, whatever their names.
    pub fn ports_on_each(&self, machines: u16) -> u16 {
        let machines = if self.settings.machines.is_empty() { machines.max(1) } else { 1 };
        2u16.div_ceil(machines) + self.settings.workers.max(2).div_ceil(machines)
    }

    /// Whether one loss that the cluster survives could stop it, though it may run on machines that would be left.
    pub fn lacks_stand_in(&self, shape: &Blueprint, is_up: impl Fn(&str) -> bool) -> bool {
        let runs = !matches!(self.phase, Phase::Draft { .. } | Phase::Stopped { .. });
        let promise = shape.promise();
        let could = BTreeSet::from_iter(self.settings.machines_in(shape).into_iter().map(|it| promise.unit(it)));
        runs && could.len() >= 2
            && [&self.coordinators, &self.workers].iter().any(|it| units(it, shape, &is_up).len() < 2)
    }
}

impl JobSettings {
    fn machines_in<'a>(&self, shape: &'a Blueprint) -> Vec<&'a PlannedMachine> {
        let serving = || shape.machines.iter().filter(|it| it.duty == Duty::Serving && it.most_workers > 1);
        let named = Vec::from_iter(serving().filter(|it| self.machines.contains(&it.name)));
        if named.is_empty() { serving().collect() } else { named }
    }
}

/// The zones that have one of these `ports` on a machine that is up. In a cluster of few zones, the machines.
fn units<'a>(ports: &[Port], shape: &'a Blueprint, is_up: impl Fn(&str) -> bool) -> BTreeSet<&'a str> {
    let (promise, up) = (shape.promise(), ports.iter().filter(|port| is_up(&port.machine)));
    up.filter_map(|port| Some(promise.unit(shape.machine(&port.machine)?))).collect()
}

impl Catalog {
    /// Takes from the added jobs the ports that they can no longer have, and gives them those that they lack.
    pub(crate) fn place_jobs(&mut self) {
        if self.plan.jobs.is_empty() {
            return;
        }
        let mut jobs = std::mem::take(&mut self.plan.jobs);
        let mut taken = BTreeSet::new();
        let allowed = Vec::from_iter(jobs.values().map(|job| job.settings.machines_in(&self.plan.wanted)));
        for (job, machines) in jobs.values_mut().zip(&allowed) {
            job.workers.truncate(job.settings.workers.max(2).into());
            let is_open = |port: &Port| {
                machines.iter().any(|it| it.name == port.machine && self.open_ports(it).contains(&port.number))
            };
            for ports in [&mut job.coordinators, &mut job.workers] {
                ports.retain(|port| is_open(port) && taken.insert(port.clone()));
            }
        }
        let is_fourth = self.plan.version >= ClusterVersion::FOURTH;
        // If ports are scarce, each job gets to run before any gets all of its workers.
        for (job, machines) in jobs.values_mut().zip(&allowed).filter(|_| is_fourth) {
            self.fill(&mut job.coordinators, 1, machines, &mut taken);
            self.fill(&mut job.workers, 1, machines, &mut taken);
        }
        for (job, machines) in jobs.values_mut().zip(&allowed) {
            // With two of each, the job outlasts the loss of a zone.
            let least = machines.len().min(2);
            self.fill(&mut job.coordinators, least, machines, &mut taken);
            self.fill(&mut job.workers, least.max(job.settings.workers.into()), machines, &mut taken);
            if is_fourth {
                self.spread(job, |_| true, &mut taken);
            }
        }
        self.plan.jobs = jobs;
    }

    /// Finds other machines for the jobs that have lacked a stand-in for a while, because theirs are down.
    pub(super) fn replace_lost_processes(&mut self, now_ms: u64) {
        if self.plan.version < ClusterVersion::FOURTH || self.plan.jobs.is_empty() {
            return;
        }
        let up = self.sessions.iter().filter(|it| it.is_up && it.node.role != Role::Tool);
        let up = BTreeSet::from_iter(up.map(|it| it.node.machine.clone()));
        let (is_up, mut has_moved) = (|machine: &str| up.contains(machine), false);
        for id in Vec::from_iter(self.plan.jobs.keys().copied()) {
            let is_exposed = self.plan.jobs[&id].lacks_stand_in(&self.plan.wanted, is_up);
            if self.jobs[id].added.exposed.lasts(is_exposed, now_ms, DOWN_MS) {
                let all = self.plan.jobs.values().flat_map(|job| job.coordinators.iter().chain(&job.workers));
                let mut job = self.plan.jobs[&id].clone();
                self.spread(&mut job, is_up, &mut all.cloned().collect());
                has_moved |= self.plan.jobs.insert(id, job.clone()) != Some(job);
            }
        }
        if has_moved {
            reached("added-job-leaves-a-lost-machine");
            self.revise_plan();
        }
    }

    /// Moves the fewest of the job's processes that bring each role into two [`units`], if there are ports for that.
    fn spread(&self, job: &mut PlannedJob, is_up: impl Fn(&str) -> bool, taken: &mut BTreeSet<Port>) {
        let (shape, promise) = (&self.plan.wanted, self.plan.wanted.promise());
        for ports in [&mut job.coordinators, &mut job.workers].into_iter().filter(|ports| ports.len() >= 2) {
            while let used = units(ports, shape, &is_up)
                && used.len() < 2
            {
                let mut others = job.settings.machines_in(shape);
                others.retain(|it| is_up(&it.name) && !used.contains(promise.unit(it)));
                let mut new = Vec::new();
                self.fill(&mut new, 1, &others, taken);
                let Some(new) = new.pop() else { break };
                // The last is the spare, if there is one.
                let old = ports.iter().rposition(|port| !is_up(&port.machine)).unwrap_or(ports.len() - 1);
                taken.remove(&ports.remove(old));
                ports.push(new);
            }
        }
    }

    /// The first is left to the first job's spare worker.
    fn open_ports(&self, machine: &PlannedMachine) -> std::ops::Range<u16> {
        self.plan.workers_of(&machine.name).unwrap_or(0).max(1)..machine.most_workers
    }

    /// Adds to `ports` until there are `wanted`: in the zones that have fewest, and there on the least busy machine.
    fn fill(&self, ports: &mut Vec<Port>, wanted: usize, machines: &[&PlannedMachine], taken: &mut BTreeSet<Port>) {
        if ports.len() >= wanted {
            return;
        }
        let up = BTreeSet::from_iter(self.sessions.iter().filter(|it| it.is_up).map(|it| &it.node.machine));
        let zones = BTreeMap::from_iter(machines.iter().map(|it| (&it.name, &it.zone)));
        while ports.len() < wanted {
            let mut own = BTreeMap::<(&String, Option<&String>), usize>::new();
            for port in ports.iter() {
                for machine in [None, Some(&port.machine)] {
                    *own.entry((zones[&port.machine], machine)).or_default() += 1;
                }
            }
            let offer = |machine: &&PlannedMachine| {
                let (open, port) = (self.open_ports(machine), |number| Port { machine: machine.name.clone(), number });
                let top = open.end.min(open.start.saturating_add(PORTS_APART)).max(open.start);
                let free = (open.start..top).rev().chain(top..open.end).map(port).find(|it| !taken.contains(it))?;
                let shared = [None, Some(&machine.name)].map(|it| own.get(&(&machine.zone, it)).copied());
                let load = taken.range(port(0)..=port(u16::MAX)).count() + usize::from(machine.workers);
                Some((shared, !up.contains(&machine.name), load, free))
            };
            let Some((.., port)) = machines.iter().filter_map(offer).min() else { return };
            taken.insert(port.clone());
            ports.push(port);
        }
    }
}
