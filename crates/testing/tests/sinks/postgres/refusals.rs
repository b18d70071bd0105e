//! A server that refuses to publish a decided epoch, for a reason that no rehearsal can foresee.

use weir_testing::conformance::sink::on_real_host;

use super::*;

const NOTES: i64 = 13_000;

fn notes() -> TableSchema {
    TableSchema::new("notes").key("id", ColumnType::BigInt).column("note", ColumnType::Text)
}

/// About 15 MB as changes, and 21 MB as current rows.
fn fill(rows: &mut RowBuffer) {
    let note = "a".repeat(1000);
    (0..NOTES).for_each(|id| rows.upsert().integer(id).text(&note).finish().unwrap());
}

/// Stands for a full disk. Only the server's own user may limit it.
fn limit_files(server: &Server, bytes: &str) {
    let postmaster = server.query("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)");
    server.query(&format!("COPY (SELECT WHERE false) TO PROGRAM 'prlimit --fsize={bytes}: --pid {postmaster}'"));
}

fn check(cause: impl Fn(&Server), complaint: &str, cure: impl Fn(&Server)) {
    let [server, other] = [(); 2].map(|()| Server::start(SETTINGS));
    let shown = |server: &Server| server.query("SELECT count(*) FROM notes");
    on_real_host(async |host| {
        let [job, moved] = [&server, &other].map(|server| Process::new(&host, &connection(server), notes()));
        job.fence(1).await.unwrap();
        cause(&server);
        job.offer(transaction(1, 0), fill).await.unwrap();
        assert_fails(job.commit(1, 1).await, complaint);
        assert_fails(job.recover(2, 1, 1).await, complaint);
        assert_eq!(shown(&server), "0");

        // The epoch is in no prepared transaction any more, so a dump has it.
        server.copy_to(&other);
        moved.sink.check_holds(Epoch(1), &[transaction(1, 0)]).await.unwrap();
        for (server, job) in [(&server, job), (&other, moved)] {
            cure(server);
            job.recover(3, 1, 1).await.unwrap();
            assert_eq!(shown(server), NOTES.to_string());
        }
    });
}

fn statement(text: &str) -> impl Fn(&Server) {
    move |server| drop(server.query(&format!("SET search_path = public_weir; {text}")))
}

#[test]
fn a_trigger_that_refuses_rows_only_delays_the_epoch() {
    let trigger = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''not now''; END';
        CREATE TRIGGER own AFTER INSERT ON notes_rows FOR EACH ROW EXECUTE FUNCTION refuse()";
    check(statement(trigger), "not now", statement("DROP TRIGGER own ON notes_rows"));
}

#[test]
fn an_index_that_refuses_rows_only_delays_the_epoch() {
    check(
        statement("CREATE INDEX own ON notes_rows ((1 / (id - 5)))"),
        "division by zero",
        statement("DROP INDEX own"),
    );
}

#[test]
fn a_full_disk_only_delays_the_epoch() {
    check(|server| limit_files(server, "17000000"), "could not extend file", |server| limit_files(server, "unlimited"));
}
