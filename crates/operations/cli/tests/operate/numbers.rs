//! Offsets and epochs only grow, whichever backups and copies the operator goes on from.

use std::fs;
use std::process::Command;

use weir_catalog::log::{DeleteTopic, Survey};
use weir_cluster::{LocalCluster, Process};
use weir_servers::s3::S3Server;

use super::backups::{IS_DENSE, PILOT};
use super::incarnations::{Background, Site, until, with_connections};
use crate::command::{WEIR, fail};

impl Site {
    /// Restores a cluster, and deletes it again.
    fn restore_jumps(&self, arguments: &str) -> bool {
        self.weir(&format!("restore --dir restored --from {arguments}"));
        let is_dense = self.ask("restored", IS_DENSE).unwrap();
        self.destroy("restored");
        is_dense == "f"
    }

    fn closed() -> Site {
        let site = Site::new();
        site.weir(&format!("up --dir live {PILOT}"));
        site.weir("backup --dir live --to older");
        site.weir("backup --dir live --to backup --final");
        site
    }
}

#[test]
fn an_older_backup_or_copy_goes_on_above_the_restores_of_later_ones() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("down --dir live");
    site.copy("live", "folders");
    site.weir("up --dir live");
    let mut used = Vec::new();
    let mut note_numbers = || {
        site.send("live", "next", 1);
        let last = site.kcat("live", "-C -e -o -1 -f %o").output().unwrap().stdout;
        let last = String::from_utf8(last).unwrap();
        until("an epoch with that record", || site.ask("live", "SELECT max(log_offset) FROM rejects").unwrap() == last);
        used.push((last.parse::<u64>().unwrap(), site.head("live")));
        assert!(used.is_sorted_by(|earlier, later| earlier.0 < later.0 && earlier.1 < later.1), "{used:?}");
    };
    for (to, from) in [("a", "a"), ("b", "b"), ("c", "c"), ("d", "a"), ("e", "b")] {
        site.weir(&format!("backup --dir live --to {to}"));
        site.destroy("live");
        site.weir(&format!("restore --dir live --from {from}"));
        note_numbers();
    }
    site.destroy("live");
    site.copy("folders", "live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    note_numbers();
}

#[test]
fn a_closed_cluster_is_reincarnated_only_once_its_backup_is_no_longer_final() {
    let site = Site::closed();
    site.weir("down --dir live");
    fs::rename(site.path("backup"), site.path("unplugged")).unwrap();
    fail(&site.0, "reincarnate --dir live", "cannot be marked as used");
    assert_eq!(site.json("restore --check --from unplugged")["is_final"], true);
    fs::rename(site.path("unplugged"), site.path("backup")).unwrap();
    site.weir("reincarnate --dir live");
    assert_eq!(site.json("restore --check --from backup")["is_final"], false);
    assert!(site.restore_jumps("backup"));
}

#[test]
fn a_final_backup_jumps_after_a_cluster_that_has_jumped_in_the_originals_stead() {
    let ways = [
        "restore --dir new --from older --take-over",
        "restore --dir new --from backup --jump --take-over",
        "reincarnate --dir live --without-backup",
    ];
    for way in ways {
        let site = Site::closed();
        site.weir("down --dir live");
        site.weir(way);
        assert!(site.restore_jumps("backup"), "{way}");
    }
}

#[test]
fn a_copy_of_a_final_backup_is_final_only_on_the_operators_word() {
    let site = Site::closed();
    site.copy("backup", "copy");
    site.copy("backup", "moved");
    assert!(site.restore_jumps("copy"));
    fail(&site.0, "backup --dir live --to copy --reopen", "holds another or a copy");
    fail(&site.0, "backup --dir live --to copy --final", "closed for a final backup");
    site.destroy("live");
    // The operator has overlooked that, and tries again.
    assert!(site.restore_jumps("moved"));
    assert!(!site.restore_jumps("moved --nothing-lost"));
    assert!(site.restore_jumps("moved --nothing-lost"));
}

#[test]
fn a_restore_that_is_killed_after_its_claim_leaves_the_final_backup_to_its_next_run() {
    let site = Site::closed();
    let brokers = site.status("live")["kafka"].clone();
    site.weir("down --dir live");
    for machines in ["3", "1"] {
        let mut killed = Command::new(WEIR);
        killed.current_dir(&site.0).args("restore --dir new --from backup --machines".split(' ')).arg(machines);
        assert!(!killed.env("WEIR_CRASH_AT", "meta-before-replace").output().unwrap().status.success());
    }
    site.copy("new", "restored");
    assert!(site.restore_jumps("backup"));
    site.weir("restore --dir new --from backup");
    assert_eq!((site.ask("new", IS_DENSE).unwrap(), &site.status("new")["kafka"]), ("t".into(), &brokers));
}

