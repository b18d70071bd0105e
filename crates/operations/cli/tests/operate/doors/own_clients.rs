//! Weir's commands, on a secured cluster that runs the billing job.

use std::process::{Command, Output};
use std::time::Duration;

use weir_clients::block_on;

use super::wire::Wire;
use super::{PATIENCE, Secured, postgres};
use crate::command::{WEIR, fail, succeed};

#[test]
fn a_secured_cluster_bills_what_a_producer_sends_and_a_reader_checks() {
    let cluster = Secured::start(2);
    let dir = cluster.0.dir();
    let login = |user| format!("--user {user} --password-file credentials/passwords/{user}");
    let load = "load --meters 200 --seconds 20 --speed 0";
    fail(dir, &format!("{load} --dir . {}", login("reader")), "Grant this user the right to produce");
    fail(dir, &format!("{load} --dir . --user producer --password-file credentials/passwords/admin"), "wrong user or");
    let broker = &cluster.0.kafka()[0];
    succeed(dir, &format!("{load} --kafka {broker} --authority-file credentials/authority.pem {}", login("producer")));
    fail(dir, &format!("verify --dir . {}", login("producer")), "Read on the topic");
    succeed(dir, &format!("verify --dir . {}", login("reader")));
    succeed(dir, "verify --dir . --from-start");

    let logs = cluster.0.log_tails(usize::MAX);
    assert!(logs.contains("refused a login"));
    assert!(["admin", "producer", "reader"].iter().all(|user| !logs.contains(&cluster.password(user))));
}

#[test]
fn a_secured_cluster_can_be_measured() {
    let cluster = Secured::start(1);
    let mut measure = Command::new(WEIR);
    measure.args("measure --no-load --seconds 1 --dir".split(' ')).arg(cluster.0.dir());
    let Output { status, stderr, .. } = measure.output().unwrap();
    let progress = String::from_utf8(stderr).unwrap();
    assert!(status.success() && progress.contains("1 machines, 1 workers"), "{progress}");
}

#[test]
fn a_user_can_be_added_and_removed_while_the_cluster_runs() {
    let cluster = Secured::start(0);
    let dir = cluster.0.dir();
    let password = succeed(dir, "user add ann --rights read,produce");
    fail(dir, "user add ann --rights read", "--replace");
    assert!(succeed(dir, "user list").lines().any(|line| line.split_whitespace().eq(["ann", "produce,read"])));
    block_on(async |host| {
        let settings = format!("user=ann password={}", password.trim());
        let (ledger, mut log) = (postgres::connect(&cluster, &settings).await.unwrap(), Wire::stranger(&cluster).await);
        log.log_in("ann", password.trim()).await.unwrap();
        assert!(log.is_served().await && ledger.simple_query("SELECT 1").await.is_ok());

        succeed(dir, "user remove ann");
        let both_end = async {
            while log.is_served().await || ledger.simple_query("SELECT 1").await.is_ok() {
                host.sleep(Duration::from_millis(50)).await;
            }
        };
        host.timeout(PATIENCE, both_end).await.unwrap();
        assert!(postgres::connect(&cluster, &settings).await.is_err());

        std::fs::write(dir.join("credentials/m1/users.toml"), "broken").unwrap();
        assert!(Wire::user(&cluster, "reader").await.is_served().await);
    });
    assert!(cluster.0.log_tails(usize::MAX).contains("the users stay as they were"));
}
