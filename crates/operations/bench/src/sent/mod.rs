//! What a cluster, its clients and its bucket send each other, by purpose and by zone.
//!
//! The counts are the kernel's, for each TCP connection, as `ss` shows them. So no process can leave anything out.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use weir_clients::load::Routes;
use weir_cluster::{Config, LocalCluster, Machine, Role, Socket};

/// Why bytes were sent, as far as the roles of the two ends tell. Each includes its requests and acknowledgements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Producers,
    /// From broker to broker.
    Relays,
    LogWrites,
    LogReads,
    Fetches,
    Exchanges,
    /// What goes to the stores of snapshots, state beyond memory, and the ledger's rows.
    WorkerWrites,
    WorkerReads,
    /// The ledger nodes' reads and writes.
    MergesAndQueries,
    /// The queries of the ledger's clients, and their answers.
    Readers,
    Repairs,
    /// To and from the bucket, which is in no zone.
    Bucket,
    /// Raft, beats and barriers.
    Control,
}

/// Bytes that were sent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sent {
    pub bytes: f64,
    /// Clients that name no zone count as spread evenly over the zones.
    pub between_zones: f64,
}

/// One end of a connection.
#[derive(Clone, Copy)]
enum End<'a> {
    /// One of the cluster's, with its zone.
    Process(Role, &'a str),
    Client,
    Bucket,
}

/// Adds up what is sent. A connection that has closed counts with what it had sent at the last sample.
#[derive(Default)]
pub(crate) struct SentMeter {
    routes: Routes,
    /// By the addresses of the sender and the receiver.
    seen: BTreeMap<(String, String), u64>,
    totals: BTreeMap<Purpose, Sent>,
}

/// What share of the clients' bytes crosses between zones. The kernel cannot tell one producer of a process from another.
struct Crossings<'a> {
    /// Of what producers that name their zones have sent to the brokers of each zone since the last sample.
    named: BTreeMap<&'a str, f64>,
    otherwise: f64,
}

impl SentMeter {
    /// `routes` are those of this process's producers.
    pub fn new(routes: Routes) -> SentMeter {
        SentMeter { routes, ..SentMeter::default() }
    }

    /// The totals so far. The clients are those of this process.
    pub fn sample(&mut self, cluster: &LocalCluster) -> Result<BTreeMap<Purpose, Sent>> {
        let (config, mut ends) = (cluster.config(), BTreeMap::from([(std::process::id(), End::Client)]));
        for process in cluster.processes() {
            ends.insert(process.pid, End::Process(process.role, config.machine(&process.machine)?.zone()));
        }
        let sockets = Socket::list()?.into_iter().filter_map(|(pid, socket)| Some((*ends.get(&pid)?, socket)));
        let crossings = Crossings::of(config, self.routes.take());
        self.add(&with_bucket(sockets.collect(), bucket_port(config)), &crossings);
        Ok(self.totals.clone())
    }

    /// The same from what the machines of `config` tell. Whoever else calls a broker or a ledger node is a client.
    ///
    /// This process's producers stand for those of the others.
    pub fn sample_machines(&mut self, config: &Config, told: Vec<Vec<(Role, Socket)>>) -> BTreeMap<Purpose, Sent> {
        let (mut sockets, mut callers) = (Vec::new(), Vec::new());
        for (machine, own) in config.machines.iter().zip(told) {
            for (role, socket) in own {
                if matches!(role, Role::Log | Role::Ledger)
                    && port_of(&socket.local) == Some(machine.address(role).port)
                {
                    callers.push((End::Client, socket.reversed()));
                }
                sockets.push((End::Process(role, machine.zone()), socket));
            }
        }
        let crossings = Crossings::of(config, self.routes.take());
        self.add(&with_bucket(with_unknown(sockets, callers), bucket_port(config)), &crossings);
        self.totals.clone()
    }

    fn add(&mut self, sockets: &[(End, Socket)], crossings: &Crossings) {
        let sockets = BTreeMap::from_iter(sockets.iter().map(|(end, it)| ((&*it.local, &*it.remote), (*end, it.sent))));
        for (&(from, to), &(sender, total)) in &sockets {
            let Some(&(receiver, _)) = sockets.get(&(to, from)) else { continue };
            let before = self.seen.insert((from.into(), to.into()), total).unwrap_or(0);
            // A lower count is that of a new connection between the same ports.
            let bytes = total.checked_sub(before).unwrap_or(total) as f64;
            let sent = self.totals.entry(purpose(sender, receiver)).or_default();
            sent.bytes += bytes;
            sent.between_zones += bytes * crossings.between(sender, receiver);
        }
    }
}

