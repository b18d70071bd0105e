//! Other users of the server, and a job that acts as a group.

use weir_testing::conformance::sink::on_real_host;

use super::*;

#[test]
fn a_stranger_who_uses_the_names_of_the_job_does_not_stop_it() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        let owner = server.query("CREATE ROLE nobody LOGIN; SELECT owner FROM public_weir.job");
        for name in ["0:0:0", "1:1:0", "1:2:1", "9:9:0"] {
            server.query(&format!("SET ROLE nobody; BEGIN; PREPARE TRANSACTION '{owner}:{name}'"));
        }
        let mut stranger = meanwhile(&server, "nobody", &format!("{owner}:0:worker"), "SELECT pg_sleep(600)");
        until(&host, &server, "pg_stat_activity WHERE usename = 'nobody'").await;

        job.prepare(2, 0, one_row).await.unwrap();
        job.sink.check_prepared(&[transaction(2, 0)]).await.unwrap();
        assert_fails(job.sink.check_prepared(&[transaction(2, 1)]).await, "lacks what writers {1} have prepared");
        job.recover(2, 1, 1).await.unwrap();
        assert_eq!(server.query("SELECT DISTINCT owner FROM pg_prepared_xacts"), "nobody");
        stranger.kill().and_then(|()| stranger.wait()).unwrap();
    });
}

#[test]
fn a_stranger_who_prepares_many_transactions_does_not_stop_the_job() {
    let server = Server::start("max_prepared_transactions = 16");
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        let owner = server.query("CREATE ROLE nobody; SELECT owner FROM public_weir.job");
        for name in (1..16).map(|name| name.to_string()).chain([format!("{owner}:1:2:0")]) {
            server.query(&format!("SET ROLE nobody; BEGIN; PREPARE TRANSACTION '{name}'"));
        }
        for epoch in 1..=2 {
            job.offer(transaction(epoch, 0), one_row).await.unwrap();
            assert_eq!(server.query("SELECT count(*) FROM numbers"), (epoch - 1).to_string());
            job.commit(epoch, 1).await.unwrap();
        }

        job.prepare(3, 0, one_row).await.unwrap();
        job.recover(2, 1, 2).await.unwrap();
        let again = Transaction { generation: Generation(2), ..transaction(3, 0) };
        job.offer(again, one_row).await.unwrap();
        job.sink.commit(Commit { epoch: Epoch(3), transactions: &[again], offsets: &Offsets::new() }).await.unwrap();
        assert_eq!(server.query("SELECT epoch FROM numbers ORDER BY 1"), "1\n2\n3");
    });
}

#[test]
fn a_job_that_acts_as_a_group_can_end_the_sessions_of_its_old_workers() {
    let server = Server::start(SETTINGS);
    server.query(
        "CREATE ROLE owners; GRANT owners TO weir; ALTER DATABASE weir OWNER TO owners; ALTER ROLE weir SET role = owners",
    );
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        // It must also see that a slow call is being worked on.
        slow_publishing(&server, 8);
        let name = server.query("SELECT owner || ':1:worker' FROM public_weir.job");
        let mut worker = meanwhile(&server, "weir", &name, "SELECT pg_sleep(600)");
        until(&host, &server, &format!("pg_stat_activity WHERE application_name = '{name}'")).await;
        job.prepare(1, 0, one_row).await.unwrap();
        job.recover(2, 1, 1).await.unwrap();
        assert!(!worker.wait().unwrap().success());
    });
}
