//! Where the ledger's new files are merged.
//!
//! One ledger node has that turn for an hour. Each new extent of the ledger gets a copy in its zone, so a merge reads
//! nothing from another. And it fetches a worker's object once for all the tables in it. Nothing rests on this choice.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::sessions::{Role, Session, SessionId};
use crate::{Catalog, Query};

const TURN_MS: u64 = 3600 * 1000;

impl Catalog {
    /// It stays the same while other nodes come and go.
    pub(super) fn merging_node(&self) -> Option<&Session> {
        let hasher = SipHasher13::new_with_keys(self.history.running_ms() / TURN_MS, 0);
        self.sessions.up(Role::Ledger).max_by_key(|it| (it.is_fit(), hasher.hash(it.node.machine.as_bytes())))
    }
}

/// Asks which ledger node has the turn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MergingNode;

impl Query for MergingNode {
    type Reply = Option<SessionId>;

    fn answer(&self, catalog: &Catalog) -> Option<SessionId> {
        catalog.merging_node().map(|session| session.id)
    }
}
