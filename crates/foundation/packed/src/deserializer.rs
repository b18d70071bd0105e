//! Makes a value of its cells. Each step mirrors one of the serializer.

use std::any::type_name;

use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use crate::layout::Place;
use crate::serializer::{BYTE_LIST_ARM, BYTE_LIST_TAG};
use crate::{Error, ScopedAddress, StackLimit, join_wide, may_ask_for_text, narrow};

type Result<T> = std::result::Result<T, Error>;

/// Where cells come from.
pub(crate) trait Source {
    fn cell(&mut self) -> Result<i64>;

    /// The bytes whose `length` was the last cell.
    fn text(&mut self, length: i64) -> Result<&[u8]>;

    #[inline(always)]
    fn bytes(&mut self) -> Result<&[u8]> {
        let length = self.cell()?;
        self.text(length)
    }

    /// Goes on in the chain of `arm`, whose tag was the last cell. Gives the place to come back to.
    fn enter(&mut self, arm: u32) -> Result<Place>;

    /// The column that was last used.
    fn place(&self) -> Place;

    fn go_to(&mut self, place: Place);

    /// No list can be longer.
    fn most_items(&self) -> usize;

    /// `None` if it has no arms, and so no value within another of its type.
    #[inline(always)]
    fn stack(&mut self) -> Option<&mut StackLimit> {
        None
    }

    /// Whether the last cell was the length of bytes, though a list of the type with this name is read.
    #[inline(always)]
    fn is_list_in_one_piece(&mut self, _length: i64, _list: &str) -> bool {
        false
    }

    #[inline(always)]
    fn end_item(&mut self, start: Place) -> Result<()> {
        if self.place() == start && self.cell()? != 0 {
            return Err(Error::Invalid);
        }
        self.go_to(start);
        Ok(())
    }
}

pub(crate) struct Joiner<'a, S>(pub &'a mut S);

impl<S: Source> Joiner<'_, S> {
    #[inline(always)]
    fn within<T>(self, arm: u32, read: impl FnOnce(Joiner<'_, S>) -> Result<T>) -> Result<T> {
        let fork = self.0.enter(arm)?;
        let value = match self.0.stack().filter(|limit| limit.is_reached()).copied() {
            Some(limit) => in_new_stack(self.0, limit, read),
            None => read(Joiner(self.0)),
        };
        self.0.go_to(fork);
        value
    }

    #[inline(always)]
    fn items<T>(self, length: i64, read: impl FnOnce(&mut Items<'_, S>) -> Result<T>) -> Result<T> {
        let left = narrow(length)?;
        self.within(0, |Joiner(source)| {
            let mut items = Items { start: source.place(), source, left };
            read(&mut items).and_then(|value| if items.left == 0 { Ok(value) } else { Err(Error::Invalid) })
        })
    }

    #[cold]
    fn byte_list<'de, V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.within(BYTE_LIST_ARM, |Joiner(source)| visit_each(source.bytes()?, visitor))
    }
}

#[cold]
fn in_new_stack<S: Source, T>(source: &mut S, outer: StackLimit, read: impl FnOnce(Joiner<'_, S>) -> T) -> T {
    let set_limit = |source: &mut S, limit| source.stack().into_iter().for_each(|stack| *stack = limit);
    StackLimit::in_new_stack(|inner| {
        set_limit(source, inner);
        let value = read(Joiner(source));
        set_limit(source, outer);
        value
    })
}

#[cold]
fn visit_each<'de, V: Visitor<'de>>(bytes: &[u8], visitor: V) -> Result<V::Value> {
    SeqDeserializer::new(bytes.iter().copied()).deserialize_seq(visitor)
}

#[inline(always)]
fn flag(cell: i64) -> Result<bool> {
    if cell & !1 == 0 { Ok(cell == 1) } else { Err(Error::Invalid) }
}

#[inline]
fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| Error::Invalid)
}

