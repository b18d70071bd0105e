//! What a local cluster and its clients send each other, by purpose and by zone.
//!
//! The counts are the kernel's, for each TCP connection, as `ss` shows them. So no process can leave anything out.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use weir_cluster::{LocalCluster, Role};

/// The headers of IP and TCP, with timestamps.
const HEADER_BYTES: u64 = 52;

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
        let machines = &cluster.config().machines;
        let mut ends = BTreeMap::from([(std::process::id(), None)]);
        for process in cluster.processes() {
            let zone = cluster.config().machine(&process.machine)?.zone();
            ends.insert(process.pid, Some((process.role, zone.to_owned())));
        }
        let listing = Command::new("ss").args(["-tinpHO", "state", "established"]).output();
        let listing = listing.context("cannot run `ss`, which counts the traffic: install iproute2")?;
        ensure!(listing.status.success(), "`ss` failed: {}", String::from_utf8_lossy(&listing.stderr));
        let zones = BTreeSet::from_iter(machines.iter().map(|machine| machine.zone())).len();
        self.add(&String::from_utf8_lossy(&listing.stdout), &ends, zones);
        Ok(self.totals.clone())
    }

    fn add(&mut self, listing: &str, ends: &BTreeMap<u32, End>, zones: usize) {
        let sockets = listing.lines().filter_map(|line| {
            let mut words = line.split_whitespace().skip(2);
            let addresses = (words.next()?, words.next()?);
            let count = |name| number_after(line, name).unwrap_or(0);
            let end = ends.get(&u32::try_from(number_after(line, ",pid=")?).ok()?)?;
            Some((addresses, (end, count(" bytes_sent:") + HEADER_BYTES * count(" segs_out:"))))
        });
        let sockets = BTreeMap::from_iter(sockets);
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

fn number_after(line: &str, name: &str) -> Option<u64> {
    line.split_once(name)?.1.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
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

    fn connection(from: u32, to: u32, bytes: u64) -> String {
        let socket = |own: u32, other: u32, counts: String| {
            format!("0 0 127.0.0.1:{own}{other} 127.0.0.1:{other}{own} users:((\"weir\",pid={own},fd=9)) bbr{counts}\n")
        };
        socket(from, to, format!(" bytes_sent:{} segs_out:1", bytes - HEADER_BYTES)) + &socket(to, from, String::new())
    }

    #[test]
    fn traffic_counts_once_by_its_ends_and_strangers_do_not_count() {
        let end = |role, zone: &str| Some((role, zone.to_owned()));
        let ends = [(1, None), (2, end(Role::Log, "a")), (3, end(Role::Store, "a")), (4, end(Role::Store, "b"))].into();
        let mut meter = SentMeter::default();
        meter.add(&[connection(1, 2, 1000), connection(2, 3, 300), connection(2, 4, 200)].concat(), &ends, 4);
        meter.add(&[connection(2, 4, 500), connection(9, 2, 7000)].concat(), &ends, 4);
        let expected = [
            (Purpose::Producers, Sent { bytes: 1000.0, between_zones: 750.0 }),
            (Purpose::LogWrites, Sent { bytes: 800.0, between_zones: 500.0 }),
            (Purpose::LogReads, Sent::default()),
        ];
        assert_eq!(meter.totals, expected.into());
    }
}
