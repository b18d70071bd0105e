//! Reads a type from one row's tokens, with the very calls that `serde_json` would make for the row's text.
//!
//! Like [`flat`](super::flat), it never gives the last word on a record, except to accept it. It leaves the rarer tokens
//! to `serde_json`, one at a time. And it declines the record after any error, even one that the type has swallowed.

use std::cell::Cell;
use std::marker::PhantomData;

use crate::{Row, Token, digits::write_number};
use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use weir_runtime::faults::planted;

use super::Declined;
use super::layout::{Member, Node};

#[inline(always)]
pub(super) fn object<T: DeserializeOwned>(members: &[Member], row: Row<'_>) -> Option<T> {
    let source = Source { row, owed: Cell::new(1) };
    T::deserialize(Nested::Object(&source, members)).ok().filter(|_| source.is_settled())
}

struct Source<'de> {
    row: Row<'de>,
    /// How many names and values the type has been offered, and not read to the end.
    owed: Cell<usize>,
}

impl<'de> Source<'de> {
    #[inline(always)]
    fn offer(&self, count: usize) {
        self.owed.set(self.owed.get().wrapping_add(count));
    }

    #[inline(always)]
    fn settle<T>(&self, outcome: Result<T, Declined>) -> Result<T, Declined> {
        outcome.inspect(|_| self.owed.set(self.owed.get().wrapping_sub(1)))
    }

    #[inline(always)]
    fn is_settled(&self) -> bool {
        self.owed.get() == 0 || planted("columns-let-errors-be-swallowed")
    }

    #[inline(always)]
    fn read<S: DeserializeSeed<'de>>(&self, node: &'de Node, seed: S) -> Result<S::Value, Declined> {
        match node {
            &Node::Slot(slot) => seed.deserialize(Scalar { source: self, slot }),
            Node::Object(members) => Nested::Object(self, members).read(seed),
            Node::Array(items) => Nested::Array(self, items).read(seed),
        }
    }
}

/// Makes each of the `Deserializer`'s methods that is named give `$body`.
macro_rules! methods {
    (|$self:ident, $visitor:ident| $body:expr; $($method:ident $(($($extra:ty),*))?)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>($self, $($(_: $extra,)*)? $visitor: V) -> Result<V::Value, Declined> {
            $body
        }
    )*};
}

type Names = &'static [&'static str];

/// An object or an array.
#[derive(Clone, Copy)]
enum Nested<'a, 'de> {
    Object(&'a Source<'de>, &'de [Member]),
    Array(&'a Source<'de>, &'de [Node]),
}

impl<'a, 'de> Nested<'a, 'de> {
    #[inline(never)]
    fn read<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Declined> {
        seed.deserialize(self)
    }

    #[inline(always)]
    fn as_object<T>(self, visit: impl FnOnce(Members<'a, 'de>) -> Result<T, Declined>) -> Result<T, Declined> {
        let Nested::Object(source, members) = self else { return Err(Declined) };
        source.offer(members.len().wrapping_mul(2));
        source.settle(visit(Members { source, rest: members.iter(), value: None }))
    }

    fn as_array<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        let Nested::Array(source, items) = self else { return Err(Declined) };
        source.offer(items.len());
        source.settle(visitor.visit_seq(Items { source, rest: items.iter() }))
    }
}

impl<'de> Deserializer<'de> for Nested<'_, 'de> {
    type Error = Declined;

