//! Servers that are shared, badly set, tampered with, guarded or silent.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use weir::connections::TlsFiles;
use weir_testing::conformance::sink::on_real_host;

use super::*;

#[test]
fn too_few_prepared_transactions_are_refused_by_the_name_of_the_setting() {
    let mut server = Server::start("");
    on_real_host(async |host| {
        let settings = Settings { workers: 3, ..Settings::default() };
        let job = Process::with(&host, Realm::new(1, 0), &connection(&server), &settings, numbers());
        assert_fails(job.fence(1).await, "max_prepared_transactions is 0");
        server.query("ALTER SYSTEM SET max_prepared_transactions = 2");
        server.kill();
        server.restart();
        assert_fails(job.fence(1).await, "max_prepared_transactions is 2, and the job needs one for each worker");
    });
}

#[test]
fn jobs_on_one_server_leave_each_other_alone() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = |realm, schema: &str| {
            let connection = Postgres { schema: schema.into(), ..connection(&server) };
            Process::with(&host, Realm::new(realm, 0), &connection, &Settings::default(), numbers())
        };
        let first = job(1, "public");
        first.fence(1).await.unwrap();
        first.prepare(1, 0, one_row).await.unwrap();
        assert_fails(job(2, "public").fence(9).await, "belongs to another cluster");
        for other in [job(1, "second"), job(2, "third")] {
            other.fence(1).await.unwrap();
            other.prepare(1, 0, one_row).await.unwrap();
            other.fence(9).await.unwrap();
            other.sink.abort_before(Generation(9)).await.unwrap();
        }
        first.commit(1, 1).await.unwrap();
        assert_eq!(server.query("SELECT * FROM numbers; SELECT count(*) FROM pg_prepared_xacts"), "1|1\n0");
    });
}

#[test]
fn a_transaction_that_is_finished_by_hand_stops_the_job() {
    let server = Server::start(SETTINGS);
    let finish = |verb: &str, writer: u32| {
        let name = server.query(&format!("SELECT gid FROM pg_prepared_xacts WHERE gid LIKE '%:{writer}'"));
        server.query(&format!("{verb} PREPARED '{name}'"));
    };
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        for writer in 0..3 {
            job.prepare(1, writer, one_row).await.unwrap();
        }
        finish("COMMIT", 1);
        finish("ROLLBACK", 2);
        assert_fails(job.commit(1, 3).await, "writers {2} in epoch 1 were lost");
        assert_fails(job.commit(1, 1).await, "committed by hand");
        assert_fails(job.commit(2, 1).await, "this database only at epoch 0");
        assert_eq!(server.query("SELECT count(*) FROM numbers"), "0");
    });
}

#[test]
fn tls_is_verified_and_the_password_comes_from_a_file() {
    let (mut server, mut stranger) = (Server::start(SETTINGS), Server::start(""));
    let (authority, folder) = (server.demand_tls_and("open sesame"), tempfile::tempdir().unwrap());
    let trusting = |ca_file| Some(TlsFiles { ca_file, ..TlsFiles::default() });
    let password = folder.path().join("password");
    let (host, password_file, tls) = ("localhost".into(), Some(password.clone()), trusting(Some(authority)));
    let right = Postgres { host, password_file, tls, ..connection(&server) };
    on_real_host(async |host| {
        let fence = async |connection| Process::new(&host, &connection, numbers()).fence(1).await;
        assert_fails(fence(right.clone()).await, "cannot read");
        std::fs::write(&password, "open barley\n").unwrap();
        assert_fails(fence(right.clone()).await, "password authentication failed");
        std::fs::write(&password, "open sesame\n").unwrap();
        assert_fails(fence(Postgres { tls: None, ..right.clone() }).await, "no encryption");
        assert_fails(fence(Postgres { port: stranger.port, ..right.clone() }).await, "does not support TLS");
        assert_fails(fence(Postgres { host: "127.0.0.1".into(), ..right.clone() }).await, "not valid for name");
        let tls = trusting(Some(stranger.demand_tls_and("unused")));
        assert_fails(fence(Postgres { tls, ..right.clone() }).await, "invalid peer certificate");

        let job = Process::new(&host, &right, numbers());
        job.fence(1).await.unwrap();
        job.write_epoch(1, one_row).await;
        assert_eq!(server.query("SELECT * FROM numbers"), "1|1");
    });
}

