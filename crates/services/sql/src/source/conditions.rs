//! Which scans may have a bound on `epoch` that they are not shown.
//!
//! Such a scan cannot tell whether its query reads changes from the beginning.

use std::collections::{HashMap, HashSet};

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator};
use weir_catalog::ledger::EPOCHS;

use super::table::Table;

/// Tells each such table in `plan`. Whatever is not understood counts as hidden, and so costs an error, never a row.
pub(crate) fn mark_hidden_bounds(plan: &LogicalPlan) -> Result<()> {
    mark(plan, Choosers::default(), &mut Visited::new())
}

/// The kept plans that have been marked, each with its columns that choose rows. A chain of them can have very many paths.
type Visited = HashMap<*const LogicalPlan, HashSet<Column>>;

/// The columns of a step by which later steps choose among its rows.
#[derive(Clone, Default)]
struct Choosers {
    /// Compared with a constant. That reaches a scan through a join too.
    compared: HashSet<Column>,
    /// In another condition on that column alone.
    tested: HashSet<Column>,
    /// In a condition that no scan is shown.
    hidden: HashSet<Column>,
}

impl Choosers {
    fn contains(&self, column: &Column) -> bool {
        [&self.compared, &self.tested, &self.hidden].iter().any(|set| set.contains(column))
    }

    fn hide<'a>(&mut self, columns: impl IntoIterator<Item = &'a Column>) {
        self.hidden.extend(columns.into_iter().cloned());
    }

    fn hide_all(&mut self) {
        self.hidden.extend(self.compared.drain().chain(self.tested.drain()));
    }

    fn add(&mut self, condition: &Expr) {
        let columns = condition.column_refs();
        let set = match condition {
            _ if columns.len() > 1 => &mut self.hidden,
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if op.swap().is_some()
                    && [left, right].iter().all(|it| it.try_as_col().is_some() || !it.any_column_refs()) =>
            {
                &mut self.compared
            }
            _ => &mut self.tested,
        };
        set.extend(columns.into_iter().cloned());
    }

    /// What choosing by `column` means for the columns that its `value` is made of. A condition may not get past a computation.
    fn follow(&mut self, later: &Choosers, column: &Column, value: &Expr) {
        let parts = || value.column_refs().into_iter().cloned();
        let is_copy = value.clone().unalias().try_as_col().is_some();
        if later.hidden.contains(column) || later.contains(column) && !is_copy {
            self.hidden.extend(parts());
        } else if later.tested.contains(column) {
            self.tested.extend(parts());
        } else if later.compared.contains(column) {
            self.compared.extend(parts());
        }
    }
}

fn mark(plan: &LogicalPlan, mut later: Choosers, visited: &mut Visited) -> Result<()> {
    mark_within_expressions(plan, &mut later, visited)?;
    let columns = plan.schema().columns();
    let of_values = |values: &[Expr]| {
        let mut choosers = Choosers::default();
        columns.iter().zip(values).for_each(|(column, value)| choosers.follow(&later, column, value));
        choosers
    };
    match plan {
        LogicalPlan::TableScan(scan) => {
            let Ok(provider) = source_as_provider(&scan.source) else { return Ok(()) };
            if let Some(kept) = weir_dialect::kept_plan(&*provider) {
                // It is run by itself, and so is shown no condition.
                let pairs = columns.iter().zip(kept.schema().columns());
                let hidden = pairs.filter(|(outer, _)| later.contains(outer)).map(|(_, inner)| inner);
                mark_kept(kept, hidden.collect(), visited)?;
            } else if let Some(rounds) = weir_dialect::recursive_plans(&*provider) {
                // A later round may choose by any column.
                for round in rounds {
                    mark_kept(round, HashSet::from_iter(round.schema().columns()), visited)?;
                }
            } else if later.hidden.iter().any(|column| column.name == "epoch")
                && let Some(table) = provider.downcast_ref::<Table>()
            {
                table.note_hidden_bound();
            }
            Ok(())
        }
        LogicalPlan::Filter(filter) => {
            let conditions = split_conjunction(&filter.predicate);
            if conditions.len() > 1 || !only_dates_rows(&filter.predicate, &filter.input, &later) {
                conditions.into_iter().for_each(|condition| later.add(condition));
            }
            mark(&filter.input, later, visited)
        }
        LogicalPlan::Projection(projection) => {
            let mut choosers = of_values(&projection.expr);
            // Those that are compared here are columns of the input.
            choosers.hide(later.hidden.iter().filter(|it| projection.input.schema().has_column(it)));
            mark(&projection.input, choosers, visited)
        }
        LogicalPlan::Sort(sort) => mark(&sort.input, later, visited),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => plan.inputs().into_iter().try_for_each(|input| {
            mark(input, of_values(&Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column))), visited)
        }),
        LogicalPlan::Join(join) => {
            later.hidden.extend(later.tested.drain());
            later.hide(plan.expressions().iter().flat_map(Expr::column_refs));
            let mut behind_nulls = later.clone();
            behind_nulls.hide_all();
            let keeps_left = !matches!(join.join_type, JoinType::Right | JoinType::Full);
            mark(&join.left, if keeps_left { later.clone() } else { behind_nulls.clone() }, visited)?;
            mark(&join.right, if join.join_type == JoinType::Inner { later } else { behind_nulls }, visited)
        }
        // A condition may not get past a group, a window or a limit.
        _ => {
            later.hide_all();
            let inputs = Vec::from_iter(plan.inputs().into_iter().flat_map(|input| input.schema().columns()));
            if columns.iter().any(|column| later.contains(column) && !inputs.contains(column)) {
                match plan {
                    LogicalPlan::Aggregate(_) => later.hide(plan.expressions().iter().flat_map(Expr::column_refs)),
                    LogicalPlan::Window(window) => later.hide(window.window_expr.iter().flat_map(arguments)),
                    _ => later.hide(&inputs),
                }
            }
            plan.inputs().into_iter().try_for_each(|input| mark(input, later.clone(), visited))
        }
    }
}

