//! Subqueries that stand alone and give one value. The binder has made joins of all others.

use std::slice::from_ref;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator as Comparison, lit, when};
use weir_dialect::{Formula, Result};

use super::Planner;
use super::gates::has_now;
use super::query::{Rows, formulas, nullable, types_of, with_column};
use crate::operators::{Call, Function, Operator, Threshold};
use crate::plan::RelationKind;

impl Planner<'_> {
    /// It may add columns to the end of `input`.
    pub(super) fn compile(&mut self, expressions: &[Expr], input: &mut Rows) -> Result<Vec<Formula>> {
        let expressions = self.provide_subqueries(expressions, input)?;
        formulas(&expressions, &input.schema)
    }

    /// Joins the value of each subquery to all rows of `input`, and puts that column in its place.
    pub(super) fn provide_subqueries(&mut self, expressions: &[Expr], input: &mut Rows) -> Result<Vec<Expr>> {
        let mut rows = Some(input.clone());
        let provided = expressions.iter().map(|it| self.provide(it, &mut rows)).collect();
        *input = rows.expect("it stays");
        provided
    }

    fn provide(&mut self, expression: &Expr, input: &mut Option<Rows>) -> Result<Expr> {
        let is_lazy = self.is_lazy && input.is_some();
        let provide = |part: Expr| {
            let Expr::ScalarSubquery(subquery) = &part else { return Ok(Transformed::no(part)) };
            let (value, expression) = self.only_value(&subquery.subquery, is_lazy)?;
            let column = Column::new_unqualified(value.schema.field(0).name());
            *input = Some(match input.take() {
                Some(rows) if rows.schema.has_column(&column) => rows,
                Some(rows) => self.pair([rows, value], Default::default(), None, [false; 2], false)?,
                None => value,
            });
            Ok(Transformed::yes(expression))
        };
        Ok(expression.clone().transform_down(provide)?.data)
    }

    /// Exactly one row, and what gives the subquery's value from its columns.
    fn only_value(&mut self, subquery: &LogicalPlan, is_lazy: bool) -> Result<(Rows, Expr)> {
        let (rows, schema) = (self.query(subquery)?, nullable(subquery.schema())?);
        let value = formulas(&[Expr::Column(schema.columns().remove(0))], &schema)?;
        let last = &self.graph.plan.nodes[rows];
        let is_shown = self.graph.plan.relations.iter().any(|it| it.node == rows && it.kind != RelationKind::View);
        let (input, computed) = match &*last.operator {
            Operator::Project(values) if !is_shown => (last.inputs[0], values[0].clone()),
            _ => (rows, value[0].clone()),
        };
        if is_lazy && (computed.as_column().is_none() || self.graph.facts[input].key() != Some(Vec::new())) {
            return self.unchecked_value(input, &computed, rows);
        }
        let only = vec![Call { function: Function::Only, keeps_values: false }];
        let node = self.aggregate(rows, value, only, types_of(&schema))?;
        let schema = with_column(&DFSchema::empty(), &format!("subquery {node}"), schema.field(0).data_type().clone())?;
        let column = Expr::Column(schema.columns().remove(0));
        Ok((Rows { node, schema }, column))
    }

    /// The same for a `value` of the rows of `input`, such that only the expression can fail, and so only for a row that needs it.
    fn unchecked_value(&mut self, input: usize, value: &Formula, number: usize) -> Result<(Rows, Expr)> {
        let named = |types: &[DataType]| {
            let add = |schema, (at, kind)| with_column(&schema, &format!("subquery {number}/{at}"), kind);
            types.iter().cloned().enumerate().try_fold(DFSchema::empty(), add)
        };
        let below = named(&self.graph.plan.nodes[input].types)?;
        let read = value.columns().iter().map(|&at| Expr::Column(below.qualified_field(at).into()));
        let arguments = formulas(&Vec::from_iter(read.chain([lit(1i64)])), &below)?;
        let functions = value.columns().iter().map(|_| Function::Least).chain([Function::Count]);
        let calls = functions.map(|function| Call { function, keeps_values: false }).collect();
        let schema = named(&crate::expressions::types_of(&arguments))?;
        let node = self.aggregate(input, arguments, calls, types_of(&schema))?;
        let mut columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
        let count = columns.pop().expect("the rows are counted");
        let value = weir_dialect::value_of_only_row(value.expression(&columns)?, value.data_type().clone(), count)?;
        Ok((Rows { node, schema }, value))
    }

    /// The rows that meet `condition`, perhaps with more columns.
    pub(super) fn filter(&mut self, mut input: Rows, condition: &Expr) -> Result<Rows> {
        let parts = conjuncts(condition);
        let stands_alone = |part: &&Expr| has_now(part) || with_subquery(part).is_some();
        if !parts.iter().any(stands_alone) {
            let condition = self.compile(from_ref(condition), &mut input)?.remove(0);
            input.node = self.graph.add(Operator::Filter(condition), &[input.node], types_of(&input.schema))?;
            return Ok(input);
        }
        for parts in parts.chunk_by(|a, b| !stands_alone(a) && !stands_alone(b)) {
            input = match with_subquery(parts[0]) {
                _ if has_now(parts[0]) => self.compare_with_now(input, parts[0])?,
                Some((value, comparison, bound)) => self.compare(input, value, comparison, bound)?,
                None => self.filter(input, &in_order(parts.iter().copied())?.expect("a chunk has parts"))?,
            };
        }
        Ok(input)
    }

    /// Compares without pairing each row with the `bound`, so that a change of that costs only the rows which it affects.
    fn compare(&mut self, input: Rows, value: &Expr, comparison: Comparison, bound: &Expr) -> Result<Rows> {
        let mut other = None;
        let (bound, other) = (self.provide(bound, &mut other)?, other.expect("the bound has a subquery"));
        let (mut value, mut bound) = (formulas(from_ref(value), &input.schema)?, formulas(&[bound], &other.schema)?);
        if comparison == Comparison::Eq {
            let other = Rows { node: self.graph.project(other.node, bound.clone())?, ..other };
            let schema = with_column(&DFSchema::empty(), "bound", bound[0].data_type().clone())?;
            let (keys, own) =
                ([value, formulas(&[Expr::Column(schema.columns().remove(0))], &schema)?], input.schema.clone());
            let pairs = self.pair([input, Rows { schema, ..other }], keys, None, [false; 2], false)?;
            return self.select(pairs, &own);
        }
        let threshold = Threshold {
            values: [value.remove(0), bound.remove(0)].into(),
            passes_above: matches!(comparison, Comparison::Gt | Comparison::GtEq),
            passes_equal: matches!(comparison, Comparison::LtEq | Comparison::GtEq),
        };
        let node =
            self.graph.add(Operator::Threshold(threshold), &[input.node, other.node], types_of(&input.schema))?;
        Ok(Rows { node, ..input })
    }
}

