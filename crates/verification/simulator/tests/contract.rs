//! One contract for the real disk and network and for the simulated ones, so that the simulator is no kinder than Linux.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use weir_runtime::Durability::{Synced, Unsynced};
use weir_runtime::{Address, Connection, Host, Listener};
use weir_simulator::check_seeds;

const LARGEST_FRAME: usize = 1 << 20;
const MOMENT: Duration = Duration::from_millis(20);

/// Makes two tests of each clause, which is given a host and the name of its machine.
macro_rules! contract {
    ($($clause:ident),* $(,)?) => {$(
        mod $clause {
            #[test]
            fn real() {
                let folder = tempfile::tempdir().unwrap();
                weir_runtime::real::run(folder.path(), async |host| super::$clause(host, "127.0.0.1").await);
            }

            #[test]
            fn simulated() {
                super::check_seeds(0..10, async |simulation| super::$clause(simulation.host(), "story").await);
            }
        }
    )*};
}

contract!(
    appended_bytes_are_read_back,
    whole_pages_mix_with_other_appends,
    names_are_unique_and_listed_in_order,
    a_rename_replaces_and_open_files_outlive_their_names,
    frames_arrive_whole_and_in_order,
    a_closed_port_refuses_and_a_taken_one_is_not_shared,
    frames_sent_before_a_close_arrive,
    sending_to_a_closed_peer_fails,
    an_oversized_frame_is_an_error,
    a_peer_that_does_not_read_holds_the_sender_back,
    a_cancelled_receive_loses_nothing,
    timers_never_fire_early_and_dropped_tasks_stop,
    timers_fire_whichever_others_come_and_go,
    a_loop_around_a_past_deadline_lets_others_run,
    ticks_lie_on_multiples_of_the_wall_clock,
);

