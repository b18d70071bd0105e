//! The example is that of RFC 7677.

use super::*;

const CHALLENGE: &str = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096";
const OUTCOME: &[u8] = b"v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";

fn answer(challenge: &str, password: &str) -> Result<(Proof, String), Violation> {
    Opening::new(Hash::Sha256, "user", "rOprNGfwEbeRWgbNEkqO".to_owned()).0.answer(challenge.as_bytes(), password)
}

#[test]
fn the_exchange_is_that_of_the_standard() {
    let (proof, message) = answer(CHALLENGE, "pencil").unwrap();
    assert!(message.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="), "{message}");
    assert_eq!(proof.verify(OUTCOME), Ok(()));
    assert_eq!(Opening::new(Hash::Sha512, "a=b,c", "n".to_owned()).1, "n,,n=a=3Db=2Cc,r=n");
}

#[test]
fn a_false_server_is_found_out() {
    assert_eq!(answer(CHALLENGE, "pen").unwrap().0.verify(OUTCOME), Err(Violation::Signature));
    assert_eq!(answer(CHALLENGE, "pencil").unwrap().0.verify(b"v="), Err(Violation::Signature));
    assert_eq!(answer(CHALLENGE, "pencil").unwrap().0.verify(b""), Err(Violation::Malformed));
    for (from, to, violation) in [
        ("r=rO", "r=xO", Violation::Nonce),
        ("4096", "1", Violation::Iterations(1)),
        ("4096", "4000000000", Violation::Iterations(4_000_000_000)),
        (",i=4096", "", Violation::Malformed),
    ] {
        assert_eq!(answer(&CHALLENGE.replace(from, to), "pencil").err(), Some(violation));
    }
}
