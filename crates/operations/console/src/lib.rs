//! What a machine serves on its console port: pages for people, metrics, and the API that changes a cluster.
//!
//! [`serve`] speaks HTTP on a thread of its own, so that no client can keep the supervisor from its work. Each area
//! has a file of routes under `api/`, and each route says what right it needs. Handlers only translate: they send
//! their work over a bounded bridge to the machine's thread, where the operations of `weir_cluster` run.
//!
//! Commands use a [`Client`].

mod api;
mod bridge;
mod client;
mod connections;
mod detached;
mod guard;
mod intent;
mod recent;
mod reply;
mod routes;
mod server;

pub use api::tables::{RetainOutcome, RetainRequest, TableFloor};
pub use client::{Client, FIRST_JOB, JobTarget, Login, Target};
#[doc(hidden)]
pub use detached::serve_detached;
pub use routes::{Access, Route};
pub use server::serve;

use bridge::Bridge;
use intent::{ForJob, Intended};
use reply::{Body, Failure, Reply};
use routes::Routes;

/// Every route that is served.
pub fn routes() -> Vec<Route> {
    api::routes().list()
}
