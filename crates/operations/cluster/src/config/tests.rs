use std::collections::BTreeMap;
use std::num::NonZero;

use super::*;

fn five_machines() -> Config {
    let hosts: Vec<_> = (1..=5).map(|number| format!("10.0.0.{number}")).collect();
    Config::spread(&hosts, 7, Spread::default(), Settings::default()).unwrap()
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
        let config = Config::spread(&hosts, 7, Spread::default(), Settings::default()).unwrap();
        config.check().unwrap();
        assert_eq!((config.addresses(Role::Meta).len(), config.workers()), (voters, 7));
    }
}

#[test]
fn no_zone_gets_a_second_voter_that_could_do_without() {
    let hosts: Vec<_> = (0..10).map(|number| format!("host{number}")).collect();
    for (zones, voters) in [(1, 5), (2, 3), (3, 3), (4, 3), (5, 5), (6, 5)] {
        let spread = Spread { zones: NonZero::new(zones), ..Spread::default() };
        let config = Config::spread(&hosts, 7, spread, Settings::default()).unwrap();
        assert_eq!(config.addresses(Role::Meta).len(), voters);
        config.check_survival().unwrap();
    }
}

#[test]
fn every_role_is_spread_evenly_over_zones_in_whatever_order_the_hosts_come() {
    let dealt: Vec<_> = (0..45).map(|number| format!("host{number}")).collect();
    let grouped: Vec<_> = (0..45).map(|number| format!("host{number}@rack{}", number / 9)).collect();
    for (hosts, zones) in [(&dealt, NonZero::new(5)), (&grouped, None)] {
        let spread = Spread { zones, brokers: NonZero::new(15), ledgers: NonZero::new(10), spares_voters: false };
        let config = Config::spread(hosts, 120, spread, Settings::default()).unwrap();
        config.check().unwrap();
        let each_zone_has = [
            (Role::Meta, 1),
            (Role::Coordinator, 1),
            (Role::Store, 9),
            (Role::Log, 3),
            (Role::Ledger, 2),
            (Role::Worker, 24),
        ];
        for (role, each) in each_zone_has {
            let mut counts = BTreeMap::new();
            for machine in &config.machines {
                *counts.entry(machine.zone()).or_insert(0) += machine.nodes().filter(|node| node.role == role).count();
            }
            assert_eq!(Vec::from_iter(counts.into_values()), [each; 5], "{role}");
        }
        assert!(config.machines_with(Role::Meta).all(|machine| machine.workers == 2 && machine.roles.len() == 4));
    }
}

#[test]
fn a_large_cluster_has_brokers_and_ledger_nodes_on_only_some_machines() {
    for (machines, servers) in [(3, [3, 3]), (10, [10, 10]), (45, [11, 10]), (125, [30, 10])] {
        let hosts: Vec<_> = (0..machines).map(|number| format!("host{number}")).collect();
        let config = Config::spread(&hosts, 7, Spread::default(), Settings::default()).unwrap();
        assert_eq!([Role::Log, Role::Ledger].map(|role| config.addresses(role).len()), servers);
    }
}

#[test]
fn the_voters_can_be_spared_all_workers() {
    let hosts: Vec<_> = (0..45).map(|number| format!("host{number}")).collect();
    let spread = Spread { spares_voters: true, ..Spread::default() };
    for machine in Config::spread(&hosts, 120, spread, Settings::default()).unwrap().machines {
        assert_eq!(machine.workers, if machine.roles.contains(&Role::Meta) { 0 } else { 3 });
    }
}

