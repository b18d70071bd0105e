//! Keeping the ledger's epochs under names.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_catalog::intents::Intent;
use weir_catalog::ledger::{DropEpoch, KeepEpoch, ListNamedEpochs};
pub use weir_catalog::ledger::{EpochRoom, NamedEpoch};

use crate::job::query;
use crate::machine::Site;

/// Keeps the newest epoch readable under `name`.
pub async fn keep(site: &Site, intent: Option<Intent>, name: &str) -> Result<NamedEpoch> {
    site.for_operator(intent, async |meta| Ok(meta.execute(KeepEpoch(name.to_owned())).await?)).await
}

/// The named epochs, and what room they hold.
pub async fn list(site: &Site) -> Result<BTreeMap<String, EpochRoom>> {
    query(site, ListNamedEpochs).await
}

/// Takes a name away.
pub async fn drop(site: &Site, intent: Option<Intent>, name: &str) -> Result<()> {
    site.for_operator(intent, async |meta| Ok(meta.execute(DropEpoch(name.to_owned())).await?)).await
}
