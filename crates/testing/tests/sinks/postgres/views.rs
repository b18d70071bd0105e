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

/// What `DROP VIEW` says after the `earlier` statements of its transaction. It is empty if that succeeds.
fn refusal_to_drop(server: &Server, earlier: &str, view: &str) -> String {
    let url = format!("postgresql://postgres@127.0.0.1:{}/weir", server.port);
    let output =
        std::process::Command::new("psql").args([&url, "-c", &format!("{earlier}; DROP VIEW {view}")]).output();
    String::from_utf8(output.unwrap().stderr).unwrap()
}

#[test]
fn dropping_a_view_is_refused_so_it_keeps_its_latest_grants() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query("CREATE ROLE reader; CREATE ROLE former; GRANT SELECT ON numbers TO former");
        job.offer(transaction(1, 0), one_row).await.unwrap();
        let change = "BEGIN; GRANT SELECT ON numbers TO reader; REVOKE SELECT ON numbers FROM former; COMMIT";
        for view in ["numbers", "epochs"] {
            let refusal = refusal_to_drop(&server, change, view);
            assert!(refusal.contains("see Dropped views in Weir 0.4.0"), "{refusal}");
        }
        job.fence(2).await.unwrap();
        let rights = "SELECT has_table_privilege('reader', 'numbers', 'SELECT'), has_table_privilege('former', 'numbers', 'SELECT')";
        assert_eq!(server.query(rights), "t|f");

        // The view of a table that the job no longer has may go.
        let other = TableSchema::new("other").key("id", ColumnType::BigInt);
        Process::new(&host, &connection(&server), other).fence(3).await.unwrap();
        assert_eq!(refusal_to_drop(&server, "", "numbers"), "");
        assert_ne!(refusal_to_drop(&server, "", "other_changes"), "");
    });
}

#[test]
fn views_that_were_dropped_by_force_come_back_with_the_next_epoch_and_with_no_revoked_grant() {
    let server = Server::start(SETTINGS);
    server.query(
        "CREATE ROLE \"Former\"; ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT SELECT ON TABLES TO \"Former\", PUBLIC;
         ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT USAGE ON SCHEMAS TO \"Former\"",
    );
    let may = |what: &str| server.query(&format!("SELECT {what}"));
    let may_read = |view: &str| may(&format!("has_table_privilege('Former', 'shown.{view}', 'SELECT')"));
    on_real_host(async |host| {
        let job = Process::new(&host, &Postgres { schema: "shown".into(), ..connection(&server) }, numbers());
        let complete = async |epoch| {
            job.prepare(epoch, 0, one_row).await.unwrap();
            job.sink.check_prepared(&[transaction(epoch, 0)]).await.unwrap();
            job.commit(epoch, 1).await.unwrap();
        };
        job.fence(1).await.unwrap();
        complete(1).await;
        assert_eq!(may_read("numbers"), "t");
        for (epoch, object, may_read_others) in [(2, "VIEW shown.numbers", "t"), (3, "SCHEMA shown", "f")] {
            server.query(&format!("REVOKE SELECT ON shown.numbers FROM \"Former\", PUBLIC; DROP {object} CASCADE"));
            complete(epoch).await;
            assert_eq!(server.query("SET ROLE weir; SELECT count(*) FROM shown.numbers"), epoch.to_string());
            assert_eq!([may_read("numbers"), may_read("epochs")], ["f", may_read_others]);
            assert_eq!(may("has_schema_privilege('Former', 'shown', 'USAGE')"), may_read_others);
            assert_ne!(refusal_to_drop(&server, "", "shown.numbers"), "");
        }
    });
}
