//! Drawn queries, through drawn changes. `WEIR_SEED` is the first seed, and `WEIR_ROUNDS` says how many of 20 queries.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_views::Plan;

use crate::pair::{Pair, Postgres, job};

const QUERIES_PER_ROUND: usize = 20;
const EPOCHS: usize = 8;

fn seeds(rounds: u64) -> Range<u64> {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    setting("WEIR_SEED", 0)..setting("WEIR_SEED", 0) + setting("WEIR_ROUNDS", rounds)
}

#[test]
fn every_epoch_of_a_drawn_view_is_what_postgresql_answers() {
    let (postgres, mut refused, mut rows, mut compared) = (Postgres::start(), 0, 0, 0);
    for seed in seeds(25) {
        let mut draw = Draw::new(seed, false);
        let mut pair = postgres.pair_with_seed(&draw.queries(), seed);
        pair.ignores_scales = true;
        for _ in 0..EPOCHS {
            draw.changes(&mut pair);
            rows += pair.check();
        }
        (refused, compared) = (refused + draw.refused, compared + QUERIES_PER_ROUND);
    }
    println!("{compared} queries agreed on {rows} rows, and {refused} more were refused");
    assert!(refused * 10 < compared && rows > compared * EPOCHS);
}

/// PostgreSQL cannot judge this: which rows reach a division depends on its plan.
#[test]
fn failures_depend_on_the_rows_and_not_on_the_epochs_in_which_they_came() {
    let (postgres, mut counts) = (Postgres::start(), Vec::new());
    for seed in seeds(10) {
        let mut draw = Draw::new(seed, true);
        let mut pair = postgres.pair_with_seed(&draw.queries(), seed);
        let mut epoch = |_| {
            draw.changes(&mut pair);
            pair.check_against_one_epoch()
        };
        counts.push([(); EPOCHS].map(&mut epoch));
    }
    assert!(counts.iter().any(|failing| !failing.is_sorted()), "no view has recovered: {counts:?}");
}

/// Each query gives a `bigint` called `x`, a `numeric` called `y`, and a `text` called `s`, so any can stand for any.
struct Draw {
    chance: StdRng,
    aliases: usize,
    /// Whether expressions divide by values that may be 0.
    divides: bool,
    refused: usize,
}

impl Draw {
    fn new(seed: u64, divides: bool) -> Self {
        println!("seed {seed}");
        Self { chance: StdRng::seed_from_u64(seed), aliases: 0, divides, refused: 0 }
    }

    fn queries(&mut self) -> Vec<String> {
        let mut queries = Vec::new();
        while queries.len() < QUERIES_PER_ROUND {
            let mut query = self.query(3);
            if self.divides {
                let aliases = Vec::from_iter((1..=self.aliases).map(|number| format!("q{number}.x")));
                for (x, end) in aliases.iter().flat_map(|x| [" > 1", " <> 2", " AS x", " <"].map(|end| (x, end))) {
                    query = query.replace(&format!("{x}{end}"), &format!("6 / {x}{end}"));
                }
            }
            match Plan::new(&job(std::slice::from_ref(&query))) {
                Ok(_) => queries.push(query),
                Err(error) => {
                    assert_eq!(error.state.code(), "0A000", "{error}: {query}");
                    println!("refused: {error}");
                    self.refused += 1;
                }
            }
        }
        queries
    }

    fn changes(&mut self, pair: &mut Pair) {
        for _ in 0..*[0, 1, 3, 8, 20].choose(&mut self.chance).unwrap() {
            let (source, id) = (self.pick(&["log", "a", "a", "b", "b"]), self.chance.random_range(0..7));
            let values = [
                self.pick(&["NULL", "0", "1", "1", "2", "3"]),
                self.pick(&["NULL", "0", "1", "-1.5", "2.25", "3"]),
                self.pick(&["NULL", "1", "1.0", "1.000", "-0.5", "2.25", "12345678901234567890.123"]),
                self.pick(&["NULL", "''", "'a'", "'ab'", "'b'"]),
                self.pick(&["NULL", "0", "'-0'", "1.5", "-2", "'NaN'"]),
            ];
            match source != "log" && self.chance.random_bool(0.3) {
                true => pair.delete(&source, id),
                false => pair.put(&source, &format!("{id}, {}", values.join(", "))),
            };
        }
    }

