//! Keeps a subquery from failing for the rows in which a `CASE` or a `coalesce` does not choose it.
//!
//! A [`Dependent`] is computed for all outer rows before anything chooses. So one that could fail is told which rows will
//! choose it. It is computed only for those, and not at all if there are none.

use std::collections::BTreeSet;
use std::rc::Rc;

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Case, Expr as Planned, LogicalPlan, lit};

use super::dependent::Dependent;
use super::shared::KEPT;
use super::{Binder, Relation, refuse_if};
use crate::error::Result;
use crate::typed::Typed;

impl Binder<'_> {
    /// Notes for each subquery in `choice` which rows come to the part that has it first.
    pub(super) fn skipping_subqueries(&mut self, choice: Typed) -> Result<Typed> {
        let Planned::Case(Case { when_then_expr: branches, else_expr, .. }) = &choice.expr else { return Ok(choice) };
        refuse_if(self.reads_set(&choice), "a function that gives rows in CASE or COALESCE")?;
        // Each part, with the number of conditions that must not be true, and whether the next one must be.
        let parts = branches.iter().enumerate().flat_map(|(at, (when, then))| [(when, at, false), (then, at, true)]);
        let mut seen = BTreeSet::new();
        for (part, skipped, is_result) in parts.chain(else_expr.iter().map(|part| (part, branches.len(), false))) {
            let read = part.column_refs().into_iter().filter_map(|column| self.dependent_of(column));
            for index in read.filter(|index| seen.insert(*index)).collect::<Vec<_>>() {
                if skipped == 0 && !is_result || !self.may_fail(&self.dependents[index])? {
                    continue;
                }
                let dependent = Rc::make_mut(&mut self.dependents[index]);
                // It may be inside another choice as well.
                let reached = dependent.is_chosen.take().unwrap_or(lit(true));
                let mut tests: Vec<_> =
                    branches[..skipped].iter().map(|(when, _)| (when.clone(), lit(false).into())).collect();
                tests.extend(is_result.then(|| (branches[skipped].0.clone(), reached.clone().into())));
                let otherwise = if is_result { lit(false) } else { reached };
                let is_chosen = Planned::Case(Case::new(None, tests, Some(otherwise.into())));
                refuse_if(is_chosen.is_volatile(), "choosing a subquery by random()")?;
                dependent.is_chosen = Some(is_chosen);
            }
        }
        Ok(choice)
    }

    /// False if it only compares and counts columns. Then it is not worth reading the outer rows once more.
    fn may_fail(&self, dependent: &Dependent) -> Result<bool> {
        let computes = |expression: &Planned| {
            let is_computed = |part: &Planned| match part {
                Planned::ScalarFunction(_) | Planned::ScalarSubquery(_) | Planned::WindowFunction(_) => true,
                Planned::AggregateFunction(call) => call.func.name() != "count",
                _ => part.try_as_col().is_some_and(|column| self.dependent_of(column).is_some()),
            };
            expression.exists(|part| Ok(is_computed(part))).expect("looking does not fail")
        };
        let is_kept = |node: &LogicalPlan| matches!(node, LogicalPlan::TableScan(it) if it.table_name.table() == KEPT);
        Ok(dependent.calls.iter().any(|call| !call.counts() || call.arguments.iter().any(|it| computes(&it.expr)))
            || dependent.conditions.iter().any(computes)
            || dependent.input.exists(|node| Ok(is_kept(node) || node.expressions().iter().any(computes)))?)
    }

    /// Whether `condition` has such a subquery.
    pub(super) fn chooses_subquery(&self, condition: &Planned) -> bool {
        let mut read = condition.column_refs().into_iter().filter_map(|column| self.dependent_of(column));
        read.any(|index| self.dependents[index].is_chosen.is_some())
    }

    /// A condition that [`prepare`](crate::prepare) works out beforehand. If it is false, the plan below it is not run.
    pub(super) fn has_rows(&mut self, plan: LogicalPlan) -> Result<Planned> {
        let count = self.count(Typed::constant(1i64));
        let values = vec![Typed::boolean(count.output.expr.clone().gt(lit(0i64)))];
        let (plan, _) = self.group(plan, Vec::new(), vec![count])?;
        Ok(self.only_value(Relation { plan, names: vec![String::new()], values })?.expr)
    }
}
