use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use super::*;
use crate::block_on;

const PATIENCE: Duration = Duration::from_secs(4);
const ROWS: u32 = 100;

/// How a pretended node answers any query.
#[derive(Clone, Copy)]
enum Node {
    Dies,
    FallsSilent,
    /// It takes longer than the client's patience in all.
    Trickles,
}

#[test]
fn a_scan_outlasts_its_patience_and_drops_the_rows_of_failed_tries() {
    let ledger = [Node::Dies, Node::FallsSilent, Node::Trickles].map(start).into();
    let target = Target { kafka: Vec::new(), ledger, patience: PATIENCE, access: Default::default() };
    let rows = block_on(async |_| Ledger::new(&target, 0).scan("SELECT n", |row| row.get::<u32>(0)).await);
    assert_eq!(rows.unwrap(), (0..ROWS).collect::<Vec<_>>());
}

#[test]
fn a_scan_gives_up_if_no_node_finishes() {
    let target = Target {
        kafka: Vec::new(),
        ledger: vec![start(Node::FallsSilent)],
        patience: PATIENCE / 8,
        access: Default::default(),
    };
    assert!(block_on(async |_| Ledger::new(&target, 0).scan("SELECT n", |row| row.get::<u32>(0)).await).is_err());
}

fn start(node: Node) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string().parse().unwrap();
    thread::spawn(move || listener.incoming().for_each(|client| _ = thread::spawn(move || serve(node, client?))));
    address
}

fn serve(node: Node, mut client: TcpStream) -> io::Result<()> {
    skip_message(&mut client)?;
    send(&mut client, b'R', &[0; 4])?;
    send(&mut client, b'Z', b"I")?;
    client.read_exact(&mut [0])?;
    skip_message(&mut client)?;
    send(&mut client, b'T', &[&b"\0\x01n\0"[..], &[0; 18]].concat())?;
    for row in 0..ROWS {
        send(&mut client, b'D', format!("\0\x01\0\0\0\x03{row:03}").as_bytes())?;
        match node {
            Node::Dies => return Ok(()),
            Node::FallsSilent => return io::copy(&mut client, &mut io::sink()).map(drop),
            Node::Trickles => thread::sleep(PATIENCE * 5 / 4 / ROWS),
        }
    }
    send(&mut client, b'C', b"SELECT 100\0")?;
    send(&mut client, b'Z', b"I")?;
    io::copy(&mut client, &mut io::sink()).map(drop)
}

fn skip_message(client: &mut TcpStream) -> io::Result<()> {
    let mut length = [0; 4];
    client.read_exact(&mut length)?;
    client.read_exact(&mut vec![0; u32::from_be_bytes(length) as usize - 4])
}

fn send(client: &mut TcpStream, kind: u8, body: &[u8]) -> io::Result<()> {
    client.write_all(&[&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat())
}
