use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet};
use std::fmt::Debug;
use std::net::{SocketAddr, SocketAddrV6};
use std::time::Duration;

use chrono::{DateTime, FixedOffset, NaiveDateTime, NaiveTime, TimeDelta, Timelike, Utc};
use rust_decimal::Decimal;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_catalog::Tokenizer;

use super::{Opaque, Read, Written};
use crate::encoding::{encode_serde, try_encode};
use crate::{Comparison, Data, Schema, Verifier, check_type, decode, encode};

/// Each value comes back from a row and from columns, equal and printing alike.
fn assert_comes_back<T: Data + PartialEq + Debug>(values: impl IntoIterator<Item = T>) {
    let (values, mut rows, mut columns) = (Vec::from_iter(values), Vec::new(), Vec::new());
    values.iter().for_each(|value| Verifier::of_values().encode(value, &mut rows));
    weir_packed::pack_values(values.iter().map(Written::of), &mut columns).unwrap();
    let (mut rest, unpacked) = (&rows[..], weir_packed::unpack_values::<Read<T>>(&mut &columns[..]).unwrap());
    assert_eq!(unpacked.len(), values.len());
    for (value, unpacked) in values.iter().zip(unpacked) {
        for read in [decode(&mut rest).unwrap(), unpacked.value()] {
            assert_eq!((&read, format!("{read:?}")), (value, format!("{value:?}")));
        }
    }
}

fn passes<T: Data>(value: T) -> bool {
    let is_written = try_encode(&Written::of(&value), &mut Vec::new()).is_ok();
    check_type::<T>().is_ok() && is_written && Verifier::of_values().verify([&value]).is_ok()
}

/// Numbers of every width.
fn numbers() -> impl Iterator<Item = u64> + Clone {
    (0..2000).map(|count| Tokenizer::new(1).integer(count).0 >> (count % 64))
}

#[test]
fn what_serde_would_leave_out_or_change_comes_back() {
    #[derive(Debug, PartialEq, Serialize, Data)]
    #[serde(tag = "kind")]
    enum Visit {
        #[serde(skip)]
        Unknown,
        Open {
            #[serde(skip_serializing_if = "Option::is_none")]
            note: Option<String>,
            #[serde(flatten)]
            rest: BTreeMap<String, u8>,
            #[serde(skip)]
            #[weir(default)]
            orders: u32,
        },
    }

    /// Its own `Serialize` rounds.
    #[derive(Debug, PartialEq, Data)]
    struct Euros(f64);
    impl Serialize for Euros {
        fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
            out.serialize_f64(self.0.round())
        }
    }

    assert_comes_back([Visit::Open { note: None, rest: [("a".into(), 1)].into(), orders: 3 }, Visit::Unknown]);
    assert_comes_back([Euros(0.295)]);
}

#[test]
fn a_socket_address_keeps_its_scope_and_its_flow() {
    let address = |bits: u64| {
        SocketAddrV6::new(
            (u128::from(bits) << 9).into(),
            bits as u16,
            bits as u32 % 3 * (u32::MAX / 2),
            bits as u32 / 3 % 2,
        )
    };
    assert_comes_back(numbers().map(|bits| (address(bits), bits, vec![address(!bits); bits as usize % 3])));
    assert_comes_back(numbers().map(address));
    assert_comes_back(numbers().map(|bits| SocketAddr::V6(address(bits))).chain(["192.0.2.1:80".parse().unwrap()]));
    let scoped: SocketAddr = "[fe80::1%3]:80".parse().unwrap();
    let mut saved_by_0_3 = Vec::new();
    encode_serde(&scoped, &mut saved_by_0_3);
    assert_eq!(decode::<SocketAddr>(&mut &saved_by_0_3[..]).unwrap(), scoped);
}

#[test]
fn a_decimal_keeps_its_scale_and_the_sign_of_its_zero() {
    let decimal = |bits: u64| {
        let mut decimal =
            Decimal::from_parts(bits as u32, (bits >> 32) as u32, (bits >> 29) as u32, false, bits as u32 % 29);
        decimal.set_sign_negative(bits % 5 < 2);
        decimal
    };
    let widest = Decimal::from_parts(u32::MAX, u32::MAX, u32::MAX, true, 28);
    let all =
        || numbers().map(decimal).chain([Decimal::MIN, Decimal::MAX, widest, -Decimal::new(0, 2), -Decimal::ZERO]);
    assert_comes_back(all());
    for decimal in all() {
        let [mut by_serde, mut own] = [Vec::new(), Vec::new()];
        encode_serde(&decimal, &mut by_serde);
        encode(&decimal, &mut own);
        assert_eq!(own, by_serde);
    }
}

