//! The commands for topics that were deleted.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use weir_cluster::backups::show_time;
use weir_cluster::topics::DeletedTopic;
use weir_console::Target;

use crate::output::say;

const LIST_PATH: &str = "/api/topics/deleted";

#[derive(Subcommand)]
pub enum Command {
    /// Show the deleted topics that can be brought back.
    Deleted {
        #[command(flatten)]
        target: Target,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Bring a deleted topic back, with its records, its settings and its groups' offsets.
    Undelete(Chosen),
    /// Let go of a deleted topic now, for good, and write the log again without its records.
    Purge {
        #[command(flatten)]
        chosen: Chosen,
        /// Without this, it only says how many records that deletes
        #[arg(long)]
        delete: bool,
    },
}

#[derive(Args)]
pub struct Chosen {
    #[command(flatten)]
    target: Target,
    /// The name that it had
    name: String,
    /// Which of several with that name, as `weir topic deleted` shows it
    #[arg(long)]
    number: Option<u32>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Deleted { target, json } => list(&target, json),
            Command::Undelete(chosen) => {
                let DeletedTopic { name, number, records, .. } = chosen.find()?;
                let () = chosen.target.client()?.post("/api/topics/undelete", &json!({ "number": number }))?;
                say!("`{name}` is back, with up to {records} records.")?;
                if chosen.target.client()?.get::<Vec<DeletedTopic>>(LIST_PATH)?.iter().any(|it| it.name == name) {
                    say!(
                        "Another topic has had its name. A consumer that has read a later one is beyond those records. To \
                         have it read them, stop it, set its group's offsets, and start it again."
                    )?;
                }
                Ok(())
            }
            Command::Purge { chosen, delete } => {
                let DeletedTopic { name, number, records, .. } = chosen.find()?;
                ensure!(
                    delete,
                    "that would delete up to {records} records of `{name}`, for good. Nothing was changed. If you mean \
                     it, add --delete"
                );
                let () = chosen.target.client()?.post("/api/topics/purge", &json!({ "number": number }))?;
                say!("The deleted topic `{name}` cannot be brought back any more.")?;
                tell_of_erasure(&chosen.target)
            }
        }
    }
}

impl Chosen {
    fn find(&self) -> Result<DeletedTopic> {
        let (Chosen { name, number, .. }, all) = (self, self.target.client()?.get::<Vec<DeletedTopic>>(LIST_PATH)?);
        let mut fitting = all.into_iter().filter(|it| it.name == *name && number.is_none_or(|own| own == it.number.0));
        let found = fitting.next().with_context(|| {
            format!("no such topic `{name}` is among the deleted ones. Nothing was changed. See `weir topic deleted`")
        })?;
        ensure!(
            fitting.next().is_none(),
            "several deleted topics were called `{name}`. Nothing was changed. Give the --number that `weir topic \
             deleted` shows"
        );
        Ok(found)
    }
}

fn list(target: &Target, is_json: bool) -> Result<()> {
    let all: Vec<DeletedTopic> = target.client()?.get(LIST_PATH)?;
    if is_json {
        return Ok(say!("{}", json!(all))?);
    } else if all.is_empty() {
        say!("No deleted topic is kept.")?;
    }
    for DeletedTopic { name, number, partitions, records, deleted_at_ms, kept_for_ms } in all {
        let left = humantime::format_duration(Duration::from_secs(kept_for_ms / 60_000 * 60));
        let (number, time) = (number.0, show_time(deleted_at_ms));
        say!(
            "{name} (number {number}): deleted at {time}, with {partitions} partitions and up to {records} records. It \
             is kept for {left} more"
        )?;
    }
    tell_of_erasure(target)
}

fn tell_of_erasure(target: &Target) -> Result<()> {
    if target.client()?.get::<serde_json::Value>("/api/topics")?["is_erasing"] == true {
        say!(
            "A purged topic's records are still in files that other topics share. The brokers are writing the whole log \
             again to be rid of them, which takes up to 20 minutes longer than copying it. `weir topic deleted` says \
             this until they are done."
        )?;
    }
    Ok(())
}
