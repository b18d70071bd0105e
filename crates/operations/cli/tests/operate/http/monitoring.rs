//! Metrics, health, alerts and logs, while a cluster goes from well to worse.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::Value;
use weir_cluster::{Config, Layout, LocalCluster, Role, Settings};
use weir_servers::postgres::Server;

use super::{PATIENCE, one_machine, request, send};
use crate::command::{WEIR, succeed};
use crate::operate::password;
use crate::operate::stale_files::postgres_section;

const JSON_LOGS: (&str, &str) = ("WEIR_LOG_FORMAT", "json");
/// Each coordinator dies between the decision and the commit.
const NO_COMMITS: (&str, &str) = ("WEIR_CRASH_AT", "ledger-before-commit");

#[test]
fn the_example_alerts_fire_when_they_should() {
    promtool(Command::new(promtool_path()).args(["check", "rules"]).arg(in_repository("deploy/alerts.yml")));
    let cases = in_repository("crates/operations/cli/tests/operate/http/alerts-test.yml");
    promtool(Command::new(promtool_path()).args(["test", "rules"]).arg(cases));
}

#[test]
fn metrics_and_logs_tell_of_a_stuck_commit_and_of_a_lost_quorum() {
    let settings = Settings { interval: Duration::from_secs(1), ..Settings::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &Layout { workers: 1, settings, ..one_machine(true) }).unwrap();
    let restart = |environment: &[(&str, &str)]| {
        cluster.down().unwrap();
        cluster.start_with("m1", environment).unwrap();
        cluster.wait_until("with a quorum", PATIENCE, |status| status.epoch.is_some()).unwrap();
    };
    let exceeds = |now: &Samples, name: &str, least: f64| now.get(name).is_some_and(|&value| value > least);
    let status = |path| send(request(&cluster, Method::GET, path)).status;

    restart(&[JSON_LOGS, NO_COMMITS]);
    let stuck = until(&cluster, |now| exceeds(now, "weir_precommitted_age_seconds", 3.0));
    assert!(stuck["weir_precommitted_transactions"] == 1.0 && stuck["weir_epoch"] == 0.0, "{stuck:?}");

    restart(&[JSON_LOGS]);
    until(&cluster, |now| now.contains_key("weir_checkpoint_seconds") && exceeds(now, "weir_epoch", 2.0));
    let well = until(&cluster, |now| now.get("weir_precommitted_age_seconds") == Some(&0.0) && status("/ready") == 200);
    assert!(well["weir_quorum"] == 1.0 && well["weir_lag_promise_seconds"] == 2.0, "{well:?}");
    succeed(cluster.dir(), "backup --dir . --to backup");
    until(&cluster, |now| now.contains_key("weir_backup_age_seconds"));
    check_page(&cluster, &scrape(&cluster));

    restart(&[JSON_LOGS, NO_COMMITS]);
    until(&cluster, |now| now["weir_coordinator"] == 0.0 && exceeds(now, "weir_lag_seconds", 3.0));

    cluster.process("m1", Role::Meta).unwrap().pause();
    let lost = until(&cluster, |now| now["weir_quorum"] == 0.0);
    assert!(!lost.contains_key("weir_missing_copies") && !lost.contains_key("weir_precommitted_age_seconds"));
    until(&cluster, |now| exceeds(now, "weir_lag_seconds", lost["weir_lag_seconds"] + 0.5));
    assert_eq!((status("/health"), status("/ready")), (200, 503));

    cluster.down().unwrap();
    check_logs(&cluster.dir().join("m1/logs"));
}

#[test]
fn metrics_tell_of_a_stuck_commit_in_postgres() {
    let (mut server, file) = (Server::start("max_prepared_transactions = 3"), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, postgres_section(&server)).unwrap();
    let connections = Config::load_connections(file.path()).unwrap();
    let settings = Settings { interval: Duration::from_secs(1), ..Settings::default() };
    let layout = Layout { workers: 1, settings, connections, ..one_machine(true) };
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();

    server.query(
        "CREATE FUNCTION halt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''halt''; END';
         CREATE TRIGGER halt AFTER INSERT ON public_weir.epochs FOR EACH ROW EXECUTE FUNCTION halt()",
    );
    let stuck = until(&cluster, |now| now.get("weir_precommitted_age_seconds").is_some_and(|&age| age > 3.0));
    assert_eq!(stuck["weir_precommitted_transactions"], 1.0);
    server.query("DROP TRIGGER halt ON public_weir.epochs");
    until(&cluster, |now| now.get("weir_precommitted_transactions") == Some(&0.0));
    server.kill();
    until(&cluster, |now| !now.contains_key("weir_precommitted_transactions"));
}

/// Prometheus accepts it, it has all that the alerts use, and all of it is documented.
fn check_page(cluster: &LocalCluster, page: &str) {
    let file = cluster.dir().join("metrics.txt");
    std::fs::write(&file, page).unwrap();
    promtool(Command::new(promtool_path()).args(["check", "metrics"]).stdin(std::fs::File::open(file).unwrap()));

    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("weir_")).map(str::to_owned).collect()
    };
    let names_in = |file| names(&std::fs::read_to_string(in_repository(file)).unwrap());
    assert_eq!(&names_in("deploy/alerts.yml") - &names(page), BTreeSet::new());
    assert_eq!(&names(page) - &names_in("docs/monitoring.md"), BTreeSet::new());
}

fn check_logs(folder: &Path) {
    let mut has_commit = false;
    for file in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        for line in std::fs::read_to_string(&file).unwrap().lines() {
            let event: Value = serde_json::from_str(line).unwrap_or_else(|_| panic!("{file:?} has {line}"));
            assert!(event["machine"] == "m1" && event["process"] == file.file_stem().unwrap().to_str().unwrap());
            assert!(["timestamp", "level", "role", "message"].iter().all(|field| event[field].is_string()), "{line}");
            has_commit |= event["message"] == "an epoch is committed"
                && event["role"] == "coordinator"
                && event["epoch"].is_u64()
                && event["generation"].is_u64();
        }
    }
    assert!(has_commit);
}

type Samples = BTreeMap<String, f64>;

fn until(cluster: &LocalCluster, condition: impl Fn(&Samples) -> bool) -> Samples {
    let started = Instant::now();
    loop {
        let page = scrape(cluster);
        let samples = page.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
        let samples = samples.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect();
        if condition(&samples) {
            return samples;
        }
        assert!(started.elapsed() < PATIENCE, "the metrics stay at:\n{page}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn scrape(cluster: &LocalCluster) -> String {
    let login = Some(password(cluster, "reader"));
    let answer = send(request(cluster, Method::GET, "/metrics").basic_auth("reader", login));
    assert_eq!(answer.status, 200, "{}", answer.body);
    answer.body
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

fn promtool_path() -> PathBuf {
    let installed = Path::new(&std::env::var_os("HOME").unwrap()).join(".cache/weir-test-tools/bin/promtool");
    if installed.exists() { installed } else { "promtool".into() }
}

fn promtool(command: &mut Command) {
    let output = command.output().expect("cannot run promtool: see scripts/install-test-tools");
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&said));
}
