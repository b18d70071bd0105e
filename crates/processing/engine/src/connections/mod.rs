//! Where the outside systems are that stand in for the built-in ones.

mod postgres;
mod s3;

use serde::{Deserialize, Serialize};

pub use weir_kafka::{Mechanism, OutsideKafka as Kafka, Sasl};
pub use weir_runtime::TlsFiles;

pub use self::postgres::Postgres;
pub use self::s3::S3;

/// The outside systems that a job uses. For each that is left out, it uses the built-in part.
///
/// `weir settings` shows these, so they hold no secrets: only the paths of files that do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Connections {
    /// Apache Kafka, in place of the log.
    ///
    /// Producers can then stay where they are. No gain was measured. It is off because Weir needs no other system, and
    /// Kafka may delete what the job has yet to read. Turn it on if the input is in Kafka already. See
    /// `journal/outside-kafka.md`.
    pub kafka: Option<Kafka>,
    /// PostgreSQL, in place of the ledger.
    ///
    /// Readers then have all of PostgreSQL, beside their own tables. No gain was measured. It is off because it needs a
    /// server, which merged only about 200,000 rows a second, and was never tried at Kelvane's size. Turn it on if the
    /// output must be there, and is less than that. See `journal/postgres.md`.
    pub postgres: Option<Postgres>,
    /// A bucket, in place of the stores for snapshots.
    ///
    /// The job's state then crosses no zone, and takes no room on the machines' disks. It is off because it needs a
    /// bucket, without which no large job recovers. Turn it on in a cloud. See `journal/epochs-in-a-bucket.md`.
    pub s3: Option<S3>,
}
