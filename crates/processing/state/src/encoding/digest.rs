//! A checksum of all that serde shows of a value, with the names and types of its parts. Seals store it, so it must never change.
//!
//! Each field counts in its place. The items of a list or a map do not, since a hash set has them in another order each time.

use serde::ser::{self, Serialize, Serializer};
use weir_packed::StackLimit;

use super::EncodingError;

type Done<T = ()> = Result<T, EncodingError>;
type Name = &'static str;

pub(crate) fn digest<T: Serialize>(value: &T) -> Done<u64> {
    Digest { sum: 0, stack: StackLimit::for_writing() }.of(value)
}

#[inline(always)]
fn mix(sum: u64, word: u64) -> u64 {
    let product = u128::from(sum ^ word ^ 0x243f_6a88_85a3_08d3) * 0xd6e8_feb8_6659_fd93;
    (product >> 64) as u64 ^ product as u64
}

#[derive(Clone, Copy)]
struct Digest {
    sum: u64,
    stack: StackLimit,
}

impl Digest {
    #[inline(always)]
    fn of<T: Serialize + ?Sized>(mut self, value: &T) -> Done<u64> {
        value.serialize(&mut self).map(|()| self.sum)
    }

    #[inline(always)]
    fn word(&mut self, word: u64) -> &mut Self {
        self.sum = mix(self.sum, word);
        self
    }

    #[inline]
    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        // Four sums take no longer than one, which would wait for each product.
        let ((blocks, rest), mut sums) = (bytes.as_chunks::<32>(), [0; 4]);
        for block in blocks {
            sums.iter_mut()
                .zip(block.as_chunks().0)
                .for_each(|(sum, &word)| *sum = mix(*sum, u64::from_le_bytes(word)));
        }
        if !blocks.is_empty() {
            self.sum = sums.into_iter().fold(self.sum, mix);
        }
        let (words, rest) = rest.as_chunks();
        words.iter().for_each(|&word| _ = self.word(u64::from_le_bytes(word)));
        self.word(rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte))).word(bytes.len() as u64)
    }

    #[inline(always)]
    fn name(&mut self, name: Name) -> &mut Self {
        self.bytes(name.as_bytes())
    }

    #[inline(always)]
    fn variant(&mut self, name: Name, index: u32, variant: Name) -> Done<&mut Self> {
        self.name(name).name(variant).word(index.into()).deeper()
    }

    #[inline(always)]
    fn items(&mut self, name: Name) -> Done<Items<'_>> {
        Ok(Items { whole: self.name(name).deeper()?, sum: 0, key: 0 })
    }

    #[inline(always)]
    fn deeper(&mut self) -> Done<&mut Self> {
        if self.stack.is_reached() { Err(EncodingError::TooDeep) } else { Ok(self) }
    }
}

macro_rules! leaves {
    ($($method:ident($value:ident: $type:ty) => $($add:ident($($part:expr)?)).*;)*) => {$(
        #[inline(always)]
        fn $method(self, $value: $type) -> Done {
            self.name(stringify!($method))$(.$add($($part)?))*;
            Ok(())
        }
    )*};
}

impl<'a> Serializer for &'a mut Digest {
    type Ok = ();
    type Error = EncodingError;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    leaves! {
        serialize_bool(value: bool) => word(value.into());
        serialize_u8(value: u8) => word(value.into());
        serialize_u16(value: u16) => word(value.into());
        serialize_u32(value: u32) => word(value.into());
        serialize_u64(value: u64) => word(value);
        serialize_u128(value: u128) => word(value as u64).word((value >> 64) as u64);
        serialize_i8(value: i8) => word(value as u64);
        serialize_i16(value: i16) => word(value as u64);
        serialize_i32(value: i32) => word(value as u64);
        serialize_i64(value: i64) => word(value as u64);
        serialize_i128(value: i128) => word(value as u64).word((value >> 64) as u64);
        serialize_f32(value: f32) => word(value.to_bits().into());
        serialize_f64(value: f64) => word(value.to_bits());
        serialize_char(value: char) => word(value.into());
        serialize_str(value: &str) => bytes(value.as_bytes());
        serialize_bytes(value: &[u8]) => bytes(value);
        serialize_unit_struct(value: Name) => name(value);
    }

    #[inline(always)]
    fn serialize_none(self) -> Done {
        self.serialize_unit_variant("Option", 0, "None")
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.serialize_newtype_variant("Option", 1, "Some", value)
    }

    #[inline(always)]
    fn serialize_unit(self) -> Done {
        Ok(())
    }

    #[inline(always)]
    fn serialize_unit_variant(self, name: Name, index: u32, variant: Name) -> Done {
        self.variant(name, index, variant).map(drop)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Done {
        value.serialize(self.name(name))
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, name: Name, index: u32, variant: Name, it: &T) -> Done {
        it.serialize(self.variant(name, index, variant)?)
    }

    #[inline(always)]
    fn serialize_seq(self, _: Option<usize>) -> Done<Items<'a>> {
        self.items("list")
    }

    #[inline(always)]
    fn serialize_map(self, _: Option<usize>) -> Done<Items<'a>> {
        self.items("map")
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Done<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Done<Self> {
        Ok(self.name(name))
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Done<Self> {
        self.variant(name, index, variant)
    }

    #[inline(always)]
    fn serialize_struct(self, name: Name, _: usize) -> Done<Self> {
        Ok(self.name(name))
    }

    #[inline(always)]
    fn serialize_struct_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Done<Self> {
        self.variant(name, index, variant)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! fields {
    ($($compound:ident: $method:ident($($name:ident)?);)*) => {$(
        impl ser::$compound for &mut Digest {
            type Ok = ();
            type Error = EncodingError;

            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Done {
                $(self.name($name);)?
                value.serialize(&mut **self)
            }

            #[inline(always)]
            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

fields! {
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(name);
    SerializeStructVariant: serialize_field(name);
}

/// Those of a list or a map.
struct Items<'a> {
    whole: &'a mut Digest,
    sum: u64,
    /// The digest of the key whose value comes next.
    key: u64,
}

impl ser::SerializeSeq for Items<'_> {
    type Ok = ();
    type Error = EncodingError;

    #[inline(always)]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, item: &T) -> Done {
        let item = Digest { sum: self.key, ..*self.whole }.of(item)?;
        // One round leaves the digests of small numbers close to their multiples, whose sums would agree.
        self.sum = self.sum.wrapping_add(mix(0, item));
        Ok(())
    }

    #[inline(always)]
    fn end(self) -> Done {
        self.whole.word(self.sum);
        Ok(())
    }
}

impl ser::SerializeMap for Items<'_> {
    type Ok = ();
    type Error = EncodingError;

    #[inline(always)]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        Digest { sum: 0, ..*self.whole }.of(key).map(|key| self.key = key)
    }

    #[inline(always)]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        ser::SerializeSeq::serialize_element(self, value)
    }

    #[inline(always)]
    fn end(self) -> Done {
        ser::SerializeSeq::end(self)
    }
}
