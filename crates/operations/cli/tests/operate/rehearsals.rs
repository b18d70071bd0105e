//! A restored cluster takes nothing from the original, or from any cluster that it descends from, unless it is told to.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use weir_kafka::{Client, OutsideKafka, TopicPartition};
use weir_servers::kafka::Broker;
use weir_servers::postgres::Server;
use weir_servers::s3::S3Server;

use super::backups::PILOT;
use super::incarnations::{Background, Site, commit_prepared, until, with_connections, with_database};
use crate::command::{WEIR, fail};

#[test]
fn a_copys_backup_is_not_restored_into_the_originals_bucket() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    for prefix in ["drill", "sibling"] {
        fs::write(site.path(&format!("{prefix}.toml")), server.section().replace("some/job", prefix)).unwrap();
    }
    site.weir("up --dir original");
    site.weir("backup --dir original --to first");
    for dir in ["sibling", "drill"] {
        site.weir(&format!("restore --dir {dir} --from first --machines 1 --connections {dir}.toml"));
        site.bill(dir);
    }
    site.weir("backup --dir drill --to second");
    site.weir("backup --dir drill --to last --final");
    ["original", "sibling", "drill"].into_iter().for_each(|dir| drop(site.weir(&format!("down --dir {dir}"))));

    let objects = BTreeSet::from_iter(server.objects());
    for place in ["second", "last"] {
        // Of its sibling it knows nothing, so only the objects can tell.
        for file in ["connections.toml", "sibling.toml"] {
            fail(&site.0, &format!("restore --dir back --from {place} --connections {file}"), "take its bucket away");
        }
    }
    assert_eq!(BTreeSet::from_iter(server.objects()), objects);
    site.weir("up --dir original");
    site.bill("original");
    site.destroy("original");
    site.weir("restore --dir back --from second --connections connections.toml --take-over");
    site.bill("back");
}

#[test]
fn a_copy_is_not_led_to_the_originals_bucket_by_a_setting() {
    let (server, site) = (S3Server::start(), Site::new());
    let fields = server.section().replace(' ', "");
    let bucket = Vec::from_iter(fields.lines().filter(|line| line.contains('='))).join(",");
    site.weir(&format!("up --dir original {PILOT}"));
    site.weir("backup --dir original --to backup");
    site.weir("down --dir original");
    site.copy("original", "copied");
    site.weir("up --dir original");
    site.weir(&format!("set s3 {{{bucket}}} --dir original"));
    site.weir("down --dir original");

    site.weir("restore --dir restored --from backup");
    site.weir("reincarnate --dir copied");
    site.weir("up --dir copied");
    for dir in ["restored", "copied"] {
        fail(&site.0, &format!("set s3 {{{bucket}}} --dir {dir}"), "objects of another incarnation");
        site.weir(&format!("set s3 {{{}}} --dir {dir}", bucket.replace("some/job", dir)));
        site.destroy(dir);
    }
    site.weir("up --dir original");
    site.bill("original");
}

#[test]
fn a_reincarnated_cluster_is_led_to_a_copy_of_its_lost_bucket() {
    let (mut lost, spare) = (S3Server::start(), S3Server::start());
    let site = with_connections(&lost.section());
    site.copy("original", "copy");
    site.copy(lost.bucket_folder().to_str().unwrap(), spare.bucket_folder().to_str().unwrap());
    lost.kill();
    site.weir("reincarnate --dir copy");
    // It waits for the job, which has no bucket yet.
    let _up = Background(Command::new(WEIR).args(["up", "--dir"]).arg(site.path("copy")).spawn().unwrap());
    let settings = || Command::new(WEIR).args(["settings", "--dir"]).arg(site.path("copy")).output().unwrap();
    until("the copy to answer", || settings().status.success());
    let fields = spare.section().replace(' ', "");
    let bucket = Vec::from_iter(fields.lines().filter(|line| line.contains('='))).join(",");
    site.weir(&format!("set s3 {{{bucket}}} --dir copy"));
    site.bill("copy");
}

