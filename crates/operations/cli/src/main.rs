//! The `weir` command.

mod backup;
mod change;
mod clients;
mod cluster;
mod credentials;
mod epoch;
mod explain;
mod help;
mod idle;
mod import;
mod init;
mod job;
mod jobs;
mod measure;
mod new;
mod output;
mod program;
mod roles;
mod settings;
mod table;
mod topic;
mod users;

use std::env::current_exe;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use output::say;

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

/// A stream processor whose results are never lost or counted twice.
#[derive(Parser)]
#[command(name = "weir", version = weir::program::version())]
enum Command {
    /// Start a cluster, bill a simulated town, crash a machine, and show that every bill is right.
    Demo(weir_bench::DemoOptions),
    /// Make a job of your own from an example: a file of SQL, or a crate with its test. See docs/tutorial.md.
    New(new::New),
    /// Check a job that is written in SQL, with no cluster, and show its plan and the state that it keeps.
    Explain(explain::Explain),
    /// Start a cluster on this computer, or whatever of it is down, and return when it serves.
    Up(cluster::Up),
    /// Give the job of a cluster that was made with --awaits-import its first state, and so start it.
    Import(import::Import),
    /// Print the ids of a workload's meters, one a line, as --history-meters takes them.
    Meters(import::Meters),
    /// Show a cluster's processes, addresses and health.
    Status(cluster::Status),
    #[command(flatten)]
    Change(change::Command),
    #[command(flatten)]
    Settings(settings::Command),
    /// Run more jobs beside the first, each with its own tables and budgets. See docs/several-jobs.md.
    #[command(subcommand)]
    Job(jobs::Command),
    /// Change the job's program and keep its state, or refuse if the new one cannot read it. See docs/changing.md.
    Upgrade(job::Upgrade),
    /// Keep checkpoints under a name, to look into or to export.
    #[command(subcommand)]
    Savepoint(job::Savepoint),
    /// Keep the ledger's epochs under a name, for example to close a month. See docs/ledger.md.
    #[command(subcommand)]
    Epoch(epoch::Command),
    /// Let a table's old rows expire. See docs/retention.md.
    #[command(subcommand)]
    Table(table::Command),
    /// Show one key's state, as of the latest complete checkpoint.
    Lookup(job::Lookup),
    /// Let the watermark go on without partitions that hold it back. See docs/event-time.md.
    Idle(idle::Idle),
    /// Let a job that has stopped go on without records that have expired or were compacted. See docs/kafka.md.
    SkipLost(job::SkipLost),
    /// Copy a running cluster to a folder or a bucket, or what that still lacks. See docs/backups.md.
    Backup(backup::Backup),
    /// Found a cluster from a backup, on any number of machines. On this computer, also start it.
    Restore(backup::Restore),
    /// Bring back a topic that was deleted in the last day. See docs/mistakes.md.
    #[command(subcommand)]
    Topic(topic::Command),
    /// Stop a cluster on this computer, and keep its data.
    Down(cluster::Down),
    /// Send the readings of simulated meters, or a workload program's records, to the log.
    Load(clients::Load),
    /// Work out every bill again from the log, and compare what each epoch wrote to the ledger.
    Verify(clients::Verify),
    /// Measure a new cluster under load, check every bill, and print JSON. The defaults are the standard run.
    Bench(weir_bench::Options),
    /// Load and measure a cluster that is already running, perhaps from several computers, and print JSON.
    Measure(measure::Measure),
    /// Strike a new cluster under load with faults, record what its clients see, and judge each promise.
    Chaos(weir_chaos::Options),
    /// Write a cluster.toml for real machines.
    Configure(cluster::Configure),
    /// Make or renew a cluster's certificates and first users. See docs/security.md.
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Add, remove or list the users of a secured cluster.
    #[command(subcommand)]
    User(users::Command),
    /// Prepare a real machine's folder, once, when its cluster is founded.
    ///
    /// Never do this for a machine that has lost its disk. Just run it: it catches up from the others.
    Format(cluster::Format),
    /// Make a stopped cluster's folders the cluster from now on: after a restore, a loss of disks, or a move.
    ///
    /// Whatever happened after these folders' time is given up. Epochs and offsets then jump past all that readers can
    /// have seen, and machines that still have the former history are turned away. On real machines, stop all of them,
    /// run this on each, and then start them. See docs/runbook.md.
    Reincarnate(cluster::Reincarnate),
    /// Let a reincarnated cluster delete what only the original needs in their bucket.
    ///
    /// Run this only if the original is gone for good: it loses its state, and its log in the bucket. See docs/s3.md.
    TakeOver(cluster::TakeOver),
    /// Run one real machine's processes in the foreground, and restart those that die.
    Machine(cluster::Machine),
    /// Say whether `weir machine` would start and join its cluster. A machine asks this before a rolling restart.
    #[command(hide = true)]
    CheckMachine(cluster::Machine),
    #[command(flatten)]
    Role(roles::Command),
}

