use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};
use weir_packed::{ScopedAddress, StackLimit, may_ask_for_text};

use super::{DOUBLE_WIDTH, EncodingError, FULL_WIDTH};

type Result<T> = std::result::Result<T, EncodingError>;

pub(super) struct Decoder<'a>(pub &'a [u8], pub StackLimit);

impl<'a> Decoder<'a> {
    #[inline(always)]
    fn unsigned(&mut self) -> Result<u64> {
        let word = u64::from_le_bytes(self.0.first_chunk().copied().unwrap_or_else(|| padded(self.0)));
        if word as u8 == FULL_WIDTH {
            let [_, bytes @ ..] = self.array::<9>()?;
            return Ok(u64::from_le_bytes(bytes));
        }
        let extra_bytes = (word as u8).trailing_zeros();
        self.0 = self.0.get(extra_bytes as usize + 1..).ok_or(EncodingError::Truncated)?;
        let foreign_bits = (7 ^ extra_bytes) << 3;
        Ok(word.wrapping_shl(foreign_bits).wrapping_shr(foreign_bits + extra_bytes + 1))
    }

    #[inline(always)]
    fn signed(&mut self) -> Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ ((zigzag & 1) as i64).wrapping_neg())
    }

    #[inline(always)]
    fn wide(&mut self) -> Result<u128> {
        let Some(rest) = self.0.strip_prefix(&DOUBLE_WIDTH) else { return self.unsigned().map(u128::from) };
        self.0 = rest;
        self.array().map(u128::from_le_bytes)
    }

    #[inline(always)]
    fn flag(&mut self) -> Result<bool> {
        match self.array()? {
            [byte @ (0 | 1)] => Ok(byte == 1),
            _ => Err(EncodingError::Invalid),
        }
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(EncodingError::Truncated)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = narrow(self.unsigned()?)?;
        self.0.split_off(..length).ok_or(EncodingError::Truncated)
    }

    #[inline]
    fn text(&mut self) -> Result<&'a str> {
        str::from_utf8(self.bytes()?).map_err(|_| EncodingError::Invalid)
    }

    #[inline(always)]
    fn counted(&mut self) -> Result<Parts<'_, 'a>> {
        Ok(Parts { left: narrow(self.unsigned()?)?, decoder: self })
    }

    /// Reads a part that may hold another value of the type that is being read.
    #[inline(always)]
    fn deeper<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        if !self.1.is_reached() {
            return read(self);
        }
        let bytes = self.0;
        let (value, rest) = StackLimit::in_new_stack(move |limit| {
            let mut inner = Decoder(bytes, limit);
            (read(&mut inner), inner.0)
        });
        self.0 = rest;
        value
    }
}

#[cold]
fn padded(last_bytes: &[u8]) -> [u8; 8] {
    std::array::from_fn(|index| last_bytes.get(index).copied().unwrap_or(0))
}

#[inline(always)]
fn narrow<Wide, Narrow: TryFrom<Wide>>(value: Wide) -> Result<Narrow> {
    value.try_into().map_err(|_| EncodingError::Invalid)
}

macro_rules! visit {
    ($this:ident; $($method:ident($($ignored:ty),*) => $visit:ident($($value:expr)?);)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>($this, $(_: $ignored,)* visitor: V) -> Result<V::Value> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = EncodingError;

    visit! { self;
        deserialize_bool() => visit_bool(self.flag()?);
        deserialize_u8() => visit_u8(u8::from_le_bytes(self.array()?));
        deserialize_u16() => visit_u16(narrow(self.unsigned()?)?);
        deserialize_u32() => visit_u32(narrow(self.unsigned()?)?);
        deserialize_u64() => visit_u64(self.unsigned()?);
        deserialize_u128() => visit_u128(self.wide()?);
        deserialize_i8() => visit_i8(i8::from_le_bytes(self.array()?));
        deserialize_i16() => visit_i16(narrow(self.signed()?)?);
        deserialize_i32() => visit_i32(narrow(self.signed()?)?);
        deserialize_i64() => visit_i64(self.signed()?);
        deserialize_i128() => visit_i128(self.wide().map(|zigzag| (zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))?);
        deserialize_f32() => visit_f32(f32::from_le_bytes(self.array()?));
        deserialize_f64() => visit_f64(f64::from_le_bytes(self.array()?));
        deserialize_char() => visit_char(narrow(narrow::<u64, u32>(self.unsigned()?)?)?);
        deserialize_str() => visit_borrowed_str(self.text()?);
        deserialize_string() => visit_borrowed_str(self.text()?);
        deserialize_bytes() => visit_borrowed_bytes(self.bytes()?);
        deserialize_byte_buf() => visit_borrowed_bytes(self.bytes()?);
        deserialize_unit() => visit_unit();
        deserialize_unit_struct(&'static str) => visit_unit();
        deserialize_newtype_struct(&'static str) => visit_newtype_struct(self);
    }

    #[inline(always)]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deeper(|decoder| visitor.visit_seq(decoder.counted()?))
    }

    #[inline(always)]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deeper(|decoder| visitor.visit_map(decoder.counted()?))
    }

    #[inline(always)]
    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        let mut ahead = Decoder(self.0, self.1);
        if name == ScopedAddress::ENUM && ahead.unsigned()? == u64::from(ScopedAddress::VARIANT) {
            self.0 = ahead.0;
            return ScopedAddress::visit(self.text()?, visitor);
        }
        self.deeper(|decoder| visitor.visit_enum(decoder))
    }

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.flag()? { self.deeper(|decoder| visitor.visit_some(decoder)) } else { visitor.visit_none() }
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Parts { decoder: self, left: length })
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
        if may_ask_for_text::<V::Value>() { self.deserialize_str(visitor) } else { Err(EncodingError::Unsupported) }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(EncodingError::Unsupported)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(EncodingError::Unsupported)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The parts of a compound, or the entries of a map.
struct Parts<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Parts<'_, 'de> {
    type Error = EncodingError;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// Serde's own is not inlined, and so passes every field by way of the stack.
    #[inline(always)]
    fn next_element<T: de::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        T::deserialize(&mut *self.decoder).map(Some)
    }

    #[inline(always)]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(self.decoder.0.len()))
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_, 'de> {
    type Error = EncodingError;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = EncodingError;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        let index: u32 = narrow(self.unsigned()?)?;
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = EncodingError;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
