//! The first steps of a generation: by a cluster that has old disks, and beside statements that want whole tables.

use weir_testing::conformance::sink::on_real_host;

use super::*;

/// A cluster that has published its first epoch, and a copy of it.
async fn job_and_copy(host: &Host, server: &Server, table: TableSchema, fill: fn(&mut RowBuffer)) -> [Process; 2] {
    let [job, copy] = [(); 2].map(|()| Process::new(host, &connection(server), table.clone()));
    job.fence(1).await.unwrap();
    job.write_epoch(1, fill).await;
    [job, copy]
}

#[test]
fn a_cluster_with_old_disks_changes_nothing_however_high_its_generation_climbs() {
    let server = Server::start(SETTINGS);
    let state = || server.query("SELECT fence, head FROM public_weir.job; SELECT gid FROM pg_prepared_xacts");
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        let is_refused = async |last_opened, epoch| {
            let before = state();
            assert_fails(job.recover(50, last_opened, epoch).await, "is newer than this cluster");
            assert_eq!(state(), before);
        };
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.write_epoch(2, one_row).await;
        is_refused(1, 1).await;

        // The disks were copied at epoch 2. The cluster was then started again, and may have decided epoch 3.
        job.recover(2, 1, 2).await.unwrap();
        job.sink.pre_commit(Transaction { generation: Generation(2), ..transaction(3, 0) }).await.unwrap();
        is_refused(1, 2).await;
        is_refused(2, 1).await;

        job.recover(3, 2, 2).await.unwrap();
        assert_eq!(state(), "3|2");
    });
}

// To the snapshot, this looks like a crash before the decision.
#[test]
fn a_snapshot_of_running_voters_leaves_the_epoch_alone_during_which_it_was_taken() {
    let printing = "timezone = 'Asia/Kathmandu'\ndatestyle = 'SQL, DMY'\nextra_float_digits = -5";
    let server = Server::start(&format!("{SETTINGS}\n{printing}"));
    let table = TableSchema::new("odd").key("name", ColumnType::Text).key("at", ColumnType::Timestamp);
    let table = table.column("float", ColumnType::Double).with_deletes();
    let fill = |rows: &mut RowBuffer| {
        let odd = [("", i64::MIN, -0.0), ("(\",\\\0", -62_135_596_800_000_001, 0.1 + 0.2), (" ", i64::MAX, f64::NAN)];
        odd.into_iter().for_each(|(name, at, it)| rows.upsert().text(name).timestamp(at).double(it).finish().unwrap());
        rows.delete().text("none").timestamp(0).finish().unwrap();
    };
    on_real_host(async |host| {
        let [job, snapshot] = job_and_copy(&host, &server, table, |_| ()).await;
        // The snapshot is taken, and then epoch 2 is decided. The snapshot is started first, and then the right disks.
        job.offer(transaction(2, 0), fill).await.unwrap();
        snapshot.recover(2, 1, 1).await.unwrap();
        snapshot.recover(3, 2, 1).await.unwrap();
        job.recover(4, 1, 2).await.unwrap();
        assert_fails(snapshot.recover(5, 3, 1).await, "is newer than this cluster");
    });
    let shown = "UPDATE public_weir.counts SET place = NULL; SELECT count(*) FROM odd, public_weir.admit_copy()";
    assert_eq!(server.query(shown), "3");
}

#[test]
fn a_snapshot_of_running_voters_changes_nothing_once_the_commit_has_begun() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let [job, snapshot] = job_and_copy(&host, &server, numbers(), one_row).await;
        job.offer(transaction(2, 0), one_row).await.unwrap();
        server.query("ALTER TABLE public_weir.epochs ADD CONSTRAINT halt CHECK (epoch < 2)");
        assert_fails(job.commit(2, 1).await, "halt");
        server.query("ALTER TABLE public_weir.epochs DROP CONSTRAINT halt");

        assert_fails(snapshot.recover(2, 1, 1).await, "is newer than this cluster");
        job.recover(2, 1, 2).await.unwrap();
        assert_eq!(server.query("SELECT epoch FROM numbers ORDER BY 1"), "1\n2");
    });
}

/// Epoch 2 is about to be decided. A cluster that knows of no decision then writes it anew.
async fn write_the_second_epoch_twice(job: &Process) {
    job.fence(1).await.unwrap();
    job.write_epoch(1, one_row).await;
    job.offer(transaction(2, 0), one_row).await.unwrap();
    job.recover(2, 1, 1).await.unwrap();
    let again = Transaction { generation: Generation(2), ..transaction(2, 0) };
    job.offer(again, |rows| rows.upsert().integer(7).finish().unwrap()).await.unwrap();
    job.sink.commit(Commit { epoch: Epoch(2), transactions: &[again], offsets: &Offsets::new() }).await.unwrap();
}

