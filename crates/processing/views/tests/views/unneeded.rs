//! A view does not fail on a row or a branch that PostgreSQL does not need for its answer.

use crate::pair::Postgres;

#[test]
fn a_subquery_takes_an_outer_negative_zero_and_tells_it_from_zero() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT count(*) FROM log WHERE EXISTS (SELECT 1 FROM b WHERE b.k = log.k AND b.f < log.f)",
        "SELECT id, (SELECT max(b.t || a.f::text) FROM b WHERE b.f < a.f) FROM a",
    ]);
    pair.put("b", "1, 1, 0, 0, 'b', -4");
    for (id, value) in ["'-0'", "0", "5.5", "NULL", "'NaN'"].into_iter().enumerate() {
        let row = format!("{id}, 1, 0, 0, '', {value}");
        pair.put("log", &row).put("a", &row).check();
    }
    assert_eq!(pair.delete("a", 0).check(), 5);
}

#[test]
fn a_plain_view_computes_only_what_its_reader_needs() {
    let views = "CREATE VIEW parsed AS SELECT id, k, k + 1 AS kind, t::numeric AS amount FROM log;
        CREATE VIEW twice (sort, double) AS SELECT kind * 2, amount * 2 FROM parsed;
        CREATE VIEW renamed AS SELECT k AS c, amount FROM parsed;
        CREATE VIEW totals AS SELECT k, count(*) AS events, sum(t::numeric) AS total FROM log GROUP BY k;";
    let queries = [
        "SELECT sum(amount) FROM parsed WHERE k = 1",
        "SELECT k, count(*) FROM parsed GROUP BY k",
        "SELECT sum(amount) FROM parsed WHERE kind = 2",
        "SELECT id, amount FROM parsed WHERE kind = 2 AND amount > 6",
        "SELECT sum(amount) FILTER (WHERE k = 1), max(CASE WHEN kind = 2 THEN amount END) FROM parsed",
        "SELECT sum(double) FROM twice WHERE sort = 4",
        "SELECT amount, count(*) FROM renamed WHERE c = 1 GROUP BY 1",
        "SELECT total FROM totals WHERE k = 1",
        "SELECT events FROM totals",
        "SELECT sum(amount) FROM parsed JOIN b USING (k)",
        "SELECT b.id, amount FROM b LEFT JOIN parsed USING (k)",
        "SELECT x.amount + y.amount FROM parsed x JOIN parsed y USING (kind) WHERE x.k = 1",
        "WITH parsed AS (SELECT 7 AS amount), log AS (SELECT 1) SELECT amount, events FROM parsed, totals",
        "SELECT v FROM (SELECT k + 1 AS kind, t::int AS v FROM log) q WHERE kind = 2",
        "SELECT b.id, v FROM b LEFT JOIN (SELECT k, coalesce(id + 1, 0) AS v FROM log) q USING (k)",
    ];
    let postgres = Postgres::start();
    let mut pair = postgres.pair_with_views(views, &queries, 0);
    pair.put("b", "1, 1").put("b", "2, 9").put("log", "1, 1, 0, 0, '10'").check();
    pair.put("log", "2, 2, 0, 0, 'a lot'").put("log", "3, 1, 0, 0, '5'").check();
    assert!((0..queries.len()).all(|view| pair.runner.failure(&format!("v{view}")).is_none()));
    pair.put("b", "3, 2").check();
    assert!(pair.runner.failure("v9").is_some());
    pair.delete("b", 3).check();
}

#[test]
fn a_subquery_fails_only_the_rows_that_choose_it() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT id, CASE WHEN k = 99 THEN (SELECT id FROM b) END AS v FROM a",
        "SELECT id, coalesce(nullif(k, 99), (SELECT k FROM log)) FROM a",
        "SELECT id, CASE WHEN k = 99 THEN (SELECT 100 / sum(k) FROM b) ELSE 0 END AS v FROM a",
        "SELECT id, CASE WHEN k = 99 THEN (SELECT max(id) / sum(m) FROM b) END AS v FROM a",
        "SELECT id FROM a WHERE k < 99 OR id = (SELECT id FROM b)",
        "SELECT id, CASE WHEN k = 99 THEN (SELECT 7 FROM b) END AS v FROM a",
    ]);
    pair.put("a", "1, 1").put("a", "2, 99").check();
    pair.put("b", "1, 4, 0, 2").put("log", "1, 4").check();
    assert_eq!(pair.delete("a", 2).put("b", "2, -4, 0, -2").put("log", "2, 4").check(), 6);
    assert_eq!(pair.put("a", "2, 99").check(), 0);
    assert_eq!(pair.delete("b", 1).check(), 10);
}

#[test]
fn counting_json_needs_nothing_of_its_value() {
    let postgres = Postgres::start();
    let mut pair =
        postgres.pair(&["SELECT count(t::jsonb) AS a, count(t::json) AS b, count(DISTINCT t::jsonb) FROM a"]);
    for (id, text) in ["'null'", "NULL", "'[1]'", "'[1.0]'"].into_iter().enumerate() {
        pair.put("a", &format!("{id}, 1, 0, 0, {text}")).check();
    }
    assert_eq!(pair.delete("a", 0).check(), 1);
}

/// If it passed now, a row that has failed under 0.2.0 would not take its failure back.
#[test]
fn a_key_that_is_no_text_fails_its_object_as_in_postgresql() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&["SELECT id, t::json->>'b' AS b FROM a", "SELECT (t::json->'b')::text FROM a"]);
    assert_eq!(pair.put("a", r#"1, 1, 0, 0, '{"a\u0000":1}'"#).check(), 0);
    assert_eq!(pair.put("a", r#"1, 1, 0, 0, '{"b":2}'"#).check(), 2);
}
