//! A quick reader for the JSON that most records are: one flat object of integers and plain strings.
//!
//! It takes fields in any order and with any spacing, and declines all else: nesting, fractions, escapes, text
//! beyond ASCII, and every mistake. It never gives the last word on a record, except to accept it.

#[cfg(test)]
mod tests;

use std::marker::PhantomData;

use crate::{digits, lexer::plain_length};
use serde::de::{Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, MapAccess, Visitor};

use super::Declined;

pub(super) fn object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    let mut text = Text { rest: value, last_word: u64::from_le_bytes(*value.last_chunk()?), has_ended: false };
    text.skip_to(b'{').ok()?;
    let object = T::deserialize(Object(&mut text)).ok()?;
    text.skip_space();
    (text.has_ended && text.rest.is_empty()).then_some(object)
}

struct Text<'de> {
    rest: &'de [u8],
    /// The text's last eight bytes.
    last_word: u64,
    /// Whether the object's closing brace has been read.
    has_ended: bool,
}

impl<'de> Text<'de> {
    #[inline(always)]
    fn skip_space(&mut self) {
        while let [b' ' | b'\t' | b'\n' | b'\r', rest @ ..] = self.rest {
            self.rest = rest;
        }
    }

    /// Takes `byte`, after any white space.
    #[inline(always)]
    fn skip_to(&mut self, byte: u8) -> Result<(), Declined> {
        if self.rest.first() != Some(&byte) {
            self.skip_space();
        }
        self.rest = self.rest.strip_prefix(&[byte]).ok_or(Declined)?;
        Ok(())
    }

    /// Printable ASCII in quotes, with no escapes.
    #[inline(always)]
    fn string(&mut self) -> Result<&'de [u8], Declined> {
        self.skip_to(b'"')?;
        let length = self.rest.iter().position(|&byte| !IS_PLAIN[usize::from(byte)]).ok_or(Declined)?;
        let (string, rest) = self.rest.split_at(length);
        self.rest = rest.strip_prefix(b"\"").ok_or(Declined)?;
        Ok(string)
    }

    /// Like [`Text::string`], sixteen bytes at a time. That pays for values, which may be long, and not for names.
    #[inline(always)]
    fn long_string(&mut self) -> Result<&'de [u8], Declined> {
        self.skip_to(b'"')?;
        let (string, rest) = self.rest.split_at(plain_length(self.rest).ok_or(Declined)?);
        self.rest = rest.strip_prefix(b"\"").ok_or(Declined)?;
        Ok(string)
    }

    /// Up to 19 digits, which cannot overflow. What follows them is checked with the next comma.
    #[inline(always)]
    fn magnitude(&mut self) -> Result<u64, Declined> {
        let (value, length) = leading_number(self.rest, self.last_word);
        self.rest = self.rest.get(length..).ok_or(Declined)?;
        Ok(value)
    }
}

/// The number that `text` starts with and its length, which is more than the text's if there is none.
///
/// Apart, this leaves its callers small enough to be inlined, and their [`Text`] in registers.
#[inline(never)]
fn leading_number(text: &[u8], last_word: u64) -> (u64, usize) {
    let (value, count) = digits::leading(|skipped| word(text, skipped, last_word));
    let longest = if text.first() == Some(&b'0') { 1 } else { 19 };
    if (1..=longest).contains(&count) { (value, count) } else { (0, usize::MAX) }
}

/// The eight bytes of `text` after the first `skipped`, with zeros for those past its end.
#[inline(always)]
fn word(text: &[u8], skipped: usize, last_word: u64) -> u64 {
    let rest = text.get(skipped..).unwrap_or_default();
    match rest.first_chunk() {
        Some(bytes) => u64::from_le_bytes(*bytes),
        None => last_word >> 8 >> (56 - 8 * rest.len()),
    }
}

const IS_PLAIN: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], b' ');
    while byte < 0x7f {
        table[byte as usize] = byte != b'"' && byte != b'\\';
        byte += 1;
    }
    table
};

