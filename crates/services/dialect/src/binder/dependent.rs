//! Computes a subquery for all outer rows at once, and joins its results to them.
//!
//! If it is tied to the outer row by equalities, its rows are grouped by their side of those. Otherwise they are paired
//! with each distinct set of the outer values that it reads, and grouped by those.

use std::collections::BTreeSet;
use std::rc::Rc;

use datafusion::common::{Column, JoinType, NullEquality};
use datafusion::logical_expr::logical_plan::Aggregate;
use datafusion::logical_expr::{Expr as Planned, ExprSchemable, LogicalPlan, lit};

use super::Binder;
use super::aggregate::AggregateCall;
use super::condition::equality;
use super::plan::{columns_of, join, join_by_keys, named, projection};
use super::shared::{keep, share};
use crate::error::{Result, SqlError, unsupported};
use crate::typed::Typed;
use crate::types::Type;

type KeyPairs = Vec<(Planned, Planned)>;

/// Aggregates over the rows of `input` that meet `conditions`, which may read the outer row's columns.
#[derive(Clone)]
pub(super) struct Dependent {
    pub input: LogicalPlan,
    pub conditions: Vec<Planned>,
    pub calls: Vec<AggregateCall>,
    /// The outer rows for which a `CASE` or a `coalesce` comes to it, if it could fail for the others. See `choice.rs`.
    pub is_chosen: Option<Planned>,
}

impl Dependent {
    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Planned> {
        let arguments = self.calls.iter_mut().flat_map(|call| &mut call.arguments);
        self.conditions.iter_mut().chain(arguments.map(|argument| &mut argument.expr))
    }
}

