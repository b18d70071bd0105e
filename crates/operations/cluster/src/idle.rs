//! `weir idle`, as any machine carries it out.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use weir_catalog::intents::Intent;
use weir_catalog::job::MarkIdle;

use crate::job::JobSite;

/// Where a machine takes the request.
pub const PATH: &str = "/api/idle";

/// The partitions that the watermark is not to wait for, until they move again.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Idle {
    /// The name of their source.
    pub source: String,
    /// Their numbers. None stands for all that are unused, or have stood still for a minute.
    #[serde(default)]
    pub partitions: BTreeSet<u32>,
}

/// Marks the partitions where they stand, and gives their numbers. One that has moved since is not affected.
pub async fn mark(
    site: JobSite<'_>,
    intent: Option<Intent>,
    Idle { source, partitions }: Idle,
) -> Result<BTreeSet<u32>> {
    let report = site.report().await.context("no coordinator leads the job")?;
    let mut marks = report.idle_marks(&source);
    marks.retain(|partition, _| partitions.is_empty() || partitions.contains(partition));
    let advice = "has held the watermark back for a minute, or is unused. Nothing was changed. See `weir status`";
    if let Some(partition) = partitions.iter().find(|partition| !marks.contains_key(partition)) {
        bail!("no partition {partition} of a source `{source}` {advice}");
    }
    ensure!(!marks.is_empty(), "no partition of a source `{source}` {advice}");
    let marked = marks.keys().copied().collect();
    let marking = async |meta: &weir_meta::Meta| {
        meta.execute(MarkIdle { source: source.clone(), marks }).await;
        Ok(())
    };
    site.for_operator(intent, marking).await?;
    tracing::info!("the watermark no longer waits for the partitions {marked:?} of `{source}`");
    Ok(marked)
}
