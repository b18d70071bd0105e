//! Whole queries: written by hand, and drawn from grammars.

use super::grammar::Grammar;
use super::pair::{Pair, Tally, Verdict, random, rounds};

/// Two small tables with repeats, `NULL`s and edge values, and one that is empty.
pub fn pair_with_tables() -> Pair {
    let pair = Pair::start();
    pair.add_table(
        "a",
        "SELECT id::bigint, k::bigint, n::numeric(38, 2), f::float8, s, b, t::timestamptz FROM (VALUES
            (1, 1, 1.5, '0', 'a', true, '2027-01-31 23:30'),
            (2, 1, 1, '-0', 'b', false, '2027-02-28 00:00'),
            (3, NULL, NULL, NULL, NULL, NULL, NULL),
            (4, 0, -2.25, 'NaN', '', true, '2027-03-28 01:00'),
            (5, 2, 10, '1.5', 'a', false, '2027-03-01 12:00:00.5'),
            (6, -3, 0, '-Infinity', 'Abc', NULL, '2026-12-31 23:59:59.999999'),
            (7, 1, 1.5, '1', 'a', true, '2027-10-31 00:30'),
            (8, NULL, 2, '2.5', 'b', true, '2027-01-31 23:30'),
            (10, 5, NULL, '1.5', NULL, false, '2028-02-29 06:00')
        ) rows (id, k, n, f, s, b, t)",
    );
    pair.add_table(
        "c",
        "SELECT id::bigint, k::bigint, n::numeric(38, 4), s FROM (VALUES
            (1, 1, 1.5, 'a'), (2, 1, 1, 'a'), (3, 2, 0.0001, 'b'), (4, NULL, NULL, 'b'), (5, 3, 2, NULL), (9, 0, 1.5, 'c')
        ) rows (id, k, n, s)",
    );
    pair.add_table("e", "SELECT id, k, n, s FROM a WHERE false");
    pair
}

#[test]
fn traps_get_the_same_answer() {
    let (pair, mut tally) = (pair_with_tables(), Tally::default());
    for sql in include_str!("traps.sql").lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        let verdict = pair.compare(&if is_ordered(sql) { format!("{sql} -- ordered") } else { sql.into() });
        let verdict = match (verdict, sql.ends_with("-- refused")) {
            (Verdict::Refused(why), false) => Verdict::Failed(why),
            (Verdict::Failed(why), true) => Verdict::Refused(why),
            (Verdict::Same, true) => Verdict::Failed("it is answered, so take its mark away".into()),
            (verdict, _) => verdict,
        };
        tally.note(sql, sql, verdict);
    }
    tally.finish();
}

/// Whether it has an `ORDER BY` outside all parentheses.
fn is_ordered(sql: &str) -> bool {
    sql.match_indices("ORDER BY").any(|(at, _)| sql[..at].matches('(').count() == sql[..at].matches(')').count())
}

#[test]
fn drawn_queries_get_the_same_answer() {
    compare_drawn(&pair_with_tables(), include_str!("queries.grammar"), 1000, 7);
}

#[test]
fn drawn_groupings_of_groupings_get_the_same_answer() {
    compare_drawn(&pair_with_tables(), include_str!("groupings.grammar"), 400, 7);
}

/// The same draws as above. So a fault that only one of the two finds is that of a rule, or one that a rule hides.
#[test]
fn drawn_queries_get_the_same_answer_without_the_optional_rules() {
    let pair = pair_with_tables();
    for (grammar, count) in [(include_str!("queries.grammar"), 1000), (include_str!("groupings.grammar"), 400)] {
        judge_drawn(grammar, count, 7, |sql| pair.compare_without_optional_rules(sql));
    }
}

#[test]
fn drawn_operators_bind_as_they_do_in_postgresql() {
    compare_drawn(&Pair::start(), include_str!("operators.grammar"), 2000, 6);
}

#[test]
fn drawn_patterns_get_the_same_answer() {
    compare_drawn(&Pair::start(), include_str!("patterns.grammar"), 3000, 9);
}

fn compare_drawn(pair: &Pair, grammar: &'static str, count: usize, most_depth: usize) {
    judge_drawn(grammar, count, most_depth, |sql| pair.compare(sql));
}

pub fn judge_drawn(grammar: &'static str, count: usize, most_depth: usize, compare: impl Fn(&str) -> Verdict) {
    let (grammar, mut random, mut tally) = (Grammar::parse(grammar), random(), Tally::default());
    for round in 0..rounds(count) {
        let sql = grammar.expand("query", most_depth - round % 3, &mut random);
        tally.note("drawn", &sql, compare(&sql));
    }
    tally.finish();
}