    fn query(&mut self, depth: u32) -> String {
        if depth == 0 || self.chance.random_bool(0.1) {
            let (x, y) = (self.pick(&["id", "k::bigint", "id % 3"]), self.pick(&["n", "m", "n * k", "k::numeric"]));
            let s = self.pick(&["t", "t", "(f > 0)::text"]);
            return format!("SELECT {x} AS x, {y} AS y, {s} AS s FROM {}", self.pick(&["log", "a", "b"]));
        }
        let (from, p) = self.source(depth);
        match self.chance.random_range(0..13) {
            0 => format!("SELECT * FROM {from} WHERE {}", self.condition(&p)),
            1 => format!("SELECT * FROM {from} WHERE {}", self.subquery_condition(&p, depth)),
            2 => {
                format!("SELECT * FROM {from} WHERE {} AND {}", self.subquery_condition(&p, depth), self.condition(&p))
            }
            3 => format!("SELECT {} FROM {from}", self.values(&p, &p)),
            4 => format!("SELECT {} AS x, y, s FROM {from}", self.scalar_subquery(&p, depth)),
            5 | 6 => self.grouped(&from, &p),
            7..=9 => {
                let ((other, q), kind) =
                    (self.source(depth), self.pick(&[",", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]));
                let key = self.pick(&["P.x = Q.x", "P.x = Q.x", "P.s = Q.s", "P.y = Q.y", "P.x = Q.y AND P.s = Q.s"]);
                let more = self.pick(&["", "", " AND P.y < Q.y", " AND Q.s <> 'a'", " AND (P.x > 1 OR Q.y IS NULL)"]);
                format!(
                    "SELECT {} FROM {from} {kind} {other} {} {}",
                    self.values(&p, &q),
                    if kind == "," { "WHERE" } else { "ON" },
                    named(key + &more, &p, &q)
                )
            }
            10 => {
                let operator = self.pick(&["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"]);
                format!(
                    "SELECT {}* FROM {from} {operator} SELECT * FROM {}",
                    self.pick(&["", "DISTINCT "]),
                    self.source(depth).0
                )
            }
            11 => format!("SELECT * FROM {from} ORDER BY {} LIMIT {}", self.order(3), self.chance.random_range(0..5)),
            _ => {
                let function = self.pick(&["row_number", "rank", "dense_rank"]);
                let order = self.order(if function == "row_number" { 3 } else { 1 });
                let window = format!(
                    "{} ORDER BY {order}",
                    self.pick(&["", "PARTITION BY s", "PARTITION BY x", "PARTITION BY y"])
                );
                let (x, test) = (self.pick(&["x", "r"]), self.pick(&["r = 1", "r <= 2", "4 > r", "r BETWEEN 2 AND 3"]));
                format!(
                    "SELECT {x} AS x, y, s FROM (SELECT *, {function}() OVER ({window}) AS r FROM {from}) AS w WHERE {test}"
                )
            }
        }
    }

    /// An item of `FROM`, and its name.
    fn source(&mut self, depth: u32) -> (String, String) {
        self.aliases += 1;
        let name = format!("q{}", self.aliases);
        (format!("({}) AS {name}", self.query(depth - 1)), name)
    }

    fn values(&mut self, p: &str, q: &str) -> String {
        let x =
            self.pick(&["P.x", "Q.x", "coalesce(P.x, Q.x, 2)", "(P.x + Q.x) % 4", "CASE WHEN P.y > 1 THEN Q.x END"]);
        let (y, s) =
            (self.pick(&["P.y", "Q.y", "P.y - Q.y", "P.y * Q.x"]), self.pick(&["P.s", "Q.s", "left(P.s || Q.s, 2)"]));
        named(format!("{x} AS x, {y} AS y, {s} AS s"), p, q)
    }

