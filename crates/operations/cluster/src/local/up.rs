//! Starting machines, and waiting until they serve.

use std::fs::File;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use weir_engine::report::REFUSED;
use weir_runtime::real;

use super::{CONFIG_FILE, LocalCluster, anchors, ports};
use crate::config::{remember_plan, remembered_plan};
use crate::process::LOCAL_VARIABLE;
use crate::status::UNSOUND_PROGRAM;
use crate::{Machine, Role, Status, machine};

const PATIENCE: Duration = Duration::from_secs(120);
/// A coordinator that is started again logs fewer before it ends again.
const REFUSAL_LINES: usize = 100;
const MARKING_PATIENCE: Duration = Duration::from_secs(5);
const OPENING_PATIENCE: Duration = Duration::from_secs(2);
const BILLING_TOPICS: [&str; 3] = ["readings", "contracts", "prices"];

impl LocalCluster {
    /// Starts every machine that is down, and waits until they serve and, if there is a job, an epoch is visible.
    ///
    /// A job that awaits an import is not waited for.
    pub fn up(&self) -> Result<Status> {
        self.up_checking(|_| Ok(()))
    }

    /// Like [`LocalCluster::up`]. It stops waiting if `check` finds fault with a status.
    pub fn up_checking(&self, check: impl FnMut(&Status) -> Result<()>) -> Result<Status> {
        self.bring_up(false, check)
    }

    /// Like [`LocalCluster::up`], for a cluster whose job is known to wait for the operator.
    pub fn up_without_job(&self) -> Result<Status> {
        self.bring_up(true, |_| Ok(()))
    }

    fn bring_up(&self, job_waits: bool, mut check: impl FnMut(&Status) -> Result<()>) -> Result<Status> {
        // Without them, machines that serve would seem to be down.
        self.config.operator_credentials()?;
        ports::renew(&self.dir, &self.config.machines)?;
        anchors::renew(&self.file, &self.dir);
        // A restore that was killed at its very end must not pass for unfinished once its cluster has run.
        _ = std::fs::remove_file(self.dir.join(machine::UNFINISHED_FILE));
        let started = self.start_missing()?;
        self.wait_for_machines(&started, job_waits, &mut check, |status| status.unready_stores == 0)?;
        if self.config.settings.job.is_none() && self.config.connections.kafka.is_none() {
            self.create_topics()?;
        }
        let mut status = self.wait_for_machines(&started, job_waits, &mut check, |status| {
            !status.is_copying
                && (job_waits || self.config.workers() == 0 || status.awaits_import || status.epoch > Some(0))
        })?;
        status.excuse_silence_of(&started);
        _ = std::fs::remove_file(self.dir.join(super::restore::RECEIPT_FILE));
        Ok(status)
    }

    /// Starts one machine, which must be down, and does not wait for it to serve.
    pub fn start(&self, machine: &str) -> Result<()> {
        self.start_with(machine, &[])
    }

    /// Like [`LocalCluster::start`], with more in the environment of the machine's processes, like `WEIR_CRASH_AT`.
    pub fn start_with(&self, machine: &str, environment: &[(&str, &str)]) -> Result<()> {
        let dir = self.dir.join(&self.current_config().machine(machine)?.name);
        let _turn = self.take_turn_to_start()?;
        let log = machine::open_log(&dir, Role::Machine.name())?;
        // Nobody edits a local cluster's file, whose machines may all have been removed.
        let plan = super::last_known_plan(&self.file, &self.dir);
        if plan.membership.has_moves() && remembered_plan(&dir).membership.version < plan.membership.version {
            remember_plan(&dir, &plan)?;
        }
        let mut command = Command::new(&self.weir);
        command.arg("machine").arg("--config").arg(self.dir.join(CONFIG_FILE)).args(["--name", machine]);
        command.arg("--dir").arg(&dir).env(LOCAL_VARIABLE, machine).envs(environment.iter().copied());
        command.envs(self.variables.iter().cloned());
        // In a group of its own, it does not get the signals that a terminal sends to this process.
        command.current_dir(&self.dir).process_group(0).stdout(log.try_clone()?).stderr(log);
        match &self.lifeline {
            Some((reader, _)) => command.arg("--until-input-ends").stdin(reader.try_clone()?),
            None => command.stdin(Stdio::null()),
        };
        let child = command.spawn().with_context(|| format!("cannot run {}", self.weir.display()))?;

        let mut children = self.children.lock().expect("no holder of this lock panics");
        children.retain_mut(|(_, child)| matches!(child.try_wait(), Ok(None)));
        children.push((machine.to_owned(), child));
        Ok(())
    }

    /// Starts a machine that has just been added, unless it runs.
    pub fn start_added(&self, machine: &str) -> Result<()> {
        let is_known = crate::wait_for(PATIENCE, || self.current_config().machine(machine).ok().map(drop));
        is_known.with_context(|| format!("no machine has heard of {machine} yet: run `weir up` to start it"))?;
        let lock = File::open(self.dir.join(CONFIG_FILE))?;
        lock.lock()?;
        if self.processes().iter().any(|process| process.machine == machine) { Ok(()) } else { self.start(machine) }
    }

    fn start_missing(&self) -> Result<Vec<Machine>> {
        // Two commands at once must not both find a machine down.
        let lock = File::open(self.dir.join(CONFIG_FILE))?;
        lock.lock()?;
        self.refuse_first_release()?;
        let running = self.processes();
        let is_down = |machine: &Machine| !running.iter().any(|process| process.machine == machine.name);
        let down: Vec<_> = self.current_config().machines.into_iter().filter(is_down).collect();
        down.iter().try_for_each(|machine| self.start(&machine.name))?;
        Ok(down)
    }

