//! Strangers who try to use up the console.

use std::io::Write;
use std::net::TcpStream;

use weir_cluster::{LocalCluster, Role};
use weir_console::Client;

use super::{connect, one_machine};
use crate::command::WEIR;

/// More than the console keeps, and within the usual limit of 1,024 open files.
const CROWD: usize = 600;

/// Every stranger has the address of the cluster's own machines.
fn crowd(cluster: &LocalCluster, first_words: &str) -> Vec<TcpStream> {
    let console = cluster.config().machines[0].address(Role::Machine);
    let call = |_| {
        let mut stream = connect(&console);
        // It may have been turned away already.
        _ = stream.write_all(first_words.as_bytes());
        stream
    };
    (0..CROWD).map(call).collect()
}

#[test]
fn a_crowd_of_strangers_keeps_nobody_out() {
    let slow_body = "GET /health HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{";
    let dear = "GET /status.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(100);
    for (is_secure, openings) in [(false, &["", slow_body, &dear][..]), (true, &[""])] {
        let cluster = LocalCluster::temporary(WEIR, &one_machine(is_secure)).unwrap();
        for first_words in openings {
            let _crowd = crowd(&cluster, first_words);
            Client::new(cluster.config(), None).unwrap().get::<serde_json::Value>("/api/plan").unwrap();
        }
    }
}
