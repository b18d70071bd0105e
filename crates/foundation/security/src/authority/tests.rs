use std::time::SystemTime;

use super::*;
use crate::Users;

fn new_authority() -> (tempfile::TempDir, Authority) {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::create(&dir.path().join("credentials")).unwrap();
    (dir, authority)
}

fn complaint(folder: &Path) -> String {
    Credentials::load(folder).err().expect("it should be refused").to_string()
}

#[test]
fn a_machine_gets_the_users_and_nothing_that_signs_or_logs_in() {
    let (_dir, authority) = new_authority();
    let folder = authority.issue_to_machine("m1", "10.0.0.1").unwrap();
    let mut files: Vec<_> = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    files.sort();
    assert_eq!(files, ["authority.pem", "certificate.pem", "host", "key.pem", "users.toml"]);

    let password_file = Authority::password_file(&authority.root, Authority::READER);
    for secret in [&password_file, &authority.root.join(KEY_FILE), &folder.join("key.pem"), &folder, &authority.root] {
        assert_eq!(secret.metadata().unwrap().permissions().mode() & 0o077, 0, "{secret:?}");
    }
    let users = Users::open(folder.join(USERS_FILE));
    let login = users.check_password(Authority::READER, fs::read_to_string(password_file).unwrap().trim()).unwrap();
    assert_eq!(users.rights(&login), Some(Rights::from_iter([Right::Read])));
    assert!(Authority::create(&authority.root).is_err(), "an authority must never be overwritten");
}

#[test]
fn whoever_could_read_a_machines_files_still_can_after_another_account_has_changed_them() {
    let (_dir, authority) = new_authority();
    let folder = authority.issue_to_machine("m1", "one.example").unwrap();
    let within = |folder: &Path| Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    let access = |path: &PathBuf| path.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    // Only root can give files away. For anybody else, the modes are all that this tests.
    for path in [vec![authority.root.clone()], within(&authority.root), within(&folder)].concat() {
        _ = std::os::unix::fs::chown(path, Some(65534), Some(65534));
    }
    fs::set_permissions(folder.join(USERS_FILE), fs::Permissions::from_mode(0o640)).unwrap();
    let files = within(&folder);
    let before = Vec::from_iter(files.iter().map(access));

    authority.share_users().unwrap();
    assert_eq!(Vec::from_iter(files.iter().map(access)), before);
    authority.renew().unwrap();
    assert_eq!(Vec::from_iter(files.iter().map(access)), before);
    let added = authority.issue_to_machine("m2", "two.example").unwrap();
    assert!(within(&added).iter().chain([&added]).all(|path| access(path).0 == access(&folder).0));
}

#[test]
fn a_certificate_is_good_only_for_its_host() {
    let (_dir, authority) = new_authority();
    let machine = Credentials::load(&authority.issue_to_machine("m1", "one.example").unwrap()).unwrap();
    let operator = Credentials::load(&authority.issue_to_operator().unwrap()).unwrap();
    machine.check_host("one.example").unwrap();
    for refusal in [machine.check_host("two.example"), operator.check_host("one.example")] {
        assert!(refusal.unwrap_err().to_string().contains("is for another host"));
    }
}

#[test]
fn each_wrong_folder_says_what_is_wrong() {
    let ((_dir, ours), (_other_dir, theirs)) = (new_authority(), new_authority());
    let (own, foreign) = (ours.issue_to_operator().unwrap(), theirs.issue_to_operator().unwrap());
    fs::copy(foreign.join("key.pem"), own.join("key.pem")).unwrap();
    assert!(complaint(&own).contains("not the key of the certificate"));
    fs::copy(foreign.join("certificate.pem"), own.join("certificate.pem")).unwrap();
    assert!(complaint(&own).contains("from another authority"));
    fs::remove_file(own.join("certificate.pem")).unwrap();
    assert!(complaint(&own).contains("certificate.pem"));

    ours.issuing_for(Duration::ZERO).issue_to_operator().unwrap();
    std::thread::sleep(Duration::from_millis(1100));
    assert!(complaint(&own).contains("has expired: run `weir credentials renew`"));
}

#[test]
fn a_running_process_takes_up_a_renewal_and_survives_a_broken_one() {
    let (_dir, authority) = new_authority();
    let authority = authority.issuing_for(Duration::from_secs(3600));
    let folder = authority.issue_to_machine("m1", "one.example").unwrap();
    let credentials = Credentials::load(&folder).unwrap();
    let hours_left = || {
        std::thread::sleep(Duration::from_millis(1100));
        credentials.expiry().duration_since(SystemTime::now()).unwrap().as_secs().div_ceil(3600)
    };
    fs::write(folder.join("key.pem"), "half a file").unwrap();
    assert_eq!(hours_left(), 1);
    assert_eq!(authority.issuing_for(Duration::from_secs(7200)).renew().unwrap(), [folder]);
    assert_eq!(hours_left(), 2);
    credentials.check_host("one.example").unwrap();
}

#[test]
fn a_running_process_takes_up_no_certificate_for_another_host_or_cluster() {
    let ((_dir, ours), (_other_dir, theirs)) = (new_authority(), new_authority());
    let folder = ours.issue_to_machine("m1", "one.example").unwrap();
    let credentials = Credentials::load(&folder).unwrap();
    credentials.check_host("one.example").unwrap();
    let expiry = credentials.expiry();
    for (authority, host) in [(ours, "two.example"), (theirs, "one.example")] {
        let wrong = authority.issuing_for(Duration::from_secs(3600)).issue_to_machine("m2", host).unwrap();
        for file in ["authority.pem", "certificate.pem", "key.pem"] {
            fs::copy(wrong.join(file), folder.join(file)).unwrap();
        }
        std::thread::sleep(Duration::from_millis(1100));
        assert_eq!(credentials.expiry(), expiry, "{host}");
    }
}

#[test]
fn a_clock_that_has_jumped_back_refuses_no_certificate() {
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};

    let (_dir, authority) = new_authority();
    let folder = authority.issue_to_machine("m1", "one.example").unwrap();
    let read = |file| CertificateDer::from_pem_file(folder.join(file)).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(read("authority.pem")).unwrap();
    #[allow(deprecated, reason = "it is the provider that Weir uses")]
    let provider = rustls::crypto::ring::default_provider().into();
    let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    let just_booted = UnixTime::since_unix_epoch(Duration::from_secs(60));
    verifier.verify_client_cert(&read("certificate.pem"), &[], just_booted).unwrap();
}
