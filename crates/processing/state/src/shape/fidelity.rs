//! Whether writing loses something of a value, as rounding or sorting does.
//!
//! No value shows that by being read back: serde sees it only as it is written, and the second writing changes nothing
//! more. But derived code puts into a field just what it reads. So what a made-up value was given there must be written.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::DeserializeOwned;

use super::hints::Hints;
use super::skipped::Memory;
use super::spelling::{has_all, has_in_turn};
use super::tracer::Node;
use super::walk::Walk;
use super::walks::{self, SAMPLES, sample_walk};

/// What a walk with awkward values looks at. They go apart, so that a value which one spoils hides nothing from another.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Probe {
    /// What derived code reads, with long lists, in its order.
    #[default]
    Fields,
    /// Also a number that a type's own code reads, if the type's memory then holds just that. So it does with
    /// `serde(transparent)`, which serde's calls do not tell from a conversion.
    Wrappers,
    /// The keys of long maps, in any order.
    Maps,
}

/// Whether `T` writes every number, text and variant that derived code has read, in its place.
///
/// Only the values count that `write` gives bytes for. A real one that it refuses stops the job anyway.
pub(crate) fn writes_what_it_has<T: DeserializeOwned>(write: &dyn Fn(&T) -> Option<Vec<u8>>) -> bool {
    let (root, hints) = walks::trace::<T>();
    writes_what_it_is_given(&root, &hints, write)
}

/// The same, for a type that has been traced.
pub(super) fn writes_what_it_is_given<T: DeserializeOwned>(
    root: &Node,
    hints: &Hints,
    write: &dyn Fn(&T) -> Option<Vec<u8>>,
) -> bool {
    let (variant_counts, most_variants) = (root.variant_counts(), root.most_variants());
    let keeps_all = |probe: Probe, pass: usize| {
        let (awkward, variant_counts) = (Some(Vec::new()), variant_counts.clone());
        let mut walk = Walk { pass, probe, awkward, variant_counts, ..sample_walk(1, Some(hints.clone())) };
        // The later passes leave the variants to chance, so as to reach those that lie within others.
        walk.is_random = pass >= most_variants;
        walk.sample += if walk.is_random { pass } else { 0 };
        let Ok(value) = walks::make::<T>(&mut Node::default(), &mut walk)? else { return Some(true) };
        let Some(written) = catch_unwind(AssertUnwindSafe(|| write(&value))).ok()? else { return Some(true) };
        let given = walk.awkward.iter().flatten();
        Some(match probe {
            Probe::Fields | Probe::Wrappers => has_in_turn(&written, given),
            Probe::Maps => has_all(&written, given),
        })
    };
    [Probe::Fields, Probe::Wrappers, Probe::Maps]
        .into_iter()
        .all(|probe| (0..most_variants + 2 * SAMPLES).map_while(|pass| keeps_all(probe, pass)).all(|is_kept| is_kept))
}

impl Node {
    /// How many variants each derived enum in it has, without aliases.
    fn variant_counts(&self) -> BTreeMap<&'static str, usize> {
        let own = self.composed.filter(|_| self.kind.starts_with(super::ENUM));
        let own = own.map(|name| (name, self.parts.iter().take_while(|(_, part)| !part.is_spare).count().max(1)));
        self.parts.iter().flat_map(|(_, part)| part.variant_counts()).chain(own).collect()
    }
}

/// The bytes of `value`, if it is laid out as a number is.
#[expect(unsafe_code, reason = "serde shows a value only through the code that is being checked")]
pub(super) fn number_in<T>(value: &T) -> Option<Vec<u8>> {
    let mut copy = MaybeUninit::<[u8; 16]>::zeroed();
    if !Memory::of::<T>().is_like_a_number() || size_of::<T>() > size_of_val(&copy) {
        return None;
    }
    // SAFETY: the copy has room, and may hold padding. The compiler must assume that the empty assembly has written all
    // of it, so each byte then has some fixed value.
    let bytes = unsafe {
        std::ptr::copy_nonoverlapping(std::ptr::from_ref(value).cast::<u8>(), copy.as_mut_ptr().cast(), size_of::<T>());
        std::arch::asm!("/* {0} */", in(reg) copy.as_mut_ptr(), options(nostack, preserves_flags));
        copy.assume_init()
    };
    Some(bytes[..size_of::<T>()].to_vec())
}

/// It has no short fraction, in any base.
pub(super) fn awkward_float(number: u64) -> f64 {
    f64::from(number as i16) / 1000.0 + std::f64::consts::FRAC_1_PI
}

/// Trimming it, cutting it short or changing its case makes another.
pub(super) fn awkward_text(number: u64) -> String {
    format!(" {number} {}", "Some  Tëxt. ".repeat(24))
}
