//! Changes of the cluster's shape and of its settings.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use weir_catalog::intents::Intent;
use weir_cluster::changes::{self, Progress, Request};
use weir_cluster::settings::{self, Changed, Set};

use crate::intent::BEGIN_PATH;
use crate::{Body, Bridge, Intended, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes
        .read("/api/plan", progress)
        .change(BEGIN_PATH, begin)
        .change("/api/changes", submit)
        .read("/api/settings", list)
        .change("/api/settings/set", set)
}

async fn progress(State(bridge): State<Bridge>) -> Reply<Progress> {
    Ok(Json(bridge.ask(async |site| changes::progress(&site).await).await??))
}

async fn begin(State(bridge): State<Bridge>) -> Reply<Intent> {
    Ok(Json(bridge.ask(async |site| changes::begin(&site).await).await??))
}

async fn submit(State(bridge): State<Bridge>, Intended(intent): Intended, Body(request): Body<Request>) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| changes::submit(&site, intent, request).await).await??))
}

async fn list(State(bridge): State<Bridge>) -> Reply<BTreeMap<String, serde_json::Value>> {
    Ok(Json(bridge.ask(async |site| settings::list(&site).await).await??))
}

async fn set(State(bridge): State<Bridge>, Intended(intent): Intended, Body(request): Body<Set>) -> Reply<Changed> {
    Ok(Json(bridge.ask(async move |site| settings::set(&site, intent, request).await).await??))
}
