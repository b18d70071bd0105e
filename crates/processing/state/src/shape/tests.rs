use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::Shape;
use crate::{decode, encode};

fn difference<Old: DeserializeOwned, New: DeserializeOwned>() -> String {
    Shape::of::<Old>().difference(&Shape::of::<New>(), "value").unwrap_or_default()
}

#[derive(Serialize, Deserialize)]
struct Bill<Cents> {
    cents: Cents,
    readings: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Bill")]
struct Swapped {
    readings: u64,
    cents: u64,
}

#[derive(Serialize, Deserialize)]
enum Tree<T> {
    Fork(Box<Tree<T>>, Box<Tree<T>>, T),
    Many { trees: Vec<Tree<T>> },
    Leaf,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Tree")]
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
fn every_variant_and_element_is_looked_into() {
    type Deep<T> = (Bill<u8>, Option<Result<Vec<u8>, BTreeMap<String, Result<(), Bill<T>>>>>);
    assert!(Shape::of::<Deep<u32>>().is_complete());
    assert_eq!(difference::<Deep<u32>, Deep<i32>>(), "`value.1.Err.value.Err.cents` was u32 and is now i32");
}

#[test]
fn a_type_may_contain_itself_and_an_enum_may_grow_at_its_end() {
    assert!(Shape::of::<Tree<u8>>().is_complete());
    assert_eq!(difference::<Tree<u8>, Tree<i8>>(), "`value.Fork.2` was u8 and is now i8");
    assert_eq!(difference::<Tree<u8>, GrownTree>(), "");
    assert!(difference::<GrownTree, Tree<u8>>().contains("had (Fork, Many, Leaf, Stump)"));
}

#[test]
fn a_shape_knows_when_it_is_not_the_whole_story() {
    #[derive(Deserialize)]
    #[serde(try_from = "u8")]
    struct Even;

    impl TryFrom<u8> for Even {
        type Error = &'static str;

        fn try_from(number: u8) -> Result<Even, &'static str> {
            number.is_multiple_of(2).then_some(Even).ok_or("it is odd")
        }
    }

    #[derive(Deserialize)]
    #[serde(try_from = "u8")]
    struct Never;

    impl TryFrom<u8> for Never {
        type Error = &'static str;

        fn try_from(_: u8) -> Result<Never, &'static str> {
            Err("it is no such number")
        }
    }

    assert!(!Shape::of::<(Never, u8)>().is_complete() && !Shape::at_first_sight::<(Even, u8)>().is_complete());
    assert!(Shape::of::<(Even, u8)>().is_complete() && Shape::of::<Bill<Never>>().is_complete());
    assert!(Shape::of::<(Option<Even>, u8)>().is_complete());
    assert!(!Shape::of::<Bill<bytes::Bytes>>().is_complete());
}

#[test]
fn a_field_that_panics_hides_no_other() {
    #[derive(Deserialize)]
    #[serde(from = "String")]
    struct Trusting;

    impl From<String> for Trusting {
        fn from(text: String) -> Trusting {
            panic!("{text} is not what was saved")
        }
    }

    assert!(Shape::of::<Bill<Bill<Trusting>>>().is_complete());
}

#[test]
fn a_made_up_tree_stays_small_however_many_variants_hold_others() {
    type Two = Box<(Formula, Formula)>;
    #[rustfmt::skip]
    #[derive(Serialize, Deserialize)]
    enum Formula {
        Usage, A(Two), B(Two), C(Two), D(Two), E(Two), F(Two), G(Two), H(Two), I(Two), J(Two), K(Two), L(Two), M(Two),
        N(Two), O(Two), P(Two), Q(Two), R(Two), S(Two), T(Two),
    }

    for formula in Shape::covering::<Formula>().into_iter().chain(Shape::samples()) {
        let mut bytes = Vec::new();
        encode(&formula, &mut bytes);
        assert!(bytes.len() < 200, "it has {} parts", bytes.len());
    }
    assert!(Shape::of::<(Formula, u8)>().is_complete() && crate::check_type::<Formula>().is_ok());
}

#[test]
fn a_wide_type_is_tried_without_holding_up_its_job() {
    #[derive(Serialize, Deserialize)]
    struct Week<Hour>([[Hour; 24]; 7]);

    assert!(crate::check_type::<Week<Vec<(i64, String)>>>().is_ok());
    assert!(crate::check_type::<Week<std::collections::HashMap<String, String>>>().is_ok());
    // A job has a minute to recover. Waiting for a busy processor does not count here.
    let spent = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    assert!(spent.tv_sec < 60, "it took {} s of CPU", spent.tv_sec);
}

