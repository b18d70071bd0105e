//! Carries out the schedule, and keeps track of which machines it has harmed.

mod disks;
mod limps;
mod processes;
mod strike;
mod traps;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use weir_clients::{Target, block_on};
use weir_cluster::{Backup, LocalCluster, Process, Role};
use weir_runtime::Host;
use weir_runtime::real::injected::{self, Faults, Hindrance};

use crate::clients::Clients;
use crate::history::{Event, Recorder};
use crate::schedule::Step;
use crate::{Kind, PATIENCE};

pub(crate) struct Nemesis<'a> {
    cluster: &'a LocalCluster,
    target: &'a Target,
    recorder: &'a Recorder,
    /// In the order of the cluster's description.
    machines: Vec<Patient>,
    /// The machine that has lost data since the cluster was last whole.
    rebuilding: Option<usize>,
    backup: Option<Backup>,
    /// Who led the voters and the job when the cluster was last whole.
    leaders: Vec<Process>,
    faults: usize,
}

/// A machine, and what it suffers.
#[derive(Default)]
struct Patient {
    name: String,
    /// When it was first harmed, counted in faults.
    harmed_since: Option<usize>,
    is_down: bool,
    /// The machines that it cannot send to, and those that it cannot hear.
    cut_to: BTreeSet<usize>,
    cut_from: BTreeSet<usize>,
    link_delay: Duration,
    /// What slows all that it sends to other machines, and all that it gets from them.
    outward: Vec<Hindrance>,
    inward: Vec<Hindrance>,
    duty_cycle: Option<limps::DutyCycle>,
    /// All but the links, which follow from the fields above.
    injected: Faults,
}

