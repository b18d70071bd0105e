//! Fuzz targets for both sides of SCRAM.
//!
//! Instrument: `weir-security`.

use std::time::Duration;

use weir_fuzz::{Limit, Target};
use weir_security::scram::{Greeting, Hash, Opening};
use weir_security::{Rights, Users, UsersFile};

/// Stands for the server's nonce, which no fuzzer could guess.
const NONCE: &str = "@";

/// An input is a side's two messages, a line each.
fn messages(input: &[u8]) -> (&[u8], &[u8]) {
    let mut lines = input.splitn(2, |&byte| byte == b'\n');
    (lines.next().unwrap_or_default(), lines.next().unwrap_or_default())
}

#[test]
fn no_client_gets_in_without_the_password() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("users.toml");
    UsersFile::edit(&path, |file| file.set("ada", "a long password", Rights::ALL)).unwrap();
    let users = Users::open(path);
    let proof = "dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
    let seeds = [format!("n,,n=ada,r=abc\nc=biws,r={NONCE},p={proof}"), format!("y,,n=,r=\nc=eSws,r={NONCE},p=")];

    Target::new("scram-server").seeds(seeds).run(|input| {
        let (first, last) = messages(input);
        let Ok(greeting) = Greeting::parse(first) else { return };
        let (challenge, message) = users.challenge(greeting.user(), &greeting);
        let nonce = &message["r=".len()..message.find(',').unwrap()];
        let last = str::from_utf8(last).map_or(last.to_vec(), |last| last.replacen(NONCE, nonce, 1).into_bytes());
        assert!(challenge.verify(&last).is_err());
    });
}

#[test]
fn no_server_is_believed_without_the_password() {
    // A server may ask for 100,000 rounds of hashing, by design.
    let limit = Limit { cpu: Duration::from_secs(2), ..Limit::DEFAULT };
    let seed = "r=abcdef,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096\nv=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";

    Target::new("scram-client").limit(limit).seeds([seed]).run(|input| {
        let (challenge, outcome) = messages(input);
        let (opening, _) = Opening::new(Hash::Sha256, "ada", "abc".to_owned());
        if let Ok((proof, _)) = opening.answer(challenge, "a long password") {
            assert!(proof.verify(outcome).is_err());
        }
    });
}
