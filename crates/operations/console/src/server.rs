//! Accepting connections, and speaking HTTP on them.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::Router;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use weir_cluster::machine::Site;
use weir_runtime::real::{Stall, secret, watch_peer};
use weir_runtime::{Credentials, Realm, Standing};
use weir_security::{USERS_FILE, Users};

use crate::connections::{Connections, Rank, Ticket};
use crate::guard::{Guard, Peer};
use crate::{Bridge, api};

const LARGEST_HEAD_BYTES: usize = 16 << 10;
/// How long a connection may take for its handshake, or for a request's headers, and so how long it may be idle.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
/// Failing to accept probably means being out of files, which takes a while to pass.
const ACCEPT_PAUSE: Duration = Duration::from_secs(1);

/// Serves the console of `site` for good, with TLS if its cluster is secured. It is for [`weir_cluster::machine::run`].
pub async fn serve(site: Rc<Site>, listener: std::net::TcpListener) -> Result<()> {
    let credentials = site.host.credentials();
    let users = credentials.as_ref().map(|credentials| Users::open(credentials.folder().join(USERS_FILE)));
    let certificate = credentials.as_ref().map(|credentials| credentials.folder().join(Credentials::CERTIFICATE_FILE));
    let proof = credentials.map_or(Proof::Secret(site.config().realm()), Proof::Certificate);
    let guard = Arc::new(Guard::new(&site.machine().host, site.config().deployment, users, certificate));
    let (bridge, errands) = Bridge::to(site);
    let router = api::routes().into_router(guard, bridge);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name("console".into());
    let thread = thread.spawn(move || runtime.block_on(accept(listener, proof, router)))?;
    errands.await;
    thread.join().map_err(|_| anyhow!("the console has panicked"))?.context("the console cannot listen")
}

/// What the console and the cluster's own callers prove themselves to each other with.
#[derive(Clone)]
enum Proof {
    Certificate(Credentials),
    Secret(Realm),
}

async fn accept(listener: std::net::TcpListener, proof: Proof, router: Router) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let connections = Connections::default();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let ticket = Arc::new(connections.admit(from.ip()));
        let conversation = greet(stream, ticket.clone(), proof.clone(), router.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = ticket.revoked() => tracing::debug!(%from, "closing a connection to the console"),
                outcome = conversation => tracing::debug!(%from, "a connection to the console ended: {outcome:?}"),
            }
        });
        // In a flood, a caller is heard before enough others have come to displace it.
        tokio::task::yield_now().await;
    }
}

async fn greet(mut stream: TcpStream, ticket: Arc<Ticket>, proof: Proof, router: Router) -> Result<()> {
    stream.set_nodelay(true)?;
    watch_peer(&stream, Stall::Ends)?;
    match proof {
        Proof::Certificate(credentials) => {
            let handshake = TlsAcceptor::from(credentials.public_server()).accept(stream);
            let stream = tokio::time::timeout(HEAD_PATIENCE, handshake).await??;
            let peer = rank(ticket, Standing::of(stream.get_ref().1));
            converse(stream, peer, router).await
        }
        Proof::Secret(realm) => {
            let handshake = async {
                if !secret::is_greeting(&stream).await? {
                    return Ok(Standing::Stranger);
                }
                secret::answer(&mut stream, realm).await.map(|()| Standing::Trusted)
            };
            let peer = rank(ticket, tokio::time::timeout(HEAD_PATIENCE, handshake).await??);
            converse(stream, peer, router).await
        }
    }
}

fn rank(ticket: Arc<Ticket>, standing: Standing) -> Peer {
    if standing == Standing::Trusted {
        ticket.promote(Rank::Administrator);
    }
    Peer { ticket, standing }
}

pub(crate) async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    peer: Peer,
    router: Router,
) -> Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(peer.clone());
        let (ticket, answer) = (peer.ticket.clone(), router.call(request));
        async move { ticket.serve(answer).await }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE).max_buf_size(LARGEST_HEAD_BYTES);
    Ok(http.serve_connection(TokioIo::new(stream), service).with_upgrades().await?)
}