#[test]
fn every_time_comes_back_with_its_offset_and_its_leap_second() {
    let utc = |bits: u64| {
        let time = DateTime::from_timestamp((bits as i64 >> 21) * [1, -1][bits as usize % 2], 0).unwrap();
        time.with_nanosecond((bits % 2_000_000_000) as u32).unwrap()
    };
    let offset = |bits: u64| FixedOffset::east_opt(((bits % 2879) as i32 - 1439) * 60 + (bits % 7 / 6) as i32).unwrap();
    let times = || numbers().map(utc).chain([DateTime::<Utc>::MIN_UTC, DateTime::<Utc>::MAX_UTC]);
    assert_comes_back(times());
    assert_comes_back(times().zip(numbers().cycle()).map(|(time, bits)| time.with_timezone(&offset(bits))));
    assert_comes_back(times().map(|time| (time.naive_utc(), time.date_naive(), time.time())));
    assert_comes_back([
        (NaiveDateTime::MIN, NaiveTime::MIN, TimeDelta::MIN),
        (NaiveDateTime::MAX, NaiveTime::MIN, TimeDelta::MAX),
    ]);
}

#[test]
fn a_uuid_is_saved_as_its_bytes_and_shown_as_its_text() {
    let id = uuid::Uuid::from_u128(0x6f9619ff_8b86_4011_b42d_00c04fc964ff);
    let [mut bytes, mut own] = [Vec::new(), Vec::new()];
    encode(&bytes::Bytes::copy_from_slice(id.as_bytes()), &mut bytes);
    encode(&id, &mut own);
    assert_eq!(own, bytes);
    assert_comes_back([id]);
    assert_eq!(serde_json::to_value(Written::of(&id)).unwrap(), id.to_string());
}

#[test]
fn a_type_with_more_parts_than_there_are_columns_comes_back() {
    #[derive(Debug, PartialEq, Data)]
    enum Cell {
        Empty,
        Nothing {},
        Units(Vec<()>),
        Text(Option<String>, i128),
    }
    let cell = |bits: u64| match bits % 4 {
        0 => Cell::Empty,
        1 => Cell::Nothing {},
        2 => Cell::Units(vec![(); bits as usize % 3]),
        _ => Cell::Text((bits % 8 == 3).then(|| bits.to_string()), i128::from(bits) << 40),
    };
    let row = |bits: u64| std::array::from_fn::<_, 300, _>(|at| cell(bits.rotate_left(at as u32) ^ at as u64));
    assert_comes_back(numbers().take(40).map(row));
    assert_comes_back([vec![7u8; 5000], vec![], vec![1]]);
}

#[test]
fn a_key_is_read_from_the_json_that_it_is_shown_as() {
    #[derive(Debug, PartialEq, Data)]
    enum Owner {
        Nobody,
        Firm(u8, Unit),
        Person { surname: String, born: Option<chrono::NaiveDate>, id: uuid::Uuid },
    }
    #[derive(Debug, PartialEq, Data)]
    struct Unit;
    #[derive(Debug, PartialEq, Data)]
    struct Meter {
        owners: Vec<Owner>,
        number: (u64, Decimal),
    }
    let person = Owner::Person { surname: "Li".into(), born: "2001-02-03".parse().ok(), id: uuid::Uuid::max() };
    let meter = Meter { owners: vec![Owner::Nobody, Owner::Firm(1, Unit), person], number: (7, Decimal::ONE) };
    let json = serde_json::to_value(Written::of(&meter)).unwrap();
    assert_eq!(json["owners"][2]["Person"]["born"], "2001-02-03");
    assert_eq!(Read::<Meter>::deserialize(&json).unwrap().value(), meter);
}

