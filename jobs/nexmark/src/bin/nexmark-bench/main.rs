//! Weir's side of `scripts/nexmark`.

mod recording;
mod run;

use std::path::PathBuf;

use clap::Parser;
use weir_nexmark::generator::Workload;

/// Records Nexmark events, and measures queries on them. `scripts/nexmark` does both.
#[derive(Parser)]
enum Command {
    /// Writes a file of events for each partition into a folder.
    Record {
        folder: PathBuf,
        #[command(flatten)]
        workload: Workload,
    },
    /// Runs a query on a new cluster, checks its table against the folder's `QUERY.rows`, and prints what it cost.
    Run(run::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Record { folder, workload } => recording::write(&folder, workload)?,
        Command::Run(options) => println!("{}", serde_json::to_string(&run::run(&options)?)?),
    }
    Ok(())
}
