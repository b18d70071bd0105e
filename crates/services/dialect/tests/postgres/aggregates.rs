//! Every aggregate and window function of the table.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use weir_dialect::{Form, Signature, Signatures, Type};

use super::pair::{Pair, Tally, is_wanted, random, rounds};
use super::values::{ORDINARY, call, constant, draw, edges, subject};

const FRAMES: [&str; 10] = [
    "ORDER BY n",
    "PARTITION BY g ORDER BY n DESC",
    "PARTITION BY g ORDER BY n ROWS 2 PRECEDING",
    "ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
    "ORDER BY n ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING",
    "ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
    "PARTITION BY g ORDER BY n RANGE BETWEEN 4 PRECEDING AND 1 FOLLOWING",
    "ORDER BY n DESC GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    "ORDER BY n ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING",
];

fn signatures() -> impl Iterator<Item = &'static Signature> {
    let is_over_rows = |it: &&Signature| matches!(it.form, Form::Aggregate | Form::OrderedSet | Form::Window);
    Signatures::admitted().iter().filter(is_over_rows).filter(|signature| is_wanted(signature.name))
}

#[test]
fn every_aggregate_and_window_function_gives_the_same_answers() {
    let (pair, mut random, mut tally) = (Pair::start(), random(), Tally::default());
    let mut unanswered: BTreeSet<_> = signatures().map(subject).collect();
    for kind in Type::ALL {
        let own: Vec<_> =
            signatures().filter(|it| it.parameters.first().copied().unwrap_or(Type::Integer) == kind).collect();
        for round in 0..rounds(2) {
            pair.add_table("t", &rows(&mut random, kind, round % 2 == 0));
            for signature in &own {
                let subject = subject(signature);

                for sql in queries(&mut random, signature) {
                    if tally.note(&subject, &sql, pair.compare(&sql)) {
                        unanswered.remove(&subject);
                    }
                }
            }
        }
    }
    tally.finish();
    assert_eq!(unanswered, BTreeSet::new());
}

/// The rows of `t(n, g, x)`, where `x` is of `kind`.
///
/// Which of two equal values is shown is open, and so is the order in which floats are added. So equal values are
/// written alike, and floats have exact sums.
fn rows(random: &mut StdRng, kind: Type, ordinary: bool) -> String {
    let rows = (0..13).map(|n| {
        let text = match kind {
            _ if random.random_ratio(1, 5) => return format!("({n}, {}, NULL::{})", n % 3, kind.short_name()),
            _ if ordinary => edges(kind)[random.random_range(0..ORDINARY)].to_string(),
            Type::Real | Type::Double => {
                ["0", "-2.5", "8", "1024", "NaN", "Infinity", "-Infinity"].choose(random).unwrap().to_string()
            }
            Type::Numeric => format!("{}1e{}", random.random::<i32>(), random.random_range(-14..3)),
            Type::Interval => {
                ["1 mon -1 day", "-1 day", "0", "1 year", "00:00:00.000007"].choose(random).unwrap().to_string()
            }
            _ => draw(random, kind),
        };
        format!("({n}, {}, {})", random.random_range(0..3), constant(&text, kind))
    });
    let x = if kind == Type::Numeric && ordinary { "x::numeric(38, 12) AS x" } else { "x" };
    format!("SELECT n, g, {x} FROM (VALUES {}) t(n, g, x)", rows.collect::<Vec<_>>().join(", "))
}

fn queries(random: &mut StdRng, signature: &Signature) -> Vec<String> {
    let called = |random: &mut StdRng, first: &str| {
        let arguments = signature.parameters.iter().enumerate().map(|(at, kind)| match (at, signature.form) {
            (0, _) if signature.name != "ntile" => first.into(),
            (_, Form::OrderedSet) => {
                ["0", "0.25", "0.5", "0.9", "1", "0.01", "1.5"].choose(random).unwrap().to_string()
            }
            (0 | 1, Form::Window) => ["1", "2", "5", "3", "20", "0", "-1"].choose(random).unwrap().to_string(),
            _ => constant(edges(*kind)[1], *kind),
        });
        call(signature, &arguments.collect::<Vec<_>>())
    };
    let over = |random: &mut StdRng| {
        let frame = *FRAMES.choose(random).unwrap();
        format!("SELECT n, {} OVER ({frame}) FROM t /* inexact */", called(random, "x"))
    };
    let mut queries = vec![over(random), over(random), over(random)];
    if signature.form == Form::Window {
        let ties = ["rank", "dense_rank", "percent_rank", "cume_dist"].contains(&signature.name);
        queries.push(format!(
            "SELECT n, {} OVER (ORDER BY x DESC{}) FROM t",
            called(random, "x"),
            if ties { "" } else { ", n" }
        ));
        return queries;
    }
    let (mut plain, mut distinct) = (called(random, "x"), called(random, "DISTINCT x"));
    if signature.form == Form::OrderedSet {
        queries.extend((0..4).map(|_| format!("SELECT {} FROM t", called(random, "x DESC"))));
    }
    if signature.name == "string_agg" {
        (plain, distinct) = (plain.replace(')', " ORDER BY n DESC)"), distinct.replace(')', " ORDER BY x)"));
        queries.clear();
    }
    queries.extend([
        format!("SELECT {plain} FROM t /* inexact */"),
        format!("SELECT {plain} FROM t WHERE n < 0"),
        format!("SELECT g, {plain}, {plain} FILTER (WHERE n > 8) FROM t GROUP BY g /* inexact */"),
        format!("SELECT g, {distinct} FROM t GROUP BY g /* inexact */"),
    ]);
    queries
}

#[test]
fn aggregates_resolve_to_the_same_overloads() {
    let (pair, mut tally) = (Pair::start(), Tally::default());
    let typed = Type::ALL.map(|kind| constant(edges(kind)[1], kind));
    let all: Vec<String> = typed.into_iter().chain(["NULL".into(), "'1'".into()]).collect();
    let mut seen = BTreeSet::new();
    for signature in signatures() {
        for (position, other) in (0..signature.parameters.len()).flat_map(|at| all.iter().map(move |other| (at, other)))
        {
            let mut arguments: Vec<_> = signature
                .parameters
                .iter()
                .map(|kind| all[Type::ALL.iter().position(|it| it == kind).unwrap()].clone())
                .collect();
            arguments[position].clone_from(other);
            let sql = format!(
                "SELECT {}{}",
                call(signature, &arguments),
                if signature.form == Form::Window { " OVER ()" } else { "" }
            );
            if seen.insert(sql.clone()) && pair.bind(&sql).is_ok() {
                tally.note(signature.name, &sql, pair.compare(&sql));
            }
        }
    }
    tally.finish();
}
