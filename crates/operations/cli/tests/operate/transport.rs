//! A secured cluster's own ports and secrets, and the refusal to run exposed without credentials.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use weir_cluster::{Config, Layout, LocalCluster, Role, Settings, Spread};
use weir_runtime::{Address, Credentials, Host, Tls, TlsFiles, real};
use weir_security::Authority;

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(60);
const DEBUG: &[(&str, &str)] = &[("WEIR_LOG", "debug")];

#[test]
fn a_secured_cluster_keeps_others_out_and_its_secrets_in_and_bills_through_a_crash_and_a_renewal() {
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..Settings::default() };
    let layout = Layout { workers: 3, is_secure: true, settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.machines().for_each(|machine| cluster.start_with(machine, DEBUG).unwrap());
    cluster.up().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    let mut secrets = secrets_of(&cluster);
    check_internal_ports(&cluster);

    let mut output = succeed(cluster.dir(), "credentials renew --dir .");
    secrets.extend(secrets_of(&cluster));
    std::thread::scope(|scope| {
        let load = scope.spawn(|| succeed(cluster.dir(), "load --dir . --meters 2000 --seconds 60 --speed 10"));
        let epoch = cluster.status().epoch.map(|epoch| epoch + 3);
        let status = cluster.wait_until("under load", PATIENCE, |it| it.epoch > epoch && it.job.is_some()).unwrap();
        let victim = &status.leader(Role::Coordinator).unwrap().machine;
        cluster.kill(victim).unwrap();
        output += &load.join().unwrap();
        cluster.start_with(victim, DEBUG).unwrap();
    });
    let verdict = succeed(cluster.dir(), "verify --dir .");
    assert!(verdict.starts_with("Every bill is right"), "{verdict}");
    cluster.wait_until_whole(PATIENCE).unwrap();

    for command in ["status --dir .", "status --dir . --json", "status --config cluster.toml", "up --dir . --secure"] {
        output += &succeed(cluster.dir(), command);
    }
    check_secrets(&cluster, &secrets, output);
}

fn check_internal_ports(cluster: &LocalCluster) {
    let own = cluster.dir().join("credentials/m1");
    let foreign = Authority::create(&cluster.dir().join("foreign")).unwrap();
    let foreign = foreign.issue_to_machine("m1", "127.0.0.1").unwrap();
    let mut addresses = Vec::new();
    for machine in &cluster.config().machines {
        let internal = machine.nodes().filter(|node| !matches!(node.role, Role::Log | Role::Ledger));
        addresses.extend(internal.map(|node| machine.address(node)));
    }
    assert_eq!(addresses.len(), 5 * 3 + 3);
    real::run(cluster.dir(), async |host| {
        for address in &addresses {
            assert!(answers_plain_text_with_an_alert(address), "{address} spoke without TLS");
            assert!(!lets_in(&host, address, &own, None).await, "{address} needs no certificate");
            assert!(!lets_in(&host, address, &own, Some(&foreign)).await, "{address} takes another cluster's");
            assert!(!lets_in(&host, address, &foreign, Some(&own)).await, "another cluster trusts {address}");
            assert!(lets_in(&host, address, &own, Some(&own)).await, "{address} refuses its own");
        }
    });
}

fn answers_plain_text_with_an_alert(address: &Address) -> bool {
    const ALERT: [u8; 2] = [21, 3];
    let (mut socket, mut answer) = (TcpStream::connect(address.to_string()).unwrap(), [0; 2]);
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(b"\0\0\0\x04ping").unwrap();
    socket.read_exact(&mut answer).is_ok() && answer == ALERT
}

/// A caller that is let in and says nothing gets no answer, and one that is not gets TLS's reason.
async fn lets_in(host: &Host, address: &Address, trusted: &Path, shown: Option<&PathBuf>) -> bool {
    let files = TlsFiles {
        ca_file: Some(trusted.join(Credentials::AUTHORITY_FILE)),
        certificate_file: shown.map(|folder| folder.join(Credentials::CERTIFICATE_FILE)),
        key_file: shown.map(|folder| folder.join(Credentials::KEY_FILE)),
    };
    let call = async {
        let mut connection = host.connect_securely(address, 1 << 20, &Tls::load(&files).unwrap()).await?;
        drop(connection.sender);
        connection.receiver.receive().await
    };
    let error = host.timeout(PATIENCE, call).await.unwrap().unwrap_err();
    assert!(Tls::is_rejection(&error) || error.kind() == std::io::ErrorKind::UnexpectedEof, "{address}: {error}");
    !Tls::is_rejection(&error)
}

