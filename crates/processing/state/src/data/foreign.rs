//! Parts that are saved by code which Weir cannot see. Each value of one is read back and compared before it is saved or sent.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Codec, Data, Read, Written};
use crate::encoding::{are_alike, take, try_encode};
use crate::schema::{Describer, Schema, trace};
use crate::{EncodingError, Unfit};

/// Makes [`Data`] of another crate's type, which its serde code saves. On a field, `#[weir(opaque)]` does the same.
///
/// Each value is read back before it is saved or sent. The job stops unless the copy is equal, and is written with the same
/// bytes. So whatever `==` overlooks and serde leaves out is lost in a crash. A state that has such a part needs a declared
/// version before another program can take it over.
///
/// ```
/// # use std::cell::Cell;
/// # use weir_state as weir;
/// #[derive(weir::Data)]
/// struct Visits {
///     counts: Vec<weir::Opaque<Cell<u32>>>,
///     #[weir(opaque)]
///     total: Cell<u32>,
/// }
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Opaque<T>(pub T);

impl<T> Deref for Opaque<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Opaque<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Serialize + DeserializeOwned + Comparable + 'static> Data for Opaque<T> {
    fn describe_data(types: &mut Describer) -> Schema {
        <Checked<Serde, 0> as Codec<T>>::describe(types)
    }

    fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
        this.0.serialize(out)
    }

    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        T::deserialize(input).map(Opaque)
    }

    fn verify_data(this: &Self) -> Result<(), Unfit> {
        Checked::<Serde, 0>::verify(&this.0)
    }
}

#[diagnostic::on_unimplemented(
    message = "Weir cannot tell whether a `{Self}` comes back as it was, since it has no `PartialEq`",
    note = "code of its own saves it, so each value is read back and compared: derive `PartialEq`, for all of its fields"
)]
pub trait Comparable: PartialEq {}

#[diagnostic::do_not_recommend]
impl<T: PartialEq> Comparable for T {}

/// Serde functions for a `T`. A type has one such pair for each field that names its own, by a number.
pub trait Foreign<T, const NUMBER: usize> {
    /// Stands for `Serialize`.
    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error>;

    /// Stands for `Deserialize`.
    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error>;
}

/// A type's own serde functions.
pub struct Serde;

impl<T: Serialize + DeserializeOwned> Foreign<T, 0> for Serde {
    #[inline]
    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        value.serialize(out)
    }

    #[inline]
    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        <T as Deserialize>::deserialize(input)
    }
}

/// The [`Codec`] that calls [`Foreign`] functions.
pub struct Checked<F, const NUMBER: usize>(PhantomData<F>);

impl<T: Comparable, F: Foreign<T, NUMBER>, const NUMBER: usize> Codec<T> for Checked<F, NUMBER> {
    fn describe(_: &mut Describer) -> Schema {
        trace::<Read<T, Self>, T>()
    }

    #[inline]
    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        F::write(value, out)
    }

    #[inline]
    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        F::read(input)
    }

    fn verify(value: &T) -> Result<(), Unfit> {
        const KEPT_BYTES: usize = 4096;
        thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let mut bytes = BUFFER.take();
        let outcome = read_back::<T, Self>(value, &mut bytes).map_err(Unfit::of::<T>);
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
        BUFFER.set(bytes);
        outcome
    }
}

fn read_back<T: PartialEq, C: Codec<T>>(value: &T, bytes: &mut Vec<u8>) -> Result<(), EncodingError> {
    try_encode(&Written::<T, C>::by(value), bytes)?;
    let mut rest = &bytes[..];
    let read = take::<Read<T, C>>(&mut rest)?.value();
    let (is_whole, length) = (rest.is_empty(), bytes.len());
    // That shows what `==` may overlook, such as the sign of a zero. A hash map has its entries in another order each time.
    try_encode(&Written::<T, C>::by(&read), bytes)?;
    let (written, again) = bytes.split_at(length);
    (is_whole && *value == read && are_alike(written, again)).then_some(()).ok_or(EncodingError::Invalid)
}

/// The [`Codec`] that converts a value to an `S`, and saves that.
pub struct SavedAs<S>(PhantomData<S>);

impl<T: Comparable + From<Saved>, Saved: Data + for<'a> From<&'a T>> Codec<T> for SavedAs<Saved> {
    fn describe(types: &mut Describer) -> Schema {
        Saved::describe_data(types).converted()
    }

    #[inline]
    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        Saved::write_data(&value.into(), out)
    }

    #[inline]
    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        Saved::read_data(input).map(T::from)
    }

    #[inline]
    fn verify(value: &T) -> Result<(), Unfit> {
        let saved = Saved::from(value);
        Saved::verify_data(&saved)?;
        (*value == T::from(saved)).then_some(()).ok_or_else(|| Unfit::of::<T>(EncodingError::Invalid))
    }
}
