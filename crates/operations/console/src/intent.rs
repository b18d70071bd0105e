//! How a command's [`Intent`] goes with its request.

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use weir_catalog::intents::Intent;

use crate::Failure;

/// Gives a new intent. It is for administrators, who need not have the right to read.
pub(crate) const BEGIN_PATH: &str = "/api/begin";
/// Holds an intent, as JSON.
pub(crate) const HEADER: &str = "weir-intent";

/// A request's intent. One that does not come from a `weir` command may have none.
pub(crate) struct Intended(pub Option<Intent>);

impl<S: Send + Sync> FromRequestParts<S> for Intended {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Intended, Failure> {
        let parsed = parts.headers.get(HEADER).map(|value| serde_json::from_slice(value.as_bytes())).transpose();
        parsed.map(Intended).map_err(|error| Failure::new(StatusCode::BAD_REQUEST, format!("{HEADER}: {error}")))
    }
}