/// The id in both of its notations, the passwords, and each line of every key and of every user's verifier.
fn secrets_of(cluster: &LocalCluster) -> Vec<String> {
    let (id, root) = (cluster.config().id, cluster.dir().join("credentials"));
    let mut files = vec![root.join("authority.key")];
    files.extend(cluster.machines().chain([Authority::OPERATOR]).map(|name| root.join(name).join("key.pem")));
    files.extend(files_in(&root.join("passwords")));
    let texts: Vec<_> = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let lines = texts.iter().flat_map(|text| text.lines()).filter(|line| line.len() >= 16 && !line.starts_with("---"));
    let users = fs::read_to_string(root.join("users.toml")).unwrap();
    let verifiers: Vec<_> = users.split(['"', '$', ':']).filter(|it| it.len() == 44 && it.ends_with('=')).collect();
    assert_eq!(verifiers.len(), 2 * 3);
    lines.chain(verifiers).map(str::to_owned).chain([String::from(id), id.0.to_string()]).collect()
}

fn check_secrets(cluster: &LocalCluster, secrets: &[String], output: String) {
    let logs = cluster.machines().flat_map(|machine| files_in(&cluster.dir().join(machine).join("logs")));
    let processes = cluster.processes().into_iter().map(|it| PathBuf::from(format!("/proc/{}/cmdline", it.pid)));
    let read = |path: PathBuf| (String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned(), path);
    let texts: Vec<_> = logs.chain(processes).map(read).chain([(output, "the output of commands".into())]).collect();
    for sign in ["DEBUG", "it does not speak TLS", "took up the new certificate", "\0worker\0"] {
        assert!(texts.iter().any(|(text, _)| text.contains(sign)), "nothing says {sign:?}");
    }
    for (text, place) in &texts {
        assert!(!secrets.iter().any(|secret| text.contains(secret)), "a secret is in {}", place.display());
    }
}

fn files_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// Each attempt that passes the checks stops at the next step, on a port that is taken, so nothing is ever exposed.
#[test]
fn a_machine_listens_beyond_loopback_only_with_its_own_credentials_or_when_told() {
    let (dir, taken) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    // The second is a name, which need not resolve to loopback for ever.
    let hosts = ["192.0.2.1", "127.1", "localhost"].map(str::to_owned);
    let mut config = Config::spread(&hosts, 0, Spread::default(), Settings::default()).unwrap();
    config.machines.iter_mut().for_each(|machine| machine.ports.console = taken.local_addr().unwrap().port());
    config.save(&dir.path().join("cluster.toml")).unwrap();
    let start = |name: &str, more: &str, message: &str| {
        fail(&dir, &format!("machine --config cluster.toml --name {name} --dir {name} {more}"), message);
    };
    start("m1", "", "would listen beyond loopback");
    start("m2", "", "would listen beyond loopback");
    assert!(config.check_exposure(&config.machines[2]).is_ok());
    start("m1", "--insecure", "cannot listen on 192.0.2.1");
    // No other process reads the file, so none can be started from one.
    fail(&dir, "meta --name m1", "only `weir machine` can start this process");

    succeed(&dir, "credentials create");
    fail(&dir, "credentials create", "Nothing was changed");
    start("m1", "", "cannot listen on 192.0.2.1");
    succeed(&dir, "credentials issue --name m1 --host 192.0.2.2");
    start("m1", "", "is for another host");
    fs::remove_dir_all(dir.path().join("credentials/m1")).unwrap();
    start("m1", "--insecure", "the cluster is secured, but there is no");
    fail(&dir, "credentials issue --name m4", "give --host");
    fail(&dir, "credentials issue --name ../m4 --host 192.0.2.4", "a machine's name must be");
}

#[test]
fn the_status_names_a_machine_whose_own_certificate_ends() {
    let layout = Layout { machines: 3, workers: 0, is_secure: true, ..Layout::default() };
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();
    let says = |words: &str| {
        // Like an operator's computer, this knows nothing of the machines' processes.
        let is_said = |_: &_| weir_cluster::Status::of(cluster.config()).problems.iter().any(|it| it.contains(words));
        cluster.wait_until(words, PATIENCE, is_said).unwrap();
    };
    succeed(cluster.dir(), "credentials issue --name m2 --valid-for 10days --dir .");
    says("On m2, the certificate has 9 days left");
    succeed(cluster.dir(), "credentials issue --name m2 --valid-for 15s --dir .");
    says("m2 runs, but its credentials and those here do not fit (invalid peer certificate: certificate expired");
}