#[test]
fn added_fields_are_absent_only_while_older_state_is_read() {
    #[derive(Data)]
    enum Node {
        Leaf { cents: i64, next: Option<Box<Node>> },
    }
    #[derive(Debug, PartialEq, Data)]
    #[weir(rename = "Node")]
    enum Grown {
        Leaf {
            #[weir(default = "seven")]
            first: u8,
            cents: i64,
            next: Option<Box<Grown>>,
            #[weir(default)]
            last: String,
        },
    }
    fn seven() -> u8 {
        7
    }
    let (key, mut saved, mut again) = (Schema::of::<u8>(), Vec::new(), Vec::new());
    let comparison =
        Comparison::of([&key.shape(), &Schema::of::<Node>().shape()], [&key, &Schema::of::<Grown>()], false);
    let added = comparison.unwrap().added_fields();
    encode(&Node::Leaf { cents: -5, next: Some(Node::Leaf { cents: 9, next: None }.into()) }, &mut saved);
    let read: Grown = added.without(|| decode(&mut &saved[..])).unwrap();
    let leaf = |cents, next| Grown::Leaf { first: 7, cents, next, last: String::new() };
    assert_eq!(read, leaf(-5, Some(leaf(9, None).into())));
    added.without(|| encode(&read, &mut again));
    assert_eq!(again, saved);
    assert!(std::panic::catch_unwind(|| added.without(|| panic!("it ends here"))).is_err());
    assert_comes_back([Grown::Leaf { first: 1, cents: 2, next: None, last: "kept".into() }]);
}

#[test]
fn a_field_that_is_not_saved_gets_the_default_that_serde_would_give_it() {
    #[derive(Data)]
    #[weir(rename = "Rate")]
    struct Former {
        cents: i64,
    }
    #[derive(Debug, PartialEq, serde::Deserialize, Data)]
    #[serde(default = "usual")]
    struct Rate {
        cents: i64,
        #[serde(skip, default = "seven")]
        #[weir(default)]
        factor: u8,
        #[weir(default)]
        tax: u8,
        #[serde(skip)]
        #[weir(cache)]
        day: i8,
    }
    fn seven() -> u8 {
        7
    }
    fn usual() -> Rate {
        Rate { cents: 0, factor: 1, tax: 20, day: -1 }
    }
    let (key, mut saved) = (Schema::of::<u8>(), Vec::new());
    let comparison =
        Comparison::of([&key.shape(), &Schema::of::<Former>().shape()], [&key, &Schema::of::<Rate>()], false);
    encode(&Former { cents: 5 }, &mut saved);
    let read: Rate = comparison.unwrap().added_fields().without(|| decode(&mut &saved[..])).unwrap();
    assert_eq!(read, Rate { cents: 5, factor: 7, tax: 20, day: -1 });
}

#[test]
fn keys_that_have_become_equal_are_not_read() {
    for (second, is_read) in [("b", true), ("a/", false)] {
        let (mut map, mut set) = (Vec::new(), Vec::new());
        encode(&BTreeMap::from([("a".to_owned(), 1u8), (second.to_owned(), 2)]), &mut map);
        encode(&BTreeSet::from(["a".to_owned(), second.to_owned()]), &mut set);
        assert_eq!(decode::<BTreeMap<std::path::PathBuf, u8>>(&mut &map[..]).is_ok(), is_read);
        assert_eq!(decode::<HashSet<std::path::PathBuf>>(&mut &set[..]).is_ok(), is_read);
    }
}

#[test]
fn a_decimal_that_was_rescaled_beyond_28_places_comes_back() {
    assert_comes_back([29, 30].map(|scale| {
        let mut decimal = Decimal::new(-5, 2);
        decimal.rescale(scale);
        decimal
    }));
}

#[test]
fn a_value_that_its_own_code_would_change_is_refused() {
    #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Step {
        #[serde(alias = "Look")]
        Browse,
        Pay,
    }
    macro_rules! passes {
        ($type:ty, $tidy:expr, $value:expr) => {{
            #[derive(Data)]
            enum Bill {
                Open(Duration, #[serde(serialize_with = "tidy")] $type),
            }
            #[allow(clippy::ptr_arg, clippy::clone_on_copy, reason = "it must suit every type")]
            fn tidy<S: Serializer>(value: &$type, out: S) -> Result<S::Ok, S::Error> {
                let tidy: fn($type) -> $type = $tidy;
                tidy(value.clone()).serialize(out)
            }
            passes(BTreeMap::from([(1, [Some(Bill::Open(Duration::ZERO, $value))])]))
        }};
    }
    assert!(!passes!(f64, |euros| (euros * 100.0).round() / 100.0, 0.295) && passes!(f64, f64::round, 2.0));
    assert!(!passes!(String, |name| name.to_lowercase(), "Li".into()));
    assert!(!passes!(Vec<u64>, |list| list.into_iter().take(20).collect(), (0..21).collect()));
    assert!(!passes!(Vec<i64>, |list| list.into_iter().rev().collect(), vec![10, 20]));
    assert!(!passes!(Vec<Step>, |steps| BinaryHeap::from(steps).into_sorted_vec(), vec![Step::Pay, Step::Browse]));
    assert!(!passes!(BTreeMap<u8, u8>, |map| map.into_iter().take(3).collect(), (0..4).zip(0..).collect()));
    assert!(!passes!(Duration, |time| Duration::from_secs(time.as_secs()), Duration::from_millis(1500)));
    assert!(passes!((f32, HashSet<i8>, BTreeSet<u8>), |same| same, (0.5, (0..99).collect(), [1].into())));
    assert!(!passes!((f32, u8), |same| same, (f32::NAN, 5)), "a NaN would hide what else has changed");
}

