//! Runs a [`Fold`] over one group, over many, or over a window's moving frame.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result as Outcome, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Reducer;
use crate::error::Result;
use crate::kernel::{Argument, Output};

/// The running state of an aggregate over values that are not `NULL`. The default is that of no rows.
pub(crate) trait Fold: Clone + Default + Send + Sync + Serialize + DeserializeOwned + 'static {
    type Input: for<'a> Argument<Value<'a> = Self::Input>;
    type Output: Output;

    /// The state of one row.
    fn of(value: Self::Input) -> Self;
    /// Takes in the rows that follow its own.
    fn merge(&mut self, later: Self) -> Result<()>;
    fn finish(&self) -> Result<Option<Self::Output>>;
}

/// Makes the accumulators of some [`Fold`], given the type of their result.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Folding {
    /// Also takes whether rows will leave again.
    pub single: fn(DataType, bool) -> Box<dyn Accumulator>,
    pub grouped: fn(DataType) -> Box<dyn GroupsAccumulator>,
}

impl Folding {
    pub fn of<F: Fold>() -> Reducer {
        Reducer::Fold(Self {
            single: |result, slides| {
                Box::new(Single::<F> { result, older: Vec::new(), newer: slides.then(Vec::new), total: F::default() })
            },
            grouped: |result| Box::new(Grouped::<F> { result, groups: Vec::new() }),
        })
    }

    pub fn choice<F: Fold>(_: &DataType) -> (Reducer, DataType) {
        (Self::of::<F>(), F::Output::TYPE.data_type())
    }
}

/// A moving frame is a queue made of two stacks. So nothing is ever subtracted, which floats and extremes do not allow.
struct Single<F> {
    result: DataType,
    /// For each of the older rows, oldest last, the state of it and of the later ones among them.
    older: Vec<F>,
    /// The state of each newer row, if the frame moves.
    newer: Option<Vec<F>>,
    /// The state of all newer rows.
    total: F,
}

impl<F: Fold> Accumulator for Single<F> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Outcome<()> {
        let (read, rows) = (F::Input::reader(&values[0]), 0..values[0].len());
        if let Some(newer) = &mut self.newer {
            newer.extend(rows.clone().map(|row| read(row).map(F::of).unwrap_or_default()));
        }
        Ok(rows.filter_map(read).try_for_each(|value| self.total.merge(F::of(value)))?)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Outcome<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                for mut state in self.newer.replace(Vec::new()).into_iter().flatten().rev() {
                    state.merge(self.older.last().cloned().unwrap_or_default())?;
                    self.older.push(state);
                }
                self.total = F::default();
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.newer.is_some()
    }

    fn evaluate(&mut self) -> Outcome<ScalarValue> {
        let mut state = self.older.last().cloned().unwrap_or_default();
        state.merge(self.total.clone())?;
        ScalarValue::try_from_array(&F::Output::collect([state.finish()].into_iter(), &self.result)?, 0)
    }

    fn state(&mut self) -> Outcome<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&encode([&self.total]), 0)?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Outcome<()> {
        Ok(decode(&states[0]).try_for_each(|state| self.total.merge(state))?)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + (self.older.capacity() + self.newer.as_ref().map_or(0, Vec::capacity)) * size_of::<F>()
    }
}

impl<F> fmt::Debug for Single<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(std::any::type_name::<F>())
    }
}

struct Grouped<F> {
    result: DataType,
    groups: Vec<F>,
}

impl<F: Fold> GroupsAccumulator for Grouped<F> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Outcome<()> {
        assert!(filter.is_none(), "FILTER is part of the argument");
        self.groups.resize_with(group_count, F::default);
        let read = F::Input::reader(&values[0]);
        for (row, group) in groups.iter().enumerate() {
            if let Some(value) = read(row) {
                self.groups[*group].merge(F::of(value))?;
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Outcome<()> {
        self.groups.resize_with(group_count, F::default);
        Ok(decode(&states[0]).zip(groups).try_for_each(|(state, group)| self.groups[*group].merge(state))?)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Outcome<ArrayRef> {
        Ok(F::Output::collect(emit.take_needed(&mut self.groups).iter().map(F::finish), &self.result)?)
    }

    fn state(&mut self, emit: EmitTo) -> Outcome<Vec<ArrayRef>> {
        Ok(vec![encode(emit.take_needed(&mut self.groups))])
    }

    fn convert_to_state(&self, values: &[ArrayRef], _: Option<&BooleanArray>) -> Outcome<Vec<ArrayRef>> {
        let read = F::Input::reader(&values[0]);
        Ok(vec![encode((0..values[0].len()).map(|row| read(row).map(F::of).unwrap_or_default()))])
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<F>()
    }
}

pub(super) fn encode(states: impl IntoIterator<Item = impl Serialize>) -> ArrayRef {
    let (mut builder, mut bytes) = (LargeBinaryBuilder::new(), Vec::new());
    for state in states {
        bytes.clear();
        bytes = postcard::to_extend(&state, bytes).expect("a vector takes every write");
        builder.append_value(&bytes);
    }
    Arc::new(builder.finish())
}

pub(super) fn decode<T: DeserializeOwned>(states: &ArrayRef) -> impl Iterator<Item = T> {
    let states = states.as_binary::<i64>();
    (0..states.len()).map(|row| postcard::from_bytes(states.value(row)).expect("this process wrote the state"))
}
