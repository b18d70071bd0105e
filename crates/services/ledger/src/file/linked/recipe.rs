//! How a column of integers follows from the file before, and from the columns to its left.
//!
//! Take a table with `units`, `charge` and `posted`. The units grow by a little, the charge grows by that times a price which
//! seldom changes, and `posted` is what the charge grew by. So only the growth of the units takes any room.
//!
//! All arithmetic wraps and every miss is stored, so any recipe codes any values exactly.

use weir_packed::{Error, pack, put_varint};

use super::Pairing;
use crate::file::chunk::{take_count, take_integers};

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

    /// Appends the packed values of the unpaired rows, the misses of the others, and any changes of their factors.
    pub fn encode(self, before: &Before<'_>, values: &[i64], out: &mut Vec<u8>) -> (Terms, Factors) {
        let pairing = before.pairing;
        pack(&Vec::from_iter(pairing.unpaired_new().flat_map(|rows| &values[rows]).copied()), out);
        let mut terms = Vec::with_capacity(pairing.paired());
        for stretch in pairing.stretches() {
            let (old, new) = (&before.values[stretch.in_old()], &values[stretch.in_new()]);
            match self.is_growth {
                true => terms.extend(new.iter().zip(old).map(|(new, old)| new.wrapping_sub(*old))),
                false => terms.extend_from_slice(new),
            }
        }
        let Some(sources) = self.source().map(|source| &before.terms[source]) else {
            pack(&terms, out);
            return (terms, Vec::new());
        };
        if let Guess::Equal(_) = self.guess {
            pack(&Vec::from_iter(terms.iter().zip(sources).map(|(term, source)| term.wrapping_sub(*source))), out);
            return (terms, Vec::new());
        }
        let (mut factors, mut misses, mut changes) = (before.paired_factors(), terms.clone(), sources.clone());
        for ((factor, term), source) in factors.iter_mut().zip(&mut misses).zip(&mut changes) {
            let [miss, change] = miss_and_change(*term, *source, *factor);
            (*factor, *term, *source) = (factor.wrapping_add(change), miss, change);
        }
        pack(&misses, out);
        pack(&changes, out);
        (terms, before.spread(&factors))
    }

    /// Undoes [`Recipe::encode`], and gives the values first.
    pub fn decode(self, before: &Before<'_>, bytes: &mut &[u8]) -> Result<(Vec<i64>, Terms, Factors), Error> {
        let pairing = before.pairing;
        let added = take_integers(bytes, pairing.new_rows() - pairing.paired())?;
        let (mut terms, mut factors) = (take_integers(bytes, pairing.paired())?, Vec::new());
        match (self.guess, self.source().map_or(&[][..], |source| &before.terms[source])) {
            (Guess::Zero, _) => {}
            (_, sources) if sources.len() != terms.len() => return Err(Error::Invalid),
            (Guess::Equal(_), sources) => terms.iter_mut().zip(sources).for_each(|(it, by)| *it = it.wrapping_add(*by)),
            (Guess::Multiple(_), sources) => {
                let (mut paired, changes) = (before.paired_factors(), take_integers(bytes, terms.len())?);
                for (((term, source), factor), change) in terms.iter_mut().zip(sources).zip(&mut paired).zip(&changes) {
                    *factor = factor.wrapping_add(*change);
                    *term = term.wrapping_add(source.wrapping_mul(*factor));
                }
                factors = before.spread(&paired);
            }
        }
        let mut values = Vec::with_capacity(pairing.new_rows());
        for (rows, stretch) in pairing.pieces() {
            let (old, terms) = (&before.values[stretch.in_old()], &terms[stretch.pairs()]);
            values.extend_from_slice(&added[rows]);
            match self.is_growth {
                true => values.extend(old.iter().zip(terms).map(|(old, term)| old.wrapping_add(*term))),
                false => values.extend_from_slice(terms),
            }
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

    /// From a factor for each pair to one for each row.
    fn spread(&self, paired: &[i64]) -> Factors {
        let mut factors = Vec::with_capacity(self.pairing.new_rows());
        for (added, stretch) in self.pairing.pieces() {
            factors.resize(factors.len() + added.len(), 0);
            factors.extend_from_slice(&paired[stretch.pairs()]);
        }
        factors
    }
}

/// What to store for a `term` that is guessed to be `source` times `factor`. The factor changes only if that leaves no miss.
#[inline(always)]
fn miss_and_change(term: i64, source: i64, factor: i64) -> [i64; 2] {
    let miss = term.wrapping_sub(source.wrapping_mul(factor));
    if miss != 0 && term.checked_rem(source) == Some(0) { [0, (term / source).wrapping_sub(factor)] } else { [miss, 0] }
}
