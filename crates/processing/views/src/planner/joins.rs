//! Joins, and the order in which they test the parts of their conditions.

use std::slice::from_ref;
use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::{self as logical, Expr};
use weir_dialect::{Formula, Result};

use super::frontiers::deadlines_of;
use super::gates::has_now;
use super::query::{Rows, Wanted, formulas, types_of};
use super::subqueries::{conjuncts, in_order};
use super::{Planner, refuse};
use crate::operators::{Join, Operator};

impl Planner<'_> {
    pub(super) fn join(&mut self, join: &logical::Join) -> Result<Rows> {
        let pads = match join.join_type {
            JoinType::Inner => [false, false],
            JoinType::Left => [true, false],
            JoinType::Right => [false, true],
            JoinType::Full => [true, true],
            other => return Err(refuse(&format!("a {other} join"), "Use an inner or an outer join")),
        };
        let (mut left, mut right) =
            (self.rows(&join.left, Wanted::default())?, self.rows(&join.right, Wanted::default())?);
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on.iter().cloned().unzip();
        // Only a filter can compare with a clock, and only an inner join's conditions can be moved into one.
        let (timed, others): (Vec<_>, Vec<_>) =
            join.filter.iter().flat_map(conjuncts).partition(|it| pads == [false; 2] && has_now(it));
        let condition = if timed.is_empty() { join.filter.clone() } else { in_order(others)? };
        let condition = self.provide_subqueries(condition.as_slice(), &mut left)?.pop();
        let own_columns = right.schema.fields().len();
        let keys = [self.compile(&left_keys, &mut left)?, self.compile(&right_keys, &mut right)?];
        // Both sides may have been given the value of the same subquery.
        let fields = right.schema.iter().enumerate().map(|(at, (table, field))| match at < own_columns {
            true => (table.cloned(), field.clone()),
            false => (None, Arc::new(Field::clone(field).with_name(format!("{} on the right", field.name())))),
        });
        right.schema = DFSchema::new_with_metadata(fields.collect(), Default::default())?;
        let pairs =
            self.pair([left, right], keys, condition, pads, join.null_equality == NullEquality::NullEqualsNull)?;
        timed.into_iter().try_fold(pairs, |rows, condition| self.filter(rows, condition))
    }

    pub(super) fn pair(
        &mut self,
        sides: [Rows; 2],
        keys: [Vec<Formula>; 2],
        condition: Option<Expr>,
        pads: [bool; 2],
        nulls_match: bool,
    ) -> Result<Rows> {
        let (schema, widths) =
            (sides[0].schema.join(&sides[1].schema)?, sides.each_ref().map(|it| it.schema.fields().len()));
        let (inputs, types) = (sides.map(|it| it.node), types_of(&schema));
        let join = |keys, condition: &[Expr]| -> Result<_> {
            let condition = formulas(condition, &schema)?.pop();
            Ok(Operator::Join(Join { keys, condition, pads, nulls_match, widths }))
        };
        let frees = |part: &Expr| {
            let alone = join(Default::default(), from_ref(part))?;
            Ok(!deadlines_of(&alone, &types, &self.graph.frontiers_of(&inputs)).is_empty())
        };
        let condition = condition.map(|it| with_times_first(it, frees)).transpose()?;
        let join = join(keys, condition.as_slice())?;
        Ok(Rows { node: self.graph.add(join, &inputs, types)?, schema })
    }
}

/// Puts the parts of `condition` by which a join `frees` rows before all others that may fail.
///
/// A freed row does not meet later partners, but its deletion does. So no such pair may fail, or the deletion would take
/// back a failure that was never counted. Nor may a pair fail whose partner will be freed before the row is deleted.
fn with_times_first(condition: Expr, frees: impl Fn(&Expr) -> Result<bool>) -> Result<Expr> {
    let ranked = conjuncts(&condition).into_iter().map(|part| Ok((may_fail(part), !frees(part)?, part)));
    let mut ranked = ranked.collect::<Result<Vec<_>>>()?;
    if ranked.iter().skip_while(|(fails, keeps, _)| !(*fails && *keeps)).all(|(_, keeps, _)| *keeps) {
        return Ok(condition);
    }
    ranked.sort_by_key(|&(fails, keeps, _)| (fails, keeps));
    Ok(in_order(ranked.into_iter().map(|(.., part)| part))?.expect("it has parts"))
}

fn may_fail(condition: &Expr) -> bool {
    let is_kernel = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() != "key");
    condition.exists(|part| Ok(is_kernel(part))).expect("looking does not fail")
}
