//! Keeping the ledger's epochs under names.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use weir_catalog::intents::Intent;
use weir_catalog::ledger::{DropEpoch, KeepEpoch, KeepTables, ListNamedEpochs};
pub use weir_catalog::ledger::{EpochRoom, NamedEpoch};

use crate::job::JobSite;

/// Keeps the newest epoch readable under `name`: all of it, or the `tables` with these stored names.
pub async fn keep(
    site: JobSite<'_>,
    intent: Option<Intent>,
    name: String,
    tables: Option<BTreeSet<String>>,
) -> Result<NamedEpoch> {
    site.for_operator(intent, async |meta| match tables {
        None => Ok(meta.execute(KeepEpoch(name)).await?),
        Some(tables) => Ok(meta.execute(KeepTables { name, tables }).await?),
    })
    .await
}

/// The named epochs, and what room they hold.
pub async fn list(site: JobSite<'_>) -> Result<BTreeMap<String, EpochRoom>> {
    site.query(ListNamedEpochs).await
}

/// Takes a name away.
pub async fn drop(site: JobSite<'_>, intent: Option<Intent>, name: &str) -> Result<()> {
    site.for_operator(intent, async |meta| Ok(meta.execute(DropEpoch(name.to_owned())).await?)).await
}
