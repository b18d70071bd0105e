//! The ledger's named epochs.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use weir_cluster::epochs::{self, EpochRoom, NamedEpoch};

use super::job::Named;
use crate::{Body, Bridge, Intended, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/epochs", list).change("/api/epochs/keep", keep).change("/api/epochs/drop", drop)
}

async fn list(State(bridge): State<Bridge>) -> Reply<BTreeMap<String, EpochRoom>> {
    Ok(Json(bridge.ask(async |site| epochs::list(&site).await).await??))
}

async fn keep(State(bridge): State<Bridge>, Intended(intent): Intended, Body(it): Body<Named>) -> Reply<NamedEpoch> {
    Ok(Json(bridge.ask(async move |site| epochs::keep(&site, intent, &it.name).await).await??))
}

async fn drop(State(bridge): State<Bridge>, Intended(intent): Intended, Body(it): Body<Named>) -> Reply<()> {
    bridge.ask(async move |site| epochs::drop(&site, intent, &it.name).await).await??;
    Ok(Json(()))
}
