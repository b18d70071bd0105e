//! Whole computers that are rolled back, and started without a word. Only their database or bucket knows better.

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use weir_servers::s3::S3Server;

use super::incarnations::{Site, until, with_connections, with_database};
use super::upgrade::install;
use crate::command::{WEIR, fail};

/// The voters' folders stay the same ones, and lose the notes by which they could tell, as on a computer that went back.
const ROLL_BACK: &str = "for machine in m1 m2 m3; do
    find original/$machine -mindepth 1 ! -path original/$machine/meta -delete
    cp -a image/$machine/. original/$machine
    rm original/$machine/meta/birth original/$machine/meta/sighting
done";

fn run_and_roll_back(site: &Site) {
    site.copy("original", "image");
    site.weir("up --dir original");
    site.bill("original");
    site.weir("down --dir original");
    assert!(Command::new("sh").args(["-ec", ROLL_BACK]).current_dir(&site.0).status().unwrap().success());
}

fn stays_closed_until_it_is_reincarnated(site: &Site, contents: impl Fn() -> String) {
    run_and_roll_back(site);
    let (before, mut producer) = (contents(), site.offer("original", "new"));
    site.start("original");
    std::thread::sleep(Duration::from_secs(3));
    assert!(producer.0.try_wait().unwrap().is_none(), "an offset is used twice");
    site.await_problem("original", "the cluster was rolled back");
    site.weir("down --dir original");
    assert_eq!(contents(), before);

    site.weir("reincarnate --dir original");
    // Its job waits for the database or the bucket of its own time.
    let _up = site.in_background("up --dir original");
    assert!(producer.0.wait().unwrap().success());
    let last = site.kcat("original", "-C -e -o -1 -f %o").output().unwrap().stdout;
    assert!(String::from_utf8(last).unwrap().parse::<i64>().unwrap() > 1_000_000_000_000);
}

#[test]
fn a_newer_database_closes_them() {
    let (server, site) = with_database();
    stays_closed_until_it_is_reincarnated(&site, || server.query("SELECT fence FROM public_weir.job; TABLE rejects"));
}

#[test]
fn no_lookup_is_answered_while_a_slow_database_is_being_asked() {
    let (server, site) = with_database();
    run_and_roll_back(&site);
    let postmaster = server.query("SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)");
    let signal = |name: &str| assert!(Command::new("kill").args([name, &postmaster]).status().unwrap().success());
    signal("-STOP");
    let _up = site.in_background("up --dir original");
    let lookups = Vec::from_iter((0..10).map(|_| {
        std::thread::sleep(Duration::from_millis(250));
        site.in_background("lookup aggregate 1 --dir original")
    }));
    signal("-CONT");
    site.await_problem("original", "the cluster was rolled back");
    for mut lookup in lookups {
        assert!(!lookup.0.wait().unwrap().success(), "a lookup was answered");
    }
}

#[test]
fn a_newer_bucket_closes_them() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    let contents = || format!("{:?}", std::collections::BTreeSet::from_iter(server.objects()));
    stays_closed_until_it_is_reincarnated(&site, contents);
}

/// The program is lost here, so it cannot ask.
#[test]
fn a_newer_database_closes_them_though_the_jobs_program_does_not_ask_it() {
    let (_server, site) = with_database();
    install(site.0.path(), WEIR, "program", "another build");
    site.weir("up --dir original");
    site.weir("upgrade --dir original --job program");
    site.weir("down --dir original");
    run_and_roll_back(&site);

    fs::remove_file(site.path("program")).unwrap();
    ["m1", "m2", "m3"]
        .iter()
        .for_each(|it| fs::remove_dir_all(site.path("original").join(it).join("programs")).unwrap());
    let (_up, mut producer) = (site.in_background("up --dir original"), site.offer("original", "new"));
    site.await_problem("original", "the cluster was rolled back");
    assert!(producer.0.try_wait().unwrap().is_none(), "an offset is used twice");
    for command in ["lookup meters 1", "savepoint export any exported"] {
        fail(&site.0, &format!("{command} --dir original"), "the cluster was rolled back");
    }
}

/// The voters give up on a system for which no broker speaks, so a broker cannot rely on them to hold its producers.
#[test]
fn a_new_broker_takes_no_client_while_an_answer_of_the_database_or_the_bucket_may_still_come() {
    let ((mut database, first), mut bucket) = (with_database(), S3Server::start());
    let second = with_connections(&bucket.section());
    database.kill();
    bucket.kill();
    let start_without = |site: &Site, system: &str| {
        let brokers = site.status("original")["kafka"].as_str().unwrap().to_owned();
        let (start, _up) = (Instant::now(), site.in_background("up --dir original"));
        site.await_problem("original", &format!("wait up to 40 s for the {system}"));
        until("a broker to listen", || brokers.split(',').any(|broker| TcpStream::connect(broker).is_ok()));
        assert!(start.elapsed() >= Duration::from_secs(40), "it listens after {:?}", start.elapsed());
        site.await_problem("original", &format!("has opened without an answer from the {system}"));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| start_without(&first, "database"));
        start_without(&second, "bucket");
    });
}
