//! Keeps DataFusion from leaving out sorts and shuffles that are needed.
//!
//! It skips a sort if it can deduce that the rows are in order, and some of its deductions are false:
//!
//! - It remembers by position that the keys of groups are unique. After a projection it believes this of whichever
//!   column has taken their place, and sorts by nothing after that column.
//! - It takes a running minimum to be sorted, and forgets the `NULL`s at its start.
//! - It takes a constant column to be constant still after an outer join has padded it with `NULL`s.
//!
//! It skips a shuffle by the same facts. So an operator that could use one is told nothing about its input.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(super) struct HideFacts;

impl PhysicalOptimizerRule for HideFacts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let hide = |plan: Plan| match relies_on_facts(&plan) {
            true => plan.map_children(|input| Ok(Transformed::yes(Opaque::wrap(input)))),
            false => Ok(Transformed::no(plan)),
        };
        Ok(plan.transform_up(hide)?.data)
    }

    fn name(&self) -> &str {
        "hide_facts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether it would do less work if it believed that its input is in order or shuffled, or that two columns are equal.
fn relies_on_facts(plan: &Plan) -> bool {
    let is_window = plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>();
    let groups_rows =
        plan.downcast_ref::<AggregateExec>().is_some_and(|it| it.mode().input_mode() == AggregateInputMode::Raw);
    is_window || groups_rows || plan.is::<SortExec>() || plan.is::<HashJoinExec>()
}

/// Passes its input's rows on, and tells only how many partitions they are in.
#[derive(Debug)]
struct Opaque {
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl Opaque {
    fn wrap(input: Plan) -> Plan {
        let partitioning = Partitioning::UnknownPartitioning(input.properties().partitioning.partition_count());
        let properties = (**input.properties()).clone().with_partitioning(partitioning);
        let properties = properties.with_eq_properties(EquivalenceProperties::new(input.schema()));
        Arc::new(Opaque { input, properties: properties.into() })
    }
}

impl ExecutionPlan for Opaque {
    fn name(&self) -> &str {
        "Opaque"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Opaque::wrap(children.remove(0)))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}

impl DisplayAs for Opaque {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
