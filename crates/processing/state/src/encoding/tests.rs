use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::Debug;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::*;

/// The value comes back, whatever follows it, and no shorter run of its bytes passes for it.
fn check<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) -> usize {
    let mut bytes = Vec::new();
    encode(&value, &mut bytes);
    for following in [&[][..], &[0; 20], &[0xff; 20]] {
        let joined = [&bytes, following].concat();
        let mut rest = &joined[..];
        assert_eq!(decode::<T>(&mut rest).unwrap(), value);
        assert_eq!(rest, following);
    }
    (0..bytes.len()).for_each(|cut| assert!(decode::<T>(&mut &bytes[..cut]).is_err(), "{value:?} cut to {cut}"));
    bytes.len()
}

#[test]
fn integers_come_back_on_both_sides_of_every_power_of_two() {
    for power in (0..128).map(|bits| 1u128 << bits) {
        for value in [power - 1, power, power + 1, power.wrapping_neg(), !power] {
            check((value, value as u64, value as u32, value as u16, value as u8));
            check((value as i128, value as i64, value as i32, value as i16, value as i8));
        }
    }
    assert_eq!([0, 127, 128, (1 << 56) - 1, 1 << 56, u64::MAX].map(check), [1, 1, 2, 8, 9, 9]);
}

#[test]
fn every_shape_of_serde_comes_back() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Shape {
        Unit,
        Newtype(String),
        Tuple(f32, f64),
        Struct { letter: char, inner: Option<Box<Shape>> },
    }
    let nested = Shape::Struct { letter: 'é', inner: Some(Box::new(Shape::Struct { letter: 'x', inner: None })) };
    let shapes = vec![Shape::Unit, Shape::Newtype("weir".into()), Shape::Tuple(0.5, -1e300), nested];
    check((shapes, BTreeMap::from([(1u8, true), (2, false)]), (), bytes::Bytes::from("abc")));
}

/// Reading it takes far more stack than a test's thread has.
#[test]
fn a_deep_value_that_could_be_written_is_read_from_rows_and_from_columns() {
    #[derive(Default, Serialize, Deserialize)]
    struct Contract([[u64; 32]; 8], Option<Box<Contract>>);

    let contract = (0..1000).fold(Contract::default(), |earlier, _| Contract([[7; 32]; 8], Some(earlier.into())));
    let (mut row, mut columns) = (Vec::new(), Vec::new());
    encode(&contract, &mut row);
    weir_packed::pack_values([&contract], &mut columns).unwrap();
    let from_columns: Contract = weir_packed::unpack_values(&mut &columns[..]).unwrap().remove(0);
    for read in [decode(&mut &row[..]).unwrap(), from_columns] {
        let mut again = Vec::new();
        encode(&read, &mut again);
        assert!(again == row);
    }
}

#[test]
fn a_value_that_does_not_fit_its_type_is_an_error() {
    let mut bytes = Vec::new();
    encode(&(1u64 << 32), &mut bytes);
    assert!(decode::<u32>(&mut &bytes[..]).is_err());
    assert!(decode::<Vec<u64>>(&mut &bytes[..]).is_err());
    assert!(decode::<bool>(&mut &[2][..]).is_err());
}

#[test]
#[should_panic(expected = "skip_serializing_if")]
fn a_field_that_is_sometimes_left_out_is_refused_rather_than_misread() {
    #[derive(Serialize)]
    struct Sparse {
        #[serde(skip_serializing_if = "Option::is_none")]
        first: Option<u8>,
    }
    encode(&Sparse { first: None }, &mut Vec::new());
}