#[test]
fn an_epoch_that_was_never_decided_is_never_shown_and_takes_no_room_for_long() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        write_the_second_epoch_twice(&Process::new(&host, &connection(&server), numbers())).await
    });
    assert_eq!(server.query("SELECT * FROM numbers ORDER BY epoch; TABLE public_weir.aside"), "1|1\n7|2");
}

// Expected to fail: a limit in docs/guarantees.md. A copy of the folders never gets this far, but an image of the disks
// does, and makes the very same calls as the cluster in the test above, which must go on.
#[test]
#[should_panic(expected = "with other contents than its checkpoint has")]
fn the_right_disks_go_on_after_a_snapshot_has_published_an_epoch_of_its_own() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let [job, snapshot] = [(); 2].map(|()| Process::new(&host, &connection(&server), numbers()));
        write_the_second_epoch_twice(&snapshot).await;
        job.recover(3, 1, 2).await.unwrap();
    });
}

/// A worker of `copy` is let in to write epoch 2, and is still copying while the real cluster publishes it by `overtake`.
async fn be_overtaken(
    host: &Host,
    server: &Server,
    copy: &Process,
    generation: u64,
    overtake: impl Future<Output = ()>,
) {
    server.query(
        "CREATE TABLE gate (); GRANT ALL ON gate TO weir;
         CREATE FUNCTION pass() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN LOCK public.gate; RETURN true; END';
         ALTER TABLE public_weir.numbers_changes ADD CHECK (number <> 7 OR pass()) NOT VALID",
    );
    let mut gate = meanwhile(server, "postgres", "gate", "LOCK gate; SELECT pg_sleep(1000)");
    until(host, server, "pg_stat_activity WHERE wait_event = 'PgSleep'").await;
    let overtake = async {
        until(host, server, "pg_locks WHERE NOT granted").await;
        overtake.await;
        server.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'gate'");
    };
    let own = Transaction { generation: Generation(generation), ..transaction(2, 0) };
    let (offer, ()) = futures::join!(copy.offer(own, |rows| rows.upsert().integer(7).finish().unwrap()), overtake);
    gate.wait().unwrap();
    assert!(offer.is_err());
    assert_fails(copy.recover(generation + 1, generation, 1).await, "is newer than this cluster");
    assert_eq!(server.query("SELECT * FROM numbers ORDER BY epoch"), "1|1\n1|2");
}

/// The snapshot runs beside the real cluster, and both count on from generation 1.
async fn begin_a_generation_twice(host: &Host) {
    let server = Server::start(SETTINGS);
    let [job, snapshot] = job_and_copy(host, &server, numbers(), one_row).await;
    job.offer(transaction(2, 0), one_row).await.unwrap();
    snapshot.recover(2, 1, 1).await.unwrap();
    let overtake = async {
        assert_fails(job.recover(2, 1, 2).await, "another copy of this cluster has begun generation 2");
        job.recover(3, 1, 2).await.unwrap();
    };
    be_overtaken(host, &server, &snapshot, 2, overtake).await;
}

#[test]
fn two_copies_of_a_cluster_cannot_both_begin_a_generation() {
    on_real_host(async |host| begin_a_generation_twice(&host).await);
}

/// Clones that were made with the machines' memory have the same random numbers to come.
#[test]
fn nor_can_two_that_draw_the_same_random_numbers() {
    on_real_host(async |host| begin_a_generation_twice(&cloned::host(host)).await);
}

/// It was made with the machines' memory, so it shares their generation without any recovery.
#[test]
fn a_clone_of_a_running_cluster_cannot_write_a_transaction_again() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let [job, clone] = job_and_copy(&host, &server, numbers(), one_row).await;
        be_overtaken(&host, &server, &clone, 1, job.write_epoch(2, one_row)).await;

        // A name that is taken stops it only while the first is still prepared.
        job.prepare(3, 0, one_row).await.unwrap();
        server.query(&format!("COMMIT PREPARED '{}'", server.query("SELECT gid FROM pg_prepared_xacts")));
        assert_fails(clone.prepare(3, 0, one_row).await, "duplicate key");
    });
}

/// Generation 1 has left a transaction. The server's name then led the next recovery's clean-up to another server.
async fn miss_a_clean_up(job: &Process) {
    job.fence(1).await.unwrap();
    job.prepare(1, 0, one_row).await.unwrap();
    job.fence(2).await.unwrap();
}

/// As an old worker does that makes way, or an old coordinator that settles.
fn commit_what_was_left(server: &Server) {
    let name = server.query("SELECT gid FROM pg_prepared_xacts WHERE gid LIKE '%:1:1:0'");
    server.query(&format!("COMMIT PREPARED '{name}'"));
}

