//! What tells one cluster's processes from everybody else.

use std::fmt;

use ring::hmac;

/// A cluster, as its processes know it: a mark that anybody may see, and a secret that never leaves a process.
#[derive(Clone, Copy)]
pub struct Realm {
    mark: u64,
    secret: u128,
}

/// Shows that somebody knows a [`Realm`]'s secret, without giving it away.
pub type Proof = [u8; 32];

impl Realm {
    /// The `mark` must tell nothing of the `secret`.
    pub const fn new(mark: u64, secret: u128) -> Realm {
        Realm { mark, secret }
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

impl fmt::Debug for Realm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Realm({:016x})", self.mark)
    }
}
