//! Reads MessagePack for serde.
//!
//! Whatever is generic here is compiled once for each type that is decoded, so it does no more than call the one method
//! of the visitor that fits. The bytes are parsed by functions that are not generic.

use rmp::Marker;
use serde::de::{self, DeserializeSeed, Expected, Unexpected, Visitor};

use super::Undecodable;

type Result<T> = std::result::Result<T, Undecodable>;

/// Far more than any type needs. A type that holds itself takes stack for each level.
const DEEPEST: usize = 64;

pub struct Reader<'de> {
    rest: &'de [u8],
    depth: usize,
    /// How many of the next bytes belong to a byte string that is being read as a list of numbers.
    loose_bytes: usize,
    /// Stands for the name of the next field, if a list is being read as a struct.
    field_number: Option<u64>,
}

/// What tells a field or a variant from the others.
enum Name<'de> {
    Text(&'de str),
    Number(u64),
}

/// A plain value, or the start of a list or a map.
enum Token<'de> {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    Text(&'de str),
    Bytes(&'de [u8]),
    List(usize),
    Map(usize),
}

impl Token<'_> {
    #[cold]
    fn instead_of(&self, wanted: &dyn Expected) -> Undecodable {
        let found = match *self {
            Token::Nil => Unexpected::Unit,
            Token::Bool(value) => Unexpected::Bool(value),
            Token::Unsigned(value) => Unexpected::Unsigned(value),
            Token::Signed(value) => Unexpected::Signed(value),
            Token::F32(value) => Unexpected::Float(value.into()),
            Token::F64(value) => Unexpected::Float(value),
            Token::Text(text) => Unexpected::Str(text),
            Token::Bytes(bytes) => Unexpected::Bytes(bytes),
            Token::List(_) => Unexpected::Seq,
            Token::Map(_) => Unexpected::Map,
        };
        de::Error::invalid_type(found, wanted)
    }
}

