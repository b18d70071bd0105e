//! The formats of earlier releases, and their conversion to today's.
//!
//! A voter's journal holds a snapshot and the commands since, so reading an old one takes what those commands meant
//! then. `catalog/` is therefore the catalog of the release `b3f16ceb`, cut down to decoding and applying. **It never
//! changes**, not even to fix a bug: a voter that replays a command must get what the old voters got. `convert.rs` turns
//! its state into today's, and changes whenever today's types do.

#[allow(missing_docs, clippy::all, reason = "it is frozen")]
pub mod catalog;
mod convert;
mod tree;

use weir_catalog::Catalog;

pub use tree::Tree;

/// The catalog of `b3f16ceb`, for as long as a voter's log has only entries of that release.
#[derive(Default)]
pub struct ReleasedCatalog(catalog::Catalog);

impl ReleasedCatalog {
    /// Reads a snapshot of that release.
    pub fn restore(snapshot: &[u8]) -> postcard::Result<ReleasedCatalog> {
        postcard::from_bytes(snapshot).map(ReleasedCatalog)
    }

    /// Whether that release encoded this change. Its first byte is a small number, and that of a tagged value is not.
    pub fn is_its_change(change: &[u8]) -> bool {
        change.first().is_some_and(u8::is_ascii)
    }

    /// Applies the change at `index` of the log, as that release did.
    pub fn apply(&mut self, index: u64, stamp_ms: i64, running_ms: u64, change: &[u8]) -> postcard::Result<()> {
        self.0.pass_time_to(running_ms);
        self.0.apply(index, stamp_ms, postcard::from_bytes(change)?);
        Ok(())
    }

    /// The same state in today's types. It depends on nothing else, so every voter gets the same.
    pub fn convert(&self) -> Catalog {
        convert::catalog(&self.0)
    }
}
