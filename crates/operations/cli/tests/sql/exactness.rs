//! Answers are right to the last digit, or they are errors.

use std::time::Duration;

use super::audit::{SNAPSHOT, assert_same_rows, cases};
use super::client::Client;
use super::fixture::{Change, Fixture};

#[test]
fn every_node_answers_the_auditor() {
    // Enough rows for scans to be split among threads.
    let mut fixture = Fixture::start(3, 400_000, Duration::from_secs(3600));
    assert_eq!(fixture.client().row(SNAPSHOT), "NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|0|NULL|NULL");
    (0..3).for_each(|_| fixture.commit());
    let mut clients = [0, 1, 2].map(|node| Client::connect(&fixture.address(node)));
    for (sql, expected) in cases(&fixture) {
        clients.iter_mut().for_each(|client| assert_same_rows(&sql, client.rows(&sql), expected.clone()));
    }
    let times = clients.map(|mut client| client.row("SELECT committed_at FROM epochs WHERE epoch = 2"));
    assert!(times[0].ends_with("+00") && times.iter().all(|time| *time == times[0]), "{times:?}");
}

#[test]
fn arithmetic_never_wraps() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let sum_of_ids: i128 = fixture.current(2).iter().map(|row| i128::from(row.id)).sum();
    for sql in [
        "SELECT sum(account) FROM bills",
        "SELECT sum(DISTINCT account) FROM bills_changes",
        "SELECT min(total) FROM (SELECT sum(account) OVER () AS total FROM bills) totals",
        "SELECT sum(total) FROM (SELECT sum(account) AS total FROM bills GROUP BY readings) totals",
    ] {
        assert_eq!(client.row(sql), sum_of_ids.to_string(), "{sql}");
    }
    assert_eq!(client.row("SELECT sum(DISTINCT epoch), count(DISTINCT account) FROM bills"), "3|1000");
    assert_eq!(client.row("SELECT 0.1 + 0.2, sum(whole) FILTER (WHERE flag IS NULL) FROM kinds"), "0.3|NULL");
    assert_eq!(
        client.row(
            "SELECT exact::numeric, '1.000000000001'::numeric, 1::numeric / 4 FROM kinds WHERE blob = '\\x00ff'::bytea"
        ),
        "-99999999999999999999999999.999999999999|1.000000000001|0.25000000000000000000"
    );
    for sql in [
        "SELECT 9223372036854775807 + 1",
        "SELECT account * 2 FROM bills",
        "SELECT count(*) FROM bills WHERE account + account > 0",
        "SELECT (SELECT max(whole - 1) FROM kinds)",
        "SELECT -whole FROM kinds",
        "SELECT exact * 2 FROM kinds",
        "SELECT sum(exact) FROM kinds_changes",
        "SELECT sum(exact) FROM kinds_changes GROUP BY name",
    ] {
        client.fails(sql, "22003");
    }
    client.fails("SELECT readings / 0 FROM bills", "22012");
}

#[test]
fn skipping_by_key_and_epoch_loses_no_row() {
    let mut fixture = Fixture::small();
    fixture.commit();
    let mut client = fixture.client();
    let [one, two] = [1, 2].map(|key| Change::of(1, key).unwrap().id);
    let conditions = [
        format!("account = {one}"),
        format!("{one} = account AND epoch < 3"),
        format!("account IN ({one}, {two}, {one}, 5, 6, 7)"),
        format!("account IN ({one}, NULL) OR account = {two}"),
        format!("account NOT IN ({one}, {two}, 5, 6, 7)"),
        format!("account = {one} OR epoch = 2"),
        format!("account = '{two}' AND month = 202701"),
        "epoch IN (1, 3, 7, 8, 9)".into(),
        "epoch BETWEEN 2 AND 3 AND 3 > epoch".into(),
        "epoch <> 2 AND epoch > -5".into(),
        "epoch <= 1 OR epoch >= 3".into(),
        "epoch > 1.5".into(),
        "epoch = (SELECT max(epoch) FROM epochs)".into(),
    ];
    for table in ["bills", "bills_changes"] {
        for condition in &conditions {
            // No scan sees through the CASE.
            let slow = format!("SELECT * FROM {table} WHERE CASE WHEN {condition} THEN readings ELSE 0 END + 1 > 1");
            let (sql, expected) = (format!("SELECT * FROM {table} WHERE {condition}"), client.rows(&slow));
            assert!(!expected.is_empty() || condition.contains("epoch < 3"), "{slow}");
            assert_same_rows(&sql, client.rows(&sql), expected);
        }
    }
    assert_eq!(client.row("SELECT whole FROM kinds WHERE name = 'fülle'"), i64::MIN.to_string());
    assert_eq!(client.row("SELECT count(*) FROM bills_changes WHERE epoch < 0"), "0");
}