    fn grouped(&mut self, from: &str, p: &str) -> String {
        let mut call = |calls: &[&str]| match (self.pick(calls), self.chance.random_bool(0.25)) {
            (call, true) => format!("{call} FILTER (WHERE {})", self.condition(p)),
            (call, false) => call,
        };
        let x = call(&[
            "count(*)",
            "count(y)",
            "count(DISTINCT y)",
            "count(DISTINCT s)",
            "min(x)",
            "max(x)",
            "sum(x::int)",
        ]);
        let y =
            call(&["sum(y)", "sum(x)", "sum(DISTINCT x)", "min(y)", "max(y)", "avg(x)", "avg(DISTINCT x)", "avg(y)"]);
        // The digits of an average depend on the scales of its values.
        let y = if y.starts_with("avg(y)") { format!("round({y})") } else { y };
        let s = self.pick(&["min(s)", "max(s)", "bool_and(x > 0)::text", "bool_or(y > 1)::text"]);
        let (values, keys) = match self.chance.random_range(0..6) {
            0 => ([x, y, s], ""),
            1 => (["x".into(), y, s], "GROUP BY x"),
            2 => ([x, "y".into(), s], "GROUP BY y"),
            3 => (["x".into(), y, "s".into()], "GROUP BY ROLLUP (1, 3)"),
            _ => ([x, y, "s".into()], "GROUP BY s"),
        };
        let having = self.pick(&["", "", "HAVING count(*) > 1", "HAVING max(x) <> 2"]);
        format!("SELECT {} AS x, {} AS y, {} AS s FROM {from} {keys} {having}", values[0], values[1], values[2])
    }

    fn condition(&mut self, p: &str) -> String {
        let tests =
            ["P.x > 1", "P.x <> 2", "P.y >= 1", "P.s LIKE 'a%'", "P.s IS NULL", "P.x IN (0, 1, NULL)", "P.y = P.x"];
        named(format!("({} {} {})", self.pick(&tests), self.pick(&["OR", "OR NOT", "AND"]), self.pick(&tests)), p, p)
    }

    fn subquery_condition(&mut self, p: &str, depth: u32) -> String {
        let ((from, q), not) = (self.source(depth), self.pick(&["", "NOT"]));
        let link = named(self.link(), p, &q);
        match self.chance.random_range(0..7) {
            0 | 1 => format!("{not} EXISTS (SELECT 1 FROM {from} WHERE {link})"),
            2 => format!("{p}.x {not} IN (SELECT x FROM {from} WHERE {link})"),
            3 => format!("({p}.s, {p}.y) {not} IN (SELECT s, y FROM {from})"),
            4 => format!("{p}.y >= {} (SELECT y FROM {from} WHERE {link})", self.pick(&["ANY", "ALL"])),
            _ => format!(
                "{p}.{} {} {}",
                self.pick(&["x", "x", "y"]),
                self.pick(&[">=", ">", "<", "<=", "=", "<>"]),
                self.scalar_subquery(p, depth)
            ),
        }
    }

    fn scalar_subquery(&mut self, p: &str, depth: u32) -> String {
        let (from, q) = self.source(depth);
        named(
            format!("(SELECT {} FROM {from} WHERE {})", self.pick(&["count(*)", "min(Q.x)", "max(Q.x)"]), self.link()),
            p,
            &q,
        )
    }

    fn link(&mut self) -> String {
        self.pick(&[
            "true",
            "Q.x > 0",
            "P.x = Q.x",
            "P.s = Q.s AND Q.y > 0",
            "P.y = Q.y",
            "P.x < Q.x",
            "P.s = Q.s AND P.y <> Q.y",
        ])
    }

    /// By so many of the columns. With all three there are no ties that matter.
    fn order(&mut self, count: usize) -> String {
        let columns = Vec::from_iter(["x", "y", "s"].choose_multiple(&mut self.chance, count));
        let ways = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        Vec::from_iter(columns.into_iter().map(|column| format!("{column}{}", self.pick(&ways)))).join(", ")
    }

    fn pick(&mut self, choices: &[&str]) -> String {
        choices.choose(&mut self.chance).unwrap().to_string()
    }
}

fn named(text: String, p: &str, q: &str) -> String {
    text.replace("P.", &format!("{p}.")).replace("Q.", &format!("{q}."))
}
