//! A result has all of its rows, undamaged and of one moment, or it ends with an error.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use weir_catalog::log::{DeleteRecords, DeleteTopic, PartitionId, Survey};
use weir_cluster::Role;
use weir_meta::{Identity, Meta};

use super::fixture::Fixture;
use super::topics::produce;
use crate::jars::run;

const SKIP: &str = "SET weir.expired_records = 'skip'";

/// Adds so many records to each of the three partitions of `events`.
fn add_events(fixture: &Fixture, count: i32) {
    produce(fixture, "events", (0..3 * count).map(|it| (it % 3, 1000, Some(&b"key"[..]), Some(&b"on"[..]))));
}

/// Gives `change` the first partition of `events`.
fn change_events(fixture: &Fixture, change: impl AsyncFnOnce(&Meta, PartitionId)) {
    let config = fixture.cluster.config();
    weir_runtime::real::run(fixture.cluster.dir(), async |host| {
        let meta = Meta::join(&host, Identity::tool(config.id, config.addresses(Role::Meta))).await;
        change(&meta, meta.query(Survey).await.0.topics["events"].partition(0).unwrap()).await;
    });
}

/// PostgreSQL answers `55000` too.
#[test]
fn a_cursor_gives_only_errors_once_a_failed_statement_has_taken_rows_from_it() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    // The first rows come at once, and the search for more never ends.
    let query = "SELECT value FROM range(1000000000000) WHERE value % 1000000000000 < 1000000";
    for (verb, is_extended) in [("FETCH", false), ("FETCH", true), ("MOVE", false), ("MOVE", true)] {
        for (begin, hold, recover) in [("", "WITH HOLD", ""), ("BEGIN;", "", "ROLLBACK TO page;")] {
            client.row(&format!("{begin} DECLARE c CURSOR {hold} FOR {query}; FETCH 1 FROM c"));
            client.rows(&format!("{} SET statement_timeout = '1s'", recover.replace("ROLLBACK TO", "SAVEPOINT")));
            let take = format!("{verb} ALL FROM c");
            assert_eq!(if is_extended { client.pipeline(&[&take]) } else { client.query(&take) }.state(), "57014");
            for _ in 0..2 {
                client.rows(&format!("{recover} SET statement_timeout = 0"));
                client.fails("FETCH 1 FROM c", "55000");
            }
            client.rows("ROLLBACK; CLOSE ALL");
        }
    }
}

#[test]
fn a_transaction_sees_one_state_of_a_topic_or_an_error() {
    let fixture = Fixture::small();
    let (mut client, count) = (fixture.client(), "SELECT count(value) FROM log.events");
    add_events(&fixture, 10);
    client.rows("BEGIN; SELECT 1; SAVEPOINT start");
    add_events(&fixture, 10);
    assert_eq!([client.row(count), fixture.client().row(count)], ["30", "60"]);

    change_events(&fixture, async |meta, partition| {
        _ = meta.execute(DeleteRecords { partition, before: 5 }).await.unwrap()
    });
    for condition in ["true", "timestamp >= '1970-01-01 00:00:01Z'"] {
        client.fails(&format!("ROLLBACK TO start; {count} WHERE {condition}"), "72000");
    }
    assert_eq!(client.row(&format!("ROLLBACK TO start; {count} WHERE log_offset >= 5")), "15");

    assert_eq!(client.row(&format!("ROLLBACK; {SKIP}; BEGIN; {count}; SAVEPOINT start")), "55");
    change_events(&fixture, async |meta, first| meta.execute(DeleteTopic { first }).await.unwrap());
    client.fails(count, "72000");
    add_events(&fixture, 30);
    client.fails(&format!("ROLLBACK TO start; {count}"), "72000");
    assert_eq!(client.row(&format!("ROLLBACK; {count}")), "90");
}

/// What `pg_dump --inserts` sends.
const BEGIN_DUMP: &str =
    "SELECT set_config('search_path', '', false); BEGIN; SELECT 1; LOCK log.events IN ACCESS SHARE MODE";
const DECLARE_DUMP: &str = "DECLARE _pg_dump_cursor CURSOR FOR SELECT value FROM ONLY log.events";

