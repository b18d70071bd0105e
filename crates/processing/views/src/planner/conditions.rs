//! A reader's conditions on a plain view, for a plan that [shares](super::sharing) state.

use std::collections::BTreeMap;
use std::slice::from_ref;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use weir_dialect::{Formula, Result, SqlState};

use super::Planner;
use super::query::{Rows, formulas, with_column};
use super::subqueries::conjuncts;
use crate::operators::Operator;

/// Each costs a plan.
const MOST_SELECTIONS: usize = 16;

/// By relation, the conditions that a query puts on its rows wherever it reads them, and before it does anything else.
/// So it gives the same if the relation has no other rows.
pub(super) type Conditions = BTreeMap<String, Vec<Expr>>;

/// Notes one more place where `relation` is read, under this `condition`.
pub(super) fn note(all: &mut Conditions, relation: &str, condition: Option<&Expr>) {
    let mut parts = Vec::from_iter(condition.into_iter().flat_map(conjuncts).cloned());
    parts.retain(|part| !has(part, |it| matches!(it, Expr::ScalarSubquery(_))));
    all.entry(relation.to_owned()).and_modify(|common| common.retain(|it| parts.contains(it))).or_insert(parts);
}

/// Some of `conditions` that an earlier reader may have had. None lacks the guard of a call.
pub(super) fn selections(conditions: &[Expr]) -> impl Iterator<Item = &[Expr]> {
    let cannot_fail = |some: &&[Expr]| !some.iter().any(|part| has(part, |it| matches!(it, Expr::ScalarFunction(_))));
    let last = (1..conditions.len()).map(|start| &conditions[start..]).filter(cannot_fail);
    (1..=conditions.len()).rev().map(|end| &conditions[..end]).chain(last).take(MOST_SELECTIONS)
}

/// The rows of `plan` that meet `conditions`, which know its columns by these `names`.
pub(super) fn restricted(plan: LogicalPlan, names: &[String], conditions: &[Expr]) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(conditions.to_vec()) else { return Ok(plan) };
    let columns = BTreeMap::from_iter(names.iter().zip(plan.schema().columns()));
    if condition.column_refs().iter().any(|it| !columns.contains_key(&it.name)) {
        return Err(SqlState::NOT_SUPPORTED.error("the condition is not about this view"));
    }
    let rename = |part: Expr| {
        Ok(Transformed::yes(part.try_as_col().map(|it| Expr::Column(columns[&it.name].clone())).unwrap_or(part)))
    };
    Ok(LogicalPlan::Filter(Filter::try_new(condition.transform_up(rename)?.data, plan.into())?))
}

fn has(expression: &Expr, is_meant: impl Fn(&Expr) -> bool) -> bool {
    expression.exists(|part| Ok(is_meant(part))).expect("looking does not fail")
}

impl Planner<'_> {
    /// The rows of `input` that meet `condition`. What `input` computes last, it computes only for those.
    pub(super) fn filter_early(&mut self, input: Rows, condition: &Expr) -> Result<Rows> {
        let only_copy = |all: &[Formula]| all.iter().all(|it| it.as_column().is_some());
        let columns = Vec::from_iter(input.schema.columns().into_iter().map(Expr::Column));
        let (mut node, mut values) = (input.node, formulas(&columns, &input.schema)?);
        while let Operator::Project(inner) = &*self.graph.plan.nodes[node].operator
            && (only_copy(&values) || only_copy(inner))
        {
            values = values.iter().map(|it| it.over(inner)).collect::<Result<_>>()?;
            node = self.graph.plan.nodes[node].inputs[0];
        }
        if only_copy(&values) {
            return self.filter(input, condition);
        }
        let types = self.graph.plan.nodes[node].types.clone();
        let add = |schema, (at, kind): (usize, _)| with_column(&schema, &format!("column {at}"), kind);
        let below = types.iter().cloned().enumerate().try_fold(DFSchema::empty(), add)?;
        for part in conjuncts(condition) {
            let test = formulas(from_ref(part), &input.schema)?.remove(0).over(&values)?;
            // Compiling it again refuses one that has become too deep.
            let read = Vec::from_iter(test.columns().iter().map(|&at| Expr::Column(below.qualified_field(at).into())));
            let test = formulas(&[test.expression(&read)?], &below)?.remove(0);
            node = self.graph.add(Operator::Filter(test), &[node], types.clone())?;
        }
        Ok(Rows { node: self.graph.project(node, values)?, ..input })
    }
}
