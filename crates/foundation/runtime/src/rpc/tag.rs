//! The first bytes of every message, which say what it is, in which version, and of which cluster.

use std::cell::Cell;

use bytes::Buf;

use super::Realm;
use crate::faults::reached;

/// Where a message comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// This cluster, in this version of the protocol.
    Ours,
    /// This cluster, in another.
    OtherVersion,
    /// Anything else.
    Stranger,
}

thread_local! {
    static REFUSALS: Cell<u64> = const { Cell::new(0) };
}

/// Takes the tag and the realm from the front of `frame`. Another version is reported in the log.
pub fn origin(tag: [u8; 4], realm: Realm, frame: &mut impl Buf) -> Origin {
    let (Ok(found), Ok(found_realm)) = (frame.try_get_u32(), frame.try_get_u64()) else { return Origin::Stranger };
    let found = found.to_be_bytes();
    if found[..3] != tag[..3] || found_realm != realm.mark() {
        return Origin::Stranger;
    }
    if found == tag {
        return Origin::Ours;
    }
    reached("message-of-another-version");
    REFUSALS.set(REFUSALS.get() + 1);
    // The other side keeps trying.
    if REFUSALS.get().is_power_of_two() {
        tracing::error!(
            "another process of this cluster speaks {}, and this one {}, so they refuse each other's messages. Run \
             one version of Weir on every machine, for the job's program and for commands",
            found.escape_ascii(),
            tag.escape_ascii()
        );
    }
    Origin::OtherVersion
}
