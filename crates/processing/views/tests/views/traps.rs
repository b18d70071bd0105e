//! Cases in which other systems have been wrong, and those that drawn queries avoid.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_views::Plan;

use crate::pair::{Postgres, job};

#[test]
fn a_row_that_fails_hides_its_views_until_it_is_corrected() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT id, 10 / k AS share FROM a",
        "SELECT sum(10 / k) FROM a",
        "SELECT a.id FROM a JOIN b ON a.id = b.id AND b.k / a.k > 0",
        "SELECT id + 9223372036854775805 FROM a",
        "SELECT id, (SELECT k FROM b) FROM a",
        "SELECT count(*) FROM a",
    ]);
    pair.put("a", "1, 2").put("b", "1, 4").check();
    pair.put("a", "1, 0").put("a", "1, 5").check();
    assert_eq!(pair.runner.failure("v0"), None);
    pair.put("a", "1, 0").put("a", "2, 1").put("a", "3, 1").put("b", "2, 1").check();
    let failure = pair.runner.failure("v0").unwrap();
    assert_eq!((&*failure.error.message, &*failure.row), ("division by zero", "(1, 0, NULL, NULL, NULL, NULL)"));
    assert!((1..5).all(|view| pair.runner.failure(&format!("v{view}")).is_some()));
    pair.put("a", "1, 3").delete("a", 3).delete("b", 2).check();
    assert!((0..6).all(|view| pair.runner.failure(&format!("v{view}")).is_none()));
}

#[test]
fn an_equality_matches_no_nulls_though_another_key_of_its_join_does() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT a.id FROM a LEFT JOIN b ON a.id IS NOT DISTINCT FROM b.id WHERE a.k = b.k",
        "SELECT a.id FROM a FULL JOIN b ON a.t IS NOT DISTINCT FROM b.t WHERE a.k = b.k",
        "SELECT id FROM a WHERE k = (SELECT max(k) FROM b WHERE b.id <= a.id)",
    ]);
    assert_eq!(pair.put("a", "1").put("b", "1").put("a", "2, 7").put("b", "2, 7").check(), 3);
    assert_eq!(pair.put("a", "2").put("b", "2").check(), 0);
}

#[test]
fn a_constant_time_may_have_an_offset() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT '09:30:00+02'::time AS a, time '1:30 pm -08:00' AS b FROM a WHERE '09:30'::time = '09:30:00+00'",
    ]);
    assert_eq!(pair.put("a", "1").check(), 1);
}

#[test]
fn a_sum_has_the_scale_of_the_values_that_are_left() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&["SELECT sum(m) AS a, avg(m) AS b, avg(n) AS c, sum(0.908 * n) AS d, avg(k) FROM a"]);
    pair.check();
    pair.put("a", "1, 1, 1, 1e20").put("a", "2, 2, 2.5, 0.00001").put("a", "3, 2, 0, 1.5").check();
    pair.delete("a", 1).delete("a", 2).check();
    pair.delete("a", 3).check();
}

#[test]
fn a_sum_beyond_38_digits_fails_and_comes_back() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&["SELECT sum(m::numeric(38, 0)) FROM a"]);
    let large = "9".repeat(38);
    for id in 0..4 {
        pair.put("a", &format!("{id}, 0, 0, {large}"));
    }
    // PostgreSQL has room for it, so this epoch is not compared.
    pair.run_epoch();
    assert_eq!(pair.runner.failure("v0").unwrap().error.state.code(), "22003");
    pair.delete("a", 0).delete("a", 1).delete("a", 2).check();
}

#[test]
fn floats_are_grouped_joined_and_compared_as_in_postgresql() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT count(*) FROM a GROUP BY f",
        "SELECT a.id, b.id AS other FROM a JOIN a AS b USING (f)",
        "SELECT min(f), max(f) FROM a",
    ]);
    for (id, value) in ["NULL", "NULL", "'0'", "'-0'", "'NaN'", "'-Infinity'", "1"].into_iter().enumerate() {
        pair.put("a", &format!("{id}, 0, 0, 0, '', {value}"));
    }
    pair.check();
    pair.delete("a", 4).check();
}

#[test]
fn constant_rows_appear_once() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT 1 AS one",
        "SELECT name, count(id) FROM (VALUES (1, 'one'), (2, 'two')) AS v (k, name) LEFT JOIN a USING (k) GROUP BY 1",
        "SELECT id FROM (SELECT id, rank() OVER (ORDER BY id) AS r FROM a) AS q WHERE r < 3 AND r + id > 9",
        "SELECT DISTINCT ON (k) k, id FROM a ORDER BY k, id DESC",
    ]);
    assert_eq!(pair.check(), 3);
    assert_eq!(pair.put("a", "1, 1").put("a", "2, 1").check(), 4);
}

