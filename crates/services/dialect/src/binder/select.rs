//! One `SELECT`, from its `FROM` to its `ORDER BY`.

use datafusion::arrow::compute::SortOptions;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr as Planned, LogicalPlan, lit};
use sqlparser::ast::{
    self, Distinct, Expr, OrderByExpr, SelectFlavor, SelectItem, SelectItemQualifiedWildcardKind,
    WildcardAdditionalOptions,
};

use super::aggregate::AggregateCall;
use super::constant::signed_number;
use super::group::Grouping;
use super::names::{column_name, identifier};
use super::plan::{Ordered, has_sort, refuse_same_draw};
use super::sets::List;
use super::window::WindowCall;
use super::{Allowed, Binder, Relation, refuse_if};
use crate::error::{Result, SqlState, unsupported};
use crate::typed::Typed;

/// A `SELECT` whose names and types are resolved.
pub(super) struct Block {
    /// The rows of `FROM`.
    pub input: LogicalPlan,
    /// The parts of `WHERE`.
    pub conditions: Vec<Planned>,
    pub grouping: Option<Grouping>,
    pub aggregates: Vec<AggregateCall>,
    pub having: Option<Planned>,
    pub windows: Vec<WindowCall>,
    pub sets: Vec<(Typed, List)>,
    pub names: Vec<String>,
    pub values: Vec<Typed>,
    pub distinct: bool,
    pub distinct_on: Vec<Typed>,
    pub order: Vec<Ordered>,
}

impl Block {
    /// Whether it picks or numbers rows, and does not say in which order.
    fn takes_order_of_input(&self) -> bool {
        let picks = !self.distinct_on.is_empty() && self.order.iter().all(|it| self.distinct_on.contains(&it.value));
        picks || self.windows.iter().any(WindowCall::takes_order_of_input)
    }
}

impl Binder<'_> {
    pub(super) fn block(&mut self, select: &ast::Select, order: &[OrderByExpr]) -> Result<Block> {
        refuse_if(has_foreign_clause(select), "this form of SELECT")?;
        refuse_if(select.projection.is_empty(), "a SELECT without columns (write SELECT 1)")?;
        let (input, scope) = self.sources(&select.from)?;
        self.within(scope, |binder| {
            binder.level.named_windows = select.named_window.clone();
            binder.watch_spelling(&select.group_by);
            // A parameter gets its type where it is first met, so the clauses are bound in PostgreSQL's order.
            binder.level.allows_sets = true;
            let list = binder.allowing(Allowed::Windows, |binder| binder.select_list(&select.projection))?;
            binder.level.allows_sets = false;
            let (names, mut values): (Vec<_>, Vec<_>) = list.into_iter().unzip();
            let condition = select.selection.as_ref().map(|it| binder.before_grouping(|binder| binder.condition(it)));
            let condition = condition.transpose()?;
            binder.level.allowed = Allowed::Aggregates;
            let having = select.having.as_ref().map(|condition| binder.condition(condition)).transpose()?;
            binder.level.allowed = Allowed::Windows;
            let order = order.iter().map(|it| Ordered::new(binder.output_or_input(&it.expr, &names, &mut values)?, it));
            let order = order.collect::<Result<_>>()?;
            let grouping =
                binder.allowing(Allowed::Scalars, |it| it.group_by(&select.group_by, &names, &mut values))?;
            let distinct_on = match &select.distinct {
                Some(Distinct::On(keys)) => {
                    keys.iter().map(|key| binder.output_or_input(key, &names, &mut values)).collect::<Result<_>>()?
                }
                _ => Vec::new(),
            };
            grouping.iter().try_for_each(|grouping| binder.check_spelling(grouping, &input, having.as_ref()))?;
            let is_grouped = having.is_some() || !binder.level.aggregates.is_empty();
            let mut conditions = condition.map(split_conjunction_owned).unwrap_or_default();
            conditions.extend(grouping.iter().flat_map(|it| binder.window_times(it)).map(Planned::is_not_null));
            Ok(Block {
                input,
                conditions,
                grouping: grouping.or(is_grouped.then(Grouping::of_everything)),
                aggregates: std::mem::take(&mut binder.level.aggregates),
                having,
                windows: std::mem::take(&mut binder.level.windows),
                sets: std::mem::take(&mut binder.level.sets),
                names,
                values,
                distinct: select.distinct == Some(Distinct::Distinct),
                distinct_on,
                order,
            })
        })
    }

    fn output_or_input(&mut self, expression: &Expr, names: &[String], values: &mut [Typed]) -> Result<Typed> {
        match output_reference(expression, names, values)? {
            Some(index) => values[index].clone().settled().inspect(|value| values[index] = value.clone()),
            None => self.expression(expression)?.settled(),
        }
    }

    fn select_list(&mut self, items: &[SelectItem]) -> Result<Vec<(String, Typed)>> {
        let is_plain = |options: &WildcardAdditionalOptions| options.to_string().is_empty();
        let mut columns = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(value) => columns.push((column_name(value)?, self.expression(value)?)),
                SelectItem::ExprWithAlias { expr, alias } => columns.push((identifier(alias)?, self.expression(expr)?)),
                SelectItem::Wildcard(options) if is_plain(options) => match self.scopes.last() {
                    Some(scope) if !scope.columns.is_empty() => columns.extend_from_slice(&scope.columns),
                    _ => return Err(SqlState::SYNTAX.error("SELECT * with no tables specified is not valid")),
                },
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options)
                    if is_plain(options) =>
                {
                    let parts =
                        table.0.iter().map(|part| identifier(part.as_ident().ok_or_else(|| unsupported(table))?));
                    columns.extend_from_slice(&self.table_named(&parts.collect::<Result<Vec<_>>>()?)?.columns);
                }
                _ => return Err(unsupported(item)),
            }
        }
        Ok(columns)
    }

    pub(super) fn plan_block(&mut self, mut block: Block) -> Result<Relation> {
        if block.takes_order_of_input() && has_sort(&block.input)? {
            return Err(unsupported("DISTINCT ON or OVER on a sorted subquery, without an ORDER BY of its own,"));
        }
        if block.distinct || block.grouping.is_some() || !block.order.is_empty() || !block.distinct_on.is_empty() {
            let values = &block.values;
            (1..values.len()).try_for_each(|index| refuse_same_draw(&values[..index], [&values[index]]))?;
        }
        let mut plan = self.filter(block.input.clone(), std::mem::take(&mut block.conditions))?;
        if let Some(grouping) = block.grouping.take() {
            plan = self.plan_grouping(plan, grouping, &mut block)?;
        }
        plan = self.filter(plan, block.having)?;
        plan = self.plan_windows(plan, block.windows)?;
        if !block.sets.is_empty() {
            refuse_if(!block.distinct_on.is_empty(), "DISTINCT ON beside a function that gives rows")?;
            // PostgreSQL sorts first, so a row's items stay in their order.
            if !block.order.is_empty() && !block.distinct {
                let positions = List::ordinality(&block.sets.iter().map(|(_, list)| list.clone()).collect::<Vec<_>>())?;
                let text = self.new_column("", &positions.texts.data_type);
                block
                    .order
                    .push(Ordered { value: positions.element.restore(text.clone()), options: SortOptions::default() });
                block.sets.push((text, positions));
            }
            plan = self.unnest(plan, &block.sets, false)?;
        }
        let Block { names, mut values, mut order, mut distinct_on, .. } = block;
        if block.distinct {
            values = values.into_iter().map(Typed::settled).collect::<Result<_>>()?;
            let missing = || {
                SqlState::INVALID_REFERENCE
                    .error("for SELECT DISTINCT, ORDER BY expressions must appear in select list")
            };
            let positions =
                order.iter().map(|item| values.iter().position(|value| *value == item.value).ok_or_else(missing));
            let positions = positions.collect::<Result<Vec<_>>>()?;
            (plan, values) = self.group(plan, values, Vec::new())?;
            order.iter_mut().zip(positions).for_each(|(item, position)| item.value = values[position].clone());
        }
        complete_order(&mut order, &distinct_on)?;
        // What is sorted by is computed once, and the joins for subqueries come before the sort, which they would undo.
        let sorted_by: Vec<_> = order.iter().map(|item| item.value.clone()).collect();
        let shown = values.iter_mut().chain(&mut distinct_on).filter(|value| sorted_by.contains(value));
        plan = self.extend(plan, shown.chain(order.iter_mut().map(|item| &mut item.value)))?;
        plan = self.provide(plan, values.iter().map(|value| &value.expr))?;
        if !distinct_on.is_empty() {
            let (numbered, number) = self.number_rows(plan, &distinct_on, &order, "row_number")?;
            plan = self.filter(numbered, [number.expr.eq(lit(1i64))])?;
        }
        Ok(Relation { plan: self.sort(plan, &order)?, names, values })
    }
}

