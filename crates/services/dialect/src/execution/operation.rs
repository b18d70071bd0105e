//! What needs only those rows to be together that have equal keys, and how DataFusion does it for rows that fit.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, Result};
use datafusion::physical_expr::{LexOrdering, PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode, WindowExpr};

use super::{Node, Plan, Sort};

/// The operators in it are patterns. Their own inputs are never run.
#[derive(Clone)]
pub(crate) enum Operation {
    /// An inner or outer join on equal keys.
    Join(HashJoin),
    /// Groups rows. Holds the operator that makes partial results, and the one that merges those.
    Group(Arc<AggregateExec>, Arc<AggregateExec>),
    /// Merges partial results of groups.
    Merge(Arc<AggregateExec>),
    /// Window functions with one `PARTITION BY`, and the columns of the result.
    Window(Vec<Arc<dyn WindowExpr>>, SchemaRef),
}

type HashJoin = Arc<HashJoinExec>;

impl Operation {
    /// What `plan` does, with its inputs, if it is such an operation.
    pub fn of(plan: &Plan) -> Result<Option<(Self, Vec<Plan>)>> {
        let inputs = |plan: &dyn ExecutionPlan| plan.children().into_iter().cloned().collect::<Vec<_>>();
        let bounded = plan.downcast_ref::<BoundedWindowAggExec>().map(BoundedWindowAggExec::window_expr);
        let found = if let Some(calls) = bounded.or(plan.downcast_ref::<WindowAggExec>().map(|it| it.window_expr())) {
            (Self::Window(calls.into(), plan.schema()), inputs(&**plan))
        } else if let Some(join) = plan.downcast_ref::<HashJoinExec>()
            && matches!(join.join_type(), JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full)
        {
            (Self::Join(join.builder().build()?.into()), inputs(join))
        } else if let Some(merge) = plan.downcast_ref::<AggregateExec>()
            && let Some(partial) = merge.input().downcast_ref::<AggregateExec>()
            && *partial.mode() == AggregateMode::Partial
            && partial.group_expr().is_single()
        {
            (Self::Group(partial.clone().into(), merge.clone().into()), inputs(partial))
        } else {
            return Ok(None);
        };
        // Keys are worked out twice: to deal the rows, and for the operation itself.
        let keys = Vec::from_iter((0..found.1.len()).flat_map(|side| found.0.keys(side)));
        Ok((!keys.is_empty() && !keys.iter().any(is_volatile)).then_some(found))
    }

    /// The keys of one of its inputs.
    pub fn keys(&self, side: usize) -> Vec<PhysicalExprRef> {
        match self {
            Self::Join(join) => join.on().iter().map(|(left, right)| [left, right][side].clone()).collect(),
            Self::Group(first, _) | Self::Merge(first) => first.group_expr().input_exprs(),
            Self::Window(calls, _) => calls[0].partition_by().into(),
        }
    }

    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Join(join) => join.schema(),
            Self::Group(_, merge) | Self::Merge(merge) => merge.schema(),
            Self::Window(_, schema) => schema.clone(),
        }
    }

    /// Whether the rows of `side` that match nothing are in the result.
    pub fn keeps_unmatched(&self, side: usize) -> bool {
        let kind = if let Self::Join(join) = self { *join.join_type() } else { JoinType::Inner };
        kind == JoinType::Full || kind == [JoinType::Left, JoinType::Right][side]
    }

    /// Does it for `inputs`, of which that at `held` has one partition. A join holds that one in memory.
    pub fn plan(&self, mut inputs: Vec<Plan>, held: usize, fits_in_memory: bool) -> Result<Plan> {
        match self {
            Self::Join(join) => {
                let join = join.builder().reset_state().with_partition_mode(PartitionMode::CollectLeft);
                let join = join.with_new_children(inputs)?.recompute_properties().build()?;
                if held == 0 { Ok(Arc::new(join)) } else { join.swap_inputs(PartitionMode::CollectLeft) }
            }
            Self::Group(partial, _) => aggregate(partial, AggregateMode::Single, inputs.remove(0)),
            Self::Merge(merge) => aggregate(merge, AggregateMode::Final, inputs.remove(0)),
            Self::Window(calls, _) => {
                let key = |key: &PhysicalExprRef| PhysicalSortExpr::new(key.clone(), SortOptions::default());
                let order = calls[0].partition_by().iter().map(key).chain(calls[0].order_by().iter().cloned());
                let sorted = Node::plan(Sort::new(LexOrdering::new(order).expect("a window has keys"), None), inputs);
                // The operator that streams is several times slower.
                Ok(match !fits_in_memory && calls.iter().all(|call| call.uses_bounded_memory()) {
                    true => {
                        Arc::new(BoundedWindowAggExec::try_new(calls.clone(), sorted, InputOrderMode::Sorted, false)?)
                    }
                    false => Arc::new(WindowAggExec::try_new(calls.clone(), sorted, false)?),
                })
            }
        }
    }

    pub fn describe(&self) -> String {
        let list = |keys: Vec<PhysicalExprRef>| Vec::from_iter(keys.iter().map(ToString::to_string)).join(", ");
        match self {
            Self::Join(join) => {
                let filter = join.filter().map(|filter| format!(" and {}", filter.expression())).unwrap_or_default();
                format!("{} join on ({}) = ({}){filter}", join.join_type(), list(self.keys(0)), list(self.keys(1)))
            }
            Self::Group(..) | Self::Merge(_) => format!("Group by {}", list(self.keys(0))),
            Self::Window(..) => format!("Window by {}", list(self.keys(0))),
        }
    }
}

/// The groups and aggregates of `pattern`, over `input`.
pub(super) fn aggregate(pattern: &AggregateExec, mode: AggregateMode, input: Plan) -> Result<Plan> {
    let (keys, calls, filters) =
        (pattern.group_expr().clone(), pattern.aggr_expr().into(), pattern.filter_expr().to_vec());
    Ok(Arc::new(AggregateExec::try_new(mode, keys, calls, filters, input, pattern.input_schema())?))
}
