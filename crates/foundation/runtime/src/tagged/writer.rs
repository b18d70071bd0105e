//! Writes MessagePack for serde. As in the reader, the bytes are made by functions that are not generic.

use std::fmt::{Debug, Display};

use rmp::encode;
use serde::{Serialize, ser};

type Result<T = ()> = std::result::Result<T, Unencodable>;

/// A value's own `Serialize` has failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unencodable(Box<str>);

impl ser::Error for Unencodable {
    fn custom<T: Display>(reason: T) -> Unencodable {
        Unencodable(reason.to_string().into())
    }
}

pub struct Writer(pub Vec<u8>);

/// Writes the start of a list or of a map, given how many items it has.
type Header = fn(&mut Writer, usize);

impl Writer {
    fn put<T, E: Debug>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> std::result::Result<T, E>) {
        write(&mut self.0).expect("a vector takes any bytes");
    }

    fn nil(&mut self) {
        self.put(encode::write_nil);
    }

    fn bool(&mut self, value: bool) {
        self.put(|bytes| encode::write_bool(bytes, value));
    }

    fn unsigned(&mut self, value: u64) {
        self.put(|bytes| encode::write_uint(bytes, value));
    }

    fn signed(&mut self, value: i64) {
        self.put(|bytes| encode::write_sint(bytes, value));
    }

    fn f32(&mut self, value: f32) {
        self.put(|bytes| encode::write_f32(bytes, value));
    }

    fn f64(&mut self, value: f64) {
        self.put(|bytes| encode::write_f64(bytes, value));
    }

    fn wide(&mut self, value: i128) {
        self.bytes(&value.to_be_bytes());
    }

    fn wide_unsigned(&mut self, value: u128) {
        self.bytes(&value.to_be_bytes());
    }

    fn char(&mut self, value: char) {
        self.text(value.encode_utf8(&mut [0; 4]));
    }

    fn text(&mut self, text: &str) {
        self.put(|bytes| encode::write_str(bytes, text));
    }

    fn bytes(&mut self, value: &[u8]) {
        self.put(|bytes| encode::write_bin(bytes, value));
    }

    fn list(&mut self, length: usize) {
        self.put(|bytes| encode::write_array_len(bytes, length as u32));
    }

    fn map(&mut self, length: usize) {
        self.put(|bytes| encode::write_map_len(bytes, length as u32));
    }

    /// Starts a variant that has content.
    fn variant(&mut self, name: &str) {
        self.map(1);
        self.text(name);
    }

    fn collection(&mut self, header: Header, length: Option<usize>) -> Collection<'_> {
        if let Some(length) = length {
            header(self, length);
        }
        Collection { missing_header: length.is_none().then_some((header, self.0.len())), writer: self, items: 0 }
    }

    // A crate reuses the instances that its dependencies have of a generic function only if that is never inlined.
    #[inline(never)]
    fn value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(self)
    }
}

macro_rules! plain_values {
    ($($method:ident($type:ty) => $write:ident,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result {
            self.$write(value.into());
            Ok(())
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Unencodable;
    type SerializeSeq = Collection<'a>;
    type SerializeMap = Collection<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    fn is_human_readable(&self) -> bool {
        false
    }

    plain_values! {
        serialize_bool(bool) => bool,
        serialize_u8(u8) => unsigned,
        serialize_u16(u16) => unsigned,
        serialize_u32(u32) => unsigned,
        serialize_u64(u64) => unsigned,
        serialize_u128(u128) => wide_unsigned,
        serialize_i8(i8) => signed,
        serialize_i16(i16) => signed,
        serialize_i32(i32) => signed,
        serialize_i64(i64) => signed,
        serialize_i128(i128) => wide,
        serialize_f32(f32) => f32,
        serialize_f64(f64) => f64,
        serialize_char(char) => char,
        serialize_str(&str) => text,
        serialize_bytes(&[u8]) => bytes,
    }

    fn serialize_unit(self) -> Result {
        self.nil();
        Ok(())
    }

    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        self.value(value)
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        self.serialize_tuple(0).map(drop)
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: &str, _: u32, variant: &str, value: &T) -> Result {
        self.variant(variant);
        self.value(value)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Collection<'a>> {
        Ok(self.collection(Writer::list, length))
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Collection<'a>> {
        Ok(self.collection(Writer::map, length))
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Self> {
        self.list(length);
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Self> {
        self.serialize_tuple(length)
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, length: usize) -> Result<Self> {
        self.variant(variant);
        self.serialize_tuple(length)
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Result<Self> {
        self.map(length);
        Ok(self)
    }

    fn serialize_struct_variant(self, name: &'static str, _: u32, variant: &str, length: usize) -> Result<Self> {
        self.variant(variant);
        self.serialize_struct(name, length)
    }
}

/// The items of a tuple or a struct, whose header has been written.
macro_rules! fields {
    ($($trait:ident::$method:ident($($name:ident)?),)*) => {$(
        impl ser::$trait for &mut Writer {
            type Ok = ();
            type Error = Unencodable;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? value: &T) -> Result {
                $(self.text($name);)?
                self.value(value)
            }

            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

fields! {
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name),
    SerializeStructVariant::serialize_field(name),
}

/// A list or a map that is being written.
pub struct Collection<'a> {
    writer: &'a mut Writer,
    /// If the length was not known at the start: the header that is still to be written, and its place.
    missing_header: Option<(Header, usize)>,
    items: usize,
}

impl ser::SerializeSeq for Collection<'_> {
    type Ok = ();
    type Error = Unencodable;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.items += 1;
        self.writer.value(value)
    }

    fn end(self) -> Result {
        if let Some((header, place)) = self.missing_header {
            let items = self.writer.0.split_off(place);
            header(self.writer, self.items);
            self.writer.0.extend(items);
        }
        Ok(())
    }
}

impl ser::SerializeMap for Collection<'_> {
    type Ok = ();
    type Error = Unencodable;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        ser::SerializeSeq::serialize_element(self, key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.writer.value(value)
    }

    fn end(self) -> Result {
        ser::SerializeSeq::end(self)
    }
}
