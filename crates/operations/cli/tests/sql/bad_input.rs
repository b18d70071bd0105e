//! What a client does wrong hurts only that client.

use std::time::Duration;

use weir_ledger::RowBuffer;

use super::client::Client;
use super::fixture::{Fixture, schemas};

#[test]
fn bad_statements_get_their_states() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let file = fixture.cluster.dir().join("copied.csv");
    let copy = format!("COPY bills TO '{}'", file.display());
    for sql in [
        "INSERT INTO held VALUES (1, 1, 1, 1)",
        "UPDATE bills SET charge = 0",
        "DELETE FROM bills",
        "TRUNCATE bills",
        "DROP TABLE bills",
        "ALTER TABLE bills ADD COLUMN tip BIGINT",
        "CREATE TABLE mine (n BIGINT)",
        "CREATE VIEW mine AS SELECT * FROM pg_class",
        "CREATE EXTERNAL TABLE secrets (line TEXT) STORED AS TEXTFILE LOCATION '/etc/passwd'",
        "SELECT * INTO mine FROM bills",
        "SELECT * FROM bills FOR UPDATE",
        "WITH gone AS (DELETE FROM bills RETURNING *) SELECT * FROM gone",
        "EXPLAIN ANALYZE DELETE FROM bills",
        "COPY bills FROM '/etc/passwd'",
        "COPY bills FROM STDIN",
        &copy,
    ] {
        client.fails(sql, "25006");
    }
    assert!(!file.exists());
    let refused = client.query("GRANT SELECT ON bills TO analyst");
    assert!(refused.state() == "25006" && format!("{:?}", refused.error).contains("weir user"), "{:?}", refused.error);
    for (sql, state) in [
        ("SELEC 1", "42601"),
        ("SELECT 'open", "42601"),
        ("SELECT * FROM bills WHERE", "42601"),
        ("BEGIN NONSENSE", "42601"),
        ("SELECT * FROM nowhere", "42P01"),
        ("SELECT * FROM '/etc/passwd'", "42P01"),
        ("SELECT nothing FROM bills", "42703"),
        ("SELECT nothing(1)", "42883"),
        ("SELECT $1", "42P02"),
        ("SELECT 'x'::bigint", "22P02"),
        ("SET weir.batch_size = 1", "42704"),
        ("SET TIME ZONE 'Asia/Nowhere'", "22023"),
        ("SELECT repeat('x', 2000000000)", "54000"),
        ("SELECT lpad('x', 2000000000)", "54000"),
        ("SELECT repeat('x', 30000000) FROM bills", "54000"),
        (&format!("SELECT epoch{} FROM epochs", "+1".repeat(990)), "54001"),
        (&format!("SELECT 1{}", "+1".repeat(100_000)), "54001"),
        (&format!("SELECT {}1 FROM pg_class", "position(".repeat(22)), "54001"),
        (&format!("SELECT {}1{}", "(".repeat(2000), ")".repeat(2000)), "54001"),
    ] {
        client.fails(sql, state);
    }
    assert_eq!(client.row(&format!("SELECT epoch{} FROM epochs WHERE epoch = 1", "+1".repeat(90))), "91");
    assert_eq!(client.query(" ; -- nothing").messages, "IZ");
    assert_eq!(client.rows("SELECT 'a;\nü'; /* ; */ SELECT count(*)\nFROM bills;"), ["a;\nü", "1000"]);
}

#[test]
fn garbage_closes_only_its_connection() {
    let fixture = Fixture::small();
    let (address, mut bystander) = (fixture.address(0), fixture.client());
    for opening in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0, 0, 0, 0], &[0, 0, 0, 5, 1], &[0, 0, 0, 9, 0, 3, 0, 0, 7]] {
        let mut client = Client::open(&address);
        client.send_raw(opening);
        assert!(client.answer().closed);
    }
    for message in [&b"?\0\0\0\x04"[..], b"Q\x7f\xff\xff\xff", b"Q\0\0\0\x01", b"B\0\0\0\x05\0", b"D\0\0\0\x06X\0"] {
        let mut client = fixture.client();
        client.send_raw(message);
        let answer = client.answer();
        assert!(answer.closed && answer.state() == "08P01", "{message:?}: {answer:?}");
    }
    assert_eq!(Client::start(&address, "user\0root\0").1.state(), "28000");
    assert_eq!(Client::start(&address, "user\0weir\0database\0other\0").1.state(), "3D000");
    assert_eq!(bystander.row("SELECT count(*) FROM bills"), "1000");
}

#[test]
fn connections_are_bounded() {
    let fixture = Fixture::small();
    crate::command::leave_files_for_200_clients(fixture.node());
    let mut clients: Vec<_> = (0..200).map(|_| fixture.client()).collect();
    assert_eq!(Client::start(&fixture.address(0), "user\0weir\0").1.state(), "53300");
    clients[0].send('X', b"");
    assert!(clients[0].answer().closed);
    assert_eq!(fixture.client().row("SELECT 1"), "1");
}

#[test]
fn an_error_skips_to_the_next_sync_and_portals_resume() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let mut run = |sql: &str, parameters: &[u8], limits: &[u8]| {
        client.send('P', format!("\0{sql}\0\0\0").as_bytes());
        client.send('B', &[b"\0\0", parameters, b"\0\0"].concat());
        limits.iter().for_each(|limit| client.send('E', &[0, 0, 0, 0, *limit]));
        client.send('S', b"");
        client.answer()
    };
    let none = b"\0\0\0\0";
    assert_eq!(run("SELEC", none, &[0]).messages, "1EZ");
    assert_eq!(run("SELECT $1", none, &[0]).state(), "42P02");
    let three_binary_bytes = b"\0\x01\0\x01\0\x01\0\0\0\x03abc";
    assert_eq!(run("SELECT * FROM bills WHERE account = $1", three_binary_bytes, &[0]).state(), "22P03");
    // The second answer comes from the cache.
    for _ in 0..2 {
        let answer = run("SELECT log_offset FROM rejects WHERE epoch = 1 ORDER BY 1 LIMIT 5", none, &[2, 1, 0, 0]);
        assert_eq!((answer.messages.as_str(), answer.rows.concat()), ("12DDsDsDDCCZ", "01234".into()));
    }
}

