//! What the page shows.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use weir_cluster::Overview;
use weir_cluster::machine::{DISK_PATH, DiskReading};

use crate::recent::Recent;
use crate::{Bridge, Failure, Reply, Routes};

/// However many people look, the other machines are asked only this often.
const FRESH_FOR: Duration = Duration::from_secs(1);

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/overview", show).read(DISK_PATH, disk)
}

/// The cluster as it was a moment ago.
pub(crate) async fn overview(bridge: &Bridge) -> Result<Arc<Overview>, Failure> {
    static LAST: LazyLock<Recent<Result<Arc<Overview>, Failure>>> = LazyLock::new(|| Recent::new(FRESH_FOR));
    LAST.get(bridge.ask(async |site| Arc::new(site.overview().await))).await
}

async fn show(State(bridge): State<Bridge>) -> Result<Response, Failure> {
    Ok(Json(&*overview(&bridge).await?).into_response())
}

async fn disk(State(bridge): State<Bridge>) -> Reply<DiskReading> {
    Ok(Json(bridge.ask(async |site| site.disk().await).await?.map_err(anyhow::Error::from)?))
}
