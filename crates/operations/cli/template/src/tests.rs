//! The job on five simulated machines: the real engine, log and ledger, in virtual time.

use weir_testing::TestCluster;

async fn pay(cluster: &TestCluster, account: &str, cents: i32) {
    let payment = format!(r#"{{"account": "{account}", "cents": {cents}}}"#);
    cluster.send("payments", account, payment).await;
}

#[test]
fn each_payment_counts_once_through_crashes() {
    weir_testing::run(crate::job, async |cluster| {
        pay(cluster, "ada", 1000).await;
        pay(cluster, "bob", 300).await;
        assert_eq!(cluster.rows("balances").await, ["ada 1000", "bob 300"]);

        pay(cluster, "ada", -250).await;
        cluster.crash_a_machine();
        cluster.send("payments", "bob", "not JSON").await;
        cluster.crash_a_machine();
        pay(cluster, "bob", -500).await;

        assert_eq!(cluster.rows("balances").await, ["ada 750", "bob -200"]);
        assert_eq!(cluster.rows("rejects").await.len(), 1);
    });
}

#[test]
fn a_payment_that_is_sent_twice_counts_once_if_it_has_an_id() {
    weir_testing::run(crate::job, async |cluster| {
        let payment = r#"{"account": "ada", "id": "p1", "cents": 1000}"#;
        cluster.send("payments", "ada", payment).await;
        cluster.crash_a_machine();
        cluster.send("payments", "ada", payment).await;
        assert_eq!(cluster.rows("balances").await, ["ada 1000"]);
    });
}