#[derive(Default, Serialize, Deserialize)]
struct Basket(#[serde(with = "json_text")] std::collections::HashMap<String, i64>);

mod json_text {
    use serde::{Deserialize, Deserializer, Serializer};

    type Map = std::collections::HashMap<String, i64>;

    pub fn serialize<S: Serializer>(map: &Map, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&Vec::from_iter(map.iter().map(|(name, count)| format!("{name}:{count}"))).join(","))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Map, D::Error> {
        let entry =
            |text: &str| text.split_once(':').and_then(|(name, count)| Some((name.into(), count.parse().ok()?)));
        Ok(String::deserialize(input)?.split(',').filter_map(entry).collect())
    }
}

/// Whether `value` passes as a row, and in columns.
fn passes<T: Serialize + DeserializeOwned + 'static>(value: T) -> [bool; 2] {
    let (mut proofreader, mut packer, mut given) =
        (Proofreader::<T>::default(), weir_packed::Packer::default(), Given::default());
    packer.push(&value).unwrap();
    proofreader.note([&value], &mut given).unwrap();
    let as_row =
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| drop(encode_checked(&value, &mut Vec::new()))));
    [as_row.is_ok(), proofreader.check(&packer, given, |_| ()).is_ok()]
}

#[test]
fn a_text_may_come_back_in_another_order_only_if_it_is_made_from_a_hash_map() {
    #[derive(Serialize, Deserialize)]
    struct Mirrored(#[serde(serialize_with = "mirror", deserialize_with = "String::deserialize")] String);
    fn mirror<S: serde::Serializer>(text: &str, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&String::from_iter(text.chars().rev()))
    }
    for size in [2, 2, 2, 3, 20] {
        assert_eq!(passes(Basket((0..size).map(|count| (count.to_string(), count)).collect())), [true; 2]);
    }
    assert_eq!(passes(Mirrored("12".into())), [false; 2]);
}

