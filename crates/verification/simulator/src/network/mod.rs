//! TCP between machines, in whole frames.
//!
//! One connection never reorders or skips a frame, because TCP does not. Everything else happens: a frame
//! stalls for longer than any timeout, vanishes with all that follow it, or comes again on a new connection.

mod interface;
mod wire;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use weir_runtime::{Address, Connection, Listener};

use crate::limp::Flow;
use crate::machine::MachineState;
use crate::process::Life;
use crate::world::World;
pub(crate) use interface::Interface;
pub use interface::Traffic;
use wire::{Socket, Wire};

const LOOPBACK_LATENCY: Range<Duration> = Duration::from_micros(10)..Duration::from_micros(100);
const LATENCY: Range<Duration> = Duration::from_micros(100)..Duration::from_millis(2);
const RETRANSMISSION: Duration = Duration::from_secs(1);

/// The chances that each frame runs. The default is a sound network.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NetworkFaults {
    /// It stalls, and those behind it wait. It arrives even if its sender has died meanwhile.
    pub delay: f64,
    /// It vanishes with all that follow it, and the connection breaks only some time later.
    pub loss: f64,
    /// Its sender finds the connection broken at once, though the frame may still arrive.
    pub reset: f64,
    /// If a client sent it, it arrives once more some time later, alone on a new connection.
    pub repeat: f64,
    /// The longest of all these times. Most are much shorter.
    pub longest_delay: Duration,
}

impl NetworkFaults {
    /// Each fault befalls a frame with `probability`, with delays of up to ten seconds.
    pub fn each(probability: f64) -> NetworkFaults {
        let longest_delay = Duration::from_secs(10);
        NetworkFaults { delay: probability, loss: probability, reset: probability, repeat: probability, longest_delay }
    }
}

pub(crate) struct Network {
    pub(crate) faults: Cell<NetworkFaults>,
    pub(crate) socket_buffer: Cell<usize>,
    pub(crate) never_repeated: RefCell<BTreeSet<u16>>,
    /// Pairs of machines of which the first cannot reach the second.
    pub(crate) cuts: RefCell<BTreeSet<(usize, usize)>>,
    /// The same for the connections to one port.
    pub(crate) blocked_ports: RefCell<BTreeSet<(usize, usize, u16)>>,
    /// The same for frames that do not fit a small packet, on all connections or on those to one port.
    pub(crate) narrow_paths: RefCell<BTreeSet<(usize, usize, Option<u16>)>>,
    /// Pairs of machines of which the first cannot open a connection to the second.
    pub(crate) closed_doors: RefCell<BTreeSet<(usize, usize)>>,
    pub(crate) tap: RefCell<Option<Tap>>,
    /// Sockets whose next packet could not get through.
    held: RefCell<Vec<Socket>>,
}

pub(crate) type Tap = Box<dyn FnMut(Address, &Bytes)>;

impl Default for Network {
    fn default() -> Network {
        Network {
            faults: Cell::default(),
            socket_buffer: Cell::new(256 << 10),
            never_repeated: RefCell::default(),
            cuts: RefCell::default(),
            blocked_ports: RefCell::default(),
            narrow_paths: RefCell::default(),
            closed_doors: RefCell::default(),
            tap: RefCell::default(),
            held: RefCell::default(),
        }
    }
}

impl Network {
    /// Tries again what cuts and dead machines held up.
    pub(crate) fn retransmit(&self, world: &World) {
        for socket in self.held.take() {
            world.after(world.duration_of_any_scale(RETRANSMISSION), move || socket.deliver());
        }
    }

    pub(crate) fn dismantle(&self) {
        self.held.take();
        self.tap.take();
    }

    fn can_pass(&self, from: &MachineState, to: &MachineState, port: u16) -> bool {
        to.has_power.get()
            && !self.cuts.borrow().contains(&(from.number, to.number))
            && !self.blocked_ports.borrow().contains(&(from.number, to.number, port))
    }
}

fn latency(world: &World, from: &MachineState, to: &MachineState) -> Duration {
    if from.number == to.number {
        world.duration(LOOPBACK_LATENCY)
    } else {
        world.duration(LATENCY) + from.link_delay.get() + to.link_delay.get()
    }
}

/// The ports and connections of one run of a process, which the kernel closes when it dies.
#[derive(Default)]
pub(crate) struct Sockets {
    connections: RefCell<Vec<(Weak<Wire>, usize)>>,
    ports: RefCell<Vec<Rc<Port>>>,
}

impl Sockets {
    fn add(&self, socket: &Socket) {
        let mut connections = self.connections.borrow_mut();
        if connections.len() == connections.capacity() {
            connections.retain(|(wire, _)| wire.strong_count() > 0);
        }
        connections.push((Rc::downgrade(&socket.wire), socket.side));
    }

