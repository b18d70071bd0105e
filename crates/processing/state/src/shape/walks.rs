//! Series of made-up values. One walk through a type sees one variant of each enum, so each purpose takes many.

use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::hints::Hints;
use super::tracer::{Made, Node, Tracer};
use super::walk::{SMALL_SAMPLES, Walk};
use crate::{EncodingError, encode};

/// A search ends after so many walks in a row that have led to no new hint.
const MOST_PASSES: usize = 4096;
pub(super) const SAMPLES: usize = 12;
/// How many values a type is tried on beyond those that trace it, with choices and numbers left to chance.
const RANDOM_TRIES: usize = 256;

/// Walks through `T` until nothing is left to see, and gives `take` each outcome. With `hints` it adds to them, and looks
/// behind the parts that refuse.
pub(super) fn search<T: DeserializeOwned>(mut hints: Option<Hints>, mut take: impl FnMut(Made<T>)) -> (Node, Hints) {
    let (mut root, mut pass, mut end) = (Node::default(), 0, MOST_PASSES);
    while pass < end && !root.is_seen() {
        let mut walk = Walk { pass, is_searching: hints.is_some(), hints: hints.take(), ..Walk::default() };
        let made = make::<T>(&mut root, &mut walk);
        (hints, pass) = (walk.hints, pass + 1);
        let Some(made) = made else { break };
        take(made);
        if walk.has_new_hint {
            end = pass + MOST_PASSES;
        }
    }
    (root, hints.unwrap_or_default())
}

pub(super) fn trace<T: DeserializeOwned>() -> (Node, Hints) {
    search::<T>(Some(Hints::default()), drop)
}

pub(super) fn sample_walk(sample: usize, hints: Option<Hints>) -> Walk {
    Walk { pass: sample, sample, hints, ..Walk::default() }
}

pub(super) fn random_walks(hints: &Hints) -> impl Iterator<Item = Walk> {
    (0..RANDOM_TRIES).map(|pass| Walk {
        pass,
        is_random: true,
        ..sample_walk(SMALL_SAMPLES + pass, Some(hints.clone()))
    })
}

/// `None` for each that the type refuses. Layouts rest on these, so one that had to be cut short does not count either.
pub(super) fn samples<T: DeserializeOwned>(hints: Option<Hints>) -> impl Iterator<Item = Option<T>> {
    let walks = (0..SAMPLES).map(move |sample| sample_walk(sample, hints.clone()));
    walks.map_while(|mut walk| Some(make(&mut Node::default(), &mut walk)?.ok().filter(|_| !walk.is_cut_short())))
}

/// Whether `T` saves the numbers and texts of a sample with long lists in the order in which it was given them.
/// `None` for each sample that it refuses.
pub(super) fn keeps_order<T: Serialize + DeserializeOwned>(hints: Option<Hints>) -> impl Iterator<Item = Option<bool>> {
    let try_sample = move |sample| {
        let walk = &mut Walk { given: Some(Vec::new()), ..sample_walk(sample, hints.clone()) };
        let mut saved = Vec::new();
        encode(&Tracer::new(&mut Node::default(), walk).make(PhantomData::<T>).ok()?, &mut saved);
        let (mut saved, given) = (saved.into_iter(), walk.given.take().filter(|_| !walk.is_cut_short())?);
        Some(given.into_iter().all(|given| saved.any(|byte| byte == given)))
    };
    (SMALL_SAMPLES..SAMPLES).map_while(move |sample| catch_unwind(AssertUnwindSafe(|| try_sample(sample))).ok())
}

/// What came of trying a type on made-up values.
pub(crate) struct Trial {
    /// The type, or the test of a value, said [`EncodingError::Unsupported`].
    pub is_unsupported: bool,
    /// It asked what kind of value comes next, which the bytes do not say.
    pub asks_for_kinds: bool,
    /// Some part of the type may have been in no value that passed, or may be left out of other values in silence.
    pub has_gaps: bool,
    /// Some part was never reached, so the shape says nothing of it.
    pub has_hidden_parts: bool,
    /// Some part takes no value that is made up.
    pub has_refusing_parts: bool,
    pub has_enum: bool,
    /// Some part was given a text where it would take any kind of value.
    pub has_open_kinds: bool,
    pub skipping_structs: Vec<&'static str>,
}

/// Gives `test` values that have every part of `T` between them, as far as `T` lets them be made.
pub(crate) fn try_out<T: DeserializeOwned>(test: impl Fn(T) -> Made<()>) -> Trial {
    let (mut is_unsupported, mut has_gaps, mut has_panicked) = (false, false, false);
    let mut asks_for_kinds = false;
    // Each panic is logged, and one says enough.
    let mut judge = |made: Made<T>| {
        asks_for_kinds |= matches!(made, Err(EncodingError::Unsupported));
        let outcome = (!has_panicked).then(|| catch_unwind(AssertUnwindSafe(|| made.and_then(&test))).ok()).flatten();
        has_panicked = outcome.is_none();
        is_unsupported |= outcome == Some(Err(EncodingError::Unsupported));
        outcome == Some(Ok(()))
    };
    let (root, hints) = search(Some(Hints::default()), |made| has_gaps |= !judge(made));
    random_walks(&hints).map_while(|mut walk| make(&mut Node::default(), &mut walk)).for_each(|made| _ = judge(made));
    Trial {
        is_unsupported,
        asks_for_kinds,
        has_gaps: has_gaps || !root.is_seen() || root.has_unnamed_fields(),
        has_hidden_parts: root.has_hidden_parts(),
        has_refusing_parts: hints.has_refusing_parts(),
        has_enum: root.has_enum(),
        has_open_kinds: root.has_open_kinds(),
        skipping_structs: root.skipping_structs(),
    }
}

/// `None` if it panics, as hand-written code may on values that its own `Serialize` would never write.
pub(super) fn make<T: DeserializeOwned>(node: &mut Node, walk: &mut Walk) -> Option<Made<T>> {
    catch_unwind(AssertUnwindSafe(|| Tracer::new(node, walk).make(PhantomData::<T>))).ok()
}
