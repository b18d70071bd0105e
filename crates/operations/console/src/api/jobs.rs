//! Adding, changing and removing the jobs beside the first.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use weir_cluster::added_jobs::{self, Add, JobStatus, Options};
use weir_cluster::job::Upgraded;

use crate::bridge::Bridge;
use crate::reply::{Body, Reply};
use crate::routes::Routes;
use crate::{ForJob, Intended};

pub(super) fn routes(routes: Routes) -> Routes {
    routes
        .read(added_jobs::PATH, list)
        .change("/api/jobs/find", find)
        .change("/api/jobs/add", add)
        .change("/api/jobs/set", set)
        .change("/api/jobs/remove", remove)
}

async fn list(State(bridge): State<Bridge>) -> Reply<Vec<JobStatus>> {
    Ok(Json(bridge.ask(async |site| added_jobs::list(&site).await).await??))
}

/// The same for administrators, who need not have the right to read.
async fn find(bridge: State<Bridge>, Body(()): Body<()>) -> Reply<Vec<JobStatus>> {
    list(bridge).await
}

async fn add(State(bridge): State<Bridge>, Intended(intent): Intended, Body(add): Body<Add>) -> Reply<Upgraded> {
    Ok(Json(bridge.ask(async move |site| added_jobs::add(&site, intent, add).await).await??))
}

async fn set(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(options): Body<Options>,
) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| added_jobs::set(site.job(id), intent, options).await).await??))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Removal {
    #[serde(default)]
    abandon_output: bool,
}

async fn remove(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(Removal { abandon_output }): Body<Removal>,
) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| added_jobs::remove(site.job(id), intent, abandon_output).await).await??))
}
