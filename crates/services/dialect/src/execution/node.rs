//! Our own operators, as DataFusion's.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{Count, Metric, MetricValue, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::TryStreamExt;

use super::{Batches, Plan};

/// It asks nothing of its inputs, and by default promises nothing of its rows. So DataFusion can deduce nothing.
pub(crate) trait Operator: Clone + Send + Sync + 'static {
    /// What its partitions share while it runs.
    type State: Default + Send + Sync;

    /// Its line in `EXPLAIN`.
    fn describe(&self) -> String;

    /// Its columns, and how many partitions it has.
    fn output(&self, inputs: &[Plan]) -> (SchemaRef, usize);

    /// What DataFusion may believe of the order of its rows.
    fn facts(&self, schema: SchemaRef) -> EquivalenceProperties {
        EquivalenceProperties::new(schema)
    }

    fn start(node: &Node<Self>, partition: usize, context: &Arc<TaskContext>) -> Batches;
}

pub(crate) struct Node<O: Operator> {
    pub operator: O,
    pub inputs: Vec<Plan>,
    pub(super) state: O::State,
    properties: Arc<PlanProperties>,
    rows: Count,
}

impl<O: Operator> Node<O> {
    pub fn plan(operator: O, inputs: Vec<Plan>) -> Plan {
        let (schema, partitions) = operator.output(&inputs);
        let (facts, partitioning) = (operator.facts(schema), Partitioning::UnknownPartitioning(partitions));
        let properties = PlanProperties::new(facts, partitioning, EmissionType::Incremental, Boundedness::Bounded);
        Arc::new(Self {
            operator,
            inputs,
            state: O::State::default(),
            properties: properties.into(),
            rows: Count::new(),
        })
    }
}

impl<O: Operator> ExecutionPlan for Node<O> {
    fn name(&self) -> &str {
        std::any::type_name::<O>()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.inputs.iter().collect()
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false; self.inputs.len()]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::plan(self.operator.clone(), children))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let rows = self.rows.clone();
        let batches = O::start(self, partition, &context).inspect_ok(move |batch| rows.add(batch.num_rows()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        let mut metrics = MetricsSet::new();
        metrics.push(Arc::new(Metric::new(MetricValue::OutputRows(self.rows.clone()), None)));
        Some(metrics)
    }
}

impl<O: Operator> DisplayAs for Node<O> {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.operator.describe())
    }
}

impl<O: Operator> fmt::Debug for Node<O> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple(&self.operator.describe()).field(&self.inputs).finish()
    }
}
