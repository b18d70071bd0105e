//! What every request must pass before a handler sees it.

mod browser;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::{Access, Failure};

const LARGEST_BODY_BYTES: usize = 256 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(10);
/// How much of a change's request goes into the log.
const LOGGED_BYTES: usize = 1024;

/// What this machine judges requests by.
pub(crate) struct Guard {
    /// The machine's `host` in `cluster.toml`.
    pub host: String,
}

/// Keeps other sites' pages out, on every path.
pub(crate) async fn screen(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let verdict = browser::check_host(request.headers(), &guard.host).and_then(|()| browser::check_origin(&request));
    let mut response = match verdict {
        Ok(()) => next.run(request).await,
        Err(failure) => failure.into_response(),
    };
    browser::protect(response.headers_mut());
    response
}

/// Lets those through who may use a route, and logs changes.
pub(crate) async fn admit(
    State((_guard, access)): State<(Arc<Guard>, Access)>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (parts, body) = request.into_parts();
    let body = match tokio::time::timeout(BODY_PATIENCE, to_bytes(body, LARGEST_BODY_BYTES)).await {
        Ok(Ok(body)) => body,
        Ok(Err(_)) => {
            return Err(Failure::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("a request may have {LARGEST_BODY_BYTES} bytes at most"),
            ));
        }
        Err(_) => return Err(Failure::new(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive in time")),
    };
    if access == Access::Administer {
        let request = String::from_utf8_lossy(&body[..body.len().min(LOGGED_BYTES)]);
        tracing::info!(path = parts.uri.path(), ?request, "a change is asked for");
    }
    Ok(next.run(Request::from_parts(parts, Body::from(body))).await)
}
