//! Voters and clients on real sockets and real disks.

use std::time::Duration;

use crate::common::RealVoters;
use weir_catalog::counter::{Count, Increment};
use weir_catalog::sessions::{ListSessions, Role};
use weir_meta::{Ended, Identity, Meta};
use weir_runtime::{Host, real};

fn check(voters: usize, story: impl AsyncFnOnce(&Host, &mut RealVoters)) {
    let mut voters = RealVoters::start(voters);
    // A store's session leaves a bookmark there, which a later run would refuse as another store's.
    let folder = tempfile::tempdir().unwrap();
    real::run(folder.path(), async |host| {
        host.timeout(Duration::from_secs(120), story(&host, &mut voters)).await.expect("the story stalled");
    });
}

#[test]
fn commands_apply_once_through_the_loss_of_the_leader_and_its_disk() {
    check(5, async |host, voters| {
        let meta = Meta::join(host, voters.tool()).await;
        for round in 0..3 {
            let count = async {
                for step in 1..=50 {
                    assert_eq!(meta.execute(Increment).await, round * 50 + step);
                }
            };
            let leader = whole(host, &meta).await;
            let wipe = async {
                host.sleep(Duration::from_millis(5)).await;
                voters.wipe_and_restart(leader);
            };
            futures::join!(count, wipe);
        }
        whole(host, &meta).await;
        assert_eq!(meta.query(Count).await, 150);
    });
}

#[test]
fn a_second_run_of_a_node_ends_the_first_and_a_watcher_hears_of_it() {
    check(1, async |host, voters| {
        let identity = Identity { role: Role::Store, machine: "m1".into(), ..voters.tool() };
        let (watcher, first) = (Meta::join(host, voters.tool()).await, Meta::join(host, identity.clone()).await);
        let stores = ListSessions { role: Some(Role::Store) };
        let before = watcher.query(stores.clone()).await;
        let (after, second) = futures::join!(watcher.watch(stores, &before), Meta::join(host, identity));
        assert_eq!(after.iter().map(|session| session.id).collect::<Vec<_>>(), [second.session()]);
        assert_eq!(first.ended().await, Ended::Expired(first.session()));
    });
}

/// Waits until every voter has caught up, and returns the leader's slot.
async fn whole(host: &Host, meta: &Meta) -> usize {
    loop {
        let statuses = meta.voters().status(Duration::from_secs(1)).await;
        let leader = statuses.iter().position(|status| status.is_some_and(|status| status.is_leader));
        match leader {
            Some(leader) if statuses.iter().all(|status| status.is_some_and(|status| !status.is_catching_up)) => {
                return leader;
            }
            _ => host.sleep(Duration::from_millis(50)).await,
        }
    }
}
