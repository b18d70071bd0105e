//! The Kafka and PostgreSQL ports of a secured cluster.

mod kafka;
mod kafka_limits;
mod outside_clients;
mod own_clients;
mod postgres;
mod rights;
mod schemas;
mod wire;

use std::path::PathBuf;
use std::time::Duration;

use weir_clients::{Access, Target};
use weir_cluster::{Layout, LocalCluster};
use weir_runtime::{Credentials, TlsFiles};
use weir_security::Authority;

use crate::command::WEIR;

const PATIENCE: Duration = Duration::from_secs(120);

/// A secured cluster, and the ways to call on it.
struct Secured(LocalCluster);

impl Secured {
    fn start(workers: u16) -> Secured {
        let layout = Layout { machines: 1, workers, is_secure: true, ..Layout::default() };
        Secured(LocalCluster::temporary(WEIR, &layout).unwrap())
    }

    fn authority_file(&self) -> PathBuf {
        self.0.config().authority_file().unwrap()
    }

    fn password(&self, user: &str) -> String {
        crate::operate::password(&self.0, user)
    }

    fn as_user(&self, user: &str) -> Access {
        let password_file = self.0.config().password_file(user).unwrap();
        Access::Password { authority_file: self.authority_file(), user: user.to_owned(), password_file }
    }

    fn as_operator(&self) -> Access {
        self.0.config().operator_credentials().unwrap().into()
    }

    /// A folder with another cluster's certificate, whose holder trusts this cluster, so that it goes on to show it.
    fn foreign_folder(&self) -> PathBuf {
        let folder = Authority::create(&self.0.dir().join("foreign")).unwrap().issue_to_operator().unwrap();
        std::fs::copy(self.authority_file(), folder.join(Credentials::AUTHORITY_FILE)).unwrap();
        folder
    }

    fn trust(&self) -> TlsFiles {
        TlsFiles { ca_file: Some(self.authority_file()), ..TlsFiles::default() }
    }

    fn target(&self, access: Access) -> Target {
        Target { kafka: self.0.kafka(), ledger: self.0.ledger(), patience: PATIENCE, access }
    }
}
