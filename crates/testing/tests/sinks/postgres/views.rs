//! What readers can do with the views, and odd keys in them.

use weir_testing::conformance::sink::on_real_host;

use super::*;

#[test]
fn nothing_can_be_written_through_a_view() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), TableSchema::new("keyed").key("id", ColumnType::BigInt));
        job.buffers.borrow_mut().push(RowBuffer::new(numbers()));
        job.fence(1).await.unwrap();
    });
    let views = "SELECT count(*), max(pg_relation_is_updatable(oid, false)) FROM pg_class
        WHERE relnamespace = 'public'::regnamespace";
    assert_eq!(server.query(views), "6|0");
    assert!(server.query("EXPLAIN SELECT * FROM keyed WHERE id = 1").contains("Index"));
}

#[test]
fn keys_stay_distinct_though_their_times_are_before_the_calendar() {
    let server = Server::start(SETTINGS);
    let table = TableSchema::new("early").key("at", ColumnType::Timestamp).column("count", ColumnType::BigInt);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), table.with_deletes());
        let set = |rows: &mut RowBuffer, (at, count)| rows.upsert().timestamp(at).integer(count).finish().unwrap();
        job.fence(1).await.unwrap();
        let first = [(i64::MIN, 1), (i64::MIN + 1, 2), (i64::MIN + 2, 3), (0, 4)];
        job.write_epoch(1, |rows| first.into_iter().for_each(|row| set(rows, row))).await;
        job.write_epoch(2, |rows| {
            set(rows, (i64::MIN + 1, 5));
            rows.delete().timestamp(i64::MIN + 2).finish().unwrap();
        })
        .await;
    });
    assert_eq!(server.query("SELECT count FROM early ORDER BY 1"), "1\n4\n5");
    assert_eq!(server.query("SELECT * FROM early WHERE count = 1"), "-infinity|1|1");
}

#[test]
fn the_longest_key_is_published_in_little_memory_and_found_by_an_index() {
    let server = Server::start(SETTINGS);
    let postmaster = server.query("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)");
    // Only its own user may limit it.
    server.query(&format!("COPY (SELECT WHERE false) TO PROGRAM 'prlimit --as=1500000000 --pid {postmaster}'"));
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), TableSchema::new("seen").key("name", ColumnType::Text));
        job.fence(1).await.unwrap();
        let names = (0..5000).map(|number| number.to_string()).chain(["\0".repeat(1 << 20), "a".repeat(3000)]);
        job.write_epoch(1, |rows| names.for_each(|name| rows.upsert().text(&name).finish().unwrap())).await;
    });
    assert_eq!(server.query("ANALYZE public_weir.seen_rows; SELECT count(*) FROM seen"), "5002");
    for name in ["'7'", "repeat('a', 3000)"] {
        let lookup = format!("SELECT epoch FROM seen WHERE name = {name}");
        assert_eq!(server.query(&lookup), "1");
        assert!(!server.query(&format!("EXPLAIN {lookup}")).contains("Seq Scan"));
    }
}

#[test]
fn views_that_were_dropped_come_back_with_the_next_epoch_and_with_their_grants() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &Postgres { schema: "shown".into(), ..connection(&server) }, numbers());
        let complete = async |epoch| {
            job.prepare(epoch, 0, one_row).await.unwrap();
            job.sink.check_prepared(&[transaction(epoch, 0)]).await.unwrap();
            job.commit(epoch, 1).await.unwrap();
        };
        job.fence(1).await.unwrap();
        server.query(
            "CREATE ROLE \"Reader\"; CREATE ROLE former; GRANT USAGE ON SCHEMA shown TO PUBLIC;
             GRANT SELECT ON shown.numbers TO \"Reader\", former",
        );
        complete(1).await;
        server.query("REVOKE SELECT ON shown.numbers FROM former");
        complete(2).await;
        for (epoch, harm) in [(3, "DROP VIEW shown.numbers"), (4, "DROP SCHEMA shown CASCADE")] {
            server.query(harm);
            complete(epoch).await;
            assert_eq!(server.query("SET ROLE \"Reader\"; SELECT count(*) FROM shown.numbers"), epoch.to_string());
            assert_eq!(server.query("SELECT has_table_privilege('former', 'shown.numbers', 'SELECT')"), "f");
        }
    });
}

#[test]
fn a_view_comes_back_with_its_grants_on_columns_and_its_rights_to_grant() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query(
            "CREATE ROLE clerk; GRANT SELECT (number) ON numbers TO clerk;
             CREATE ROLE chief; GRANT SELECT ON numbers TO chief WITH GRANT OPTION",
        );
        job.offer(transaction(1, 0), one_row).await.unwrap();
        server.query("DROP VIEW numbers");
        job.fence(2).await.unwrap();
    });
    let rights = "SELECT has_column_privilege('clerk', 'numbers', 'number', 'SELECT'),
        has_column_privilege('clerk', 'numbers', 'epoch', 'SELECT'),
        has_table_privilege('chief', 'numbers', 'SELECT WITH GRANT OPTION')";
    assert_eq!(server.query(rights), "t|f|t");
}

#[test]
fn default_privileges_do_not_bring_back_a_revoked_grant() {
    let server = Server::start(SETTINGS);
    server.query(
        "CREATE ROLE former; ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT SELECT ON TABLES TO former;
         ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT USAGE ON SCHEMAS TO former",
    );
    on_real_host(async |host| {
        let job = Process::new(&host, &Postgres { schema: "shown".into(), ..connection(&server) }, numbers());
        job.fence(1).await.unwrap();
        server.query("REVOKE SELECT ON shown.numbers FROM former; REVOKE USAGE ON SCHEMA shown FROM former");
        job.offer(transaction(1, 0), one_row).await.unwrap();
        server.query("DROP SCHEMA shown CASCADE");
        job.fence(2).await.unwrap();
    });
    let rights = "SELECT has_table_privilege('former', 'shown.numbers', 'SELECT'),
        has_schema_privilege('former', 'shown', 'USAGE'), has_table_privilege('former', 'shown.epochs', 'SELECT')";
    assert_eq!(server.query(rights), "f|f|t");
}

// Expected to fail: known issue E6. The server keeps no trace of such a grant.
#[test]
#[should_panic(expected = "the grant is gone")]
fn a_view_comes_back_with_a_grant_that_was_made_just_before_it_was_dropped() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query("CREATE ROLE reader; GRANT SELECT ON numbers TO reader; DROP VIEW numbers");
        job.fence(2).await.unwrap();
        assert_eq!(server.query("SELECT has_table_privilege('reader', 'numbers', 'SELECT')"), "t", "the grant is gone");
    });
}

// Expected to fail: known issue E6. Nor does it keep any of such a `REVOKE`.
#[test]
#[should_panic(expected = "the grant is back")]
fn a_view_comes_back_without_a_grant_that_was_revoked_just_before_it_was_dropped() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query("CREATE ROLE former; GRANT SELECT ON numbers TO former");
        job.offer(transaction(1, 0), one_row).await.unwrap();
        server.query("REVOKE SELECT ON numbers FROM former; DROP VIEW numbers");
        job.fence(2).await.unwrap();
        assert_eq!(server.query("SELECT has_table_privilege('former', 'numbers', 'SELECT')"), "f", "the grant is back");
    });
}
