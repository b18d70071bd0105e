//! The job, without a cluster.

use weir_testing::TestCluster;

async fn move_stock(cluster: &TestCluster, item: &str, change: i32) {
    cluster.send("movements", item, format!(r#"{{"item": "{item}", "change": {change}}}"#)).await;
}

#[test]
fn stock_follows_movements_in_order_through_crashes() {
    weir_testing::run(weir_stock::stock, async |cluster| {
        move_stock(cluster, "fuse", 10).await;
        move_stock(cluster, "lamp", 1).await;
        assert_eq!(cluster.rows("stock").await, ["fuse 10", "lamp 1"]);

        move_stock(cluster, "lamp", -1).await;
        move_stock(cluster, "fuse", -11).await;
        cluster.crash_a_machine();
        move_stock(cluster, "fuse", -4).await;
        cluster.send("movements", "fuse", "four more").await;

        assert_eq!(cluster.rows("stock").await, ["fuse 6"]);
        let refusals = cluster.rows("refusals").await;
        assert!(
            matches!(&refusals[..], [one, other] if one.ends_with("1 not in stock") && other.ends_with("3 unreadable"))
        );
    });
}

#[test]
fn a_movement_that_is_stored_twice_counts_once_if_it_has_an_id() {
    weir_testing::run(weir_stock::stock, async |cluster| {
        let delivery = r#"{"item": "fuse", "change": 10, "id": "d1"}"#;
        let sale = r#"{"item": "fuse", "change": -7, "id": 1}"#;
        cluster.send_all("movements", [delivery, sale, delivery].map(|movement| ("fuse", movement))).await;
        cluster.crash_a_machine();
        cluster.send("movements", "fuse", sale).await;
        move_stock(cluster, "fuse", 1).await;
        move_stock(cluster, "fuse", 1).await;

        assert_eq!(cluster.rows("stock").await, ["fuse 5"]);
        assert!(cluster.rows("refusals").await.is_empty());
    });
}
