//! A caller that vanishes without a word must not keep its place at any port.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role};

use crate::command::WEIR;

const PATIENCE: Duration = Duration::from_secs(60);

/// In how many seconds the kernel will send a keepalive from the far end of `stream`, if ever.
fn next_keepalive(stream: &TcpStream) -> Option<u64> {
    let [far, near] = [stream.peer_addr().ok()?, stream.local_addr().ok()?].map(|it| format!(":{:04X}", it.port()));
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let mut sockets = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let socket = sockets.find(|fields| fields[1].ends_with(&far) && fields[2].ends_with(&near))?;
    Some(u64::from_str_radix(socket[5].strip_prefix("02:")?, 16).unwrap() / 100)
}

#[test]
fn every_port_probes_a_caller_that_has_been_silent_for_a_minute() {
    let cluster = LocalCluster::create_temporary(WEIR, &Layout { workers: 1, ..Layout::default() }).unwrap();
    cluster.up().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    for machine in &cluster.config().machines {
        for address in machine.nodes().map(|node| machine.address(node)).chain([machine.address(Role::Machine)]) {
            // Ports soon hang up on a silent caller, so each try is a new one.
            let is_probed = (0..300).any(|_| {
                let stream = TcpStream::connect((address.host.as_str(), address.port));
                std::thread::sleep(PATIENCE / 300);
                stream.ok().as_ref().and_then(next_keepalive).is_some_and(|seconds| seconds <= 60)
            });
            assert!(is_probed, "{address} would keep a vanished caller");
        }
    }
}

/// It sends nothing while it waits, so nothing else tells it of a reset that was lost on the way.
#[test]
fn a_command_probes_the_machine_whose_answer_it_awaits() {
    let cluster = LocalCluster::create_temporary(WEIR, &Layout::default()).unwrap();
    let (machine, realm) = (cluster.config().machines[0].clone(), cluster.config().realm());
    let address = machine.address(Role::Machine);
    let listener = TcpListener::bind((address.host.as_str(), address.port)).unwrap();
    std::thread::spawn(move || {
        let request = weir_cluster::console_client(None).get(machine.console_url(false));
        weir_clients::block_on(async |_| weir_cluster::send_with_proof(request, realm, &machine).await.is_ok())
    });
    let (stream, _) = listener.accept().unwrap();
    super::incarnations::until("a probe", || next_keepalive(&stream).is_some_and(|seconds| seconds <= 5));
}
