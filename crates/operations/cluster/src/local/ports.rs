//! Finds loopback ports for a new local cluster, and keeps other clusters off them while it is down.
//!
//! The ports lie outside those that Linux hands to outgoing connections. Each block of them is claimed by a symbolic
//! link to the cluster's folder, so a claim lapses when the folder is deleted.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

use super::CONFIG_FILE;
use crate::{Config, Machine, Ports, Role};

const BLOCK_PORTS: u32 = 64;
/// Ports from 10,240 up. Other servers favour lower ones.
const BLOCKS: Range<u32> = 160..1024;
const OUTGOING_PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Gives `machine` ports that the `others` of the cluster in `dir` do not have, with room for twice its workers or more,
/// and for so many processes of `added` jobs.
pub(super) fn assign(dir: &Path, machine: &mut Machine, others: &[Machine], added: u32) -> Result<()> {
    let count = (u32::from(Ports::FIXED) + 2 * u32::from(machine.workers.max(1)) + added).next_multiple_of(BLOCK_PORTS);
    machine.ports = Ports::starting_at(claim(dir, count, &others.iter().flat_map(blocks_of).collect())?);
    machine.most_workers.get_or_insert(count as u16 - Ports::FIXED);
    Ok(())
}

/// Claims those of the `machines`' ports that no cluster has. A claim also lapses when its folder is moved.
pub(super) fn renew(dir: &Path, machines: &[Machine]) -> Result<()> {
    let claims = Claims::lock()?;
    let mut lapsed = machines.iter().flat_map(blocks_of).filter(|&block| claims.owner(block).is_none());
    Ok(lapsed.try_for_each(|block| claims.give(block, dir))?)
}

/// Gives the cluster in `dir` those of its ports that the folder it was copied from has, which must never run again.
pub(super) fn take_from_original(dir: &Path, config: &Config) -> Result<()> {
    let claims = Claims::lock()?;
    let is_original = |owner: PathBuf| Config::load(&owner.join(CONFIG_FILE)).is_ok_and(|it| it.id == config.id);
    let blocks = config.machines.iter().flat_map(blocks_of);
    let mut left = blocks.filter(|&block| claims.owner(block).is_some_and(is_original) && is_unused(block));
    Ok(left.try_for_each(|block| claims.give(block, dir))?)
}

fn blocks_of(machine: &Machine) -> impl Iterator<Item = u32> {
    let end =
        u32::from(machine.address(Role::Worker).port) + u32::from(machine.most_workers.unwrap_or(machine.workers));
    (u32::from(machine.ports.internal) / BLOCK_PORTS..end.div_ceil(BLOCK_PORTS)).chain([block_for_clients(machine)])
}

/// Claims `count` consecutive ports, outside the `taken` blocks, and returns the first.
fn claim(dir: &Path, count: u32, taken: &BTreeSet<u32>) -> Result<u16> {
    let claims = Claims::lock()?;
    let is_unclaimed = |block| !taken.contains(&block) && claims.owner(block).is_none_or(|owner| owner == dir);
    // A random start makes it rare that clients of a deleted cluster reach a new one.
    let usable = usable_blocks(&fs::read_to_string(OUTGOING_PORTS).unwrap_or_default());
    let start = rand::random_range(usable.clone());
    let blocks = claims
        .oldest_first((start..usable.end).chain(usable.start..start))
        .map(|first| first..first + count.div_ceil(BLOCK_PORTS))
        .find(|run| run.end <= usable.end && run.clone().all(|block| is_unclaimed(block) && is_unused(block)))
        .with_context(|| {
            format!("there are no {count} free ports in a row: delete some clusters, or use fewer workers")
        })?;

    blocks.clone().try_for_each(|block| claims.give(block, dir))?;
    Ok((blocks.start * BLOCK_PORTS) as u16)
}

/// Gives `machines` the ports on which clients reached the `original` ones, which lay in `former`, if all of those are free.
///
/// The internal ports stay new. A process of the original that is still about knows the same secret, and must find nobody.
pub(super) fn inherit(dir: &Path, machines: &mut [Machine], former: &Path, original: &[Machine]) -> Result<()> {
    let claims = Claims::lock()?;
    let is_free = |block| is_unused(block) && claims.owner(block).is_none_or(|owner| owner == former || owner == dir);
    if original.iter().map(block_for_clients).all(is_free) {
        for (machine, original) in machines.iter_mut().zip(original) {
            claims.give(block_for_clients(original), dir)?;
            machine.ports = Ports { internal: machine.ports.internal, ..original.ports };
        }
    }
    Ok(())
}

