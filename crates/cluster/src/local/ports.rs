//! Finds loopback ports for a new local cluster, and keeps other clusters off them while it is down.
//!
//! The ports lie below those that Linux hands to outgoing connections. Each block of them is claimed by a symbolic
//! link to the cluster's folder, so a claim lapses when the folder is deleted.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const BLOCK_PORTS: u32 = 64;
/// Ports 10,240 to 32,767.
const BLOCKS: Range<u32> = 160..512;

/// Claims `count` consecutive ports for the cluster in `dir`, and returns the first.
pub(super) fn claim(dir: &Path, count: u32) -> Result<u16> {
    let claims = PathBuf::from(format!("/tmp/weir-ports-{}", rustix::process::getuid().as_raw()));
    fs::create_dir_all(&claims).with_context(|| format!("cannot create {}", claims.display()))?;
    let lock = File::open(&claims)?;
    lock.lock()?;

    let link = |block: u32| claims.join((block * BLOCK_PORTS).to_string());
    let is_unclaimed = |block| !link(block).canonicalize().is_ok_and(|owner| owner != dir);
    // A random start makes it rare that clients of a deleted cluster reach a new one.
    let start = rand::random_range(BLOCKS);
    let blocks = (start..BLOCKS.end)
        .chain(BLOCKS.start..start)
        .map(|first| first..first + count.div_ceil(BLOCK_PORTS))
        .find(|run| run.end <= BLOCKS.end && run.clone().all(|block| is_unclaimed(block) && is_unused(block)))
        .with_context(|| {
            format!("there are no {count} free ports in a row: delete some clusters, or use fewer workers")
        })?;

    for block in blocks.clone() {
        if link(block).is_symlink() {
            fs::remove_file(link(block))?;
        }
        std::os::unix::fs::symlink(dir, link(block))?;
    }
    Ok((blocks.start * BLOCK_PORTS) as u16)
}

fn is_unused(block: u32) -> bool {
    let mut ports = block * BLOCK_PORTS..(block + 1) * BLOCK_PORTS;
    ports.all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port as u16)).is_ok())
}
