//! The types that a job can keep as state and send between workers.
//!
//! A [`Data`] type is written through serde's `Serializer`, and read through its `Deserializer`, so rows, columns, sizes and
//! JSON need no code of their own. But the calls come from Weir's derive and from the implementations here, which leave nothing
//! out, and never from a type's own `Serialize`. Only a [foreign](foreign) or converted part runs code that Weir cannot see.

mod added;
mod addresses;
mod collections;
mod dates;
pub mod derived;
mod foreign;
mod key;
mod scalars;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::added::AddedFields;
pub use self::foreign::Opaque;
pub use self::key::Key;
use crate::Unfit;
use crate::schema::{Describer, Schema};

/// What a job can keep as state, and send between workers. Such a value comes back equal after any crash.
///
/// Derive it, with `#[derive(weir::Data)]`. Each field must be `Data` too, as are numbers, texts, tuples, the standard library's
/// collections and addresses, `bytes::Bytes`, chrono's dates, `uuid::Uuid` and `rust_decimal::Decimal`.
///
/// ```
/// # use weir_state as weir;
/// #[derive(weir::Data)]
/// struct Account {
///     cents: i64,
///     last_paid: Option<chrono::NaiveDate>,
///     /// The first program lacked this. In the state that it saved, each account begins with 0.
///     #[weir(default)]
///     reminders: u32,
/// }
/// ```
///
/// | `#[weir(..)]` | on | means |
/// | --- | --- | --- |
/// | `default`, `default = "function"` | a named field | Saved state may lack it. An upgrade then gives it this value |
/// | `rename = "Name"` | anything | Checkpoints know it by this name |
/// | `opaque` | a field or a type | Its serde code saves it, as in an [`Opaque`] |
/// | `saved_as = "Type"` | a field or a type | `From<&Self>` converts it for saving, and `From<Type>` back. Each value is converted both ways and compared |
/// | `transparent` | a struct | Checkpoints know it as its only field |
/// | `cache` | a field | It is not saved, and may be back at its default at any record. No result may depend on it |
///
/// The type needs no serde derives. If it has them, Weir follows serde's `rename`, `rename_all` and `transparent`, and takes
/// `with`, `from`, `try_from` and `into` to mean `opaque`. Serde's other attributes have no effect on what is saved.
///
/// # What does not compile
///
/// A type without the derive:
///
/// ```compile_fail,E0277
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Bill(i64);
/// weir_state::encode(&Bill(1), &mut Vec::new());
/// ```
///
/// A field that serde skips, unless it is marked `default` or `cache`:
///
/// ```compile_fail
/// # use weir_state as weir;
/// #[derive(weir::Data)]
/// struct Tab {
///     cents: u64,
///     #[serde(skip)]
///     visits: u32,
/// }
/// ```
///
/// A field that may be shared and changed, since it would come back as a copy of its own:
///
/// ```compile_fail,E0277
/// # use weir_state as weir;
/// #[derive(weir::Data)]
/// struct Shared(std::rc::Rc<std::cell::Cell<i64>>);
/// ```
///
/// An opaque part that cannot be compared:
///
/// ```compile_fail,E0277
/// # use weir_state as weir;
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Foreign(i64);
///
/// #[derive(weir::Data)]
/// struct Holder(#[weir(opaque)] Foreign);
/// ```
#[diagnostic::on_unimplemented(
    message = "a job cannot keep or send `{Self}`, which is not `weir::Data`",
    note = "add `#[derive(weir::Data)]` to the type",
    note = "for another crate's type that has serde's traits and `PartialEq`, mark the field `#[weir(opaque)]`, or use `weir::Opaque<{Self}>`"
)]
pub trait Data: Sized + 'static {
    // None takes `self`, so that importing the trait adds no method to every type.
    #[doc(hidden)]
    fn describe_data(types: &mut Describer) -> Schema;

    #[doc(hidden)]
    fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error>;

    #[doc(hidden)]
    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error>;

    /// Fails unless each foreign or converted part of `this` comes back equal.
    #[doc(hidden)]
    #[inline]
    fn verify_data(_this: &Self) -> Result<(), Unfit> {
        Ok(())
    }

    /// Bytes have their own way, by which columns know them.
    #[doc(hidden)]
    #[inline]
    fn write_data_list<'a, S: Serializer>(items: impl Iterator<Item = &'a Self>, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(items.map(Written::of))
    }
}

/// One way to save a `T`. The functions are those of [`Data`].
#[doc(hidden)]
pub trait Codec<T> {
    fn describe(types: &mut Describer) -> Schema;

    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error>;

    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error>;

    fn verify(value: &T) -> Result<(), Unfit>;
}

/// The [`Codec`] of a type that is [`Data`].
#[doc(hidden)]
pub struct Own;

impl<T: Data> Codec<T> for Own {
    fn describe(types: &mut Describer) -> Schema {
        T::describe_data(types)
    }

    #[inline(always)]
    fn write<S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        T::write_data(value, out)
    }

    #[inline(always)]
    fn read<'de, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        T::read_data(input)
    }

    #[inline(always)]
    fn verify(value: &T) -> Result<(), Unfit> {
        T::verify_data(value)
    }
}

/// A value as it is saved, for any of serde's formats.
pub struct Written<'a, T, C = Own>(&'a T, PhantomData<C>);

impl<'a, T> Written<'a, T> {
    /// What [`Data`] writes of `value`.
    #[inline(always)]
    pub fn of(value: &'a T) -> Self {
        Written::by(value)
    }
}

impl<'a, T, C> Written<'a, T, C> {
    #[doc(hidden)]
    #[inline(always)]
    pub fn by(value: &'a T) -> Self {
        Written(value, PhantomData)
    }
}

impl<T, C: Codec<T>> Serialize for Written<'_, T, C> {
    #[inline(always)]
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        C::write(self.0, out)
    }
}

/// A value that is read as it was [`Written`].
pub struct Read<T, C = Own>(T, PhantomData<C>);

impl<T, C> Read<T, C> {
    /// The value itself.
    #[inline(always)]
    pub fn value(self) -> T {
        self.0
    }
}

impl<'de, T, C: Codec<T>> Deserialize<'de> for Read<T, C> {
    #[inline(always)]
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        C::read(input).map(|value| Read(value, PhantomData))
    }
}
