//! `weir set` and `weir settings`.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};

use weir_cluster::{Config, Layout, LocalCluster, Role, Settings};
use weir_servers::postgres::Server;
use weir_servers::s3::S3Server;

use crate::command::{WEIR, fail, succeed};
use crate::operate::stale_files::{await_commits, log_start, postgres_section, three_machines};

fn setting(cluster: &LocalCluster, name: &str) -> String {
    let settings = succeed(cluster.dir(), "settings --dir .");
    let line = settings.lines().find(|line| line.split(' ').next() == Some(name));
    line.unwrap_or_else(|| panic!("{settings}"))[name.len()..].trim().to_owned()
}

/// A section of TOML, as one word.
fn inline(section: &str) -> String {
    format!("{{{}}}", section.lines().skip(1).collect::<Vec<_>>().join(",").replace(' ', ""))
}

#[test]
fn a_change_whose_answer_is_lost_is_not_said_to_have_failed() {
    let cluster = LocalCluster::create_temporary(WEIR, &Layout { machines: 1, ..Layout::default() }).unwrap();
    let listener = TcpListener::bind(cluster.config().machines[0].address(Role::Machine).to_string()).unwrap();
    // A machine that is ready, takes the request, and dies.
    let realm = cluster.config().id.realm();
    let machine = std::thread::spawn(move || {
        for connection in listener.incoming().map(Result::unwrap) {
            connection.set_nonblocking(true).unwrap();
            let mut connection = weir_runtime::real::run(".".as_ref(), async |_| {
                let mut stream = tokio::net::TcpStream::from_std(connection).unwrap();
                weir_runtime::real::secret::answer(&mut stream, realm).await.unwrap();
                stream.into_std().unwrap()
            });
            connection.set_nonblocking(false).unwrap();
            let mut request = [0; 4096];
            let length = connection.read(&mut request).unwrap();
            if request[..length].starts_with(b"POST /api/settings/set ") {
                return;
            }
            // It will do both for being ready and for beginning a change.
            let answer = b"HTTP/1.1 200 OK\r\ncontent-length: 8\r\nconnection: close\r\n\r\n{\"id\":1}";
            connection.write_all(answer).unwrap();
        }
    });
    fail(cluster.dir(), "set retention 3days --config cluster.toml", "may or may not have happened");
    machine.join().unwrap();
    fail(cluster.dir(), "set retention 3days --config cluster.toml", "nothing was done");
    fail(cluster.dir(), "set retention 3days --dir .", "nothing was done");
}

#[test]
fn settings_change_under_load_and_outlast_an_old_disk_and_a_restart() {
    let cluster = three_machines("");
    let dir = cluster.dir();
    let mut load =
        Command::new(WEIR).current_dir(dir).args("load --dir . --meters 900 --seconds 8".split(' ')).spawn().unwrap();
    let before = cluster.back_up("m1").unwrap();
    cluster.up().unwrap();
    assert!(
        succeed(dir, "set worker_memory_mib 64 --dir .").contains("The job was restarted, and has completed epoch")
    );
    assert_eq!(succeed(dir, "set retention 3days --dir ."), "`retention` is 3days. It was 7days.\n");
    assert!(succeed(dir, "set retention 72h --dir .").contains("has that value already"));
    fail(dir, "set retention never --dir .", "nothing was changed");
    let other_log = format!("set kafka.brokers {} --dir .", cluster.kafka()[0]);
    fail(dir, &other_log, "nothing was changed: the source `contracts` is not the one that the job has read");
    fail(dir, "set postgres {host='127.0.0.1',database='d',user='u'} --dir .", "cannot become PostgreSQL");
    assert!(load.wait().unwrap().success());

    cluster.wait_until_whole(Duration::from_secs(60)).unwrap();
    cluster.restore(&before).unwrap();
    cluster.down().unwrap();
    cluster.up().unwrap();
    assert_eq!(
        ["retention", "worker_memory_mib", "kafka"].map(|name| setting(&cluster, name)),
        ["3days", "64", "default"]
    );
    assert!(succeed(dir, "verify --dir .").starts_with("Every bill is right"));

    succeed(dir, "set retention 1s --delete --dir .");
    cluster.wait_until("trimmed", Duration::from_secs(60), |_| log_start(&cluster) > 0).unwrap();
}

#[test]
fn the_job_follows_its_database_to_a_new_address_but_not_to_another_database() {
    let [server, other] = [(); 2].map(|()| Server::start("max_prepared_transactions = 3"));
    let cluster = three_machines(&postgres_section(&server));
    let dir = cluster.dir();
    fail(dir, "set postgres default --dir .", "cannot become the cluster's own ledger");
    fail(dir, &format!("set postgres.port {} --dir .", other.port), "this is not the job's database");
    fail(dir, "set postgres.schema other --dir .", "this is not the job's database");
    fail(dir, "set postgres.user nobody --dir .", "cannot log in");
    fail(dir, "rescale --workers 4 --dir .", "max_prepared_transactions is 3");
    assert_eq!(other.query("SELECT count(*) FROM pg_namespace WHERE nspname LIKE '%weir%'"), "0");

    assert!(succeed(dir, "set postgres.host localhost --dir .").contains("has completed epoch"));
    assert_eq!(await_commits(&cluster).ledger[0].host, "localhost");
}

