use super::*;

fn five_machines() -> Config {
    let hosts: Vec<_> = (1..=5).map(|number| format!("10.0.0.{number}")).collect();
    Config::spread(&hosts, 7, Settings::default())
}

#[test]
fn a_description_survives_its_file_and_never_replaces_one() {
    let folder = tempfile::tempdir().unwrap();
    let (config, path) = (five_machines(), folder.path().join("cluster.toml"));
    config.save(&path).unwrap();
    assert!(five_machines().save(&path).is_err());
    assert_eq!(Config::load(&path).unwrap(), config);
}

#[test]
fn roles_and_workers_are_spread_over_the_machines() {
    for (machines, voters) in [(1, 1), (2, 1), (4, 3), (5, 5), (9, 5)] {
        let hosts: Vec<_> = (0..machines).map(|number| format!("host{number}")).collect();
        let config = Config::spread(&hosts, 7, Settings::default());
        config.check().unwrap();
        assert_eq!((config.addresses(Role::Meta).len(), config.workers()), (voters, 7));
    }
}

#[test]
fn a_wrong_description_names_the_field_and_the_fix() {
    let right = toml::to_string(&five_machines()).unwrap();
    for (from, to, message) in [
        ("id = \"", "id = \"x", "is not a cluster id"),
        ("interval = \"10s\"", "interval = \"soon\"", "interval"),
        ("interval = \"10s\"", "interval = \"0s\"", "`interval` is too short"),
        ("partitions = 16", "partitions = 0", "`partitions` must be from 1"),
        ("partitions", "partition", "unknown field `partition`, expected one of"),
        ("\"m2\"", "\"m1\"", "two machines have the `name` \"m1\": rename one"),
        ("\"meta\", ", "", "4 machines have \"meta\" in their `roles`: give it to 1, 3 or 5"),
        ("\"log\"", "\"worker\"", "set `workers` to their number"),
        ("10.0.0.1", "10.0.0.1:7400", "`host` must be"),
        ("10.0.0.1", "10.0.0.2", "change the `ports` of one"),
        ("internal = 7400", "internal = 65534", "`ports.internal` leaves no room"),
    ] {
        let error = format!("{:#}", right.replacen(from, to, 1).parse::<Config>().unwrap_err());
        assert!(error.contains(message), "{to}: {error}");
    }
}
