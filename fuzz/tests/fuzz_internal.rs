//! Fuzz targets for what the cluster's processes say to each other, once the handshake has let them in.
//!
//! Instrument: `weir-fuzz`, `weir-catalog`, `weir-meta`, `weir-store`, `weir-engine`.

#[path = "../../crates/verification/simulation/tests/recording/mod.rs"]
mod recording;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::Catalog;
use weir_fuzz::{Limit, Target};
use weir_meta::SimulatedVoters;
use weir_runtime::tagged;
use weir_simulation::Cluster;
use weir_simulator::simulate;
use weir_store::SimulatedCluster;

use self::recording::{GREETING_BYTES, apply, payload, record};

/// The greeting, and the number of a call or a message.
const PREFIX_BYTES: usize = GREETING_BYTES + 8;

fn requests_to(is_wanted: impl Fn(u16, &[u8]) -> bool) -> Vec<Bytes> {
    let requests = simulate(1, async |simulation| record(&simulation).await.1).value;
    requests.into_iter().filter(|(address, frame)| is_wanted(address.port, frame)).map(|(_, frame)| frame).collect()
}

/// One of each size and beginning, which is roughly one of each kind.
fn examples<'a>(messages: impl IntoIterator<Item = &'a [u8]>) -> Vec<Vec<u8>> {
    let kind = |message: &[u8]| {
        (message.len().max(1).ilog2(), message.iter().copied().take(6).map(|byte| byte.min(16)).collect::<Vec<_>>())
    };
    let small = messages.into_iter().filter(|message| message.len() < 8192);
    small.map(|message| (kind(message), message.to_vec())).collect::<BTreeMap<_, _>>().into_values().collect()
}

/// A command that panics would stop every voter, again after each restart.
#[test]
fn commands_and_queries() {
    // An input is a run of commands, each after its length, for the catalog as it was at one of these moments.
    const MOMENTS: usize = 64;
    let target = Target::new("catalog").limit(Limit { memory_bytes: 8 << 20, ..Limit::DEFAULT });
    let is_for_leader = |frame: &[u8]| frame[PREFIX_BYTES + 4..].starts_with(b"\x81\xa6Leader");
    let requests = requests_to(|port, frame| port == Cluster::VOTER_PORT && is_for_leader(frame));
    let commands: Vec<_> = requests.iter().map(|frame| payload(frame)).filter(|command| !command.is_empty()).collect();
    let (mut catalog, mut index, mut snapshots, mut seeds) = (Catalog::default(), 0, Vec::new(), Vec::new());
    for run in commands.chunks(commands.len().div_ceil(MOMENTS)) {
        let framed = run.iter().take(8).map(|command| [&(command.len() as u16).to_be_bytes()[..], command].concat());
        seeds.push([snapshots.len() as u8].into_iter().chain(framed.flatten()).collect::<Vec<_>>());
        snapshots.push((index, tagged::encode(&catalog)));
        for command in run {
            index += 1;
            apply(&mut catalog, index, command);
        }
    }

    target.seeds(seeds).run(|input| {
        let Some((&moment, mut rest)) = input.split_first() else { return };
        let (mut index, snapshot) = snapshots[usize::from(moment) % snapshots.len()].clone();
        let mut catalog = tagged::decode(&snapshot).unwrap();
        while let Some((length, after)) = rest.split_first_chunk() {
            let command;
            (command, rest) = after.split_at(after.len().min(u16::from_be_bytes(*length).into()));
            index += 1;
            apply(&mut catalog, index, command);
        }
        // Time passes, and what a command has left must still fit in a snapshot.
        apply(&mut catalog, 1_000_000_000, &[]);
        tagged::encode(&catalog);
    });
}

/// An input is one request, without its prefix, to a cluster of one machine.
fn fuzz_port(target: Target, recorded_port: u16, port: u16) {
    let target = target.limit(Limit { memory_bytes: 16 << 20, ..Limit::DEFAULT });
    let requests = requests_to(|to, _| to == recorded_port);
    let (tag, versions) = (requests[0].slice(..4), requests[0].slice(12..GREETING_BYTES));
    target.seeds(examples(requests.iter().map(|frame| &frame[PREFIX_BYTES..]))).run(|input| {
        let (tag, versions, input) = (tag.clone(), versions.clone(), input.to_vec());
        simulate(1, async move |simulation| {
            let (host, cluster) = (simulation.host(), SimulatedCluster::start(&simulation, 1).await);
            let frame = [&tag[..], &cluster.meta.realm().mark().to_be_bytes(), &versions, &[0; 8], &input].concat();
            let mut connection = host.connect(&cluster.machines[0].address(port), usize::MAX).await.unwrap();
            connection.sender.send(vec![vec![frame.into()]]).await.unwrap();
            _ = host.timeout(Duration::from_millis(500), connection.receiver.receive()).await;
        });
    });
}

#[test]
fn requests_to_a_voter() {
    fuzz_port(Target::new("voter"), Cluster::VOTER_PORT, SimulatedVoters::PORT);
}

#[test]
fn requests_to_a_store() {
    fuzz_port(Target::new("store"), Cluster::STORE_PORT, SimulatedCluster::PORT);
}

#[test]
fn messages_of_coordinators_and_workers() {
    let target = Target::new("engine");
    let requests = requests_to(|_, frame| frame.starts_with(b"WEN"));
    target
        .seeds(examples(requests.iter().map(|frame| &frame[PREFIX_BYTES..])))
        .run(weir_engine::parse_as_every_message);
}