#[test]
fn changes_in_postgresql_outlast_two_freezes_in_a_row_and_then_expire() {
    const KEPT: Duration = Duration::from_secs(12);
    let server = Server::start("max_prepared_transactions = 3");
    let cluster = three_machines(&postgres_section(&server));
    succeed(cluster.dir(), "set kept_changes 12s --delete --dir .");
    await_commits(&cluster);
    let job = |column: &str| server.query(&format!("SELECT {column} FROM public_weir.job")).parse::<u64>().unwrap();
    let await_beyond = |column: &str, epoch: u64| {
        let began = Instant::now();
        while job(column) <= epoch {
            assert!(began.elapsed() < 10 * KEPT, "`{column}` stays at {epoch}");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let (began, before) = (Instant::now(), job("head"));
    await_beyond("head", before);
    let kept = job("head");
    for _ in 0..2 {
        cluster.machines().for_each(|machine| cluster.pause(machine).unwrap());
        std::thread::sleep(KEPT);
        let head = job("head");
        cluster.machines().for_each(|machine| cluster.resume(machine).unwrap());
        await_beyond("head", head);
    }
    // A commit deletes only a few epochs.
    await_beyond("head", job("head") + 1);
    // On a crowded computer, the cluster may have been awake for that long.
    assert!(job("trimmed") < kept || began.elapsed() > 3 * KEPT, "a freeze has counted");
    await_beyond("trimmed", kept);
}

#[test]
fn a_broken_program_and_a_wrong_database_can_be_put_right_together() {
    let (server, file) = (Server::start("max_prepared_transactions = 3"), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, postgres_section(&server).replace("database = 'weir'", "database = 'typo'")).unwrap();
    let connections = Config::load_connections(file.path()).unwrap();
    let settings =
        Settings { job: Some("/bin/false".into()), interval: Duration::from_millis(500), ..Settings::default() };
    let layout = Layout { machines: 3, workers: 3, connections, settings, is_secure: false };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    cluster.wait_until("given a program", Duration::from_secs(120), |status| status.program.is_some()).unwrap();

    let (dir, upgrade) = (cluster.dir(), format!("upgrade --dir . --job {WEIR}"));
    fail(dir, &upgrade, "typo");
    fail(dir, "set postgres.database weir --dir .", "`weir set --job PATH`");
    fail(dir, &format!("set postgres.database weir --job {WEIR} --timeout 0s --dir ."), "the change is made");
    succeed(dir, &upgrade);
    await_commits(&cluster);
}

#[test]
fn snapshots_move_to_a_bucket_but_never_away_from_it() {
    let (server, cluster) = (S3Server::start(), three_machines(""));
    let (dir, bucket) = (cluster.dir(), inline(&server.section()));
    succeed(dir, "load --dir . --meters 300 --seconds 30 --speed 30");
    fail(dir, &format!("set s3 {} --dir .", bucket.replace("'snapshots'", "'other'")), "nothing was changed");
    succeed(dir, &format!("set s3 {bucket} --dir ."));
    await_commits(&cluster);
    assert!(!server.objects().is_empty());
    fail(dir, "set s3 default --dir .", "cannot move back to the stores");
    fail(dir, "set s3.prefix elsewhere --dir .", "is missing");
    assert!(succeed(dir, "verify --dir .").starts_with("Every bill is right"));
}

#[test]
fn a_copy_of_the_bucket_must_have_its_objects_to_their_ends() {
    let (server, cluster) = (S3Server::start(), three_machines(""));
    let dir = cluster.dir();
    succeed(dir, &format!("set s3 {} --dir .", inline(&server.section())));
    let readings = r#"seq 200000 | awk '{ printf "0\treadings\t%d\t0\t{\"meter\":%d,\"at\":20,\"milli_wh\":%d}\n", $1, $1, rand() * 50000 }'"#;
    // The ledger's objects have a check of their own, which would come first.
    succeed(dir, "set ledger_files stores --dir .");
    // One checkpoint then has all the state, so each worker's is large enough for the bucket.
    succeed(dir, "set interval 1h --dir .");
    crate::operate::upgrade::send(dir, readings);
    succeed(dir, "savepoint take --dir . last");

    // Each keeps its first block, so a check of only that would pass.
    let files = server.objects().into_iter().flat_map(|object| std::fs::File::options().write(true).open(object));
    let long = files.filter(|file| file.metadata().unwrap().len() > 4096);
    assert!(long.inspect(|file| file.set_len(4096).unwrap()).count() > 0);
    fail(dir, "set s3.region eu-west-1 --dir .", "is damaged");
}

#[test]
fn a_copy_of_the_bucket_must_have_the_savepoints_too() {
    let (server, cluster) = (S3Server::start(), three_machines(""));
    let dir = cluster.dir();
    succeed(dir, &format!("set s3 {} --dir .", inline(&server.section())));
    await_commits(&cluster);
    succeed(dir, "savepoint take --dir . early");
    let early = server.objects();
    succeed(dir, "set worker_memory_mib 64 --dir .");
    succeed(dir, "set interval 1h --dir .");
    succeed(dir, "savepoint take --dir . late");

    early.iter().for_each(|object| _ = std::fs::remove_file(object));
    fail(dir, "set s3.region eu-west-1 --dir .", "cannot read the savepoint `early`");
}
