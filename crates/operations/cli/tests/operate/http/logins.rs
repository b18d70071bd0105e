//! Every route of a secured cluster, with every kind of caller.

use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::Method;
use weir_cluster::{LocalCluster, Role};
use weir_console::{Access, Client, Login, Route};
use weir_runtime::{Credentials, TlsFiles};

use super::{exchange, one_machine, request, request_with, send, try_send};
use crate::command::WEIR;
use crate::operate::password;

#[test]
fn a_secured_console_serves_only_those_with_the_right() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(true)).unwrap();
    let (public, guarded): (Vec<_>, _) = weir_console::routes().into_iter().partition(|it| it.access == Access::Public);
    assert_eq!(public.iter().map(|route| route.path).collect::<Vec<_>>(), ["/health", "/ready", "/serving"]);
    public.iter().for_each(|route| assert_eq!(send(request(&cluster, Method::GET, route.path)).status, 200));

    guarded.iter().for_each(|route| check_users(&cluster, route));
    check_certificates(&cluster);
    check_guessing(&cluster);
    check_client(&cluster);

    let log = std::fs::read_to_string(cluster.dir().join("m1/logs/machine.log")).unwrap();
    for change in guarded.iter().filter(|route| route.access == Access::Administer) {
        let records =
            |line: &&str| line.contains("a change is asked for") && line.contains(&format!("{:?}", change.path));
        let lines: Vec<_> = log.lines().filter(records).collect();
        assert!(lines.len() == 1 && lines[0].contains(r#"user="admin""#), "{change:?} in {log}");
    }
    for secret in ["admin", "reader", "producer"].map(|user| password(&cluster, user)) {
        assert!(!log.contains(&secret) && !log.contains("a guess"));
    }
}

fn check_users(cluster: &LocalCluster, route: &Route) {
    let request = || request(cluster, route.method.clone(), route.path);
    let status = |user, owner| send(request().basic_auth(user, Some(password(cluster, owner)))).status;
    let anonymous = send(request());
    assert!(anonymous.status == 401 && anonymous.headers.contains_key("www-authenticate"), "{route:?}");
    assert_eq!(status("admin", "reader"), 401, "{route:?}");
    assert_eq!(status("producer", "producer"), 403, "{route:?}");
    assert_eq!(status("reader", "reader") == 403, route.access == Access::Administer, "{route:?}");
    assert!(![401, 403].contains(&status("admin", "admin")), "{route:?}");
}

fn check_certificates(cluster: &LocalCluster) {
    let machine = &cluster.config().machines[0];
    let show = |folder: &Path| {
        let files = TlsFiles {
            ca_file: cluster.config().authority_file(),
            certificate_file: Some(folder.join(Credentials::CERTIFICATE_FILE)),
            key_file: Some(folder.join(Credentials::KEY_FILE)),
        };
        try_send(request_with(Some(files), machine, Method::GET, "/status.json"))
    };
    assert_eq!(show(&cluster.dir().join("credentials/m1")).unwrap().status, 200);
    let other = LocalCluster::create_temporary(WEIR, &one_machine(true)).unwrap();
    assert!(show(&other.dir().join("credentials/m1")).is_err());

    let plain = exchange(&machine.address(Role::Machine), b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assert!(!plain.contains("HTTP"), "{plain}");
}

/// Guessing in parallel gains nothing.
fn check_guessing(cluster: &LocalCluster) {
    let guess = || send(request(cluster, Method::GET, "/").basic_auth("a guess", Some("a guess"))).status;
    let started = Instant::now();
    std::thread::scope(|scope| (0..5).for_each(|_| drop(scope.spawn(|| assert_eq!(guess(), 401)))));
    assert!(started.elapsed() >= Duration::from_secs(1));
}

fn check_client(cluster: &LocalCluster) {
    let read = |user: Option<&str>| {
        let login = user.map(|user| Login { user: user.into(), password: password(cluster, user) });
        Client::new(cluster.config(), login).unwrap().get::<serde_json::Value>("/status.json")
    };
    assert!(read(None).unwrap()["console"].as_str().unwrap().starts_with("https://"));
    assert_eq!(read(Some("reader")).unwrap()["missing_copies"], 0);
    assert_eq!(read(Some("producer")).unwrap_err().to_string(), "the user `producer` lacks the right to read");
}

#[test]
fn one_user_cannot_take_every_turn_at_queries_or_look_ups() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(true)).unwrap();
    let query = |user: &str, sql: &str| {
        let request = request(&cluster, Method::POST, "/api/sql").basic_auth(user, Some(password(&cluster, user)));
        request.body(format!(r#"{{"sql": "{sql}"}}"#))
    };
    let (sender, statuses) = std::sync::mpsc::channel();
    for _ in 0..5 {
        let (endless, sender) =
            (query("reader", "SELECT max(value) FROM generate_series(1, 9000000000000) value"), sender.clone());
        std::thread::spawn(move || try_send(endless).map(|answer| sender.send(answer.status)));
    }
    assert_eq!(statuses.recv().unwrap(), 429);
    let look_up = |user: &str| {
        let request = request(&cluster, Method::POST, "/api/lookup").basic_auth(user, Some(password(&cluster, user)));
        send(request.body(r#"{"name": "aggregate", "key": "17", "most": 1}"#)).status
    };
    assert_eq!(look_up("reader"), 429);
    assert_eq!(look_up("admin"), 422, "it gets its turn, and is told that there is nothing to look up");
    assert_eq!(send(query("admin", "SELECT 1")).status, 200);
}
