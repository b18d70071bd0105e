//! The replicated state machine that says what is committed.
//!
//! Bulk bytes lie in extents on the stores. The [`Catalog`] holds the little that gives them meaning, and
//! every voter computes the same one by applying the same [`Command`]s in the same order. It does no I/O,
//! and reads no clock but the one that comes with each command.

pub mod backups;
pub mod changes;
pub mod counter;
mod envelope;
mod events;
pub mod extents;
#[cfg(test)]
mod fixture;
pub mod health;
pub mod incarnations;
pub mod intents;
pub mod job;
pub mod jobs;
pub mod ledger;
pub mod log;
mod operations;
mod paged;
pub mod pieces;
pub mod plan;
pub mod references;
pub mod sessions;
pub mod settings;
mod stored;
pub mod timelines;
mod token;
pub mod versions;

use serde::{Deserialize, Serialize};

pub use envelope::{InJob, Numbered};
pub use events::Event;
pub use operations::{AnyCommand, AnyQuery, Command, Context, JobCommand, JobQuery, Query, show_formats};
pub use token::{Token, TokenRange, Tokenizer};

/// All of a cluster's metadata.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "stored::StoredCatalog", into = "stored::StoredCatalog")]
pub struct Catalog {
    /// What is needed to apply each command once.
    pub history: changes::History,
    /// The processes that have joined.
    pub sessions: sessions::Sessions,
    /// The machines that are silent or slow.
    pub health: health::Verdicts,
    /// Where bulk bytes lie, and who needs them.
    pub extents: extents::Extents,
    /// Topics, offsets and producers.
    pub log: log::Log,
    /// Each job's checkpoints, tables and epochs.
    pub jobs: jobs::Jobs,
    /// The version of all jobs' tables, and which earlier versions are still read.
    pub readers: ledger::Readers,
    /// The machines and the settings that operators want.
    pub plan: plan::Plan,
    /// How many times it has been incremented.
    counter: u64,
    /// Which numbers were passed over after losses, and whether the voters run from copies of their folders.
    pub incarnations: incarnations::Incarnations,
    /// Which backup is running, and whether a final one has closed the cluster.
    pub backups: backups::Backups,
    /// How often the settings have been written.
    settings_version: u64,
    /// The field that is new in the version which stands for the next release.
    rehearsals: u64,
}

impl Catalog {
    /// Whether work on many extents is under way. Each [tick](changes::Change::Tick) does a little, so more should come.
    pub fn has_deferred_work(&self) -> bool {
        self.extents.is_reviewing() || self.extents.is_releasing_spared() || self.log.is_releasing()
    }
}
