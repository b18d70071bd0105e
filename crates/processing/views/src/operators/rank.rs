//! The first few rows of each partition, with their numbers. It also does `ORDER BY … LIMIT`, as one partition.
//!
//! A partition is a bag. An item is a row's sort key and then the row, so ties are broken the same way whatever the order
//! of arrival.

use datafusion::arrow::compute::SortOptions;
use serde::{Deserialize, Serialize};
use weir_dialect::Formula;
use weir_runtime::faults::planted;

use super::Step;
use super::output::BATCH_BYTES;
use crate::bag::{Bag, Cursor};
use crate::changes::Changes;
use crate::expressions::Piece;
use crate::net::Net;
use crate::rows::{Rows, put_integer};

/// Adds a column with each row's number, and leaves out the rows whose number is above `most`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rank {
    /// What it partitions by, and then what it sorts by.
    pub keys: Vec<Formula>,
    /// For each of the latter, whether it descends, and whether `NULL`s come first.
    pub order: Vec<(bool, bool)>,
    pub numbering: Numbering,
    pub most: i64,
    /// No row is ever deleted, so only the first ones are kept.
    pub input_only_adds: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Numbering {
    RowNumber,
    Rank,
    DenseRank,
}

/// Numbers items that come in order.
#[derive(Default)]
struct Counter {
    rows: i64,
    rank: i64,
    sort_key: Vec<u8>,
}

impl Counter {
    /// The number of the item's first copy.
    fn next(&mut self, numbering: Numbering, item: &[u8], copies: i64) -> i64 {
        let (sort_key, _) = split_sorted(item);
        self.rank = match numbering {
            Numbering::Rank | Numbering::DenseRank if self.rows > 0 && self.sort_key == sort_key => self.rank,
            Numbering::DenseRank => self.rank + 1,
            Numbering::Rank | Numbering::RowNumber => self.rows + 1,
        };
        sort_key.clone_into(&mut self.sort_key);
        self.rows += copies;
        self.rank
    }
}

impl Rank {
    pub fn partition(&self) -> &[Formula] {
        &self.keys[..self.keys.len() - self.order.len()]
    }

    pub(super) fn route(&self, input: &Changes, (sound, values): Piece, net: &mut Net) {
        let (partition, sorted_by) = values.columns.split_at(self.partition().len());
        let order =
            Vec::from_iter(self.order.iter().map(|&(descending, nulls_first)| SortOptions { descending, nulls_first }));
        let (keys, sort_keys) =
            (Rows::encode(partition, values.len()), Rows::sort_keys(sorted_by, &order, values.len()));
        let rows = input.encode();
        for (at, row) in sound.into_iter().enumerate() {
            add_sorted(net, keys.get(at), sort_keys.get(at), rows.get(row), values.weights[at]);
        }
    }

    pub(super) fn apply(&self, net: &Net, step: &mut Step) {
        let (changes, mut shown) = (net.sorted(), Net::default());
        for partitions in Vec::from_iter(changes.chunk_by(|a, b| a.key == b.key)).chunks(step.output.batch_rows) {
            let bags = Bag::load(partitions.iter().map(|changes| changes[0].key), step.entries);
            for (changes, [bag]) in partitions.iter().zip(&bags) {
                bag.will_read(false, self.first_page(), step.entries);
                changes.iter().for_each(|change| bag.will_update(change.item, step.entries));
            }
            for (changes, [mut bag]) in partitions.iter().zip(bags) {
                self.show(&mut bag, -1, &mut shown, step);
                let mut counter = Counter::default();
                for change in *changes {
                    if self.input_only_adds && counter.next(self.numbering, change.item, change.weight) > self.most {
                        break;
                    }
                    bag.add(change.item, change.weight, step.entries);
                }
                self.show(&mut bag, 1, &mut shown, step);
                bag.save(step.entries);
            }
        }
        flush(&mut shown, step);
    }

    pub(super) fn restate(&self, keys: &[Vec<u8>], step: &mut Step) {
        let (bags, mut shown) = (Bag::load(keys.iter().map(Vec::as_slice), step.entries), Net::default());
        bags.iter().for_each(|[bag]| bag.will_read(false, self.first_page(), step.entries));
        bags.into_iter().for_each(|[mut bag]| self.show(&mut bag, 1, &mut shown, step));
        flush(&mut shown, step);
    }

    /// Adds a partition's first rows to `shown`, or takes them away. Drops those that can never be among the first again.
    fn show(&self, bag: &mut Bag, sign: i64, shown: &mut Net, step: &mut Step) {
        let (mut cursor, mut counter, mut encoded) = (Cursor::new(self.first_page()), Counter::default(), Vec::new());
        let forgets = self.input_only_adds || planted("views-rank-forgets-runners-up");
        while let Some(page) = bag.next_page(&mut cursor, step.entries) {
            for (item, copies) in page.iter().map(|(item, held)| (item, held.copies)).filter(|(_, copies)| *copies > 0)
            {
                let (numbers, each) = match (counter.next(self.numbering, item, copies), self.numbering) {
                    (rank, _) if rank > self.most && forgets => {
                        bag.add(item, -copies, step.entries);
                        continue;
                    }
                    (rank, _) if rank > self.most => return,
                    (rank, Numbering::RowNumber) => (rank..=counter.rows.min(self.most), 1),
                    (rank, _) => (rank..=rank, copies),
                };
                for number in numbers {
                    encoded.clear();
                    put_integer(&mut encoded, number);
                    shown.add(&[], &[split_sorted(item).1, &encoded], sign * each);
                    if shown.bytes() > 4 * BATCH_BYTES {
                        flush(shown, step);
                    }
                }
            }
        }
    }

    fn first_page(&self) -> usize {
        self.most.min(255) as usize + 1
    }
}

fn flush(shown: &mut Net, step: &mut Step) {
    std::mem::take(shown).iter().for_each(|change| step.output.push(&[change.item], change.weight));
}

pub(super) fn add_sorted(net: &mut Net, key: &[u8], sort_key: &[u8], row: &[u8], weight: i64) {
    net.add(key, &[sort_key, row, &(sort_key.len() as u32).to_be_bytes()], weight);
}

/// The sort key and the row of an item that [`add_sorted`] made.
pub(super) fn split_sorted(item: &[u8]) -> (&[u8], &[u8]) {
    let (both, length) = item.split_last_chunk().expect("it ends with the length of its sort key");
    both.split_at(u32::from_be_bytes(*length) as usize)
}
