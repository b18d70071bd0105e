//! Upgrades, savepoints and look-ups.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use weir_catalog::job::Epoch;
use weir_cluster::bucket;
use weir_cluster::idle::{self, Idle};
use weir_cluster::job::{self, Found, KEEP_PATH, LogGap, Lookup, Program, Release, Savepoint, Upgrade, Upgraded};
use weir_cluster::machine::{PIECE_PATH, Piece};

use crate::ForJob;
use crate::guard::{Turn, User};
use crate::{Body, Bridge, Failure, Intended, Reply, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes
        .read("/api/release", release)
        .change("/api/upgrade", upgrade)
        .change("/api/upgrade/await", await_switch)
        .change("/api/upgrade/cancel", cancel_upgrade)
        .change("/api/skip-lost", skip_lost)
        .change(KEEP_PATH, keep_program)
        .change(PIECE_PATH, give_piece)
        .read("/api/savepoints", savepoints)
        .change("/api/savepoints/take", take_savepoint)
        .change("/api/savepoints/delete", delete_savepoint)
        .change(idle::PATH, mark_idle)
        .change(bucket::TAKE_OVER_PATH, take_over)
        .query("/api/lookup", look_up)
}

#[derive(Deserialize)]
pub(super) struct Named {
    pub name: String,
}

async fn release(State(bridge): State<Bridge>, ForJob(id): ForJob) -> Reply<Release> {
    Ok(Json(bridge.ask(async move |site| job::release(site.job(id)).await).await??))
}

async fn upgrade(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(upgrade): Body<Upgrade>,
) -> Reply<Upgraded> {
    Ok(Json(bridge.ask(async move |site| job::upgrade(site.job(id), intent, upgrade).await).await??))
}

async fn await_switch(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Body(digest): Body<String>,
) -> Reply<Option<Epoch>> {
    Ok(Json(bridge.ask(async move |site| job::await_switch(site.job(id), &digest).await).await??))
}

async fn cancel_upgrade(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(()): Body<()>,
) -> Reply<Option<Epoch>> {
    Ok(Json(bridge.ask(async move |site| job::cancel_upgrade(site.job(id), intent).await).await??))
}

async fn skip_lost(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(sources): Body<Vec<String>>,
) -> Reply<Vec<LogGap>> {
    Ok(Json(bridge.ask(async move |site| job::skip_lost(site.job(id), intent, &sources).await).await??))
}

async fn keep_program(State(bridge): State<Bridge>, Body(program): Body<Program>) -> Reply<Option<String>> {
    bridge.ask(async move |site| job::keep_program(&site, &program).await).await.map(Json)
}

async fn give_piece(State(bridge): State<Bridge>, Body(piece): Body<Piece>) -> Result<Vec<u8>, Failure> {
    Ok(bridge.ask(async move |site| site.give_piece(piece).await).await??)
}

async fn savepoints(State(bridge): State<Bridge>, ForJob(id): ForJob) -> Reply<BTreeMap<String, Option<Savepoint>>> {
    Ok(Json(bridge.ask(async move |site| job::savepoints(site.job(id)).await).await??))
}

#[derive(Deserialize)]
struct Taking {
    name: String,
    #[serde(default)]
    latest: bool,
}

async fn take_savepoint(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(Taking { name, latest }): Body<Taking>,
) -> Reply<Savepoint> {
    Ok(Json(bridge.ask(async move |site| job::take_savepoint(site.job(id), intent, &name, latest).await).await??))
}

async fn delete_savepoint(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(Named { name }): Body<Named>,
) -> Reply<()> {
    bridge.ask(async move |site| job::delete_savepoint(site.job(id), intent, &name).await).await??;
    Ok(Json(()))
}

async fn mark_idle(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Intended(intent): Intended,
    Body(request): Body<Idle>,
) -> Reply<BTreeSet<u32>> {
    Ok(Json(bridge.ask(async move |site| idle::mark(site.job(id), intent, request).await).await??))
}

async fn take_over(State(bridge): State<Bridge>, Intended(intent): Intended, Body(()): Body<()>) -> Reply<()> {
    Ok(Json(bridge.ask(async move |site| bucket::take_over(&site, intent).await).await??))
}

async fn look_up(
    State(bridge): State<Bridge>,
    ForJob(id): ForJob,
    Extension(user): Extension<User>,
    Body(lookup): Body<Lookup>,
) -> Reply<Found> {
    let turn = Turn::take(user)?;
    // The work goes on if its caller hangs up, so the turn goes with it.
    let found = bridge.ask(async move |site| (job::look_up(site.job(id), lookup).await, turn).0);
    Ok(Json(found.await??))
}
