//! Tables' sizes, and the rules by which their rows expire. Tables go by their stored names here.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use weir_catalog::intents::Intent;
use weir_catalog::jobs::{JobId, ListJobs};
use weir_catalog::ledger::{CanRetain, FloorRule, ListFloors, MeasureTables, Retain, StopFloor, TableSize, TimeColumn};
use weir_catalog::plan::ReadPlan;
use weir_runtime::version::ClusterVersion;

use crate::job::{JobSite, query, release};
use crate::machine::{Site, sql};

/// Fails unless the cluster's version has floors, and names that keep only some tables.
pub async fn check_version(site: &Site) -> Result<()> {
    let version = query(site, ReadPlan).await?.version;
    ensure!(version >= ClusterVersion::THIRD, "this is possible only after `weir raise-version`");
    Ok(())
}

/// The schema of each added job's tables.
pub async fn schemas(site: &Site) -> Result<BTreeMap<JobId, String>> {
    Ok(query(site, ListJobs).await?.into_iter().map(|job| (job.id, job.planned.name)).collect())
}

/// That of one.
pub async fn schema_of(site: &Site, id: JobId) -> Result<String> {
    schemas(site).await?.remove(&id).context("the job has been removed")
}

/// Each table's rule.
pub async fn rules(site: JobSite<'_>) -> Result<BTreeMap<String, FloorRule>> {
    site.query(ListFloors).await
}

/// Each table's size.
pub async fn sizes(site: JobSite<'_>) -> Result<BTreeMap<String, TableSize>> {
    site.query(MeasureTables).await
}

/// Fails unless the rows of `table` can expire by `column`.
pub async fn check(site: JobSite<'_>, table: String, column: TimeColumn) -> Result<()> {
    site.query(CanRetain { table: table.clone(), column }).await??;
    // The readers of a view that has a floor came later, and that floor must still be able to wait or go on.
    if rules(site).await?.contains_key(&table) {
        return Ok(());
    }
    // The plan says this, and not the newest epoch, which an earlier program or release may have written.
    let Some(plan) = release(site).await?.program.and_then(|program| program.plan) else { return Ok(()) };
    match sql::readers(&plan).await?.get(&table) {
        Some(reader) => bail!("{reader}, and would go on with the rows that are gone"),
        None => Ok(()),
    }
}

/// The time from which a floor is counted, in milliseconds since 1970.
pub async fn log_time_ms(site: &Site) -> Result<i64> {
    let voters = weir_meta::Voters::of(&site.host, &site.config().tool());
    voters.learn(&site.voters.membership());
    let settled = weir_meta::ClockSetting::settled(&site.host, &voters).await;
    Ok(settled.context("most voters do not tell their time, and nothing was changed")?.now_ms(&site.host))
}

/// Gives a table its rule.
pub async fn retain(site: JobSite<'_>, intent: Option<Intent>, rule: Retain) -> Result<()> {
    site.for_operator(intent, async |meta| Ok(meta.execute(rule).await?)).await
}

/// Makes a table's floor stand still.
pub async fn stop(site: JobSite<'_>, intent: Option<Intent>, table: String) -> Result<()> {
    site.for_operator(intent, async |meta| Ok(meta.execute(StopFloor(table)).await?)).await
}