/// `DISTINCT ON` sorts by its keys, so `ORDER BY` must begin with them as far as it goes.
fn complete_order(order: &mut Vec<Ordered>, keys: &[Typed]) -> Result<()> {
    let leading = order.iter().take_while(|item| keys.contains(&item.value)).count();
    let has_others = leading < order.len();
    for key in keys {
        match order.iter().position(|item| item.value == *key) {
            Some(position) if position < leading || !has_others => {}
            None if !has_others => order.push(Ordered { value: key.clone(), options: SortOptions::new(false, false) }),
            _ => {
                let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
                return Err(SqlState::INVALID_REFERENCE.error(message));
            }
        }
    }
    Ok(())
}

/// The column of the result that `expression` refers to by its name or number, if it does.
pub(super) fn output_reference(expression: &Expr, names: &[String], values: &[Typed]) -> Result<Option<usize>> {
    match expression {
        Expr::Nested(inner) => output_reference(inner, names, values),
        Expr::Identifier(name) => {
            let name = identifier(name)?;
            let mut found = (0..names.len()).filter(|index| names[*index] == name);
            match found.next() {
                Some(first) if found.any(|other| values[other] != values[first]) => {
                    Err(SqlState::AMBIGUOUS_COLUMN.error(format!("\"{name}\" is ambiguous")))
                }
                first => Ok(first),
            }
        }
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(_), .. }) => Ok(None),
        _ if matches!(expression, Expr::Value(_)) || signed_number(expression).is_some() => {
            let number = signed_number(expression).and_then(|text| text.parse::<usize>().ok());
            let missing = || SqlState::INVALID_REFERENCE.error(format!("position {expression} is not in select list"));
            number
                .filter(|number| (1..=names.len()).contains(number))
                .map(|number| Some(number - 1))
                .ok_or_else(missing)
        }
        _ => Ok(None),
    }
}

fn has_foreign_clause(select: &ast::Select) -> bool {
    let present = [
        select.select_modifiers.is_some(),
        select.top.is_some(),
        select.exclude.is_some(),
        select.into.is_some(),
        select.prewhere.is_some(),
        select.qualify.is_some(),
        select.value_table_mode.is_some(),
        select.flavor != SelectFlavor::Standard,
    ];
    let lists =
        [select.lateral_views.len(), select.connect_by.len(), select.cluster_by.len(), select.distribute_by.len()];
    present.contains(&true) || lists != [0; 4] || !select.sort_by.is_empty()
}
