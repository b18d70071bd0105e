//! `/metrics`, for Prometheus. `docs/monitoring.md` lists them.
//!
//! Every machine tells of itself. Only those with a voter also tell of the cluster, for which they must ask every
//! machine: so scraping all costs in proportion to the machines, and not to their square.

mod cluster;
mod machine;
mod sheet;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use weir_cluster::Role;

use super::overview::overview;
use crate::recent::Recent;
use crate::{Bridge, Failure, Routes};
use sheet::Sheet;

const FRESH_FOR: Duration = Duration::from_secs(1);
const FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) fn routes(routes: Routes) -> Routes {
    let recent = Arc::new(Recent::new(FRESH_FOR));
    routes.read("/metrics", async move |State(bridge): State<Bridge>| {
        recent.get(page(&bridge)).await.map(|page| ([(CONTENT_TYPE, FORMAT)], page))
    })
}

async fn page(bridge: &Bridge) -> Result<String, Failure> {
    let own = bridge.ask(async |site| (machine::measure(&site).await, site.machine().roles.contains(&Role::Meta)));
    let (mut sheet, has_voter): (Sheet, _) = own.await?;
    if has_voter {
        let (overview, waiting) = tokio::try_join!(overview(bridge), bridge.ask(async |site| site.waiting().await))?;
        cluster::describe(&mut sheet, &overview, waiting);
    }
    Ok(sheet.into_text())
}
