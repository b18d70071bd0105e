//! One connection: two sockets, and the packets on their way between them.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use weir_runtime::{Address, Connection, Frame, FrameReceiver, FrameSender};

use crate::Usage;
use crate::limp::{Flow, Link};
use crate::machine::MachineState;
use crate::world::World;

const CLIENT: usize = 0;
/// What a frame takes on the wire beside its payload.
const LENGTH_BYTES: usize = 4;
/// The most that gets through where large packets are lost.
const SMALL_PACKET_BYTES: usize = 1200;

pub(super) struct Wire {
    world: Rc<World>,
    machines: [Rc<MachineState>; 2],
    port: u16,
    largest_frame: [usize; 2],
    ends: [RefCell<End>; 2],
}

#[derive(Default)]
struct End {
    /// What it has sent, with the earliest time at which each can arrive.
    outgoing: VecDeque<(Duration, Packet)>,
    /// How far they have got over links that limp.
    flow: Flow,
    /// The bytes that it has sent and the other process has not yet taken.
    unread_bytes: usize,
    inbox: VecDeque<Bytes>,
    /// What a reader is told once the inbox is empty.
    ending: Option<ErrorKind>,
    is_broken: bool,
    /// Its frames vanish.
    is_mute: bool,
    is_closed: bool,
    halves_dropped: u8,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

enum Packet {
    Frame(Bytes),
    Finish,
    Reset,
}

impl Packet {
    fn bytes(&self) -> usize {
        if let Packet::Frame(frame) = self { frame.len() } else { 0 }
    }

    fn bytes_on_the_wire(&self) -> usize {
        LENGTH_BYTES + self.bytes()
    }
}

impl Wire {
    /// The client's socket and the server's.
    pub(super) fn open(
        world: &Rc<World>,
        machines: [Rc<MachineState>; 2],
        port: u16,
        largest_frame: [usize; 2],
    ) -> [Socket; 2] {
        let wire = Rc::new(Wire { world: world.clone(), machines, port, largest_frame, ends: Default::default() });
        [0, 1].map(|side| Socket { wire: wire.clone(), side })
    }
}

#[derive(Clone)]
pub(super) struct Socket {
    pub(super) wire: Rc<Wire>,
    pub(super) side: usize,
}

impl Socket {
    pub(super) fn into_connection(self) -> Connection {
        Connection {
            sender: Box::new(Sender { socket: self.clone(), is_spoiled: false }),
            receiver: Box::new(Receiver(self)),
        }
    }

    pub(super) fn is_open(&self) -> bool {
        !self.end().is_closed
    }

    fn end(&self) -> RefMut<'_, End> {
        self.wire.ends[self.side].borrow_mut()
    }

    fn peer(&self) -> Socket {
        Socket { wire: self.wire.clone(), side: 1 - self.side }
    }

    fn route(&self) -> (&Rc<MachineState>, &Rc<MachineState>) {
        (&self.wire.machines[self.side], &self.wire.machines[1 - self.side])
    }

    /// Sends a frame, and draws its fate.
    fn send(&self, frame: Bytes) {
        let (world, faults) = (&self.wire.world, self.wire.world.network.faults.get());
        let some_time = || world.duration_of_any_scale(faults.longest_delay);
        world.trace_bytes(&frame);
        if let Some(tap) = world.network.tap.borrow_mut().as_mut().filter(|_| self.side == CLIENT) {
            tap(Address::new(&self.route().1.name, self.wire.port), &frame);
        }
        if self.side == CLIENT
            && world.chance(faults.repeat)
            && !world.network.never_repeated.borrow().contains(&self.wire.port)
        {
            let (wire, frame) = (self.wire.clone(), frame.clone());
            let repeat = move || super::repeat(&wire.world, &wire.machines[0], &wire.machines[1], wire.port, frame);
            world.after(some_time(), repeat);
        }
        if world.chance(faults.loss) {
            self.note("goes silent");
            self.end().is_mute = true;
            let socket = self.clone();
            world.after(some_time(), move || socket.reset());
        }
        let stall = if world.chance(faults.delay) { some_time() } else { Duration::ZERO };
        if !stall.is_zero() {
            self.note(format_args!("stalls for {stall:?}"));
        }
        self.transmit_frame(frame, stall);
        if world.chance(faults.reset) {
            self.note("is reset");
            self.reset();
        }
    }

