//! Once records have expired, no upgrade costs a view a past that the job has.

use std::collections::BTreeSet;

use weir_dialect::Result;
use weir_views::{Past, Plan, Role};

const HEAD: &str = "CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
    CREATE SOURCE refunds (customer INT, qty INT, cents INT) WITH (topic = 'refunds');
    CREATE VIEW totals AS SELECT customer, /* new */ count(*) AS n, sum(qty * cents) AS total FROM sales GROUP BY 1;
    CREATE VIEW refunded AS SELECT customer, count(*) AS n, max(qty), sum(qty * cents) AS total FROM refunds GROUP BY 1;";
const ALL: &str = "SELECT * FROM totals";
const TOTAL: &str = "SELECT customer, total FROM totals";
/// It has the very nodes that `TOTAL` would have by itself.
const RECENT: (&str, &str) = ("recent", "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY 1");

fn job(views: &[(&str, &str)]) -> String {
    views.iter().fold(HEAD.into(), |text, (name, query)| format!("{text} CREATE MATERIALIZED VIEW {name} AS {query};"))
}

fn dropping(earlier: &Plan, text: &str) -> Plan {
    let past =
        Past { partial_topics: ["sales".into()].into(), spares_the_log: true, ..Past::of(vec![earlier.clone()]) };
    Plan::on_state(&past, text).unwrap()
}

fn sparing(earlier: &Plan, text: &str) -> Result<Plan> {
    Plan::on_state(&Past { spares_the_log: true, ..Past::of(vec![earlier.clone()]) }, text)
}

/// The ids of the groups that `view` reads.
fn groups(plan: &Plan, view: &str) -> BTreeSet<u128> {
    let is_needed = plan.needed_by(plan.relations.iter().filter(|it| it.name == view).map(|it| it.node));
    let nodes = plan.nodes.iter().zip(is_needed).filter(|(it, is_needed)| *is_needed && it.inputs.len() == 1);
    nodes.filter(|(it, _)| matches!(it.role(), Role::Keyed)).map(|(it, _)| it.id).collect()
}

/// `owed` has all records, and `recent` lacks some.
fn with_recent() -> Plan {
    let plan = dropping(&Plan::new(&job(&[("owed", ALL)])).unwrap(), &job(&[("owed", ALL), RECENT]));
    assert_eq!(groups(&plan, "recent"), groups(&Plan::new(&job(&[("owed", TOTAL)])).unwrap(), "owed"));
    plan
}

