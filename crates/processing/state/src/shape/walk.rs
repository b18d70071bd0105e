//! One walk through a type: which values it makes up, and what it notes of them.

use std::collections::BTreeMap;

use weir_catalog::Tokenizer;

use super::fidelity::{Probe, awkward_float, awkward_text};
use super::hints::{Hint, Hints};
use super::spelling::{Leaf, LookAlike};
use super::tracer::Made;
use crate::{EncodingError, encode};

/// Once a value has so many parts that lie within their own types, it is brought to an end.
const MOST_REPEATS: usize = 64;
/// The first samples have small numbers, for types that refuse large ones.
pub(super) const SMALL_SAMPLES: usize = 4;

#[derive(Default)]
pub(super) struct Walk {
    pub pass: usize,
    /// In sample 0 every number is 1. A shape is traced with that.
    pub sample: usize,
    /// Whether chance picks the variants and what is left empty. The numbers are then 0 or 1.
    pub is_random: bool,
    /// How many numbers have been made up.
    pub drawn: u64,
    /// The named types that are being deserialized, outermost first.
    pub within: Vec<&'static str>,
    /// How many of them lie within themselves, and how many such there have been.
    pub repeats: usize,
    pub all_repeats: usize,
    /// The first variant of each enum that has come to an end.
    pub endings: BTreeMap<&'static str, usize>,
    /// The encoded numbers and texts so far, in a walk that makes long lists.
    pub given: Option<Vec<u8>>,
    /// Each of them as a hasher gets it, if that is wanted.
    pub leaves: Option<Vec<Vec<u8>>>,
    /// The encoded numbers and texts that no code of the type's own has got, in a walk that makes those awkward.
    pub awkward: Option<Vec<Vec<u8>>>,
    /// Whether the one in hand is such.
    pub is_awkward: bool,
    pub probe: Probe,
    /// The number that a [wrapper](Probe::Wrappers) has just been given: its bytes in memory, and encoded.
    pub wrapped: Option<[Vec<u8>; 2]>,
    /// How many variants each enum has without its aliases, if that is known.
    pub variant_counts: BTreeMap<&'static str, usize>,
    /// What is given in place of the number or text with this count.
    pub odd: Option<(u64, LookAlike)>,
    /// Without these, the walk is as Weir 0.2.0 made it.
    pub hints: Option<Hints>,
    /// The one that holds for the part in hand.
    pub hint: Option<Hint>,
    /// Whether a refusal leads to a new hint, or to a leap past the part.
    pub is_searching: bool,
    /// Whether the cause of the error that is on its way out has been dealt with.
    pub is_explained: bool,
    pub has_new_hint: bool,
}

impl Walk {
    pub fn is_cut_short(&self) -> bool {
        self.all_repeats > MOST_REPEATS
    }

    /// Ends the walk, through no fault of the type's.
    pub fn give_up<T>(&mut self) -> Made<T> {
        self.is_explained = true;
        Err(EncodingError::Invalid)
    }

    /// Digits are the likeliest to be accepted, and only letters show whether case matters.
    pub fn text(&self, number: u64) -> String {
        match self.odd().map(|odd| odd.text).or(self.hint.and_then(|hint| self.hints.as_ref()?.text(hint))) {
            _ if self.is_awkward => awkward_text(number),
            Some(text) => text.to_owned(),
            None if number <= u32::MAX.into() => number.to_string(),
            None => format!("{number:X}-key"),
        }
    }

    pub fn bytes(&self, number: u64) -> Vec<u8> {
        let chosen = self.odd().map(|odd| odd.text.into()).or(self.hint.and_then(Hint::bytes));
        chosen.unwrap_or_else(|| number.to_le_bytes().repeat(2))
    }

    fn odd(&self) -> Option<LookAlike> {
        self.odd.filter(|(part, _)| *part == self.drawn).map(|(_, odd)| odd)
    }

    /// A zero that is odd has a sign.
    pub fn float(&self, number: u64) -> f64 {
        match number {
            _ if self.is_awkward => awkward_float(number),
            0 if self.odd().is_some() => -0.0,
            _ => number as f64,
        }
    }

    pub fn narrow_float(&self, number: u64) -> f32 {
        let wide = self.float(number) as f32;
        if self.is_awkward { wide } else { (number as f32).copysign(wide) }
    }

    /// Seconds, and too few nanoseconds to be carried over.
    pub fn awkward_duration(&mut self) -> [u32; 2] {
        self.is_awkward = true;
        [self.draw(), self.draw()].map(|number| self.give((number % 1_000_000_000) as u32))
    }

    pub fn give<T: Leaf>(&mut self, value: T) -> T {
        self.leaves.iter_mut().for_each(|leaves| leaves.push(value.hashed()));
        self.given.iter_mut().for_each(|given| encode(&value, given));
        if let Some(all) = self.awkward.as_mut().filter(|_| self.is_awkward) {
            encode(&value, all.push_mut(Vec::new()));
        }
        value
    }

    pub fn draw(&mut self) -> u64 {
        let chance = self.chance();
        if self.is_awkward {
            return chance | 1;
        }
        if let Some(number) = self.odd().map(|odd| odd.number).or(self.hint.and_then(|hint| hint.number(self.drawn))) {
            return number;
        }
        match self.sample {
            _ if self.is_random => chance % 2,
            0 => 1,
            small @ ..SMALL_SAMPLES => small as u64 + self.drawn,
            _ => chance,
        }
    }

    pub fn chance(&mut self) -> u64 {
        self.drawn += 1;
        Tokenizer::new(self.sample as _).integer(self.drawn).0
    }
}
