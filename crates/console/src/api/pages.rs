//! The pages for people.

use axum::extract::State;

use crate::{Bridge, Failure, Routes};

pub(super) fn routes(routes: Routes) -> Routes {
    routes.read("/", front)
}

async fn front(State(bridge): State<Bridge>) -> Result<String, Failure> {
    bridge.ask(async |site| site.status().await.to_string()).await
}
