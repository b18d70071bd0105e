//! Types that a recovery would change, though they seem to come back. The tests that are expected to fail are open bugs.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV6};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

use super::check::encoder_for_values;
use super::{Unfit, check_type, encode_checked, skipping_structs, tolerate_skipped_fields};

/// It refuses every text that is made up.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Sku(String);

impl TryFrom<String> for Sku {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Sku, &'static str> {
        text.starts_with("SKU-").then_some(Sku(text)).ok_or("no SKU")
    }
}

fn sku() -> Sku {
    Sku("SKU-7".into())
}

fn rounded<S: Serializer>(euros: &f64, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_f64(euros.round())
}

fn check_type_by<T: Serialize + DeserializeOwned + 'static>(value: &T) -> Result<(), Unfit> {
    super::real_values::check_type_by(value, None)
}

fn is_refused<T: Serialize + DeserializeOwned + 'static>() -> bool {
    check_type::<T>().is_err() || !skipping_structs::<T>().is_empty()
}

fn assert_refused<T: Serialize + DeserializeOwned + 'static>() {
    assert!(is_refused::<T>(), "it is accepted");
}

#[test]
fn rounding_in_a_transparent_struct_is_refused() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Euros(#[serde(serialize_with = "rounded")] f64);
    assert_refused::<Euros>();
}

#[test]
fn rounding_beside_a_checked_id_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Sale(Sku, #[serde(serialize_with = "rounded")] f64);
    assert!(check_type_by(&Sale(sku(), 2.0)).unwrap_err().to_string().contains("rounds"));
    check_type_by(&(sku(), 0.5, vec![sku()])).unwrap();
}

#[test]
fn rounding_a_field_that_its_own_code_reads_is_refused() {
    #[derive(Deserialize)]
    #[serde(from = "i64")]
    struct Date(i64);
    impl From<i64> for Date {
        fn from(milliseconds: i64) -> Date {
            Date(milliseconds)
        }
    }
    #[derive(Serialize, Deserialize)]
    struct Seen(#[serde(serialize_with = "whole_seconds")] Date);
    fn whole_seconds<S: Serializer>(date: &Date, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_i64(date.0 / 1000 * 1000)
    }
    assert_refused::<Seen>();
}

#[test]
fn sorting_variants_that_have_aliases_is_refused() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Step {
        #[serde(alias = "Look", alias = "View")]
        Browse,
        Pay,
    }
    #[derive(Serialize, Deserialize)]
    struct Steps(#[serde(serialize_with = "sorted")] Vec<Step>);
    fn sorted<S: Serializer>(all: &[Step], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(std::collections::BinaryHeap::from_iter(all).into_sorted_vec())
    }
    assert_refused::<Steps>();
}

#[test]
fn trimming_a_map_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Top(#[serde(serialize_with = "first_three")] BTreeMap<i64, i64>);
    fn first_three<S: Serializer>(all: &BTreeMap<i64, i64>, out: S) -> Result<S::Ok, S::Error> {
        out.collect_map(all.iter().take(3))
    }
    assert_refused::<Top>();
}

#[test]
#[should_panic(expected = "it is accepted")]
fn a_skipped_field_of_a_transparent_struct_is_refused() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Cached {
        all: Vec<i64>,
        #[serde(skip)]
        _sum: i64,
    }
    assert_refused::<Cached>();
}

#[test]
fn a_skipped_field_after_a_checked_id_in_a_tuple_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Cached {
        all: Vec<i64>,
        #[serde(skip)]
        _sum: i64,
    }
    (0..100).for_each(|_| check_type_by(&None::<(Sku, Cached)>).unwrap());
    let value = Some((sku(), Cached { all: Vec::new(), _sum: 0 }));
    assert!(check_type_by(&value).unwrap_err().to_string().contains("`Cached` has a field"));
    tolerate_skipped_fields("Cached");
    check_type_by(&value).unwrap();
}