#[test]
fn copies_are_closed_beside_a_machine_that_has_kept_its_folder() {
    let site = Site::new();
    site.weir("up --dir live --machines 3 --partitions 1 --interval 300ms");
    site.weir("down --dir live");
    for name in ["m1", "m2"] {
        fs::rename(site.path("live").join(name), site.path(name)).unwrap();
        site.copy(name, &format!("live/{name}"));
    }
    fail(&site.0, "up --dir live", "runs from a copy of its folders");
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    site.send("live", "next", 1);
}

#[test]
fn a_journal_that_was_copied_from_a_running_voter_is_noticed_when_it_is_put_back() {
    for is_killed in [false, true] {
        let site = Site::new();
        site.weir(&format!("up --dir live {PILOT}"));
        let cluster = LocalCluster::open(WEIR, &site.path("live")).unwrap();
        cluster.pause("m1").unwrap();
        until("the machine to stand still", || cluster.processes().iter().all(Process::is_still));
        site.copy("live", "old");
        cluster.resume("m1").unwrap();
        site.send("live", "lost", 5);
        if is_killed {
            let note = |dir| fs::read(site.path(dir).join("m1/meta/birth")).unwrap();
            until("the voter to renew its note", || note("live") != note("old"));
            cluster.kill("m1").unwrap();
        }
        site.weir("down --dir live");
        // As rsync does, it leaves the files alone that have not changed.
        let put_back = r#"find . -type f ! -exec cmp -s {} ../old/{} \; -delete
            cd ../old && find . -type f ! -exec test -e ../live/{} \; -exec cp -a --parents {} ../live \;"#;
        assert!(Command::new("sh").args(["-c", put_back]).current_dir(site.path("live")).status().unwrap().success());
        fail(&site.0, "up --dir live", "runs from a copy of its folders");
    }
}

#[test]
fn the_word_that_nothing_is_lost_is_not_copied_with_a_folder() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("down --dir live");
    site.weir("reincarnate --dir live --nothing-lost");
    site.copy("live", "copy");
    fail(&site.0, "up --dir copy", "runs from a copy of its folders");
    site.weir("down --dir copy");
    site.weir("up --dir live");
}

#[test]
fn nor_is_that_of_a_final_restore_which_has_never_started() {
    let site = Site::closed();
    site.weir("down --dir live");
    site.copy("live", "new");
    fs::remove_dir_all(site.path("new/m1")).unwrap();
    let said = site.weir("restore --config new/cluster.toml --name m1 --dir new/m1 --from backup");
    assert!(said.contains("no offset or epoch jumps"), "{said}");
    site.copy("new", "copy");
    fail(&site.0, "up --dir copy", "runs from a copy of its folders");
    site.weir("down --dir copy");
    site.weir("up --dir new");
}

#[test]
fn a_folder_that_is_copied_with_its_reserved_number_begins_another_incarnation() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("down --dir live");
    // The second reservation is ahead of the clock.
    (0..2).for_each(|_| _ = site.weir("reincarnate --dir live"));
    site.copy("live", "copy");
    let [first, second] = ["live", "copy"].map(|dir| {
        site.weir(&format!("up --dir {dir}"));
        let offset = site.ask(dir, "SELECT max(next_offset) FROM log_gaps").unwrap().parse::<u64>().unwrap();
        (offset, site.weir(&format!("down --dir {dir}"))).0
    });
    assert!(second > first + 1000, "{first}, and then {second}");
}

/// Only root could mount an image. Of all that goes back with one, the voter can tell only by this file.
#[test]
fn a_disk_that_is_rolled_back_on_its_computer_is_closed() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("down --dir live");
    let sighting = site.path("live/m1/meta/sighting");
    let old = fs::read(&sighting).unwrap_or_default();
    site.weir("up --dir live");
    site.weir("down --dir live");
    fs::write(sighting, old).unwrap();
    fail(&site.0, "up --dir live", "runs from a copy of its folders");
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
}

#[test]
fn a_closed_copy_tells_no_consumer_where_a_partition_ends() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.send("live", "first", 1);
    site.weir("down --dir live");
    site.copy("live", "copy");
    fail(&site.0, "up --dir copy", "runs from a copy of its folders");
    fail(&site.0, "lookup meters 1 --dir copy", "runs from a copy of its folders");
    let mut consumer = Background(site.kcat("copy", "-C -E -e -o 50").spawn().unwrap());
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert!(consumer.0.try_wait().unwrap().is_none_or(|status| !status.success()), "it has been sent back");
}

