use std::fmt::Display;

use weir_runtime::{Address, Tls};

use crate::{BatchError, ErrorCode, TopicPartition};

/// Why a request to Kafka failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The wanted records are gone, or never existed. A consumer stops rather than skip them.
    #[error(
        "the log does not hold offset {offset} of {partition}: either retention has deleted it, or the log now \
         ends before it, having lost records or being another log. Nothing was skipped. Bring the records back at \
         their offsets, or start over in a new cluster, with retention that outlasts any outage. If a job can do \
         without deleted records, run `weir skip-lost`"
    )]
    OffsetOutOfRange {
        /// The partition being read.
        partition: TopicPartition,
        /// The next offset that the consumer needed.
        offset: i64,
    },
    /// Records that were read are no longer in the log, and others may have their offsets.
    #[error(
        "Kafka has lost records of {partition} before offset {offset} that were already read, and may have given \
         their offsets to others. An unclean leader election does that, and so does a restore from a backup. Nothing \
         was read from the rewritten log. Bring back the replica that has the records, or start over in a new \
         cluster. To prevent it, set unclean.leader.election.enable=false. Compaction can look the same to a new \
         replica. If you know that there was no such election or restore, go on with `weir upgrade --job PROGRAM --drop \
         'fingerprint of {}, partition {}, offset {offset}'`",
        .partition.topic,
        .partition.partition
    )]
    Diverged {
        /// The partition being read.
        partition: TopicPartition,
        /// The next offset that the consumer needed.
        offset: i64,
    },
    /// Kafka has forgotten that it had the records which were read.
    #[error(
        "Kafka seems to have been restored from a backup: the group `{group}` has lost its offset in {partition}. \
         Nothing was read from that log. Bring back the newer disks, or start over in a new cluster. If the group has \
         only been deleted, run \
         `kafka-consumer-groups.sh --group {group} --topic {} --reset-offsets --to-latest --execute`",
        .partition.topic
    )]
    Restored {
        /// The partition being read.
        partition: TopicPartition,
        /// The group that should have its offset.
        group: String,
    },
    /// A partition that was read is no longer among its topic's.
    #[error(
        "Kafka has lost records that were already read: it no longer has the partition {0}. A restore from a backup \
         does that. Nothing more is read. Bring back the newer disks, or start over in a new cluster"
    )]
    PartitionLost(TopicPartition),
    /// The group that vouches for the log does not answer, or takes no offsets.
    #[error("cannot ask the group `{group}` whether Kafka was restored from a backup, so nothing is read: {cause}")]
    Unwitnessed {
        /// The group.
        group: String,
        /// Why it did not answer.
        cause: Box<Error>,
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
    /// The topic that a consumer was reading is gone, though another may have its name.
    #[error(
        "the topic `{0}` was deleted, and offsets into it mean nothing in another of that name. Nothing was read \
         from any other. To read a new topic, start over in a new cluster"
    )]
    TopicDeleted(String),
    /// One side of TLS does not accept the other, or the certificates cannot be read.
    #[error(
        "TLS with Kafka failed: {0}. Check the certificate files (for a job, [kafka.tls]), and that brokers' certificates name their hosts"
    )]
    Untrusted(String),
    /// The brokers that were named have led to one that clear text may not be sent to.
    #[error(
        "Kafka names the broker {0}, which is not on loopback, so whoever is on the way could read and change the job's \
         data. Nothing was sent to it. Add the section [kafka.tls], or accept that with `weir set kafka.clear_text true`"
    )]
    ClearText(Address),
    /// SASL did not succeed.
    #[error(
        "cannot log in to Kafka as `{user}`: {cause}. Check the user and its password file (for a job, [kafka.sasl])"
    )]
    LoginFailed {
        /// Who tried.
        user: String,
        /// What went wrong. It never holds the password.
        cause: String,
    },
    /// A broker said no.
    #[error("Kafka refused {subject}: {code}{}", advice(*.code))]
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

    pub(crate) fn from_link(cause: std::io::Error) -> Error {
        if Tls::is_rejection(&cause) { Error::Untrusted(cause.to_string()) } else { Error::unanswered(cause) }
    }

    /// Turns the error code of a response into a result.
    pub(crate) fn check(code: i16, subject: impl Display) -> Result<(), Error> {
        ErrorCode::try_from_code(code).map_or(Ok(()), |code| Err(Error::Refused { subject: subject.to_string(), code }))
    }
}

fn advice(code: ErrorCode) -> &'static str {
    match code {
        ErrorCode::TopicAuthorizationFailed => {
            ". Grant this user the right to it: to consume, that is Read on the topic"
        }
        ErrorCode::ClusterAuthorizationFailed => ". Grant this user the right to produce",
        ErrorCode::GroupAuthorizationFailed => ". Grant this user Read on the group",
        ErrorCode::CoordinatorNotAvailable => {
            ". Apache Kafka has no groups until it has as many brokers as `offsets.topic.replication.factor` says"
        }
        _ => "",
    }
}
