//! A checksum of what serde shows of a value, by which it is compared with what it is read back as.
//!
//! Each field counts in its place. The entries of a map do not, since a hash map has them in another order each time.

use serde::ser::{self, Serialize, Serializer};
use weir_packed::StackLimit;

use super::EncodingError;

type Done<T = ()> = Result<T, EncodingError>;
type Name = &'static str;

/// Whether the order of a list's items counts. Serde shows a hash set as a list.
#[derive(Clone, Copy)]
pub(crate) struct Lists {
    order: Order,
    /// Here it counts in any case.
    plain: &'static [Place],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Kept,
    Any,
    /// Nor does the order of a text's bytes count.
    Scrambled,
}

impl Lists {
    pub const IN_ORDER: Lists = Lists { order: Order::Kept, plain: &[] };

    pub fn in_any_order_but(plain: &'static [Place]) -> Lists {
        Lists { order: Order::Any, plain }
    }

    pub fn scrambled(self) -> Lists {
        Lists { order: Order::Scrambled, ..self }
    }

    #[inline(always)]
    fn at(self, place: Place) -> Order {
        if self.order == Order::Kept || self.plain.contains(&place) { Order::Kept } else { self.order }
    }
}

/// A hash of the way from a value to one of its parts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place(u64);

impl Place {
    pub const ROOT: Place = Place(1);

    /// What comes before the first field.
    #[inline(always)]
    pub fn fields(self) -> Place {
        self.step(0)
    }

    #[inline(always)]
    pub fn next(self) -> Place {
        Place(self.0.wrapping_add(1))
    }

    #[inline(always)]
    pub fn item(self, is_key: bool) -> Place {
        self.step(1 + u64::from(is_key))
    }

    #[inline(always)]
    pub fn variant(self, index: u32) -> Place {
        self.step(3 + u64::from(index))
    }

