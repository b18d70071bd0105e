//! Taking back a mistake, as docs/mistakes.md has it.

use std::fs;
use std::time::SystemTime;

use kafka_protocol::messages::{DeleteTopicsRequest, FindCoordinatorRequest, TopicName};

use super::backups::PILOT;
use super::incarnations::{Site, until};
use crate::command::{WEIR, fail};

impl Site {
    pub fn moments(&self) -> Vec<String> {
        let listed = self.json("restore --from backup --list");
        listed["moments"].as_array().unwrap().iter().map(|it| it["time"].as_str().unwrap().to_owned()).collect()
    }

    fn pieces(&self) -> Vec<String> {
        let names = fs::read_dir(self.path("backup")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        names.filter(|name| name.starts_with("piece-")).collect()
    }
}

#[test]
fn a_moment_from_before_a_mistake_has_all_that_the_mistake_deleted() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.send("live", "early", 7);
    site.bill("live");
    site.weir("backup --dir live --to backup");
    let (first_pieces, before) = (site.pieces(), humantime::format_rfc3339_millis(SystemTime::now()));
    // Writers hold their files until they stop, and a backup keeps those in any case.
    site.weir("down --dir live");
    site.weir("up --dir live");

    site.send("live", "wrong", 3);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let all = site.kcat("live", "-C -e -o beginning -f x").output().unwrap().stdout.len();
    fail(&site.0, "set retention 1s --dir live", &format!("would delete up to {all} records of `readings`, for good"));
    fail(&site.0, "set kept_changes 1s --dir live", "would delete the changes of");
    site.weir("set retention 1day --dir live");
    assert_eq!(site.count("live", "early"), 7);
    site.weir("set retention 1s --delete --dir live");
    until("the records to expire", || site.count("live", "early") + site.count("live", "wrong") == 0);
    // A first schedule keeps what it finds, and later passes need not be told.
    site.weir("backup --dir live --to backup --keep 1s:1h");
    site.weir("backup --dir live --to backup --final");
    let moments = site.moments();
    assert!(moments.len() >= 2 && site.json("restore --from backup --list")["keep"] == "1s:1h", "{moments:?}");
    assert_eq!(site.json(&format!("restore --from backup --check --at {}", moments[0]))["is_final"], false);
    // The time that is printed names its moment, and not the one before.
    assert!(site.weir("restore --from backup --check").contains(moments.last().unwrap()));

    let told = site.weir(&format!("restore --dir before --from backup --at {before}"));
    assert!(told.contains("offsets and epochs jump") && told.contains("where the newest moment ends"), "{told}");
    assert_eq!((site.count("before", "early"), site.count("before", "wrong")), (7, 0));
    site.bill("before");
    assert_eq!(site.json("restore --from backup --check")["is_final"], true);

    fail(&site.0, "restore --dir none --from backup --at 2001-01-01T01:00:00+01:00", "has no moment at or before");
    fail(&site.0, "restore --dir live/m1 --from backup", "holds a machine");
    fail(&site.0, "restore --dir ./backup --from backup", "the backup's own folder");
    fail(&site.0, "restore --dir none --from backup --at yesterday", "write it like");
    fail(&site.0, "backup --dir live --to backup --keep 1h:10s", "how often comes first");
    for shorter in ["1s:1m", "1m:1day", "none"] {
        fail(&site.0, &format!("backup --dir live --to backup --keep {shorter}"), "add --delete");
    }
    assert!(site.moments() == moments && !site.path("none").exists());

    let oldest = fs::read_dir(site.path("backup")).unwrap().map(|it| it.unwrap().path());
    let oldest = oldest.filter(|path| path.to_str().unwrap().contains("/point-")).min().unwrap();
    fs::write(oldest, "damaged").unwrap();
    fail(&site.0, "restore --from backup --check", "1 of the older moments");

    assert!(first_pieces.iter().all(|piece| site.pieces().contains(piece)));
    site.weir("backup --dir live --to backup --keep none --delete");
    assert_eq!(site.moments().len(), 1);
    assert!(first_pieces.iter().any(|piece| !site.pieces().contains(piece)));
    site.weir("restore --from backup --check");
}