#[test]
fn a_copys_own_objects_do_not_vouch_for_the_originals_folder() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    fs::write(site.path("drill.toml"), server.section().replace("some/job", "drill")).unwrap();
    site.weir("up --dir original");
    site.weir("backup --dir original --to backup");
    site.bill("original");
    site.weir("down --dir original");
    site.weir("restore --dir drill --from backup --machines 1 --connections drill.toml");
    // It now knows of no foreign ids, like a copy from a backup of 0.2.0.
    site.weir("take-over --dir drill");
    site.bill("drill");
    site.weir("set interval 1h --dir drill");
    // Lets the last checkpoint end, so that the copy lacks no object.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let mut copy = Command::new("cp");
    copy.args(["-a", "drill/.", "some/job"]).current_dir(server.bucket_folder());
    assert!((0..10).any(|_| copy.status().unwrap().success()));
    fail(&site.0, "set s3.prefix some/job --timeout 1s --dir drill", "objects of another incarnation");
    // The original may have moved to a prefix of which the backup knows nothing.
    fs::rename(server.bucket_folder().join("some/job"), server.bucket_folder().join("moved")).unwrap();
    fail(&site.0, "set s3.prefix moved --timeout 1s --dir drill", "objects of another incarnation");
}

/// Leaves the original running, and `drill` stopped after it has written to the database of that name.
fn rehearse_with_database() -> (Server, Site) {
    let (server, site) = with_database();
    site.weir("up --dir original");
    site.weir("backup --dir original --to first --final");
    site.weir("down --dir original");
    commit_prepared(&server);
    server.query_in("postgres", "CREATE DATABASE drill TEMPLATE weir OWNER weir");
    site.start("original");
    site.weir("backup --dir original --to first --reopen");
    let connections = fs::read_to_string(site.path("connections.toml")).unwrap();
    fs::write(site.path("drill.toml"), connections.replace("database = 'weir'", "database = 'drill'")).unwrap();
    site.weir("restore --dir drill --from first --machines 1 --connections drill.toml");
    until("the drill's epochs", || server.query_in("drill", "SELECT max(epoch) > 1e9 FROM epochs") == "t");
    site.weir("backup --dir drill --to second");
    site.weir("down --dir drill");
    (server, site)
}

#[test]
fn a_copys_backup_does_not_shut_the_original_out_of_its_database() {
    let (server, site) = rehearse_with_database();
    site.weir("down --dir original");
    let back = "restore --dir back --from second --connections connections.toml";
    fail(&site.0, back, "take its database away");
    // Even the operator's word raises no fence in a database that the job could not use.
    fail(&site.0, &format!("{back} --take-over"), "this database only at epoch");
    assert_eq!(server.query("SELECT fence < 1e9 FROM public_weir.job"), "t");
    site.weir("up --dir original");
    site.bill("original");
}

#[test]
fn the_original_is_not_led_to_a_rehearsals_database_by_a_setting() {
    let (_server, site) = rehearse_with_database();
    fail(&site.0, "set postgres.database drill --dir original", "a copy of this cluster");
    site.bill("original");
}

#[test]
fn a_restore_takes_the_ports_of_a_deleted_cluster_and_not_those_of_a_renamed_one() {
    let site = Site::new();
    site.weir(&format!("up --dir original {PILOT}"));
    site.weir("backup --dir original --to backup");
    let brokers = site.status("original")["kafka"].clone();
    let takes_ports = |dir: &str| {
        site.weir(&format!("restore --dir {dir} --from backup"));
        (site.status(dir)["kafka"] == brokers, site.weir(&format!("down --dir {dir}"))).0
    };
    // What is left at the old path keeps other tests' clusters off the ports.
    let move_away = |dir: &str| {
        fs::rename(site.path(dir), site.path("attic/moved")).unwrap();
        fs::create_dir(site.path(dir)).unwrap();
    };
    site.weir("down --dir original");
    fs::create_dir(site.path("attic")).unwrap();
    move_away("original");
    assert!(!takes_ports("rehearsal"));
    site.destroy("attic/moved");
    assert!(takes_ports("successor"));
    move_away("successor");
    assert!(!takes_ports("another"));
}

