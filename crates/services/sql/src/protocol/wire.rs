//! Messages in and out of one socket.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::response::{ErrorResponse, SslResponse};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;
use weir_runtime::{Credentials, Standing};

use super::message::{Incoming, Opening};
use crate::error::{CHANGED_RESULT, SqlError, SqlState};
use crate::quota::Quota;
use crate::values::{Column, Format};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
const MAX_STARTUP_BYTES: usize = 10_000;
const READ_BYTES: usize = 4096;
/// A longer message needs one of its user's few turns, so that thousands of connections cannot each hold a megabyte.
const SMALL_MESSAGE_BYTES: usize = 16 << 10;
const FLUSH_BYTES: usize = 32 << 10;

pub(super) struct Wire {
    socket: Box<dyn Socket>,
    input: BytesMut,
    output: BytesMut,
    hold_limit: Duration,
    /// While the client holds an epoch, when it must have let go. No wait goes beyond that.
    pub held_until: Option<Instant>,
    /// For the long message that is being received or handled.
    turn: Option<OwnedSemaphorePermit>,
}

/// A connection, bare or inside TLS.
trait Socket: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket for S {}

impl Wire {
    pub fn new(socket: TcpStream, hold_limit: Duration) -> Self {
        Self {
            socket: Box::new(socket),
            input: BytesMut::new(),
            output: BytesMut::new(),
            hold_limit,
            held_until: None,
            turn: None,
        }
    }

    /// Agrees to a request for TLS, and shakes hands.
    pub async fn encrypt(mut self, credentials: &Credentials) -> io::Result<(Self, Standing)> {
        if !self.is_drained() {
            // Anybody on the path could have added those bytes, and they would pass for the client's.
            return Err(self.close(SqlState::PROTOCOL_VIOLATION.error("plain text after a request for TLS")).await);
        }
        self.send(SslResponse::Accept);
        self.flush().await?;
        let socket = TlsAcceptor::from(credentials.public_server()).accept(self.socket).await?;
        let standing = Standing::of(socket.get_ref().1);
        Ok((Self { socket: Box::new(socket), ..self }, standing))
    }

    /// The body of a client's message in a SASL exchange.
    pub async fn receive_proof(&mut self) -> io::Result<Bytes> {
        let mut frame = self.receive_frame(1, MAX_STARTUP_BYTES).await?;
        if frame[0] != b'p' {
            return Err(self.close(SqlState::PROTOCOL_VIOLATION.error("expected a SASL response")).await);
        }
        Ok(frame.split_off(5).freeze())
    }

    pub async fn receive_opening(&mut self) -> io::Result<Opening> {
        let frame = self.receive_frame(0, MAX_STARTUP_BYTES).await?;
        self.close_if_malformed(Opening::decode(&frame[4..])).await
    }

    pub async fn receive(&mut self, quota: &Quota) -> io::Result<Incoming> {
        // A client that sends without a pause must not keep the thread.
        tokio::task::consume_budget().await;
        let held_until = self.held_until;
        let frame = tokio::select! {
            biased;
            frame = self.receive_in_turn(quota), if held_until.is_none_or(|end| Instant::now() < end) => frame?,
            () = passed(held_until) => return Err(self.close_as_late().await),
        };
        self.close_if_malformed(Incoming::decode(frame[0], &frame[5..])).await
    }

    async fn receive_in_turn(&mut self, quota: &Quota) -> io::Result<BytesMut> {
        if self.turn.take().is_some() {
            // What is left would keep the long message's memory.
            self.input = BytesMut::from(&self.input[..]);
        }
        self.fill(5).await?;
        if (SMALL_MESSAGE_BYTES..=MAX_MESSAGE_BYTES).contains(&((&self.input[1..]).get_u32() as usize)) {
            self.turn = Some(quota.long_message_turn().await);
        }
        self.receive_frame(1, MAX_MESSAGE_BYTES).await
    }

