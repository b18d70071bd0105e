//! Connections, and their limits.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use weir_cluster::machine::Site;

use crate::guard::Guard;
use crate::{Bridge, api};

const MOST_CONNECTIONS: usize = 256;
const LARGEST_HEAD_BYTES: usize = 16 << 10;
/// How long a connection may take to send a request's headers, and so how long it may be idle.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
/// Failing to accept probably means being out of files, which takes a while to pass.
const ACCEPT_PAUSE: Duration = Duration::from_secs(1);

/// Serves the console of `site` for good. It is for [`weir_cluster::machine::run`].
pub async fn serve(site: Rc<Site>, listener: std::net::TcpListener) -> Result<()> {
    let guard = Arc::new(Guard { host: site.machine().host });
    let (bridge, errands) = Bridge::to(site);
    let router = api::routes().into_router(guard, bridge);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name("console".into());
    let thread = thread.spawn(move || runtime.block_on(accept(listener, router)))?;
    errands.await;
    thread.join().map_err(|_| anyhow!("the console has panicked"))?.context("the console cannot listen")
}

async fn accept(listener: std::net::TcpListener, router: Router) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let places = Arc::new(Semaphore::new(MOST_CONNECTIONS));
    loop {
        let place = places.clone().acquire_owned().await;
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let router = router.clone();
        tokio::spawn(async move {
            converse(stream, router).await;
            drop(place);
        });
    }
}

async fn converse(stream: TcpStream, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE).max_buf_size(LARGEST_HEAD_BYTES);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await {
        tracing::debug!("a connection to the console ended: {error}");
    }
}
