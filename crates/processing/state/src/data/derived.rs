//! What the code of `#[derive(weir::Data)]` calls. No job should, since it changes between releases.
//!
//! One visitor serves all structs, and one all enums. So the derive writes a few lines for each field, where serde's writes a
//! visitor for each type and another for its names.

#![expect(missing_docs, reason = "only generated code uses this")]

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::marker::PhantomData;
pub use std::result::Result::{self, Ok};

use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeSeed, EnumAccess, MapAccess, Visitor};
pub use serde::de::{SeqAccess, VariantAccess};
pub use serde::ser::{SerializeStruct, SerializeStructVariant, SerializeTupleStruct, SerializeTupleVariant};
pub use serde::{self, Deserializer, Serializer};
use serde_json::Value;

use super::Read;
pub use super::added::is_absent;
pub use super::foreign::{Checked, Foreign, SavedAs, Serde};
pub use super::{Codec, Data, Own, Written};
pub use crate::Unfit;
pub use crate::schema::{Describer, Part, Schema};

/// The fields of a struct or a tuple, or of the variant with this number.
pub trait Fields<const VARIANT: u32>: Sized {
    const NAMES: &'static [&'static str];
    const HAS_NAMES: bool;

    fn from_fields<'de, A: SeqAccess<'de>>(fields: A) -> Result<Self, A::Error>;
}

/// An enum.
pub trait Variants: Sized {
    const NAMES: &'static [&'static str];

    fn from_variant<'de, A: VariantAccess<'de>>(number: u32, access: A) -> Result<Self, A::Error>;
}

#[inline(always)]
pub fn read_unit<'de, D: Deserializer<'de>>(input: D) -> Result<(), D::Error> {
    <()>::read_data(input)
}

#[inline(always)]
pub fn read_struct<'de, T: Fields<0>, D: Deserializer<'de>>(input: D, name: &'static str) -> Result<T, D::Error> {
    let visitor = FieldsVisitor::<T, 0>(PhantomData);
    if T::HAS_NAMES {
        input.deserialize_struct(name, T::NAMES, visitor)
    } else {
        input.deserialize_tuple(T::NAMES.len(), visitor)
    }
}

#[inline(always)]
pub fn read_field<'de, T, C: Codec<T>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    match fields.next_element::<Read<T, C>>()? {
        Some(field) => Ok(field.value()),
        None => no_such_part(),
    }
}

#[inline(always)]
pub fn read_enum<'de, T: Variants, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
    input.deserialize_enum("", T::NAMES, VariantsVisitor(PhantomData))
}

#[inline(always)]
pub fn read_newtype_variant<'de, T, C: Codec<T>, A: VariantAccess<'de>>(access: A) -> Result<T, A::Error> {
    access.newtype_variant().map(Read::<T, C>::value)
}

#[inline(always)]
pub fn read_fields_of_variant<'de, T: Fields<VARIANT>, const VARIANT: u32, A: VariantAccess<'de>>(
    access: A,
) -> Result<T, A::Error> {
    let visitor = FieldsVisitor::<T, VARIANT>(PhantomData);
    if T::HAS_NAMES { access.struct_variant(T::NAMES, visitor) } else { access.tuple_variant(T::NAMES.len(), visitor) }
}

#[inline(always)]
pub fn no_such_part<T, E: de::Error>() -> Result<T, E> {
    Err(E::custom("a field or a variant is missing"))
}

struct FieldsVisitor<T, const VARIANT: u32>(PhantomData<T>);

impl<'de, T: Fields<VARIANT>, const VARIANT: u32> Visitor<'de> for FieldsVisitor<T, VARIANT> {
    type Value = T;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("fields")
    }

    #[inline(always)]
    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
        T::from_fields(fields)
    }

    /// A key that somebody has typed as JSON.
    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<T, A::Error> {
        let mut by_name = BTreeMap::<String, Value>::new();
        while let Some((name, value)) = entries.next_entry()? {
            by_name.insert(name, value);
        }
        let in_order = Vec::from_iter(T::NAMES.iter().map(|&name| by_name.remove(name).unwrap_or_default()));
        T::from_fields(SeqDeserializer::<_, serde_json::Error>::new(in_order.into_iter())).map_err(de::Error::custom)
    }
}

struct VariantsVisitor<T>(PhantomData<T>);

impl<'de, T: Variants> Visitor<'de> for VariantsVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("a variant")
    }

    #[inline(always)]
    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<T, A::Error> {
        let (number, access) = variant.variant_seed(VariantNumber(T::NAMES))?;
        T::from_variant(number, access)
    }
}

/// Reads the number of one of these variants. JSON has its name.
struct VariantNumber(&'static [&'static str]);

impl<'de> DeserializeSeed<'de> for VariantNumber {
    type Value = u32;

    #[inline(always)]
    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<u32, D::Error> {
        input.deserialize_identifier(self)
    }
}

impl Visitor<'_> for VariantNumber {
    type Value = u32;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("the name of a variant")
    }

    #[inline(always)]
    fn visit_u32<E: de::Error>(self, number: u32) -> Result<u32, E> {
        Ok(number)
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<u32, E> {
        (0..).zip(self.0).find(|&(_, &known)| known == name).map_or_else(no_such_part, |(number, _)| Ok(number))
    }
}
