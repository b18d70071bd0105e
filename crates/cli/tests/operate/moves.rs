//! Moving the job's PostgreSQL database to another server, carelessly.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::SeqCst};
use std::time::Duration;

use weir_cluster::LocalCluster;
use weir_servers::postgres::Server;

use crate::command::{fail, succeed};
use crate::stale_files::{await_commits, postgres_section, three_machines};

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

/// Stands for a name that leads every other connection of a worker to the port `stale`, and all else to `current`.
struct Name {
    current: AtomicU16,
    stale: AtomicU16,
}

impl Name {
    fn serve(&self, listener: TcpListener) {
        let mut workers = 0;
        for mut client in listener.incoming().flatten() {
            let mut greeting = [0; 1024];
            let Ok(length) = client.read(&mut greeting) else { continue };
            let is_worker = String::from_utf8_lossy(&greeting[..length]).contains(":worker");
            workers += u64::from(is_worker);
            let port = if is_worker && workers % 2 == 0 { &self.stale } else { &self.current };
            let Ok(mut server) = TcpStream::connect(("127.0.0.1", port.load(SeqCst))) else { continue };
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
    pause_and_copy(&cluster, &old, &new);
    let copied = new.query("SELECT max(epoch) FROM epochs");

    name.current.store(new.port, SeqCst);
    succeed(cluster.dir(), "set interval 500ms --dir .");
    let has_failed =
        || new.query("SELECT fence FROM public_weir.job") != old.query("SELECT fence FROM public_weir.job");
    cluster.wait_until("begun again", PATIENCE, |_| has_failed()).unwrap();
    assert_ne!(old.query("SELECT count(*) FROM pg_prepared_xacts"), "0");

    name.stale.store(new.port, SeqCst);
    let has_moved = format!("SELECT max(epoch) > {copied} FROM epochs");
    cluster.wait_until("committing on the new server", PATIENCE, |_| new.query(&has_moved) == "t").unwrap();
}
