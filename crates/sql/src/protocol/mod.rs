//! The PostgreSQL protocol, version 3.0. `pgwire` encodes and decodes the messages; the conversation is ours.

mod cancel;
mod connection;
mod extended;
mod startup;
mod wire;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;

use self::cancel::Clients;
use self::connection::Connection;
use self::wire::Wire;
use crate::node::Node;

/// Sockets beyond the limit on clients, so that a full node can still say so, and take cancel requests.
const SPARE_SOCKETS: usize = 100;
const STARTUP_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these.
    socket.set_keepalive(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

pub(crate) async fn accept(listener: TcpListener, node: Rc<Node>) -> Infallible {
    let sockets = Arc::new(Semaphore::new(node.settings.max_connections + SPARE_SOCKETS));
    let clients = Rc::new(Clients::new(node.settings.max_connections));
    loop {
        let permit = sockets.clone().acquire_owned().await.expect("the semaphore is never closed");
        match listener.accept().await {
            Ok((socket, peer)) => {
                let conversation = converse(socket, node.clone(), clients.clone());
                let task = node.host.spawn(async move {
                    let _permit = permit;
                    if let Err(error) = conversation.await {
                        tracing::debug!("the connection from {peer} ended: {error}");
                    }
                });
                task.detach();
            }
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                node.host.sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

async fn converse(socket: TcpStream, node: Rc<Node>, clients: Rc<Clients>) -> io::Result<()> {
    let mut wire = Wire::new(socket, node.settings.stall_limit);
    let greeting = startup::greet(&mut wire, &clients, node.host.random() as i32);
    match tokio::time::timeout(STARTUP_LIMIT, greeting).await?? {
        Some((client, variables)) => Connection::new(wire, node, client, variables).run().await,
        None => Ok(()),
    }
}
