//! A new or changed reader of a plain view builds on the state that earlier readers have left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int32Array};
use weir_views::{Changes, Past, Plan, Role, Rows, Runner};

const VIEWS: &str = "CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
    CREATE VIEW priced AS SELECT customer, qty, qty * cents AS amount FROM sales;
    CREATE VIEW totals AS SELECT customer, count(*) AS n, max(qty), sum(qty * cents) AS total FROM sales GROUP BY 1;
    CREATE VIEW layered AS SELECT customer, count(*) AS n, max(qty), sum(amount) AS total FROM priced WHERE qty > 1 GROUP BY 1;
    CREATE VIEW joined AS SELECT a.customer, a.qty AS n, b.qty AS max, a.cents * b.cents AS total
        FROM sales a JOIN sales b USING (customer);";
const SOME: &str = "SELECT customer, n, total FROM PLAIN";

fn job(plain: &str, readers: &[(&str, &str)]) -> String {
    let readers = readers.iter().map(|(name, query)| format!("CREATE MATERIALIZED VIEW {name} AS {query};"));
    let few = "CREATE VIEW few AS SELECT customer, total + 1 AS more FROM PLAIN WHERE customer < 3;";
    format!("{VIEWS} {few} {}", String::from_iter(readers)).replace("PLAIN", plain)
}

fn sparing(earlier: &Plan, text: &str) -> Plan {
    Plan::on_state(&Past { spares_the_log: true, ..Past::of(vec![earlier.clone()]) }, text).unwrap()
}

fn state(plan: &Plan) -> BTreeSet<u128> {
    plan.nodes.iter().filter(|node| matches!(node.role(), Role::Keyed)).map(|node| node.id).collect()
}

fn rows(plan: Plan, view: &str) -> Vec<(Vec<u8>, i64)> {
    let column = |modulus| Arc::new(Int32Array::from_iter_values((0..30).map(|it| it % modulus))) as ArrayRef;
    let sales = Changes { columns: [5, 3, 7].map(column).into(), weights: vec![1; 30] };
    let changes = &Runner::new(plan).run_epoch(&BTreeMap::from([("sales".into(), sales)]))[view];
    assert!(!changes.is_empty());
    let rows = Rows::encode(&changes.columns, changes.len());
    changes.weights.iter().enumerate().map(|(at, &weight)| (rows.get(at).to_vec(), weight)).collect()
}

#[test]
fn a_reader_that_needs_less_than_an_earlier_one_needs_no_new_state() {
    let later = [
        "SELECT customer, total FROM PLAIN",
        "SELECT customer, total FROM PLAIN WHERE customer < 3",
        "SELECT d FROM PLAIN AS renamed (a, b, c, d) WHERE b > 1",
        "SELECT * FROM few",
        "WITH kept AS (SELECT total FROM PLAIN WHERE customer = 1) SELECT * FROM kept UNION ALL SELECT * FROM kept",
    ];
    for plain in ["totals", "layered", "joined"] {
        for first in ["SELECT * FROM PLAIN", SOME] {
            let mut plan = Plan::new(&job(plain, &[("v", first)])).unwrap();
            let before = state(&plan);
            for query in later {
                let text = job(plain, &[("v", query)]);
                plan = sparing(&plan, &text);
                assert_eq!(state(&plan), before, "{query}, after {first}, of {plain}");
                assert_eq!(rows(plan.clone(), "v"), rows(Plan::new(&text).unwrap(), "v"), "{query} of {plain}");
            }
        }
    }
}

#[test]
fn a_reader_that_needs_more_gets_it() {
    let (earlier, text) =
        (job("totals", &[("v", SOME)]), job("totals", &[("v", SOME), ("w", "SELECT max FROM PLAIN")]));
    let plan = sparing(&Plan::new(&earlier).unwrap(), &text);
    assert_eq!(rows(plan, "w"), rows(Plan::new(&text).unwrap(), "w"));
}

#[test]
fn a_view_that_comes_back_from_the_reserve_has_the_nodes_that_it_had() {
    let (all, some) = (("v", "SELECT * FROM PLAIN"), ("w", SOME));
    let text = job("totals", &[all, some]);
    let good = Plan::after(&Plan::new(&job("totals", &[all])).unwrap(), &text).unwrap();
    let plans = [Plan::after(&good, &text.replace("qty * cents", "cents / qty")).unwrap(), good];
    assert_eq!(state(&Plan::on_state(&Past::of(plans.to_vec()), &text).unwrap()), state(&plans[1]));
    assert_ne!(state(&Plan::after(&plans[0], &text).unwrap()), state(&plans[1]));
}

#[test]
fn a_view_that_has_all_records_never_moves_to_groups_that_lack_some() {
    let (first, all) = (Plan::new(&job("totals", &[("v", SOME)])).unwrap(), ("w", "SELECT * FROM PLAIN"));
    let past = Past { partial_topics: ["sales".into()].into(), ..Past::of(vec![first.clone()]) };
    let second = Plan::on_state(&past, &job("totals", &[("v", SOME), all])).unwrap();
    let text = job("totals", &[("v", &format!("{SOME} WHERE customer < 3")), all]);
    assert_eq!(state(&Plan::after(&second, &text).unwrap()).len(), 2, "it must need the log");
    assert_eq!(state(&sparing(&second, &text)), state(&second));
    assert!(state(&second).is_superset(&state(&first)));
    let refusal = Plan::after(&second, &job("totals", &[("v", all.1), all])).err().unwrap();
    assert!(refusal.message.contains("--drop 'expired records of sales'"), "{refusal}");
}