struct Object<'a, 'de>(&'a mut Text<'de>);

impl<'de> Deserializer<'de> for Object<'_, 'de> {
    type Error = Declined;

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Declined> {
        visitor.visit_map(self)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Declined> {
        Err(Declined)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

impl<'de> MapAccess<'de> for Object<'_, 'de> {
    type Error = Declined;

    #[inline(always)]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Declined> {
        if self.0.has_ended {
            return Ok(None);
        }
        seed.deserialize(serde::de::value::BorrowedBytesDeserializer::new(self.0.string()?)).map(Some)
    }

    // Serde's own versions of these two are the same, but are not inlined.
    #[inline(always)]
    fn next_key<K: Deserialize<'de>>(&mut self) -> Result<Option<K>, Declined> {
        self.next_key_seed(PhantomData)
    }

    #[inline(always)]
    fn next_value<V: Deserialize<'de>>(&mut self) -> Result<V, Declined> {
        let value = V::deserialize(self.begin_value()?)?;
        self.end_value().map(|()| value)
    }

    #[inline(always)]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Declined> {
        let value = seed.deserialize(self.begin_value()?)?;
        self.end_value().map(|()| value)
    }
}

impl<'de> Object<'_, 'de> {
    #[inline(always)]
    fn begin_value(&mut self) -> Result<Scalar<'_, 'de>, Declined> {
        self.0.skip_to(b':')?;
        self.0.skip_space();
        Ok(Scalar(self.0))
    }

    #[inline(always)]
    fn end_value(&mut self) -> Result<(), Declined> {
        if self.0.skip_to(b',').is_err() {
            self.0.skip_to(b'}')?;
            self.0.has_ended = true;
        }
        Ok(())
    }
}

struct Scalar<'a, 'de>(&'a mut Text<'de>);

impl<'de> Scalar<'_, 'de> {
    /// An error leaves no text. Otherwise a type that swallows it would go on from the middle of a token.
    #[inline(always)]
    fn read<T>(self, read: impl FnOnce(Scalar<'_, 'de>) -> Result<T, Declined>) -> Result<T, Declined> {
        read(Scalar(self.0)).inspect_err(|_| self.0.rest = &[])
    }

    #[inline(always)]
    fn integer<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        let Some(rest) = self.0.rest.strip_prefix(b"-") else { return visitor.visit_u64(self.0.magnitude()?) };
        self.0.rest = rest;
        // To a full parser, minus zero is no integer.
        let magnitude = i64::try_from(self.0.magnitude()?).ok().filter(|&magnitude| magnitude != 0);
        visitor.visit_i64(-magnitude.ok_or(Declined)?)
    }

    #[inline(always)]
    fn text<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        visitor.visit_borrowed_str(str::from_utf8(self.0.long_string()?).map_err(|_| Declined)?)
    }
}

macro_rules! read_as {
    ($reader:ident: $($method:ident)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
            self.read(|it| it.$reader(visitor))
        }
    )*};
}

impl<'de> Deserializer<'de> for Scalar<'_, 'de> {
    type Error = Declined;

    read_as!(integer: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);
    read_as!(integer: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    read_as!(text: deserialize_str deserialize_string);

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        if self.0.rest.first() == Some(&b'"') {
            self.read(|it| it.0.long_string().and_then(|_| visitor.visit_unit()))
        } else {
            self.deserialize_i64(visitor)
        }
    }

    /// `null` is declined, as it is neither an integer nor a string.
    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        visitor.visit_some(self)
    }

    #[inline(always)]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Declined> {
        self.read(|it| {
            let variant = str::from_utf8(it.0.string()?).map_err(|_| Declined)?;
            visitor.visit_enum(serde::de::value::BorrowedStrDeserializer::new(variant))
        })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Declined> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Declined> {
        Err(Declined)
    }

    serde::forward_to_deserialize_any! {
        bool i128 u128 f32 f64 char bytes byte_buf unit unit_struct seq tuple tuple_struct map struct identifier
    }
}
