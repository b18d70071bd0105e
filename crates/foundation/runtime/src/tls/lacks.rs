//! Says what is wrong with a certificate that OpenSSL takes and rustls does not. The verdict is always rustls's own.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, OtherError, SignatureScheme};

/// Why a certificate has to be made again.
#[derive(Debug, thiserror::Error)]
#[error(
    "the certificate {0}. Make it again as version 3, with the extensions `subjectAltName=DNS:HOST` (or `IP:ADDRESS`) and \
     `basicConstraints=CA:FALSE`: see \"Certificates\" in docs/postgres.md"
)]
pub(super) struct Lack(&'static str);

impl Lack {
    pub fn behind(error: &Error) -> Option<Lack> {
        let Error::InvalidCertificate(error) = error else { return None };
        Some(Lack(match error {
            CertificateError::NotValidForNameContext { presented, .. } if presented.is_empty() => {
                "names its host only as its common name (CN), which does not count"
            }
            CertificateError::Other(cause) => match cause.0.downcast_ref()? {
                webpki::Error::CaUsedAsEndEntity => "is an authority's (CA:TRUE), and not a server's",
                webpki::Error::UnsupportedCertVersion => "is of version 1, which has no extensions",
                _ => return None,
            },
            _ => return None,
        }))
    }
}

#[derive(Debug)]
pub(super) struct Explaining(pub Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for Explaining {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verdict = self.0.verify_server_cert(own, intermediates, name, ocsp_response, now);
        verdict.map_err(|error| Lack::behind(&error).map_or(error, |lack| Error::Other(OtherError(Arc::new(lack)))))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