    methods!(|self, visitor| match self {
        Nested::Object(..) => self.as_object(|members| visitor.visit_map(members)),
        Nested::Array(..) => self.as_array(visitor),
    }; deserialize_any deserialize_struct(&'static str, Names));
    methods!(|self, visitor| self.as_object(|members| visitor.visit_map(members)); deserialize_map);
    methods!(|self, visitor| self.as_object(|members| visitor.visit_enum(MapAccessDeserializer::new(members)));
        deserialize_enum(&'static str, Names));
    methods!(|self, visitor| self.as_array(visitor);
        deserialize_seq deserialize_tuple(usize) deserialize_tuple_struct(&'static str, usize));
    methods!(|self, visitor| visitor.visit_some(self); deserialize_option);
    methods!(|self, visitor| visitor.visit_newtype_struct(self); deserialize_newtype_struct(&'static str));
    methods!(|self, _visitor| Err(Declined);
        deserialize_bool deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_u8 deserialize_u16
        deserialize_u32 deserialize_u64 deserialize_f32 deserialize_f64 deserialize_char deserialize_str
        deserialize_string deserialize_bytes deserialize_byte_buf deserialize_unit deserialize_identifier
        deserialize_unit_struct(&'static str));

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        let (Nested::Object(source, _) | Nested::Array(source, _)) = self;
        source.offer(1);
        source.settle(self.deserialize_any(serde::de::IgnoredAny).and_then(|_| visitor.visit_unit()))
    }
}

struct Members<'a, 'de> {
    source: &'a Source<'de>,
    rest: std::slice::Iter<'de, Member>,
    /// That of the name which was read last.
    value: Option<&'de Node>,
}

impl<'de> MapAccess<'de> for Members<'_, 'de> {
    type Error = Declined;

    #[inline(always)]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Declined> {
        let Some(Member { name, value }) = self.rest.next() else { return Ok(None) };
        self.value = Some(value);
        seed.deserialize(Name(self.source, name)).map(Some)
    }

    #[inline(always)]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Declined> {
        let Some(value) = self.value.take() else {
            self.source.offer(1);
            return Err(Declined);
        };
        self.source.read(value, seed)
    }

    // Serde's own versions of these two are the same, but are not inlined.
    #[inline(always)]
    fn next_key<K: Deserialize<'de>>(&mut self) -> Result<Option<K>, Declined> {
        self.next_key_seed(PhantomData)
    }

    #[inline(always)]
    fn next_value<V: Deserialize<'de>>(&mut self) -> Result<V, Declined> {
        self.next_value_seed(PhantomData)
    }
}

struct Items<'a, 'de> {
    source: &'a Source<'de>,
    rest: std::slice::Iter<'de, Node>,
}

impl<'de> SeqAccess<'de> for Items<'_, 'de> {
    type Error = Declined;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Declined> {
        self.rest.next().map(|item| self.source.read(item, seed)).transpose()
    }
}

struct Name<'a, 'de>(&'a Source<'de>, &'de str);

impl<'de> Deserializer<'de> for Name<'_, 'de> {
    type Error = Declined;

    methods!(|self, visitor| self.0.settle(visitor.visit_borrowed_str(self.1));
        deserialize_any deserialize_identifier deserialize_str deserialize_string deserialize_ignored_any);
    methods!(|self, visitor| visitor.visit_newtype_struct(self); deserialize_newtype_struct(&'static str));
    methods!(|self, _visitor| Err(Declined);
        deserialize_bool deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_u8 deserialize_u16
        deserialize_u32 deserialize_u64 deserialize_f32 deserialize_f64 deserialize_char deserialize_bytes
        deserialize_byte_buf deserialize_option deserialize_unit deserialize_seq deserialize_map
        deserialize_unit_struct(&'static str) deserialize_tuple(usize) deserialize_tuple_struct(&'static str, usize)
        deserialize_struct(&'static str, Names) deserialize_enum(&'static str, Names));
}

#[derive(Clone, Copy)]
struct Scalar<'a, 'de> {
    source: &'a Source<'de>,
    slot: usize,
}

/// A parser of one token. It has a reader, and not a text, since the text of a number is not in the block.
type TokenParser<'a> = serde_json::Deserializer<serde_json::de::IoRead<&'a [u8]>>;

impl<'de> Scalar<'_, 'de> {
    #[inline(always)]
    fn token(self) -> Result<Token<'de>, Declined> {
        self.source.row.token(self.slot).map_err(|_| Declined)
    }

    /// Has `serde_json` read the token. It lends no text from those that come here, so that is as in a whole value.
    #[inline(never)]
    fn parse<T>(self, read: impl FnOnce(&mut TokenParser<'_>) -> serde_json::Result<T>) -> Result<T, Declined> {
        let mut room = [0; _];
        let text = match self.token()? {
            Token::Integer(number) => write_number(number, 0, &mut room),
            Token::Decimal { digits, scale } => write_number(digits, scale, &mut room),
            Token::Verbatim(bytes) => text_of(bytes)?.as_bytes(),
            Token::Null => b"null",
            Token::Quoted(_) | Token::Bool(_) => return Err(Declined),
        };
        let mut parser = TokenParser::from_reader(text);
        read(&mut parser).and_then(|value| parser.end().map(|()| value)).map_err(|_| Declined)
    }
}

#[inline(always)]
fn text_of(bytes: &[u8]) -> Result<&str, Declined> {
    str::from_utf8(bytes).map_err(|_| Declined)
}

#[inline(always)]
fn visit_integer<'de, V: Visitor<'de>>(number: i64, visitor: V) -> Result<V::Value, Declined> {
    if number < 0 { visitor.visit_i64(number) } else { visitor.visit_u64(number as u64) }
}

/// Up to this, an `f64` holds the digits exactly. One division then rounds as `serde_json` does, whatever its features.
const EXACT_DIGITS: u64 = 1 << 53;

/// Like [`methods`], for a [`Scalar`]. The tokens that no arm takes go to `serde_json`.
macro_rules! by_token {
    (|$visitor:ident| $arms:tt $($method:ident $(($($extra:ident: $type:ty),*))?)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, $($($extra: $type,)*)? $visitor: V) -> Result<V::Value, Declined> {
            self.source.settle(by_token!(@ self, $arms, self.parse(|it| it.$method($($($extra,)*)? $visitor))))
        }
    )*};
    (@ $self:ident, {}, $otherwise:expr) => { $otherwise };
    (@ $self:ident, {$($arms:tt)*}, $otherwise:expr) => { match $self.token()? { $($arms)* _ => $otherwise } };
}

/// Integers are most of most records, and get the shortest way.
macro_rules! integers {
    ($($method:ident)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
            self.source.settle(match self.source.row.integer(self.slot) {
                Some(number) => visit_integer(number, visitor),
                None => self.parse(|it| it.$method(visitor)),
            })
        }
    )*};
}

impl<'de> Deserializer<'de> for Scalar<'_, 'de> {
    type Error = Declined;

    integers!(deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);
    integers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    by_token!(|visitor| {
        Token::Integer(number) => visit_integer(number, visitor),
        Token::Decimal { digits, scale } if digits.unsigned_abs() <= EXACT_DIGITS => {
            visitor.visit_f64(digits as f64 / 10u64.pow(scale.into()) as f64)
        }
    } deserialize_f64);
    by_token!(|visitor| { Token::Quoted(text) => visitor.visit_borrowed_str(text_of(text)?), }
        deserialize_str deserialize_string deserialize_char deserialize_identifier);
    by_token!(|visitor| { Token::Quoted(text) => visitor.visit_enum(BorrowedStrDeserializer::new(text_of(text)?)), }
        deserialize_enum(name: &'static str, variants: Names));
    by_token!(|visitor| { Token::Bool(value) => visitor.visit_bool(value), } deserialize_bool);
    by_token!(|visitor| {
        Token::Integer(number) => visit_integer(number, visitor),
        Token::Quoted(text) => visitor.visit_borrowed_str(text_of(text)?),
        Token::Bool(value) => visitor.visit_bool(value),
        Token::Null => visitor.visit_unit(),
    } deserialize_any);
    by_token!(|visitor| {}
        deserialize_f32 deserialize_i128 deserialize_u128 deserialize_unit deserialize_unit_struct(name: &'static str));
    methods!(|self, visitor| visitor.visit_newtype_struct(self); deserialize_newtype_struct(&'static str));
    methods!(|self, _visitor| Err(Declined);
        deserialize_bytes deserialize_byte_buf deserialize_seq deserialize_map deserialize_tuple(usize)
        deserialize_tuple_struct(&'static str, usize) deserialize_struct(&'static str, Names));

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        let is_null = self.source.row.integer(self.slot).is_none() && matches!(self.token()?, Token::Null);
        if is_null { self.source.settle(visitor.visit_none()) } else { visitor.visit_some(self) }
    }

    /// Only a verbatim token can be invalid. So most columns that the type has no field for are never unpacked.
    #[inline(always)]
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Declined> {
        let is_valid = self.source.row.is_regular(self.slot)
            || !matches!(self.token()?, Token::Verbatim(_))
            || planted("columns-trust-ignored-tokens");
        let parse = |visitor| self.parse(|it| it.deserialize_ignored_any(visitor));
        self.source.settle(if is_valid { visitor.visit_unit() } else { parse(visitor) })
    }
}
