//! What is said to a store, and what it answers.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_catalog::extents::{CopyId, ExtentId};
use weir_catalog::sessions::{ClusterId, SessionId};
use weir_runtime::rpc::{Client, Realm, Service};
use weir_runtime::{Address, Host};

use crate::blocks::{PIECE_BLOCKS, STORED_BYTES};

pub(crate) struct StoreService;

impl Service for StoreService {
    const TAG: [u8; 4] = *b"sto3";
    const LARGEST_MESSAGE: usize = PIECE_BLOCKS as usize * STORED_BYTES + (64 << 10);
    type Request = Request;
    type Reply = Reply;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// The payload is the blocks, perhaps [without the padding](crate::blocks::without_padding) of the last.
    Append { append: Append, signature: u64 },
    /// At most [`PIECE_BLOCKS`] in all.
    Read(Vec<(CopyId, Range<u64>)>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    /// The session on which the copy was placed. A later one may have lost the blocks before these.
    pub(crate) session: SessionId,
    pub(crate) extent: ExtentId,
    pub(crate) copy: CopyId,
    pub(crate) first_block: u64,
    /// Whether these blocks, and all before them, must be durable before the reply.
    pub(crate) sync: bool,
}

impl Append {
    /// Shows that a member of the cluster sent exactly this. A stray or damaged request must not make a file:
    /// one of a copy that was never allocated would look like lost metadata, and stop the store for good.
    pub(crate) fn signature(&self, cluster: ClusterId) -> u64 {
        let words = [self.session.0, self.extent.0, self.copy.0, self.first_block, u64::from(self.sync)];
        SipHasher13::new_with_key(&cluster.0.to_be_bytes()).hash(words.map(u64::to_le_bytes).as_flattened())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// What became of each range. The payload is those that were read, back to back and not yet verified.
    Read(Vec<Result<(), Unread>>),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unread {
    /// The file is absent, or too short.
    Absent,
    /// The disk failed, and may do better next time.
    Failed,
}

impl From<std::io::Error> for Unread {
    fn from(error: std::io::Error) -> Unread {
        match error.kind() {
            std::io::ErrorKind::NotFound | std::io::ErrorKind::UnexpectedEof => Unread::Absent,
            _ => Unread::Failed,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the copy takes no more blocks")]
    Closed,
    #[error("the request is malformed, or was damaged on its way")]
    Malformed,
    #[error("its disk is full")]
    Full,
    #[error("its disk failed: {0}")]
    Disk(String),
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Refusal {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Refusal::Full,
            _ => Refusal::Disk(error.to_string()),
        }
    }
}

/// Whether a store answers at `address`. One listens only after it has told the catalog of its start.
pub async fn answers(host: &Host, realm: Realm, address: Address, patience: Duration) -> bool {
    let client = Client::<StoreService>::new(host, realm, address);
    client.call(&Request::Read(Vec::new()), Vec::new(), patience).await.is_ok()
}

/// Names all that stores are sent, and answer.
pub fn show_formats(sampler: &mut impl weir_runtime::Sampler) {
    sampler.service::<StoreService>("a store");
}
