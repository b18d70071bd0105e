mod released;
mod zoo;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use chrono::{DateTime, FixedOffset, NaiveDate, Utc};
use serde::{Deserialize, Serialize};
use weir_catalog::{Token, Tokenizer};

use self::zoo::Iban;
use super::{Comparison, Schema, Traits, may_have_spellings, samples};
use crate::{Data, Key, Opaque, check_type, decode, encode};

fn compare<Old: Data, New: Data>() -> Result<Comparison, String> {
    let key = Schema::of::<u8>();
    Comparison::of([&key.shape(), &Schema::of::<Old>().shape()], [&key, &Schema::of::<New>()], false)
}

fn difference<Old: Data, New: Data>() -> String {
    compare::<Old, New>().err().unwrap_or_default()
}

fn is_proved<T: Data>() -> bool {
    !compare::<T, T>().unwrap().is_unproved
}

#[derive(PartialEq, Serialize, Deserialize, Data)]
struct Bill<Cents> {
    cents: Cents,
    readings: u64,
}

#[derive(PartialEq, Serialize, Deserialize, Data)]
#[serde(rename = "Bill")]
struct Swapped {
    readings: u64,
    cents: u64,
}

#[derive(Data)]
enum Tree<T> {
    Fork(Box<Tree<T>>, Box<Tree<T>>, T),
    Many { trees: Vec<Tree<T>> },
    Leaf,
}

#[derive(Data)]
#[weir(rename = "Tree")]
enum GrownTree {
    Fork(Box<GrownTree>, Box<GrownTree>, u8),
    Many { trees: Vec<GrownTree> },
    Leaf,
    Stump,
}

#[test]
fn changes_that_would_decode_without_complaint_are_found() {
    let mut bytes = Vec::new();
    encode(&Bill { cents: 500u64, readings: 2 }, &mut bytes);
    assert_eq!(decode::<Bill<i64>>(&mut &bytes[..]).unwrap().cents, 250);
    assert_eq!(decode::<Swapped>(&mut &bytes[..]).unwrap().cents, 2);

    assert_eq!(difference::<Bill<u64>, Bill<i64>>(), "`value.cents` was u64 and is now i64");
    assert_eq!(difference::<Bill<u64>, Swapped>(), "`value` had (cents, readings) and now has (readings, cents)");
    assert_eq!(difference::<Bill<u64>, Bill<u64>>(), "");
}

#[test]
fn every_variant_and_element_is_looked_into_also_in_a_foreign_type() {
    type Deep<T> = (Bill<NaiveDate>, Option<Result<Vec<u8>, BTreeMap<String, (DateTime<Utc>, Bill<T>)>>>);
    const CHANGE: &str = "`value.1.Err.value.1.cents` was u32 and is now i32";
    assert!(is_proved::<Deep<u32>>() && !Traits::of::<Opaque<Deep<u32>>>().has_hidden_parts);
    assert_eq!(difference::<Deep<u32>, Deep<i32>>(), CHANGE);
    assert_eq!(difference::<Opaque<Deep<u32>>, Opaque<Deep<i32>>>(), CHANGE);
    assert_eq!(difference::<Opaque<Deep<u32>>, Deep<i32>>(), CHANGE);
}

#[test]
fn a_type_may_contain_itself_and_an_enum_may_grow_at_its_end() {
    assert!(is_proved::<Tree<u8>>());
    assert_eq!(difference::<Tree<u8>, Tree<i8>>(), "`value.Fork.2` was u8 and is now i8");
    assert_eq!(difference::<Tree<u8>, GrownTree>(), "");
    assert!(difference::<GrownTree, Tree<u8>>().contains("had (Fork, Many, Leaf, Stump)"));
}

#[test]
fn only_code_that_weir_cannot_see_leaves_a_change_unproved() {
    #[derive(Data)]
    #[weir(transparent)]
    struct Trie(BTreeMap<u8, Trie>);

    assert!(is_proved::<(bytes::Bytes, uuid::Uuid, rust_decimal::Decimal, Bill<NaiveDate>, zoo::Cents)>());
    assert!(!is_proved::<Vec<Iban>>() && !is_proved::<Opaque<u8>>() && !is_proved::<Trie>());
    assert!(compare::<Opaque<u8>, u8>().unwrap().is_unproved);
    assert!(Traits::of::<Opaque<(Iban, u8)>>().has_hidden_parts && !Traits::of::<(Iban, u8)>().has_hidden_parts);
}

#[test]
fn a_foreign_type_may_panic_on_what_is_made_up() {
    #[derive(PartialEq, Serialize, Deserialize, Data)]
    #[serde(from = "String")]
    struct Trusting;

    impl From<String> for Trusting {
        fn from(text: String) -> Trusting {
            panic!("{text} is not what was saved")
        }
    }

    assert_eq!(difference::<Bill<Bill<Trusting>>, Bill<Bill<u8>>>(), "`value.cents.cents` was text and is now u8");
    assert_eq!(samples::<Trusting>().count(), 0);
}

#[test]
fn a_made_up_tree_stays_small_however_many_variants_hold_others() {
    type Two = Box<(Formula, Formula)>;
    #[rustfmt::skip]
    #[derive(Data)]
    enum Formula {
        Usage, A(Two), B(Two), C(Two), D(Two), E(Two), F(Two), G(Two), H(Two), I(Two), J(Two), K(Two), L(Two), M(Two),
        N(Two), O(Two), P(Two), Q(Two), R(Two), S(Two), T(Two),
    }

    for formula in samples::<Formula>() {
        let mut bytes = Vec::new();
        encode(&formula, &mut bytes);
        assert!(bytes.len() < 200, "it has {} parts", bytes.len());
    }
    assert!(is_proved::<(Formula, u8)>() && samples::<Formula>().count() > 0);
}

