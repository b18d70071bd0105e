//! The console's port: who gets in, and what it tells a monitoring system.

mod browsers;
mod containers;
mod crowds;
mod logins;
mod monitoring;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use weir_cluster::{Layout, LocalCluster, Machine, Role, console_client};
use weir_runtime::{Address, Tls, TlsFiles};

use crate::command::WEIR;

const PATIENCE: Duration = Duration::from_secs(60);

pub fn one_machine(is_secure: bool) -> Layout {
    Layout { machines: 1, workers: 0, is_secure, ..Layout::default() }
}

/// A request that trusts the cluster's authority, and proves nothing.
pub fn request(cluster: &LocalCluster, method: Method, path: &str) -> RequestBuilder {
    request_to(cluster, &cluster.config().machines[0], method, path)
}

pub fn request_to(cluster: &LocalCluster, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
    let files = cluster.config().authority_file().map(|ca| TlsFiles { ca_file: Some(ca), ..TlsFiles::default() });
    request_with(files, machine, method, path)
}

/// A `POST` has a body that is not JSON though it says so, which no change will accept.
fn request_with(files: Option<TlsFiles>, machine: &Machine, method: Method, path: &str) -> RequestBuilder {
    let url = machine.console_url(files.is_some()) + path;
    let client = console_client(files.map(|files| Tls::load(&files).unwrap().config()));
    match method {
        Method::POST => client.post(url).header("content-type", "application/json").body("{"),
        method => client.request(method, url),
    }
}

pub struct Answer {
    pub status: u16,
    headers: HeaderMap,
    pub body: String,
}

pub fn send(request: RequestBuilder) -> Answer {
    try_send(request).unwrap()
}

pub fn try_send(request: RequestBuilder) -> reqwest::Result<Answer> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let response = request.timeout(PATIENCE).send().await?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Ok(Answer { status, headers, body: response.text().await? })
    })
}

fn connect(address: &Address) -> TcpStream {
    let stream = TcpStream::connect((address.host.as_str(), address.port)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

/// All that comes until the other side hangs up, which it must.
fn read_until_closed(mut stream: TcpStream) -> String {
    let mut answer = Vec::new();
    if let Err(error) = stream.read_to_end(&mut answer) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset, "{stream:?} stays open");
    }
    String::from_utf8_lossy(&answer).into_owned()
}

fn exchange(address: &Address, bytes: &[u8]) -> String {
    let mut stream = connect(address);
    // The other side may hang up before it has heard all.
    let _ = stream.write_all(bytes);
    read_until_closed(stream)
}

#[test]
fn the_console_limits_connections_their_time_and_their_size() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let console = cluster.config().machines[0].address(Role::Machine);
    let get = |extra: &str| {
        let request = format!("GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{extra}");
        exchange(&console, request.as_bytes())
    };
    let is_served = |answer: String| answer.starts_with("HTTP/1.1 200");
    let with_body = |bytes| format!("Content-Length: {bytes}\r\n\r\n{}", " ".repeat(bytes));
    assert!(is_served(get(&with_body(256 << 10))));
    assert!(get(&with_body((256 << 10) + 1)).starts_with("HTTP/1.1 413"));
    assert!(!is_served(get(&format!("Padding: {}\r\n\r\n", "x".repeat(100_000)))));

    // One more than there is room for ends the oldest, which would otherwise be told that its body is late.
    let mut oldest = connect(&console);
    oldest.write_all(b"GET /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{").unwrap();
    let mut idle: Vec<_> = (0..512).map(|_| connect(&console)).collect();
    idle[0].write_all(b"GET /health HTTP/1.1\r\nHost: loc").unwrap();
    idle[1].write_all(b"GET /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{").unwrap();
    assert_eq!(read_until_closed(oldest), "");
    let answers: Vec<_> = idle.into_iter().map(read_until_closed).collect();
    assert!(answers[1].starts_with("HTTP/1.1 408"), "{}", answers[1]);
    assert!(is_served(get("\r\n")));
}
