//! Decides whether a query needs rows that have expired below a table's floor.
//!
//! A query without any condition on the floor's column reads what is left. Any other must be shown to drop every expired
//! row before that could have changed its answer. So this follows those rows from each scan up the plan, with the
//! [facts] that hold for all of them. What is not understood costs an error, and never a row.

mod facts;

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::execution::context::QueryPlanner;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, TableScan, Window, WindowFunctionDefinition,
    lit,
};
use datafusion::physical_plan::{ExecutionPlan, collect};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use futures::FutureExt;
use futures::future::BoxFuture;
use weir_catalog::ledger::Floor;
use weir_ledger::ReadError;

use self::facts::{Fact, Facts, Form, is_never};
use super::read_failed;
use super::table::Table;

/// Plans a query, or any part of one that is run by itself, unless it needs expired rows.
#[derive(Debug)]
pub(crate) struct FloorGuard;

#[async_trait]
impl QueryPlanner for FloorGuard {
    async fn create_physical_plan(&self, plan: &LogicalPlan, session: &dyn Session) -> Result<Arc<dyn ExecutionPlan>> {
        let mut roots = vec![Arc::new(plan.clone())];
        plan.apply_with_subqueries(|step| {
            step.apply_subqueries(|inner| {
                roots.push(Arc::new(inner.clone()));
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        let mut walk = Walk { session, kept: HashMap::new() };
        for root in &roots {
            let is_needed = |rows: &Expired| rows.is_tested || rows.columns.iter().any(|column| column.is_tested);
            if let Some(needed) = walk.follow(root).await?.into_iter().find(is_needed) {
                return Err(read_failed(ReadError::BelowFloor(needed.floor)).into());
            }
        }
        DefaultPhysicalPlanner::default().create_physical_plan(plan, session).await
    }
}

/// The expired rows of one scan, as they would come out of some step.
#[derive(Clone)]
struct Expired {
    floor: Floor,
    columns: Vec<Fact>,
    partner: Option<Partner>,
    /// Whether a row of `NULL`s comes in their place, since they are missing from one side of an outer join.
    is_padded: bool,
    /// Whether a condition on their time has not dropped them.
    is_tested: bool,
    /// Whether they have had a say in other rows, so that dropping them no longer helps.
    has_spread: bool,
}

/// The other side of the latest join.
#[derive(Clone)]
struct Partner {
    plan: Arc<LogicalPlan>,
    /// Whether rows that match none of its own come out all the same.
    is_optional: bool,
    /// Whether it lacks expired rows too, with which they might have matched.
    has_expired: bool,
}

/// What a condition does to expired rows.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// It names no time, or only those of rows that are left.
    Ignores,
    Drops,
    MayPass,
}

struct Walk<'a> {
    session: &'a dyn Session,
    /// What comes out of each kept plan, by its address. A chain of them can have very many paths.
    kept: HashMap<usize, Vec<Expired>>,
}

impl Walk<'_> {
    /// The expired rows that `plan` is not sure to drop.
    fn follow<'a>(&'a mut self, plan: &'a LogicalPlan) -> BoxFuture<'a, Result<Vec<Expired>>> {
        async move {
            if let LogicalPlan::TableScan(scan) = plan {
                return self.scanned(scan).await;
            }
            let (mut sides, mut left) = (Vec::new(), Vec::new());
            for input in plan.inputs() {
                sides.push(self.follow(input).await?);
            }
            let have_expired = sides.iter().all(|side| !side.is_empty());
            for (side, all) in sides.into_iter().enumerate() {
                for rows in all {
                    left.extend(self.pass(rows, plan, side, have_expired).await);
                }
            }
            Ok(left)
        }
        .boxed()
    }

    async fn scanned(&mut self, scan: &TableScan) -> Result<Vec<Expired>> {
        let Ok(provider) = source_as_provider(&scan.source) else { return Ok(Vec::new()) };
        let mut all = if let Some(kept) = weir_dialect::kept_plan(&*provider) {
            let address = std::ptr::from_ref(kept).addr();
            if !self.kept.contains_key(&address) {
                let mut all = self.follow(kept).await?;
                // Its own conditions are judged when it is run.
                all.iter_mut().for_each(|rows| rows.is_tested = false);
                all.retain(|rows| rows.columns.iter().any(Fact::is_related));
                self.kept.insert(address, all);
            }
            self.kept[&address].clone()
        } else {
            let Some((floor, place, latest)) = provider.downcast_ref::<Table>().and_then(Table::floor) else {
                return Ok(Vec::new());
            };
            let mut columns = vec![Fact::default(); provider.schema().fields().len()];
            columns[place] = Fact::of(Form::Rising(lit(latest)));
            vec![Expired { floor, columns, partner: None, is_padded: false, is_tested: false, has_spread: false }]
        };
        if let Some(places) = &scan.projection {
            all.iter_mut().for_each(|rows| rows.columns = places.iter().map(|&it| rows.columns[it].clone()).collect());
        }
        Ok(all)
    }

    /// Takes `rows` through `step`, of whose inputs they come from the one at `side`. All may `have_expired` rows.
    async fn pass(&self, mut rows: Expired, step: &LogicalPlan, side: usize, have_expired: bool) -> Option<Expired> {
        let input = step.inputs()[side].schema();
        match step {
            LogicalPlan::Filter(filter) => match self.test(&rows, input, &filter.predicate).await {
                Outcome::Ignores => {}
                Outcome::Drops => return None,
                Outcome::MayPass => rows.is_tested = true,
            },
            LogicalPlan::Projection(projection) => rows.columns = self.all_facts(input, &rows, &projection.expr),
            LogicalPlan::Join(join) => return self.join(rows, join, side, have_expired).await,
            LogicalPlan::Aggregate(aggregate) => self.group(&mut rows, aggregate).await,
            LogicalPlan::Window(window) => self.number(&mut rows, window),
            LogicalPlan::Sort(sort) => rows.has_spread |= sort.fetch.is_some(),
            LogicalPlan::Limit(_) => rows.has_spread = true,
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {}
            _ => {
                let made = Fact::from_any(&rows.columns);
                let of =
                    |column| input.maybe_index_of_column(column).map_or(&made, |place| &rows.columns[place]).clone();
                rows.columns = step.schema().columns().iter().map(of).collect();
                rows.has_spread |= !matches!(step, LogicalPlan::Unnest(_));
            }
        }
        // Nothing can test the time of the others any more.
        (rows.is_tested || rows.columns.iter().any(Fact::is_related)).then_some(rows)
    }

    async fn test(&self, rows: &Expired, schema: &DFSchema, condition: &Expr) -> Outcome {
        let (may_pass, _, is_tested) = self.facts(schema, rows).of(condition).truth();
        let needs_partner = may_pass.any_column_refs();
        if !is_tested {
            Outcome::Ignores
        } else if rows.has_spread
            || self.may_hold(rows, may_pass).await
            || self.padding_may_pass(rows, schema, condition).await
        {
            Outcome::MayPass
        } else if needs_partner && rows.partner.as_ref().is_some_and(|partner| partner.has_expired) {
            Outcome::Ignores
        } else {
            Outcome::Drops
        }
    }

    async fn padding_may_pass(&self, rows: &Expired, schema: &DFSchema, condition: &Expr) -> bool {
        if !rows.is_padded {
            return false;
        }
        let mut padding = rows.clone();
        for (fact, field) in padding.columns.iter_mut().zip(schema.fields()).filter(|(fact, _)| fact.is_rising()) {
            fact.form = ScalarValue::try_from(field.data_type()).map_or(Form::Derived, |null| Form::Given(lit(null)));
        }
        self.may_hold(rows, self.facts(schema, &padding).of(condition).truth().0).await
    }

    async fn join(&self, mut rows: Expired, join: &Join, side: usize, has_expired: bool) -> Option<Expired> {
        let (own, other) = if side == 0 { (&join.left, &join.right) } else { (&join.right, &join.left) };
        let keeps_unmatched = match join.join_type {
            JoinType::Inner => false,
            JoinType::Left => side == 0,
            JoinType::Right => side == 1,
            _ => true,
        };
        rows.columns.iter_mut().for_each(Fact::forget_partner);
        let partners = other.schema().columns().into_iter().map(|it| Fact::of(Form::Given(Expr::Column(it))));
        rows.columns.extend(partners);
        let partner = Partner { plan: other.clone(), is_optional: false, has_expired };
        rows.partner = Some(partner.clone());
        let both = own.schema().join(other.schema()).unwrap_or_else(|_| DFSchema::empty());
        let equalities = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let condition = conjunction(equalities.chain(join.filter.clone())).unwrap_or(lit(true));
        let outcome = self.test(&rows, &both, &condition).await;
        let (is_tested, never_matches) = (outcome != Outcome::Ignores, outcome == Outcome::Drops);
        if never_matches && !keeps_unmatched {
            return None;
        }
        rows.is_tested |= is_tested && !keeps_unmatched;
        // The test then shows only in the other side's columns. That is how a subquery's result comes too.
        let partners = rows.columns[own.schema().fields().len()..].iter_mut().zip(other.schema().fields());
        for (fact, field) in partners.filter(|_| is_tested && keeps_unmatched) {
            let null = ScalarValue::try_from(field.data_type()).ok().filter(|_| never_matches);
            *fact = Fact { form: null.map_or(Form::Derived, |null| Form::Given(lit(null))), is_tested };
        }
        let made = Fact { is_tested, ..Fact::default() };
        let of = |column| both.maybe_index_of_column(column).map_or(&made, |place| &rows.columns[place]).clone();
        let columns = join.schema.columns().iter().map(of).collect();
        let is_padded =
            rows.is_padded || join.join_type == JoinType::Full || join.join_type != JoinType::Inner && !keeps_unmatched;
        Some(Expired { columns, partner: Some(Partner { is_optional: keeps_unmatched, ..partner }), is_padded, ..rows })
    }

    async fn group(&self, rows: &mut Expired, aggregate: &Aggregate) {
        let input = aggregate.input.schema();
        let mut columns = self.all_facts(input, rows, &aggregate.group_expr);
        rows.is_tested |= columns.iter().any(|key| key.is_tested);
        let is_by_time = columns.iter().any(|key| key.is_rising() || key.is_tested);
        let keys = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
        if keys != columns.len() {
            columns = vec![Fact::from_any(&columns); keys];
        }
        for call in aggregate.aggr_expr.iter().map(|it| it.clone().unalias()) {
            let Expr::AggregateFunction(call) = call else { return rows.is_tested = true };
            let arguments = self.all_facts(input, rows, &call.params.args);
            let filter = call.params.filter.as_deref().cloned().unwrap_or(lit(true));
            let (may_count, _, is_filtered) = self.facts(input, rows).of(&filter).truth();
            let adds_nothing = arguments.first().is_some_and(|it| is_neutral(call.func.name(), it));
            let is_tested = is_filtered || arguments.iter().any(|it| it.is_tested);
            if is_tested && (rows.has_spread || !adds_nothing && self.may_hold(rows, may_count).await) {
                rows.is_tested = true;
            }
            columns.push(match (call.func.name(), &arguments[..]) {
                // A group with later rows too passes any test of this, so nothing else may be computed from it.
                ("max", [only]) if only.is_rising() && aggregate.aggr_expr.len() == 1 => only.clone(),
                ("count", _) => Fact::default(),
                _ if is_tested => Fact::default(),
                _ => Fact::from_any(&arguments),
            });
        }
        rows.has_spread |= rows.is_tested && !is_by_time;
        rows.columns = columns;
    }

    fn number(&self, rows: &mut Expired, window: &Window) {
        let input = window.input.schema();
        let mut results = Vec::new();
        for call in window.window_expr.iter().map(|it| it.clone().unalias()) {
            let Expr::WindowFunction(call) = call else { return rows.is_tested = true };
            let arguments = self.all_facts(input, rows, &call.params.args);
            let keys = Vec::from_iter(call.params.partition_by.iter().filter_map(column_of_key));
            let keys = Vec::from_iter(keys.into_iter().filter_map(|key| input.maybe_index_of_column(key)));
            let is_apart = keys.iter().any(|&key| rows.columns[key].is_rising());
            let first = call.params.order_by.first().filter(|it| !it.asc);
            let comes_last = first.is_some_and(|it| self.facts(input, rows).of(&it.expr).is_rising())
                && ["row_number", "rank", "dense_rank"].contains(&call.fun.name());
            let filter = call.params.filter.as_ref().map(|it| self.facts(input, rows).of(it).truth());
            let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
            let adds_nothing = is_aggregate && arguments.first().is_some_and(|it| is_neutral(call.fun.name(), it));
            let (may_count, _, is_filtered) = filter.unwrap_or((lit(true), lit(true), false));
            let is_tested = is_filtered || arguments.iter().any(|it| it.is_tested);
            let counts = !adds_nothing && !is_never(&may_count);
            rows.is_tested |= is_tested && counts;
            rows.has_spread |= counts && !is_apart && !comes_last;
            // A partition may have later rows too, so only a test of its key drops it whole.
            let others = rows.columns.iter_mut().enumerate().filter(|(place, _)| !keys.contains(place));
            others.filter(|_| counts && !comes_last).for_each(|(_, fact)| *fact = Fact::from_any([&*fact]));
            results.push(if is_tested { Fact::default() } else { Fact::from_any(&arguments) });
        }
        rows.columns.extend(results);
    }

    fn facts<'a>(&'a self, schema: &'a DFSchema, rows: &'a Expired) -> Facts<'a> {
        Facts { schema, columns: &rows.columns, session: self.session }
    }

    fn all_facts(&self, schema: &DFSchema, rows: &Expired, values: &[Expr]) -> Vec<Fact> {
        values.iter().map(|value| self.facts(schema, rows).of(value)).collect()
    }

    /// Whether `condition` is true for any row of their partner, or cannot be shown not to be.
    async fn may_hold(&self, rows: &Expired, condition: Expr) -> bool {
        if condition.as_literal().is_some() {
            return !is_never(&condition);
        }
        let alone = || LogicalPlanBuilder::empty(true);
        match rows.partner.as_ref().filter(|_| condition.any_column_refs()) {
            Some(Partner { plan: partner, is_optional, .. }) => {
                let as_null = |part: Expr| match part.try_as_col() {
                    Some(_) => Ok(Transformed::yes(lit(ScalarValue::try_from(part.get_type(partner.schema())?)?))),
                    None => Ok(Transformed::no(part)),
                };
                let Ok(unmatched) = condition.clone().transform_up(as_null) else { return true };
                *is_optional && self.has_row(alone(), unmatched.data).await.unwrap_or(true)
                    || self.has_row(LogicalPlanBuilder::from(partner.clone()), condition).await.unwrap_or(true)
            }
            None => self.has_row(alone(), condition).await.unwrap_or(true),
        }
    }

    async fn has_row(&self, rows: LogicalPlanBuilder, condition: Expr) -> Result<bool> {
        let first = rows.filter(condition)?.limit(0, Some(1))?.build()?;
        let plan = DefaultPhysicalPlanner::default().create_physical_plan(&first, self.session).await?;
        Ok(collect(plan, self.session.task_ctx()).await?.iter().map(RecordBatch::num_rows).sum::<usize>() > 0)
    }
}

fn column_of_key(key: &Expr) -> Option<&Column> {
    match key {
        Expr::ScalarFunction(call) if call.name() == "key" => call.args.first()?.try_as_col(),
        other => other.try_as_col(),
    }
}

/// Whether a row with this `argument` leaves the result of the `aggregate` as it is.
fn is_neutral(aggregate: &str, argument: &Fact) -> bool {
    let Form::Given(Expr::Literal(value, _)) = &argument.form else { return false };
    let is_zero = || {
        let text = weir_dialect::to_text(&value.to_array().ok()?).ok()?;
        Some(text.as_string_opt::<i32>()?.value(0).parse::<f64>().ok()? == 0.0)
    };
    match aggregate {
        // These keep a NULL.
        _ if value.is_null() => aggregate == "string_agg" || !aggregate.ends_with("_agg"),
        "sum" => is_zero() == Some(true),
        _ => false,
    }
}
