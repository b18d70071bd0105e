//! A console without a machine, for fuzzing all that comes before a handler's work.

use std::net::Ipv4Addr;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use weir_runtime::Standing;
use weir_security::Users;

use crate::connections::Connections;
use crate::guard::{Guard, Peer};
use crate::{Bridge, api, server};

/// Serves one connection. A request that would have reached the machine gets the status 503.
pub async fn serve_detached(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    standing: Standing,
    users: Option<Users>,
) {
    let guard = Arc::new(Guard::new("localhost", Default::default(), users, None));
    let ticket = Arc::new(Connections::default().admit(Ipv4Addr::LOCALHOST.into()));
    _ = server::converse(stream, Peer { ticket, standing }, api::routes().into_router(guard, Bridge::to_nowhere()))
        .await;
}
