//! Pipelines, workers, barriers and the coordinator.
//!
//! A job is written against [`Pipeline`]. Every worker ([`work`]) builds the whole of it, and runs it for one
//! share of the keys and of the sources' partitions. The coordinator ([`coordinate`]) injects a numbered
//! barrier every interval. As it passes, each worker saves its offsets and its state, and pre-commits its
//! output. When all have, the checkpoint is complete, and only then is the output committed.

// The derive calls this crate by the name under which jobs know it.
extern crate self as weir;

mod checkpoint;
pub mod connections;
mod coordinator;
mod dataflow;
mod exchange;
mod formats;
pub mod import;
mod layout;
mod link;
mod owners;
mod pipeline;
mod protocol;
pub mod report;
mod resuming;
mod settings;
pub mod stored;
mod time;
mod waiver;
mod worker;

#[doc(hidden)]
pub use self::resuming::Replays;
pub use checkpoint::{Offsets, Transaction};
pub use connections::Connections;
pub use coordinator::coordinate;
pub use exchange::QueueBound;
pub use formats::show_formats;
#[doc(hidden)]
pub use layout::{drop_option, dropped_name};
#[doc(hidden)]
pub use owners::Owners;
pub use pipeline::{
    Appended, Archive, Broadcast, Commit, Current, Destination, Edition, Either, Emitter, Entries, HeapSize, Interrupt,
    Job, Keyed, Operator, OrderedMap, Output, Partitions, Pipeline, Reader, Recovery, Replica, Setup, SideOutput, Sink,
    Skip, Source, Spilling, SpillingBroadcast, SpillingReplica, State, Stream,
};
#[doc(hidden)]
pub use pipeline::{BatchOperator, BatchOutput, BatchSetup, Common, Keys, Maps, Names, Sweep};
#[doc(hidden)]
pub use settings::CarrierSlot;
pub use settings::{Environment, ProgramId, Settings};
pub use time::{Arrival, Expiring, Rejected, Timed, Timers, Watermarks, Window, Windows};
#[doc(hidden)]
pub use waiver::Waiver;
pub use weir_catalog::log::Hazard;
#[doc(hidden)]
pub use weir_state::derived;
pub use weir_state::{Data, Key, Name, ObjectError, Objects, Opaque};
#[doc(hidden)]
pub use worker::parse_as_every_message;
pub use worker::work;
