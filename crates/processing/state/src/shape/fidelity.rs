//! Whether writing loses something of a value, as rounding or sorting does.
//!
//! No value shows that by being read back: serde sees it only as it is written, and the second writing changes nothing
//! more. But derived code puts into a field just what it reads. So what a made-up value was given there must be written.

use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::DeserializeOwned;

use super::spelling::has_in_turn;
use super::tracer::{Node, Walk};
use super::walks::{self, SAMPLES, sample_walk};

/// Whether `T` writes every number, text and variant that derived code has read, in its place.
///
/// Only the values count that `write` gives bytes for. A real one that it refuses stops the job anyway.
pub(crate) fn writes_what_it_has<T: DeserializeOwned>(write: impl Fn(&T) -> Option<Vec<u8>>) -> bool {
    let (root, hints) = walks::trace::<T>();
    let keeps_all = |pass: usize| {
        let mut walk = Walk { pass, awkward: Some(Vec::new()), ..sample_walk(1, Some(hints.clone())) };
        // The later passes leave the variants to chance, so as to reach those that lie within others.
        walk.is_random = pass >= root.most_variants();
        walk.sample += if walk.is_random { pass } else { 0 };
        let Ok(value) = walks::make::<T>(&mut Node::default(), &mut walk)? else { return Some(true) };
        let written = catch_unwind(AssertUnwindSafe(|| write(&value))).ok()?;
        Some(written.is_none_or(|written| has_in_turn(&written, walk.awkward.iter().flatten())))
    };
    (0..root.most_variants() + 2 * SAMPLES).map_while(keeps_all).all(|is_kept| is_kept)
}

/// It has no short fraction, in any base.
pub(super) fn awkward_float(number: u64) -> f64 {
    f64::from(number as i16) / 1000.0 + std::f64::consts::FRAC_1_PI
}

/// Trimming it, cutting it short or changing its case makes another.
pub(super) fn awkward_text(number: u64) -> String {
    format!(" {number} {}", "Some  Tëxt. ".repeat(24))
}