#[test]
fn a_named_epoch_keeps_its_gaps_while_topics_come_grow_and_go() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    let cluster = LocalCluster::open(WEIR, &site.path("live")).unwrap();
    let create = |topic: &str, partitions| {
        let create = async |host| weir_kafka::Client::new(&host, cluster.kafka()).create_topic(topic, partitions).await;
        weir_clients::block_on(create).unwrap();
    };
    create("early", 1);
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    site.bill("live");
    site.weir("epoch keep month --dir live");
    let topics_at = |epoch: &str| {
        let topics = "SELECT topic FROM log_gaps WHERE topic IN ('early', 'late') ORDER BY 1";
        site.ask("live", &format!("SET weir.epoch = '{epoch}'; {topics}")).unwrap()
    };
    assert_eq!(topics_at("month"), "early");

    let grow = |partitions| {
        let grow = async |host| weir_kafka::Client::new(&host, cluster.kafka()).grow_topic("early", partitions).await;
        weir_clients::block_on(grow).unwrap();
    };
    let rows = || site.ask("live", "SET weir.epoch = 'month'; SELECT * FROM log_gaps WHERE topic = 'early'").unwrap();
    let before = rows();
    grow(2);
    site.bill("live");
    site.weir("epoch keep year --dir live");
    grow(3);
    // A restart drops the answers that the ledger has kept.
    site.weir("down --dir live");
    site.weir("up --dir live");
    assert_eq!(["month", "year", "newest"].map(topics_at), ["early", "early\nearly", "early\nearly\nearly"]);
    assert_eq!(rows(), before);

    create("late", 1);
    weir_clients::block_on(async |host| {
        let meta = weir_meta::Meta::join(&host, cluster.config().tool()).await;
        let first = meta.query(Survey).await.0.topics["early"].first();
        meta.execute(DeleteTopic { first }).await.unwrap();
    });
    assert_eq!(["month", "year", "newest"].map(topics_at), ["early", "early\nearly", "late"]);
    create("early", 2);
    assert_eq!(["month", "year", "newest"].map(topics_at), ["early", "early\nearly", "early\nearly\nlate"]);
}

#[test]
fn with_no_other_record_an_older_backup_goes_on_above_what_its_bucket_has() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    site.weir("up --dir original");
    site.weir("backup --dir original --to older");
    site.copy("older", "vault");
    let cluster = LocalCluster::open(WEIR, &site.path("original")).unwrap();
    let user = std::os::unix::fs::MetadataExt::uid(&site.path("vault").metadata().unwrap());
    let record = format!("/var/tmp/weir-{user}/{:016x}", cluster.config().realm().mark());
    site.destroy("original");

    let [_, second, third] = [("older", "later"), ("later", "unused"), ("vault", "last")].map(|(from, to)| {
        // Each is restored on other computers.
        _ = fs::remove_dir_all(&record);
        let _restore = site.in_background(&format!("restore --dir new --from {from} --machines 1 --take-over"));
        until("the ledger", || site.status("new")["epoch"].is_u64() && site.ask("new", "TABLE log_gaps").is_ok());
        site.weir(&format!("backup --dir new --to {to}"));
        let offset = site.ask("new", "SELECT max(next_offset) FROM log_gaps").unwrap().parse::<u64>().unwrap();
        site.destroy("new");
        offset
    });
    assert!(third > second, "{second}, and then {third}");
}

#[test]
fn drills_that_take_over_one_prefix_go_on_above_each_other_and_use_up_no_stride() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    site.weir("up --dir original");
    site.weir("backup --dir original --to backup");
    site.destroy("original");
    let offsets = [(); 3].map(|()| {
        site.weir("restore --dir drill --from backup --machines 1 --take-over --drill");
        site.bill("drill");
        let offset = site.ask("drill", "SELECT max(next_offset) FROM log_gaps").unwrap().parse::<u64>().unwrap();
        site.destroy("drill");
        offset
    });
    let is_apart = |pair: &[u64]| (pair[0] + 1_000_000_000..pair[0] + 1_000_000_000_000).contains(&pair[1]);
    assert!(offsets.windows(2).all(is_apart), "{offsets:?}");
}

/// The second command's clock shows only seconds, however many numbers the first cluster has used.
#[test]
fn a_restore_leaves_an_earlier_one_a_trillion_offsets_and_keeps_the_last_numbers_from_drills() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("backup --dir live --to backup");
    site.destroy("live");
    let restore = |options: &str| {
        site.weir(&format!("restore --dir new --from backup {options}"));
        let offset = site.ask("new", "SELECT max(next_offset) FROM log_gaps").unwrap().parse::<u64>().unwrap();
        site.destroy("new");
        offset
    };
    let (first, second) = (restore(""), restore(""));
    assert!(second >= first + 1_000_000_000_000, "{first}, and then {second}");

    let record = |number: u64| fs::write(site.path(&format!("backup/incarnation-{number:x}-0-0-0-0")), "").unwrap();
    record(3_000_000_000_000);
    fail(&site.0, "restore --dir new --from backup", "For a drill, add --drill");
    assert!(restore("--drill") > 3_000_000_000_000_000);
    record(4_000_000_000_000);
    fail(&site.0, "restore --dir new --from backup --take-over", "have used up its offsets");
}
