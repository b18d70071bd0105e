use std::fmt::Display;

use crate::{BatchError, ErrorCode, TopicPartition};

/// Why a request to Kafka failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The wanted records are gone, or never existed. A consumer stops rather than skip them.
    #[error(
        "the log does not hold offset {offset} of {partition}: retention has deleted it, or this is another log. \
         Nothing was skipped. Read from an offset that the log still holds"
    )]
    OffsetOutOfRange {
        /// The partition being read.
        partition: TopicPartition,
        /// The next offset that the consumer needed.
        offset: i64,
    },
    /// A broker served bytes that are not a valid batch.
    #[error("cannot read {partition} at offset {offset}: {cause}")]
    Unreadable {
        /// The partition being read.
        partition: TopicPartition,
        /// The next offset that the consumer needed.
        offset: i64,
        /// What is wrong with the bytes.
        cause: BatchError,
    },
    /// The topic, or that partition of it, does not exist.
    #[error("the log has no topic or partition `{0}`; create it first")]
    UnknownTopic(String),
    /// A broker said no.
    #[error("Kafka refused {subject}: {code}")]
    Refused {
        /// What was asked for.
        subject: String,
        /// Kafka's error code.
        code: ErrorCode,
    },
    /// The request cannot be put into Kafka's format, as when a name is too long.
    #[error("cannot encode a request to Kafka: {0}")]
    Unsendable(String),
    /// No answer came, so the request may or may not have had its effect.
    #[error("no answer from Kafka: {0}")]
    Unanswered(String),
}

impl Error {
    /// Whether the same request may succeed later.
    pub fn is_retriable(&self) -> bool {
        match self {
            Error::Unanswered(_) => true,
            // A second try would send the same bad bytes.
            Error::Refused { code: ErrorCode::CorruptMessage, .. } => false,
            Error::Refused { code, .. } => code.is_retriable() || *code == ErrorCode::BrokerNotAvailable,
            _ => false,
        }
    }

    pub(crate) fn unanswered(cause: impl Display) -> Error {
        Error::Unanswered(cause.to_string())
    }

    /// Turns the error code of a response into a result.
    pub(crate) fn check(code: i16, subject: impl Display) -> Result<(), Error> {
        ErrorCode::try_from_code(code).map_or(Ok(()), |code| Err(Error::Refused { subject: subject.to_string(), code }))
    }
}