#[test]
fn a_restore_that_is_killed_late_is_run_again_and_its_cluster_tells_what_it_has_lost() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    let taken = site.json("backup --dir live --to backup");
    let kept = taken["epoch"].as_u64().unwrap();
    site.weir("down --dir live");

    let killed = site.in_background("restore --dir new --from backup");
    while !site.path("new/cluster.toml").exists() {
        std::thread::yield_now();
    }
    drop(killed);
    fail(&site.0, "restore --dir new --from backup --machines 3", "already holds a cluster");
    let told = site.weir("restore --dir new --from backup");
    assert!(told.contains("only starts it") && told.contains("offsets and epochs jump"), "{told}");
    fail(&site.0, "restore --dir new --from backup", "already holds a cluster");

    assert_eq!(site.status("new")["backup_ms"], taken["taken_at_ms"]);
    let after = |table: &str, epoch: u64| site.ask("new", &format!("SELECT 1 FROM {table} WHERE epoch > {epoch}"));
    assert!(after("rejects", kept + 5).unwrap_err().contains("72000"));
    for bound in ["epoch > ?::float8", "NOT (epoch <= ?)", "epoch > (SELECT ?::numeric)"] {
        let ask = |epoch: u64| {
            site.ask("new", &format!("SELECT 1 FROM rejects WHERE {}", bound.replace('?', &epoch.to_string())))
        };
        assert!(ask(kept + 5).unwrap_err().contains("72000") && ask(kept).is_ok(), "{bound}");
    }
    assert!(after("rejects", kept).is_ok() && after("log_gaps", kept + 5).is_ok() && after("epochs", kept + 5).is_ok());
}

#[test]
fn a_restore_on_other_hosts_keeps_the_authority_and_the_users() {
    let site = Site::new();
    site.weir(&format!("up --dir live --secure {PILOT}"));
    site.weir("user add vendor --rights produce --dir live");
    site.weir("backup --dir live --to backup");
    site.copy("live/credentials", "saved");
    site.destroy("live");
    assert!(site.weir("configure --from backup --hosts 127.0.0.2").contains("--from OLD_CREDENTIALS"));
    fail(&site.0, "credentials create --from nowhere", "cannot read");
    for original in ["saved", "credentials"] {
        site.weir(&format!("credentials create --from {original}"));
        for file in ["authority.pem", "users.toml"] {
            let [old, new] =
                ["saved", "credentials/m1"].map(|it| fs::read_to_string(site.path(it).join(file)).unwrap());
            assert_eq!(old, new);
        }
    }
    assert_eq!(fs::read_to_string(site.path("credentials/m1/host")).unwrap(), "127.0.0.2\n");
    assert!(site.weir("user list").contains("vendor"));
    site.weir("restore --config cluster.toml --name m1 --dir m1 --from backup");
}

#[test]
fn a_deleted_topic_is_brought_back_or_purged() {
    let site = Site::new();
    site.weir("up --dir live --machines 1 --workers 0 --partitions 1");
    let delete = || {
        let broker = weir_cluster::LocalCluster::open(WEIR, &site.path("live")).unwrap().kafka().remove(0);
        weir_runtime::real::run(site.0.path(), async |host| {
            let mut connection = weir_kafka::Connection::open(&host, &broker).await.unwrap();
            connection.call(&FindCoordinatorRequest::default()).await.unwrap();
            let request = DeleteTopicsRequest::default().with_topic_names(vec![TopicName("readings".into())]);
            assert_eq!(connection.call(&request).await.unwrap().responses[0].error_code, 0);
        });
    };
    site.send("live", "early", 7);
    delete();
    assert!(site.weir("topic deleted --dir live").contains("up to 7 records"));
    fail(&site.0, "topic undelete other --dir live", "no such topic");
    site.weir("topic undelete readings --dir live");
    site.send("live", "late", 2);
    assert_eq!((site.count("live", "early"), site.count("live", "late")), (7, 2));

    delete();
    fail(&site.0, "topic purge readings --dir live", "would delete up to 9 records");
    site.weir("topic purge readings --delete --dir live");
    fail(&site.0, "topic undelete readings --dir live", "no such topic");
}

#[test]
fn a_moment_from_before_the_cluster_was_secured_is_restored_secured() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("backup --dir live --to backup --keep 1s:1h");
    site.weir("down --dir live");
    site.weir("credentials create --dir live");
    site.weir("up --dir live");
    site.weir("backup --dir live --to backup");
    let older = format!("restore --from backup --at {}", site.moments()[0]);
    assert!(site.weir(&format!("{older} --dir before")).contains("It is secured"));
    site.weir("configure --from backup --hosts 127.0.0.2");
    fail(&site.0, &format!("{older} --config cluster.toml --name m1 --dir m1"), "the cluster was secured");
}
