//! Each fault does what it says, and a seed replays exactly.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_runtime::Durability::{Synced, Unsynced};
use weir_runtime::faults::{crash_point, planted};
use weir_runtime::rpc::{Client, Realm, Service, serve};
use weir_simulator::{DiskFaults, Machine, NetworkFaults, Process, Simulation, check_seeds, simulate, try_simulate};

const SECOND: Duration = Duration::from_secs(1);

struct Echo;

impl Service for Echo {
    const TAG: [u8; 4] = *b"echo";
    const LARGEST_MESSAGE: usize = 100;
    type Request = u64;
    type Reply = u64;
}

/// An echo server, the requests that it has heard, and a client of it.
struct Pair {
    server: Process,
    heard: Rc<RefCell<Vec<u64>>>,
    caller: Machine,
    client: Client<Echo>,
}

impl Pair {
    fn new(simulation: &Simulation) -> Pair {
        let (machine, caller) = (simulation.machine("server"), simulation.machine("caller"));
        let (address, heard) = (machine.address(7), Rc::new(RefCell::new(Vec::new())));
        let client = Client::new(&caller.client("client").host(), Realm::new(1, 0), address.clone());
        let notes = heard.clone();
        let server = machine.run("echo", async move |host| {
            let new_handler = || {
                let notes = notes.clone();
                move |number, _: Bytes| {
                    crash_point("before-hearing");
                    notes.borrow_mut().push(number);
                    async move { (number + u64::from(planted("off-by-one")), vec![]) }
                }
            };
            serve::<Echo, _, _>(&host, Realm::new(1, 0), &address, new_handler).await
        });
        Pair { server, heard, caller, client }
    }

    async fn call(&self, number: u64) -> bool {
        let reply = self.client.call(&number, vec![], SECOND).await;
        reply.inspect(|(echo, _)| assert_eq!(*echo, number, "a wrong echo")).is_ok()
    }
}

async fn stormy_calls(simulation: Simulation) -> Vec<u64> {
    let pair = Pair::new(&simulation);
    simulation.set_network_faults(NetworkFaults::each(0.05));
    for number in 0..300 {
        pair.call(number).await;
    }
    simulation.sleep(SECOND * 30).await;
    pair.heard.take()
}

#[test]
fn requests_are_lost_repeated_and_overtaken() {
    let heard = simulate(1, stormy_calls).value;
    let distinct = BTreeSet::from_iter(heard.iter().copied()).len();
    assert!(distinct < 300 && distinct < heard.len() && !heard.is_sorted());
}

#[test]
fn a_seed_replays_exactly_in_another_process() {
    let hash = simulate(1, stormy_calls).trace_hash;
    if std::env::var_os("WEIR_PRINT_TRACE").is_some() {
        return println!("trace {hash}");
    }
    assert_ne!(simulate(2, stormy_calls).trace_hash, hash);
    let mut again = std::process::Command::new(std::env::current_exe().unwrap());
    again.args(["a_seed_replays_exactly", "--nocapture"]).env("WEIR_PRINT_TRACE", "1");
    assert!(String::from_utf8(again.output().unwrap().stdout).unwrap().contains(&format!("trace {hash}")));
}

#[test]
fn a_one_way_cut_lets_requests_in_and_no_replies_out() {
    check_seeds(0..20, async |simulation| {
        let pair = Pair::new(&simulation);
        assert!(pair.call(1).await);
        simulation.cut_one_way(&pair.server.machine(), &pair.caller);
        assert!(!pair.call(2).await);
        assert_eq!(*pair.heard.borrow(), [1, 2]);
        simulation.heal();
        assert!(pair.call(3).await);
    });
}

#[test]
fn what_a_partition_or_a_pause_held_up_arrives_afterwards() {
    check_seeds(0..20, async |simulation| {
        let pair = Pair::new(&simulation);
        assert!(pair.call(1).await);
        simulation.partition(&[pair.server.machine()]);
        assert!(!pair.call(2).await);
        pair.server.pause();
        simulation.heal();
        simulation.sleep(SECOND * 100).await;
        assert_eq!(*pair.heard.borrow(), [1]);
        pair.server.resume();
        simulation.sleep(SECOND).await;
        assert_eq!(*pair.heard.borrow(), [1, 2]);
    });
}

#[test]
fn a_crash_closes_connections_and_a_power_cut_does_not() {
    check_seeds(0..20, async |simulation| {
        let (pair, host) = (Pair::new(&simulation), simulation.host());
        let mut connection = host.connect(pair.client.address(), 100).await.unwrap();
        pair.server.crash();
        simulation.within(SECOND, "the close", connection.receiver.receive()).await.unwrap_err();

        simulation.until(SECOND, "the restart", || pair.server.is_running()).await;
        let mut connection = host.connect(pair.client.address(), 100).await.unwrap();
        pair.server.machine().cut_power();
        pair.server.machine().start();
        assert!(host.timeout(SECOND * 100, connection.receiver.receive()).await.is_err());
        connection.sender.send(vec![vec![]]).await.unwrap();
        simulation.within(SECOND, "the reset", connection.receiver.receive()).await.unwrap_err();
    });
}

