//! Describes, starts, watches and stops the processes of a cluster.
//!
//! A [`Config`] describes real machines. On each, [`machine::run`] keeps one process per role alive. A
//! [`LocalCluster`] is the same code on loopback, with levers for faults:
//!
//! ```no_run
//! # use weir_cluster::{Layout, LocalCluster};
//! # use std::time::Duration;
//! # fn main() -> anyhow::Result<()> {
//! let cluster = LocalCluster::temporary("target/release/weir", &Layout::default())?;
//! cluster.wipe("m2")?;
//! cluster.up()?;
//! cluster.wait_until_whole(Duration::from_secs(60))?;
//! # Ok(()) }
//! ```
//!
//! It needs Linux, for `/proc` and for children that die with their parent.

pub mod added_jobs;
pub mod advice;
pub mod backups;
pub mod bucket;
pub mod changes;
mod computer;
mod config;
pub mod database;
pub mod epochs;
pub mod first_word;
mod http;
pub mod idle;
pub mod job;
mod local;
pub mod machine;
mod monitor;
mod overview;
mod private;
mod process;
pub mod settings;
mod sockets;
mod status;
pub mod tables;
pub mod topics;
mod usage;

use std::path::Path;
use std::time::{Duration, Instant};

pub use config::{Config, Machine, Node, Ports, Role, Security, Settings, Spread};
pub use http::{DEPLOYMENT_HEADER, Peers, console_client, send_with_proof};
pub use local::{Backup, Layout, LocalCluster, RestoredLayout};
pub use monitor::{MachineUsage, Monitor, Observation};
pub use overview::{Diagnosis, Level, MachineOverview, Overview};
pub use private::make_new_files_private;
pub use process::Process;
pub use sockets::Socket;
pub use status::{Outlook, Status};
pub use usage::{Usage, UsageMeter};
pub use weir_catalog::log::LogSize;
pub use weir_catalog::settings::LedgerFiles;

/// Tries `attempt` until it gives something, for at most `patience`.
fn wait_for<T>(patience: Duration, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let started = Instant::now();
    loop {
        let outcome = attempt();
        if outcome.is_some() || started.elapsed() >= patience {
            return outcome;
        }
        std::thread::sleep((started.elapsed() / 4).clamp(Duration::from_millis(5), Duration::from_millis(250)));
    }
}

/// Makes the name `path` durable.
fn sync_parent(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    std::fs::File::open(path.parent().unwrap_or(&path))?.sync_all()
}
