use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// Whose room in the catalog a producer or a group's offset takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserId(u64);

impl UserId {
    /// The cluster's machines, or everybody if the cluster is open.
    pub const TRUSTED: UserId = UserId(0);

    /// Only administrators name users, so nobody can look for a name that collides.
    pub fn named(name: &str) -> UserId {
        UserId(SipHasher13::new().hash(name.as_bytes()).max(1))
    }
}
