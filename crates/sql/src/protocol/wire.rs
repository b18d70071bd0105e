//! Messages in and out of one socket.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::response::{ErrorResponse, SslResponse};
use pgwire::messages::startup::{GssEncRequest, SslRequest};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use weir_runtime::{Credentials, Standing};

use crate::error::{SqlError, SqlState};
use crate::values::{Column, Format};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
const MAX_STARTUP_BYTES: usize = 10_000;
const MAX_ERROR_CHARACTERS: usize = 2000;
const READ_BYTES: usize = 4096;
const FLUSH_BYTES: usize = 32 << 10;

pub(super) struct Wire {
    socket: Box<dyn Socket>,
    input: BytesMut,
    output: BytesMut,
    stall_limit: Duration,
}

/// A connection, bare or inside TLS.
trait Socket: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket for S {}

impl Wire {
    pub fn new(socket: TcpStream, stall_limit: Duration) -> Self {
        Self { socket: Box::new(socket), input: BytesMut::new(), output: BytesMut::new(), stall_limit }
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

    /// One of the messages that open a connection, which have no type byte.
    pub async fn receive_opening(&mut self) -> io::Result<PgWireFrontendMessage> {
        let mut frame = self.receive_frame(0, MAX_STARTUP_BYTES).await?;
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        context.awaiting_frontend_ssl =
            SslRequest::is_ssl_request_packet(&frame) || GssEncRequest::is_gss_enc_request_packet(&frame);
        self.decode(&mut frame, &context).await
    }

    pub async fn receive(&mut self) -> io::Result<PgWireFrontendMessage> {
        let mut frame = self.receive_frame(1, MAX_MESSAGE_BYTES).await?;
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        self.decode(&mut frame, &context).await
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

    async fn decode(&mut self, frame: &mut BytesMut, context: &DecodeContext) -> io::Result<PgWireFrontendMessage> {
        // pgwire panics on a message that is shorter than its fields say. It is given that one message alone.
        match catch_unwind(AssertUnwindSafe(|| PgWireFrontendMessage::decode(frame, context))) {
            Ok(Ok(Some(message))) if frame.is_empty() => Ok(message),
            _ => Err(self.close(SqlState::PROTOCOL_VIOLATION.error("malformed message")).await),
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
        let message = error.message.chars().filter(|character| *character != '\0').take(MAX_ERROR_CHARACTERS).collect();
        let fields =
            [(b'S', severity), (b'V', severity), (b'C', error.state.0)].map(|(code, text)| (code, text.into()));
        self.send(ErrorResponse::new(fields.into_iter().chain([(b'M', message)]).collect()));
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
        tokio::time::timeout(self.stall_limit, write(&mut self.socket, &mut both)).await??;
        self.output.clear();
        Ok(())
    }

    /// Bounds the queue, for clients that send much and never ask for a flush.
    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        self.send_encoded(&[]).await
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        tokio::time::timeout(self.stall_limit, write(&mut self.socket, &mut self.output)).await?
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
