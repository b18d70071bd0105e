//! `GROUP BY`. A group that changes gives up its old row and gets a new one, once an epoch.
//!
//! A group has one entry with its counts and sums. For `min`, `max` and `DISTINCT` it has one more for each value, whose
//! name is the call's number and the value, so the next least is at hand when the least is deleted.

use std::collections::BTreeMap;
use std::slice::from_ref;

use datafusion::arrow::array::{Array, ArrayRef, new_empty_array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};
use weir_dialect::{Result, SqlState};

use super::Step;
use super::sum::Sum;
use crate::changes::Changes;
use crate::entries::Entries;
use crate::expressions::Expressions;
use crate::rows;

/// The name of a group's first entry.
const TOTALS: &[u8] = &[];

pub(crate) struct Aggregate {
    /// The keys, and then one argument for each call.
    pub values: Expressions,
    pub calls: Vec<Call>,
    pub input_only_adds: bool,
}

/// It ignores `NULL`s.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub function: Function,
    /// Equal values count once. It is never set for a function that picks a value.
    pub distinct: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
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

#[derive(Clone, Serialize, Deserialize)]
struct Totals {
    rows: i64,
    /// For each call, how many values it has, and their sum if it needs that.
    calls: Vec<(i64, Sum)>,
}

impl Aggregate {
    pub fn apply(&self, input: &Changes, Step { entries, failures, types }: Step) -> Changes {
        let (_, values) = self.values.evaluate(input, failures);
        let (keys, arguments) = values.columns.split_at(values.columns.len() - self.calls.len());
        let (key_types, result_types) = types.split_at(keys.len());
        // Without keys there is one group, even if it has no rows.
        let mut groups = BTreeMap::from_iter(keys.is_empty().then(|| (Vec::new(), Vec::new())));
        for (row, key) in rows::encode(keys, values.len()).into_iter().enumerate() {
            groups.entry(key).or_default().push(row);
        }
        let encoded = self.calls.iter().zip(arguments).map(|(call, argument)| match call.keeps_values() {
            true => rows::encode(from_ref(argument), values.len()),
            false => Vec::new(),
        });
        let encoded = Vec::from_iter(encoded);

        let mut output = Vec::new();
        for (key, members) in &groups {
            let before: Option<Totals> = entries.get(key, TOTALS);
            let old = before.as_ref().map(|totals| self.finish(entries, key, totals, result_types));
            let mut totals = before.unwrap_or(Totals { rows: 0, calls: vec![Default::default(); self.calls.len()] });
            totals.rows += members.iter().map(|&row| values.weights[row]).sum::<i64>();
            for (number, (call, (count, sum))) in self.calls.iter().zip(&mut totals.calls).enumerate() {
                for &row in members.iter().filter(|&&row| arguments[number].is_valid(row)) {
                    let mut weight = values.weights[row];
                    if call.keeps_values() {
                        let copies = entries.add(key, &[&prefix(number)[..], &encoded[number][row]].concat(), weight);
                        if call.distinct {
                            weight = i64::from(copies + weight > 0) - i64::from(copies > 0);
                        }
                    }
                    *count += weight;
                    if matches!(call.function, Function::Sum | Function::Average) {
                        sum.add(&arguments[number], row, weight);
                    }
                }
                if self.input_only_adds && call.keeps_values() && !call.distinct {
                    forget_losers(entries, key, number, call.function);
                }
            }
            let after = Some(totals).filter(|totals| totals.rows != 0 || keys.is_empty());
            entries.set(key, TOTALS, after.as_ref());
            let new = after.map(|totals| self.finish(entries, key, &totals, result_types));
            if old != new {
                output.extend([(old, -1), (new, 1)].into_iter().filter_map(|(row, weight)| Some((key, row?, weight))));
            }
        }

        output.retain(|(key, results, weight)| {
            let Err(error) = results else { return true };
            failures.add(error.clone(), &rows::decode([&key[..]].into_iter(), key_types), 0, *weight);
            false
        });
        let mut columns = rows::decode(output.iter().map(|(key, ..)| &key[..]), key_types);
        for (number, kind) in result_types.iter().enumerate() {
            columns.push(column_of(output.iter().flat_map(|(_, results, _)| results).map(|it| &it[number]), kind));
        }
        Changes { columns, weights: output.iter().map(|(.., weight)| *weight).collect() }
    }

    fn finish(&self, entries: &Entries, key: &[u8], totals: &Totals, types: &[DataType]) -> Result<Vec<ScalarValue>> {
        let inputs = &self.values.types[self.values.types.len() - self.calls.len()..];
        let result = |(number, (count, sum)): (usize, &(i64, Sum))| match self.calls[number].function {
            Function::Count => Ok(ScalarValue::from(*count)),
            Function::CountToOne => Ok(ScalarValue::from(*count.min(&1))),
            Function::Only if totals.rows > 1 => {
                Err(SqlState::TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression"))
            }
            _ if *count == 0 => Ok(ScalarValue::try_from(&types[number])?),
            Function::Sum => sum.finish(&inputs[number], None, &types[number]),
            Function::Average => sum.finish(&inputs[number], Some(*count), &types[number]),
            function => {
                let winner = best_first(entries, key, number, function).take(1);
                Ok(ScalarValue::try_from_array(&rows::decode(winner, from_ref(&types[number]))[0], 0)?)
            }
        };
        totals.calls.iter().enumerate().map(result).collect()
    }
}

impl Call {
    fn keeps_values(self) -> bool {
        self.distinct || matches!(self.function, Function::Least | Function::Greatest | Function::Only)
    }
}

fn best_first<'a>(entries: &'a Entries, key: &[u8], call: usize, function: Function) -> impl Iterator<Item = &'a [u8]> {
    let mut values = entries.scan::<i64>(key, &prefix(call)).map(|(value, _)| value);
    std::iter::from_fn(move || if function == Function::Greatest { values.next_back() } else { values.next() })
}

fn forget_losers(entries: &mut Entries, key: &[u8], call: usize, function: Function) {
    let losers = best_first(entries, key, call, function).skip(1).map(|value| [&prefix(call), value].concat());
    Vec::from_iter(losers).iter().for_each(|name| entries.set::<i64>(key, name, None));
}

fn prefix(call: usize) -> [u8; 4] {
    (call as u32).to_be_bytes()
}

fn column_of<'a>(values: impl Iterator<Item = &'a ScalarValue>, kind: &DataType) -> ArrayRef {
    let mut values = values.cloned().peekable();
    match values.peek() {
        Some(_) => ScalarValue::iter_to_array(values).expect("a call's results have one type"),
        None => new_empty_array(kind),
    }
}
