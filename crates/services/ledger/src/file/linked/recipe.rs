//! How a column of integers follows from the file before, and from the columns to its left.
//!
//! Take a table with `units`, `charge` and `posted`. The units grow by a little, the charge grows by that times a price which
//! seldom changes, and `posted` is what the charge grew by. So only the growth of the units takes any room.
//!
//! All arithmetic wraps and every miss is stored, so any recipe codes any values exactly.

use weir_packed::{Error, pack, put_varint};

use super::pairing::{Pairing, Window};
use crate::file::chunk::take_count;

const SAMPLES: usize = 32;
/// How many columns to the left are tried as the source of a guess.
const MOST_SOURCES: usize = 8;

/// Each paired row has a *term*, which is stored as its difference from a guess.
#[derive(Clone, Copy)]
pub(super) struct Recipe {
    /// Whether the term is how much the value has grown. Otherwise it is the value.
    is_growth: bool,
    guess: Guess,
}

#[derive(Clone, Copy)]
enum Guess {
    Zero,
    /// The term of the column at this position.
    Equal(usize),
    /// That times the row's *factor*, which is stored as its difference from the row's factor in the file before.
    Multiple(usize),
}

/// What both the writer and the reader know when they come to a column.
pub(super) struct Before<'a> {
    pub pairing: &'a Pairing,
    /// The column in the file before, and its factors there, if it had any.
    pub values: &'a [i64],
    pub factors: &'a [i64],
    /// Those of each column so far that has a recipe.
    pub terms: &'a [Vec<i64>],
}

/// What a reader needs of one column of one file.
#[derive(Clone, Copy, Default)]
pub(super) struct Needs {
    pub values: bool,
    pub terms: bool,
    pub factors: bool,
}

type Terms = Vec<i64>;
type Factors = Vec<i64>;

impl Recipe {
    /// The recipe that suits a sample of `values`, which are the column at `position`.
    pub fn choose(before: &Before<'_>, values: &[i64], position: usize) -> Recipe {
        let pairs: [usize; SAMPLES] = std::array::from_fn(|sample| sample * before.pairing.paired() / SAMPLES);
        let samples = pairs.map(|pair| (pair, before.pairing.rows_of(pair)));
        let bits = |recipe: &Recipe| {
            let stored = samples.map(|(pair, (old, new))| {
                let term = values[new].wrapping_sub(if recipe.is_growth { before.values[old] } else { 0 });
                match recipe.guess {
                    Guess::Zero => [term, 0],
                    Guess::Equal(source) => [term.wrapping_sub(before.terms[source][pair]), 0],
                    Guess::Multiple(source) => {
                        miss_and_change(term, before.terms[source][pair], before.factors.get(old).copied().unwrap_or(0))
                    }
                }
            });
            let steps = stored.windows(2).flat_map(|two| [0, 1].map(|part| two[0][part].abs_diff(two[1][part])));
            // Factors take time and memory, so they must save two bits a row.
            let toll = if matches!(recipe.guess, Guess::Multiple(_)) { 2 * SAMPLES as u32 } else { 0 };
            toll + steps.map(|step| u64::BITS - step.leading_zeros()).sum::<u32>()
        };
        let sources = (0..position).rev().filter(|&source| !before.terms[source].is_empty()).take(MOST_SOURCES);
        let guesses = [Guess::Zero].into_iter().chain(sources.flat_map(|it| [Guess::Equal(it), Guess::Multiple(it)]));
        let recipes = guesses.flat_map(|guess| [true, false].map(|is_growth| Recipe { is_growth, guess }));
        recipes.min_by_key(bits).expect("there is always a recipe")
    }

    /// The column whose terms it needs.
    pub fn source(self) -> Option<usize> {
        match self.guess {
            Guess::Zero => None,
            Guess::Equal(source) | Guess::Multiple(source) => Some(source),
        }
    }

    /// What it takes of the same column in the file before, to meet `needs`.
    pub fn needs_before(self, needs: Needs) -> Needs {
        let factors = matches!(self.guess, Guess::Multiple(_)) && (needs.terms || needs.factors);
        Needs { values: needs.values && self.is_growth, terms: false, factors }
    }

    pub fn put(self, out: &mut Vec<u8>) {
        let guess = match self.guess {
            Guess::Zero => 0,
            Guess::Equal(_) => 1,
            Guess::Multiple(_) => 2,
        };
        out.push(guess << 1 | u8::from(self.is_growth));
        self.source().inspect(|&source| put_varint(source as u64, out));
    }

    /// Takes the recipe of the column at `position`.
    pub fn take(bytes: &mut &[u8], position: usize) -> Result<Recipe, Error> {
        let head = *bytes.split_off_first().ok_or(Error::Truncated)?;
        let guess = match (head >> 1, position.checked_sub(1)) {
            (0, _) => Guess::Zero,
            (1, Some(last)) => Guess::Equal(take_count(bytes, last)?),
            (2, Some(last)) => Guess::Multiple(take_count(bytes, last)?),
            _ => return Err(Error::Invalid),
        };
        Ok(Recipe { is_growth: head & 1 == 1, guess })
    }

