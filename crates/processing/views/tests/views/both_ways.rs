//! Decodes records from their bytes and from the log's columns.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_columns::json::Layouts;
use weir_columns::{Block, Parts, Printer, Splitter};
use weir_views::{Changes, Plan, Role, Rules};

const COLUMNS: &str = "small SMALLINT, int INT, big BIGINT, money NUMERIC(6,2), exact NUMERIC, wide NUMERIC(50,1), \
    real REAL, double FLOAT8, flag BOOL, text TEXT, short VARCHAR(3), bytes BYTEA, date DATE, time TIME, clock TIMESTAMP, \
    moment TIMESTAMPTZ, span INTERVAL, json JSON, jsonb JSONB";
const VALUES: &str = r#"null true 0 -0 -0.0 7 -32768 32768 2147483648 9223372036854775807 -9223372036854775808 007 1e3 1e400
    9223372036854775808 1.5 9999.995 -9999.99 0.1 123456789.123456789 0.000000000000000001 1. - "" "7" "abcd" "é€😀" "a\nb"
    "\u0000" "\u0001" "\ud800" "\\x00ff" "NaN" "2027-01-31" "2027-02-30" "12:00" "P1D" "2027-01-31T23:59:59.9999995Z"
    "2027-01-31T23:59:60+01:00" "2027-01-31T10:00:00" [] [1,2] {} {"a":nul} {"int":1} "\x""#;

type Record<'a> = (Option<&'a [u8]>, Option<&'a [u8]>);

/// Of one source, with a column of each type and then `more`.
pub fn plan(more: &str) -> Plan {
    let dedup = if more.contains("KEY") { "" } else { ", dedup_by = 'text', dedup_for = '1 day'" };
    Plan::new(&format!("CREATE SOURCE s ({COLUMNS}{more}) WITH (topic = 't'{dedup})")).unwrap()
}

/// Each record's row, or why it is rejected. Both ways must agree on that.
pub fn decode(plan: &Plan, records: &[Record]) -> Vec<Result<Changes, String>> {
    decode_by(Rules::Current, plan, records)
}

pub fn decode_by(rules: Rules, plan: &Plan, records: &[Record]) -> Vec<Result<Changes, String>> {
    let Role::Source(source) = plan.nodes[0].role() else { unreachable!() };
    let (mut splitter, mut block, mut verdicts) = (Splitter::default(), Vec::new(), Vec::new());
    records.iter().for_each(|&(key, value)| splitter.push(0, Parts { key, value, headers: None }));
    splitter.finish(&mut block);
    let (objects, mut from_bytes) =
        (Layouts::default().objects_in(Block::open(block.into()).unwrap()), source.decoder());
    let printer = &mut Printer::default();
    let outcome = source.decoder().rows(&objects, 0..records.len(), |_| rules, printer, &mut |index, verdict| {
        let (key, value) = records[index];
        assert_eq!(verdict, from_bytes.record_by(rules, key, value), "{}", value.unwrap_or_default().escape_ascii());
        verdicts.push(verdict.map(|it| Changes::from_rows([(it.row, it.weight)].into_iter(), &plan.nodes[0].types)));
    });
    assert!(outcome.is_ok() && verdicts.len() == records.len());
    verdicts
}

/// Objects of a few shapes, of which some are garbled.
pub fn drawn(seed: u64, count: usize) -> Vec<Vec<u8>> {
    let chance = &mut StdRng::seed_from_u64(seed);
    let names = COLUMNS.split(", ").filter_map(|it| it.split(' ').next()).chain(["other", "other", "INT", r"\u0069nt"]);
    let (names, values) = (Vec::from_iter(names), Vec::from_iter(VALUES.split_whitespace()));
    let names = Vec::from_iter(names.choose_multiple(chance, 3));
    let record = |_| {
        let members = (0..chance.random_range(0..3))
            .map(|_| format!("\"{}\": {}", names.choose(chance).unwrap(), values.choose(chance).unwrap()));
        let mut bytes = format!("{{{}}}", Vec::from_iter(members).join(",")).into_bytes();
        if chance.random_bool(0.1) {
            bytes.insert(chance.random_range(0..=bytes.len()), *b"{}[],:\"\\ 0.\xff\0".choose(chance).unwrap());
        }
        bytes
    };
    (0..count).map(record).collect()
}
