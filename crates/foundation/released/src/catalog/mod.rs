pub mod changes;
pub mod counter;
mod events;
pub mod extents;

pub mod health;
pub mod intents;
pub mod job;
pub mod ledger;
pub mod log;
mod operations;
pub mod plan;
pub mod sessions;
pub mod settings;
pub mod timelines;

use serde::{Deserialize, Serialize};

pub use events::*;
pub use operations::*;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub history: changes::History,
    pub sessions: sessions::Sessions,
    pub health: health::Verdicts,
    pub extents: extents::Extents,
    pub log: log::Log,
    pub ledger: ledger::Ledger,
    pub job: job::Job,
    pub plan: plan::Plan,
    pub counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}
