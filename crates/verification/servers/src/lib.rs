//! Real outside servers, for tests. Each listens on loopback, and stops when it is dropped.
//!
//! `scripts/install-test-tools` installs what they need. Whatever goes wrong here panics.

pub mod kafka;
pub mod postgres;
pub mod s3;

use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// A loopback address at which a server can listen. The kernel gives its port to nobody else until this process ends.
pub fn reserved_address() -> SocketAddr {
    std::mem::ManuallyDrop::new(bound_socket()).local_addr().unwrap().as_socket().unwrap()
}

fn bound_socket() -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
    socket
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    #[test]
    fn a_reserved_port_is_given_to_nobody_else_while_its_server_is_down() {
        let reserved = [(); 20].map(|()| super::reserved_address());
        for _ in 0..2 {
            drop(reserved.map(|address| TcpListener::bind(address).unwrap()));
            for _ in 0..5000 {
                assert!(!reserved.contains(&any_port()));
            }
        }
    }

    /// It does not listen, and so is in no other test's way.
    fn any_port() -> std::net::SocketAddr {
        super::bound_socket().local_addr().unwrap().as_socket().unwrap()
    }
}
