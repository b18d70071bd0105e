//! A worker's connections to the other workers of one generation.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::Notify;
use weir_catalog::job::Generation;
use weir_health::timeouts::UNANSWERED;
use weir_runtime::{Address, Task};

use super::Reporter;
use crate::dataflow::Context;
use crate::exchange::{Exchange, Shipment};
use crate::protocol::{Deployment, Failure, Hello, PeerMessage, Progress, WorkerIndex};
use crate::{Environment, link};

/// How often a peer that is waited for is pinged.
const WATCH_PERIOD: Duration = Duration::from_secs(1);
/// Far more than any worker has peers.
const MOST_WAITING_CALLS: usize = 4096;
/// A longer payload travels in pieces, so that a record of any size can.
const PIECE_BYTES: usize = 32 << 20;

type Line = (link::Sender, link::Receiver);

/// Holds peers' calls, which may come before the order to join their generation does.
#[derive(Default)]
pub(super) struct Switchboard {
    calls: RefCell<BTreeMap<(Generation, WorkerIndex), Line>>,
    rung: Notify,
}

impl Switchboard {
    pub fn offer(&self, generation: Generation, from: WorkerIndex, line: Line) {
        let mut calls = self.calls.borrow_mut();
        calls.insert((generation, from), line);
        if calls.len() > MOST_WAITING_CALLS {
            calls.pop_first();
        }
        self.rung.notify_waiters();
    }

    pub fn hang_up_before(&self, generation: Generation) {
        self.calls.borrow_mut().retain(|(called_for, _), _| *called_for >= generation);
    }

    async fn take(&self, generation: Generation, from: WorkerIndex) -> Line {
        loop {
            if let Some(line) = self.calls.borrow_mut().remove(&(generation, from)) {
                return line;
            }
            self.rung.notified().await;
        }
    }
}

pub(super) struct Peers {
    context: Rc<Context>,
    patience: u32,
    peers: BTreeMap<WorkerIndex, (Rc<Peer>, Task)>,
}

struct Peer {
    index: WorkerIndex,
    sender: link::Sender,
    /// For how many periods it has been waited for, and has said nothing.
    silent_periods: Cell<u32>,
}

impl Peers {
    /// Connects to every peer. From then on, what they send goes straight into `exchange`.
    pub async fn connect(
        context: &Rc<Context>,
        deployment: &Deployment,
        switchboard: &Switchboard,
        exchange: &Rc<RefCell<Exchange>>,
        reporter: &Reporter,
        dialling: &RefCell<BTreeSet<WorkerIndex>>,
    ) -> Result<Peers, Failure> {
        let connect = async |(&index, address): (&WorkerIndex, &Address)| {
            // The one who dials keeps the time, so the one who waits need not.
            let (sender, receiver) = if deployment.index < index {
                dialling.borrow_mut().insert(index);
                let dialled =
                    dial(&context.environment, deployment, address, || reporter.report(Progress::PeerSilent(index)))
                        .await;
                dialling.borrow_mut().remove(&index);
                dialled.map_err(|error| Failure::PeerLost(index, error.to_string()))?
            } else {
                let line = switchboard.take(deployment.generation, index).await;
                line.0.send(&PeerMessage::Pong);
                line
            };
            let peer = Rc::new(Peer { index, sender, silent_periods: Cell::new(0) });
            let listening = peer.clone().listen(receiver, context.clone(), exchange.clone());
            Ok((index, (peer, context.environment.host.spawn(listening))))
        };
        let peers = try_join_all(deployment.peers.iter().map(connect)).await?.into_iter().collect();
        Ok(Peers { context: context.clone(), patience: deployment.patience, peers })
    }

    pub fn send(&self, peer: WorkerIndex, mut shipment: Shipment) {
        let mut payload: Vec<Bytes> = shipment.payloads().map(std::mem::take).collect();
        let lengths = payload.iter().map(Bytes::len).collect();
        if shipment.waits().any(|wait| wait.is_some()) {
            payload.push(crate::dataflow::encode(&Vec::from_iter(shipment.waits())));
        }
        let message = PeerMessage::Shipment(shipment, lengths);
        let sender = &self.peers[&peer].0.sender;
        if payload.iter().map(Bytes::len).sum::<usize>() <= PIECE_BYTES {
            return sender.send_with(&message, payload);
        }
        for records in payload {
            let pieces = records.chunks(PIECE_BYTES).map(|piece| records.slice_ref(piece));
            pieces.for_each(|piece| sender.send_with(&PeerMessage::Piece, vec![piece]));
        }
        sender.send(&message);
    }