impl<'de> Reader<'de> {
    pub fn new(bytes: &'de [u8]) -> Reader<'de> {
        Reader { rest: bytes, depth: 0, loose_bytes: 0, field_number: None }
    }

    fn take(&mut self, length: usize) -> Result<&'de [u8]> {
        self.rest.split_off(..length).ok_or_else(|| Undecodable::new("the bytes end in the middle of a value"))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("as many were taken"))
    }

    fn unsigned<const N: usize>(&mut self) -> Result<u64> {
        Ok(self.array::<N>()?.into_iter().fold(0, |number, byte| number << 8 | u64::from(byte)))
    }

    /// Bytes that follow their length, which has `N` bytes.
    fn counted<const N: usize>(&mut self) -> Result<&'de [u8]> {
        let length = self.unsigned::<N>()?;
        self.take(length as usize)
    }

    fn token(&mut self) -> Result<Token<'de>> {
        let [first] = self.array()?;
        if self.loose_bytes > 0 {
            self.loose_bytes -= 1;
            return Ok(Token::Unsigned(first.into()));
        }
        let text = |bytes| str::from_utf8(bytes).map(Token::Text).map_err(de::Error::custom);
        Ok(match Marker::from_u8(first) {
            Marker::Null => Token::Nil,
            Marker::False => Token::Bool(false),
            Marker::True => Token::Bool(true),
            Marker::FixPos(value) => Token::Unsigned(value.into()),
            Marker::U8 => Token::Unsigned(self.unsigned::<1>()?),
            Marker::U16 => Token::Unsigned(self.unsigned::<2>()?),
            Marker::U32 => Token::Unsigned(self.unsigned::<4>()?),
            Marker::U64 => Token::Unsigned(self.unsigned::<8>()?),
            Marker::FixNeg(value) => Token::Signed(value.into()),
            Marker::I8 => Token::Signed(i8::from_be_bytes(self.array()?).into()),
            Marker::I16 => Token::Signed(i16::from_be_bytes(self.array()?).into()),
            Marker::I32 => Token::Signed(i32::from_be_bytes(self.array()?).into()),
            Marker::I64 => Token::Signed(i64::from_be_bytes(self.array()?)),
            Marker::F32 => Token::F32(f32::from_be_bytes(self.array()?)),
            Marker::F64 => Token::F64(f64::from_be_bytes(self.array()?)),
            Marker::FixStr(length) => text(self.take(length.into())?)?,
            Marker::Str8 => text(self.counted::<1>()?)?,
            Marker::Str16 => text(self.counted::<2>()?)?,
            Marker::Str32 => text(self.counted::<4>()?)?,
            Marker::Bin8 => Token::Bytes(self.counted::<1>()?),
            Marker::Bin16 => Token::Bytes(self.counted::<2>()?),
            Marker::Bin32 => Token::Bytes(self.counted::<4>()?),
            Marker::FixArray(length) => Token::List(length.into()),
            Marker::Array16 => Token::List(self.unsigned::<2>()? as usize),
            Marker::Array32 => Token::List(self.unsigned::<4>()? as usize),
            Marker::FixMap(length) => Token::Map(length.into()),
            Marker::Map16 => Token::Map(self.unsigned::<2>()? as usize),
            Marker::Map32 => Token::Map(self.unsigned::<4>()? as usize),
            _ => return Err(Undecodable::new(format_args!("no value begins with the byte {first:#x}"))),
        })
    }

    /// Passes the next value only if it is the one byte `marker`.
    fn takes(&mut self, marker: Marker) -> bool {
        let is_next = self.loose_bytes == 0 && self.rest.first() == Some(&marker.to_u8());
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    fn name(&mut self) -> Result<Name<'de>> {
        if let Some(number) = self.field_number.take() {
            return Ok(Name::Number(number));
        }
        match self.token()? {
            Token::Text(name) => Ok(Name::Text(name)),
            other => Err(other.instead_of(&"the name of a field or a variant")),
        }
    }

    /// An integer of 128 bits is written as its 16 bytes.
    fn wide(&mut self, wanted: &dyn Expected) -> Result<i128> {
        match self.token()? {
            Token::Unsigned(value) => Ok(value.into()),
            Token::Signed(value) => Ok(value.into()),
            Token::Bytes(bytes) if let Ok(bytes) = bytes.try_into() => Ok(i128::from_be_bytes(bytes)),
            other => Err(other.instead_of(wanted)),
        }
    }

    fn list(&mut self, wanted: &dyn Expected) -> Result<Items<'_, 'de>> {
        let before = self.rest;
        match self.token()? {
            Token::List(length) => self.enter(length),
            Token::Bytes(bytes) => {
                self.rest = &before[before.len() - self.rest.len() - bytes.len()..];
                self.loose_bytes = bytes.len();
                self.enter(bytes.len())
            }
            other => Err(other.instead_of(wanted)),
        }
    }

    fn map(&mut self, wanted: &dyn Expected) -> Result<Items<'_, 'de>> {
        match self.token()? {
            Token::Map(length) => self.enter(length),
            other => Err(other.instead_of(wanted)),
        }
    }

    /// A tuple may have become a struct since it was written. It is shown as a map, so that a struct needs only one visit.
    fn fields(&mut self, most: usize, wanted: &dyn Expected) -> Result<Items<'_, 'de>> {
        match self.token()? {
            Token::Map(length) => self.enter(length),
            Token::List(length) if length <= most => Ok(Items { next_field: Some(0), ..self.enter(length)? }),
            other => Err(other.instead_of(wanted)),
        }
    }

    /// A variant is its name, or a map from its name to its content.
    fn variant(&mut self) -> Result<Items<'_, 'de>> {
        let has_content = self.takes(Marker::FixMap(1));
        self.enter(has_content.into())
    }

    fn enter(&mut self, length: usize) -> Result<Items<'_, 'de>> {
        self.depth += 1;
        if self.depth > DEEPEST {
            return Err(Undecodable::new("values are nested too deeply"));
        }
        Ok(Items { reader: self, left: length, next_field: None })
    }

    fn skip(&mut self) -> Result<()> {
        let mut left = 1_usize;
        while left > 0 {
            let inside = match self.token()? {
                Token::List(length) => length,
                Token::Map(length) => 2 * length,
                _ => 0,
            };
            left = (left - 1).saturating_add(inside);
        }
        Ok(())
    }
}

