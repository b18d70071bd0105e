//! `GROUP BY`. A group that changes gives up its old row and gets a new one.
//!
//! A group has one entry: the number of its rows, each call's total, and the heads of its bags. A call has a bag of its
//! values if it is `DISTINCT`, or if it is a `min` or `max` that must find the runner-up when its winner is deleted.

use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use weir_dialect::{Formula, Result, SqlState};
use weir_runtime::faults::planted;

use super::Step;
use super::partials::{Partials, group_of};
use super::total::Total;
use crate::bag::Bag;
use crate::entries::Entries;
use crate::failures::Failure;
use crate::net::Change;
use crate::rows::{self, put_integer, take_integer, take_wide};

#[derive(Serialize, Deserialize)]
pub(crate) struct Aggregate {
    /// The keys, and then one argument for each call.
    pub values: Vec<Formula>,
    pub calls: Vec<Call>,
}

/// It ignores `NULL`s.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Call {
    pub function: Function,
    /// Whether it has a bag. For a count, a sum or an average, that means that equal values count once.
    pub keeps_values: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Function {
    Count,
    /// 1 if there is any value, and else 0.
    CountToOne,
    Sum,
    Average,
    Least,
    Greatest,
    /// The value of a subquery, which fails if its group has several rows.
    Only,
}

impl Function {
    pub fn picks(self) -> bool {
        matches!(self, Self::Least | Self::Greatest | Self::Only)
    }
}

/// One group's entry, decoded.
#[derive(Default)]
struct Group<'a> {
    key: &'a [u8],
    rows: i64,
    totals: Vec<Total>,
    /// For each call, if any keeps its values.
    bags: Vec<Bag<'a>>,
}

impl Aggregate {
    pub fn keys(&self) -> &[Formula] {
        &self.values[..self.values.len() - self.calls.len()]
    }

    pub fn arguments(&self) -> &[Formula] {
        &self.values[self.keys().len()..]
    }

    pub(super) fn empty_totals(&self) -> impl Iterator<Item = Total> {
        self.calls.iter().zip(self.arguments()).map(|(call, argument)| Total::new(call.function, argument.data_type()))
    }

    pub(super) fn apply(&self, partials: Partials, step: &mut Step) {
        let (sorted, calls, batch_rows) = (partials.values.sorted(), self.calls.len(), step.output.batch_rows);
        let mut values = sorted.chunk_by(|a, b| a.key == b.key).peekable();
        let (mut group, mut old, mut new, mut bytes) = (Group::default(), Vec::new(), Vec::new(), Vec::new());
        for first in (0..partials.rows.len()).step_by(batch_rows) {
            let numbers = first..partials.rows.len().min(first + batch_rows);
            let stored = step.get_each(numbers.clone().map(|number| partials.keys.rows.get(number)));
            for changes in values.clone().take_while(|changes| numbers.contains(&group_of(changes[0].key))) {
                let number = group_of(changes[0].key);
                self.load(partials.keys.rows.get(number), stored[number - first].as_deref(), &mut group);
                self.announce(&mut group, changes, step.entries);
            }
            for (number, stored) in numbers.zip(stored) {
                self.load(partials.keys.rows.get(number), stored.as_deref(), &mut group);
                let before = stored.as_ref().and_then(|_| self.finish(&group, step.output.types, &mut old));
                group.rows += partials.rows[number];
                bytes.clear();
                partials.totals[number * calls..][..calls].iter().for_each(|total| total.put(&mut bytes));
                self.merge(&mut group, &mut &bytes[..]);
                if let Some(changes) = values.next_if(|changes| group_of(changes[0].key) == number) {
                    self.change_values(&mut group, changes, step.entries);
                }
                let entry = self.encode(&group, &mut bytes);
                if entry != stored.as_deref() {
                    step.entries.set(group.key, &[], entry);
                }
                let after = self.finish(&group, step.output.types, &mut new);
                if before != after {
                    self.emit(group.key, before, -1, step);
                    self.emit(group.key, after, 1, step);
                }
            }
        }
    }

    pub(super) fn restate(&self, keys: &[Vec<u8>], step: &mut Step) {
        let (mut group, mut row) = (Group::default(), Vec::new());
        for (key, stored) in keys.iter().zip(step.get_each(keys.iter().map(Vec::as_slice))) {
            self.load(key, stored.as_deref(), &mut group);
            self.emit(key, stored.and_then(|_| self.finish(&group, step.output.types, &mut row)), 1, step);
        }
    }