fn main() -> ExitCode {
    let matches = help::grouped(Command::command()).get_matches();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    // A new crate is source code, which is no secret.
    if !matches!(command, Command::New(_)) {
        weir_cluster::make_new_files_private();
    }
    if matches!(command, Command::Role(_)) {
        // Linux names a process after its file, and a machine starts these from `/proc/self/exe`.
        _ = std::fs::write("/proc/self/comm", "weir");
    }
    let machine = match &command {
        Command::Machine(machine) => Some(machine.name().to_owned()),
        Command::Role(role) => role.machine(),
        _ => None,
    };
    weir::logs::start(machine.as_deref());

    let outcome = if init::is_first_process() { init::run() } else { run(command).map(|()| ExitCode::SUCCESS) };
    weir::logs::flush();
    outcome.unwrap_or_else(|error| {
        let advised = added_job(&matches).map(|job| weir_cluster::advice::for_job(&format!("{error:#}"), job));
        weir::logs::tell_of_failure(&advised.map_or(error, anyhow::Error::msg));
        ExitCode::FAILURE
    })
}

/// The job that a command is for, unless that is the first.
fn added_job(matches: &clap::ArgMatches) -> Option<&str> {
    match matches.subcommand() {
        Some((_, inner)) => added_job(inner),
        None => {
            Some(matches.try_get_one::<String>("job_name").ok()??.as_str()).filter(|it| *it != weir_console::FIRST_JOB)
        }
    }
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(options) => weir_bench::demo(&current_exe()?, &options),
        Command::New(new) => new.run(),
        Command::Explain(explain) => explain.run(),
        Command::Up(up) => up.run(),
        Command::Import(import) => import.run(),
        Command::Meters(meters) => meters.run(),
        Command::Status(status) => status.run(),
        Command::Change(change) => change.run(),
        Command::Settings(settings) => settings.run(),
        Command::Job(job) => job.run(),
        Command::Upgrade(upgrade) => upgrade.run(),
        Command::Savepoint(savepoint) => savepoint.run(),
        Command::Epoch(epoch) => epoch.run(),
        Command::Table(table) => table.run(),
        Command::Lookup(lookup) => lookup.run(),
        Command::Idle(idle) => idle.run(),
        Command::SkipLost(skip) => skip.run(),
        Command::Backup(backup) => backup.run(),
        Command::Restore(restore) => restore.run(),
        Command::Topic(topic) => topic.run(),
        Command::Down(down) => down.run(),
        Command::Load(load) => load.run(),
        Command::Verify(verify) => verify.run(),
        Command::Bench(options) => {
            say!("{}", serde_json::to_string_pretty(&weir_bench::bench(&current_exe()?, &options)?)?)?;
            Ok(())
        }
        Command::Measure(measure) => measure.run(),
        Command::Chaos(options) => weir_chaos::run(&current_exe()?, &options),
        Command::Configure(configure) => configure.run(),
        Command::Credentials(credentials) => credentials.run(),
        Command::User(user) => user.run(),
        Command::Format(format) => format.run(),
        Command::Reincarnate(reincarnate) => reincarnate.run(),
        Command::TakeOver(take_over) => take_over.run(),
        Command::Machine(machine) => machine.run(),
        Command::CheckMachine(machine) => machine.check(),
        Command::Role(role) => role.run(),
    }
}