#[test]
fn waiting_for_an_id_that_never_comes_costs_state_no_second_encoding() {
    thread_local!(static WRITINGS: Cell<u32> = const { Cell::new(0) });
    #[derive(Serialize, Deserialize)]
    struct Order<Id>(#[serde(serialize_with = "counted")] u64, Option<Id>);
    fn counted<S: Serializer>(number: &u64, out: S) -> Result<S::Ok, S::Error> {
        WRITINGS.set(WRITINGS.get() + 1);
        out.serialize_u64(*number)
    }
    fn writings_of_the_hundredth<Id: Serialize + DeserializeOwned + 'static>() -> u32 {
        let encode = encoder_for_values::<Order<Id>>();
        for _ in 0..100 {
            WRITINGS.set(0);
            encode(&Order(7, None), &mut Vec::new());
        }
        WRITINGS.get()
    }
    assert_eq!(writings_of_the_hundredth::<Sku>(), writings_of_the_hundredth::<String>());
}

#[test]
fn an_id_that_comes_late_still_shows_what_state_would_lose() {
    #[derive(Serialize, Deserialize)]
    struct Sale(Sku, #[serde(serialize_with = "rounded")] f64);
    let (encode, mut saved) = (encoder_for_values::<Option<Sale>>(), Vec::new());
    (0..100).for_each(|_| encode(&None, &mut saved));
    let refusal = std::panic::catch_unwind(move || encode(&Some(Sale(sku(), 2.0)), &mut saved)).unwrap_err();
    assert!(refusal.downcast_ref::<String>().unwrap().contains("rounds"));
}

#[test]
fn a_type_may_convert_tidy_or_add_to_what_it_reads() {
    macro_rules! is_accepted {
        ($saved:ty => $kept:ty, $read:expr, $write:expr) => {{
            type Saved = $saved;
            #[derive(Clone, Serialize, Deserialize)]
            #[serde(from = "Saved", into = "Saved")]
            struct Converted($kept);
            impl From<Saved> for Converted {
                fn from(saved: Saved) -> Converted {
                    let read: fn(Saved) -> $kept = $read;
                    Converted(read(saved))
                }
            }
            impl From<Converted> for Saved {
                fn from(kept: Converted) -> Saved {
                    let write: fn($kept) -> Saved = $write;
                    write(kept.0)
                }
            }
            !is_refused::<(Converted, Vec<Converted>)>()
        }};
    }
    assert!(is_accepted!(f64 => f64, f64::round, |euros| euros));
    assert!(is_accepted!(i64 => i64, |time| time / 1000, |seconds| seconds * 1000));
    assert!(is_accepted!(u64 => Duration, Duration::from_secs, |time| time.as_secs()));
    assert!(is_accepted!(Vec<u8> => (usize, Vec<u8>), |all| (all.len(), all), |(_, all)| all));
    assert!(
        !is_refused::<(Sku, BTreeMap<bool, f64>)>() && !is_refused::<BTreeMap<u8, (weir_catalog::Token, String)>>()
    );
}

#[test]
#[should_panic(expected = "it is accepted")]
fn rounding_a_date_that_is_kept_in_another_form_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Seen(#[serde(serialize_with = "whole_seconds", deserialize_with = "milliseconds")] Duration);
    fn whole_seconds<S: Serializer>(time: &Duration, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_u64(time.as_secs() * 1000)
    }
    fn milliseconds<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
        u64::deserialize(input).map(Duration::from_millis)
    }
    assert_refused::<Seen>();
}

#[test]
fn a_socket_address_keeps_its_scope() {
    let addresses = ["[fe80::1%3]:80", "[fe80::1]:80", "192.0.2.1:80"].map(|text| text.parse::<SocketAddr>().unwrap());
    assert_eq!(encode_checked(&addresses, &mut Vec::new()), addresses);
    let mut columns = Vec::new();
    weir_packed::pack_values(addresses, &mut columns).unwrap();
    assert_eq!(weir_packed::unpack_values::<SocketAddr>(&mut &columns[..]).unwrap(), addresses);
}

#[test]
#[should_panic(expected = "the scope is lost")]
fn so_does_one_that_can_only_be_of_version_6() {
    let address: SocketAddrV6 = "[fe80::1%3]:80".parse().unwrap();
    assert_eq!(encode_checked(&address, &mut Vec::new()), address, "the scope is lost");
}
