//! What `weir status` and `weir measure` ask of machines.

use axum::Json;
use axum::extract::State;
use weir_cluster::machine::{FILE_PATH, PROCESSES_PATH, Reading, USAGE_PATH};
use weir_cluster::{Process, Status};

use crate::{Bridge, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/status.json", status).read(PROCESSES_PATH, processes).read(USAGE_PATH, usage).read(FILE_PATH, file)
}

async fn status(State(bridge): State<Bridge>) -> Reply<Status> {
    bridge.ask(async |site| site.status().await).await.map(Json)
}

async fn processes(State(bridge): State<Bridge>) -> Reply<Vec<Process>> {
    bridge.ask(async |site| site.processes()).await.map(Json)
}

async fn usage(State(bridge): State<Bridge>) -> Reply<Reading> {
    bridge.ask(async |site| site.usage()).await.map(Json)
}

async fn file(State(bridge): State<Bridge>) -> Reply<Vec<String>> {
    bridge.ask(async |site| site.stale_parts()).await.map(Json)
}