#[test]
fn so_is_a_date_that_is_kept_in_another_form_and_rounded() {
    #[derive(Data)]
    struct Seen(#[serde(serialize_with = "whole_seconds", deserialize_with = "milliseconds")] Duration);
    fn whole_seconds<S: Serializer>(time: &Duration, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_u64(time.as_secs() * 1000)
    }
    fn milliseconds<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
        u64::deserialize(input).map(Duration::from_millis)
    }
    assert!(!passes(Seen(Duration::from_millis(1500))) && passes(Seen(Duration::from_secs(2))));
}

#[test]
fn so_is_whatever_a_foreign_type_would_lose() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Tab {
        cents: u64,
        items: u32,
        #[serde(skip)]
        visits: u32,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Contact {
        Mail(String),
    }
    let tab = |visits| Opaque(Tab { cents: 1, items: 2, visits });
    assert!(!passes(tab(3)) && passes(tab(0)));
    assert!(!passes(Opaque(-Decimal::new(0, 2))) && passes(Opaque(Decimal::new(-150, 2))));
    assert!(!passes(Opaque("[fe80::1%3]:80".parse::<SocketAddrV6>().unwrap())));
    let refusal = check_type::<Vec<Opaque<Contact>>>().unwrap_err().to_string();
    assert!(refusal.contains("Contact") && refusal.contains("`untagged`"), "{refusal}");
}

#[test]
fn a_hash_map_may_be_saved_as_a_text_whose_order_varies() {
    type Map = HashMap<String, i64>;
    #[derive(Data)]
    struct Basket(#[serde(serialize_with = "to_json", deserialize_with = "from_json")] Map);
    fn to_json<S: Serializer>(map: &Map, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&serde_json::to_string(map).unwrap())
    }
    fn from_json<'de, D: Deserializer<'de>>(input: D) -> Result<Map, D::Error> {
        serde_json::from_str(&String::deserialize(input)?).map_err(serde::de::Error::custom)
    }
    assert!(passes(Basket((0..20).map(|count| (count.to_string(), count)).collect())));
}

#[test]
fn a_conversion_may_rebuild_a_cache_and_must_lose_nothing() {
    #[derive(Debug, PartialEq, Data)]
    #[weir(saved_as = "Vec<i64>")]
    struct Summed(Vec<i64>, i64);
    impl From<&Summed> for Vec<i64> {
        fn from(summed: &Summed) -> Vec<i64> {
            summed.0.clone()
        }
    }
    impl From<Vec<i64>> for Summed {
        fn from(all: Vec<i64>) -> Summed {
            let sum = all.iter().sum();
            Summed(all, sum)
        }
    }
    assert_comes_back([Summed(vec![1, 2], 3)]);
    assert!(!passes(Summed(vec![1, 2], 4)));
}

#[test]
fn damaged_bytes_give_an_error_or_a_value_that_comes_back() {
    type All = (DateTime<FixedOffset>, NaiveTime, Decimal, uuid::Uuid, SocketAddr, [Option<Vec<u8>>; 2]);
    let odd = DateTime::<Utc>::MAX_UTC.with_timezone(&FixedOffset::east_opt(1).unwrap());
    let (address, mut sound) = (SocketAddrV6::new(7.into(), 80, 1, 2).into(), Vec::new());
    encode::<All>(&(odd, NaiveTime::MIN, Decimal::MIN, uuid::Uuid::max(), address, [Some(vec![1]), None]), &mut sound);
    let mut read = 0;
    for (place, byte) in (0..sound.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut bytes = sound.clone();
        bytes[place] = byte;
        if let Ok(value) = decode::<All>(&mut &bytes[..]) {
            assert_comes_back([value]);
            read += 1;
        }
    }
    assert!(read > sound.len());
}