#[test]
fn a_wide_type_is_described_without_holding_up_its_job() {
    #[derive(PartialEq, Serialize, Deserialize, Data)]
    struct Week<Hour>([[Hour; 24]; 7]);

    fn describe<T: Data>() {
        assert!(check_type::<T>().is_ok() && !Traits::of::<T>().has_hidden_parts && super::echoes::<T>().len() > 1);
    }
    describe::<Week<Vec<(i64, String)>>>();
    describe::<Opaque<Week<std::collections::HashMap<String, String>>>>();
    // A job has a minute to recover. Waiting for a busy processor does not count here.
    let spent = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    assert!(spent.tv_sec < 60, "it took {} s of CPU", spent.tv_sec);
}

#[test]
fn an_alias_does_not_hide_that_variants_have_moved() {
    #[derive(PartialEq, Serialize, Deserialize, Data)]
    enum Plan {
        Basic,
        Legacy,
        Premium,
    }

    #[derive(PartialEq, Serialize, Deserialize, Data)]
    #[serde(rename = "Plan")]
    enum Folded {
        #[serde(alias = "Legacy")]
        Basic,
        Premium,
        Gold,
    }

    #[derive(PartialEq, Serialize, Deserialize, Data)]
    #[serde(rename = "Plan")]
    enum Grown {
        #[serde(alias = "Old")]
        Basic,
        Legacy,
        Premium,
        #[serde(other)]
        Unknown,
    }

    assert!(difference::<Plan, Folded>().contains("now has (Basic, Premium, Gold)"));
    assert!(difference::<Opaque<Plan>, Opaque<Folded>>().contains("may have moved"));
    assert_eq!(difference::<Plan, Grown>(), "");
}

#[test]
fn types_that_are_encoded_alike_are_told_apart() {
    type Both<T> = (BTreeSet<String>, Bill<T>);
    assert_eq!(difference::<Both<Vec<i64>>, Both<BTreeSet<i64>>>(), "`value.1.cents` was list and is now set");
    assert_eq!(difference::<Box<[u8]>, BinaryHeap<u8>>(), "`value` was list and is now heap");
    assert_eq!(difference::<Vec<u8>, VecDeque<u8>>(), "");
    assert_eq!(difference::<Option<u32>, Option<std::num::NonZeroU32>>(), "`value` was u32 and is now non-zero u32");
    assert_eq!(difference::<String, NaiveDate>(), "`value` was text and is now NaiveDate");
    assert!(difference::<DateTime<FixedOffset>, DateTime<Utc>>().ends_with("is now DateTime<Utc>"));
    assert_eq!(difference::<bytes::Bytes, uuid::Uuid>(), "`value` was bytes and is now Uuid");
}

#[test]
fn only_a_value_may_gain_a_field_and_only_one_with_a_default() {
    #[derive(Data)]
    #[weir(rename = "Bill")]
    struct Taxed {
        cents: u64,
        #[weir(default)]
        tax: u64,
        readings: u64,
    }

    #[derive(Data)]
    #[weir(rename = "Bill")]
    struct Unmarked {
        cents: u64,
        tax: u64,
        readings: u64,
    }

    assert!(!compare::<Vec<Bill<u64>>, Vec<Taxed>>().unwrap().added_fields().is_empty());
    assert!(compare::<Unmarked, Taxed>().unwrap().added_fields().is_empty());
    assert!(difference::<Bill<u64>, Unmarked>().ends_with("whose new fields lack `#[weir(default)]`"));
    assert!(difference::<Taxed, Bill<u64>>().ends_with("now has (cents, readings)"));
    assert!(difference::<Swapped, Taxed>().ends_with("now has (cents, tax, readings)"));
    assert!(difference::<(Bill<u64>, Unmarked), (Taxed, Taxed)>().contains("is new in only some of the places"));
    let (old, new) = (Schema::of::<Bill<u64>>().shape(), Schema::of::<Taxed>());
    assert_eq!(
        Comparison::of([&old; 2], [&new; 2], false).unwrap_err(),
        "`key.tax` is new, and a key cannot gain a field"
    );
}

#[test]
fn a_key_that_refuses_every_look_alike_may_have_some_of_its_own() {
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
    struct Keyed<T>(T);

    impl<T: Clone + std::fmt::Debug + Ord + std::hash::Hash + Data> Key for Keyed<T> {
        fn token(&self, tokenizer: &Tokenizer) -> Token {
            tokenizer.integer(0)
        }
    }

    /// No made-up one has capitals, so it looks just like one that is compared without regard to case.
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
    #[serde(try_from = "String")]
    struct Uuid(String);

    impl TryFrom<String> for Uuid {
        type Error = &'static str;

        fn try_from(text: String) -> Result<Uuid, &'static str> {
            if text.split('-').count() == 5 { Ok(Uuid(text)) } else { Err("it is no UUID") }
        }
    }

    assert!(may_have_spellings::<Keyed<Uuid>>() && may_have_spellings::<(i64, Keyed<Option<Uuid>>)>());
    assert!(
        may_have_spellings::<Keyed<rust_decimal::Decimal>>() && may_have_spellings::<Keyed<DateTime<FixedOffset>>>()
    );
    assert!(!may_have_spellings::<Keyed<(String, std::num::NonZeroU32, uuid::Uuid)>>());
    assert!(!may_have_spellings::<((u8, Vec<u8>), (i16, String))>());
}
