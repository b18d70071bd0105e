//! The commands that keep the ledger's epochs under names.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use weir_cluster::epochs::{EpochRoom, NamedEpoch};
use weir_console::JobTarget;

use crate::output::say;

#[derive(Subcommand)]
pub enum Command {
    /// Keep the newest epoch readable, as SET weir.epoch = 'NAME', until it is dropped.
    Keep {
        #[command(flatten)]
        named: Named,
        /// Keep only these tables, so that the rows of others can expire [default: all]
        #[arg(long, value_name = "TABLE,…", value_delimiter = ',')]
        tables: Vec<String>,
    },
    /// Show the named epochs, and what room they hold.
    List {
        #[command(flatten)]
        target: JobTarget,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Take a name away, and free the room that only it holds.
    Drop(Named),
}

#[derive(Args)]
pub struct Named {
    #[command(flatten)]
    target: JobTarget,
    /// Such as 2027-01
    name: String,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Keep { named: Named { target, name }, tables } => {
                let request = json!({ "name": name, "tables": tables });
                let NamedEpoch { epoch, .. } = target.client()?.post("/api/epochs/keep", &request)?;
                let limit = if tables.is_empty() { String::new() } else { format!(", for {} only", tables.join(", ")) };
                let job = target.added().map(|job| format!("{job}:")).unwrap_or_default();
                Ok(say!("Kept {epoch}{limit}. To read it: SET weir.epoch = '{job}{name}'")?)
            }
            Command::List { target, json } => list(&target, json),
            Command::Drop(Named { target, name }) => {
                target.client()?.post("/api/epochs/drop", &json!({ "name": name }))
            }
        }
    }
}

fn list(target: &JobTarget, is_json: bool) -> Result<()> {
    let named: BTreeMap<String, EpochRoom> = target.client()?.get("/api/epochs")?;
    if is_json {
        return Ok(say!("{}", serde_json::to_string(&named)?)?);
    }
    for (name, EpochRoom { epoch, named_at_ms, extra_bytes, own_bytes }) in named {
        let time = UNIX_EPOCH + Duration::from_millis(named_at_ms.try_into().unwrap_or(0));
        let [extra, own] = [extra_bytes, own_bytes].map(|bytes| bytes as f64 / 1e6);
        let time = humantime::format_rfc3339_seconds(time);
        say!(
            "{name}: {epoch}, kept at {time}. It holds {extra:.1} MB more than the newest, {own:.1} MB of that alone"
        )?;
    }
    Ok(())
}
