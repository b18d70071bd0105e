//! Lets a machine tell its running processes that a listener has moved, as a change in DNS would.
//!
//! The machine keeps a list in memory, with an old and a new address on each line. Each new connection looks there.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};

use crate::Address;

static OWN_LIST: OnceLock<String> = OnceLock::new();

/// A machine's list. This process follows it, and so does any that is given its [path](Redirections::path).
pub struct Redirections(File);

impl Redirections {
    /// The environment variable that carries the path.
    pub const VARIABLE: &str = "WEIR_REDIRECTIONS";

    /// An empty list. A process makes only one.
    pub fn new() -> io::Result<Redirections> {
        let list = Redirections(memfd_create("redirections", MemfdFlags::CLOEXEC)?.into());
        _ = OWN_LIST.set(list.path());
        Ok(list)
    }

    /// Where other processes can read it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// From now on, a connection for `old` goes to `new`. That must not be an address that another listener has left.
    pub fn add(&self, old: &Address, new: &Address) -> io::Result<()> {
        if ![old, new].contains(&&follow(&fs::read_to_string(self.path())?, new)) {
            return Err(io::Error::other(format!("{new} was another's address, so restart this machine")));
        }
        (&self.0).write_all(format!("{old} {new}\n").as_bytes())
    }
}

/// Where what listened on `address` is now.
pub(super) fn resolve(address: &Address) -> Address {
    let path = OWN_LIST.get().cloned().or_else(|| std::env::var(Redirections::VARIABLE).ok());
    follow(&path.and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default(), address)
}

fn follow(list: &str, address: &Address) -> Address {
    let moves = list.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')?.split_once(' '));
    let last = moves.fold(address.to_string(), |at, (old, new)| if at == old { new.to_owned() } else { at });
    last.parse().unwrap_or_else(|_| address.clone())
}
