//! Turns the records of a source with a primary key into changes. Each key has one entry: its row.

use super::Step;
use crate::changes::{Changes, Net};
use crate::rows;

pub(super) fn apply(key: &[usize], records: &Changes, Step { entries, types, .. }: Step) -> Changes {
    let keys = rows::encode(&Vec::from_iter(key.iter().map(|&column| records.columns[column].clone())), records.len());
    let mut net = Net::default();
    for ((key, row), &weight) in keys.iter().zip(records.encode()).zip(&records.weights) {
        entries.get(key, &[]).into_iter().for_each(|old| net.add(old, -1));
        let new = (weight > 0).then_some(row);
        entries.set(key, &[], new.as_ref());
        new.into_iter().for_each(|new| net.add(new, 1));
    }
    net.finish(types)
}
