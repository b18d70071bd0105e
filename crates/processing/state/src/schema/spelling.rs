//! Whether equal keys of a type may be encoded otherwise. A derive cannot see a type's `==`, so made-up keys have to show it.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::Hasher;
use std::panic::{AssertUnwindSafe, catch_unwind};

use super::samples::{LookAlike, SAMPLES, SMALL_SAMPLES, Sample};
use super::{ENUM, Schema};
use crate::{Key, encode};

/// What each part of a key is given in turn. A comparison may overlook the differences between these, or some of their letters.
const LOOK_ALIKES: &[LookAlike] = &[
    LookAlike { number: 0, text: "" },
    LookAlike { number: 2, text: "a" },
    LookAlike { number: 10, text: "A" },
    LookAlike { number: b'a' as u64, text: "01" },
    LookAlike { number: b'A' as u64, text: "1.0" },
    LookAlike { number: 100_000, text: "A.b+c@Example.COM" },
    LookAlike { number: u64::MAX, text: " \t+00Zz-y_x.W:(v),u/../#É ße\u{301}  1.50/ \n" },
];
/// So many parts get them.
const MOST_PARTS: u64 = 64;
const RANDOM_KEYS: usize = 256;

/// Whether two keys of `K` may be equal and yet be encoded otherwise, as 1.5 and 1.50 are.
///
/// Equal keys hash alike. So they have one encoding if `Hash` is given each number and text just as it is saved, as derived
/// code does. Only a type that made-up keys show to do so is trusted.
pub fn may_have_spellings<K: Key>() -> bool {
    thread_local! {
        static KNOWN: RefCell<BTreeMap<TypeId, bool>> = RefCell::default();
    }
    let find_out = || !catch_unwind(AssertUnwindSafe(has_one_spelling::<K>)).unwrap_or(false);
    KNOWN.with_borrow_mut(|known| *known.entry(TypeId::of::<K>()).or_insert_with(find_out))
}

fn has_one_spelling<K: Key>() -> bool {
    let schema = Schema::of::<K>();
    let (mut keys, variants, has_own_code) = (Vec::new(), most_variants(&schema), schema.has_own_code());
    let mut try_key = |mut sample: Sample| {
        // A type that checks its form may refuse each look-alike, and yet have some of its own.
        let Some(key) = sample.make::<K>(&schema) else { return (!has_own_code).then_some(sample.drawn) };
        let mut hashed = Transcript::default();
        key.hash(&mut hashed);
        keys.push(key);
        has_in_turn(&hashed.0, &sample.leaves).then_some(sample.drawn)
    };
    let mut try_all = || {
        let long = (0..SAMPLES.max(variants)).map(|number| Sample { has_long_lists: true, ..Sample::new(number) });
        let random = (0..RANDOM_KEYS).map(|number| Sample { is_random: true, ..Sample::new(SMALL_SAMPLES + number) });
        long.chain(random).try_for_each(|sample| try_key(sample).map(drop))?;
        for variant in 0..variants {
            let sample = |odd| Sample { variant, odd, ..Sample::new(1) };
            for part in 1..=try_key(sample(None))?.min(MOST_PARTS) {
                LOOK_ALIKES.iter().try_for_each(|&odd| try_key(sample(Some((part, odd)))).map(drop))?;
            }
        }
        Some(())
    };
    if schema.has_hidden_parts(0) || try_all().is_none() || keys.is_empty() {
        return false;
    }
    let mut spellings = BTreeMap::new();
    keys.iter().all(|key| {
        let mut bytes = Vec::new();
        encode(key, &mut bytes);
        *spellings.entry(key).or_insert_with(|| bytes.clone()) == bytes
    })
}

/// So many samples take each variant of each enum in turn.
fn most_variants(schema: &Schema) -> usize {
    let own = if schema.kind.starts_with(ENUM) { schema.parts.len() } else { 1 };
    schema.parts().map(most_variants).fold(own, usize::max)
}

/// Whether all `leaves` lie in `bytes`, one after another.
fn has_in_turn(bytes: &[u8], leaves: &[Vec<u8>]) -> bool {
    let end = |start: usize, leaf: &Vec<u8>| {
        Some(start + bytes[start..].windows(leaf.len()).position(|window| window == leaf)? + leaf.len())
    };
    leaves.iter().filter(|leaf| !leaf.is_empty()).try_fold(0, end).is_some()
}

/// All that a hasher is given.
#[derive(Default)]
struct Transcript(Vec<u8>);

impl Hasher for Transcript {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        0
    }
}
