use serde::ser::{self, Serialize, Serializer};
use weir_packed::{ScopedAddress, StackLimit};

use super::{DOUBLE_WIDTH, EncodingError, FULL_WIDTH};

type Done = Result<(), EncodingError>;

pub(super) struct Encoder<'a>(pub &'a mut Vec<u8>, pub StackLimit);

impl Encoder<'_> {
    #[inline(always)]
    fn unsigned(&mut self, value: u64) -> Done {
        if value >> 56 != 0 {
            let mut bytes = [FULL_WIDTH; 9];
            bytes[1..].copy_from_slice(&value.to_le_bytes());
            self.0.extend_from_slice(&bytes);
        } else {
            let extra_bytes = (value | 1).ilog2() / 7;
            let end = self.0.len().wrapping_add(extra_bytes as usize).wrapping_add(1);
            self.0.extend_from_slice(&(value << 1 | 1).wrapping_shl(extra_bytes).to_le_bytes());
            self.0.truncate(end);
        }
        Ok(())
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) -> Done {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline(always)]
    fn counted(&mut self, count: Option<usize>) -> Result<&mut Self, EncodingError> {
        self.unsigned(count.ok_or(EncodingError::Unsupported)? as u64)?;
        self.deeper()
    }

    #[inline(always)]
    fn deeper(&mut self) -> Result<&mut Self, EncodingError> {
        if self.1.is_reached() { Err(EncodingError::TooDeep) } else { Ok(self) }
    }
}

macro_rules! forward {
    ($($method:ident($value:ident: $type:ty) => $target:ident($argument:expr);)*) => {$(
        #[inline(always)]
        fn $method(self, $value: $type) -> Done {
            self.$target($argument)
        }
    )*};
}

impl Serializer for &mut Encoder<'_> {
    type Ok = ();
    type Error = EncodingError;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    forward! {
        serialize_bool(value: bool) => raw(&[value.into()]);
        serialize_u8(value: u8) => raw(&[value]);
        serialize_u16(value: u16) => unsigned(value.into());
        serialize_u32(value: u32) => unsigned(value.into());
        serialize_u64(value: u64) => unsigned(value);
        serialize_i8(value: i8) => raw(&value.to_le_bytes());
        serialize_i16(value: i16) => serialize_i64(value.into());
        serialize_i32(value: i32) => serialize_i64(value.into());
        serialize_i64(value: i64) => unsigned((value << 1 ^ value >> 63) as u64);
        serialize_i128(value: i128) => serialize_u128((value << 1 ^ value >> 127) as u128);
        serialize_f32(value: f32) => raw(&value.to_le_bytes());
        serialize_f64(value: f64) => raw(&value.to_le_bytes());
        serialize_char(value: char) => serialize_u32(value.into());
        serialize_str(value: &str) => serialize_bytes(value.as_bytes());
        serialize_unit_struct(_name: &'static str) => raw(&[]);
    }

    #[inline(always)]
    fn serialize_u128(self, value: u128) -> Done {
        match u64::try_from(value) {
            Ok(narrow) => self.unsigned(narrow),
            Err(_) => self.raw(&DOUBLE_WIDTH).and_then(|()| self.raw(&value.to_le_bytes())),
        }
    }

    #[inline]
    fn serialize_bytes(self, value: &[u8]) -> Done {
        self.counted(Some(value.len()))?.raw(value)
    }

    #[inline(always)]
    fn serialize_none(self) -> Done {
        self.serialize_bool(false)
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.serialize_bool(true)?;
        value.serialize(self.deeper()?)
    }

    #[inline(always)]
    fn serialize_unit(self) -> Done {
        Ok(())
    }

    #[inline(always)]
    fn serialize_unit_variant(self, _: &'static str, index: u32, _: &'static str) -> Done {
        self.serialize_u32(index)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, value: &T) -> Done {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, name: &str, index: u32, _: &str, value: &T) -> Done {
        if let Some(text) = ScopedAddress::text(name, index, value) {
            return (ScopedAddress::VARIANT, text).serialize(self);
        }
        self.serialize_u32(index)?;
        value.serialize(self.deeper()?)
    }

    #[inline(always)]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self, EncodingError> {
        self.counted(length)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Self, EncodingError> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<Self, EncodingError> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self, EncodingError> {
        self.counted(Some(index as usize))
    }

    #[inline(always)]
    fn serialize_map(self, length: Option<usize>) -> Result<Self, EncodingError> {
        self.counted(length)
    }

    #[inline(always)]
    fn serialize_struct(self, _: &'static str, _: usize) -> Result<Self, EncodingError> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self, EncodingError> {
        self.counted(Some(index as usize))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Every compound is its parts, one after another.
macro_rules! compounds {
    ($($compound:ident: $($method:ident($($name:ident)?)),* $(; $skip:ident)?.)*) => {$(
        impl ser::$compound for &mut Encoder<'_> {
            type Ok = ();
            type Error = EncodingError;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Done {
                value.serialize(&mut **self)
            })*

            // Fields have no names, so one that is left out would shift all that follow.
            $(fn $skip(&mut self, _name: &'static str) -> Done {
                Err(EncodingError::Unsupported)
            })?

            #[inline(always)]
            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element().
    SerializeTuple: serialize_element().
    SerializeTupleStruct: serialize_field().
    SerializeTupleVariant: serialize_field().
    SerializeMap: serialize_key(), serialize_value().
    SerializeStruct: serialize_field(_name); skip_field.
    SerializeStructVariant: serialize_field(_name); skip_field.
}