#[test]
fn a_greedy_query_fails_alone_and_commits_go_on() {
    let mut fixture = Fixture::small();
    let (mut greedy, mut modest) = (fixture.client(), fixture.client());
    for sql in [
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY value % 7) FROM range(9000000000)",
        "SELECT count(DISTINCT value * 7919 % 9000000001) FROM range(9000000000)",
    ] {
        greedy.send('Q', format!("{sql}\0").as_bytes());
        fixture.commit();
        assert_eq!(modest.row("SELECT max(epoch) FROM bills"), fixture.epoch.to_string());
        assert_eq!(greedy.answer().state(), "53200");
    }
    assert_eq!(greedy.row("SELECT count(DISTINCT value * 7919 % 9000000001) FROM range(3000000)"), "3000000");
}

#[test]
fn a_cancelled_query_stops() {
    let mut fixture = Fixture::small();
    let mut client = fixture.client();
    let cancel = client.canceller();
    cancel();
    assert_eq!(client.row("SELECT 1"), "1", "a request with nothing to cancel is forgotten");
    for endless in [
        "SELECT sum(value) FROM range(9000000000000)",
        "SELECT max(a.value + b.value) FROM range(5000000) a, range(5000000) b",
        "SELECT count(*) FROM range(5000000) a, range(5000000) b WHERE a.value + b.value = -1",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r",
    ] {
        client.send('Q', format!("{endless}\0").as_bytes());
        fixture.commit();
        std::thread::sleep(Duration::from_millis(500));
        cancel();
        assert_eq!(client.answer().state(), "57014");
        fixture.wait_until_idle();
    }
    client.fails("SET statement_timeout = '200ms'; SELECT sum(value) FROM range(9000000000000)", "57014");

    let mut leaver = fixture.client();
    leaver.send('Q', b"SELECT sum(value) FROM range(9000000000000)\0");
    drop(leaver);
    // It never reads, so its query must stall.
    let mut sleeper = fixture.client();
    sleeper.send('Q', b"SELECT * FROM range(9000000000000)\0");
    fixture.wait_until_idle();
}

#[test]
fn a_text_with_a_zero_byte_is_sent_only_as_bytes() {
    let mut fixture = Fixture::start(1, 0, Duration::from_secs(3600));
    fixture.commit_with(|_| {
        let mut tables = schemas().map(RowBuffer::new);
        tables[3].upsert().text("readings").integer(0).integer(0).text("a\0b").finish().unwrap();
        tables
    });
    let mut client = fixture.client();
    client.fails("SELECT reason FROM rejects", "22021");
    assert_eq!(client.row("SELECT convert_to(reason, 'UTF8') FROM weir.public.rejects"), "\\x610062");
}

#[test]
fn a_long_text_in_many_rows_is_refused_without_a_panic() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    for value in ["repeat('x', 30000000)", "CASE WHEN readings > 0 THEN repeat('x', 30000000) END"] {
        client.fails(&format!("SELECT {value} FROM bills"), "54000");
    }
    client.fails(&format!("SELECT '{}' FROM generate_series(1, 9000)", "x".repeat(500_000)), "54000");
    assert_eq!(client.row("SELECT repeat('x', 30000000) FROM bills LIMIT 1").len(), 30_000_000);
    let found = std::process::Command::new("grep").args(["-rlI", "panicked"]).arg(fixture.cluster.dir()).output();
    assert_eq!(String::from_utf8_lossy(&found.unwrap().stdout), "");
}

#[test]
fn a_long_text_that_a_join_repeats_is_refused_and_not_logged_as_a_bug() {
    let fixture = Fixture::small();
    let (mut client, long) = (fixture.client(), "repeat('x', 30000000)");
    client.fails(&format!("SELECT length(max(x)) FROM (SELECT {long} AS x) AS long, generate_series(1, 200)"), "54000");
    client.fails(&format!("SELECT (SELECT {long}) FROM bills"), "54000");
    assert_eq!(client.row("SELECT count(*) FROM bills"), "1000");
    // The log is written by another process, and may lag.
    for _ in 0..100 {
        let found = std::process::Command::new("grep").args(["-rqI", "panicked"]).arg(fixture.cluster.dir()).status();
        assert!(!found.unwrap().success(), "the query panicked");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

#[test]
fn a_statement_may_be_a_hundred_deep() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    for (open, close) in [
        ("* FROM (SELECT ", ") x"),
        ("(", ")"),
        ("(SELECT ", ")"),
        ("abs(", ")"),
        ("(0 + ", ")"),
        ("CASE WHEN true THEN ", " END"),
    ] {
        assert_eq!(client.row(&format!("SELECT {}1{}", open.repeat(100), close.repeat(100))), "1", "{open}");
        // At its limit, the parser goes on to try `CASE` as a name.
        let state = if open.starts_with("CASE") { "0A000" } else { "54001" };
        client.fails(&format!("SELECT {}1{}", open.repeat(500), close.repeat(500)), state);
    }
    client.fails(&format!("SELECT {}1{}", "(".repeat(101), ")".repeat(101)), "54001");
}
