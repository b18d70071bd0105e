//! Three questions about this machine, for service managers and load balancers. They need no login, so they tell little.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use weir_cluster::machine::Site;

use crate::recent::Recent;
use crate::{Bridge, Failure, Routes};

/// Strangers may ask, so however often they do, the voters are asked only this often.
const FRESH_FOR: Duration = Duration::from_millis(500);

/// A proxy should hear of a verdict at once, and that question is a small one.
const VERDICT_FRESH_FOR: Duration = Duration::from_millis(100);

pub(super) fn routes(routes: Routes) -> Routes {
    let (alive, ready) = (Arc::new(Recent::new(FRESH_FOR)), Arc::new(Recent::new(FRESH_FOR)));
    let serving = Arc::new(Recent::new(VERDICT_FRESH_FOR));
    routes
        .public("/health", async move |State(bridge): State<Bridge>| alive.get(health(&bridge)).await)
        .public("/ready", async move |State(bridge): State<Bridge>| ready.get(readiness(&bridge)).await)
        .public("/serving", async move |State(bridge): State<Bridge>| serving.get(service(&bridge)).await)
}

async fn health(bridge: &Bridge) -> Result<&'static str, Failure> {
    bridge.ask(async |_| "alive\n").await
}

async fn readiness(bridge: &Bridge) -> Result<&'static str, Failure> {
    let hindrance = bridge.ask(async |site: Rc<Site>| site.hindrance().await).await?;
    hindrance.map_or(Ok("ready\n"), |hindrance| Err(Failure::unavailable(hindrance)))
}

async fn service(bridge: &Bridge) -> Result<&'static str, Failure> {
    let hindrance = bridge.ask(async |site: Rc<Site>| site.broker_hindrance().await).await?;
    hindrance.map_or(Ok("serving\n"), |hindrance| Err(Failure::unavailable(hindrance)))
}
