//! The servers that replicate the catalog, and their client.
//!
//! A few *voters* ([`serve`]) keep the catalog with Raft. Every other process joins them as a [`Meta`],
//! through which it changes the catalog exactly once, reads it, and waits for it to change.

mod bookmark;
mod client;
mod clocks;
mod crowd;
mod identity;
mod names;
mod outside;
mod prober;
mod protocol;
mod server;
#[cfg(feature = "simulator")]
mod simulated;
mod vitals;
mod voters;

pub use bookmark::{bookmark_name, is_bookmark};
pub use client::{Ended, Meta, Overtaken};
pub use clocks::ClockSetting;
pub use crowd::Crowd;
pub use identity::Identity;
pub use names::{CheckedNames, is_of_another_store, mark_of_store};
pub use prober::probe;
pub use protocol::{Roster, Urgency, VoterStatus, show_formats};
#[cfg(feature = "simulator")]
pub use server::edit_journals;
pub use server::{ServeError, Settings, file_of, format, format_restored, serve, stored_catalog};
#[cfg(feature = "simulator")]
pub use simulated::SimulatedVoters;
pub use vitals::Vitals;
pub use voters::Voters;
