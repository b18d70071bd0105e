//! What readers find in the views.

use std::time::Duration;

use weir_testing::conformance::sink::on_real_host;

use super::*;

fn stock() -> TableSchema {
    TableSchema::new("order").key("user", ColumnType::Text).column("count", ColumnType::BigInt).with_deletes()
}

fn set(rows: &mut RowBuffer, key: &str, count: i64) {
    rows.upsert().text(key).integer(count).finish().unwrap();
}

#[test]
fn the_last_write_of_a_key_wins_and_old_changes_are_trimmed() {
    let server = Server::start(SETTINGS);
    let rows = |view: &str| server.query(&format!("SELECT * FROM {view} ORDER BY 1, 3")).replace('\n', " ");
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), stock());
        job.sink.check().await.unwrap();
        job.fence(1).await.unwrap();
        job.prepare(1, 1, |rows| set(rows, "c", 5)).await.unwrap();
        let first = |rows: &mut _| {
            [("a", 1), ("b", 2), ("a", 3), ("c", 4)].into_iter().for_each(|(key, count)| set(rows, key, count))
        };
        job.prepare(1, 0, first).await.unwrap();
        job.commit(1, 2).await.unwrap();
        job.write_epoch(2, |rows| {
            set(rows, "a", 6);
            ["a", "b"].into_iter().for_each(|key| rows.delete().text(key).finish().unwrap());
            set(rows, "b", 7);
        })
        .await;
        assert_eq!(rows("\"order\""), "b|7|2 c|5|1");
        assert_eq!(rows("order_changes"), "a|3|1|f a||2|t b|2|1|f b|7|2|f c|5|1|f");
        assert_eq!(rows("epoch_offsets"), "1|it's a \\topic|7|1 2|it's a \\topic|7|2");

        let settings = Settings { kept_changes: Duration::ZERO, ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, stock());
        job.write_epoch(3, |rows| set(rows, "d", 8)).await;
        assert_eq!(rows("order_changes WHERE epoch > 2"), "d|8|3|f");
        assert_eq!(rows("\"order\""), "b|7|2 c|5|1 d|8|3");

        let changed = Process::new(&host, &connection(&server), stock().column("more", ColumnType::Text));
        job.sink.check().await.unwrap();
        assert_fails(changed.sink.check().await, "Give the new one another name");
        assert_fails(changed.fence(2).await, "Give the new one another name");
    });
}

#[test]
fn time_in_which_the_cluster_is_stopped_does_not_count_towards_kept_changes() {
    const KEPT: Duration = Duration::from_secs(1);
    let server = Server::start(SETTINGS);
    let oldest = || server.query("SET weir.expired_changes = 'skip'; SELECT min(epoch) FROM order_changes");
    on_real_host(async |host| {
        let settings = Settings { kept_changes: KEPT, ..Settings::default() };
        let start = || Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, stock());
        let job = start();
        job.fence(1).await.unwrap();
        job.write_epoch(1, |rows| set(rows, "a", 1)).await;
        drop(job);
        host.sleep(KEPT).await;

        let job = start();
        job.write_epoch(2, |rows| set(rows, "a", 2)).await;
        assert_eq!(oldest().lines().last(), Some("1"));
        host.sleep(KEPT).await;
        job.write_epoch(3, |rows| set(rows, "a", 3)).await;
        assert_eq!(oldest().lines().last(), Some("3"));
    });
}

