//! Where a port listens, given its machine's `host`. Every listener goes by this one rule.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::Address;

/// All workers may call one process at once. Those that the kernel has no room for try again only after a second.
const WAITING_CALLS: u32 = 4096;

/// Listens on the first address of the host that can be had, and on no other.
///
/// On Debian, a machine's own name resolves to loopback on the machine itself, where nobody else could reach it. A port
/// that `is_secured` then listens on all interfaces. Any other fails, since nothing says which network was meant.
pub async fn listen_on(address: &Address, is_secured: bool) -> io::Result<TcpListener> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for interface in interfaces_of(&address.host, is_secured).await? {
        outcome = outcome.or_else(|_| {
            let socket = if interface.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Accepted sockets inherit this.
            socket.set_nodelay(true)?;
            socket.bind(SocketAddr::new(interface, address.port))?;
            socket.listen(WAITING_CALLS)
        });
    }
    outcome
}

/// The addresses that [`listen_on`] tries for `host`, in order.
pub async fn interfaces_of(host: &str, is_secured: bool) -> io::Result<Vec<IpAddr>> {
    choose(host, lookup_host((host, 0)).await?.map(|address| address.ip()).collect(), is_secured)
}

fn choose(host: &str, mut resolved: Vec<IpAddr>, is_secured: bool) -> io::Result<Vec<IpAddr>> {
    // Not every client has IPv6.
    resolved.sort_by_key(IpAddr::is_ipv6);
    if host.parse::<IpAddr>().is_ok() || host.rsplit('.').next() == Some("localhost") {
        return Ok(resolved);
    }
    let (loopback, others): (Vec<_>, Vec<_>) = resolved.into_iter().partition(IpAddr::is_loopback);
    match loopback.first() {
        Some(own) if others.is_empty() && !is_secured => Err(io::Error::other(format!(
            "{host} resolves to {own} on this machine, where no other could reach it. Give that name the machine's own \
             address in /etc/hosts"
        ))),
        Some(IpAddr::V4(_)) if others.is_empty() => Ok(vec![Ipv4Addr::UNSPECIFIED.into()]),
        Some(IpAddr::V6(_)) if others.is_empty() => Ok(vec![Ipv6Addr::UNSPECIFIED.into()]),
        _ => Ok(others),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_secured_port_listens_on_an_interface_that_was_not_named() {
        let chosen = |host: &str, resolved: &str, is_secured| {
            let chosen = choose(host, resolved.split(' ').map(|it| it.parse().unwrap()).collect(), is_secured);
            chosen.map(|all| Vec::from_iter(all.iter().map(IpAddr::to_string)).join(" "))
        };
        for is_secured in [false, true] {
            for (host, resolved, expected) in [
                ("node1", "10.0.0.1", "10.0.0.1"),
                ("node1", "fd00::1", "fd00::1"),
                ("node1", "127.0.1.1 fd00::1 10.0.0.1", "10.0.0.1 fd00::1"),
                ("127.0.0.2", "127.0.0.2", "127.0.0.2"),
                ("localhost", "::1 127.0.0.1", "127.0.0.1 ::1"),
                ("m1.localhost", "127.0.0.1", "127.0.0.1"),
            ] {
                assert_eq!(chosen(host, resolved, is_secured).unwrap(), expected);
            }
        }
        assert_eq!(chosen("node1", "::1 127.0.1.1", true).unwrap(), "0.0.0.0");
        assert!(chosen("node1", "127.0.1.1", false).unwrap_err().to_string().contains("/etc/hosts"));
    }
}
