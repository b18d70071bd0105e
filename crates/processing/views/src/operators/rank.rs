//! The first few rows of each partition, with their numbers. It also does `ORDER BY … LIMIT`, as one partition.
//!
//! An entry's name is a row's sort key and then the row, so ties are broken the same way whatever the order of arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::array::UInt64Array;
use datafusion::arrow::compute::SortOptions;
use serde::{Deserialize, Serialize};

use super::Step;
use crate::changes::{Changes, Net};
use crate::entries::Entries;
use crate::expressions::Expressions;
use crate::rows;

/// Adds a column with each row's number, and leaves out the rows whose number is above `most`.
pub(crate) struct Rank {
    /// What it partitions by, and then what it sorts by.
    pub keys: Expressions,
    pub order: Vec<SortOptions>,
    pub numbering: Numbering,
    pub most: u64,
    pub input_only_adds: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Numbering {
    RowNumber,
    Rank,
    DenseRank,
}

#[derive(Serialize, Deserialize)]
struct Held {
    copies: i64,
    /// Where the row begins in the entry's name.
    sort_key_bytes: usize,
}

impl Rank {
    pub fn apply(&self, input: &Changes, Step { entries, failures, types }: Step) -> Changes {
        let input = input.netted();
        let (sound, keys) = self.keys.evaluate(&input, failures);
        let (partition, sorted_by) = keys.columns.split_at(keys.columns.len() - self.order.len());
        let mut sort_keys = vec![Vec::new(); keys.len()];
        sorted_by.iter().zip(&self.order).for_each(|(column, order)| rows::append(&mut sort_keys, column, *order));
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for (row, key) in rows::encode(partition, keys.len()).into_iter().enumerate() {
            partitions.entry(key).or_default().push(row);
        }

        let (encoded, mut net) = (input.take(&sound).encode(), Net::default());
        for (key, members) in &partitions {
            self.emit_first(entries, key, -1, &mut net);
            for &row in members {
                let name = [&sort_keys[row][..], &encoded[row]].concat();
                let copies = entries.get(key, &name).map_or(0, |held: Held| held.copies) + keys.weights[row];
                let held = Held { copies, sort_key_bytes: sort_keys[row].len() };
                entries.set(key, &name, Some(&held).filter(|_| copies != 0));
            }
            let shown = self.emit_first(entries, key, 1, &mut net);
            if self.input_only_adds {
                let losers = Vec::from_iter(entries.scan::<Held>(key, &[]).skip(shown).map(|(name, _)| name.to_vec()));
                losers.iter().for_each(|name| entries.set::<Held>(key, name, None));
            }
        }
        net.finish(types)
    }

    /// Adds a partition's first rows to `net`, or takes them away. Gives how many entries they come from.
    fn emit_first(&self, entries: &Entries, key: &[u8], sign: i64, net: &mut Net) -> usize {
        let (mut rows_before, mut rank, mut last_sort_key, mut shown) = (0, 0, None, 0);
        for (name, Held { copies, sort_key_bytes }) in entries.scan(key, &[]) {
            let (sort_key, row) = name.split_at(sort_key_bytes);
            let is_tie = last_sort_key.replace(sort_key) == Some(sort_key);
            rank = match self.numbering {
                Numbering::Rank | Numbering::DenseRank if is_tie => rank,
                Numbering::DenseRank => rank + 1,
                Numbering::Rank | Numbering::RowNumber => rows_before + 1,
            };
            if rank > self.most {
                break;
            }
            rows_before += u64::try_from(copies).expect("no more copies of a row are deleted than were inserted");
            let (numbers, each) = match self.numbering {
                Numbering::RowNumber => (rank..=rows_before.min(self.most), 1),
                Numbering::Rank | Numbering::DenseRank => (rank..=rank, copies),
            };
            let numbers = UInt64Array::from_iter_values(numbers);
            for number in rows::encode(&[Arc::new(numbers.clone())], numbers.len()) {
                net.add([row, &number].concat(), sign * each);
            }
            shown += 1;
        }
        shown
    }
}