fn block_for_clients(machine: &Machine) -> u32 {
    u32::from(machine.ports.kafka) / BLOCK_PORTS
}

/// The folder of links, which one command uses at a time.
struct Claims {
    folder: PathBuf,
    _lock: File,
}

impl Claims {
    fn lock() -> Result<Claims> {
        let folder = PathBuf::from(format!("/tmp/weir-ports-{}", rustix::process::getuid().as_raw()));
        fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let lock = File::open(&folder)?;
        lock.lock()?;
        Ok(Claims { folder, _lock: lock })
    }

    fn owner(&self, block: u32) -> Option<PathBuf> {
        self.link(block).canonicalize().ok()
    }

    /// A claim that has just lapsed may be that of a cluster whose folder is being moved.
    fn oldest_first(&self, blocks: impl Iterator<Item = u32>) -> std::vec::IntoIter<u32> {
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_by_cached_key(|&block| self.link(block).symlink_metadata().and_then(|it| it.modified()).ok());
        blocks.into_iter()
    }

    fn give(&self, block: u32, dir: &Path) -> std::io::Result<()> {
        if self.link(block).is_symlink() {
            fs::remove_file(self.link(block))?;
        }
        std::os::unix::fs::symlink(dir, self.link(block))
    }

    fn link(&self, block: u32) -> PathBuf {
        self.folder.join((block * BLOCK_PORTS).to_string())
    }
}

/// It does not listen. A child that another thread is starting has the socket for a moment, and would keep the port taken.
fn is_unused(block: u32) -> bool {
    let bind = |port: u32| {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port as u16).into())
    };
    let mut ports = block * BLOCK_PORTS..(block + 1) * BLOCK_PORTS;
    ports.all(|port| bind(port).is_ok())
}

/// The longer stretch of blocks on either side of the `outgoing` ports, any of which a connection could take
/// while its owner restarts. If those leave next to nothing, it has to take that risk.
fn usable_blocks(outgoing: &str) -> Range<u32> {
    let mut bounds = outgoing.split_whitespace().filter_map(|port| port.parse::<u32>().ok());
    let (lowest, highest) = bounds.next().zip(bounds.next()).unwrap_or((32_768, 60_999));
    let sides = [BLOCKS.start..lowest / BLOCK_PORTS, BLOCKS.start.max(highest / BLOCK_PORTS + 1)..BLOCKS.end];
    sides.into_iter().max_by_key(ExactSizeIterator::len).filter(|side| side.len() >= 32).unwrap_or(BLOCKS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::remember_plan;
    use crate::{Config, LocalCluster};

    #[test]
    fn a_new_machine_does_not_get_the_ports_of_a_removed_one_that_the_file_still_names() {
        let dir = tempfile::tempdir().unwrap();
        let text = "id = '0123456789abcdef0123456789abcdef'\n\
                    [[machine]]\nname = 'm1'\nhost = '127.0.0.1'\nroles = ['meta', 'store', 'log', 'ledger']";
        let mut file: Config = text.parse().unwrap();
        fs::create_dir(dir.path().join("m1")).unwrap();
        remember_plan(&dir.path().join("m1"), &file.founding().unwrap().into_plan()).unwrap();
        let mut new = Machine { name: "m3".into(), ..file.machines[0].clone() };
        // It had all that there are.
        let (ports, most_workers) = (Ports::starting_at(10_000), Some(55_500));
        file.machines.push(Machine { name: "m2".into(), ports, most_workers, ..new.clone() });
        let error = LocalCluster::described_by(file, "weir", dir.path()).unwrap().equip(&mut new).unwrap_err();
        assert!(error.to_string().contains("free ports"), "{error}");
    }

    #[test]
    fn the_ports_of_a_cluster_that_has_just_moved_are_the_last_to_be_given_away() {
        let folder = tempfile::tempdir().unwrap();
        let claims = Claims { folder: folder.path().into(), _lock: File::open(&folder).unwrap() };
        claims.give(200, &folder.path().join("moved")).unwrap();
        assert_eq!(claims.owner(200), None);
        assert_eq!(Vec::from_iter(claims.oldest_first(200..203)), [201, 202, 200]);
    }

    #[test]
    fn ports_avoid_those_of_outgoing_connections_wherever_the_system_puts_them() {
        assert_eq!(usable_blocks("32768\t60999\n"), 160..512);
        assert_eq!(usable_blocks("16384\t32767\n"), 512..1024);
        assert_eq!(usable_blocks("1024\t65535\n"), BLOCKS);
    }
}
