//! Turns a value into *cells*: one integer for each number, flag, tag and length.

use std::any::type_name;

use serde::ser::{self, Serialize, SerializeSeq, Serializer};

use crate::layout::{Place, ROOT};
use crate::{Error, ScopedAddress};

type Done = Result<(), Error>;

/// A cell takes eight bytes until it is packed. So a list of at least this many bytes is kept as text is.
const LONG_BYTE_LIST: usize = 1024;
/// What such a list has in place of its length, and the arm that its bytes are in.
pub(crate) const BYTE_LIST_TAG: i64 = -1;
pub(crate) const BYTE_LIST_ARM: u32 = 1;

/// Where cells go. Unless it has more methods than the first, it takes only values that are made of numbers alone.
pub(crate) trait Target {
    fn put(&mut self, cell: i64);

    #[inline(always)]
    fn put_bytes(&mut self, _bytes: &[u8]) -> Done {
        Err(Error::Unsupported)
    }

    /// Puts `tag`, and goes on in the chain of `arm`. Gives the place to come back to.
    #[inline(always)]
    fn enter(&mut self, _tag: i64, _arm: u32) -> Result<Place, Error> {
        Err(Error::Unsupported)
    }

    /// The column that was last used.
    #[inline(always)]
    fn place(&self) -> Place {
        ROOT
    }

    #[inline(always)]
    fn go_to(&mut self, _place: Place) {}

    /// Goes back to the `start` of a chain, after one of the values that share it. Each takes at least one cell, so that a
    /// few bytes cannot stand for any number of them.
    #[inline(always)]
    fn end_item(&mut self, start: Place) {
        if self.place() == start {
            self.put(0);
        }
        self.go_to(start);
    }
}

impl Target for Vec<u8> {
    #[inline(always)]
    fn put(&mut self, byte: i64) {
        self.push(byte as u8);
    }
}

pub(crate) struct Splitter<'a, T>(pub &'a mut T);

/// The parts of a variant, a list or a map.
pub(crate) struct Arm<'a, T> {
    target: &'a mut T,
    fork: Place,
    start: Place,
}

impl<'a, T: Target> Splitter<'a, T> {
    #[inline(always)]
    fn cell(self, cell: i64) -> Done {
        self.0.put(cell);
        Ok(())
    }

    #[inline(always)]
    fn arm(self, tag: i64, arm: u32) -> Result<Arm<'a, T>, Error> {
        Ok(Arm { fork: self.0.enter(tag, arm)?, start: self.0.place(), target: self.0 })
    }

    #[inline(always)]
    fn wrapped<V: Serialize + ?Sized>(self, variant: u32, value: &V) -> Done {
        let arm = self.arm(variant.into(), variant)?;
        value.serialize(Splitter(&mut *arm.target)).map(|()| arm.target.go_to(arm.fork))
    }
}

macro_rules! forward {
    ($($method:ident($value:ident: $type:ty) => $target:ident($($argument:expr)?);)*) => {$(
        #[inline(always)]
        fn $method(self, $value: $type) -> Done {
            self.$target($($argument)?)
        }
    )*};
}

