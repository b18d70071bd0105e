//! Tells apart the clients that would lose or double records if they were served like the others.
//!
//! They give no name, so they are known by the versions of their requests. Another client may look the same. So what is
//! done for them must be valid in Kafka's protocol.

use std::cell::Cell;

use kafka_protocol::messages::ApiKey;

use super::{Call, whole_requests::Settled};
use crate::view::Reach;

/// What one connection has shown of its client.
#[derive(Default)]
pub(crate) struct Quirks {
    /// The version in which it asked for versions, if it did.
    greeting: Cell<Option<i16>>,
    pub(super) settled: Cell<Settled>,
    /// Whether it has [mixed up two ids](super::whole_requests::refuse_empty) since it last asked who leads.
    pub(super) has_mixed_up_ids: Cell<bool>,
}

impl Quirks {
    pub(super) fn note(&self, key: ApiKey, call: Call) {
        if key == ApiKey::ApiVersions {
            self.greeting.set(Some(call.version));
        }
    }

    /// kafkajs greets on its first connection only.
    fn may_be_kafkajs(&self) -> bool {
        matches!(self.greeting.get(), None | Some(2))
    }

    /// Whether one broker is to pass for the leader of all partitions.
    ///
    /// kafkajs splits a call into a request for each leader. When it retries, it leaves out the brokers that have
    /// answered, whatever they lead by then, and asks those again that have yet to. Only a single request is safe.
    pub(super) fn needs_one_leader(&self, metadata_version: i16) -> bool {
        self.may_be_kafkajs() && metadata_version == 6
    }

    /// Any client that may have been shown [one leader](Self::needs_one_leader) is served for all partitions.
    pub(super) fn reach(&self, key: ApiKey, version: i16) -> Reach {
        let is_old =
            matches!((key, version), (ApiKey::Produce, ..=7) | (ApiKey::Fetch, ..=11) | (ApiKey::DeleteRecords, ..=1));
        if is_old && self.may_be_kafkajs() { Reach::All } else { Reach::Led }
    }

    /// kafka-go 0.4 goes back to offset 1 if an answer ends with a batch that has no records.
    pub(super) fn rewinds_on_empty_batch(&self, fetch_version: i16) -> bool {
        self.greeting.get() == Some(0) && fetch_version == 10
    }

    /// If one batch of a request fails, kafkajs takes back the sequence numbers of all, and gives them to its next call.
    pub(super) fn fails_requests_whole(&self, produce_version: i16) -> bool {
        self.may_be_kafkajs() && produce_version == 7
    }
}
