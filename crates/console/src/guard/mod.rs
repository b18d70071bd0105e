//! What every request must pass before a handler sees it.

mod browser;
mod login;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use weir_runtime::{Credentials, Standing};
use weir_security::{Right, USERS_FILE, Users};

use crate::{Access, Failure};
use login::Logins;

const LARGEST_BODY_BYTES: usize = 256 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(10);
/// How much of a change's request goes into the log.
const LOGGED_BYTES: usize = 1024;

/// What this machine judges requests by.
pub(crate) struct Guard {
    /// The machine's `host` in `cluster.toml`.
    host: String,
    /// Only a secured cluster has any.
    logins: Option<Logins>,
}

/// What a request's connection tells of who sent it.
#[derive(Clone, Copy)]
pub(crate) struct Peer {
    pub address: IpAddr,
    pub standing: Standing,
}

impl Guard {
    pub fn new(host: String, credentials: Option<&Credentials>) -> Guard {
        Guard { host, logins: credentials.map(|it| Logins::new(Users::open(it.folder().join(USERS_FILE)))) }
    }

    /// What the log is to call a sender who has this `access`.
    async fn identify(&self, access: Access, peer: Peer, headers: &HeaderMap) -> Result<String, Failure> {
        let right = match access {
            Access::Public => None,
            Access::Read => Some(Right::Read),
            Access::Administer => Some(Right::Administer),
        };
        match (self.logins.as_ref().zip(right), peer.standing) {
            (None, _) => Ok("(anybody)".into()),
            (Some(_), Standing::Trusted) => Ok("(a certificate)".into()),
            (Some((logins, right)), Standing::Stranger) => logins.authorize(headers, peer.address, right).await,
        }
    }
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
    State((guard, access)): State<(Arc<Guard>, Access)>,
    Extension(peer): Extension<Peer>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (parts, body) = request.into_parts();
    let user = guard.identify(access, peer, &parts.headers).await?;
    let body = receive(body).await?;
    let request = Request::from_parts(parts, Body::from(body.clone()));
    if access != Access::Administer {
        return Ok(next.run(request).await);
    }
    // Logged first, since the change may happen though the client leaves or this machine crashes.
    let (path, text) =
        (request.uri().path().to_owned(), String::from_utf8_lossy(&body[..body.len().min(LOGGED_BYTES)]));
    tracing::info!(user, from = %peer.address, path, request = &*text, "a change is asked for");
    let response = next.run(request).await;
    tracing::info!(user, path, status = response.status().as_u16(), "a change is answered");
    Ok(response)
}

async fn receive(body: Body) -> Result<Bytes, Failure> {
    let late = |_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive in time");
    let large = |_| Failure::new(StatusCode::PAYLOAD_TOO_LARGE, format!("a body may have {LARGEST_BODY_BYTES} bytes"));
    tokio::time::timeout(BODY_PATIENCE, to_bytes(body, LARGEST_BODY_BYTES)).await.map_err(late)?.map_err(large)
}
