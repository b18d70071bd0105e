//! Connections that may be cut, slow, narrow or lossy.
//!
//! Each direction passes through a queue that stands for the kernel's buffers. So a send into a cut succeeds, and
//! arrives when the cut ends, even if the sender has long since given up and closed the connection.

use std::io;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Afflicted, Control, Hindrance, Link, REFRESH, hindrance};
use crate::{Address, Connection, Frame, FrameReceiver, FrameSender};

const QUEUE_LENGTH: usize = 64;
/// What a packet takes beside its payload.
const HEADER_BYTES: usize = 66;

pub(super) async fn connect(
    platform: &Afflicted,
    address: &Address,
    connecting: impl Future<Output = io::Result<Connection>>,
) -> io::Result<Connection> {
    let way = Way { control: platform.control.clone(), port: address.port };
    way.travel(Instant::now(), |link| link.is_cut_outward || link.is_cut_inward).await;
    way.carry(0, |link| &link.outward).await;
    way.carry(0, |link| &link.inward).await;
    let Connection { sender, receiver } = connecting.await?;
    let (outgoing, departures) = mpsc::channel(QUEUE_LENGTH);
    let (arrivals, incoming) = mpsc::channel(QUEUE_LENGTH);
    platform.sound.spawn(carry_out(way.clone(), departures, sender).boxed_local());
    platform.sound.spawn(carry_in(way.clone(), receiver, arrivals).boxed_local());
    Ok(Connection { sender: Box::new(Sender(outgoing)), receiver: Box::new(Receiver { way, incoming, next: None }) })
}

/// The way to one port and back.
#[derive(Clone)]
struct Way {
    control: Rc<Control>,
    port: u16,
}

impl Way {
    /// Waits until a message of `bytes` has got past the hindrances of one direction.
    async fn carry(&self, bytes: usize, direction: fn(&Link) -> &[Hindrance]) {
        let current = || {
            let faults = self.control.faults();
            let links = faults.links.iter().filter(|link| link.ports.contains(&self.port));
            links.flat_map(direction).cloned().collect()
        };
        hindrance::pass(HEADER_BYTES + bytes, current).await;
    }

    /// Waits until what set out at `left` has arrived.
    async fn travel(&self, left: Instant, is_cut: fn(&Link) -> bool) {
        loop {
            let faults = self.control.faults();
            let links = || faults.links.iter().filter(|link| link.ports.contains(&self.port));
            let arrival = left + links().map(|link| link.delay).max().unwrap_or_default();
            if links().any(is_cut) {
                sleep(REFRESH).await;
            } else if arrival > Instant::now() {
                sleep_until(arrival).await;
            } else {
                return;
            }
        }
    }
}

async fn carry_out(way: Way, mut departures: mpsc::Receiver<(Instant, Vec<Frame>)>, mut sender: Box<dyn FrameSender>) {
    while let Some((left, frames)) = departures.recv().await {
        way.travel(left, |link| link.is_cut_outward).await;
        way.carry(frames.iter().flatten().map(Bytes::len).sum(), |link| &link.outward).await;
        if sender.send(frames).await.is_err() {
            return;
        }
    }
    // The news that the connection has closed must get through as well.
    way.travel(Instant::now(), |link| link.is_cut_outward).await;
}

type Arrival = (Instant, io::Result<Bytes>);

async fn carry_in(way: Way, mut receiver: Box<dyn FrameReceiver>, arrivals: mpsc::Sender<Arrival>) {
    loop {
        let frame = tokio::select! {
            biased;
            () = arrivals.closed() => return,
            frame = receiver.receive() => frame,
        };
        way.carry(frame.as_ref().map_or(0, Bytes::len), |link| &link.inward).await;
        let is_last = frame.is_err();
        if arrivals.send((Instant::now(), frame)).await.is_err() || is_last {
            return;
        }
    }
}

struct Sender(mpsc::Sender<(Instant, Vec<Frame>)>);

#[async_trait(?Send)]
impl FrameSender for Sender {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        self.0.send((Instant::now(), frames)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

struct Receiver {
    way: Way,
    incoming: mpsc::Receiver<Arrival>,
    /// Kept here while it travels, so that a cancelled call loses nothing.
    next: Option<Arrival>,
}

#[async_trait(?Send)]
impl FrameReceiver for Receiver {
    async fn receive(&mut self) -> io::Result<Bytes> {
        if self.next.is_none() {
            self.next = self.incoming.recv().await;
        }
        let (left, _) = self.next.as_ref().ok_or(io::ErrorKind::UnexpectedEof)?;
        self.way.travel(*left, |link| link.is_cut_inward).await;
        self.next.take().expect("only this call takes it").1
    }
}
