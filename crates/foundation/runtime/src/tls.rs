//! Whom a connection trusts, and who it says that it is.

mod lacks;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};

use self::lacks::{Explaining, Lack};
use crate::text;

/// The calling side of TLS, for [`Host::connect_securely`](crate::Host::connect_securely). Clones are cheap.
///
/// The peer's certificate must always lead to a trusted root, and name the host that was called.
#[derive(Clone)]
pub struct Tls(pub(crate) Arc<ClientConfig>);

/// The PEM files from which a [`Tls`] is made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TlsFiles {
    /// The roots to trust. Without it, those of the operating system.
    pub ca_file: Option<PathBuf>,
    /// This side's certificate chain, for peers that ask for one.
    pub certificate_file: Option<PathBuf>,
    /// The private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
}

impl Tls {
    /// Reads `files`.
    pub fn load(files: &TlsFiles) -> io::Result<Tls> {
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but the other provider needs more to build")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let roots = Arc::new(roots(files.ca_file.as_deref())?);
        let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build();
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Explaining(verifier.map_err(io::Error::other)?)));
        let config = match (&files.certificate_file, &files.key_file) {
            (None, None) => config.with_no_client_auth(),
            (Some(chain), Some(key_file)) => {
                let config = config.with_client_auth_cert(certificates(chain)?, private_key(key_file)?);
                config.map_err(|cause| match Lack::behind(&cause) {
                    Some(lack) => unusable(chain, lack),
                    None => unusable(key_file, cause),
                })?
            }
            _ => return Err(io::Error::other("give both `certificate_file` and `key_file`, or neither")),
        };
        Ok(Tls(Arc::new(config)))
    }

    /// The same rules, for a library that opens its own connections.
    pub fn config(&self) -> ClientConfig {
        ClientConfig::clone(&self.0)
    }

    /// Whether `error` means that one side rejects the other, rather than that the connection broke.
    pub fn is_rejection(error: &io::Error) -> bool {
        use rustls::Error::{AlertReceived, InvalidCertificate, PeerIncompatible};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            // Java says these as it shuts down.
            Some(AlertReceived(rustls::AlertDescription::InternalError | rustls::AlertDescription::UserCanceled)) => {
                false
            }
            Some(AlertReceived(_) | InvalidCertificate(_) | PeerIncompatible(_)) => true,
            Some(rustls::Error::Other(cause)) => cause.0.is::<Lack>(),
            _ => false,
        }
    }
}

pub(crate) fn roots(ca_file: Option<&Path>) -> io::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    match ca_file {
        Some(path) => {
            certificates(path)?.into_iter().try_for_each(|it| roots.add(it)).map_err(|cause| unusable(path, cause))?;
        }
        None => _ = roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs),
    }
    if roots.is_empty() {
        return Err(io::Error::other("this system has no root certificates; give a `ca_file`"));
    }
    Ok(roots)
}

pub(crate) fn certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(&text::read_bytes(path)?).collect::<Result<Vec<_>, _>>();
    let all = all.map_err(|cause| unusable(path, cause))?;
    if all.is_empty() { Err(unusable(path, "it holds no certificate in PEM format")) } else { Ok(all) }
}

pub(crate) fn private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    // The parser's complaints may quote the file.
    let key = PrivateKeyDer::from_pem_slice(&text::read_bytes(path)?);
    key.map_err(|_| unusable(path, "it holds no key in PEM format, or one that is locked with a passphrase"))
}

pub(crate) fn unusable(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot use {}: {cause}", path.display()))
}
