//! Spares clients the refusal of requests that only look [held up](weir_catalog::log::Late). No safety rests on this.
//!
//! A client has a connection to each broker, and the catalog cannot tell that they are one client's. So what it does by
//! one makes the others *outdated*, as does a change that it has waited for. Java's client then asks again on a new
//! connection, but librdkafka reports a failure. It does replace, without a word, a connection that is closed while idle.
//!
//! So the broker closes an outdated connection once it has been [`QUIET`], and the change is answered only after that.
//! A connection that is used meanwhile stays: its client is not waiting for that answer, and closing could hit a request.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use futures::future::OptionFuture;
use kafka_protocol::messages::ApiKey;
use tokio::sync::Notify;
use weir_catalog::Tokenizer;
use weir_runtime::{Host, Moment};

use crate::{api::Line, broker::Broker};

/// No round number, which a client that polls might have as its period.
const QUIET: Duration = Duration::from_millis(270);
/// By then the other brokers have heard that a topic was made again, and have closed what that outdates.
pub(crate) const CLOSED_EVERYWHERE: Duration = Duration::from_millis(700);
/// By then a client has noticed that its connection was closed.
const NOTICED: Duration = Duration::from_millis(30);
/// One connection waits for onlookers so many times, and then only once a period. A tool that polls would slow a consumer down.
const FREE_WAITS: u32 = 32;
const WAIT_PERIOD: Duration = Duration::from_secs(10);
/// For one connection.
const MOST_INTERESTS: usize = 64;

/// Clients that send no change a second time, by how their software's name or their default id begins.
const CLIENTS: [(&str, Software); 6] = [
    ("confluent-kafka", Software::Confluent),
    ("librdkafka", Software::Librdkafka),
    ("rdkafka", Software::Librdkafka),
    ("aiokafka", Software::Aiokafka),
    ("kafka-python", Software::KafkaPython),
    ("sarama", Software::Sarama),
];

#[derive(Clone, Copy, PartialEq)]
enum Software {
    /// librdkafka, in Confluent's bindings for other languages.
    Confluent,
    Librdkafka,
    Aiokafka,
    KafkaPython,
    Sarama,
}

/// What a connection has been used for. Each outweighs those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    #[default]
    Greeting,
    FindingBrokers,
    Administering,
    Trimming,
    /// Carrying records, or keeping a member in its group.
    Working,
}

impl Purpose {
    fn of(key: ApiKey) -> Purpose {
        match key {
            ApiKey::ApiVersions => Purpose::Greeting,
            ApiKey::Metadata | ApiKey::FindCoordinator => Purpose::FindingBrokers,
            ApiKey::DeleteRecords => Purpose::Trimming,
            ApiKey::Produce | ApiKey::InitProducerId | ApiKey::Fetch => Purpose::Working,
            ApiKey::JoinGroup | ApiKey::SyncGroup | ApiKey::Heartbeat => Purpose::Working,
            _ => Purpose::Administering,
        }
    }
}

/// A group or a topic that a connection has named, and so may want to change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Interest(u64);

impl Interest {
    pub fn in_group(id: &str) -> Interest {
        Interest(Tokenizer::new(0).bytes(id.as_bytes()).0)
    }

    pub fn in_topic(name: &str) -> Interest {
        Interest(Tokenizer::new(1).bytes(name.as_bytes()).0)
    }
}

/// What the broker knows of the client of one connection.
#[derive(Default)]
pub(crate) struct Habits {
    software: Cell<Option<Software>>,
    is_foreign: Cell<bool>,
    purpose: Cell<Purpose>,
    /// The same since it was last idle.
    latest_purpose: Cell<Purpose>,
    idle_since: Cell<Option<Moment>>,
    interests: RefCell<BTreeSet<Interest>>,
    is_outdated: Cell<bool>,
    /// Tells that it may have become both outdated and idle.
    news: Notify,
    /// When it has all its [`FREE_WAITS`] again.
    rested_at: Cell<Moment>,
}

impl Habits {
    /// `name` is that of the client's software, or its id.
    pub fn note_name(&self, name: &str) {
        self.is_foreign.update(|known| known || !["", weir_kafka::CLIENT_ID].contains(&name));
        self.software.update(|known| known.or_else(|| Some(CLIENTS.iter().find(|(it, _)| name.starts_with(it))?.1)));
    }

