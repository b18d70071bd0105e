//! A stored plan and its operators' entries last from release to release, and an upgrade keeps what has not changed.
//!
//! `format-1.json` is a plan of `stored.sql`, and `format-1.entries` its state after [`run`]. They are released, and never change:
//! raise `FORMAT`, and go on reading these. `WEIR_RENEW_SAMPLES=1` writes the files that a new format lacks.

use std::collections::BTreeSet;
use std::path::Path;

use weir_views::{Changes, Plan, Position, Runner};

use crate::records::Job;

const TEXT: &str = include_str!("stored.sql");

fn sample(name: &str, renewed: impl FnOnce() -> String) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/views").join(name);
    if std::env::var_os("WEIR_RENEW_SAMPLES").is_some() && !path.exists() {
        std::fs::write(&path, renewed()).unwrap();
    }
    std::fs::read_to_string(path).unwrap()
}

/// Without its list of readers, which format 1 lacked, and which no node depends on.
fn json(plan: &Plan) -> String {
    let mut plan = plan.clone();
    plan.readers = None;
    String::from_utf8(plan.to_bytes()).unwrap().replace("{\"id\"", "\n{\"id\"") + "\n"
}

/// Checks the answers, and gives the state.
fn run(plan: Plan) -> String {
    let mut job = Job::new(plan);
    let event =
        |it| format!(r#"{{"id":"e{it}","customer":{},"units":{it},"used_at":"2027-01-01T{it:02}:30:00Z"}}"#, it / 22);
    job.put("events", (0..24).map(event));
    job.put("events", [r#"{"id":"t","customer":2,"units":9,"used_at":"2027-01-01T00:00:00Z","tags":{"kind":"test"}}"#]);
    job.put("plans", [r#"{"customer":0,"price":0.5,"credit":100,"name":"Ada","risk":0.25}"#]);
    job.put("plans", [r#"{"customer":1,"price":0.125,"credit":"20.5","name":"Brook","risk":0.75}"#]);
    let answers = Vec::from_iter(job.run_epoch().values().map(|view| view.text()));
    let balances = "0 -15.500000 2027-01-01 21:00:00+00, 1 14.875000 2027-01-01 23:00:00+00";
    assert_eq!(answers, [balances, "0 none, 3 e0", "1 14.88", "BRO t"]);
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    job.runner.state().map(|(node, parts)| format!("{node} {}\n", parts.map(hex).join("/"))).collect()
}

#[test]
fn the_stored_plan_gives_the_same_answers_and_the_same_state() {
    let planned = json(&Plan::new(TEXT).unwrap());
    let stored = sample("format-1.json", || planned.clone());
    let plan = Plan::from_bytes(stored.as_bytes()).unwrap();
    assert_eq!(json(&plan), stored);
    assert_eq!(json(&Plan::after(&plan, TEXT).unwrap()), stored, "an upgrade that changes nothing must keep all state");
    assert_eq!(planned, stored, "the planner has changed");
    let entries = run(plan);
    assert_eq!(entries, sample("format-1.entries", || entries.clone()));
}

#[test]
fn a_plan_of_a_later_release_is_refused() {
    let stored = json(&Plan::new(TEXT).unwrap());
    for (old, new, words) in
        [("\"format\":1", "\"format\":4", "Run the newer release"), ("date_trunc", "later", "with later")]
    {
        let error = Plan::from_bytes(stored.replace(old, new).as_bytes()).err().unwrap();
        assert!(error.message.contains(words), "{error}");
    }
}

/// The relations of `new` whose nodes `old` lacks.
fn changed(old: &Plan, new: &Plan) -> String {
    let known = BTreeSet::from_iter(old.nodes.iter().map(|node| node.id));
    let changed = new.relations.iter().filter(|it| !known.contains(&new.nodes[it.node].id));
    Vec::from_iter(changed.map(|it| &*it.name)).join(" ")
}

#[test]
fn a_node_keeps_its_id_unless_what_it_computes_changes() {
    let plan = Plan::new(TEXT).unwrap();
    let more = "CREATE MATERIALIZED VIEW more AS SELECT id FROM events; CREATE VIEW usage";
    for (old, new, expected) in [
        ("CREATE VIEW usage", more, "more"),
        ("usage", "hourly /* a new name */", ""),
        ("balance", "rest", ""),
        ("avg(", "min(", "rich"),
        ("'hour'", "'day'", "usage balances rich"),
        ("VARCHAR(20)", "TEXT", "plans balances rich riskiest"),
    ] {
        assert_eq!(changed(&plan, &Plan::after(&plan, &TEXT.replace(old, new)).unwrap()), expected, "{new}");
    }
}

#[test]
fn an_unchanged_statement_keeps_the_nodes_that_an_earlier_planner_gave_it() {
    let mut earlier = Plan::new(TEXT).unwrap();
    earlier.nodes.iter_mut().for_each(|node| node.id ^= 1);
    let later = Plan::after(&earlier, &TEXT.replace("LIMIT 1", "LIMIT 1 OFFSET 0")).unwrap();
    assert_eq!(changed(&earlier, &later), "riskiest");
    assert_eq!(later.nodes.len(), earlier.nodes.len());
    run(later);
}

#[test]
fn a_view_that_would_now_be_planned_otherwise_is_named_until_its_statement_changes() {
    let text = "CREATE SOURCE s (t TEXT) WITH (topic = 's'); CREATE MATERIALIZED VIEW sound AS SELECT count(*) FROM s;
        CREATE MATERIALIZED VIEW greedy AS SELECT regexp_extract(t, 'a+?') FROM s";
    let mut earlier = Plan::new(text).unwrap();
    earlier.nodes.last_mut().unwrap().id ^= 1;
    let stored = String::from_utf8(earlier.to_bytes()).unwrap().replace("java_regexp", "regexp");
    let earlier = Plan::from_bytes(stored.as_bytes()).unwrap();
    for (text, outdated) in [(text.to_owned(), &["greedy"][..]), (format!("{text} AS again"), &[])] {
        let plan = Plan::after(&earlier, &text).unwrap();
        assert_eq!(Vec::from_iter(plan.outdated_views(&text)), outdated);
        assert_eq!(plan.needs_version_4(), outdated.is_empty());
    }
}

#[test]
fn explaining_names_each_key_and_the_state_that_grows_without_bound() {
    let text = Plan::new(TEXT).unwrap().explain();
    for words in [
        "keeps each id for 35 d, to drop repeats",
        "balances (customer, balance, latest) from #10: one row for each customer",
        "at most one row",
        "of usage grows with each new (customer, hour)",
    ] {
        assert!(text.contains(words), "{words}:\n{text}");
    }
    let keyed = "CREATE SOURCE s (k INT PRIMARY KEY) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT a.k FROM s a, s b";
    assert!(Plan::new(keyed).unwrap().explain().contains("of s grows with each new k."));
    let total = "CREATE SOURCE s (k INT) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT sum(k) FROM s";
    assert!(Plan::new(total).unwrap().explain().ends_with("No state grows without bound.\n"));
    assert!(Plan::new(&total.replace("sum(k)", "k")).unwrap().explain().contains("v counts the copies of each row"));
    assert!(Plan::new(&keyed.replace("PRIMARY KEY", "")).unwrap().explain().contains("grows with every record of s"));
}

#[test]
fn statements_that_print_alike_are_not_taken_for_the_same() {
    let job = |value| {
        let source = r#"CREATE SOURCE s ("a""b" INT, "a""""b" INT) WITH (topic = 's')"#;
        format!("{source}; CREATE MATERIALIZED VIEW v AS SELECT {value} AS c FROM s")
    };
    for (one, other) in [("''''", "''''''"), (r#""a""b""#, r#""a""""b""#), (r"'\'''", r"'\'''''")] {
        for (old, new) in [(one, other), (other, one)] {
            let plan = Plan::new(&job(old)).unwrap();
            assert_eq!(changed(&plan, &Plan::after(&plan, &job(new)).unwrap()), "v", "{old} to {new}");
            assert_eq!(changed(&plan, &Plan::after(&plan, &job(old)).unwrap()), "");
        }
    }
}

#[test]
fn records_with_positions_leave_the_same_stored_entry_in_any_order() {
    let text = "CREATE SOURCE s (k INT PRIMARY KEY) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT k FROM s";
    let plan = Plan::new(text).unwrap();
    let at = |partition, ms| Position { partition, offset: 3, after: 4, before: 5, stamp: Some((1, ms)) };
    let records = [(at(2, 6), 1), (at(0, 7), 1), (at(1, 8), -1)];
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let mut runner = Runner::new(plan.clone());
        for (position, weight) in order.map(|place| records[place]) {
            let row = Changes::from_rows([(&[0x81, 9][..], weight)].into_iter(), &plan.nodes[0].types);
            runner.run_epoch(&[("s".to_owned(), row.at([position].into_iter()))].into());
        }
        let entry: [&[u8]; 3] = [&[0x81, 9], &[], &[0xff, 1, 6, 8, 10, 1, 1, 16, 0x80]];
        assert_eq!(Vec::from_iter(runner.state()), [(1, entry)]);
    }
}
