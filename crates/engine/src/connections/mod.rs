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
    pub kafka: Option<Kafka>,
    /// PostgreSQL, in place of the ledger.
    pub postgres: Option<Postgres>,
    /// A bucket, in place of the stores for snapshots.
    pub s3: Option<S3>,
}