    async fn receive_frame(&mut self, length_at: usize, limit: usize) -> io::Result<BytesMut> {
        self.fill(length_at + 4).await?;
        let length = (&self.input[length_at..]).get_u32() as usize;
        if !(4..=limit).contains(&length) {
            let message = format!("a message of {length} bytes is malformed or too long: the limit is {limit}");
            return Err(self.close(SqlState::PROTOCOL_VIOLATION.error(message)).await);
        }
        self.fill(length_at + length).await?;
        Ok(self.input.split_to(length_at + length))
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.input.len() < bytes {
            self.input.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    async fn close_if_malformed<T>(&mut self, message: Option<T>) -> io::Result<T> {
        match message {
            Some(message) => Ok(message),
            None => Err(self.close(SqlState::PROTOCOL_VIOLATION.error("malformed or unexpected message")).await),
        }
    }

    /// Whether all that has arrived has been handled.
    pub fn is_drained(&self) -> bool {
        self.input.is_empty()
    }

    /// Ends if the client hangs up. Reads ahead only so far, so it cannot tell after that.
    pub async fn hung_up(&mut self) {
        if self.fill(READ_BYTES).await.is_ok() {
            std::future::pending().await
        }
    }

    /// Queues a message.
    pub fn send(&mut self, message: impl Message) {
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            self.output.truncate(start);
            self.send_report("FATAL", &SqlState::LIMIT_EXCEEDED.error(error.to_string()));
        }
    }

    pub fn send_error(&mut self, error: &SqlError) {
        self.send_report("ERROR", error);
    }

    fn send_report(&mut self, severity: &str, error: &SqlError) {
        // Drivers go by the name of PostgreSQL's routine, and then prepare the statement again.
        let routine = (error.message == CHANGED_RESULT).then(|| (b'R', "RevalidateCachedQuery".into()));
        self.send(ErrorResponse::new(fields(severity, error).into_iter().chain(routine).collect()));
    }

    pub fn send_columns(&mut self, columns: &[Column], formats: &[Format]) {
        let fields = columns.iter().enumerate().map(|(index, column)| {
            let format = Format::of(formats, index) as i16;
            FieldDescription::new(column.name.clone(), 0, 0, column.kind.oid(), column.width(), column.modifier, format)
        });
        self.send(RowDescription::new(fields.collect()));
    }

    /// Queues encoded messages, or writes them if they are many. Waiting here is what holds a fast query back.
    pub async fn send_encoded(&mut self, messages: &[u8]) -> io::Result<()> {
        if self.output.len() + messages.len() < FLUSH_BYTES {
            self.output.extend_from_slice(messages);
            return Ok(());
        }
        let mut both = Buf::chain(&self.output[..], messages);
        timeout_at(self.deadline(), write(&mut self.socket, &mut both)).await??;
        self.output.clear();
        Ok(())
    }

    /// Bounds the queue, for clients that send much and never ask for a flush.
    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        self.send_encoded(&[]).await
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        timeout_at(self.deadline(), write(&mut self.socket, &mut self.output)).await?
    }

    /// When the client must let go of what it holds, or would have to if it took hold now.
    pub fn deadline(&self) -> Instant {
        self.held_until.unwrap_or_else(|| Instant::now() + self.hold_limit)
    }

    /// Ends the connection of a client whose deadline has passed.
    pub async fn close_as_late(&mut self) -> io::Error {
        let message = format!("a transaction or a statement may last {:?}; read in shorter ones", self.hold_limit);
        self.close(SqlState::HELD_TOO_LONG.error(message)).await
    }

    /// Ends the connection as TLS asks. Without that, libpq takes the end for a failure.
    pub async fn hang_up(mut self) -> io::Result<()> {
        self.socket.shutdown().await
    }

    /// Tells the client why its connection ends, and returns the error that ends it.
    pub async fn close(&mut self, reason: SqlError) -> io::Error {
        self.send_report("FATAL", &reason);
        self.flush().await.err().unwrap_or_else(|| io::Error::other(reason))
    }
}

async fn write(socket: &mut Box<dyn Socket>, bytes: &mut impl Buf) -> io::Result<()> {
    socket.write_all_buf(bytes).await?;
    // TLS may hold the end back. For a bare socket this does nothing.
    socket.flush().await
}

/// Ends at `deadline`, if there is one.
pub(super) async fn passed(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

fn fields(severity: &str, report: &SqlError) -> [(u8, String); 4] {
    let texts = [(b'S', severity), (b'V', severity), (b'C', report.state.code()), (b'M', &*report.message)];
    texts.map(|(code, text)| (code, text.replace('\0', "")))
}
