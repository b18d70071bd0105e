//! One connection to a leader, which carries one user's batches in order.

use std::cell::{Cell, RefCell};
use std::{collections::VecDeque, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kafka_protocol::messages::{ApiVersionsRequest, ProduceRequest};
use tokio::sync::Notify;
use weir_catalog::log::{self, PauseRelaying, UserId};
use weir_kafka::Connection;
use weir_runtime::{Moment, faults::reached, version::ClusterVersion};

use super::{PATIENCE, land, parcel, plain};
use crate::broker::Broker;
use crate::sequencer::Fate;
use crate::staging::{Haste, Pending};

/// The first version of the request that has tagged fields.
const VERSION: i16 = 9;
/// A request is full with so many batches or bytes. Making it then takes a few milliseconds.
const MOST_BATCHES: usize = 8192;
const MOST_BYTES: usize = 1 << 20;
/// With so many bytes under way, the user's further requests wait.
const FULL_BYTES: usize = 16 << 20;
const LONGEST_IDLENESS: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A leader that has really failed has its verdict well within this time.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(4);

pub(super) struct Link {
    leader: log::Broker,
    user: UserId,
    unsent: RefCell<VecDeque<Pending>>,
    /// What the next request asks for. A leader flushes all that it has, so this holds for earlier requests too.
    haste: Cell<Haste>,
    /// Whether batches have been sent since the last request that asked for a flush at once.
    may_wait: Cell<bool>,
    /// The requests that await their answers, with when each was sent.
    sent: RefCell<VecDeque<(Moment, Vec<Pending>)>>,
    /// Of all the batches in both.
    bytes: Cell<usize>,
    pushed: Notify,
}

impl Link {
    pub fn open(broker: &Rc<Broker>, leader: &log::Broker, user: UserId) -> Rc<Link> {
        let (unsent, haste, may_wait, sent, bytes, pushed) = Default::default();
        let link = Rc::new(Link { leader: leader.clone(), user, unsent, haste, may_wait, sent, bytes, pushed });
        broker.host.spawn(link.clone().run(broker.clone())).detach();
        link
    }

    pub fn push(&self, pending: Pending, haste: Haste) {
        self.bytes.update(|bytes| bytes + pending.batch.storable.size());
        self.unsent.borrow_mut().push_back(pending);
        self.haste.update(|known| known.max(haste));
        self.pushed.notify_one();
    }

    /// If all batches have been sent, a request without any tells the leader.
    pub fn hasten(&self, haste: Haste) {
        if !self.unsent.borrow().is_empty() || self.may_wait.get() && self.bytes.get() > 0 {
            self.haste.update(|known| known.max(haste));
            self.pushed.notify_one();
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.get() >= FULL_BYTES
    }

    async fn run(self: Rc<Self>, broker: Rc<Broker>) {
        let outcome = tokio::select! {
            biased;
            outcome = self.exchange(&broker) => outcome,
            () = self.leaders_end(&broker) => Ok(()),
        };
        let has_failed = outcome.is_err() && self.bytes.get() > 0;
        // They may be stored, so their fate stays unknown.
        self.sent.take().into_iter().flat_map(|(_, batches)| batches).for_each(|it| land(&broker, it, Fate::Unknown));
        if has_failed {
            tracing::debug!(leader = %self.leader.address, ?outcome, "a relay has failed");
            broker.relay.plain_until.set(broker.host.now() + 2 * PATIENCE);
            broker.relay.failed_in.set(Some(broker.view.borrow().layout.version));
            _ = broker.host.timeout(RETRY_PAUSE, self.leaders_end(&broker)).await;
        }
        broker.relay.links.borrow_mut().remove(&(self.user, self.leader.id));
        self.unsent.take().into_iter().for_each(|it| land(&broker, it, Fate::NotLeader));
        broker.relay.drained.notify_waiters();
        if has_failed && broker.meta.version() >= ClusterVersion::THIRD && !broker.relay.is_probing.replace(true) {
            if self.is_unreachable(&broker).await {
                tracing::warn!("this broker cannot reach {}, so its zone's clients go elsewhere", self.leader.address);
                broker.meta.execute(PauseRelaying).await;
            }
            broker.relay.is_probing.set(false);
        }
    }

    fn has_leader(&self, broker: &Broker) -> bool {
        broker.view.borrow().layout.serving().any(|it| it.session == self.leader.session)
    }

    async fn leaders_end(&self, broker: &Broker) {
        while self.has_leader(broker) {
            broker.surveyed.notified().await;
        }
    }

    async fn connect(&self, broker: &Broker) -> Result<Connection, weir_kafka::Error> {
        Connection::open_within(&broker.host, &self.leader.address, broker.meta.realm()).await
    }

    /// Whether the leader stays silent to this broker, although the voters hear both.
    async fn is_unreachable(&self, broker: &Broker) -> bool {
        let greet = async || self.connect(broker).await?.call_in(0, &ApiVersionsRequest::default()).await;
        let greeting = async {
            while self.has_leader(broker) && greet().await.is_err() {
                broker.host.sleep(RETRY_PAUSE).await;
            }
        };
        broker.host.timeout(UNREACHABLE_AFTER, greeting).await.is_err()
            && broker.refresh_layout().await.is_ok()
            && self.has_leader(broker)
    }

    /// Goes on until the connection fails, or has long been idle.
    async fn exchange(&self, broker: &Broker) -> Result<()> {
        let host = &broker.host;
        let mut connection = host.timeout(PATIENCE, self.connect(broker)).await??;
        loop {
            let oldest = self.sent.borrow().front().map(|(sent_at, _)| *sent_at);
            let give_up_at = oldest.map_or(host.now() + LONGEST_IDLENESS, |sent_at| sent_at + PATIENCE);
            tokio::select! {
                biased;
                // Even when idle: a batch that went into a closed connection would have an unknown fate.
                response = connection.receive_in::<ProduceRequest>(VERSION) => {
                    let response = response?;
                    let fates = parcel::fates(broker, &response)?.unwrap_or_else(|| plain::fates(&response));
                    self.settle(broker, fates).await?;
                }
                () = host.sleep_until(give_up_at), if oldest.is_some() => bail!("the leader is silent"),
                () = self.wait_for_unsent() => {
                    let request = self.next_request(broker).await;
                    host.timeout(PATIENCE, connection.send_in(VERSION, &request)).await??;
                    host.yield_now().await;
                }
                () = host.sleep_until(give_up_at) => return Ok(()),
            }
        }
    }

    async fn wait_for_unsent(&self) {
        while self.unsent.borrow().is_empty() && self.haste.get() == Haste::OnBeat {
            self.pushed.notified().await;
        }
    }

    async fn next_request(&self, broker: &Broker) -> ProduceRequest {
        reached("log-relays");
        let (mut batches, mut bytes, haste) = (Vec::new(), 0, self.haste.get());
        let has_room = |count, bytes| count == 0 || count < MOST_BATCHES && bytes <= MOST_BYTES;
        while let Some(pending) =
            self.unsent.borrow_mut().pop_front_if(|it| has_room(batches.len(), bytes + it.batch.storable.size()))
        {
            bytes += pending.batch.storable.size();
            batches.push(pending);
        }
        if self.unsent.borrow().is_empty() {
            self.haste.take();
        }
        let request = if broker.meta.version() >= ClusterVersion::THIRD {
            self.may_wait.set(haste != Haste::Urgent);
            let draft = parcel::Draft::new(broker, self.user, &batches, haste);
            self.sent.borrow_mut().push_back((broker.host.now(), batches));
            draft.into_request(broker).await
        } else {
            let is_deleted = |it: &mut Pending| broker.view.borrow().layout.name_of(it.batch.partition).is_none();
            batches.extract_if(.., is_deleted).for_each(|it| self.land(broker, it, Fate::NotLeader));
            let request = plain::request(broker, self.user, &batches);
            self.sent.borrow_mut().push_back((broker.host.now(), batches));
            request
        };
        request.with_acks(-1).with_timeout_ms(PATIENCE.as_millis() as i32 * 4 / 5)
    }

    /// Gives the batches of the oldest request their `fates`.
    async fn settle(&self, broker: &Broker, fates: Vec<Fate>) -> Result<()> {
        if fates.contains(&Fate::NotLeader) {
            // Or they would come straight back here.
            broker.refresh_layout().await?;
        }
        let mut sent = self.sent.borrow_mut();
        ensure!(sent.front().is_some_and(|(_, batches)| batches.len() == fates.len()), "the answer fits no request");
        let (_, batches) = sent.pop_front().context("there is one")?;
        batches.into_iter().zip(fates).for_each(|(pending, fate)| self.land(broker, pending, fate));
        broker.relay.drained.notify_waiters();
        Ok(())
    }

    fn land(&self, broker: &Broker, pending: Pending, fate: Fate) {
        self.bytes.update(|bytes| bytes - pending.batch.storable.size());
        land(broker, pending, fate);
    }
}
