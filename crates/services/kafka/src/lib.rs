//! Kafka's record batches, and a client that can be simulated.
//!
//! The client does all its I/O through a [`weir_runtime::Host`]. It works with Weir's log, and with Apache Kafka
//! 3.1 or later, also with TLS and SASL. Like the rest of Weir it retries whatever may pass, for ever, and returns only
//! errors that will not: wrap a call in a timeout to give up sooner.

mod acquaintance;
mod batch;
mod client;
mod connection;
mod consumer;
mod deployment;
mod error;
mod leaders;
mod offsets;
mod outside;
mod producer;
mod routing;
mod security;
mod signature;

use std::fmt;

pub use acquaintance::KnownBrokers;
pub use batch::{
    Batch, BatchBuilder, BatchError, BatchReader, COLUMNS_TAG, Coder, Compression, Content, Envelope, HEADER_BYTES,
    MOST_FOOTPRINT, Progress, Record, Records, Restorer, Salvager, Sequence, Sieve, Storable, UNREADABLE, Validation,
    WITH_BINARY_FIELDS,
};
pub use client::{Client, Metadata, TopicId};
pub use connection::{Connection, Versioned};
pub use consumer::{Consumer, ConsumerSettings, Fetched, Fingerprint, HINDERED_TAG, NO_BUCKET_TAG, Testimony};
pub use deployment::tell_deployment;
pub use error::Error;
pub use kafka_protocol::ResponseError as ErrorCode;
pub use leaders::LeaderEpoch;
pub use offsets::{ORIGIN_TAG, Position};
pub use outside::OutsideKafka;
pub use producer::{Producer, ProducerSettings, ProducerTopic, Receipt, partition_for_key};
pub use security::{Mechanism, Sasl};
pub use signature::is_signed;

/// One partition of one topic.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicPartition {
    /// The topic's name.
    pub topic: String,
    /// The partition's number, from 0.
    pub partition: i32,
}

impl TopicPartition {
    /// Names a partition.
    pub fn new(topic: impl Into<String>, partition: i32) -> Self {
        TopicPartition { topic: topic.into(), partition }
    }
}

impl fmt::Display for TopicPartition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.topic, self.partition)
    }
}

/// What this client calls itself in each request.
pub const CLIENT_ID: &str = "weir";
