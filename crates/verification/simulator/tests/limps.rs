//! Each model of a slow machine is as slow as it says, and no slower.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_runtime::{Connection, Durability, Host};
use weir_simulator::{Limp, Machine, Processor, Simulation, check_seeds};

const MILLISECOND: Duration = Duration::from_millis(1);
const MEGABYTE: usize = 1_000_000;

/// A machine that answers each frame with as many bytes as the frame's first byte says, in tens of thousands.
fn server(simulation: &Simulation, name: &str, limp: Limp) -> Machine {
    let machine = simulation.machine(name);
    let address = machine.address(7);
    machine.set_limp(limp);
    machine.run("server", async move |host| {
        let mut listener = host.listen(&address, 2 * MEGABYTE).await.unwrap();
        loop {
            let Connection { mut sender, mut receiver } = listener.accept().await;
            let answer = async move {
                while let Ok(frame) = receiver.receive().await {
                    let _ = sender.send(vec![vec![vec![0; usize::from(frame[0]) * 10_000].into()]]).await;
                }
            };
            host.spawn(answer).detach();
        }
    });
    machine
}

async fn connect(host: &Host, server: &Machine) -> Connection {
    host.connect(&server.address(7), 2 * MEGABYTE).await.unwrap()
}

async fn exchange(connection: &mut Connection, sent: usize, received: usize) {
    connection.sender.send(vec![vec![vec![(received / 10_000) as u8; sent].into()]]).await.unwrap();
    connection.receiver.receive().await.unwrap();
}

async fn call(host: &Host, server: &Machine, sent: usize, received: usize) {
    exchange(&mut connect(host, server).await, sent, received).await;
}

async fn time<T>(simulation: &Simulation, work: impl Future<Output = T>) -> u128 {
    let start = simulation.elapsed();
    work.await;
    (simulation.elapsed() - start).as_millis()
}

async fn expect_ms<T>(simulation: &Simulation, expected: Range<u128>, work: impl Future<Output = T>) {
    let taken = time(simulation, work).await;
    assert!(expected.contains(&taken), "it took {taken} ms, and not {expected:?}");
}

fn narrow() -> Limp {
    Limp { bandwidth: Some(MEGABYTE as u64), ..Limp::default() }
}

#[test]
fn connections_share_a_cap_in_each_direction_and_loopback_is_free() {
    check_seeds(0..5, async |simulation| {
        let (host, slow) = (simulation.host(), server(&simulation, "slow", narrow()));
        let four = |sent, received| join_all([(); 4].map(|()| call(&host, &slow, sent, received)));
        expect_ms(&simulation, 4000..4400, four(MEGABYTE, 0)).await;
        expect_ms(&simulation, 4000..4400, four(1, MEGABYTE)).await;
        expect_ms(&simulation, 4000..4800, join(four(MEGABYTE, 0), four(1, MEGABYTE))).await;
        let usage = slow.usage();
        expect_ms(&simulation, 0..5, call(&slow.client("local").host(), &slow, MEGABYTE, MEGABYTE)).await;
        assert_eq!((usage.sent / 1_000_000, (slow.usage() - usage).sent / 1000), (8, 0));
    });
}

#[test]
fn a_small_message_waits_for_the_buffer_and_not_for_the_backlog() {
    check_seeds(0..5, async |simulation| {
        let (host, slow) = (simulation.host(), server(&simulation, "slow", narrow()));
        let mut idle = connect(&host, &slow).await;
        expect_ms(&simulation, 0..6, exchange(&mut idle, 1, 0)).await;
        let ping = async {
            simulation.sleep(MILLISECOND * 2000).await;
            expect_ms(&simulation, 50..130, exchange(&mut idle, 1, 0)).await;
        };
        join(join_all([(); 10].map(|()| call(&host, &slow, MEGABYTE, 0))), ping).await;
    });
}