    /// Those that have left a ping unanswered for a whole period.
    pub fn silent(&self) -> impl Iterator<Item = WorkerIndex> {
        self.peers.iter().filter(|(_, (peer, _))| peer.silent_periods.get() > 2).map(|(index, _)| *index)
    }

    /// The backstop for a connection that is dead though both machines are fit: reports each peer that is waited for
    /// and does not answer. Only the coordinator knows whether it is just busy. `stirred` says when `awaited` may change.
    pub async fn watch(
        &self,
        reporter: &Reporter,
        stirred: &Notify,
        awaited: impl Fn() -> BTreeSet<WorkerIndex>,
    ) -> Infallible {
        loop {
            if awaited().is_empty() {
                stirred.notified().await;
            }
            self.context.environment.host.tick(WATCH_PERIOD).await;
            for index in awaited() {
                let peer = &self.peers[&index].0;
                match peer.silent_periods.replace(peer.silent_periods.get() + 1) {
                    0 => {}
                    periods if WATCH_PERIOD * periods < UNANSWERED * self.patience => {
                        peer.sender.send(&PeerMessage::Ping)
                    }
                    _ => {
                        peer.silent_periods.set(0);
                        reporter.report(Progress::PeerSilent(index));
                    }
                }
            }
        }
    }
}

/// Calls `complain` again and again while the peer does not answer.
async fn dial(
    environment: &Environment,
    deployment: &Deployment,
    address: &Address,
    complain: impl Fn(),
) -> anyhow::Result<Line> {
    let Environment { host, meta, .. } = environment;
    let mut greet = pin!(async {
        let (sender, mut receiver) = link::connect(host, meta.realm(), address).await?;
        sender.send_with(
            &Hello::Peer { generation: deployment.generation, from: deployment.index },
            vec![Hello::job_of(meta)],
        );
        receiver.receive::<PeerMessage>().await?;
        Ok((sender, receiver))
    });
    loop {
        match host.timeout(UNANSWERED * deployment.patience, &mut greet).await {
            Ok(outcome) => return outcome,
            Err(_) => complain(),
        }
    }
}

impl Peer {
    async fn listen(self: Rc<Self>, receiver: link::Receiver, context: Rc<Context>, exchange: Rc<RefCell<Exchange>>) {
        let Err(error) = self.take_messages(receiver, &context, &exchange).await;
        context.fail(Failure::PeerLost(self.index, error.to_string()));
    }

    async fn take_messages(
        &self,
        mut receiver: link::Receiver,
        context: &Context,
        exchange: &RefCell<Exchange>,
    ) -> anyhow::Result<Infallible> {
        let mut pieces = Vec::new();
        loop {
            let (message, payload) = receiver.receive().await?;
            self.silent_periods.set(0);
            match message {
                PeerMessage::Ping => self.sender.send(&PeerMessage::Pong),
                PeerMessage::Pong => {}
                PeerMessage::Piece => pieces.extend_from_slice(&payload),
                PeerMessage::Shipment(mut shipment, lengths) => {
                    let payload = if pieces.is_empty() { payload } else { std::mem::take(&mut pieces).into() };
                    fill(&mut shipment, &lengths, payload).ok_or(link::Broken::Garbage)?;
                    let taken =
                        exchange.borrow_mut().handle_shipment(context.environment.host.now(), self.index, shipment);
                    taken.map_err(|problem| anyhow::anyhow!("it {problem}"))?;
                    context.waker.wake();
                }
            }
        }
    }
}

/// Gives each parcel its piece of the payload.
pub(super) fn fill(shipment: &mut Shipment, lengths: &[usize], mut payload: Bytes) -> Option<()> {
    let mut lengths = lengths.iter().copied();
    for records in shipment.payloads() {
        *records = payload.split_to(lengths.next().filter(|length| (1..=payload.len()).contains(length))?);
    }
    if !payload.is_empty() {
        let waits: Vec<_> = postcard::from_bytes(&std::mem::take(&mut payload)).ok()?;
        shipment.waits().zip(waits).for_each(|(own, wait)| *own = wait);
    }
    payload.is_empty().then_some(())
}
