//! Changes of the cluster's shape.

use axum::Json;
use axum::extract::State;
use weir_cluster::changes::{self, Progress, Request};

use crate::{Body, Bridge, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/plan", progress).change("/api/changes", submit)
}

async fn progress(State(bridge): State<Bridge>) -> Reply<Progress> {
    Ok(Json(bridge.ask(async |site| changes::progress(&site).await).await??))
}

async fn submit(State(bridge): State<Bridge>, Body(request): Body<Request>) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| changes::submit(&site, request).await).await??))
}