#[test]
fn a_closed_folder_that_a_cluster_was_moved_from_does_not_keep_its_ports_from_a_restore() {
    let site = Site::new();
    site.weir(&format!("up --dir pilot {PILOT}"));
    site.weir("backup --dir pilot --to final --final");
    site.weir("down --dir pilot");
    site.weir("restore --dir moved --from final");
    site.weir("backup --dir moved --to backup");
    let brokers = site.status("moved")["kafka"].clone();
    site.destroy("moved");
    // What is left at its path keeps other tests' clusters off the ports.
    fs::create_dir(site.path("moved")).unwrap();
    site.weir("restore --dir restored --from backup");
    assert_eq!(site.status("restored")["kafka"], brokers);
}

#[test]
fn a_rehearsal_commits_to_none_of_the_originals_groups_in_kafka() {
    let (broker, site) = (Broker::start(), Site::new());
    let java = broker.java_client();
    java.run("create readings 1; create contracts 1; create prices 1; send - readings 0 first");
    let section = format!("[kafka]\nbrokers = ['{}']\ngroup = 'billing'", broker.address);
    fs::write(site.path("kafka.toml"), section).unwrap();
    let committed = |group: &str| {
        let offsets = weir_clients::block_on(async |host| {
            let client = Client::outside(&host, &OutsideKafka::at(broker.address.clone()));
            client.fetch_offsets(group, &[TopicPartition::new("readings", 0)]).await
        });
        offsets.unwrap()[0]
    };
    let await_both = |dir| until("both records", || site.ask(dir, "SELECT count(*) FROM rejects").unwrap() == "2");
    site.weir(&format!("up --dir original {PILOT} --connections kafka.toml"));
    let id = weir_cluster::LocalCluster::open(WEIR, &site.path("original")).unwrap().config().id;
    let witness = format!("billing-witness-{:016x}", id.fingerprint());
    until("the first record", || committed("billing") == Some(1));
    site.weir("backup --dir original --to backup");
    site.weir("down --dir original");
    java.run("send - readings 0 second");

    for (dir, from) in [("rehearsal", "backup"), ("back", "of-rehearsal --connections kafka.toml")] {
        let said = site.weir(&format!("restore --dir {dir} --from {from}"));
        await_both(dir);
        assert_eq!(committed(&witness), Some(1));
        let own = said.split('`').find(|word| word.starts_with("billing-")).unwrap();
        until("its own group", || committed(own) == Some(2));
        site.weir(&format!("backup --dir {dir} --to of-{dir}"));
        site.destroy(dir);
    }
    assert_eq!(committed("billing"), Some(1));

    site.copy("original", "copy");
    site.weir("reincarnate --dir copy");
    site.weir("up --dir copy");
    await_both("copy");
    assert_eq!(committed(&witness), Some(1));
    site.destroy("copy");

    java.run("send - readings 0 third");
    site.weir("restore --dir successor --from backup --take-over");
    until("the successor to move the group", || committed("billing") == Some(3));
}

#[test]
fn a_move_takes_over_the_bucket_of_its_rehearsal() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    fs::write(site.path("new.toml"), server.section().replace("some/job", "new")).unwrap();
    site.weir("up --dir original");
    site.bill("original");
    site.weir("backup --dir original --to backup --final");
    let restore = "restore --dir new --from backup --machines 1 --connections new.toml";
    site.weir(&format!("{restore} --jump"));
    site.bill("new");
    site.destroy("new");

    fail(&site.0, restore, "add --take-over");
    assert!(site.weir(&format!("{restore} --take-over")).contains("no offset or epoch jumps"));
    site.bill("new");
}

