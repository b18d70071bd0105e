//! `weir take-over`, as any machine carries it out.

use anyhow::Result;
use weir_catalog::extents::TakeOverObjects;
use weir_catalog::intents::Intent;

use crate::machine::Site;

/// Where a machine takes the request.
pub const TAKE_OVER_PATH: &str = "/api/take-over";

/// Lets the sweeps delete the objects that only former incarnations need.
pub async fn take_over(site: &Site, intent: Option<Intent>) -> Result<()> {
    let taking = async |meta: &weir_meta::Meta| {
        meta.execute(TakeOverObjects).await;
        Ok(())
    };
    site.for_operator(intent, taking).await
}
