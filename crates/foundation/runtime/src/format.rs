//! Versions of what Weir writes and sends. `docs/changing.md` lists them.

use std::fmt::Display;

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
        let known = (self.oldest..=self.version).find(|version| version.to_string() == found);
        known.ok_or(UnknownFormat { format: self, found })
    }

    fn known(self) -> String {
        let Format { oldest, version, .. } = self;
        if oldest == version { format!("format {version}") } else { format!("formats {oldest} to {version}") }
    }
}