#[test]
fn an_older_moment_leaves_the_ports_and_the_final_backup_to_the_move() {
    let site = Site::new();
    site.weir(&format!("up --dir original {PILOT}"));
    let brokers = site.status("original")["kafka"].clone();
    site.weir("backup --dir original --to backup --keep 1s:1h");
    site.weir("backup --dir original --to backup --final");
    site.destroy("original");
    // What is left at its path keeps other tests' clusters off the ports.
    fs::create_dir(site.path("original")).unwrap();
    for (dir, option) in [("rehearsal", "--jump"), ("before", "")] {
        site.weir(&format!("restore --dir {dir} --from backup --at {} {option}", site.moments()[0]));
        assert_ne!(site.status(dir)["kafka"], brokers);
        site.destroy(dir);
    }
    assert!(site.weir("restore --dir moved --from backup").contains("no offset or epoch jumps"));
    assert_eq!(site.status("moved")["kafka"], brokers);
}

#[test]
fn a_drill_takes_no_hold_in_the_cluster_that_it_reads() {
    let site = Site::new();
    site.weir("up --dir source --machines 1 --workers 0 --partitions 1");
    let section = format!("[kafka]\nbrokers = [{}]\ngroup = 'hold:billing'", site.status("source")["kafka"]);
    fs::write(site.path("kafka.toml"), section).unwrap();
    site.weir(&format!("up --dir original {PILOT} --connections kafka.toml"));
    site.weir("backup --dir original --to backup");
    let said = site.weir("restore --dir drill --from backup --drill");
    assert!(said.contains("`billing-restored-") && !site.weir("settings --dir drill").contains("hold:"), "{said}");
    let said = site.weir("restore --dir lasting --from backup");
    assert!(said.contains("`hold:billing-restored-") && said.contains("That group is a hold"), "{said}");
}

#[test]
fn a_drill_leaves_the_record_of_a_real_restore_for_releases_that_know_no_drills() {
    let site = Site::new();
    site.weir("up --dir original --machines 1 --workers 0 --partitions 1");
    site.weir("backup --dir original --to backup");
    for (dir, option) in [("real", ""), ("first", "--drill"), ("second", "--drill")] {
        site.weir(&format!("restore --dir {dir} --from backup {option}"));
        site.destroy(dir);
    }
    let names = Vec::from_iter(fs::read_dir(site.path("backup")).unwrap().map(|it| it.unwrap().file_name()));
    let count = |kind| names.iter().filter(|name| name.to_str().unwrap().starts_with(kind)).count();
    assert_eq!((count("incarnation-"), count("drill-")), (1, 1), "{names:?}");
}

#[test]
fn a_restore_that_has_committed_nothing_leaves_the_database_fit_for_the_next() {
    let (server, site) = with_database();
    site.weir("up --dir original");
    for command in ["set interval 1h", "savepoint take last", "backup --to backup --final", "down"] {
        site.weir(&format!("{command} --dir original"));
    }
    let has_jumped = |number: &str| server.query(&format!("SELECT ({number}) > 1e9")) == "t";
    let restore = |dir| format!("restore --dir {dir} --from backup --machines 1 --jump --take-over");
    let first =
        Background(site.command(&restore("first")).env("WEIR_CRASH_AT", "postgres-before-prepare").spawn().unwrap());
    until("the first to skip to its jump", || has_jumped("SELECT head FROM public_weir.job"));
    drop(first);
    site.destroy("first");
    assert!(!has_jumped("SELECT max(epoch) FROM epochs"));

    site.weir(&restore("second"));
    site.weir("set interval 300ms --dir second");
    until("an epoch of the second", || has_jumped("SELECT max(epoch) FROM epochs"));
}