impl<'a> Crossings<'a> {
    fn of(config: &'a Config, routes: BTreeMap<(weir_runtime::Address, String), u64>) -> Crossings<'a> {
        let mut by_zone = BTreeMap::<&str, [u64; 2]>::new();
        for ((broker, named), bytes) in routes {
            let Some(machine) = config.machines_with(Role::Log).find(|it| it.address(Role::Log) == broker) else {
                continue;
            };
            let [crossing, all] = by_zone.entry(machine.zone()).or_default();
            *crossing += if machine.zone() == named { 0 } else { bytes };
            *all += bytes;
        }
        Crossings {
            named: by_zone.into_iter().map(|(zone, [crossing, all])| (zone, crossing as f64 / all as f64)).collect(),
            otherwise: 1.0 - 1.0 / zones_of(config).len() as f64,
        }
    }

    fn between(&self, sender: End, receiver: End) -> f64 {
        match (sender, receiver) {
            (End::Bucket, _) | (_, End::Bucket) => 0.0,
            (End::Process(_, here), End::Process(_, there)) => f64::from(here != there),
            (End::Process(Role::Log, zone), End::Client) | (End::Client, End::Process(Role::Log, zone)) => {
                self.named.get(zone).copied().unwrap_or(self.otherwise)
            }
            _ => self.otherwise,
        }
    }
}

pub(crate) fn zones_of(config: &Config) -> Vec<String> {
    BTreeSet::from_iter(config.machines.iter().map(Machine::zone)).into_iter().map(str::to_owned).collect()
}

/// Adds the far ends of the connections that the cluster's processes have to that `port` of a stranger.
fn with_bucket(sockets: Vec<(End, Socket)>, port: Option<u16>) -> Vec<(End, Socket)> {
    let own = sockets.iter().filter(|(end, _)| matches!(end, End::Process(..)));
    let to_bucket = own.filter(|(_, socket)| port.is_some() && port_of(&socket.remote) == port);
    let far_ends = to_bucket.map(|(_, socket)| (End::Bucket, socket.reversed())).collect();
    with_unknown(sockets, far_ends)
}

/// Adds those of `others` that are not among `sockets`.
fn with_unknown<'a>(mut sockets: Vec<(End<'a>, Socket)>, mut others: Vec<(End<'a>, Socket)>) -> Vec<(End<'a>, Socket)> {
    let known = BTreeSet::from_iter(sockets.iter().map(|(_, socket)| (&socket.local, &socket.remote)));
    others.retain(|(_, socket)| !known.contains(&(&socket.local, &socket.remote)));
    sockets.extend(others);
    sockets
}

fn bucket_port(config: &Config) -> Option<u16> {
    config.connections.s3.as_ref().map(|s3| port_of_url(s3.endpoint.as_deref().unwrap_or_default()))
}

fn port_of_url(url: &str) -> u16 {
    let (scheme, rest) = url.split_once("://").unwrap_or_default();
    rest.split('/').next().and_then(port_of).unwrap_or(if scheme == "http" { 80 } else { 443 })
}

fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

fn purpose(sender: End, receiver: End) -> Purpose {
    use End::{Bucket, Client, Process};
    use Role::{Ledger, Log, Store, Worker};
    match (sender, receiver) {
        (Bucket, _) | (_, Bucket) => Purpose::Bucket,
        (Client, Process(Log, _)) | (Process(Log, _), Client) => Purpose::Producers,
        (Client, Process(Ledger, _)) | (Process(Ledger, _), Client) => Purpose::Readers,
        (Process(sender, _), Process(receiver, _)) => match (sender, receiver) {
            (Log, Log) => Purpose::Relays,
            (Log, Store) => Purpose::LogWrites,
            (Store, Log) => Purpose::LogReads,
            (Log, Worker) | (Worker, Log) => Purpose::Fetches,
            (Worker, Worker) => Purpose::Exchanges,
            (Worker, Store) => Purpose::WorkerWrites,
            (Store, Worker) => Purpose::WorkerReads,
            (Ledger, Store) | (Store, Ledger) => Purpose::MergesAndQueries,
            (Store, Store) => Purpose::Repairs,
            _ => Purpose::Control,
        },
        _ => Purpose::Control,
    }
}
