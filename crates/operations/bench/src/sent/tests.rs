use weir::connections::S3;
use weir_cluster::{Settings, Spread};

use super::*;

fn socket(local: &str, remote: &str, sent: u64, received: u64) -> Socket {
    Socket { local: local.into(), remote: remote.into(), sent, received }
}

/// Each of the hosts `h1` to `h4` is a zone, `m1` to `m4`.
fn config() -> Config {
    let hosts = ["h1", "h2", "h3", "h4"].map(str::to_owned);
    let mut config = Config::spread(&hosts, 4, Spread::default(), Settings::default()).unwrap();
    let endpoint = Some("http://s3:9000".to_owned());
    config.connections.s3 =
        Some(S3 { bucket: "b".into(), prefix: String::new(), endpoint, region: None, credentials_file: None });
    config
}

#[test]
fn traffic_counts_once_by_its_ends_and_strangers_do_not_count() {
    let ends =
        [End::Client, End::Process(Role::Log, "a"), End::Process(Role::Store, "a"), End::Process(Role::Store, "b")];
    let connection = |from: usize, to: usize, sent| {
        let socket = socket(&format!("{from}:{to}"), &format!("{to}:{from}"), sent, 0);
        let both = [(to, socket.reversed()), (from, socket)].into_iter();
        Vec::from_iter(both.filter_map(|(own, socket)| Some((*ends.get(own - 1)?, socket))))
    };
    let (mut meter, config) = (SentMeter::default(), config());
    let crossings = Crossings::of(&config, BTreeMap::new());
    meter.add(&[connection(1, 2, 1000), connection(2, 3, 300), connection(2, 4, 200)].concat(), &crossings);
    meter.add(&[connection(2, 4, 500), connection(9, 2, 7000)].concat(), &crossings);
    let expected = [
        (Purpose::Producers, Sent { bytes: 1000.0, between_zones: 750.0 }),
        (Purpose::LogWrites, Sent { bytes: 800.0, between_zones: 500.0 }),
        (Purpose::LogReads, Sent::default()),
    ];
    assert_eq!(meter.totals, expected.into());
}

#[test]
fn neither_the_bucket_nor_a_relay_nor_a_silent_machine_is_taken_for_a_producer() {
    let first = vec![
        (Role::Log, socket("h1:9092", "client:40000", 0, 1000)),
        (Role::Log, socket("h1:40001", "s3:9000", 30, 5000)),
        (Role::Log, socket("h1:40002", "h2:9092", 200, 0)),
        (Role::Log, socket("h1:40003", "h3:7401", 7000, 0)),
        (Role::Worker, socket("h1:40004", "s3:9000", 600, 0)),
        (Role::Ledger, socket("h1:5432", "client:40005", 80, 0)),
    ];
    let second = vec![(Role::Log, socket("h2:9092", "h1:40002", 0, 200))];
    let expected = [
        (Purpose::Producers, Sent { bytes: 1000.0, between_zones: 750.0 }),
        (Purpose::Relays, Sent { bytes: 200.0, between_zones: 200.0 }),
        (Purpose::Readers, Sent { bytes: 80.0, between_zones: 60.0 }),
        (Purpose::Bucket, Sent { bytes: 5630.0, between_zones: 0.0 }),
    ];
    assert_eq!(SentMeter::default().sample_machines(&config(), vec![first, second]), expected.into());
}

#[test]
fn a_producer_crosses_only_to_a_broker_outside_the_zone_that_it_named() {
    let config = config();
    let route = |to: usize, from: &str, bytes| ((config.machines[to].address(Role::Log), from.to_owned()), bytes);
    let crossings = Crossings::of(&config, [route(0, "m1", 50), route(1, "m2", 90), route(1, "m4", 10)].into());
    let shares = ["m1", "m2", "m3"].map(|zone| crossings.between(End::Client, End::Process(Role::Log, zone)));
    assert_eq!(shares, [0.0, 0.1, 0.75]);
}

#[test]
fn the_port_of_a_bucket_is_that_of_its_endpoint_or_its_scheme() {
    let urls = ["", "https://s3.example", "http://s3.example/a", "http://[::1]", "https://[::1]:9000/a"];
    assert_eq!(urls.map(port_of_url), [443, 443, 80, 80, 9000]);
}
