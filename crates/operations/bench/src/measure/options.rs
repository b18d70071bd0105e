//! What `weir measure` can vary.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Args;
use serde::{Serialize, Serializer};
use weir_oracle::Part;

use crate::traffic::Traffic;

/// The options of a measurement of a running cluster.
#[derive(Args, Clone, Debug, Serialize)]
pub struct MeasureOptions {
    #[command(flatten)]
    #[serde(flatten)]
    pub(crate) traffic: Traffic,
    /// Send nothing, and measure the barriers alone
    #[arg(long, conflicts_with_all = ["workload", "meters", "seed", "producers", "part"])]
    pub(crate) no_load: bool,
    /// This computer's share of the load. Give all N the same other options. Part 0 also samples the cluster
    #[arg(long, value_name = "I/N", default_value = "0/1", requires = "start_at")]
    #[serde(serialize_with = "as_string")]
    pub(crate) part: Part,
    /// When the readings start. The set-up is sent at once, so leave time for it [default: when that is done]
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub(crate) start_at: Option<u32>,
    /// How long the cluster may make no progress
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    #[serde(skip)]
    pub(crate) patience: Duration,
}

impl MeasureOptions {
    pub(super) fn agreed_start(&self) -> Result<Option<Instant>> {
        let Some(start_at) = self.start_at else { return Ok(None) };
        let wait = Duration::from_secs(start_at.into()).checked_sub(UNIX_EPOCH.elapsed()?);
        Ok(Some(Instant::now() + wait.context("--start-at has passed: give a time like $((`date +%s` + 60))")?))
    }
}

fn as_string<S: Serializer>(part: &Part, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(part)
}
