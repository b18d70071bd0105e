//! What handlers take and give. Every failure has the same form: `{"error": "what happened, and what to do"}`.

use axum::Json;
use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_cluster::changes::Overtaken;

pub(crate) type Reply<T> = Result<Json<T>, Failure>;

/// Why a request was not served.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    status: StatusCode,
    message: String,
    /// How to prove who one is.
    challenge: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Explanation {
    pub error: String,
}

impl Failure {
    pub(crate) fn new(status: StatusCode, message: impl Into<String>) -> Failure {
        Failure { status, message: message.into(), challenge: None }
    }

    /// The same request may succeed with an answer to `challenge`, which goes in the header `WWW-Authenticate`.
    pub(crate) fn unproved(challenge: &str, message: &str) -> Failure {
        Failure { challenge: Some(challenge.into()), ..Failure::new(StatusCode::UNAUTHORIZED, message) }
    }

    /// The same request may succeed later, or on another machine.
    pub(crate) fn unavailable(message: impl Into<String>) -> Failure {
        Failure::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Failure {
        let status = if error.is::<Overtaken>() { StatusCode::CONFLICT } else { StatusCode::UNPROCESSABLE_ENTITY };
        Failure::new(status, format!("{error:#}"))
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge = self.challenge.map(|challenge| [(header::WWW_AUTHENTICATE, challenge)]);
        (self.status, challenge, Json(Explanation { error: self.message })).into_response()
    }
}

/// A request's JSON body.
pub(crate) struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Body<T>, Failure> {
        let parsed = Json::from_request(request, state).await;
        parsed.map(|Json(body)| Body(body)).map_err(|error| Failure::new(error.status(), error.body_text()))
    }
}
