//! Integers and serde values as bit-packed columns.
//!
//! [`pack`] and [`unpack`] code one column of integers. A [`Packer`] splits values of any serde type into such columns, one
//! for each field, and an [`Unpacker`] puts them together again. A field that is constant, counts up or stays within a small
//! range then takes a few bits or none.
//!
//! ```
//! let readings = Vec::from_iter((0..1000).map(|offset| (offset, 1_798_761_600u32, offset % 2 == 0)));
//! let mut bytes = Vec::new();
//! weir_packed::pack_values(&readings, &mut bytes)?;
//! assert!(bytes.len() < 200);
//! assert_eq!(weir_packed::unpack_values::<(i64, u32, bool)>(&mut &bytes[..])?, readings);
//! # Ok::<(), weir_packed::Error>(())
//! ```
//!
//! Both formats are stored, so whatever a release has written must stay readable. Neither has a checksum. Damaged bytes
//! give an error or other values, and never a panic. Three bytes hold at most 512 integers.

mod bits;
mod deserializer;
mod dictionary;
mod integers;
mod layout;
mod multiples;
mod packer;
mod plan;
mod prefetch;
mod serializer;
mod stack;
#[cfg(test)]
mod tests;
mod texts;
mod unpacker;
mod varint;
mod vectors;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::dictionary::Dictionary;
pub use self::integers::{pack, unpack, unpack_part};
pub use self::multiples::Multiples;
pub use self::packer::Packer;
pub use self::prefetch::{prefetch, prefetch_growth};
pub use self::stack::StackLimit;
pub use self::texts::{ScopedAddress, may_ask_for_text};
pub use self::unpacker::Unpacker;
pub use self::varint::{put_signed, put_varint, take_signed, take_varint};
pub use self::vectors::dispatch;

/// Appends `values` to `out`, as one batch. To pack many batches, keep a [`Packer`].
pub fn pack_values<T: Serialize>(values: impl IntoIterator<Item = T>, out: &mut Vec<u8>) -> Result<(), Error> {
    let mut packer = Packer::default();
    packer.extend(values).map(|()| packer.finish(out))
}

/// Takes one batch from the front of `bytes`. To unpack many, keep an [`Unpacker`].
pub fn unpack_values<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Vec<T>, Error> {
    let (mut unpacker, mut values) = (Unpacker::default(), Vec::new());
    let count = unpacker.load(bytes)?;
    unpacker.take_into(&mut values, count).map(|()| values)
}

/// Why values cannot be written or read. It has no text of its own, so that results stay in registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
// As a single byte, it would make the compiler move the value that it overlaps in odd pieces, by way of the stack.
#[repr(u64)]
pub enum Error {
    /// The bytes stop within a value.
    #[error("the bytes end too soon")]
    Truncated,
    /// The bytes are no value of this type, or the type's own code refused.
    #[error("the value is not valid for its type")]
    Invalid,
    /// The type needs names, tags or lengths that this format does not have.
    #[error("serde's `flatten`, `untagged`, `tag` and `skip_serializing_if` are not supported")]
    Unsupported,
    /// Writing the value would take too much of the stack.
    #[error("the value is nested too deeply")]
    TooDeep,
}

impl serde::ser::Error for Error {
    fn custom<T: std::fmt::Display>(_: T) -> Error {
        Error::Invalid
    }
}

impl serde::de::Error for Error {
    /// A type is given the kind of value that it asks for. So this one has asked for any, and takes no text.
    fn invalid_type(_: serde::de::Unexpected<'_>, _: &dyn serde::de::Expected) -> Error {
        Error::Unsupported
    }

    fn custom<T: std::fmt::Display>(_: T) -> Error {
        Error::Invalid
    }
}

#[inline(always)]
fn narrow<Wide, Narrow: TryFrom<Wide>>(value: Wide) -> Result<Narrow, Error> {
    value.try_into().map_err(|_| Error::Invalid)
}

/// A 128-bit integer as two cells. The second is zero if it fits the first.
#[inline(always)]
pub fn split_wide(value: i128) -> [i64; 2] {
    [value as i64, (value.wrapping_sub((value as i64).into()) >> 64) as i64]
}

/// Undoes [`split_wide`].
#[inline(always)]
pub fn join_wide([low, high]: [i64; 2]) -> i128 {
    (i128::from(high) << 64).wrapping_add(low.into())
}
