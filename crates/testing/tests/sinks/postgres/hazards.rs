//! What could lose or wedge a decided epoch: a wrong database, a server's defaults, a late fence and awkward names.

use std::time::Duration;

use weir_testing::conformance::sink::on_real_host;

use super::*;

/// The sink keeps no connection, so a restore between two barriers ends no generation.
#[test]
fn nothing_is_decided_in_an_older_database_so_the_right_one_can_come_back() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        server.query("CREATE DATABASE backup TEMPLATE weir OWNER weir");
        job.write_epoch(2, one_row).await;

        let restored = Process::new(&host, &Postgres { database: "backup".into(), ..connection(&server) }, numbers());
        assert_fails(restored.prepare(3, 0, one_row).await, "this database only at epoch 1");
        job.write_epoch(3, one_row).await;
        assert_eq!(server.query("SELECT epoch FROM numbers ORDER BY 1"), "1\n2\n3");
    });
}

#[test]
fn commits_wait_for_a_synchronous_standby_whatever_the_default() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query(
            "ALTER TABLE public_weir.numbers_changes ADD CHECK (current_setting('synchronous_commit') IN ('on', 'remote_apply'));
             ALTER TABLE public_weir.epochs ADD mode text DEFAULT current_setting('synchronous_commit')",
        );
        for (epoch, default) in (1..).zip(["off", "local", "remote_write", "on", "remote_apply"]) {
            server.query(&format!("ALTER ROLE weir SET synchronous_commit = '{default}'"));
            job.write_epoch(epoch, one_row).await;
        }
        assert_eq!(server.query("SELECT mode FROM public_weir.epochs ORDER BY epoch"), "on\non\non\non\nremote_apply");
    });
}

#[test]
fn a_slow_call_is_waited_for_on_a_server_that_tracks_no_activity() {
    let server = Server::start(&format!("{SETTINGS}\ntrack_activities = off"));
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        slow_publishing(&server, 12);
        job.write_epoch(1, one_row).await;
    });
}

#[test]
fn an_old_coordinator_that_waits_behind_a_new_one_cannot_lower_the_fence() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query("BEGIN; UPDATE public_weir.job SET fence = 3; PREPARE TRANSACTION 'new'");
        let overtake = async {
            while server.query("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" {
                host.sleep(Duration::from_millis(20)).await;
            }
            server.query("COMMIT PREPARED 'new'");
        };
        assert_fails(futures::join!(job.fence(2), overtake).0, "generation 2 is fenced");
        assert_eq!(server.query("SELECT fence FROM public_weir.job"), "3");
    });
}

#[test]
fn names_are_never_cut_short_confused_or_taken_for_sql() {
    let server = Server::start(SETTINGS);
    let schema = "s".repeat(58);
    let connection = Postgres { schema: schema.clone(), ..connection(&server) };
    let columns = ["rank", "excluded", "head", "job", "select", "changed"];
    let table = |name: &str| {
        let keyed = TableSchema::new(name).key(columns[0], ColumnType::BigInt).with_deletes();
        columns[1..].iter().fold(keyed, |table, &column| table.column(column, ColumnType::BigInt))
    };
    on_real_host(async |host| {
        let long = ["a", "b"].map(|last| "t".repeat(54) + last);
        for (epoch, name) in (1..).zip([&long[0], &long[1], "job", "job_rows", "tables", "receipts"]) {
            let job = Process::new(&host, &connection, table(name));
            job.fence(1).await.unwrap();
            let fill = |rows: &mut RowBuffer| (1..=6).fold(&mut rows.upsert(), |row, cell| row.integer(cell)).finish();
            job.write_epoch(epoch, |rows| fill(rows).unwrap()).await;
            let both = server.query(&format!("TABLE {schema}.{name}; TABLE {schema}.{name}_changes"));
            assert_eq!(both, format!("1|2|3|4|5|6|{epoch}\n1|2|3|4|5|6|{epoch}|f"));
        }
        let fence = async |table| Process::new(&host, &connection, table).fence(1).await;
        assert_fails(fence(table(&"t".repeat(56))).await, "is not valid");
        assert_fails(fence(table("t'); DROP TABLE job; --")).await, "is not valid");
        assert_fails(fence(numbers().column("a\" text); --", ColumnType::Text)).await, "is not valid");
        assert_fails(fence(numbers().column("xmin", ColumnType::Text)).await, "conflicts with a system column");
    });
    for schema in ["s".repeat(59), "a\"; --".into(), "a -c fsync".into()] {
        assert!(Postgres { schema, ..connection.clone() }.check().is_err());
    }
}

#[test]
fn views_that_were_dropped_come_back_with_the_next_generation() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &Postgres { schema: "shown".into(), ..connection(&server) }, numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        server.query("DROP SCHEMA shown CASCADE");
        job.write_epoch(2, one_row).await;
        job.fence(2).await.unwrap();
        let all = "shown.numbers JOIN shown.epochs USING (epoch) JOIN shown.epoch_offsets USING (epoch)";
        assert_eq!(server.query(&format!("SELECT epoch FROM {all} ORDER BY 1")), "1\n2");
    });
}