#[test]
fn nor_does_time_in_which_it_is_frozen_however_often() {
    const KEPT: Duration = Duration::from_secs(3);
    let server = Server::start(SETTINGS);
    let oldest = || server.query("SET weir.expired_changes = 'skip'; SELECT min(epoch) FROM order_changes");
    on_real_host(async |host| {
        let settings = Settings { kept_changes: KEPT, interval: Duration::from_millis(100), ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, stock());
        job.fence(1).await.unwrap();
        job.write_epoch(1, |rows| set(rows, "a", 1)).await;
        for epoch in [2, 3] {
            job.freeze(&host, KEPT).await;
            job.write_epoch(epoch, |rows| set(rows, "a", epoch as i64)).await;
            assert_eq!(oldest().lines().last(), Some("1"));
        }

        // The same time counts if the cluster runs, as it does with an interval that has been raised.
        host.sleep(KEPT).await;
        job.write_epoch(4, |rows| set(rows, "a", 4)).await;
        assert_eq!(oldest().lines().last(), Some("4"));
    });
}

#[test]
fn a_reader_that_may_need_expired_changes_gets_an_error() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let settings = Settings { kept_changes: Duration::ZERO, ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, stock());
        job.fence(1).await.unwrap();
        for epoch in 1..=3 {
            job.write_epoch(epoch, |rows| set(rows, "a", epoch as i64)).await;
        }
    });
    server.query(
        "CREATE ROLE reader; GRANT SELECT ON order_changes, epochs TO reader;
        CREATE FUNCTION outcome(rest text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
            EXECUTE 'SELECT count(*) ' || rest INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
        END $$",
    );
    let outcome = |setting: &str, rest: &str| {
        let query = format!("SET ROLE reader; SET weir.expired_changes = '{setting}'; SELECT outcome($q${rest}$q$)");
        server.query(&query).lines().last().unwrap().to_owned()
    };
    // Each asks for what came after the epoch `?`.
    let usual = [
        "FROM order_changes WHERE epoch > ?",
        "FROM order_changes WHERE epoch - 1 >= ? AND \"user\" = 'a' AND NOT deleted",
        "FROM order_changes WHERE epoch > (SELECT max(epoch) FROM epochs WHERE epoch <= ?)",
        "FROM order_changes WHERE (epoch, \"user\") > (? + 1, '') AND epoch > ?",
    ];
    let opaque = [
        "FROM order_changes WHERE epoch > ? OR count < 0",
        "FROM order_changes WHERE count > ?",
        "FROM order_changes JOIN (SELECT max(epoch) AS seen FROM epochs WHERE epoch <= ?) AS last ON epoch > seen",
        "FROM (SELECT * FROM order_changes WHERE epoch > ? LIMIT 1) AS page",
    ];
    for rest in usual.iter().chain(&opaque) {
        assert_eq!(outcome("error", &rest.replace('?', "1")), "72000", "{rest}");
        assert_eq!(outcome("skip", &rest.replace('?', "1")), "1", "{rest}");
    }
    usual.iter().for_each(|rest| assert_eq!(outcome("error", &rest.replace('?', "2")), "1", "{rest}"));
}

