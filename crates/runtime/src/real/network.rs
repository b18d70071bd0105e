use std::io::{self, IoSlice};
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;

use super::file::{LEAST_DIRECT_BYTES, ending_on_page};
use crate::{Address, Connection, Frame, FrameReceiver, FrameSender, Listener, Tls};

/// Small frames arrive several to a read. What does not fit here is read straight into its own buffer.
const READ_AHEAD: usize = 8 << 10;
const LENGTH_BYTES: usize = 4;
/// All workers may call one process at once. Those that the kernel has no room for try again only after a second.
const WAITING_CALLS: u32 = 4096;

pub(super) async fn listen(address: &Address, largest_frame: usize) -> io::Result<Box<dyn Listener>> {
    // A machine's own name often resolves to loopback on the machine itself, where nobody else could reach it.
    let is_literal = address.host == "localhost" || address.host.parse::<std::net::IpAddr>().is_ok();
    let interface = if is_literal { address.host.as_str() } else { "0.0.0.0" };
    let listener = bind(interface, address.port)
        .await
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
    Ok(Box::new(Port { listener, largest_frame }))
}

/// Listens on the first address of `interface` that can be had.
async fn bind(interface: &str, port: u16) -> io::Result<TcpListener> {
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in tokio::net::lookup_host((interface, port)).await? {
        outcome = outcome.or_else(|_| {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(WAITING_CALLS)
        });
    }
    outcome
}

pub(super) async fn connect(address: &Address, largest_frame: usize) -> io::Result<Connection> {
    frame(TcpStream::connect((address.host.as_str(), address.port)).await?, largest_frame)
}

pub(super) async fn connect_securely(address: &Address, largest_frame: usize, tls: &Tls) -> io::Result<Connection> {
    let name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
    let stream = TcpStream::connect((address.host.as_str(), address.port)).await?;
    stream.set_nodelay(true)?;
    let stream = TlsConnector::from(tls.0.clone()).connect(name, stream).await?;
    Ok(frame_halves(tokio::io::split(stream), largest_frame))
}

fn frame(stream: TcpStream, largest_frame: usize) -> io::Result<Connection> {
    stream.set_nodelay(true)?;
    Ok(frame_halves(stream.into_split(), largest_frame))
}

fn frame_halves(
    (reader, writer): (impl AsyncRead + Unpin + 'static, impl AsyncWrite + Unpin + 'static),
    largest_frame: usize,
) -> Connection {
    let receiver = Receiver { reader, largest_frame, ahead: Vec::new(), taken: 0, partial: None };
    Connection { sender: Box::new(Sender(writer)), receiver: Box::new(receiver) }
}

struct Port {
    listener: TcpListener,
    largest_frame: usize,
}

#[async_trait(?Send)]
impl Listener for Port {
    async fn accept(&mut self) -> Connection {
        loop {
            match self.listener.accept().await.and_then(|(stream, _)| frame(stream, self.largest_frame)) {
                Ok(connection) => return connection,
                Err(error) => {
                    // Usually the process is out of file descriptors, which only time can cure.
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

struct Sender<W>(W);

#[async_trait(?Send)]
impl<W: AsyncWrite + Unpin> FrameSender for Sender<W> {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        let length = |frame: &Frame| u32::try_from(frame.iter().map(Bytes::len).sum::<usize>()).map(u32::to_be_bytes);
        let lengths = frames.iter().map(length).collect::<Result<Vec<_>, _>>().map_err(io::Error::other)?;
        let mut slices = Vec::new();
        for (length, frame) in lengths.iter().zip(&frames) {
            slices.push(IoSlice::new(length));
            slices.extend(frame.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)));
        }
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match self.0.write_vectored(rest).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        // TLS may hold the end back. For a bare socket this does nothing.
        self.0.flush().await
    }
}

struct Receiver<R> {
    reader: R,
    largest_frame: usize,
    /// Bytes read from the socket, of which the first `taken` have been handed on.
    ahead: Vec<u8>,
    taken: usize,
    /// The frame that is arriving, and where in its buffer it lies. Kept here so that a cancelled call loses nothing.
    partial: Option<(Vec<u8>, Range<usize>)>,
}

#[async_trait(?Send)]
impl<R: AsyncRead + Unpin> FrameReceiver for Receiver<R> {
    async fn receive(&mut self) -> io::Result<Bytes> {
        let (frame, place) = match &mut self.partial {
            Some(partial) => partial,
            None => {
                let begun = self.begin_frame().await?;
                self.partial.insert(begun)
            }
        };
        while frame.len() < place.end {
            let missing = place.end - frame.len();
            some_bytes(self.reader.read_buf(&mut frame.limit(missing)).await?)?;
        }
        let frame = Bytes::from(std::mem::take(frame)).slice(place.clone());
        self.partial = None;
        Ok(frame)
    }
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    async fn begin_frame(&mut self) -> io::Result<(Vec<u8>, Range<usize>)> {
        while self.ahead.len() - self.taken < LENGTH_BYTES {
            self.ahead.drain(..std::mem::take(&mut self.taken));
            self.ahead.reserve_exact(READ_AHEAD - self.ahead.len());
            some_bytes(self.reader.read_buf(&mut self.ahead).await?)?;
        }
        let mut unread = &self.ahead[self.taken..];
        let length = unread.get_u32() as usize;
        if length > self.largest_frame {
            let problem = format!("a frame of {length} bytes is over the limit of {}", self.largest_frame);
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        // A bulk payload ends its frame. If it is whole pages, this lets it go to the disk from where it lands.
        let mut frame = if length < LEAST_DIRECT_BYTES { Vec::with_capacity(length) } else { ending_on_page(length) };
        let start = frame.len();
        frame.extend_from_slice(&unread[..length.min(unread.len())]);
        self.taken += LENGTH_BYTES + frame.len() - start;
        Ok((frame, start..start + length))
    }
}

fn some_bytes(count: usize) -> io::Result<()> {
    if count == 0 {
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"))
    } else {
        Ok(())
    }
}