#[test]
fn a_process_goes_no_further_than_its_crash_point() {
    check_seeds(0..20, async |simulation| {
        let pair = Pair::new(&simulation);
        simulation.crash_at("before-hearing");
        assert!(!pair.call(1).await);
        simulation.sleep(SECOND).await;
        assert!(pair.call(2).await);
        assert_eq!((pair.heard.take(), pair.server.starts()), (vec![2], 2));
    });
}

#[test]
fn a_failure_says_when_where_and_why() {
    let failure = try_simulate(3, async |simulation| {
        simulation.plant("off-by-one");
        Pair::new(&simulation).call(1).await
    });
    let message = failure.unwrap_err().to_string();
    assert!(["seed 3", "story/story", "faults.rs", "a wrong echo"].iter().all(|part| message.contains(part)));
}

#[test]
fn a_story_that_cannot_end_fails() {
    let stuck = try_simulate(0, async |_| std::future::pending::<()>().await);
    assert!(stuck.unwrap_err().message.contains("can never happen"));
    let spinning = try_simulate(0, async |_| {
        let spin = |context: &mut std::task::Context| {
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        };
        std::future::poll_fn(spin).await
    });
    assert!(spinning.unwrap_err().message.contains("spinning"));
}

/// What is left of a file with 4 synced bytes and 2,000 unsynced ones, and whether an unsynced name is.
fn remains(seed: u64, fault: fn(&Machine)) -> (Vec<u8>, bool) {
    let story = async move |simulation: Simulation| {
        let process = simulation.machine("m").client("writer");
        let disk = process.host().disk();
        let file = disk.create("file").await.unwrap();
        file.append(vec!["kept".into()], Synced).await.unwrap();
        disk.sync_names().await.unwrap();
        file.append(vec![vec![1; 2000].into()], Unsynced).await.unwrap();
        disk.create("other").await.unwrap();
        fault(&process.machine());
        (process.disk().contents("file").unwrap(), process.disk().contents("other").is_some())
    };
    simulate(seed, story).value
}

#[test]
fn a_power_cut_loses_or_tears_what_was_not_synced_and_a_crash_does_not() {
    assert!((0..50).map(|seed| remains(seed, Machine::crash)).all(|(bytes, name)| bytes.len() == 2004 && name));
    let (files, names): (Vec<_>, Vec<_>) = (0..50).map(|seed| remains(seed, Machine::cut_power)).unzip();
    assert!(files.iter().all(|bytes| bytes.starts_with(b"kept")));
    assert!(files.iter().any(|bytes| bytes.len() == 4));
    assert!(files.iter().any(|bytes| (5..2004).contains(&bytes.len())));
    assert!(files.iter().any(|bytes| bytes.contains(&0) && bytes.ends_with(&[1])));
    assert!(names.contains(&true) && names.contains(&false));
}

#[test]
fn disks_fill_up_fail_and_go_back_in_time() {
    check_seeds(0..20, async |simulation| {
        let process = simulation.machine("m").client("writer");
        let (machine, disk) = (process.machine(), process.host().disk());
        let file = disk.create("file").await.unwrap();
        file.append(vec!["old".into()], Synced).await.unwrap();
        let image = machine.image();
        machine.set_disk_faults(DiskFaults { capacity: Some(5), ..DiskFaults::default() });
        assert_eq!(file.append(vec!["new".into()], Synced).await.unwrap_err().kind(), std::io::ErrorKind::StorageFull);
        machine.set_disk_faults(DiskFaults { errors: 1.0, ..DiskFaults::default() });
        assert!(disk.sync_names().await.is_err());
        machine.wipe();
        assert_eq!(process.disk().files(), []);
        machine.restore(&image);
        assert_eq!(process.disk().contents("file").unwrap(), b"old");
        process.disk().flip_bit("file");
        assert_ne!(process.disk().contents("file").unwrap(), b"old");
    });
}

#[test]
fn a_finished_simulation_frees_its_processes() {
    let witness = Rc::new(Cell::new(0));
    let held = witness.clone();
    simulate(0, async move |simulation| {
        let pair = Pair::new(&simulation);
        simulation.machine("m").run("holder", async move |host| {
            held.set(1);
            host.sleep(Duration::MAX).await;
        });
        pair.call(1).await;
    });
    assert_eq!((witness.get(), Rc::strong_count(&witness)), (1, 1));
}

#[test]
fn a_message_of_another_version_is_not_heard_and_both_sides_know_why() {
    struct LaterEcho;

    impl Service for LaterEcho {
        const TAG: [u8; 4] = *b"ech2";
        const LARGEST_MESSAGE: usize = Echo::LARGEST_MESSAGE;
        type Request = u64;
        type Reply = u64;
    }

    simulate(0, async |simulation| {
        let pair = Pair::new(&simulation);
        simulation.sleep(SECOND).await;
        let client = Client::<LaterEcho>::new(&simulation.host(), Realm::new(1, 0), pair.client.address().clone());
        assert!(client.call(&1, Vec::new(), SECOND).await.is_err());
        assert_eq!((pair.heard.borrow().len(), simulation.times_reached("message-of-another-version")), (0, 2));
    });
}
