//! Making sure that what is encoded comes back.
//!
//! Derived code does by its construction. So only a value with a foreign or converted part is ever read back.

use std::any::type_name;

use super::{EncodingError, encode_whole, try_decode, try_encode};
use crate::{Data, Key, Traits, Written};

/// A value that would be lost, or turn into another.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{}{flaw}", whole.map(|whole| format!("in `{whole}`, ")).unwrap_or_default())]
pub struct Unfit {
    flaw: Flaw,
    /// The type that has the flawed part.
    whole: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Flaw {
    #[error(
        "a value of `{0}` does not come back as it was, so a job cannot keep it or send it. Nothing that depends on it was \
         committed. Round and tidy values when they are made, and not as they are written or read. Or let \
         `#[derive(weir::Data)]` save its fields, in place of its serde code. A NaN equals nothing, so a part that has one \
         cannot be checked: keep floats outside `opaque` and `saved_as`, or have `==` compare their `to_bits`"
    )]
    Changed(&'static str),
    #[error(
        "`{0}` does not come back from its serde code, which asks for names or kinds that Weir does not store. Let \
         `#[derive(weir::Data)]` save its fields, or do without serde's `tag`, `untagged`, `flatten` and \
         `skip_serializing_if`. Keep JSON as text"
    )]
    AsksForKinds(&'static str),
    #[error(
        "a key of `{0}` does not come back as it was, since it is compared by a field with `#[weir(cache)]`. Save that field"
    )]
    Key(&'static str),
    #[error(
        "a value of `{0}` is nested too deeply to be saved or sent. Nothing that depends on it was committed. Keep a \
         long chain in a `Vec`"
    )]
    TooDeep(&'static str),
}

impl Unfit {
    /// A `T` could not be written or read back, for this `cause`.
    #[cold]
    pub fn of<T>(cause: EncodingError) -> Unfit {
        let flaw = match cause {
            EncodingError::TooDeep => Flaw::TooDeep(type_name::<T>()),
            EncodingError::Unsupported => Flaw::AsksForKinds(type_name::<T>()),
            EncodingError::Invalid | EncodingError::Truncated => Flaw::Changed(type_name::<T>()),
        };
        Unfit { flaw, whole: None }
    }

    #[cold]
    fn within<T>(self) -> Unfit {
        Unfit { whole: Some(type_name::<T>()), ..self }
    }

    pub(crate) fn asks_for_kinds<T>() -> Unfit {
        Unfit::of::<T>(EncodingError::Unsupported)
    }
}

/// Refuses a type whose foreign part is seen to need more than Weir's bytes have.
pub fn check_type<T: Data>() -> Result<(), Unfit> {
    Traits::of::<T>().flaw.map_or(Ok(()), |flaw| Err(flaw.within::<T>()))
}

/// Makes sure that values of a `T` come back, where that is in any doubt.
///
/// A value that is read as another would make results depend on whether there was a recovery. So none is saved or sent.
pub struct Verifier<T>(Option<Verify<T>>);

type Verify<T> = fn(&T) -> Result<(), Unfit>;

impl<T: Data> Verifier<T> {
    /// For values.
    pub fn of_values() -> Verifier<T> {
        Verifier(Traits::of::<T>().has_own_code.then_some(T::verify_data))
    }

    /// Call this once `values` have been written, which refuses one that is too deep to be compared.
    #[inline]
    pub fn verify<'a>(&self, values: impl IntoIterator<Item = &'a T>) -> Result<(), Unfit> {
        self.0.map_or(Ok(()), |verify| values.into_iter().try_for_each(verify).map_err(Unfit::within::<T>))
    }

    /// Like [`encode`](super::encode).
    ///
    /// # Panics
    /// If `value` does not come back.
    #[inline]
    pub fn encode(&self, value: &T, out: &mut Vec<u8>) {
        encode_whole(value, out);
        self.verify([value]).unwrap_or_else(|unfit| panic!("{unfit}"));
    }
}

impl<K: Key> Verifier<K> {
    /// For keys. One must also be equal to its copy that has lost its caches.
    pub fn of_keys() -> Verifier<K> {
        if Traits::of::<K>().has_cache { Verifier(Some(verify_key)) } else { Verifier::of_values() }
    }
}

impl<K: Key, V: Data> Verifier<(K, V)> {
    /// For records with their keys.
    pub fn of_records() -> Verifier<(K, V)> {
        match Traits::of::<K>().has_cache {
            true => Verifier(Some(|(key, value)| verify_key(key).and_then(|()| V::verify_data(value)))),
            false => Verifier::of_values(),
        }
    }
}

fn verify_key<K: Key>(key: &K) -> Result<(), Unfit> {
    let mut bytes = Vec::new();
    try_encode(&Written::of(key), &mut bytes).map_err(Unfit::of::<K>)?;
    K::verify_data(key)?;
    (try_decode(&mut &bytes[..]).as_ref() == Some(key))
        .then_some(())
        .ok_or(Unfit { flaw: Flaw::Key(type_name::<K>()), whole: None })
}
