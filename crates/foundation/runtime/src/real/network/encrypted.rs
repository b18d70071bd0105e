//! Makes a TLS stream behave as a bare socket does, and with as few system calls.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio_rustls::TlsStream;

use super::muffled::{self, Incoming, Source};

/// How much is read from the kernel at once, and how much is encrypted before it is written.
const BATCH_BYTES: usize = 120 << 10;

/// The two directions of `stream`.
pub(super) fn split(mut stream: TlsStream<Socket>) -> (Reader, Writer) {
    match &mut stream {
        TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(BATCH_BYTES)),
        TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(BATCH_BYTES)),
    }
    let shared = Rc::new(RefCell::new(stream));
    (Reader(shared.clone()), Writer(shared))
}

pub(super) struct Reader(Rc<RefCell<TlsStream<Socket>>>);

impl Source for Reader {
    fn set_looking(&mut self, is_looking: bool) {
        self.0.borrow_mut().get_mut().0.incoming.set_looking(is_looking);
    }
}

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match ready!(Pin::new(&mut *self.0.borrow_mut()).poll_read(context, buffer)) {
            // A frame has its length in front, so it needs no farewell from TLS to show that it was cut short.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Poll::Ready(Ok(())),
            outcome => Poll::Ready(outcome),
        }
    }
}

pub(super) struct Writer(Rc<RefCell<TlsStream<Socket>>>);

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// The pieces share records, so a frame's length and head do not each get one.
    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_write_vectored(context, pieces)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.borrow_mut()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.0.borrow_mut().get_mut().0).poll_shutdown(context)
    }
}

impl Drop for Writer {
    /// The peer hears that no more will come, as it does from a bare socket. This never has to wait.
    fn drop(&mut self) {
        _ = Pin::new(self).poll_shutdown(&mut Context::from_waker(Waker::noop()));
    }
}

/// A socket that reads ahead, since rustls asks for as little as 4 KiB at a time. An idle one holds no buffer.
pub(super) struct Socket {
    incoming: Incoming,
    outgoing: OwnedWriteHalf,
    ahead: Vec<u8>,
    taken: usize,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        let (incoming, outgoing) = muffled::split(stream);
        Socket { incoming, outgoing, ahead: Vec::new(), taken: 0 }
    }
}

thread_local! {
    /// The buffer that was emptied last, for whichever socket reads next.
    static SPARE: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) };
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Socket { incoming, ahead, taken, .. } = self.get_mut();
        let mut outcome = Poll::Ready(Ok(()));
        if ahead.is_empty() {
            *ahead = SPARE.take();
            ahead.reserve_exact(BATCH_BYTES);
            outcome = pin!(incoming.read_buf(ahead)).poll(context).map_ok(drop);
        }
        let count = buffer.remaining().min(ahead.len() - *taken);
        buffer.put_slice(&ahead[*taken..][..count]);
        *taken += count;
        if *taken == ahead.len() {
            *taken = 0;
            ahead.clear();
            SPARE.set(std::mem::take(ahead));
        }
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.outgoing).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.outgoing).poll_shutdown(context)
    }
}