#[test]
fn subqueries_over_the_ledger_are_not_approximated() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let counts =
        "SELECT (SELECT count(*) FROM bills_changes b WHERE b.epoch = e.epoch) AS pg_n FROM epochs e ORDER BY 1";
    assert_eq!(client.rows(counts), ["667", "1000"]);
    client.fails("SELECT (SELECT epoch FROM epochs)", "21000");
    client.fails("SELECT * FROM bills WHERE epoch = (SELECT epoch FROM epochs)", "21000");
}

/// SQL leaves open which account is picked. But whichever it is, no bill meets these conditions.
#[test]
fn a_subquery_that_picks_any_row_picks_only_one() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let any = "(SELECT account FROM bills GROUP BY account LIMIT 1)";
    let times_picked = format!("(SELECT count(*) FROM {any} x WHERE x.account = a.account)");
    let month = "(SELECT max(month) FROM bills b WHERE b.account = a.account)";
    for condition in [
        format!("CASE WHEN account = {any} THEN {month} IS NULL END"),
        format!("CASE WHEN {times_picked} > 0 THEN {month} NOT IN (SELECT month FROM bills) END"),
        format!("({times_picked} > ANY (SELECT 0)) IS NULL"),
    ] {
        // The comment keeps the answer out of the cache.
        for round in 0..10 {
            let sql = format!("SELECT count(*) FROM bills a WHERE {condition} -- {round}");
            assert_eq!(client.row(&sql), "0", "{sql}");
        }
    }
}

/// SQL leaves open in which order the accounts are joined. But whichever it is, no bill meets these conditions.
#[test]
fn an_aggregate_that_may_take_its_rows_in_any_order_takes_them_in_only_one() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let accounts = "(SELECT DISTINCT account, readings FROM bills) b";
    let is_high = format!("(SELECT string_agg(account::text, '') FROM {accounts} WHERE b.readings = a.readings) > '5'");
    for condition in [
        format!("(({is_high}) > ANY (SELECT false)) IS NULL"),
        format!("(1 < ANY (SELECT 2 WHERE {is_high})) IS NULL"),
        format!("(1 IN (SELECT CASE WHEN {is_high} THEN 1 END)) IS FALSE"),
        format!("((CASE WHEN {is_high} THEN 1 END, 1) IN (SELECT 1, 1)) IS FALSE"),
    ] {
        for round in 0..10 {
            let sql = format!("SELECT count(*) FROM bills a WHERE {condition} -- {round}");
            assert_eq!(client.row(&sql), "0", "{sql}");
        }
    }
}

#[test]
fn a_total_of_drawn_numbers_is_the_sum_of_its_subtotals() {
    let fixture = Fixture::small();
    let totals = "SELECT sum((random() * 1e9)::bigint) AS drawn FROM bills GROUP BY ROLLUP (readings)";
    assert_eq!(fixture.client().row(&format!("SELECT 2 * max(drawn) - sum(drawn) FROM ({totals}) t")), "0");
}

#[test]
fn a_stray_end_cuts_no_query_short() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    assert_eq!(client.row("SELECT count(*) AS end FROM generate_series(1, 100) g"), "100");
    client.fails("SELECT count(*) end FROM generate_series(1, 100) g", "0A000");
    client.fails("SELECT count(*) FROM bills WHERE CASE WHEN readings > 0 THEN true END END AND false", "42601");
}

/// In PostgreSQL the first column is called `a`, and so it is the one to sort by.
#[test]
fn a_column_is_given_no_other_name_than_in_postgresql() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let query = |alias| {
        format!(
            "SELECT b FROM (SELECT (SELECT * FROM (SELECT 1 AS a) q) {alias}, b
             FROM (VALUES (1, 9), (2, 2)) v (a, b) ORDER BY a, b LIMIT 1) t"
        )
    };
    assert_eq!(client.row(&query("AS a")), "2");
    client.fails(&query(""), "0A000");
}

