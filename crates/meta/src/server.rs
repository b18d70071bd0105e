use std::io;

use serde::{Deserialize, Serialize};
use weir_catalog::sessions::ClusterId;
use weir_runtime::{Address, Host};

/// Which voter of which cluster a process is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The cluster.
    pub cluster: ClusterId,
    /// Where all of its voters listen. Neither their number nor their order may ever change.
    pub voters: Vec<Address>,
    /// This voter's place in that list.
    pub slot: usize,
    /// How much log may pile up before a snapshot replaces it.
    pub compact_after_bytes: u64,
}

impl Settings {
    /// The usual settings for the voter that listens on `voters[slot]`.
    pub fn new(cluster: ClusterId, voters: Vec<Address>, slot: usize) -> Settings {
        Settings { cluster, voters, slot, compact_after_bytes: 4 << 20 }
    }
}

/// Why a voter stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// Its port could not be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(Address, io::Error),
    /// Its folder failed, or is not its own.
    #[error("cannot use the voter's folder: {0}")]
    Disk(#[from] io::Error),
}

/// Makes the host's empty folder that of a founding voter. Do this once for each voter, when the cluster is created.
///
/// Never do it for a voter that has lost its disk: that one is simply served, and catches up from the others.
/// Fails with [`io::ErrorKind::AlreadyExists`] if the folder holds a voter.
pub async fn format(_host: &Host, _settings: &Settings) -> io::Result<()> {
    todo!()
}

/// Runs a voter, until it fails.
pub async fn serve(_host: &Host, _settings: Settings) -> ServeError {
    todo!()
}
