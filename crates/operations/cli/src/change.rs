//! The commands that change the shape of a running cluster. Each puts its change in the plan, and then only watches.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use weir_catalog::plan::Duty;
use weir_cluster::added_jobs::Options;
use weir_cluster::changes::{MachineProgress, Progress, Request, check_rolling_upgrade};
use weir_cluster::machine::own_command;
use weir_cluster::{LocalCluster, Machine, Ports, Role};
use weir_console::{Client, Target};

use crate::output::say;

const POLL_PAUSE: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum Command {
    /// Show each machine's workers and copies, and any change that is under way. See docs/changing.md.
    Plan {
        #[command(flatten)]
        target: Target,
    },
    /// Run the job on more workers, or fewer.
    Rescale {
        /// How many in all
        #[arg(long)]
        workers: u32,
        /// The job, if it is one that `weir job add` has added [default: the first]
        #[arg(long, value_name = "JOB")]
        name: Option<String>,
        #[command(flatten)]
        watch: Watch,
    },
    /// Take a new machine into the running cluster.
    Add(Add),
    /// Move a machine's workers, its leading roles and all its copies to the others.
    Drain {
        /// Its name
        machine: String,
        /// Let it serve again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        watch: Watch,
    },
    /// Take a drained machine out of the cluster for good. If it has a vote, that moves to another machine.
    Remove {
        /// Its name
        machine: String,
        #[command(flatten)]
        watch: Watch,
    },
    /// Restart every machine, one zone at a time, each once the cluster is whole.
    Restart {
        /// Restart no more machines
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        watch: Watch,
    },
    /// Finish an upgrade of Weir: use the new release's formats. The cluster cannot go back afterwards.
    RaiseVersion {
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// Fail if the change is not done by then. It goes on all the same [default: wait until it is done]
    #[arg(long, value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

#[derive(Args)]
pub struct Add {
    /// Its name, which no machine has ever had
    machine: String,
    /// The name or IP address of a real machine
    #[arg(long, required_unless_present = "dir", conflicts_with = "dir")]
    host: Option<String>,
    /// Its zone [default: one of its own]
    #[arg(long)]
    zone: Option<String>,
    /// Which of store, log, ledger and coordinator it runs
    #[arg(long, value_delimiter = ',', default_value = "store", value_parser = |name: &str| serde_json::from_value::<Role>(name.into()))]
    roles: Vec<Role>,
    /// How many workers it brings
    #[arg(long, default_value_t = 0)]
    workers: u16,
    #[command(flatten)]
    watch: Watch,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Plan { target } => show(&target.client()?.get(PLAN_PATH)?),
            Command::Rescale { workers, name: Some(name), watch } if name != weir_console::FIRST_JOB => {
                let workers = Some(workers.try_into().unwrap_or(u16::MAX));
                crate::jobs::set(&watch.target, &name, &Options { workers, ..Options::default() })
            }
            Command::Rescale { workers, watch, .. } => {
                let progress = watch.change(&Request::Rescale(workers), |progress| {
                    let planned: u32 = progress.machines.iter().map(|it| u32::from(it.planned.workers)).sum();
                    ensure!(planned == workers, "somebody else has since asked for {planned} workers");
                    Ok(progress.job.clone())
                })?;
                match progress.shortfall {
                    Some(shortfall) => Ok(say!("The plan has {workers} workers, but {shortfall}.")?),
                    None => Ok(say!("The job runs on {workers} workers, and has committed there.")?),
                }
            }
            Command::Add(add) => add.run(),
            Command::Drain { machine, undo: false, watch } => drain(&machine, &watch),
            Command::Drain { machine, undo: true, watch } => {
                watch
                    .change(&Request::Undrain(machine.clone()), |progress| until(progress, &machine, Duty::Serving))?;
                Ok(say!("{machine} serves again.")?)
            }
            Command::Remove { machine, watch } => remove(&machine, &watch),
            Command::Restart { cancel: false, watch } => {
                restart(&watch)?;
                Ok(say!("The restart is over.")?)
            }
            Command::RaiseVersion { target } => raise_version(&target.client()?),
            Command::Restart { cancel: true, watch } => {
                watch.change(&Request::CancelRestart, |_| Ok(None))?;
                Ok(say!("No more machines will restart.")?)
            }
        }
    }
}

const PLAN_PATH: &str = "/api/plan";
/// For how long `weir restart` waits for a job that does not run, unless it is given a timeout.
const JOB_PATIENCE: Duration = Duration::from_secs(60);
/// For how long `weir raise-version` waits for a job in SQL to take up the new version.
const RAISE_PATIENCE: Duration = Duration::from_secs(30);