#[test]
fn a_certificate_is_shown_to_a_server_that_asks_for_one() {
    let mut server = Server::start(SETTINGS);
    let authority = server.demand_tls_and("unused");
    let rules = "host all postgres 127.0.0.1/32 trust\nhostssl all weir 127.0.0.1/32 trust clientcert=verify-ca\n";
    std::fs::write(authority.with_file_name("pg_hba.conf"), rules).unwrap();
    server.query("ALTER SYSTEM SET ssl_ca_file = 'authority.crt'");
    server.kill();
    server.restart();
    let [certificate_file, key_file] = ["server.crt", "server.key"].map(|name| Some(authority.with_file_name(name)));
    let anonymous = TlsFiles { ca_file: Some(authority), ..TlsFiles::default() };
    on_real_host(async |host| {
        let using = |tls| Postgres { host: "localhost".into(), tls: Some(tls), ..connection(&server) };
        let fence = async |tls| Process::new(&host, &using(tls), numbers()).fence(1).await;
        assert_fails(fence(anonymous.clone()).await, "requires a valid client certificate");
        fence(TlsFiles { certificate_file, key_file, ..anonymous }).await.unwrap();
    });
}

#[test]
fn a_slow_call_is_waited_for_and_a_silent_one_is_given_up() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        server.query(
            "CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(12); RETURN NEW; END';
             CREATE TRIGGER slow AFTER INSERT ON public_weir.epochs FOR EACH ROW EXECUTE FUNCTION slowly()",
        );
        job.write_epoch(1, one_row).await;

        // The worker's session is stopped while it waits for its next statement. Without the lock, one poll could
        // take the call to its end, if each answer came before this thread ran again.
        server.query("BEGIN; LOCK public_weir.receipts; PREPARE TRANSACTION 'hold'");
        let mut call = job.sink.pre_commit(transaction(2, 0));
        let session = loop {
            let outcome = futures::poll!(&mut call);
            assert!(outcome.is_pending(), "{outcome:?}");
            host.sleep(Duration::from_millis(20)).await;
            if let Ok(pid) = server.query("SELECT pid FROM pg_locks WHERE NOT granted").parse() {
                break Pid::from_raw(pid).unwrap();
            }
        };
        server.query("ROLLBACK PREPARED 'hold'");
        until(&host, &server, "pg_stat_activity WHERE state = 'idle in transaction'").await;
        kill_process(session, Signal::STOP).unwrap();
        let outcome = call.await;
        kill_process(session, Signal::CONT).unwrap();
        assert_fails(outcome, "gone silent");

        job.fence(2).await.unwrap();
        job.sink.abort_before(Generation(2)).await.unwrap();
        assert_eq!(server.query("SELECT count(*) FROM pg_prepared_xacts"), "0");
    });
}

#[test]
fn a_login_does_not_wait_for_the_thread_that_runs_the_job() {
    let (mut server, folder) =
        (Server::start(&format!("{SETTINGS}\npre_auth_delay = 1")), tempfile::tempdir().unwrap());
    let tls = Some(TlsFiles { ca_file: Some(server.demand_tls_and("open sesame")), ..TlsFiles::default() });
    let password_file = folder.path().join("password");
    std::fs::write(&password_file, "open sesame").unwrap();
    let connection =
        Postgres { host: "localhost".into(), password_file: Some(password_file), tls, ..connection(&server) };
    on_real_host(async |host| {
        let job = Process::new(&host, &connection, numbers());
        job.fence(1).await.unwrap();
        let mut call = job.sink.pre_commit(transaction(1, 0));
        for _ in 0..5 {
            assert!(futures::poll!(&mut call).is_pending());
            host.sleep(Duration::from_millis(20)).await;
        }
        // As an operator would, this keeps the thread for longer than a login may take.
        server.query("SELECT pg_sleep(11)");
        call.await.unwrap();
    });
}

#[test]
fn a_login_may_take_longer_than_its_first_limit() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        server.query("ALTER SYSTEM SET pre_auth_delay = 11");
        server.query("SELECT pg_reload_conf()");
        while job.sink.check().await.is_ok() {}
        for _ in 0..5 {
            if job.sink.check().await.is_ok() {
                return;
            }
        }
        panic!("no login ever gets enough time");
    });
}

