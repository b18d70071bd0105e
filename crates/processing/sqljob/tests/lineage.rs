//! The ledger is told since when each view has been what it is.

use weir_simulator::check_seeds;
use weir_sql::views::read_directory;
use weir_sqljob::Order;

use crate::trial::{Trial, plan, settings};

#[test]
fn a_view_is_known_as_changed_by_an_upgrade_that_comes_before_any_checkpoint_of_cluster_version_2() {
    check_seeds(0..1, async |simulation| {
        let old = "CREATE SOURCE debts (id BIGINT PRIMARY KEY) WITH (topic = 'debts');
            CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM debts;
            CREATE MATERIALIZED VIEW changed AS SELECT id FROM debts WHERE id > 0";
        let (statements, job) = plan(old, &[]);
        let trial = Trial::running(&simulation, settings(), statements, job, Some(Order::Arrival)).await;
        let before = trial.settle().await;
        trial.order.set(None);
        trial.upgrade(&old.replace("> 0", "> 9")).await.unwrap();
        trial.settle().await;
        let views = read_directory(&trial.snapshot().await).await.unwrap().unwrap();
        let changed_in = |name: &str| views.iter().find(|view| view.name == name).unwrap().changed_in;
        assert_eq!(changed_in("kept"), None);
        assert!(changed_in("changed") > Some(before.0), "a follower would miss its deletions");
    });
}
