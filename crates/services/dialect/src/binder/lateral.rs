//! The items of `FROM` that may read those before them: functions, and `LATERAL` subqueries.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, TableAlias, TableFactor};

use super::call::Call;
use super::each_row::Shape;
use super::from::{Source, missing_alias};
use super::names::{Scope, identifier, name_in};
use super::sets::List;
use super::{Binder, Relation};
use crate::array::Items;
use crate::error::{Result, unsupported};
use crate::typed::Typed;
use crate::types::Type;

/// A function in `FROM`.
pub(super) struct FunctionItem<'a> {
    pub name: String,
    pub arguments: Vec<&'a Expr>,
    pub alias: Option<&'a TableAlias>,
    has_ordinality: bool,
}

impl<'a> FunctionItem<'a> {
    pub fn of(factor: &'a TableFactor) -> Result<Option<Self>> {
        let plain = |arguments: &'a [FunctionArg]| {
            let plain = arguments.iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(value),
                _ => Err(unsupported(format_args!("the argument {argument}"))),
            });
            plain.collect::<Result<_>>()
        };
        let (name, arguments, alias, has_ordinality) = match factor {
            TableFactor::Table { name, args: Some(call), alias, with_ordinality, sample: None, .. } => {
                (name_in("pg_catalog", name)?, plain(&call.args)?, alias, with_ordinality)
            }
            TableFactor::Function { name, args, alias, with_ordinality, .. } => {
                (name_in("pg_catalog", name)?, plain(args)?, alias, with_ordinality)
            }
            TableFactor::UNNEST { array_exprs, alias, with_ordinality, with_offset: false, .. } => {
                ("unnest".into(), array_exprs.iter().collect(), alias, with_ordinality)
            }
            _ => return Ok(None),
        };
        Ok(Some(Self { name, arguments, alias: alias.as_ref(), has_ordinality: *has_ordinality }))
    }
}

/// Whether `factor` may read the columns of the items before it.
pub(super) fn is_lateral(factor: &TableFactor) -> bool {
    let find = |it: &Expr| match it {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    match factor {
        TableFactor::Derived { lateral, .. } => *lateral,
        _ => {
            matches!(FunctionItem::of(factor), Ok(Some(it)) if !it.gives_windows())
                && weir_parser::walk_expressions(factor, find).is_break()
        }
    }
}

impl Binder<'_> {
    /// A function that reads nothing else in its `FROM`.
    pub(super) fn lone_function(&mut self, item: &FunctionItem) -> Result<Source> {
        if let (Some(catalog), [], false) = (&self.context.catalog, &item.arguments[..], item.has_ordinality)
            && let Ok((_, found)) = catalog.relation(Some("pg_catalog"), &format!("{}()", item.name))
        {
            return named(self.found(&item.name, found)?.0, item.alias, &item.name);
        }
        let arguments = self.within(Scope::default(), |binder| binder.expressions(item.arguments.iter().copied()))?;
        arguments.iter().try_for_each(Typed::check_constant)?;
        if !matches!(item.name.as_str(), "generate_series" | "range")
            || item.has_ordinality
            || !arguments.iter().all(Typed::is_constant)
        {
            return self.function_rows(LogicalPlanBuilder::empty(true).build()?, item, &arguments, false);
        }
        let series = self.series(&item.name, &arguments, item.alias)?;
        named(series, item.alias, &item.name)
    }

    /// The rows of `left`, each paired with those that `factor` gives for it, and the scope of `factor` alone. A row for
    /// which it gives none goes, unless it `is_kept`.
    pub(super) fn lateral(&mut self, (plan, scope): &Source, factor: &TableFactor, is_kept: bool) -> Result<Source> {
        if let Some(item) = FunctionItem::of(factor)? {
            let arguments = self.within(scope.clone(), |binder| binder.expressions(item.arguments.iter().copied()))?;
            return self.function_rows(plan.clone(), &item, &arguments, is_kept);
        }
        let TableFactor::Derived { subquery, alias: Some(alias), sample: None, .. } = factor else {
            return Err(missing_alias());
        };
        let (texts, inner) = self.within(scope.clone(), |binder| binder.for_each_row(subquery, Shape::Rows))?;
        let row = self.new_column("row", &DataType::Utf8);
        let plan = self.unnest(
            plan.clone(),
            &[(row.clone(), List { name: None, texts, element: Type::Text.into() })],
            is_kept,
        )?;
        let values = inner.values.iter().zip(1..).map(|(column, position)| {
            let get = |row: &str, position: i32| Ok(Items::parse(row)?.get(position));
            let text = Typed::compute("field", get, vec![row.clone(), Typed::constant(position)]);
            column.type_name().expect("it is settled").restore(text)
        });
        let mut values: Vec<_> = values.collect();
        let plan = self.extend(plan, &mut values)?;
        named(Relation { plan, names: inner.names, values }, Some(alias), "")
    }

    fn function_rows(
        &mut self,
        plan: LogicalPlan,
        item: &FunctionItem,
        arguments: &[Typed],
        is_kept: bool,
    ) -> Result<Source> {
        let mut lists = match self.set_function(&item.name, arguments)? {
            Some(lists) => lists,
            None => vec![List::of_one(self.call_on(&Call::plain(&item.name), arguments.into())?)?],
        };
        let own = item.name.rsplit('.').next().unwrap_or_default();
        let fallback =
            item.alias.filter(|_| lists.len() == 1).map_or(Ok(own.into()), |alias| identifier(&alias.name))?;
        if item.has_ordinality {
            lists.push(List::ordinality(&lists)?);
        }
        let names = lists.iter().map(|list| list.name.map_or(fallback.clone(), String::from)).collect();
        let lists: Vec<_> = lists.into_iter().map(|list| (self.new_column(own, &DataType::Utf8), list)).collect();
        let plan = self.unnest(plan, &lists, is_kept)?;
        let mut values: Vec<_> = lists.into_iter().map(|(text, list)| list.element.restore(text)).collect();
        let plan = self.extend(plan, &mut values)?;
        named(Relation { plan, names, values }, item.alias, own)
    }
}

/// `relation` under its alias, or else under its `own` name.
pub(super) fn named(mut relation: Relation, alias: Option<&TableAlias>, own: &str) -> Result<Source> {
    alias.iter().try_for_each(|alias| relation.rename(alias))?;
    let scope = Scope::of(alias.map_or(Ok(own.into()), |alias| identifier(&alias.name))?, &relation);
    Ok((relation.plan, scope))
}
