//! Versions of what Weir writes and sends. `docs/changing.md` lists them.

use std::fmt::Display;

/// One kind of file or message, and the version of it that this build reads and writes.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    /// What it is, as the subject of a sentence.
    pub name: &'static str,
    /// Raise it with every change that an older build would misread.
    pub version: u32,
}

/// Something is intact, but in a format that this build does not know. It must never be taken for damage.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{name} has format {found}, and this build of Weir knows only format {known}. Nothing was changed or deleted. \
     Run the version of Weir that wrote it",
    name = format.name,
    known = format.version
)]
pub struct UnknownFormat {
    format: Format,
    found: String,
}

impl Format {
    /// Fails unless `found` is this build's version.
    pub fn check(self, found: impl Display) -> Result<(), UnknownFormat> {
        let found = found.to_string();
        if found == self.version.to_string() { Ok(()) } else { Err(UnknownFormat { format: self, found }) }
    }
}
