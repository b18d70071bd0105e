//! A source's start is part of all that is built on it.

use std::collections::BTreeSet;

use weir_views::Plan;

fn job(options: &str) -> String {
    format!(
        "CREATE SOURCE s (k INT, n INT) WITH (topic = 't'{options});
        CREATE MATERIALIZED VIEW v AS SELECT k, sum(n) FROM s GROUP BY 1"
    )
}

fn ids(text: &str) -> BTreeSet<u128> {
    Plan::new(text).unwrap().nodes.iter().map(|node| node.id).collect()
}

#[test]
fn sources_with_other_starts_share_no_node_and_other_spellings_of_one_start_share_all() {
    let groups = [
        &[""][..],
        &[", start_offsets = '0:5, 1:7'", ", start_offsets = ' 1 : 7,0:5'"],
        &[", start_offsets = '0:5, 1:8'"],
        &[", start_at = '2027-01-10T00:00:00Z'", ", start_at = '2027-01-10T01:00:00+01:00'"],
        &[", start_at = '2027-01-10T00:00:00.001Z'", ", start_at = '2027-01-10T00:00:00.0001Z'"],
        &[", compacted = 'allow'"],
    ];
    let mut seen = BTreeSet::new();
    for spellings in groups {
        let own = ids(&job(spellings[0]));
        assert!(own.iter().all(|id| seen.insert(*id)), "{spellings:?}");
        assert!(spellings.iter().all(|options| ids(&job(options)) == own), "{spellings:?}");
        assert_eq!(Plan::new(&job(spellings[0])).unwrap().needs_version_3(), !spellings[0].is_empty());
    }
    let twice = job("") + "; CREATE SOURCE wider (k INT, n INT, note TEXT) WITH (topic = 't')";
    assert!(Plan::new(&twice).unwrap().needs_version_3());
}

#[test]
fn the_statement_that_a_refusal_prints_declares_the_same_source() {
    let columns = r#"k BIGINT NOT NULL, "Odd ""name" VARCHAR(7), a NUMERIC(10, 2), b NUMERIC, t TIMESTAMPTZ, j JSONB,
        r REAL, d DOUBLE PRECISION, day DATE, yes BOOLEAN, small SMALLINT, at TIMESTAMP, age INTERVAL, "select" TEXT"#;
    for (key, options) in [
        (", PRIMARY KEY (day, k)", ", start_at = '2027-01-10T00:00:00.250Z', compacted = 'allow'"),
        ("", ", dedup_by = 'k, select', dedup_for = '35 days 0.5 seconds', start_offsets = '0:5, 3:0'"),
    ] {
        let text = format!("CREATE SOURCE s ({columns}{key}) WITH (topic = 't'{options})");
        let printed = Plan::new(&text).unwrap().sources().next().unwrap().1.statement("Other");
        assert_eq!(ids(&printed), ids(&text), "{printed}");
    }
}

#[test]
fn a_start_that_cannot_be_read_is_refused() {
    for (options, words) in [
        ("start_at = '2027-01-10'", "with a zone"),
        ("start_at = '1969-12-31T00:00:00Z'", "after 1970"),
        ("start_at = 'infinity'", "with a zone"),
        ("start_offsets = ''", "Give each partition once"),
        ("start_offsets = '5'", "Give each partition once"),
        ("start_offsets = '0:-1'", "Give each partition once"),
        ("start_offsets = '0:1, 0:2'", "Give each partition once"),
        ("start_offsets = '0:99999999999999999999'", "Give each partition once"),
        ("start_offsets = '0:1', start_at = '2027-01-10T00:00:00Z'", "one start"),
        ("compacted = 'yes'", "only be 'allow'"),
    ] {
        let error = Plan::new(&job(&format!(", {options}"))).err().expect(options);
        assert!(error.message.contains(words), "{error}");
    }
}

#[test]
fn explaining_gives_each_views_starts() {
    let text = Plan::new(&job(", start_at = '2027-01-10T01:00:00+01:00'")).unwrap().explain();
    assert!(text.contains("has s only from 2027-01-10T00:00:00Z"), "{text}");
}
