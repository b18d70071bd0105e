//! One reading of a folder of credentials, and the rules of TLS that follow from it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError, CipherSuite, ClientConfig, ServerConfig, SupportedProtocolVersion};

use super::{Credentials, explain};
use crate::tls::{certificates, private_key, roots, unusable};

pub(super) struct Loaded {
    pub client: Arc<ClientConfig>,
    pub internal_server: Arc<ServerConfig>,
    pub public_server: Arc<ServerConfig>,
    pub expiry: SystemTime,
    certificate: CertificateDer<'static>,
    server_verifier: Arc<WebPkiServerVerifier>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl Loaded {
    pub fn read(folder: &Path) -> io::Result<Loaded> {
        let provider = provider();
        let roots = Arc::new(roots(Some(&folder.join(Credentials::AUTHORITY_FILE)))?);
        let own = read_own(folder, &provider)?;
        let certificate = own.cert[0].clone();
        let own = Arc::new(SingleCertAndKey::from(own));

        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let required = callers.clone().build().expect("there is a root");
        let optional = callers.allow_unauthenticated().build().expect("there is a root");
        let server_verifier =
            WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build().expect("there is a root");
        let expiry = check_now(&*required, &certificate)
            .map_err(|cause| unusable(&folder.join(Credentials::CERTIFICATE_FILE), explain(&cause)))?;

        // The cheapest, for the storm of calls in a recovery.
        let offer = CryptoProvider { kx_groups: vec![kx_group::X25519], ..CryptoProvider::clone(&provider) };
        let mut client = ClientConfig::builder_with_provider(Arc::new(offer))
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .with_webpki_verifier(server_verifier.clone())
            .with_client_cert_resolver(own.clone());
        client.resumption = Resumption::disabled();
        Ok(Loaded {
            client: Arc::new(client),
            internal_server: server(&provider, &[&TLS13], required.clone(), own.clone()),
            public_server: server(&provider, rustls::DEFAULT_VERSIONS, optional, own),
            expiry,
            certificate,
            server_verifier,
            client_verifier: required,
        })
    }

    /// Refuses `other` unless its certificate is from the authority of this one.
    pub fn check_authority_of(&self, other: &Loaded) -> io::Result<()> {
        check_now(&*self.client_verifier, &other.certificate).map(drop)
    }

    pub fn check_host(&self, host: &str) -> io::Result<()> {
        let name = ServerName::try_from(host).map_err(io::Error::other)?;
        let verdict = self.server_verifier.verify_server_cert(&self.certificate, &[], &name, &[], UnixTime::now());
        verdict.map(drop).map_err(io::Error::other)
    }
}

/// With AES-128 first, which is the cheapest where the processor has instructions for it.
fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, but the other provider needs more to build")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    // Any caller could ask for P-384, which costs several times as much as the others. Every client has one of these.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(provider)
}

fn read_own(folder: &Path, provider: &CryptoProvider) -> io::Result<CertifiedKey> {
    let chain = certificates(&folder.join(Credentials::CERTIFICATE_FILE))?;
    let key_file = folder.join(Credentials::KEY_FILE);
    CertifiedKey::from_der(chain, private_key(&key_file)?, provider)
        .map_err(|cause| unusable(&key_file, format_args!("it is not the key of the certificate beside it ({cause})")))
}

/// Checks `certificate` as a peer would, and tells when it expires.
fn check_now(verifier: &dyn ClientCertVerifier, certificate: &CertificateDer) -> io::Result<SystemTime> {
    verifier.verify_client_cert(certificate, &[], UnixTime::now()).map_err(io::Error::other)?;
    // The verifier names the date when it is asked about a later one, which saves a second parser of certificates.
    let end_of_time = UnixTime::since_unix_epoch(Duration::from_secs(1 << 40));
    match verifier.verify_client_cert(certificate, &[], end_of_time) {
        Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
            Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(not_after.as_secs()))
        }
        _ => Err(io::Error::other("the certificate does not say when it expires")),
    }
}

fn server(
    provider: &Arc<CryptoProvider>,
    versions: &[&'static SupportedProtocolVersion],
    callers: Arc<dyn ClientCertVerifier>,
    own: Arc<SingleCertAndKey>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(versions)
        .expect("ring has these versions")
        .with_client_cert_verifier(callers)
        .with_cert_resolver(own);
    // A resumed session would skip the check of a certificate that has since expired.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}
