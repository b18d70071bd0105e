//! How a command's [`Intent`], and the job that it is for, go with its request.

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use weir_catalog::intents::Intent;
use weir_catalog::jobs::JobId;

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

/// Holds the id of an added job. Unlike a name, that cannot come to mean a later job while the request is held up.
pub(crate) const JOB_HEADER: &str = "weir-job";

/// The job that a request is for. Without the header, it is the first.
pub(crate) struct ForJob(pub JobId);

impl<S: Send + Sync> FromRequestParts<S> for ForJob {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<ForJob, Failure> {
        let id = parts.headers.get(JOB_HEADER).map_or(Ok(JobId::FIRST), |it| serde_json::from_slice(it.as_bytes()));
        let advice = || format!("{JOB_HEADER} must be the `id` of a job, as /api/jobs gives it");
        id.map(ForJob).map_err(|_| Failure::new(StatusCode::BAD_REQUEST, advice()))
    }
}