    /// Appends packed columns: any changes of the paired rows' factors, their misses, and the values of the other rows.
    pub fn encode(self, before: &Before<'_>, values: &[i64], out: &mut Vec<u8>) -> (Terms, Factors) {
        let (pairing, mut factors) = (before.pairing, Vec::new());
        let mut terms = Vec::with_capacity(pairing.paired());
        for stretch in pairing.stretches() {
            let (old, new) = (&before.values[stretch.in_old()], &values[stretch.in_new()]);
            match self.is_growth {
                true => terms.extend(new.iter().zip(old).map(|(new, old)| new.wrapping_sub(*old))),
                false => terms.extend_from_slice(new),
            }
        }
        match self.guess {
            Guess::Zero => pack(&terms, out),
            Guess::Equal(source) => {
                let misses = terms.iter().zip(&before.terms[source]).map(|(term, source)| term.wrapping_sub(*source));
                pack(&Vec::from_iter(misses), out);
            }
            Guess::Multiple(source) => {
                let (mut changes, mut misses) = (before.paired_factors(), terms.clone());
                for ((term, factor), source) in misses.iter_mut().zip(&mut changes).zip(&before.terms[source]) {
                    [*term, *factor] = miss_and_change(*term, *source, *factor);
                }
                pack(&changes, out);
                pack(&misses, out);
                factors = before.changed_factors(&changes);
            }
        }
        pack(&Vec::from_iter(pairing.unpaired_new().flat_map(|rows| &values[rows]).copied()), out);
        (terms, factors)
    }

    /// Undoes [`Recipe::encode`] within a `window`, as far as `needs` go. The values come first, and need the terms.
    pub fn decode(
        self,
        before: &Before<'_>,
        (window, needs): (&Window, Needs),
        bytes: &mut &[u8],
    ) -> Result<(Vec<i64>, Terms, Factors), Error> {
        let (pairing, (mut values, mut terms, mut factors)) = (before.pairing, Default::default());
        if self.needs_before(needs).factors {
            factors = before.changed_factors(&window.paired.take_integers(bytes)?);
        }
        if needs.terms {
            terms = window.paired.take_integers(bytes)?;
            match (self.guess, self.source().map_or(&[][..], |source| &before.terms[source])) {
                (Guess::Zero, _) => {}
                (_, sources) if sources.len() != terms.len() => return Err(Error::Invalid),
                (Guess::Equal(_), sources) => {
                    terms.iter_mut().zip(sources).for_each(|(it, by)| *it = it.wrapping_add(*by))
                }
                (Guess::Multiple(_), sources) => pairing.stretches().for_each(|stretch| {
                    let guesses = sources[stretch.pairs()].iter().zip(&factors[stretch.in_new()]);
                    for (term, (source, factor)) in terms[stretch.pairs()].iter_mut().zip(guesses) {
                        *term = term.wrapping_add(source.wrapping_mul(*factor));
                    }
                }),
            }
        }
        if needs.values {
            let old = if self.is_growth { before.values } else { &[] };
            values = rows_of(pairing, old, &terms, &window.unpaired.take_integers(bytes)?);
        }
        Ok((values, terms, factors))
    }
}

impl Before<'_> {
    /// The factor that each pair had in the file before.
    fn paired_factors(&self) -> Vec<i64> {
        if self.factors.is_empty() {
            return vec![0; self.pairing.paired()];
        }
        Vec::from_iter(self.pairing.stretches().map(|stretch| &self.factors[stretch.in_old()])).concat()
    }

    /// Each row's factor, given the change for each pair.
    fn changed_factors(&self, changes: &[i64]) -> Factors {
        rows_of(self.pairing, self.factors, changes, &vec![0; self.pairing.new_rows() - changes.len()])
    }
}

/// A value for each row of the new file, from one for each of its `paired` and `unpaired` rows. Any `old` values are added.
fn rows_of(pairing: &Pairing, old: &[i64], paired: &[i64], unpaired: &[i64]) -> Vec<i64> {
    let mut values = Vec::with_capacity(pairing.new_rows());
    for (rows, stretch) in pairing.pieces() {
        if !rows.is_empty() {
            values.extend_from_slice(&unpaired[rows]);
        }
        let paired = &paired[stretch.pairs()];
        match old {
            [] => values.extend_from_slice(paired),
            _ => values.extend(old[stretch.in_old()].iter().zip(paired).map(|(old, more)| old.wrapping_add(*more))),
        }
    }
    values
}

/// What to store for a `term` that is guessed to be `source` times `factor`. The factor changes only if that leaves no miss.
#[inline(always)]
fn miss_and_change(term: i64, source: i64, factor: i64) -> [i64; 2] {
    let miss = term.wrapping_sub(source.wrapping_mul(factor));
    if miss != 0 && term.checked_rem(source) == Some(0) { [0, (term / source).wrapping_sub(factor)] } else { [miss, 0] }
}