impl<'a> Nemesis<'a> {
    /// Starts the cluster so that its processes obey this nemesis, and waits until it is whole.
    pub fn start(cluster: &'a LocalCluster, target: &'a Target, recorder: &'a Recorder) -> Result<Nemesis<'a>> {
        let machines = cluster.machines().map(|name| Patient { name: name.to_owned(), ..Patient::default() }).collect();
        let (rebuilding, backup, leaders) = (None, None, Vec::new());
        let mut nemesis = Nemesis { cluster, target, recorder, machines, rebuilding, backup, leaders, faults: 0 };
        std::fs::create_dir(nemesis.folder())?;
        (0..nemesis.machines.len()).try_for_each(|machine| nemesis.start_machine(machine))?;
        cluster.up()?;
        nemesis.await_whole()?;
        Ok(nemesis)
    }

    /// How many faults have struck.
    pub fn faults(&self) -> usize {
        self.faults
    }

    pub fn play(&mut self, round: &[Step], clients: &Clients) -> Result<()> {
        round.iter().try_for_each(|step| self.take(step, clients))
    }

    fn take(&mut self, step: &Step, clients: &Clients) -> Result<()> {
        match step {
            Step::Strike(fault) => self.strike(fault),
            Step::Wait(time) => {
                std::thread::sleep(*time);
                Ok(())
            }
            Step::BackUp(machine) => {
                self.backup = Some(self.cluster.back_up(&self.machines[*machine].name)?);
                Ok(())
            }
            Step::AwaitCommits if self.harmed().len() <= 1 => self.await_commits(clients),
            Step::AwaitCommits => Ok(()),
            Step::CureAllButOne => {
                let by_age = self.machines.iter().enumerate().filter_map(|(index, it)| Some((it.harmed_since?, index)));
                self.cure(self.rebuilding.or(by_age.min().map(|(_, index)| index)))
            }
            Step::CureAll => self.cure(None),
            Step::AwaitWhole => self.await_whole(),
        }
    }

    /// Waits for an epoch that covers every record that has been sent.
    pub fn await_commits(&self, clients: &Clients) -> Result<()> {
        let began = self.recorder.now();
        let drain = async |host: &Host| {
            while clients.settled_until() < began {
                host.sleep(Duration::from_millis(20)).await;
            }
            self.target.drain(host).await
        };
        let drained = block_on(async |host| host.timeout(PATIENCE, drain(&host)).await?);
        let epoch = drained.with_context(|| format!("commits did not resume within {PATIENCE:?}"))?;
        self.tell(&format!("    epoch {epoch} caught up after {:.1} s", (self.recorder.now() - began) as f64 / 1e6));
        Ok(())
    }

    fn await_whole(&mut self) -> Result<()> {
        let status = self.cluster.wait_until_whole(PATIENCE)?;
        self.leaders = [Role::Meta, Role::Coordinator, Role::Log]
            .iter()
            .filter_map(|&role| status.leader(role))
            .cloned()
            .collect();
        self.rebuilding = None;
        self.note_harmed();
        Ok(())
    }

    fn cure(&mut self, spared: Option<usize>) -> Result<()> {
        let cured: Vec<_> = (0..self.machines.len()).filter(|&machine| Some(machine) != spared).collect();
        let is_cured = |process: &Process| cured.iter().any(|&machine| self.machines[machine].name == process.machine);
        self.cluster.processes().iter().filter(|process| is_cured(process)).for_each(Process::resume);
        for machine in cured {
            self.machines[machine].duty_cycle = None;
            if self.machines[machine].is_down {
                self.start_machine(machine)?;
            }
            self.machines[machine] = Patient { name: self.machines[machine].name.clone(), ..Patient::default() };
        }
        self.impose()?;
        self.note_harmed();
        let exception = spared.map(|machine| format!(" but those of {}", self.machines[machine].name));
        self.tell(&format!("    all faults{} end", exception.unwrap_or_default()));
        Ok(())
    }

    fn start_machine(&self, machine: usize) -> Result<()> {
        let file = self.control_file(machine);
        let file = file.to_str().context("the folder's name must be UTF-8")?;
        self.cluster.start_with(&self.machines[machine].name, &[(injected::VARIABLE, file)])
    }

    /// Tells every machine what it now suffers.
    fn impose(&self) -> Result<()> {
        for (near, patient) in self.machines.iter().enumerate() {
            let others = self.machines.iter().zip(&self.cluster.config().machines).enumerate();
            let links = others.filter(|(far, _)| *far != near).map(|(far, (other, machine))| injected::Link {
                // A local machine's ports are consecutive.
                ports: machine.ports.kafka..machine.address(Role::Worker).port + machine.workers,
                is_cut_outward: patient.cut_to.contains(&far) || other.cut_from.contains(&near),
                is_cut_inward: patient.cut_from.contains(&far) || other.cut_to.contains(&near),
                delay: patient.link_delay + other.link_delay,
                outward: [&patient.outward[..], &other.inward].concat(),
                inward: [&other.outward[..], &patient.inward].concat(),
            });
            Faults { links: links.collect(), ..patient.injected.clone() }.save(&self.control_file(near))?;
        }
        Ok(())
    }

    fn harm(&mut self, machine: usize) -> &mut Patient {
        self.machines[machine].harmed_since.get_or_insert(self.faults);
        self.note_harmed();
        &mut self.machines[machine]
    }

    fn harmed(&self) -> BTreeSet<String> {
        let all = self.machines.iter().enumerate();
        let harmed = all.filter(|(index, patient)| patient.harmed_since.is_some() || self.rebuilding == Some(*index));
        harmed.map(|(_, patient)| patient.name.clone()).collect()
    }

    fn note_harmed(&self) {
        self.recorder.add(Event::Harmed { at: self.recorder.now(), machines: self.harmed() });
    }

    fn note_fault(&mut self, kind: Kind, story: String) {
        self.faults += 1;
        self.tell(&format!("{:>3} {story}", self.faults));
        self.recorder.add(Event::Fault { at: self.recorder.now(), kind, story });
    }

    /// Gives the time of day too, as the cluster's logs do.
    fn tell(&self, story: &str) {
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        println!("{} {:>6.1}s {story}", &time[11..23], self.recorder.now() as f64 / 1e6);
    }

    fn folder(&self) -> PathBuf {
        self.cluster.dir().join("nemesis")
    }

    fn control_file(&self, machine: usize) -> PathBuf {
        self.folder().join(format!("{}.faults", self.machines[machine].name))
    }

    fn index_of(&self, process: &Process) -> usize {
        let index = self.machines.iter().position(|patient| patient.name == process.machine);
        index.expect("a cluster's processes run on its machines")
    }
}