#[test]
fn every_value_that_the_ledger_takes_can_be_written() {
    let server = Server::start(&format!("{SETTINGS}\ntimezone = UTC"));
    on_real_host(async |host| {
        let open = async |table: TableSchema| {
            let schema = Postgres { schema: format!("of_{}", table.name), ..connection(&server) };
            let job = Process::new(&host, &schema, table);
            job.fence(1).await.unwrap();
            job
        };

        let scales = [0, 1, 2, 3, 4, 12, 37, 38];
        let add = |table: TableSchema, &scale| table.column(format!("n{scale}"), ColumnType::Numeric { scale });
        let job = open(scales.iter().fold(TableSchema::new("sums"), add)).await;
        let all = [1 - 10i128.pow(38), -10_000, -1, 0, 7, 123_456_789, 10i128.pow(20), 10i128.pow(38) - 1];
        let fill =
            |rows: &mut RowBuffer, units| scales.iter().fold(&mut rows.upsert(), |row, _| row.numeric(units)).finish();
        job.write_epoch(1, |rows| all.into_iter().for_each(|units| fill(rows, units).unwrap())).await;
        for scale in scales {
            let units = server.query(&format!("SELECT trim_scale(n{scale} * 1e{scale}) FROM of_sums.sums ORDER BY 1"));
            assert_eq!(units.lines().map(|line| line.parse().unwrap()).collect::<Vec<i128>>(), all);
        }

        let table = TableSchema::new("odd").key("id", ColumnType::Bytes).column("at", ColumnType::Timestamp);
        let job = open(table.nullable("ratio", ColumnType::Double).column("flag", ColumnType::Boolean)).await;
        job.write_epoch(1, |rows| {
            rows.upsert().bytes(b"").timestamp(i64::MIN).double(f64::NAN).boolean(true).finish().unwrap();
            rows.upsert().bytes(b"\0").timestamp(1).null().boolean(false).finish().unwrap();
            rows.upsert().bytes(b"\xff").timestamp(i64::MAX).double(0.5).boolean(false).finish().unwrap();
        })
        .await;
        assert_eq!(
            server.query("SELECT * FROM of_odd.odd ORDER BY 1"),
            "\\x|-infinity|NaN|t|1\n\\x00|1970-01-01 00:00:00.000001+00||f|1\n\\xff|294247-01-10 04:00:54.775807+00|0.5|f|1"
        );

        let job = open(stock()).await;
        let long: String = (0..200_000).map(|_| format!("{:016x}", host.random())).collect();
        let keys = ["a\0", "a\u{ffff}0", "\\101", "A", "é\u{fffd}", "", &long];
        for epoch in 1..=2 {
            job.write_epoch(epoch, |rows| (0..).zip(keys).for_each(|(count, key)| set(rows, key, count))).await;
        }
        let stored = server.query("SELECT \"user\" FROM of_order.order ORDER BY count");
        assert!(stored == ["a\u{ffff}0", "a\u{ffff}\u{ffff}0", "\\101", "A", "é\u{fffd}", "", &long].join("\n"));
    });
}

#[test]
fn a_sink_that_an_upgrade_adds_takes_later_epochs_and_still_trims_its_changes() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let settings = Settings { kept_changes: Duration::ZERO, ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, stock());
        let skip =
            |after, through| weir::Skip { generation: Generation(1), after: Epoch(after), through: Epoch(through) };
        job.fence(1).await.unwrap();
        assert_fails(job.sink.skip(skip(50, 100)).await, "It has lost what it committed");
        job.sink.skip(skip(0, 100)).await.unwrap();
        for epoch in 101..=103 {
            job.write_epoch(epoch, |rows| set(rows, "a", epoch as i64)).await;
        }
        assert_eq!(server.query("SELECT min(epoch) FROM epochs"), "101");
        assert_eq!(server.query("SELECT epoch FROM public_weir.order_changes"), "103");

        let stranger = Process::with(&host, Realm::new(2, 0), &connection(&server), &settings, stock());
        assert_fails(stranger.sink.check().await, "belongs to another cluster");
    });
}

#[test]
fn the_check_before_an_upgrade_refuses_a_table_that_the_server_would_not_make_and_makes_none() {
    let server = Server::start(SETTINGS);
    let relations = || server.query("SELECT count(*) FROM pg_class");
    on_real_host(async |host| {
        let check = async |table| Process::new(&host, &connection(&server), table).sink.check().await;
        server.query("CREATE TABLE public.customers ()");
        // First while the schema is unclaimed, and then beside a job that runs.
        for _ in 0..2 {
            let before = relations();
            check(numbers()).await.unwrap();
            assert_fails(check(numbers().column("xmin", ColumnType::Text)).await, "conflicts with a system column");
            let customers = TableSchema::new("customers").column("name", ColumnType::Text);
            assert_fails(check(customers).await, "already exists");
            assert_eq!(relations(), before);
            Process::new(&host, &connection(&server), stock()).fence(1).await.unwrap();
        }
        assert_fails(check(stock().nullable("note", ColumnType::Text)).await, "Give the new one another name");
    });
}
