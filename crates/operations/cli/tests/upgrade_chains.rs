//! Random chains of upgrades on real processes. `checks/upgrades/README.md` describes them.

use std::process::Command;

use weir_servers::kafka::Broker;
use weir_servers::postgres::Server;

use crate::command::WEIR;

const RUN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/upgrades/run");

fn run_chains(options: &[&str]) {
    let setting = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (first, postgres) = (setting("WEIR_SEED", 0), Server::start("fsync = off"));
    let url = format!("postgresql://weir@127.0.0.1:{}/weir", postgres.port);
    for seed in first..first + setting("WEIR_CHAINS", 2) {
        let output =
            Command::new(RUN).args([WEIR, &seed.to_string(), "--postgres", &url]).args(options).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    }
}

#[test]
fn each_epoch_is_postgresqls_answer_through_chains_of_upgrades_on_weirs_log() {
    run_chains(&[]);
}

#[test]
fn each_epoch_is_postgresqls_answer_through_chains_of_upgrades_on_apache_kafka() {
    let broker = Broker::start();
    run_chains(&["--kafka", &broker.address.to_string()]);
}

#[test]
fn each_epoch_is_postgresqls_answer_through_chains_of_upgrades_with_windows() {
    run_chains(&["--windows"]);
}

#[test]
fn what_has_counted_goes_on_counting_through_chains_of_upgrades_with_idle_partitions() {
    run_chains(&["--idle"]);
}

#[test]
fn what_has_counted_goes_on_counting_on_apache_kafka_while_partitions_are_added() {
    let broker = Broker::start();
    run_chains(&["--idle", "--kafka", &broker.address.to_string()]);
}
