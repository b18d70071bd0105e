//! A whole query: `WITH`, its body, `ORDER BY` and `LIMIT`.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::logical_expr::logical_plan::RecursiveQuery;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use sqlparser::ast::{
    self, Distinct, Expr, LimitClause, OrderByExpr, OrderByKind, SetExpr, SetOperator, SetQuantifier,
};
use weir_parser::{Node, Syntax};

use super::names::{Scope, identifier, name_in};
use super::plan::Ordered;
use super::select::{Block, output_reference};
use super::shared::{Rounds, recursion, share};
use super::{Binder, Relation, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::resolve::common_type;
use crate::typed::Typed;
use crate::types::Type;

/// More rows than any query gives, and few enough for DataFusion to add up and double.
const ALL_ROWS: usize = 1 << 56;

/// One query of a `WITH`.
pub(super) struct CommonTable {
    pub name: String,
    /// An error where it may not be read.
    pub relation: Result<Relation>,
}

/// A query whose last steps are still open, so that an enclosing query can take it apart.
pub(super) struct OpenQuery {
    pub body: Body,
    /// The rows to skip, and then how many to give.
    pub limits: (usize, Option<usize>),
}

pub(super) enum Body {
    Select(Box<Block>),
    Other(Box<Relation>),
}

impl Binder<'_> {
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<Relation> {
        let open = self.open_query(query)?;
        self.close_query(open)
    }

    pub(super) fn open_query(&mut self, query: &ast::Query) -> Result<OpenQuery> {
        let is_foreign = query.for_clause.is_some() || query.settings.is_some() || query.format_clause.is_some();
        refuse_if(is_foreign || !query.locks.is_empty() || !query.pipe_operators.is_empty(), "this form of query")?;
        refuse_if(
            is_merged_with_inner(query),
            "ORDER BY, LIMIT, OFFSET or DISTINCT ON both inside and after parentheses",
        )?;
        let order = match &query.order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: OrderByKind::Expressions(order), interpolate: None }) => order,
            Some(other) => return Err(unsupported(other)),
        };
        let outer_tables = self.common_tables.len();
        self.with(query)?;
        let body = match &*query.body {
            SetExpr::Select(select) => Body::Select(self.block(select, order)?.into()),
            body => Body::Other(self.ordered_set(body, order)?.into()),
        };
        self.common_tables.truncate(outer_tables);
        Ok(OpenQuery { body, limits: self.limits(query)? })
    }

    pub(super) fn close_query(&mut self, query: OpenQuery) -> Result<Relation> {
        let mut relation = match query.body {
            Body::Select(block) => self.plan_block(*block)?,
            Body::Other(relation) => *relation,
        };
        if let (skip @ 1.., fetch) | (skip, fetch @ Some(_)) = query.limits {
            // DataFusion may drop the sort below an OFFSET that has no LIMIT.
            let fetch = fetch.or(Some(ALL_ROWS));
            relation.plan = LogicalPlanBuilder::from(relation.plan).limit(skip, fetch)?.build()?;
        }
        Ok(relation)
    }

    fn ordered_set(&mut self, body: &SetExpr, order: &[OrderByExpr]) -> Result<Relation> {
        let relation = self.set_expression(body)?;
        if order.is_empty() {
            return Ok(relation);
        }
        let relation = self.finish(relation)?;
        let order = order.iter().map(|item| {
            let only_names = || SqlState::INVALID_REFERENCE.error("this ORDER BY can only name the result's columns");
            let index = output_reference(&item.expr, &relation.names, &relation.values)?.ok_or_else(only_names)?;
            Ordered::new(relation.values[index].clone(), item)
        });
        let order = order.collect::<Result<Vec<_>>>()?;
        Ok(Relation { plan: self.sort(relation.plan, &order)?, ..relation })
    }

    fn limits(&mut self, query: &ast::Query) -> Result<(usize, Option<usize>)> {
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(other) => return Err(unsupported(other)),
        };
        let fetch = match (&query.fetch, limit) {
            (None, limit) => self.row_count(limit)?,
            (Some(ast::Fetch { with_ties: false, percent: false, quantity: None }), None) => Some(1),
            (Some(ast::Fetch { with_ties: false, percent: false, quantity }), None) => {
                self.row_count(quantity.as_ref())?
            }
            (Some(other), _) => return Err(unsupported(other)),
        };
        Ok((self.row_count(offset)?.unwrap_or(0), fetch))
    }

    fn row_count(&mut self, count: Option<&Expr>) -> Result<Option<usize>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.lone_constant(count)?;
        common_type([count.kind(), Some(Type::BigInt)].into_iter())?;
        let count = count.cast(Type::BigInt)?;
        count.check_constant()?;
        let negative = |_| SqlState::INVALID_LIMIT.error("LIMIT and OFFSET must not be negative");
        count.value::<i64>().map(|count| usize::try_from(count.min(ALL_ROWS as i64)).map_err(negative)).transpose()
    }

    fn with(&mut self, query: &ast::Query) -> Result<()> {
        let Some(with) = &query.with else { return Ok(()) };
        let names = with.cte_tables.iter().map(|table| identifier(&table.alias.name)).collect::<Result<Vec<_>>>()?;
        let first = self.common_tables.len();
        for (index, name) in names.iter().enumerate() {
            if names[..index].contains(name) {
                return Err(
                    SqlState::DUPLICATE_ALIAS.error(format!("WITH query name \"{name}\" specified more than once"))
                );
            }
            if with.recursive {
                let relation = Err(unsupported(format_args!("reading {name} here, before it is defined,")));
                self.common_tables.push(CommonTable { name: name.clone(), relation });
            }
        }
        for (index, (table, name)) in with.cte_tables.iter().zip(names).enumerate() {
            refuse_if(table.from.is_some(), "this form of WITH")?;
            let mut relation = match with.recursive && times_read(&*table.query, &name) > 0 {
                true => self.recursive(table, first + index)?,
                false => self.query(&table.query).and_then(|relation| self.finish(relation))?,
            };
            relation.rename(&table.alias)?;
            if times_read(query, &name) - times_read(&*table.query, &name) > 1 {
                relation.plan = share(relation.plan)?;
            }
            match with.recursive {
                true => self.common_tables[first + index].relation = Ok(relation),
                false => self.common_tables.push(CommonTable { name, relation: Ok(relation) }),
            }
        }
        Ok(())
    }

    /// `first UNION [ALL] next`, where `next` reads the rows of the round before as common table number `slot`.
    fn recursive(&mut self, table: &ast::Cte, slot: usize) -> Result<Relation> {
        let (query, name) = (&table.query, self.common_tables[slot].name.clone());
        let is_bare =
            query.with.is_none() && query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none();
        let refused = || unsupported("a recursive query that is not: … UNION [ALL] SELECT … FROM itself …");
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = &*query.body else {
            return Err(refused());
        };
        let mut first = self.set_expression(left)?;
        let widened =
            first.values.into_iter().map(|it| Ok(it.clone().settled()?.with_own_scale().declared_as(it.declared)));
        first.values = widened.collect::<Result<_>>()?;
        let mut first = self.finish(first)?;
        first.rename(&table.alias)?;

        let fields =
            first.plan.schema().fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true));
        let round = format!("{name}#{}", self.columns_named);
        let mut previous =
            self.scan(&round, Arc::new(CteWorkTable::new(&round, Schema::new(fields.collect::<Vec<_>>()).into())))?;
        previous.values.iter_mut().zip(&first.values).for_each(|(value, column)| value.declared = column.declared);
        self.common_tables[slot].relation = Ok(Relation { names: first.names.clone(), ..previous });
        let next = self.set_expression(right)?;
        if next.values.len() != first.values.len() {
            return Err(SqlState::SYNTAX.error("each UNION query must have the same number of columns"));
        }
        let values = next.values.into_iter().zip(&first.values).map(|(value, column)| {
            let value = Typed::unify(vec![column.clone(), value])?.remove(1);
            let message = "a recursive query's first part must have the type of the whole; cast its columns";
            let is_alike = value.is_declared_like(column);
            is_alike.then(|| value.with_own_scale()).ok_or_else(|| SqlState::TYPE_MISMATCH.error(message))
        });
        let next = self.project(next.plan, &values.collect::<Result<Vec<_>>>()?, &first.values)?;
        // DataFusion runs the same operators again in each round, and most of them remember the last.
        let is_simple = |node: &LogicalPlan| match node {
            LogicalPlan::TableScan(scan) => scan.table_name.table() == round,
            _ => matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Filter(_)),
        };
        let mut steps = std::iter::successors(Some(&next), |node| node.inputs().first().copied());
        if !is_bare || times_read(&**right, &name) != 1 {
            return Err(refused());
        }
        let is_distinct = *set_quantifier != SetQuantifier::All;
        if is_distinct || !steps.all(is_simple) {
            refuse_if(!self.context.may_hide_plans, "in this place, such a recursive query")?;
            refuse_if(
                !reads_round_plainly(right, &name),
                "a recursive query that reads itself in a subquery or an outer join,",
            )?;
            let is_grouped = std::iter::successors(Some(&next), |node| node.inputs().first().copied())
                .take_while(|node| is_simple(node) || matches!(node, LogicalPlan::Aggregate(_)))
                .any(|node| matches!(node, LogicalPlan::Aggregate(_)));
            refuse_if(is_grouped, "GROUP BY, DISTINCT or an aggregate in a recursive query")?;
            let is_loose = first.values.iter().any(|it| it.clone().key() != *it);
            refuse_if(is_distinct && is_loose, "a recursive UNION, without ALL, of a column of this type")?;
            return Ok(Relation {
                plan: recursion(first.plan, Rounds { plan: next, table: round, is_distinct })?,
                ..first
            });
        }
        let plan = RecursiveQuery::try_new(round, first.plan.into(), next.into(), false)?;
        Ok(Relation { plan: LogicalPlan::RecursiveQuery(plan), ..first })
    }

    pub(super) fn values(&mut self, values: &ast::Values) -> Result<Relation> {
        refuse_if(values.explicit_row || values.value_keyword, "this form of VALUES")?;
        let rows = self
            .within(Scope::default(), |binder| values.rows.iter().map(|row| binder.expressions(row.iter())).collect());
        let rows: Vec<Vec<Typed>> = rows?;
        if rows.iter().any(|row| row.len() != rows[0].len() || row.is_empty()) {
            return Err(SqlState::SYNTAX.error("VALUES lists must all be the same length"));
        }
        let columns = (0..rows[0].len()).map(|index| Typed::unify(rows.iter().map(|row| row[index].clone()).collect()));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let types: Vec<_> = columns.iter().map(|column| column[0].data_type.clone()).collect();
        let rows = (0..rows.len()).map(|index| columns.iter().map(|column| column[index].clone()).collect());
        let names = (1..=types.len()).map(|number| format!("column{number}")).collect();
        let mut relation = self.constant_rows(names, &types, rows.collect())?;
        relation.values.iter_mut().zip(&columns).for_each(|(value, column)| value.declared = column[0].declared);
        Ok(relation)
    }
}

