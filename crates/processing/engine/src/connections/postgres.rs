use std::path::PathBuf;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use weir_runtime::TlsFiles;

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
    ///
    /// That keeps the password and the rows from whoever is on the network. Its cost was not measured. It is off
    /// because it needs a server with a certificate. Turn it on unless the network is trusted. See
    /// `journal/postgres.md`.
    pub tls: Option<TlsFiles>,
    /// The operator's consent to do without `tls` although the server is on another computer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub clear_text: bool,
}

impl Postgres {
    /// Refuses what could not work on any server.
    pub fn check(&self) -> anyhow::Result<()> {
        let is_plain = self.schema.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
        ensure!(
            is_plain && self.schema.len() <= 58 && self.schema.starts_with(|first: char| first.is_ascii_lowercase()),
            "`postgres.schema` must be 1 to 58 small letters, digits and underscores, starting with a letter"
        );
        let of_tls = self.tls.iter().flat_map(|tls| [&tls.ca_file, &tls.certificate_file, &tls.key_file]);
        let mut files = of_tls.chain([&self.password_file]).flatten();
        ensure!(files.all(|path| path.is_absolute()), "the files in `postgres` must be paths that start with /");
        Ok(())
    }
}

fn default_port() -> u16 {
    5432
}

fn default_schema() -> String {
    "public".to_owned()
}