    #[inline(always)]
    fn step(self, number: u64) -> Place {
        Place((self.0 ^ number << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

/// Adds `items`, in their order, to the digest of those `before` them.
#[inline]
pub(crate) fn digest<'a, T: Serialize + 'a>(
    before: u64,
    items: impl IntoIterator<Item = &'a T>,
    lists: Lists,
) -> Done<u64> {
    let fresh = Digest::<false> { sum: 0, lists, place: Place::ROOT, stack: StackLimit::for_writing() };
    items.into_iter().try_fold(before, |all, item| Ok(mix(all, fresh.of(item)?)))
}

/// Whether the same bytes, each time that they are read, give values with other digests. Only a hash map's order does.
#[cold]
pub(super) fn varies(mut digest_of_another_reading: impl FnMut() -> Done<u64>) -> Done<bool> {
    // A map of two entries has the same order again about half of the time.
    const READINGS: usize = 128;
    let first = digest_of_another_reading()?;
    for _ in 0..READINGS {
        if digest_of_another_reading()? != first {
            return Ok(true);
        }
    }
    Ok(false)
}

/// One in which names and types count too. It is stored, so it must never change.
pub(super) fn digest_with_names<T: Serialize>(value: &T) -> Done<u64> {
    let lists = Lists::in_any_order_but(&[]);
    Digest::<true> { sum: 0, lists, place: Place::ROOT, stack: StackLimit::for_writing() }.of(value)
}

#[inline(always)]
fn mix(sum: u64, word: u64) -> u64 {
    let product = u128::from(sum ^ word ^ 0x243f_6a88_85a3_08d3) * 0xd6e8_feb8_6659_fd93;
    (product >> 64) as u64 ^ product as u64
}

fn is_zero(number: &[u8]) -> bool {
    matches!(number, [b'0', rest @ ..] if rest.iter().all(|byte| b"0.".contains(byte)))
}

/// If it `HAS_NAMES`, those of types, fields and variants count too.
#[derive(Clone, Copy)]
struct Digest<const HAS_NAMES: bool> {
    sum: u64,
    lists: Lists,
    place: Place,
    stack: StackLimit,
}

impl<const HAS_NAMES: bool> Digest<HAS_NAMES> {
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
        if self.lists.order == Order::Scrambled {
            return self.word(bytes.iter().fold(0, |sum: u64, &byte| sum.wrapping_add(mix(0, mix(0, byte.into())))));
        }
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

    /// A decimal writes a negative zero with its sign, and reads it as the zero that it equals.
    #[inline(always)]
    fn text(&mut self, text: &[u8]) -> &mut Self {
        match text {
            [b'-', zero @ ..] if !HAS_NAMES && is_zero(zero) => self.bytes(zero),
            _ => self.bytes(text),
        }
    }

    #[inline(always)]
    fn name(&mut self, name: Name) -> &mut Self {
        if HAS_NAMES { self.bytes(name.as_bytes()) } else { self }
    }

    /// Bytes that come back as text have changed. Names show that anyway.
    #[inline(always)]
    fn unlike_text(&mut self) -> &mut Self {
        if HAS_NAMES { self } else { self.word(1) }
    }

    #[inline(always)]
    fn variant(&mut self, name: Name, index: u32, variant: Name) -> Done<&mut Self> {
        self.place = self.place.variant(index);
        self.name(name).name(variant).word(index.into()).deeper()
    }

    #[inline(always)]
    fn fields(&mut self) -> &mut Self {
        self.place = self.place.fields();
        self
    }

    #[inline(always)]
    fn items(&mut self, name: Name, order: Order) -> Done<Items<'_, HAS_NAMES>> {
        Ok(Items { whole: self.name(name).deeper()?, order, sum: 0, key: 0 })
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

impl<'a, const HAS_NAMES: bool> Serializer for &'a mut Digest<HAS_NAMES> {
    type Ok = ();
    type Error = EncodingError;
    type SerializeSeq = Items<'a, HAS_NAMES>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Items<'a, HAS_NAMES>;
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
        serialize_str(value: &str) => text(value.as_bytes());
        serialize_bytes(value: &[u8]) => unlike_text().bytes(value);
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
    fn serialize_seq(self, _: Option<usize>) -> Done<Items<'a, HAS_NAMES>> {
        self.items("list", self.lists.at(self.place))
    }

    #[inline(always)]
    fn serialize_map(self, _: Option<usize>) -> Done<Items<'a, HAS_NAMES>> {
        self.items("map", Order::Any)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Done<Self> {
        Ok(self.fields())
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Done<Self> {
        Ok(self.name(name).fields())
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Done<Self> {
        Ok(self.variant(name, index, variant)?.fields())
    }

    #[inline(always)]
    fn serialize_struct(self, name: Name, _: usize) -> Done<Self> {
        Ok(self.name(name).fields())
    }

    #[inline(always)]
    fn serialize_struct_variant(self, name: Name, index: u32, variant: Name, _: usize) -> Done<Self> {
        Ok(self.variant(name, index, variant)?.fields())
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! fields {
    ($($compound:ident: $method:ident($($name:ident)?);)*) => {$(
        impl<const HAS_NAMES: bool> ser::$compound for &mut Digest<HAS_NAMES> {
            type Ok = ();
            type Error = EncodingError;

            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Done {
                $(self.name($name);)?
                let place = self.place.next();
                self.place = place;
                value.serialize(&mut **self).map(|()| self.place = place)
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
struct Items<'a, const HAS_NAMES: bool> {
    whole: &'a mut Digest<HAS_NAMES>,
    order: Order,
    sum: u64,
    /// The digest of the key whose value comes next.
    key: u64,
}

impl<const HAS_NAMES: bool> ser::SerializeSeq for Items<'_, HAS_NAMES> {
    type Ok = ();
    type Error = EncodingError;

    #[inline(always)]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, item: &T) -> Done {
        let item = Digest { sum: self.key, place: self.whole.place.item(false), ..*self.whole }.of(item)?;
        self.sum = match self.order {
            Order::Kept => mix(self.sum, item),
            // One round leaves the digests of small numbers close to their multiples, whose sums would agree.
            Order::Any | Order::Scrambled => self.sum.wrapping_add(mix(0, item)),
        };
        Ok(())
    }

    #[inline(always)]
    fn end(self) -> Done {
        self.whole.word(self.sum);
        Ok(())
    }
}

impl<const HAS_NAMES: bool> ser::SerializeMap for Items<'_, HAS_NAMES> {
    type Ok = ();
    type Error = EncodingError;

    #[inline(always)]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        Digest { sum: 0, place: self.whole.place.item(true), ..*self.whole }.of(key).map(|key| self.key = key)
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