#[test]
fn a_list_beside_a_map_must_keep_its_order() {
    #[derive(Serialize, Deserialize)]
    struct Meter(#[serde(serialize_with = "newest_first")] Vec<i64>, BTreeMap<u8, u8>);
    fn newest_first<S: serde::Serializer>(readings: &[i64], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(readings.iter().rev())
    }
    assert_eq!(passes(Meter(vec![10, 20], BTreeMap::new())), [false; 2]);
}

#[test]
fn so_must_one_beside_a_set_wherever_it_lies() {
    #[derive(Serialize, Deserialize)]
    struct Meter {
        tags: std::collections::HashSet<u32>,
        basket: Basket,
        months: BTreeMap<u8, (u8, Option<Month>)>,
    }
    #[derive(Serialize, Deserialize)]
    enum Month {
        Closed(std::collections::HashSet<u32>),
        Open(u8, Readings),
    }
    #[derive(Serialize, Deserialize)]
    struct Readings(#[serde(serialize_with = "swap_a_pair")] Vec<i64>);
    fn swap_a_pair<S: serde::Serializer>(readings: &[i64], out: S) -> Result<S::Ok, S::Error> {
        if readings.len() == 2 { out.collect_seq(readings.iter().rev()) } else { out.collect_seq(readings) }
    }
    let meter = |readings| Meter {
        tags: (0..20).collect(),
        basket: Basket((0..20).map(|count| (count.to_string(), count)).collect()),
        months: [(1, (0, Some(Month::Closed((0..20).collect())))), (2, (0, Some(Month::Open(0, Readings(readings)))))]
            .into(),
    };
    assert!(check_type::<Meter>().is_ok());
    assert_eq!(passes(meter(vec![10, 20, 30])), [true; 2]);
    assert_eq!(passes(meter(vec![10, 20])), [false; 2]);
}

#[test]
fn a_type_that_loses_something_as_it_is_written_is_refused() {
    #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Step {
        Browse,
        Pay,
        #[serde(other)]
        Other,
    }
    macro_rules! is_refused {
        ($type:ty, $tidy:expr) => {{
            #[derive(Serialize, Deserialize)]
            enum Bill {
                Closed,
                Open(Basket, std::time::Duration, #[serde(serialize_with = "tidy")] $type),
            }
            #[allow(clippy::ptr_arg, clippy::clone_on_copy, reason = "it must suit every type")]
            fn tidy<S: serde::Serializer>(value: &$type, out: S) -> Result<S::Ok, S::Error> {
                let tidy: fn($type) -> $type = $tidy;
                tidy(value.clone()).serialize(out)
            }
            check_type::<Option<Bill>>().is_err()
        }};
    }
    assert!(is_refused!(f64, |euros| (euros * 100.0).round() / 100.0));
    assert!(is_refused!(Option<f32>, |euros| euros.map(f32::round)));
    assert!(is_refused!(i64, |time| time / 1000 * 1000));
    assert!(is_refused!(i64, |cents| cents.max(0)));
    assert!(is_refused!(String, |name| name.to_lowercase()));
    assert!(is_refused!(String, |name| name.trim().to_owned()));
    assert!(is_refused!(Vec<u64>, |list| Vec::from_iter(std::collections::BTreeSet::from_iter(list))));
    assert!(is_refused!(Vec<u64>, |list| list.into_iter().take(10).collect()));
    assert!(is_refused!(Duration, |time| Duration::from_secs(time.as_secs())));
    assert!(is_refused!(Vec<Step>, |steps| BinaryHeap::from(steps).into_sorted_vec()));
    assert!(!is_refused!((Vec<Step>, BinaryHeap<Step>, Vec<Result<Duration, Step>>, Option<SystemTime>), |same| same));
    assert!(!is_refused!((Vec<std::net::SocketAddr>, Vec<std::ops::Bound<u8>>, std::ffi::OsString), |same| same));
    assert!(!is_refused!((f32, f64, char, Vec<String>, std::collections::HashSet<i8>, std::net::IpAddr), |same| same));
}

#[test]
fn a_type_may_refuse_to_write_a_value_that_was_made_up() {
    #[derive(Serialize, Deserialize)]
    struct Currency(#[serde(serialize_with = "only_euros")] String);
    fn only_euros<S: serde::Serializer>(code: &str, out: S) -> Result<S::Ok, S::Error> {
        if code == "EUR" { out.serialize_str(code) } else { Err(serde::ser::Error::custom("unknown currency")) }
    }
    assert_eq!(check_type::<Currency>().ok(), Some(Assurance::Partial));
}

#[test]
fn a_type_that_asks_what_comes_next_is_told_so_with_the_remedy() {
    #[derive(Serialize, Deserialize)]
    struct Decimal(#[serde(deserialize_with = "any")] String);
    fn any<'de, D: serde::Deserializer<'de>>(input: D) -> Result<String, D::Error> {
        input.deserialize_any(serde::de::IgnoredAny).map(|_| String::new())
    }
    let refusal = check_type::<Vec<Decimal>>().unwrap_err().to_string();
    assert!(refusal.contains("`deserialize_any`") && refusal.contains("must be written as text"), "{refusal}");
}

/// It takes any kind of value, and writes each as its own kind.
#[derive(Serialize)]
#[serde(untagged)]
enum Loose<const IS_ALL_TEXT: bool> {
    Text(String),
    Number(u64),
    Bytes(bytes::Bytes),
}

impl<'de, const IS_ALL_TEXT: bool> Deserialize<'de> for Loose<IS_ALL_TEXT> {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(Loose::Number(0))
    }
}

impl<const IS_ALL_TEXT: bool> serde::de::Visitor<'_> for Loose<IS_ALL_TEXT> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a text or a number")
    }

    fn visit_str<E>(self, text: &str) -> Result<Self, E> {
        Ok(Loose::Text(text.into()))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self, E> {
        Ok(if IS_ALL_TEXT { Loose::Text(number.to_string()) } else { Loose::Number(number) })
    }
}

#[test]
fn a_type_may_ask_what_comes_next_if_that_is_always_text() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Contact {
        Mail(String),
        Phone(String),
    }
    assert!(check_type::<Vec<Loose<true>>>().is_ok());
    assert!(check_type::<Vec<Loose<false>>>().is_err() && check_type::<Contact>().is_err());
    assert_eq!(passes(Loose::<true>::Text("1.50".into())), [true; 2]);
    // These are written with the very bytes of a text.
    assert_eq!(passes(Loose::<true>::Number(0)), [false; 2]);
    assert_eq!(passes(Loose::<true>::Bytes("1".into())), [false; 2]);
}
