//! The ledger's named epochs.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use weir_cluster::epochs::{self, EpochRoom, NamedEpoch};

use super::job::Named;
use super::tables::stored_names;
use crate::ForJob;
use crate::{Body, Bridge, Intended, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/epochs", list).change("/api/epochs/keep", keep).change("/api/epochs/drop", drop)
}

#[derive(Deserialize)]
struct Keep {
    name: String,
    /// All, if there are none.
    #[serde(default)]
    tables: Vec<String>,
}

async fn list(State(bridge): State<Bridge>, ForJob(id): ForJob) -> Reply<BTreeMap<String, EpochRoom>> {
    Ok(Json(bridge.ask(async move |site| epochs::list(site.job(id)).await).await??))
}

async fn keep(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(it): Body<Keep>,
) -> Reply<NamedEpoch> {
    let tables = if it.tables.is_empty() { None } else { Some(stored_names(&bridge, id, &it.tables).await?) };
    Ok(Json(bridge.ask(async move |site| epochs::keep(site.job(id), intent, it.name, tables).await).await??))
}

async fn drop(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(it): Body<Named>,
) -> Reply<()> {
    bridge.ask(async move |site| epochs::drop(site.job(id), intent, &it.name).await).await??;
    Ok(Json(()))
}
