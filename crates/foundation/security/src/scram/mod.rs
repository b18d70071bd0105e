//! SCRAM (RFC 5802), without I/O and without channel binding.
//!
//! [`Opening`] and [`Proof`] are the client's two steps, and [`Greeting`] and [`Challenge`] the server's.
//! Like Kafka, this takes names and passwords as they are, without SASLprep.

mod client;
mod server;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac, pbkdf2};

pub use self::client::{Opening, Proof};
pub(crate) use self::server::Credential;
pub use self::server::{Challenge, Greeting, MECHANISM, Refusal};

/// Fewer would let a false server guess the password cheaply, and more would let it stall the client.
const ITERATIONS: RangeInclusive<u32> = 4096..=100_000;

/// The hash function that a mechanism is built on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hash {
    /// For SCRAM-SHA-256.
    Sha256,
    /// For SCRAM-SHA-512.
    Sha512,
}

/// How the server broke the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// Its message cannot be read.
    #[error("the server's SCRAM message is malformed")]
    Malformed,
    /// It may be replaying another exchange.
    #[error("the server's nonce does not extend the client's")]
    Nonce,
    /// It asks for too little work, or too much.
    #[error("the server asks for {0} iterations, which is outside {ITERATIONS:?}")]
    Iterations(u32),
    /// It failed to prove itself.
    #[error("the server does not know the password, so it is not the one that it claims to be")]
    Signature,
}

/// The two keys that follow from a password and a salt, and from which the password does not follow.
#[derive(Clone, PartialEq, Eq)]
struct Keys {
    hash: Hash,
    stored: Vec<u8>,
    server: Vec<u8>,
}

impl Keys {
    /// Also gives the client's key, which a server must not keep.
    fn derive(hash: Hash, password: &str, salt: &[u8], iterations: NonZeroU32) -> (Keys, hmac::Tag) {
        let (stretching, signing) = hash.algorithms();
        let mut salted = vec![0; signing.digest_algorithm().output_len()];
        pbkdf2::derive(stretching, iterations, salt, password.as_bytes(), &mut salted);
        let client_key = hash.sign(&salted, "Client Key");
        let server = hash.sign(&salted, "Server Key").as_ref().to_vec();
        (Keys { hash, stored: hash.digest(client_key.as_ref()), server }, client_key)
    }

    /// Turns the client's key into its proof, and a proof back into the key.
    fn mask(&self, bytes: &[u8], transcript: &str) -> Vec<u8> {
        let signature = self.hash.sign(&self.stored, transcript);
        bytes.iter().zip(signature.as_ref()).map(|(byte, mask)| byte ^ mask).collect()
    }

    /// The server's proof.
    fn signature(&self, transcript: &str) -> hmac::Tag {
        self.hash.sign(&self.server, transcript)
    }
}

impl Hash {
    fn algorithms(self) -> (pbkdf2::Algorithm, hmac::Algorithm) {
        match self {
            Hash::Sha256 => (pbkdf2::PBKDF2_HMAC_SHA256, hmac::HMAC_SHA256),
            Hash::Sha512 => (pbkdf2::PBKDF2_HMAC_SHA512, hmac::HMAC_SHA512),
        }
    }

    fn sign(self, key: &[u8], text: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(self.algorithms().1, key), text.as_bytes())
    }

    fn digest(self, bytes: &[u8]) -> Vec<u8> {
        digest::digest(self.algorithms().1.digest_algorithm(), bytes).as_ref().to_vec()
    }
}

/// 144 bits from the operating system, in hexadecimal.
pub(crate) fn random_text() -> String {
    random_bytes::<18>().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}

/// The values of a message's first attributes, which must come in this order.
fn attributes<'a, const N: usize>(message: &'a str, names: [&str; N]) -> Result<[&'a str; N], Violation> {
    let values = message.split(',').zip(names).map(|(part, name)| part.strip_prefix(name));
    values.collect::<Option<Vec<_>>>().and_then(|values| values.try_into().ok()).ok_or(Violation::Malformed)
}

fn decode(text: &str) -> Result<Vec<u8>, Violation> {
    BASE64_STANDARD.decode(text).map_err(|_| Violation::Malformed)
}
