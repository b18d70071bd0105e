//! Types that hold no other [`Data`].

use std::borrow::Cow;
use std::fmt::{self, Formatter};
use std::io::Write;
use std::marker::PhantomData;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::num::NonZero;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rust_decimal::Decimal;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::Uuid;

use super::Data;
use crate::schema::{BYTES, Describer, Schema, TEXT};

/// The functions of a type whose serde code gives back every value that it writes.
macro_rules! as_serde_does {
    ($schema:expr) => {
        fn describe_data(_: &mut Describer) -> Schema {
            $schema
        }

        #[inline(always)]
        fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
            this.serialize(out)
        }

        #[inline(always)]
        fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
            Self::deserialize(input)
        }
    };
}

pub(super) use as_serde_does;

macro_rules! standard {
    ($($type:ty),* $(,)?) => {$(
        impl Data for $type {
            as_serde_does!(Schema::of_standard::<Self>());
        }
    )*};
}

standard!((), bool, char, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64);
standard!(String, Box<str>, Rc<str>, Arc<str>, Cow<'static, str>, PathBuf);
standard!(Duration, SystemTime, IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4);

impl Data for u8 {
    as_serde_does!(Schema::of_standard::<Self>());

    #[inline]
    fn write_data_list<'a, S: Serializer>(items: impl Iterator<Item = &'a u8>, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(items)
    }
}

impl<T: ?Sized + 'static> Data for PhantomData<T> {
    as_serde_does!(Schema::new("struct PhantomData", []));
}

macro_rules! non_zero {
    ($($type:ty),*) => {$(
        impl Data for NonZero<$type> {
            as_serde_does!(Schema::of_standard::<$type>().non_zero());
        }
    )*};
}

non_zero!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);

impl Data for Bytes {
    as_serde_does!(Schema::new(BYTES, []).of_library(BYTES, None));
}

/// Its bytes are those that the crate's serde code writes, whichever features it has.
impl Data for Uuid {
    fn describe_data(_: &mut Describer) -> Schema {
        Schema::new(BYTES, []).of_library("Uuid", None)
    }

    #[inline]
    fn write_data<S: Serializer>(this: &Uuid, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { out.collect_str(this) } else { out.serialize_bytes(this.as_bytes()) }
    }

    #[inline]
    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Uuid, D::Error> {
        if input.is_human_readable() {
            return read_text(input, |text| text.parse().ok());
        }
        input.deserialize_bytes(Parser(|bytes: &[u8]| Uuid::from_slice(bytes).ok()))
    }
}

impl Data for Decimal {
    fn describe_data(_: &mut Describer) -> Schema {
        Schema::new(TEXT, []).of_library("Decimal", None)
    }

    fn write_data<S: Serializer>(this: &Decimal, out: S) -> Result<S::Ok, S::Error> {
        const FITS: &str = "a decimal has at most 29 digits";
        let mut text = std::io::Cursor::new([0; 40]);
        write!(text, "{this}").expect(FITS);
        out.serialize_str(str::from_utf8(&text.get_ref()[..text.position() as usize]).expect(FITS))
    }

    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Decimal, D::Error> {
        read_text(input, |text| {
            // `rescale` can add zeros beyond the places that the crate's parser takes.
            let places = text.split_once('.').map_or(0, |(_, fraction)| fraction.len());
            let (digits, zeros) =
                text.split_at_checked(text.len() - places.saturating_sub(Decimal::MAX_SCALE as usize))?;
            let mut decimal = Decimal::from_str_exact(digits).ok().filter(|_| zeros.bytes().all(|it| it == b'0'))?;
            decimal.rescale(places as u32);
            // The crate's parser drops the sign of a zero.
            decimal.set_sign_negative(text.starts_with('-'));
            Some(decimal)
        })
    }
}

/// Reads a text, and gives what `parse` makes of it.
#[inline]
pub(super) fn read_text<'de, T, D: Deserializer<'de>>(input: D, parse: fn(&str) -> Option<T>) -> Result<T, D::Error> {
    input.deserialize_str(Parser(|bytes: &[u8]| parse(str::from_utf8(bytes).ok()?)))
}

struct Parser<F>(F);

impl<T, F: FnOnce(&[u8]) -> Option<T>> Visitor<'_> for Parser<F> {
    type Value = T;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("a text")
    }

    #[inline]
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<T, E> {
        self.0(bytes).ok_or_else(|| E::custom("it is no value of its type"))
    }

    #[inline]
    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.visit_bytes(text.as_bytes())
    }
}
