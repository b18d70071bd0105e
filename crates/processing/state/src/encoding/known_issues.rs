//! Open bugs: types that a recovery changes, and that are accepted all the same. Each test fails once its bug is fixed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

use super::{check_type, encode_checked, skipping_structs};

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

fn rounded<S: Serializer>(euros: &f64, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_f64(euros.round())
}

fn assert_refused<T: Serialize + DeserializeOwned + 'static>() {
    assert!(check_type::<T>().is_err() || !skipping_structs::<T>().is_empty(), "it is accepted");
}

#[test]
#[should_panic(expected = "it is accepted")]
fn rounding_in_a_transparent_struct_is_refused() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Euros(#[serde(serialize_with = "rounded")] f64);
    assert_refused::<Euros>();
}

#[test]
#[should_panic(expected = "it is accepted")]
fn rounding_beside_a_checked_id_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Sale(Sku, #[serde(serialize_with = "rounded")] f64);
    assert_refused::<Sale>();
}

#[test]
#[should_panic(expected = "it is accepted")]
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
#[should_panic(expected = "it is accepted")]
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
#[should_panic(expected = "it is accepted")]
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
#[should_panic(expected = "it is accepted")]
fn a_skipped_field_after_a_checked_id_in_a_tuple_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Cached {
        all: Vec<i64>,
        #[serde(skip)]
        _sum: i64,
    }
    assert_refused::<(Sku, Cached)>();
}

#[test]
#[should_panic(expected = "the scope is lost")]
fn a_socket_address_keeps_its_scope() {
    let address: SocketAddr = "[fe80::1%3]:80".parse().unwrap();
    assert_eq!(encode_checked(&address, &mut Vec::new()), address, "the scope is lost");
}
