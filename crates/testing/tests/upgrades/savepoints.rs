//! What a savepoint holds.

use std::cell::Cell;
use std::time::Duration;

use weir_engine::stored;
use weir_simulator::{Process, check_seeds};
use weir_testing::{TestCluster, run};

use super::job::{NUMBERS, send_round, version};
use super::{count_of, pause, strike};

#[test]
fn a_savepoint_holds_all_that_was_acknowledged_before_it_was_asked_for() {
    check_seeds(0..30, async |simulation| {
        let (cluster, rounds) = (&TestCluster::on(simulation, version(0)).await, &Cell::new(0));
        let operator = async |who: &str| {
            for turn in 0..6 {
                pause(cluster, 1000).await;
                send_round(cluster).await;
                rounds.set(rounds.get() + 1);
                let (name, acknowledged) = (format!("{who}-{turn}"), rounds.get());
                cluster.take_savepoint(&name).await.unwrap();
                for number in 0..NUMBERS {
                    let (_, count) = count_of(cluster, number, Some(&name)).await;
                    assert!(count >= acknowledged, "`{name}` has {count} of {acknowledged} rounds");
                }
            }
        };
        let fault = async {
            pause(cluster, 4000).await;
            strike(cluster).await;
        };
        futures::join!(operator("one"), operator("other"), fault);
    });
}

#[test]
fn the_latest_checkpoint_can_be_kept_while_the_job_cannot_read_on() {
    run(version(0), async |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        let all = cluster.machines().iter().flat_map(|machine| machine.processes());
        let workers = Vec::from_iter(all.filter(|process| process.name().starts_with("worker")));
        workers.iter().for_each(Process::stop);
        send_round(cluster).await;
        let tool = cluster.tool();
        assert!(tool.host.timeout(Duration::from_secs(5), stored::take_savepoint(&tool.meta, "kept")).await.is_err());
        stored::keep_latest_checkpoint(&tool.meta, "kept").await.unwrap();
        workers.iter().for_each(Process::start);
        cluster.commit().await;
        tool.host.sleep(Duration::from_secs(120)).await;
        assert_eq!(count_of(cluster, 0, Some("kept")).await.1, 1);
    });
}
