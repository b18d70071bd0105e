//! How a client protects its connections, and logs in.

use std::cell::RefCell;
use std::path::PathBuf;

use bytes::Bytes;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use kafka_protocol::protocol::StrBytes;
use serde::{Deserialize, Serialize};
use weir_runtime::{Address, Host, Realm, Tls, TlsFiles};
use weir_security::scram::{Hash, Opening};

use crate::{Connection, Error, ErrorCode, OutsideKafka};

/// Who a client logs in as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sasl {
    /// How it proves that.
    pub mechanism: Mechanism,
    /// The user's name.
    pub user: String,
    /// A file that holds the password, and perhaps a line break. It is read anew for every connection.
    pub password_file: PathBuf,
}

/// A way to log in, under its name in Kafka's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mechanism {
    /// Sends the password as it is, so it belongs inside TLS.
    #[serde(rename = "PLAIN")]
    Plain,
    /// Each side proves that it knows the password.
    #[serde(rename = "SCRAM-SHA-256")]
    ScramSha256,
    /// The same, with a longer hash.
    #[serde(rename = "SCRAM-SHA-512")]
    ScramSha512,
}

/// What every connection of a client goes through before its first request.
#[derive(Default)]
pub(crate) struct Security {
    /// Whether the brokers are not this cluster's, and so know nothing of the host's credentials.
    is_outside: bool,
    /// Whether nobody has accepted clear text beyond loopback. The brokers that were named may lead to any others.
    stays_on_loopback: bool,
    tls_files: Option<TlsFiles>,
    /// Kept only while it works, so that renewed certificates are taken up.
    tls: RefCell<Option<Tls>>,
    sasl: Option<Sasl>,
}

impl Security {
    pub fn new(kafka: &OutsideKafka) -> Security {
        Security {
            is_outside: true,
            // Whoever has named a broker elsewhere was asked for consent then.
            stays_on_loopback: !kafka.clear_text && kafka.brokers.iter().all(Address::is_loopback),
            tls_files: kafka.tls.clone(),
            tls: RefCell::default(),
            sasl: kafka.sasl.clone(),
        }
    }

    pub async fn connect(&self, host: &Host, broker: &Address, realm: Option<Realm>) -> Result<Connection, Error> {
        let mut connection = match (&self.tls_files, realm) {
            (Some(files), _) => Connection::open_securely(host, broker, &self.tls(files)?).await?,
            (None, _) if self.stays_on_loopback && !broker.is_loopback() => {
                return Err(Error::ClearText(broker.clone()));
            }
            (None, _) if self.is_outside => Connection::open_plainly(host, broker).await?,
            (None, Some(realm)) => Connection::open_within(host, broker, realm).await?,
            (None, None) => Connection::open(host, broker).await?,
        };
        if let Some(sasl) = &self.sasl {
            sasl.log_in(host, &mut connection).await?;
        }
        Ok(connection)
    }

    /// Makes the next connection read the certificates again, if they may be the cause of `error`.
    pub fn note(&self, error: &Error) {
        if let Error::Untrusted(_) = error {
            self.tls.take();
        }
    }

    fn tls(&self, files: &TlsFiles) -> Result<Tls, Error> {
        let mut loaded = self.tls.borrow_mut();
        let tls = loaded.take().map_or_else(|| Tls::load(files), Ok);
        Ok(loaded.insert(tls.map_err(|cause| Error::Untrusted(cause.to_string()))?).clone())
    }
}

impl Sasl {
    async fn log_in(&self, host: &Host, connection: &mut Connection) -> Result<(), Error> {
        let password = weir_runtime::text::read_password(&self.password_file).map_err(|cause| self.failure(cause))?;
        let (name, hash) = match self.mechanism {
            Mechanism::Plain => ("PLAIN", None),
            Mechanism::ScramSha256 => ("SCRAM-SHA-256", Some(Hash::Sha256)),
            Mechanism::ScramSha512 => ("SCRAM-SHA-512", Some(Hash::Sha512)),
        };
        self.choose_mechanism(connection, name).await?;
        let Some(hash) = hash else {
            return self.exchange(connection, format!("\0{}\0{password}", self.user)).await.map(drop);
        };
        let (opening, message) =
            Opening::new(hash, &self.user, format!("{:016x}{:016x}", host.random(), host.random()));
        let challenge = self.exchange(connection, message).await?;
        let (proof, message) = opening.answer(&challenge, &password).map_err(|cause| self.failure(cause))?;
        proof.verify(&self.exchange(connection, message).await?).map_err(|cause| self.failure(cause))
    }

    async fn choose_mechanism(&self, connection: &mut Connection, name: &'static str) -> Result<(), Error> {
        let request = SaslHandshakeRequest::default().with_mechanism(StrBytes::from_static_str(name));
        let response = connection.call(&request).await?;
        let offered: Vec<_> = response.mechanisms.iter().map(StrBytes::as_str).collect();
        match ErrorCode::try_from_code(response.error_code) {
            None => Ok(()),
            Some(ErrorCode::IllegalSaslState) => Err(self.failure("this port takes no SASL")),
            Some(_) => Err(self.failure(format_args!("the broker offers {offered:?}, and not {name}"))),
        }
    }

    async fn exchange(&self, connection: &mut Connection, message: String) -> Result<Bytes, Error> {
        let response = connection.call(&SaslAuthenticateRequest::default().with_auth_bytes(message.into())).await?;
        match ErrorCode::try_from_code(response.error_code) {
            None => Ok(response.auth_bytes),
            Some(code) => Err(self.failure(response.error_message.map_or(code.to_string(), |it| it.to_string()))),
        }
    }

    fn failure(&self, cause: impl std::fmt::Display) -> Error {
        Error::LoginFailed { user: self.user.clone(), cause: cause.to_string() }
    }
}