#[test]
fn lost_packets_cost_timeouts_and_large_frames_lose_more() {
    check_seeds(0..5, async |simulation| {
        let host = simulation.host();
        let lossy = server(&simulation, "lossy", Limp { packet_loss: 0.25, ..Limp::default() });
        let (mut connection, mut times) = (connect(&host, &lossy).await, Vec::new());
        for _ in 0..200 {
            times.push(time(&simulation, exchange(&mut connection, 1, 0)).await);
        }
        let count = |range: Range<u128>| times.iter().filter(|time| range.contains(time)).count();
        assert!((85..140).contains(&count(0..6)) && count(6..200) == 0 && count(600..u128::MAX) > 5, "{times:?}");
        expect_ms(&simulation, 30_000..400_000, exchange(&mut connection, MEGABYTE, 0)).await;
        lossy.set_limp(Limp { packet_loss: 0.001, ..Limp::default() });
        expect_ms(&simulation, 10..500, exchange(&mut connection, MEGABYTE, 0)).await;
    });
}

#[test]
fn the_timeout_doubles_on_connecting_too() {
    check_seeds(0..5, async |simulation| {
        let deaf = server(&simulation, "deaf", Limp { packet_loss: 1.0, ..Limp::default() });
        let mend = async {
            simulation.sleep(MILLISECOND * 4000).await;
            deaf.set_limp(Limp::default());
        };
        // 200 + 400 + 800 + 1600 + 3200.
        expect_ms(&simulation, 6200..6300, join(connect(&simulation.host(), &deaf), mend)).await;
    });
}

#[test]
fn all_folders_wait_for_one_disk_until_it_is_mended() {
    check_seeds(0..5, async |simulation| {
        let machine = simulation.machine("slow");
        let create = async |name| machine.client(name).host().disk().create("file").await.unwrap();
        let files = [create("one").await, create("other").await];
        let write =
            |bytes| join_all(files.iter().map(move |it| it.append(vec![vec![0; bytes].into()], Durability::Synced)));
        machine.set_limp(Limp { disk_throughput: Some(MEGABYTE as u64), ..Limp::default() });
        expect_ms(&simulation, 2000..2020, write(MEGABYTE)).await;
        expect_ms(&simulation, 1000..1020, files[0].read(vec![0..500_000, 500_000..1_000_000])).await;
        machine.set_limp(Limp { disk_operations: Some(10), ..Limp::default() });
        expect_ms(&simulation, 600..820, write(10)).await;

        machine.set_limp(Limp { disk_throughput: Some(1), ..Limp::default() });
        let mend = async {
            simulation.sleep(MILLISECOND * 5000).await;
            machine.set_limp(Limp::default());
        };
        expect_ms(&simulation, 5000..5120, join(write(MEGABYTE), mend)).await;
    });
}

/// How many turns two processes get in ten seconds, if each wants one every millisecond or so, and their longest wait.
async fn turns(simulation: &Simulation, name: &str, processor: Option<Processor>) -> (u32, u128) {
    let (machine, seen) = (simulation.machine(name), Rc::new(Cell::new((0, 0))));
    machine.set_limp(Limp { processor, ..Limp::default() });
    for name in ["one", "other"] {
        let (seen, simulation) = (seen.clone(), simulation.clone());
        machine.run(name, async move |host| {
            loop {
                let wait = time(&simulation, host.sleep(MILLISECOND / 2)).await;
                seen.update(|(turns, longest)| (turns + 1, wait.max(longest)));
            }
        });
    }
    simulation.sleep(MILLISECOND * 10_000).await;
    seen.get()
}

#[test]
fn processes_share_what_they_get_of_the_processor() {
    check_seeds(0..2, async |simulation| {
        assert!(matches!(turns(&simulation, "sound", None).await, (19_000..21_000, 0..2)));
        let duty = Processor::DutyCycle { stopped: MILLISECOND * 200, runs: MILLISECOND * 4 };
        assert!(matches!(turns(&simulation, "stopped", Some(duty)).await, (350..550, 200..203)));
        // A hundredth of a core is 20 turns in each period.
        let throttled = turns(&simulation, "throttled", Some(Processor::Throttled(0.01))).await;
        assert!(matches!(throttled, (1990..2030, 85..100)), "{throttled:?}");
    });
}