#[test]
fn an_epoch_costs_what_its_changes_do_and_deleted_rows_leave_no_state() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&[
        "SELECT max(id), count(DISTINCT id) FROM a GROUP BY k",
        "SELECT id FROM a ORDER BY id DESC LIMIT 3",
        "SELECT id FROM a WHERE id NOT IN (SELECT id FROM b)",
        "SELECT a.id FROM a FULL JOIN b USING (id)",
        "SELECT id FROM a WHERE id > (SELECT max(id) FROM b)",
        "SELECT a.id FROM a, a AS c, b WHERE a.id = b.id AND b.id = c.id AND EXISTS (SELECT FROM b WHERE id = a.id)",
    ]);
    pair.most_pieces = 1;
    pair.put("b", "-1").check();
    let empty = pair.runner.entries();
    for id in 0..1000 {
        pair.put("a", &format!("{id}, 1"));
    }
    pair.check();
    pair.delete("a", 999).put("b", "5").check();
    assert!(pair.accesses < 100, "{}", pair.accesses);
    for id in 0..1000 {
        pair.delete("a", id);
    }
    pair.delete("b", 5).check();
    assert_eq!(pair.runner.entries(), empty);
}

#[test]
fn extremes_of_a_source_that_only_grows_keep_only_the_winners() {
    let postgres = Postgres::start();
    let mut pair = postgres.pair(&["SELECT min(id), max(id) FROM log", "SELECT id FROM log ORDER BY id DESC LIMIT 3"]);
    for id in 0..100 {
        pair.put("log", &id.to_string());
    }
    pair.check();
    assert!(pair.runner.state().map(|(_, parts)| parts.concat().len()).sum::<usize>() < 100);
}

#[test]
fn a_view_reads_views_and_a_failure_reaches_those_that_read_it() {
    let text = "create source Events (customer BIGINT NOT NULL, units INT) with (topic = 'e');
        CREATE VIEW \"Usage\" (who) AS SELECT customer, 1 / sum(units) AS rate FROM events GROUP BY 1;
        CREATE MATERIALIZED VIEW busy AS SELECT who FROM \"Usage\" WHERE rate > 0";
    let mut runner = weir_views::Runner::new(Plan::new(text).unwrap());
    let mut run = |customer: i64, units: i32| {
        let columns = [datafusion::common::ScalarValue::from(customer), units.into()].map(|it| it.to_array().unwrap());
        let records = weir_views::Changes { columns: columns.into(), weights: vec![1] };
        let changes = runner.run_epoch(&[("events".into(), records)].into());
        assert_eq!(Vec::from_iter(changes.keys()), ["busy"]);
        (changes["busy"].weights.clone(), runner.failure("busy").is_some())
    };
    assert_eq!([run(7, 1), run(7, -1), run(7, 1)], [(vec![1], false), (vec![-1], true), (vec![1], false)]);
}

