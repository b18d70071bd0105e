//! Kafka's record batches, and a client that can be simulated.
//!
//! The client does all its I/O through a [`weir_runtime::Host`]. It works with Weir's log, and with Apache Kafka
//! 2.4 or later over plain connections. Like the rest of Weir it retries whatever may pass, for ever, and returns only
//! errors that will not: wrap a call in a timeout to give up sooner.

mod batch;
mod client;
mod connection;
mod consumer;
mod error;
mod offsets;
mod producer;
mod routing;

use std::fmt;

pub use batch::{Batch, BatchBuilder, BatchError, BatchReader, Compression, HEADER_BYTES, Record, Records, Sequence};
pub use client::{Client, Metadata};
pub use connection::{Connection, Versioned};
pub use consumer::{Consumer, ConsumerSettings, DETOUR_RACK, Fetched};
pub use error::Error;
pub use kafka_protocol::ResponseError as ErrorCode;
pub use offsets::Position;
pub use producer::{Producer, ProducerSettings, ProducerTopic, Receipt, partition_for_key};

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
