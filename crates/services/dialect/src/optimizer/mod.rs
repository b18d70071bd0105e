//! What DataFusion may do to a plan.
//!
//! Only its rules that move work are admitted. Those that rewrite expressions follow its own semantics, and those that
//! leave work out rely on deductions and estimates, some of which are false.

mod columns;
mod conditions;
mod counts;
mod equalities;
mod keys;
mod late;
mod opaque;
mod padding;
mod subqueries;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Join, LogicalPlan, Operator, lit};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_optimizer::output_requirements::OutputRequirements;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::prelude::SessionConfig;

use self::columns::PruneColumns;
use self::conditions::PushConditions;
use self::counts::UseKnownCounts;
use self::equalities::FindKeys;
use self::keys::{DivideByKeys, SortOnDisk};
use self::late::ComputeLate;
use self::opaque::HideFacts;
pub use self::subqueries::{nested_subqueries, prepare};
use crate::call::guard_long_constants;
use crate::execution::{Limits, Room};

/// A session that runs the plans of [`bind`](crate::bind) as they are meant, within `room`.
pub fn session(config: SessionConfig, room: Arc<Room>) -> SessionStateBuilder {
    let mut config = config.with_target_partitions(room.threads()).with_extension(room.clone());
    let options = config.options_mut();
    // Scans come in as many partitions as they are worth, and a partition may be a slice, which must stay whole.
    options.optimizer.enable_round_robin_repartition = false;
    options.optimizer.max_passes = 1;
    // The plan and its operators may differ on whether a column can be NULL.
    options.execution.skip_physical_aggregate_schema_check = true;
    options.optimizer.enable_dynamic_filter_pushdown = false;
    SessionStateBuilder::new()
        .with_config(config)
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(logical_rules(vec![Arc::new(PruneColumns), Arc::new(GuardCalls), Arc::new(NameKeys)]))
        .with_physical_optimizer_rules(physical_rules(&room))
}

/// A session that only optimizes plans, for whoever runs them with operators of their own.
///
/// If it `is_lazy`, values are computed only for the rows that need them, even where that is slower.
pub fn planning_session(is_lazy: bool) -> SessionState {
    let room = Room::new(Limits {
        threads: 1,
        memory_bytes: 0,
        disk_bytes: 0,
        spared_disk_bytes: 0,
        folder: Default::default(),
    });
    let last: [Rule; 3] = [Arc::new(ComputeLate), Arc::new(PruneColumns), Arc::new(GuardCalls)];
    session(SessionConfig::new(), room)
        .with_optimizer_rules(logical_rules(last[usize::from(!is_lazy)..].into()))
        .build()
}

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

fn logical_rules(last: Vec<Rule>) -> Vec<Rule> {
    let first: Vec<Rule> = vec![
        Arc::new(FindKeys),
        Arc::new(EliminateCrossJoin::new()),
        // A sort that is to keep no rows would panic.
        Arc::new(EliminateLimit::new()),
        Arc::new(PushDownLimit::new()),
        Arc::new(PushConditions),
        Arc::new(FindKeys),
    ];
    [first, last].concat()
}

/// Without the shortcuts: one answers `count(DISTINCT x)` of no rows from an estimate, another drops a `LIMIT` by
/// one, and a third takes memory for as many rows as a `LIMIT` allows.
fn physical_rules(room: &Arc<Room>) -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(OutputRequirements::new_add_mode()),
        Arc::new(UseKnownCounts),
        Arc::new(DivideByKeys(room.clone())),
        Arc::new(HideFacts),
        Arc::new(EnsureRequirements::new()),
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(OutputRequirements::new_remove_mode()),
        Arc::new(PassRowsAtOnce),
        Arc::new(EnsureCooperative::new()),
        Arc::new(SanityCheckPlan::new()),
        Arc::new(SortOnDisk(room.clone())),
    ]
}

/// A filter would gather thousands of rows before it gave any, so a `LIMIT` above it might wait for ever.
#[derive(Debug)]
struct PassRowsAtOnce;

impl PhysicalOptimizerRule for PassRowsAtOnce {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let hasten = |plan: Arc<dyn ExecutionPlan>| match plan.downcast_ref::<FilterExec>() {
            Some(filter) => Ok(Transformed::yes(Arc::new(filter.with_batch_size(1)?) as _)),
            None => Ok(Transformed::no(plan)),
        };
        Ok(plan.transform_up(hasten)?.data)
    }

    fn name(&self) -> &str {
        "pass_rows_at_once"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// DataFusion makes a column of each computed key of a join, and would give two calls of one function the same name.
#[derive(Debug)]
struct NameKeys;

impl OptimizerRule for NameKeys {
    fn name(&self) -> &str {
        "name_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
        let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
        for (number, key) in keys.filter(|key| key.try_as_col().is_none()).enumerate() {
            *key = key.clone().unalias().alias(format!("key {number}"));
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    }
}

/// Lets `x <> 0 AND 1 / x > 2` skip the division where `x` is 0. DataFusion would evaluate both sides for all rows.
#[derive(Debug)]
struct GuardCalls;

impl OptimizerRule for GuardCalls {
    fn name(&self) -> &str {
        "guard_calls"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Filter(_) => plan.map_expressions(|it| Ok(Transformed::yes(guarded(it)))),
            LogicalPlan::Join(join) => {
                Ok(Transformed::yes(LogicalPlan::Join(Join { filter: join.filter.map(guarded), ..join })))
            }
            LogicalPlan::Projection(_) => plan.map_expressions(|value| {
                Ok(Transformed::yes(guard_long_constants(value.transform_up(guard_branches)?.data)))
            }),
            _ => Ok(Transformed::no(plan)),
        }
    }
}

/// For `CASE WHEN x <> 0 AND 1 / x > 2`, and so for an aggregate's `FILTER`.
fn guard_branches(expression: Expr) -> Result<Transformed<Expr>> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr }) = expression else {
        return Ok(Transformed::no(expression));
    };
    let branches = when_then_expr.into_iter().map(|(when, then)| (guarded(*when).into(), then)).collect();
    Ok(Transformed::yes(Expr::Case(Case::new(None, branches, else_expr))))
}

/// A condition that is true where `condition` is.
fn guarded(condition: Expr) -> Expr {
    let choose = |test: Expr, then: Expr, otherwise: Expr| {
        Expr::Case(Case::new(None, vec![(test.into(), then.into())], Some(otherwise.into())))
    };
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            let (calls, plain): (Vec<_>, Vec<_>) = split_conjunction_owned(condition).into_iter().partition(has_call);
            let all = plain.into_iter().reduce(Expr::and).into_iter().chain(calls.into_iter().map(guarded));
            all.reduce(|earlier, next| choose(earlier, next, lit(false))).expect("AND has two sides")
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) if has_call(&right) => {
            choose(guarded(*left), lit(true), guarded(*right))
        }
        _ => condition,
    }
}

fn has_call(expression: &Expr) -> bool {
    expression.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_)))).expect("looking does not fail")
}
