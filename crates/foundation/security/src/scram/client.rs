use std::num::NonZeroU32;

use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

use super::{Hash, ITERATIONS, Keys, Violation, attributes, decode};

/// A client that has spoken first.
pub struct Opening {
    hash: Hash,
    nonce: String,
    bare_message: String,
}

/// A client that has proved itself, and waits for the server to.
pub struct Proof {
    keys: Keys,
    transcript: String,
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
        let (keys, client_key) = Keys::derive(self.hash, password, &decode(salt)?, iterations);

        let unproved = format!("c=biws,r={nonce}");
        let transcript = format!("{},{challenge},{unproved}", self.bare_message);
        let proof = BASE64_STANDARD.encode(keys.mask(client_key.as_ref(), &transcript));
        Ok((Proof { keys, transcript }, format!("{unproved},p={proof}")))
    }
}

impl Proof {
    /// Checks the server's last message.
    pub fn verify(self, outcome: &[u8]) -> Result<(), Violation> {
        let [signature] = attributes(str::from_utf8(outcome).map_err(|_| Violation::Malformed)?, ["v="])?;
        let is_right = self.keys.signature(&self.transcript).as_ref().ct_eq(&decode(signature)?);
        if is_right.into() { Ok(()) } else { Err(Violation::Signature) }
    }
}
