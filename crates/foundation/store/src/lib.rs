//! Replicated, checksummed bulk storage.
//!
//! The log, the ledger and snapshots all keep their bytes in *extents*: append-only files with one writer
//! and three copies in different zones. The catalog ([`weir_catalog::extents`]) says which extents exist,
//! how long they are and where they lie. This crate moves the bytes: [`Store`] writes and reads them from
//! any process, and [`serve`] keeps one machine's copies, and repairs, moves, scrubs and deletes them.
//! A [`Bucket`] keeps extents as objects, outside the cluster.
//!
//! ```no_run
//! # async fn example(host: weir_runtime::Host, meta: weir_meta::Meta) -> Result<(), weir_store::ReadError> {
//! let store = weir_store::Store::new(host, meta);
//! let written = store.appender(Default::default()).write(bytes::Bytes::from("a reading")).await;
//! assert_eq!(store.read(written.span.slice(2..9)).await?, "reading");
//! // Unless a command has referenced the extent by now, this deletes it.
//! drop(written.hold);
//! # Ok(()) }
//! ```

pub mod blocks;
mod bucket;
mod client;
mod protocol;
mod server;
#[cfg(feature = "simulator")]
mod simulated;

pub use bucket::{
    Bucket, Haste, ObjectError, Objects, Reader as ObjectReader, Reservation, SWEEP_REST_PER_PAGE, flag_name,
    folder_of, id_in_name, object_name,
};
pub use client::{
    Appender, AppenderOptions, Carried, Carrier, Hold, PROBE, ReadError, Rider, Store, Tally, Written, piggyback,
};
pub use protocol::{answers, show_formats};
pub use server::{Balancing, ServeError, Settings, copy_of_file, file_name, serve};
#[cfg(feature = "simulator")]
pub use simulated::SimulatedCluster;
pub use weir_catalog::extents::{BLOCK_BYTES, ExtentId, Layout, Span};
