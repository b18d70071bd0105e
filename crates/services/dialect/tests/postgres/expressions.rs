//! Every scalar signature of the table: alone, on arguments of other types, and nested in others.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, TimestampMicrosecondArray};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use weir_dialect::{Form, Signature, Signatures, Type};

use super::pair::{Pair, Tally, Verdict, is_wanted, random, rounds};
use super::values::{ORDINARY, argument, call, constant, draw, edges, samples, subject};

fn scalars() -> impl Iterator<Item = &'static Signature> {
    let is_scalar = |it: &&Signature| !matches!(it.form, Form::Aggregate | Form::OrderedSet | Form::Window);
    Signatures::admitted().iter().filter(is_scalar).filter(|signature| is_wanted(signature.name))
}

fn any_constant(random: &mut StdRng) -> String {
    let kind = *Type::ALL.choose(random).unwrap();
    constant(&draw(random, kind), kind)
}

#[test]
fn every_signature_gives_the_same_answers() {
    let (pair, mut random, mut tally) = (Pair::start(), random(), Tally::default());
    for signature in scalars() {
        let subject = subject(signature);
        let most_samples = signature.samples.iter().map(|(_, values)| values.len()).max().unwrap_or(0);
        let mut answered = Vec::new();
        for round in 0..rounds(12).max(most_samples) {
            let positions = 0..signature.parameters.len();
            let mut arguments: Vec<_> =
                positions.map(|position| argument(&mut random, signature, position, round)).collect();
            if signature.form == Form::Variadic {
                arguments.extend([any_constant(&mut random), any_constant(&mut random)]);
            }
            // Constants are folded while planning, and columns may take a quicker way than they.
            let mixed = arguments
                .iter()
                .enumerate()
                .map(|(at, it)| if random.random() { it.clone() } else { format!("c{at}") });
            let sql = select(&call(signature, &mixed.collect::<Vec<_>>()), std::slice::from_ref(&arguments));
            if tally.note(&subject, &sql, pair.compare(&sql)) {
                answered.push(arguments);
            }
        }
        if answered.is_empty() {
            tally.note(&subject, "", Verdict::Wrong("no call was answered, so it needs samples".into()));
        } else if signature.form != Form::Variadic {
            let columns: Vec<_> = (0..signature.parameters.len()).map(|at| format!("c{at}")).collect();
            let sql = select(&call(signature, &columns), &answered);
            tally.note(&subject, &sql, pair.compare(&sql));
        }
    }
    tally.finish();
}

/// Evaluates `expression` on `rows`, whose columns are `c0`, `c1` and so on.
fn select(expression: &str, rows: &[Vec<String>]) -> String {
    let columns: String = (0..rows[0].len()).map(|at| format!(", c{at}")).collect();
    let row =
        |(number, row): (usize, &Vec<String>)| format!("({})", [&[number.to_string()], &row[..]].concat().join(", "));
    let rows: Vec<_> = rows.iter().enumerate().map(row).collect();
    format!("SELECT n, {expression} FROM (VALUES {}) t(n{columns})", rows.join(", "))
}

/// PostgreSQL has overloads that the table lacks, and one of them may be the one that it chooses.
#[test]
fn calls_resolve_to_the_same_overloads() {
    let (pair, mut tally, mut seen) = (Pair::start(), Tally::default(), BTreeSet::new());
    let mut check = |subject: &str, expression: String| {
        let sql = format!("SELECT {expression}");
        if seen.insert(expression) && pair.bind(&sql).is_ok() {
            tally.note(subject, &sql, pair.compare(&sql));
        }
    };
    // An odd number shows whether it is divided as an integer.
    let typed = Type::ALL.map(|kind| constant(edges(kind)[2], kind));
    let all: Vec<String> = typed
        .iter()
        .cloned()
        .chain(["NULL", "'3'", "'[3]'::json", "'[3]'::jsonb", "'{3}'::text[]"].map(String::from))
        .collect();
    for signature in scalars() {
        let count = signature.parameters.len();
        let own: Vec<_> = (0..count).map(|at| argument(&mut random(), signature, at, 0)).collect();
        // Two neighbours take each pair of types.
        for first in 0..count.saturating_sub(1).max(count.min(1)) {
            for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
                let mut arguments = own.clone();
                arguments[first..].iter_mut().zip([one, other]).for_each(|(place, it)| place.clone_from(it));
                check(signature.name, call(signature, &arguments));
            }
        }
    }
    for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
        for name in ["coalesce", "nullif", "greatest", "least"] {
            check(name, format!("{name}({one}, {other})"));
        }
        check("case", format!("CASE WHEN true THEN {one} ELSE {other} END"));
        check("in", format!("{one} IN ({other}, {other})"));
        check("union", format!("{one} AS x UNION ALL SELECT {other}"));
    }
    tally.finish();
}