/// Its partitions arrive in any order, so only rows that are kept are sure to be the same for both.
#[test]
fn two_readers_of_a_with_query_share_what_depends_on_order() {
    let pair = pair_with_tables();
    for value in ["string_agg(s, ',')", "max(n / 3)", "min(id * interval '1 day')", "sum(f)"] {
        let sql = format!("WITH w AS (SELECT {value} v FROM a) SELECT x.v::text = y.v::text FROM w x, w y");
        assert!(pair.bind(&sql).unwrap().plan.to_string().contains("TableScan: kept"), "{sql}");
        assert_eq!(pair.compare(&sql), Verdict::Same, "{sql}");
    }
}

#[test]
fn a_case_skips_the_rows_of_a_subquery_that_it_does_not_choose() {
    let pair = pair_with_tables();
    for value in [
        "CASE WHEN k <> 0 THEN (SELECT sum(c.id / a.k) FROM c) END",
        "CASE WHEN id < 0 THEN EXISTS (SELECT 1 FROM c WHERE 1 / (c.id - 1) > 5) END",
        "CASE WHEN id < 0 THEN id IN (SELECT 1 / c.k FROM c) END",
        "CASE WHEN k <> 0 THEN 6 / k IN (SELECT id FROM c) END",
        "CASE WHEN k <> 0 AND 6 / k > 1 THEN (SELECT count(*) FROM c WHERE 6 / a.k > 2) END",
        "CASE k WHEN 0 THEN 0 ELSE (SELECT sum(6 / c.k) FROM c WHERE c.k = a.k) END",
        "CASE WHEN k = 0 THEN 0 WHEN EXISTS (SELECT 1 FROM c WHERE c.id = 2 / a.k) THEN 1 END",
        "CASE WHEN k <> 0 THEN CASE WHEN k <> 1 THEN (SELECT max(c.id / a.k / (a.k - 1)) FROM c) END END",
        "CASE WHEN id < 0 THEN (SELECT c.id FROM c WHERE c.k = a.k AND c.id + a.id IN (SELECT 1 / k FROM c)) END",
        "CASE WHEN k IN (SELECT k FROM c WHERE k > 0) THEN (SELECT max(c.id / a.k) FROM c) END",
        "coalesce(CASE k WHEN 0 THEN 7 END, (SELECT max(c.id / a.k) FROM c))",
        "sum((SELECT max(c.id / a.k) FROM c)) FILTER (WHERE k <> 0)",
        "CASE WHEN id <> 4 THEN (SELECT max(c.id / a.k) FROM c) IN (SELECT id FROM c) END",
        "coalesce(id, (SELECT max(c.id / a.k) FROM c))",
        "sum(CASE WHEN k <> 0 THEN (SELECT max(c.id / a.k) FROM c) END)",
        "(SELECT sum(CASE WHEN a.k <> c.k THEN (SELECT max(d.id / (a.k - c.k)) FROM c d) END) FROM c)",
        "CASE WHEN row_number() OVER (ORDER BY id) <> 4 THEN (SELECT max(c.id / a.k) FROM c) END",
    ] {
        let sql = format!("SELECT {value} FROM a");
        assert_eq!(pair.compare(&sql), Verdict::Same, "an unchosen subquery failed its query: {sql}");
    }
    for sql in [
        "SELECT k, CASE WHEN k <> 0 AND count(*) > 0 THEN (SELECT max(c.id / a.k) FROM c) END FROM a GROUP BY k",
        "SELECT k, CASE WHEN k <> 0 THEN (SELECT max(c.id / a.k) FROM c) END FROM a GROUP BY ROLLUP (k)",
        "SELECT CASE WHEN k <> 0 THEN (SELECT max(c.id / a.k) FROM c) END, count(*) FROM a GROUP BY 1",
        "SELECT id FROM a WHERE id > 1 AND CASE WHEN k <> 0 THEN 6 / k IN (SELECT id FROM c) ELSE true END",
        "SELECT a.id FROM a JOIN c ON a.id = c.id AND CASE WHEN a.k <> 0 THEN 6 / a.k IN (SELECT id FROM c) END",
    ] {
        assert_eq!(pair.compare(sql), Verdict::Same, "an unchosen subquery failed its query: {sql}");
    }
    let chosen = "SELECT CASE WHEN k = 0 THEN (SELECT sum(c.id / a.k) FROM c) END FROM a";
    assert_eq!(pair.compare(chosen), Verdict::BothFail);
}

/// The condition is worked out twice: to find the rows that need the subquery, and to choose. A draw stands for any tie.
#[test]
fn a_case_that_chooses_a_subquery_has_its_value_though_the_condition_could_go_either_way() {
    let pair = pair_with_tables();
    let value = "CASE WHEN (SELECT random()) < 0.5 THEN (SELECT max(c.id + a.id) FROM c) ELSE 0 END";
    for _ in 0..50 {
        assert_eq!(pair.compare(&format!("SELECT count({value}) FROM a")), Verdict::Same);
    }
}
