//! The steps from which plans are built.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::logical_plan::{Filter, Join, Projection, Sort, Union};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use sqlparser::ast::OrderByExpr;

use super::{Binder, Relation, refuse_if};
use crate::error::Result;
use crate::typed::Typed;

/// An item of an `ORDER BY`.
#[derive(Clone, PartialEq)]
pub(super) struct Ordered {
    pub value: Typed,
    pub options: SortOptions,
}

impl Ordered {
    pub fn new(value: Typed, item: &OrderByExpr) -> Result<Self> {
        refuse_if(item.with_fill.is_some(), "WITH FILL")?;
        let descending = item.options.asc == Some(false);
        let options = SortOptions { descending, nulls_first: item.options.nulls_first.unwrap_or(descending) };
        Ok(Self { value: value.settled()?, options })
    }

    pub fn by(&self, key: Expr) -> SortExpr {
        key.sort(!self.options.descending, self.options.nulls_first)
    }
}

impl Binder<'_> {
    /// A column with a name of its own. `hint` is for those who read plans.
    pub(super) fn new_column(&mut self, hint: &str, data_type: &DataType) -> Typed {
        self.columns_named += 1;
        Typed::new(Column::new_unqualified(format!("{hint}#{}", self.columns_named)).into(), data_type.clone())
    }

    /// Computes the relation's values, so that they are all of its plan's columns, under new names.
    pub(super) fn finish(&mut self, relation: Relation) -> Result<Relation> {
        let values = relation.values.into_iter().map(Typed::settled).collect::<Result<Vec<_>>>()?;
        let column = |(name, it): (&String, &Typed)| self.new_column(name, &it.data_type).declared_as(it.declared);
        let columns: Vec<_> = relation.names.iter().zip(&values).map(column).collect();
        Ok(Relation { plan: self.project(relation.plan, &values, &columns)?, names: relation.names, values: columns })
    }

    /// A plan with just `columns`, which hold `values`.
    pub(super) fn project(&mut self, plan: LogicalPlan, values: &[Typed], columns: &[Typed]) -> Result<LogicalPlan> {
        let plan = self.provide(plan, values.iter().map(|value| &value.expr))?;
        projection(plan, values.iter().zip(columns).map(|(value, column)| named(value.expr.clone(), column)).collect())
    }

    /// Adds columns for those of `values` that are not columns yet, and puts the columns in their place.
    pub(super) fn extend<'v>(
        &mut self,
        plan: LogicalPlan,
        values: impl IntoIterator<Item = &'v mut Typed>,
    ) -> Result<LogicalPlan> {
        let values: Vec<_> = values.into_iter().collect();
        let plan = self.provide(plan, values.iter().map(|value| &value.expr))?;
        let mut added: Vec<(Expr, Typed)> = Vec::new();
        for value in values.into_iter().filter(|value| !matches!(value.expr, Expr::Column(_))) {
            let column = match added.iter().find(|(known, _)| *known == value.expr) {
                Some((_, column)) => column.clone(),
                None => added.push_mut((value.expr.clone(), self.new_column("", &value.data_type))).1.clone(),
            };
            *value = column.declared_as(value.declared);
        }
        if added.is_empty() {
            return Ok(plan);
        }
        let columns = columns_of(&plan).chain(added.into_iter().map(|(value, column)| named(value, &column))).collect();
        projection(plan, columns)
    }

    pub(super) fn filter(
        &mut self,
        plan: LogicalPlan,
        conditions: impl IntoIterator<Item = Expr>,
    ) -> Result<LogicalPlan> {
        // The rows that choose a subquery are found apart from the rest of the plan, so other conditions go first.
        let (choosing, others): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|it| self.chooses_subquery(it));
        // Those without a subquery go before any is joined, so that `FROM a, b WHERE …` gets its keys from them.
        let has_dependent = |it: &Expr| it.column_refs().into_iter().any(|column| self.dependent_of(column).is_some());
        let (dependent, plain): (Vec<_>, Vec<_>) = match others.iter().any(has_dependent) {
            true => others
                .into_iter()
                .flat_map(split_conjunction_owned)
                .partition(|it| it.is_volatile() || has_dependent(it)),
            false => (Vec::new(), others),
        };
        let mut groups =
            [plain, dependent, choosing].into_iter().filter_map(|group| group.into_iter().reduce(Expr::and));
        groups.try_fold(plan, |plan, condition| {
            let plan = self.provide(plan, [&condition])?;
            Ok(LogicalPlan::Filter(Filter::try_new(condition, plan.into())?))
        })
    }

    pub(super) fn sort(&mut self, plan: LogicalPlan, order: &[Ordered]) -> Result<LogicalPlan> {
        if order.is_empty() {
            return Ok(plan);
        }
        let mut keys: Vec<_> = order.iter().map(|item| item.value.clone().key()).collect();
        let input = self.extend(plan, &mut keys)?.into();
        Ok(LogicalPlan::Sort(Sort { expr: sort_keys(order, keys), input, fetch: None }))
    }
}

/// Equal expressions are computed once, where PostgreSQL would draw a number for each.
pub(super) fn refuse_same_draw<'a>(values: &[Typed], others: impl IntoIterator<Item = &'a Typed>) -> Result<()> {
    let is_same = others.into_iter().any(|other| other.expr.is_volatile() && values.contains(other));
    refuse_if(is_same, "the same expression with random() twice in this SELECT")
}

/// Whether a query may be counting on the order of a subquery, which PostgreSQL would keep and DataFusion would not.
pub(super) fn has_sort(plan: &LogicalPlan) -> Result<bool> {
    Ok(plan.exists(|node| Ok(matches!(node, LogicalPlan::Sort(_))))?)
}

/// A key that comes again decides nothing.
pub(super) fn sort_keys(order: &[Ordered], keys: Vec<Typed>) -> Vec<SortExpr> {
    let is_first = |index: &usize| !keys[..*index].contains(&keys[*index]);
    (0..keys.len()).filter(is_first).map(|index| order[index].by(keys[index].expr.clone())).collect()
}

/// `value`, as the column that `column` refers to.
pub(super) fn named(value: Expr, column: &Typed) -> Expr {
    value.alias(column.expr.try_as_col().expect("it was made as a column").name())
}

pub(super) fn columns_of(plan: &LogicalPlan) -> impl Iterator<Item = Expr> + use<> {
    plan.schema().columns().into_iter().map(Expr::Column)
}

pub(super) fn projection(plan: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(columns, plan.into())?))
}

/// The optimizer finds the keys in `condition`.
pub(super) fn join(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: JoinType,
    condition: Option<Expr>,
) -> Result<LogicalPlan> {
    join_by_keys(left, right, kind, Vec::new(), condition, NullEquality::NullEqualsNothing)
}

pub(super) fn join_by_keys(
    left: LogicalPlan,
    right: LogicalPlan,
    kind: JoinType,
    keys: Vec<(Expr, Expr)>,
    condition: Option<Expr>,
    nulls: NullEquality,
) -> Result<LogicalPlan> {
    let join = Join::try_new(left.into(), right.into(), keys, condition, kind, JoinConstraint::On, nulls, false)?;
    Ok(LogicalPlan::Join(join))
}

/// The plans must have the same columns.
pub(super) fn union(mut plans: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    match plans.len() {
        1 => Ok(plans.remove(0)),
        _ => Ok(LogicalPlan::Union(Union::try_new(plans.into_iter().map(Arc::new).collect())?)),
    }
}
