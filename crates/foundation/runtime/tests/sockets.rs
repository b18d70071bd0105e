//! What only the kernel's sockets and threads can show. The rest is in the simulator's `tests/contract.rs`.

use std::time::Duration;

use weir_runtime::{Address, real};

const LARGEST_FRAME: usize = 64;
/// Nearly all that a listener has room for, and still within an old limit of 4,096 open files.
const CALLERS: usize = 4000;
/// Nobody accepts meanwhile, so a call that finds no room would wait for ever.
const STALLED: Duration = Duration::from_secs(30);

#[test]
fn thousands_of_callers_can_wait_for_a_busy_listener() {
    real::run(&std::env::temp_dir(), async |host| {
        let free_port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let address = Address::new("127.0.0.1", free_port);
        let mut listener = host.listen(&address, LARGEST_FRAME).await.unwrap();
        let mut calls = Vec::new();
        for waiting in 0..CALLERS {
            let Ok(call) = host.timeout(STALLED, host.connect(&address, LARGEST_FRAME)).await else {
                panic!("there was room for only {waiting} callers. Is net.core.somaxconn under 4096?");
            };
            calls.push(call.unwrap());
        }
        for _ in &calls {
            host.timeout(STALLED, listener.accept()).await.expect("a caller was dropped");
        }
    });
}

#[test]
fn a_second_thread_has_its_own_timers_while_the_first_is_blocked() {
    real::run(&std::env::temp_dir(), async |host| {
        let (sender, receiver) = std::sync::mpsc::channel();
        host.spawn_thread("second", async move |host| {
            host.sleep(Duration::from_millis(1)).await;
            sender.send(()).unwrap();
        });
        receiver.recv_timeout(STALLED).unwrap();
    });
}