impl<'a, T: Target> Serializer for Splitter<'a, T> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Arm<'a, T>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Arm<'a, T>;
    type SerializeMap = Arm<'a, T>;
    type SerializeStruct = Self;
    type SerializeStructVariant = Arm<'a, T>;

    forward! {
        serialize_bool(value: bool) => cell(value.into());
        serialize_u8(value: u8) => cell(value.into());
        serialize_u16(value: u16) => cell(value.into());
        serialize_u32(value: u32) => cell(value.into());
        serialize_u64(value: u64) => cell(value as i64);
        serialize_u128(value: u128) => serialize_i128(value as i128);
        serialize_i8(value: i8) => cell(value.into());
        serialize_i16(value: i16) => cell(value.into());
        serialize_i32(value: i32) => cell(value.into());
        serialize_i64(value: i64) => cell(value);
        serialize_f32(value: f32) => serialize_u32(value.to_bits());
        serialize_f64(value: f64) => serialize_u64(value.to_bits());
        serialize_char(value: char) => serialize_u32(value.into());
        serialize_str(value: &str) => serialize_bytes(value.as_bytes());
        serialize_unit_struct(_name: &'static str) => serialize_unit();
    }

    /// The second cell is zero if the value fits the first.
    #[inline(always)]
    fn serialize_i128(self, value: i128) -> Done {
        let [low, high] = crate::split_wide(value);
        self.0.put(low);
        self.cell(high)
    }

    #[inline(always)]
    fn serialize_bytes(self, value: &[u8]) -> Done {
        self.0.put_bytes(value)
    }

    #[inline(always)]
    fn serialize_none(self) -> Done {
        self.cell(0)
    }

    #[inline(always)]
    fn serialize_some<V: Serialize + ?Sized>(self, value: &V) -> Done {
        self.wrapped(1, value)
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
    fn serialize_newtype_struct<V: Serialize + ?Sized>(self, _: &'static str, value: &V) -> Done {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<V: Serialize + ?Sized>(self, name: &str, index: u32, _: &str, value: &V) -> Done {
        match ScopedAddress::text(name, index, value) {
            Some(text) => self.wrapped(ScopedAddress::VARIANT, &text),
            None => self.wrapped(index, value),
        }
    }

    #[inline(always)]
    fn serialize_seq(self, length: Option<usize>) -> Result<Arm<'a, T>, Error> {
        self.arm(length.ok_or(Error::Unsupported)? as i64, 0)
    }

    /// Serde gives a `Vec<u8>` as any other list, and only the name of its items' type tells.
    #[inline(always)]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Done {
        let mut items = items.into_iter();
        let (fewest, most) = items.size_hint();
        if type_name::<I::Item>() == type_name::<&u8>() && fewest >= LONG_BYTE_LIST {
            let (arm, mut bytes) = (self.arm(BYTE_LIST_TAG, BYTE_LIST_ARM)?, Vec::with_capacity(fewest));
            items.try_for_each(|byte| byte.serialize(Splitter(&mut bytes)))?;
            return arm.target.put_bytes(&bytes).map(|()| arm.target.go_to(arm.fork));
        }
        let mut list = self.serialize_seq(most.filter(|&most| most == fewest))?;
        items.try_for_each(|item| list.serialize_element(&item))?;
        list.end()
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Arm<'a, T>, Error> {
        self.arm(index.into(), index)
    }

    #[inline(always)]
    fn serialize_map(self, length: Option<usize>) -> Result<Arm<'a, T>, Error> {
        self.serialize_seq(length)
    }

    #[inline(always)]
    fn serialize_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Arm<'a, T>, Error> {
        self.arm(index.into(), index)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! compounds {
    ($this:ident; $($compound:ident for $type:ident($target:expr) {
        $($method:ident($($name:ident)?) $(then $after:expr)?),*; $(refuse $skip:ident;)? $(end $end:expr)?
    })*) => {$(
        impl<T: Target> ser::$compound for $type<'_, T> {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)]
            fn $method<V: Serialize + ?Sized>(&mut $this, $($name: &'static str,)? value: &V) -> Done {
                value.serialize(Splitter(&mut *$target))$(.map(|()| $after))?
            })*

            // Fields have no names, so one that is left out would shift all that follow.
            $(fn $skip(&mut self, _name: &'static str) -> Done {
                Err(Error::Unsupported)
            })?

            #[inline(always)]
            fn end($this) -> Done {
                $($end;)?
                Ok(())
            }
        }
    )*};
}

compounds! { self;
    SerializeTuple for Splitter(self.0) { serialize_element(); }
    SerializeTupleStruct for Splitter(self.0) { serialize_field(); }
    SerializeStruct for Splitter(self.0) { serialize_field(_name); refuse skip_field; }
    SerializeTupleVariant for Arm(self.target) { serialize_field(); end self.target.go_to(self.fork) }
    SerializeStructVariant for Arm(self.target) {
        serialize_field(_name); refuse skip_field; end self.target.go_to(self.fork)
    }
    SerializeSeq for Arm(self.target) {
        serialize_element() then self.target.end_item(self.start); end self.target.go_to(self.fork)
    }
    SerializeMap for Arm(self.target) {
        serialize_key(), serialize_value() then self.target.end_item(self.start); end self.target.go_to(self.fork)
    }
}