impl Watch {
    /// Asks for a change, and prints what `remaining` makes of the progress until that is nothing.
    fn change(&self, request: &Request, remaining: impl Fn(&Progress) -> Result<Option<String>>) -> Result<Progress> {
        self.wait(&self.submit(request)?, remaining)
    }

    fn submit(&self, request: &Request) -> Result<Client> {
        let client = self.target.client()?;
        client.post_idempotent::<_, ()>("/api/changes", request)?;
        Ok(client)
    }

    fn wait(&self, client: &Client, remaining: impl Fn(&Progress) -> Result<Option<String>>) -> Result<Progress> {
        let (started, mut shown) = (Instant::now(), String::new());
        loop {
            // Machines come and go during a change, and another will answer.
            let state = match client.get::<Progress>(PLAN_PATH) {
                Ok(progress) => match remaining(&progress)? {
                    Some(state) => state,
                    None => return Ok(progress),
                },
                Err(error) => error.to_string(),
            };
            if self.timeout.is_some_and(|timeout| started.elapsed() > timeout) {
                bail!("the change is not done yet: {state}. It goes on: see `weir plan`");
            }
            if state != shown {
                say!("{:>6.1} s  {state}", started.elapsed().as_secs_f64())?;
                shown = state;
            }
            std::thread::sleep(POLL_PAUSE);
        }
    }
}

fn find<'a>(progress: &'a Progress, name: &str) -> Result<&'a MachineProgress> {
    progress.machines.iter().find(|it| it.planned.name == name).with_context(|| format!("{name} has been removed"))
}

/// What remains until the machine `name` does its `duty`. One that is empty is so whatever becomes of the job.
fn until(progress: &Progress, name: &str, duty: Duty) -> Result<Option<String>> {
    let machine = find(progress, name)?;
    ensure!(machine.planned.duty == duty, "somebody else has since changed the plan for {name}");
    Ok(machine.remaining.clone().or(progress.job.clone().filter(|_| duty == Duty::Serving)))
}

/// The machines wait for a job that cannot run, lest the restart be what broke it. The command does not wait with them.
fn restart(watch: &Watch) -> Result<()> {
    let (config, before) = (watch.target.config()?, watch.target.client()?.get::<Progress>(PLAN_PATH)?);
    let builds = before.machines.iter().filter_map(|machine| machine.build);
    check_rolling_upgrade(before.version, builds, || config.build_of_program())?;

    let last_progress = RefCell::new((None, Instant::now()));
    let remaining = |progress: &Progress| {
        let (turn, since) = &mut *last_progress.borrow_mut();
        let halt = progress.job.as_ref().map(|problem| format!("the job does not run: {problem}"));
        match progress.restart_hindrance.as_ref().or(halt.as_ref()) {
            Some(problem) if *turn == progress.restart && watch.timeout.is_none() => ensure!(
                since.elapsed() < JOB_PATIENCE,
                "{problem}. See `weir status`. {}",
                match turn {
                    Some(_) =>
                        "The restart goes on by itself once that is mended, unless you run `weir restart --cancel`",
                    None => "Every machine has restarted",
                }
            ),
            _ => (*turn, *since) = (progress.restart.clone(), Instant::now()),
        }
        Ok(progress.restart_hindrance.clone().or(progress.restart.clone()).or(progress.job.clone()))
    };
    watch.change(&Request::Restart, remaining).map(drop)
}

/// A job in SQL judges records by the rules of its version, for good. So what is sent after this returns must find the new one.
fn raise_version(client: &Client) -> Result<()> {
    client.post_idempotent::<_, ()>("/api/changes", &Request::RaiseVersion)?;
    let (started, mut progress) = (Instant::now(), client.get::<Progress>(PLAN_PATH)?);
    while progress.is_job_behind_version && started.elapsed() < RAISE_PATIENCE {
        std::thread::sleep(POLL_PAUSE);
        // Another machine will answer the next time.
        progress = client.get(PLAN_PATH).unwrap_or(progress);
    }
    say!("The cluster is at version {}, the newest that its machines run.", progress.version)?;
    if progress.is_job_behind_version {
        say!(
            "The job has not yet restarted at that version, and follows the former rules until it has. See `weir status`."
        )?;
    }
    Ok(())
}

fn drain(name: &str, watch: &Watch) -> Result<()> {
    let progress = watch.change(&Request::Drain(name.to_owned()), |progress| until(progress, name, Duty::Draining))?;
    say!("{name} is empty: it has no workers and no copies, and leads neither partitions nor the job.")?;
    if find(&progress, name)?.planned.is_voter {
        say!("It still runs a voter, so leave it on: its vote moves to another machine when it is removed.")?;
    }
    Ok(say!("Take it out with `weir remove {name}`, or let it serve again with `weir drain {name} --undo`.")?)
}

