//! `numeric`: exact decimals, each with a scale of its own.

mod storage;
mod value;

pub use self::value::Numeric;