#[test]
fn what_cannot_be_kept_exactly_is_refused_with_its_line_and_a_way_round() {
    for (query, words) in [
        ("SELECT id FROM a WHERE now() > '2020-01-01'", "Put the value in a source"),
        ("SELECT sum(f) FROM a", "Cast them to numeric"),
        ("SELECT string_agg(t, ',') FROM a", "string_agg"),
        ("SELECT row_number() OVER (ORDER BY id) FROM a", "Keep the first few"),
        ("SELECT * FROM (SELECT row_number() OVER (ORDER BY id) AS r FROM a) AS q WHERE r < 3 OR r > 9", "Keep the"),
        ("SELECT k FROM a EXCEPT ALL SELECT id FROM a", "EXCEPT ALL or INTERSECT ALL. Leave out ALL"),
        ("SELECT k FROM a INTERSECT ALL SELECT id FROM a", "EXCEPT ALL or INTERSECT ALL. Leave out ALL"),
        ("SELECT sum(k) OVER (ORDER BY id) FROM a", "Use GROUP BY"),
        ("SELECT id FROM a ORDER BY id OFFSET 1 LIMIT 1", "Use row_number"),
        ("SELECT k, k FROM a", "specified more than once"),
        ("SELECT 1; CREATE TABLE t (x int) WITH (topic = 't')", "only plain CREATE SOURCE"),
        ("SELECT 1; CREATE SOURCE s (x int)", "WITH (topic"),
        ("SELECT 1; CREATE SOURCE s (x int UNIQUE) WITH (topic = 't')", "only constraints"),
        ("SELECT 1; CREATE SOURCE s (x numeric PRIMARY KEY) WITH (topic = 't')", "a primary key cannot"),
        ("SELECT 1; CREATE SOURCE s (x int[]) WITH (topic = 't')", "JSONB for an array"),
        (
            "SELECT 1; CREATE SINK s FROM v0 WITH (topic = 'a2'); CREATE SOURCE t (x int) WITH (topic = 'a2')",
            "to itself",
        ),
        ("SELECT 1; CREATE SOURCE s (x int) WITH (topic = 'a b')", "Use 1 to 249"),
        ("SELECT 1; CREATE SOURCE s (x int) WITH (topic = 't', format = 'avro')", "is unknown"),
        ("SELECT 1; CREATE SOURCE s (x int) WITH (topic = 't', dedup_by = 'x')", "go together"),
        ("SELECT 1; CREATE SOURCE s (x int) WITH (topic = 't', dedup_by = 'y', dedup_for = '1 day')", "no column"),
        ("SELECT 1; CREATE SOURCE s (x int) WITH (topic = 't', dedup_by = 'x', dedup_for = '35')", "like '35 days'"),
        ("SELECT 1; CREATE SINK s FROM a WITH (topic = 't')", "is no materialized view"),
        ("SELECT 1; CREATE SINK s FROM v0 WITH (topic = 'log')", "A sink needs one to itself"),
        ("SELECT 1; CREATE SINK s AS SELECT 1", "Write CREATE SINK name FROM"),
        ("SELECT 1 CREATE VIEW w AS SELECT 1", "end this statement with ;"),
        ("SELECT cardinality(ARRAY[k, k]) FROM a", "in the query that reads the view"),
        ("SELECT array_agg(k) FROM a", "array_agg()"),
        ("SELECT “id” FROM a", "Use plain spaces and quotes"),
        (&format!("SELECT id{} FROM a", " + id".repeat(600)), "a chain of 500 operators"),
        (&format!("SELECT id{} FROM a", " + 1".repeat(20_000)), "Make several views"),
        ("SELECT * FROM generate_series(1, 3)", "List the rows"),
        ("SELECT 'é'; CREATE SOURCE a (x int) WITH (topic = 't')", "already exists"),
    ] {
        let error = Plan::new(&job(&[query.into()])).err().unwrap_or_else(|| panic!("{query} is accepted"));
        assert!(error.message.starts_with("line 4, column ") && error.message.contains(words), "{query}: {error}");
    }
}

#[test]
fn a_refusal_points_at_the_word_that_it_names() {
    for (query, position) in [
        ("SELECT id,\n  'é', sum(f) FROM a GROUP BY id", "line 5, column 8: "),
        ("SELECT id\n  FROM a WHERE missing > 0", "line 5, column 16: "),
        ("SELECT id\n  FROM a ORDER BY id OFFSET 1", "line 5, column 22: "),
        ("SELECT id\n  FROM a WHERE (k > )", "line 5, column 21: "),
    ] {
        let error = Plan::new(&job(&[query.into()])).err().unwrap();
        assert!(error.message.starts_with(position), "{query}: {error}");
    }
}

#[test]
fn a_garbled_job_is_planned_or_refused() {
    let text =
        job(&["SELECT 'é' AS e, max(k) FROM a JOIN b USING (k) WHERE a.id IN (SELECT id FROM log) LIMIT 2".into()]);
    let (words, mut chance) = (Vec::from_iter(text.split_inclusive([' ', '(', ')', '\n'])), StdRng::seed_from_u64(1));
    let planned = (0..2000).filter(|_| {
        let mut garbled = words.clone();
        garbled[chance.random_range(0..words.len())] = match chance.random_bool(0.5) {
            true => words.choose(&mut chance).unwrap(),
            false => {
                ["", "\r\n", "\r", "'", "\"", "; create source ", "/* é */", "\u{feff}"].choose(&mut chance).unwrap()
            }
        };
        Plan::new(&garbled.concat()).is_ok()
    });
    assert!((1..2000).contains(&planned.count()));
}

#[test]
fn a_views_key_is_its_group_even_if_an_aggregate_comes_first_and_tells_the_rows_apart() {
    for query in [
        "SELECT max(id), customer FROM orders GROUP BY customer",
        "SELECT min(id), price FROM orders GROUP BY price",
        "SELECT min(customer), customer / 10 FROM orders GROUP BY 2",
        "SELECT last, c FROM (SELECT customer AS c, max(id) AS last FROM orders GROUP BY 1) g JOIN orders ON id = last",
    ] {
        let source = "CREATE SOURCE orders (id INT PRIMARY KEY, customer INT, price NUMERIC) WITH (topic = 'orders')";
        let plan = Plan::new(&format!("{source}; CREATE MATERIALIZED VIEW v AS {query}")).unwrap();
        assert_eq!(plan.relations[1].key, Some(vec![1]), "{query}");
    }
}
