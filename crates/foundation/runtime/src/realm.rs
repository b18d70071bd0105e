//! What tells one cluster's processes from everybody else.

use std::fmt;

use ring::hmac;
use serde::{Deserialize, Serialize};

/// A cluster, as its processes know it: a mark that anybody may see, and a secret that never leaves a process.
#[derive(Clone, Copy)]
pub struct Realm {
    mark: u64,
    secret: u128,
    deployment: Deployment,
}

/// Tells a cluster from those that were restored from it on other machines, which have the same id.
///
/// A host that one of them has retired may serve another, and still be in the first one's files and memories.
/// The default is that of a cluster which was founded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Deployment(pub u64);

/// Shows that somebody knows a [`Realm`]'s secret, without giving it away.
pub type Proof = [u8; 32];

impl Realm {
    /// The `mark` must tell nothing of the `secret`.
    pub const fn new(mark: u64, secret: u128) -> Realm {
        Realm { mark, secret, deployment: Deployment(0) }
    }

    /// The same cluster, in `deployment`. Its mark and secret stay, since stored data has them.
    pub fn deployed_as(self, deployment: Deployment) -> Realm {
        Realm { deployment, ..self }
    }

    /// The deployment that its processes are of.
    pub fn deployment(self) -> Deployment {
        self.deployment
    }

    /// With a mark that only this deployment has.
    pub(crate) fn narrowed(self) -> Realm {
        Realm::new(self.mark ^ self.deployment.0, self.secret)
    }

    /// What every message carries, to keep it out of another cluster that has come to use the same port.
    pub fn mark(self) -> u64 {
        self.mark
    }

    /// The proof for `occasion`. So that it is of no use again, that must name the purpose and hold a nonce of the checker's.
    pub fn prove(self, occasion: &[u8]) -> Proof {
        hmac::sign(&self.key(), occasion).as_ref().try_into().expect("that is the length of a SHA-256")
    }

    /// Whether `proof` is that for `occasion`. The time that this takes tells nothing.
    pub fn is_proved(self, occasion: &[u8], proof: &[u8]) -> bool {
        hmac::verify(&self.key(), occasion, proof).is_ok()
    }

    fn key(self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.secret.to_le_bytes())
    }
}

impl Deployment {
    /// Whether it is that of a cluster which was founded.
    pub fn is_first(&self) -> bool {
        *self == Deployment::default()
    }
}

impl fmt::Display for Deployment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

impl TryFrom<String> for Deployment {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Deployment, Self::Error> {
        let parsed = u64::from_str_radix(&text, 16).map(Deployment);
        parsed.map_err(|_| "this is not a deployment: write up to 16 hexadecimal digits")
    }
}

impl From<Deployment> for String {
    fn from(deployment: Deployment) -> String {
        deployment.to_string()
    }
}

impl fmt::Debug for Realm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Realm({:016x})", self.mark)
    }
}
