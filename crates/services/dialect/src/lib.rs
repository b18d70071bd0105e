//! PostgreSQL's meaning of SQL, as DataFusion plans. A query gets PostgreSQL's answer or an error, never another answer.
//!
//! [`bind`] makes a plan of what [`parse`] has read, [`prepare`] readies it to run in a [`session`], and [`to_text`] writes its results. The plan calls
//! only what is in the table of [`Signatures`], each of which the tests compare with a real PostgreSQL. DataFusion scans,
//! joins, groups and sorts; what a value means is decided here.

mod aggregate;
mod ambient;
mod array;
mod binder;
mod call;
mod catalog;
mod error;
mod execution;
mod float;
mod formula;
mod held;
mod integer;
mod json;
mod kernel;
mod numeric;
mod optimizer;
mod order;
mod parse;
mod plain;
mod resolve;
mod signatures;
mod stored_kernels;
mod text;
mod time;
mod type_name;
mod typed;
mod types;

pub use self::aggregate::is_distinct;
pub use self::array::Items;
pub use self::binder::{Bound, Context, bind, native_type, value_of_only_row};
pub use self::binder::{kept_plan, plan_runs_with, recursive_plans};
pub use self::call::NOW;
pub use self::catalog::{Catalog, CatalogFunction, Found, Stability};
pub use self::error::{Result, SqlError, SqlState};
pub use self::execution::{Limits, MOST_KEYS, Part, Room, Source, scan};
pub use self::formula::{Formula, StoredType};
pub use self::kernel::{Argument, Input, IntoKernel, Kernel, MAX_TEXT_BYTES, Output, with_batches_within};
pub use self::numeric::{Numeric, constrain};
pub use self::optimizer::{nested_subqueries, planning_session, prepare, session};
pub use self::parse::{parse, refusal};
pub use self::signatures::{Coercion, Form, Signature, Signatures};
pub use self::text::quote_identifier;
pub use self::time::{writer_in_zone, zone_name};
pub use self::type_name::{Reg, TypeName};
pub use self::typed::{from_own_text, from_text, jsonb_within, to_text};
pub use self::types::{Date, Declared, Interval, Time, Timestamp, TimestampTz, Type};

/// Begins the name of the column in which a plan numbers the copies of a row, for `EXCEPT ALL` and `INTERSECT ALL`.
pub const COPY_NUMBER: &str = "copy_number";
