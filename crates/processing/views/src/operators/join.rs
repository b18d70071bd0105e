//! Inner and outer joins on equal keys, with any further condition. Each key has a bag of rows for each side.
//!
//! One side's changes meet the other side's rows as they were, and then the other side's changes meet the first side's
//! rows as they are now. So a pair whose two rows arrive together appears once.
//!
//! It holds a batch of changes, a batch of their partners and a batch of pairs at a time, however many rows a key has.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_dialect::Formula;
use weir_runtime::faults::planted;

use super::Step;
use crate::bag::{Bag, Cursor, Held};
use crate::changes::Changes;
use crate::expressions::{Piece, select};
use crate::net::{Change, Net};
use crate::rows::{AFTER_ALL, NULL, Rows};

/// So many rows of each large bag are read ahead.
const FIRST_PAGE: usize = 128;

/// Each pair of fields has the left side's first.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub keys: [Vec<Formula>; 2],
    /// Over the columns of both sides.
    pub condition: Option<Formula>,
    /// Whether a row without a match appears, padded with `NULL`s.
    pub pads: [bool; 2],
    pub nulls_match: bool,
    /// The number of columns.
    pub widths: [usize; 2],
}

/// A batch of one side's changes, on its way past the other side's rows.
struct Meeting<'a> {
    join: &'a Join,
    side: usize,
    changes: &'a [Change<'a>],
    /// For each change, how many rows it has matched.
    matches: Vec<i64>,
    partner_rows: Rows,
    partners: Vec<Partner>,
}

struct Partner {
    /// The number of its key in the batch, and the changes that have this key.
    key: usize,
    changes: Range<usize>,
    copies: i64,
    gained_matches: i64,
}

impl Join {
    pub(super) fn route(&self, side: usize, input: &Changes, (sound, values): Piece, net: &mut Net) {
        let (keys, rows) = (values.encode(), input.encode());
        for (at, row) in sound.into_iter().map(|row| rows.get(row)).enumerate() {
            if self.nulls_match || !values.has_null(at) {
                net.add(keys.get(at), &[row], values.weights[at]);
            } else if self.pads[side] {
                // The other side has no such key, and rows with a NULL spread over all workers.
                let [.., a, b, c] = SipHasher13::new().hash(row).to_be_bytes();
                net.add(&[AFTER_ALL, side as u8, a, b, c], &[row], values.weights[at]);
            }
        }
    }

    pub(super) fn apply(&self, nets: &[Net; 2], step: &mut Step) {
        // The padded side goes last, so that a row which arrives with its match is never padded.
        for side in if self.pads[0] { [1, 0] } else { [0, 1] } {
            for changes in nets[side].sorted().chunks(step.output.batch_rows) {
                self.meet(side, changes, step);
            }
        }
    }

    fn meet(&self, side: usize, changes: &[Change], step: &mut Step) {
        let (by_key, other) = (Vec::from_iter(changes.chunk_by(|a, b| a.key == b.key)), 1 - side);
        let mut bags = Bag::load::<2>(by_key.iter().map(|changes| changes[0].key), step.entries);
        for (changes, bags) in by_key.iter().zip(&bags) {
            bags[other].will_read(false, FIRST_PAGE, step.entries);
            changes.iter().for_each(|change| bags[side].will_update(change.item, step.entries));
        }
        let (mut meeting, mut range) = (Meeting::new(self, side, changes), 0..0);
        for (key, changes) in by_key.iter().enumerate() {
            range = range.end..range.end + changes.len();
            meeting.read_partners(key, range.clone(), &mut bags, step);
        }
        meeting.settle(&mut bags, step);

        let mut counts = meeting.matches.into_iter();
        for (changes, bags) in by_key.iter().zip(&mut bags) {
            for (change, matches) in changes.iter().zip(&mut counts) {
                let matches = if self.pads[side] { matches } else { 0 };
                let changed = |held: Held| Held { copies: held.copies + change.weight, matches };
                self.pad(side, change.item, bags[side].update(change.item, changed, step.entries), step);
            }
            bags.iter().for_each(|bag| bag.save(step.entries));
        }
    }

    pub(super) fn restate(&self, keys: &[Vec<u8>], step: &mut Step) {
        let bags = Bag::load::<2>(keys.iter().map(Vec::as_slice), step.entries);
        bags.iter().flatten().for_each(|bag| bag.will_read(false, FIRST_PAGE, step.entries));
        let mut pairs = Pairs::default();
        for (side, bags) in bags.iter().flat_map(|bags| [(0, bags), (1, bags)]).filter(|it| it.0 == 0 || self.pads[1]) {
            let mut cursor = Cursor::new(FIRST_PAGE);
            while let Some(page) = bags[side].next_page(&mut cursor, step.entries) {
                page.iter().for_each(|(row, held)| self.pad(side, row, [Held::default(), held], step));
                let mut cursor = Cursor::new(FIRST_PAGE);
                while side == 0
                    && let Some(partners) = bags[1].next_page(&mut cursor, step.entries)
                {
                    for (left, right) in page.iter().flat_map(|left| partners.iter().map(move |right| (left, right))) {
                        pairs.push([left.0, right.0], left.1.copies * right.1.copies, (0, 0));
                        if step.output.fills_batch(&pairs.rows) {
                            self.emit(&mut pairs, step, |_| {});
                        }
                    }
                }
            }
        }
        self.emit(&mut pairs, step, |_| {});
    }

