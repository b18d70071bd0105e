//! Copies of the database, whole and not.

use std::time::Duration;

use weir_testing::conformance::sink::on_real_host;

use super::*;

/// Its columns are named like the variables of the function that merges it.
fn stock() -> TableSchema {
    TableSchema::new("stock").key("added", ColumnType::BigInt).column("found", ColumnType::BigInt).with_deletes()
}

/// Writes some keys twice, some anew and some again, and deletes one that exists and one that does not.
fn churn(rows: &mut RowBuffer, epoch: i64) {
    [0, 0, epoch, epoch + 10].into_iter().for_each(|key| rows.upsert().integer(key).integer(epoch).finish().unwrap());
    [epoch + 9, -1].into_iter().for_each(|key| rows.delete().integer(key).finish().unwrap());
}

fn process(host: &Host, server: &Server, database: &str) -> Process {
    let settings = Settings { kept_changes: Duration::ZERO, ..Settings::default() };
    let connection = Postgres { database: database.into(), ..connection(server) };
    let job = Process::with(host, Realm::new(1, 0), &connection, &settings, stock());
    job.buffers.borrow_mut().push(RowBuffer::new(numbers()));
    job
}

async fn three_epochs(job: &Process) {
    job.fence(1).await.unwrap();
    for epoch in 1..=3 {
        for writer in 0..2 {
            one_row(&mut job.buffers.borrow_mut()[1]);
            job.prepare(epoch, writer, |rows| churn(rows, epoch as i64)).await.unwrap();
        }
        job.commit(epoch, 2).await.unwrap();
    }
}

#[test]
fn a_faulty_copy_is_refused_whether_the_job_is_led_to_it_by_a_setting_or_by_its_name() {
    let server = Server::start(SETTINGS);
    let harms = [
        ("DELETE FROM stock_rows", "`stock_rows` has 0 rows, and should have 5"),
        ("DELETE FROM stock_changes WHERE deleted", "`stock_changes` has 3 rows, and should have 5"),
        ("INSERT INTO stock_changes TABLE stock_changes", "`stock_changes` has 10 rows, and should have 5"),
        ("INSERT INTO numbers_changes TABLE numbers_changes", "`numbers_changes` has 12 rows, and should have 6"),
        ("DELETE FROM epochs WHERE epoch = 1", "`epochs` has 2 rows"),
        ("DELETE FROM epoch_offsets", "`epoch_offsets` has 0 rows"),
        ("DELETE FROM counts", "an entry in `counts`"),
        ("UPDATE stock_rows SET epoch = 2", "of different times"),
        ("UPDATE stock_rows SET found = -found WHERE added = 1", "`stock_rows` has other values"),
        ("UPDATE stock_changes SET found = 9 WHERE added = 0", "`stock_changes` has other values"),
        ("UPDATE numbers_changes SET number = 2 WHERE epoch = 1", "`numbers_changes` has other values"),
        ("UPDATE epochs SET committed_at = now()", "`epochs` has other values"),
        ("UPDATE epoch_offsets SET next_offset = 0", "`epoch_offsets` has other values"),
    ];
    on_real_host(async |host| {
        three_epochs(&process(&host, &server, "weir")).await;
        for (number, (harm, complaint)) in harms.into_iter().enumerate() {
            let database = format!("copy{number}");
            server.query(&format!("CREATE DATABASE {database} TEMPLATE weir OWNER weir"));
            let copy = process(&host, &server, &database);
            copy.sink.check_holds(Epoch(3), &[]).await.unwrap();
            server.query_in(&database, &format!("SET search_path = public_weir; {harm}"));
            assert_fails(copy.sink.check_holds(Epoch(3), &[]).await, complaint);
            copy.prepare(4, 0, |_| ()).await.unwrap();
            assert_fails(copy.sink.check_prepared(&[transaction(4, 0)]).await, complaint);
            copy.sink.abort_before(Generation(2)).await.unwrap();
        }
    });
}

// An edited copy of the server's files looks just the same.
#[test]
fn values_that_were_edited_in_place_are_noticed() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = process(&host, &server, "weir");
        three_epochs(&job).await;
        job.offer(transaction(4, 0), |rows| churn(rows, 4)).await.unwrap();
        job.commit(4, 1).await.unwrap();
        server.query("UPDATE public_weir.stock_rows SET found = -found");

        let (began, mut epoch) = (host.now(), 5);
        let refusal = loop {
            if let Err(refusal) = job.offer(transaction(epoch, 0), |rows| churn(rows, epoch as i64)).await {
                break Err(refusal);
            }
            job.commit(epoch, 1).await.unwrap();
            assert!(host.now() - began < Duration::from_secs(120), "the edit went unnoticed");
            host.sleep(Duration::from_millis(200)).await;
            epoch += 1;
        };
        assert_fails(refusal, "`stock_rows` has other values");
        server.query("SELECT public_weir.recount()");
        job.sink.check_prepared(&[transaction(epoch, 0)]).await.unwrap();
    });
}