/// PostgreSQL reads `(SELECT … LIMIT 3) ORDER BY x` as if there were no parentheses, and so sorts first.
fn is_merged_with_inner(query: &ast::Query) -> bool {
    let is_limited = |query: &ast::Query| query.limit_clause.is_some() || query.fetch.is_some();
    let nested = std::iter::successors(Some(query), |query| match &*query.body {
        SetExpr::Query(inner) => Some(inner),
        _ => None,
    });
    let picks =
        |inner: &ast::Query| inner.body.as_select().is_some_and(|it| matches!(it.distinct, Some(Distinct::On(_))));
    let clashes = |inner: &ast::Query| match query.order_by {
        Some(_) => is_limited(inner) || inner.order_by.is_some() || picks(inner),
        None => is_limited(inner) && is_limited(query),
    };
    nested.skip(1).any(clashes)
}

/// Whether `next` joins the table `name` to others and no more, which PostgreSQL allows.
fn reads_round_plainly(next: &SetExpr, name: &str) -> bool {
    use ast::JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
    let select = match next {
        SetExpr::Query(inner) if inner.with.is_none() => return reads_round_plainly(&inner.body, name),
        SetExpr::Select(select) => select,
        _ => return false,
    };
    let is_itself =
        |it: &ast::TableFactor| matches!(it, ast::TableFactor::Table { args: None, .. }) && times_read(it, name) == 1;
    select.from.iter().any(|item| {
        let is_inner = |it: &ast::Join| matches!(it.join_operator, Join(_) | Inner(_) | CrossJoin(_));
        item.joins.iter().all(|it| is_inner(it) || matches!(it.join_operator, Left(_) | LeftOuter(_)))
            && (is_itself(&item.relation) || item.joins.iter().any(|it| is_inner(it) && is_itself(&it.relation)))
    })
}

/// How often `syntax` names the table `name`, or another that hides it.
fn times_read(syntax: &impl Syntax, name: &str) -> usize {
    let mut count = 0;
    let _ = weir_parser::walk(syntax, |node| {
        count += usize::from(matches!(node, Node::Table(table) if name_in("", table).is_ok_and(|table| table == name)));
        ControlFlow::<()>::Continue(())
    });
    count
}
