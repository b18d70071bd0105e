//! Inner and outer joins on equal keys, with any further condition.
//!
//! The left side's changes meet the right side's rows as they were, and then the right side's changes meet the left
//! side's rows as they are now. So a pair whose two rows arrive in one epoch appears once.

use std::collections::BTreeMap;

use datafusion::arrow::array::{Array, new_null_array};
use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use super::Step;
use crate::changes::{Changes, Net};
use crate::expressions::Expressions;
use crate::rows;

/// Each pair of fields has the left side's first.
pub(crate) struct Join {
    pub keys: [Expressions; 2],
    /// Over the columns of both sides.
    pub condition: Option<Expressions>,
    /// Whether a row without a match appears, padded with `NULL`s.
    pub pads: [bool; 2],
    pub nulls_match: bool,
}

/// The entry of a row. Its name is the side, and then the row.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Held {
    copies: i64,
    /// How many rows of the other side it matches. It is only counted for a side that is padded.
    matches: i64,
}

impl Held {
    fn padded_copies(self) -> i64 {
        if self.matches == 0 { self.copies } else { 0 }
    }
}

impl Join {
    pub fn apply(&self, inputs: [&Changes; 2], mut step: Step) -> Changes {
        let types = inputs.map(Changes::types);
        let mut padded = [Net::default(), Net::default()];
        let [left, right] = [0, 1].map(|side| self.meet(side, &inputs[side].netted(), &types, &mut padded, &mut step));
        let [lone_left, lone_right] = padded;
        let [lone_left, lone_right] = [(0, lone_left), (1, lone_right)].map(|(side, rows)| {
            let rows = rows.finish(&types[side]);
            let nulls = types[1 - side].iter().map(|kind| new_null_array(kind, rows.len())).collect();
            Changes { columns: left_first(side, rows.columns, nulls), weights: rows.weights }
        });
        Changes::concat(&[&left, &right, &lone_left, &lone_right])
    }

    /// Gives the pairs that `changes` of one side make or unmake, and notes the padded rows that come and go.
    fn meet(
        &self,
        side: usize,
        changes: &Changes,
        types: &[Vec<DataType>; 2],
        padded: &mut [Net; 2],
        Step { entries, failures, .. }: &mut Step,
    ) -> Changes {
        let other = 1 - side;
        let (sound, key_values) = self.keys[side].evaluate(changes, failures);
        let (changes, keys) = (changes.take(&sound), key_values.encode());
        let can_match = |row| self.nulls_match || key_values.columns.iter().all(|column| column.is_valid(row));

        let mut candidates = Vec::new();
        for row in (0..changes.len()).filter(|&row| can_match(row)) {
            let found = entries.scan::<Held>(&keys[row], &[other as u8]);
            candidates.extend(found.map(|(partner, held)| (row, partner.to_vec(), held.copies)));
        }
        let own = changes.take(&Vec::from_iter(candidates.iter().map(|(row, ..)| *row)));
        let partners = rows::decode(candidates.iter().map(|(_, partner, _)| &partner[..]), &types[other]);
        let weights = own.weights.iter().zip(&candidates).map(|(weight, (.., copies))| weight * copies).collect();
        let pairs = Changes { columns: left_first(side, own.columns, partners), weights };
        let passed =
            self.condition.as_ref().map_or_else(|| (0..pairs.len()).collect(), |it| it.select(&pairs, failures));

        let (mut own_matches, mut gained_matches) = (vec![0; changes.len()], BTreeMap::<_, i64>::new());
        for (row, partner, copies) in passed.iter().map(|&pair| &candidates[pair]) {
            own_matches[*row] += copies;
            if self.pads[other] {
                *gained_matches.entry((&keys[*row], partner)).or_default() += changes.weights[*row];
            }
        }
        let mut update = |side: usize, key: &[u8], row: &[u8], change: &dyn Fn(Held) -> Held| {
            let name = [&[side as u8], row].concat();
            let before = entries.get(key, &name).unwrap_or_default();
            let after = change(before);
            entries.set(key, &name, Some(&after).filter(|held| held.copies != 0));
            if self.pads[side] {
                padded[side].add(row.into(), after.padded_copies() - before.padded_copies());
            }
        };
        for ((key, partner), gained) in gained_matches {
            update(other, key, partner, &|held| Held { matches: held.matches + gained, ..held });
        }
        let (matchable, lone): (Vec<_>, Vec<_>) =
            changes.encode().into_iter().enumerate().partition(|it| can_match(it.0));
        for (row, bytes) in matchable {
            let matches = if self.pads[side] { own_matches[row] } else { 0 };
            update(side, &keys[row], &bytes, &|held| Held { copies: held.copies + changes.weights[row], matches });
        }
        if self.pads[side] {
            lone.into_iter().for_each(|(row, bytes)| padded[side].add(bytes, changes.weights[row]));
        }
        pairs.take(&passed)
    }
}

fn left_first<T: Clone>(side: usize, own: Vec<T>, other: Vec<T>) -> Vec<T> {
    if side == 0 { [own, other] } else { [other, own] }.concat()
}
