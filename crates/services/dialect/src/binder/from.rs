//! `FROM`: tables, subqueries and joins.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::JoinType;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr as Planned, LogicalPlan, LogicalPlanBuilder};
use futures::FutureExt;
use sqlparser::ast::{self, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableWithJoins};

use super::condition::test;
use super::lateral::{FunctionItem, is_lateral, named};
use super::names::{Scope, Table, find, identifier, name_in};
use super::plan::{columns_of, join};
use super::{Binder, Relation, refuse_if};
use crate::catalog::Found;
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::typed::Typed;
use crate::types::Declared;

pub(super) type Source = (LogicalPlan, Scope);

impl Binder<'_> {
    pub(super) fn sources(&mut self, items: &[TableWithJoins]) -> Result<Source> {
        let Some((first, rest)) = items.split_first() else {
            return Ok((LogicalPlanBuilder::empty(true).build()?, Scope::default()));
        };
        rest.iter().try_fold(self.joined(first)?, |left, item| {
            if !is_lateral(&item.relation) && !item.joins.iter().any(|it| is_lateral(&it.relation)) {
                let right = self.joined(item)?;
                return self.join(left, right, JoinType::Inner, &JoinConstraint::None, false);
            }
            // Its parts must see the items before it, so they are joined to those one by one.
            let left = self.join_to(left, &item.relation, JoinType::Inner, &JoinConstraint::None)?;
            self.join_all(left, &item.joins, true)
        })
    }

    fn joined(&mut self, item: &TableWithJoins) -> Result<Source> {
        let first = self.source(&item.relation)?;
        self.join_all(first, &item.joins, false)
    }

    /// With `has_more`, `first` also has the items of `FROM` that came before the left side of the joins.
    fn join_all(&mut self, first: Source, joins: &[ast::Join], has_more: bool) -> Result<Source> {
        joins.iter().try_fold(first, |left, next| {
            let (kind, constraint) = match &next.join_operator {
                JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => (JoinType::Inner, constraint),
                JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => (JoinType::Left, constraint),
                JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => (JoinType::Right, constraint),
                JoinOperator::FullOuter(constraint) => (JoinType::Full, constraint),
                JoinOperator::CrossJoin(constraint) => (JoinType::Inner, constraint),
                _ => return Err(unsupported("this kind of join")),
            };
            if matches!(next.join_operator, JoinOperator::CrossJoin(_)) != (*constraint == JoinConstraint::None) {
                return Err(SqlState::SYNTAX.error("syntax error: every join but a CROSS JOIN needs ON or USING"));
            }
            let sees_more = matches!(kind, JoinType::Right | JoinType::Full)
                || matches!(constraint, JoinConstraint::Natural | JoinConstraint::Using(_));
            refuse_if(has_more && sees_more, "this kind of join beside a lateral item")?;
            self.join_to(left, &next.relation, kind, constraint)
        })
    }

    fn join_to(
        &mut self,
        left: Source,
        factor: &TableFactor,
        kind: JoinType,
        constraint: &JoinConstraint,
    ) -> Result<Source> {
        if !is_lateral(factor) {
            let right = self.source(factor)?;
            return self.join(left, right, kind, constraint, false);
        }
        let is_unconditional =
            matches!(constraint, JoinConstraint::On(it) if it.to_string().trim_matches(['(', ')']) == "true");
        refuse_if(
            kind != JoinType::Inner && (kind != JoinType::Left || !is_unconditional),
            "an outer join to a lateral item, but for LEFT JOIN … ON true,",
        )?;
        let right = self.lateral(&left, factor, kind == JoinType::Left)?;
        self.join(left, right, JoinType::Inner, constraint, true)
    }

    /// If the join `is_paired`, the plan of `right` has the pairs of rows already.
    fn join(
        &mut self,
        left: Source,
        right: Source,
        kind: JoinType,
        constraint: &JoinConstraint,
        is_paired: bool,
    ) -> Result<Source> {
        let ((left_plan, left), (right_plan, right)) = (left, right);
        if let Some(Table { name, .. }) =
            right.tables.iter().find(|it| left.tables.iter().any(|own| own.clashes_with(it)))
        {
            return Err(SqlState::DUPLICATE_ALIAS.error(format!("table name \"{name}\" specified more than once")));
        }
        let shared: Vec<String> = match constraint {
            JoinConstraint::Using(names) => names.iter().map(|name| name_in("", name)).collect::<Result<_>>()?,
            JoinConstraint::Natural => {
                let names = left.columns.iter().map(|(name, _)| name.clone());
                names.filter(|name| right.columns.iter().any(|(other, _)| name == other)).collect()
            }
            JoinConstraint::On(_) | JoinConstraint::None => Vec::new(),
        };
        if let Some(index) = (0..shared.len()).find(|index| shared[..*index].contains(&shared[*index])) {
            let message = format!("column \"{}\" appears more than once in USING", shared[index]);
            return Err(SqlState::AMBIGUOUS_COLUMN.error(message));
        }
        let (mut conditions, mut columns) = (Vec::new(), Vec::new());
        for name in &shared {
            let missing =
                || SqlState::UNKNOWN_COLUMN.error(format!("column \"{name}\" in USING is not in both tables"));
            let side = |scope: &Scope| find(&scope.columns, name)?.cloned().ok_or_else(missing);
            let sides = vec![side(&left)?, side(&right)?];
            conditions.push(test("=", sides[0].clone(), sides[1].clone())?);
            let mut unified = Typed::unify(sides.clone())?;
            let needs_no_cast = |at: usize| sides[at].is_declared_like(&unified[at]);
            let merged = match kind {
                JoinType::Full => Typed::coalesce(sides)?,
                JoinType::Inner if !needs_no_cast(0) && needs_no_cast(1) => unified.remove(1),
                JoinType::Right => unified.remove(1),
                _ => unified.remove(0),
            };
            columns.push((name.clone(), merged));
        }
        columns.extend([left.columns, right.columns].concat().into_iter().filter(|(name, _)| !shared.contains(name)));
        let (tables, merged) = ([left.tables, right.tables].concat(), [left.merged, right.merged].concat());
        let mut scope = Scope { columns, tables, merged };
        if let JoinConstraint::On(condition) = constraint {
            conditions.push(self.within(scope.clone(), |binder| binder.condition(condition))?);
        }
        let plan = match conditions.into_iter().reduce(Planned::and) {
            condition if kind == JoinType::Inner => {
                let conditions = condition.into_iter().flat_map(split_conjunction_owned);
                self.filter(if is_paired { right_plan } else { join(left_plan, right_plan, kind, None)? }, conditions)?
            }
            condition => {
                let columns = condition.iter().flat_map(Planned::column_refs);
                let is_local = columns
                    .into_iter()
                    .all(|it| left_plan.schema().has_column(it) || right_plan.schema().has_column(it));
                refuse_if(!is_local, "a subquery or an outer query's column in the condition of an outer join")?;
                join(left_plan, right_plan, kind, condition.or(Some(Typed::constant(true).expr)))?
            }
        };
        // A merged column must be NULL where a later outer join pads this one's rows, so it is computed now.
        let sources: Vec<_> =
            scope.columns[..shared.len()].iter().map(|(_, value)| scope.unmerged(value).expr).collect();
        let plan = self.extend(plan, scope.columns.iter_mut().map(|(_, value)| value))?;
        let merged = scope.columns.iter().map(|(_, value)| value.expr.clone()).zip(sources);
        scope.merged.extend(merged.filter(|(column, source)| column != source));
        Ok((plan, scope))
    }

    fn source(&mut self, factor: &TableFactor) -> Result<Source> {
        if let Some(function) = FunctionItem::of(factor)? {
            return if function.gives_windows() { self.time_windows(&function) } else { self.lone_function(&function) };
        }
        match factor {
            TableFactor::Table {
                name,
                alias,
                with_hints,
                version: None,
                with_ordinality: false,
                json_path: None,
                sample: None,
                ..
            } if with_hints.is_empty() => {
                let (relation, schema, oid) = self.table(name)?;
                let own = name.0.last().and_then(|part| part.as_ident()).map(identifier).transpose()?;
                let (plan, mut scope) = named(relation, alias.as_ref(), &own.unwrap_or_default())?;
                (scope.tables[0].schema, scope.tables[0].oid) = (schema.filter(|_| alias.is_none()), oid);
                Ok((plan, scope))
            }
            TableFactor::Derived { alias: None, .. } if !self.context.is_job => Err(missing_alias()),
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                let relation = self.query(subquery)?;
                named(self.finish(relation)?, alias.as_ref(), "")
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => self.joined(table_with_joins),
            _ => Err(unsupported(format_args!("FROM {factor}"))),
        }
    }

    /// Also gives its schema and its `tableoid`, if it has those.
    pub(super) fn table(&mut self, written: &ObjectName) -> Result<(Relation, Option<String>, Option<Typed>)> {
        let is_file = written.0.iter().any(|part| part.as_ident().is_some_and(|it| it.quote_style == Some('\'')));
        let parts = if is_file { ObjectName(Vec::new()) } else { self.without_database(written)? };
        let name = if is_file { written.to_string() } else { name_in("public", &parts)? };
        let common = self.common_tables.iter().rfind(|table| table.name == name && written.0.len() == 1);
        if let Some(table) = common {
            return Ok((self.finish(table.relation.clone()?)?, None, None));
        }
        let parts = parts
            .0
            .iter()
            .filter_map(|part| part.as_ident())
            .map(super::names::whole_identifier)
            .collect::<Result<Vec<_>>>()?;
        let (schema, found) = match (&self.context.catalog, &parts[..]) {
            (Some(catalog), [name]) => catalog.relation(None, name)?,
            (Some(catalog), [schema, name]) => catalog.relation(Some(schema), name)?,
            _ => ("public".to_owned(), (self.context.views)(&name).unwrap_or_else(|| Found::Table(name.clone()))),
        };
        self.found(&name, found).map(|(relation, oid)| (relation, Some(schema), oid))
    }

    pub(super) fn found(&mut self, name: &str, found: Found) -> Result<(Relation, Option<Typed>)> {
        match found {
            Found::Table(name) => {
                let table =
                    self.context.tables.table(&name).now_or_never().expect("looking up a table does not wait")?;
                let missing = || SqlState::UNKNOWN_TABLE.error(format!("relation \"{name}\" does not exist"));
                let mut relation = self.scan(&name, table.ok_or_else(missing)?)?;
                relation.values.iter_mut().for_each(|column| column.declared = Declared::of_column(&column.data_type));
                if let Some((_, known)) = self.known_columns.iter().find(|(table, _)| *table == name) {
                    let columns = relation.names.into_iter().zip(relation.values);
                    (relation.names, relation.values) = columns.filter(|(name, _)| known.contains(name)).unzip();
                }
                Ok((relation, None))
            }
            Found::Rows(rows, types) => {
                let mut relation = self.scan(name, rows)?;
                relation.values.iter_mut().zip(types).for_each(|(column, kind)| column.declared = kind.declared);
                let hidden = relation.names.pop_if(|name| name == "tableoid").and_then(|_| relation.values.pop());
                Ok((relation, hidden))
            }
            Found::View(query, names, known_columns) => {
                let outer = (std::mem::take(&mut self.scopes), std::mem::take(&mut self.common_tables));
                let outer_columns = std::mem::replace(&mut self.known_columns, known_columns);
                let relation = self.query(&query);
                ((self.scopes, self.common_tables), self.known_columns) = (outer, outer_columns);
                let mut relation = relation?;
                // A name in it may now stand for another table.
                refuse_if(relation.values.len() != names.len(), "a view of a table that has changed since")?;
                relation.names = names;
                Ok((self.finish(relation)?, None))
            }
        }
    }

    /// Another database's name stays, so that nothing is found there.
    pub(super) fn without_database(&self, written: &ObjectName) -> Result<ObjectName> {
        let [first, rest @ ..] = &written.0[..] else { return Ok(written.clone()) };
        let first = first.as_ident().filter(|_| rest.len() == 2).map(identifier).transpose()?;
        let is_own = first.is_some_and(|first| self.context.facts.contains(&("current_database", &first)));
        Ok(if is_own { ObjectName(rest.into()) } else { written.clone() })
    }

    pub(super) fn scan(&mut self, name: &str, table: Arc<dyn TableProvider>) -> Result<Relation> {
        let plan =
            LogicalPlanBuilder::scan(datafusion::common::TableReference::bare(name), provider_as_source(table), None)?
                .build()?;
        let fields = plan.schema().fields().clone();
        let values =
            columns_of(&plan).zip(&fields).map(|(column, field)| Typed::new(column, field.data_type().clone()));
        let values: Vec<_> = values.collect();
        refuse_if(values.iter().any(|value| value.kind().is_none()), "a table with a column of an unknown type")?;
        self.finish(Relation { plan, names: fields.iter().map(|field| field.name().clone()).collect(), values })
    }

    /// An expression that must come out as a constant.
    pub(super) fn lone_constant(&mut self, expression: &ast::Expr) -> Result<Typed> {
        let value = self.within(Scope::default(), |binder| binder.expression(expression))?;
        value.check_constant()?;
        if value.is_constant() {
            Ok(value)
        } else {
            Err(unsupported(format_args!("{expression} in the place of a constant")))
        }
    }
}

/// PostgreSQL 15 wants one. A job does not.
pub(super) fn missing_alias() -> SqlError {
    SqlState::SYNTAX.error("subquery in FROM must have an alias, as in FROM (SELECT …) AS q")
}

impl Relation {
    pub fn rename(&mut self, alias: &TableAlias) -> Result<()> {
        refuse_if(alias.at.is_some() || alias.columns.iter().any(|it| it.data_type.is_some()), "this form of alias")?;
        if alias.columns.len() > self.names.len() {
            return Err(SqlState::INVALID_REFERENCE.error(format!(
                "{} has only {} columns",
                alias.name,
                self.names.len()
            )));
        }
        self.names
            .iter_mut()
            .zip(&alias.columns)
            .try_for_each(|(name, new)| identifier(&new.name).map(|new| *name = new))
    }
}
