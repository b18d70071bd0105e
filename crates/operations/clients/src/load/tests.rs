use std::collections::BTreeSet;

use weir_oracle::{LogSlice, Oracle, Position};

use super::line::Line;
use super::*;

const TOWN: Town = Town { meters: 3_000, seconds: 40, seed: 5, start: 1_796_083_140 };

fn lines(shard: u64, shards: u64) -> Vec<String> {
    TOWN.lines(shard, shards).collect::<String>().lines().map(str::to_owned).collect()
}

#[test]
fn lines_have_escapes_and_nulls() {
    let line = Line::parse(b"-1\tprices\t\\N\t-1\ta\\xff\\x5cb").unwrap();
    assert_eq!((line.send_ms, line.key, line.value.as_deref()), (None, None, Some(&b"a\xff\\b"[..])));
    for wrong in ["", "0\treadings\t1\t2", "0\tbills\t1\t2\t3", "0\treadings\t1\t2\t\\x1", "-2\treadings\t1\t2\t3"] {
        assert!(Line::parse(wrong.as_bytes()).is_err(), "{wrong}");
    }
}

#[test]
fn the_shards_of_a_town_together_are_the_town() {
    let (mut whole, mut parts) = (lines(0, 1), [lines(0, 3), lines(1, 3), lines(2, 3)].concat());
    assert!(whole.iter().map(|line| Line::parse(line.as_bytes()).unwrap().send_ms).is_sorted());
    whole.sort();
    parts.sort();
    assert!(whole == parts);
}

#[test]
fn a_town_meets_every_rule() {
    let (mut early, mut late) = (LogSlice::default(), LogSlice::default());
    for (offset, line) in (0..).zip(lines(0, 1)) {
        let line = Line::parse(line.as_bytes()).unwrap();
        let slice = if line.send_ms < Some(10_000) { &mut early } else { &mut late };
        slice.push(Position { topic: line.topic, partition: 0, offset }, line.timestamp_ms, line.value.as_deref());
    }
    let mut oracle = Oracle::default();
    assert!(!oracle.apply_epoch(1, early, &[]).held.is_empty());
    let rows = oracle.apply_epoch(2, late, &[]);
    assert!(rows.held.iter().any(|row| row.readings == 0) && !rows.bills.is_empty() && !rows.intervals.is_empty());
    assert_eq!(rows.rejects.iter().map(|row| row.reason).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn a_program_that_fails_is_an_error() {
    let meters = |program: &str| crate::block_on(async |_| Workload::Program(program.into()).set_up_meters().await);
    let contract = r#"printf -- '-1\tcontracts\t1\t0\t{"meter":7,"from":0,"until":900,"account":1,"tariff":1}\n'"#;
    assert_eq!(meters(contract).unwrap(), [7]);
    assert!(meters(&format!("{contract}; exit 3")).is_err());
}
