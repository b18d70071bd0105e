//! Today's schemas beside what release 0.3.0 recorded of the same types. It also knew what 0.2.0 saw, at first sight.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;

use super::zoo::*;
use crate::encoding::encode_serde;
use crate::{Comparison, Data, Schema, Shape, check_value, decode, echoes, encode, samples};

#[derive(Deserialize)]
struct Recorded {
    name: String,
    shape: Shape,
    first_sight: Shape,
    echoes: BTreeMap<u8, u64>,
    /// A hash of each made-up value. A layout has the tokens of such keys.
    samples: Vec<String>,
    /// Some values in hexadecimal, each with its seal under the key 7.
    sealed: Vec<(String, String)>,
}

fn recorded(name: &str) -> Recorded {
    let mut all = include_str!("released.jsonl").lines().map(|line| serde_json::from_str::<Recorded>(line).unwrap());
    all.find(|recorded| recorded.name == name).unwrap()
}

fn compare<New: Data>(old: &Shape) -> Result<Comparison, String> {
    let key = Schema::of::<u8>();
    Comparison::of([&key.shape(), old], [&key, &Schema::of::<New>()], true)
}

#[test]
fn a_type_that_only_gained_the_derive_fits_its_old_shape() {
    fn check<T: Data>(name: &str) {
        let Recorded { shape, first_sight, .. } = recorded(name);
        let (since_0_3, since_0_2) = (compare::<T>(&shape).expect(name), compare::<T>(&first_sight).expect(name));
        assert_eq!([since_0_3.has_grown, since_0_2.has_grown], [[false; 2]; 2], "{name}");
        let needs_a_version = ["Cents", "WithOwnCode", "Scaled<100>"].contains(&name);
        assert_eq!(since_0_3.is_unproved, needs_a_version, "{name}");
        // That release saw nothing behind a date.
        assert_eq!(since_0_2.is_unproved, needs_a_version || name == "Dated", "{name}");
    }
    for_each_type!(check);
}

#[test]
fn a_plain_one_records_that_very_shape_so_that_the_old_program_can_come_back() {
    fn check<T: Data>(name: &str) {
        assert_eq!(Schema::of::<T>().shape(), recorded(name).shape);
    }
    for_each_type!(check: Numbers, Nothing, Id, Tariff<i64>, Collections, Tree, Renamed, Cached, Scaled<100>);
}

#[test]
fn made_up_values_are_as_they_were() {
    fn check<T: Data>(name: &str) {
        let (old, now) = (recorded(name), echoes::<T>());
        assert!(old.echoes.iter().all(|(number, echo)| now.get(number).is_none_or(|now| now == echo)), "{name}");
        assert!(crate::is_traced(&old.echoes) && !crate::is_traced(&now));
        let hash = |sample: T| {
            let mut bytes = Vec::new();
            encode(&sample, &mut bytes);
            bytes.sort_unstable();
            format!("{:x}", Tokenizer::new(0).bytes(&bytes).0)
        };
        let has_one_in_common = samples::<T>().map(hash).any(|hash| old.samples.contains(&hash));
        assert!(has_one_in_common || name == "WithOwnCode", "{name}");
    }
    for_each_type!(check);
    assert_ne!(echoes::<Scaled<1>>()[&1], recorded("Scaled<100>").echoes[&1]);
}

#[test]
fn values_keep_their_bytes_and_their_seals() {
    fn check<T: Data + Serialize>(name: &str) {
        let bytes = |text: &str| {
            Vec::from_iter((0..text.len()).step_by(2).map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap()))
        };
        let old = recorded(name).sealed;
        assert!(!old.is_empty(), "{name}");
        let mut values = Vec::from_iter(samples::<T>());
        for (value, seal) in old {
            check_value::<u8, T>(&[7], &bytes(&[value.as_str(), &seal].concat())).expect(name);
            values.push(decode(&mut &bytes(&value)[..]).unwrap());
        }
        for value in values {
            let [mut by_serde, mut by_derive] = [Vec::new(), Vec::new()];
            encode_serde(&value, &mut by_serde);
            encode(&value, &mut by_derive);
            weir_packed::pack_values([&value], &mut by_serde).unwrap();
            weir_packed::pack_values([crate::Written::of(&value)], &mut by_derive).unwrap();
            assert_eq!(by_derive, by_serde, "{name}");
        }
    }
    for_each_type!(check);
}

#[test]
fn a_change_is_refused_against_an_old_shape_too() {
    fn refusal<New: Data>(name: &str) -> String {
        compare::<New>(&recorded(name).shape).unwrap_err()
    }

    #[derive(Data)]
    struct Dated<At, T> {
        at: At,
        local: Option<chrono::DateTime<chrono::FixedOffset>>,
        parts: (chrono::NaiveDate, chrono::NaiveTime, chrono::NaiveDateTime, chrono::Weekday),
        tariff: Tariff<T>,
    }

    /// The aliases have become variants.
    #[derive(Data)]
    enum Aliased {
        Ancient {
            #[serde(alias = "amount")]
            cents: i64,
            count: u8,
        },
        Basic(String),
        Legacy,
        Premium,
    }

    type Time = chrono::DateTime<chrono::Utc>;
    assert_eq!(refusal::<Tariff<u64>>("Tariff<i64>"), "`value.Flat` was i64 and is now u64");
    assert_eq!(refusal::<Dated<Time, i16>>("Dated"), "`value.tariff.Flat` was u16 and is now i16");
    assert_eq!(refusal::<Dated<uuid::Uuid, u16>>("Dated"), "`value.at` was text and is now Uuid");
    assert!(refusal::<Dated<String, u16>>("Dated").ends_with("and now lacks `#[weir(opaque)]`"));
    assert!(refusal::<i64>("Scaled<100>").ends_with("and now lacks `#[weir(opaque)]`"));
    assert_eq!(refusal::<crate::Opaque<u64>>("Cents"), "`value` was i64 and is now u64");
    assert!(refusal::<Aliased>("Aliased").contains("may have moved"));
}