fn remove(name: &str, watch: &Watch) -> Result<()> {
    let before: Progress = watch.target.client()?.get(PLAN_PATH)?;
    let remaining = |progress: &Progress| Ok(find(progress, name).ok().and_then(|it| it.remaining.clone()));
    let after = watch.change(&Request::Remove(name.to_owned()), remaining)?;
    say!("{name} is removed, and stops by itself. See that nothing starts it, and delete its folder.")?;
    let has_vote = |progress, name| find(progress, name).is_ok_and(|it| it.planned.is_voter);
    for successor in
        after.machines.iter().map(|it| &it.planned).filter(|it| it.is_voter && !has_vote(&before, &it.name))
    {
        say!("Its vote has moved to {}.", successor.name)?;
        if successor.is_added && watch.target.dir().is_none() {
            say!(
                "So that cluster.toml always leads to the cluster, add this to its end, unless it lists a former \
                 machine with the same host and ports:\n\n{}",
                Machine::section_of(successor)
            )?;
        }
    }
    Ok(())
}

impl Add {
    fn run(self) -> Result<()> {
        let Add { machine: name, host, zone, roles, workers, watch } = self;
        let (host, ports) = (host.unwrap_or("127.0.0.1".into()), Ports::default());
        let (most_workers, has_spare_worker) = (None, false);
        let mut machine = Machine {
            name: name.clone(),
            zone,
            host,
            advertised: None,
            roles,
            workers,
            most_workers,
            has_spare_worker,
            ports,
        };
        let local = watch.target.dir().map(|dir| LocalCluster::open(own_command()?, dir)).transpose()?;
        let progress: Progress = watch.target.client()?.get(PLAN_PATH)?;
        if let Some(cluster) = &local {
            // A second try must ask for the same ports as the first.
            match find(&progress, &name).ok().and_then(|known| known.description()) {
                Some(known) => (machine.ports, machine.most_workers) = (known.ports, known.most_workers),
                None if cluster.config().machine(&name).is_ok() => {}
                None => cluster.equip(&mut machine)?,
            }
        }
        let client = watch.submit(&Request::Add(machine))?;
        match &local {
            Some(cluster) => cluster.start_added(&name)?,
            None => {
                say!("If the cluster is secured, give it a folder from `weir credentials issue`.")?;
                say!("Copy cluster.toml to it as it is, and start `weir machine --name {name}`. Do not format it.")?
            }
        }
        watch.wait(&client, |progress| until(progress, &name, Duty::Serving))?;
        Ok(say!("{name} has joined.")?)
    }
}

fn show(progress: &Progress) -> Result<()> {
    say!("{:<10} {:<10} {:<9} {:>7} {:>8} {:>9}", "MACHINE", "ZONE", "DUTY", "WORKERS", "COPIES", "MiB")?;
    for MachineProgress { planned, copies, bytes, remaining, .. } in &progress.machines {
        let duty = match (planned.duty, remaining) {
            (Duty::Serving, _) => "serving",
            (_, Some(_)) => "draining",
            (_, None) => "empty",
        };
        say!(
            "{:<10} {:<10} {duty:<9} {:>7} {copies:>8} {:>9}",
            planned.name,
            planned.zone,
            planned.workers,
            bytes >> 20
        )?;
    }
    say!("\ninterval {}", humantime::format_duration(progress.interval))?;
    let voters = progress.machines.iter().filter(|it| it.planned.is_voter).map(|it| it.planned.name.as_str());
    say!("voters {}", Vec::from_iter(voters).join(", "))?;
    say!("cluster version {}", progress.version)?;
    let is_ahead = |it: &&MachineProgress| it.build.is_some_and(|build| build.newest > progress.version);
    let ahead = Vec::from_iter(progress.machines.iter().filter(is_ahead).map(|it| it.planned.name.as_str()));
    if !ahead.is_empty() {
        say!(
            "A newer Weir runs on {}. Once it does on all machines, and you mean to stay: `weir raise-version`",
            ahead.join(", ")
        )?;
    }
    let of_machines = progress.machines.iter().map(|machine| &machine.remaining);
    let mut remaining = of_machines
        .chain([&progress.restart, &progress.restart_hindrance, &progress.job, &progress.shortfall])
        .flatten();
    Ok(remaining.try_for_each(|what| say!("waiting: {what}"))?)
}
