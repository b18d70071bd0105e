use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// Whose a producer is, or whose room in the catalog a group's offset takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UserId(pub u64);

impl UserId {
    /// The cluster's machines, or everybody if the cluster is open.
    pub const TRUSTED: UserId = UserId(0);

    /// Any user. Weir 0.1.0 did not note who had sent a batch.
    pub const UNKNOWN: UserId = UserId(u64::MAX);

    /// Only administrators name users, so nobody can look for a name that collides.
    pub fn named(name: &str) -> UserId {
        UserId(SipHasher13::new().hash(name.as_bytes()).clamp(1, u64::MAX - 1))
    }
}

/// So many users can have a full share each. The catalog must stay small, or it would hold the voters up.
const FULL_SHARES: usize = 8;

/// Among how many users one kind of room in the catalog is divided: all who have the right to take it.
///
/// So only an administrator, by adding users, can make a share smaller. What the others take never does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharers(pub u32);

impl Sharers {
    /// What each of them gets of a `full` share. However many they are, that is at least `least`.
    pub(super) fn share(self, full: usize, least: usize) -> usize {
        (full * FULL_SHARES / FULL_SHARES.max(self.0 as usize)).max(least)
    }
}
