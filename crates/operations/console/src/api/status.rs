//! What `weir status` and `weir measure` ask of machines.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use weir_cluster::machine::{
    FILE_PATH, KNOWN_PLAN_PATH, PROCESSES_PATH, PROSPECTS_PATH, Prospects, Reading, SOCKETS_PATH, USAGE_PATH,
};
use weir_cluster::{Process, Role, Socket, Status};

use crate::recent::Recent;
use crate::{Bridge, Failure, Reply, Routes};

/// A status asks every machine, so however many people want one, it is gathered only this often.
const FRESH_FOR: Duration = Duration::from_millis(250);

pub(super) fn routes(routes: Routes) -> Routes {
    routes
        .read("/status.json", status)
        .read(PROCESSES_PATH, processes)
        .read(USAGE_PATH, usage)
        .read(SOCKETS_PATH, sockets)
        .read(FILE_PATH, file)
        .read(PROSPECTS_PATH, prospects)
        .read(KNOWN_PLAN_PATH, known_plan)
}

async fn status(State(bridge): State<Bridge>) -> Result<Response, Failure> {
    static LAST: LazyLock<Recent<Result<Arc<Status>, Failure>>> = LazyLock::new(|| Recent::new(FRESH_FOR));
    let status = LAST.get(bridge.ask(async |site| Arc::new(site.status().await))).await?;
    Ok(Json(&*status).into_response())
}

async fn processes(State(bridge): State<Bridge>) -> Reply<Vec<Process>> {
    bridge.ask(async |site| site.processes()).await.map(Json)
}

async fn usage(State(bridge): State<Bridge>) -> Reply<Reading> {
    bridge.ask(async |site| site.usage()).await.map(Json)
}

async fn sockets(State(bridge): State<Bridge>) -> Reply<Vec<(Role, Socket)>> {
    // A listing outlives a caller who gives up, so on an overloaded computer they would pile up.
    static LISTING: Semaphore = Semaphore::const_new(1);
    let turn = LISTING.acquire().await.expect("it is never closed");
    let processes = bridge.ask(async |site| site.processes()).await?;
    let list = move || {
        let _turn = turn;
        Socket::list()
    };
    let all = tokio::task::spawn_blocking(list).await.map_err(anyhow::Error::from)??;
    let role_of = |pid| processes.iter().find(|process| process.pid == pid).map(|process| process.role);
    Ok(Json(all.into_iter().filter_map(|(pid, socket)| Some((role_of(pid)?, socket))).collect()))
}

async fn file(State(bridge): State<Bridge>) -> Reply<Vec<String>> {
    bridge.ask(async |site| site.stale_parts()).await.map(Json)
}

async fn prospects(State(bridge): State<Bridge>) -> Reply<Prospects> {
    bridge.ask(async |site| site.prospects()).await.map(Json)
}

async fn known_plan(State(bridge): State<Bridge>) -> Result<Response, Failure> {
    Ok(Json(bridge.ask(async |site| site.known_plan()).await?).into_response())
}
