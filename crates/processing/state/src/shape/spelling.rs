//! Whether equal keys of a type may be encoded otherwise.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::Hasher;
use std::iter::successors;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use weir_catalog::Key;

use super::tracer::Node;
use super::walk::Walk;
use super::walks::{self, SAMPLES, random_walks, sample_walk};
use crate::encoding::{encode, is_standard};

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

#[derive(Clone, Copy)]
pub(super) struct LookAlike {
    pub number: u64,
    pub text: &'static str,
}

/// Whether two keys of `K` may be equal and yet be encoded otherwise, as 1.5 and 1.50 are.
///
/// Equal keys hash alike. So they have one encoding if `Hash` is given each number and text just as serde has it, as derived
/// code does. Only a type that made-up keys show to do so is trusted.
pub fn may_have_spellings<K: Key>() -> bool {
    thread_local! {
        static KNOWN: RefCell<BTreeMap<TypeId, bool>> = RefCell::default();
    }
    let find_out = || !is_standard::<K>() && !catch_unwind(AssertUnwindSafe(has_one_spelling::<K>)).unwrap_or(false);
    KNOWN.with_borrow_mut(|known| *known.entry(TypeId::of::<K>()).or_insert_with(find_out))
}

fn has_one_spelling<K: Key>() -> bool {
    let (root, hints) = walks::trace::<K>();
    let (mut keys, mut is_hashed_whole) = (Vec::new(), !root.has_hidden_parts());
    let (passes, has_own_code) = (root.most_variants(), root.into_shape().is_packed_by_hand());
    let mut try_key = |walk| {
        let mut walk = Walk { leaves: Some(Vec::new()), ..walk };
        let made = walks::make::<K>(&mut Node::default(), &mut walk);
        // A type that checks its form may refuse each look-alike, and yet have some of its own.
        is_hashed_whole &= made.as_ref().is_some_and(|made| made.is_ok() || !has_own_code);
        if let Some(Ok(key)) = made {
            let mut hashed = Transcript::default();
            key.hash(&mut hashed);
            is_hashed_whole &= has_in_turn(&hashed.0, walk.leaves.iter().flatten());
            keys.push(key);
        }
        is_hashed_whole.then_some(walk.drawn)
    };
    let mut try_all = || {
        let samples = (0..SAMPLES.max(passes)).map(|sample| sample_walk(sample, Some(hints.clone())));
        let with_long_lists = samples.map(|walk| Walk { given: Some(Vec::new()), ..walk });
        with_long_lists.chain(random_walks(&hints)).try_for_each(|walk| try_key(walk).map(drop))?;
        for pass in 0..passes {
            let walk = |odd| Walk { pass, odd, ..sample_walk(1, Some(hints.clone())) };
            for part in 1..=try_key(walk(None))?.min(MOST_PARTS) {
                LOOK_ALIKES.iter().try_for_each(|&odd| try_key(walk(Some((part, odd)))).map(drop))?;
            }
        }
        Some(())
    };
    if try_all().is_none() || hints.by_path.values().any(|hint| hint.candidate().is_none()) {
        return false;
    }
    let mut spellings = BTreeMap::new();
    keys.iter().all(|key| {
        let mut bytes = Vec::new();
        encode(key, &mut bytes);
        *spellings.entry(key).or_insert_with(|| bytes.clone()) == bytes
    })
}

/// All that a hasher is given.
#[derive(Default)]
struct Transcript(Vec<u8>);

/// Whether all `leaves` lie in `bytes`, one after another.
pub(super) fn has_in_turn<'a>(bytes: &[u8], leaves: impl Iterator<Item = &'a Vec<u8>>) -> bool {
    let after = |start: usize, leaf: &Vec<u8>| end_of(leaf, bytes, start..bytes.len());
    leaves.filter(|leaf| !leaf.is_empty()).try_fold(0, after).is_some()
}

/// Whether all `leaves` lie somewhere in `bytes`. Each is sought around the last, since most lie close to that.
pub(super) fn has_all<'a>(bytes: &[u8], leaves: impl Iterator<Item = &'a Vec<u8>>) -> bool {
    let around = |last: usize, leaf: &Vec<u8>| {
        let mut reaches = successors(Some(16), |&reach| (reach < bytes.len()).then_some(4 * reach));
        let places = |reach| last.saturating_sub(reach)..bytes.len().min(last + reach + leaf.len());
        reaches.find_map(|reach| end_of(leaf, bytes, places(reach)))
    };
    leaves.filter(|leaf| !leaf.is_empty()).try_fold(0, around).is_some()
}

fn end_of(leaf: &[u8], bytes: &[u8], within: Range<usize>) -> Option<usize> {
    Some(within.start + bytes[within].windows(leaf.len()).position(|window| window == leaf)? + leaf.len())
}

impl Hasher for Transcript {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        0
    }
}

/// A number, a text or bytes.
pub(super) trait Leaf: serde::Serialize {
    /// What a hasher gets of it.
    fn hashed(&self) -> Vec<u8>;
}

macro_rules! leaves {
    ($this:ident; $($($type:ty),* => $bytes:expr;)*) => {$($(
        impl Leaf for $type {
            fn hashed(&$this) -> Vec<u8> {
                $bytes.to_vec()
            }
        }
    )*)*};
}

leaves! { self;
    u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64 => self.to_ne_bytes();
    bool => [u8::from(*self)];
    char => u32::from(*self).to_ne_bytes();
    String => self.as_bytes();
    Vec<u8> => self[..];
}
