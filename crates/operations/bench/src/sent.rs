//! What a cluster and its clients send each other, by purpose and by zone.
//!
//! The counts are the kernel's, for each TCP connection, as `ss` shows them. So no process can leave anything out.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use weir_cluster::{Config, LocalCluster, Machine, Role, Socket};

/// Why bytes were sent, as far as the roles of the two ends tell. Each includes its requests and acknowledgements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Producers,
    LogWrites,
    LogReads,
    Fetches,
    Exchanges,
    /// Snapshots, state beyond memory, and the ledger's rows.
    WorkerWrites,
    WorkerReads,
    /// The ledger nodes' reads and writes.
    MergesAndQueries,
    Repairs,
    /// Raft, beats, barriers, and what readers are answered.
    Control,
}

/// Bytes that were sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sent {
    pub bytes: f64,
    /// Clients count as spread evenly over the zones.
    pub between_zones: f64,
}

/// One end of a connection. A client has none.
type End = Option<(Role, String)>;

/// Adds up what is sent. A connection that has closed counts with what it had sent at the last sample.
#[derive(Default)]
pub(crate) struct SentMeter {
    /// By the addresses of the sender and the receiver.
    seen: BTreeMap<(String, String), u64>,
    totals: BTreeMap<Purpose, Sent>,
}

impl SentMeter {
    /// The totals so far. The clients are those of this process.
    pub fn sample(&mut self, cluster: &LocalCluster) -> Result<BTreeMap<Purpose, Sent>> {
        let mut ends = BTreeMap::from([(std::process::id(), None)]);
        for process in cluster.processes() {
            let zone = cluster.config().machine(&process.machine)?.zone();
            ends.insert(process.pid, Some((process.role, zone.to_owned())));
        }
        let sockets = Socket::list()?.into_iter().filter_map(|(pid, socket)| Some((ends.get(&pid)?.clone(), socket)));
        self.add(&Vec::from_iter(sockets), zones_of(cluster.config()));
        Ok(self.totals.clone())
    }

    /// The same from what the machines of `config` tell. Whoever else talks to a broker or a ledger node is a client.
    pub fn sample_machines(&mut self, config: &Config, told: Vec<Vec<(Role, Socket)>>) -> BTreeMap<Purpose, Sent> {
        let mut sockets = Vec::new();
        for (machine, own) in config.machines.iter().zip(told) {
            sockets.extend(own.into_iter().map(|(role, socket)| (Some((role, machine.zone().to_owned())), socket)));
        }
        let known = BTreeSet::from_iter(sockets.iter().map(|(_, socket)| (&socket.local, &socket.remote)));
        let public = sockets.iter().filter(|(end, _)| matches!(end, Some((Role::Log | Role::Ledger, _))));
        let to_clients = public.filter(|(_, socket)| !known.contains(&(&socket.remote, &socket.local)));
        let of_clients = Vec::from_iter(to_clients.map(|(_, socket)| (None, socket.reversed())));
        sockets.extend(of_clients);
        self.add(&sockets, zones_of(config));
        self.totals.clone()
    }

    fn add(&mut self, sockets: &[(End, Socket)], zones: usize) {
        let sockets = BTreeMap::from_iter(sockets.iter().map(|(end, it)| ((&*it.local, &*it.remote), (end, it.sent))));
        for (&(from, to), &(sender, total)) in &sockets {
            let Some(&(receiver, _)) = sockets.get(&(to, from)) else { continue };
            let before = self.seen.insert((from.into(), to.into()), total).unwrap_or(0);
            // A lower count is that of a new connection between the same ports.
            let bytes = total.checked_sub(before).unwrap_or(total) as f64;
            let crossing = match (sender, receiver) {
                (Some((_, here)), Some((_, there))) => f64::from(here != there),
                _ => 1.0 - 1.0 / zones as f64,
            };
            let [sender, receiver] = [sender, receiver].map(|end| end.as_ref().map(|(role, _)| *role));
            let sent = self.totals.entry(purpose(sender, receiver)).or_default();
            *sent = Sent { bytes: sent.bytes + bytes, between_zones: sent.between_zones + bytes * crossing };
        }
    }
}

fn zones_of(config: &Config) -> usize {
    BTreeSet::from_iter(config.machines.iter().map(Machine::zone)).len()
}

fn purpose(sender: Option<Role>, receiver: Option<Role>) -> Purpose {
    use Role::{Ledger, Log, Store, Worker};
    match (sender, receiver) {
        (None, Some(Log)) | (Some(Log), None) => Purpose::Producers,
        (Some(Log), Some(Store)) => Purpose::LogWrites,
        (Some(Store), Some(Log)) => Purpose::LogReads,
        (Some(Log), Some(Worker)) | (Some(Worker), Some(Log)) => Purpose::Fetches,
        (Some(Worker), Some(Worker)) => Purpose::Exchanges,
        (Some(Worker), Some(Store)) => Purpose::WorkerWrites,
        (Some(Store), Some(Worker)) => Purpose::WorkerReads,
        (Some(Ledger), Some(Store)) | (Some(Store), Some(Ledger)) => Purpose::MergesAndQueries,
        (Some(Store), Some(Store)) => Purpose::Repairs,
        _ => Purpose::Control,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traffic_counts_once_by_its_ends_and_strangers_do_not_count() {
        let end = |role, zone: &str| Some((role, zone.to_owned()));
        let ends = [None, end(Role::Log, "a"), end(Role::Store, "a"), end(Role::Store, "b")];
        let connection = |from: usize, to: usize, sent| {
            let socket = Socket { local: format!("{from}:{to}"), remote: format!("{to}:{from}"), sent, received: 0 };
            let both = [(to, socket.reversed()), (from, socket)].into_iter();
            Vec::from_iter(both.filter_map(|(own, socket)| Some((ends.get(own - 1)?.clone(), socket))))
        };
        let mut meter = SentMeter::default();
        meter.add(&[connection(1, 2, 1000), connection(2, 3, 300), connection(2, 4, 200)].concat(), 4);
        meter.add(&[connection(2, 4, 500), connection(9, 2, 7000)].concat(), 4);
        let expected = [
            (Purpose::Producers, Sent { bytes: 1000.0, between_zones: 750.0 }),
            (Purpose::LogWrites, Sent { bytes: 800.0, between_zones: 500.0 }),
            (Purpose::LogReads, Sent::default()),
        ];
        assert_eq!(meter.totals, expected.into());
    }
}
