//! The first bytes of every message, which say what it is, of which cluster, and at which cluster versions its sender runs.

use std::cell::Cell;

use bytes::{Buf, BufMut};

use super::Realm;
use crate::faults::reached;
use crate::version::{ClusterVersion, Versions};

/// The tag, the realm, and two versions.
pub const GREETING_BYTES: usize = 4 + 8 + 2 + 2;

/// Where a message comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// This cluster, from a build that shares a cluster version with this one.
    Ours,
    /// This cluster, from another build.
    OtherVersion,
    /// Anything else.
    Stranger,
}

thread_local! {
    static REFUSALS: Cell<u64> = const { Cell::new(0) };
}

/// Begins a message.
pub fn greet(tag: [u8; 4], realm: Realm, message: &mut Vec<u8>) {
    let Versions { oldest, newest } = Versions::own();
    message.put_slice(&tag);
    message.put_u64(realm.mark());
    message.put_u16(oldest.0);
    message.put_u16(newest.0);
}

/// Takes what [`greet`] has put at the front of `frame`. Another version is reported in the log.
pub fn origin(tag: [u8; 4], realm: Realm, frame: &mut impl Buf) -> Origin {
    let (Ok(found), Ok(found_realm)) = (frame.try_get_u32(), frame.try_get_u64()) else { return Origin::Stranger };
    let found = found.to_be_bytes();
    if found[..3] != tag[..3] || found_realm != realm.mark() {
        return Origin::Stranger;
    }
    let mut version = || frame.try_get_u16().ok().filter(|_| found == tag).map(ClusterVersion);
    let theirs = version().zip(version()).map(|(oldest, newest)| Versions { oldest, newest });
    if theirs.is_some_and(|theirs| theirs.overlap(Versions::own())) {
        return Origin::Ours;
    }
    reached("message-of-another-version");
    REFUSALS.set(REFUSALS.get() + 1);
    // The other side keeps trying.
    if REFUSALS.get().is_power_of_two() {
        let name =
            |tag: [u8; 4], versions: Versions| theirs.map_or(tag.escape_ascii().to_string(), |_| versions.to_string());
        tracing::error!(
            "another process of this cluster speaks {}, and this one {}, so they refuse each other's messages. See \
             \"Upgrading Weir\" in docs/changing.md",
            name(found, theirs.unwrap_or_default()),
            name(tag, Versions::own())
        );
    }
    Origin::OtherVersion
}