    pub(crate) fn count_open(&self) -> usize {
        let connections = self.connections.borrow();
        let sockets = connections.iter().filter_map(|(wire, side)| Some(Socket { wire: wire.upgrade()?, side: *side }));
        sockets.filter(Socket::is_open).count()
    }

    pub(crate) fn close_all(&self, machine: &MachineState) {
        for (wire, side) in self.connections.take() {
            match wire.upgrade().map(|wire| Socket { wire, side }) {
                Some(socket) if machine.has_power.get() => socket.close(),
                Some(socket) => socket.vanish(),
                None => {}
            }
        }
        self.ports.take().iter().for_each(|port| port.close());
    }
}

pub(crate) fn listen(life: &Rc<Life>, address: &Address, largest_frame: usize) -> io::Result<Box<dyn Listener>> {
    let machine = &life.process.machine;
    let refuse = |kind: io::ErrorKind| Err(io::Error::new(kind, format!("cannot listen on {address}: {kind}")));
    if address.host != machine.name || !life.is_alive() {
        return refuse(io::ErrorKind::AddrNotAvailable);
    }
    if machine.ports.borrow().contains_key(&address.port) {
        return refuse(io::ErrorKind::AddrInUse);
    }
    let (backlog, waker) = Default::default();
    let port = Rc::new(Port { owner: life.clone(), number: address.port, largest_frame, backlog, waker });
    machine.ports.borrow_mut().insert(address.port, port.clone());
    life.sockets.ports.borrow_mut().push(port.clone());
    Ok(Box::new(OpenPort(port)))
}

pub(crate) async fn connect(life: &Rc<Life>, address: &Address, largest_frame: usize) -> io::Result<Connection> {
    let (world, client) = (&life.world, &life.process.machine);
    let server = world.machines.borrow().iter().find(|machine| machine.name == address.host).cloned();
    let server = server.ok_or(io::ErrorKind::ConnectionRefused)?;
    world.sleep(client.interface.connect(world.now()) + latency(world, client, &server)).await;
    greet(world, client, &server).await;
    let can_pass = |from, to| world.network.can_pass(from, to, address.port);
    let is_admitted = || !world.network.closed_doors.borrow().contains(&(client.number, server.number));
    while !(life.is_alive() && is_admitted() && can_pass(client, &server) && can_pass(&server, client)) {
        world.sleep(RETRANSMISSION).await;
    }
    let port = server.ports.borrow().get(&address.port).cloned();
    let connection = port.map(|port| {
        let socket = port.admit(client, largest_frame);
        life.sockets.add(&socket);
        socket.into_connection()
    });
    world.sleep(server.interface.connect(world.now()) + latency(world, &server, client)).await;
    greet(world, &server, client).await;
    Ok(connection.ok_or(io::ErrorKind::ConnectionRefused)?)
}

/// Gets one packet of a handshake over links that may limp.
async fn greet(world: &Rc<World>, from: &MachineState, to: &MachineState) {
    let mut flow = Flow::default();
    while flow.carried == 0 && Flow::is_hindered(from, to) {
        world.sleep(flow.fly(world, from, to, 1)).await;
    }
}

/// Brings `frame` to whoever listens on a port now, from a client that hangs up at once.
fn repeat(world: &World, client: &Rc<MachineState>, server: &MachineState, number: u16, frame: Bytes) {
    let port = server.ports.borrow().get(&number).cloned();
    if let Some(port) = port.filter(|_| world.network.can_pass(client, server, number)) {
        let socket = port.admit(client, usize::MAX);
        socket.transmit_frame(frame, Duration::ZERO);
        socket.close();
    }
}

pub(crate) struct Port {
    owner: Rc<Life>,
    number: u16,
    largest_frame: usize,
    backlog: RefCell<VecDeque<Connection>>,
    waker: Cell<Option<Waker>>,
}

impl Port {
    /// Makes a connection, queues the server's end to be accepted, and returns the client's.
    fn admit(&self, client: &Rc<MachineState>, largest_reply: usize) -> Socket {
        let machines = [client.clone(), self.owner.process.machine.clone()];
        let [near, far] = Wire::open(&self.owner.world, machines, self.number, [largest_reply, self.largest_frame]);
        self.owner.sockets.add(&far);
        self.backlog.borrow_mut().push_back(far.into_connection());
        self.waker.take().into_iter().for_each(Waker::wake);
        near
    }

    fn close(self: &Rc<Port>) {
        self.owner.process.machine.ports.borrow_mut().retain(|_, port| !Rc::ptr_eq(port, self));
        self.backlog.take();
    }
}

struct OpenPort(Rc<Port>);

#[async_trait(?Send)]
impl Listener for OpenPort {
    async fn accept(&mut self) -> Connection {
        std::future::poll_fn(|context| {
            self.0.waker.set(Some(context.waker().clone()));
            self.0.backlog.borrow_mut().pop_front().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Drop for OpenPort {
    fn drop(&mut self) {
        self.0.close();
    }
}