macro_rules! visit {
    ($this:ident; $($method:ident($($ignored:ty),*) => $visit:ident($($value:expr)?);)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>($this, $(_: $ignored,)* visitor: V) -> Result<V::Value> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de, S: Source> Deserializer<'de> for Joiner<'_, S> {
    type Error = Error;

    visit! { self;
        deserialize_bool() => visit_bool(flag(self.0.cell()?)?);
        deserialize_u8() => visit_u8(narrow(self.0.cell()?)?);
        deserialize_u16() => visit_u16(narrow(self.0.cell()?)?);
        deserialize_u32() => visit_u32(narrow(self.0.cell()?)?);
        deserialize_u64() => visit_u64(self.0.cell()? as u64);
        deserialize_u128() => visit_u128(join_wide([self.0.cell()?, self.0.cell()?]) as u128);
        deserialize_i8() => visit_i8(narrow(self.0.cell()?)?);
        deserialize_i16() => visit_i16(narrow(self.0.cell()?)?);
        deserialize_i32() => visit_i32(narrow(self.0.cell()?)?);
        deserialize_i64() => visit_i64(self.0.cell()?);
        deserialize_i128() => visit_i128(join_wide([self.0.cell()?, self.0.cell()?]));
        deserialize_f32() => visit_f32(f32::from_bits(narrow(self.0.cell()?)?));
        deserialize_f64() => visit_f64(f64::from_bits(self.0.cell()? as u64));
        deserialize_char() => visit_char(narrow(narrow::<i64, u32>(self.0.cell()?)?)?);
        deserialize_str() => visit_str(text(self.0.bytes()?)?);
        deserialize_string() => visit_str(text(self.0.bytes()?)?);
        deserialize_bytes() => visit_bytes(self.0.bytes()?);
        deserialize_byte_buf() => visit_bytes(self.0.bytes()?);
        deserialize_unit() => visit_unit();
        deserialize_unit_struct(&'static str) => visit_unit();
        deserialize_newtype_struct(&'static str) => visit_newtype_struct(self);
    }

    #[inline(always)]
    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        let index = narrow(self.0.cell()?)?;
        if name == ScopedAddress::ENUM && index == ScopedAddress::VARIANT {
            return self.within(index, |Joiner(source)| ScopedAddress::visit(text(source.bytes()?)?, visitor));
        }
        visitor.visit_enum(Variant(self, index))
    }

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if flag(self.0.cell()?)? { self.within(1, |inner| visitor.visit_some(inner)) } else { visitor.visit_none() }
    }

    #[inline(always)]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.0.cell()? {
            BYTE_LIST_TAG => self.byte_list(visitor),
            length if self.0.is_list_in_one_piece(length, type_name::<V::Value>()) => {
                visit_each(self.0.text(length)?, visitor)
            }
            length => self.items(length, |items| visitor.visit_seq(items)),
        }
    }

    #[inline(always)]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let length = self.0.cell()?;
        self.items(length, |items| visitor.visit_map(items))
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Fields { source: self.0, left: length })
    }

    #[inline(always)]
    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if may_ask_for_text::<V::Value>() { self.deserialize_str(visitor) } else { Err(Error::Unsupported) }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::Unsupported)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::Unsupported)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Those of a tuple or a struct.
struct Fields<'a, S> {
    source: &'a mut S,
    left: usize,
}

impl<'de, S: Source> de::SeqAccess<'de> for Fields<'_, S> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(Joiner(self.source)).map(Some)
    }

    /// Serde's own is not inlined, and so passes every field by way of the stack.
    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        T::deserialize(Joiner(self.source)).map(Some)
    }

    #[inline(always)]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

/// Those of a list or a map.
struct Items<'a, S> {
    source: &'a mut S,
    start: Place,
    left: usize,
}

impl<'de, S: Source> de::SeqAccess<'de> for Items<'_, S> {
    type Error = Error;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(item) = de::MapAccess::next_key_seed(self, seed)? else { return Ok(None) };
        self.source.end_item(self.start).map(|()| Some(item))
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.source.most_items()))
    }
}

impl<'de, S: Source> de::MapAccess<'de> for Items<'_, S> {
    type Error = Error;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(Joiner(self.source)).map(Some)
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        let value = seed.deserialize(Joiner(self.source))?;
        self.source.end_item(self.start).map(|()| value)
    }
}

pub(crate) struct Variant<'a, S>(Joiner<'a, S>, u32);

impl<'a, 'de, S: Source> de::EnumAccess<'de> for Variant<'a, S> {
    type Error = Error;
    type Variant = Variant<'a, S>;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Variant<'a, S>)> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl<'de, S: Source> de::VariantAccess<'de> for Variant<'_, S> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        self.0.within(self.1, |inner| seed.deserialize(inner))
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.0.within(self.1, |inner| inner.deserialize_tuple(length, visitor))
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}