    fn load<'a>(&self, key: &'a [u8], mut stored: Option<&[u8]>, group: &mut Group<'a>) {
        (group.key, group.rows) = (key, stored.as_mut().map_or(0, take_integer));
        group.totals.clear();
        group.totals.extend(self.empty_totals());
        stored.iter_mut().for_each(|rest| self.merge(group, rest));
        group.bags.clear();
        if self.calls.iter().any(|call| call.keeps_values) {
            group.bags.extend(self.calls.iter().enumerate().map(|(number, call)| match &mut stored {
                Some(rest) if call.keeps_values => Bag::take_head(key, number as u8, rest),
                _ => Bag::empty(key, number as u8),
            }));
        }
    }

    fn merge(&self, group: &mut Group, totals: &mut &[u8]) {
        group.totals.iter_mut().zip(&self.calls).for_each(|(total, call)| total.merge(totals, call.function));
    }

    /// `None` if the group needs no entry. Without keys there is one group, even if it has no rows.
    fn encode<'b>(&self, group: &Group, bytes: &'b mut Vec<u8>) -> Option<&'b [u8]> {
        bytes.clear();
        put_integer(bytes, group.rows);
        group.totals.iter().for_each(|total| total.put(bytes));
        group
            .bags
            .iter()
            .zip(&self.calls)
            .filter(|(_, call)| call.keeps_values)
            .for_each(|(bag, _)| bag.put_head(bytes));
        let is_empty =
            group.rows == 0 && group.totals.iter().all(Total::is_empty) && group.bags.iter().all(Bag::is_empty);
        (!is_empty || group.key.is_empty()).then_some(&bytes[..])
    }

    fn announce(&self, group: &mut Group, changes: &[Change], entries: &mut dyn Entries) {
        for Change { item, .. } in changes {
            let (number, value) = (usize::from(item[0]), &item[1..]);
            group.bags[number].will_update(value, entries);
            if group.totals[number].best().is_some_and(|best| best == value) {
                group.bags[number].will_read(self.calls[number].function == Function::Greatest, 8, entries);
            }
        }
    }

    fn change_values(&self, group: &mut Group, changes: &[Change], entries: &mut dyn Entries) {
        for changes in changes.chunk_by(|a, b| a.item[0] == b.item[0]) {
            let number = usize::from(changes[0].item[0]);
            let (function, total, bag) =
                (self.calls[number].function, &mut group.totals[number], &mut group.bags[number]);
            let mut has_lost_best = false;
            for &Change { item, weight, .. } in changes {
                let (value, before) = (&item[1..], bag.add(&item[1..], weight, entries));
                let gained = i64::from(before + weight != 0) - i64::from(before != 0);
                match function {
                    Function::Count | Function::CountToOne => total.count += gained,
                    Function::Sum | Function::Average => total.add_units(take_wide(&mut &*value), gained),
                    _ if gained < 0 => has_lost_best |= total.best().is_some_and(|best| best == value),
                    _ => total.offer(value, function),
                }
            }
            if let Some(best) = total.best().filter(|_| has_lost_best && !planted("views-deleted-extreme-stays")) {
                *best = bag.outermost(function == Function::Greatest, entries).unwrap_or_default();
            }
        }
    }

    /// The group's row, if it has one.
    fn finish<'b>(&self, group: &Group, types: &[DataType], row: &'b mut Vec<u8>) -> Option<Result<&'b [u8]>> {
        if group.rows == 0 && !group.key.is_empty() {
            return None;
        }
        group.key.clone_into(row);
        let mut calls = self.calls.iter().zip(self.arguments()).zip(&group.totals).zip(&types[self.keys().len()..]);
        let outcome = calls.try_for_each(|(((call, argument), total), result)| match call.function {
            Function::Only if group.rows > 1 => {
                Err(SqlState::TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression"))
            }
            function => total.finish(function, argument.data_type(), result, row),
        });
        Some(outcome.map(|()| &row[..]))
    }

    fn emit(&self, key: &[u8], row: Option<Result<&[u8]>>, weight: i64, step: &mut Step) {
        match row {
            Some(Ok(row)) => step.output.push(&[row], weight),
            Some(Err(error)) => {
                let keys = rows::decode(vec![key], &step.output.types[..self.keys().len()]);
                step.failures.push((Failure::new(error, &keys, 0), weight));
            }
            None => {}
        }
    }
}
