//! Servers on which an epoch could be prepared and then not published, and servers that lack one which is decided.

use weir_testing::conformance::sink::on_real_host;

use super::*;

fn keyed() -> TableSchema {
    TableSchema::new("numbers").key("number", ColumnType::BigInt)
}

fn in_database(server: &Server, database: &str) -> Postgres {
    Postgres { database: database.into(), ..connection(server) }
}

#[test]
fn nothing_is_prepared_that_could_not_be_published() {
    let server = Server::start(SETTINGS);
    let harms = [
        ("DROP INDEX numbers_rows_number_idx", "`numbers_rows` has no index"),
        ("DROP INDEX numbers_rows_number_idx; CREATE INDEX ON numbers_rows (number)", "no unique or exclusion"),
        ("DROP INDEX numbers_changes_epoch_idx", "`numbers_changes` has no index"),
        ("ALTER TABLE epochs DROP CONSTRAINT epochs_pkey", "`epochs` has no index"),
        ("ALTER TABLE numbers_rows RENAME epoch TO age", "does not exist"),
        ("ALTER TABLE numbers_rows ADD CHECK (number < 5)", "could refuse rows"),
        ("CREATE UNIQUE INDEX ON numbers_rows (epoch)", "could refuse rows"),
        ("CREATE TABLE notes (number bigint REFERENCES numbers_rows (number))", "could refuse rows"),
        (
            "CREATE TRIGGER sieve BEFORE UPDATE ON numbers_rows FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
            "could change or drop rows",
        ),
        ("CREATE RULE sieve AS ON INSERT TO numbers_changes DO INSTEAD NOTHING", "could change or drop rows"),
        (
            "ALTER TABLE numbers_changes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
            "could change or drop rows",
        ),
        ("DROP TABLE numbers_rows CASCADE", "does not exist"),
        ("DROP FUNCTION numbers_merge", "does not exist"),
        ("DROP FUNCTION publish", "does not exist"),
        ("REVOKE UPDATE ON numbers_rows FROM weir", "permission denied"),
        ("REVOKE INSERT ON epoch_offsets FROM weir", "permission denied"),
        ("REVOKE EXECUTE ON FUNCTION publish FROM weir, PUBLIC", "permission denied"),
        ("CREATE PUBLICATION copies FOR TABLE receipts", "replica identity"),
        ("REVOKE UPDATE ON counts FROM weir", "permission denied"),
        ("DELETE FROM job", "must have one row"),
        ("INSERT INTO job TABLE job", "row"),
        ("INSERT INTO epochs VALUES (2, now(), 1)", "different times"),
        ("DELETE FROM tables", "numbers"),
    ];
    on_real_host(async |host| {
        for (number, (harm, complaint)) in harms.into_iter().enumerate() {
            let connection = Postgres { schema: format!("s{number}"), ..connection(&server) };
            let job = Process::new(&host, &connection, keyed());
            job.fence(1).await.unwrap();
            job.write_epoch(1, one_row).await;
            job.sink.check().await.unwrap();
            server.query(&format!("SET search_path = s{number}_weir; {harm}"));
            assert_fails(job.prepare(2, 0, one_row).await, complaint);
            assert_fails(job.sink.check().await, complaint);
        }
        assert_eq!(server.query("SELECT count(*) FROM pg_prepared_xacts"), "0");
    });
}

/// Recovery commits an unfinished epoch and then deletes its rows, which does not undo what a trigger has done.
#[test]
fn a_trigger_gets_no_undecided_rows() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        server.query(
            "CREATE TABLE outbox (number bigint); GRANT ALL ON outbox TO weir;
             CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO public.outbox VALUES (NEW.number); RETURN NULL; END';
             CREATE TRIGGER own AFTER INSERT ON public_weir.numbers_changes FOR EACH ROW EXECUTE FUNCTION post()",
        );
        // Any worker may be the only one to get this far.
        let outcomes = [job.prepare(2, 1, one_row).await, job.prepare(2, 0, one_row).await];
        job.recover(2, 1, 1).await.unwrap();
        assert_eq!(server.query("SELECT count(*) FROM outbox"), "0");
        outcomes.into_iter().for_each(|outcome| assert_fails(outcome, "would also run for rows that are never shown"));
    });
}

/// As one would that keeps the changes which expire. It is added while the job is down, so no worker has seen it.
#[test]
fn nor_does_one_that_runs_when_they_are_deleted() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.prepare(2, 0, one_row).await.unwrap();
        // Adding it waits for the prepared transaction, which a recovery commits first of all.
        server.query(&format!("COMMIT PREPARED '{}'", server.query("SELECT gid FROM pg_prepared_xacts")));
        server.query(
            "CREATE TABLE history (number bigint); GRANT ALL ON history TO weir;
             CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO public.history VALUES (OLD.number); RETURN NULL; END';
             CREATE TRIGGER own AFTER DELETE ON public_weir.numbers_changes FOR EACH ROW EXECUTE FUNCTION keep()",
        );
        let outcomes = [job.prepare(2, 1, one_row).await, job.recover(2, 1, 1).await];
        assert_eq!(server.query("SELECT count(*) FROM history"), "0");
        outcomes.into_iter().for_each(|outcome| assert_fails(outcome, "would also run for rows that are never shown"));

        server.query("DROP TRIGGER own ON public_weir.numbers_changes");
        job.recover(3, 1, 1).await.unwrap();
        assert_eq!(server.query("SELECT epoch FROM public_weir.numbers_changes"), "1");
    });
}

#[test]
fn nothing_is_prepared_on_top_of_a_transaction_that_was_committed_by_hand() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), keyed());
        job.fence(1).await.unwrap();
        job.prepare(1, 0, one_row).await.unwrap();
        server.query(&format!("COMMIT PREPARED '{}'", server.query("SELECT gid FROM pg_prepared_xacts")));
        job.fence(2).await.unwrap();
        let again = Transaction { generation: Generation(2), ..transaction(1, 0) };
        assert_fails(job.sink.pre_commit(again).await, "committed by hand");
    });
}

#[test]
fn a_server_must_have_all_of_a_decided_epoch_and_let_the_user_finish_it() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let decided = [transaction(2, 0), transaction(2, 1)];
        let holds =
            async |connection| Process::new(&host, &connection, keyed()).sink.check_holds(Epoch(2), &decided).await;
        let job = Process::new(&host, &connection(&server), keyed());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        server.query("CREATE DATABASE older TEMPLATE weir OWNER weir");
        server.query("CREATE ROLE other LOGIN IN ROLE weir");

        job.prepare(2, 0, one_row).await.unwrap();
        assert_fails(holds(connection(&server)).await, "without the prepared transactions");
        job.prepare(2, 1, one_row).await.unwrap();
        holds(connection(&server)).await.unwrap();
        assert_fails(holds(in_database(&server, "older")).await, "without the prepared transactions");
        assert_fails(
            holds(Postgres { user: "other".into(), ..connection(&server) }).await,
            "only `weir` or a superuser",
        );

        server.query(&format!("COMMIT PREPARED '{}'", server.query("SELECT min(gid) FROM pg_prepared_xacts")));
        holds(connection(&server)).await.unwrap();
        job.commit(2, 2).await.unwrap();
        holds(connection(&server)).await.unwrap();
    });
}
