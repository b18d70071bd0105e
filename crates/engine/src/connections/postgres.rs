use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The section `[postgres]`: a PostgreSQL server that takes the job's tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Postgres {
    /// The name or IP address of the primary server.
    pub host: String,
    /// Its port.
    #[serde(default = "default_port")]
    pub port: u16,
    /// The database, which must exist.
    pub database: String,
    /// The schema in which readers find the tables. It is created if need be, and belongs to one cluster.
    #[serde(default = "default_schema")]
    pub schema: String,
    /// The role to log in as.
    pub user: String,
    /// A file that holds its password, at the same absolute path on every machine.
    pub password_file: Option<PathBuf>,
    /// With this, connections are encrypted, and the server's certificate must be valid for `host`.
    pub tls: Option<PostgresTls>,
}

/// The section `[postgres.tls]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresTls {
    /// The authorities to trust, in PEM, at the same absolute path on every machine. Without it, the system's.
    pub ca_file: Option<PathBuf>,
}

fn default_port() -> u16 {
    5432
}

fn default_schema() -> String {
    "public".to_owned()
}
