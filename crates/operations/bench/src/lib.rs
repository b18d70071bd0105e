//! The benchmark and the demo: a local cluster under load, measured and checked. Also the measuring of a real one.

mod bench;
mod billed;
mod demo;
mod fault;
mod history;
mod lag;
mod lasting;
mod measure;
mod options;
mod price;
mod priced;
mod readers;
mod report;
mod requests;
mod sent;
mod settling;
mod tiling;
mod traffic;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use weir_clients::{Access, Target};
use weir_cluster::{Config, Layout, LocalCluster};
use weir_security::Authority;

pub use bench::bench;
pub use demo::{DemoOptions, demo};
pub use history::import_history;
pub use measure::{MeasureOptions, Measurement, measure};
pub use options::Options;
pub use report::Report;

const PATIENCE: Duration = Duration::from_secs(120);

/// A new cluster that stops with this process. Its data stays only if it is given a `dir`.
fn create_cluster(weir: &Path, dir: Option<&Path>, layout: &Layout) -> Result<LocalCluster> {
    match dir {
        Some(dir) => LocalCluster::create(weir, dir, layout)?.stopping_on_drop(),
        None => LocalCluster::create_temporary(weir, layout),
    }
}

fn start(cluster: &LocalCluster) -> Result<Target> {
    cluster.up()?;
    let access = as_admin(cluster.config()).unwrap_or_default();
    Ok(Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access })
}

/// A password, where a certificate would do, so that the checks of a user's rights are part of what is measured.
fn as_admin(config: &Config) -> Option<Access> {
    let (authority_file, password_file) = (config.authority_file()?, config.password_file(Authority::ADMIN)?);
    Some(Access::Password { authority_file, user: Authority::ADMIN.into(), password_file })
}