#[expect(clippy::single_range_in_vec_init, reason = "one range is meant")]
async fn appended_bytes_are_read_back(host: Host, _: &str) {
    let file = host.disk().create("file").await.unwrap();
    file.append(vec!["ab".into(), "".into(), "cd".into()], Unsynced).await.unwrap();
    let earlier = host.disk().open("file").await.unwrap();
    file.append(vec!["ef".into()], Synced).await.unwrap();
    file.append(vec![], Synced).await.unwrap();
    assert_eq!((file.length(), earlier.length()), (6, 4));
    assert_eq!(file.read(vec![1..5, 0..0, 5..6]).await.unwrap(), ["bcde", "", "f"]);
    assert_eq!(file.read(vec![5..7]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(earlier.read(vec![0..5]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert!(host.disk().free_bytes().await.unwrap() > 0);
}

/// The real disk writes these in two different ways, and reads them in three.
async fn whole_pages_mix_with_other_appends(host: Host, _: &str) {
    let file = host.disk().create("file").await.unwrap();
    let mut all = Vec::new();
    for length in [64 << 10, 4096, 3 << 20, 100, 64 << 10, 3996, 64 << 10] {
        let bytes: Bytes = (0..length / 4).flat_map(|_| (host.random() as u32).to_le_bytes()).collect();
        all.extend_from_slice(&bytes);
        file.append(vec![bytes.slice(..7), bytes.slice(7..)], Unsynced).await.unwrap();
        let (start, end) = (all.len() - length, all.len());
        let read = file.read(vec![start as u64..end as u64, 1..9]).await.unwrap();
        assert!(read[0] == all[start..] && read[1] == all[1..9]);
    }
    let reopened = host.disk().open("file").await.unwrap();
    assert!(reopened.read(vec![0..1, 0..reopened.length()]).await.unwrap()[1] == all);
}

async fn names_are_unique_and_listed_in_order(host: Host, _: &str) {
    let disk = host.disk();
    disk.create("b").await.unwrap().append(vec!["123".into()], Unsynced).await.unwrap();
    disk.create("a").await.unwrap();
    disk.sync_names().await.unwrap();
    assert_eq!(disk.list().await.unwrap(), [("a".to_owned(), 0), ("b".to_owned(), 3)]);
    assert_eq!(disk.create("a").await.err().unwrap().kind(), ErrorKind::AlreadyExists);
    assert_eq!(disk.open("c").await.err().unwrap().kind(), ErrorKind::NotFound);
    assert_eq!(disk.remove("c").await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.rename("c", "d").await.unwrap_err().kind(), ErrorKind::NotFound);
}

async fn a_rename_replaces_and_open_files_outlive_their_names(host: Host, _: &str) {
    let disk = host.disk();
    let old = disk.create("current").await.unwrap();
    old.append(vec!["old".into()], Synced).await.unwrap();
    let new = disk.create("next").await.unwrap();
    disk.rename("next", "current").await.unwrap();
    new.append(vec!["newer".into()], Synced).await.unwrap();
    assert_eq!(disk.list().await.unwrap(), [("current".to_owned(), 5)]);
    disk.remove("current").await.unwrap();
    assert_eq!(disk.list().await.unwrap(), []);
    assert_eq!(old.read(vec![0..1, 1..3]).await.unwrap(), ["o", "ld"]);
    assert_eq!(new.read(vec![0..3, 3..5]).await.unwrap(), ["new", "er"]);
}

/// Listens on a port below those that Linux hands to clients.
async fn listen(host: &Host, machine: &str) -> (Address, Box<dyn Listener>) {
    loop {
        let address = Address::new(machine, 2000 + (host.random() % 8000) as u16);
        match host.listen(&address, LARGEST_FRAME).await {
            Ok(listener) => return (address, listener),
            Err(error) => assert_eq!(error.kind(), ErrorKind::AddrInUse),
        }
    }
}

async fn pair(host: &Host, machine: &str) -> (Connection, Connection) {
    let (address, mut listener) = listen(host, machine).await;
    (host.connect(&address, LARGEST_FRAME).await.unwrap(), listener.accept().await)
}

async fn frames_arrive_whole_and_in_order(host: Host, machine: &str) {
    let (mut client, mut server) = pair(&host, machine).await;
    let large = Bytes::from_iter((0..LARGEST_FRAME).map(|index| (index % 251) as u8));
    let frames = vec![vec!["a".into(), "b".into()], vec![], vec![large.clone()], vec!["c".into()]];
    let sending = host.spawn(async move { client.sender.send(frames).await.map(|()| client) });
    for expected in ["ab".into(), Bytes::new(), large, "c".into()] {
        assert_eq!(server.receiver.receive().await.unwrap(), expected);
    }
    server.sender.send(vec![vec!["back".into()]]).await.unwrap();
    assert_eq!(sending.await.unwrap().receiver.receive().await.unwrap(), "back");
}

async fn a_closed_port_refuses_and_a_taken_one_is_not_shared(host: Host, machine: &str) {
    let (address, listener) = listen(&host, machine).await;
    assert_eq!(host.listen(&address, 1).await.err().unwrap().kind(), ErrorKind::AddrInUse);
    let mut never_accepted = host.connect(&address, 1).await.unwrap();
    drop(listener);
    assert!(never_accepted.receiver.receive().await.is_err());
    assert_eq!(host.connect(&address, 1).await.err().unwrap().kind(), ErrorKind::ConnectionRefused);
}

async fn frames_sent_before_a_close_arrive(host: Host, machine: &str) {
    let (Connection { mut sender, mut receiver }, mut server) = pair(&host, machine).await;
    sender.send(vec![vec!["last".into()]]).await.unwrap();
    drop(sender);
    assert_eq!(server.receiver.receive().await.unwrap(), "last");
    assert_eq!(server.receiver.receive().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    server.sender.send(vec![vec!["still open this way".into()]]).await.unwrap();
    assert_eq!(receiver.receive().await.unwrap(), "still open this way");
}

async fn sending_to_a_closed_peer_fails(host: Host, machine: &str) {
    let (mut client, server) = pair(&host, machine).await;
    drop(server);
    while client.sender.send(vec![vec!["anybody?".into()]]).await.is_ok() {
        host.sleep(MOMENT).await;
    }
    assert!(client.receiver.receive().await.is_err());
}

async fn an_oversized_frame_is_an_error(host: Host, machine: &str) {
    let (mut client, mut server) = pair(&host, machine).await;
    let _sending = host.spawn(async move {
        let _ = client.sender.send(vec![vec![vec![0; LARGEST_FRAME + 1].into()]]).await;
    });
    assert_eq!(server.receiver.receive().await.unwrap_err().kind(), ErrorKind::InvalidData);
}

async fn a_peer_that_does_not_read_holds_the_sender_back(host: Host, machine: &str) {
    const FRAMES: usize = 128;
    let (mut client, mut server) = pair(&host, machine).await;
    let frames = vec![vec![Bytes::from(vec![7; LARGEST_FRAME])]; FRAMES];
    let mut sending = host.spawn(async move { client.sender.send(frames).await });
    assert!(host.timeout(MOMENT * 10, &mut sending).await.is_err());
    for _ in 0..FRAMES {
        server.receiver.receive().await.unwrap();
    }
    sending.await.unwrap();
}

async fn a_cancelled_receive_loses_nothing(host: Host, machine: &str) {
    let (mut client, mut server) = pair(&host, machine).await;
    assert!(host.timeout(MOMENT, server.receiver.receive()).await.is_err());
    client.sender.send(vec![vec!["late".into()]]).await.unwrap();
    assert_eq!(server.receiver.receive().await.unwrap(), "late");
}

async fn timers_never_fire_early_and_dropped_tasks_stop(host: Host, _: &str) {
    let (start, sleep) = (host.now(), host.sleep(MOMENT));
    drop(host.spawn(async move {
        sleep.await;
        panic!("a cancelled task ran on");
    }));
    host.yield_now().await;
    host.sleep(MOMENT * 2).await;
    assert!(host.now() - start >= MOMENT * 2);
}

async fn timers_fire_whichever_others_come_and_go(host: Host, _: &str) {
    let race = async |number: u32| {
        let (start, times) = (host.now(), [number * 7 % 40, number * 11 % 40].map(|it| MOMENT * it / 10));
        _ = host.timeout(times[0], host.sleep(times[1])).await;
        assert!(host.now() - start >= times[0].min(times[1]));
    };
    futures::future::join_all((0..500).map(race)).await;
    assert!(host.timeout(MOMENT, host.sleep(Duration::from_secs(1 << 33))).await.is_err());
}

async fn a_loop_around_a_past_deadline_lets_others_run(host: Host, _: &str) {
    let (spinner, past) = (host.clone(), host.now());
    let _spinning = host.spawn(async move {
        loop {
            spinner.sleep_until(past).await;
        }
    });
    host.sleep(MOMENT).await;
}

async fn ticks_lie_on_multiples_of_the_wall_clock(host: Host, _: &str) {
    const HOUR_MS: i64 = 3_600_000;
    let (before_ms, now, hour) = (host.wall_clock_ms(), host.now(), Duration::from_millis(HOUR_MS as u64));
    let wait = host.tick_from(now, hour) - now;
    let latest_ms = host.wall_clock_ms() + wait.as_millis() as i64 + 1;
    let took_ms = host.wall_clock_ms() - before_ms + 1;
    assert!(wait < hour && (latest_ms + took_ms) % HOUR_MS <= 3 * took_ms);
}
