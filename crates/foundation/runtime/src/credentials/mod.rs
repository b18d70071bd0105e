//! What a process of a secured cluster proves itself with, and whom it believes.

#![allow(clippy::disallowed_methods, reason = "certificates live by the real clock, and are never simulated")]

mod loaded;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use rustls::{AlertDescription, CertificateError, ClientConfig, ServerConfig};

use loaded::Loaded;

/// How long a renewed certificate may go unnoticed.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_DAYS: u64 = 30;

/// The certificates and key in one folder. Clones are cheap, and new connections take up files that have changed.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    current: Mutex<Current>,
}

struct Current {
    loaded: Loaded,
    stamps: Stamps,
    checked: Instant,
    /// The host that its holder is called by.
    host: Option<String>,
    /// Why the files that are in the folder now were not taken up.
    refusal: Option<String>,
}

type Stamps = [Option<SystemTime>; 3];

impl Credentials {
    /// The file with the certificate of the cluster's authority. It is no secret: every client needs it.
    pub const AUTHORITY_FILE: &str = "authority.pem";
    /// The file with the holder's certificate.
    pub const CERTIFICATE_FILE: &str = "certificate.pem";
    /// The file with the holder's private key.
    pub const KEY_FILE: &str = "key.pem";

    /// Reads `folder`, and refuses a certificate that the cluster would refuse.
    pub fn load(folder: &Path) -> io::Result<Credentials> {
        let current = Current {
            stamps: stamps(folder),
            loaded: Loaded::read(folder)?,
            checked: Instant::now(),
            host: None,
            refusal: None,
        };
        Ok(Credentials(Arc::new(Shared { folder: folder.to_owned(), current: Mutex::new(current) })))
    }

    /// Refuses a certificate that callers of `host` would refuse. If this one is good, the same goes for any renewal.
    pub fn check_host(&self, host: &str) -> io::Result<()> {
        let (file, mut current) = (self.folder().join(Credentials::CERTIFICATE_FILE), self.current());
        current.loaded.check_host(host).map_err(|cause| crate::tls::unusable(&file, explain(&cause)))?;
        current.host = Some(host.to_owned());
        Ok(())
    }

    /// The folder that they came from.
    pub fn folder(&self) -> &Path {
        &self.0.folder
    }

    /// When the certificate expires.
    pub fn expiry(&self) -> SystemTime {
        self.current().loaded.expiry
    }

    /// The whole days that the certificate has to go, once that is a month or less.
    pub fn last_days(&self) -> Option<u64> {
        let days = self.expiry().duration_since(SystemTime::now()).unwrap_or_default().as_secs() / (24 * 3600);
        (days < WARNING_DAYS).then_some(days)
    }

    /// What to tell the operator then.
    pub fn warning(&self) -> Option<String> {
        let (days, folder) = (self.last_days()?, self.folder().display());
        Some(format!("The certificate in {folder} has {days} days left: run `weir credentials renew`."))
    }

    /// Why the files that are in the folder now are not in use, if they are not.
    pub fn refusal(&self) -> Option<String> {
        self.current().refusal.clone()
    }

    /// The rules for one call to a port of the cluster, which show this certificate.
    pub fn client(&self) -> Arc<ClientConfig> {
        self.current().loaded.client.clone()
    }

    /// The rules for one call to a port that users log in on. [`Standing::of`](crate::Standing::of) tells who called.
    pub fn public_server(&self) -> Arc<ServerConfig> {
        self.current().loaded.public_server.clone()
    }

    pub(crate) fn internal_server(&self) -> Arc<ServerConfig> {
        self.current().loaded.internal_server.clone()
    }

    fn current(&self) -> MutexGuard<'_, Current> {
        let mut current = self.0.current.lock().expect("no holder of this lock panics");
        if current.checked.elapsed() >= RECHECK_INTERVAL {
            current.refresh(self.folder());
        }
        current
    }
}

impl Current {
    /// Files that are half copied, or wrong, must not take a running process off the network.
    fn refresh(&mut self, folder: &Path) {
        (self.checked, self.refusal) = (Instant::now(), None);
        let stamps = stamps(folder);
        if stamps == self.stamps {
            return;
        }
        match Loaded::read(folder).and_then(|loaded| self.check_renewal(loaded, folder)) {
            Ok(loaded) => {
                tracing::info!("took up the new certificate in {}", folder.display());
                (self.loaded, self.stamps) = (loaded, stamps);
            }
            Err(error) => {
                tracing::warn!("keeping the certificate in use: {error}");
                self.refusal = Some(error.to_string());
            }
        }
    }

    /// The other processes know this one by the same host as before, and trust the same authority.
    fn check_renewal(&self, renewed: Loaded, folder: &Path) -> io::Result<Loaded> {
        let check_host = |()| self.host.iter().try_for_each(|host| renewed.check_host(host));
        let verdict = self.loaded.check_authority_of(&renewed).and_then(check_host);
        verdict.map_err(|cause| crate::tls::unusable(&folder.join(Credentials::CERTIFICATE_FILE), explain(&cause)))?;
        Ok(renewed)
    }
}

fn stamps(folder: &Path) -> Stamps {
    let files = [Credentials::AUTHORITY_FILE, Credentials::CERTIFICATE_FILE, Credentials::KEY_FILE];
    files.map(|file| folder.join(file).metadata().and_then(|metadata| metadata.modified()).ok())
}

/// Why a certificate or a handshake was refused, and what to do about it.
pub(crate) fn explain(error: &io::Error) -> String {
    use CertificateError::*;
    use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage, NoCertificatesPresented};
    let advice = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(InvalidCertificate(Expired | ExpiredContext { .. })) => {
            "the certificate has expired: run `weir credentials renew`, and copy the new folder to its holder"
        }
        Some(InvalidCertificate(NotValidYet | NotValidYetContext { .. })) => {
            "the certificate is not valid yet: check this machine's clock"
        }
        Some(InvalidCertificate(UnknownIssuer | BadSignature)) => {
            "the certificate is from another authority: copy the folder that was issued for this cluster"
        }
        Some(InvalidCertificate(
            NotValidForName | NotValidForNameContext { .. } | InvalidPurpose | InvalidPurposeContext { .. },
        )) => "the certificate is for another host: issue one with `weir credentials issue`",
        Some(NoCertificatesPresented) => "it has no certificate, and this port is for the cluster's own machines",
        Some(InvalidMessage(_)) => "it does not speak TLS, and this cluster is secured",
        Some(AlertReceived(AlertDescription::UnknownCA)) => "it does not trust this cluster's authority.pem",
        Some(AlertReceived(AlertDescription::CertificateExpired)) => {
            "it says that this machine's certificate has expired: run `weir credentials renew`"
        }
        _ => return error.to_string(),
    };
    format!("{advice} ({error})")
}