    pub fn note_request(&self, key: ApiKey) {
        self.latest_purpose.update(|purpose| purpose.max(Purpose::of(key)));
        self.purpose.update(|purpose| purpose.max(Purpose::of(key)));
        self.idle_since.set(None);
    }

    pub fn note_all_answered(&self, host: &Host) {
        if self.latest_purpose.take() > Purpose::FindingBrokers {
            self.is_outdated.set(false);
        }
        if self.may_be_closed() {
            self.idle_since.set(Some(host.now()));
            self.news.notify_one();
        }
    }

    /// Whether it is another client than Weir's own.
    pub fn is_foreign(&self) -> bool {
        self.is_foreign.get()
    }

    /// Whether it has asked for nothing but the broker's versions.
    pub fn has_only_greeted(&self) -> bool {
        self.purpose.get() == Purpose::Greeting
    }

    /// Whether it sends each change of a topic's settings to any broker.
    pub fn scatters_settings(&self) -> bool {
        matches!(self.software.get(), Some(Software::Sarama | Software::KafkaPython | Software::Aiokafka))
    }

    /// Whether it would report the refusal of a request on an outdated connection.
    pub fn asks_only_once(&self) -> bool {
        self.software.get().is_some()
    }

    fn may_be_closed(&self) -> bool {
        match (self.software.get(), self.purpose.get()) {
            // sarama does not notice, so its next request would fail, whatever that is. Nor may kafka-python.
            (None | Some(Software::Sarama), _) | (_, Purpose::Working) => false,
            (Some(Software::KafkaPython), purpose) => purpose == Purpose::Trimming,
            // It may be a producer that has yet to send, and kcat ends once it has lost a connection to each broker.
            (Some(Software::Librdkafka), purpose) => purpose > Purpose::FindingBrokers,
            (Some(Software::Confluent | Software::Aiokafka), _) => true,
        }
    }

    /// Waits until the connection is to be closed.
    pub async fn outdating(&self, broker: &Broker, line: &Cell<Line>) {
        let mut known = None;
        while self.purpose.get() != Purpose::Working {
            let remaking = broker.view.borrow().layout.last_remaking;
            if std::mem::replace(&mut known, remaking) != remaking && remaking.is_some_and(|it| line.get().precedes(it))
            {
                self.is_outdated.set(true);
            }
            let due = self.closes_at();
            if due.is_some_and(|due| due <= broker.host.now()) {
                return;
            }
            tokio::select! {
                biased;
                () = broker.surveyed.notified() => {}
                () = self.news.notified() => {}
                Some(()) = OptionFuture::from(due.map(|due| broker.host.sleep_until(due))) => {}
            }
        }
        std::future::pending().await
    }

    fn closes_at(&self) -> Option<Moment> {
        self.idle_since.get().filter(|_| self.is_outdated.get()).map(|since| since + QUIET)
    }
}

/// Those of a broker's connections that may be closed, by their interests and their numbers.
#[derive(Default)]
pub(crate) struct Onlookers(RefCell<BTreeMap<(Interest, u64), Rc<Habits>>>);

impl Onlookers {
    pub fn add(&self, interest: Interest, line: Line, habits: &Rc<Habits>) {
        let mut interests = habits.interests.borrow_mut();
        if habits.may_be_closed() && interests.len() < MOST_INTERESTS && interests.insert(interest) {
            self.0.borrow_mut().insert((interest, line.number), habits.clone());
        }
    }

    pub fn remove(&self, line: Line, habits: &Habits) {
        habits.interests.take().into_iter().for_each(|it| _ = self.0.borrow_mut().remove(&(it, line.number)));
    }

    /// Outdates the other connections that have an interest in what this one has `changed`, and waits until they are closed.
    pub async fn outdate(&self, host: &Host, changed: impl IntoIterator<Item = Interest>, line: Line, habits: &Habits) {
        let (now, mut last) = (host.now(), None);
        for interest in changed {
            for (&(_, number), other) in self.0.borrow().range((interest, 0)..=(interest, u64::MAX)) {
                if number != line.number && !other.is_outdated.replace(true) {
                    other.news.notify_one();
                    last = last.max(other.closes_at());
                }
            }
        }
        let rested_at = habits.rested_at.get().max(now) + WAIT_PERIOD;
        if let Some(last) = last.filter(|_| rested_at <= now + WAIT_PERIOD * FREE_WAITS) {
            habits.rested_at.set(rested_at);
            host.sleep_until(last.max(now) + NOTICED).await;
        }
    }
}
