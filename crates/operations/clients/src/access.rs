//! How a client gets into a cluster.

use std::ops::Deref;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_postgres::NoTls;
use tokio_postgres::config::SslMode;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres_rustls::MakeRustlsConnect;
use weir_kafka::{Client, Mechanism, OutsideKafka, Sasl};
use weir_runtime::{Address, Credentials, Host, Tls, TlsFiles};

use crate::Target;

/// What a client shows at the log's and the ledger's ports. Its files are read when it connects.
#[derive(Clone, Debug, Default)]
pub enum Access {
    /// Nothing, since the cluster is not secured.
    #[default]
    Open,
    /// The certificate in this folder of [`Credentials`], which has all rights.
    Certificate(PathBuf),
    /// A user's password.
    Password {
        /// The certificate of the cluster's authority.
        authority_file: PathBuf,
        /// The user's name.
        user: String,
        /// Holds the password, and perhaps a line break.
        password_file: PathBuf,
    },
}

impl From<Option<Credentials>> for Access {
    fn from(credentials: Option<Credentials>) -> Access {
        credentials.map_or(Access::Open, |credentials| Access::Certificate(credentials.folder().to_owned()))
    }
}

impl Target {
    /// A client of the log.
    pub fn log(&self, host: &Host) -> Client {
        let sasl = match self.access.clone() {
            Access::Password { user, password_file, .. } => {
                Some(Sasl { mechanism: Mechanism::ScramSha256, user, password_file })
            }
            _ => None,
        };
        Client::outside(
            host,
            &OutsideKafka { brokers: self.kafka.clone(), group: None, tls: self.access.tls(), clear_text: true, sasl },
        )
    }
}

impl Access {
    /// Opens one connection to the ledger's `node`. It has no time limit, and closes when it is dropped.
    pub async fn connect_to_ledger(&self, node: &Address) -> Result<LedgerConnection> {
        let login = match self {
            Access::Password { user, password_file, .. } => {
                Some((user.clone(), weir_runtime::text::read_password(password_file)?))
            }
            _ => None,
        };
        self.connect_to_ledger_as(login, node).await
    }

    /// With a `login`, which is a name and a password, it shows no certificate, and so has only that user's rights.
    pub async fn connect_to_ledger_as(
        &self,
        login: Option<(String, String)>,
        node: &Address,
    ) -> Result<LedgerConnection> {
        let stream = TcpStream::connect((node.host.as_str(), node.port)).await.context(Unreachable)?;
        stream.set_nodelay(true).context(Unreachable)?;
        self.connect_to_ledger_over(stream, login, node).await
    }

    /// The same, over a `stream` that leads to the `node` already.
    pub async fn connect_to_ledger_over<Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        stream: Stream,
        login: Option<(String, String)>,
        node: &Address,
    ) -> Result<LedgerConnection> {
        let mut settings = tokio_postgres::Config::new();
        settings.user("weir").dbname("weir");
        let Some(mut files) = self.tls() else {
            let (client, connection) = settings.connect_raw(stream, NoTls).await?;
            return Ok(LedgerConnection { client, task: tokio::spawn(connection).abort_handle() });
        };
        if let Some((user, password)) = login {
            settings.user(user).password(password);
            files = TlsFiles { ca_file: files.ca_file, ..TlsFiles::default() };
        }
        let mut tls = MakeRustlsConnect::new(Tls::load(&files)?.config());
        let tls = MakeTlsConnect::<Stream>::make_tls_connect(&mut tls, &node.host)?;
        let (client, connection) = settings.ssl_mode(SslMode::Require).connect_raw(stream, tls).await?;
        Ok(LedgerConnection { client, task: tokio::spawn(connection).abort_handle() })
    }

    fn tls(&self) -> Option<TlsFiles> {
        match self {
            Access::Open => None,
            Access::Certificate(folder) => Some(TlsFiles {
                ca_file: Some(folder.join(Credentials::AUTHORITY_FILE)),
                certificate_file: Some(folder.join(Credentials::CERTIFICATE_FILE)),
                key_file: Some(folder.join(Credentials::KEY_FILE)),
            }),
            Access::Password { authority_file, .. } => {
                Some(TlsFiles { ca_file: Some(authority_file.clone()), ..TlsFiles::default() })
            }
        }
    }
}

/// A client of the ledger that hangs up when it is dropped. A bare one would first read its query's last row.
pub struct LedgerConnection {
    client: tokio_postgres::Client,
    task: AbortHandle,
}

impl Deref for LedgerConnection {
    type Target = tokio_postgres::Client;

    fn deref(&self) -> &Self::Target {
        &self.client
    }
}

impl Drop for LedgerConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// No connection to a ledger node came about. Another node, or a later try, may do.
#[derive(Debug)]
pub(crate) struct Unreachable;

impl std::fmt::Display for Unreachable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("error connecting to server")
    }
}