    fn note(&self, what: impl std::fmt::Display) {
        let ((from, to), port) = (self.route(), self.wire.port);
        tracing::debug!("a connection from {} to {} (server port {port}) {what}", from.name, to.name);
    }

    pub(super) fn transmit_frame(&self, frame: Bytes, stall: Duration) {
        self.end().unread_bytes += LENGTH_BYTES + frame.len();
        if !self.end().is_mute {
            self.transmit(Packet::Frame(frame), stall);
        }
    }

    fn transmit(&self, packet: Packet, stall: Duration) {
        let (world, (from, to)) = (&self.wire.world, self.route());
        let delay = from.interface.pass(world.now(), packet.bytes()) + super::latency(world, from, to) + stall;
        let mut end = self.end();
        end.outgoing.push_back((world.now() + delay, packet));
        if end.outgoing.len() == 1 {
            let socket = self.clone();
            world.after(delay, move || socket.deliver());
        }
    }

    /// Hands the peer the packets that are due, and comes back for the rest.
    pub(super) fn deliver(self) {
        let (world, (from, to)) = (&self.wire.world, self.route());
        if !world.network.can_pass(from, to, self.wire.port) {
            return world.network.held.borrow_mut().push(self.clone());
        }
        if world.now() < self.end().flow.busy_until {
            // The flight that is under way comes back here when it ends.
            return;
        }
        while let Some(packet) = self.next_arrival() {
            let peer = self.peer();
            match to.interface.pass(world.now(), packet.bytes()) {
                Duration::ZERO => peer.take(packet),
                wait => world.after(wait, move || peer.take(packet)),
            }
        }
        if self.is_next_too_large() {
            return world.network.held.borrow_mut().push(self.clone());
        }
        let End { outgoing, flow, .. } = &mut *self.end();
        let Some((first_due, _)) = outgoing.front() else { return flow.carried = 0 };
        let due = outgoing.iter().take_while(|(due, _)| *due <= world.now());
        let wait = match due.map(|(_, packet)| packet.bytes_on_the_wire()).sum() {
            0usize => *first_due - world.now(),
            bytes => flow.fly(world, from, to, bytes - flow.carried),
        };
        let socket = self.clone();
        world.after(wait, move || socket.deliver());
    }

    fn is_next_too_large(&self) -> bool {
        let (from, to) = self.route();
        let narrow_paths = self.wire.world.network.narrow_paths.borrow();
        [None, Some(self.wire.port)].into_iter().any(|port| narrow_paths.contains(&(from.number, to.number, port)))
            && self.end().outgoing.front().is_some_and(|(_, packet)| packet.bytes() > SMALL_PACKET_BYTES)
    }

    /// Takes the next packet, if it is due and all of it has got through.
    fn next_arrival(&self) -> Option<Packet> {
        if self.is_next_too_large() {
            return None;
        }
        let (now, (from, to)) = (self.wire.world.now(), self.route());
        let End { outgoing, flow, .. } = &mut *self.end();
        let is_through = |packet: &Packet| packet.bytes_on_the_wire() <= flow.carried || !Flow::is_hindered(from, to);
        let (_, packet) = outgoing.pop_front_if(|(due, packet)| *due <= now && is_through(packet))?;
        flow.carried = flow.carried.saturating_sub(packet.bytes_on_the_wire());
        if from.number != to.number {
            let bytes = Link::with_headers(packet.bytes_on_the_wire());
            from.usage.update(|it| Usage { sent: it.sent + bytes, ..it });
            to.usage.update(|it| Usage { received: it.received + bytes, ..it });
        }
        Some(packet)
    }

    fn take(&self, packet: Packet) {
        let mut end = self.end();
        match packet {
            Packet::Frame(_) if end.is_closed => {
                drop(end);
                return self.transmit(Packet::Reset, Duration::ZERO);
            }
            Packet::Frame(_) if end.is_broken => {}
            Packet::Frame(frame) => end.inbox.push_back(frame),
            Packet::Finish => end.ending = end.ending.or(Some(ErrorKind::UnexpectedEof)),
            Packet::Reset => end.break_off(),
        }
        end.reader.take().into_iter().for_each(Waker::wake);
    }

