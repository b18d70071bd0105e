//! Moving the job's PostgreSQL database to another server, carelessly.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::SeqCst};
use std::time::Duration;

use weir_cluster::{LocalCluster, Status};
use weir_servers::postgres::Server;

use crate::command::{fail, succeed};
use crate::operate::stale_files::{await_commits, postgres_section, three_machines};

const PATIENCE: Duration = Duration::from_secs(60);

fn two_servers() -> [Server; 2] {
    [(); 2].map(|()| Server::start("max_prepared_transactions = 3"))
}

/// The first two steps of a move, as docs/postgres.md has them.
fn pause_and_copy(cluster: &LocalCluster, old: &Server, new: &Server) {
    succeed(cluster.dir(), "set interval 1h --dir .");
    let taken = succeed(cluster.dir(), "savepoint take --dir . before");
    let epoch = taken.split([' ', ',']).find_map(|word| word.parse::<u64>().ok()).unwrap();
    let shown = format!("SELECT max(epoch) >= {epoch} FROM epochs");
    cluster.wait_until("published", PATIENCE, |_| old.query(&shown) == "t").unwrap();
    // Any recovery takes a checkpoint, so that an operator would have to start over. Here the old server takes none.
    old.query(&format!("ALTER TABLE public_weir.receipts ADD CHECK (inet_server_port() <> {}) NOT VALID", old.port));
    cluster.wait_until("still", PATIENCE, |_| old.query("SELECT count(*) FROM public_weir.receipts") == "0").unwrap();
    old.copy_to(new);
}

#[test]
fn a_copy_with_rows_missing_or_doubled_is_refused() {
    let [old, new] = two_servers();
    let cluster = three_machines(&postgres_section(&old));
    let (dir, change) = (cluster.dir(), format!("set postgres.port {} --dir .", new.port));
    pause_and_copy(&cluster, &old, &new);

    new.query("CREATE TABLE aside AS TABLE public_weir.epoch_offsets; DELETE FROM public_weir.epoch_offsets");
    fail(dir, &change, "`epoch_offsets` has 0 rows");
    new.query("INSERT INTO public_weir.epoch_offsets TABLE aside; INSERT INTO public_weir.epochs VALUES (0, now(), 0)");
    fail(dir, &change, "the table `epochs` has");
    new.query("DELETE FROM public_weir.epochs WHERE epoch = 0");
    succeed(dir, &change);
    succeed(dir, "set interval 500ms --dir .");
    await_commits(&cluster);
}

/// Stands for a name that leads the first worker of each generation to the port `stale`, and all else to `current`.
/// While `stale` is 0, it leads workers nowhere.
struct Name {
    current: AtomicU16,
    stale: AtomicU16,
}

impl Name {
    fn serve(&self, listener: TcpListener) {
        let mut generations = BTreeSet::new();
        for mut client in listener.incoming().flatten() {
            let mut greeting = [0; 1024];
            let Ok(length) = client.read(&mut greeting) else { continue };
            let words = String::from_utf8_lossy(&greeting[..length]).into_owned();
            let stale = self.stale.load(SeqCst);
            let port = match words.split('\0').find(|word| word.ends_with(":worker")) {
                Some(generation) if generations.insert(generation.to_owned()) || stale == 0 => stale,
                _ => self.current.load(SeqCst),
            };
            let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { continue };
            server.write_all(&greeting[..length]).unwrap();
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut from, mut to) in [(client, server), back] {
                to.set_nodelay(true).unwrap();
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut from, &mut to);
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    }
}

#[test]
fn an_epoch_that_is_prepared_on_two_servers_is_not_decided() {
    let ([old, new], listener) = (two_servers(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port();
    let name = Arc::new(Name { current: old.port.into(), stale: old.port.into() });
    let serving = name.clone();
    std::thread::spawn(move || serving.serve(listener));
    let cluster = three_machines(&postgres_section(&old).replace(&old.port.to_string(), &port.to_string()));

    // A long interval would not do, since any recovery takes a checkpoint. A generation that begins now takes none.
    name.stale.store(0, SeqCst);
    let fence = old.query("SELECT fence FROM public_weir.job");
    let is_still = format!(
        "SELECT fence > {fence} AND NOT EXISTS (TABLE pg_prepared_xacts) AND NOT EXISTS (TABLE public_weir.receipts)
         FROM public_weir.job"
    );
    cluster.wait_until("stopped", PATIENCE, |_| old.query(&is_still) == "t").unwrap();
    old.copy_to(&new);
    let newest = |server: &Server| server.query("SELECT head FROM public_weir.job");
    let copied = newest(&new);

    name.current.store(new.port, SeqCst);
    name.stale.store(old.port, SeqCst);
    let is_given_up = |status: &Status| {
        status.job.iter().flat_map(|job| &job.recoveries).any(|it| it.cause.contains("it lacks what writers"))
    };
    cluster.wait_until("given up", PATIENCE, is_given_up).unwrap();
    assert_ne!(old.query("SELECT count(*) FROM pg_prepared_xacts"), "0");
    assert_eq!([newest(&old), newest(&new)], [copied.as_str(); 2]);

    name.stale.store(new.port, SeqCst);
    let has_moved = format!("SELECT max(epoch) > {copied} FROM epochs");
    cluster.wait_until("committing on the new server", PATIENCE, |_| new.query(&has_moved) == "t").unwrap();
}