#[test]
fn no_epoch_is_offered_beside_the_committed_rows_of_an_older_generation() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        miss_a_clean_up(&job).await;
        let again = Transaction { generation: Generation(2), ..transaction(1, 0) };
        job.sink.pre_commit(again).await.unwrap();
        commit_what_was_left(&server);
        assert_fails(job.sink.check_prepared(&[again]).await, "still has rows of another generation");

        job.fence(3).await.unwrap();
        job.sink.abort_before(Generation(3)).await.unwrap();
        job.offer(Transaction { generation: Generation(3), ..again }, one_row).await.unwrap();
    });
}

#[test]
fn skipping_epochs_shows_no_undecided_rows() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        miss_a_clean_up(&job).await;
        commit_what_was_left(&server);
        job.sink.skip(weir::Skip { generation: Generation(2), after: Epoch(0), through: Epoch(5) }).await.unwrap();
    });
    assert_eq!(server.query("SELECT count(*) FROM numbers"), "0");
}

#[test]
fn a_statement_that_comes_between_two_workers_costs_no_recovery() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        let upkeep = async |statement| {
            let upkeep = meanwhile(&server, "postgres", "upkeep", statement);
            until(&host, &server, "pg_locks WHERE NOT granted").await;
            upkeep
        };
        job.prepare(1, 0, one_row).await.unwrap();
        let mut vacuum = upkeep("VACUUM FULL public_weir.numbers_changes").await;
        job.prepare(1, 1, one_row).await.unwrap();
        assert!(vacuum.wait().unwrap().success());

        let mut lock = upkeep("SET search_path = public_weir; LOCK job, tables, receipts").await;
        job.sink.check_prepared(&[transaction(1, 0), transaction(1, 1)]).await.unwrap();
        assert!(lock.wait().unwrap().success());
        assert_eq!(server.query("SELECT count(*) FROM numbers"), "0");
        job.commit(1, 2).await.unwrap();
        assert_eq!(server.query("SELECT count(*) FROM numbers"), "2");
    });
}

#[test]
fn a_statement_that_waits_for_a_prepared_transaction_does_not_block_recovery() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        for is_decided in [false, true] {
            let schema = format!("decided_{is_decided}");
            let job = Process::new(&host, &Postgres { schema: schema.clone(), ..connection(&server) }, numbers());
            job.fence(1).await.unwrap();
            job.write_epoch(1, one_row).await;
            job.prepare(2, 0, one_row).await.unwrap();
            let lock = format!("SET search_path = {schema}_weir; LOCK job, tables, epochs, receipts, numbers_changes");
            let mut upkeep = meanwhile(&server, "postgres", "upkeep", &lock);
            until(&host, &server, "pg_locks WHERE NOT granted").await;

            let epoch = 1 + u64::from(is_decided);
            job.recover(2, 1, epoch).await.unwrap();
            assert!(upkeep.wait().unwrap().success());
            assert_eq!(server.query(&format!("SELECT count(*) FROM {schema}.numbers")), epoch.to_string());
        }
    });
}

#[test]
fn a_prepared_transaction_locks_only_what_it_has_written() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.prepare(1, 0, one_row).await.unwrap();
        server.query("SET search_path = public_weir; LOCK job, tables, counts, epochs, epoch_offsets NOWAIT");
    });
}

#[test]
fn the_server_needs_room_for_the_workers_of_the_plan_and_not_for_those_of_the_launch() {
    let server = Server::start("max_prepared_transactions = 3");
    on_real_host(async |host| {
        let settings = Settings { workers: 4, ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, numbers());
        let begin = async |workers| {
            let (last_opened, epoch) = Default::default();
            job.sink
                .settle(Recovery {
                    generation: Generation(1),
                    last_opened,
                    epoch,
                    transactions: &[],
                    workers,
                    gaps: &Default::default(),
                })
                .await?;
            job.fence(1).await
        };
        begin(2).await.unwrap();
        assert_fails(begin(5).await, "set it to 5 or more");
    });
}

#[test]
fn the_last_epoch_is_one_that_was_decided_and_not_one_that_was_skipped_or_only_offered() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        let last = async || job.sink.last_epoch().await.unwrap().map(|epoch| epoch.0);
        assert_eq!(last().await, None);
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        job.sink.skip(weir::Skip { generation: Generation(1), after: Epoch(1), through: Epoch(5) }).await.unwrap();
        job.offer(transaction(6, 0), one_row).await.unwrap();
        assert_eq!(last().await, Some(1));
        server.query("REVOKE INSERT ON public_weir.epochs FROM weir");
        assert_fails(job.commit(6, 1).await, "permission denied");
        assert_eq!(last().await, Some(6));
    });
}