/// The conditions that must all be true, in the order in which they guard each other.
pub(super) fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Comparison::And, right }) => {
            [conjuncts(left), conjuncts(right)].concat()
        }
        Expr::Case(Case { expr: None, when_then_expr: branches, else_expr: Some(otherwise) })
            if let [(when, then)] = &branches[..]
                && **otherwise == lit(false) =>
        {
            [conjuncts(when), conjuncts(then)].concat()
        }
        _ => vec![condition],
    }
}

/// The condition that tests each of these `parts` only where the earlier ones are true.
pub(super) fn in_order<'a>(parts: impl IntoIterator<Item = &'a Expr>) -> Result<Option<Expr>> {
    let mut parts = parts.into_iter().cloned();
    let guard = |earlier, next| when(earlier, next).otherwise(lit(false));
    Ok(parts.next().map(|first| parts.try_fold(first, guard)).transpose()?)
}

/// The parts of a comparison of a row's value with one that comes from subqueries alone.
fn with_subquery(condition: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
    use Comparison::{Eq, Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Gt | GtEq | Lt | LtEq), right }) = condition else {
        return None;
    };
    let has_subquery = |it: &Expr| it.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).unwrap_or(false);
    let ways = [(&**left, *op, &**right), (&**right, op.swap()?, &**left)];
    ways.into_iter().find(|(value, _, bound)| !has_subquery(value) && has_subquery(bound) && !bound.any_column_refs())
}
