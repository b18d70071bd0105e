//! The commands that let tables' old rows expire.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Subcommand;
use humantime::{format_duration, format_rfc3339_seconds};
use serde_json::json;
use weir_console::{Client, JobTarget, RetainOutcome, RetainRequest, TableFloor};

use crate::output::say;

/// For how long the command waits for the epoch that raises the floor.
const EPOCH_PATIENCE: Duration = Duration::from_secs(30);
const POLL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Command {
    /// Remove a table's rows once they are older than some time, now and from now on.
    Retain {
        #[command(flatten)]
        target: JobTarget,
        /// A table or a materialized view
        table: String,
        /// Its column of times: a timestamp, a date, or Unix seconds in a bigint
        #[arg(long, value_name = "COLUMN")]
        by: String,
        /// For how long to keep a row, such as 400days
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        keep: Duration,
        /// Do it. Without this, the command only says what would go
        #[arg(long)]
        delete: bool,
    },
    /// Show the tables whose rows expire, and their floors.
    List {
        #[command(flatten)]
        target: JobTarget,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a table's floor stand still. The rows below it stay gone.
    Stop {
        #[command(flatten)]
        target: JobTarget,
        /// A table or a materialized view
        table: String,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Retain { target, table, by, keep, delete } => {
                retain(&target.client()?, &RetainRequest { table, column: by, keep_seconds: keep.as_secs(), delete })
            }
            Command::List { target, json } => list(&target.client()?, json),
            Command::Stop { target, table } => {
                target.client()?.post_idempotent::<_, ()>("/api/tables/stop", &json!({ "table": table }))?;
                Ok(say!("The floor of `{table}` stands still. `weir table retain` lets it rise again")?)
            }
        }
    }
}

fn retain(client: &Client, request: &RetainRequest) -> Result<()> {
    let RetainRequest { table, column, delete, .. } = request;
    let RetainOutcome { floor_seconds, higher_floor_seconds, expiring_rows, rows } =
        client.post_idempotent("/api/tables/retain", request)?;
    let (floor, count) = (show(floor_seconds), format!("{expiring_rows} of the {rows} rows of `{table}`"));
    if let Some(higher) = higher_floor_seconds {
        say!(
            "The floor is at {} already. It never falls, so it waits there until the new one has caught up",
            show(higher)
        )?;
    }
    ensure!(
        *delete,
        "that would put the floor of `{column}` at {floor}, and delete {count}, for good, and more as time passes. \
         Nothing was changed. If you mean it, add --delete"
    );
    say!("The floor of `{column}` goes to {floor}, which deletes {count}. It rises while the cluster runs")?;
    let began = Instant::now();
    let has_risen =
        |floors: BTreeMap<String, TableFloor>| floors.get(table).and_then(|it| it.floor_seconds) >= Some(floor_seconds);
    while !client.get("/api/tables/floors").is_ok_and(has_risen) {
        if began.elapsed() > EPOCH_PATIENCE {
            return Ok(say!("Readers will see that with the job's next epoch")?);
        }
        std::thread::sleep(POLL_PAUSE);
    }
    Ok(())
}

fn list(client: &Client, is_json: bool) -> Result<()> {
    let floors: BTreeMap<String, TableFloor> = client.get("/api/tables/floors")?;
    if is_json {
        return Ok(say!("{}", serde_json::to_string(&floors)?)?);
    }
    for (table, TableFloor { column, keep_seconds, floor_seconds, is_rising }) in floors {
        let floor =
            floor_seconds.map_or("No epoch has a floor yet".into(), |it| format!("The floor is at {}", show(it)));
        let course = if is_rising { "It rises" } else { "It stands still until `weir table retain` is given again" };
        say!("{table}: by `{column}`, for {}. {floor}. {course}", show_duration(keep_seconds))?;
    }
    Ok(())
}

fn show(seconds: i64) -> String {
    let time = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds.try_into().unwrap_or(0)));
    format!("{time} ({seconds})")
}

/// Months and years are not whole days.
fn show_duration(seconds: u64) -> String {
    match (seconds / 86_400, seconds % 86_400) {
        (days @ 2.., 0) => format!("{days}days"),
        _ => format_duration(Duration::from_secs(seconds)).to_string(),
    }
}
