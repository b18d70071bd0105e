//! Stores, their clients and the voters together, in the simulator.

mod absent_zones;
mod balance;
mod basics;
mod cache;
mod chaos;
mod connections;
mod damage;
mod deletions;
mod histories;
mod large_zones;
mod many_extents;
mod old_disks;
mod room;
mod slow_stores;
mod traps;
mod zones;

use std::time::Duration;

use bytes::Bytes;
use weir_catalog::extents::{Locate, Replica};
use weir_catalog::sessions::Role;
use weir_meta::Meta;
use weir_simulator::{Machine, PlantedBug, Simulation};
use weir_store::{AppenderOptions, ExtentId, SimulatedCluster, Store, Written};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// Bytes that no other `tag` gives.
fn pattern(tag: u64, length: usize) -> Bytes {
    let words = (0u64..).map(|index| (tag << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    words.flat_map(u64::to_le_bytes).take(length).collect()
}

/// Writes `bytes` to an extent of their own.
async fn write_alone(store: &Store, bytes: Bytes) -> Written {
    store.appender(AppenderOptions::default()).write(bytes).await
}

async fn replicas(cluster: &SimulatedCluster, extent: ExtentId) -> Vec<Replica> {
    cluster.query(Locate(vec![extent])).await.remove(0).expect("the extent is alive").replicas
}

fn file_of(cluster: &SimulatedCluster, replica: &Replica) -> String {
    weir_store::file_name(&weir_meta::mark_of_store(cluster.voters.tool().cluster, &replica.machine), replica.copy)
}

fn delete_bookmark(machine: &Machine) {
    let disk = machine.process("store").disk();
    disk.files().iter().filter(|(name, _)| weir_meta::is_bookmark(name)).for_each(|(name, _)| disk.delete(name));
}

/// A client with a session of its own, in a new process on `machine`.
async fn client_on(cluster: &SimulatedCluster, machine: &Machine) -> Store {
    let host = machine.client("client").host();
    Store::new(host.clone(), Meta::join(&host, cluster.voters.identity(machine, Role::Worker, 0, None)).await)
}

/// Fails unless every copy of what was written is on its disk, byte for byte like the others.
async fn assert_copies_alike(simulation: &Simulation, cluster: &SimulatedCluster, written: &Written) {
    let end = written.span.blocks().end as usize * 4096;
    let stored = |replica: &Replica| {
        let disk = simulation.machine(&replica.machine).process("store").disk();
        disk.contents(&file_of(cluster, replica)).and_then(|bytes| Some(bytes.get(..end)?.to_vec()))
    };
    let copies: Vec<_> = replicas(cluster, written.span.extent).await.iter().map(stored).collect();
    assert_eq!(copies.len(), cluster.machines.len().min(3), "copies of {}", written.span);
    assert!(copies.iter().all(|copy| copy.is_some() && *copy == copies[0]), "the copies of {} differ", written.span);
}

/// Fails unless `story` fails with `symptom` under some seed once `bug` is planted.
fn assert_caught(bug: &'static str, symptom: &'static str, story: impl AsyncFn(Simulation) + Clone + Sync + 'static) {
    PlantedBug::new(bug, symptom).assert_caught(0..50, story);
}
