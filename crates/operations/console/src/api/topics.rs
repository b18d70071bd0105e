//! The log's topics and groups.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use weir_cluster::topics::{self, Listing};

use crate::recent::Recent;
use crate::{Bridge, Failure, Reply, Routes};

/// However many people look, the voters are asked only this often.
const FRESH_FOR: Duration = Duration::from_secs(2);

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/api/topics", list)
}

async fn list(State(bridge): State<Bridge>) -> Reply<Arc<Listing>> {
    static LAST: LazyLock<Recent<Result<Arc<Listing>, Failure>>> = LazyLock::new(|| Recent::new(FRESH_FOR));
    LAST.get(async { Ok(Arc::new(bridge.ask(async |site| topics::list(&site).await).await??)) }).await.map(Json)
}
