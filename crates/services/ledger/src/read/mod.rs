//! The side of the ledger that queries use.

mod chain;
mod decoder;
mod indexes;
mod layers;
mod lookup;
mod plan;
mod reader;
mod relation;
mod snapshot;
mod view;
mod warming;

pub use decoder::Decoder;
pub(crate) use decoder::time_at;
pub(crate) use layers::{Input, Layer, Role, first_rows};
pub use plan::{Piece, Slices};
pub(crate) use plan::{Selection, Stream, plan_piece};
pub use reader::Reader;
pub use relation::Relation;
pub use snapshot::{EpochFilter, Scan, Snapshot};
pub(crate) use view::{TableView, View, record_columns};
