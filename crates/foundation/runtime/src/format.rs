//! Versions of what Weir writes and sends. `docs/changing.md` lists them.

use std::fmt::Display;

use crate::faults::{planted, reached};
use crate::version::{ClusterVersion, Versions};

/// The version of a format that is new in [`ClusterVersion::REHEARSAL`].
const REHEARSED: u32 = 255;

/// One kind of file or message, and the versions of it that this build reads.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// What it is, as the subject of a sentence.
    pub name: &'static str,
    /// The oldest that it reads. Whatever a release has written must stay readable.
    pub oldest: u32,
    /// The newest. Raise it with every change that an older build would misread.
    pub version: u32,
}

/// Something is intact, but in a format that this build does not know. It must never be taken for damage.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{name} has format {found}, and this build of Weir knows only {known}. Nothing was changed or deleted. \
     Run the version of Weir that wrote it",
    name = format.name,
    known = format.known()
)]
pub struct UnknownFormat {
    format: Format,
    found: String,
}

impl Format {
    /// The version that was `found`, if this build reads it.
    pub fn check(self, found: impl Display) -> Result<u32, UnknownFormat> {
        let found = found.to_string();
        let rehearsed = Versions::own().check(ClusterVersion::REHEARSAL).map(|()| REHEARSED);
        let known = (self.oldest..=self.version).chain(rehearsed).find(|version| version.to_string() == found);
        known.ok_or(UnknownFormat { format: self, found })
    }

    /// The version to write in a cluster at version `cluster`, so that every machine can read it.
    pub fn written_at(self, cluster: ClusterVersion) -> u32 {
        let is_allowed = cluster >= ClusterVersion::REHEARSAL || planted("newer-file-is-written-early");
        if is_allowed && Versions::own().check(ClusterVersion::REHEARSAL).is_ok() {
            reached("newer-file-is-written");
            tracing::info!("writing {} in format {REHEARSED}", self.name);
            return REHEARSED;
        }
        self.version
    }

    fn known(self) -> String {
        let Format { oldest, version, .. } = self;
        if oldest == version { format!("format {version}") } else { format!("formats {oldest} to {version}") }
    }
}