/// The elements of a list, the entries of a map, or the content of a variant.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
    /// The number of the next field, if they are fields without names.
    next_field: Option<u64>,
}

impl<'de> Items<'_, 'de> {
    /// Has `visit` read all of them.
    fn read<T>(mut self, visit: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let value = visit(&mut self)?;
        self.leave()?;
        Ok(value)
    }

    fn leave(self) -> Result<()> {
        self.reader.depth -= 1;
        match self.left {
            0 => Ok(()),
            left => Err(Undecodable::new(format_args!("a value has {left} more items than its type"))),
        }
    }

    /// Moves on to the next element or key, if there is one.
    fn advance(&mut self) -> bool {
        let Some(left) = self.left.checked_sub(1) else { return false };
        self.left = left;
        self.reader.field_number = self.next_field;
        self.next_field = self.next_field.map(|number| number + 1);
        true
    }

    fn content(&mut self) -> Result<&mut Reader<'de>> {
        self.left = self.left.checked_sub(1).ok_or_else(|| Undecodable::new("a variant lacks its content"))?;
        Ok(self.reader)
    }
}

// A crate reuses the instances that its dependencies have of a generic function only if that is never inlined.
impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Undecodable;

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline(never)]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.token()? {
            Token::Nil => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Unsigned(value) => visitor.visit_u64(value),
            Token::Signed(value) => visitor.visit_i64(value),
            Token::F32(value) => visitor.visit_f32(value),
            Token::F64(value) => visitor.visit_f64(value),
            Token::Text(text) => visitor.visit_borrowed_str(text),
            Token::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Token::List(length) => self.enter(length)?.read(|items| visitor.visit_seq(items)),
            Token::Map(length) => self.enter(length)?.read(|items| visitor.visit_map(items)),
        }
    }

    serde::forward_to_deserialize_any! { bool u8 u16 u32 u64 i8 i16 i32 i64 f32 f64 char str string bytes byte_buf unit }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let value = self.wide(&visitor)?;
        visitor.visit_i128(value)
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let value = self.wide(&visitor)?;
        visitor.visit_u128(value as u128)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.takes(Marker::Null) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        if !self.takes(Marker::Null) {
            self.list(&visitor)?.leave()?;
        }
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline(never)]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.list(&visitor)?.read(|items| visitor.visit_seq(items))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    #[inline(never)]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.map(&visitor)?.read(|items| visitor.visit_map(items))
    }

    #[inline(never)]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value> {
        self.fields(names.len(), &visitor)?.read(|items| visitor.visit_map(items))
    }

    #[inline(never)]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        self.variant()?.read(|items| visitor.visit_enum(items))
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.name()? {
            Name::Text(name) => visitor.visit_borrowed_str(name),
            Name::Number(number) => visitor.visit_u64(number),
        }
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.skip()?;
        visitor.visit_unit()
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Undecodable;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        Ok(if self.advance() { Some(seed.deserialize(&mut *self.reader)?) } else { None })
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.reader.rest.len()))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Undecodable;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Items<'_, 'de> {
    type Error = Undecodable;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(&mut *self.reader)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Items<'_, 'de> {
    type Error = Undecodable;

    fn unit_variant(self) -> Result<()> {
        if self.left == 0 { Ok(()) } else { de::Deserialize::deserialize(self.content()?) }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.content()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_seq(self.content()?, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self.content()?, "", names, visitor)
    }
}
