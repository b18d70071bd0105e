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

fn sales() -> BTreeMap<String, Changes> {
    let column = |modulus| Arc::new(Int32Array::from_iter_values((0..30).map(|it| it % modulus))) as ArrayRef;
    [("sales".into(), Changes { columns: [5, 3, 7].map(column).into(), weights: vec![1; 30] })].into()
}

fn rows(plan: Plan, view: &str) -> Vec<(Vec<u8>, i64)> {
    let changes = &Runner::new(plan).run_epoch(&sales())[view];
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

/// Whether `later` needs no state beyond that of `first`. In any case it must give the rows that it gives by itself.
fn shares(plain: &str, first: &str, later: &str) -> bool {
    let (earlier, text) = (Plan::new(&job(plain, &[("v", first)])).unwrap(), job(plain, &[("v", later)]));
    let plan = sparing(&earlier, &text);
    assert_eq!(rows(plan.clone(), "v"), rows(Plan::new(&text).unwrap(), "v"), "{later}, after {first}, of {plain}");
    state(&plan).is_subset(&state(&earlier))
}

#[test]
fn a_reader_with_a_condition_keeps_its_groups_for_as_long_as_it_needs_no_other_rows() {
    for plain in ["totals", "layered", "joined"] {
        for condition in ["customer < 3", "customer IN (1, 2) AND customer <> 4", "customer > 0 AND 6 / customer > 2"] {
            let first = format!("SELECT * FROM PLAIN WHERE {condition}");
            for later in [
                format!("SELECT customer, total FROM PLAIN WHERE {condition}"),
                format!("SELECT n + 1 AS n FROM PLAIN WHERE {condition} AND total % 100 < 99"),
                format!("SELECT total FROM PLAIN WHERE {condition} UNION ALL SELECT n FROM PLAIN WHERE {condition}"),
            ] {
                assert!(shares(plain, &first, &later), "{later} of {plain}");
            }
        }
        for narrower in ["customer < 3 AND customer > 0", "customer > 0 AND customer < 3"] {
            assert!(shares(plain, "SELECT * FROM PLAIN WHERE customer < 3", &format!("{SOME} WHERE {narrower}")));
        }
    }
}

#[test]
fn a_reader_that_needs_other_rows_does_not_get_groups_that_lack_them() {
    let later = [
        "SELECT total FROM PLAIN",
        "SELECT total FROM PLAIN WHERE customer < 4",
        "SELECT total FROM PLAIN WHERE customer < 3 OR customer = 4",
        "SELECT total FROM PLAIN WHERE NOT customer < 3",
        "SELECT customer FROM PLAIN AS swapped (n, customer) WHERE customer < 30",
        "SELECT total FROM PLAIN WHERE customer < 3 UNION ALL SELECT total FROM PLAIN",
        "SELECT total FROM PLAIN UNION ALL SELECT total FROM PLAIN WHERE customer < 3",
        "SELECT total, (SELECT sum(total) FROM PLAIN) FROM PLAIN WHERE customer < 3",
        "SELECT a.total, b.n FROM PLAIN a LEFT JOIN PLAIN b ON a.customer = b.customer + 2 AND b.customer < 3",
        "SELECT total FROM (SELECT * FROM PLAIN ORDER BY customer DESC LIMIT 3) most WHERE customer < 3",
        "WITH kept AS (SELECT * FROM PLAIN) SELECT n FROM kept WHERE customer < 3 UNION ALL SELECT n FROM kept",
        "SELECT more FROM few UNION ALL SELECT total FROM PLAIN WHERE customer > 2",
    ];
    for later in later {
        for plain in ["totals", "layered"] {
            assert!(!shares(plain, "SELECT * FROM PLAIN WHERE customer < 3", later), "{later} of {plain}");
        }
    }
}

/// Whether a reader of the plain view with these `values` gets its answer from the groups of an earlier one that had no `condition`.
fn answers_on_shared_groups(values: &str, condition: &str) -> bool {
    let job = |reader: &str| {
        format!(
            "CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
            CREATE VIEW shares AS SELECT customer, max(qty), {values} FROM sales GROUP BY 1;
            CREATE MATERIALIZED VIEW v AS SELECT {reader}"
        )
    };
    let (earlier, text) =
        (Plan::new(&job("* FROM shares")).unwrap(), job(&format!("share FROM shares WHERE {condition}")));
    let plan = sparing(&earlier, &text);
    assert_eq!(state(&plan), state(&earlier));
    assert_eq!(rows(plan.clone(), "v"), rows(Plan::new(&text).unwrap(), "v"));
    let mut runner = Runner::new(plan);
    runner.run_epoch(&sales());
    runner.failure("v").is_none()
}

#[test]
fn a_reader_of_shared_groups_computes_no_value_for_a_group_that_it_leaves_out() {
    for condition in ["customer > 0", "customer <> 0 AND share > 1", "customer IN (1, 2) AND kind = 'a' AND max > 0"] {
        assert!(answers_on_shared_groups("sum(cents) / customer AS share, 'a' AS kind", condition), "{condition}");
    }
}

// Expected to fail: known issue V212. A failure belongs to the node of the groups, and not to one of them.
#[test]
#[should_panic(expected = "it fails on a row that it leaves out")]
fn a_reader_of_shared_groups_does_not_fail_on_the_argument_of_an_aggregate_that_it_leaves_out() {
    let answers = answers_on_shared_groups("sum(cents / customer) AS share", "customer > 0");
    assert!(answers, "it fails on a row that it leaves out");
}

// Expected to fail: known issue V211. The planner does not know that one condition implies another.
#[test]
#[should_panic(expected = "it needs the log")]
fn a_reader_whose_condition_is_tightened_keeps_its_groups() {
    let [first, later] = [3, 2].map(|bound| format!("{SOME} WHERE customer < {bound}"));
    assert!(shares("totals", &first, &later), "it needs the log");
}