#[test]
fn a_spread_that_cannot_be_had_is_refused() {
    let (hosts, two) = (["host@east".to_owned()], NonZero::new(2));
    for (spread, message) in [
        (Spread { zones: two, ..Spread::default() }, "not both"),
        (Spread { brokers: two, ..Spread::default() }, "--brokers can be at most 1"),
        (Spread { spares_voters: true, ..Spread::default() }, "needs more than 5 machines"),
        (Spread { ledgers: two, ..Spread::default() }, "--ledgers can be at most 1"),
    ] {
        let error = Config::spread(&hosts, 1, spread, Settings::default()).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}

#[test]
fn a_part_of_an_import_keeps_its_first_copy_at_home_unless_that_would_swamp_the_store() {
    let mut config = five_machines();
    // No computer has these addresses: they are set aside for examples.
    (1..).zip(&mut config.machines).for_each(|(number, machine)| machine.host = format!("203.0.113.{number}"));
    let home = |config: &Config, parts: Option<u32>| {
        let part = parts.map(|parts| ImportPart { index: 0, plan: weir_catalog::job::ImportPlan { parts, input: 0 } });
        config.import_launch(part).identity.machine
    };
    assert_eq!(home(&config, Some(5)), "");
    config.machines[3].host = "127.0.0.1".to_owned();
    assert_eq!([Some(5), Some(2), None].map(|parts| home(&config, parts)), ["m4", "", ""]);
}

#[test]
fn a_wrong_description_names_the_field_and_the_fix() {
    let right = toml::to_string(&five_machines()).unwrap();
    for (from, to, message) in [
        ("id = \"", "id = \"x", "is not a cluster id"),
        ("interval = \"10s\"", "interval = \"soon\"", "interval"),
        ("interval = \"10s\"", "interval = \"99ms\"", "make it 100ms or more"),
        ("interval = \"10s\"", "interval = \"0s\"", "`interval` is too short"),
        ("partitions = 16", "partitions = 0", "`partitions` must be from 1"),
        ("partitions", "partition", "unknown field `partition`, expected one of"),
        ("\"m2\"", "\"m1\"", "two machines have the `name` \"m1\": rename one"),
        ("\"meta\", ", "", "4 machines have \"meta\" in their `roles`: give it to 1, 3 or 5"),
        ("\"log\"", "\"worker\"", "set `workers` to their number"),
        ("10.0.0.1", "10.0.0.1:7400", "`host` must be"),
        ("10.0.0.1", "10.0.0.777", "`host` must be"),
        ("10.0.0.1", "10.0.4.08", "`host` must be"),
        ("10.0.0.1", "node.7", "`host` must be"),
        ("10.0.0.1", "10.0.0.2", "change the `ports` of one"),
        ("internal = 7400", "internal = 65534", "`ports.internal` leaves no room"),
    ] {
        let error = format!("{:#}", right.replacen(from, to, 1).parse::<Config>().unwrap_err());
        assert!(error.contains(message), "{to}: {error}");
    }
}

#[test]
fn outside_systems_are_sections_of_their_own() {
    let text = toml::to_string(&five_machines()).unwrap();
    let section = "[postgres]\nhost = 'db'\ndatabase = 'bills'\nuser = 'weir'\n";
    let config: Config = format!("{text}{section}").parse().unwrap();
    assert_eq!(config.connections.postgres.as_ref().unwrap().port, 5432);
    assert_eq!(toml::to_string(&config).unwrap().parse::<Config>().unwrap(), config);
    for mistake in ["password = 'secret'", "[postgress]"] {
        let error = format!("{text}{section}{mistake}").parse::<Config>().unwrap_err().to_string();
        assert!(error.contains("unknown field"), "{error}");
    }
}

#[test]
fn a_mistake_is_told_without_the_secret_on_its_line() {
    let config = five_machines();
    let (text, id) = (toml::to_string(&config).unwrap(), String::from(config.id));
    let unclosed = text.replace(&format!("{id}\""), &id);
    let mistyped = text.replace(&id, &format!("{id}x"));
    let with_password = format!("{text}[postgres]\npassword = '{id}'");
    for text in [unclosed, mistyped, with_password] {
        let error = format!("{:#}", text.parse::<Config>().unwrap_err());
        assert!(error.contains("line ") && !error.contains(&id), "{error}");
    }
}

#[test]
fn a_setting_is_changed_by_its_name_and_survives_the_catalog() {
    let mut config = five_machines();
    for (name, value) in [
        ("retention", "3days"),
        ("retention-mib", "500"),
        ("worker_memory_mib", "64"),
        ("queue_time", "1s"),
        ("kafka.brokers", "a:9092,b:9092"),
        ("postgres", "{ host = 'db', database = 'bills', user = 'weir' }"),
        ("postgres.database", "2027"),
        ("s3.bucket", "snapshots"),
    ] {
        config = config.with_setting(name, value).unwrap();
        let shown = config.named_settings().get(&name.replace('-', "_")).map(show_setting);
        assert!(shown.as_deref() == Some(value) || name == "postgres", "{name} is {shown:?}");
        assert_eq!(
            five_machines().following(&config.founding().unwrap().into_plan()).named_settings(),
            config.named_settings()
        );
    }
    for name in ["retention", "retention_mib", "worker_memory_mib", "queue_time", "kafka", "postgres", "s3"] {
        config = config.with_setting(name, "default").unwrap();
    }
    assert_eq!(config.named_settings(), five_machines().named_settings());
}

#[test]
fn a_setting_that_could_not_work_is_refused_with_the_reason() {
    for (name, value, message) in [
        ("retension", "1day", "there is no setting `retension`"),
        ("retention", "7", "`retention` cannot have that value"),
        ("retention", "0s", "would keep no record"),
        ("retention.days", "7", "`retention` has no parts"),
        ("interval", "2days", "`interval` is too long"),
        ("partitions", "-1", "`partitions` cannot have that value"),
        ("postgres.host", "db", "missing field `database`"),
        ("kafka", "{ broker = 'a:9092' }", "unknown field `broker`"),
        ("job", "/other", "`weir upgrade`"),
        ("awaits_import", "true", "only a new cluster"),
    ] {
        let error = format!("{:#}", five_machines().with_setting(name, value).unwrap_err());
        assert!(error.contains(message), "{name}: {error}");
    }
}

#[test]
fn an_edited_file_changes_only_addresses_and_the_rest_is_reported() {
    let folder = tempfile::tempdir().unwrap();
    let (founded, path) = (five_machines(), folder.path().join("cluster.toml"));
    let plan = founded.with_setting("retention", "15m").unwrap().founding().unwrap().into_plan();
    founded.save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let sixth = "[[machine]]\nname = 'm6'\nhost = '10.0.0.6'\nroles = ['store']";
    for (edited, report) in [
        (text.clone(), None),
        (format!("{text}[settings]\nretention = '900s'"), None),
        (format!("{text}[settings]\nretention = '20s'"), Some("has `retention` at 20s, and the cluster at 15m")),
        (
            format!("{text}[kafka]\nbrokers = ['k:9092']"),
            Some("has `kafka.brokers` at k:9092, and the cluster at default"),
        ),
        (
            text.replace("name = \"m2\"", "name = \"m2\"\nzone = 'm1'"),
            Some("gives m2 other `zone` than it joined with"),
        ),
        (text.replacen("workers = 2", "workers = 9", 1), Some("gives m1 other `workers` than it joined with")),
        (format!("{text}{sixth}"), Some("has a machine m6, which `weir add` has not added")),
    ] {
        std::fs::write(&path, edited).unwrap();
        assert_eq!(Config::load(&path).unwrap().following(&plan), founded.following(&plan));
        assert_eq!(Config::stale_parts(&path, &plan), Vec::from_iter(report));
    }
    let moved: Config = text.replace("10.0.0.2", "10.0.0.9").parse().unwrap();
    assert!(moved.following(&plan).machines.iter().any(|machine| machine.host == "10.0.0.9"));
}

#[test]
fn clear_text_to_another_computer_needs_consent() {
    let local = Config::spread(&["127.0.0.1".to_owned()], 1, Default::default(), Default::default()).unwrap();
    let with =
        |config: &Config, section: &str| -> Config { (toml::to_string(config).unwrap() + section).parse().unwrap() };
    let systems = [
        ("postgres", "[postgres]\nhost = 'localhost'\ndatabase = 'bills'\nuser = 'weir'\n", "postgres.host", "db"),
        ("kafka", "[kafka]\nbrokers = ['127.0.0.1:9092']\n", "kafka.brokers", "127.0.0.1:9092,far:9092"),
    ];
    for (system, section, name, far) in systems {
        let near = with(&local, section);
        near.check_clear_text(&Default::default()).unwrap();
        assert!(near.with_setting(name, far).unwrap_err().to_string().contains(&format!("`{system}.clear_text`")));
        for (part, value) in [("clear_text", "true"), ("tls", "{}")] {
            let part = format!("{system}.{part}");
            let moved = near.with_setting(&part, value).unwrap().with_setting(name, far).unwrap();
            assert!(moved.with_setting(&part, "default").is_err());
        }
        // These machines run only with `--insecure`.
        let connections = with(&five_machines(), section).with_setting(name, far).unwrap().connections;
        let upgraded = Config { connections, ..near };
        assert!(upgraded.check_clear_text(&Default::default()).is_err());
        upgraded.with_setting("interval", "5s").unwrap();
        let raise = |config| crate::changes::change_of(crate::changes::Request::RaiseVersion, config);
        assert!(raise(upgraded.clone()).unwrap_err().to_string().contains(&format!("`{system}.clear_text`")));
        raise(upgraded.with_setting(&format!("{system}.clear_text"), "true").unwrap()).unwrap();
    }
}