    /// Emits the pairs that meet the condition, and tells `matched` where each came from.
    fn emit(&self, pairs: &mut Pairs, step: &mut Step, matched: impl FnMut((usize, usize))) {
        let batch = Changes::from_rows(pairs.rows.iter().zip(pairs.weights.drain(..)), step.output.types);
        let passed = match &self.condition {
            Some(condition) => select(condition, &batch, step.failures),
            None => (0..batch.len()).collect(),
        };
        passed.iter().map(|&pair| pairs.origins[pair]).for_each(matched);
        step.output.push_batch(batch.take(&passed));
        pairs.rows.clear();
        pairs.origins.clear();
    }

    /// Emits the padded rows that come or go with a change of what is held of `row`.
    fn pad(&self, side: usize, row: &[u8], held: [Held; 2], step: &mut Step) {
        let [before, after] = held.map(|held| if held.matches == 0 { held.copies } else { 0 });
        if self.pads[side] && before != after {
            step.output.push(&left_first(side, row, &vec![NULL; self.widths[1 - side]]), after - before);
        }
    }
}

#[derive(Default)]
struct Pairs {
    rows: Rows,
    weights: Vec<i64>,
    /// Each one's change and partner.
    origins: Vec<(usize, usize)>,
}

impl Pairs {
    fn push(&mut self, sides: [&[u8]; 2], weight: i64, origin: (usize, usize)) {
        self.rows.push(&sides);
        self.weights.push(weight);
        self.origins.push(origin);
    }
}

impl<'a> Meeting<'a> {
    fn new(join: &'a Join, side: usize, changes: &'a [Change<'a>]) -> Self {
        let matches = vec![0; changes.len()];
        Self { join, side, changes, matches, partner_rows: Rows::default(), partners: Vec::new() }
    }

    fn read_partners(&mut self, key: usize, changes: Range<usize>, bags: &mut [[Bag; 2]], step: &mut Step) {
        let mut cursor = Cursor::new(FIRST_PAGE);
        while let Some(page) = bags[key][1 - self.side].next_page(&mut cursor, step.entries) {
            for (row, Held { copies, .. }) in page.iter() {
                self.partner_rows.push(&[row]);
                self.partners.push(Partner { key, changes: changes.clone(), copies, gained_matches: 0 });
            }
            if step.output.fills_batch(&self.partner_rows) {
                self.settle(bags, step);
            }
        }
    }

    /// Pairs the partners that it holds with their changes, notes their new matches, and forgets them.
    fn settle(&mut self, bags: &mut [[Bag; 2]], step: &mut Step) {
        let (mut pairs, other) = (Pairs::default(), 1 - self.side);
        let ignores_copies = planted("views-join-ignores-copies");
        for partner in 0..self.partners.len() {
            let copies = if ignores_copies { 1 } else { self.partners[partner].copies };
            for change in self.partners[partner].changes.clone() {
                let Change { item, weight, .. } = self.changes[change];
                pairs.push(
                    left_first(self.side, item, self.partner_rows.get(partner)),
                    weight * copies,
                    (change, partner),
                );
                if step.output.fills_batch(&pairs.rows) {
                    self.emit(&mut pairs, step);
                }
            }
        }
        self.emit(&mut pairs, step);
        for (Partner { key, gained_matches, .. }, row) in self.partners.drain(..).zip(self.partner_rows.iter()) {
            if self.join.pads[other] && gained_matches != 0 && !planted("views-padded-row-stays") {
                let changed = |held: Held| Held { matches: held.matches + gained_matches, ..held };
                self.join.pad(other, row, bags[key][other].update(row, changed, step.entries), step);
            }
        }
        self.partner_rows.clear();
    }

    fn emit(&mut self, pairs: &mut Pairs, step: &mut Step) {
        self.join.emit(pairs, step, |(change, partner)| {
            self.matches[change] += self.partners[partner].copies;
            self.partners[partner].gained_matches += self.changes[change].weight;
        });
    }
}

fn left_first<'a>(side: usize, own: &'a [u8], other: &'a [u8]) -> [&'a [u8]; 2] {
    if side == 0 { [own, other] } else { [other, own] }
}
