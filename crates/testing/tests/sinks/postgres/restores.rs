//! A cluster that has been restored, or has skipped records, and what its database then tells readers.

use weir_catalog::incarnations::{EpochGap, Gaps, LogGap};
use weir_testing::conformance::sink::on_real_host;

use super::*;

fn keyed() -> TableSchema {
    TableSchema::new("keyed").key("id", ColumnType::BigInt)
}

fn gap_of(next_offset: i64, epoch: u64) -> LogGap {
    LogGap { topic: "t".into(), partition: 0, first_offset: 4, next_offset, epoch: Epoch(epoch) }
}

impl Process {
    /// Does what the coordinator of a cluster does that was restored at `epoch`, and goes on at `next`.
    async fn restore(&self, generation: u64, epoch: u64, next: u64) -> Result<()> {
        let (generation, transactions, after) = (Generation(generation), &[transaction(epoch, 0)], Epoch(epoch));
        let (epochs, offsets) = (vec![EpochGap { after, next: Epoch(next) }], vec![gap_of(next as i64, next)]);
        let (gaps, last_opened) = (&Gaps { epochs, offsets, ..Gaps::default() }, Generation(1));
        self.sink.settle(Recovery { generation, last_opened, epoch: after, transactions, workers: 1, gaps }).await?;
        self.sink.fence(generation).await?;
        self.commit(epoch, 1).await?;
        self.sink.skip(weir::Skip { generation, after, through: Epoch(next - 1) }).await
    }

    /// Publishes one row.
    async fn go_on(&self, generation: u64, epoch: u64) {
        let transactions = &[Transaction { generation: Generation(generation), ..transaction(epoch, 0) }];
        self.offer(transactions[0], one_row).await.unwrap();
        self.sink.commit(Commit { epoch: Epoch(epoch), transactions, offsets: &Offsets::new() }).await.unwrap();
    }
}

#[test]
fn a_view_that_is_missing_at_a_restore_comes_back_without_grants() {
    for object in ["VIEW shown.keyed", "SCHEMA shown"] {
        let server = Server::start(SETTINGS);
        server.query("CREATE ROLE former; ALTER DEFAULT PRIVILEGES FOR ROLE weir GRANT SELECT ON TABLES TO former");
        on_real_host(async |host| {
            let job = Process::new(&host, &Postgres { schema: "shown".into(), ..connection(&server) }, keyed());
            job.fence(1).await.unwrap();
            job.write_epoch(1, one_row).await;
            server.query(&format!("DROP {object} CASCADE"));
            job.restore(2, 1, 100).await.unwrap();
        });
        assert_eq!(
            server.query("SELECT has_table_privilege('former', 'shown.keyed', 'SELECT'), * FROM shown.keyed"),
            "f|1|1"
        );
    }
}

#[test]
fn a_table_without_a_key_fails_only_the_reader_who_has_seen_a_lost_epoch() {
    let server = Server::start(SETTINGS);
    server.query(
        "CREATE ROLE reader; ALTER DEFAULT PRIVILEGES FOR ROLE weir IN SCHEMA public GRANT SELECT ON TABLES TO reader;
        CREATE FUNCTION outcome(rest text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
            EXECUTE 'SELECT count(*) FROM numbers ' || rest INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE;
        END $$",
    );
    let cases = [
        ("", "3"),
        ("WHERE number = 1", "3"),
        ("WHERE number IS NULL", "0"),
        ("WHERE epoch > 2", "1"),
        ("WHERE epoch >= 100", "1"),
        ("WHERE epoch <= 50", "2"),
        ("WHERE epoch > 3", "72000"),
        ("WHERE number = 1 AND epoch > 50 AND epoch <= 100", "72000"),
        ("WHERE epoch > (SELECT max(epoch) + 5 FROM epochs WHERE epoch < 50)", "72000"),
        ("AS one JOIN numbers AS other USING (epoch)", "3"),
    ];
    let ask = |start: &str, rests: &[&str]| {
        let calls = Vec::from_iter(rests.iter().map(|rest| format!("outcome('{rest}')"))).join(", ");
        server.query(&format!("{start}; SELECT {calls}")).lines().last().unwrap().to_owned()
    };
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.write_epoch(2, one_row).await;
        job.restore(2, 2, 100).await.unwrap();
        job.go_on(2, 100).await;
        // They share a transaction, and so what one leaves behind reaches the next.
        assert_eq!(ask("SET ROLE reader", &cases.map(|it| it.0)), cases.map(|it| it.1).join("|"));
        assert_eq!(ask("SET weir.expired_changes = skip", &["WHERE epoch > 3"]), "1");

        server.query("DROP VIEW numbers CASCADE");
        job.go_on(2, 101).await;
        assert_eq!(ask("RESET ROLE", &["", "WHERE epoch > 3"]), "4|72000");
    });
}

#[test]
fn a_restore_that_has_decided_nothing_leaves_the_database_fit_for_another_of_that_epoch() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.write_epoch(2, one_row).await;
        job.restore(2, 2, 100).await.unwrap();
        for (epoch, next) in [(1, 200), (3, 200), (2, 50)] {
            assert_fails(job.restore(3, epoch, next).await, "Nothing was changed in it");
        }
        job.restore(3, 2, 200).await.unwrap();
        job.go_on(3, 200).await;
        assert_fails(job.restore(4, 2, 300).await, "newer than this cluster");
    });
    assert_eq!(server.query("SELECT epoch FROM numbers ORDER BY 1"), "1\n2\n200");
    assert_eq!(server.query("TABLE log_gaps"), "t|0|4|200|200");
}

#[test]
fn skipped_records_are_listed_with_the_first_epoch_that_lacks_them() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let mut job = Process::new(&host, &connection(&server), numbers());
        job.sink = Rc::new(Rc::into_inner(job.sink).unwrap().listing(|| ready(vec![gap_of(9, 2)]).boxed_local()));
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.recover(2, 1, 1).await.unwrap();
        assert_eq!(server.query("TABLE log_gaps"), "");
        job.go_on(2, 2).await;
        assert_eq!(server.query("TABLE log_gaps"), "t|0|4|9|2");
    });
}
