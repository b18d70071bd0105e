//! Frames on a stream of bytes.

use std::io::{self, IoSlice};
use std::ops::Range;

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::muffled::Source;
use super::port::Seat;
use crate::real::file::{LEAST_DIRECT_BYTES, ending_on_page};
use crate::{Connection, Frame, FrameReceiver, FrameSender};

/// Small frames arrive several to a read. What does not fit here is read straight into its own buffer.
const READ_AHEAD: usize = 8 << 10;
const LENGTH_BYTES: usize = 4;

/// A connection over the two halves of a stream. It keeps `seat` for as long as it can be read.
pub(super) fn connection(
    (reader, writer): (impl Source + 'static, impl AsyncWrite + Unpin + 'static),
    largest_frame: usize,
    seat: Option<Seat>,
) -> Connection {
    let receiver = Receiver { reader, largest_frame, ahead: Vec::new(), taken: 0, partial: None, seat };
    Connection { sender: Box::new(Sender(writer)), receiver: Box::new(receiver) }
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
    seat: Option<Seat>,
}

#[async_trait(?Send)]
impl<R: Source> FrameReceiver for Receiver<R> {
    fn peer(&self) -> Option<std::net::IpAddr> {
        Some(self.seat.as_ref()?.caller)
    }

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

    fn limit_frames(&mut self, largest_frame: usize) {
        self.largest_frame = largest_frame;
    }

    async fn next_length(&mut self) -> io::Result<usize> {
        match &self.partial {
            Some((_, place)) => Ok(place.len()),
            None => self.read_length().await,
        }
    }

    fn is_drained(&mut self) -> bool {
        if self.partial.is_some() || self.taken < self.ahead.len() {
            return false;
        }
        self.reader.set_looking(true);
        // After a failure, the next read fails too.
        let is_drained = self.read_ahead().now_or_never().is_none();
        self.reader.set_looking(false);
        is_drained
    }
}

impl<R: Source> Receiver<R> {
    async fn read_ahead(&mut self) -> io::Result<()> {
        self.ahead.drain(..std::mem::take(&mut self.taken));
        self.ahead.reserve_exact(READ_AHEAD - self.ahead.len());
        some_bytes(self.reader.read_buf(&mut self.ahead).await?)
    }

    async fn read_length(&mut self) -> io::Result<usize> {
        while self.ahead.len() - self.taken < LENGTH_BYTES {
            self.read_ahead().await?;
        }
        let length = (&self.ahead[self.taken..]).get_u32() as usize;
        if length > self.largest_frame {
            let problem = format!("a frame of {length} bytes is over the limit of {}", self.largest_frame);
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        Ok(length)
    }

    async fn begin_frame(&mut self) -> io::Result<(Vec<u8>, Range<usize>)> {
        let length = self.read_length().await?;
        let unread = &self.ahead[self.taken + LENGTH_BYTES..];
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
