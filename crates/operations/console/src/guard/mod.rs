//! What every request must pass before a handler sees it.

mod browser;
mod login;
mod turn;
mod unread;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use weir_cluster::DEPLOYMENT_HEADER;
use weir_runtime::{Deployment, Standing};
use weir_security::Users;

use crate::connections::{Rank, Ticket};
use crate::{Access, Failure};
use login::Logins;
pub(crate) use login::claim;
pub(crate) use turn::Turn;
use unread::Unread;

const LARGEST_BODY_BYTES: usize = 256 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(10);
/// More requests to a route wait, so that a flood of dear ones holds up no other route. Changes never wait.
pub(crate) const MOST_OF_A_ROUTE: usize = 8;
/// How much of a change's request goes into the log.
const LOGGED_BYTES: usize = 1024;

/// What this machine judges requests by.
pub(crate) struct Guard {
    /// The machine's `host` in `cluster.toml`.
    host: String,
    certificate: Option<PathBuf>,
    deployment: HeaderValue,
    /// Only a secured cluster has any. On an open one anybody may look, but a change may run a program, and so needs the
    /// cluster's secret.
    logins: Option<Logins>,
}

/// What a request's connection tells of who sent it.
#[derive(Clone)]
pub(crate) struct Peer {
    pub ticket: Arc<Ticket>,
    /// Only a certificate makes it trusted, or on an open cluster the handshake with the cluster's secret.
    pub standing: Standing,
}

/// Who sent a request that was admitted. All who have not logged in by name are one or two users.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct User(pub String);

/// What one route admits requests by.
#[derive(Clone)]
pub(crate) struct Admission {
    guard: Arc<Guard>,
    access: Access,
    turns: Arc<Semaphore>,
    unread: Unread,
}

impl Guard {
    /// That of a machine on `host`. Only a secured cluster has `users` and a `certificate`.
    pub fn new(host: &str, deployment: Deployment, users: Option<Users>, certificate: Option<PathBuf>) -> Guard {
        let deployment = deployment.to_string().try_into().expect("digits may stand in a header");
        Guard { host: host.to_owned(), certificate, deployment, logins: users.map(Logins::new) }
    }

    /// What the log is to call a sender who has this `access`, and what it has proved.
    async fn identify(&self, access: Access, peer: &Peer, headers: &HeaderMap) -> Result<(String, Rank), Failure> {
        let from = peer.ticket.address;
        let is_trusted = peer.standing == Standing::Trusted;
        match (&self.logins, access) {
            (Some(_), _) if is_trusted => Ok(("(a certificate)".into(), Rank::Administrator)),
            (None, _) if is_trusted => Ok(("(the cluster's secret)".into(), Rank::Administrator)),
            (_, Access::Public) | (None, Access::Read | Access::ReadSome) => Ok(("(anybody)".into(), Rank::Stranger)),
            (Some(logins), _) => {
                let rank = if access == Access::Administer { Rank::Administrator } else { Rank::Reader };
                Ok((logins.authorize(headers, from, access).await?, rank))
            }
            (None, Access::Administer) => {
                let advice = "only somebody who can read this cluster's cluster.toml may change it, with a `weir` \
                              command of the same version. Nothing was changed";
                Err(Failure::unproved("Weir", advice))
            }
        }
    }
}

impl Admission {
    pub fn new(guard: Arc<Guard>, access: Access) -> Admission {
        Admission { guard, access, turns: Arc::new(Semaphore::new(MOST_OF_A_ROUTE)), unread: Unread::default() }
    }
}

/// Keeps other sites' pages and other deployments' commands out, on every path.
pub(crate) async fn screen(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let verdict = browser::check_host(request.headers(), &guard.host, guard.certificate.as_deref())
        .and_then(|()| browser::check_origin(&request));
    let is_astray = request.headers().get(DEPLOYMENT_HEADER).is_some_and(|wanted| wanted != guard.deployment);
    let mut response = match verdict {
        Ok(()) if is_astray => {
            let failure = Failure::new(StatusCode::MISDIRECTED_REQUEST, "this machine is of another deployment");
            ([(DEPLOYMENT_HEADER, guard.deployment.clone())], failure).into_response()
        }
        Ok(()) => next.run(request).await,
        Err(failure) => failure.into_response(),
    };
    browser::protect(response.headers_mut());
    response
}

/// Lets those through who may use a route, and logs changes.
pub(crate) async fn admit(
    State(Admission { guard, access, turns, unread }): State<Admission>,
    Extension(peer): Extension<Peer>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (parts, body) = request.into_parts();
    // A refusal could be lost if the connection were closed with a body unread.
    let body = receive(body).await?;
    let (user, rank) = guard.identify(access, &peer, &parts.headers).await?;
    peer.ticket.promote(rank);
    let mut request = Request::from_parts(parts, Body::from(body.clone()));
    request.extensions_mut().insert(User(user.clone()));
    if access != Access::Administer {
        let _turn = turns.acquire().await.expect("nothing closes it");
        // Only a question in a body decides how large its answer is.
        let is_question = request.method() == Method::POST;
        let response = next.run(request).await;
        return if is_question { unread.hold(response).await } else { Ok(response) };
    }
    // Logged first, since the change may happen though the client leaves or this machine crashes.
    let (path, text) =
        (request.uri().path().to_owned(), String::from_utf8_lossy(&body[..body.len().min(LOGGED_BYTES)]));
    tracing::info!(user, from = %peer.ticket.address, path, request = &*text, "a change is asked for");
    let response = next.run(request).await;
    tracing::info!(user, path, status = response.status().as_u16(), "a change is answered");
    Ok(response)
}

async fn receive(body: Body) -> Result<Bytes, Failure> {
    let late = |_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the request's body did not arrive in time");
    let large = |_| Failure::new(StatusCode::PAYLOAD_TOO_LARGE, format!("a body may have {LARGEST_BODY_BYTES} bytes"));
    tokio::time::timeout(BODY_PATIENCE, to_bytes(body, LARGEST_BODY_BYTES)).await.map_err(late)?.map_err(large)
}