impl Binder<'_> {
    /// The position of the dependent that computes `column`, if one does.
    pub(super) fn dependent_of(&self, column: &Column) -> Option<usize> {
        let computes = |dependent: &Rc<Dependent>| {
            dependent.calls.iter().any(|call| call.output.expr.try_as_col() == Some(column))
        };
        self.dependents.iter().position(computes)
    }

    /// The columns that `expressions` read, themselves or through their subqueries.
    pub(super) fn columns_read<'e>(&self, expressions: impl IntoIterator<Item = &'e Planned>) -> BTreeSet<Column> {
        let each = |column: &Column| match self.dependent_of(column) {
            Some(index) => {
                let dependent = &self.dependents[index];
                &self.outer_columns(dependent) | &self.columns_read(&dependent.is_chosen)
            }
            None => BTreeSet::from([column.clone()]),
        };
        expressions.into_iter().flat_map(Planned::column_refs).flat_map(each).collect()
    }

    fn outer_columns(&self, dependent: &Dependent) -> BTreeSet<Column> {
        let arguments = dependent.calls.iter().flat_map(|call| &call.arguments).map(|argument| &argument.expr);
        let mut read = self.columns_read(dependent.conditions.iter().chain(arguments));
        read.retain(|column| !dependent.input.schema().has_column(column));
        read
    }

    /// Whether a subquery in `expression` could come out otherwise if it were computed again from the same rows.
    pub(super) fn has_varying_subquery(&self, expression: &Planned) -> bool {
        expression.column_refs().into_iter().filter_map(|column| self.dependent_of(column)).any(|index| {
            let Dependent { conditions, calls, is_chosen, .. } = &*self.dependents[index];
            let arguments = calls.iter().flat_map(|call| &call.arguments).map(|argument| &argument.expr);
            calls.iter().any(AggregateCall::depends_on_order)
                || conditions.iter().chain(arguments).chain(is_chosen).any(|part| self.has_varying_subquery(part))
        })
    }

    /// Joins to `plan` the results of the subqueries in `expressions`, so that it has all the columns that they read.
    pub(super) fn provide<'e>(
        &mut self,
        mut plan: LogicalPlan,
        expressions: impl IntoIterator<Item = &'e Planned>,
    ) -> Result<LogicalPlan> {
        for column in expressions.into_iter().flat_map(Planned::column_refs).collect::<BTreeSet<_>>() {
            if !plan.schema().has_column(column) {
                let index = self.dependent_of(column).ok_or_else(out_of_reach)?;
                plan = self.attach(plan, &self.dependents[index].clone())?;
            }
        }
        Ok(plan)
    }

    fn attach(&mut self, outer: LogicalPlan, dependent: &Dependent) -> Result<LogicalPlan> {
        let mut calls = dependent.calls.clone();
        calls.iter_mut().for_each(|call| call.output = self.new_column("", &call.output.data_type));
        let mut is_needed = None;
        let (outer, inner, keys, nulls) = match self.split_equalities(dependent) {
            Some((keys, conditions)) if dependent.is_chosen.is_none() => {
                let outer = self.provide(outer, keys.iter().map(|(outer_key, _)| outer_key))?;
                (outer, self.filter(dependent.input.clone(), conditions)?, keys, NullEquality::NullEqualsNothing)
            }
            _ => {
                let mut is_chosen = dependent.is_chosen.clone().map(Typed::boolean);
                let outer = share(self.extend(outer, &mut is_chosen)?)?;
                let is_chosen = is_chosen.map(|column| column.expr);
                // A nested subquery is chosen by the same ones, which might come out otherwise a second time.
                let choosers = dependent.is_chosen.iter().flat_map(Planned::column_refs);
                let mut columns = self.outer_columns(dependent);
                columns.extend(choosers.filter(|column| self.dependent_of(column).is_some()).cloned());
                let columns: Vec<_> = columns.into_iter().map(Planned::Column).chain(is_chosen.clone()).collect();
                let distinct = self.provide(outer.clone(), &columns)?;
                let distinct = self.filter(distinct, is_chosen.clone())?;
                let (mut distinct, keys) = self.distinct_values(distinct, columns)?;
                if is_chosen.is_some() {
                    // Nor can the subquery's conditions then be moved to the rows that were not chosen.
                    distinct = keep(distinct)?;
                    is_needed = Some(self.has_rows(distinct.clone())?);
                }
                let pairs = join(distinct, dependent.input.clone(), JoinType::Inner, None)?;
                (outer, self.filter(pairs, dependent.conditions.clone())?, keys, NullEquality::NullEqualsNull)
            }
        };
        let (outer_keys, inner_keys): (Vec<_>, Vec<Planned>) = keys.into_iter().unzip();
        let inner = self.provide(inner, &inner_keys)?;
        let inner_keys = inner_keys.into_iter().map(|key| Ok(Typed::new(key.clone(), key.get_type(inner.schema())?)));
        let (inner, keys) = self.group_by_bits(inner.clone(), inner_keys.collect::<Result<_>>()?, calls.clone())?;
        let renamed: Vec<_> = keys.iter().map(|key| self.new_column("", &key.data_type)).collect();
        let columns = keys.into_iter().zip(&renamed).map(|(key, column)| named(key.expr, column));
        let inner = projection(inner, columns.chain(calls.iter().map(|call| call.output.expr.clone())).collect())?;
        let inner = self.filter(inner, is_needed)?;

        let kept = columns_of(&outer);
        let kind = if outer_keys.is_empty() { JoinType::Inner } else { JoinType::Left };
        let keys = outer_keys.into_iter().zip(renamed.into_iter().map(|key| key.expr)).collect();
        let joined = join_by_keys(outer, inner, kind, keys, None, nulls)?;
        // An outer row that no inner row meets has no group, but its count is 0.
        let results = calls.into_iter().zip(&dependent.calls).map(|(call, wanted)| {
            let value =
                if call.counts() { Typed::coalesce(vec![call.output, Typed::constant(0i64)])? } else { call.output };
            Ok(named(value.expr, &wanted.output))
        });
        projection(joined, kept.map(Ok).chain(results).collect::<Result<_>>()?)
    }

    /// A row for each distinct set of values of `columns`, and the keys by which a row of `plan` finds its own.
    ///
    /// DataFusion takes a float's -0 for 0, though the subquery may tell them apart. So a zero's text is a key as well.
    fn distinct_values(&mut self, plan: LogicalPlan, columns: Vec<Planned>) -> Result<(LogicalPlan, KeyPairs)> {
        let mut keys = Vec::from_iter(columns.iter().map(|column| (column.clone(), column.clone())));
        let (mut inputs, mut outputs, mut checks) = (columns.clone(), columns.clone(), Vec::new());
        for (at, column) in columns.iter().enumerate() {
            let value = Typed::new(column.clone(), column.get_type(plan.schema())?);
            let Some(kind @ (Type::Real | Type::Double)) = value.kind() else { continue };
            if self.context.refuses_negative_zeros {
                let value = vec![value.cast(Type::Double)?];
                checks.push(Typed::helper("is_not_negative_zero", Type::Boolean.data_type(), value).expr);
                continue;
            }
            let text = value.clone().cast(Type::Text)?.only_if(value.clone().key().expr.eq(lit(0i64)))?;
            let zero = self.new_column("zero", &text.data_type);
            outputs[at] = named(Typed::coalesce(vec![zero.clone().cast(kind)?, value.clone()])?.expr, &value);
            outputs.push(zero.expr.clone());
            inputs.push(named(text.expr.clone(), &zero));
            keys.push((text.expr, zero.expr));
        }
        let (plan, groups) = (self.filter(plan, checks)?, keys.iter().map(|(_, key)| key.clone()).collect());
        let group = |plan: LogicalPlan| Aggregate::try_new(plan.into(), groups, Vec::new()).map(LogicalPlan::Aggregate);
        match keys.len() > columns.len() {
            true => Ok((projection(group(projection(plan, inputs)?)?, outputs)?, keys)),
            false => Ok((group(plan)?, keys)),
        }
    }

    /// If the outer row only matters through equalities, those as pairs of an outer and an inner key, and the other conditions.
    fn split_equalities(&self, dependent: &Dependent) -> Option<(KeyPairs, Vec<Planned>)> {
        let sides = |expression: &Planned| {
            let read = self.columns_read([expression]);
            let inner = read.iter().filter(|column| dependent.input.schema().has_column(column)).count();
            (inner > 0, inner < read.len())
        };
        let (mut keys, mut conditions) = (Vec::new(), Vec::new());
        for condition in &dependent.conditions {
            match equality(condition).map(|(left, right)| (left, sides(left), right, sides(right))) {
                _ if !sides(condition).1 => conditions.push(condition.clone()),
                Some((outer, (false, true), inner, (_, false)) | (inner, (_, false), outer, (false, true))) => {
                    keys.push((outer.clone(), inner.clone()));
                }
                _ => return None,
            }
        }
        let mut arguments = dependent.calls.iter().flat_map(|call| &call.arguments);
        arguments.all(|argument| !sides(&argument.expr).1).then_some((keys, conditions))
    }
}

fn out_of_reach() -> SqlError {
    unsupported("a column of an outer query in this part of a subquery")
}