#[test]
fn a_type_may_contain_itself_without_a_name() {
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Trie(#[expect(dead_code, reason = "only its shape matters")] BTreeMap<u8, Trie>);

    assert!(!Shape::of::<Trie>().is_complete());
}

#[test]
fn a_type_that_converts_itself_is_told_from_a_derived_one() {
    #[derive(Deserialize)]
    #[serde(from = "Saved", bound = "Saved: DeserializeOwned")]
    struct Packed<Saved>(std::marker::PhantomData<Saved>);

    impl<Saved> From<Saved> for Packed<Saved> {
        fn from(_: Saved) -> Self {
            Packed(std::marker::PhantomData)
        }
    }

    #[derive(Deserialize)]
    struct Wrapped<T>(T);

    fn is_packed<T: DeserializeOwned>() -> bool {
        Shape::of::<T>().is_packed_by_hand()
    }

    assert!(is_packed::<Packed<u64>>() && is_packed::<Packed<String>>() && is_packed::<Packed<Vec<u8>>>());
    assert!(is_packed::<Packed<Swapped>>() && is_packed::<Packed<(u8, u8)>>());
    assert!(is_packed::<Option<Packed<u64>>>() && is_packed::<Box<Packed<u64>>>() && is_packed::<Vec<Packed<u64>>>());
    assert!(is_packed::<Wrapped<Packed<u64>>>() && is_packed::<Result<u8, Packed<u64>>>());
    assert!(is_packed::<Bill<weir_catalog::Token>>());

    assert!(!is_packed::<Tree<Option<Box<Wrapped<Swapped>>>>>() && !is_packed::<GrownTree>());
    assert!(!is_packed::<(BTreeMap<String, [Swapped; 2]>, std::time::Duration, Box<[Swapped]>, std::num::NonZeroU8)>());
}

#[test]
fn an_alias_does_not_hide_that_variants_have_moved() {
    #[derive(Deserialize)]
    enum Plan {
        Basic,
        Legacy,
        Premium,
    }

    #[derive(Deserialize)]
    #[serde(rename = "Plan")]
    enum Folded {
        #[serde(alias = "Legacy")]
        Basic,
        Premium,
        Gold,
    }

    #[derive(Deserialize)]
    #[serde(rename = "Plan")]
    enum Lenient {
        #[serde(alias = "Legacy")]
        Basic,
        Premium,
        #[serde(other)]
        Unknown,
    }

    #[derive(Deserialize)]
    #[serde(rename = "Plan")]
    enum Grown {
        Basic,
        Legacy,
        Premium,
        #[serde(other)]
        Unknown,
    }

    assert!(difference::<Plan, Folded>().contains("may have moved"));
    assert!(difference::<Plan, Lenient>().contains("may have moved"));
    assert_eq!(difference::<Plan, Grown>(), "");
}

#[test]
fn a_list_is_told_from_a_set_and_from_a_heap() {
    type Both<T> = (BTreeSet<String>, Bill<T>);
    assert_eq!(difference::<Both<Vec<i64>>, Both<BTreeSet<i64>>>(), "`value.1.cents` was list and is now set");
    assert_eq!(difference::<Box<[u8]>, BinaryHeap<u8>>(), "`value` was list and is now heap");
    assert_eq!(difference::<Vec<u8>, VecDeque<u8>>(), "");
}

#[test]
fn a_type_with_a_visitor_of_its_own_is_not_taken_for_a_derived_one() {
    struct Distinct;

    impl<'de> Visitor<'de> for Distinct {
        type Value = Distinct;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Distinct, A::Error> {
            while elements.next_element::<u8>()?.is_some() {}
            Ok(Distinct)
        }
    }

    impl<'de> Deserialize<'de> for Distinct {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Distinct, D::Error> {
            deserializer.deserialize_seq(Distinct)
        }
    }

    assert!(Shape::of::<Bill<Distinct>>().is_packed_by_hand());
}

#[test]
fn nor_is_one_that_tidies_what_the_derived_code_has_read() {
    #[derive(Deserialize)]
    #[serde(remote = "Self")]
    struct Payments(Vec<u8>);

    impl<'de> Deserialize<'de> for Payments {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Payments, D::Error> {
            let mut payments = Payments::deserialize(deserializer)?;
            payments.0.dedup();
            Ok(payments)
        }
    }

    assert!(Shape::of::<Bill<Payments>>().is_packed_by_hand());
    assert!(Shape::of::<Bill<Refunds>>().is_packed_by_hand());
}

struct Refunds(Vec<u8>);

mod elsewhere {
    use super::*;

    impl<'de> Deserialize<'de> for Refunds {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Refunds, D::Error> {
            #[derive(Deserialize)]
            #[serde(remote = "Refunds")]
            struct Saved(Vec<u8>);

            let mut refunds = Saved::deserialize(deserializer)?;
            refunds.0.dedup();
            Ok(refunds)
        }
    }
}

#[test]
fn a_number_that_cannot_be_zero_is_another_type() {
    assert_eq!(difference::<Option<u32>, Option<std::num::NonZeroU32>>(), "`value` was u32 and is now non-zero u32");
}

#[derive(Serialize, Deserialize)]
struct Tab<Skipped: Default> {
    cents: u64,
    items: u32,
    #[serde(skip)]
    _visits: Skipped,
}

#[test]
fn a_skipped_field_shows_in_the_size_of_its_struct() {
    #[derive(Serialize, Deserialize)]
    #[repr(C)]
    struct Padded(u8, u64, u8);

    #[derive(Serialize, Deserialize)]
    #[repr(align(64))]
    struct Aligned {
        #[serde(alias = "old", with = "postcard::fixint::le")]
        new: u32,
    }

    assert_eq!(crate::skipping_structs::<Vec<Bill<Option<Tab<u64>>>>>(), ["Tab"]);
    assert!(crate::skipping_structs::<(Tab<()>, Padded, Aligned, Tree<Swapped>)>().is_empty());
}

#[test]
fn so_does_a_flag_in_its_padding() {
    assert_eq!(crate::skipping_structs::<Tab<bool>>(), ["Tab"]);
    assert_eq!(crate::skipping_structs::<Tab<Option<u16>>>(), ["Tab"]);
}

#[test]
fn so_does_a_field_of_a_variant() {
    #[derive(Serialize, Deserialize)]
    enum Visit<Skipped: Default> {
        Over,
        Paid(u32),
        Open {
            cents: u64,
            #[serde(skip)]
            _orders: Skipped,
        },
    }

    #[derive(Serialize, Deserialize)]
    #[repr(C, u8)]
    enum Padded {
        #[serde(alias = "Old")]
        Some(u8, u64, u8),
        Named(String),
        #[serde(skip)]
        _Unknown,
    }

    assert_eq!(crate::skipping_structs::<Visit<u64>>(), ["Visit"]);
    assert_eq!(crate::skipping_structs::<Visit<Vec<u64>>>(), ["Visit"]);
    assert!(crate::skipping_structs::<(Visit<()>, Padded)>().is_empty());
}

// Expected to fail: neither serde nor the struct's layout shows this field.
#[test]
#[should_panic(expected = "a skipped field went unseen")]
fn so_does_a_number_that_fits_in_its_padding() {
    assert_eq!(crate::skipping_structs::<Tab<u32>>(), ["Tab"], "a skipped field went unseen");
}

#[test]
fn a_key_that_refuses_every_look_alike_may_have_some_of_its_own() {
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
    struct Keyed<T>(T);

    impl<T: Clone + std::fmt::Debug + Ord + std::hash::Hash + Serialize + DeserializeOwned + 'static> weir_catalog::Key
        for Keyed<T>
    {
        fn token(&self, tokenizer: &weir_catalog::Tokenizer) -> weir_catalog::Token {
            tokenizer.integer(0)
        }
    }

    /// No made-up one has capitals, so it looks just like one that is compared without regard to case.
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
    #[serde(try_from = "String")]
    struct Uuid(String);

    impl TryFrom<String> for Uuid {
        type Error = &'static str;

        fn try_from(text: String) -> Result<Uuid, &'static str> {
            if text.split('-').count() == 5 { Ok(Uuid(text)) } else { Err("it is no UUID") }
        }
    }

    assert!(crate::may_have_spellings::<Keyed<Uuid>>() && crate::may_have_spellings::<(i64, Keyed<Option<Uuid>>)>());
    assert!(!crate::may_have_spellings::<Keyed<(String, std::num::NonZeroU32)>>());
}
