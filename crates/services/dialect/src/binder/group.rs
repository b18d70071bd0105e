//! `GROUP BY`, with its grouping sets.

use std::rc::Rc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr as Planned, LogicalPlan};
use sqlparser::ast::{Expr, GroupByExpr};

use super::aggregate::{AggregateCall, Aggregator, misplaced_aggregate};
use super::names::{find, identifier};
use super::plan::union;
use super::select::{Block, output_reference};
use super::shared::share;
use super::{Binder, refuse_if};
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::typed::Typed;

/// Each grouping set reads the rows again.
const MAX_SETS: usize = 64;

pub(super) struct Grouping {
    pub keys: Vec<Typed>,
    /// Positions in `keys`. A plain `GROUP BY` is one set.
    pub sets: Vec<Vec<usize>>,
    /// Whether one of `keys` stands for two that are written differently.
    pub has_two_spellings: bool,
}

impl Grouping {
    pub fn of_everything() -> Self {
        Self { keys: Vec::new(), sets: vec![Vec::new()], has_two_spellings: false }
    }
}

impl Binder<'_> {
    pub(super) fn group_by(
        &mut self,
        clause: &GroupByExpr,
        names: &[String],
        values: &mut [Typed],
    ) -> Result<Option<Grouping>> {
        let items = match clause {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => return Err(unsupported(clause)),
        };
        let mut grouping = Grouping::of_everything();
        for item in items {
            let mut positions = |keys: &[Expr]| {
                let keys = keys.iter().map(|key| self.group_key(key, names, values).map(|key| grouping.position(key)));
                keys.collect::<Result<Vec<_>>>()
            };
            let mut each = |lists: &[Vec<Expr>]| lists.iter().map(|keys| positions(keys)).collect::<Result<Vec<_>>>();
            let choices = match item {
                Expr::GroupingSets(sets) => each(sets)?,
                Expr::Rollup(parts) => {
                    each(parts).map(|parts| (0..=parts.len()).rev().map(|count| parts[..count].concat()).collect())?
                }
                Expr::Cube(parts) if parts.len() > MAX_SETS.ilog2() as usize => return Err(too_many_sets()),
                Expr::Cube(parts) => {
                    each(parts)?.into_iter().fold(vec![Vec::new()], |sets, part| product(&sets, &[part, Vec::new()]))
                }
                Expr::Tuple(keys) => vec![positions(keys)?],
                key => vec![positions(std::slice::from_ref(key))?],
            };
            grouping.sets = product(&grouping.sets, &choices);
            if grouping.sets.len() > MAX_SETS {
                return Err(too_many_sets());
            }
        }
        // PostgreSQL would tell the two apart, and blank only one of them.
        let is_shown_twice = |key: &Typed| values.iter().filter(|value| *value == key).count() > 1;
        refuse_if(
            grouping.sets.len() > 1 && !self.context.lacks_parameters && grouping.keys.iter().any(is_shown_twice),
            "selecting a key of ROLLUP twice",
        )?;
        Ok((!items.is_empty()).then_some(grouping))
    }

    /// The times of the windows that are among the keys of `grouping`.
    pub(super) fn window_times(&self, grouping: &Grouping) -> Vec<Planned> {
        let time_of = |key: &Typed| self.level.tumbled.iter().find(|(window, _)| window == key).map(|it| it.1.clone());
        grouping.keys.iter().filter_map(time_of).collect()
    }

    /// Unlike in `ORDER BY`, a column of the input comes before one of the result.
    fn group_key(&mut self, key: &Expr, names: &[String], values: &mut [Typed]) -> Result<Typed> {
        let is_input = match (key, self.scopes.last()) {
            (Expr::Nested(inner), _) => return self.group_key(inner, names, values),
            (Expr::Identifier(name), Some(scope)) => find(&scope.columns, &identifier(name)?)?.is_some(),
            _ => false,
        };
        let Some(index) = (if is_input { None } else { output_reference(key, names, values)? }) else {
            return self.expression(key)?.settled();
        };
        values[index] = values[index].clone().settled()?;
        let mut outputs =
            self.level.aggregates.iter().map(|it| &it.output).chain(self.level.windows.iter().map(|it| &it.output));
        let columns = values[index].expr.column_refs();
        match outputs.any(|output| output.expr.try_as_col().is_some_and(|column| columns.contains(column))) {
            true => Err(misplaced_aggregate()),
            false => Ok(values[index].clone()),
        }
    }

    /// Groups the rows, and restates the later clauses of `block` in terms of the groups.
    pub(super) fn plan_grouping(
        &mut self,
        plan: LogicalPlan,
        grouping: Grouping,
        block: &mut Block,
    ) -> Result<LogicalPlan> {
        let (input, calls) = (plan.clone(), std::mem::take(&mut block.aggregates));
        let (plan, columns) = match &grouping.sets[..] {
            [_] if calls.iter().all(|call| call.function != Aggregator::Grouping) => {
                self.group(plan, grouping.keys.clone(), calls)?
            }
            _ => self.group_by_sets(plan, &grouping, calls)?,
        };
        let keys = grouping.keys.iter().zip(&columns).filter(|(key, _)| !key.is_constant());
        let keys: Vec<_> = keys.map(|(key, column)| (&key.expr, &column.expr)).collect();
        let windows = block.windows.iter_mut().flat_map(|call| call.values());
        let values =
            block.values.iter_mut().chain(&mut block.distinct_on).chain(block.order.iter_mut().map(|it| &mut it.value));
        for expression in values
            .chain(windows)
            .chain(block.sets.iter_mut().map(|(_, list)| &mut list.texts))
            .map(|value| &mut value.expr)
            .chain(&mut block.having)
        {
            self.regroup(expression, &keys, &input)?;
        }
        Ok(plan)
    }

    fn group_by_sets(
        &mut self,
        plan: LogicalPlan,
        grouping: &Grouping,
        calls: Vec<AggregateCall>,
    ) -> Result<(LogicalPlan, Vec<Typed>)> {
        refuse_if(grouping.keys.iter().any(Typed::is_constant), "a constant in a grouping set")?;
        let mut keys = grouping.keys.clone();
        let (masks, mut calls): (Vec<_>, Vec<_>) =
            calls.into_iter().partition(|call| call.function == Aggregator::Grouping);
        // Each set must get the same arguments, or a total would not be that of its subtotals.
        let arguments = calls.iter_mut().flat_map(|call| &mut call.arguments).filter(|it| !it.is_constant());
        let plan = share(self.extend(plan, keys.iter_mut().chain(arguments))?)?;
        let columns: Vec<_> = keys.iter().map(|key| self.new_column("", &key.data_type)).collect();
        let outputs: Vec<_> =
            columns.iter().chain(calls.iter().chain(&masks).map(|call| &call.output)).cloned().collect();
        let plans = grouping.sets.iter().map(|set| {
            calls.iter_mut().for_each(|call| call.output = self.new_column("", &call.output.data_type));
            let (plan, grouped) =
                self.group(plan.clone(), set.iter().map(|key| keys[*key].clone()).collect(), calls.clone())?;
            let mut values: Vec<_> = keys.iter().map(|key| Typed::null(&key.data_type)).collect();
            set.iter().zip(grouped).for_each(|(key, column)| values[*key] = column);
            values.extend(calls.iter().map(|call| call.output.clone()));
            for mask in &masks {
                values.push(Typed::constant(grouping.mask(set, &mask.arguments)?));
            }
            self.project(plan, &values, &outputs)
        });
        Ok((union(plans.collect::<Result<_>>()?)?, columns))
    }

    /// Puts the groups' columns in the place of `keys`. No other column of `input` may be left.
    fn regroup(&mut self, expression: &mut Planned, keys: &[(&Planned, &Planned)], input: &LogicalPlan) -> Result<()> {
        let mut failure = Ok(());
        let restate = |part: Planned| match keys.iter().find(|(key, column)| **key == part || **column == part) {
            Some((_, column)) => Ok(Transformed::new((*column).clone(), true, TreeNodeRecursion::Jump)),
            None => Ok(Transformed::no(part)),
        };
        let restated = std::mem::take(expression).transform_down(|part| {
            let part = match restate(part)? {
                key if key.transformed => return Ok(key),
                other => other.data,
            };
            match part.try_as_col() {
                Some(column) if let Some(index) = self.dependent_of(column) => {
                    let mut dependent = (*self.dependents[index]).clone();
                    dependent.expressions().try_for_each(|part| self.regroup(part, keys, input))?;
                    // The choice around it has all of these parts too, and they are checked there.
                    dependent.is_chosen =
                        dependent.is_chosen.map(|it| it.transform_down(restate)).transpose()?.map(|it| it.data);
                    self.dependents[index] = Rc::new(dependent);
                }
                Some(column) if input.schema().has_column(column) => {
                    let name = column.name.rsplit_once('#').map_or("", |(name, _)| name);
                    let message = format!(
                        "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
                    );
                    failure = Err(SqlState::GROUPING.error(message));
                }
                _ => {}
            }
            Ok(Transformed::no(part))
        });
        *expression = restated?.data;
        failure
    }
}

impl Grouping {
    fn position(&mut self, key: Typed) -> usize {
        self.has_two_spellings |= self.keys.iter().any(|known| *known == key && known.spelling != key.spelling);
        self.keys.iter().position(|known| *known == key).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        })
    }

    fn mask(&self, set: &[usize], arguments: &[Typed]) -> Result<i32> {
        arguments.iter().try_fold(0, |mask, argument| match self.keys.iter().position(|key| key == argument) {
            Some(key) => Ok(mask * 2 + i32::from(!set.contains(&key))),
            None => Err(SqlState::GROUPING.error("arguments to GROUPING must be grouping expressions")),
        })
    }
}

fn product(sets: &[Vec<usize>], choices: &[Vec<usize>]) -> Vec<Vec<usize>> {
    sets.iter().flat_map(|set| choices.iter().map(move |choice| [&set[..], choice].concat())).collect()
}

fn too_many_sets() -> SqlError {
    SqlState::TOO_COMPLEX.error(format!("a query may have {MAX_SETS} grouping sets"))
}
