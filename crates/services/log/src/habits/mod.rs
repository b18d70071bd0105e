//! Tells apart the clients that would fail, or lose or double records, if they were served like the others.
//!
//! Some give their name. The rest are known by the versions of their requests, and another client may look the same. So
//! what is done for any of them must be valid in Kafka's protocol.

mod outdating;

use std::cell::Cell;

use kafka_protocol::messages::ApiKey;
use tokio::sync::Notify;
use weir_runtime::{Moment, version::ClusterVersion};

pub(crate) use self::outdating::CLOSED_EVERYWHERE;
use crate::view::{Naming, Reach};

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

/// What the broker knows of the client of one connection.
#[derive(Default)]
pub(crate) struct Habits {
    software: Cell<Option<Software>>,
    is_franz_go: Cell<bool>,
    /// Whether its id is sarama's default, which nobody gives to another client.
    is_surely_sarama: Cell<bool>,
    /// The version in which it asked for versions, if it did.
    greeting: Cell<Option<i16>>,
    /// Whether it has taken its one leader by that broker's other id, since it last asked who leads.
    pub has_mixed_up_ids: Cell<bool>,
    purpose: Cell<Purpose>,
    /// The same since it was last idle.
    latest_purpose: Cell<Purpose>,
    idle_since: Cell<Option<Moment>>,
    is_outdated: Cell<bool>,
    /// Tells that it may have become both outdated and idle.
    news: Notify,
}

impl Habits {
    /// `name` is that of the client's software, or its id.
    pub fn note_name(&self, name: &str) {
        self.is_franz_go.update(|known| known || name == "kgo");
        self.is_surely_sarama.update(|known| known || name == "sarama");
        self.software.update(|known| known.or_else(|| Some(CLIENTS.iter().find(|(it, _)| name.starts_with(it))?.1)));
    }

    pub fn note_request(&self, key: ApiKey, version: i16) {
        if key == ApiKey::ApiVersions {
            self.greeting.set(Some(version));
        }
        self.latest_purpose.update(|purpose| purpose.max(Purpose::of(key)));
        self.purpose.update(|purpose| purpose.max(Purpose::of(key)));
        self.idle_since.set(None);
    }

    /// Whether it has asked for nothing but the broker's versions.
    pub fn has_only_greeted(&self) -> bool {
        self.purpose.get() == Purpose::Greeting
    }

    /// Whether it has carried records, or a member's requests.
    pub fn has_worked(&self) -> bool {
        self.purpose.get() == Purpose::Working
    }

    /// Whether it sends each change of a topic's settings to any broker.
    pub fn scatters_settings(&self) -> bool {
        matches!(self.software.get(), Some(Software::Sarama | Software::KafkaPython | Software::Aiokafka))
    }

    /// Whether it would report the refusal of a request on an outdated connection.
    pub fn asks_only_once(&self) -> bool {
        self.software.get().is_some()
    }

    /// kafkajs greets on its first connection only. sarama, if it is set to an old version of Kafka, never does.
    fn may_be_kafkajs(&self) -> bool {
        matches!(self.greeting.get(), None | Some(2)) && !self.is_surely_sarama.get()
    }

    /// Whether one broker is to pass for the leader of all partitions.
    ///
    /// kafkajs splits a call into a request for each leader. When it retries, it leaves out the brokers that have
    /// answered, whatever they lead by then, and asks those again that have yet to. Only a single request is safe.
    pub fn needs_one_leader(&self, metadata_version: i16) -> bool {
        self.may_be_kafkajs() && metadata_version == 6
    }

    /// Any client that may have been shown [one leader](Self::needs_one_leader) is served for all partitions.
    pub fn reach(&self, key: ApiKey, version: i16) -> Reach {
        let is_old =
            matches!((key, version), (ApiKey::Produce, ..=7) | (ApiKey::Fetch, ..=11) | (ApiKey::DeleteRecords, ..=1));
        if is_old && self.may_be_kafkajs() { Reach::All } else { Reach::Led }
    }

    /// franz-go keeps the first id that it sees under a name. With another, it fails each commit by itself and tells only its
    /// log. With none, as 0.3.0 would give it after the way back, it never follows a leader again.
    pub fn naming(&self, cluster: ClusterVersion) -> Naming {
        match self.is_franz_go.get() {
            true if cluster < ClusterVersion::THIRD => Naming::Withheld,
            true => Naming::Lasting,
            false => Naming::Own,
        }
    }

    /// aiokafka sends a partition one batch at a time, and goes on with the next number if that fails. It greets in version 0.
    pub fn skips_failed_batches(&self) -> bool {
        self.software.get().map_or(self.greeting.get() == Some(0), |software| software == Software::Aiokafka)
    }

    /// kafka-go 0.4 goes back to offset 1 if an answer ends with a batch that has no records.
    pub fn rewinds_on_empty_batch(&self, fetch_version: i16) -> bool {
        self.greeting.get() == Some(0) && fetch_version == 10
    }

    /// If one batch of a request fails, kafkajs takes back the sequence numbers of all, and gives them to its next call.
    ///
    /// Only its progress depends on this, so a client is believed here if it names other software.
    pub fn fails_requests_whole(&self, produce_version: i16) -> bool {
        self.may_be_kafkajs() && self.software.get().is_none() && produce_version == 7
    }
}
