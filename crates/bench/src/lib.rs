//! The benchmark and the demo: a local cluster under load, measured and checked. Also the measuring of a real one.

mod bench;
mod demo;
mod fault;
mod history;
mod lag;
mod measure;
mod options;
mod readers;
mod report;
mod tiling;
mod traffic;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use weir_clients::Target;
use weir_cluster::{Layout, LocalCluster};

pub use bench::bench;
pub use demo::{DemoOptions, demo};
pub use history::import_history;
pub use measure::{MeasureOptions, Measurement, measure};
pub use options::Options;
pub use report::Report;

const PATIENCE: Duration = Duration::from_secs(120);

/// A new cluster that stops with this process. Its data stays only if it is given a `dir`.
fn start_cluster(weir: &Path, dir: Option<&Path>, layout: &Layout) -> Result<(LocalCluster, Target)> {
    let cluster = match dir {
        Some(dir) => LocalCluster::create(weir, dir, layout)?.stopping_on_drop()?,
        None => LocalCluster::create_temporary(weir, layout)?,
    };
    cluster.up()?;
    let access = cluster.config().operator_credentials()?.into();
    let target = Target { kafka: cluster.kafka(), ledger: cluster.ledger(), patience: PATIENCE, access };
    Ok((cluster, target))
}
