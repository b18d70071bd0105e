use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::Right;
use crate::scram::{Hash, Opening, Refusal};

const PASSWORD: &str = "correct horse";

fn with_ann() -> (tempfile::TempDir, PathBuf, Users) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(USERS_FILE);
    UsersFile::edit(&path, |file| file.set("ann", PASSWORD, Rights::from_iter([Right::Read]))).unwrap();
    (folder, path.clone(), Users::open(path))
}

fn challenge(users: &Users, name: &str) -> (Opening, Challenge, String) {
    let (opening, first) = Opening::new(Hash::Sha256, name, "nonce".to_owned());
    let (challenge, message) = users.challenge(name, &Greeting::parse(first.as_bytes()).unwrap());
    (opening, challenge, message)
}

fn scram(users: &Users, name: &str, password: &str) -> Result<Login, Refusal> {
    let (opening, challenge, message) = challenge(users, name);
    let (proof, answer) = opening.answer(message.as_bytes(), password).unwrap();
    let (login, outcome) = challenge.verify(answer.as_bytes())?;
    proof.verify(outcome.as_bytes()).unwrap();
    Ok(login)
}

#[test]
fn only_the_right_password_logs_in() {
    let (_folder, path, users) = with_ann();
    for login in [users.check_password("ann", PASSWORD).unwrap(), scram(&users, "ann", PASSWORD).unwrap()] {
        assert_eq!(users.rights(&login), Some(Rights::from_iter([Right::Read])));
    }
    for (name, password) in [("ann", "wrong"), ("ann", ""), ("bob", PASSWORD), ("", "")] {
        assert!(users.check_password(name, password).is_none());
        assert_eq!(scram(&users, name, password).err(), Some(Refusal::Wrong));
    }
    assert!(!std::fs::read_to_string(&path).unwrap().contains(PASSWORD));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_proof_cannot_be_replayed() {
    let (_folder, _, users) = with_ann();
    let (opening, _, message) = challenge(&users, "ann");
    let answer = opening.answer(message.as_bytes(), PASSWORD).unwrap().1;
    assert!(challenge(&users, "ann").1.verify(answer.as_bytes()).is_err());

    let (_, second, fresh) = challenge(&users, "ann");
    let forged = answer.replace(message.split(',').next().unwrap(), fresh.split(',').next().unwrap());
    assert_eq!(second.verify(forged.as_bytes()).err(), Some(Refusal::Wrong));
}

#[test]
fn a_stranger_has_a_steady_salt_as_a_user_does() {
    let (_folder, path, users) = with_ann();
    let salt = |users: &Users, name| challenge(users, name).2.split_once(',').unwrap().1.to_owned();
    assert_eq!(salt(&users, "bob"), salt(&Users::open(path), "bob"));
    assert_ne!(salt(&users, "bob"), salt(&users, "eve"));
    assert_eq!(salt(&users, "bob").len(), salt(&users, "ann").len());
}

#[test]
fn a_login_lapses_with_its_password_and_outlasts_a_broken_file() {
    let (_folder, path, users) = with_ann();
    let (login, text) = (users.check_password("ann", PASSWORD).unwrap(), std::fs::read_to_string(&path).unwrap());
    for broken in ["", &text[..text.len() - 9], &text.replace("format = 1", "format = 2")] {
        std::fs::write(&path, broken).unwrap();
        assert!(users.check_password("ann", PASSWORD).is_some());
        assert!(!format!("{:#}", UsersFile::read(&path).err().unwrap()).contains("SCRAM"));
    }
    std::fs::write(&path, text).unwrap();
    UsersFile::edit(&path, |file| file.set("ann", "another password", Rights::ALL)).unwrap();
    let renewed = users.check_password("ann", "another password").unwrap();
    assert_eq!((users.rights(&login), users.rights(&renewed)), (None, Some(Rights::ALL)));

    UsersFile::edit(&path, |file| file.remove("ann")).unwrap();
    std::thread::sleep(STALENESS);
    assert_eq!(users.rights(&renewed), None);
}

#[test]
fn malformed_messages_are_refused() {
    for message in ["", "n,,", "p=tls-server-end-point,,n=a,r=b", "n,a=root,n=a,r=b", "n,,m=x,n=a,r=b", "nnü"] {
        assert!(Greeting::parse(message.as_bytes()).is_err(), "{message}");
    }
    let (_folder, _, users) = with_ann();
    let (_, challenge, message) = challenge(&users, "ann");
    let unproved = format!("c=biws,{},p=", message.split(',').next().unwrap());
    assert_eq!(challenge.verify(unproved.as_bytes()).err(), Some(Refusal::Malformed));
}
