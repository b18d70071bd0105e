//! `COPY`, cursors, prepared statements and their like give the same messages as in PostgreSQL.

use super::client::Client;
use super::sessions::Pair;

const AWKWARD: &str = r#"SELECT * FROM (VALUES (1, 'plain', 1.50, true, '\x00ff'::bytea, timestamptz '2027-01-01 12:00Z'),
    (2, E'tab\there, "quoted"\r\n\\ | 日\b\f', -0.001, false, '', NULL), (3, '', NULL, NULL, NULL, NULL),
    (4, '\.', 0, NULL, NULL, NULL), (5, 'none', 1e20, NULL, NULL, NULL), (6, NULL, 0, NULL, NULL, NULL))
    AS rows (n, "a,b", exact, flag, blob, moment) ORDER BY n"#;

#[track_caller]
pub fn assert_same_messages(clients: &mut [Client; 2], sql: &str) {
    let [mut ours, mut theirs] = clients.each_mut().map(|client| client.query(sql));
    // The ledger sends no notices.
    [&mut ours, &mut theirs].into_iter().for_each(|it| it.messages.retain(|kind| kind != 'N'));
    let [got, expected] = [&ours, &theirs].map(|it| (it.state(), &it.messages, &it.columns, &it.rows, &it.others));
    assert_eq!(got, expected, "{sql}: {:?}", ours.error);
}

#[test]
fn copy_writes_the_same_bytes() {
    let pair = Pair::start();
    let mut clients = pair.connect("application_name\0test");
    clients[1].rows("CREATE TABLE held (meter bigint, readings bigint, milli_wh bigint, epoch bigint)");
    for source in [&format!("({AWKWARD})"), r"(SELECT '\.' AS n)", "held", "public.held (epoch, \"meter\")"] {
        for options in [
            "",
            "(HEADER)",
            "(FORMAT text, DELIMITER '|', NULL 'none', HEADER true)",
            "WITH (FORMAT csv)",
            "(FORMAT csv, HEADER, DELIMITER ';', NULL 'none', QUOTE '''', ESCAPE '\\')",
            "(FORMAT csv, FORCE_QUOTE *, HEADER off, ENCODING 'UTF8')",
            "(FORMAT \"binary\")",
            "WITH BINARY",
            "CSV HEADER DELIMITER AS E'\\t' NULL AS '-'",
        ] {
            assert_same_messages(&mut clients, &format!("COPY {source} TO STDOUT {options}"));
        }
    }
    assert_same_messages(&mut clients, &format!("COPY ({AWKWARD}) TO STDOUT CSV FORCE QUOTE n, exact"));
    for options in ["FORMAT xml", "DELIMITER 'ab'", "DELIMITER 'a'", "QUOTE 'x'", "HEADER, HEADER", "NULL E'\\n'"] {
        assert_same_messages(&mut clients, &format!("COPY held TO STDOUT ({options})"));
    }
    assert_same_messages(&mut clients, "COPY nowhere TO STDOUT");
    let [ours, theirs] = clients.each_mut().map(|it| it.pipeline(&["COPY (SELECT 1) TO STDOUT", "SELECT 2"]));
    assert_eq!((ours.messages, ours.others), (theirs.messages, theirs.others));

    let large = "COPY (SELECT n, repeat('x', 20) FROM generate_series(1, 200000) n ORDER BY n) TO STDOUT";
    assert!(clients[0].query(large).others == clients[1].query(large).others);
    let failed = clients[0].query("COPY (SELECT 1 / (200000 - n) FROM generate_series(1, 200000) n) TO STDOUT");
    assert!(failed.state() == "22012" && !failed.messages.contains(['c', 'C']), "a copy that fails is not complete");
}

