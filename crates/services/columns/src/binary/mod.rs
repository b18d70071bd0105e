//! Cuts binary values into fields, with no schema: Protocol Buffers by their tags, and Avro and its like by what a few
//! values have in common.
//!
//! It is all guesswork, and a wrong guess only costs bytes. A field becomes a number only if printing that number gives
//! the same bytes, and a value that fits no guess stays whole.

pub(crate) mod field;
mod guess;
pub(crate) mod keys;

use self::field::Field;
use crate::cell::{Cell, REPEATED, VERBATIM, range};
use crate::splitter::Rows;
use crate::template::Template;
use crate::{FIRST_SLOT, HEADERS, KEYS};

/// The width of a row whose value is one token.
const WHOLE: usize = FIRST_SLOT + 1;
/// A guess is made from so many values.
const SAMPLES: usize = 32;
/// A shape must have so many records, and one in so many of those that are left.
const LEAST_RECORDS: usize = 3;
const RAREST_SHAPE: usize = 16;
/// It gives up after so many guesses that fit fewer.
const WRONG_GUESSES: usize = 4;

/// The fields of a value, each after a literal, which may be empty.
#[derive(Default)]
struct Schema {
    template: Template,
    fields: Vec<Field>,
}

/// What has become of the records whose values were one token.
#[derive(Default)]
pub(crate) struct Cut {
    pub shapes: Vec<Rows>,
    /// For each record, its place among those, unless it stays whole.
    pub places: Vec<Option<usize>>,
    /// In units of about a nanosecond.
    pub work: usize,
}

impl Cut {
    /// Sorts the `whole` rows into at most so many shapes and columns. Their texts are in `buffer`.
    pub fn of(whole: &[Cell], buffer: &[u8], most_shapes: usize, mut most_columns: usize) -> Cut {
        let (whole, _) = whole.as_chunks::<WHOLE>();
        let mut cut = Cut { places: vec![None; whole.len()], ..Cut::default() };
        // A key that repeats its whole value needs that value to stay one token.
        let may_be_cut = |&row: &usize| whole[row][FIRST_SLOT].kind == VERBATIM && whole[row][KEYS].kind != REPEATED;
        let mut left = Vec::from_iter((0..whole.len()).filter(may_be_cut));
        let (value, mut wrong_guesses) = (|row: usize| range(whole[row][FIRST_SLOT].content), 0);
        while left.len() >= LEAST_RECORDS && wrong_guesses < WRONG_GUESSES && cut.shapes.len() < most_shapes {
            let samples = Vec::from_iter(left.iter().take(SAMPLES).map(|&row| &buffer[value(row)]));
            cut.work += 8 * samples.iter().map(|sample| sample.len()).sum::<usize>();
            let schema = guess::schema_of_first(&samples, wrong_guesses == WRONG_GUESSES - 1);
            let schema = schema.filter(|it| FIRST_SLOT + it.fields.len() <= most_columns);
            let (mut cells, mut taken) = (Vec::new(), Vec::new());
            for (schema, &row) in schema.iter().flat_map(|schema| left.iter().map(move |row| (schema, row))) {
                let before = cells.len();
                cells.extend([whole[row][KEYS], whole[row][HEADERS]]);
                let fits = schema.cut(&buffer[..value(row).end], value(row).start, &mut cells).is_some();
                cut.work += 4 * (cells.len() - before);
                if fits { taken.push(row) } else { cells.truncate(before) }
            }
            match schema.filter(|_| taken.len() >= LEAST_RECORDS.max(left.len() / RAREST_SHAPE)) {
                Some(Schema { template, fields }) => {
                    taken.iter().for_each(|&row| cut.places[row] = Some(cut.shapes.len()));
                    left.retain(|&row| cut.places[row].is_none());
                    most_columns -= FIRST_SLOT + fields.len();
                    let key_slot = keys::link(&mut cells, &fields, buffer);
                    field::find_decimals(&mut cells, &fields, key_slot);
                    cut.shapes.push(Rows { template, key_slot, cells });
                }
                None => {
                    left.remove(0);
                    wrong_guesses += 1;
                }
            }
        }
        cut
    }

    /// Whether it has cut at least so many quarters of the records.
    pub fn covers(&self, quarters: usize) -> bool {
        !self.shapes.is_empty() && 4 * self.places.iter().flatten().count() >= quarters * self.places.len()
    }

    /// Whether it is surely better than whole values. Random bytes, or fixed fields, can pass for varints.
    pub fn is_sure(&self) -> bool {
        self.covers(3) && self.shapes.iter().all(|rows| rows.key_slot.is_some())
    }
}

impl Schema {
    /// Adds the cells of the value that runs from `at` to the end of `buffer`. It fails unless that has these very fields.
    #[inline(always)]
    fn cut(&self, buffer: &[u8], mut at: usize, cells: &mut Vec<Cell>) -> Option<()> {
        for (literal, field) in self.template.literals.iter().zip(&self.fields) {
            for byte in self.template.text_of(literal) {
                at = (buffer.get(at)? == byte).then_some(at + 1)?;
            }
            let cell;
            (cell, at) = field.read(buffer, at)?;
            cells.push(cell);
        }
        (at == buffer.len()).then_some(())
    }
}