/// The same as 0.2.0 has stored it.
fn unmarked() -> Past {
    let json = String::from_utf8(with_recent().to_bytes()).unwrap().replace(r#","is_partial":true"#, "");
    Past { first_views: ["owed".into()].into(), ..Past::of(vec![Plan::from_bytes(json.as_bytes()).unwrap()]) }
}

#[test]
fn a_view_with_a_new_name_prefers_groups_that_have_all_records() {
    let plan = with_recent();
    let renamed = [("debts", TOTAL), RECENT];
    let both_renamed = [("debts", TOTAL), ("latest", RECENT.1)];
    let added = [("debts", TOTAL), ("owed", ALL), RECENT];
    for views in [&renamed[..], &both_renamed, &added] {
        assert_eq!(groups(&Plan::after(&plan, &job(views)).unwrap(), "debts"), groups(&plan, "owed"), "{views:?}");
    }
    assert_eq!(groups(&Plan::on_state(&unmarked(), &job(&renamed)).unwrap(), "debts"), groups(&plan, "owed"));
}

#[test]
fn a_renamed_view_is_refused_groups_that_lack_records_unless_they_are_its_own() {
    let plan = with_recent();
    let refusal = Plan::after(&plan, &job(&[("debts", RECENT.1), RECENT])).err().unwrap();
    assert!(refusal.message.contains("--drop 'expired records of sales'"), "{refusal}");
    let renamed = Plan::after(&plan, &job(&[("owed", ALL), ("latest", RECENT.1)])).unwrap();
    assert_eq!(groups(&renamed, "latest"), groups(&plan, "recent"));
}

#[test]
fn a_sink_is_refused_a_view_that_lacks_records_which_its_own_has() {
    let text = |view| job(&[("owed", ALL), RECENT]) + &format!("CREATE SINK k FROM {view} WITH (topic = 'out')");
    let [whole, partial] = ["owed", "recent"].map(|view| Plan::after(&with_recent(), &text(view)).unwrap());
    let refusal = Plan::after(&whole, &text("recent")).err().unwrap();
    assert!(refusal.message.contains("--drop 'expired records of sales'"), "{refusal}");
    Plan::after(&partial, &text("owed")).unwrap();
}

#[test]
fn a_changed_view_prefers_its_own_groups_to_those_that_0_2_0_may_have_let_lack_records() {
    let (plan, text) = (with_recent(), job(&[("owed", TOTAL), RECENT]));
    let next = Plan::on_state(&unmarked(), &text).unwrap();
    assert_eq!((groups(&next, "owed"), next.doubts.len()), (groups(&plan, "owed"), 0));
    // Those of a first job lack none, and may be the way out of a failure.
    let next = Plan::on_state(&Past::of(unmarked().plans), &text).unwrap();
    assert_eq!((groups(&next, "owed"), next.doubts.len()), (groups(&plan, "recent"), 0));

    let next = Plan::on_state(&unmarked(), &job(&[("owed", RECENT.1), RECENT])).unwrap();
    assert_eq!(next.doubts, [("sales".into(), "owed".into())].into());
}

#[test]
fn a_changed_view_uses_its_own_groups_together_with_another_views() {
    let returns = ("returns", "SELECT customer, total / n AS mean FROM refunded");
    let plan = Plan::new(&job(&[returns, ("owed", ALL)])).unwrap();
    let net = "SELECT customer, s.total - r.total AS total FROM totals s JOIN refunded r USING (customer)";
    let next = sparing(&plan, &job(&[returns, ("owed", net)])).unwrap();
    assert_eq!(groups(&next, "owed"), &groups(&plan, "owed") | &groups(&plan, "returns"));
}

#[test]
fn a_view_that_also_comes_to_read_the_topic_itself_keeps_its_groups() {
    let plan = Plan::new(&job(&[("owed", ALL)])).unwrap();
    let next = dropping(&plan, &job(&[("owed", &format!("{TOTAL} UNION ALL SELECT customer, cents FROM sales"))]));
    assert_eq!(groups(&next, "owed"), groups(&plan, "owed"));
}

#[test]
fn a_column_that_a_plain_view_gains_costs_no_reader_its_groups() {
    let views = [("report", "SELECT customer, n, total FROM totals"), ("owed", TOTAL)];
    let (inserted, appended) =
        (("/* new */", "max(cents),"), ("AS total FROM sales", "AS total, max(cents) FROM sales"));
    for (total, (old, new)) in [("sum(qty * cents)", inserted), ("sum(cents)", appended)] {
        let job = |views| job(views).replace("sum(qty * cents)", total);
        let plan = Plan::after(&Plan::new(&job(&views[..1])).unwrap(), &job(&views)).unwrap();
        let wider = job(&views).replace(old, new) + "CREATE MATERIALIZED VIEW peaks AS SELECT max FROM totals";
        let next = dropping(&plan, &wider);
        views.iter().for_each(|(view, _)| assert_eq!(groups(&next, view), groups(&plan, "report"), "{view}, {total}"));
    }
}

#[test]
fn a_drop_while_a_view_catches_up_marks_its_groups_as_lacking_records() {
    let stats = ("stats", "SELECT customer, total / n AS mean FROM totals");
    let (first, text) = (Plan::new(&job(&[("owed", TOTAL)])).unwrap(), job(&[("owed", TOTAL), stats]));
    let plans = vec![Plan::after(&first, &text).unwrap()];
    let past = Past { plans, partial_topics: ["sales".into()].into(), ..Past::of(vec![first]) };
    let refusal = Plan::after(&Plan::on_state(&past, &text).unwrap(), &job(&[("owed", ALL), stats])).err().unwrap();
    assert!(refusal.message.contains("--drop 'expired records of sales'"), "{refusal}");
}

#[test]
fn a_view_that_lacks_records_leaves_its_other_groups_to_be_used() {
    let best = ("best", "SELECT customer, max(cents) FROM sales GROUP BY 1");
    let report =
        ("report", "SELECT * FROM totals JOIN (SELECT customer, min(qty) FROM sales GROUP BY 1) m USING (customer)");
    let first = Plan::new(&job(&[("report", ALL), best])).unwrap();
    let second = dropping(&first, &job(&[report, best]));
    let third = sparing(&second, &job(&[report, ("best", TOTAL)])).unwrap();
    assert_eq!(groups(&third, "best"), groups(&first, "report"));
    sparing(&second, &job(&[report, ("best", "SELECT customer, min(qty) FROM sales GROUP BY 1")])).err().unwrap();
}

#[test]
fn a_drop_of_one_topic_does_not_excuse_what_groups_lack_of_another() {
    let both = "SELECT customer, count(*) FROM (SELECT * FROM refunds UNION ALL SELECT * FROM sales) u GROUP BY 1";
    let plan = dropping(&Plan::new(&job(&[("owed", ALL)])).unwrap(), &job(&[("owed", ALL), ("recent", both)]));
    let past = Past { partial_topics: ["refunds".into()].into(), spares_the_log: true, ..Past::of(vec![plan]) };
    let refusal = Plan::on_state(&past, &job(&[("owed", both), ("recent", both)])).err().unwrap();
    assert!(refusal.message.contains("--drop 'expired records of sales'"), "{refusal}");
}

#[test]
fn a_view_of_0_2_0_that_is_renamed_keeps_the_node_of_its_sink() {
    let text = |plain: &str, name: &str| {
        format!(
            "{HEAD} CREATE {plain} VIEW priced AS SELECT customer, qty * cents AS amount, cents / qty AS each FROM sales;
            CREATE MATERIALIZED VIEW {name} AS SELECT amount FROM priced WHERE customer > 1"
        )
    };
    let last = |plan: &Plan| plan.nodes[plan.relations.last().unwrap().node].id;
    // 0.2.0 read a plain view as if it were materialized.
    let plan = Plan::new(&text("MATERIALIZED", "big")).unwrap();
    assert_ne!(last(&Plan::new(&text("", "large")).unwrap()), last(&plan));
    assert_eq!(last(&dropping(&plan, &text("", "large"))), last(&plan));
}

const OWED: (&str, &str) = ("owed", TOTAL);
const MEAN: (&str, &str) = ("recent", "SELECT customer, total / n AS mean FROM totals");
const WIDER: &str = "SELECT customer, total, n FROM totals";
const LARGE: (&str, &str) = ("large", "SELECT qty FROM sales WHERE cents > 5");

/// The views for which an upgrade to `text`, which drops the records of these `topics`, needs `past of VIEW`.
fn losers(earlier: &Plan, text: &str, topics: &[&str]) -> Vec<String> {
    let partial_topics = topics.iter().map(|it| it.to_string()).collect();
    let past = Past { partial_topics, spares_the_log: true, ..Past::of(vec![earlier.clone()]) };
    past.bystanders(&Plan::on_state(&past, text).unwrap()).into_iter().cloned().collect()
}

/// Only the groups of `recent`, which lack records, will do for `WIDER`.
fn with_mean() -> Plan {
    dropping(&Plan::new(&job(&[OWED])).unwrap(), &job(&[OWED, MEAN]))
}

#[test]
fn a_drop_for_a_new_view_moves_no_other_onto_groups_that_lack_records() {
    let plan = with_mean();
    assert_eq!(losers(&plan, &job(&[LARGE, MEAN, ("owed", WIDER)]), &["sales"]), ["owed"]);
    assert!(losers(&plan, &job(&[MEAN, ("owed", WIDER)]), &["sales"]).is_empty());
    assert!(losers(&plan, &job(&[LARGE, MEAN, OWED, ("more", WIDER)]), &["sales"]).is_empty());
}

#[test]
fn a_rename_beside_a_removal_moves_no_view_onto_groups_that_lack_records() {
    let plan = with_mean();
    assert_eq!(losers(&plan, &job(&[("debts", WIDER)]), &[]), ["debts"]);
    assert!(losers(&plan, &job(&[("debts", TOTAL)]), &[]).is_empty());
    assert!(losers(&plan, &job(&[OWED, ("latest", MEAN.1)]), &[]).is_empty());
}

#[test]
fn a_view_that_is_changed_to_end_in_an_old_node_is_changed() {
    let (big, all) = (("big", "SELECT * FROM sales WHERE cents > 5"), ("big", "SELECT * FROM sales"));
    let plan = Plan::new(&job(&[big])).unwrap();
    assert_eq!(losers(&plan, &job(&[all, LARGE]), &["sales"]), ["big"]);
    assert!(losers(&plan, &job(&[all]), &["sales"]).is_empty());
    assert!(losers(&plan, &job(&[big, LARGE, OWED]), &["sales"]).is_empty());

    let swapped = ("big", "SELECT customer, qty AS cents, cents AS qty FROM sales WHERE cents > 5");
    assert_eq!(losers(&plan, &job(&[swapped, LARGE]), &["sales"]), ["big"]);
}

#[test]
fn a_drop_for_a_new_sink_costs_no_view_its_past() {
    let sink = "CREATE SINK k FROM large WITH (topic = 'out')";
    let (plan, changed) = (Plan::new(&job(&[LARGE, OWED])).unwrap(), job(&[LARGE, ("owed", WIDER)]) + sink);
    assert_eq!(losers(&plan, &changed, &["sales"]), ["owed"]);
    let with_sink = job(&[LARGE, OWED]) + sink;
    assert!(losers(&plan, &with_sink, &["sales"]).is_empty());
    assert!(losers(&Plan::new(&with_sink).unwrap(), &changed, &["sales"]).is_empty());
}

#[test]
fn a_rename_beside_a_removal_prefers_whole_groups_to_those_of_0_2_0() {
    let next = Plan::on_state(&unmarked(), &job(&[("debts", TOTAL)])).unwrap();
    assert_eq!((groups(&next, "debts"), next.doubts.len()), (groups(&with_recent(), "owed"), 0));
    let next = Plan::on_state(&unmarked(), &job(&[("debts", RECENT.1)])).unwrap();
    assert_eq!(next.doubts, [("sales".into(), "debts".into())].into());
    assert!(Plan::on_state(&unmarked(), &job(&[("owed", ALL), ("latest", RECENT.1)])).unwrap().doubts.is_empty());
}

#[test]
fn a_new_view_prefers_whole_groups_to_those_of_0_2_0() {
    let next = Plan::on_state(&unmarked(), &job(&[("owed", ALL), RECENT, ("copy", TOTAL)])).unwrap();
    assert_eq!(groups(&next, "copy"), groups(&with_recent(), "owed"));
}

#[test]
fn with_a_drop_a_changed_view_prefers_groups_that_lack_records_to_the_log() {
    let job = |owed| job(&[("report", ALL), ("owed", owed)]).replace("/* new */", "max(cents),");
    let first = Plan::new(&job(TOTAL).replacen("cents INT)", "cents INT, note TEXT)", 1)).unwrap();
    let plan = dropping(&first, &job(TOTAL));
    assert_ne!(groups(&plan, "owed"), groups(&plan, "report"));
    assert_eq!(groups(&dropping(&plan, &job(WIDER)), "owed"), groups(&plan, "report"));
}
