//! Puts one meter's (or tariff's) records of one epoch in order.
//!
//! Where they lie in several partitions, any interleaving is right. This finds one that explains the ledger's rejects,
//! if there is one. It always keeps each partition's order, so whatever the ledger claims, the order is lawful.

use std::collections::BTreeMap;

use crate::{Position, Reason, RejectRow};

/// What the ledger says it rejected in this epoch.
pub(crate) struct Claims(BTreeMap<Position, Reason>);

impl Claims {
    pub fn new(rejects: &[RejectRow]) -> Claims {
        Claims(rejects.iter().map(|row| (row.position, row.reason)).collect())
    }

    pub fn of(&self, position: Position) -> Option<Reason> {
        self.0.get(&position).copied()
    }
}

/// What one meter or tariff has accepted so far, of records of type `T`.
pub(crate) trait Memory<T> {
    fn reason_to_reject(&self, record: &T) -> Option<Reason>;
    fn accept(&mut self, record: &T);
    /// The time that `record` speaks of.
    fn time_of(record: &T) -> i64;
}

/// Accepts or rejects each of `records`, which are sorted by position.
pub(crate) fn judge<T, M: Memory<T>>(
    memory: &mut M,
    records: &[(Position, T)],
    claims: &Claims,
    rejects: &mut Vec<(Position, Reason)>,
) {
    let mut judge_one = |memory: &mut M, (position, record): &(Position, T)| match memory.reason_to_reject(record) {
        Some(reason) => rejects.push((*position, reason)),
        None => memory.accept(record),
    };
    if records.iter().all(|(position, _)| position.partition == records[0].0.partition) {
        return records.iter().for_each(|record| judge_one(memory, record));
    }
    let mut queues: Vec<_> = records.chunk_by(|a, b| a.0.partition == b.0.partition).collect();
    while !queues.is_empty() {
        let next = choose(memory, &queues, claims);
        judge_one(memory, &queues[next][0]);
        queues[next] = &queues[next][1..];
        queues.retain(|queue| !queue.is_empty());
    }
}

/// Of the heads that would now get the ledger's verdict, a reject goes first, because it changes nothing.
/// Then the oldest goes, because it makes no other reading too late.
fn choose<T, M: Memory<T>>(memory: &M, queues: &[&[(Position, T)]], claims: &Claims) -> usize {
    let agreeing = queues.iter().enumerate().filter_map(|(index, queue)| {
        let (position, record) = &queue[0];
        let verdict = memory.reason_to_reject(record);
        (verdict == claims.of(*position)).then(|| (verdict.is_none(), M::time_of(record), index))
    });
    agreeing.min().map_or(0, |(_, _, index)| index)
}