/// A sound copy must not be refused, whatever a dump makes of its values and however either server prints them.
#[test]
fn odd_values_keep_their_digests_in_a_dump() {
    let printing =
        "timezone = 'Asia/Kathmandu'\ndatestyle = 'SQL, DMY'\nextra_float_digits = -5\nbytea_output = escape";
    let [old, new] = [&format!("{SETTINGS}\n{printing}"), SETTINGS].map(Server::start);
    let table = TableSchema::new("odd").key("name", ColumnType::Text).key("at", ColumnType::Timestamp);
    let table = table.column("float", ColumnType::Double).column("amount", ColumnType::Numeric { scale: 5 });
    let table = table.column("raw", ColumnType::Bytes).with_deletes();
    let long = "é".repeat(1500);
    let odd = [
        ("", i64::MIN, -0.0, 0),
        ("\0\\.\r\n", -211_813_488_000_000_000 + 946_684_800_000_000, -f64::NAN, -1),
        ("\u{ffff}\\N", i64::MAX, f64::from_bits(1), 10i128.pow(38) - 1),
        (&long, -62_135_596_800_000_001, 0.1 + 0.2, 1_000_000_000),
    ];
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&old), table.clone());
        job.fence(1).await.unwrap();
        for epoch in 1..=2 {
            job.write_epoch(epoch, |rows| {
                for (name, at, float, amount) in odd.into_iter().chain(odd) {
                    let mut row = rows.upsert();
                    row.text(name).timestamp(at).double(float).numeric(amount).bytes(name.as_bytes()).finish().unwrap();
                }
                rows.delete().text("").timestamp(i64::MIN + 2 - epoch as i64).finish().unwrap();
            })
            .await;
        }
        old.copy_to(&new);
        Process::new(&host, &connection(&new), table.clone()).sink.check_holds(Epoch(2), &[]).await.unwrap();
        assert_eq!(new.query("SELECT count(*) FROM odd"), "3");
    });
}

#[test]
fn a_whole_copy_is_counted_once_and_rows_deleted_on_purpose_can_be_owned_up_to() {
    let [old, new] = [(); 2].map(|()| Server::start(SETTINGS));
    on_real_host(async |host| {
        let job = process(&host, &old, "weir");
        three_epochs(&job).await;
        old.query("DELETE FROM public_weir.numbers_changes WHERE epoch = 1; SELECT public_weir.recount()");
        // The dump is made in the midst of a commit.
        job.prepare(4, 0, |rows| churn(rows, 4)).await.unwrap();
        old.query(&format!("COMMIT PREPARED '{}'", old.query("SELECT gid FROM pg_prepared_xacts")));
        old.copy_to(&new);

        let job = process(&host, &new, "weir");
        job.sink.check_holds(Epoch(4), &[transaction(4, 0)]).await.unwrap();
        job.commit(4, 1).await.unwrap();
        job.prepare(5, 1, |_| ()).await.unwrap();
        let both = [transaction(5, 0), transaction(5, 1)];
        assert_fails(job.sink.check_prepared(&both).await, "lacks what writers {0} have prepared");
        job.prepare(5, 0, |_| ()).await.unwrap();
        job.sink.check_prepared(&both).await.unwrap();
        new.query("DELETE FROM public_weir.numbers_changes");
        job.sink.check_prepared(&both).await.unwrap();
    });
}

/// Workers commit before the decision if the server has no room to prepare, or if a statement waits for them.
#[test]
fn a_sound_table_is_not_refused_because_a_worker_saw_the_rows_of_another() {
    let server = Server::start("max_prepared_transactions = 3");
    on_real_host(async |host| {
        let job = process(&host, &server, "weir");
        job.fence(1).await.unwrap();
        (0..3).for_each(|name| _ = server.query(&format!("BEGIN; PREPARE TRANSACTION '{name}'")));
        for writer in [1, 0, 2] {
            job.prepare(1, writer, |rows| churn(rows, writer.into())).await.unwrap();
        }
        job.commit(1, 3).await.unwrap();
        // The scrub, or a move, has the tables counted.
        server.query("UPDATE public_weir.counts SET place = NULL");
        job.offer(transaction(2, 0), |rows| churn(rows, 2)).await.unwrap();
    });
}