#[test]
fn a_transaction_reads_recent_records_though_older_ones_have_expired_since_it_began() {
    let fixture = Fixture::small();
    produce(&fixture, "events", (0..30).map(|it| (0, 1000 * it, None, Some(&b"on"[..]))));
    let mut client = fixture.client();
    let since = |second| format!("SELECT count(value) FROM log.events WHERE timestamp >= '1970-01-01 00:00:{second}Z'");
    client.rows(&format!("{SKIP}; BEGIN; SELECT 1"));
    for before in [5, 15] {
        change_events(&fixture, async |meta, partition| {
            _ = meta.execute(DeleteRecords { partition, before }).await.unwrap()
        });
        assert_eq!(client.row(&since(20)), "10");
    }
    client.fails(&since(10), "72000");
}

#[test]
fn a_query_that_may_need_an_expired_record_fails_unless_it_asks_for_what_is_left() {
    let fixture = Fixture::small();
    // The first partition's second record is late. The second partition will have none left.
    for (partition, second) in [(0, 20), (0, 10), (0, 30), (0, 40), (1, 5), (2, 1)] {
        produce(&fixture, "events", [(partition, 1000 * second, None, None)]);
    }
    let (mut client, mut earlier) = (fixture.client(), fixture.client());
    earlier.rows("BEGIN; SELECT 1");
    change_events(&fixture, async |meta, first| {
        for partition in [first, PartitionId(first.0 + 1)] {
            meta.execute(DeleteRecords { partition, before: 1 }).await.unwrap();
        }
    });
    let count = |condition: &str| format!("SELECT count(*) FROM log.events WHERE {condition}");
    let since = |second| format!("timestamp >= '1970-01-01 00:00:{second}Z'");
    for (condition, left) in [("true", "4"), ("log_partition = 1", "0"), ("log_offset = 0", "1"), (&since(20), "2")] {
        let (state, message) = client.query(&count(condition)).error.expect(condition);
        assert!(state == "72000" && message.contains("changelog"), "{message}");
        assert_eq!(fixture.client().row(&format!("{SKIP}; {}", count(condition))), left, "{condition}");
    }
    client.fails("COPY log.events TO STDOUT", "72000");
    for (condition, all) in [("log_offset >= 1", "3"), ("log_partition = 2", "1"), (&since(21), "2")] {
        assert_eq!([client.row(&count(condition)), earlier.row(&count(condition))], [all, all], "{condition}");
    }
}

/// Compacts the first ten of eleven records in a partition of `events`.
fn compact_events(fixture: &Fixture) {
    use weir_catalog::log::{Compaction, ConfigureTopic, Rewrite, Rewriting};

    change_events(fixture, async |meta, partition| {
        let changes = [("cleanup.policy".into(), Some("compact".into()))].into();
        meta.execute(ConfigureTopic { name: "events".into(), changes, is_trial: false }).await.unwrap();
        // What the partition's leader would do in a few minutes.
        let compaction = Some(Compaction { clean_end: 0, end: 11, tombstones_end: 0, room: None });
        let step = Rewriting { partition, version: 0, from: 0, to: 10, compaction };
        assert!(
            meta.execute(Rewrite { step, segment: None, unmoved: Default::default(), leaves_tombstones: None }).await
        );
    });
}

#[test]
fn a_compaction_under_a_transaction_is_an_error() {
    let fixture = Fixture::small();
    let (mut client, count) = (fixture.client(), "SELECT count(value) FROM log.events");
    add_events(&fixture, 10);
    assert_eq!(client.row(&format!("BEGIN; {count}")), "30");
    add_events(&fixture, 1);
    compact_events(&fixture);
    client.fails(count, "72000");
}

/// It goes on whatever happens to topics, because it reads none.
#[test]
fn a_plain_dump_has_no_rows_that_expire_and_its_views_of_them_fail_in_postgresql() {
    let (fixture, postgres) = (Fixture::small(), weir_servers::postgres::Server::start("fsync = off"));
    add_events(&fixture, 11);
    compact_events(&fixture);
    change_events(&fixture, async |meta, partition| {
        _ = meta.execute(DeleteRecords { partition, before: 5 }).await.unwrap()
    });
    let dump = run(Command::new("pg_dump").arg(format!("postgresql://weir@{}/weir", fixture.address(0))));
    assert!(dump.lines().all(|it| !it.starts_with("COPY ") || !it.contains("_changes") && !it.contains("log.")));
    let (file, url) =
        (fixture.cluster.dir().join("dump.sql"), format!("postgresql://weir@127.0.0.1:{}/weir", postgres.port));
    fs::write(&file, dump).unwrap();
    run(Command::new("psql").args([&url, "-q1", "-v", "ON_ERROR_STOP=1", "-f"]).arg(file));
    let bills = "SELECT count(*), sum(charge) FROM bills";
    assert_eq!(postgres.query(bills), fixture.client().row(bills));
    for query in ["SELECT count(*) FROM log.events", "SELECT charge FROM bills_changes WHERE epoch > 1"] {
        let error = String::from_utf8(Command::new("psql").args([&url, "-c", query]).output().unwrap().stderr).unwrap();
        assert!(error.contains("a dump of Weir has none"), "{error}");
    }
}

