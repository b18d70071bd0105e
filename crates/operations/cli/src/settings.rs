//! The commands that show and change a running cluster's settings.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use serde_json::Value;
use weir_cluster::added_jobs::Options;
use weir_cluster::settings::{Changed, JobOutcome, Set, show_setting};
use weir_console::Target;

use crate::output::say;

/// The settings that delete data if they are made shorter.
const CAN_DELETE: [&str; 3] = ["retention", "retention_mib", "kept_changes"];

#[derive(Subcommand)]
pub enum Command {
    /// Show the cluster's settings. See docs/settings.md.
    Settings {
        #[command(flatten)]
        target: Target,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Change one of the cluster's settings, or refuse if the cluster could not work so.
    Set {
        /// As `weir settings` shows it, such as retention or postgres.host
        name: String,
        /// Such as 3days, or `default`. A whole outside system is a TOML table: '{ brokers = ["host:9092"] }'
        #[arg(allow_negative_numbers = true)]
        value: String,
        /// If the job's program is lost or broken, check an outside system with this one. It is not deployed
        #[arg(long, value_name = "PATH")]
        job: Option<PathBuf>,
        /// Let a shorter retention or kept_changes delete what is older. Without this, it only says how much that is
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        watch: Watch,
    },
    /// Change the time between checkpoints. Short for `weir set interval`.
    Interval {
        /// Such as 5s
        interval: String,
        /// The job, if it is one that `weir job add` has added [default: the first]
        #[arg(long, value_name = "JOB")]
        name: Option<String>,
        #[command(flatten)]
        watch: Watch,
    },
}

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// If the job is restarted, fail unless it has completed a checkpoint by then. The change stands all the same
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Settings { target, json } => show(&target, json),
            Command::Set { name, value, job, delete, watch } => set(&watch, &name, value, job, delete),
            Command::Interval { interval, name: Some(name), watch } if name != weir_console::FIRST_JOB => {
                let interval = Some(humantime::parse_duration(&interval)?);
                crate::jobs::set(&watch.target, &name, &Options { interval, ..Options::default() })
            }
            Command::Interval { interval, watch, .. } => set(&watch, "interval", interval, None, false),
        }
    }
}

fn show(target: &Target, is_json: bool) -> Result<()> {
    let settings: BTreeMap<String, Value> = target.client()?.get("/api/settings")?;
    if is_json {
        return Ok(say!("{}", serde_json::to_string(&settings)?)?);
    }
    let width = settings.keys().map(String::len).max().unwrap_or(0);
    Ok(settings.iter().try_for_each(|(name, value)| say!("{name:<width$}  {}", show_setting(value)))?)
}

fn set(Watch { target, timeout }: &Watch, name: &str, value: String, job: Option<PathBuf>, delete: bool) -> Result<()> {
    let checker = job.map(std::path::absolute).transpose()?;
    let delete = (delete || CAN_DELETE.contains(&name)).then_some(delete);
    let request = Set { name: name.to_owned(), value, patience: Some(*timeout), checker, delete };
    let changed = target.client()?.post_idempotent("/api/settings/set", &request);
    let Changed { settings, job } =
        changed.map_err(|error| match format!("{error:#}").contains("unknown field `delete`") {
            true => anyhow::anyhow!(
                "that machine runs Weir 0.3.0, which would not say what this deletes. Nothing was changed. Finish the \
             upgrade with `weir restart` first, or use the `weir` of 0.3.0"
            ),
            false => error,
        })?;
    if settings.is_empty() {
        say!("`{name}` has that value already.")?;
    }
    for (name, (old, new)) in settings {
        say!("`{name}` is {}. It was {}.", show_setting(&new), show_setting(&old))?;
    }
    match job {
        JobOutcome::Undisturbed => Ok(()),
        JobOutcome::Restarted(epoch) => Ok(say!("The job was restarted, and has completed {epoch}.")?),
        JobOutcome::Stalled => {
            bail!("the change is made, but the job has completed no checkpoint since: see `weir status`")
        }
    }
}
