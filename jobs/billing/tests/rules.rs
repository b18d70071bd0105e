//! The rules of `docs/billing.md`, one at a time, with answers worked out by hand.

use weir::Settings;
use weir_billing::billing;
use weir_testing::{TestCluster, run, run_with};

/// 2027-01-01T00:00:00Z.
const NEW_YEAR: i64 = 1_798_761_600;
const DAY: i64 = 86_400;

async fn reading(cluster: &TestCluster, at: i64, milli_wh: i64) {
    cluster.set_time_ms((NEW_YEAR + DAY) * 1000);
    cluster.send("readings", "17", format!(r#"{{"meter":17,"at":{},"milli_wh":{milli_wh}}}"#, NEW_YEAR + at)).await;
}

async fn contract(cluster: &TestCluster, from: i64, until: i64, account: i64) {
    let (from, until) = (NEW_YEAR + from, NEW_YEAR + until);
    let value = format!(r#"{{"meter":17,"from":{from},"until":{until},"account":{account},"tariff":3}}"#);
    cluster.send("contracts", "17", value).await;
}

async fn price(cluster: &TestCluster, from: i64, until: i64, price: i64) {
    let (from, until) = (NEW_YEAR + from, NEW_YEAR + until);
    cluster.send("prices", "3", format!(r#"{{"tariff":3,"from":{from},"until":{until},"price":{price}}}"#)).await;
}

/// The topic and the reason of each reject, in order of topic and offset.
async fn rejects(cluster: &TestCluster) -> Vec<String> {
    let mut rows: Vec<Vec<String>> =
        cluster.rows("rejects").await.iter().map(|row| row.split(' ').map(String::from).collect()).collect();
    rows.sort_by_key(|cells| (cells[0].clone(), cells[2].parse::<i64>().unwrap()));
    rows.iter().map(|cells| format!("{} {}", cells[0], cells[3])).collect()
}

#[test]
fn a_reading_is_held_until_both_its_contract_and_its_price_have_come() {
    run(billing, async |cluster| {
        reading(cluster, 0, 2780).await;
        contract(cluster, 0, DAY, 5).await;
        assert_eq!(cluster.rows("held").await, ["17 1 2780"]);
        assert!(cluster.rows("bills").await.is_empty());

        cluster.crash_a_machine();
        price(cluster, 0, 900, 245_000).await;
        assert_eq!(cluster.rows("held").await, ["17 0 0"]);
        assert_eq!(cluster.rows("bills").await, ["5 202701 1 2780 0.000681100000 0.000681100000"]);
    });
}

#[test]
fn a_late_reading_rewrites_its_interval_and_is_billed_in_its_own_month() {
    run(billing, async |cluster| {
        contract(cluster, -DAY, 0, 4).await;
        contract(cluster, 0, DAY, 5).await;
        price(cluster, -DAY, DAY, -1_000_000).await;
        reading(cluster, -10, 1000).await;
        reading(cluster, 0, 7).await;
        assert_eq!(cluster.rows("intervals").await, [format!("17 {} 1 1000", NEW_YEAR - 900)]);

        cluster.crash_a_machine();
        reading(cluster, -10, 9999).await;
        reading(cluster, -900, 500).await;
        assert_eq!(cluster.rows("intervals").await, [format!("17 {} 2 1500", NEW_YEAR - 900)]);
        assert_eq!(rejects(cluster).await, ["readings duplicate"]);
        let bills = ["4 202612 2 1500 -0.001500000000 -0.000500000000", "5 202701 1 7 -0.000007000000 -0.000007000000"];
        assert_eq!(cluster.rows("bills").await, bills);
    });
}

#[test]
fn every_limit_lies_exactly_where_the_specification_puts_it() {
    run(billing, async |cluster| {
        reading(cluster, DAY + 310, 1).await;
        reading(cluster, DAY + 300, 100_000_000).await;
        reading(cluster, DAY + 290, -100_000_001).await;
        reading(cluster, DAY - 35 * DAY, 1).await;
        reading(cluster, DAY - 35 * DAY - 10, 1).await;
        reading(cluster, 5, 1).await;
        contract(cluster, 0, 1800, 5).await;
        contract(cluster, 900, 2700, 5).await;
        contract(cluster, -900, 0, 5).await;
        price(cluster, 0, 900, 1_000_000_001).await;
        price(cluster, 0, 900, 1_000_000_000).await;
        price(cluster, -900, 1800, 1).await;
        let readings = ["future", "out_of_range", "too_late", "malformed"].map(|reason| format!("readings {reason}"));
        let others = ["contracts overlap", "prices out_of_range", "prices overlap"].map(String::from);
        assert_eq!(rejects(cluster).await, [&others[..], &readings].concat());
        assert_eq!(cluster.rows("held").await, ["17 2 100000001"]);
    });
}

#[test]
fn only_strict_json_is_a_reading() {
    let good: [&[u8]; 3] = [
        b" {\"at\":0 , \"milli_wh\":1,\r\n\"meter\":9223372036854775807}\t",
        br#"{"\u006deter":1,"at":0,"milli_wh":1}"#,
        br#"{"meter":2,"at":0,"x":[1e999,{"meter":"\n"}],"milli_wh":1,"x":null}"#,
    ];
    let bad: [&[u8]; 12] = [
        b"",
        b"[3,0,1]",
        b"\xef\xbb\xbf{\"meter\":3,\"at\":0,\"milli_wh\":1}",
        b"\x0c{\"meter\":3,\"at\":0,\"milli_wh\":1}",
        b"{\"meter\":3,\"at\":0,\"milli_wh\":1,\"x\":\"\xff\"}",
        br#"{"meter":3,"at":0,"milli_wh":1} x"#,
        br#"{"meter":3,"at":0,"milli_wh":1,}"#,
        br#"{"meter":3,"meter":3,"at":0,"milli_wh":1}"#,
        br#"{"meter":03,"at":0,"milli_wh":1}"#,
        br#"{"meter":3,"at":0,"milli_wh":1e0}"#,
        br#"{"meter":-3,"at":0,"milli_wh":1}"#,
        br#"{"meter":3,"at":4294967300,"milli_wh":1}"#,
    ];
    run(billing, async move |cluster| {
        cluster.send_all("readings", good.iter().chain(&bad).map(|value| ("k", value))).await;
        assert_eq!(cluster.rows("held").await, ["1 1 1", "2 1 1", "9223372036854775807 1 1"]);
        assert_eq!(rejects(cluster).await, vec!["readings malformed"; bad.len()]);
    });
}

/// Each meter has a tariff of its own. Its held usage, its contracts and its prices are all large, and the meters take turns.
#[test]
fn usage_is_priced_once_though_what_one_epoch_needs_does_not_fit_in_memory() {
    const METERS: i64 = 40;
    const INTERVALS: i64 = 600;
    async fn send(cluster: &TestCluster, topic: &str, places: std::ops::Range<i64>) {
        let record = |(id, from): (i64, i64)| {
            let period = format!(r#""from":{from},"until":{}"#, from + 900);
            let value = match topic {
                "readings" => format!(r#"{{"meter":{id},"at":{from},"milli_wh":1000}}"#),
                "contracts" => format!(r#"{{"meter":{id},{period},"account":5,"tariff":{id}}}"#),
                _ => format!(r#"{{"tariff":{id},{period},"price":1000000}}"#),
            };
            (id.to_string(), value)
        };
        let turns = places.flat_map(|place| (0..METERS).map(move |id| (id, NEW_YEAR + 900 * place)));
        cluster.send_all(topic, turns.map(record)).await;
    }
    let orders =
        [["readings", "contracts", "prices"], ["prices", "readings", "contracts"], ["contracts", "prices", "readings"]];
    for order in orders {
        let settings = Settings { workers: 2, partitions: 2, memory_budget: 64 << 10, ..Settings::default() };
        run_with(settings, billing, async move |cluster| {
            cluster.set_time_ms((NEW_YEAR + 30 * DAY) * 1000);
            // No price ever comes for the last interval.
            for topic in order {
                send(cluster, topic, 0..INTERVALS + i64::from(topic != "prices")).await;
                cluster.commit().await;
            }
            cluster.crash_a_machine();
            send(cluster, "readings", INTERVALS + 1..INTERVALS + 2).await;
            let mut held = Vec::from_iter((0..METERS).map(|meter| format!("{meter} 2 2000")));
            held.sort();
            assert_eq!(cluster.rows("held").await, held);
            let bills = cluster.rows("bills").await;
            assert!(bills.len() == 1 && bills[0].starts_with("5 202701 24000 24000000 24.000000000000 "), "{bills:?}");
            assert!(rejects(cluster).await.is_empty());
        });
    }
}
