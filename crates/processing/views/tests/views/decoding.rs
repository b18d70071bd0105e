//! Which records fit a source, and what is said of the others.

use weir_views::{Plan, Role, Rules};

use crate::both_ways::{decode, decode_by, drawn, plan};
use crate::records::View;

/// The values that are not `NULL`, after a `-` for a deletion. Or the reason.
fn verdict(plan: &Plan, key: Option<&str>, value: Option<&str>) -> String {
    let decoded = decode(plan, &[(key.map(str::as_bytes), value.map(str::as_bytes))]).remove(0);
    decoded.map_or_else(std::convert::identity, |mut row| {
        let sign = if std::mem::replace(&mut row.weights[0], 1) < 0 { "-" } else { "" };
        format!(
            "{sign}{}",
            Vec::from_iter(View::default().change(&row).rows().concat().into_iter().flatten()).join(" ")
        )
    })
}

#[test]
fn a_value_is_read_exactly_or_rejected_with_its_reason() {
    let plan = plan("");
    for (value, expected) in [
        (r#" {"big": -9223372036854775808, "other": [1, {}]} "#, "-9223372036854775808"),
        (r#"{"Int": 7, "flag": false, "text": null}"#, "7 f"),
        (
            r#"{"money": 12.345, "exact": 0.10000000000000000000001, "wide": "1e2"}"#,
            "12.35 0.10000000000000000000001 100.0",
        ),
        (r#"{"money": 3, "real": 0.1, "double": -0.0}"#, "3.00 0.1 -0"),
        (r#"{"text": "a\u0001\"", "short": "é€😀", "bytes": "\\x00ff"}"#, "a\u{1}\" é€😀 \\x00ff"),
        (r#"{"date": "2028-02-29", "moment": "2027-01-01T00:30:00.25+01:00"}"#, "2028-02-29 2026-12-31 23:30:00.25+00"),
        (r#"{"json": [1,  2], "jsonb": {"b": 1, "a": "x"}}"#, r#"[1,  2] {"a": "x", "b": 1}"#),
        (r#"{"big": "17"}"#, r#"big: expected an integer, not "17""#),
        (r#"{"big": 1.9}"#, "big: expected an integer, not 1.9"),
        (r#"{"small": 32768}"#, "small: smallint out of range"),
        (r#"{"money": 9999.995}"#, "money: the value does not fit numeric(6,2)"),
        (r#"{"text": 17}"#, "text: expected a string, not 17"),
        (r#"{"text": "\u0000"}"#, r"text: a string cannot have \u0000"),
        (r#"{"short": "abcd"}"#, "short: the string has more than 3 characters"),
        (r#"{"flag": 1}"#, "flag: expected true or false, not 1"),
        (r#"{"int": 1, "int": 1}"#, "int: the field appears twice"),
        (
            r#"{"moment": "2027-01-01T10:00:00"}"#,
            r#"moment: cannot read "2027-01-01T10:00:00" as a time with its zone; write it like '2027-01-31T23:59:59Z'"#,
        ),
        (r#"{"int": 1}{"int": 2}"#, "the value is not one JSON object: trailing characters at line 1 column 11"),
        (r#"{"int": 1"#, "the value is not one JSON object: EOF while parsing an object at line 1 column 9"),
        ("null", "the value is not one JSON object: it does not begin with {"),
        ("[1]", "the value is not one JSON object: it does not begin with {"),
    ] {
        assert_eq!(verdict(&plan, None, Some(value)), expected);
    }
    assert_eq!(verdict(&plan, Some("{}"), None), "the value is null, and the source has no primary key");
}

#[test]
fn a_null_value_deletes_the_row_that_its_key_names() {
    let plan = plan(", name TEXT NOT NULL, PRIMARY KEY (big)");
    for (key, value, expected) in [
        (Some("junk"), Some(r#"{"big": 7, "name": "a"}"#), "7 a"),
        (None, Some(r#"{"big": 7}"#), "name: the field is missing, and the column is NOT NULL"),
        (None, Some(r#"{"big": null, "name": "a"}"#), "big: the field is null, and the column is NOT NULL"),
        (Some(r#"{"big": 7, "int": "ignored"}"#), None, "-7"),
        (Some("{}"), None, "big: the field is missing, and the column is NOT NULL"),
        (Some("7"), None, "the key of a record with a null value is not one JSON object: it does not begin with {"),
        (None, None, "the value is null, and no key names the row to delete"),
        (Some(r#"{"big": 7}"#), Some("null"), "-7"),
        (Some(r#"{"big": 7}"#), Some(" null\n"), "-7"),
        (Some(r#"{"big": 7}"#), Some(r#""null""#), "the value is not one JSON object: it does not begin with {"),
        (None, Some("null"), "the value is null, and no key names the row to delete"),
    ] {
        assert_eq!(verdict(&plan, key, value), expected);
    }
}

#[test]
fn an_envelope_is_rejected_unless_the_source_has_a_column_for_it() {
    let (connect, debezium) =
        (r#"{"schema": null, "payload": 1}"#, r#"{"before": null, "after": 1, "op": "c", "ts_ms": 1}"#);
    for envelope in [connect, debezium, r#"{"op": "d", "before": {"big": 7}}"#] {
        let reason = verdict(&plan(""), None, Some(envelope));
        assert!(reason.starts_with("the value is an envelope") && reason.contains("changelog"), "{reason}");
        assert!(decode_by(Rules::Former, &plan(""), &[(None, Some(envelope.as_bytes()))])[0].is_ok());
    }
    for (more, value, expected) in [
        (", payload JSONB", connect, "1"),
        (r#", "Op" TEXT"#, debezium, "c"),
        (", after JSONB", debezium, "1"),
        ("", r#"{"schema": 1, "payload": 2, "big": 3}"#, "3"),
        ("", r#"{"before": 1, "after": 2, "big": 3}"#, "3"),
        ("", r#"{"op": 1, "big": 3}"#, "3"),
    ] {
        assert_eq!(verdict(&plan(more), None, Some(value)), expected);
    }
    let reason = verdict(&plan(", PRIMARY KEY (big)"), Some(connect), None);
    assert!(reason.starts_with("the key of a record with a null value is an envelope"), "{reason}");
}

#[test]
fn records_have_one_id_if_their_values_are_equal_and_none_with_a_null() {
    let plan =
        Plan::new("CREATE SOURCE s (a TEXT, b TEXT) WITH (topic = 't', dedup_by = 'a, B', dedup_for = '36 hours')");
    let plan = plan.unwrap();
    let Role::Source(source) = plan.nodes[0].role() else { unreachable!() };
    assert_eq!(source.dedup.as_ref().unwrap().horizon.as_secs(), 36 * 3600);
    let id = |value: &str| source.decoder().record(None, Some(value.as_bytes())).unwrap().id.map(Vec::from);
    assert_eq!(id(r#"{"a": "x", "b": "y"}"#), id(r#"{"b": "\u0079", "a": "x"}"#));
    assert_ne!(id(r#"{"a": "x", "b": "y"}"#), id(r#"{"a": "xy", "b": ""}"#));
    assert_eq!(id(r#"{"a": "x"}"#), None);
}

#[test]
fn drawn_records_get_the_same_verdict_from_bytes_and_from_columns() {
    let (plan, mut counts) = (plan(""), [0; 2]);
    for values in (0..200).map(|seed| drawn(seed, 200)) {
        let records = Vec::from_iter(values.iter().map(|value| (None, Some(&value[..]))));
        decode(&plan, &records).iter().for_each(|verdict| counts[usize::from(verdict.is_ok())] += 1);
    }
    assert!(counts.iter().all(|count| *count > 10_000), "{counts:?}");
}