    /// Breaks this end now, and the other when the news gets there.
    fn reset(&self) {
        if !self.end().is_broken {
            self.end().break_off();
            self.transmit(Packet::Reset, Duration::ZERO);
        }
    }

    /// What the kernel does when the process closes the socket, or dies.
    pub(super) fn close(&self) {
        if std::mem::replace(&mut self.end().is_closed, true) {
            return;
        }
        let unread = std::mem::take(&mut self.end().inbox);
        if unread.is_empty() {
            self.transmit(Packet::Finish, Duration::ZERO);
        } else {
            // Linux then resets the connection, and gives up on what it had not yet sent.
            self.lose_some_outgoing();
            self.transmit(Packet::Reset, Duration::ZERO);
        }
    }

    /// What a power cut does: the peer is told nothing.
    pub(super) fn vanish(&self) {
        self.end().is_closed = true;
        self.end().inbox.clear();
        self.lose_some_outgoing();
        // A peer whose window is full keeps probing it, and so learns the truth when the machine is back.
        if self.peer().end().unread_bytes > self.wire.world.network.socket_buffer.get() {
            self.peer().transmit(Packet::Frame(Bytes::new()), Duration::ZERO);
        }
    }

    fn lose_some_outgoing(&self) {
        let mut end = self.end();
        let kept = self.wire.world.up_to(end.outgoing.len());
        end.outgoing.truncate(kept);
    }

    fn drop_half(&self) {
        self.end().halves_dropped += 1;
        if self.end().halves_dropped == 2 {
            self.close();
        }
    }

    async fn room(&self) -> io::Result<()> {
        poll_fn(|context| {
            let mut end = self.end();
            if end.is_broken {
                Poll::Ready(Err(ErrorKind::BrokenPipe.into()))
            } else if !end.is_closed && end.unread_bytes <= self.wire.world.network.socket_buffer.get() {
                Poll::Ready(Ok(()))
            } else {
                end.writer = Some(context.waker().clone());
                Poll::Pending
            }
        })
        .await
    }
}

impl End {
    fn break_off(&mut self) {
        self.is_broken = true;
        self.ending = self.ending.or(Some(ErrorKind::ConnectionReset));
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

struct Sender {
    socket: Socket,
    is_spoiled: bool,
}

#[async_trait(?Send)]
impl FrameSender for Sender {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        let was_spoiled = std::mem::replace(&mut self.is_spoiled, true);
        assert!(!was_spoiled || self.socket.end().is_broken, "a sender was used again after a cancelled send");
        for mut frame in frames {
            self.socket.room().await?;
            self.socket.send(if frame.len() == 1 { frame.remove(0) } else { frame.concat().into() });
        }
        self.is_spoiled = false;
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        if !self.socket.end().is_closed && self.socket.end().halves_dropped == 0 {
            self.socket.transmit(Packet::Finish, Duration::ZERO);
        }
        self.socket.drop_half();
    }
}

struct Receiver(Socket);

#[async_trait(?Send)]
impl FrameReceiver for Receiver {
    async fn receive(&mut self) -> io::Result<Bytes> {
        let Socket { wire, side } = &self.0;
        poll_fn(|context| {
            let mut end = self.0.end();
            if end.inbox.front().is_some_and(|frame| frame.len() > wire.largest_frame[*side]) {
                return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, "a frame is over the limit")));
            }
            if let Some(frame) = end.inbox.pop_front() {
                let mut peer = wire.ends[1 - side].borrow_mut();
                peer.unread_bytes -= LENGTH_BYTES + frame.len();
                peer.writer.take().into_iter().for_each(Waker::wake);
                return Poll::Ready(Ok(frame));
            }
            end.reader = Some(context.waker().clone());
            end.ending.map_or(Poll::Pending, |ending| Poll::Ready(Err(ending.into())))
        })
        .await
    }

    fn is_drained(&mut self) -> bool {
        let end = self.0.end();
        end.inbox.is_empty() && end.ending.is_none()
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.0.drop_half();
    }
}
