//! A plan depends only on its file, and the readers of a plain view share its state if it has an index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int32Array};
use weir_views::{Changes, Plan, Role, Rows, Runner};

const VIEWS: &str = "CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
    CREATE VIEW priced AS SELECT customer, qty, qty * cents AS amount FROM sales;
    CREATE VIEW totals AS SELECT customer, count(*) AS n, max(qty), sum(qty * cents) AS total FROM sales GROUP BY 1;
    CREATE VIEW layered AS SELECT customer, count(*) AS n, max(qty), sum(amount) AS total FROM priced WHERE qty > 1 GROUP BY 1;
    CREATE VIEW joined AS SELECT a.customer, a.qty AS n, b.qty AS max, a.cents * b.cents AS total
        FROM sales a JOIN sales b USING (customer);";
const READERS: [&str; 6] = [
    "SELECT * FROM PLAIN WHERE customer < 3",
    "SELECT customer, total FROM PLAIN",
    "SELECT customer, total FROM PLAIN WHERE customer < 2",
    "SELECT d FROM PLAIN AS renamed (a, b, c, d) WHERE b > 1",
    "SELECT * FROM few",
    "WITH kept AS (SELECT total FROM PLAIN WHERE customer = 1) SELECT * FROM kept UNION ALL SELECT * FROM kept",
];

fn job(plain: &str, query: &str) -> String {
    let few = "CREATE VIEW few AS SELECT customer, total + 1 AS more FROM PLAIN WHERE customer < 3;";
    format!("{VIEWS} {few} CREATE MATERIALIZED VIEW v AS {query};").replace("PLAIN", plain)
}

fn indexed(plain: &str, query: &str) -> String {
    format!("{} CREATE INDEX ON {plain}", job(plain, query))
}

fn state(plan: &Plan) -> BTreeSet<u128> {
    plan.nodes.iter().filter(|node| matches!(node.role(), Role::Keyed)).map(|node| node.id).collect()
}

fn rows(plan: Plan) -> Vec<(Vec<u8>, i64)> {
    let column = |modulus| Arc::new(Int32Array::from_iter_values((0..30).map(|it| it % modulus))) as ArrayRef;
    let sales = Changes { columns: [5, 3, 7].map(column).into(), weights: vec![1; 30] };
    let changes = &Runner::new(plan).run_epoch(&BTreeMap::from([("sales".into(), sales)]))["v"];
    assert!(!changes.is_empty());
    let rows = Rows::encode(&changes.columns, changes.len());
    changes.weights.iter().enumerate().map(|(at, &weight)| (rows.get(at).to_vec(), weight)).collect()
}

#[test]
fn a_changed_view_has_the_nodes_that_it_would_have_in_a_first_job() {
    for plain in ["totals", "layered", "joined"] {
        let earlier = Plan::new(&job(plain, "SELECT * FROM PLAIN")).unwrap();
        for text in READERS.map(|query| job(plain, query)) {
            assert_eq!(state(&Plan::after(&earlier, &text).unwrap()), state(&Plan::new(&text).unwrap()), "{text}");
        }
    }
}

#[test]
fn every_reader_of_an_indexed_view_builds_on_the_same_state_and_gives_the_same_rows_as_without() {
    for plain in ["totals", "layered", "joined"] {
        let unread = Plan::new(&indexed(plain, "SELECT 1 AS one")).unwrap();
        assert!(!state(&unread).is_empty());
        for query in READERS {
            let plan = Plan::new(&indexed(plain, query)).unwrap();
            assert_eq!(state(&plan), state(&unread), "{query} of {plain}");
            assert_eq!(rows(plan), rows(Plan::new(&job(plain, query)).unwrap()), "{query} of {plain}");
        }
    }
}

#[test]
fn an_index_is_advised_only_if_the_job_has_all_that_it_would_keep() {
    let advice = |first: &str, later: &str| {
        let plan = Plan::after(&Plan::new(first).unwrap(), &job("totals", later)).unwrap();
        plan.relation("v").unwrap().free_index.clone()
    };
    // 0.2.0 read a plain view as if it had an index.
    for whole in [job("totals", "SELECT * FROM PLAIN"), indexed("totals", READERS[0])] {
        assert_eq!(advice(&whole, READERS[1]).as_deref(), Some("totals"));
    }
    assert_eq!(advice(&job("totals", READERS[0]), READERS[1]), None);
}

#[test]
fn an_index_that_could_keep_nothing_is_refused() {
    for (index, words) in [
        ("ON priced", "Make it a materialized view"),
        ("ON v", "is no plain view"),
        ("ON sales", "is no plain view"),
        ("ON nothing", "is no plain view"),
        ("named ON totals (customer)", "Write CREATE INDEX ON view"),
    ] {
        let error = Plan::new(&format!("{} CREATE INDEX {index}", job("totals", READERS[0]))).err().unwrap();
        assert!(error.message.contains(words), "{error}");
    }
}
