//! Where the ledger's new files are merged.
//!
//! The zone of one ledger node has that turn for an hour. Each new extent of the ledger gets a copy there, and merges go
//! to the zone that has most of their files. So they read next to nothing from another. Nothing rests on this choice.

use siphasher::sip::SipHasher13;

use crate::Catalog;
use crate::sessions::{Role, Session};

const TURN_MS: u64 = 3600 * 1000;

impl Catalog {
    /// It stays the same while other nodes come and go.
    pub(super) fn merging_node(&self) -> Option<&Session> {
        let hasher = SipHasher13::new_with_keys(self.history.running_ms() / TURN_MS, 0);
        self.sessions.up(Role::Ledger).max_by_key(|it| (it.is_fit(), hasher.hash(it.node.machine.as_bytes())))
    }
}
