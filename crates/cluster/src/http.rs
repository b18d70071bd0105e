//! Just enough HTTP for the status page: one `GET` on each connection.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use weir_runtime::Address;

const MOST_CONNECTIONS: usize = 64;
const LARGEST_REQUEST_BYTES: u64 = 16 << 10;
const LARGEST_RESPONSE_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Page {
    pub content_type: &'static str,
    pub body: String,
}

/// Answers each request with the page at its path. Anything else closes the connection.
pub(crate) async fn serve(listener: TcpListener, page: impl AsyncFn(&str) -> Option<Page>) {
    let connections = futures::stream::repeat(()).then(|()| listener.accept());
    let handle = async |accepted: io::Result<(TcpStream, _)>| match accepted {
        Ok((stream, _)) => drop(tokio::time::timeout(PATIENCE, answer(stream, &page)).await),
        // Probably out of files, which takes a while to pass.
        Err(_) => tokio::time::sleep(PATIENCE).await,
    };
    connections.for_each_concurrent(MOST_CONNECTIONS, handle).await;
}

async fn answer(mut stream: TcpStream, page: &impl AsyncFn(&str) -> Option<Page>) -> io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(LARGEST_REQUEST_BYTES)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    let path = request.strip_prefix("GET ").and_then(|rest| rest.split([' ', '?']).next());
    let path = path.ok_or(io::ErrorKind::InvalidData)?;
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}

    let (status, Page { content_type, body }) = match page(path).await {
        Some(page) => ("200 OK", page),
        None => ("404 Not Found", Page { content_type: "text/plain", body: "There is no such page.\n".into() }),
    };
    let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").as_bytes()).await
}

/// The body of one of [`serve`]'s pages.
pub(crate) async fn get(address: &Address, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect((address.host.as_str(), address.port)).await.ok()?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes()).await.ok()?;
    let mut response = String::new();
    stream.take(LARGEST_RESPONSE_BYTES).read_to_string(&mut response).await.ok()?;
    Some(response.strip_prefix("HTTP/1.1 200")?.split_once("\r\n\r\n")?.1.to_owned())
}
