//! Records come back from columns as they were sent, and get the same verdicts there as from their bytes.

mod binary;
mod checks;
mod encodings;
mod format;
mod recoded;
mod recoding;
mod records;
mod sizes;

use std::panic::catch_unwind;
use std::rc::Rc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_columns::json::{self, Layouts};
use weir_columns::{Block, LARGEST_RECORD, MOST_BYTES, MOST_RECORDS, Printer, Splitter};
use weir_runtime::faults::{Observer, observe};

use crate::checks::{Sent, check, pack, read_all};

const SEEDS: u64 = 1500;

fn check_seeds() {
    // One for all, so that nothing of a block may leak into the next.
    let mut splitter = Splitter::default();
    let accepted: usize = (0..SEEDS).map(|seed| check(&mut splitter, &records::of_seed(seed))).sum();
    assert!(accepted > 100_000, "only {accepted} objects were read from their tokens");
}

#[test]
fn any_records_come_back_with_the_same_bytes_and_verdicts() {
    check_seeds();
}

fn plant(bug: &'static str) {
    struct Planted(&'static str);
    impl Observer for Planted {
        fn is_planted(&self, name: &'static str) -> bool {
            name == self.0
        }
        fn reached(&self, _: &'static str) {}
        fn crash_point(&self, _: &'static str) {}
    }
    observe(Some(Rc::new(Planted(bug))));
}

#[test]
fn those_checks_catch_planted_bugs() {
    for (bug, symptom) in [
        ("columns-drop-sign-of-zero", "other bytes"),
        ("columns-trust-keys", "other bytes"),
        ("columns-overlook-escapes", "another verdict"),
        ("columns-trust-ignored-tokens", "another verdict"),
        ("columns-let-errors-be-swallowed", "another verdict"),
    ] {
        plant(bug);
        let failure = catch_unwind(check_seeds).expect_err(bug);
        assert!(failure.downcast_ref::<String>().is_some_and(|it| it.contains(symptom)), "{bug}");
    }
    plant("columns-drop-leading-zero");
    catch_unwind(every_small_edit_comes_back_of_integers_whose_pattern_is_known).expect_err("no pattern was used");
    plant("columns-keep-patterns");
    catch_unwind(a_pattern_lasts_only_as_long_as_its_template).expect_err("no pattern outlasted its block");
}

#[test]
fn a_block_depends_on_nothing_but_its_records() {
    let mut used = Splitter::default();
    for records in (0..300).map(records::of_seed) {
        assert_eq!(pack(&mut used, &records), pack(&mut Splitter::default(), &records));
    }
}

#[test]
fn a_pattern_lasts_only_as_long_as_its_template() {
    let (mut random, mut used) = (StdRng::seed_from_u64(1), Splitter::default());
    let names = ["a".to_owned(), "b".to_owned(), "c".repeat(40), "d".repeat(100), "e".repeat(215)];
    for _ in 0..300 {
        let mut records = Vec::new();
        for _ in 0..random.random_range(1..7) {
            let (name, digits) = (&names[random.random_range(0..names.len())], random.random_range(1..19));
            records.extend((0..80).map(|_| {
                let (id, other) = (random.random_range(0..10u64.pow(digits)), random.random_range(0..50));
                let key = if other == 0 { id ^ 10u64.pow(random.random_range(0..digits)) } else { id };
                Sent::of(Some(key.to_string().as_bytes()), format!(r#"{{"id":{id},"{name}":{other}}}"#).as_bytes())
            }));
        }
        assert_eq!(pack(&mut used, &records), pack(&mut Splitter::default(), &records));
        check(&mut used, &records);
    }
}

#[test]
fn a_key_that_differs_from_its_token_in_any_place_comes_back() {
    for id in (1..=19).map(|digits| &"1234567890123456789"[..digits]) {
        let sent = |key: &str| Sent::of(Some(key.as_bytes()), format!(r#"{{"id":{id},"other":1}}"#).as_bytes());
        let mut records = vec![sent(id); 16];
        for (before, after) in (0..id.len()).map(|at| id.split_at(at)) {
            records.extend([&format!("{before}x{}", &after[1..]), before, &format!("{id}{after}")].map(sent));
        }
        check(&mut Splitter::default(), &records);
    }
}

#[test]
fn every_small_edit_of_a_value_comes_back_with_the_same_verdict() {
    let sample = br#"{"id":-10,"at":0,"name":"a b","ratio":0.50,"is":true,"kind":{"B":1},"other":[null,"x"]}"#;
    let (sent, mut splitter) = (|parts: &[&[u8]]| Sent::of(Some(b"-10"), &parts.concat()), Splitter::default());
    for (before, after) in (0..sample.len()).map(|at| sample.split_at(at)) {
        for byte in 0..=255 {
            let edits = [sent(&[before, &[byte], after]), sent(&[before, &[byte], &after[1..]]), sent(&[before])];
            check(&mut splitter, edits.map(|edit| [sent(&[sample]), edit]).as_flattened());
        }
    }
}

#[test]
fn every_small_edit_comes_back_of_integers_whose_pattern_is_known() {
    let mut splitter = Splitter::default();
    let numbers = (1..=19).flat_map(|count| ["", "-"].map(|sign| format!("{sign}{}", &"9223372036854775807"[..count])));
    for number in numbers {
        let sample = format!(r#"{{"id":{number},"k9":0,"at":{number}}}"#).into_bytes();
        let mut records = vec![Sent::of(Some(number.as_bytes()), &sample); 16];
        for (at, byte) in (0..sample.len()).flat_map(|at| b"/0189:-.e \"\0\xb9".map(|byte| (at, byte))) {
            records.push(Sent::of(Some(number.as_bytes()), &[&sample[..at], &[byte], &sample[at + 1..]].concat()));
            records.push(records[0].clone());
        }
        // Here the last token ends with the value.
        records.extend(vec![Sent::of(None, format!("{number} {number:>16}").as_bytes()); 300]);
        check(&mut splitter, &records);
        records.reverse();
        check(&mut splitter, &records);
    }
}

#[test]
fn blocks_at_the_limits_come_back() {
    let full = |value: Vec<u8>| vec![Sent::of(None, &value); MOST_RECORDS.min(MOST_BYTES / value.len().max(1))];
    let list = |count| format!(r#"{{"list":[{}1]}}"#, "1,".repeat(count)).into_bytes();
    let nested = |depth| format!(r#"{{"other":{}1{}}}"#, "[".repeat(depth), "]".repeat(depth)).into_bytes();
    let longest = [b'7', b' ', b'"', b'\\', 0].map(|byte| vec![byte; LARGEST_RECORD]);
    for value in longest.into_iter().chain([Vec::new(), list(255), list(256), nested(126), nested(127), nested(30_000)])
    {
        check(&mut Splitter::default(), &full(value));
    }
    let shapes = (0..4000).map(|number| Sent::of(None, format!(r#"{{"field {}":1}}"#, number / 20).as_bytes()));
    check(&mut Splitter::default(), &Vec::from_iter(shapes));
}

#[test]
fn a_damaged_block_is_refused_or_read_without_a_panic() {
    let (mut random, mut refused) = (StdRng::seed_from_u64(1), 0);
    for block in (0..300).map(|seed| pack(&mut Splitter::default(), &records::of_seed(seed))) {
        for _ in 0..30 {
            let mut damaged = block.to_vec();
            damaged[random.random_range(0..block.len())] ^= 1 << random.random_range(0..8);
            refused += usize::from(read_all(damaged.into()).is_err());
        }
        assert!(Block::open(block.slice(..block.len() - 1)).is_err());
    }
    assert!(refused > 1000);
}

#[test]
fn a_column_that_the_type_lacks_is_not_unpacked() {
    #[derive(serde::Deserialize)]
    struct Fields {
        id: u8,
    }
    let mut block = pack(&mut Splitter::default(), &[Sent::of(None, br#"{"id":7,"name":"Ada"}"#)]).to_vec();
    *block.last_mut().unwrap() = 0xff;
    assert!(read_all(block.clone().into()).is_err());
    let objects = Layouts::default().objects_in(Block::open(block.into()).unwrap());
    assert_eq!(objects.accept::<Fields>(0).map(|it| it.id), Some(7));
}

#[test]
fn only_the_very_value_that_is_lent_is_read_from_its_tokens() {
    let block = pack(&mut Splitter::default(), &[Sent::of(Some(br#"{"n":1}"#), br#"{"n":{"n":2}}"#)]);
    let (objects, mut found) = (Layouts::default().objects_in(Block::open(block).unwrap()), Vec::new());
    let lending = objects.lend(0..1, &mut Printer::default(), |_, parts| {
        let (key, value) = parts.key.zip(parts.value).unwrap();
        found.extend([value, key, &value[5..12], &value[..12]].map(json::object::<serde_json::Value>));
    });
    assert_eq!(
        lending.map(|()| serde_json::to_string(&found).unwrap()).unwrap(),
        r#"[{"n":{"n":2}},{"n":1},{"n":2},null]"#
    );
}
