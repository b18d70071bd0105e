use std::fmt;
use std::num::NonZeroU32;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::{Hash, Keys, attributes, decode, random_bytes, random_text};
use crate::Login;

/// The only mechanism that Weir's own ports offer.
pub const MECHANISM: &str = "SCRAM-SHA-256";

const HASH: Hash = Hash::Sha256;
/// The same for all, or it would tell users from decoys.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).expect("it is not zero");
const SALT_BYTES: usize = 16;
const KEY_BYTES: usize = 32;

/// A client's first message.
pub struct Greeting {
    header: String,
    bare_message: String,
    user: String,
    nonce: String,
}

/// A server that waits for the client's proof.
pub struct Challenge {
    user: String,
    credential: Credential,
    binding: String,
    nonce: String,
    transcript: String,
}

/// Why a client is not let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It broke the protocol.
    #[error("the SCRAM message is malformed, or asks for channel binding")]
    Malformed,
    /// It proved nothing.
    #[error("wrong user or password")]
    Wrong,
}

/// All that a server keeps of a password. It is written as PostgreSQL writes it, and is not enough to log in with.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Credential {
    salt: Vec<u8>,
    keys: Keys,
}

impl Greeting {
    /// Reads the message.
    pub fn parse(message: &[u8]) -> Result<Greeting, Refusal> {
        let message = str::from_utf8(message).map_err(|_| Refusal::Malformed)?;
        // With "y" a client says that it could bind to the channel, but was not offered that.
        let split = message.split_at_checked(3).filter(|(header, _)| ["n,,", "y,,"].contains(header));
        let (header, bare_message) = split.ok_or(Refusal::Malformed)?;
        let [user, nonce] = attributes(bare_message, ["n=", "r="]).map_err(|_| Refusal::Malformed)?;
        Ok(Greeting {
            header: header.into(),
            bare_message: bare_message.into(),
            user: user.into(),
            nonce: nonce.into(),
        })
    }

    /// Who the client claims to be. PostgreSQL's clients say that earlier, and leave this empty.
    pub fn user(&self) -> &str {
        &self.user
    }
}

impl Challenge {
    pub(crate) fn new(user: &str, credential: Credential, greeting: &Greeting) -> (Challenge, String) {
        let nonce = format!("{}{}", greeting.nonce, random_text());
        let message = format!("r={nonce},s={},i={ITERATIONS}", BASE64_STANDARD.encode(&credential.salt));
        let transcript = format!("{},{message}", greeting.bare_message);
        let binding = BASE64_STANDARD.encode(&greeting.header);
        (Challenge { user: user.to_owned(), credential, binding, nonce, transcript }, message)
    }

    /// Checks the client's last message, and gives the server's.
    pub fn verify(self, answer: &[u8]) -> Result<(Login, String), Refusal> {
        let split = str::from_utf8(answer).ok().and_then(|answer| answer.rsplit_once(",p="));
        let (unproved, proof) = split.ok_or(Refusal::Malformed)?;
        let [binding, nonce] = attributes(unproved, ["c=", "r="]).map_err(|_| Refusal::Malformed)?;
        let proof = decode(proof).map_err(|_| Refusal::Malformed)?;
        // Before 2.6.1, librdkafka puts its own nonce in front once more. The proof covers the challenge in any case.
        if binding != self.binding || !nonce.ends_with(&self.nonce) || proof.len() != KEY_BYTES {
            return Err(Refusal::Malformed);
        }
        let (keys, transcript) = (&self.credential.keys, format!("{},{unproved}", self.transcript));
        if !bool::from(HASH.digest(&keys.mask(&proof, &transcript)).ct_eq(&keys.stored)) {
            self.credential.note_failure(&self.user);
            return Err(Refusal::Wrong);
        }
        let message = format!("v={}", BASE64_STANDARD.encode(keys.signature(&transcript)));
        Ok((Login::new(self.user, self.credential), message))
    }
}

impl Credential {
    pub fn new(password: &str) -> Credential {
        let salt = random_bytes::<SALT_BYTES>().to_vec();
        Credential { keys: Keys::derive(HASH, password, &salt, ITERATIONS).0, salt }
    }

    /// To match it, one would have to find what hashes to zero.
    pub fn decoy(key: &str, user: &str) -> Credential {
        let salt = HASH.sign(key.as_bytes(), user).as_ref()[..SALT_BYTES].to_vec();
        Credential { salt, keys: Keys { hash: HASH, stored: vec![0; KEY_BYTES], server: vec![0; KEY_BYTES] } }
    }

    pub fn matches(&self, password: &str) -> bool {
        Keys::derive(HASH, password, &self.salt, ITERATIONS).0.stored.ct_eq(&self.keys.stored).into()
    }

    /// Logs at most one failure a second. A name that is no user's is left out, as it may be a password.
    pub fn note_failure(&self, user: &str) {
        static LATEST: Mutex<Option<Instant>> = Mutex::new(None);
        let mut latest = LATEST.lock().expect("a panic ends the process");
        if latest.is_none_or(|latest| latest.elapsed() >= Duration::from_secs(1)) {
            *latest = Some(Instant::now());
            let user = if self.keys.stored == [0; KEY_BYTES] { "(unknown)" } else { user };
            tracing::warn!(user, "refused a login");
        }
    }

    fn parse(text: &str) -> Option<Credential> {
        let (salt, keys) = text.strip_prefix(&format!("{MECHANISM}${ITERATIONS}:"))?.split_once('$')?;
        let (stored, server) = keys.split_once(':')?;
        let key = |text| decode(text).ok().filter(|key| key.len() == KEY_BYTES);
        Some(Credential {
            salt: decode(salt).ok()?,
            keys: Keys { hash: HASH, stored: key(stored)?, server: key(server)? },
        })
    }
}

impl TryFrom<String> for Credential {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Credential, Self::Error> {
        Credential::parse(&text).ok_or("this is no verifier")
    }
}

impl From<Credential> for String {
    fn from(Credential { salt, keys }: Credential) -> String {
        let [salt, stored, server] = [salt, keys.stored, keys.server].map(|bytes| BASE64_STANDARD.encode(bytes));
        format!("{MECHANISM}${ITERATIONS}:{salt}${stored}:{server}")
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("(secret)")
    }
}
