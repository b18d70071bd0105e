//! What some changes add to each group of an aggregate. Both a sender and a receiver gather these.

use std::slice::from_ref;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use weir_dialect::{Argument, Numeric};

use super::total::Total;
use super::{Aggregate, Function, Send};
use crate::changes::Changes;
use crate::net::{Distinct, Net};
use crate::rows::{Rows, put_integer, take_integer};

/// A message with a number of rows, and each call's total.
const TOTALS: u8 = 0;
/// One with a weight, a call's number and a value.
const VALUE: u8 = 1;

#[derive(Default)]
pub(super) struct Partials {
    pub keys: Distinct,
    /// For each group.
    pub rows: Vec<i64>,
    /// For each group and call. Those of calls that keep their values stay empty.
    pub totals: Vec<Total>,
    /// The values of those calls. A key is a group's number, and an item is the call's number and the value.
    pub values: Net,
    /// Roughly, what the totals have on the heap.
    heap_bytes: usize,
}

impl Partials {
    /// The number of the group of `key`.
    #[inline]
    pub fn group(&mut self, aggregate: &Aggregate, key: &[u8]) -> usize {
        let group = self.keys.number(key);
        if group == self.rows.len() {
            self.rows.push(0);
            self.totals.extend(aggregate.empty_totals());
        }
        group
    }

    pub fn add(&mut self, aggregate: &Aggregate, Changes { columns, weights }: Changes) {
        let (keys, arguments) = columns.split_at(aggregate.keys().len());
        let groups = Vec::from_iter(Rows::encode(keys, weights.len()).iter().map(|key| self.group(aggregate, key)));
        groups.iter().zip(&weights).for_each(|(&group, weight)| self.rows[group] += weight);
        for (number, (call, argument)) in aggregate.calls.iter().zip(arguments).enumerate() {
            let (nulls, place) = (argument.nulls(), |row: usize| groups[row] * arguments.len() + number);
            let rows = (0..weights.len()).filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row)));
            let (totals, encoded) = (&mut self.totals[..], || Rows::encode(from_ref(argument), weights.len()));
            let add = |row, units| totals[place(row)].add_units(units, weights[row]);
            match (call.function, argument.data_type()) {
                _ if call.keeps_values => {
                    let values = encoded();
                    for row in rows {
                        let group = (groups[row] as u32).to_be_bytes();
                        self.values.add(&group, &[&[number as u8], values.get(row)], weights[row]);
                    }
                }
                (Function::Count | Function::CountToOne, _) => {
                    rows.for_each(|row| totals[place(row)].count += weights[row])
                }
                (Function::Least | Function::Greatest | Function::Only, _) => {
                    let values = encoded();
                    rows.for_each(|row| totals[place(row)].offer(values.get(row), call.function));
                    self.heap_bytes += values.bytes();
                }
                (_, DataType::Int16) => each::<Int16Type>(argument, rows, add),
                (_, DataType::Int32) => each::<Int32Type>(argument, rows, add),
                (_, DataType::Int64) => each::<Int64Type>(argument, rows, add),
                (_, DataType::Decimal128(..)) => each::<Decimal128Type>(argument, rows, add),
                _ => {
                    let read = Numeric::reader(argument);
                    rows.for_each(|row| {
                        totals[place(row)].add_numeric(&read(row).expect("it is not NULL"), weights[row])
                    });
                }
            }
        }
    }

    pub fn send(self, send: &mut Send) {
        let (mut message, calls) = (Vec::new(), self.totals.len() / self.rows.len().max(1));
        for (group, (key, &rows)) in self.keys.rows.iter().zip(&self.rows).enumerate() {
            let totals = &self.totals[group * calls..][..calls];
            if rows != 0 || !totals.iter().all(Total::is_empty) {
                message.clear();
                message.push(TOTALS);
                put_integer(&mut message, rows);
                totals.iter().for_each(|total| total.put(&mut message));
                send(key, &message);
            }
        }
        for change in self.values.iter() {
            message.clear();
            message.push(VALUE);
            put_integer(&mut message, change.weight);
            message.extend_from_slice(change.item);
            send(self.keys.rows.get(group_of(change.key)), &message);
        }
    }

    pub fn receive(&mut self, aggregate: &Aggregate, key: &[u8], message: &[u8]) {
        let (group, rest) = (self.group(aggregate, key), &mut &message[1..]);
        let weight = take_integer(rest);
        if message[0] == VALUE {
            return self.values.add(&(group as u32).to_be_bytes(), &[rest], weight);
        }
        self.rows[group] += weight;
        for (total, call) in self.totals[group * aggregate.calls.len()..].iter_mut().zip(&aggregate.calls) {
            let room = |total: &mut Total| total.best().map_or(0, |best| best.capacity());
            let before = room(total);
            total.merge(rest, call.function);
            self.heap_bytes += room(total) - before;
        }
    }

    pub fn bytes(&self) -> usize {
        let flat = size_of_val(&self.rows[..]) + size_of_val(&self.totals[..]);
        self.keys.bytes() + self.values.bytes() + flat + self.heap_bytes
    }
}

/// The group that a key of [`Partials::values`] stands for.
pub(super) fn group_of(key: &[u8]) -> usize {
    u32::from_be_bytes(key.try_into().expect("it is a group's number")) as usize
}

fn each<T: ArrowPrimitiveType<Native: Into<i128>>>(
    column: &ArrayRef,
    rows: impl Iterator<Item = usize>,
    mut add: impl FnMut(usize, i128),
) {
    let values = column.as_primitive::<T>().values();
    rows.for_each(|row| add(row, values[row].into()));
}
