//! The first steps of a generation: by a cluster that has old disks, and beside statements that want whole tables.

use weir_testing::conformance::sink::on_real_host;

use super::*;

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

// Expected to fail: known issue A25. To the copy, this looks like a crash before the decision.
#[test]
#[should_panic(expected = "were lost: rolled back")]
fn a_snapshot_of_running_voters_leaves_the_epoch_alone_during_which_it_was_taken() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        // The snapshot is taken, and then epoch 2 is decided. The snapshot is started first, and then the right disks.
        job.prepare(2, 0, one_row).await.unwrap();
        _ = job.recover(2, 1, 1).await;
        job.recover(3, 1, 2).await.unwrap();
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
                .settle(Recovery { generation: Generation(1), last_opened, epoch, transactions: &[], workers })
                .await?;
            job.fence(1).await
        };
        begin(2).await.unwrap();
        assert_fails(begin(5).await, "set it to 5 or more");
    });
}
