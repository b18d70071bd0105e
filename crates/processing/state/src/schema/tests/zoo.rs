//! Types as jobs of 0.3.0 had them, which have only gained the derive, and an attribute where it asks for one.
//!
//! `released.jsonl` has what that release's code made of them. Do not change a type here: add another test.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, VecDeque};
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::num::{NonZeroU32, Wrapping};
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Utc, Weekday};
use rust_decimal::Decimal;
use serde::{Deserialize, Serialize};

use crate::Data;

#[derive(Serialize, Deserialize, Data)]
pub struct Numbers(bool, char, u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64, NonZeroU32);

#[derive(Serialize, Deserialize, Data)]
pub struct Nothing;

#[derive(Serialize, Deserialize, Data)]
pub struct Id(String);

#[derive(Serialize, Deserialize, Data)]
pub enum Tariff<T> {
    Free,
    Flat(T),
    Stepped(T, u32),
    Timed { day: T, night: Option<T> },
    Empty {},
}

#[derive(Serialize, Deserialize, Data)]
pub struct Collections {
    list: Vec<Tariff<i64>>,
    bytes: Vec<u8>,
    queue: VecDeque<(Id, Nothing, ())>,
    boxed: Box<[Rc<str>]>,
    sorted: BTreeMap<u32, BTreeSet<i16>>,
    hashed: HashMap<String, HashSet<u64>>,
    heap: BinaryHeap<Reverse<u32>>,
    array: [Wrapping<u8>; 3],
    outcome: Result<Box<Tariff<Tariff<u8>>>, PhantomData<u8>>,
    span: (Range<u32>, Bound<i64>, Duration, SystemTime),
    addresses: (IpAddr, SocketAddr, SocketAddrV6),
}

#[derive(Serialize, Deserialize, Data)]
pub enum Tree {
    Fork(Box<Tree>, Box<Tree>, u8),
    Many { trees: Vec<Tree> },
    Leaf,
}

#[derive(Serialize, Deserialize, Data)]
#[serde(rename = "Old", rename_all = "SCREAMING-KEBAB-CASE", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum Renamed {
    OffPeak {
        milli_wh: i64,
        r#type: u8,
    },
    #[serde(rename_all = "PascalCase")]
    OnPeak {
        milli_wh: i64,
        #[serde(rename(serialize = "out", deserialize = "in"), default)]
        other: u8,
    },
    #[serde(rename = "none")]
    Unknown,
}

#[derive(Serialize, Deserialize, Data)]
pub enum Aliased {
    #[serde(alias = "Legacy", alias = "Ancient")]
    Basic {
        #[serde(alias = "amount")]
        cents: i64,
        count: u8,
    },
    Premium(String),
}

#[derive(Serialize, Deserialize, Data)]
pub struct Cached {
    all: Vec<i64>,
    #[serde(skip)]
    #[weir(cache)]
    _sum: i64,
    pair: CachedPair,
}

#[derive(Serialize, Deserialize, Data)]
pub struct CachedPair(
    #[serde(skip)]
    #[weir(cache)]
    (),
    u32,
);

#[derive(Serialize, Deserialize, Data)]
pub struct Dated {
    at: DateTime<Utc>,
    local: Option<DateTime<FixedOffset>>,
    parts: (NaiveDate, NaiveTime, NaiveDateTime, Weekday),
    tariff: Tariff<u16>,
}

#[derive(Serialize, Deserialize, Data)]
pub struct Priced(Decimal, TimeDelta, bytes::Bytes);

#[derive(Serialize, Deserialize, Data)]
#[serde(transparent)]
pub struct Cents {
    cents: i64,
}

#[derive(PartialEq, Serialize, Deserialize, Data)]
#[serde(try_from = "String")]
pub struct Iban(String);

impl TryFrom<String> for Iban {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Iban, &'static str> {
        if text.starts_with("DE89") { Ok(Iban(text)) } else { Err("it is no IBAN") }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Elsewhere {
    day: NaiveDate,
    tags: BTreeSet<NonZeroU32>,
    next: Option<Box<Elsewhere>>,
}

#[derive(Serialize, Deserialize, Data)]
pub struct WithOwnCode {
    #[serde(with = "chrono::serde::ts_seconds")]
    seen: DateTime<Utc>,
    #[weir(opaque)]
    foreign: Elsewhere,
    accounts: Vec<(Iban, Tariff<u8>)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "i64", into = "i64")]
pub struct Scaled<const FACTOR: i64>(i64);

impl<const FACTOR: i64> From<i64> for Scaled<FACTOR> {
    fn from(saved: i64) -> Self {
        Scaled(saved / FACTOR)
    }
}

impl<const FACTOR: i64> From<Scaled<FACTOR>> for i64 {
    fn from(count: Scaled<FACTOR>) -> i64 {
        count.0 * FACTOR
    }
}

/// Calls `$function::<Type>(name)` for each type.
macro_rules! for_each_type {
    ($function:ident) => {
        for_each_type!($function: Numbers, Nothing, Id, Tariff<i64>, Collections, Tree, Renamed, Aliased, Cached);
        for_each_type!($function: Dated, Priced, Cents, WithOwnCode, Scaled<100>);
    };
    ($function:ident: $($type:ty),*) => {
        $($function::<$type>(&stringify!($type).replace(' ', ""));)*
    };
}

pub(crate) use for_each_type;