#[test]
fn a_dump_is_whole_or_fails() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    add_events(&fixture, 10);
    client.rows(BEGIN_DUMP);
    change_events(&fixture, async |meta, partition| {
        _ = meta.execute(DeleteRecords { partition, before: 5 }).await.unwrap()
    });
    let answer = client.query(&format!("{DECLARE_DUMP}; FETCH 100 FROM _pg_dump_cursor"));
    assert!(answer.error.is_some() || answer.rows.len() == 30, "the dump has {} of 30 records", answer.rows.len());
}

#[test]
fn an_answer_that_reads_a_topic_only_while_it_runs_is_not_remembered() {
    let fixture = Fixture::small();
    let latest = "SELECT it.log_offset FROM range(1) part, LATERAL (
        SELECT log_offset FROM log.events WHERE log_partition = part.value ORDER BY log_offset DESC LIMIT 1) it";
    for offset in ["0", "1"] {
        add_events(&fixture, 1);
        assert_eq!(fixture.client().row(latest), offset);
    }
}

#[test]
fn a_damaged_temporary_file_fails_the_query() {
    let fixture = Fixture::small();
    let mut client = fixture.client();
    let query = "SELECT value, -value, 2 * value, 3 * value FROM range(6000000) ORDER BY value * 7919 % 1000003";
    client.row(&format!("BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1 FROM c"));

    let open = fixture.backends().into_iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap());
    let is_temporary = |target: std::path::PathBuf| target.to_string_lossy().ends_with("(deleted)");
    let mut paths = Vec::from_iter(open.map(|entry| entry.unwrap().path()));
    paths.retain(|path| fs::read_link(path).is_ok_and(is_temporary));
    assert!(!paths.is_empty(), "the query did not spill");
    for path in paths {
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
        let place = file.metadata().unwrap().len() - 1000;
        file.read_exact_at(&mut byte, place).unwrap();
        file.write_all_at(&[byte[0] ^ 1], place).unwrap();
    }
    let (_, message) = client.query("MOVE ALL FROM c").error.expect("the damage went unnoticed");
    assert!(message.contains("damaged"), "{message}");
}

#[test]
fn each_partition_of_a_topic_has_its_own_bounds_on_offsets() {
    let fixture = Fixture::small();
    add_events(&fixture, 10);
    change_events(&fixture, async |meta, partition| {
        _ = meta.execute(DeleteRecords { partition, before: 5 }).await.unwrap()
    });
    let (mut client, count) = (fixture.client(), "SELECT count(*) FROM log.events WHERE");
    for (condition, rows) in [
        ("log_partition = 0 AND log_offset >= 5 OR log_partition = 2 AND log_offset >= 1", "14"),
        ("log_partition > 0 OR log_offset >= 6", "24"),
        ("log_partition <> 0", "20"),
        ("log_partition NOT IN (0, 1)", "10"),
        ("log_partition NOT IN (0, 2, 7, 8, 9) AND log_offset < 4", "4"),
        ("log_partition IN (-1, 1, 7, 8, 9)", "10"),
        ("(log_partition, log_offset) IN ((0, 7), (1, 2))", "2"),
    ] {
        assert_eq!(client.row(&format!("{count} {condition}")), rows, "{condition}");
    }
    for condition in [
        "log_partition = 0 AND log_offset >= 4 OR log_partition = 2",
        "log_partition <> 1",
        "log_partition NOT IN (1, 2, 7, 8, 9)",
        "log_partition = 1 OR value = 'on'",
        "log_partition IN (1, 7, 8, 9, log_offset)",
    ] {
        client.fails(&format!("{count} {condition}"), "72000");
    }
}
