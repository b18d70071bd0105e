//! The PostgreSQL protocol, version 3.0. `pgwire` encodes what we send; the rest is ours.

mod cancel;
mod connection;
mod direct;
mod extended;
mod login;
mod message;
mod named;
mod startup;
mod statements;
mod temporary;
mod wire;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use weir_runtime::real::{Stall, watch_peer};

use self::connection::Connection;
pub(crate) use self::login::read_greeting;
pub(crate) use self::message::{Incoming, Opening};
use self::startup::Door;
pub(crate) use self::startup::initial_variables;
use self::wire::Wire;
use crate::node::Node;

/// A caller that has not got in yet loses its connection once this many more have come. So holding them open does not
/// shut the port.
const MOST_CALLERS: usize = 1024;
const STARTUP_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

pub(crate) async fn accept(listener: TcpListener, node: Rc<Node>) -> Infallible {
    let door = Rc::new(Door::new(&node));
    let mut callers = VecDeque::new();
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                callers.truncate(MOST_CALLERS - 1);
                callers.push_front(node.host.spawn(receive(socket, peer, node.clone(), door.clone())));
            }
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                node.host.sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

async fn receive(socket: TcpStream, peer: SocketAddr, node: Rc<Node>, door: Rc<Door>) {
    let note = move |error: io::Error| tracing::debug!("the connection from {peer} ended: {error}");
    // A client may pause in the middle of a result, for as long as the wire lets it.
    if let Err(error) = watch_peer(&socket, Stall::IsAllowed) {
        return note(error);
    }
    let greeting = door.greet(Wire::new(socket, node.settings.hold_limit), peer.ip(), node.host.random() as i32);
    match tokio::time::timeout(STARTUP_LIMIT, greeting).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(Some((wire, client, variables))) => {
            let connection = Connection::new(wire, node.clone(), client, variables);
            let connections = node.settings.metrics.connections.clone();
            let serve = async move {
                connections.inc();
                connection.run().await.unwrap_or_else(note);
                connections.dec();
            };
            node.host.spawn(serve).detach();
        }
        Ok(None) => {}
        Err(error) => note(error),
    }
}
