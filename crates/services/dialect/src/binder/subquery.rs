//! Subqueries in expressions.
//!
//! All kinds come down to aggregates over the subquery's rows: `EXISTS` counts them, and `IN` counts those that match.

use std::rc::Rc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{Expr as Planned, LogicalPlan, lit, scalar_subquery, try_cast};
use sqlparser::ast::{self, Expr};

use super::aggregate::AggregateCall;
use super::condition::{Quantifier, equality, test};
use super::dependent::Dependent;
use super::each_row::Shape;
use super::plan::{named, projection};
use super::query::{Body, OpenQuery};
use super::select::Block;
use super::shared::share;
use super::{Binder, Relation, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::typed::Typed;

/// A subquery's rows for one outer row: `values`, on the rows of `input` that meet `conditions`.
struct Rows {
    input: LogicalPlan,
    conditions: Vec<Planned>,
    values: Vec<Typed>,
}

impl Binder<'_> {
    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        if self.runs_for_each_row {
            return self.value_for_each_row(query);
        }
        let query = self.open_subquery(query)?;
        match query.body {
            Body::Select(block) if self.is_correlated(&block) && block.grouping.is_some() => {
                refuse_if(query.limits.0 > 0 || query.limits.1 == Some(0), "LIMIT in a correlated subquery")?;
                self.correlated_total(*block)
            }
            Body::Select(ref block) if self.is_correlated(block) => {
                refuse_if(block.distinct, "DISTINCT in a correlated subquery that gives one value")?;
                let Rows { input, conditions, values } = self.rows(query)?;
                let value = only(values)?.settled()?;
                let declared = value.declared;
                let calls = vec![self.any_of(value), self.count(Typed::constant(1i64))];
                let [value, count] = self.depend(input, conditions, calls);
                Ok(if_single(value, count.expr)?.declared_as(declared))
            }
            _ => {
                let relation = self.close_query(query)?;
                self.only_value(relation)
            }
        }
    }

    fn open_subquery(&mut self, query: &ast::Query) -> Result<OpenQuery> {
        self.has_subqueries = true;
        let query = self.open_query(query)?;
        let has_sets = matches!(&query.body, Body::Select(block) if !block.sets.is_empty());
        refuse_if(has_sets, "a function that gives rows in the select list of this subquery").map(|()| query)
    }

    /// The value of a subquery that stands alone. DataFusion runs it once, before the query.
    pub(super) fn only_value(&mut self, relation: Relation) -> Result<Typed> {
        let Relation { plan, values, .. } = self.finish(relation)?;
        // It is NULL if there is no row, but DataFusion would believe a column that is never NULL.
        let value = only(values)?;
        let nullable = named(try_cast(value.expr.clone(), value.data_type.clone()), &value);
        // It may be copied into a plan that is run apart, such as the one that finds the rows which choose a subquery.
        let subquery = scalar_subquery(projection(share(plan)?, vec![nullable])?.into());
        Ok(Typed::new(subquery, value.data_type).declared_as(value.declared))
    }

    /// `(SELECT sum(…) FROM … WHERE …)`, which has one row unless `HAVING` takes it away.
    fn correlated_total(&mut self, block: Block) -> Result<Typed> {
        refuse_draws(&block)?;
        let is_total = block.grouping.is_some_and(|grouping| grouping.keys.is_empty() && grouping.sets.len() == 1);
        refuse_if(!is_total || !block.windows.is_empty(), "GROUP BY or OVER in a correlated subquery")?;
        let value = only(block.values)?.settled()?;
        let declared = value.declared;
        let value = block.having.map_or(Ok(value.clone()), |having| value.only_if(having))?.declared_as(declared);
        if value.expr.column_refs().iter().any(|column| block.input.schema().has_column(column)) {
            return Err(SqlState::GROUPING
                .error("a column must appear in the GROUP BY clause or be used in an aggregate function"));
        }
        for call in &block.aggregates {
            // An aggregate of only the outer query's columns is the outer query's.
            let read = self.columns_read(call.arguments.iter().map(|argument| &argument.expr));
            let is_own = read.is_empty() || read.iter().any(|column| block.input.schema().has_column(column));
            refuse_if(!is_own, "an aggregate of an outer query's columns")?;
        }
        self.dependents.push(Rc::new(Dependent {
            input: block.input,
            conditions: block.conditions,
            calls: block.aggregates,
            is_chosen: None,
        }));
        Ok(value)
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Planned> {
        if self.runs_for_each_row {
            return Ok(self.for_each_row(query, Shape::Exists)?.0.expr.is_not_null());
        }
        let mut query = self.open_subquery(query)?;
        if let (0, Some(1..)) = query.limits {
            query.limits.1 = None;
        }
        let is_correlated = matches!(&query.body, Body::Select(block) if self.is_correlated(block));
        if !is_correlated {
            query.limits.1 = query.limits.1.map_or(Some(1), |fetch| Some(fetch.min(1)));
        }
        let Rows { input, conditions, .. } = self.rows(query)?;
        let calls = vec![self.count(Typed::constant(1i64))];
        let [count] = self.depend(input, conditions, calls);
        Ok(is_positive(count))
    }

    /// `value IN (SELECT …)`, `value > ALL (SELECT …)` and the like.
    pub(super) fn quantified_subquery(
        &mut self,
        value: &Expr,
        comparison: &str,
        quantifier: Quantifier,
        query: &ast::Query,
    ) -> Result<Planned> {
        if self.runs_for_each_row && !matches!(value, Expr::Tuple(_)) {
            let (value, array) = (self.expression(value)?, self.array_subquery(query)?);
            return self.quantified_array(value, comparison, quantifier, array);
        }
        let first_nested = self.dependents.len();
        let values =
            self.expressions(if let Expr::Tuple(row) = value { &row[..] } else { std::slice::from_ref(value) })?;
        let query = self.open_subquery(query)?;
        let Rows { input, conditions, values: items } = self.rows(query)?;
        if items.len() != values.len() {
            return Err(SqlState::SYNTAX.error("the subquery has too many or too few columns"));
        }
        // ALL is false as soon as one row fails.
        let (comparison, negated) = match (quantifier, comparison) {
            (Quantifier::All, "<>") => ("=", false),
            _ => (comparison, quantifier == Quantifier::All),
        };
        refuse_if(values.len() > 1 && (comparison != "=" || negated), "this comparison of a row with a subquery")?;
        let tests =
            values.into_iter().zip(items).map(|(value, item)| test(comparison, value.copy()?, item.settled()?.copy()?));
        let tests = tests
            .map(|test| Ok(if negated { Planned::Not(test?.into()) } else { test? }))
            .collect::<Result<Vec<_>>>()?;

        let [is_met, is_unknown] = match conditions.iter().chain(&tests).any(|it| self.has_varying_subquery(it)) {
            true => self.match_in_one_pass(input, conditions, tests)?,
            false => self.match_by_joins(input, conditions, tests, first_nested)?,
        };
        let branches =
            vec![(is_met, Typed::constant(quantifier == Quantifier::Any)), (is_unknown, Typed::unknown(None))];
        Ok(Typed::choose(branches, Typed::constant(quantifier == Quantifier::All))?.expr)
    }

    /// Whether any row meets all `tests`, and if none does, whether a `NULL` leaves that unknown.
    ///
    /// It pairs each row with each outer one, which is slow, but it computes a nested subquery only once.
    fn match_in_one_pass(
        &mut self,
        input: LogicalPlan,
        conditions: Vec<Planned>,
        tests: Vec<Planned>,
    ) -> Result<[Planned; 2]> {
        let all = conjunction(tests).ok_or_else(|| unsupported("an empty row"))?;
        let mut count_if = |test: Planned| Typed::constant(1i64).only_if(test).map(|one| self.count(one));
        let calls = vec![count_if(all.clone())?, count_if(all.is_null())?];
        Ok(self.depend(input, conditions, calls).map(is_positive))
    }

    /// The same, by counts that can each be a join on equal keys. The dependents from `first_nested` on are inside.
    fn match_by_joins(
        &mut self,
        input: LogicalPlan,
        conditions: Vec<Planned>,
        tests: Vec<Planned>,
        first_nested: usize,
    ) -> Result<[Planned; 2]> {
        // Each count below reads these rows again, and works the nested subqueries out again.
        let input = share(input)?;
        for nested in self.dependents[first_nested..].iter_mut().map(Rc::make_mut) {
            nested.input = share(nested.input.clone())?;
        }
        let count_where = |binder: &mut Self, more: Vec<Planned>| {
            let calls = vec![binder.count(Typed::constant(1i64))];
            let [count] = binder.depend(input.clone(), [conditions.clone(), more].concat(), calls);
            is_positive(count)
        };
        let may_match = || tests.iter().map(|test| test.clone().is_not_false());
        let is_unknown = match &tests[..] {
            // Then only a NULL on either side leaves it unknown, and the rows need not be paired to find one.
            [test] if let Some((value, item)) = equality(test) => {
                let has_null = count_where(self, vec![item.clone().is_null()]);
                has_null.or(value.clone().is_null().and(count_where(self, Vec::new())))
            }
            // Pairing every row with every other would take hours, so pair only those that have a NULL.
            [_, _, ..] if let Some(sides) = tests.iter().map(equality).collect::<Option<Vec<_>>>() => {
                let (values, items): (Vec<_>, Vec<_>) = sides.into_iter().unzip();
                let [by_value, by_item] = [values, items].map(|row| {
                    let has_null = disjunction(row.into_iter().map(|field| field.clone().is_null()));
                    count_where(self, has_null.into_iter().chain(may_match()).collect())
                });
                by_value.or(by_item)
            }
            _ => count_where(self, may_match().collect()),
        };
        Ok([count_where(self, tests), is_unknown])
    }

    /// Repeats and order are not kept.
    fn rows(&mut self, query: OpenQuery) -> Result<Rows> {
        match query.body {
            Body::Select(block) if self.is_correlated(&block) => {
                let is_plain = block.grouping.is_none() && block.windows.is_empty() && block.distinct_on.is_empty();
                refuse_if(
                    !is_plain || query.limits != (0, None),
                    "an aggregate, OVER or LIMIT in this correlated subquery",
                )?;
                refuse_draws(&block)?;
                Ok(Rows { input: block.input, conditions: block.conditions, values: block.values })
            }
            _ => {
                let relation = self.close_query(query)?;
                let Relation { plan, values, .. } = self.finish(relation)?;
                Ok(Rows { input: plan, conditions: Vec::new(), values })
            }
        }
    }

    fn is_correlated(&self, block: &Block) -> bool {
        let arguments = block.aggregates.iter().flat_map(|call| &call.arguments);
        let values = block.values.iter().filter(|_| block.grouping.is_none() && block.windows.is_empty());
        let read = self.columns_read(block.conditions.iter().chain(arguments.chain(values).map(|value| &value.expr)));
        read.iter().any(|column| !block.input.schema().has_column(column))
    }

    /// Gives the columns that will hold the results of `calls`.
    fn depend<const N: usize>(
        &mut self,
        input: LogicalPlan,
        conditions: Vec<Planned>,
        calls: Vec<AggregateCall>,
    ) -> [Typed; N] {
        let outputs = std::array::from_fn(|index| calls[index].output.clone());
        self.dependents.push(Rc::new(Dependent { input, conditions, calls, is_chosen: None }));
        outputs
    }
}

