//! What a checkpoint consists of.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::TokenRange;
use weir_catalog::extents::ExtentId;
use weir_catalog::job::{Epoch, Generation};

/// For each source by name, and each of its partitions, the first offset that has not been read.
pub type Offsets = BTreeMap<String, BTreeMap<u32, i64>>;

/// For each source that has one, the [identity](crate::Partitions::identity) of the input that its offsets point into.
pub(crate) type Identities = BTreeMap<String, String>;

/// Names one worker's output to one sink in one epoch. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Transaction {
    /// The attempt at running the job that wrote it.
    pub generation: Generation,
    /// The checkpoint that it belongs to.
    pub epoch: Epoch,
    /// The worker's place in that generation.
    pub writer: u32,
}

/// All that is needed to finish a checkpoint's commits, and to carry on from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub epoch: Epoch,
    pub offsets: Offsets,
    pub identities: Identities,
    /// By the name of their sink.
    pub transactions: BTreeMap<String, Vec<Transaction>>,
    pub state: Vec<StatePart>,
}

/// One worker's share of one piece of state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StatePart {
    /// The operator's name and the state's, joined by a slash.
    pub name: String,
    pub tokens: TokenRange,
    /// Says where the bytes are, in a form that only this kind of state understands.
    pub description: Bytes,
    pub extents: BTreeSet<ExtentId>,
}

/// What one worker adds to a checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WorkerSnapshot {
    pub offsets: Offsets,
    pub transactions: Vec<(String, Transaction)>,
    pub state: Vec<StatePart>,
}

/// Starts an encoded manifest, and names its format.
const FORMAT: &[u8] = b"weir checkpoint 2\n";

impl Manifest {
    pub fn assemble(epoch: Epoch, snapshots: impl IntoIterator<Item = WorkerSnapshot>) -> Manifest {
        let mut manifest = Manifest { epoch, ..Manifest::default() };
        for snapshot in snapshots {
            for (source, offsets) in snapshot.offsets {
                manifest.offsets.entry(source).or_default().extend(offsets);
            }
            for (sink, transaction) in snapshot.transactions {
                manifest.transactions.entry(sink).or_default().push(transaction);
            }
            manifest.state.extend(snapshot.state);
        }
        manifest
    }

    /// The extents that must live for as long as this is the latest checkpoint.
    pub fn extents(&self) -> BTreeSet<ExtentId> {
        self.state.iter().flat_map(|part| &part.extents).copied().collect()
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, FORMAT.to_vec()).expect("a manifest can always be encoded").into()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Manifest> {
        let body = bytes.strip_prefix(FORMAT);
        let body = body.ok_or_else(|| anyhow::anyhow!("another version of Weir wrote it; run that version"))?;
        Ok(postcard::from_bytes(body)?)
    }
}