#[test]
fn nested_expressions_give_the_same_answers() {
    let (pair, mut tally) = (Pair::start(), Tally::default());
    let mut generator = Generator { random: random(), signatures: scalars().collect(), columns: Vec::new() };
    for _ in 0..rounds(2500) {
        let kind = *Type::ALL.choose(&mut generator.random).unwrap();
        let expression = generator.expression(kind, 3);
        let sql = select(&expression, &[std::mem::take(&mut generator.columns)]);
        // Neither promises which parts of an expression it can do without, so with errors about only the answers count.
        let verdict = match pair.compare(&sql) {
            Verdict::Failed(why) if why.starts_with("22") => Verdict::Refused(why),
            Verdict::Wrong(why) if is_about_a_value(&why) && can_skip(&expression) => Verdict::BothFail,
            verdict => verdict,
        };
        tally.note(kind.short_name(), &sql, verdict);
    }
    tally.finish();
}

fn is_about_a_value(why: &str) -> bool {
    why.strip_prefix("PostgreSQL: error ").is_some_and(|code| code.starts_with("22") || code.starts_with("0A"))
}

/// Whether a part that fails may go unevaluated. PostgreSQL evaluates constant parts beforehand, wherever they are.
fn can_skip(expression: &str) -> bool {
    ["CASE", "coalesce", " AND ", " OR ", " IN ", "greatest", "least"].iter().any(|word| expression.contains(word))
}

struct Generator {
    random: StdRng,
    signatures: Vec<&'static Signature>,
    /// The constants that the expression reads as columns.
    columns: Vec<String>,
}

impl Generator {
    fn expression(&mut self, kind: Type, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1).filter(|_| self.random.random_ratio(5, 6)) else {
            return self.leaf(kind);
        };
        let other = *Type::ALL.choose(&mut self.random).unwrap();
        let (form, precision, scale) =
            (self.random.random_range(0..24), self.random.random_range(1..45), self.random.random_range(-2..14));
        let mut part = |kind| self.expression(kind, depth);
        match (form, kind) {
            (0, _) => format!("CASE WHEN {} THEN {} ELSE {} END", part(Type::Boolean), part(kind), part(kind)),
            (1, _) => format!("CASE {} WHEN {} THEN {} END", part(other), part(other), part(kind)),
            (2, _) => format!("coalesce({}, {})", part(kind), part(kind)),
            (3, _) => format!("nullif({}, {})", part(kind), part(kind)),
            (4, _) => format!("greatest({}, {}, {})", part(kind), part(kind), part(kind)),
            (5, _) => format!("least({}, {})", part(kind), part(kind)),
            (6 | 7, Type::Numeric) => format!("({})::numeric({precision}, {scale})", part(kind)),
            (6, Type::Text) => format!("({})::varchar({precision})::text", part(other)),
            (7, Type::Text) => format!("({} || {})", part(kind), part(other)),
            (6, Type::Boolean) => format!("({} AND {})", part(kind), part(kind)),
            (7, Type::Boolean) => format!("({} OR NOT {})", part(kind), part(kind)),
            (8, Type::Boolean) => format!("({} IS DISTINCT FROM {})", part(other), part(other)),
            (9, Type::Boolean) => format!("({} NOT IN ({}, {}))", part(other), part(other), part(other)),
            (10, Type::Boolean) => format!("({} BETWEEN {} AND {})", part(other), part(other), part(other)),
            (11, Type::Boolean) => format!("({} IS NULL)", part(other)),
            (12, Type::Boolean) => format!("({} IS NOT FALSE)", part(kind)),
            _ => self.call(kind, depth),
        }
    }

    fn call(&mut self, kind: Type, depth: usize) -> String {
        let fitting: Vec<_> =
            self.signatures.iter().filter(|it| it.result == kind && it.form != Form::Variadic).collect();
        let Some(&&signature) = fitting.choose(&mut self.random) else { return self.leaf(kind) };
        let arguments = signature.parameters.iter().enumerate().map(|(at, parameter)| match samples(signature, at) {
            Some(_) => argument(&mut self.random, signature, at, usize::MAX),
            None => self.expression(*parameter, depth),
        });
        call(signature, &arguments.collect::<Vec<_>>())
    }

    fn leaf(&mut self, kind: Type) -> String {
        let value = match self.random.random_range(0..12) {
            0 => format!("NULL::{}", kind.short_name()),
            1..6 => constant(edges(kind)[self.random.random_range(0..ORDINARY)], kind),
            _ => constant(&draw(&mut self.random, kind), kind),
        };
        if self.random.random() {
            return value;
        }
        self.columns.push(value);
        format!("c{}", self.columns.len() - 1)
    }
}

