//! How much memory a value points to, judged by what is saved of it.

use serde::Serialize;
use serde::ser::{self, Serializer};
use weir_packed::StackLimit;

use crate::{Data, EncodingError, Written};

/// A collection is judged by this many of its items, so that weighing it does not take longer as it grows.
const SAMPLED_ITEMS: usize = 8;
/// What a string or a collection takes in its owner.
const HANDLE_BYTES: usize = 24;

/// About how many bytes `value` points to. This is asked at every change, and takes a few nanoseconds.
#[inline]
pub fn heap_bytes<T: Data>(value: &T) -> usize {
    if std::mem::needs_drop::<T>() {
        Weight::<SAMPLED_ITEMS>::of(&Written::of(value), StackLimit::for_writing()).heap
    } else {
        0
    }
}

/// The same, from all of its items.
pub(super) fn exact_heap_bytes<T: Data>(value: &T) -> usize {
    Weight::<{ usize::MAX }>::of(&Written::of(value), StackLimit::for_writing()).heap
}

struct Weight<const SAMPLE: usize> {
    in_place: usize,
    heap: usize,
    stack: StackLimit,
}

impl<const SAMPLE: usize> Weight<SAMPLE> {
    #[inline]
    fn of<T: Serialize + ?Sized>(value: &T, stack: StackLimit) -> Self {
        let mut weight = Self { in_place: 0, heap: 0, stack };
        // A value that cannot be serialized is refused when it is saved.
        _ = value.serialize(&mut weight);
        weight
    }

    #[inline]
    fn deeper(&mut self) -> Outcome<&mut Self> {
        if self.stack.is_reached() { Err(EncodingError::TooDeep) } else { Ok(self) }
    }

    #[inline]
    fn total(self) -> usize {
        self.in_place + self.heap
    }

    #[inline]
    fn point_to(&mut self, bytes: usize) -> Outcome {
        self.in_place += HANDLE_BYTES;
        self.heap += bytes.next_multiple_of(16);
        Ok(())
    }

    /// Collections have room for about half as many items again as they hold.
    #[inline]
    fn add_collection<T: Serialize>(&mut self, mut items: impl Iterator<Item = T>) -> Outcome {
        self.deeper()?;
        let (mut count, mut bytes) = (0, 0);
        for item in items.by_ref().take(SAMPLE) {
            (count, bytes) = (count + 1, bytes + Self::of(&item, self.stack).total());
        }
        let rest = if count == SAMPLE { items.size_hint().0 * bytes / SAMPLE } else { 0 };
        self.point_to((bytes + rest) * 3 / 2)
    }
}

type Outcome<T = ()> = Result<T, EncodingError>;

macro_rules! in_place {
    ($($method:ident: $type:ty),*) => {$(
        #[inline]
        fn $method(self, _: $type) -> Outcome {
            self.in_place += size_of::<$type>();
            Ok(())
        }
    )*};
}

macro_rules! with_parts {
    ($($method:ident($($argument:ty),*) + $bytes:expr),*) => {$(
        #[inline]
        fn $method(self, $(_: $argument),*) -> Outcome<Self> {
            self.in_place += $bytes;
            self.deeper()
        }
    )*};
}

type Name = &'static str;

impl<const SAMPLE: usize> Serializer for &mut Weight<SAMPLE> {
    type Ok = ();
    type Error = EncodingError;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    in_place!(serialize_bool: bool, serialize_char: char, serialize_f32: f32, serialize_f64: f64);
    in_place!(serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64, serialize_i128: i128);
    in_place!(serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64, serialize_u128: u128);
    with_parts!(
        serialize_seq(Option<usize>) + HANDLE_BYTES,
        serialize_map(Option<usize>) + HANDLE_BYTES,
        serialize_tuple(usize) + 0,
        serialize_tuple_struct(Name, usize) + 0,
        serialize_struct(Name, usize) + 0,
        serialize_tuple_variant(Name, u32, Name, usize) + 8,
        serialize_struct_variant(Name, u32, Name, usize) + 8
    );

    #[inline]
    fn serialize_str(self, text: &str) -> Outcome {
        self.point_to(text.len())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Outcome {
        self.point_to(bytes.len())
    }

    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Outcome {
        self.add_collection(items.into_iter())
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(self, entries: I) -> Outcome {
        self.add_collection(entries.into_iter())
    }

    #[inline]
    fn serialize_none(self) -> Outcome {
        self.serialize_u64(0)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Outcome {
        value.serialize(self.deeper()?)
    }

    #[inline]
    fn serialize_unit(self) -> Outcome {
        Ok(())
    }

    #[inline]
    fn serialize_unit_struct(self, _: Name) -> Outcome {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, _: u32, _: Name) -> Outcome {
        self.serialize_u8(0)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Outcome {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: Name, _: u32, _: Name, value: &T) -> Outcome {
        (0u64, value).serialize(self)
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! parts {
    ($add:ident: $($trait:ident { $($method:ident($($argument:ty)?)),* }),*) => {$(
        impl<const SAMPLE: usize> ser::$trait for &mut Weight<SAMPLE> {
            type Ok = ();
            type Error = EncodingError;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $argument,)? part: &T) -> Outcome {
                    let part = Weight::<SAMPLE>::of(part, self.stack);
                    self.$add += part.in_place;
                    self.heap += part.heap;
                    Ok(())
                }
            )*

            #[inline]
            fn end(self) -> Outcome {
                Ok(())
            }
        }
    )*};
}

parts!(heap: SerializeSeq { serialize_element() }, SerializeMap { serialize_key(), serialize_value() });
parts!(in_place: SerializeTuple { serialize_element() }, SerializeStruct { serialize_field(Name) });
parts!(in_place: SerializeTupleStruct { serialize_field() }, SerializeTupleVariant { serialize_field() });
parts!(in_place: SerializeStructVariant { serialize_field(Name) });

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::heap_bytes;

    #[test]
    fn a_value_weighs_at_least_what_it_holds_and_not_twice_that() {
        let texts = vec!["x".repeat(1000); 100];
        let map = BTreeMap::from_iter((0..1000u64).map(|number| (number, Some(number))));
        for (weight, held) in [(heap_bytes(&texts), 102_400), (heap_bytes(&(7, map)), 16_000)] {
            assert!((held..2 * held).contains(&weight), "{weight} for {held}");
        }
        assert_eq!([heap_bytes(&[7u64; 9]), heap_bytes(&String::new())], [0, 0]);
    }
}
