//! The routes, one file for each area.

mod epochs;
mod health;
mod job;
mod jobs;
mod ledger;
mod metrics;
mod overview;
mod pages;
mod plan;
mod sql;
mod status;
pub(crate) mod tables;
mod topics;

use crate::Routes;

const AREAS: &[fn(Routes) -> Routes] = &[
    // One a line, in alphabetical order.
    epochs::routes,
    health::routes,
    job::routes,
    jobs::routes,
    ledger::routes,
    metrics::routes,
    overview::routes,
    pages::routes,
    plan::routes,
    sql::routes,
    status::routes,
    tables::routes,
    topics::routes,
];

pub(crate) fn routes() -> Routes {
    AREAS.iter().fold(Routes::default(), |routes, add| add(routes))
}