#[test]
fn cursors_and_prepared_statements_behave_alike() {
    let pair = Pair::start();
    let mut clients = pair.connect("application_name\0test");
    const SERIES: &str = "SELECT n FROM generate_series(1, 10) n ORDER BY n";
    for sql in [
        &format!("DECLARE c CURSOR FOR {SERIES}"),
        &format!("BEGIN; DECLARE c NO SCROLL CURSOR FOR {SERIES}; FETCH c; FETCH 2 FROM c; MOVE FORWARD 3 IN c"),
        "FETCH NEXT FROM c; FETCH ALL c; FETCH 5 c",
        "SAVEPOINT s; DECLARE c CURSOR FOR SELECT 1",
        "ROLLBACK TO s; DECLARE d CURSOR FOR SELECT 1; ROLLBACK TO s; FETCH d",
        "ROLLBACK",
        "FETCH c",
        &format!("DECLARE kept CURSOR WITH HOLD FOR {SERIES}"),
        "FETCH 2 kept",
        "BEGIN; DECLARE lost CURSOR WITH HOLD FOR SELECT 1; FETCH kept; ROLLBACK; FETCH kept",
        "FETCH lost",
        "DECLARE failed CURSOR WITH HOLD FOR SELECT 1; SELECT nothing",
        "CLOSE failed",
        "CLOSE kept; CLOSE ALL; FETCH kept",
        "DECLARE b BINARY CURSOR FOR SELECT 65::int2; FETCH b",
        "PREPARE p (bigint, numeric) AS SELECT $1 + 1 AS next, $2 AS exact, $3 || 'x' AS longer",
        "EXECUTE p (1 + 1, 2.50, 'a, b'); EXECUTE p (2.5, NULL, concat('(', ')'))",
        "EXECUTE p (1)",
        "EXECUTE p ('x', 1, '')",
        "PREPARE p AS SELECT 1",
        "PREPARE q AS SELECT * FROM nowhere",
        "PREPARE q AS VALUES (1); EXECUTE q; DEALLOCATE q; EXECUTE q",
        &format!("PREPARE {0}a AS SELECT 1 AS {0}é; EXECUTE {0}b", "n".repeat(63)),
        "LISTEN news; UNLISTEN news; UNLISTEN *; DEALLOCATE ALL",
        "LOCK TABLE pg_class IN ACCESS SHARE MODE",
        "BEGIN; LOCK pg_class, pg_catalog.pg_type IN ACCESS SHARE MODE; LOCK nowhere IN ACCESS SHARE MODE",
        "COMMIT",
    ] {
        assert_same_messages(&mut clients, sql);
    }
}

#[test]
fn only_what_postgresql_cannot_parse_is_a_syntax_error() {
    let pair = Pair::start();
    let [mut ledger, mut postgres] = pair.connect("application_name\0test");
    for sql in [
        "SELECT 1 BETWEEN SYMMETRIC 2 AND 0",
        "SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3)) AS r (a, b)",
        "SELECT 1 ORDER BY 1 USING <",
        "SELECT sum(1) OVER (ROWS CURRENT ROW EXCLUDE TIES)",
        "SELECT (date '2027-01-01', date '2027-02-01') OVERLAPS (date '2027-01-15', date '2027-03-01')",
        "DO $$ BEGIN END $$",
        "SELECT txid_current(), corr(1, 2)",
        "SELECT * FROM pg_locks",
        "SET CONSTRAINTS ALL DEFERRED",
        "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1; ROLLBACK",
        "BEGIN; DECLARE c CURSOR FOR VALUES (1), (2); FETCH ABSOLUTE 2 FROM c; ROLLBACK",
    ] {
        postgres.rows(sql);
        ledger.fails(sql, "0A000");
        ledger.rows("ROLLBACK");
    }
    for sql in
        ["SELECT 1 +", "FETCH", "DECLARE c FOR SELECT 1", "SET x", "COPY held TO", "PREPARE p SELECT 1", "LISTEN"]
    {
        postgres.fails(sql, "42601");
        ledger.fails(sql, "42601");
    }
}
