//! `weir job`: the jobs that run beside a cluster's first.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use weir_cluster::added_jobs::{Add, JobStatus, Options};
use weir_cluster::job::Upgraded;
use weir_console::{Client, Target};

use crate::output::say;

const REMOVAL_PATIENCE: Duration = Duration::from_secs(60);
const POLL_PAUSE: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum Command {
    /// Run one more job, whose tables are in a schema of its name.
    Add {
        #[command(flatten)]
        named: Named,
        /// Its .sql file or program. Every machine must have the same program at this path
        #[arg(long, value_name = "PATH")]
        job: PathBuf,
        #[command(flatten)]
        settings: Settings,
    },
    /// Show the jobs that were added, and how each is doing.
    List {
        #[command(flatten)]
        target: Target,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Change how an added job runs, and start it again if it has stopped.
    Set {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        settings: Settings,
    },
    /// Delete an added job, with its tables, its state and its savepoints. Its topics stay.
    Remove {
        #[command(flatten)]
        named: Named,
        /// Without this, it only says what it would delete
        #[arg(long)]
        delete: bool,
        /// Do not wait for its program to commit its last epoch to topics and outside systems
        #[arg(long, requires = "delete")]
        abandon_output: bool,
    },
}

#[derive(Args)]
pub struct Named {
    #[command(flatten)]
    target: Target,
    /// The job's name
    name: String,
}

#[derive(Args)]
pub struct Settings {
    /// How many workers it runs on [at first: 1]
    #[arg(long)]
    workers: Option<u16>,
    /// The time between its checkpoints [at first: 10s]
    #[arg(long, value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// How much memory each worker may use for state [at first: 256]
    #[arg(long, value_name = "N")]
    worker_memory_mib: Option<u64>,
    /// How much it may keep on the disks, with the expired records that it has yet to read [at first: 10240]
    #[arg(long, value_name = "N")]
    disk_mib: Option<u64>,
    /// How much each worker may read of each topic in a second [at first: 16]
    #[arg(long, value_name = "N")]
    read_mib: Option<u64>,
    /// Run it only on these machines. With none, on any
    #[arg(long, value_name = "NAMES", value_delimiter = ',', num_args = 0..=1)]
    machines: Option<Vec<String>>,
}

impl From<Settings> for Options {
    fn from(Settings { workers, interval, worker_memory_mib, disk_mib, read_mib, machines }: Settings) -> Options {
        let machines = machines.map(|names| names.into_iter().collect());
        Options { workers, interval, worker_memory_mib, disk_mib, read_mib, machines }
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Add { named: Named { target, name }, job, settings } => {
                let (client, program) = (target.client()?, crate::job::upgrade_to(&job)?);
                let request = Add { name: name.clone(), program, options: settings.into() };
                let Upgraded { absent, first_epoch, .. } = client.post("/api/jobs/add", &request)?;
                absent.iter().try_for_each(|name| say!("{name} is down. It will fetch the program."))?;
                let job = client.added_job(&name)?;
                say!("The job `{name}` is added. Its tables are in the schema `{name}`.")?;
                show_settings(&job)?;
                match first_epoch {
                    Some(epoch) => Ok(say!("It has completed {epoch}.")?),
                    None if job.state == weir_cluster::added_jobs::JobState::Running => Ok(()),
                    None => bail!("it has completed no checkpoint so far. {}", job.sentence),
                }
            }
            Command::List { target, json } => list(&target.client()?.added_jobs()?, json),
            Command::Set { named: Named { target, name }, settings } => set(&target, &name, &settings.into()),
            Command::Remove { named: Named { target, name }, delete, abandon_output } => {
                remove(target.client()?, &name, delete, abandon_output)
            }
        }
    }
}

fn list(jobs: &[JobStatus], is_json: bool) -> Result<()> {
    if is_json {
        return Ok(say!("{}", serde_json::to_string(jobs)?)?);
    } else if jobs.is_empty() {
        say!("No job has been added. `weir status` shows the first, whose tables are in the schema `public`.")?;
    }
    for JobStatus { name, epoch, usage, disk_mib, program, sentence, .. } in jobs {
        let used = usage.total().div_ceil(1 << 20);
        say!("{name}: epoch {epoch}, {used} of {disk_mib} MiB, from {program}. {sentence}")?;
    }
    Ok(())
}

/// Changes the settings of the added job `name`.
pub fn set(target: &Target, name: &str, options: &Options) -> Result<()> {
    let client = target.client()?.for_job(name)?;
    let () = client.post_idempotent("/api/jobs/set", options)?;
    show_settings(&client.added_job(name)?)
}

fn show_settings(job: &JobStatus) -> Result<()> {
    let JobStatus { name, workers, worker_memory_mib, disk_mib, read_mib, .. } = job;
    let interval = humantime::format_duration(job.interval);
    say!(
        "Workers: {workers}, each with {worker_memory_mib} MiB of memory, reading up to {read_mib} MiB a second of each topic."
    )?;
    say!("Interval: {interval}.")?;
    Ok(say!(
        "Budget: it stops if it keeps over {disk_mib} MiB on the disks, with the expired records that it has yet to read. \
         `weir job set {name}` changes these."
    )?)
}

fn remove(client: Client, name: &str, delete: bool, abandon_output: bool) -> Result<()> {
    ensure!(name != weir_console::FIRST_JOB, "the first job cannot be removed. Nothing was changed");
    let JobStatus { id, epoch, savepoints, usage, .. } = client.added_job(name)?;
    let contents = format!(
        "the schema `{name}` with all its tables up to epoch {epoch}, the job's state, and {savepoints} savepoints"
    );
    ensure!(
        delete,
        "that would delete {contents}, for good. The job keeps {} MiB on the disks. Its topics would stay. Nothing was \
         changed. If you mean it, add --delete",
        usage.own_bytes.div_ceil(1 << 20)
    );
    let (client, began) = (client.for_job_id(id), Instant::now());
    let () = client.post("/api/jobs/remove", &json!({ "abandon_output": abandon_output }))?;
    while let Some(job) = client.added_jobs()?.into_iter().find(|job| job.id == id) {
        ensure!(
            began.elapsed() < REMOVAL_PATIENCE,
            "the job is not gone yet. {} If its program never will, add --abandon-output",
            job.sentence
        );
        std::thread::sleep(POLL_PAUSE);
    }
    Ok(say!("Deleted {contents}.")?)
}
