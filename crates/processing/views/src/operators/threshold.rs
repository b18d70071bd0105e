//! `WHERE value > (SELECT …)`. When the subquery's value moves, only the rows that it passes are read.
//!
//! It has one key. Each row has an entry, and those are in the order of their values. A bag has the subquery's value as a
//! *cut*: a name that lies between the rows that pass and those that do not. Within an epoch there may be several cuts.

use std::ops::Bound::{Excluded, Included};

use serde::{Deserialize, Serialize};
use weir_dialect::Formula;

use super::Step;
use super::rank::{add_sorted, split_sorted};
use crate::bag::{Bag, Cursor};
use crate::changes::Changes;
use crate::expressions::Piece;
use crate::net::Net;
use crate::rows::{AFTER_ALL, put_integer, take_integer};

/// The first byte of the names of rows. The bag has the tag 0.
const ROWS: u8 = 1;

/// Gives the rows of its first input whose value lies beyond that of its second input's only row.
#[derive(Serialize, Deserialize)]
pub(crate) struct Threshold {
    pub values: Box<[Formula; 2]>,
    pub passes_above: bool,
    pub passes_equal: bool,
}

impl Threshold {
    pub(super) fn route(&self, side: usize, input: &Changes, (sound, values): Piece, net: &mut Net) {
        let (sort_keys, rows) = (values.encode(), input.encode());
        let after_equal: &[u8] = if self.passes_above == self.passes_equal { &[] } else { &[AFTER_ALL] };
        for (at, row) in sound.into_iter().enumerate().filter(|(at, _)| !values.has_null(*at)) {
            match side {
                0 => add_sorted(net, &[], sort_keys.get(at), rows.get(row), values.weights[at]),
                _ => net.add(&[], &[&[ROWS], sort_keys.get(at), after_equal], values.weights[at]),
            }
        }
    }

    pub(super) fn apply(&self, nets: &[Net; 2], step: &mut Step) {
        let [rows, moves] = nets.each_ref().map(Net::sorted);
        if rows.is_empty() && moves.is_empty() {
            return;
        }
        let mut bag = bag_of_cuts(step);
        moves.iter().for_each(|cut| _ = bag.add(cut.item, cut.weight, step.entries));
        bag.save(step.entries);
        self.sweep(&Vec::from_iter(moves.iter().map(|cut| (cut.item.into(), cut.weight))), step);

        let (cuts, mut value) = (read_cuts(&bag, step), Vec::new());
        for changes in rows.chunks(step.output.batch_rows) {
            let names = Vec::from_iter(changes.iter().map(|change| [&[ROWS], change.item].concat()));
            names.iter().for_each(|name| step.entries.will_get(&[], name));
            for (change, name) in changes.iter().zip(names) {
                let copies = step.entries.get(&[], &name).map_or(0, |it| take_integer(&mut &it[..])) + change.weight;
                value.clear();
                put_integer(&mut value, copies);
                step.entries.set(&[], &name, Some(&value[..]).filter(|_| copies != 0));
                step.output.push(&[split_sorted(change.item).1], change.weight * self.passed(&name, &cuts));
            }
        }
    }

    pub(super) fn restate(&self, step: &mut Step) {
        self.sweep(&read_cuts(&bag_of_cuts(step), step), step);
    }

    /// The weights of the cuts that let the entry `name` pass, added up.
    fn passed(&self, name: &[u8], cuts: &[(Vec<u8>, i64)]) -> i64 {
        cuts.iter().filter(|(cut, _)| (name >= &cut[..]) == self.passes_above).map(|(_, weight)| weight).sum()
    }

    /// Emits the rows that these ascending `cuts` let pass. Where their weights cancel, it reads nothing.
    fn sweep(&self, cuts: &[(Vec<u8>, i64)], step: &mut Step) {
        let inner = cuts.iter().map(|(cut, _)| &cut[..]);
        for &[start, end] in
            Vec::from_iter([&[ROWS][..]].into_iter().chain(inner).chain([&[ROWS + 1][..]])).array_windows()
        {
            let (weight, most) = (self.passed(start, cuts), step.output.batch_rows);
            let mut next = Some(start.to_vec()).filter(|_| weight != 0);
            while let Some(start) = next {
                let found = step.entries.scan(&[], (Included(&start), Excluded(end)), false, most);
                for (name, copies) in &found {
                    step.output.push(&[split_sorted(&name[1..]).1], weight * take_integer(&mut &copies[..]));
                }
                next = found.get(most - 1).map(|(last, _)| [last, &[0][..]].concat());
            }
        }
    }
}

fn bag_of_cuts(step: &mut Step) -> Bag<'static> {
    let [bag] = Bag::load([&[][..]].into_iter(), step.entries).remove(0);
    bag
}

fn read_cuts(bag: &Bag, step: &mut Step) -> Vec<(Vec<u8>, i64)> {
    let (mut cursor, mut cuts) = (Cursor::new(8), Vec::new());
    while let Some(page) = bag.next_page(&mut cursor, step.entries) {
        cuts.extend(page.iter().map(|(cut, held)| (cut.to_vec(), held.copies)));
    }
    cuts
}