/// The `value` of a subquery, which is of type `kind`. It fails if the subquery's `count` of rows is above 1.
pub fn value_of_only_row(value: Planned, kind: DataType, count: Planned) -> Result<Planned> {
    Ok(if_single(Typed::new(value, kind), count.clone())?.only_if(count.gt(lit(0i64)))?.expr)
}

fn if_single(value: Typed, count: Planned) -> Result<Typed> {
    value.only_if(Typed::helper("is_single", DataType::Boolean, vec![Typed::new(count, DataType::Int64)]).expr)
}

/// A correlated subquery is run once for all outer rows, where PostgreSQL would draw new numbers for each.
fn refuse_draws(block: &Block) -> Result<()> {
    let values = block.aggregates.iter().flat_map(|call| &call.arguments).chain(&block.values);
    let draws = values.map(|value| &value.expr).chain(&block.conditions).any(Planned::is_volatile)
        || block.input.exists(|node| Ok(node.expressions().iter().any(Planned::is_volatile)))?;
    refuse_if(draws, "random() in a correlated subquery")
}

fn only(mut values: Vec<Typed>) -> Result<Typed> {
    values
        .pop()
        .filter(|_| values.is_empty())
        .ok_or_else(|| SqlState::SYNTAX.error("subquery must return only one column"))
}

fn is_positive(count: Typed) -> Planned {
    count.expr.gt(lit(0i64))
}
