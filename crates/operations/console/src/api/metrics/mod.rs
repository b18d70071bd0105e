//! `/metrics`, for Prometheus. `docs/monitoring.md` lists them.
//!
//! Every machine tells of itself. Only those with a voter also tell of the cluster, for which they must ask every
//! machine: so scraping all costs in proportion to the machines, and not to their square.

mod cluster;
mod contents;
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
/// The voters walk all groups and tables for those figures, which change slowly.
const CONTENTS_FRESH_FOR: Duration = Duration::from_secs(10);
const FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) fn routes(routes: Routes) -> Routes {
    let (recent, contents) = (Arc::new(Recent::new(FRESH_FOR)), Arc::new(Recent::new(CONTENTS_FRESH_FOR)));
    routes.read("/metrics", async move |State(bridge): State<Bridge>| {
        recent.get(page(&bridge, &contents)).await.map(|page| ([(CONTENT_TYPE, FORMAT)], page))
    })
}

async fn page(bridge: &Bridge, contents: &Recent<Sheet>) -> Result<String, Failure> {
    let own = bridge.ask(async |site| {
        (machine::measure(&site).await, site.counted_metrics(), site.machine().roles.contains(&Role::Meta))
    });
    let (mut sheet, counted, has_voter): (Sheet, String, _) = own.await?;
    if has_voter {
        let waiting = bridge.ask(async |site| site.waiting().await);
        let (overview, waiting, contents) =
            tokio::join!(overview(bridge), waiting, contents.get(contents::measure(bridge)));
        cluster::describe(&mut sheet, &*overview?, waiting?);
        sheet.append(contents);
    }
    Ok(counted + &sheet.into_text())
}
