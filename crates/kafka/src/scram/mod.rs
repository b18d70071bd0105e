//! SCRAM (RFC 5802), without I/O and without channel binding.
//!
//! A [`Verifier`] is all that a server keeps of a password. [`Opening`] and [`Proof`] are the client's two steps.
//! Like Kafka, this takes names and passwords as they are, without SASLprep.

#[cfg(test)]
mod tests;

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::{digest, hmac, pbkdf2};

/// Fewer would let a false server guess the password cheaply, and more would let it stall the client.
const ITERATIONS: RangeInclusive<u32> = 4096..=100_000;

/// The hash function that a mechanism is built on.
#[derive(Clone, Copy, Debug)]
pub enum Hash {
    Sha256,
    Sha512,
}

/// How the other side broke the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the server's SCRAM message is malformed")]
    Malformed,
    #[error("the server's nonce does not extend the client's")]
    Nonce,
    #[error("the server asks for {0} iterations, which is outside {ITERATIONS:?}")]
    Iterations(u32),
    #[error("the server does not know the password, so it is not the one that it claims to be")]
    Signature,
}

/// A client that has spoken first.
pub struct Opening {
    hash: Hash,
    nonce: String,
    bare_message: String,
}

/// A client that has proved itself, and waits for the server to.
pub struct Proof {
    verifier: Verifier,
    transcript: String,
}

/// The two keys that follow from a password and a salt, and from which the password does not follow.
struct Verifier {
    stored_key: hmac::Key,
    server_key: hmac::Key,
}

impl Opening {
    /// Gives the first message. `nonce` must be unpredictable, printable and free of commas.
    pub fn new(hash: Hash, user: &str, nonce: String) -> (Opening, String) {
        let bare_message = format!("n={},r={nonce}", user.replace('=', "=3D").replace(',', "=2C"));
        let message = format!("n,,{bare_message}");
        (Opening { hash, nonce, bare_message }, message)
    }

    /// Gives the answer to the server's first message.
    pub fn answer(self, challenge: &[u8], password: &str) -> Result<(Proof, String), Violation> {
        let challenge = str::from_utf8(challenge).map_err(|_| Violation::Malformed)?;
        let [nonce, salt, iterations] = attributes(challenge, ["r=", "s=", "i="])?;
        if nonce.strip_prefix(&self.nonce).is_none_or(str::is_empty) {
            return Err(Violation::Nonce);
        }
        let count = iterations.parse().map_err(|_| Violation::Malformed)?;
        let iterations = NonZeroU32::new(count).filter(|_| ITERATIONS.contains(&count));
        let iterations = iterations.ok_or(Violation::Iterations(count))?;
        let (verifier, client_key) = Verifier::derive(self.hash, password, &decode(salt)?, iterations);

        let unproved = format!("c=biws,r={nonce}");
        let transcript = format!("{},{challenge},{unproved}", self.bare_message);
        let proof = BASE64_STANDARD.encode(verifier.mask(client_key.as_ref(), &transcript));
        Ok((Proof { verifier, transcript }, format!("{unproved},p={proof}")))
    }
}

impl Proof {
    /// Checks the server's last message.
    pub fn verify(self, outcome: &[u8]) -> Result<(), Violation> {
        let [signature] = attributes(str::from_utf8(outcome).map_err(|_| Violation::Malformed)?, ["v="])?;
        hmac::verify(&self.verifier.server_key, self.transcript.as_bytes(), &decode(signature)?)
            .map_err(|_| Violation::Signature)
    }
}

impl Verifier {
    /// Also gives the client's key, which a server must not keep.
    fn derive(hash: Hash, password: &str, salt: &[u8], iterations: NonZeroU32) -> (Verifier, hmac::Tag) {
        let (stretching, signing) = match hash {
            Hash::Sha256 => (pbkdf2::PBKDF2_HMAC_SHA256, hmac::HMAC_SHA256),
            Hash::Sha512 => (pbkdf2::PBKDF2_HMAC_SHA512, hmac::HMAC_SHA512),
        };
        let mut salted = vec![0; signing.digest_algorithm().output_len()];
        pbkdf2::derive(stretching, iterations, salt, password.as_bytes(), &mut salted);
        let salted = hmac::Key::new(signing, &salted);
        let client_key = hmac::sign(&salted, b"Client Key");
        let stored_key = digest::digest(signing.digest_algorithm(), client_key.as_ref());
        let verifier = Verifier {
            stored_key: hmac::Key::new(signing, stored_key.as_ref()),
            server_key: hmac::Key::new(signing, hmac::sign(&salted, b"Server Key").as_ref()),
        };
        (verifier, client_key)
    }

    /// Turns the client's key into its proof, and a proof back into the key.
    fn mask(&self, bytes: &[u8], transcript: &str) -> Vec<u8> {
        let signature = hmac::sign(&self.stored_key, transcript.as_bytes());
        bytes.iter().zip(signature.as_ref()).map(|(byte, mask)| byte ^ mask).collect()
    }
}

/// The values of a message's first attributes, which must come in this order.
fn attributes<'a, const N: usize>(message: &'a str, names: [&str; N]) -> Result<[&'a str; N], Violation> {
    let values = message.split(',').zip(names).map(|(part, name)| part.strip_prefix(name));
    values.collect::<Option<Vec<_>>>().and_then(|values| values.try_into().ok()).ok_or(Violation::Malformed)
}

fn decode(text: &str) -> Result<Vec<u8>, Violation> {
    BASE64_STANDARD.decode(text).map_err(|_| Violation::Malformed)
}