/// Only PostgreSQL 17 and later have `transaction_timeout`. `WEIR_TEST_PGBIN` chooses the server.
#[test]
fn no_timeout_of_the_server_ends_the_publishing_of_an_epoch() {
    const TIMEOUTS: &str = "pg_settings WHERE name ~ '^(statement|transaction|idle.*session)_timeout$'";
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = Process::new(&host, &connection(&server), numbers());
        job.fence(1).await.unwrap();
        for name in server.query(&format!("SELECT name FROM {TIMEOUTS}")).lines() {
            server.query(&format!("ALTER ROLE weir SET {name} = '1s'"));
        }
        server.query(&format!(
            "CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(1.5);
                 ASSERT NOT EXISTS (SELECT FROM {TIMEOUTS} AND setting <> '0'), 'a timeout is on'; RETURN NEW; END $$;
             CREATE TRIGGER slow AFTER INSERT ON public_weir.epochs FOR EACH ROW EXECUTE FUNCTION slowly()"
        ));
        job.write_epoch(1, one_row).await;
        assert_eq!(server.query("SELECT * FROM numbers"), "1|1");
    });
}

/// The first two are made as in PostgreSQL's manual, and the last as docs/postgres.md says.
#[test]
fn a_certificate_that_only_openssl_accepts_is_refused_with_what_it_lacks() {
    const REQUEST: &str = "openssl req -new -nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -subj /CN=localhost \
                           -keyout server.key";
    const SIGN: &str = "openssl x509 -req -CA authority.crt -CAkey authority.key -CAcreateserial -out server.crt";
    let (mut server, folder) = (Server::start(SETTINGS), tempfile::tempdir().unwrap());
    let (authority, password) = (server.demand_tls_and("sesame"), folder.path().join("password"));
    std::fs::write(&password, "sesame").unwrap();
    let end_entity = "-x509 -out server.crt -addext basicConstraints=CA:FALSE";
    for (recipe, root, cause) in [
        (format!("{REQUEST} -x509 -out server.crt"), "server.crt", Some("CA:FALSE")),
        (format!("{REQUEST} | {SIGN}"), "authority.crt", Some("subjectAltName")),
        (format!("{REQUEST} {end_entity}"), "server.crt", Some("subjectAltName")),
        (format!("{REQUEST} {end_entity} -addext subjectAltName=DNS:localhost"), "server.crt", None),
    ] {
        let mut shell = std::process::Command::new("sh");
        assert!(
            shell.args(["-c", &recipe]).current_dir(authority.parent().unwrap()).output().unwrap().status.success()
        );
        server.kill();
        server.restart();
        let tls = Some(TlsFiles { ca_file: Some(authority.with_file_name(root)), ..TlsFiles::default() });
        let connection =
            Postgres { host: "localhost".into(), password_file: Some(password.clone()), tls, ..connection(&server) };
        on_real_host(async |host| {
            let outcome = Process::new(&host, &connection, numbers()).fence(1).await;
            match cause {
                Some(cause) => assert_fails(outcome, cause),
                None => outcome.unwrap(),
            }
        });
    }
}

#[test]
fn a_password_and_certificates_may_be_saved_as_windows_saves_them() {
    let (mut server, folder) = (Server::start(SETTINGS), tempfile::tempdir().unwrap());
    let root = std::fs::read_to_string(server.demand_tls_and("s\u{e9}same")).unwrap();
    let (password, authority) = (folder.path().join("password"), folder.path().join("authority.pem"));
    let in_utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for encode in [(|text| text.into()) as fn(&str) -> Vec<u8>, in_utf16] {
        std::fs::write(&password, encode("\u{feff}s\u{e9}same\r\n")).unwrap();
        std::fs::write(&authority, encode(&format!("\u{feff}{}", root.replace('\n', "\r\n")))).unwrap();
        let tls = Some(TlsFiles { ca_file: Some(authority.clone()), ..TlsFiles::default() });
        let connection =
            Postgres { host: "localhost".into(), password_file: Some(password.clone()), tls, ..connection(&server) };
        on_real_host(async |host| Process::new(&host, &connection, numbers()).fence(1).await.unwrap());
    }
}
