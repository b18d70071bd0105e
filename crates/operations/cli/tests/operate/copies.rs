//! A copy of a stopped cluster's folder has the original's ports, and must not harm the original by having run.

use std::fs::{self, File};
use std::process::Command;

use weir_catalog::backups::{Closure, ReadClosure};
use weir_cluster::LocalCluster;
use weir_meta::Meta;
use weir_runtime::real;

use super::backups::PILOT;
use super::incarnations::{Background, Site, until};
use crate::command::WEIR;

#[test]
fn a_backup_that_follows_waits_out_a_copy_and_goes_on_with_the_original() {
    let site = Site::new();
    site.weir(&format!("up --dir original {PILOT}"));
    let [passes, errors] = ["passes", "errors"].map(|name| File::create(site.path(name)).unwrap());
    let mut weir = Command::new(WEIR);
    weir.current_dir(&site.0).args("backup --dir original --to backup --follow --json".split(' '));
    let _follower = Background(weir.stdout(passes).stderr(errors).spawn().unwrap());
    let has = |file: &str, words: &str| fs::read_to_string(site.path(file)).unwrap().contains(words);
    until("the first pass", || has("passes", r#""readings":[0]"#));
    site.weir("down --dir original");

    site.copy("original", "copy");
    site.start("copy");
    until("the follower to meet the copy", || has("errors", "nothing was copied: the cluster runs from a copy"));
    site.destroy("copy");

    site.weir("up --dir original");
    site.send("original", "later", 7);
    until("a pass with the later records", || has("passes", r#""readings":[7]"#));
}

#[test]
fn a_tool_that_has_talked_to_a_copy_proves_no_loss_to_the_original() {
    let site = Site::new();
    site.weir(&format!("up --dir original {PILOT}"));
    site.weir("down --dir original");
    site.copy("original", "copy");
    site.start("copy");
    let tool = LocalCluster::open(WEIR, &site.path("copy")).unwrap().config().tool();
    real::run(site.0.path(), async |host| {
        let meta = Meta::join(&host, tool).await;
        assert_eq!(meta.query(ReadClosure).await, Some(Closure::Copy));
        site.destroy("copy");
        site.weir("up --dir original");
        // The original judges what the tool has seen before it says anything of its session.
        tokio::select! {
            _ = meta.ended() => {}
            _ = meta.query(ReadClosure) => {}
        }
    });
    assert!(!site.status("original").to_string().contains("backwards"));
    site.bill("original");
}

#[test]
fn a_copy_that_is_started_together_with_its_original_gets_none_of_its_ports() {
    let site = Site::new();
    site.weir("up --dir original --machines 3 --workers 0 --partitions 1");
    site.weir("down --dir original");
    site.copy("original", "copy");
    // Both commands have looked for the other before either starts anything.
    let [original, copy] = ["original", "copy"].map(|dir| LocalCluster::open(WEIR, &site.path(dir)).unwrap());
    original.start("m1").unwrap();
    let refusal = copy.up().unwrap_err().to_string();
    assert!(refusal.contains("the same cluster runs from another folder") && copy.processes().is_empty(), "{refusal}");
    original.up().unwrap();
    original.down().unwrap();
    copy.start("m1").unwrap();
}