#[test]
fn a_series_up_to_a_parameter_has_the_type_of_its_other_bounds() {
    let fixture = Fixture::small();
    for series in ["1, $1", "$1 - 2, 3", "1, 4, $1"] {
        let sql = format!("SELECT sum(g) / 4 FROM generate_series({series}) g");
        assert_eq!(fixture.client().query_with(&sql, 0, "3").rows, ["1"], "{sql}");
    }
}

/// PostgreSQL works constants out before it looks for keys, and so takes the two for one.
#[test]
fn a_key_of_rollup_is_not_told_from_an_expression_by_its_constants_alone() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let rollup = |value, key| format!("SELECT {value} FROM (VALUES (7)) v (id) GROUP BY id, ROLLUP ({key}) ORDER BY 1");
    assert_eq!(client.rows(&rollup("id / 3", "id / 3")), ["2", "NULL"]);
    for three in ["id / coalesce(3, 12)", "id / greatest(3, 1)", "id / CASE WHEN true THEN 3 ELSE id END"] {
        client.fails(&rollup("id / 3", three), "0A000");
        client.fails(&rollup(three, "id / 3"), "0A000");
    }
}

#[test]
fn nor_by_anything_else_that_postgresql_rewrites() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let rollup = |value, key| format!("SELECT {value} FROM (VALUES (7)) v (id) GROUP BY id, ROLLUP ({key})");
    for (one, other) in [
        ("1 + (id = 7)::int", "1 + (id IN (7))::int"),
        ("1 + (id > 3)::int", "1 + (NOT id <= 3)::int"),
        ("id / 3", "nullif(id, NULL) / 3"),
        ("id / 3", "id / coalesce(id + NULL, 3)"),
        ("round(id::numeric)", "round(id::numeric, 0)"),
        ("lpad(id::text, 5)", "lpad(id::text, 5, ' ')"),
        ("coalesce(id) + 1", "coalesce(id, NULL) + 1"),
    ] {
        client.fails(&rollup(one, other), "0A000");
        client.fails(&rollup(other, one), "0A000");
    }
    let filtered = "SELECT sum(CASE WHEN id > 3 THEN 1 END) FROM (VALUES (7)) v (id)
                    WHERE $1::int IS NULL OR id > $1 GROUP BY ROLLUP (id / 10, id / 2)";
    assert_eq!(client.query_with(filtered, 0, "1").rows, ["1"; 3]);
}

/// PostgreSQL takes the value for the key of ROLLUP, and so blanks it in the subtotal.
#[test]
fn nor_by_the_spelling_of_another_key_within_it() {
    let fixture = Fixture::small();
    let sql =
        "SELECT round(round(x)) FROM (VALUES (1.5)) v (x) GROUP BY round(x), ROLLUP (round(round(x, 0))) ORDER BY 1";
    let answer = fixture.client().query(sql);
    assert!(answer.error.is_some() || answer.rows == ["2", "NULL"], "neither PostgreSQL's answer nor an error");
}

/// It is described with `NULL` for the parameter, and then the first value is the key in other words.
#[test]
fn a_rollup_is_judged_by_the_values_of_its_parameters() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let rollup = |value| format!("SELECT {value} FROM (VALUES (7)) v (id) GROUP BY ROLLUP (id / 3, id) ORDER BY 1");
    for kind in [0u32, 23] {
        let sql = rollup("coalesce(id / 3, $1)");
        assert_eq!(client.query_with(&sql, kind, "0").rows, ["0", "2", "2"]);
        client.send('P', &[format!("\0{sql}\0\0\x01").as_bytes(), &kind.to_be_bytes()].concat());
        client.send('D', b"S\0");
        assert!(client.pipeline(&[]).error.is_none());
        assert!(client.query_with(&rollup("id / coalesce($1, 3)"), kind, "3").error.is_some());
    }
}

#[test]
fn a_key_of_rollup_is_not_worked_out_for_huge_lengths() {
    let fixture = Fixture::small();
    let key = "lpad(coalesce('*', s), k + a)";
    let sql = format!("SELECT length({key}) FROM (VALUES ('ab', 3, 4)) v (s, k, a) GROUP BY ROLLUP ({key}) ORDER BY 1");
    assert_eq!(fixture.client().query(&sql).rows, ["7", "NULL"]);
}

#[test]
fn current_role_is_no_column() {
    let fixture = Fixture::small();
    assert_eq!(fixture.client().row(r#"SELECT current_role FROM (SELECT 1 AS "current_role") t"#), "weir");
}