fn mark_kept(plan: &LogicalPlan, hidden: HashSet<Column>, visited: &mut Visited) -> Result<()> {
    let key = std::ptr::from_ref(plan);
    if visited.get(&key).is_some_and(|known| hidden.is_subset(known)) {
        return Ok(());
    }
    visited.entry(key).or_default().extend(hidden.iter().cloned());
    mark(plan, Choosers { hidden, ..Choosers::default() }, visited)
}

/// A scalar subquery of its own becomes a constant, and any other is a join. A `FILTER` or a `CASE` chooses too.
fn mark_within_expressions(plan: &LogicalPlan, later: &mut Choosers, visited: &mut Visited) -> Result<()> {
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    plan.apply_expressions(|expression| {
        expression.apply(|part| {
            match part {
                Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => {
                    mark(&inner.subquery, Choosers::default(), visited)?;
                }
                Expr::ScalarSubquery(inner)
                | Expr::InSubquery(InSubquery { subquery: inner, .. })
                | Expr::Exists(Exists { subquery: inner, .. }) => {
                    let hidden = HashSet::from_iter(inner.subquery.schema().columns());
                    mark(&inner.subquery, Choosers { hidden, ..Choosers::default() }, visited)?;
                    plan.inputs().into_iter().for_each(|input| later.hide(&input.schema().columns()));
                }
                Expr::BinaryExpr(it) if !is_filter && it.op.swap().is_some() => later.hide(part.column_refs()),
                Expr::Between(_) | Expr::InList(_) if !is_filter => later.hide(part.column_refs()),
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(())
}

/// The columns whose values a window's function can give. Those that only order or group its rows are not among them.
fn arguments(function: &Expr) -> HashSet<&Column> {
    match function {
        Expr::Alias(alias) => arguments(&alias.expr),
        Expr::WindowFunction(function) => function.params.args.iter().flat_map(Expr::column_refs).collect(),
        other => other.column_refs(),
    }
}

/// Whether `condition` only puts each row beside its row of `epochs`, of which nothing is asked.
fn only_dates_rows(condition: &Expr, input: &LogicalPlan, later: &Choosers) -> bool {
    let (LogicalPlan::Join(join), Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })) = (input, condition)
    else {
        return false;
    };
    let (Some(left), Some(right)) = (left.try_as_col(), right.try_as_col()) else { return false };
    [&join.left, &join.right].into_iter().any(|side| {
        let LogicalPlan::Projection(names) = &**side else { return false };
        let columns = side.schema().columns();
        matches!(&*names.input, LogicalPlan::TableScan(scan) if scan.table_name.table() == EPOCHS)
            && !columns.iter().any(|column| later.contains(column))
            && columns.iter().zip(&names.expr).any(|(column, value)| {
                [left, right].contains(&column) && value.column_refs().iter().all(|it| it.name == "epoch")
            })
    })
}
