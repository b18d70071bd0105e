//! The log's topics and groups.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use weir_cluster::topics::{self, DeletedTopic, Listing, PartitionId};

use crate::recent::Recent;
use crate::{Body, Bridge, Failure, Intended, Reply, Routes};

/// However many people look, the voters are asked only this often.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The page would take a longer wait for the silence of this machine.
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) fn routes(routes: Routes) -> Routes {
    routes
        .read("/api/topics", list)
        .read("/api/topics/deleted", list_deleted)
        .change("/api/topics/undelete", undelete)
        .change("/api/topics/purge", purge)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Numbered {
    number: PartitionId,
}

async fn list(State(bridge): State<Bridge>) -> Reply<Arc<Listing>> {
    static LAST: LazyLock<Recent<Result<Arc<Listing>, Failure>>> = LazyLock::new(|| Recent::new(FRESH_FOR));
    let listing = LAST.get(async { Ok(Arc::new(bridge.ask(async |site| topics::list(&site).await).await??)) });
    let silent = |_| Failure::unavailable("This is not known, because the voters do not answer.");
    tokio::time::timeout(PATIENCE, listing).await.map_err(silent)?.map(Json)
}

async fn list_deleted(State(bridge): State<Bridge>) -> Reply<Vec<DeletedTopic>> {
    Ok(Json(bridge.ask(async |site| topics::list_deleted(&site).await).await??))
}

async fn undelete(State(bridge): State<Bridge>, Intended(intent): Intended, Body(it): Body<Numbered>) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| topics::undelete(&site, intent, it.number).await).await??))
}

async fn purge(State(bridge): State<Bridge>, Intended(intent): Intended, Body(it): Body<Numbered>) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| topics::purge(&site, intent, it.number).await).await??))
}
