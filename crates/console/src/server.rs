//! Connections, and their limits.

use std::collections::HashMap;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::{Arc, Weak};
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
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use weir_cluster::machine::Site;
use weir_runtime::{Credentials, Standing};

use crate::guard::{Guard, Peer};
use crate::{Bridge, api};

/// Further callers wait.
const MOST_CONNECTIONS: usize = 512;
/// Further callers are hung up on, so that one computer cannot make all others wait.
const MOST_FROM_ONE_ADDRESS: usize = 64;
const LARGEST_HEAD_BYTES: usize = 16 << 10;
/// How long a connection may take for its handshake, or for a request's headers, and so how long it may be idle.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
/// Failing to accept probably means being out of files, which takes a while to pass.
const ACCEPT_PAUSE: Duration = Duration::from_secs(1);

/// Serves the console of `site` for good, with TLS if its cluster is secured. It is for [`weir_cluster::machine::run`].
pub async fn serve(site: Rc<Site>, listener: std::net::TcpListener) -> Result<()> {
    let credentials = site.host.credentials();
    let guard = Arc::new(Guard::new(site.machine().host, credentials.as_ref()));
    let (bridge, errands) = Bridge::to(site);
    let router = api::routes().into_router(guard, bridge);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name("console".into());
    let thread = thread.spawn(move || runtime.block_on(accept(listener, credentials, router)))?;
    errands.await;
    thread.join().map_err(|_| anyhow!("the console has panicked"))?.context("the console cannot listen")
}

async fn accept(listener: std::net::TcpListener, credentials: Option<Credentials>, router: Router) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let (places, mut callers) = (Arc::new(Semaphore::new(MOST_CONNECTIONS)), Callers::default());
    loop {
        let place = places.clone().acquire_owned().await?;
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let Some(ticket) = callers.admit(from.ip()) else { continue };
        let conversation = greet(stream, from.ip(), credentials.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = conversation.await {
                tracing::debug!(%from, "a connection to the console ended: {error:#}");
            }
            drop((place, ticket));
        });
    }
}

async fn greet(stream: TcpStream, address: IpAddr, credentials: Option<Credentials>, router: Router) -> Result<()> {
    stream.set_nodelay(true)?;
    let Some(credentials) = credentials else {
        return converse(stream, Peer { address, standing: Standing::Trusted }, router).await;
    };
    let handshake = TlsAcceptor::from(credentials.public_server()).accept(stream);
    let stream = tokio::time::timeout(HEAD_PATIENCE, handshake).await??;
    let standing = Standing::of(stream.get_ref().1);
    converse(stream, Peer { address, standing }, router).await
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, peer: Peer, router: Router) -> Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(peer);
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE).max_buf_size(LARGEST_HEAD_BYTES);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}

/// Counts the connections of each address by the tickets that they hold.
#[derive(Default)]
struct Callers(HashMap<IpAddr, Weak<()>>);

impl Callers {
    fn admit(&mut self, address: IpAddr) -> Option<Arc<()>> {
        self.0.retain(|_, tickets| tickets.strong_count() > 0);
        let ticket = self.0.get(&address).and_then(Weak::upgrade).unwrap_or_default();
        self.0.insert(address, Arc::downgrade(&ticket));
        (Arc::strong_count(&ticket) <= MOST_FROM_ONE_ADDRESS).then_some(ticket)
    }
}
