//! Reads a socket in rounds, without a wake-up for each small packet.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use rustix::io::Errno;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// With fewer bytes than this, a muffled socket wakes nobody.
const LOW_WATER_BYTES: usize = 16 << 10;

/// Bytes that can be looked for without waiting for them.
pub(super) trait Source: AsyncRead + Unpin {
    /// While this is set, a read that finds nothing need not be woken.
    fn set_looking(&mut self, _is_looking: bool) {}
}

impl Source for io::Cursor<Vec<u8>> {}

/// The incoming half of a socket. It is muffled from when it is [looked at](Source::set_looking) until a read waits.
pub(super) struct Incoming {
    half: OwnedReadHalf,
    is_looking: bool,
    is_muffled: bool,
}

pub(super) fn split(stream: TcpStream) -> (Incoming, OwnedWriteHalf) {
    let (half, outgoing) = stream.into_split();
    (Incoming { half, is_looking: false, is_muffled: false }, outgoing)
}

impl Source for Incoming {
    fn set_looking(&mut self, is_looking: bool) {
        self.is_looking = is_looking;
        if is_looking && !self.is_muffled {
            self.is_muffled = self.set_low_water(LOW_WATER_BYTES).is_ok();
        }
    }
}

impl AsyncRead for Incoming {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.is_muffled {
            let mut outcome = self.read_now(buffer);
            if outcome.is_pending() && !self.is_looking {
                self.set_low_water(1)?;
                self.is_muffled = false;
                // Not every kernel announces what came just before the mark was lowered.
                outcome = self.read_now(buffer);
            }
            if outcome.is_ready() || self.is_looking {
                return outcome;
            }
        }
        Pin::new(&mut self.half).poll_read(context, buffer)
    }
}

impl Incoming {
    /// Tokio would not ask the kernel, since it has not been told of any bytes.
    fn read_now(&self, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut bytes = [MaybeUninit::uninit(); LOW_WATER_BYTES];
        match rustix::io::read(self.half.as_ref(), &mut bytes[..buffer.remaining().min(LOW_WATER_BYTES)]) {
            Err(Errno::AGAIN) => Poll::Pending,
            outcome => Poll::Ready(outcome.map(|(read, _)| buffer.put_slice(read)).map_err(io::Error::from)),
        }
    }

    #[expect(unsafe_code, reason = "neither rustix nor socket2 has this option")]
    fn set_low_water(&self, bytes: usize) -> io::Result<()> {
        let (socket, value) = (self.half.as_ref().as_raw_fd(), bytes as libc::c_int);
        let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the socket is open, and the call only reads the `size` bytes of `value`.
        let status = unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, size) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}