    /// A machine that this release starts can never go back, and can never join those that still run 0.1.0.
    fn refuse_first_release(&self) -> Result<()> {
        let find = || {
            let mut running = self.processes().into_iter().map(|process| process.machine);
            running.find(|name| machine::is_of_first_release(&self.dir.join(name)))
        };
        // One that another command has only just started has yet to mark its folder.
        crate::wait_for(MARKING_PATIENCE, || find().is_none().then_some(()));
        let Some(name) = find() else { return Ok(()) };
        bail!(
            "{name} still runs Weir 0.1.0, so nothing was started. Stop the cluster with `weir down` first: see \
             \"From 0.1.0\" in docs/changing.md"
        )
    }

    fn wait_for_machines(
        &self,
        machines: &[Machine],
        job_waits: bool,
        mut check: impl FnMut(&Status) -> Result<()>,
        condition: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let old_refusals = Vec::from_iter(machines.iter().map(|machine| self.refusal_of_program(machine)));
        let outcome = crate::wait_for(PATIENCE, || {
            if let Err(error) = self.check_not_ended(machines) {
                return Some(Err(error));
            }
            let status = self.status();
            if let Err(error) = check(&status) {
                return Some(Err(error));
            }
            // A new leader may answer just before the change that opens the cluster is committed.
            let opens = || crate::wait_for(OPENING_PATIENCE, || self.status().closed.is_none().then_some(())).is_some();
            if let Some(closure) = status.closed.as_ref().filter(|_| !opens()) {
                return Some(Err(anyhow!("the machines are up, but {closure}")));
            }
            if let Some(hindrance) =
                (!job_waits).then(|| self.hindrance_of_job(machines, &status, &old_refusals)).flatten()
            {
                return Some(Err(anyhow!("the cluster is up, but {hindrance}")));
            }
            let is_serving = |machine: &Machine| {
                (job_waits || !status.ailments.contains_key(&machine.name)) && takes_clients(machine)
            };
            (status.epoch.is_some() && machines.iter().all(is_serving) && condition(&status)).then_some(Ok(status))
        });
        outcome.with_context(|| {
            let (logs, status) = (self.log_tails(3), self.status());
            format!("the cluster does not serve after {PATIENCE:?}. Its logs end:\n{logs}\n{status}")
        })?
    }

    /// What keeps the job from running, if waiting would only hide that.
    fn hindrance_of_job(
        &self,
        machines: &[Machine],
        status: &Status,
        old_refusals: &[Option<String>],
    ) -> Option<String> {
        if let Some(refusal) = lasting_refusal(status) {
            return Some(format!("its job {refusal}\nIt keeps trying: see `weir status`"));
        }
        let mut refusals = machines.iter().filter(|_| status.job.is_none()).map(|it| self.refusal_of_program(it));
        if let Some(Some(line)) = refusals.find(|line| line.is_some() && !old_refusals.contains(line)) {
            return Some(line[line.find(REFUSED).unwrap_or(0)..].to_owned());
        }
        let lack = status.problems.iter().find(|it| it.starts_with(&format!("{UNSOUND_PROGRAM} is missing")))?;
        Some(format!("not all of its job. {lack}\nIt keeps trying: see `weir status`"))
    }

    /// The last line, with its time, in which the coordinator of `machine` has lately refused the job.
    fn refusal_of_program(&self, machine: &Machine) -> Option<String> {
        let tail = self.log_tail(&machine.name, Role::Coordinator.name(), REFUSAL_LINES);
        tail.lines().rfind(|line| line.contains(REFUSED)).map(str::to_owned)
    }

    fn check_not_ended(&self, machines: &[Machine]) -> Result<()> {
        for (name, child) in self.children.lock().expect("no holder of this lock panics").iter_mut() {
            if let Some(status) = child.try_wait()?.filter(|_| machines.iter().any(|machine| machine.name == *name)) {
                bail!("machine {name} ended ({status}):\n{}", self.log_tail(name, Role::Machine.name(), 5));
            }
        }
        Ok(())
    }

    fn create_topics(&self) -> Result<()> {
        real::run_as(&self.dir, self.config.operator_credentials()?, async |host| {
            let client = weir_kafka::Client::new(&host, self.kafka()).signing_for(self.config.realm());
            for topic in BILLING_TOPICS {
                let creating = client.create_topic(topic, self.config.settings.partitions as i32);
                host.timeout(PATIENCE, creating)
                    .await
                    .with_context(|| format!("cannot create the topic {topic}"))??;
            }
            Ok(())
        })
    }
}

/// What a source, a sink or a bucket has answered three times in a row. Waiting would only hide it.
fn lasting_refusal(status: &Status) -> Option<&str> {
    let job = status.job.as_ref()?;
    let is_refusal = |problem: &&str| problem.starts_with("cannot open the ");
    let problem = job.problem.as_deref().filter(is_refusal)?;
    let repeats =
        job.recoveries.iter().rev().take_while(|recovery| recovery.cause == problem && recovery.took.is_none());
    (repeats.count() >= 3).then_some(problem)
}

fn takes_clients(machine: &Machine) -> bool {
    let roles = machine.roles.iter().filter(|role| matches!(role, Role::Log | Role::Ledger));
    roles.map(|&role| machine.address(role)).all(|address| TcpStream::connect((&*address.host, address.port)).is_ok())
}
