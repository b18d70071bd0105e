//! Keyed state, hot in memory and cold in immutable files.
//!
//! A worker owns a few ranges of tokens, which may be others after every restore. It keeps two kinds of state:
//!
//! - A [`Table`] has one value for each key. It is cut into [`Pages`], which stay in memory as far as the [`Budget`] allows.
//! - An [`Archive`] has many, of which few are in use. It lies in sorted runs that are written once and
//!   read on demand, so neither a snapshot nor a restore feels its size.
//!
//! A snapshot of either ends in a small *manifest*. The checkpoint that keeps a manifest must reference its
//! `spans()`; nothing here ever deletes anything. To restore, give a new owner the manifests of all the old ones.

// The derive calls this crate by the name under which jobs know it.
extern crate self as weir;

mod archive;
mod data;
mod depot;
mod encoding;
mod index;
mod memory;
mod pages;
pub mod released;
mod schema;
mod storage;
mod table;
mod tokens;

pub use archive::{
    Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, ArchiveSnapshot, ArchiveUsage, BulkWriter, Fetched, Lookup,
    Miss, Name, NameRange, check_archive, check_maps, scan_archive, scan_archive_in_steps, split_name,
};
#[doc(hidden)]
pub use data::derived;
pub use data::{AddedFields, Data, Key, Opaque, Read, Written};
pub use depot::Depot;
pub use encoding::{
    EncodingError, Unfit, Verifier, check_noted, check_type, check_value, decode, encode, needs_seals, seal_entry,
    try_decode,
};
pub use memory::{MemoryFiles, Traffic};
pub use pages::{
    Budget, PageHold, PageId, PageUsage, Pages, PagingCost, Queues, RecordCodec, Residency, Spot, StateFailure, Sweep,
};
pub use schema::{Comparison, Schema, Shape, Traits, echoes, is_traced, may_have_spellings, samples};
pub use storage::{FileWriter, Files, Holds, StateError, Storage};
pub use table::{Entry, Remains, Table, TableManifest, TableSnapshot, Turn, check_table, heap_bytes, scan_table};
pub use tokens::TokenSet;
pub use weir_derive::Data;
pub use weir_store::{Bucket, Haste, ObjectError, Objects, object_name};

/// The encoding of keys and values, of tables' pages, of archives' runs and of their manifests. A checkpoint builds on
/// files of those before it, so its own manifest names this version for all of them.
pub const FORMAT: weir_runtime::Format = weir_runtime::Format { name: "the job's saved state", oldest: 3, version: 5 };
