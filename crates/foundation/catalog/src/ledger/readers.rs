//! The versions that readers of the ledger use, and the extents that are kept for them.
//!
//! One version counts the changes to the tables of all jobs, so one pin keeps all that a query may read.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;

use crate::extents::ExtentId;
use crate::sessions::SessionId;
use crate::{Catalog, Command, Context};

/// Counts the changes to the ledger that a reader can see: new tables, epochs, names and merges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// The part of the ledger that all jobs share.
#[derive(Clone, Debug)]
pub struct Readers {
    /// Grows with every change that a reader can see.
    pub(super) version: Version,
    pub(super) pins: BTreeMap<(SessionId, u64), Version>,
    /// Extents to release, each with the first version that does not need it.
    pub(super) retired: VecDeque<(Version, ExtentId)>,
    pub(super) last_retirement: Version,
}

impl Default for Readers {
    fn default() -> Readers {
        Readers { version: Version(1), pins: BTreeMap::new(), retired: VecDeque::new(), last_retirement: Version(0) }
    }
}

impl Readers {
    pub(crate) fn next_version(&mut self) -> Version {
        self.version.0 += 1;
        self.version
    }

    /// Takes over a table's reference to `extent`, which the current version does not need.
    pub(super) fn retire(&mut self, extent: ExtentId) {
        self.retired.push_back((self.version, extent));
        self.last_retirement = self.version;
    }

    /// Each extent, as often as it is retained for the readers of earlier versions.
    pub(crate) fn references(&self) -> impl Iterator<Item = ExtentId> {
        self.retired.iter().map(|(_, extent)| *extent)
    }
}

impl Catalog {
    /// Takes over the `references` of a job that is gone, for the readers that still have its tables.
    pub(crate) fn retire_all(&mut self, references: impl Iterator<Item = ExtentId>) {
        self.readers.next_version();
        references.for_each(|extent| self.readers.retire(extent));
        release_retired(self);
    }
}

/// Releases the retired extents that no reader can still ask for.
pub(super) fn release_retired(Catalog { readers, extents, sessions, .. }: &mut Catalog) {
    readers.pins.retain(|(session, _), _| !sessions.has_ended(*session));
    let oldest_pin = readers.pins.values().min().filter(|_| !planted("ledger-ignores-pins"));
    let needed = oldest_pin.copied().unwrap_or(readers.version);
    while let Some((_, extent)) = readers.retired.pop_front_if(|(version, _)| *version <= needed) {
        extents.release(extent);
    }
}

/// Keeps the files of a version and of all later ones, until the pin moves on or its session ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    /// Tells apart the readers of one session.
    pub reader: u64,
    /// The oldest version that the reader uses. A new reader pins 0 before it asks for its first view.
    pub version: Version,
}

impl Command for Pin {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        let pin = catalog.readers.pins.entry((context.session, self.reader)).or_default();
        *pin = self.version.max(*pin);
        release_retired(catalog);
    }
}

/// Removes the [`Pin`] of a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unpin {
    /// As in [`Pin`].
    pub reader: u64,
}

impl Command for Unpin {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        catalog.readers.pins.remove(&(context.session, self.reader));
        release_retired(catalog);
    }
}
