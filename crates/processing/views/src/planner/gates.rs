//! Conditions on a clock: `EMIT ON WINDOW CLOSE`, and comparisons with `now()`.

use std::collections::BTreeSet;
use std::slice::from_ref;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator as Comparison};
use weir_dialect::{Formula, NOW, Result, SqlError, Type};

use super::graph::Graph;
use super::query::{Rows, formulas, types_of, with_column};
use super::{Planner, refuse};
use crate::clocks::{Clock, Deadline, Frontier};
use crate::operators::{Gate, Operator};
use crate::plan::fingerprint;

const WINDOW_BOUNDS: [&str; 3] = ["window_start", "window_end", "window_time"];

impl Planner<'_> {
    /// The rows of `node` that are final, and whose window is closed if they show one. Its columns have these `names`.
    pub(super) fn closed(&mut self, node: usize, names: &[String]) -> Result<usize> {
        let types = self.graph.plan.nodes[node].types.clone();
        let deadlines = of_window(self.graph.frontiers[node].deadlines(&types), names);
        if deadlines.is_empty() {
            return Err(refuse(
                "EMIT ON WINDOW CLOSE without a column that says when a row is final",
                "Select window_start or window_end, give each of its sources a WATERMARK, and group and join by the window",
            ));
        }
        let Some((input, values, deadlines)) = self.before_values(node, &deadlines) else {
            return self.graph.add_with(Operator::Gate(Gate::Opens), &[node], types, deadlines);
        };
        let types = self.graph.plan.nodes[input].types.clone();
        let gate = self.graph.add_with(Operator::Gate(Gate::Opens), &[input], types, deadlines)?;
        self.graph.project(gate, values)
    }

    /// If `node` computes values that a lazy plan can leave until a row is final: its input, those values, and the
    /// `deadlines` in terms of that input. A value that fails for an open window then does not fail the view.
    fn before_values(&self, node: usize, deadlines: &[Deadline]) -> Option<(usize, Vec<Formula>, Vec<Deadline>)> {
        let Graph { plan, fences, .. } = &self.graph;
        let Operator::Project(values) = &*plan.nodes[node].operator else { return None };
        let is_own = !fences.contains(&node) && plan.relations.iter().all(|it| it.node != node);
        (self.is_lazy && is_own && values.iter().any(|it| it.as_column().is_none())).then_some(())?;
        let moved = |it: &Deadline| {
            let value = it.value.over(values).ok().filter(|value| value.as_column().is_some())?;
            Some(Deadline { value, ..it.clone() })
        };
        Some((plan.nodes[node].inputs[0], values.clone(), deadlines.iter().map(moved).collect::<Option<_>>()?))
    }

    /// The rows that meet a `condition` which [`has_now`], with more columns.
    pub(super) fn compare_with_now(&mut self, mut input: Rows, condition: &Expr) -> Result<Rows> {
        use Comparison::{Eq, Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return Err(misplaced_now()) };
        let (value, op, bound) = if has_now(left) { (right, op.swap(), left) } else { (left, Some(*op), right) };
        let gates: &[_] = match op.filter(|_| value.any_column_refs() && !bound.any_column_refs()) {
            Some(Gt) => &[(Gate::Closes, true)],
            Some(GtEq) => &[(Gate::Closes, false)],
            Some(Lt) => &[(Gate::Opens, false)],
            Some(LtEq) => &[(Gate::Opens, true)],
            Some(Eq) => &[(Gate::Closes, false), (Gate::Opens, true)],
            _ => return Err(misplaced_now()),
        };
        let clock = with_column(&DFSchema::empty(), NOW, Type::TimestampTz.data_type())?;
        let column = Expr::Column(clock.columns().remove(0));
        let fill =
            |part: Expr| Ok(if is_now(&part) { Transformed::yes(column.clone()) } else { Transformed::no(part) });
        let bound = formulas(&[bound.clone().transform_up(fill)?.data], &clock).ok().and_then(|mut it| it.pop());
        let bound = bound.filter(|it| it.rises_with().is_some()).ok_or_else(misplaced_now)?;

        let value = self.compile(from_ref(value), &mut input)?.remove(0);
        let (width, kind) = (input.schema.fields().len(), value.data_type().clone());
        let schema = with_column(&input.schema, &format!("time {}", input.node), kind.clone())?;
        let copies = types_of(&input.schema).into_iter().enumerate().map(|(at, kind)| Formula::column(at, &kind));
        let node = self.graph.project(input.node, copies.chain([value]).collect())?;
        let is_known = Expr::Column(schema.columns().remove(width)).is_not_null();
        let mut rows = self.filter(Rows { node, schema }, &is_known)?;
        for &(gate, is_inclusive) in gates {
            let (value, frontier) = (Formula::column(width, &kind), Frontier(vec![(Clock::Now, bound.clone())]));
            let deadline = Deadline { input: 0, value, frontier, is_inclusive };
            rows.node =
                self.graph.add_with(Operator::Gate(gate), &[rows.node], types_of(&rows.schema), vec![deadline])?;
        }
        Ok(rows)
    }
}

/// Those `deadlines` of a view's columns that cannot pass while its window is open, since they follow from the window's start.
///
/// The window is the one that a column is named after, or else the outermost, and the longest of those.
/// A view without one keeps all deadlines.
fn of_window(mut deadlines: Vec<Deadline>, names: &[String]) -> Vec<Deadline> {
    let bins = |it: &Deadline| {
        let terms = it.frontier.0.iter();
        BTreeSet::from_iter(
            terms.flat_map(|(clock, rising)| rising.bins().into_iter().map(move |bin| fingerprint(&(clock, bin)))),
        )
    };
    let is_named = |it: &Deadline| it.value.as_column().is_some_and(|column| WINDOW_BOUNDS.contains(&&*names[column]));
    let length = |it: &Deadline| it.frontier.0.iter().flat_map(|term| term.1.bins()).map(|bin| bin.stride()).max();
    let window =
        deadlines.iter().max_by_key(|it| (is_named(it), bins(it).len(), length(it))).map(bins).unwrap_or_default();
    deadlines.retain(|it| bins(it).is_superset(&window));
    deadlines
}

pub(super) fn has_now(expression: &Expr) -> bool {
    expression.exists(|part| Ok(is_now(part))).expect("looking does not fail")
}

fn is_now(expression: &Expr) -> bool {
    matches!(expression, Expr::ScalarFunction(call) if call.name() == NOW)
}

pub(super) fn misplaced_now() -> SqlError {
    refuse(
        "now(), CURRENT_DATE or CURRENT_TIMESTAMP here",
        "Put the value in a source, and join with that. Or compare a row's time with it, in WHERE or HAVING and under no \
         OR, as in t > now() - INTERVAL '30 days'. Months and time zones go on the row's side",
    )
}
