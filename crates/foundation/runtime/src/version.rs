//! The cluster version, which says what every process may send and write.
//!
//! Each build of Weir runs at a range of cluster versions. A cluster is at one, which the operator raises once every
//! machine runs a build that has the next. Until then nothing that is new in it is used, so any machine can go back.
//!
//! To change a format that has been released, first raise [`ClusterVersion::NEWEST`], once in each release. Then:
//!
//! | what is new | how it waits for version 4 |
//! | --- | --- |
//! | a command or a query | `log::Merge = 70 since 4` in the catalog's list. Send it only if `Meta::version` allows |
//! | a field of a command or of the catalog | `#[serde(default)]`. Applying ignores it, and leaves it at its default, while `catalog.plan.version` is lower |
//! | a field of a reply or a message | `#[serde(default)]`. Older builds skip it |
//! | a variant, or a file's format | readers know it at once. Writers use it only if `Meta::version` allows |
//!
//! A job's program may stay on an older build, back to [`ClusterVersion::OLDEST_PEER`]. So a reply to what it asks gains
//! no variant: add another command instead.
//!
//! [`ClusterVersion::REHEARSAL`] has one of each kind, and so is the example to follow.

use std::fmt;
use std::hint::black_box;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// Counts the releases that have changed a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of a cluster which was converted from a release without versions.
    pub const FIRST: ClusterVersion = ClusterVersion(1);
    /// That of 0.3.0.
    pub const SECOND: ClusterVersion = ClusterVersion(2);
    /// That of commit `2c403a07`, which counts as a release.
    pub const THIRD: ClusterVersion = ClusterVersion(3);
    /// That of 0.4.0.
    pub const FOURTH: ClusterVersion = ClusterVersion(4);
    /// The oldest at which this source runs. Raising it also shuts out the jobs' programs of earlier versions.
    pub const OLDEST: ClusterVersion = ClusterVersion(1);
    /// That of the oldest release whose machines, or whose jobs' programs, can run beside this source.
    pub const OLDEST_PEER: ClusterVersion = ClusterVersion::SECOND;
    /// The newest.
    pub const NEWEST: ClusterVersion = ClusterVersion::FOURTH;
    /// Stands for the next release in tests. It has a command, a message and a format of the log's index that no
    /// ordinary build can read. See `journal/cluster-version.md`.
    pub const REHEARSAL: ClusterVersion = ClusterVersion(1000);

    /// The version that a job's program must have reached, in a cluster at this one.
    ///
    /// A program of 0.2.0 does not tell the bucket what shows a rollback, so version 3 shuts it out.
    pub fn oldest_of_programs(self) -> ClusterVersion {
        if self >= ClusterVersion::THIRD { ClusterVersion::SECOND } else { ClusterVersion::FIRST }
    }
}

impl Default for ClusterVersion {
    fn default() -> ClusterVersion {
        ClusterVersion::FIRST
    }
}

/// The cluster versions at which a build runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first.
    pub oldest: ClusterVersion,
    /// The last.
    pub newest: ClusterVersion,
}

/// A test makes a later or an earlier build by changing this digit in a copy of the program. No option or variable does so.
static STAMP: [u8; 19] = *b"weir-releases-on: 0";

impl Versions {
    /// Those of an ordinary build.
    pub const SOURCE: Versions = Versions { oldest: ClusterVersion::OLDEST, newest: ClusterVersion::NEWEST };
    /// Those of the build that stands for the next release.
    pub const NEXT: Versions = Versions { newest: ClusterVersion::REHEARSAL, ..Versions::SOURCE };
    /// Those of the build that stands for a release which has left this one's behind.
    pub const DISTANT: Versions = Versions { oldest: ClusterVersion::REHEARSAL, ..Versions::NEXT };

    /// Those of this process.
    pub fn own() -> Versions {
        crate::faults::versions().unwrap_or(match black_box(&STAMP).last() {
            Some(b'1') => Versions::NEXT,
            Some(b'2') => Versions::DISTANT,
            Some(b'a') => Versions { newest: ClusterVersion::FIRST, ..Versions::SOURCE },
            Some(b'b') => Versions { newest: ClusterVersion::SECOND, ..Versions::SOURCE },
            _ => Versions::SOURCE,
        })
    }

    /// Those of which a job's program must have one, in a cluster at version `cluster`.
    pub fn of_programs_at(cluster: ClusterVersion) -> Versions {
        Versions { oldest: cluster.oldest_of_programs().max(Versions::own().oldest), newest: cluster }
    }

    /// Whether no process of this build may run beside the present one. What it has stored still opens.
    pub fn is_obsolete(self) -> bool {
        self.newest < ClusterVersion::OLDEST_PEER.min(Versions::own().newest)
    }

    /// Whether two builds can talk to each other.
    pub fn overlap(self, other: Versions) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }

    /// Fails unless a machine with this build can be part of a cluster at version `cluster`.
    pub fn check(self, cluster: ClusterVersion) -> Result<(), WrongVersion> {
        (self.oldest..=self.newest).contains(&cluster).then_some(()).ok_or(WrongVersion { build: self, cluster })
    }
}

/// A build does not run at the cluster's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the cluster is at version {cluster}, and this build of Weir runs at {build}. Nothing was changed. {}",
    if *cluster > build.newest {
        "A cluster cannot go back once its version has been raised: install the newer release again"
    } else {
        "Upgrade to a release in between first, and run `weir raise-version`"
    }
)]
pub struct WrongVersion {
    /// What the build has.
    pub build: Versions,
    /// What the cluster has.
    pub cluster: ClusterVersion,
}

/// Makes whatever holds it unreadable to a build that lacks [`ClusterVersion::REHEARSAL`], as a new variant would be.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rehearsal;

impl<'de> Deserialize<'de> for Rehearsal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Rehearsal, D::Error> {
        std::marker::PhantomData::<()>::deserialize(deserializer)?;
        Versions::own().check(ClusterVersion::REHEARSAL).map(|()| Rehearsal).map_err(D::Error::custom)
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "cluster versions {} to {}", self.oldest, self.newest)
    }
}

/// Reads what a build has printed. Those of every release must be able to.
impl FromStr for Versions {
    type Err = ();

    fn from_str(text: &str) -> Result<Versions, ()> {
        let (oldest, newest) = text.strip_prefix("cluster versions ").and_then(|it| it.split_once(" to ")).ok_or(())?;
        let version = |number: &str| number.parse().map(ClusterVersion).map_err(drop);
        Ok(Versions { oldest: version(oldest)?, newest: version(newest)? })
    }
}
