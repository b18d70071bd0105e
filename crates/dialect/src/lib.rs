//! PostgreSQL's meaning of SQL, as DataFusion plans. A query gets PostgreSQL's answer or an error, never another answer.

mod error;
mod kernel;
mod numeric;
mod signatures;
mod text;
mod time;
mod types;

pub use self::error::{Result, SqlError, SqlState};
pub use self::kernel::{Argument, Input, IntoKernel, Kernel, MAX_TEXT_BYTES, Output};
pub use self::numeric::Numeric;
pub use self::signatures::{Coercion, Form, Signature, Signatures};
pub use self::types::{Date, Interval, Time, Timestamp, TimestampTz, Type};