#[test]
fn operators_without_parentheses_group_alike() {
    let (pair, mut tally) = (Pair::start(), Tally::default());
    let mut infixes: BTreeSet<_> = scalars().filter(|it| it.form == Form::Operator).map(|it| it.name).collect();
    infixes.extend([
        "AND",
        "OR",
        "LIKE",
        "IS DISTINCT FROM",
        "IS NULL =",
        "IN ('1') =",
        "BETWEEN '0' AND",
        "::text ||",
    ]);
    let operands =
        [["7", "2", "3"], ["true", "false", "false"], ["'1'", "'1'", "'t'"], ["2", "2", "false"], ["false", "2", "3"]];
    for (first, second) in infixes.iter().flat_map(|first| infixes.iter().map(move |second| (first, second))) {
        for [a, b, c] in operands {
            for (before, between) in [("", ""), ("-", ""), ("", "-"), ("NOT", ""), ("", "NOT")] {
                let sql = format!("SELECT {before} {a} {first} {between} {b} {second} {c}");
                if pair.bind(&sql).is_ok() {
                    tally.note(first, &sql, pair.compare(&sql));
                }
            }
        }
    }
    tally.finish();
}

/// A job can store any 64 bits as a time.
#[test]
fn times_that_no_query_can_make_get_no_other_answer() {
    let (pair, mut random, mut tally) = (Pair::start(), random(), Tally::default());
    let times = [
        (1 << 60, "to_timestamp(0) + '1152921504606 s' + '846976 us'"),
        (-100_000_000_000_000_000, "to_timestamp(-1e11)"),
        (0, "to_timestamp(0)"),
    ];
    // PostgreSQL cannot hold these, so only a panic counts as wrong.
    let beyond = [i64::MIN, i64::MAX].map(|micros| (micros, "NULL::timestamptz"));
    let mut calls = Vec::new();
    for signature in scalars() {
        for position in (0..signature.parameters.len()).filter(|at| signature.parameters[*at] == Type::TimestampTz) {
            for round in 0..3 {
                let mut arguments: Vec<_> =
                    (0..signature.parameters.len()).map(|at| argument(&mut random, signature, at, round)).collect();
                arguments[position] = "t".into();
                calls.push((subject(signature), format!("SELECT {} FROM far", call(signature, &arguments))));
            }
        }
    }
    for (micros, same) in times.into_iter().chain(beyond) {
        let is_beyond = same.starts_with("NULL");
        let column = TimestampMicrosecondArray::from(vec![micros]).with_timezone("+00:00");
        pair.add_rows(
            "far",
            &format!("SELECT {same} AS t"),
            RecordBatch::try_from_iter([("t", Arc::new(column) as _)]).unwrap(),
        );
        for (subject, sql) in calls.iter().chain([&("t".into(), "SELECT t FROM far".into())]) {
            match pair.compare(sql) {
                Verdict::Wrong(why) if is_beyond && !why.contains("panic") => continue,
                Verdict::Refused(_) | Verdict::Failed(_) => continue,
                verdict => tally.note(subject, sql, verdict),
            };
        }
    }
    tally.finish();
}

/// Where a rule turns on a value, draws seldom hit it.
#[test]
fn chosen_values_give_the_same_answers() {
    let (pair, mut tally) = (Pair::start(), Tally::default());
    for expression in [
        "1 / 0 WHERE false",
        "CASE WHEN false THEN 1 / 0 END",
        "power(100, 0.5), power(1000, 1 / 3.0), power(1e26, -0.5), 10 ^ 2.5, 1.05 ^ 30, 2.0 ^ -3",
        "log(100.0), log(2, 1024), ln(1.0), ln(2.718281828459045), exp(1.0), exp(2.302585092994046), sqrt(1e-7)",
        "1 / 3.0, 10000 / 9999.0, 9999 / 10000.0, 1e20 / 3, 1e-20 / 3, 0 / 7.00, 1.000000000000000000001 / 1",
        "2.5::int, 2.5::float8::int, (-2.5)::int, round(2.5), round(2.5::float8), -2147483648, - 9223372036854775808",
        "0.1::float4::float8, 0.1::float4::numeric, 1234567.89::float, 1e23::float8, 33554450::float4",
        "0.1::float4 = 0.1, 0.1::float4 IN (0.1), 0.1::float4 IN (0.1, 0.2), 16777217 = 16777216::float4",
        "999.995::numeric(5,2)",
        "0.00994::numeric(2,4), 1250::numeric(2,-2), 'abc'::varchar(2)",
    ] {
        let sql = format!("SELECT {expression}");
        tally.note(expression, &sql, pair.compare(&sql));
    }
    tally.finish();
}

#[test]
fn every_admitted_function_is_in_the_manual() {
    let manual = [
        include_str!("../../../../../docs/sql.md"),
        include_str!("../../../../../docs/sql-times-and-text.md"),
        include_str!("../../../../../docs/sql-arrays-and-json.md"),
    ]
    .concat();
    let words: BTreeSet<_> =
        manual.split(|it: char| !it.is_alphanumeric() && it != '_').map(str::to_lowercase).collect();
    let named = Signatures::admitted().iter().filter(|it| !matches!(it.form, Form::Operator | Form::Cast(_)));
    let missing: BTreeSet<_> = named.map(|it| it.name).filter(|name| !words.contains(*name)).collect();
    assert_eq!(missing, BTreeSet::new());
}
