//! Keys and values as bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::StateError;

/// Appends `value` to `out`.
#[inline]
pub fn encode<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    if let Err(error) = postcard::serialize_with_flavor(value, Append(out)) {
        panic!("{} cannot be kept as state: {error}", std::any::type_name::<T>());
    }
}

/// Takes a value from the front of `bytes`.
#[inline]
pub fn decode<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, StateError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(wrong_type::<T>)?;
    *bytes = rest;
    Ok(value)
}

/// Checks that nothing was left over after values of type `T`, as it would be if they were written as another.
pub fn expect_end<T>(rest: &[u8]) -> Result<(), StateError> {
    if rest.is_empty() { Ok(()) } else { Err(wrong_type::<T>(postcard::Error::DeserializeBadEncoding)) }
}

fn wrong_type<T>(cause: postcard::Error) -> StateError {
    StateError::WrongType { type_name: std::any::type_name::<T>(), cause }
}

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
