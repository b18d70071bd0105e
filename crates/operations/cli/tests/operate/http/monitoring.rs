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
    check_clients_are_counted(&cluster);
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

/// Has a producer, a consumer and a reader each do something right and something wrong, and gives a table a floor.
fn check_clients_are_counted(cluster: &LocalCluster) {
    let script = r#"
        kcat() { command kcat -b $KAFKA -X security.protocol=SASL_SSL -X ssl.ca.location=$CA -X sasl.mechanism=SCRAM-SHA-256 \
            -X sasl.username=$1 -X sasl.password=$(cat credentials/passwords/$1) "${@:2}"; }
        send() { for at in $@; do echo "1|{\"meter\":1,\"at\":$at,\"milli_wh\":5}"; done | kcat producer -P -t readings -K '|'; }
        export PGPASSWORD=$(cat credentials/passwords/reader)
        ask() { psql -XAtc "$1" "postgresql://reader@$LEDGER/weir?sslmode=verify-full&sslrootcert=$CA"; }
        now=$(($(date +%s) / 900 * 900))
        send $now $((now - 900)) || exit
        kcat reader -G watchers -e -X auto.offset.reset=earliest readings || exit
        send $((now - 1800)) $((now - 2700)) $((now - 3600)) || exit
        head -c 3000000 /dev/zero | tr '\0' x | kcat producer -P -t readings -X message.max.bytes=9000000 && exit 1
        for try in {1..300}; do [[ $(ask 'SELECT count(*) FROM intervals') == 4 ]] && break; sleep 0.2; done
        ! ask 'SELECT * FROM nothing'"#;
    let (mut shell, ca) = (Command::new("bash"), cluster.config().authority_file().unwrap());
    shell.env("KAFKA", cluster.kafka()[0].to_string()).env("LEDGER", cluster.ledger()[0].to_string()).env("CA", ca);
    let output = shell.args(["-c", script]).current_dir(cluster.dir()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    succeed(cluster.dir(), "table retain intervals --by start --for 1day --delete --dir .");
    let expected = [
        (r#"weir_consumer_lag_records{group="watchers",topic="readings"}"#, 3.0),
        (r#"weir_produce_errors_total{error="MessageTooLarge"}"#, 1.0),
        (r#"weir_produce_errors_total{error="InvalidTimestamp"}"#, 0.0),
        (r#"weir_query_errors_total{sqlstate="42P01"}"#, 1.0),
        (r#"weir_table_rows{table="intervals"}"#, 4.0),
        (r#"weir_table_floor_rising{table="intervals"}"#, 1.0),
        ("weir_sql_connections", 0.0),
    ];
    let now = until(cluster, |now| expected.iter().all(|(name, value)| now.get(*name) == Some(value)));
    let counts = ["weir_produce_seconds_count", "weir_produce_batches_total", "weir_query_seconds_count"];
    assert!(counts.iter().all(|&name| now[name] >= 3.0) && now["weir_kafka_connections"] > 0.0, "{now:?}");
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
